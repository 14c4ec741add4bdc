//! Changes to single in-sync sets: a leader vouches for its followers, or a replica doubts itself.

use shoal_base::{BrokerId, PartitionId};
use shoal_metadata::{Image, InSyncProposal, Partition, Standing};

use crate::draft::Draft;
use crate::leadership::{self, Tally};
use crate::words;

pub fn change(draft: &mut Draft, leader: BrokerId, proposals: &[InSyncProposal]) {
    for proposal in proposals {
        let Some(before) = draft.image().partition(proposal.partition).cloned() else { continue };
        if before.leader != Some(leader) || before.version != proposal.version {
            continue;
        }
        let mut after = before.clone();
        if is_sound(draft.image(), &before, leader, proposal) {
            for replica in &mut after.replicas {
                let vouched = names(proposal, replica.broker);
                replica.standing = if vouched { Standing::Trusted } else { Standing::Behind };
            }
            // A leader that is full or demoted may just have vouched for its successor.
            if after.is_moving() || !draft.is_serving(leader) {
                leadership::settle(draft, &mut after);
            }
        }
        // Also when refused: the new version tells the leader that this proposal can never take effect.
        draft.change(proposal.partition, &before, after);
    }
}

/// Whether no write waits for the proposal: it only adds to a set that is large enough already.
pub fn is_routine(image: &Image, proposal: &InSyncProposal) -> bool {
    let id = proposal.partition;
    let (Some(topic), Some(partition)) = (image.topic(id.topic), image.partition(id)) else { return true };
    let trusted = partition.replicas.iter().filter(|replica| replica.standing == Standing::Trusted);
    partition.in_sync().all(|member| names(proposal, member))
        && trusted.count() >= partition.least_in_sync().max(topic.config.min_in_sync)
}

/// The members are enough, live, and about to be trusted, so any other replica can be spared.
fn is_sound(image: &Image, partition: &Partition, leader: BrokerId, proposal: &InSyncProposal) -> bool {
    let distinct = partition.brokers().filter(|&broker| names(proposal, broker)).count();
    distinct == proposal.members.len()
        && distinct >= partition.least_in_sync()
        && names(proposal, leader)
        && proposal.members.iter().all(|&(id, run)| image.is_live(id) && image.is_current(id, run))
}

fn names(proposal: &InSyncProposal, broker: BrokerId) -> bool {
    proposal.members.iter().any(|&(member, _)| member == broker)
}

pub fn distrust(draft: &mut Draft, broker: BrokerId, damaged: &[PartitionId]) {
    let (mut news, mut tally) = (Vec::new(), Tally::default());
    for &id in damaged {
        let Some(before) = draft.image().partition(id).cloned() else { continue };
        let Some(at) = before.brokers().position(|holder| holder == broker) else { continue };
        let mut after = before.clone();
        if after.replicas[at].standing == Standing::Trusted {
            after.replicas[at].standing = Standing::Suspect;
            news.push(id);
        }
        let able = after.replicas.iter().filter(|replica| draft.can_lead(replica));
        if able.count() >= after.least_in_sync() {
            after.replicas[at].standing = Standing::Behind;
        }
        leadership::settle(draft, &mut after);
        // Also when nothing else differs: a new epoch voids what the copy has acknowledged or reported.
        after.epoch = before.epoch.next();
        tally.add(draft.change(id, &before, after));
    }
    if !news.is_empty() {
        let copies = words::partitions(draft.image(), &news);
        draft.note_trouble(format!(
            "broker {broker} found damage in {copies}, and must be vouched for{tally}"
        ));
    }
}
