//! An object goes only with its records, and what a replica has trimmed is in the store.

use shoal_base::Offset;
use uuid::Uuid;

use crate::TopicPartition;
use crate::world::World;

/// What a key says of its object.
pub struct Key {
    pub topic: Uuid,
    pub index: i32,
    pub base: Offset,
    pub end: Offset,
}

impl Key {
    /// `None` for a marker.
    pub fn parse(key: &str) -> Option<Self> {
        let [_, topic, index, name] = Vec::from_iter(key.split('/'))[..] else { return None };
        let (end, base) = name.split_once('.')?.0.split_once('-')?;
        Some(Self { topic: topic.parse().ok()?, index: index.parse().ok()?, base: base.parse().ok()?, end: end.parse().ok()? })
    }
}

impl World {
    pub fn check_deleted_object(&mut self, key: &str) {
        let key = Key::parse(key).expect("no marker is deleted");
        if let Some(topic) = self.checks.order.newest.topic_with_uuid(key.topic) {
            let partition = TopicPartition { topic: topic.name.as_str().into(), index: key.index };
            self.checks.ledger.clocks.unix_ms = self.unix_ms();
            self.checks.ledger.check_start(&partition, key.end);
        }
    }
}
