//! `shoal group seek`: commits new offsets for a group that has no members.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use shoal_client::position::{self, Position, offsets_at};
use shoal_client::{Client, Counted, Edge};

use crate::connect::find_whole_topic;
use crate::print::{self, Format, Table};

#[derive(clap::Args)]
pub struct Args {
    group: String,
    topic: String,
    #[arg(help = position::CHOICES, allow_negative_numbers = true)]
    to: Position,
    /// [default: all]
    #[arg(short, long)]
    partition: Option<i32>,
    /// Only show the old and the new offsets
    #[arg(long)]
    dry_run: bool,
    /// It is a share group. Without this, a group that does not exist is made as a consumer group
    #[arg(long)]
    share: bool,
}

#[derive(Serialize)]
struct Step {
    partition: i32,
    old: Option<i64>,
    new: i64,
}

pub async fn run(client: &Client, format: Format, args: Args) -> Result<()> {
    let Args { group, topic: name, to, partition, dry_run, share } = args;
    let found = find_whole_topic(client, &name, client.config().patience).await?;
    let mut topics = [found.context("no controller confirms the topic's partitions; see `shoal status`")?];
    let last = topics[0].partitions.len() - 1;
    topics[0].partitions.retain(|it| partition.is_none_or(|only| it.partition_index == only));
    let chosen = topics[0].partitions.len();
    ensure!(chosen > 0, "{name} has partitions 0 to {last}");
    ensure!(
        chosen == 1 || !matches!(to, Position::At(_)),
        "each partition has its own offsets; name one with -p"
    );
    let known = super::find(client, &group).await?;
    let is_share = known.as_ref().map_or(share, |it| it.is_share());
    ensure!(
        is_share || !share,
        "{} is a consumer group; `shoal group delete` frees its name for a share group",
        print::visible(&group)
    );
    // A dry run is for planning, so the consumers may still run.
    known.iter().filter(|_| !dry_run).try_for_each(super::is_stopped)?;

    let starts = client.offsets(&topics, Edge::Start).await.remove(&name).unwrap_or_default();
    // Before the time is looked up, or a record that came between the two would be skipped.
    let ends = client.offsets(&topics, Edge::End).await.remove(&name).unwrap_or_default();
    ensure!(
        starts.len() == chosen && (ends.len() == chosen || to == Position::Start),
        "some partitions of {name} did not answer; see `shoal status`, and try again"
    );
    let looked_up = match to {
        Position::Time(time) => offsets_at(client, &topics[0], time).await?,
        Position::BeforeEnd(back) => {
            let ranges = starts.iter().map(|(&at, &start)| (at, start..ends[&at]));
            client.starts_of_last(&name, ranges.collect(), back, Counted::ReadableOrHeld).await?
        }
        _ => BTreeMap::new(),
    };
    let mut offsets = BTreeMap::new();
    for (at, start) in starts {
        let offset = match to {
            Position::Start => start,
            Position::BeforeEnd(_) | Position::Time(_) => looked_up.get(&at).copied().unwrap_or(ends[&at]),
            Position::At(offset) => {
                let end = ends[&at];
                ensure!((start..=end).contains(&offset), "{name}-{at} starts at {start} and ends at {end}");
                offset
            }
        };
        offsets.insert(at, offset);
    }
    // Before the commit, whose answer may be lost.
    let committed = known.iter().flat_map(|it| &it.positions).filter(|it| it.topic == name);
    let old = BTreeMap::from_iter(committed.map(|it| (it.partition, it.committed)));
    let steps =
        offsets.iter().map(|(&partition, &new)| Step { partition, old: old.get(&partition).copied(), new });
    format.show(&Vec::from_iter(steps), |steps| {
        let mut table = Table::new(&[">partition", ">old", ">new"]);
        steps.iter().for_each(|it| table.row(&[&it.partition, &print::list(it.old), &it.new]));
        table
    })?;
    if dry_run {
        let note = if known.is_none() {
            format!("There is no group {}. ", print::visible(&group))
        } else {
            String::new()
        };
        return format.done(format!("{note}Nothing was changed."));
    }
    let offsets = [(name.clone(), offsets)].into();
    match is_share {
        true => client.reset_share_group(&group, &offsets).await?,
        false => client.commit_offsets(&group, &offsets).await?,
    }
    if known.is_none() {
        let group = print::visible(&group);
        let kind = if is_share { "a share group" } else { "a consumer group (--share makes a share group)" };
        eprintln!(
            "There was no group {group}, so it has been made, as {kind}. If that is a slip, `shoal group delete` removes it."
        );
    }
    let place = match to {
        Position::Start => "its start".into(),
        Position::BeforeEnd(0) => "its end".into(),
        Position::BeforeEnd(back) => format!("{back} before its end"),
        Position::At(offset) => format!("offset {offset}"),
        Position::Time(time) => format!("{time:.0}"),
    };
    let what = partition.map_or(name.clone(), |at| format!("{name}-{at}"));
    format.done(format!("{group} will read {what} from {place}."))
}
