//! Transactions. Each handler puts its request to the coordinator as a question, and words the answer.

mod describe;
mod detours;
mod hang_ups;
mod late;
mod offsets;
mod pause;
mod producing;
mod queries;

use shoal_base::{
    About, BrokerId, Moment, Now, PartitionId, ProducerEpoch, TransactionMessage, earliest, mark,
};
use shoal_kafka_codec::messages::ProducerId;
use shoal_kafka_codec::{Encodable, ErrorCode};
use shoal_metadata::{Image, QuotaKey};
use shoal_partitions::{Message, ReplicaHandle};
use shoal_transactions::{Answer, Asked, Coordinator, Question, Refusal};

use crate::connections::Connections;
use crate::failure::Failure;
use crate::handler::Call;
use crate::inquiries::{Inquiries, LEFT_CONNECTION};
use crate::{Api, ConnectionId};

pub(crate) use late::{Passage, Step};
pub(crate) use offsets::{OffsetPermits, offsets_committed};
pub(crate) use producing::added;

#[derive(Default)]
pub(crate) struct Transactions {
    pub coordinator: Coordinator,
    pub inquiries: Inquiries<Answer>,
    pub hang_ups: hang_ups::HangUps,
}

impl Transactions {
    /// See [`Inquiries::answer_at_once`].
    pub fn answer_at_once(&mut self, connection: ConnectionId, image: &Image, connections: &mut Connections) {
        self.take_answers();
        self.inquiries.answer_at_once(connection, image, connections);
    }

    pub fn poll(&mut self, now: Now, replicas: &mut ReplicaHandle, connections: &mut Connections) {
        self.coordinator.poll(now, replicas);
        self.take_answers();
        self.inquiries.poll(replicas.image(), connections);
        self.take_expected_offsets();
        self.hang_ups.poll(now.at, replicas.image(), connections);
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.coordinator.deadline(), self.inquiries.deadline(), self.hang_ups.deadline()])
    }

    fn take_expected_offsets(&mut self) {
        self.coordinator.expected_offsets().for_each(|expected| self.hang_ups.expect_offsets(expected));
    }

    fn take_answers(&mut self) {
        while let Some((ticket, outcome)) = self.coordinator.next_answer() {
            self.inquiries.handle_answer(ticket, outcome.map_err(Failure::from));
        }
    }
}

impl Api {
    pub(crate) fn handle_transaction_message(
        &mut self,
        now: Now,
        from: BrokerId,
        message: TransactionMessage,
        replicas: &mut ReplicaHandle,
    ) {
        if let Some(to) = detours::addressee(replicas.image(), self.me, from, &message) {
            mark!("api: a message about a transaction is passed on");
            replicas.send_transaction(now, to, message.clone());
            // We may have asked it ourselves, before we were deposed.
            if !matches!(message, TransactionMessage::Answer { .. }) {
                return;
            }
        }
        let is_of =
            |topic, id: PartitionId| replicas.image().topic(id.topic).is_some_and(|it| it.name == topic);
        let is_of_groups = |id| is_of(shoal_groups::TOPIC, id);
        match message {
            TransactionMessage::Ask { partition, about: About::Verify(id), .. }
                if is_of(shoal_transactions::TOPIC, partition) =>
            {
                self.transactions.hang_ups.handle_search(now.at, &id);
            }
            TransactionMessage::Ask { serial, producer, partition, about } => {
                if let About::Verify(id) | About::MirroredOffsets { id, adds: false, .. } = &about {
                    self.transactions.hang_ups.handle_arrival(replicas.image(), id, partition);
                }
                self.transactions.coordinator.handle_question(
                    now,
                    replicas,
                    from,
                    (serial, producer, partition, &about),
                );
            }
            TransactionMessage::Marked { partition, marker } => {
                self.transactions.coordinator.handle_marked(now, replicas, partition, marker);
            }
            TransactionMessage::Query(query) => self.handle_query(now, from, query, replicas),
            TransactionMessage::AskLastMarker(query) => {
                replicas.send(now, Message::LastMarker { from, query })
            }
            TransactionMessage::LastMarker { query, marker } => {
                self.transactions.coordinator.handle_last_marker(now, replicas, query, marker);
            }
            TransactionMessage::AskTraces { producer, after, partitions } => {
                self.tell_traces(now, from, (producer, after), partitions, replicas);
            }
            TransactionMessage::Traces { producer, after, partitions } => {
                self.transactions.coordinator.handle_traces(now, replicas, producer, after, partitions);
            }
            TransactionMessage::Reply { query, is_open } => {
                self.transactions.coordinator.handle_reply(now, replicas, query, is_open);
            }
            TransactionMessage::Answer { serial, partition, ruling } if is_of_groups(partition) => {
                self.handle_ruling_for_groups(now, replicas, from, serial, partition, &ruling);
            }
            TransactionMessage::Mark { partition, markers } if is_of_groups(partition) => {
                self.handle_markers_for_groups(now, replicas, from, partition, &markers);
            }
            TransactionMessage::AskEnd { serial, partition } => {
                self.tell_end(now, from, serial, partition, replicas)
            }
            TransactionMessage::End { serial, partition, end } => {
                self.handle_end(now, serial, partition, end, replicas)
            }
            TransactionMessage::AskList { serial, partition } => {
                self.handle_ask_list(now, from, serial, partition, replicas)
            }
            TransactionMessage::Share { from: author, to, body } => self.handle_share_message(
                now,
                shoal_shares::Post { from: author, to, via: from },
                body,
                replicas,
            ),
            TransactionMessage::Tunnel { .. } => self.handle_tunnel_message(now, from, message, replicas),
            TransactionMessage::List { serial, entries } => self.handle_list(serial, entries.as_deref()),
            TransactionMessage::Answer { serial, partition, ruling } => {
                replicas.send(now, Message::Ruling { serial, partition, ruling })
            }
            TransactionMessage::Mark { partition, markers } => {
                replicas.send(now, Message::Markers { from, partition, markers })
            }
        }
    }

