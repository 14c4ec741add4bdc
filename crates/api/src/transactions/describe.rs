//! DescribeTransactions and ListTransactions. Clients ask every broker for the list.

use std::collections::BTreeSet;

use shoal_groups::NamePattern;
use shoal_kafka_codec::messages::describe_transactions_response::{self as described, TopicData};
use shoal_kafka_codec::messages::list_transactions_response as listed;
use shoal_kafka_codec::messages::*;
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Image, MIRROR_TAG, Operation, ResourceKind};
use shoal_status::{IN_DOUBT_TAG, Standstill, UNLISTED_TAG};
use shoal_transactions::{Answer, Asked, Description, Phase, Question, Summary};

use super::Transactions;
use crate::admin::ReadIndexNeed;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::lists::{self, Listed};
use crate::security::Rights;
use crate::{Api, topics};

/// Kafka's, of which no transaction here is ever in the last two.
const STATES: [&str; 8] = [
    "Empty",
    "Ongoing",
    "PrepareCommit",
    "PrepareAbort",
    "CompleteCommit",
    "CompleteAbort",
    "Dead",
    "PrepareEpochFence",
];

fn name_of(phase: Phase) -> &'static str {
    STATES[phase as usize]
}

impl Handler for DescribeTransactionsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Call { now, replicas, to } = call;
        let (mut ids, mut seen) = (self.transactional_ids, BTreeSet::new());
        ids.retain(|id| seen.insert(id.clone()));
        let (asked, rights, viewer) = (ids.clone(), to.rights.clone(), to.rights.clone());
        let Transactions { coordinator, inquiries, .. } = &mut api.transactions;
        inquiries.begin(
            to,
            |parts| {
                for id in &asked {
                    match rights.on_transactional_id(replicas.image(), Operation::Describe, id) {
                        Err(error) => parts.refuse(error.into()),
                        Ok(()) if parts.is_busy() => {
                            parts.refuse(ErrorCode::CoordinatorLoadInProgress.into())
                        }
                        Ok(()) => {
                            parts.charge(coordinator.bytes_of(replicas.image(), id));
                            let (ticket, account, question) =
                                (parts.ticket(), rights.account(), Question::Describe);
                            coordinator.ask(
                                now,
                                replicas,
                                Asked {
                                    ticket,
                                    account,
                                    connected: Default::default(),
                                    transactional_id: id,
                                    question,
                                },
                            );
                        }
                    }
                }
            },
            move |image, answers, to, connections| {
                let states = ids
                    .into_iter()
                    .zip(answers)
                    .map(|(id, answer)| describe(image, &viewer, answer).with_transactional_id(id));
                connections.respond(
                    to,
                    &DescribeTransactionsResponse::default().with_transaction_states(states.collect()),
                );
            },
        );
    }
}

fn describe(image: &Image, rights: &Rights, answer: Result<Answer, Failure>) -> described::TransactionState {
    let state = described::TransactionState::default().with_error_code(answer.code());
    let Ok(Answer::Described(Description { summary, timeout, partitions, doubt })) = answer else {
        return state;
    };
    let seen = topics::by_topic(image, partitions).into_iter().filter(|(topic, _)| rights.sees(image, topic));
    let topics = seen.map(|(topic, indexes)| {
        TopicData::default().with_topic(topics::name_of(topic)).with_partitions(indexes)
    });
    state
        .with_transaction_state(name_of(summary.phase).into())
        .with_transaction_timeout_ms(timeout.as_millis() as i32)
        .with_transaction_start_time_ms(summary.began_unix_ms.unwrap_or(-1))
        .with_producer_id(summary.producer.id.into())
        .with_producer_epoch(summary.producer.epoch)
        .with_topics(topics.collect())
        .with_unknown_tagged_fields(doubt.map(|why| (IN_DOUBT_TAG, why.into())).into_iter().collect())
}

