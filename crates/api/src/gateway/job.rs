//! One request that a gateway passes on: its parts, the requests that carry them, and the response that their answers make.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use shoal_base::{Moment, PartitionId, Rewinding, Sequence, TunnelBatch, TunnelRequest, TunnelWrite};
use shoal_kafka_codec::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use shoal_kafka_codec::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use shoal_kafka_codec::messages::fetch_request::{FetchPartition, FetchTopic};
use shoal_kafka_codec::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use shoal_kafka_codec::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use shoal_kafka_codec::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use shoal_kafka_codec::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use shoal_kafka_codec::messages::{
    DeleteRecordsRequest, DeleteRecordsResponse, FetchRequest, FetchResponse, ListOffsetsRequest,
    ListOffsetsResponse, ProduceResponse, RequestHeader, TopicName,
};
use shoal_kafka_codec::{Decodable, Encodable, ErrorCode, Request};
use shoal_metadata::{Image, Operation};

use crate::connections::{Connections, PRODUCE_OF_KAFKAJS, Responder};
use crate::data::{CLOSING_EPOCH, ProduceQuota, Told};

/// For so long a part may wait for a leader, or be tried again. That outlasts most failovers.
const PATIENCE: Duration = Duration::from_secs(3);
/// The same where the leader refuses it for another reason than that it has moved. All sends of an idempotent KafkaJS wait meanwhile.
const RETRIES_FOR: Duration = Duration::from_secs(2);
/// The same for a part of a fetch, since the records of the other parts wait for it.
const PATIENCE_OF_A_FETCH: Duration = Duration::from_secs(1);
/// For a leader's answer, beyond a fetch's own wait. Leaders answer sooner, so by then a message has been lost.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);
/// The same for a write, which is promised an answer within 5 s.
const WRITE_ANSWER_TIMEOUT: Duration = Duration::from_millis(4500);
const LONGEST_POLL: Duration = Duration::from_secs(30);
/// A write that wants no answer is not repeated, so it keeps its place in a queue that moves.
const LONGEST_UNAWAITED: Duration = Duration::from_hours(1);
/// The correlation id, which is all that the header of a response has in these versions.
const RESPONSE_HEADER_BYTES: usize = 4;

pub(crate) struct Job {
    pub(super) to: Responder,
    pub(super) kind: Kind,
    pub(super) parts: Vec<Part>,
    /// After this a part fails unless it can be sent at once.
    pub(super) patient_until: Moment,
    /// After this no answer is awaited.
    pub(super) due: Moment,
    /// Neither of those is put off beyond this, which is a write's own time-out.
    expires: Moment,
    /// See [`RETRIES_FOR`]. `None` once its client has gone on to another.
    retries_until: Option<Moment>,
    throttled_until: Moment,
}

/// With the request, less its topics.
pub(super) enum Kind {
    Write {
        transactional_id: Option<String>,
        /// `None` if no answer is awaited.
        timeout: Option<Duration>,
        /// With the bytes that were charged to it.
        quota: Option<(Box<ProduceQuota>, usize)>,
    },
    Fetch {
        request: FetchRequest,
        is_hurried: bool,
    },
    Offsets(ListOffsetsRequest),
    Deletion(DeleteRecordsRequest),
}

pub(super) struct Part {
    topic: TopicName,
    index: i32,
    /// `None` if it has been refused here.
    asked: Option<(PartitionId, Asked)>,
    pub state: State,
}

enum Asked {
    Write(TunnelBatch, Option<Sequence>),
    Fetch(FetchPartition),
    Offset(ListOffsetsPartition),
    Deletion(DeleteRecordsPartition),
}

#[expect(clippy::large_enum_variant, reason = "nearly every part ends with an answer")]
pub(super) enum State {
    /// With the error that it gets if it stays so.
    Unsent(ErrorCode),
    Sent {
        tunnel: u64,
        number: u64,
    },
    Answered(Answer),
    Failed(ErrorCode),
    /// A fetch's response need not name it.
    LeftOut,
}

pub(super) enum Answer {
    Write(PartitionProduceResponse),
    Fetch(PartitionData),
    Offset(ListOffsetsPartitionResponse),
    Deletion(DeleteRecordsPartitionResult),
}

