//! CreateTopics.

use std::collections::{BTreeMap, BTreeSet};

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::create_topics_request::CreatableTopic;
use shoal_kafka_codec::messages::create_topics_response::{CreatableTopicConfigs, CreatableTopicResult};
use shoal_kafka_codec::messages::{CreateTopicsRequest, CreateTopicsResponse};
use shoal_metadata::{Admin, Image, NewPartitions, Operation, tidy_config_name, tidy_config_value};

use super::{named_twice, rehearsed_if, repeated};
use crate::admin::ReadIndexNeed;
use crate::configs::Resource;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::{Api, topics};

/// In place of a number of partitions or copies.
const DEFAULT: i32 = -1;

impl Handler for CreateTopicsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(mut self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let repeated = repeated(self.topics.iter().map(|topic| topic.name.clone()));
        let mut seen = BTreeSet::new();
        self.topics.retain(|topic| seen.insert(topic.name.clone()));
        let rights = call.to.rights.clone();
        let steps = self.topics.iter().map(|topic| {
            if repeated.contains(&topic.name) {
                return Err(named_twice());
            }
            rights.to_create(call.replicas.image(), &topic.name)?;
            Ok(rehearsed_if(self.validate_only, creation(topic)?))
        });
        let steps = steps.collect();
        api.forwarded_requests.run(call.now, call.to, steps, move |image, mut outcomes| {
            let results = self.topics.iter().map(|asked| result(image, &rights, asked, outcomes.take()));
            CreateTopicsResponse::default().with_topics(results.collect())
        });
    }
}

fn creation(topic: &CreatableTopic) -> Result<Admin, Failure> {
    if topics::is_internal(&topic.name) {
        return Err(Failure::new(ErrorCode::InvalidRequest, "The brokers create this topic themselves."));
    }
    let mut config = BTreeMap::new();
    for entry in &topic.configs {
        let missing = || Failure::new(ErrorCode::InvalidConfig, format!("{} needs a value.", entry.name));
        config.insert(
            tidy_config_name(&entry.name),
            tidy_config_value(entry.value.as_ref().ok_or_else(missing)?),
        );
    }
    Ok(Admin::CreateTopic { name: topic.name.to_string(), partitions: partitions(topic)?, config })
}

fn partitions(topic: &CreatableTopic) -> Result<NewPartitions, Failure> {
    let (count, copies) = (topic.num_partitions, i32::from(topic.replication_factor));
    if topic.assignments.is_empty() {
        let positive = |number, code, message| match number {
            DEFAULT => Ok(None),
            1.. => Ok(Some(number)),
            _ => Err(Failure::new(code, message)),
        };
        let count = positive(count, ErrorCode::InvalidPartitions, "A topic needs at least one partition.")?;
        let copies =
            positive(copies, ErrorCode::InvalidReplicationFactor, "A topic needs at least one copy.")?;
        return Ok(NewPartitions::Placed {
            count: count.map(|n| n as u32),
            copies: copies.map(|n| n as u16),
        });
    }
    if (count, copies) != (DEFAULT, DEFAULT) {
        return Err(Failure::new(
            ErrorCode::InvalidRequest,
            "Give either an assignment or numbers, not both.",
        ));
    }
    let mut assignments = Vec::from_iter(&topic.assignments);
    assignments.sort_by_key(|assignment| assignment.partition_index);
    if !(0..).zip(&assignments).all(|(index, assignment)| assignment.partition_index == index) {
        return Err(Failure::new(
            ErrorCode::InvalidReplicaAssignment,
            "Number the partitions from 0, without gaps.",
        ));
    }
    Ok(NewPartitions::Assigned(assignments.iter().map(|each| topics::from_wire(&each.broker_ids)).collect()))
}

fn result(
    image: &Image,
    rights: &Rights,
    asked: &CreatableTopic,
    outcome: Result<(), Failure>,
) -> CreatableTopicResult {
    let result = CreatableTopicResult::default()
        .with_name(asked.name.clone())
        .with_error_code(outcome.code())
        .with_error_message(outcome.message());
    if outcome.is_err() {
        return result;
    }
    // A rehearsal leaves no topic to describe.
    let Some(topic) = image.topic_named(&asked.name) else {
        return result
            .with_num_partitions(asked.num_partitions)
            .with_replication_factor(asked.replication_factor);
    };
    let configs = Resource::Topic(topic).configs(image).into_iter().map(|config| {
        CreatableTopicConfigs::default()
            .with_name(config.name.into())
            .with_value(Some(config.value.into()))
            .with_config_source(config.source as i8)
    });
    if let Err(error) = rights.on_topic(image, Operation::DescribeConfigs, &topic.name) {
        return result.with_topic_id(topic.uuid).with_topic_config_error_code(error.code());
    }
    result
        .with_configs(Some(configs.collect()))
        .with_topic_id(topic.uuid)
        .with_num_partitions(topic.partitions.len() as i32)
        .with_replication_factor(topic.partitions.front().map_or(0, |first| first.replicas.len() as i16))
}
