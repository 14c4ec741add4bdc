//! Hanging up on a producer of librdkafka that may be waiting for nothing.
//!
//! Between AddOffsetsToTxn and TxnOffsetCommit, that client looks for its group's coordinator only when one of its connections
//! opens or closes, and at most once a second. If the broker that it remembers has left Metadata meanwhile, or it has bootstrapped
//! again, it never connects to that one, and waits for good. So the transaction's coordinator closes a connection for it.
//! See `journal/bugs/librdkafka-hangs-after-a-blackout.md`, and `needless-hang-ups.md` for who is spared.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{LeaderEpoch, Moment, PartitionId, ProducerEpoch, crc32c, earliest};
use shoal_kafka_codec::messages::ApiVersionsRequest;
use shoal_metadata::{Delta, Image};
use shoal_transactions::{ExpectedOffsets, Fingerprint, Question};

use crate::ConnectionId;
use crate::alarms::Alarms;
use crate::connections::{Connections, Reason, Responder};

/// It is over the second that the client leaves between two searches.
const PATIENCE: Duration = Duration::from_millis(1500);
/// For one transaction. Its producer may be dead, and the connections another's with the same fingerprint.
const MOST_HANG_UPS: u8 = 5;
/// A producer that has no connection here is forgotten after once or twice this time.
const REMEMBERED_FOR: Duration = Duration::from_hours(1);

#[derive(Default)]
pub(crate) struct HangUps {
    /// The connections that may be librdkafka's.
    clients: BTreeMap<ConnectionId, Client>,
    /// By transactional id, from AddOffsetsToTxn until the producer ends the transaction or is replaced.
    producers: BTreeMap<Arc<str>, Producer>,
    /// Those whose connection is not known, and whether they were so at the last sweep.
    absent: BTreeMap<(Rank, Arc<str>), bool>,
    alarms: Alarms,
    forget_at: Option<Moment>,
}

/// A producer's fingerprint, its hang-ups, and until when it is awaited.
type Rank = (Fingerprint, u8, Moment);

struct Client {
    fingerprint: Fingerprint,
    greeted: Moment,
    alarm: Moment,
    transactional_id: Option<Arc<str>>,
    remembers: Remembered,
}

/// The coordinator of groups that a client will turn to without asking.
#[derive(Clone, Copy)]
enum Remembered {
    /// It may have dropped that broker.
    Unknown,
    /// It has just started.
    Nobody,
    LeaderOf(PartitionId, LeaderEpoch),
}

struct Producer {
    epoch: ProducerEpoch,
    fingerprint: Fingerprint,
    connection: Option<ConnectionId>,
    /// The partition that keeps its group.
    home: PartitionId,
    /// The leader epoch in which its offsets got there.
    arrived_in: Option<LeaderEpoch>,
    /// The leader epoch in which it knows its way there, but has a quota, so its offsets may wait behind its writes.
    excused_in: Option<LeaderEpoch>,
    /// At least until its transaction times out. It is excused no longer either.
    awaited_until: Moment,
    hang_ups: u8,
}

impl Producer {
    /// Whether it may be waiting, and would find a coordinator if it looked.
    fn should_search(&self, now: Moment, image: &Image) -> bool {
        let spared_in = [self.arrived_in, self.excused_in.filter(|_| now < self.awaited_until)];
        self.hang_ups < MOST_HANG_UPS
            && image
                .partition(self.home)
                .is_some_and(|it| it.leader.is_some() && !spared_in.contains(&Some(it.epoch)))
    }

    fn rank(&self) -> Rank {
        (self.fingerprint, self.hang_ups, self.awaited_until)
    }
}

impl HangUps {
    /// For a client that [may search only on a disconnect](crate::connections::ClientProfile::may_search_only_on_disconnect).
    pub fn handle_greeting(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        address: IpAddr,
        greeting: &ApiVersionsRequest,
    ) {
        let client =
            format!("{address} {} {}", greeting.client_software_name, greeting.client_software_version);
        self.forget(connection);
        let fingerprint = Fingerprint(crc32c(client.as_bytes()));
        let (transactional_id, remembers) = (None, Remembered::Unknown);
        self.clients.insert(
            connection,
            Client { fingerprint, greeted: now, alarm: now, transactional_id, remembers },
        );
        self.set_alarm(connection, now + PATIENCE);
    }

    /// `None` for other clients than librdkafka.
    pub fn fingerprint(&self, addition: &Responder, connections: &Connections) -> Option<Fingerprint> {
        let waits =
            connections.profile(addition.connection).searches_only_on_disconnect(addition.header.version);
        self.clients.get(&addition.connection).filter(|_| waits).map(|client| client.fingerprint)
    }

