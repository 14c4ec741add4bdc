//! The documents behind the dashboard's pages for one topic, group or broker. Each is asked of the brokers as the visitor's own
//! user, and is bounded whatever the size of its subject.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use anyhow::{Context, Result, anyhow, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use serde_json::{Value, json};
use shoal_client::position::{Position, offsets_at};
use shoal_client::{BrokerId, Client, Counted, Edge, Scope, Target, check};
use shoal_metadata::ResourceKind;
use shoal_records::Record;
use shoal_status::{Question, TopicLoads};

use crate::door::Sees;
use tokio::task::JoinSet;

const ROWS: usize = 100;
const RECORDS: usize = 50;
const HEADERS: usize = 20;
const BYTES_SHOWN: usize = 2_000;

/// With its partitions from `first` on.
pub async fn topic(client: &Client, name: &str, first: usize) -> Result<Value> {
    let mut topic = find(client, name).await?;
    let count = topic.partitions.len();
    let holders = BTreeSet::from_iter(topic.partitions.iter().flat_map(|it| it.isr_nodes.iter().copied()));
    let mut calls = JoinSet::new();
    for broker in holders {
        let (client, question) = (client.clone(), Question::Topics { named: Some(name.to_owned()) });
        calls.spawn_local(async move {
            (broker.0, client.ask_once::<TopicLoads>(Target::Broker(broker), &question).await)
        });
    }
    topic.partitions = topic.partitions.into_iter().skip(first).take(ROWS).collect();
    let (starts, ends) = (edges(client, &topic, Edge::Start).await, edges(client, &topic, Edge::End).await);
    let ids = |brokers: &[BrokerId]| Vec::from_iter(brokers.iter().map(|id| id.0));
    let partitions = topic.partitions.iter().map(|it| {
        let at = it.partition_index;
        json!({
            "partition": at, "leader": (it.leader_id.0 >= 0).then_some(it.leader_id.0),
            "copies": ids(&it.replica_nodes), "in_sync": ids(&it.isr_nodes),
            "start": starts.get(&at).map(i64::to_string), "end": ends.get(&at).map(i64::to_string),
        })
    });
    let loads =
        calls.join_all().await.into_iter().map(|(id, it)| (id, it.ok().and_then(|mut it| it.largest.pop())));
    // A user may describe a topic, and yet not its configs.
    let configs = client.settings(Scope::Topic(name)).await.ok();
    Ok(json!({
        "partition_count": count, "partitions": Vec::from_iter(partitions),
        "by_broker": BTreeMap::from_iter(loads), "configs": configs,
    }))
}

/// Offsets are strings, since a browser's numbers have only 53 bits.
pub async fn records(client: &Client, name: &str, partition: i32, from: &str) -> Result<Value> {
    let from: Position =
        from.parse().map_err(|advice| anyhow!("{from:?} is no place in a partition: {advice}"))?;
    let mut topic = find(client, name).await?;
    let last = topic.partitions.len() - 1;
    topic.partitions.retain(|it| it.partition_index == partition);
    ensure!(!topic.partitions.is_empty(), "{name} has partitions 0 to {last}");
    let edge = async |edge| {
        edges(client, &topic, edge)
            .await
            .remove(&partition)
            .context("the partition has no leader that answers")
    };
    let (start, end) = (edge(Edge::Start).await?, edge(Edge::End).await?);
    let first = match from {
        Position::Start => start,
        Position::At(offset) => offset,
        Position::BeforeEnd(back) => {
            client.starts_of_last(name, [(partition, start..end)].into(), back, Counted::Readable).await?
                [&partition]
        }
        Position::Time(time) => offsets_at(client, &topic, time).await?.remove(&partition).unwrap_or(end),
    };
    let (mut shown, mut next) = (Vec::new(), None);
    let look = |record: Record<'_>| {
        if shown.len() == RECORDS {
            next = Some(record.offset.to_string());
            return ControlFlow::Break(());
        }
        shown.push(abridge(record));
        ControlFlow::Continue(())
    };
    let held_at = client.look_at(name, partition, first.max(start)..end, look).await?;
    Ok(json!({"start": start.to_string(), "end": end.to_string(), "records": shown, "next": next,
        "open_transaction_at": held_at.map(|it| it.to_string())}))
}

