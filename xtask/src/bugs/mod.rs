//! Writes the index of bugs and both lists of known issues from the heads of the bugs' own entries, so that
//! they cannot disagree.

mod pages;
#[cfg(test)]
mod tests;

use std::fs;

use anyhow::{Context, Result, ensure};

use self::pages::pages;
use crate::root;

/// Worst first: the letter in an entry, and the heading that it stands for.
const KINDS: [(&str, &str); 5] = [
    ("A", "Lost data"),
    ("B", "Wrong answers"),
    ("C", "Crashes and hangs"),
    ("D", "Security holes"),
    ("E", "Other broken promises"),
];
/// The status of a bug that was read in the code, or seen in a run that cannot be repeated.
const UNSHOWN: &str = "open, not reproduced";
/// The status in an entry, and its heading in the index.
const STATUSES: [(&str, &str); 9] = [
    ("fixed", "Fixed"),
    ("partly fixed", "Partly fixed"),
    ("open, tried", "Tried without success"),
    ("no fix possible", "No fix is possible"),
    ("open, no time", "There was no time for these"),
    (UNSHOWN, "No test shows these yet"),
    ("client's fault", "Faults of client libraries"),
    ("limit", "Limits that no broker can lift"),
    ("not a bug", "Not bugs"),
];
/// When a user meets a bug that is not wholly fixed, likeliest first: the words after `**Met:**`.
const OCCASIONS: [&str; 4] = ["in one fault", "in overload", "in rare faults", "under attack"];
/// The word after `**Feature:**`, and its heading in the known issues.
const FEATURES: [(&str, &str); 9] = [
    ("producing", "Producing"),
    ("consuming", "Consuming and groups"),
    ("transactions", "Transactions"),
    ("admin", "Admin requests"),
    ("failover", "Failover and elections"),
    ("disks", "Full, damaged and old disks"),
    ("tiering", "Tiered storage"),
    ("mirroring", "Mirrors and backups"),
    ("security", "Security and hostile clients"),
];
/// A sentence with one of these names a test, which a user has no use for.
const OF_TESTS: [&str; 5] =
    ["expected to fail", "shows it", "show it", "shows the same", "No test is marked"];

struct Bug {
    name: String,
    status: &'static str,
    /// The letter of its worst kind.
    kind: &'static str,
    left: Option<Left>,
}

/// Whose fault it is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Shoal,
    /// Every answer of Shoal's is true, and the same case fails on Kafka.
    Client,
    /// No broker can tell the good history from the bad one, and no refusal, wait or kept copy helps.
    Nobody,
}

/// What a user must know of a bug that is not wholly fixed.
struct Left {
    owner: Owner,
    feature: &'static str,
    /// What the README calls a bug of Shoal's own. Other entries have none.
    title: String,
    what: String,
    /// The remedy of a client's fault, or the two histories of a limit.
    grounds: String,
    occasion: &'static str,
    /// Cases and Rust tests. Those of a limit assert what does happen, and all others are expected to fail.
    tests: Vec<String>,
    /// Of a client's fault: the words in backquotes after `**On Kafka:**`, one of which must be a case.
    #[cfg_attr(not(test), expect(dead_code))]
    twins: Vec<String>,
}

impl Left {
    fn read(entry: &str, owner: Owner) -> Result<Self> {
        let (what, met) =
            (without_tests(paragraph(entry, "**What is left:** ")?), paragraph(entry, "**Met:** ")?);
        ensure!(!what.is_empty(), "what is left needs a sentence that names no test");
        let occasion = OCCASIONS.into_iter().find(|it| met.starts_with(it));
        let occasion = occasion.with_context(|| format!("it is met in one of {OCCASIONS:?}"))?;
        let (known, named) = (FEATURES.map(|it| it.0), paragraph(entry, "**Feature:** ").unwrap_or_default());
        let feature = known.into_iter().find(|it| named.starts_with(it));
        let feature = feature.with_context(|| format!("it needs `**Feature:** ` and one of {known:?}"))?;
        let title = match owner {
            Owner::Shoal => paragraph(entry, "**Title:** ")?.trim_end_matches(['.', '\n']).into(),
            Owner::Client | Owner::Nobody => String::new(),
        };
        let quoted = |head| {
            let words = paragraph(entry, head).unwrap_or_default().split('`').skip(1).step_by(2);
            words.map(String::from).collect()
        };
        // A missing paragraph is left to the tests, which name every entry that lacks one.
        let told = |head| paragraph(entry, head).map(|it| format!("{head}{}", without_tests(it)));
        let grounds = match owner {
            Owner::Shoal => String::new(),
            Owner::Client => told("**Remedy:** ").unwrap_or_default(),
            Owner::Nobody => told("**Two histories:** ").unwrap_or_default(),
        };
        let (tests, twins) = (quoted("\n**Test:** "), quoted("\n**On Kafka:** "));
        Ok(Self { owner, feature, title, what, grounds, occasion, tests, twins })
    }
}

pub fn list() -> Result<()> {
    pages(&read_all()?)?.into_iter().try_for_each(|(path, text)| Ok(fs::write(path, text)?))
}

fn read_all() -> Result<Vec<Bug>> {
    let mut bugs = Vec::new();
    for file in fs::read_dir(root().join("journal/bugs"))? {
        let path = file?.path();
        let Some(name) = path.file_stem().and_then(|stem| stem.to_str()).filter(|name| *name != "README")
        else {
            continue;
        };
        bugs.push(Bug::read(name, &fs::read_to_string(&path)?).with_context(|| format!("in {path:?}"))?);
    }
    bugs.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(bugs)
}

impl Bug {
    fn read(name: &str, entry: &str) -> Result<Self> {
        let (status, kinds) = paragraph(entry, "**Status:** ")?
            .split_once(". **Kind:** ")
            .context("a kind must follow the status")?;
        let (status, _) = STATUSES.into_iter().find(|it| it.0 == status).context("the status is unknown")?;
        let (kind, _) =
            KINDS.into_iter().find(|it| kinds.starts_with(it.0)).context("the kind is unknown")?;
        let left = match status {
            "fixed" | "not a bug" => None,
            "limit" => Some(Left::read(entry, Owner::Nobody)?),
            "client's fault" => Some(Left::read(entry, Owner::Client)?),
            _ => Some(Left::read(entry, Owner::Shoal)?),
        };
        Ok(Self { name: name.into(), status, kind, left })
    }
}

fn paragraph<'a>(entry: &'a str, head: &str) -> Result<&'a str> {
    let (_, rest) = entry.split_once(head).with_context(|| format!("no paragraph begins with `{head}`"))?;
    Ok(rest.split_once("\n\n").map_or(rest, |(paragraph, _)| paragraph))
}

fn without_tests(paragraph: &str) -> String {
    let line = paragraph.replace('\n', " ");
    let is_of_a_test = |sentence: &str| OF_TESTS.iter().any(|words| sentence.contains(words));
    let kept = String::from_iter(line.split_inclusive(". ").filter(|sentence| !is_of_a_test(sentence)));
    kept.trim().into()
}