impl Answer {
    fn error(&self) -> Option<ErrorCode> {
        ErrorCode::try_from_code(match self {
            Self::Write(it) => it.error_code,
            Self::Fetch(it) => it.error_code,
            Self::Offset(it) => it.error_code,
            Self::Deletion(it) => it.error_code,
        })
    }
}

impl Part {
    fn new(topic: TopicName, index: i32, asked: Result<(PartitionId, Asked), ErrorCode>) -> Self {
        let state = asked.as_ref().map_or_else(|&it| State::Failed(it), |_| State::MISDIRECTED);
        Self { topic, index, asked: asked.ok(), state }
    }

    /// `None` once it has its outcome.
    pub fn unsettled(&self) -> Option<PartitionId> {
        let is_open = matches!(self.state, State::Unsent(_) | State::Sent { .. });
        self.asked.as_ref().filter(|_| is_open).map(|it| it.0)
    }

    fn was_sent(&self, sent: (u64, u64)) -> bool {
        matches!(self.state, State::Sent { tunnel, number } if (tunnel, number) == sent)
    }

    pub fn bytes(&self) -> usize {
        match &self.asked {
            Some((_, Asked::Write(batch, _))) => {
                batch.bytes.len() + batch.as_sent.as_ref().map_or(0, Bytes::len)
            }
            _ => 0,
        }
    }

    fn error(&self) -> Option<ErrorCode> {
        match &self.state {
            State::Answered(answer) => answer.error(),
            State::Failed(error) => Some(*error),
            _ => None,
        }
    }

    /// Its leader's disk or object store does not give its records now.
    pub fn is_unreadable(&self) -> bool {
        self.error() == Some(ErrorCode::KafkaStorageError)
    }

    /// Its leader may have acted on it, and will not say. Only what does no harm twice is sent again.
    pub fn doubt(&mut self) {
        self.state = match self.asked {
            Some((_, Asked::Write(_, Some(_)))) => State::Unsent(ErrorCode::RequestTimedOut),
            Some((_, Asked::Offset(_))) => State::MISDIRECTED,
            Some((_, Asked::Fetch(_))) => State::Failed(ErrorCode::NotLeaderOrFollower),
            _ => State::Failed(ErrorCode::RequestTimedOut),
        };
    }

    /// KafkaJS would repeat the whole send for one batch's error, with other sequences and perhaps other records. We repeat the same bytes.
    fn settle(&mut self, answer: Answer, is_repeated: impl FnOnce(ErrorCode) -> bool) {
        let is_harmless = matches!(self.asked, Some((_, Asked::Write(_, Some(_)) | Asked::Offset(_))));
        // The retry that it must wait for cannot be sent before it has been answered.
        let is_told_to_wait = answer.error() == Some(ErrorCode::NotEnoughReplicas)
            && matches!(&self.asked, Some((_, Asked::Write(it, _))) if matches!(it.rewinding, Rewinding::MayOvertake { .. }));
        self.state = match answer.error() {
            Some(error) if is_harmless && !is_told_to_wait && is_repeated(error) => State::Unsent(error),
            _ => State::Answered(answer),
        };
    }
}

impl State {
    pub const MISDIRECTED: Self = Self::Unsent(ErrorCode::NotLeaderOrFollower);
}

impl Job {
    fn new(now: Moment, to: Responder, kind: Kind, parts: Vec<Part>) -> Self {
        let (patient_until, due) = (now + PATIENCE, now + ANSWER_TIMEOUT);
        Self {
            to,
            kind,
            parts,
            patient_until,
            due,
            expires: now,
            retries_until: Some(now + RETRIES_FOR),
            throttled_until: now,
        }
    }

