//! Puts a request's questions to the coordinator of groups, each under the right that it needs.

use shoal_base::{Moment, Now, Recent, earliest};
use shoal_groups::{Answer, Asked, Coordinator, Question, Refusal, Sender, ShareQuestion, Tick};
use shoal_kafka_codec::messages::ListGroupsResponse;
use shoal_kafka_codec::{Encodable, ErrorCode};
use shoal_metadata::{Image, Operation};
use shoal_partitions::ReplicaHandle;

use crate::ConnectionId;
use crate::connections::{ClientName, Connections, Reason};
use crate::failure::Failure;
use crate::handler::Call;
use crate::inquiries::{Inquiries, Parts};
use crate::late_rules::LateRule;
use crate::lists::Listed;

/// A group up to this size is always answered, if it is the first that a request names.
const SMALL_GROUP_BYTES: usize = 64 << 10;
const MOST_OUTSIDERS: usize = 1 << 14;

/// A question for a group, unless it has already been refused.
pub(crate) type Part<'a> = Result<(&'a str, Question), Failure>;
pub(crate) type Answered = Result<Answer, Failure>;

pub(crate) struct Groups {
    pub coordinator: Coordinator,
    /// Of the request that is being handled.
    pub sender: Sender,
    pub inquiries: Inquiries<Answer>,
    /// When the newest connection was opened over which each client has committed as no member.
    outsiders: Recent<ClientName, Tick, MOST_OUTSIDERS>,
}

impl Groups {
    pub fn new(seed: u64) -> Self {
        Self {
            coordinator: Coordinator::new(seed),
            sender: Sender::default(),
            inquiries: Inquiries::default(),
            outsiders: Recent::default(),
        }
    }

    /// The request that is being handled commits offsets as no member.
    pub fn note_outsider(&mut self, client: ClientName) {
        let newest = self.outsiders.get(&client).map_or(self.sender.opened, |&it| it.max(self.sender.opened));
        self.outsiders.insert(client, newest);
    }

    pub fn ask_one<R: Encodable>(
        &mut self,
        call: Call<'_>,
        part: Part<'_>,
        response: impl FnOnce(&Image, Answered) -> R + Send + 'static,
    ) {
        self.ask(call, [part], |image, mut answers| response(image, answers.remove(0)));
    }

