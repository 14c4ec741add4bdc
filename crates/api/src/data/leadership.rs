//! Whether a client has come to the right leader, and where to send it if not (KIP-951). A client with a
//! hint goes straight to the new leader, without backing off or asking for metadata.

use std::cmp::Ordering;

use shoal_base::{LeaderEpoch, Moment, Now, PartitionId};
use shoal_kafka_codec::{ErrorCode, Writer};
use shoal_metadata::Broker;
use shoal_replication::{Arrival, Claim, Leading, Passage, Replicas};

use crate::cluster::write_broker;
use crate::failure::code_of;

/// The partition, if we lead it in the epoch that the client believes in. A negative `epoch` is no belief.
pub(super) fn leading_in(replicas: &Replicas, id: PartitionId, epoch: i32) -> Result<Leading<'_>, ErrorCode> {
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

/// `None` once the read has passed, and otherwise until when it may wait.
pub(super) fn pass_barrier(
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

/// The hints of one response, which ends with the addresses of the leaders that they name.
pub(super) struct Hints<'a> {
    /// `None` if the response's version has no hints.
    replicas: Option<&'a Replicas>,
    listener: Option<&'a str>,
    leaders: Vec<&'a Broker>,
}

impl<'a> Hints<'a> {
    pub fn new(replicas: &'a Replicas, listener: Option<&'a str>, understood: bool) -> Self {
        Self { replicas: understood.then_some(replicas), listener, leaders: Vec::new() }
    }

    /// Ends a partition's part of the response. Clients ignore a hint whose epoch is no news to them.
    pub fn end_partition(
        &mut self,
        writer: &mut Writer,
        tag: usize,
        id: Option<PartitionId>,
        error: Option<ErrorCode>,
    ) {
        let misdirected =
            matches!(error, Some(ErrorCode::NotLeaderOrFollower | ErrorCode::FencedLeaderEpoch));
        let Some((leader, epoch)) = id.filter(|_| misdirected).and_then(|id| self.leader_of(id)) else {
            return writer.no_tags();
        };
        if self.leaders.iter().all(|named| named.id() != leader.id()) {
            self.leaders.push(leader);
        }
        writer.one_tag(tag, |writer| {
            writer.i32(leader.id().0);
            writer.i32(epoch.0);
            writer.no_tags();
        });
    }

    pub fn end_response(self, writer: &mut Writer) {
        if self.leaders.is_empty() {
            return writer.no_tags();
        }
        writer.one_tag(0, |writer| {
            writer.length(self.leaders.len());
            self.leaders.iter().for_each(|leader| write_broker(writer, leader, self.listener));
        });
    }

    fn leader_of(&self, id: PartitionId) -> Option<(&'a Broker, LeaderEpoch)> {
        let (leader, epoch) = self.replicas?.leader_of(id)?;
        Some((
            self.replicas?.image().broker(leader).filter(|it| it.endpoint(self.listener).is_some())?,
            epoch,
        ))
    }
}