fn abridge(record: Record<'_>) -> Value {
    let headers = record.headers().take(HEADERS).map(|(key, value)| [excerpt(Some(key)), excerpt(value)]);
    json!({
        "offset": record.offset.to_string(), "unix_ms": record.timestamp,
        "key": excerpt(record.key), "value": excerpt(record.value),
        "headers": Vec::from_iter(headers), "more_headers": record.headers().skip(HEADERS).count(),
    })
}

/// Bytes that are not UTF-8 are shown with escapes.
fn excerpt(bytes: Option<&[u8]>) -> Value {
    let Some(bytes) = bytes else { return Value::Null };
    let (text, shown) = match str::from_utf8(bytes) {
        Ok(text) => {
            let shown = text.floor_char_boundary(BYTES_SHOWN);
            (text[..shown].to_owned(), shown)
        }
        Err(_) => {
            let shown = bytes.len().min(BYTES_SHOWN);
            (bytes[..shown].escape_ascii().to_string(), shown)
        }
    };
    json!({"text": text, "is_binary": str::from_utf8(bytes).is_err(), "more_bytes": bytes.len() - shown})
}

/// With the partitions in which it is furthest behind.
pub async fn group(client: &Client, name: &str, sees: Sees<'_>) -> Result<Value> {
    let mut groups = client.groups(Some(name)).await?;
    let is_sure = groups.unanswered.is_empty() && !groups.lacks_coordinator;
    let mut group = groups.found.pop().context(match is_sure {
        true => "there is no such group, or this user may not describe it",
        false => "its coordinator does not answer",
    })?;
    group.lag = group.lag_in(|topic| sees(ResourceKind::Topic, topic));
    group.positions.append(&mut group.uncommitted);
    group.positions.retain(|it| sees(ResourceKind::Topic, &it.topic));
    let (member_count, position_count) = (group.members.len(), group.positions.len());
    group.members.truncate(ROWS);
    group.positions.sort_by_key(|it| Reverse(it.lag.unwrap_or(i64::MAX)));
    group.positions.truncate(ROWS);
    Ok(json!({"group": group, "member_count": member_count, "position_count": position_count}))
}

pub async fn broker(client: &Client, id: i32, sees: Sees<'_>) -> Result<Value> {
    Ok(json!(topic_loads(client, BrokerId(id), sees).await?))
}

pub async fn topic_loads(
    client: &Client,
    broker: BrokerId,
    sees: Sees<'_>,
) -> shoal_client::Result<TopicLoads> {
    let mut loads: TopicLoads =
        client.ask_once(Target::Broker(broker), &Question::Topics { named: None }).await?;
    loads.largest.retain(|it| sees(ResourceKind::Topic, &it.name));
    Ok(loads)
}

async fn find(client: &Client, name: &str) -> Result<MetadataResponseTopic> {
    let mut topic =
        client.metadata(Some(&[name.to_owned()])).await?.topics.pop().context("the broker named no topic")?;
    match ResponseError::try_from_code(topic.error_code) {
        Some(ResponseError::TopicAuthorizationFailed) => {
            Err(anyhow!("this user may not describe the topic"))?
        }
        Some(ResponseError::UnknownTopicOrPartition | ResponseError::InvalidTopicException) => {
            Err(anyhow!("there is no such topic"))?
        }
        _ => check(topic.error_code, None)?,
    }
    topic.partitions.sort_by_key(|it| it.partition_index);
    Ok(topic)
}

async fn edges(client: &Client, topic: &MetadataResponseTopic, edge: Edge) -> BTreeMap<i32, i64> {
    client.offsets(std::slice::from_ref(topic), edge).await.into_values().next().unwrap_or_default()
}
