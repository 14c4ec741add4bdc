//! Changes to single in-sync sets: a leader vouches for its followers, or a replica doubts itself.

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, PartitionId, Sender};
use shoal_metadata::{Image, InSyncProposal, Partition, ReplicaState};

use crate::draft::Draft;
use crate::leadership::{self, Tally};
use crate::recovery::Reports;
use crate::{disks, election_histories, words};

pub fn change(draft: &mut Draft, leader: Sender, proposal: &InSyncProposal) {
    let Some(before) = subject(draft.image(), leader, proposal).cloned() else { return };
    let mut after = before.clone();
    if is_sound(draft.image(), &before, leader.id, proposal) {
        for replica in &mut after.replicas {
            let vouched = proposal.names(replica.broker);
            replica.replica_state = if vouched { ReplicaState::Trusted } else { ReplicaState::Behind };
        }
        if !draft.is_serving(leader.id) {
            // A leader that is full or demoted may just have vouched for its successor.
            leadership::settle(draft, proposal.partition, &mut after);
        } else if after.is_moving() {
            // Whomever we dropped here, the leader would propose again at once.
            leadership::advance_move(draft, proposal.partition, &mut after);
        }
    }
    // Also when refused: the new version tells the leader that this proposal can never take effect.
    draft.change(proposal.partition, &before, after);
    election_histories::sum_up(draft, proposal.partition);
}

/// The partition, unless the proposal is out of date.
pub fn subject<'a>(image: &'a Image, leader: Sender, proposal: &InSyncProposal) -> Option<&'a Partition> {
    let partition = image.partition(proposal.partition)?;
    let is_its_leader =
        partition.leader == Some(leader.id) && image.is_current(leader.id, leader.incarnation);
    (is_its_leader && partition.version == proposal.version).then_some(partition)
}

/// The members are enough, live, and about to be trusted, so any other replica can be spared.
fn is_sound(image: &Image, partition: &Partition, leader: BrokerId, proposal: &InSyncProposal) -> bool {
    let distinct = partition.brokers().filter(|&broker| proposal.names(broker)).count();
    distinct == proposal.members.len()
        && distinct >= partition.lowest_min_isr()
        && proposal.names(leader)
        && proposal.members.iter().all(|&(id, run)| image.is_live(id) && image.is_current(id, run))
}

/// The version that each copy's last report of damage has led to. A copy reports only while it takes itself for trusted, so
/// another report in that version was sent before the copy had seen it. One that takes the detour arrives several times.
#[derive(Default)]
pub struct Distrusted(FxHashMap<(PartitionId, BrokerId), u32>);

impl Distrusted {
    pub fn prune(&mut self, image: &Image) {
        self.0.retain(|&(id, _), version| image.partition(id).is_some_and(|it| it.version == *version));
    }
}

pub fn distrust(
    draft: &mut Draft,
    reports: &Reports,
    Distrusted(versions): &mut Distrusted,
    broker: BrokerId,
    damaged: &[PartitionId],
) {
    disks::end_doubt(draft, broker);
    let (mut news, mut tally) = (Vec::new(), Tally::default());
    for &id in damaged {
        let Some(before) = draft.image().partition(id).cloned() else { continue };
        let Some(at) = before.brokers().position(|holder| holder == broker) else { continue };
        // With nothing of its own to void, a new epoch would only void the others' reports and sessions.
        let is_trusted = before.replicas[at].replica_state == ReplicaState::Trusted;
        let is_needless = before.leader.is_none() || versions.get(&(id, broker)) == Some(&before.version);
        if is_needless && !is_trusted && reports.of(draft.image(), id, broker).is_none() {
            continue;
        }
        let mut after = before.clone();
        if is_trusted {
            after.replicas[at].replica_state = ReplicaState::Suspect;
            news.push(id);
        }
        let able = after.replicas.iter().filter(|replica| draft.can_lead(replica));
        if able.count() >= after.lowest_min_isr() {
            after.replicas[at].replica_state = ReplicaState::Behind;
        }
        leadership::settle(draft, id, &mut after);
        // Also when nothing else differs: a new epoch voids what the copy has acknowledged or reported.
        after.epoch = before.epoch.next();
        tally.add(draft.change(id, &before, after));
        versions.extend(draft.image().partition(id).map(|it| ((id, broker), it.version)));
    }
    if !news.is_empty() {
        let copies = words::partitions(draft.image(), &news);
        draft
            .note_damage(format!("broker {broker} found damage in {copies}, and must be vouched for{tally}"));
    }
}
