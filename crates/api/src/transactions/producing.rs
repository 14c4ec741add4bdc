//! InitProducerId, AddPartitionsToTxn, AddOffsetsToTxn and EndTxn. Their guards have checked the right to the transactional id.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_base::PartitionId;
use shoal_base::ProducerEpoch;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use shoal_kafka_codec::messages::add_partitions_to_txn_response::{
    AddPartitionsToTxnPartitionResult, AddPartitionsToTxnTopicResult,
};
use shoal_kafka_codec::messages::*;
use shoal_metadata::Operation;
use shoal_status::IN_DOUBT_TAG;
use shoal_transactions::{Flow, Question};

use super::{NO_PRODUCER, Step, producer};
use crate::connections::{Reason, Responder};
use crate::handler::{Call, Handler};
use crate::{Api, topics};

/// From this version on, an end raises the epoch (KIP-890).
const END_IS_IMPLICIT_SINCE: i16 = 5;
/// Clients send the request again on this, over the same connection.
const ASK_AGAIN: ErrorCode = ErrorCode::CoordinatorLoadInProgress;

impl Handler for InitProducerIdRequest {
    fn step(&self, _: i16) -> Option<Step<'_>> {
        self.transactional_id.as_ref().map(|id| Step::Start { id })
    }

    fn ask_to_repeat(self: Box<Self>, api: &mut Api, to: Responder) {
        api.connections.respond(to, &started(ASK_AGAIN.code(), NO_PRODUCER));
    }

    /// A producer without transactions that already has an id gets a new one, as it does from Kafka.
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let owner = api.connections.producer_owner(call.to.connection);
        let id = match self.transactional_id.as_deref() {
            _ if (self.producer_id.0 == -1) != (self.producer_epoch == -1) => Err(ErrorCode::InvalidRequest),
            Some(id) if id.is_empty() => Err(ErrorCode::InvalidRequest),
            Some(id) => {
                let timeout = Duration::from_millis(self.transaction_timeout_ms.try_into().unwrap_or(0));
                let was =
                    Some(producer(self.producer_id, self.producer_epoch)).filter(|&was| was != NO_PRODUCER);
                let question = Question::Init { owner, timeout, was, arrived: api.groups.sender.arrived };
                return api.ask_for_producer(call, id, question, 4, started);
            }
            None => api
                .transactions
                .coordinator
                .new_producer_id(call.replicas, owner)
                .ok_or(ErrorCode::CoordinatorLoadInProgress),
        };
        let response = match id {
            Ok(id) => started(0, ProducerEpoch { id, epoch: 0 }),
            Err(error) => started(error.code(), NO_PRODUCER),
        };
        api.connections.respond(call.to, &response);
    }
}

fn started(code: i16, ProducerEpoch { id, epoch }: ProducerEpoch) -> InitProducerIdResponse {
    InitProducerIdResponse::default()
        .with_error_code(code)
        .with_producer_id(id.into())
        .with_producer_epoch(epoch)
}

impl Handler for AddPartitionsToTxnRequest {
    fn step(&self, _: i16) -> Option<Step<'_>> {
        Some(Step::Add { id: &self.v3_and_below_transactional_id })
    }

    fn ask_to_repeat(self: Box<Self>, api: &mut Api, to: Responder) {
        api.connections.respond(to, &added(&self.v3_and_below_topics, std::iter::repeat(ASK_AGAIN.code())));
    }

    /// All are added, or none.
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (image, named) = (call.replicas.image(), self.v3_and_below_topics);
        let (mut partitions, mut errors) = (BTreeSet::new(), Vec::new());
        for asked in &named {
            let topic = match topics::is_internal(&asked.name) {
                true => Err(ErrorCode::TopicAuthorizationFailed),
                false => call.to.rights.topic(image, Operation::Write, &asked.name),
            };
            // Its marker would take an offset that belongs to the source's next record.
            let topic =
                topic.and_then(|topic| topics::refuse_mirrored(topic).map(|()| topic).map_err(|it| it.code));
            for &index in &asked.partitions {
                let id = topic.and_then(|topic| topics::partition_of(topic, index));
                errors.push(id.map(|id| partitions.insert(id)).err());
            }
        }
        if errors.iter().any(Option::is_some) {
            let codes =
                errors.into_iter().map(|error| error.unwrap_or(ErrorCode::OperationNotAttempted).code());
            return api.connections.respond(call.to, &added(&named, codes));
        }
        let producer = producer(self.v3_and_below_producer_id, self.v3_and_below_producer_epoch);
        let fingerprint = api.transactions.hang_ups.fingerprint(&call.to, &api.connections);
        let (id, question) =
            (&self.v3_and_below_transactional_id, Question::Add { producer, partitions, fingerprint });
        api.ask_for_producer(call, id, question, 2, move |code, _| added(&named, std::iter::repeat(code)));
    }
}

/// With a code for each partition.
pub(crate) fn added(
    named: &[AddPartitionsToTxnTopic],
    mut codes: impl Iterator<Item = i16>,
) -> AddPartitionsToTxnResponse {
    let topics = named.iter().map(|topic| {
        let results = topic.partitions.iter().zip(&mut codes).map(|(&index, code)| {
            AddPartitionsToTxnPartitionResult::default()
                .with_partition_index(index)
                .with_partition_error_code(code)
        });
        AddPartitionsToTxnTopicResult::default()
            .with_name(topic.name.clone())
            .with_results_by_partition(results.collect())
    });
    AddPartitionsToTxnResponse::default().with_results_by_topic_v3_and_below(topics.collect())
}

