//! The three lists of bugs: the journal's index, the manual's known issues and the README's.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::{Bug, FEATURES, KINDS, Left, OCCASIONS, Owner, STATUSES};
use crate::root;

const WIDTH: usize = 160;
/// Shoal's own bugs up to this kind are told in the README. The others have only their titles there.
const GRAVE: &str = "B";
/// The heading of what is not Shoal's own, and what it takes to stand under it.
const OTHERS: [(Owner, &str, &str); 2] = [
    (
        Owner::Client,
        "Faults of client libraries",
        "These libraries lose, repeat or hang by themselves: every answer of Shoal's is true, and the same test fails on Apache Kafka.\n\
         **Do not write through KafkaJS 2.2.4 with its default retries.** [The remedies](docs/guides/clients.md#records-that-kafkajs-loses) are a setting or another library.",
    ),
    (
        Owner::Nobody,
        "Limits that no broker can lift",
        "In these a broker cannot know better, since a good and a bad history look the same to it. Most take disks or machines that are put back to\n\
         snapshots, or a request that arrives after its client has given it up. A test asserts what happens in each.",
    ),
];

/// Each file that lists bugs, and the text that it should have.
pub fn pages(bugs: &[Bug]) -> Result<[(PathBuf, String); 3]> {
    Ok([
        replaced("journal/bugs/README.md", "## Fixed", &index(bugs)?)?,
        replaced("docs/known-issues.md", "## ", &known_issues(bugs))?,
        replaced("README.md", "### ", &worst_first(bugs)?)?,
    ])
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

/// What is left of that owner's bugs: the worst kind first, and within a kind the likeliest.
fn open(bugs: &[Bug], owner: Owner) -> Vec<(&Bug, &Left)> {
    let left = bugs.iter().filter_map(|bug| Some((bug, bug.left.as_ref()?)));
    let mut open = Vec::from_iter(left.filter(|(_, left)| left.owner == owner));
    open.sort_by_key(|(bug, left)| (bug.kind, rarity(left)));
    open
}

fn rarity(left: &Left) -> Option<usize> {
    OCCASIONS.iter().position(|it| *it == left.occasion)
}

/// One line of the known issues: whose fault it is or when it is met, its harm, and what a user must know.
fn known_issue((bug @ Bug { name, .. }, left): (&Bug, &Left)) -> String {
    let (label, remedy) = match left.owner {
        Owner::Shoal => (left.occasion, String::new()),
        Owner::Client => ("client's fault", format!(" {}", left.grounds)),
        Owner::Nobody => ("limit", String::new()),
    };
    let harm = KINDS.iter().find(|it| it.0 == bug.kind && it.0 <= GRAVE);
    let harm = harm.map(|it| format!("; **{}**", it.1.to_lowercase())).unwrap_or_default();
    format!("- [{name}](../journal/bugs/{name}.md) ({label}{harm}): {}{remedy}\n", left.what)
}

/// Under each feature: Shoal's own bugs, the likeliest first, then the clients' faults, and then the limits.
fn known_issues(bugs: &[Bug]) -> String {
    let mut all = open(bugs, Owner::Shoal);
    all.sort_by_key(|(_, left)| rarity(left));
    all.extend(OTHERS.iter().flat_map(|it| open(bugs, it.0)));
    let sections = FEATURES.map(|(feature, heading)| {
        let lines = all.iter().copied().filter(|(_, left)| left.feature == feature).map(known_issue);
        format!("## {heading}\n\n{}", String::from_iter(lines))
    });
    sections.join("\n")
}

fn link(text: &str, (bug, left): (&Bug, &Left)) -> String {
    let dagger = if left.tests.is_empty() { " †" } else { "" };
    format!("[{text}](journal/bugs/{}.md){dagger}", bug.name)
}

/// A line for each bug, with the part of its account that `part` chooses.
fn told(open: &[(&Bug, &Left)], part: fn(&str) -> &str) -> String {
    let line = |it: &(&Bug, &Left)| format!("- {} ({})\n", part(&it.1.what), link("more", *it));
    if open.is_empty() { "None is known.\n".into() } else { open.iter().map(line).collect() }
}

fn first_sentence(text: &str) -> &str {
    text.split_inclusive(". ").next().unwrap_or_default().trim_end()
}

/// For the README: Shoal's own losses and wrong answers in full, a sentence for each fault of a client and each
/// limit, and the titles of the rest.
fn worst_first(bugs: &[Bug]) -> Result<String> {
    let (mut page, own) = (String::new(), open(bugs, Owner::Shoal));
    let of_kind = |kind| Vec::from_iter(own.iter().copied().filter(|(bug, _)| bug.kind == kind));
    for (kind, heading) in KINDS.into_iter().filter(|it| it.0 <= GRAVE) {
        let open = of_kind(kind);
        writeln!(page, "### {heading}, by Shoal's own fault ({})\n\n{}", open.len(), told(&open, |all| all))?;
    }
    for (owner, heading, rule) in OTHERS {
        let open = open(bugs, owner);
        writeln!(page, "### {heading} ({})\n\n{rule}\n\n{}", open.len(), told(&open, first_sentence))?;
    }
    writeln!(page, "### Shoal's other bugs")?;
    for (kind, heading) in KINDS.into_iter().filter(|it| it.0 > GRAVE) {
        let links =
            String::from_iter(of_kind(kind).iter().map(|it| format!("- {}\n", link(&it.1.title, *it))));
        let count = links.lines().count();
        writeln!(page, "\n<details><summary>{heading} ({count})</summary>\n\n{links}\n</details>")?;
    }
    Ok(page)
}

/// A file's text, with `part` in place of all from the first heading that begins with `from`.
fn replaced(file: &str, from: &str, part: &str) -> Result<(PathBuf, String)> {
    let path = root().join(file);
    let old = fs::read_to_string(&path)?;
    let (kept, _) = old.split_once(from).with_context(|| format!("{path:?} lacks `{from}`"))?;
    Ok((path, [kept, part].concat()))
}
