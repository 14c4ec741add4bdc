//! The gate that every request of a transactional producer passes on its way to a coordinator, since its client may have
//! given it up. The coordinator says what is in doubt, and [the connection's fence](crate::client_presence) has the client asked.

use shoal_base::{crc32c, encode, mark};
use shoal_groups::PresenceCheck;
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
    /// It adds to or ends whichever transaction is the current one.
    Explicit {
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
        let repeats = self.connections.profile(to.connection).repeats_after_close(to.header.version);
        let Some(fence) = self.connections.fence(to.connection) else { return Passage::Closed };
        let (sender, transactions) = (fence.sender(to.connection), &self.transactions.coordinator);
        let (doubt, may_mean_another) = match step {
            Step::Start { id } => (transactions.doubt(image, id, true, sender), false),
            Step::Explicit { id } => (transactions.doubt(image, id, false, sender), true),
            Step::Offsets { group, producer, has_own_epoch, .. } => {
                let doubt =
                    |home| self.groups.coordinator.doubt_producer(home, producer, has_own_epoch, sender);
                (shoal_groups::home_of(image, group).and_then(doubt), !has_own_epoch)
            }
        };
        // Coordinators go by the order of connections, and the news of an opening can be as late as the request.
        let of_opening = (sender.spoke.max(sender.present) == sender.opened)
            .then_some(PresenceCheck { changed: sender.opened, looks_late: false });
        match doubt.into_iter().chain(of_opening).reduce(PresenceCheck::and) {
            None => Passage::Free,
            // A client is asked only once.
            Some(doubt) if doubt.changed > sender.arrived => Passage::Closed,
            Some(doubt) if doubt.looks_late && may_mean_another && repeats => Passage::Closed,
            Some(doubt) => {
                mark!("api: a producer's request waits for its client");
                let looks_late = doubt.looks_late && sender.quiet_since < doubt.changed;
                let (probe, now) =
                    (fence.probe_for_offsets(PresenceCheck { looks_late, ..doubt }), fence.last);
                // KafkaJS keeps its socket open when a request times out, and its abort may go to another broker.
                if !repeats && let Step::Offsets { group, topics, .. } = step {
                    let told = self.connections.told_to_repeat(
                        to.connection,
                        checksum(group, topics),
                        doubt.changed,
                        now,
                    );
                    // More that were given up may have been stuck behind the first.
                    if sender.queued <= told.tick || now.at < told.at + CHANGE_AWAITS_CLOSE {
                        return Passage::Repeated;
                    }
                }
                Passage::After(probe)
            }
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
