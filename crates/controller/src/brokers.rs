//! Brokers coming and going. However many do so in one decision, the partitions are swept once, after all
//! of them: so no dead broker is elected, and a thousand registrations cost one pass.

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_base::{BrokerId, DiskId, Incarnation, Sender, Verdict, mark};
use shoal_metadata::{
    Broker, BrokerState, Image, Partition, Record, Refusals, Registration, Replica, ReplicaState, Request,
};

use crate::draft::Draft;
use crate::leadership::{self, Tally};
use crate::{disks, health, words};

/// Returns those that were fenced.
pub fn fence(draft: &mut Draft, verdicts: &[Verdict]) -> Vec<BrokerId> {
    let (mut fenced, mut findings) = (Vec::new(), Vec::new());
    for Verdict { brokers, evidence } in verdicts {
        let earlier = fenced.len();
        for &(id, incarnation) in brokers {
            if draft.image().is_current(id, incarnation) && draft.image().is_live(id) {
                draft.set_broker_state(id, BrokerState::Fenced, evidence.clone());
                fenced.push(id);
            }
        }
        if fenced.len() > earlier {
            findings.push(format!("{} fenced: {evidence}", words::brokers(&fenced[earlier..])));
        }
    }
    if !fenced.is_empty() {
        let tally = sweep(draft, &fenced.iter().copied().collect(), &FxHashMap::default());
        draft.note_trouble(format!("{}{tally}", findings.join("; ")));
    }
    fenced
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Joined,
    Resumed,
    Restarted,
    Restored,
    ChangedDisk,
    Returned,
    Filled,
    Stopped,
}

impl Change {
    fn in_words(self) -> &'static str {
        match self {
            Self::Joined => "joined",
            Self::Resumed => "restarted, and lost nothing",
            Self::Restarted => "restarted, and must be vouched for",
            Self::Restored => "restarted with a restored or copied disk, and must be vouched for",
            Self::ChangedDisk => "restarted with an empty or a different disk",
            Self::Returned => "returned to service",
            Self::Filled => "ran out of disk space",
            Self::Stopped => "handed over in order to stop",
        }
    }
}

/// Of several in one decision, the first that casts doubt counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restart {
    /// Its replicas keep their states. Only its epochs as a leader end.
    VerifiedRestart,
    InDoubt {
        last_disk: Option<DiskId>,
    },
}

/// Decides on those of the requests that are about their sender as a whole.
pub fn change_duties(draft: &mut Draft, requests: &[(Sender, Request)]) {
    let (mut changes, mut restarted) = (Vec::new(), FxHashMap::default());
    for (from, request) in requests {
        if let Some(change) = judge(draft.image(), *from, request) {
            let last_disk = draft.image().broker(from.id).and_then(|it| it.registration.disk_id());
            if let Request::Register { registration, versions, listeners, .. } = request {
                disks::register(draft, registration);
                draft.push(Record::VersionsReported(from.id, *versions));
                if !listeners.is_empty() {
                    draft.push(Record::ListenersReported(from.id, listeners.clone()));
                }
            }
            mark!("controller: a demoted broker returns to service", if change == Change::Returned && draft.is_demoted(from.id));
            let (broker_state, cause) = match change {
                Change::Filled => (BrokerState::Full, "its disk is full"),
                Change::Stopped => (BrokerState::Stopped, "it was told to stop"),
                _ => (BrokerState::Serving, ""),
            };
            draft.set_broker_state(from.id, broker_state, cause.to_owned());
            let is_restored =
                matches!(change, Change::Resumed | Change::Restarted) && draft.image().may_be_old(from.id);
            let change = if is_restored { Change::Restored } else { change };
            if matches!(change, Change::Resumed | Change::Restarted | Change::Restored | Change::ChangedDisk)
            {
                let restart = restarted.entry(from.id).or_insert(Restart::VerifiedRestart);
                if *restart == Restart::VerifiedRestart && change != Change::Resumed {
                    *restart = Restart::InDoubt { last_disk };
                }
            }
            changes.push((change, from.id));
        }
    }
    if changes.is_empty() {
        return;
    }
    let known = changes.iter().filter(|(change, _)| *change != Change::Joined);
    let tally = sweep(draft, &known.map(|&(_, broker)| broker).collect(), &restarted);

    changes.sort_unstable();
    let clauses = changes.chunk_by(|a, b| a.0 == b.0).map(|alike| {
        let ids: Vec<_> = alike.iter().map(|&(_, broker)| broker).collect();
        format!("{} {}", words::brokers(&ids), alike[0].0.in_words())
    });
    let text = format!("{}{tally}", clauses.collect::<Vec<_>>().join("; "));
    match changes.iter().any(|&(change, _)| matches!(change, Change::Filled | Change::ChangedDisk)) {
        true => draft.note_trouble(text),
        false => draft.note(text),
    }
}

