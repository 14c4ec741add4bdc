//! A response without what no two brokers could agree on, in a form that can be compared field by field.
//! It is read from the response's `Debug` text, which is the one thing that all responses have in common.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

/// Wording, addresses, random ids, and sizes of the machine.
const IGNORED: [&str; 12] = [
    "error_message",
    "batch_index_error_message",
    "documentation",
    "host",
    "port",
    "client_host",
    "cluster_id",
    "producer_id",
    "log_dir",
    "total_bytes",
    "usable_bytes",
    "unknown_tagged_fields",
];
/// Of these it counts only whether they are there.
const OPAQUE: [&str; 6] =
    ["transaction_start_time_ms", "topic_id", "member_id", "leader", "session_id", "log_append_time_ms"];
const ABSENT: [&str; 5] = ["00000000-0000-0000-0000-000000000000", "\"\"", "None", "0", "-1"];

/// Every value under each field's name. Lists are sorted first, since the protocol promises no order.
#[derive(Default)]
pub struct Answer(BTreeMap<String, Vec<String>>);

type Leaves = Vec<(String, String)>;

impl Answer {
    pub fn of(response: &impl Debug) -> Self {
        let (text, mut answer) = (format!("{response:#?}"), Self::default());
        for (field, value) in leaves(&mut text.lines().map(str::trim), "", false) {
            let value = match &*field {
                field if IGNORED.contains(&field) => continue,
                field if OPAQUE.contains(&field) && !ABSENT.contains(&&*value) => "some".into(),
                // A marker bears its broker's date, and the script's records an early one.
                "last_timestamp" if value.len() > 10 => "now".into(),
                // Null and empty mean the same to every client.
                _ if ["None", "\"\"", "b\"\"", "[]"].contains(&&*value) => continue,
                _ => value,
            };
            answer.0.entry(field).or_default().push(value);
        }
        answer
    }

    pub fn hang_up() -> Self {
        Self([("error_code".into(), vec!["closed".into()])].into())
    }

    /// As two cells of a table. What accompanies different errors, or different lists of them, is beside the point.
    pub fn difference(&self, other: &Self) -> Option<String> {
        let fields = BTreeSet::from_iter(self.0.keys().chain(other.0.keys()));
        let mut differing =
            Vec::from_iter(fields.into_iter().filter(|&field| self.0.get(field) != other.0.get(field)));
        if differing.iter().any(|field| *field == "error_code") {
            differing.retain(|field| *field == "error_code");
        }
        let cell = |answer: &Self| {
            let values =
                |field: &String| answer.0.get(field).map_or("none".into(), |values| values.join(" "));
            Vec::from_iter(differing.iter().map(|field| format!("{field} {:.60}", values(field)))).join("; ")
        };
        (!differing.is_empty()).then(|| format!("{} | {}", cell(self), cell(other)))
    }
}

/// Up to the end of the bracket that was last opened, which belongs to `field`.
fn leaves<'a>(lines: &mut impl Iterator<Item = &'a str>, field: &str, is_list: bool) -> Leaves {
    let mut parts: Vec<Leaves> = Vec::new();
    while let Some(line) = lines.next().filter(|line| !line.starts_with([')', ']', '}'])) {
        let named = line.split_once(": ").filter(|(name, _)| !name.contains('"'));
        let (field, value) = named.unwrap_or((field, line));
        parts.push(match value.strip_suffix(',') {
            Some(value) => vec![(field.into(), value.into())],
            None => leaves(lines, field, value.ends_with('[')),
        });
    }
    if is_list {
        let is_telling =
            |(field, _): &&(String, String)| !IGNORED.contains(&&**field) && !OPAQUE.contains(&&**field);
        parts.sort_by_cached_key(|part| Vec::from_iter(part.iter().filter(is_telling).cloned()));
    }
    parts.concat()
}