impl Handler for AddOffsetsToTxnRequest {
    fn step(&self, _: i16) -> Option<Step<'_>> {
        Some(Step::Add { id: &self.transactional_id })
    }

    fn ask_to_repeat(self: Box<Self>, api: &mut Api, to: Responder) {
        api.connections.respond(to, &AddOffsetsToTxnResponse::default().with_error_code(ASK_AGAIN.code()));
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (image, response) =
            (call.replicas.image(), |code| AddOffsetsToTxnResponse::default().with_error_code(code));
        if let Err(error) = call.to.rights.on_group(image, Operation::Read, &self.group_id) {
            return api.connections.respond(call.to, &response(error.code()));
        }
        let Some(home) = shoal_groups::home_of(image, &self.group_id) else {
            api.forwarded_requests.create_unasked(shoal_groups::TOPIC, shoal_groups::creation);
            return api.connections.respond(call.to, &response(ErrorCode::CoordinatorLoadInProgress.code()));
        };
        let question = Question::Add {
            producer: producer(self.producer_id, self.producer_epoch),
            partitions: [home].into(),
            fingerprint: api.transactions.hang_ups.fingerprint(&call.to, &api.connections),
        };
        api.ask_for_producer(call, &self.transactional_id, question, 2, move |code, _| response(code));
    }
}

impl Handler for EndTxnRequest {
    fn step(&self, version: i16) -> Option<Step<'_>> {
        (version < END_IS_IMPLICIT_SINCE && !self.unknown_tagged_fields.contains_key(&IN_DOUBT_TAG))
            .then_some(Step::End { id: &self.transactional_id })
    }

    fn ask_to_repeat(self: Box<Self>, api: &mut Api, to: Responder) {
        api.connections.respond(to, &EndTxnResponse::default().with_error_code(ASK_AGAIN.code()));
    }

    fn committed_transaction(&self) -> Option<(&str, ProducerEpoch)> {
        (self.committed && !self.unknown_tagged_fields.contains_key(&IN_DOUBT_TAG))
            .then(|| (self.transactional_id.as_str(), producer(self.producer_id, self.producer_epoch)))
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        if self.unknown_tagged_fields.contains_key(&IN_DOUBT_TAG) {
            return resolve(&self, api, call);
        }
        let flow =
            if call.to.header.version >= END_IS_IMPLICIT_SINCE { Flow::Implicit } else { Flow::Explicit };
        let (coordinator, image) = (&api.transactions.coordinator, call.replicas.image());
        // KafkaJS would fail a sound commit. Nor does it begin a transaction after an end without an answer.
        let client = api.connections.profile(call.to.connection);
        if flow == Flow::Explicit
            && client.repeats_steps(call.to.header.version)
            && coordinator.may_be_left_over(image, &self.transactional_id, api.groups.sender)
        {
            return api.connections.close(call.to.connection, Reason::LateRequest);
        }
        let offsets = self.committed_transaction().into_iter();
        let cut = offsets
            .flat_map(|(id, producer)| coordinator.mirrored_offsets(image, id, producer))
            .try_for_each(|(group, topic)| call.to.check_cut(image, group, image.topic(topic).into_iter()));
        if let Err(error) = cut {
            return api
                .connections
                .respond(call.to, &EndTxnResponse::default().with_error_code(error.code()));
        }
        let question = Question::End {
            producer: producer(self.producer_id, self.producer_epoch),
            commits: self.committed,
            flow,
            may_abort_nothing: client.may_abort_nothing(),
        };
        api.ask_for_producer(call, &self.transactional_id, question, 2, move |code, successor| {
            let ProducerEpoch { id, epoch } = if flow == Flow::Implicit { successor } else { NO_PRODUCER };
            EndTxnResponse::default()
                .with_error_code(code)
                .with_producer_id(id.into())
                .with_producer_epoch(epoch)
        });
    }
}

/// An operator's choice may commit what a producer had aborted, so the right to the transactional id is not enough.
fn resolve(request: &EndTxnRequest, api: &mut Api, call: Call<'_>) {
    let response = |code| EndTxnResponse::default().with_error_code(code);
    if let Err(error) = call.to.rights.on_cluster(call.replicas.image(), Operation::Alter) {
        return api.connections.respond(call.to, &response(error.code()));
    }
    let producer = producer(request.producer_id, request.producer_epoch);
    let named = serde_json::from_slice::<Vec<(String, u32)>>(&request.unknown_tagged_fields[&IN_DOUBT_TAG]);
    let find = |(topic, index): (String, u32)| {
        Some(PartitionId { topic: call.replicas.image().topic_named(&topic)?.id, index })
    };
    let commits = match request.committed {
        true => named.ok().filter(|it| !it.is_empty()).and_then(|it| it.into_iter().map(find).collect()),
        false => Some(Default::default()),
    };
    let Some(commits) = commits else {
        return api.connections.respond(call.to, &response(ErrorCode::InvalidRequest.code()));
    };
    let question = Question::Resolve { producer, commits };
    api.ask_for_producer(call, &request.transactional_id, question, 2, move |code, _| response(code));
}
