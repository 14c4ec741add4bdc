//! `shoal group why`: finds where a group is behind and commits nothing, and shows the record at which it stands.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use shoal_base::Offset;
use shoal_client::{Client, Edge, Group, Position, Scope, Setting, Transaction};
use shoal_metadata::words::count;
use tokio::time::{Instant, sleep};

use crate::connect::find_topic;
use crate::print::{self, record_as_json};

/// Stock consumers commit every 5 s.
const WATCH: Duration = Duration::from_secs(7);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const MOST_SHOWN: usize = 5;
const LONGEST_RECORD_SHOWN: usize = 1000;

#[derive(Serialize)]
pub struct Diagnosis {
    group: String,
    members: usize,
    lag: Option<i64>,
    stuck_partitions: usize,
    /// The first few, those with the most lag first.
    stuck: Vec<Stuck>,
    past_the_end: Vec<Position>,
    /// Members' partitions that are not known to be empty.
    without_commit: Vec<Position>,
}

#[derive(Serialize)]
struct Stuck {
    #[serde(flatten)]
    position: Position,
    /// Offsets that were deleted before the group had read them.
    missed: i64,
    /// As from `shoal consume --json`. There is none if compaction has taken all that followed.
    record: Option<serde_json::Value>,
    retention: String,
    skip: Option<String>,
    /// The transactional id of the oldest unfinished transaction in the partition.
    transaction: Option<String>,
}

pub async fn diagnose(client: &Client, name: &str) -> Result<Diagnosis> {
    let look = async || super::find(client, name).await?.context(super::missing(name));
    let group = look().await?;
    ensure!(
        !group.is_share(),
        "{name} is a share group, which one record does not hold up; see `shoal group describe`"
    );
    let Group { members, mut positions, mut uncommitted, mut lag, .. } = group;
    let past_the_end = Vec::from_iter(positions.extract_if(.., |it| it.is_past_the_end()));
    ensure!(
        positions.iter().all(|it| it.lag.is_some()),
        "some partitions that {name} reads tell no end, which may be why; see `shoal group describe` and `shoal status`"
    );
    let (mut still, began) =
        (Vec::from_iter(positions.into_iter().filter(|it| it.lag > Some(0))), Instant::now());
    while !members.is_empty() && !still.is_empty() && began.elapsed() < WATCH {
        sleep(LOOK_EVERY).await;
        let now = look().await?;
        let places = std::collections::BTreeSet::from_iter(now.positions.iter().map(place));
        still.retain(|it| places.contains(&place(it)));
        (lag, uncommitted) = (now.lag.or(lag), now.uncommitted);
    }
    uncommitted.retain(|it| it.lag.is_none());
    still.sort_by_key(|it| std::cmp::Reverse(it.lag));
    let (stuck_partitions, mut stuck) = (still.len(), Vec::new());
    // A cluster whose version is too low has none.
    let transactions = client.transactions(false).await.map_or(Vec::new(), |it| it.found);
    for position in still.into_iter().take(MOST_SHOWN) {
        let is_there = |it: &&Transaction| {
            it.partitions.get(&position.topic).is_some_and(|it| it.contains(&position.partition))
        };
        let transaction = transactions.iter().find(is_there).map(|it| it.transactional_id.clone());
        stuck.push(Stuck { transaction, ..examine(client, name, position).await? });
    }
    Ok(Diagnosis {
        group: name.to_owned(),
        members: members.len(),
        lag,
        stuck_partitions,
        stuck,
        past_the_end,
        without_commit: uncommitted,
    })
}

fn place(position: &Position) -> (&str, i32, Offset) {
    (&position.topic, position.partition, position.committed)
}

async fn examine(client: &Client, group: &str, position: Position) -> Result<Stuck> {
    let Position { topic, partition, committed, .. } = &position;
    let starts = client.offsets(&[find_topic(client, topic).await?], Edge::Start).await;
    let start = starts.get(topic).and_then(|it| it.get(partition));
    let from = *start
        .with_context(|| format!("{topic}-{partition} cannot be read; see `shoal status`"))?
        .max(committed);
    let found = first_record(client, &position, from).await?;
    let retention =
        retention(&client.settings(Scope::Topic(topic)).await?, found.as_ref().map(|it| it.unix_ms));
    let skip = found.as_ref().map(|Found { offset, .. }| {
        let dashes = if group.starts_with('-') || topic.starts_with('-') { "-- " } else { "" };
        shlex::try_quote(group)
            .map(|group| format!("shoal group seek -p {partition} {dashes}{group} {topic} {}", offset + 1))
    });
    Ok(Stuck {
        missed: from - committed,
        retention,
        skip: skip.transpose()?,
        record: found.map(|it| it.json),
        transaction: None,
        position,
    })
}

struct Found {
    offset: Offset,
    unix_ms: i64,
    json: serde_json::Value,
}