    /// For a producer's question. The response is made from an error's code, or from zero and what the producer is to go on as.
    /// Versions before `says_fenced_since` have another word for being fenced.
    fn ask_for_producer<R: Encodable>(
        &mut self,
        call: Call<'_>,
        transactional_id: &str,
        question: Question,
        says_fenced_since: i16,
        response: impl FnOnce(i16, ProducerEpoch) -> R + Send + 'static,
    ) {
        let Call { now, replicas, to } = call;
        let account = to.rights.account();
        let connected =
            self.connections.fence(to.connection).map(|fence| fence.opened.tick).unwrap_or_default();
        let Transactions { coordinator, inquiries, hang_ups } = &mut self.transactions;
        hang_ups.handle_question(transactional_id, &question, to.connection);
        let adds = if let Question::Add { producer, .. } = question {
            Some((producer, to.connection))
        } else {
            None
        };
        inquiries.begin(
            to,
            |parts| {
                let asked = Asked { ticket: parts.ticket(), account, connected, transactional_id, question };
                coordinator.ask(now, replicas, asked);
            },
            move |_, mut answers, to, connections| {
                let (code, producer) = match answers.remove(0).map_err(|failure| failure.code) {
                    Ok(Answer::Producer(producer)) => (0, producer),
                    Ok(other) => unreachable!("a producer is told {other:?}"),
                    Err(ErrorCode::ProducerFenced) if to.header.version < says_fenced_since => {
                        (ErrorCode::InvalidProducerEpoch.code(), NO_PRODUCER)
                    }
                    Err(error) => (error.code(), NO_PRODUCER),
                };
                connections.respond(to, &response(code, producer));
            },
        );
        if let Some((producer, connection)) = adds {
            self.transactions.take_expected_offsets();
            self.transactions.hang_ups.handle_addition(now.at, transactional_id, producer, connection);
            if self.connections.throttle(connection, QuotaKey::ProducerByteRate).is_some() {
                self.transactions.hang_ups.excuse(replicas.image(), connection);
            }
        }
    }
}

/// Tells the id's coordinator that a producer of librdkafka is looking for it.
pub(crate) fn tell_of_search(now: Now, replicas: &mut ReplicaHandle, transactional_id: &str) {
    if transactional_id.len() <= shoal_transactions::LONGEST_ID
        && let Some(partition) = shoal_transactions::home_of(replicas.image(), transactional_id)
        && let Some((coordinator, _)) = replicas.leader_of(partition)
    {
        let about = About::Verify(transactional_id.into());
        let search = TransactionMessage::Ask { serial: 0, producer: NO_PRODUCER, partition, about };
        replicas.send_transaction(now, coordinator, search);
    }
}

const NO_PRODUCER: ProducerEpoch = ProducerEpoch { id: -1, epoch: -1 };

fn producer(id: ProducerId, epoch: i16) -> ProducerEpoch {
    ProducerEpoch { id: id.0, epoch }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::NotCoordinator => ErrorCode::NotCoordinator,
            Refusal::Loading => ErrorCode::CoordinatorLoadInProgress,
            Refusal::MarkersUnderWay => ErrorCode::ConcurrentTransactions,
            Refusal::InvalidId => ErrorCode::InvalidRequest,
            Refusal::InvalidTimeout => ErrorCode::InvalidTransactionTimeout,
            Refusal::UnknownId => ErrorCode::TransactionalIdNotFound,
            Refusal::UnknownProducer => ErrorCode::InvalidProducerIdMapping,
            Refusal::Fenced => ErrorCode::ProducerFenced,
            Refusal::NotOpen | Refusal::EndedOtherwise => ErrorCode::InvalidTxnState,
            Refusal::Full => ErrorCode::PolicyViolation,
            Refusal::LeftConnection => LEFT_CONNECTION,
        };
        Self::new(code, refusal.to_string())
    }
}