impl Handler for ListTransactionsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        lists::read_index_need(&self.unknown_tagged_fields)
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        if let Some(tag) = self.unknown_tagged_fields.get(&Standstill::TAG) {
            return super::pause::pause(tag, api, call);
        }
        let listed = Listed::Transactions;
        let cover = match api.lists.cover(&call, listed, &self.unknown_tagged_fields, &mut api.connections) {
            Ok(cover) => cover,
            Err(error) => {
                let response = ListTransactionsResponse::default().with_error_code(error.code());
                return api.connections.respond_with_shards(
                    call.now.at,
                    call.to,
                    listed,
                    error.code(),
                    &response,
                );
            }
        };
        let Call { now, replicas, to } = call;
        let unix_ms = replicas.timekeeper().time(now).unix_ms;
        let Transactions { coordinator, inquiries, .. } = &mut api.transactions;
        inquiries.begin(
            to,
            |parts| match parts.is_busy() {
                true => parts.refuse(ErrorCode::CoordinatorLoadInProgress.into()),
                false => {
                    let bytes = coordinator.list(replicas, || parts.ticket());
                    parts.charge(bytes);
                    api.peer_lists.ask(now, cover, parts, replicas);
                }
            },
            move |image, answers, to, connections| {
                let response = list(image, &to.rights, &self, unix_ms, answers);
                connections.respond_with_shards(now.at, to, listed, response.error_code, &response);
            },
        );
    }
}

fn list(
    image: &Image,
    rights: &Rights,
    request: &ListTransactionsRequest,
    unix_ms: i64,
    answers: Vec<Result<Answer, Failure>>,
) -> ListTransactionsResponse {
    let states = BTreeSet::from_iter(request.state_filters.iter().map(StrBytes::as_str));
    let producers = BTreeSet::from_iter(request.producer_id_filters.iter().map(|id| id.0));
    // A mirror needs no names, but must know of every commit that is under way.
    let is_mirror = request.unknown_tagged_fields.contains_key(&MIRROR_TAG);
    let sees_all = is_mirror && rights.on_cluster(image, Operation::Describe).is_ok();
    let is_asked_for = |(id, summary): &(String, Summary)| {
        (producers.is_empty() || producers.contains(&summary.producer.id))
            && (sees_all || rights.may(image, Operation::Describe, ResourceKind::TransactionalId, id))
    };
    let is_known = |(_, summary): &(String, Summary)| is_mirror || !summary.may_hide_open;
    let is_wanted = |(_, summary): &(String, Summary)| {
        (states.is_empty() || states.contains(name_of(summary.phase)))
            && (request.duration_filter < 0
                || unix_ms - summary.began_unix_ms.unwrap_or(-1) > request.duration_filter)
    };
    let (mut all, mut unlisted) = (Vec::new(), (1_u64 << shoal_coordinator::PARTITIONS) - 1);
    // Part of a list would pass for the whole. This is the error on which tools ask again.
    let loading =
        ListTransactionsResponse::default().with_error_code(ErrorCode::CoordinatorLoadInProgress.code());
    let invalid =
        ListTransactionsResponse::default().with_error_code(ErrorCode::InvalidRegularExpression.code());
    let mut pattern =
        match request.transactional_id_pattern.as_deref().filter(|it| !it.is_empty()).map(NamePattern::new) {
            Some(None) => return invalid,
            pattern => pattern.flatten(),
        };
    for answer in answers {
        let Ok(Answer::Listed(index, mut listed)) = answer else { return loading };
        listed.retain(is_asked_for);
        if let Some(pattern) = &mut pattern {
            let judged = listed.into_iter().map(|it| Some(pattern.matches(&it.0)?.then_some(it)));
            let Some(judged) = judged.collect::<Option<Vec<_>>>() else { return invalid };
            listed = judged.into_iter().flatten().collect();
        }
        if listed.iter().all(is_known) {
            unlisted &= !(1 << index);
        } else if !request.unknown_tagged_fields.contains_key(&UNLISTED_TAG) {
            return loading;
        }
        all.extend(listed.into_iter().filter(is_known).filter(is_wanted).map(|(id, summary)| {
            let phase = if is_mirror && summary.is_committing { Phase::PrepareCommit } else { summary.phase };
            let id = if is_mirror { String::new() } else { id };
            listed::TransactionState::default()
                .with_transactional_id(TransactionalId(id.into()))
                .with_producer_id(summary.producer.id.into())
                .with_transaction_state(name_of(phase).into())
        }));
    }
    let unlisted = if image.topic_named(shoal_transactions::TOPIC).is_some() { unlisted } else { 0 };
    let tag = request
        .unknown_tagged_fields
        .get(&UNLISTED_TAG)
        .map(|_| (UNLISTED_TAG, unlisted.to_be_bytes().to_vec().into()));
    let unknown = states.into_iter().filter(|state| !STATES.contains(state));
    ListTransactionsResponse::default()
        .with_transaction_states(all)
        .with_unknown_state_filters(unknown.map(|state| state.to_owned().into()).collect())
        .with_unknown_tagged_fields(
            tag.into_iter().chain(is_mirror.then(|| (MIRROR_TAG, Default::default()))).collect(),
        )
}
