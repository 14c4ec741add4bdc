//! The image as it will be if the records decided so far commit.

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Moment, Now, PartitionId};
use shoal_metadata::{Delta, Event, Image, Partition, Record};

use crate::history::History;

pub struct Draft<'a> {
    now: Now,
    image: Image,
    records: Vec<Record>,
    /// Required by [`Image::apply`], and never read.
    delta: Delta,
    /// Leaderships that this draft has given to each broker.
    gained: FxHashMap<BrokerId, u32>,
    pub history: &'a mut History,
}

/// What happened to a partition's leadership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lead {
    Kept,
    Moved,
    Lost,
}

impl<'a> Draft<'a> {
    pub fn new(now: Now, image: &Image, history: &'a mut History) -> Self {
        let (records, delta, gained) = Default::default();
        Self { now, image: image.clone(), records, delta, gained, history }
    }

    pub fn now(&self) -> Moment {
        self.now.at
    }

    pub fn image(&self) -> &Image {
        &self.image
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn gained(&self, broker: BrokerId) -> u32 {
        self.gained.get(&broker).copied().unwrap_or(0)
    }

    pub fn push(&mut self, record: Record) {
        self.history.observe(self.now.at, &self.image, &record);
        self.image.apply(record.clone(), &mut self.delta);
        self.records.push(record);
    }

    /// The one way to change a partition, so every change raises its version and every new leader its epoch.
    pub fn change(&mut self, id: PartitionId, before: &Partition, mut after: Partition) -> Lead {
        after.version = before.version.wrapping_add(1);
        let lead = match after.leader {
            leader if leader == before.leader => Lead::Kept,
            Some(leader) => {
                *self.gained.entry(leader).or_default() += 1;
                Lead::Moved
            }
            None => Lead::Lost,
        };
        // A replica that was removed and is added again must not be vouched for on its old progress.
        if lead != Lead::Kept || before.brokers().any(|broker| after.replica(broker).is_none()) {
            after.epoch = before.epoch.next();
        }
        self.push(Record::PartitionChanged(id, after));
        lead
    }

    pub fn note(&mut self, text: String) {
        self.push(Record::Noted(Event { unix_ms: self.now.unix_ms, text }));
    }

    /// Runs `decide` on a copy that is then thrown away.
    pub fn rehearse<T>(&self, decide: impl FnOnce(&mut Draft) -> T) -> T {
        decide(&mut Draft::new(self.now, &self.image, &mut self.history.clone()))
    }

    pub fn into_records(self) -> Vec<Record> {
        self.records
    }
}
