//! DeleteTopics, by name or by id.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::delete_topics_request::DeleteTopicState;
use shoal_kafka_codec::messages::delete_topics_response::DeletableTopicResult;
use shoal_kafka_codec::messages::{DeleteTopicsRequest, DeleteTopicsResponse};
use shoal_metadata::{Admin, Image, Operation, Topic};

use super::{RepeatedDeletions, named_twice, repeated};
use crate::admin::ReadIndexNeed;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::{Api, topics};

impl Handler for DeleteTopicsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let by_name =
            self.topic_names.into_iter().map(|name| DeleteTopicState::default().with_name(Some(name)));
        let (mut steps, mut results) = (Vec::new(), Vec::new());
        let (all, mut seen) = (Vec::from_iter(by_name.chain(self.topics)), BTreeSet::new());
        let key = |asked: &DeleteTopicState| (asked.name.clone(), asked.topic_id);
        let repeated = repeated(all.iter().map(key));
        let named = all.iter().filter(|asked| asked.name.is_some());
        let doomed = named.filter_map(|asked| find(call.replicas.image(), &call.to.rights, asked).ok());
        let client = api.connections.fence(call.to.connection).map_or(0, |fence| fence.deleter);
        api.repeated_deletions.hears_of_starts = call.replicas.image().version >= crate::gateway::SINCE;
        let suspects = api.repeated_deletions.admit(
            call.now.at,
            (
                call.to.connection,
                client,
                api.connections.profile(call.to.connection).repeating(call.to.header),
            ),
            Duration::from_millis(self.timeout_ms.try_into().unwrap_or(0)),
            // Without a read index it does nothing, and is not told of a refusal either.
            doomed.filter(|_| call.to.read_index.is_some()).map(|topic| topic.name.to_string()).collect(),
        );
        for asked in all.into_iter().filter(|asked| seen.insert(key(asked))) {
            let found = match repeated.contains(&key(&asked)) {
                true => Err(named_twice()),
                false if asked.name.as_ref().is_some_and(|name| suspects.contains(name.as_str())) => {
                    Err(RepeatedDeletions::refusal())
                }
                false => find(call.replicas.image(), &call.to.rights, &asked),
            };
            let (name, uuid) = match found {
                Ok(topic) => (Some(topics::name_of(topic)), topic.uuid),
                Err(_) => (asked.name, asked.topic_id),
            };
            results.push(DeletableTopicResult::default().with_name(name).with_topic_id(uuid));
            steps.push(found.map(|topic| Admin::DeleteTopic(topic.id)));
        }
        api.forwarded_requests.run(call.now, call.to, steps, move |_, mut outcomes| {
            for result in &mut results {
                let outcome = outcomes.take();
                (result.error_code, result.error_message) = (outcome.code(), outcome.message());
            }
            DeleteTopicsResponse::default().with_responses(results)
        });
    }
}

fn find<'a>(image: &'a Image, rights: &Rights, asked: &DeleteTopicState) -> Result<&'a Topic, Failure> {
    let may_delete = |name| rights.on_cluster_or_topic(image, Operation::Delete, name);
    let topic = match (&asked.name, asked.topic_id.is_nil()) {
        (Some(name), true) => may_delete(name).and_then(|()| topics::named(image, name))?,
        (None, false) => image.topic_with_uuid(asked.topic_id).ok_or(ErrorCode::UnknownTopicId)?,
        _ => return Err(Failure::new(ErrorCode::InvalidRequest, "Give either a topic's name or its id.")),
    };
    may_delete(&topic.name)?;
    topics::refuse_internal(topic)?;
    if !image.settings().may_delete_topics {
        return Err(Failure::new(
            ErrorCode::TopicDeletionDisabled,
            "The cluster's delete.topic.enable is false.",
        ));
    }
    Ok(topic)
}