    /// Responds once every part has its answer. They are given in the order of the parts.
    pub fn ask<'a, R: Encodable>(
        &mut self,
        Call { now, replicas, to }: Call<'_>,
        questions: impl IntoIterator<Item = Part<'a>>,
        response: impl FnOnce(&Image, Vec<Answered>) -> R + Send + 'static,
    ) {
        let (rights, account, image) = (to.rights.clone(), to.rights.account(), replicas.image());
        let late_rule = to.late_rule;
        let put = |parts: &mut Parts<Answer>| {
            for part in questions {
                let allowed = |(group, question)| {
                    let (operation, rule) = need(&question);
                    assert!(
                        rule == late_rule || rule == LateRule::Harmless,
                        "{late_rule:?} does not guard {question:?}"
                    );
                    rights.on_group(image, operation, group)?;
                    let is_modest = || {
                        matches!(question, Question::Heartbeat(_))
                            || parts.is_empty()
                                && self.coordinator.bytes_of(image, group) <= SMALL_GROUP_BYTES
                    };
                    if parts.is_busy() && !is_modest() {
                        return Err(Refusal::Busy.into());
                    }
                    Ok((group, question))
                };
                match part.and_then(allowed) {
                    Ok((group, question)) => {
                        let asked =
                            Asked { ticket: parts.ticket(), account, sender: self.sender, group, question };
                        parts.charge(self.coordinator.ask(now, replicas, asked));
                    }
                    Err(failure) => parts.refuse(failure),
                }
            }
        };
        self.inquiries.begin(to, put, |image, answers, to, connections| {
            connections.respond(to, &response(image, answers))
        });
    }

    /// Responds with an answer from each shard.
    pub(super) fn list(
        &mut self,
        call: Call<'_>,
        ask_peers: impl FnOnce(&mut Parts<Answer>, &mut ReplicaHandle),
        response: impl FnOnce(&Image, Vec<Answered>) -> ListGroupsResponse + Send + 'static,
    ) {
        let asked_at = call.now.at;
        let put = |parts: &mut Parts<Answer>| {
            if parts.is_busy() {
                return parts.refuse(Refusal::Busy.into());
            }
            let bytes = self.coordinator.list(call.replicas, || parts.ticket());
            parts.charge(bytes);
            ask_peers(parts, call.replicas);
        };
        self.inquiries.begin(call.to, put, move |image, answers, to, connections| {
            let response = response(image, answers);
            connections.respond_with_shards(asked_at, to, Listed::Groups, response.error_code, &response)
        });
    }

    /// See [`Inquiries::answer_at_once`].
    pub fn answer_at_once(&mut self, connection: ConnectionId, image: &Image, connections: &mut Connections) {
        self.take_answers();
        self.inquiries.answer_at_once(connection, image, connections);
    }

    pub fn poll(&mut self, now: Now, replicas: &mut ReplicaHandle, connections: &mut Connections) {
        self.coordinator.poll(now, replicas);
        while let Some((connection, doubt)) = self.coordinator.next_doubt() {
            let connection = ConnectionId(connection);
            let client = connections.client_name(connection);
            let client = client.filter(|_| connections.profile(connection).commits_over_one_connection());
            let newest = client.and_then(|it| self.outsiders.get(&it));
            let Some(fence) = connections.fence(connection) else { continue };
            // A proxy answers a probe for a client that has gone on over another connection.
            let is_left = newest.is_some_and(|&it| fence.opened.tick < it && it < doubt.changed);
            if is_left || fence.may_have_been_stuck(doubt) {
                connections.close(connection, Reason::LateRequest);
            } else {
                let probe = fence.probe_for_offsets(doubt);
                connections.probe(connection, probe);
            }
        }
        self.take_answers();
        self.inquiries.poll(replicas.image(), connections);
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.coordinator.deadline(), self.inquiries.deadline()])
    }

    fn take_answers(&mut self) {
        while let Some((ticket, outcome)) = self.coordinator.next_answer() {
            self.inquiries.handle_answer(ticket, outcome.map_err(Failure::from));
        }
    }
}

/// The right on the group, and the rule of the requests that may ask it.
fn need(question: &Question) -> (Operation, LateRule) {
    match question {
        Question::Describe
        | Question::Offsets(..)
        | Question::SafeOffsets(..)
        | Question::Share(ShareQuestion::Progress) => (Operation::Describe, LateRule::Harmless),
        Question::Delete | Question::DeleteOffsets(_) | Question::Share(ShareQuestion::Forget(_)) => {
            (Operation::Delete, LateRule::GroupOfOperator)
        }
        Question::Share(ShareQuestion::Reset(_)) => (Operation::Read, LateRule::GroupOfOperator),
        Question::Join(_)
        | Question::Sync(_)
        | Question::Heartbeat(_)
        | Question::Leave(_)
        | Question::Beat(_)
        | Question::Commit(..)
        | Question::Copy(..)
        | Question::CopyTermless(_)
        | Question::Share(ShareQuestion::Beat(_)) => (Operation::Read, LateRule::Group),
        Question::CommitInTransaction(..) => (Operation::Read, LateRule::Producer),
    }
}

/// The code for one partition of a request about offsets. The group's refusal comes first, because a broker
/// that is not the coordinator may merely not have heard of the topic.
pub(crate) fn partition_code(group_code: i16, own: Option<ErrorCode>) -> i16 {
    own.filter(|_| group_code == 0).map_or(group_code, |error| error.code())
}
