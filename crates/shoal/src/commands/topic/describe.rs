//! Topics as Kafka's own requests show them, so that a user sees those that it may.

use anyhow::Result;
use console::style;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use serde::Serialize;
use shoal_client::{BrokerId, Client, Edge, Offsets};
use shoal_metadata::words::number;

use crate::connect::find_topic;
use crate::print::{self, Format, Table};

#[derive(Serialize)]
struct Summary {
    name: String,
    partitions: usize,
    copies: usize,
    offline: usize,
    out_of_sync: usize,
}

#[derive(Serialize)]
struct Partition {
    partition: i32,
    leader: Option<i32>,
    epoch: i32,
    copies: Vec<i32>,
    in_sync: Vec<i32>,
    start: Option<i64>,
    end: Option<i64>,
}

pub async fn all(client: &Client, format: Format) -> Result<()> {
    let mut topics: Vec<_> = client.metadata(None).await?.topics.iter().map(summarise).collect();
    topics.sort_by(|a, b| a.name.cmp(&b.name));
    format.show(&topics, |topics| {
        let mut table = Table::new(&["topic", ">partitions", ">copies", "state"]);
        for topic in topics {
            let state = match (topic.offline, topic.out_of_sync) {
                (0, 0) => style("in sync".to_owned()).green(),
                (0, n) => style(format!("{} short of a copy", number(n))).yellow(),
                (n, _) => style(format!("{} offline", number(n))).red(),
            };
            table.styled_row(&[&topic.name, &number(topic.partitions), &topic.copies, &state]);
        }
        table.or("There are no topics. Make one with `shoal topic create NAME`.")
    })
}

fn summarise(topic: &MetadataResponseTopic) -> Summary {
    let partitions = || topic.partitions.iter();
    Summary {
        name: topic.name.as_ref().map(|name| name.to_string()).unwrap_or_default(),
        partitions: topic.partitions.len(),
        // A partition that is being moved has more for a while.
        copies: partitions().map(|it| it.replica_nodes.len()).min().unwrap_or(0),
        offline: partitions().filter(|it| it.leader_id.0 < 0).count(),
        out_of_sync: partitions()
            .filter(|it| it.isr_nodes.len() < it.replica_nodes.len() || !it.offline_replicas.is_empty())
            .count(),
    }
}

pub async fn one(client: &Client, format: Format, name: &str) -> Result<()> {
    let topics = [find_topic(client, name).await?];
    let (starts, ends) =
        (client.offsets(&topics, Edge::Start).await, client.offsets(&topics, Edge::End).await);
    let ids = |brokers: &[BrokerId]| brokers.iter().map(|id| id.0).collect();
    let partitions = topics[0].partitions.iter().map(|partition| {
        let offset = |among: &Offsets| among.get(name)?.get(&partition.partition_index).copied();
        Partition {
            partition: partition.partition_index,
            leader: Some(partition.leader_id.0).filter(|&id| id >= 0),
            epoch: partition.leader_epoch,
            copies: ids(&partition.replica_nodes),
            in_sync: ids(&partition.isr_nodes),
            start: offset(&starts),
            end: offset(&ends),
        }
    });
    format.show(&partitions.collect::<Vec<_>>(), |partitions| {
        let mut table =
            Table::new(&[">partition", ">leader", ">epoch", "copies", "in sync", ">start", ">end"]);
        for it in partitions {
            let (leader, start, end) = (print::list(it.leader), print::list(it.start), print::list(it.end));
            let (copies, in_sync) = (print::list(&it.copies), print::list(&it.in_sync));
            table.row(&[&it.partition, &leader, &it.epoch, &copies, &in_sync, &start, &end]);
        }
        table
    })
}
