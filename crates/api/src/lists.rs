//! A stock client adds up the brokers' lists of groups or transactions, and cannot tell if a shard is in none of them. So a
//! broker refuses its own while the sum may have a gap. Shoal's own tools [can tell](UNLISTED_TAG), and are always answered.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Moment};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Image, Topic};
use shoal_status::UNLISTED_TAG;

use crate::handler::Call;

/// A client asks all brokers at once, and asks one that is loading or away again within a second.
const GATHERED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Lists {
    by_topic: BTreeMap<&'static str, Share>,
}

#[derive(Clone, Copy)]
struct Share {
    /// A bit for each shard that this broker leads.
    led: u64,
    /// When it last lost one. Its new leader may have answered before that.
    shrank: Option<Moment>,
}

impl Lists {
    pub fn handle_image(&mut self, now: Moment, me: BrokerId, image: &Image) {
        for name in [Topic::OF_GROUPS, Topic::OF_TRANSACTIONS] {
            let shards = || image.topic_named(name).into_iter().flat_map(Topic::partitions);
            let led = shards().filter(|(_, it)| it.leader == Some(me)).map(|(id, _)| 1 << id.index).sum();
            // An earlier run may have led any.
            let first = Share { led: shards().map(|(id, _)| 1 << id.index).sum(), shrank: None };
            let share = self.by_topic.entry(name).or_insert(first);
            *share = Share { led, shrank: (share.led & !led != 0).then_some(now).or(share.shrank) };
        }
    }

    /// On an error that it retries, Java would ask only this broker again, and keep the others' answers.
    pub fn check(&self, call: &Call<'_>, topic: &str, tags: &BTreeMap<i32, Bytes>) -> Result<(), ErrorCode> {
        let shrank = self.by_topic.get(topic).and_then(|share| share.shrank);
        let mut shards = call.replicas.image().topic_named(topic).into_iter().flat_map(Topic::partitions);
        let may_have_gap = shrank.is_some_and(|at| call.now.at - at < GATHERED_WITHIN)
            || shards.any(|(_, shard)| shard.leader.is_none());
        if may_have_gap && !tags.contains_key(&UNLISTED_TAG) {
            Err(ErrorCode::NotCoordinator)
        } else {
            Ok(())
        }
    }
}