    pub fn expect_offsets(&mut self, expected: ExpectedOffsets) {
        let ExpectedOffsets { transactional_id: id, producer: epoch, fingerprint, home, awaited_until } =
            expected;
        self.take(&id);
        let (connection, arrived_in, excused_in, hang_ups) = Default::default();
        self.put(
            id,
            Producer {
                epoch,
                fingerprint,
                connection,
                home,
                arrived_in,
                excused_in,
                awaited_until,
                hang_ups,
            },
        );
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

    /// The client that has just added something has a quota on its writes.
    pub fn excuse(&mut self, image: &Image, connection: ConnectionId) {
        if let Some(client) = self.clients.get(&connection)
            && let Some(producer) = client.transactional_id.as_ref().and_then(|id| self.producers.get_mut(id))
        {
            producer.excused_in = producer.excused_in.or(match client.remembers {
                Remembered::Unknown => None,
                Remembered::LeaderOf(home, epoch) if home == producer.home => Some(epoch),
                _ => image.partition(producer.home).map(|it| it.epoch),
            });
        }
    }

    /// The producer has asked some broker for its coordinator, as it does whenever it has lost its connection. So it lives, and
    /// may still be waiting, even if its transaction has timed out.
    pub fn handle_search(&mut self, now: Moment, id: &str) {
        if let Some((id, producer)) = self.take(id) {
            let awaited_until = producer.awaited_until.max(now + ExpectedOffsets::CONNECTS_WITHIN);
            self.put(id, Producer { awaited_until, ..producer });
        }
    }

    /// The leader of the partition has asked for a permit.
    pub fn handle_arrival(&mut self, image: &Image, id: &str, partition: PartitionId) {
        if let Some(producer) = self.producers.get_mut(id).filter(|it| it.home == partition) {
            producer.arrived_in = image.partition(partition).map(|it| it.epoch);
        }
    }

    /// A producer that ends its transaction or is replaced waits no longer.
    pub fn handle_question(&mut self, id: &str, question: &Question, connection: ConnectionId) {
        let is_over = match question {
            Question::End { producer, .. } => self.producers.get(id).is_some_and(|it| it.epoch == *producer),
            Question::Init { .. } => true,
            _ => return,
        };
        let ended = is_over.then(|| self.take(id)).flatten();
        let Some(Client { remembers, .. }) = self.clients.get_mut(&connection) else { return };
        *remembers = match (question, ended) {
            (Question::Init { was: None, .. }, _) => Remembered::Nobody,
            (_, Some((_, Producer { home, arrived_in: Some(epoch), .. }))) => {
                Remembered::LeaderOf(home, epoch)
            }
            (_, Some(_)) => Remembered::Unknown,
            (_, None) => *remembers,
        };
    }

    /// Once a broker has left, any client may have dropped the one that it needs.
    pub fn handle_image(&mut self, image: &Image, delta: &Delta) {
        if delta.everything
            || delta.brokers.iter().any(|&id| !image.broker(id).is_some_and(|it| it.is_live()))
        {
            self.clients.values_mut().for_each(|client| client.remembers = Remembered::Unknown);
            self.producers.values_mut().for_each(|producer| producer.excused_in = None);
        }
    }

    /// The client may have lost its other connections too, and with them the answer to its offsets.
    pub fn forget(&mut self, connection: ConnectionId) {
        let Some(client) = self.clients.remove(&connection) else { return };
        self.alarms.cancel(client.alarm, connection);
        if let Some((id, producer)) = client.transactional_id.and_then(|id| self.take(&id)) {
            self.put(id, Producer { connection: None, arrived_in: None, excused_in: None, ..producer });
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
            None => (self.awaited(fingerprint, greeted), now + (now - greeted)),
        };
        let waiting =
            id.filter(|id| self.producers[id].should_search(now, image) && connections.is_idle(connection));
        let Some((id, producer)) = waiting.and_then(|id| self.take(&id)) else {
            return self.set_alarm(connection, again);
        };
        connections.close(connection, Reason::CoordinatorLost);
        let hang_ups = producer.hang_ups + 1;
        self.put(id, Producer { connection: None, excused_in: None, hang_ups, ..producer });
    }

    /// Of the producers that may have opened such a connection, one with the fewest hang-ups.
    fn awaited(&self, fingerprint: Fingerprint, greeted: Moment) -> Option<Arc<str>> {
        (0..MOST_HANG_UPS).find_map(|hang_ups| {
            let ((rank, id), _) =
                self.absent.range(((fingerprint, hang_ups, greeted), Arc::default())..).next()?;
            ((rank.0, rank.1) == (fingerprint, hang_ups)).then(|| id.clone())
        })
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
            None => _ = self.absent.remove(&(producer.rank(), id.clone())),
        }
        Some((id, producer))
    }

    fn put(&mut self, id: Arc<str>, producer: Producer) {
        match producer.connection.and_then(|connection| self.clients.get_mut(&connection)) {
            Some(client) => client.transactional_id = Some(id.clone()),
            None => _ = self.absent.insert((producer.rank(), id.clone()), false),
        }
        self.producers.insert(id, producer);
    }
}
