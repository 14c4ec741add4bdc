//! Hanging up on a producer of librdkafka that may be waiting for nothing.
//!
//! Between AddOffsetsToTxn and TxnOffsetCommit, that client looks for its group's coordinator only when one of its connections
//! opens or closes, and at most once a second. If the broker that it remembers has left Metadata meanwhile, or it has bootstrapped
//! again, it never connects to that one, and waits for good. So the transaction's coordinator closes a connection for it.
//! See `journal/bugs/librdkafka-hangs-after-a-blackout.md`.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{LeaderEpoch, Moment, PartitionId, ProducerEpoch, crc32c, earliest};
use shoal_kafka_codec::messages::ApiVersionsRequest;
use shoal_metadata::Image;
use shoal_transactions::{ExpectedOffsets, Fingerprint, Question};

use crate::ConnectionId;
use crate::alarms::Alarms;
use crate::connections::Connections;

/// It is over the second that the client leaves between two searches.
const PATIENCE: Duration = Duration::from_millis(1500);
/// For one transaction. Its producer may be dead, and the connections another's with the same fingerprint.
const MOST_HANG_UPS: u8 = 5;
/// A producer that has no connection here is forgotten after once or twice this time.
const REMEMBERED_FOR: Duration = Duration::from_hours(1);

#[derive(Default)]
pub(crate) struct HangUps {
    /// The connections of librdkafka.
    clients: BTreeMap<ConnectionId, Client>,
    /// By transactional id, from AddOffsetsToTxn until the producer ends the transaction or is replaced.
    producers: BTreeMap<Arc<str>, Producer>,
    /// Those whose connection is not known, and whether they were so at the last sweep. Of each fingerprint, the one with the fewest hang-ups comes first.
    absent: BTreeMap<(Fingerprint, u8, Arc<str>), bool>,
    alarms: Alarms,
    forget_at: Option<Moment>,
}

struct Client {
    fingerprint: Fingerprint,
    greeted: Moment,
    alarm: Moment,
    transactional_id: Option<Arc<str>>,
}

struct Producer {
    epoch: ProducerEpoch,
    fingerprint: Fingerprint,
    connection: Option<ConnectionId>,
    /// The partition that keeps its group.
    home: PartitionId,
    /// The leader epoch in which its offsets got there.
    arrived_in: Option<LeaderEpoch>,
    hang_ups: u8,
}

impl Producer {
    /// Whether it may be waiting, and would find a coordinator if it looked.
    fn should_search(&self, image: &Image) -> bool {
        image.partition(self.home).is_some_and(|it| it.leader.is_some() && self.arrived_in != Some(it.epoch))
    }
}

impl HangUps {
    pub fn handle_greeting(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        address: IpAddr,
        greeting: &ApiVersionsRequest,
    ) {
        // Confluent's wrappers give their own names, and others keep the library's in the name or the version.
        let client =
            format!("{address} {} {}", greeting.client_software_name, greeting.client_software_version);
        if ["rdkafka", "confluent-kafka"].iter().any(|name| client.contains(name)) {
            self.forget(connection);
            let fingerprint = Fingerprint(crc32c(client.as_bytes()));
            self.clients
                .insert(connection, Client { fingerprint, greeted: now, alarm: now, transactional_id: None });
            self.set_alarm(connection, now + PATIENCE);
        }
    }

    /// `None` for other clients than librdkafka.
    pub fn fingerprint(&self, connection: ConnectionId) -> Option<Fingerprint> {
        self.clients.get(&connection).map(|client| client.fingerprint)
    }

    pub fn expect_offsets(&mut self, expected: ExpectedOffsets) {
        let ExpectedOffsets { transactional_id: id, producer: epoch, fingerprint, home } = expected;
        self.take(&id);
        self.put(id, Producer { epoch, fingerprint, connection: None, home, arrived_in: None, hang_ups: 0 });
    }

    /// The producer has added something to its transaction over this connection.
    pub fn handle_addition(&mut self, now: Moment, id: &str, epoch: ProducerEpoch, connection: ConnectionId) {
        let Some(client) = self.clients.get(&connection) else { return };
        if client.transactional_id.as_deref().is_none_or(|known| known == id)
            && self.producers.get(id).is_some_and(|it| it.epoch == epoch)
            && let Some((id, producer)) = self.take(id)
        {
            self.put(id, Producer { connection: Some(connection), ..producer });
            self.set_alarm(connection, now + PATIENCE);
        }
    }