    /// Charges the quota here, where the scheduler can hold the client to it. `timeout` is `None` if no answer is awaited.
    pub fn of_write(
        now: Moment,
        to: Responder,
        (transactional_id, timeout, bytes): (Option<String>, Option<Duration>, usize),
        batches: impl Iterator<Item = (TopicName, i32, Result<(TunnelBatch, Option<Sequence>), ErrorCode>)>,
        connections: &mut Connections,
    ) -> Self {
        let parts = Vec::from_iter(batches.map(|(topic, index, batch)| {
            Part::new(topic, index, batch.map(|(batch, sequence)| (batch.id, Asked::Write(batch, sequence))))
        }));
        let charged = parts.iter().any(|it| it.asked.is_some()).then_some(bytes);
        let quota = ProduceQuota::find(connections, to.connection, timeout).map(Box::new);
        let throttled_until = quota.as_ref().map_or(now, |it| it.charge(now, connections, charged));
        let kind = Kind::Write { transactional_id, timeout, quota: quota.zip(charged) };
        let patient_until = now + timeout.unwrap_or(PATIENCE).clamp(PATIENCE_OF_A_FETCH, PATIENCE);
        Self {
            patient_until,
            due: now + WRITE_ANSWER_TIMEOUT,
            expires: now + timeout.unwrap_or(LONGEST_UNAWAITED),
            throttled_until,
            ..Self::new(now, to, kind, parts)
        }
    }

    pub fn of_fetch(now: Moment, to: Responder, mut request: FetchRequest, image: &Image) -> Self {
        let asked = std::mem::take(&mut request.topics).into_iter().flat_map(|topic| {
            topic.partitions.into_iter().map(move |it| (topic.topic.clone(), it.partition, Asked::Fetch(it)))
        });
        let parts = allowed(&to, image, Operation::Read, asked);
        // A leader that knew the rack would send the client to a follower, and that would pass the fetch on again.
        let wait = Duration::from_millis(request.max_wait_ms.max(0) as u64).min(LONGEST_POLL);
        let request = FetchRequest::default()
            .with_max_wait_ms(wait.as_millis() as i32)
            .with_min_bytes(request.min_bytes)
            .with_max_bytes(request.max_bytes)
            .with_isolation_level(request.isolation_level)
            .with_session_epoch(CLOSING_EPOCH);
        let job = Self::new(now, to, Kind::Fetch { request, is_hurried: false }, parts);
        Self { patient_until: now + PATIENCE_OF_A_FETCH, due: job.due + wait, ..job }
    }

    pub fn of_offsets(now: Moment, to: Responder, mut request: ListOffsetsRequest, image: &Image) -> Self {
        let asked = std::mem::take(&mut request.topics).into_iter().flat_map(|topic| {
            let part =
                move |it: ListOffsetsPartition| (topic.name.clone(), it.partition_index, Asked::Offset(it));
            topic.partitions.into_iter().map(part)
        });
        let parts = allowed(&to, image, Operation::Describe, asked);
        Self::new(now, to, Kind::Offsets(request), parts)
    }

    pub fn of_deletion(now: Moment, to: Responder, mut request: DeleteRecordsRequest, image: &Image) -> Self {
        let asked = std::mem::take(&mut request.topics).into_iter().flat_map(|topic| {
            let part = move |it: DeleteRecordsPartition| {
                (topic.name.clone(), it.partition_index, Asked::Deletion(it))
            };
            topic.partitions.into_iter().map(part)
        });
        let parts = allowed(&to, image, Operation::Delete, asked);
        Self::new(now, to, Kind::Deletion(request), parts)
    }

    /// Whether it is to be carried out even if its client has gone.
    pub(super) fn outlives_its_client(&self) -> bool {
        matches!(self.kind, Kind::Write { timeout: None, .. })
    }

    pub(super) fn allow_for(&mut self, network: Duration) {
        (self.patient_until, self.due) = (self.patient_until + network, self.due + network);
    }

    /// A write is held back behind others that make progress. To fail it would only bring it again.
    pub(super) fn wait_on(&mut self, now: Moment) {
        self.patient_until = self.patient_until.max((now + PATIENCE).min(self.expires));
        self.due = self.due.max((now + WRITE_ANSWER_TIMEOUT).min(self.expires));
    }

    pub(super) fn give_up_retries(&mut self) {
        self.retries_until = None;
    }

    pub(super) fn has_sequences(&self) -> bool {
        self.parts.iter().any(|it| matches!(it.asked, Some((_, Asked::Write(_, Some(_))))))
    }

    pub(super) fn is_settled(&self) -> bool {
        self.parts.iter().all(|it| it.unsettled().is_none())
    }

