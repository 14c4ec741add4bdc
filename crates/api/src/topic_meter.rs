//! What each topic costs this broker. Counting is one look-up for each batch, and the sizes are added up only for one who asks.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, TopicId};
use shoal_metadata::Image;
use shoal_partitions::ReplicaHandle;
use shoal_status::{TopicLoad, TopicLoads, TopicTraffic};

#[derive(Default)]
pub(crate) struct TopicMeter(FxHashMap<TopicId, TopicTraffic>);

impl TopicMeter {
    pub fn of(&mut self, topic: TopicId, image: &Image) -> &mut TopicTraffic {
        // Deleted topics go whenever the table would otherwise grow.
        if self.0.len() == self.0.capacity() && !self.0.contains_key(&topic) {
            self.0.retain(|&id, _| image.topic(id).is_some());
            self.0.reserve(self.0.len());
        }
        self.0.entry(topic).or_default()
    }

    /// Of the topics of which this broker has a copy, or only of the one `named`.
    pub fn report(&self, me: BrokerId, replicas: &ReplicaHandle, named: Option<&str>) -> TopicLoads {
        let image = replicas.image();
        let only = named.map(|name| image.topic_named(name).map(|topic| topic.id));
        let mut loads = FxHashMap::<TopicId, TopicLoad>::default();
        for (id, bytes) in replicas.sizes().filter(|(id, _)| only.is_none_or(|only| only == Some(id.topic))) {
            let Some(partition) = image.partition(id) else { continue };
            let load = loads.entry(id.topic).or_default();
            load.copies += 1;
            load.stored_bytes += bytes;
            if partition.leader == Some(me) {
                load.leaders += 1;
                load.led_bytes += bytes;
            }
        }
        let mut loads = Vec::from_iter(loads);
        loads.sort_unstable_by_key(|(id, load)| (Reverse(load.stored_bytes), *id));
        let stored_bytes = loads.iter().map(|(_, load)| load.stored_bytes).sum();
        let left_out = loads.len().saturating_sub(TopicLoads::MOST);
        let named = loads.into_iter().take(TopicLoads::MOST).filter_map(|(id, load)| {
            let traffic = self.0.get(&id).copied().unwrap_or_default();
            Some(TopicLoad { name: image.topic(id)?.name.to_string(), traffic, ..load })
        });
        TopicLoads { largest: named.collect(), left_out, stored_bytes }
    }
}
