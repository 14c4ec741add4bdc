//! DeleteRecords. The leader checks the offset, and the new start goes into the metadata log, so deleted
//! records do not return with a new leader or an old disk.
//!
//! A deposed leader would go by an end that the partition has left behind. The [gate](super::gate) keeps it from that.

use shoal_base::Offset;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::delete_records_request::DeleteRecordsPartition;
use shoal_kafka_codec::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use shoal_kafka_codec::messages::{DeleteRecordsRequest, DeleteRecordsResponse};
use shoal_metadata::{Admin, Image, Operation};
use shoal_partitions::{Deletion, ReplicaHandle};

use crate::admin::ReadIndexNeed;
use crate::copying::Copier;
use crate::failure::{Failure, Outcome};
use crate::gateway::Job;
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::{Api, topics};

const HIGH_WATERMARK: Offset = -1;

impl Handler for DeleteRecordsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let asked = self
            .topics
            .iter()
            .flat_map(|topic| topic.partitions.iter().map(|it| (&**topic.name, it.partition_index)));
        if api.connections.profile(call.to.connection).may_delete_records_at_a_gateway(call.to.header.version)
            && api.passes_on(&call.to, asked, call.replicas)
        {
            let job = Job::of_deletion(call.now.at, call.to, *self, call.replicas.image());
            return api.pass_on(call.now, job, call.replicas);
        }
        let (mut steps, mut results) = (Vec::new(), Vec::new());
        let copier = Copier::read(call.replicas.image(), &call.to.rights, &self.unknown_tagged_fields);
        for topic in self.topics {
            let partitions = topic.partitions.iter().map(|asked| {
                let planned = copier.clone().and_then(|copier| {
                    let is_copied = copier != Copier::Nobody;
                    let (admin, start) = plan(call.replicas, &call.to.rights, &topic.name, asked, is_copied)?;
                    let Copier::Under(warrant) = copier else { return Ok((admin, start)) };
                    Ok((Admin::Warranted(warrant, Box::new(admin)), start))
                });
                let start = planned.as_ref().map_or(-1, |&(_, start)| start);
                steps.push(planned.map(|(admin, _)| admin));
                DeleteRecordsPartitionResult::default()
                    .with_partition_index(asked.partition_index)
                    .with_low_watermark(start)
            });
            results.push(
                DeleteRecordsTopicResult::default()
                    .with_partitions(partitions.collect())
                    .with_name(topic.name),
            );
        }
        let epoch_of = |image: &Image, id| image.partition(id).map(|partition| partition.epoch);
        let led = Vec::from_iter(steps.iter().map(|step| match step.as_ref().map(Admin::bare) {
            Ok(Admin::DeleteRecords { partition, .. }) => {
                Some((*partition, epoch_of(call.replicas.image(), *partition)))
            }
            _ => None,
        }));
        // Until then a deposed leader may serve what we would say is gone.
        let leases = led.iter().flatten().map(|&(id, _)| call.replicas.predecessors_serve_until(id));
        let (connection, held_until) =
            (call.to.connection, leases.max().filter(|&until| call.now.at < until));
        api.forwarded_requests.run(call.now, call.to, steps, move |image, mut outcomes| {
            for (result, led) in results.iter_mut().flat_map(|topic| &mut topic.partitions).zip(led) {
                // A successor that was elected before the deletion may not have heard of it yet.
                let is_deposed = led.is_some_and(|(id, epoch)| epoch_of(image, id) != epoch);
                result.error_code = match outcomes.take() {
                    Ok(()) if is_deposed => ErrorCode::NotLeaderOrFollower.code(),
                    // On this clients send a fenced request again.
                    Err(Failure { code: ErrorCode::NotController, .. }) => {
                        ErrorCode::NotLeaderOrFollower.code()
                    }
                    outcome => outcome.code(),
                };
                if result.error_code != 0 {
                    result.low_watermark = -1;
                }
            }
            DeleteRecordsResponse::default().with_topics(results)
        });
        held_until.into_iter().for_each(|until| api.forwarded_requests.hold(connection, until));
    }
}

/// What to ask of the controller, and where the log will then start.
fn plan(
    replicas: &ReplicaHandle,
    rights: &Rights,
    topic: &str,
    asked: &DeleteRecordsPartition,
    is_copied: bool,
) -> Result<(Admin, Offset), Failure> {
    let topic = rights.topic(replicas.image(), Operation::Delete, topic)?;
    topics::refuse_internal(topic)?;
    if is_copied && !topic.is_mirrored() || !is_copied && topic.is_stage() {
        return Err(ErrorCode::PolicyViolation.into());
    }
    let partition = topics::partition_of(topic, asked.partition_index)?;
    let leading = replicas.leading(partition)?;
    // A compacted topic may begin anywhere, and so must its copy.
    if topic.config.retention.compact && !topic.config.retention.delete && !topic.is_mirrored() {
        return Err(ErrorCode::PolicyViolation.into());
    }
    let before = match asked.offset {
        offset if (0..=leading.high_watermark).contains(&offset) => offset,
        _ if !leading.is_settled => return Err(ErrorCode::LeaderNotAvailable.into()),
        HIGH_WATERMARK => leading.high_watermark,
        _ => return Err(ErrorCode::OffsetOutOfRange.into()),
    };
    let Deletion { floor, earlier, start } = replicas.plan_deletion(partition, before)?;
    Ok((Admin::DeleteRecords { partition, floor, earlier }, start))
}