    pub(super) fn errors(&self) -> impl Iterator<Item = ErrorCode> {
        self.parts.iter().filter_map(Part::error)
    }

    pub(super) fn has_records(&self) -> bool {
        self.parts.iter().any(|part| {
            matches!(&part.state, State::Answered(Answer::Fetch(it)) if it.records.as_ref().is_some_and(|it| !it.is_empty()))
        })
    }

    /// Takes the partitions of a fetch whose leaders have moved, or are out of reach, out of its response.
    pub(super) fn leave_out_the_misdirected(&mut self) {
        let misdirected =
            self.parts.iter_mut().filter(|it| it.error() == Some(ErrorCode::NotLeaderOrFollower));
        misdirected.for_each(|part| part.state = State::LeftOut);
    }

    /// The same for those that cannot be read now, unless all have failed. KafkaJS would drop the others' records, and back off.
    pub(super) fn leave_out_the_unreadable(&mut self) {
        if self.errors().count() < self.parts.len() {
            self.parts
                .iter_mut()
                .filter(|it| it.is_unreadable())
                .for_each(|part| part.state = State::LeftOut);
        }
    }

    /// KafkaJS deals records without keys to other partitions when it repeats a send, so those that are stored would be committed twice.
    /// A transaction's send with such a part and an error therefore fails for good. The job must be settled.
    pub(super) fn fail_if_dealt_anew(&mut self, image: &Image) {
        let may_be_stored_twice = |part: &Part| match &part.asked {
            Some((id, Asked::Write(batch, _))) => {
                !batch.all_keyed
                    && matches!(
                        part.error(),
                        None | Some(ErrorCode::RequestTimedOut | ErrorCode::NotEnoughReplicasAfterAppend)
                    )
                    && image.topic(id.topic).is_some_and(|it| it.partitions.len() > 1)
            }
            _ => false,
        };
        if matches!(self.kind, Kind::Write { transactional_id: Some(_), .. })
            && self.to.header.version == PRODUCE_OF_KAFKAJS
            && self.errors().all(|it| it.is_retriable())
            && self.parts.iter().any(may_be_stored_twice)
        {
            for part in self.parts.iter_mut().filter(|it| it.error().is_some()) {
                part.state = State::Failed(ErrorCode::UnknownServerError);
            }
        }
    }

    /// The batches of a transaction's write that has failed for good. Its client will take all their sequences back.
    pub(super) fn failed_batches(&self) -> impl Iterator<Item = (PartitionId, Sequence)> {
        let has_failed = matches!(self.kind, Kind::Write { transactional_id: Some(_), .. })
            && self.errors().any(|it| !it.is_retriable());
        self.parts.iter().filter(move |_| has_failed).filter_map(|part| match part.asked {
            Some((id, Asked::Write(_, sequence))) => Some((id, sequence?)),
            _ => None,
        })
    }

    /// For the parts at these places. A fetch asks for no more than `most_bytes`.
    pub(super) fn request(&self, places: &[usize], client_id: &[u8], most_bytes: usize) -> TunnelRequest {
        let parts = Vec::from_iter(places.iter().map(|&it| &self.parts[it]));
        let version = self.to.header.version;
        macro_rules! topics {
            ($variant:ident, $topic:ident::$named:ident) => {
                by_topic(parts.iter().filter_map(|part| match &part.asked {
                    Some((_, Asked::$variant(asked))) => Some((part.topic.clone(), asked.clone())),
                    _ => None,
                }))
                .map(|(name, partitions)| $topic::default().$named(name).with_partitions(partitions))
                .collect()
            };
        }
        match &self.kind {
            Kind::Write { transactional_id, timeout, .. } => {
                let timeout_ms = timeout.unwrap_or_default().as_millis() as u32;
                let batches = parts.iter().filter_map(|part| match &part.asked {
                    Some((_, Asked::Write(batch, _))) => Some(batch.clone()),
                    _ => None,
                });
                let (transactional_id, batches) = (transactional_id.clone(), batches.collect());
                TunnelRequest::Write(TunnelWrite {
                    version,
                    timeout_ms,
                    transactional_id,
                    batches,
                    failed: Vec::new(),
                })
            }
            Kind::Fetch { request, is_hurried } => {
                let share = (request.max_bytes.max(0) as usize * places.len()).div_ceil(self.parts.len());
                let request = request
                    .clone()
                    .with_max_wait_ms(if *is_hurried { 0 } else { request.max_wait_ms })
                    .with_max_bytes(share.min(most_bytes) as i32);
                frame(&request.with_topics(topics!(Fetch, FetchTopic::with_topic)), version, client_id)
            }
            Kind::Offsets(request) => frame(
                &request.clone().with_topics(topics!(Offset, ListOffsetsTopic::with_name)),
                version,
                client_id,
            ),
            Kind::Deletion(request) => {
                let topics = topics!(Deletion, DeleteRecordsTopic::with_name);
                frame(&request.clone().with_topics(topics), version, client_id)
            }
        }
    }

