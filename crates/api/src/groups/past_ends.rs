//! After a restore or a forced promotion, offsets beyond the copy's end are given out anew. A consumer that has kept running
//! may commit its old place there, and its group would miss the new records before that.
//!
//! So a commit beyond that end is refused if it names a leader epoch of the lost history. If it names none, and is the
//! group's first there, it waits until the partition's leader has told where the log ends now. One that lies further is of
//! the lost history, and stands for all that was copied.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now, Offset, PartitionId, Ruling, TransactionMessage};
use shoal_groups::{Committed, Position};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Image, Mirror};
use shoal_partitions::{Owner, ReplicaHandle, Waiter};
use slab::Slab;

use super::offset_commit::Commit;
use crate::connections::Responder;
use crate::handler::Call;
use crate::{Api, ConnectionId};

const ASK_AGAIN: Duration = Duration::from_millis(200);
/// Clients then retry.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// What the waiting requests may take. Any more are told to retry.
const MOST_MEMORY: usize = 16 << 20;

pub(crate) struct StaleCommitCheck {
    /// By the serials of their questions.
    waiting: BTreeMap<u64, Waiting>,
    serial: u64,
    due: Option<Moment>,
    /// Who has asked us, under which serial, about what. Replication soon tells of each whether we still lead.
    unconfirmed: Slab<(BrokerId, u64, PartitionId)>,
}

pub(crate) enum Held {
    Commit(Box<Commit>, Responder),
    /// For a transaction's offsets. To them it is only a slow answer, so all their guards against lateness hold.
    Permit {
        serial: u64,
        partition: PartitionId,
        from: BrokerId,
        ruling: Ruling,
    },
}

impl Held {
    fn responder(&self) -> Option<&Responder> {
        match self {
            Self::Commit(_, to) => Some(to),
            Self::Permit { .. } => None,
        }
    }
}

struct Waiting {
    held: Held,
    since: Moment,
    /// The partitions whose leaders have yet to answer, with the ends of their copies.
    doubted: BTreeMap<PartitionId, Offset>,
}

impl StaleCommitCheck {
    pub fn new(seed: u64) -> Self {
        // An answer to an earlier run's question must not pass for one to ours.
        Self { waiting: BTreeMap::new(), serial: seed >> 1, due: None, unconfirmed: Slab::new() }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.retain(|_, it| it.held.responder().is_none_or(|to| to.connection != connection));
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }
}

/// The end of the partition's copy, if the position lies beyond it and does not name a record that was written since.
fn passed_end(image: &Image, id: PartitionId, position: &Position) -> Option<Offset> {
    let topic = image.topic(id.topic)?;
    topic.mirror.as_ref().filter(|it| !it.is_promoted || position.leader_epoch < it.first_epoch.0)?;
    copied_end(image, id).filter(|&end| end < position.offset)
}

fn copied_end(image: &Image, id: PartitionId) -> Option<Offset> {
    let topic = image.topic(id.topic).filter(|it| it.mirror.is_some())?;
    image.copies.state(topic.uuid)?.reused.get(id.index as usize).copied()
}

/// Whether it names a leader epoch from before the restore or the forced promotion of its topic.
pub(super) fn is_of_lost_epoch(image: &Image, id: PartitionId, position: &Position) -> bool {
    let first_epoch = image.topic(id.topic).and_then(|it| Some(it.mirror.as_ref()?.first_epoch.0));
    first_epoch.is_some_and(|first| (Mirror::COPIED_COMMIT + 1..first).contains(&position.leader_epoch))
        && copied_end(image, id).is_some()
}

/// No record here beyond the copy's end is of such an epoch, so its consumer has read that record in the lost history.
pub(super) fn is_of_lost_history(image: &Image, id: PartitionId, position: &Position) -> bool {
    is_of_lost_epoch(image, id, position) && passed_end(image, id, position).is_some()
}

impl Waiting {
    fn ask(&self, now: Now, serial: u64, replicas: &mut ReplicaHandle) {
        for &partition in self.doubted.keys() {
            if let Some((leader, _)) = replicas.leader_of(partition) {
                replicas.send_transaction(now, leader, TransactionMessage::AskEnd { serial, partition });
            }
        }
    }
}

impl Api {
    /// Those of the positions that would be the group's first beyond a copy's end, with those ends.
    pub(crate) fn doubted_positions(
        &self,
        image: &Image,
        group: &str,
        positions: &Committed,
    ) -> BTreeMap<PartitionId, Offset> {
        BTreeMap::from_iter(positions.iter().filter_map(|(&id, position)| {
            let end = passed_end(image, id, position)?;
            (self.groups.coordinator.offset_of(image, group, id) <= Some(end)).then_some((id, end))
        }))
    }

