//! Writes the index of bugs and both lists of known issues from the heads of the bugs' own entries, so that
//! they cannot disagree.

#[cfg(test)]
mod tests;

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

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
const STATUSES: [(&str, &str); 8] = [
    ("fixed", "Fixed"),
    ("partly fixed", "Partly fixed"),
    ("open, tried", "Tried without success"),
    ("no fix possible", "No fix is possible"),
    ("open, no time", "There was no time for these"),
    (UNSHOWN, "No test shows these yet"),
    ("limit", "Limits that no broker can lift"),
    ("not a bug", "Not bugs"),
];
/// When a user meets a bug that is not wholly fixed, likeliest first: the words after `**Met:**`, and their heading.
const OCCASIONS: [(&str, &str); 4] = [
    ("in one fault", "In plain use, or with one ordinary fault"),
    ("in overload", "On machines or links that are overloaded"),
    ("in rare faults", "With rare faults, or several at once"),
    ("under attack", "With hostile clients"),
];
/// A sentence with one of these names a test, which a user has no use for.
const OF_TESTS: [&str; 5] =
    ["expected to fail", "shows it", "show it", "shows the same", "No test is marked"];
const WIDTH: usize = 160;

struct Bug {
    name: String,
    status: &'static str,
    /// The letter of its worst kind.
    kind: &'static str,
    left: Option<Left>,
}

/// What a user must know of a bug that is not wholly fixed.
struct Left {
    what: String,
    occasion: &'static str,
    /// Cases and Rust tests, each of which is expected to fail.
    tests: Vec<String>,
}

impl Left {
    fn read(entry: &str) -> Result<Self> {
        let (what, met) =
            (without_tests(paragraph(entry, "**What is left:** ")?), paragraph(entry, "**Met:** ")?);
        ensure!(!what.is_empty(), "what is left needs a sentence that names no test");
        let known = OCCASIONS.map(|it| it.0);
        let occasion = known.into_iter().find(|it| met.starts_with(it));
        let occasion = occasion.with_context(|| format!("it is met in one of {known:?}"))?;
        let quoted = paragraph(entry, "\n**Test:** ").unwrap_or_default().split('`').skip(1).step_by(2);
        Ok(Self { what, occasion, tests: quoted.map(String::from).collect() })
    }
}

pub fn list() -> Result<()> {
    pages(&read_all()?)?.into_iter().try_for_each(|(path, text)| Ok(fs::write(path, text)?))
}

/// Each file that lists bugs, and the text that it should have.
fn pages(bugs: &[Bug]) -> Result<[(PathBuf, String); 3]> {
    Ok([
        replaced("journal/bugs/README.md", "## Fixed", &index(bugs)?)?,
        replaced("docs/known-issues.md", "## ", &known_issues(bugs)?)?,
        replaced("README.md", "### ", &worst_first(bugs)?)?,
    ])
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
            "limit" if kind > "B" && !entry.contains("**Met:** ") => None,
            _ => Some(Left::read(entry)?),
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

fn index(bugs: &[Bug]) -> Result<String> {
    let mut sections = Vec::new();
    for (status, heading) in STATUSES {
        let bugs = Vec::from_iter(bugs.iter().filter(|bug| bug.status == status));
        let mut section = format!("## {heading} ({})\n\n", bugs.len());
        for (kind, heading) in KINDS {
            let names = bugs.iter().filter(|bug| bug.kind == kind).map(|bug| &bug.name);
            let links = Vec::from_iter(names.map(|name| format!("[{name}]({name}.md)")));
            if !links.is_empty() {
                writeln!(section, "{}.", wrapped(format!("- **{heading}:**"), &links.join(", ")))?;
            }
        }
        sections.extend((!bugs.is_empty()).then_some(section));
    }
    Ok(sections.join("\n"))
}

fn wrapped(mut item: String, words: &str) -> String {
    for word in words.split(' ') {
        let column = item.rsplit('\n').next().map_or(0, str::len);
        item += if column + word.len() < WIDTH { " " } else { "\n  " };
        item += word;
    }
    item
}

/// The likeliest first, and within one likelihood the worst.
fn known_issues(bugs: &[Bug]) -> Result<String> {
    let mut sections = Vec::new();
    for (occasion, heading) in OCCASIONS {
        let mut section = format!("## {heading}\n\n");
        for (kind, harm) in KINDS {
            for Bug { name, left, .. } in bugs.iter().filter(|bug| bug.kind == kind) {
                if let Some(Left { what, .. }) = left.as_ref().filter(|left| left.occasion == occasion) {
                    let harm =
                        if kind == "E" { String::new() } else { format!(" ({})", harm.to_lowercase()) };
                    writeln!(section, "- [{name}](../journal/bugs/{name}.md){harm}: {what}")?;
                }
            }
        }
        sections.push(section);
    }
    Ok(sections.join("\n"))
}

/// For the README: one sentence for each bug, the worst first, and within one kind the likeliest.
fn worst_first(bugs: &[Bug]) -> Result<String> {
    let mut sections = Vec::new();
    for (kind, heading) in KINDS {
        let of_kind = bugs.iter().filter(|bug| bug.kind == kind);
        let mut open = Vec::from_iter(of_kind.filter_map(|bug| Some((&bug.name, bug.left.as_ref()?))));
        open.sort_by_key(|(_, left)| OCCASIONS.iter().position(|it| it.0 == left.occasion));
        let mut section = format!("### {heading} ({})\n\n", open.len());
        for (name, left) in open {
            let sentence = left.what.split_inclusive(". ").next().unwrap_or_default().trim_end();
            let dagger = if left.tests.is_empty() { " †" } else { "" };
            writeln!(section, "- {sentence} ([{name}](journal/bugs/{name}.md){dagger})")?;
        }
        sections.push(section);
    }
    Ok(sections.join("\n"))
}

/// A file's text, with `part` in place of all from the first heading that begins with `from`.
fn replaced(file: &str, from: &str, part: &str) -> Result<(PathBuf, String)> {
    let path = root().join(file);
    let old = fs::read_to_string(&path)?;
    let (kept, _) = old.split_once(from).with_context(|| format!("{path:?} lacks `{from}`"))?;
    Ok((path, [kept, part].concat()))
}
