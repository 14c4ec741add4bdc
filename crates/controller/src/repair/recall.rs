//! Calling off moves that cannot end, or that are no longer needed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, PartitionId, mark};
use shoal_metadata::{BrokerState, Image, Partition, ReassignmentRole, ReplicaState};

use super::mover::Mover;
use crate::draft::Draft;
use crate::{reassignment, words};

/// Word that an arrival does not reach its leader is repeated twice a second, and holds for this long.
const CUT_OFF_FOR: Duration = Duration::from_secs(3);
const SHUNNED_FOR: Duration = Duration::from_mins(10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    NoRoom,
    HostIsGone,
    CutOff,
    NotNeeded,
}

impl Reason {
    fn in_words(self) -> &'static str {
        match self {
            Self::NoRoom => "the new copy would leave too little room on its disk",
            Self::HostIsGone => "the new copy's broker is lost or being drained",
            Self::CutOff => "the new copy's broker has not reached the leader for a minute",
            Self::NotNeeded => "the old copy is in service again",
        }
    }
}

#[derive(Default)]
pub struct Recall {
    /// The arrivals that stand in for a replica which is out of service. The image does not say why a move began,
    /// so a new controller lets one end if that replica is back already.
    stand_ins: BTreeSet<(PartitionId, BrokerId)>,
    /// When each broker last said that it has long failed to reach that partition's leader.
    cut_off: BTreeMap<(PartitionId, BrokerId), Moment>,
}

impl Recall {
    pub fn handle_cut_off(&mut self, now: Moment, id: PartitionId, broker: BrokerId) {
        self.cut_off.insert((id, broker), now);
    }

    /// The move is now the operator's, whatever began it.
    pub fn handle_reassigned(&mut self, id: PartitionId) {
        self.stand_ins.retain(|&(of, _)| of != id);
    }

    pub fn shunned(&mut self, now: Moment) -> BTreeSet<(PartitionId, BrokerId)> {
        self.cut_off.retain(|_, at| now - *at < SHUNNED_FOR);
        self.cut_off.keys().copied().collect()
    }

    /// To be called once the survey has begun the moves that are forced. Returns how many it has called off.
    pub fn step(&mut self, draft: &mut Draft, mover: &mut Mover, lost: &BTreeSet<BrokerId>) -> usize {
        let earlier = &mem::take(&mut self.stand_ins) | &mover.forced;
        if mover.is_idle() {
            return 0;
        }
        let image = draft.image().clone();
        let is_gone = |id| lost.contains(&id) || image.broker(id).is_none_or(|broker| broker.draining);
        let mut recalled = BTreeMap::<_, Vec<_>>::new();
        for (id, partition) in image.partitions().filter(|(_, it)| it.is_moving() && it.leader.is_some()) {
            let is_full =
                |to| image.broker(to).is_some_and(|broker| broker.health.broker_state == BrokerState::Full);
            let is_rebuild = !is_pinned(&image, id) && leavers(partition).any(is_gone);
            let stands_in = |to: &BrokerId| is_rebuild || earlier.contains(&(id, *to));
            let is_back = |from| {
                partition.replica(from).is_some_and(|it| it.replica_state == ReplicaState::Trusted)
                    && mover.is_steady(from)
            };
            let is_cut_off =
                |to| self.cut_off.get(&(id, to)).is_some_and(|&at| draft.now() - at < CUT_OFF_FOR);
            let reason = if awaited(partition).any(|to| is_full(to) || mover.room.is_overbooked(to)) {
                Reason::NoRoom
            } else if awaited(partition).any(is_gone) {
                Reason::HostIsGone
            } else if awaited(partition).any(is_cut_off) {
                Reason::CutOff
            } else if awaited(partition).any(|to| stands_in(&to)) && leavers(partition).all(is_back) {
                Reason::NotNeeded
            } else {
                self.stand_ins.extend(awaited(partition).filter(stands_in).map(|to| (id, to)));
                continue;
            };
            mark!("controller: a move is called off for lack of room", if reason == Reason::NoRoom);
            mark!("controller: a move to a lost broker is called off", if reason == Reason::HostIsGone);
            mark!("controller: a move that is no longer needed is called off", if reason == Reason::NotNeeded);
            let is_at_fault =
                |&to: &BrokerId| is_full(to) || mover.room.is_overbooked(to) || is_gone(to) || is_cut_off(to);
            let joined = reassignment::stand_ins(&image, id, partition);
            let with_old = |to| Some((to, *joined.get(&to)?));
            let at_fault: Option<BTreeMap<_, _>> =
                awaited(partition).filter(is_at_fault).map(with_old).collect();
            let at_fault = at_fault.filter(|it| !it.is_empty());
            match &at_fault {
                Some(stand_ins) => mover.take_back(draft, id, partition, stand_ins),
                None => mover.call_off(draft, id, partition),
            }
            recalled.entry((reason, at_fault.is_some())).or_default().push(id);
        }
        for (&(reason, goes_on), ids) in &recalled {
            let (partitions, why) = (words::partitions(&image, ids), reason.in_words());
            let text = match goes_on {
                true => format!(
                    "a rebuild of {partitions} is called off, and the rest of the move goes on: {why}"
                ),
                false => format!("the move of {partitions} is called off: {why}"),
            };
            if reason == Reason::NotNeeded { draft.note(text) } else { draft.note_trouble(text) }
        }
        recalled.values().map(Vec::len).sum()
    }
}

/// The brokers whose replicas have yet to catch up.
fn awaited(partition: &Partition) -> impl Iterator<Item = BrokerId> {
    let arriving =
        partition.replicas.iter().filter(|replica| replica.reassignment_role == ReassignmentRole::Arriving);
    arriving.filter(|replica| !replica.is_in_sync()).map(|replica| replica.broker)
}

fn leavers(partition: &Partition) -> impl Iterator<Item = BrokerId> {
    partition
        .replicas
        .iter()
        .filter(|replica| replica.reassignment_role == ReassignmentRole::Leaving)
        .map(|replica| replica.broker)
}

/// A person may have asked for such a partition's move, and wants it whatever becomes of the old replica.
pub fn is_pinned(image: &Image, id: PartitionId) -> bool {
    image.topic(id.topic).is_some_and(|topic| topic.pinned.contains(&id.index))
}
