//! Puts what the policy has found on record.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Lag, Stall, Work, mark};
use shoal_metadata::{Broker, BrokerState, Fitness, Partition, Replica};

use crate::brokers;
use crate::budget::{self, Reaction};
use crate::draft::Draft;

/// An event gives the evidence against this many brokers, and only counts the rest.
const MOST_NAMED: usize = 4;
/// A slow broker that is back this soon after its demotion was well as soon as it had nothing to lead.
const CURED_BY_RELIEF: Duration = Duration::from_secs(30);
/// A broker that is well only when it is idle has not shown that it is cured, and counts as having lapsed so many more
/// times. Giving it back its leaderships is a cheap trial, and giving it back its copies is not.
const LAPSES_IF_RELIEVED: u32 = 2;
const LAPSES_IF_EMPTIED: u32 = 4;
/// Slowness that begins this close to another broker's recovery may have come with that broker's partitions.
const INHERITED_WITHIN: Duration = Duration::from_secs(5);

/// Takes their partitions from brokers that have just been demoted.
pub fn relieve(draft: &mut Draft, demoted: &[BrokerId]) {
    if demoted.is_empty() {
        return;
    }
    let brokers = demoted.iter().take(MOST_NAMED).filter_map(|&id| draft.image().broker(id));
    let mut findings: Vec<_> =
        brokers.map(|it| format!("broker {} demoted: {}", it.id(), it.health.cause)).collect();
    if demoted.len() > MOST_NAMED {
        findings.push(format!("{} more demoted", demoted.len() - MOST_NAMED));
    }
    let tally = brokers::sweep(draft, &demoted.iter().copied().collect(), &FxHashMap::default());
    draft.note_trouble(format!("{}{tally}", findings.join("; ")));
}

pub fn demote_for_stall(draft: &mut Draft, id: BrokerId, Stall { work, lasted, .. }: Stall) {
    mark!("controller: a broker is demoted for its WAL", if work == Work::Wal);
    mark!("controller: a broker is demoted for its segments", if work == Work::Segments);
    mark!("controller: a broker is demoted for its reads", if work == Work::Reads);
    mark!("controller: a broker is demoted for its metadata disk", if work == Work::MetadataDisk);
    mark!("controller: a broker is demoted for lack of metadata", if work == Work::Metadata);
    let cause = format!("too slow at {} for {} s", work.in_words(), lasted.as_secs());
    draft.set_broker_state(id, BrokerState::Demoted(work), cause);
}

pub fn sideline(draft: &mut Draft, id: BrokerId, lag: Lag) {
    let sidelined =
        draft.image().brokers().filter(|broker| broker.health.broker_state.is_sidelined()).count();
    if sidelined < draft.image().most_sidelined() && budget::spend(draft, Reaction::Lag) {
        mark!("controller: a broker lags");
        draft.set_broker_state(id, BrokerState::Lagging(lag), lag.to_string());
        draft.note(format!("broker {id} lags: {lag}; writes do without it where they can"));
    }
}

pub fn would_demotion_help(draft: &Draft, id: BrokerId) -> bool {
    !is_relieved(draft, id) && !has_inherited(draft, id)
}

/// Whether the broker is still held down after an earlier demotion, so that another would take nothing from it.
fn is_relieved(draft: &Draft, id: BrokerId) -> bool {
    let image = draft.image();
    let is_held_down = |broker: &Broker| !broker.health.hold_down.is_zero();
    id != draft.history.me
        && image.broker(id).is_some_and(is_held_down)
        && image.partitions().all(|(_, partition)| partition.leader != Some(id))
}

/// Whether the broker began to lag just as a demotion cured another, which is still held down for it.
fn has_inherited(draft: &Draft, id: BrokerId) -> bool {
    let since = draft.image().broker(id).expect("its state is on record").health.since;
    let is_cured =
        |other: &Broker| other.fitness() == Fitness::HeldDown && other.health.lapses > LAPSES_IF_RELIEVED;
    draft
        .image()
        .brokers()
        .any(|other| is_cured(other) && other.health.since.abs_diff(since) < INHERITED_WITHIN)
}

pub fn readmit(draft: &mut Draft, id: BrokerId) {
    mark!("controller: a lagging broker is prompt again");
    let image = draft.image();
    let broker = image.broker(id).expect("its state is on record");
    let mut health = broker.health.changed_to(BrokerState::Serving, draft.age());
    if !health.hold_down.is_zero() {
        if image.partitions().all(|(_, partition)| partition.replica(id).is_none()) {
            health.count_lapses(LAPSES_IF_EMPTIED, true);
        } else if broker.health.broker_state.is_demoted()
            && draft.now() < draft.history.unchanged_for(broker, CURED_BY_RELIEF)
        {
            health.count_lapses(LAPSES_IF_RELIEVED, true);
        }
    }
    let wait = health.hold_down.as_secs();
    draft.set_health(id, health);
    match wait {
        0 => draft.note(format!("broker {id} no longer lags")),
        _ => draft.note(format!("broker {id} no longer lags, and gets no new work for {wait} s")),
    }
}

/// A demoted broker still leads a settled partition only if every serving member of the ISR has restarted, and it
/// may be unable to vouch for them. If two of them have their disks, the partition gets a leaderless epoch instead,
/// in which one of them wins if it has all that the leader may have committed. One is enough if the leader can report that.
pub fn make_way_for_restarted(draft: &Draft, partition: &mut Partition) {
    if partition.leader.is_some_and(|leader| must_make_way(draft, partition, leader)) {
        mark!("controller: a demoted leader makes way for restarted replicas");
        partition.leader = None;
    }
}

pub fn must_make_way(draft: &Draft, partition: &Partition, broker: BrokerId) -> bool {
    let can_report = || {
        !matches!(
            draft.image().broker_state(broker),
            Some(BrokerState::Demoted(Work::Metadata | Work::DataThread))
        )
    };
    draft.is_demoted(broker) && have_their_disks(draft, partition, if can_report() { 1 } else { 2 })
}

/// Whether two members besides the leader have their disks, of which one serves and the other is at worst full.
pub fn can_elect_another(draft: &Draft, partition: &Partition) -> bool {
    have_their_disks(draft, partition, 2)
}

fn have_their_disks(draft: &Draft, partition: &Partition, fewest: usize) -> bool {
    let followers = partition.replicas.iter().filter(|it| Some(it.broker) != partition.leader);
    let reports = |it| draft.is_serving(it) || draft.image().broker_state(it) == Some(BrokerState::Full);
    let can_vouch = |it: &&Replica| it.is_in_sync() && it.missing_disk.is_none() && reports(it.broker);
    let mut witnesses = followers.filter(can_vouch);
    witnesses.clone().count() >= fewest
        && witnesses.clone().any(|it| draft.is_serving(it.broker))
        && witnesses.any(|it| !draft.image().may_be_old(it.broker))
}
