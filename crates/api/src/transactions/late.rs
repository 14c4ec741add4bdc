//! The gate that every request of a transactional producer passes on its way to a coordinator, since its client may have
//! given it up. The coordinator says what is in doubt, and [the connection's fence](crate::client_presence) has the client asked.
//!
//! A request of the explicit flow names no transaction. A producer that gives one up goes on over a new connection, so
//! coordinators take none from an older one. That order says nothing if the request was sent before its connection reached us,
//! or if the coordinator was elsewhere. The request is then refused, since nobody repeats one that was given up.

use shoal_base::{crc32c, encode, mark};
use shoal_groups::{PresenceCheck, Sender, Tick};
use shoal_kafka_codec::messages::txn_offset_commit_request::TxnOffsetCommitRequestTopic;
use shoal_metadata::Image;

use crate::Api;
use crate::client_presence::{CHANGE_AWAITS_CLOSE, Probe};
use crate::connections::Responder;

/// What a producer's request would do.
#[derive(Clone, Copy)]
pub(crate) enum Step<'a> {
    Start {
        id: &'a str,
    },
    /// It adds to whichever transaction is the current one.
    Add {
        id: &'a str,
    },
    /// It ends that.
    End {
        id: &'a str,
    },
    Offsets {
        group: &'a str,
        topics: &'a [TxnOffsetCommitRequestTopic],
        producer: i64,
        has_own_epoch: bool,
    },
}

pub(crate) enum Passage {
    Free,
    After(Probe),
    /// A client that is there asks again over a new connection. Unlike a probe, this holds at a proxy too.
    Closed,
    /// Likewise, but over this connection, after an error.
    Repeated,
}

impl Api {
    pub(crate) fn passage(&mut self, image: &Image, to: &Responder, step: Option<Step<'_>>) -> Passage {
        let Some(step) = step else { return Passage::Free };
        let (client, version) = (self.connections.profile(to.connection), to.header.version);
        let Some(fence) = self.connections.fence(to.connection) else { return Passage::Closed };
        let (sender, transactions) = (fence.sender(to.connection), &self.transactions.coordinator);
        let (doubt, may_mean_another) = match step {
            Step::Start { id } => (transactions.doubt(image, id, true, sender), false),
            Step::Add { id } | Step::End { id } => (transactions.doubt(image, id, false, sender), true),
            Step::Offsets { group, producer, has_own_epoch, .. } => {
                let doubt =
                    |home| self.groups.coordinator.doubt_producer(home, producer, has_own_epoch, sender);
                (shoal_groups::home_of(image, group).and_then(doubt), !has_own_epoch)
            }
        };
        let is_connection_old = doubt.is_some();
        // Coordinators go by the order of connections, and the news of an opening can be as late as the request.
        let of_opening = (sender.spoke.max(sender.present) == sender.opened)
            .then_some(PresenceCheck { changed: sender.opened, looks_late: false });
        let doubt = doubt.into_iter().chain(of_opening).reduce(PresenceCheck::and);
        let notes = self.connections.notes(to.connection).expect("it has a fence");
        let may_precede_opening = sender.queued <= *notes.first_awaited.get_or_insert(sender.arrived);
        match doubt {
            // A client is asked only once.
            Some(doubt) if doubt.changed > sender.arrived => Passage::Closed,
            Some(doubt) if doubt.looks_late && may_mean_another && client.repeats_after_close(version) => {
                Passage::Closed
            }
            // The last arm asks for the repeat of such a client's request over an old connection.
            _ if may_precede_opening
                && !(is_connection_old && client.repeats_steps(version))
                && self.may_be_copy(image, to, step, sender) =>
            {
                mark!("api: a connection's first request about a transaction must come again");
                Passage::Repeated
            }
            None => Passage::Free,
            Some(doubt) => {
                mark!("api: a producer's request waits for its client");
                let fence = self.connections.fence(to.connection).expect("it has had one above");
                let looks_late = doubt.looks_late && sender.quiet_since < doubt.changed;
                let (probe, now) =
                    (fence.probe_for_offsets(PresenceCheck { looks_late, ..doubt }), fence.last);
                // A proxy answers a probe in its client's place. And KafkaJS keeps its socket open when a request times out.
                let keeps_socket = !client.repeats_steps(version);
                let content = match step {
                    Step::Offsets { group, topics, .. } if is_connection_old && may_mean_another => {
                        Some(checksum(group, topics))
                    }
                    Step::Start { id } | Step::Add { id } | Step::End { id }
                        if is_connection_old && !keeps_socket =>
                    {
                        Some(crc32c(id.as_bytes()))
                    }
                    Step::Offsets { group, topics, .. } if keeps_socket => Some(checksum(group, topics)),
                    _ => None,
                };
                if let Some(content) = content {
                    let told = self.connections.told_to_repeat(to.connection, content, doubt.changed, now);
                    // More that were given up may have been stuck behind the first.
                    if sender.queued <= told.tick || keeps_socket && now.at < told.at + CHANGE_AWAITS_CLOSE {
                        return Passage::Repeated;
                    }
                }
                Passage::After(probe)
            }
        }
    }

    /// Of a request that may have been sent before its connection opened here, as it can be through a proxy. Whether its
    /// client may have repeated it over another since, and gone on.
    fn may_be_copy(&self, image: &Image, to: &Responder, step: Step<'_>, sender: Sender) -> bool {
        let repeats = self.connections.profile(to.connection).repeats_steps(to.header.version);
        // Before that version, brokers do not tell each other who is.
        let may_be_kafkajs = image.version < crate::gateway::SINCE
            || self.connections.profile(to.connection).is_surely_kafkajs();
        // The coordinator itself closes a connection that is older than the producer's.
        let own = |id| {
            self.transactions.coordinator.connected_after_an_end(image, id).filter(|&it| it <= sender.opened)
        };
        let is_elsewhere = |own: Tick| own != sender.opened && self.connections.has_opened_at(own);
        match step {
            Step::Start { .. } => false,
            // KafkaJS is asked again too, but only [`Self::passage`] waits for those behind its first.
            Step::Offsets { has_own_epoch, .. } => !has_own_epoch && repeats,
            // What is added late stays empty. To ask KafkaJS again would lose records.
            Step::Add { id } => repeats && own(id).is_some_and(is_elsewhere),
            // KafkaJS would fail its commit, and has only one connection to a broker.
            Step::End { id } => own(id).is_some_and(|it| repeats || !may_be_kafkajs || is_elsewhere(it)),
        }
    }
}

/// Only the same offsets can be a repeat.
fn checksum(group: &str, topics: &[TxnOffsetCommitRequestTopic]) -> u32 {
    let topics = topics.iter().map(|topic| {
        let offsets = topic.partitions.iter().map(|it| (it.partition_index, it.committed_offset));
        (topic.name.as_str(), Vec::from_iter(offsets))
    });
    crc32c(&encode(&(group, Vec::from_iter(topics))))
}
