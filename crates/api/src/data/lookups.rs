//! The requests that wait for a [look-up](shoal_partitions::Lookup) in the partitions.

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::TopicName;
use shoal_partitions::{Answer, Found, Lookup, Message, Question};

use crate::connections::{Awaited, Connections, Delayed, Responder};
use crate::handler::Call;
use crate::{Api, ConnectionId};

/// A partition as the client named it.
pub(super) type Named = (TopicName, i32);

/// The answers about one topic's partitions, each with its index.
pub(super) type OfTopic = (TopicName, Vec<(i32, Result<Answer, ErrorCode>)>);

/// Words the response.
type Respond = fn(Responder, Vec<OfTopic>, &mut Connections);

pub(crate) struct AskedOffsets {
    names: Vec<Named>,
    respond: Respond,
}

impl Api {
    pub(super) fn look_up(
        &mut self,
        Call { now, replicas, to }: Call<'_>,
        asked: Vec<(Named, Question)>,
        respond: Respond,
    ) {
        let (names, questions) = asked.into_iter().unzip();
        let (connection, user) = (to.connection, to.rights.account());
        self.connections.delay(to, Awaited::Lookup(AskedOffsets { names, respond }), None);
        replicas.send(now, Message::Lookup(Lookup { connection, user, questions }));
    }

    pub(crate) fn handle_looked_up(
        &mut self,
        connection: ConnectionId,
        answers: Vec<Result<Answer, ErrorCode>>,
    ) {
        let delayed = self.connections.take_delayed_if(connection, |it| matches!(it, Awaited::Lookup(_)));
        let Some(Delayed { to, awaited: Awaited::Lookup(AskedOffsets { names, respond }) }) = delayed else {
            return;
        };
        let mut topics = Vec::<OfTopic>::new();
        for ((topic, index), answer) in names.into_iter().zip(answers) {
            match topics.last_mut() {
                Some((last, partitions)) if *last == topic => partitions.push((index, answer)),
                _ => topics.push((topic, vec![(index, answer)])),
            }
        }
        respond(to, topics, &mut self.connections);
    }
}

/// For a question that wants an offset.
pub(super) fn found(answer: Answer) -> Found {
    let Answer::Found(found) = answer else { unreachable!("no producers were asked for") };
    found
}
