//! Where to send a client that has come to the wrong leader (KIP-951). A client with a hint goes straight to the new
//! leader, without backing off or asking for metadata.

use shoal_base::{LeaderEpoch, PartitionId};
use shoal_kafka_codec::{ErrorCode, Writer};
use shoal_metadata::Broker;
use shoal_partitions::ReplicaHandle;

use crate::cluster::write_broker;

/// The hints of one response, which ends with the addresses of the leaders that they name.
pub(super) struct Hints<'a> {
    /// `None` if the response's version has no hints, or an I/O thread writes it, which refuses no partition for its leader.
    replicas: Option<&'a ReplicaHandle>,
    listener: Option<&'a str>,
    leaders: Vec<&'a Broker>,
}

impl<'a> Hints<'a> {
    pub fn new(replicas: Option<&'a ReplicaHandle>, listener: Option<&'a str>) -> Self {
        Self { replicas, listener, leaders: Vec::new() }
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
