//! The requests that wait for a [look-up](shoal_partitions::Lookup) in the partitions.

use rustc_hash::FxHashMap;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::TopicName;
use shoal_partitions::{Answer, Found, Lookup, Message, Question};

use crate::ConnectionId;
use crate::connections::{Connections, Responder};
use crate::handler::Call;

/// A partition as the client named it.
pub(super) type Named = (TopicName, i32);

/// The answers about one topic's partitions, each with its index.
pub(super) type OfTopic = (TopicName, Vec<(i32, Result<Answer, ErrorCode>)>);

/// Words the response.
type Respond = fn(Responder, Vec<OfTopic>, &mut Connections);

#[derive(Default)]
pub(crate) struct Lookups(FxHashMap<ConnectionId, (Responder, Vec<Named>, Respond)>);

impl Lookups {
    pub(super) fn begin(
        &mut self,
        Call { now, replicas, to }: Call<'_>,
        asked: Vec<(Named, Question)>,
        respond: Respond,
    ) {
        let (names, questions) = asked.into_iter().unzip();
        let (connection, user) = (to.connection, to.rights.account());
        self.0.insert(connection, (to, names, respond));
        replicas.send(now, Message::Lookup(Lookup { connection, user, questions }));
    }

    pub fn handle_answers(
        &mut self,
        connection: ConnectionId,
        answers: Vec<Result<Answer, ErrorCode>>,
        connections: &mut Connections,
    ) {
        let Some((to, names, respond)) = self.0.remove(&connection) else { return };
        let mut topics = Vec::<OfTopic>::new();
        for ((topic, index), answer) in names.into_iter().zip(answers) {
            match topics.last_mut() {
                Some((last, partitions)) if *last == topic => partitions.push((index, answer)),
                _ => topics.push((topic, vec![(index, answer)])),
            }
        }
        respond(to, topics, connections);
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }
}

/// For a question that wants an offset.
pub(super) fn found(answer: Answer) -> Found {
    let Answer::Found(found) = answer else { unreachable!("no producers were asked for") };
    found
}