    /// The leader of the partition has asked for a permit.
    pub fn handle_arrival(&mut self, image: &Image, id: &str, partition: PartitionId) {
        if let Some(producer) = self.producers.get_mut(id).filter(|it| it.home == partition) {
            producer.arrived_in = image.partition(partition).map(|it| it.epoch);
        }
    }

    /// A producer that ends its transaction or is replaced waits no longer.
    pub fn handle_question(&mut self, id: &str, question: &Question) {
        let is_over = match question {
            Question::End { producer, .. } => self.producers.get(id).is_some_and(|it| it.epoch == *producer),
            question => matches!(question, Question::Init { .. }),
        };
        if is_over {
            self.take(id);
        }
    }

    /// The client may have lost its other connections too, and with them the answer to its offsets.
    pub fn forget(&mut self, connection: ConnectionId) {
        let Some(client) = self.clients.remove(&connection) else { return };
        self.alarms.cancel(client.alarm, connection);
        if let Some((id, producer)) = client.transactional_id.and_then(|id| self.take(&id)) {
            self.put(id, Producer { connection: None, arrived_in: None, ..producer });
        }
    }

    pub fn poll(&mut self, now: Moment, image: &Image, connections: &mut Connections) {
        while let Some(connection) = self.alarms.take_due(now) {
            self.ring(now, image, connection, connections);
        }
        if self.forget_at.take_if(|at| *at <= now).is_some() {
            for ((.., id), _) in self.absent.extract_if(.., |_, is_old| std::mem::replace(is_old, true)) {
                self.producers.remove(&id);
            }
        }
        self.forget_at = (!self.absent.is_empty()).then(|| self.forget_at.unwrap_or(now + REMEMBERED_FOR));
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.alarms.next(), self.forget_at])
    }

    fn ring(&mut self, now: Moment, image: &Image, connection: ConnectionId, connections: &mut Connections) {
        let Client { fingerprint, greeted, ref transactional_id, .. } = self.clients[&connection];
        let (id, again) = match transactional_id {
            Some(id) => (Some(id.clone()), now + PATIENCE),
            None if connections.has_shown_purpose(connection) => return,
            // A producer that waits connects to its coordinator, but does not say who it is.
            None => {
                let first = self.absent.range((fingerprint, 0, Arc::default())..).next();
                (
                    first.filter(|(key, _)| key.0 == fingerprint).map(|(key, _)| key.2.clone()),
                    now + (now - greeted),
                )
            }
        };
        let waiting =
            id.filter(|id| self.producers[id].should_search(image) && connections.is_idle(connection));
        let Some((id, producer)) = waiting.and_then(|id| self.take(&id)) else {
            return self.set_alarm(connection, again);
        };
        connections
            .hang_up(connection, "its producer may be waiting for a group's coordinator that it has dropped");
        let hang_ups = producer.hang_ups + 1;
        if hang_ups < MOST_HANG_UPS {
            self.put(id, Producer { connection: None, hang_ups, ..producer });
        }
    }

    fn set_alarm(&mut self, connection: ConnectionId, at: Moment) {
        if let Some(client) = self.clients.get_mut(&connection) {
            self.alarms.cancel(std::mem::replace(&mut client.alarm, at), connection);
            self.alarms.set(at, connection);
        }
    }

    fn take(&mut self, id: &str) -> Option<(Arc<str>, Producer)> {
        let (id, producer) = self.producers.remove_entry(id)?;
        match producer.connection.and_then(|connection| self.clients.get_mut(&connection)) {
            Some(client) => client.transactional_id = None,
            None => _ = self.absent.remove(&(producer.fingerprint, producer.hang_ups, id.clone())),
        }
        Some((id, producer))
    }

    fn put(&mut self, id: Arc<str>, producer: Producer) {
        match producer.connection.and_then(|connection| self.clients.get_mut(&connection)) {
            Some(client) => client.transactional_id = Some(id.clone()),
            None => _ = self.absent.insert((producer.fingerprint, producer.hang_ups, id.clone()), false),
        }
        self.producers.insert(id, producer);
    }
}
