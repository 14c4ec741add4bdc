//! The three lists of bugs: the journal's index, the manual's known issues and the README's.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::{Bug, KINDS, Left, OCCASIONS, Owner, STATUSES};
use crate::root;

const WIDTH: usize = 160;
/// Shoal's own bugs up to this kind are told in the README. The others are only named there.
const GRAVE: &str = "B";
/// The heading of what is not Shoal's own, and what it takes to stand under it.
const OTHERS: [(Owner, &str, &str); 2] = [
    (
        Owner::Client,
        "Faults of client libraries",
        "In these, every answer of Shoal's is true, and the same test fails on Apache Kafka.",
    ),
    (
        Owner::Nobody,
        "Limits that no broker can lift",
        "In these, a good and a bad history look the same to every broker. A test asserts what happens.",
    ),
];

/// Each file that lists bugs, and the text that it should have.
pub fn pages(bugs: &[Bug]) -> Result<[(PathBuf, String); 3]> {
    Ok([
        replaced("journal/bugs/README.md", "## Fixed", &index(bugs)?)?,
        replaced("docs/known-issues.md", "## ", &known_issues(bugs)?)?,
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
    open.sort_by_key(|(bug, left)| (bug.kind, OCCASIONS.iter().position(|it| it.0 == left.occasion)));
    open
}

/// As ` (lost data)`. The last kind, which holds all the rest, is not named.
fn harm(bug: &Bug) -> String {
    let named = KINDS[..KINDS.len() - 1].iter().find(|it| it.0 == bug.kind);
    named.map(|it| format!(" ({})", it.1.to_lowercase())).unwrap_or_default()
}

/// Shoal's own, the likeliest first. Then the others, each with its remedy or its two histories.
fn known_issues(bugs: &[Bug]) -> Result<String> {
    let section = |head: String, open: &mut dyn Iterator<Item = (&Bug, &Left)>| {
        let mut section = head;
        for (bug @ Bug { name, .. }, Left { what, grounds, .. }) in open {
            let line = format!("- [{name}](../journal/bugs/{name}.md){}: {what} {grounds}", harm(bug));
            writeln!(section, "{}", line.trim_end())?;
        }
        anyhow::Ok(section)
    };
    let mut sections = Vec::new();
    for (occasion, heading) in OCCASIONS {
        let mut met = open(bugs, Owner::Shoal).into_iter().filter(|(_, left)| left.occasion == occasion);
        sections.push(section(format!("## {heading}\n\n"), &mut met)?);
    }
    for (owner, heading, rule) in OTHERS {
        sections.push(section(format!("## {heading}\n\n{rule}\n\n"), &mut open(bugs, owner).into_iter())?);
    }
    Ok(sections.join("\n"))
}

fn link((bug, left): &(&Bug, &Left)) -> String {
    let dagger = if left.tests.is_empty() { " †" } else { "" };
    format!("[{0}](journal/bugs/{0}.md){dagger}", bug.name)
}

fn first_sentences(open: &[(&Bug, &Left)]) -> String {
    let line = |it: &(&Bug, &Left)| {
        let sentence = it.1.what.split_inclusive(". ").next().unwrap_or_default().trim_end();
        format!("- {sentence} ({})\n", link(it))
    };
    if open.is_empty() { "None is known.\n".into() } else { open.iter().map(line).collect() }
}

/// For the README: a sentence for each loss and wrong answer, whoever's it is, and only the names of the rest.
fn worst_first(bugs: &[Bug]) -> Result<String> {
    let (mut page, own) = (String::new(), open(bugs, Owner::Shoal));
    let of_kind = |kind| Vec::from_iter(own.iter().copied().filter(|(bug, _)| bug.kind == kind));
    for (kind, heading) in KINDS.into_iter().filter(|it| it.0 <= GRAVE) {
        let open = of_kind(kind);
        writeln!(page, "### {heading}, by Shoal's own fault ({})\n\n{}", open.len(), first_sentences(&open))?;
    }
    for (owner, heading, rule) in OTHERS {
        let open = open(bugs, owner);
        writeln!(page, "### {heading} ({})\n\n{rule}\n\n{}", open.len(), first_sentences(&open))?;
    }
    writeln!(page, "### Shoal's other bugs")?;
    for (kind, heading) in KINDS.into_iter().filter(|it| it.0 > GRAVE) {
        let links = String::from_iter(of_kind(kind).iter().map(|it| format!("- {}\n", link(it))));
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
