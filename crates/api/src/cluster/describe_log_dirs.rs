//! DescribeLogDirs: how large this broker's copies are. A broker has one data folder.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::PartitionId;
use shoal_kafka_codec::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use shoal_kafka_codec::messages::{DescribeLogDirsRequest, DescribeLogDirsResponse};

use crate::handler::{Call, Handler};
use crate::{Api, topics};

/// Clients have no use for the real path.
const FOLDER: &str = "/data";

impl Handler for DescribeLogDirsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let image = call.replicas.image();
        let asked: Option<BTreeSet<PartitionId>> = self.topics.map(|asked| {
            topics::find_all(image, asked.iter().map(|topic| (&topic.topic, &topic.partitions)))
        });
        let logs =
            call.replicas.sizes().filter(|(id, _)| asked.as_ref().is_none_or(|asked| asked.contains(id)));
        let sizes = Vec::from_iter(logs.collect::<BTreeMap<_, _>>());
        let topics = sizes.chunk_by(|(a, _), (b, _)| a.topic == b.topic).filter_map(|sizes| {
            let partitions = sizes.iter().map(|&(id, bytes)| {
                DescribeLogDirsPartition::default()
                    .with_partition_index(id.index as i32)
                    .with_partition_size(bytes as i64)
            });
            let name = topics::name_of(image.topic(sizes[0].0.topic)?);
            Some(DescribeLogDirsTopic::default().with_name(name).with_partitions(partitions.collect()))
        });
        let (used, usable) =
            (call.replicas.sizes().map(|(_, bytes)| bytes).sum::<u64>(), call.replicas.usable_bytes());
        let folder = DescribeLogDirsResult::default()
            .with_log_dir(FOLDER.into())
            .with_topics(topics.collect())
            .with_usable_bytes(usable as i64)
            .with_total_bytes((used + usable) as i64);
        api.connections.respond(call.to, &DescribeLogDirsResponse::default().with_results(vec![folder]));
    }
}
