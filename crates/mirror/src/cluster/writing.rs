//! A cluster of Shoal as a sink. Each write names the offset at which the log must end, so none is stored twice.

use std::time::Duration;

use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{DeleteRecordsRequest, ProduceRequest};
use shoal_base::Offset;
use shoal_client::{Edge, check};
use shoal_metadata::{CutId, MIRROR_TAG, Mirror, Term, Warrant};

use super::{Answer, Asked, Cluster, by_topic};
use crate::ends::{Cursor, Digest, Key, Limits, Outcome, Piece, Sink, Source, Tail};

/// A broker stores one while the next is on its way, and serves its other clients between them.
const REQUEST_BYTES: usize = 1 << 20;
/// Each is a step for the controller.
const STARTS_A_REQUEST: usize = 1000;
/// The broker's answer to a write would be too late after this.
const TIMEOUT_MS: i32 = 10_000;

impl Sink for Cluster {
    async fn tails(&self, keys: &[Key]) -> Vec<Outcome<Tail>> {
        let located = self.locate(keys).await.into_iter();
        let mut tails = Vec::from_iter(located.map(|it| it.map(|it| Tail { bounds: it.bounds, last: None })));
        // A response may have room for only some of them, and a cold read may miss it.
        for _ in 0..keys.len() + 10 {
            let lacking = tails.iter().enumerate().filter_map(|(at, tail)| {
                let tail =
                    tail.as_ref().ok().filter(|it| it.last.is_none() && it.bounds.start < it.bounds.end)?;
                Some((at, Cursor::at(keys[at].clone(), tail.bounds.end - 1)))
            });
            let (places, cursors): (Vec<_>, Vec<_>) = lacking.unzip();
            if places.is_empty() {
                break;
            }
            let limits = Limits { bytes: 16 << 20, wait: Duration::from_millis(500), only_committed: false };
            for (at, fetched) in places.into_iter().zip(self.read(&cursors, limits).await) {
                tails[at] = tails[at].clone().and_then(|tail| {
                    Ok(Tail { last: fetched?.batches.headers().next().map(Digest::of), ..tail })
                });
            }
        }
        let is_whole = |tail: &Tail| tail.last.is_some() || tail.bounds.start == tail.bounds.end;
        let checked = |tail| {
            if is_whole(&tail) { Ok(tail) } else { Err("the copy's last batch cannot be read".into()) }
        };
        tails.into_iter().map(|tail| tail.and_then(checked)).collect()
    }

    async fn write(&self, pieces: &[Piece]) -> Vec<Outcome<()>> {
        let produce = async |leader, asked: Vec<Asked<'_, Piece>>| {
            let mut answers = Vec::new();
            let sending = self
                .client
                .pipeline(leader, &requests_for(self.term(), &asked), |_, response| {
                    for topic in response.responses {
                        answers.extend(topic.partition_responses.iter().map(|it| Answer {
                            name: topic.name.clone(),
                            id: topic.topic_id,
                            index: it.index,
                            outcome: check(it.error_code, it.error_message.as_deref()),
                        }));
                    }
                })
                .await;
            sending.map(|()| answers)
        };
        self.ask_leaders(pieces, |piece| &piece.key, produce).await
    }

    async fn has_open_transaction(&self, key: &Key, end: Offset) -> Outcome<bool> {
        let (last_stable, ..) = self.offsets(std::slice::from_ref(key), Edge::End, true).await.remove(0)?;
        Ok(last_stable < end)
    }

    /// Only of stages, and of copies that have had no cut.
    async fn raise_starts(&self, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        self.delete_records(Warrant { term: self.term(), cut: None }, starts).await
    }
}

impl Cluster {
    /// None may lie beyond its copy's end.
    pub(crate) async fn raise_starts_under(&self, cut: CutId, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        self.delete_records(cut.into(), starts).await
    }

    async fn delete_records(&self, warrant: Warrant, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        let delete = async |leader, asked: Vec<Asked<'_, (Key, Offset)>>| {
            let topics = by_topic(&asked).map(|asked| {
                let partitions = asked.iter().map(|it| {
                    DeleteRecordsPartition::default().with_partition_index(it.index).with_offset(it.item.1)
                });
                DeleteRecordsTopic::default()
                    .with_name(asked[0].name.clone())
                    .with_partitions(partitions.collect())
            });
            let request = DeleteRecordsRequest::default()
                .with_topics(topics.collect())
                .with_timeout_ms(TIMEOUT_MS)
                .with_unknown_tagged_field(MIRROR_TAG, warrant.to_bytes().into());
            let response = self.client.call_once(leader, &request).await?;
            let answers = response.topics.iter().flat_map(|topic| {
                topic
                    .partitions
                    .iter()
                    .map(|it| Answer::named(&topic.name, it.partition_index, it.error_code, ()))
            });
            Ok(answers.collect())
        };
        // An idle partition has no write to find out that its leader has moved.
        _ = self.refresh(starts.iter().map(|(key, _)| key)).await;
        let mut outcomes = Vec::new();
        for starts in starts.chunks(STARTS_A_REQUEST) {
            outcomes.extend(self.ask_leaders(starts, |(key, _)| key, delete).await);
        }
        outcomes
    }
}

/// If one part of a piece is refused, the log does not end where the later parts begin, and they are refused too.
fn requests_for(term: Term, asked: &[Asked<'_, Piece>]) -> Vec<ProduceRequest> {
    let (mut requests, mut bytes, mut count) = (Vec::<ProduceRequest>::new(), 0, 0);
    for Asked { item: Piece { from, batches, .. }, name, id, index, .. } in asked {
        let (mut from, mut rest) = (*from, batches.clone());
        while !rest.is_empty() {
            if requests.is_empty() || bytes >= REQUEST_BYTES || count == Mirror::MOST_BATCHES {
                requests.push(ProduceRequest::default().with_acks(-1).with_timeout_ms(TIMEOUT_MS));
                (bytes, count) = (0, 0);
            }
            let part = rest.take_while(|batch| {
                let fits = bytes < REQUEST_BYTES && count < Mirror::MOST_BATCHES;
                (bytes, count) = if fits { (bytes + batch.size(), count + 1) } else { (bytes, count) };
                fits
            });
            let data = PartitionProduceData::default()
                .with_index(*index)
                .with_records(Some(part.bytes().clone()))
                .with_unknown_tagged_field(MIRROR_TAG, Warrant::produce_tag(term, from).into());
            from = part.end().expect("a request has room for a batch");
            let topic = TopicProduceData::default().with_name(name.clone()).with_topic_id(*id);
            requests
                .last_mut()
                .expect("one was just begun")
                .topic_data
                .push(topic.with_partition_data(vec![data]));
        }
    }
    requests
}
