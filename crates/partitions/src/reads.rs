//! Questions about one partition, which are answered at once and with owned values. A decider that is away is borrowed for them.
//!
//! A method without a comment is that of [`Replicas`] with the same name, and is described there.

use std::cmp::Ordering;
use std::task::Poll;

use shoal_base::{BrokerId, ClusterTime, LeaderEpoch, Moment, NewBatch, Now, Offset, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_replication::{Arrival, Claim, Leading, Offsets, Passage, Read, Refusal, Replicas, Waiter};
use shoal_storage::{Log, Span};

use crate::{ReplicaHandle, code_of};

/// Where a consumer stands in a partition.
#[derive(Clone, Copy)]
pub struct FetchPosition {
    pub id: PartitionId,
    pub offset: Offset,
    /// The leader epoch that the consumer believes in. A negative one is no belief.
    pub epoch: i32,
    /// Whether a follower may serve it.
    pub may_follow: bool,
}

/// A replica as one consumer finds it.
#[derive(Clone, Copy)]
pub struct Extent {
    pub offsets: Offsets,
    pub log_end: Offset,
    pub serving: Serving,
}

#[derive(Clone, Copy)]
pub enum Serving {
    AsLeader {
        /// See [`Leadership::is_settled`].
        is_settled: bool,
        /// See [`Replicas::settled_start`].
        settled_start: Option<Offset>,
        /// The log cannot be read from the consumer's offset until it has been compacted.
        must_compact_first: bool,
    },
    AsFollower {
        /// Records beyond its high watermark may have been acknowledged, and the leader has yet to say so.
        has_early_commit: bool,
    },
}

/// A partition that this broker leads.
#[derive(Clone, Copy)]
pub struct Leadership {
    pub epoch: LeaderEpoch,
    /// Until it is, the high watermark may be lower than one that the last leader gave out.
    pub is_settled: bool,
    pub local_start: Offset,
    pub clean_before: Offset,
    pub high_watermark: Offset,
    pub log_end: Offset,
}

/// What a fetch asks.
impl ReplicaHandle {
    /// Fails unless this broker may serve the consumer. A [`Notice::Readable`](crate::Notice) comes whenever the answer may have changed.
    pub fn examine(&mut self, now: Now, at: FetchPosition) -> Result<Extent, ErrorCode> {
        let (now, replicas) = self.deciders.at(now, at.id);
        examine(now, replicas, at)
    }

    /// The ends of a partition that we lead, as they were at some time after this arrival. Whatever tells a client of an end,
    /// and is no fetch or look-up, takes it from here. A [`Notice::AtBarrier`](crate::Notice) ends the wait.
    pub fn current_offsets(&mut self, now: Now, id: PartitionId, arrival: Arrival) -> Poll<Option<Offsets>> {
        let (now, replicas) = self.deciders.at(now, id);
        if !replicas.leading(id).is_ok_and(|it| it.is_settled()) {
            return Poll::Ready(None);
        }
        match replicas.pass_barrier(now, id, arrival, Claim::Absence) {
            Passage::Passed => Poll::Ready(replicas.leading(id).ok().map(|it| Offsets::of(it.log))),
            Passage::Pending { .. } => Poll::Pending,
            Passage::Failed => Poll::Ready(None),
        }
    }

    /// A quicker [`Self::examine`], which ignores the consumer's epoch. They may be a deposed leader's, so they only show whether
    /// a fetch is worth a closer look.
    pub fn peek_offsets(&mut self, now: Now, at: FetchPosition) -> Option<Offsets> {
        let (now, replicas) = self.deciders.at(now, at.id);
        match replicas.leading(at.id) {
            Err(_) if at.may_follow => replicas.read_as_follower(now, at.id, at.offset).map(Offsets::of),
            leading => leading.ok().map(|it| Offsets::of(it.log)),
        }
    }

    pub fn serves_as_follower(&mut self, now: Now, id: PartitionId, from: Offset) -> bool {
        let (now, replicas) = self.deciders.at(now, id);
        replicas.read_as_follower(now, id, from).is_some()
    }

    /// `None` once the read has passed, and otherwise until when it may wait.
    pub fn pass_barrier(
        &mut self,
        now: Now,
        id: PartitionId,
        arrival: Arrival,
        claim: Claim,
    ) -> Result<Option<Moment>, ErrorCode> {
        let (now, replicas) = self.deciders.at(now, id);
        pass_barrier(now, replicas, id, arrival, claim)
    }

    /// Whether a read from there would need no disk.
    pub fn is_in_memory(&self, id: PartitionId, from: Offset) -> bool {
        self.deciders.of(id).log(id).is_some_and(|log| log.is_in_memory(from))
    }

    /// The batches share the log's memory, and stay whole whatever becomes of the log.
    pub fn read(&mut self, read: Read) -> Result<Poll<Span>, Refusal> {
        self.deciders.of_mut(read.id).read(read)
    }

    pub fn read_ahead(&mut self, read: Read) -> bool {
        self.deciders.of_mut(read.id).read_ahead(read)
    }

    pub fn followers_for_readers(&mut self, id: PartitionId) -> Vec<BrokerId> {
        self.deciders.of_mut(id).followers_for_readers(id)
    }
}

/// What responses and tools say about a partition.
impl ReplicaHandle {
    pub fn leading(&self, id: PartitionId) -> Result<Leadership, Refusal> {
        let leading @ Leading { epoch, high_watermark, log, .. } = self.deciders.of(id).leading(id)?;
        Ok(Leadership {
            epoch,
            is_settled: leading.is_settled(),
            local_start: log.start(),
            clean_before: log.clean_before(),
            high_watermark,
            log_end: log.end(),
        })
    }

    /// If we lead in a later epoch: from where on the log has no record of this one, or of any before it.
    pub fn end_of_earlier_epoch(&self, id: PartitionId, epoch: LeaderEpoch) -> Option<Offset> {
        let leading = self.deciders.of(id).leading(id).ok().filter(|it| epoch < it.epoch)?;
        Some(leading.log.first_batch_after(epoch))
    }

    pub fn leader_of(&self, id: PartitionId) -> Option<(BrokerId, LeaderEpoch)> {
        self.deciders.of(id).leader_of(id)
    }

    pub fn settled_start(&self, now: Now, id: PartitionId) -> Option<Offset> {
        self.deciders.of(id).settled_start(now, id)
    }

    pub fn predecessors_serve_until(&self, id: PartitionId) -> Moment {
        self.deciders.of(id).predecessors_serve_until(id)
    }

    /// In bytes. It is zero where this broker has no replica.
    pub fn size_of(&self, id: PartitionId) -> u64 {
        self.deciders.of(id).log(id).map_or(0, Log::bytes)
    }

    /// When this broker's replica got its last batch.
    pub fn last_arrival(&self, id: PartitionId) -> Option<ClusterTime> {
        self.deciders.of(id).log(id)?.last_arrival()
    }

    /// How many more bytes of batches the disk could take, as last measured.
    pub fn usable_bytes(&self) -> u64 {
        self.deciders.get(0).replicas.store().usable_bytes()
    }

    /// The bytes of each of this broker's replicas.
    pub fn sizes(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        self.deciders.all().flat_map(|it| it.replicas.logs()).map(|(id, log)| (id, log.bytes()))
    }
}

/// For a coordinator. It must know of a refusal at once, so it borrows the decider.
impl ReplicaHandle {
    pub fn append(
        &mut self,
        now: Now,
        id: PartitionId,
        batch: NewBatch,
        waiter: Waiter,
    ) -> Result<(), Refusal> {
        let (now, replicas) = self.deciders.at(now, id);
        replicas.append(now, id, batch, waiter)
    }

    pub fn confirm(&mut self, now: Now, id: PartitionId, waiter: Waiter) -> Result<(), Refusal> {
        let (now, replicas) = self.deciders.at(now, id);
        replicas.confirm(now, id, waiter)
    }
}

pub(crate) fn examine(now: Now, replicas: &mut Replicas, at: FetchPosition) -> Result<Extent, ErrorCode> {
    let (log, serving) = match leading_in(replicas, at.id, at.epoch) {
        Ok(leading) => {
            let serving = Serving::AsLeader {
                is_settled: leading.is_settled(),
                settled_start: replicas.settled_start(now, at.id),
                must_compact_first: leading.log.must_compact_first(at.offset),
            };
            (leading.log, serving)
        }
        Err(error @ ErrorCode::NotLeaderOrFollower) if at.may_follow => {
            let log = replicas.read_as_follower(now, at.id, at.offset).ok_or(error)?;
            (log, Serving::AsFollower { has_early_commit: log.has_early_commit() })
        }
        Err(error) => return Err(error),
    };
    Ok(Extent { offsets: Offsets::of(log), log_end: log.end(), serving })
}

/// The partition, if we lead it in the epoch that the client believes in. A negative `epoch` is no belief.
pub(crate) fn leading_in(replicas: &Replicas, id: PartitionId, epoch: i32) -> Result<Leading<'_>, ErrorCode> {
    let leading = replicas.leading(id);
    let of_image = || replicas.image().partition(id).map(|partition| partition.epoch);
    let known = leading.as_ref().ok().map(|leading| leading.epoch).or_else(of_image);
    match known.map(|known| epoch.cmp(&known.0)) {
        // As in Kafka, a broker without a copy only says that it does not lead.
        Some(Ordering::Less) if epoch >= 0 && replicas.log(id).is_some() => Err(ErrorCode::FencedLeaderEpoch),
        Some(Ordering::Greater) => Err(ErrorCode::UnknownLeaderEpoch),
        _ => leading.map_err(code_of),
    }
}

pub(crate) fn pass_barrier(
    now: Now,
    replicas: &mut Replicas,
    id: PartitionId,
    arrival: Arrival,
    claim: Claim,
) -> Result<Option<Moment>, ErrorCode> {
    match replicas.pass_barrier(now, id, arrival, claim) {
        Passage::Passed => Ok(None),
        Passage::Pending { until } => Ok(Some(until)),
        // This is the error that makes a client look for the leader again.
        Passage::Failed => Err(ErrorCode::NotLeaderOrFollower),
    }
}
