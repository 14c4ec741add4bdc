//! CreatePartitions: more partitions for a topic.

use shoal_kafka_codec::messages::create_partitions_response::CreatePartitionsTopicResult;
use shoal_kafka_codec::messages::{CreatePartitionsRequest, CreatePartitionsResponse};
use shoal_metadata::{Admin, Operation};

use super::{named_twice, rehearsed_if, repeated};
use crate::admin::ReadIndexNeed;
use crate::failure::Outcome;
use crate::handler::{Call, Handler};
use crate::{Api, topics};

impl Handler for CreatePartitionsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let repeated = repeated(self.topics.iter().map(|topic| &topic.name));
        let steps = self.topics.iter().map(|asked| {
            if repeated.contains(&asked.name) {
                return Err(named_twice());
            }
            let topic = call.to.rights.topic(call.replicas.image(), Operation::Alter, &asked.name)?;
            topics::refuse_internal(topic)?;
            let assignments = asked.assignments.as_ref().filter(|assignments| !assignments.is_empty());
            let assigned =
                assignments.map(|all| all.iter().map(|each| topics::from_wire(&each.broker_ids)).collect());
            let admin = Admin::AddPartitions { topic: topic.id, total: asked.count.max(0) as u32, assigned };
            Ok(rehearsed_if(self.validate_only, admin))
        });
        let steps = steps.collect();
        api.forwarded_requests.run(call.now, call.to, steps, move |_, mut outcomes| {
            let results = self.topics.into_iter().map(|asked| {
                let outcome = outcomes.take();
                CreatePartitionsTopicResult::default()
                    .with_name(asked.name)
                    .with_error_code(outcome.code())
                    .with_error_message(outcome.message())
            });
            CreatePartitionsResponse::default().with_results(results.collect())
        });
    }
}
