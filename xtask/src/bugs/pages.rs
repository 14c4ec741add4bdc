//! The three lists of bugs: the journal's index, the manual's known issues and the README's.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::{Bug, FEATURES, KINDS, Left, OCCASIONS, Owner, STATUSES};
use crate::root;

const WIDTH: usize = 160;
/// Bugs up to this kind are told in the README, whoever is at fault. The others have only their titles there.
const GRAVE: &str = "B";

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

/// What is left of all bugs: the likeliest first, and among those the worst.
fn open(bugs: &[Bug]) -> Vec<(&Bug, &Left)> {
    let mut open = Vec::from_iter(bugs.iter().filter_map(|bug| Some((bug, bug.left.as_ref()?))));
    open.sort_by_key(|(bug, left)| (rarity(left), bug.kind));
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
    let mut all = open(bugs);
    all.sort_by_key(|(_, left)| left.owner);
    let sections = FEATURES.map(|(feature, heading)| {
        let lines = all.iter().copied().filter(|(_, left)| left.feature == feature).map(known_issue);
        format!("## {heading}\n\n{}", String::from_iter(lines))
    });
    sections.join("\n")
}

fn first_sentence(text: &str) -> &str {
    text.split_inclusive(". ").next().unwrap_or_default().trim_end()
}

fn line_of_readme((bug, left): (&Bug, &Left)) -> String {
    let (name, what) = (&bug.name, first_sentence(&left.what));
    let dagger = if left.tests.is_empty() { " †" } else { "" };
    let label = match left.owner {
        Owner::Shoal if bug.kind > GRAVE => {
            return format!("- [{}](journal/bugs/{name}.md){dagger}\n", left.title);
        }
        Owner::Shoal => left.occasion,
        Owner::Client => "a client's fault",
        Owner::Nobody => "beyond fixing",
    };
    format!("- {what} ([{label}](journal/bugs/{name}.md){dagger})\n")
}

/// For the README. Each bug is counted by its harm, whoever is at fault.
fn worst_first(bugs: &[Bug]) -> Result<String> {
    let (mut page, mut other, open) = (String::new(), String::new(), open(bugs));
    for (kind, heading) in KINDS {
        let lines =
            String::from_iter(open.iter().copied().filter(|it| it.0.kind == kind).map(line_of_readme));
        match lines.lines().count() {
            count if kind > GRAVE => {
                writeln!(other, "\n<details><summary>{heading} ({count})</summary>\n\n{lines}\n</details>")?
            }
            0 => writeln!(page, "### {heading} (0)\n\nNone is known.\n")?,
            count => writeln!(page, "### {heading} ({count})\n\n{lines}")?,
        }
    }
    Ok(format!("{page}### Other bugs\n{other}"))
}

/// A file's text, with `part` in place of all from the first heading that begins with `from`.
fn replaced(file: &str, from: &str, part: &str) -> Result<(PathBuf, String)> {
    let path = root().join(file);
    let old = fs::read_to_string(&path)?;
    let (kept, _) = old.split_once(from).with_context(|| format!("{path:?} lacks `{from}`"))?;
    Ok((path, [kept, part].concat()))
}