    /// Whether it has parts that were sent in this tunnel with this number.
    pub(super) fn awaits(&self, sent: (u64, u64)) -> bool {
        self.parts.iter().any(|it| it.was_sent(sent))
    }

    /// Takes a leader's response to those parts. Returns whether any is to be sent again.
    pub(super) fn take(&mut self, now: Moment, sent: (u64, u64), frame: &Bytes) -> bool {
        let mut body = frame.slice(RESPONSE_HEADER_BYTES.min(frame.len())..);
        let mut answers = BTreeMap::<_, VecDeque<_>>::new();
        macro_rules! read {
            ($variant:ident, $response:ident.$topics:ident.$name:ident.$partitions:ident.$index:ident) => {
                $response::decode(&mut body, self.to.header.version).ok().map(|response| {
                    for topic in response.$topics {
                        for it in topic.$partitions {
                            answers
                                .entry((topic.$name.clone(), it.$index))
                                .or_default()
                                .push_back(Answer::$variant(it));
                        }
                    }
                    response.throttle_time_ms
                })
            };
        }
        let throttle_ms = match self.kind {
            Kind::Write { .. } => read!(Write, ProduceResponse.responses.name.partition_responses.index),
            Kind::Fetch { .. } => read!(Fetch, FetchResponse.responses.topic.partitions.partition_index),
            Kind::Offsets(_) => read!(Offset, ListOffsetsResponse.topics.name.partitions.partition_index),
            Kind::Deletion(_) => {
                read!(Deletion, DeleteRecordsResponse.topics.name.partitions.partition_index)
            }
        };
        let throttle = Duration::from_millis(throttle_ms.unwrap_or(0).max(0) as u64);
        self.throttled_until = self.throttled_until.max(now + throttle);
        // A leader may refuse a transaction's batch in order to hear it from the client again.
        let is_transactional = matches!(self.kind, Kind::Write { transactional_id: Some(_), .. });
        // So may it one that leaves a gap, and the clients of Kafka 2.0 can have an earlier batch at another gateway.
        let has_one_in_flight =
            self.to.header.version == PRODUCE_OF_KAFKAJS || !matches!(self.kind, Kind::Write { .. });
        let is_repeated = |error: ErrorCode| {
            self.retries_until.is_some_and(|until| {
                error == ErrorCode::NotLeaderOrFollower
                    || error.is_retriable()
                        && !is_transactional
                        && now < until
                        && (has_one_in_flight || error != ErrorCode::RequestTimedOut)
            })
        };
        let mut is_any_unsent = false;
        for part in self.parts.iter_mut().filter(|it| it.was_sent(sent)) {
            match answers.get_mut(&(part.topic.clone(), part.index)).and_then(VecDeque::pop_front) {
                Some(answer) => part.settle(answer, is_repeated),
                None if matches!(self.kind, Kind::Fetch { .. }) => part.state = State::LeftOut,
                None => part.state = State::Failed(ErrorCode::RequestTimedOut),
            }
            is_any_unsent |= part.unsettled().is_some();
        }
        is_any_unsent
    }

