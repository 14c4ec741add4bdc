//! What every API implements, and what it is given to work with.

use std::time::Duration;

use shoal_base::{Now, ProducerEpoch};
use shoal_kafka_codec::messages::FetchRequest;
use shoal_metadata::Image;
use shoal_partitions::{Prefetch, ReplicaHandle};

use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::connections::{Reason, Responder};
use crate::data::Produce;
use crate::late_rules::Ruled;
use crate::security::Guarded;
use crate::transactions::Step;

/// The body of a request, which knows how to get itself answered.
pub(crate) trait Handler: Guarded + Ruled + Send {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>);

    /// What it would do in this version, if it is a transactional producer's request to a coordinator.
    fn step(&self, _version: i16) -> Option<Step<'_>> {
        None
    }

    /// In place of [`Self::handle`], for a step that counts only if its client sends it again.
    fn ask_to_repeat(self: Box<Self>, api: &mut Api, to: Responder) {
        api.connections.close(to.connection, Reason::LateRequest);
    }

    /// In place of [`Self::handle`], at a broker that has no metadata yet, or none by which to judge the caller's rights. What is meant for a
    /// partition's leader is refused. Any other broker can answer the rest, and only a closed connection makes clients ask one.
    fn turn_away(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        api.connections.close(call.to.connection, Reason::StaleMetadata);
    }

    /// A hint that it will soon be handled, so that it can bring into the cache what that takes.
    fn expect<'a>(&'a self, _: &Image, _: &mut Prefetch<'a>) {}

    /// The time-out that it names, if it is a write whose client waits for the answer.
    fn write_timeout(&self) -> Option<Duration> {
        None
    }

    /// Whether it commits offsets for a group of which it is no member.
    fn is_of_outsider(&self) -> bool {
        false
    }

    /// Whether it greets as a client that [may leave its socket open](crate::connections::ClientProfile::may_leave_socket_open).
    fn may_leave_socket_open(&self) -> bool {
        false
    }

    /// Whether it is a write that [`ClientProfile::has_unsafe_signature`](crate::connections::ClientProfile::has_unsafe_signature).
    fn has_unsafe_signature(&self) -> bool {
        false
    }

    /// Gives each group and topic whose offsets a client reads or commits by it. No topic stands for all of the group's.
    fn name_offsets(&self, _visit: &mut dyn FnMut(&str, Option<&str>)) {}

    /// The transactional id and the producer, if it commits a transaction, and with that the transaction's offsets.
    fn committed_transaction(&self) -> Option<(&str, ProducerEpoch)> {
        None
    }

    fn as_produce(&mut self) -> Option<&mut Produce> {
        None
    }

    fn as_fetch(&self) -> Option<&FetchRequest> {
        None
    }

    /// It is asked once, on the thread that parses. Whatever runs a forwarded request requires a read index.
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::None
    }
}

pub(crate) struct Call<'a> {
    pub now: Now,
    pub replicas: &'a mut ReplicaHandle,
    pub to: Responder,
}