pub fn note_refusals(draft: &mut Draft, broker: BrokerId, refusals: Refusals) {
    let Some(before) = draft.image().broker(broker).map(|it| it.refusals).filter(|&it| it != refusals) else {
        return;
    };
    draft.push(Record::RefusalsReported(broker, refusals));
    for (did, does, why) in [
        (before.evicted, refusals.evicted, "after evicting producers"),
        (before.overdue, refusals.overdue, "for being overdue"),
        (before.groups, refusals.groups, "of groups, for a record that it cannot read"),
        (before.transactions, refusals.transactions, "of transactions, for a record that it cannot read"),
    ] {
        if does && !did {
            draft.note_trouble(format!("broker {broker} refuses some writes {why}"));
        } else if did && !does {
            draft.note(format!("broker {broker} no longer refuses writes {why}"));
        }
    }
}

fn judge(image: &Image, from: Sender, request: &Request) -> Option<Change> {
    if let Request::Register { registration, replaces, versions, is_verified_restart, .. } = request {
        let may_join = registration.id == from.id && versions.contains(image.version);
        return may_join.then(|| register(image, registration, *replaces, *is_verified_restart))?;
    }
    let broker = image.broker(from.id).filter(|broker| broker.incarnation() == from.incarnation)?;
    match (request, broker.health.broker_state) {
        (Request::Return, BrokerState::Fenced | BrokerState::Full | BrokerState::Demoted(_)) => {
            Some(Change::Returned)
        }
        (Request::DiskFull, broker_state) if broker_state.can_become_full() => Some(Change::Filled),
        (Request::HandOver, broker_state) if broker_state != BrokerState::Stopped => Some(Change::Stopped),
        _ => None,
    }
}

fn register(
    image: &Image,
    new: &Registration,
    replaces: Option<Incarnation>,
    is_verified_restart: bool,
) -> Option<Change> {
    let registered = image.broker(new.id).map(Broker::incarnation);
    // Lost decisions may have taken its replicas away.
    let is_verified_restart = is_verified_restart && image.possible_holders().all(|it| it != new.id);
    let change = match image.broker(new.id) {
        Some(before) if before.registration.disk_id() != new.disk_id() => Change::ChangedDisk,
        Some(before) if is_verified_restart && !image.has_leapt_since(before) => Change::Resumed,
        Some(_) => Change::Restarted,
        None => Change::Joined,
    };
    (registered == replaces && registered != Some(new.incarnation)).then_some(change)
}

/// Settles every partition that has a `changed` broker in sync. The `restarted` are among those.
pub fn sweep(
    draft: &mut Draft,
    changed: &FxHashSet<BrokerId>,
    restarted: &FxHashMap<BrokerId, Restart>,
) -> Tally {
    let mut tally = Tally::default();
    if changed.is_empty() {
        return tally;
    }
    let settled = |draft: &Draft, id, before: &Partition| {
        if !before.in_sync().any(|broker| changed.contains(&broker)) {
            return None;
        }
        let mut after = before.clone();
        for replica in &mut after.replicas {
            if replica.is_in_sync()
                && let Some(&Restart::InDoubt { last_disk }) = restarted.get(&replica.broker)
            {
                replica.replica_state = ReplicaState::Suspect;
                replica.missing_disk = missing_disk(draft.image(), replica, last_disk);
            }
        }
        if before.leader.is_some_and(|leader| restarted.get(&leader) == Some(&Restart::VerifiedRestart)) {
            // Its followers may hold records of this epoch that it had not synced, and they have their links already.
            let has_stayed = |broker| !restarted.contains_key(&broker) && draft.is_serving(broker);
            after.leader = leadership::successor(draft, id, &after, has_stayed);
            after.epoch = before.epoch.next();
            mark!("controller: a leader restarts, and stays trusted");
        }
        leadership::settle(draft, id, &mut after);
        health::make_way_for_restarted(draft, &mut after);
        (after != *before).then_some(after)
    };
    draft.change_each(settled, |lead| tally.add(lead));
    tally
}

/// The disk on which a restarted replica was last vouched for, unless its broker has that disk now. So a disk
/// that was left unmounted is as good as before once it is back.
fn missing_disk(image: &Image, replica: &Replica, last_disk: Option<DiskId>) -> Option<DiskId> {
    let present = image.broker(replica.broker)?.registration.disk_id();
    replica.missing_disk.or(last_disk).filter(|&vouched| Some(vouched) != present)
}

pub fn note_cramped_log(draft: &mut Draft, id: BrokerId, log: Option<shoal_base::PartitionId>) {
    if draft.image().cramped_logs.get(&id) != log.as_ref() {
        draft.push(Record::CrampedLogReported(id, log));
    }
}
