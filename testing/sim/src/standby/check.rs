//! What a promotion promises.
//!
//! A forced one names a time. Everything that the source had confirmed before it is there, unless the source had deleted it.
//! Every transaction is whole or aborted. No commit or deletion is there without all that was written before it.

use std::collections::BTreeMap;

use shoal_base::{Offset, mark};
use shoal_cuts::Verdict;

use super::World;
use super::log::{Outcomes, Record};
use super::site::{COMPACTED, Partition, Site};
use crate::promise::broken;

pub fn forced(world: &World, index: usize, site: &Site, verdict: &Verdict) {
    let Some(time) = verdict.unix_ms else {
        mark!("standby: a loss is accepted");
        if !site.commits.is_empty() || site.own_commit.is_some() {
            broken!(Commits, "a promotion without a valid cut keeps a commit");
        }
        return;
    };
    mark!("standby: a forced promotion is checked");
    // A standby of a cluster that was promoted by force has no more than that one.
    if let Some(upstream) = world.sites[1].forced.unwrap_or(Some(time)) {
        check(world, index, site, time.min(upstream), time.min(upstream));
    }
}

/// Nothing is left behind.
pub fn planned(world: &World) {
    mark!("standby: a planned promotion is checked");
    check(world, 1, &world.sites[1], world.now + 1, world.history.last_look + 1);
}

/// The site has that `index`, and has every topic that it could have had at the time `chosen`.
fn check(World { sites, history, .. }: &World, index: usize, site: &Site, time: i64, chosen: i64) {
    if site.compacts && !sites[0].compacts && history.compacted_until < time {
        broken!(Deletion, "a promoted topic has a config from before its cut");
    }
    for (group, made) in &history.commits {
        if site.commits.get(group) < made.iter().rfind(|&&made| made < time) {
            broken!(Commits, "a promotion has a commit that is older than its cut");
        }
    }

    for (group, confirmed) in &history.confirmed {
        let Some(last) = confirmed.iter().rposition(|&confirmed| confirmed < time) else { continue };
        let made = history.commits.get(group).and_then(|made| made.get(last));
        if made.is_none() || site.commits.get(group) < made {
            broken!(
                Commits,
                "a promotion lacks the offset of a transaction that was confirmed before its cut"
            );
        }
    }

    let served = |partition| {
        let committed = Outcomes::of(&site.log(partition).expect("it is listed").records).committed;
        (partition, BTreeMap::from_iter(committed.into_iter().map(|it| (it.offset, it))))
    };
    let served: BTreeMap<Partition, BTreeMap<Offset, Record>> = site.partitions().map(served).collect();
    let is_served = |(partition, record): &(Partition, Record)| {
        served.get(partition).is_some_and(|it| it.get(&record.offset) == Some(record))
    };
    let compacted = served.get(&(COMPACTED, 0)).into_iter().flat_map(BTreeMap::values);
    let last = BTreeMap::from_iter(compacted.map(|it| (it.key, it)));
    let committed = history.works.iter().filter(|it| it.committed.is_some()).flat_map(|it| &it.records);
    let mut tombstones = BTreeMap::new();
    for (_, it) in committed.filter(|(partition, it)| partition.0 == COMPACTED && it.is_tombstone) {
        tombstones.entry(it.key).and_modify(|last| *last = it.offset.max(*last)).or_insert(it.offset);
    }
    let is_there = |written: &(Partition, Record)| {
        let (partition, Record { offset, key, .. }) = written;
        if partition.0 != COMPACTED {
            let is_deleted =
                Some(offset) < site.source_starts.get(partition) || sites[0].log(*partition).is_none();
            let was_out_of_reach = |at| history.left_out_until.get(&(at, partition.0)) >= Some(&chosen);
            let is_left_out = (0..=index).any(was_out_of_reach) && !site.topics.contains_key(&partition.0);
            return is_served(written) || is_deleted || is_left_out;
        }
        let is_deleted =
            last.get(key).is_none_or(|it| it.is_tombstone) && tombstones.get(key) >= Some(offset);
        // A tombstone that the mirror has made up stands for a later record, which may lie beyond the cut.
        is_deleted || last.get(key).is_some_and(|it| it.offset >= *offset || it.work.is_none())
    };

    let vouched =
        site.commits.values().copied().chain(site.own_commit).fold(time.max(site.repeated), i64::max);
    for work in &history.works {
        let is_begun = work.records.iter().any(|it| is_served(it) && sites[0].log(it.0).is_some());
        if work.committed.is_none() && work.records.iter().any(is_served) {
            broken!(AbortedRead, "a promotion serves a record that is aborted or open");
        } else if is_begun && !work.records.iter().all(is_there) {
            broken!(Atomicity, "a promotion serves a part of the transaction {:?}", work.records);
        } else if work.committed.is_some_and(|it| it <= vouched) && !work.records.iter().all(is_there) {
            broken!(
                Durability,
                "a promotion lacks {:?}, from before a commit, a deletion or its cut",
                work.records
            );
        }
    }
}