    /// It must be settled.
    pub(super) fn respond(self, now: Moment, connections: &mut Connections) {
        let (refused, throttle_ms) = (self.errors().count(), (self.throttled_until - now).as_millis() as i32);
        let is_all_refused = refused == self.parts.len();
        if let Some(notes) = connections.notes(self.to.connection) {
            let batches = self.parts.iter().filter_map(|part| match part.asked {
                Some((id, Asked::Write(TunnelBatch { first_record, .. }, sequence))) => {
                    Some(Told { id, batch: sequence?, first_record, error: part.error() })
                }
                _ => None,
            });
            notes.rewinds.note(now, self.errors(), batches);
        }
        macro_rules! topics {
            ($variant:ident, $topic:ident::$named:ident::$with:ident, $refusal:expr) => {
                by_topic(self.parts.into_iter().filter_map(|part| match part.state {
                    State::Answered(Answer::$variant(answer)) => Some((part.topic, answer)),
                    State::Failed(error) => {
                        Some((part.topic, $refusal(part.index).with_error_code(error.code())))
                    }
                    _ => None,
                }))
                .map(|(name, partitions)| $topic::default().$named(name).$with(partitions))
                .collect()
            };
        }
        match self.kind {
            Kind::Write { timeout, quota, .. } => {
                if let Some((quota, bytes)) = quota.filter(|_| is_all_refused) {
                    quota.refund(connections, bytes);
                }
                if timeout.is_none() {
                    return connections.end_unawaited_write(self.to, refused > 0);
                }
                let refusal = |it| PartitionProduceResponse::default().with_index(it).with_base_offset(-1);
                let topics =
                    topics!(Write, TopicProduceResponse::with_name::with_partition_responses, refusal);
                let response = ProduceResponse::default().with_throttle_time_ms(throttle_ms);
                connections.respond(self.to, &response.with_responses(topics));
            }
            Kind::Fetch { .. } => {
                let refusal = |it| PartitionData::default().with_partition_index(it).with_high_watermark(-1);
                let topics = topics!(Fetch, FetchableTopicResponse::with_topic::with_partitions, refusal);
                let response = FetchResponse::default().with_throttle_time_ms(throttle_ms);
                connections.respond(self.to, &response.with_responses(topics));
            }
            Kind::Offsets(_) => {
                let refusal = |it| ListOffsetsPartitionResponse::default().with_partition_index(it);
                let topics = topics!(Offset, ListOffsetsTopicResponse::with_name::with_partitions, refusal);
                connections.respond(self.to, &ListOffsetsResponse::default().with_topics(topics));
            }
            Kind::Deletion(_) => {
                let refusal = |it| {
                    DeleteRecordsPartitionResult::default().with_partition_index(it).with_low_watermark(-1)
                };
                let topics = topics!(Deletion, DeleteRecordsTopicResult::with_name::with_partitions, refusal);
                connections.respond(self.to, &DeleteRecordsResponse::default().with_topics(topics));
            }
        }
    }
}

/// The leader asks again. Without this, a client without rights could have tunnels opened.
fn allowed(
    to: &Responder,
    image: &Image,
    operation: Operation,
    asked: impl Iterator<Item = (TopicName, i32, Asked)>,
) -> Vec<Part> {
    Vec::from_iter(asked.map(|(topic, index, asked)| {
        let id = to.rights.partition(image, operation, &topic, index);
        Part::new(topic, index, id.map(|id| (id, asked)))
    }))
}

/// Joins neighbours of one topic.
fn by_topic<T>(items: impl Iterator<Item = (TopicName, T)>) -> impl Iterator<Item = (TopicName, Vec<T>)> {
    let mut topics = Vec::<(TopicName, Vec<T>)>::new();
    for (topic, item) in items {
        match topics.last_mut() {
            Some((last, items)) if *last == topic => items.push(item),
            _ => topics.push((topic, vec![item])),
        }
    }
    topics.into_iter()
}

fn frame<R: Request>(request: &R, version: i16, client_id: &[u8]) -> TunnelRequest {
    let mut frame = BytesMut::new();
    RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(version)
        .with_client_id(Some(String::from_utf8_lossy(client_id).into_owned().into()))
        .encode(&mut frame, R::header_version(version))
        .and_then(|()| request.encode(&mut frame, version))
        .expect("its fields were decoded in this version");
    TunnelRequest::Frame(frame.freeze())
}