    pub(super) fn commit_within_ends(&mut self, commit: Commit, call: Call<'_>) {
        let doubted =
            self.doubted_positions(call.replicas.image(), &commit.request.group_id, &commit.positions);
        if doubted.is_empty() {
            return commit.submit(Ok(()), self, call);
        }
        let responders = self.past_ends.waiting.values().filter_map(|it| it.held.responder());
        if responders.map(|to| to.memory).sum::<usize>() > MOST_MEMORY {
            return commit.submit(Err(ErrorCode::CoordinatorLoadInProgress), self, call);
        }
        self.await_ends(call.now, Held::Commit(commit.into(), call.to), doubted, call.replicas);
    }

    pub(crate) fn await_ends(
        &mut self,
        now: Now,
        held: Held,
        doubted: BTreeMap<PartitionId, Offset>,
        replicas: &mut ReplicaHandle,
    ) {
        let StaleCommitCheck { waiting, serial, due, .. } = &mut self.past_ends;
        *serial += 1;
        let new = Waiting { held, since: now.at, doubted };
        new.ask(now, *serial, replicas);
        waiting.insert(*serial, new);
        due.get_or_insert(now.at + ASK_AGAIN);
    }

    /// A deposed leader's log ends too early, and would take a sound commit back.
    pub(crate) fn tell_end(
        &mut self,
        now: Now,
        to: BrokerId,
        serial: u64,
        partition: PartitionId,
        replicas: &mut ReplicaHandle,
    ) {
        let vacancy = self.past_ends.unconfirmed.vacant_entry();
        let waiter = Waiter { owner: Owner::LogEnds, index: vacancy.key() as u64 };
        if replicas.confirm(now, partition, waiter).is_ok() {
            vacancy.insert((to, serial, partition));
        }
    }

    pub(crate) fn tell_confirmed_end(
        &mut self,
        now: Now,
        waiter: Waiter,
        leads: bool,
        replicas: &mut ReplicaHandle,
    ) {
        let (to, serial, partition) = self.past_ends.unconfirmed.remove(waiter.index as usize);
        if leads && let Ok(end) = replicas.leading(partition).map(|it| it.log_end) {
            replicas.send_transaction(now, to, TransactionMessage::End { serial, partition, end });
        }
    }

    pub(crate) fn handle_end(
        &mut self,
        now: Now,
        serial: u64,
        id: PartitionId,
        end: Offset,
        replicas: &mut ReplicaHandle,
    ) {
        let Some(Waiting { held, doubted, .. }) = self.past_ends.waiting.get_mut(&serial) else { return };
        let positions = match held {
            Held::Commit(commit, _) => Some(&mut commit.positions),
            Held::Permit { serial, .. } => self.offset_permits.positions_mut(*serial),
        };
        if let Some((copied, position)) = doubted.remove(&id).zip(positions.and_then(|it| it.get_mut(&id)))
            && end < position.offset
        {
            *position = Position { offset: copied, leader_epoch: -1, note: String::new() };
        }
        if doubted.is_empty() {
            self.release_commit(now, serial, Ok(()), replicas);
        }
    }

    pub(crate) fn poll_past_ends(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        if self.past_ends.due.take_if(|due| *due <= now.at).is_none() {
            return;
        }
        while let Some((&serial, oldest)) = self.past_ends.waiting.first_key_value()
            && now.at - oldest.since >= CHECK_TIMEOUT
        {
            self.release_commit(now, serial, Err(ErrorCode::CoordinatorLoadInProgress), replicas);
        }
        for (&serial, waiting) in &self.past_ends.waiting {
            waiting.ask(now, serial, replicas);
            self.past_ends.due = Some(now.at + ASK_AGAIN);
        }
    }

    fn release_commit(
        &mut self,
        now: Now,
        serial: u64,
        leave: Result<(), ErrorCode>,
        replicas: &mut ReplicaHandle,
    ) {
        match self.past_ends.waiting.remove(&serial).map(|it| it.held) {
            Some(Held::Commit(commit, to)) => commit.submit(leave, self, Call { now, replicas, to }),
            Some(Held::Permit { serial, partition, from, ruling }) if leave.is_ok() => {
                self.follow_ruling_for_groups(now, replicas, from, serial, partition, &ruling);
            }
            _ => {}
        }
    }
}
