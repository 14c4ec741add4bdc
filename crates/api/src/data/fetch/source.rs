//! Where a session's questions about partitions are answered: by the logs on the thread that has them, and by pushed views on
//! any other. The rules of a fetch are written once, against this.

use std::task::Poll;
use std::time::Duration;

use shoal_base::{Moment, Now, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::Image;
use shoal_partitions::{
    self as partitions, Claim, Extent, FetchPosition, Isolation, Offsets, Read, Refusal, ReplicaHandle,
    Serving, Span, Ticket, Views,
};

use super::cursor::Terms;
use crate::topic_meter::TopicMeter;

/// A feed answers every ask, so a fetch that waits for one looks again only this often.
const BETWEEN_LOOKS_AT_A_VIEW: Duration = Duration::from_secs(1);
/// A pass that an end needs is asked for within this time, unless a view has brought it.
pub(super) const LONGEST_PUT_OFF: Duration = Duration::from_millis(250);
/// Stands for any question that a view cannot answer. No client is told it, since the session goes back to the logs.
const NOT_IN_VIEW: ErrorCode = ErrorCode::NotLeaderOrFollower;

pub(super) enum Source<'a> {
    Logs { now: Now, replicas: &'a mut ReplicaHandle, by_topic: &'a mut TopicMeter },
    Views { now: Moment, image: &'a Image, views: &'a mut Views },
}

/// A fetch's place at the read barrier. It holds only with the kind of source that gave it.
#[derive(Clone, Copy)]
pub(super) enum Arrival {
    Round(partitions::Arrival),
    Ticket(Ticket),
}

/// Each method is that of [`ReplicaHandle`] with the same name.
impl Source<'_> {
    pub fn now(&self) -> Moment {
        match self {
            Self::Logs { now, .. } => now.at,
            Self::Views { now, .. } => *now,
        }
    }

    /// For what no view tells.
    pub fn logs(&self) -> Option<&ReplicaHandle> {
        match self {
            Self::Logs { replicas, .. } => Some(replicas),
            Self::Views { .. } => None,
        }
    }

    pub fn logs_mut(&mut self) -> Option<&mut ReplicaHandle> {
        match self {
            Self::Logs { replicas, .. } => Some(replicas),
            Self::Views { .. } => None,
        }
    }

    pub fn image(&self) -> &Image {
        match self {
            Self::Logs { replicas, .. } => replicas.image(),
            Self::Views { image, .. } => image,
        }
    }

    pub fn note_arrival(&mut self) -> Arrival {
        match self {
            Self::Logs { replicas, .. } => Arrival::Round(replicas.note_arrival()),
            Self::Views { views, .. } => Arrival::Ticket(views.note_arrival()),
        }
    }

    pub fn examine(&mut self, at: FetchPosition, isolation: Isolation) -> Result<Extent, ErrorCode> {
        match self {
            Self::Logs { now, replicas, .. } => replicas.examine(*now, at),
            Self::Views { views, .. } => views.examine(at, isolation).ok_or(NOT_IN_VIEW),
        }
    }

    pub fn offsets_for(&mut self, at: FetchPosition, isolation: Isolation) -> Option<Offsets> {
        match self {
            Self::Logs { now, replicas, .. } => replicas.peek_offsets(*now, at),
            Self::Views { views, .. } => views.examine(at, isolation).map(|extent| extent.offsets),
        }
    }

    /// Has the questions of the read barrier asked early, if a follower would serve the consumer.
    pub fn ask_if_following(&mut self, at: FetchPosition, terms: &Terms) {
        match (self, terms.arrival) {
            (Self::Logs { now, replicas, .. }, Arrival::Round(arrival)) => {
                if replicas.serves_as_follower(*now, at.id, at.offset) {
                    _ = replicas.pass_barrier(*now, at.id, arrival, Claim::Presence);
                }
            }
            (Self::Views { now, views, .. }, Arrival::Ticket(ticket)) => {
                let (stream, claim) = ((at.id, terms.isolation), Claim::Presence);
                match views
                    .examine(at, terms.isolation)
                    .filter(|it| matches!(it.serving, Serving::AsFollower { .. }))
                {
                    Some(it) if at.offset < it.offsets.end_for(terms.isolation) => {
                        views.pass_barrier(stream, ticket, claim)
                    }
                    _ => views.pass_barrier_soon(*now, stream, ticket, claim),
                };
            }
            _ => unreachable!("a fetch arrives anew on each thread"),
        }
    }

    pub fn pass_barrier(
        &mut self,
        id: PartitionId,
        terms: &Terms,
        claim: Claim,
    ) -> Result<Option<Moment>, ErrorCode> {
        match (self, terms.arrival) {
            (Self::Logs { now, replicas, .. }, Arrival::Round(arrival)) => {
                replicas.pass_barrier(*now, id, arrival, claim)
            }
            (Self::Views { now, views, .. }, Arrival::Ticket(ticket)) => {
                let stream = (id, terms.isolation);
                let has_passed = match claim {
                    Claim::Absence if terms.may_put_off_ends => {
                        views.pass_barrier_soon(*now, stream, ticket, claim)
                    }
                    _ => views.pass_barrier(stream, ticket, claim),
                };
                let has_passed = has_passed.ok_or(NOT_IN_VIEW)?;
                Ok((!has_passed).then(|| *now + BETWEEN_LOOKS_AT_A_VIEW))
            }
            _ => unreachable!("a fetch arrives anew on each thread"),
        }
    }

    pub fn is_in_memory(&self, id: PartitionId, from: shoal_base::Offset) -> bool {
        self.logs().is_none_or(|replicas| replicas.is_in_memory(id, from))
    }

    pub fn read(&mut self, read: Read) -> Result<Poll<Span>, Refusal> {
        match self {
            Self::Logs { replicas, .. } => replicas.read(read),
            Self::Views { views, .. } => views.read(read).map(Poll::Ready).ok_or(Refusal::NotLeader),
        }
    }

    /// A response has so many bytes of the partition's records.
    pub fn count_served(&mut self, id: PartitionId, bytes: usize) {
        match self {
            Self::Logs { replicas, by_topic, .. } => {
                by_topic.of(id.topic, replicas.image()).bytes_out += bytes as u64
            }
            Self::Views { views, .. } => views.count_served(id, bytes),
        }
    }
}