async fn first_record(client: &Client, position: &Position, from: Offset) -> Result<Option<Found>> {
    let (Position { topic, partition, end, .. }, mut found) = (position, None);
    let looked = client.look_at(topic, *partition, from..end.unwrap_or(from), |record| {
        let json = record_as_json(Some(*partition), record);
        found = Some(Found { offset: record.offset, unix_ms: record.timestamp, json });
        ControlFlow::Break(())
    });
    looked.await.with_context(|| format!("{topic}-{partition} cannot be read; see `shoal status`"))?;
    Ok(found)
}

/// A record ages from its arrival, which clients are not told. Its timestamp is the best guess at that.
fn retention(settings: &[Setting], unix_ms: Option<i64>) -> String {
    let value = |name| settings.iter().find(|it| it.name == name).map_or("", |it| &it.value);
    let limit = |name| {
        value(name).parse::<i64>().ok().filter(|&it| it >= 0 && value("cleanup.policy").contains("delete"))
    };
    let by_age = limit("retention.ms").map(|ms| {
        let written = unix_ms.filter(|&it| it >= 0).and_then(|it| Timestamp::from_millisecond(it).ok());
        match written.and_then(|it| it.checked_add(SignedDuration::from_millis(ms)).ok()) {
            Some(expiry) => format!("from {expiry:.0}, if it arrived at its timestamp"),
            None => format!("{ms} ms after it arrived"),
        }
    });
    let by_size = limit("retention.bytes").map(|bytes| format!("once {bytes} bytes follow it"));
    let by_key =
        value("cleanup.policy").contains("compact").then(|| "once its key is written again".to_owned());
    match Vec::from_iter([by_age, by_size, by_key].into_iter().flatten()) {
        ways if ways.is_empty() => "It is kept for ever.".into(),
        ways => format!("It may be deleted {}.", ways.join(", or ")),
    }
}

pub fn explain(
    Diagnosis { group, members, lag, stuck_partitions, stuck, past_the_end, without_commit }: &Diagnosis,
) -> String {
    let partitions = count(*stuck_partitions, "partition");
    let mut lines = vec![match (lag, stuck_partitions, members) {
        (_, 0, _) if !past_the_end.is_empty() => {
            format!("{group} has committed past the end of {}.", count(past_the_end.len(), "partition"))
        }
        (_, 0, _) if !without_commit.is_empty() => format!(
            "{group} has no commit in {}, so nothing shows how far it has read there.",
            count(without_commit.len(), "partition")
        ),
        (None, 0, _) => format!("{group} has committed no offsets, so nothing shows how far it has read."),
        (Some(0), 0, _) => format!("{group} has read everything."),
        (_, 0, _) => format!("{group} is moving in every partition in which it is behind."),
        (.., 0) => format!("{group} has no members, and is behind in {partitions}."),
        _ => format!("{group} is behind in {partitions}, and committed nothing there for {WATCH:?}."),
    }];
    for Position { topic, partition, committed, end, .. } in past_the_end.iter().take(MOST_SHOWN) {
        lines.push(format!("\n{topic}-{partition} ends at offset {}, but the commit is {committed}, as after a loss of records.", print::list(*end)));
        lines.push("  The group may skip what is written below that. Stop its consumers, and give it a place with `shoal group seek`.".into());
    }
    for Position { topic, partition, end, .. } in without_commit.iter().take(MOST_SHOWN) {
        lines.push(match end {
            Some(end) => format!("\n{topic}-{partition} has records up to offset {end}, and no commit. Its consumer may be stuck at one of them, or have begun at the end."),
            None => format!("\n{topic}-{partition} has no commit, and tells no end; see `shoal status`."),
        });
    }
    for Stuck { position, missed, record, retention, skip, transaction } in stuck {
        let Position { topic, partition, committed, lag, .. } = position;
        let lag = super::records(*lag);
        lines.push(format!("\n{topic}-{partition} stands at offset {committed}, with a lag of {lag}."));
        lines.extend((*missed > 0).then(|| format!("  The first {missed} of those have been deleted.")));
        if let Some(id) = transaction {
            lines.push(format!("  The transaction of {id:?} is unfinished here, and read_committed consumers wait for it; see `shoal transaction`."));
        }
        let (Some(record), Some(skip)) = (record, skip) else {
            lines.extend(
                transaction.is_none().then(|| "  No record follows that a consumer would be given.".into()),
            );
            continue;
        };
        // JSON leaves some control characters as they are.
        let text = record.to_string().replace(char::is_control, "\u{fffd}");
        lines.push(format!("  The next record: {}", console::truncate_str(&text, LONGEST_RECORD_SHOWN, "…")));
        lines.push(format!("  {retention}"));
        let first = if *members > 0 { ", stop the consumers and run" } else { "" };
        lines.push(format!("  To skip it{first}: {skip}"));
    }
    if !stuck.is_empty() {
        lines.push(
            "\nConsumers read ahead of their commits, so the record that stops one may be a later one."
                .into(),
        );
    }
    lines.join("\n")
}
