//! A topic's `compression.type`. A batch of another codec is recompressed as it is appended. Where that would keep the data
//! thread for long, the scheduler has another thread do it first, and the append finds nothing left to do.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_base::{NewBatch, Threshold, TopicId, mark, threshold};
use shoal_metadata::{Delta, Image, Operation, Topic, TopicConfig};
use shoal_records::{Codec, Compression, recompress};

use crate::{Api, ConnectionId, Request};

/// For one request, by [`Compression::time_for`]. The few other threads take a request each in a turn, which is too few for small ones.
const LONGEST_ON_THE_DATA_THREAD: Threshold<Duration> =
    threshold!("api: recompressing on the data thread", Duration::from_micros(250), Duration::from_micros(1));

/// The topics that have a codec. While there is none, a write is not even looked at.
#[derive(Default)]
pub(crate) struct Recompressing(BTreeSet<TopicId>);

impl Recompressing {
    pub fn handle_image(&mut self, image: &Image, delta: &Delta) {
        let has_codec = |topic: &&Topic| topic.config.compression().is_some();
        if delta.everything {
            self.0 = image.topics().filter(has_codec).map(|topic| topic.id).collect();
        }
        for id in &delta.topics {
            self.0.remove(id);
            self.0.extend(image.topic(*id).filter(has_codec).map(|topic| topic.id));
        }
    }
}

/// What one batch is to become.
#[derive(Clone, Copy)]
pub(super) struct Target {
    compression: Compression,
    most_bytes: usize,
}

impl Target {
    /// `None` if the batch stays as it is. As in Kafka, one that has the right codec does, whatever its level.
    pub fn of(batch: &NewBatch, config: &TopicConfig) -> Option<Self> {
        let (compression, most_bytes) = (config.compression()?, config.max_batch_bytes);
        let is_due = Codec::of(batch.header()) != Ok(compression.codec) && batch.len() <= most_bytes;
        is_due.then_some(Self { compression, most_bytes })
    }

    /// `None` if it outgrows its topic's limit.
    pub fn reach(self, batch: &NewBatch) -> Option<NewBatch> {
        let batch = recompress(batch, self.compression).expect("it has been validated");
        (batch.len() <= self.most_bytes).then_some(batch)
    }
}

/// Work on a write that is too slow for the data thread: what its batches are to become, by their places.
pub struct Recompression(Vec<(usize, Target)>);

impl Recompression {
    /// For any thread. It takes the request that it was planned for.
    pub fn run(self, mut request: Request) -> Request {
        let write = request.handler.as_produce().expect("only a write is recompressed");
        let growth = self.0.into_iter().map(|(place, target)| write.recompress(place, target)).sum();
        request.grow(growth);
        request
    }
}

impl Api {
    /// What another thread should do to this request before it goes in.
    pub fn recompression(
        &self,
        connection: ConnectionId,
        request: &mut Request,
        image: &Image,
    ) -> Option<Recompression> {
        if self.recompressing.0.is_empty() {
            return None;
        }
        let (write, rights) = (request.handler.as_produce()?, self.connections.rights(connection)?);
        let (mut targets, mut time) = (Vec::new(), Duration::ZERO);
        for (place, key, checked) in write.batches() {
            if let Ok(topic) = key.find(image)
                && let Some(target) = Target::of(&checked.batch, &topic.config)
                && rights.on_topic(image, Operation::Write, &topic.name).is_ok()
            {
                time += target.compression.time_for(checked.plain_bytes as usize);
                targets.push((place, target));
            }
        }
        // What was slow to decompress once will be so again, however little came out.
        let is_slow = time > LONGEST_ON_THE_DATA_THREAD.get() || request.was_costly && !targets.is_empty();
        mark!("api: a write is recompressed by another thread", if is_slow);
        is_slow.then_some(Recompression(targets))
    }
}
