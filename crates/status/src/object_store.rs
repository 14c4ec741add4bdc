//! The object store of tiered topics: who cannot use it, and what it cannot give.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::Version;
use shoal_metadata::words::{self, count};
use shoal_metadata::{Image, StoreTrouble};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectStore {
    /// The key of the object by which brokers know it.
    pub marker: String,
    pub tiered_topics: usize,
    /// The live brokers that cannot use it, while any topic needs it.
    pub brokers_failing: Vec<i32>,
    /// Each with its partition and its offsets. Only those that a reader or the scrub has come to are known.
    pub bad_objects: Vec<String>,
}

impl ObjectStore {
    /// `None` until some broker has been given one.
    pub fn of(image: &Image) -> Option<Self> {
        let (marker, tiers) = (image.tiers.store?.marker(image.cluster), &image.tiers);
        let bad = tiers.bad_objects.iter().flat_map(|(&id, bad)| bad.iter().map(move |it| (id, it)));
        let mut store = Self {
            marker,
            tiered_topics: image.topics().filter(|it| it.config.tiering.is_enabled).count(),
            brokers_failing: Vec::new(),
            bad_objects: bad
                .filter(|(_, bad)| bad.set_aside_from().is_none())
                .map(|(id, bad)| format!("{bad} in {}", words::partitions(image, &[id])))
                .collect(),
        };
        if store.tiered_topics + tiers.deleted_topics.len() > 0 {
            store
                .brokers_failing
                .extend(tiers.troubles.keys().filter(|&&it| image.is_live(it)).map(|it| it.0));
        }
        Some(store)
    }

    pub(crate) fn headline(&self) -> Option<&'static str> {
        match (self.bad_objects.is_empty(), self.brokers_failing.is_empty()) {
            (false, _) => Some("Every partition takes writes, but the object store has lost old records."),
            (true, false) => Some("Every partition takes writes, but the object store fails."),
            (true, true) => None,
        }
    }

    pub(crate) fn list_findings(&self, image: &Image, mut found: impl FnMut(String, &str)) {
        if let Some(first) = self.bad_objects.first() {
            found(
                format!("the object store has {}: {first}", count(self.bad_objects.len(), "bad object")),
                "Readers stop there. Put the object back, and this ends by itself; or give the records up with DeleteRecords. The leader's log names the folder.",
            );
        }
        let mut by_advice = BTreeMap::<_, (&StoreTrouble, Vec<_>)>::new();
        for (&id, trouble) in image.tiers.troubles.iter().filter(|it| self.brokers_failing.contains(&it.0.0))
        {
            let trouble = trouble.as_meant();
            let advice = match trouble {
                StoreTrouble::NotConfigured => "Give every broker the same --object-store.".to_owned(),
                StoreTrouble::OtherStore => format!(
                    "Check --object-store, and that a folder is mounted and shared by all. If this is the right store, put any object at {}.",
                    self.marker
                ),
                StoreTrouble::NotOwned => format!(
                    "This cluster reads it, but {} nothing, which is right for a drill. If the other cluster will never run again, or this store is a copy of its store, put any object at {}/owner/{}.",
                    if image.version < Version::V11 { "deletes" } else { "uploads and deletes" },
                    image.cluster.0,
                    image.lineage().deed()
                ),
                StoreTrouble::Unshared => "Give every broker the same --object-store: some have a copy of the others'. Copy to it whatever only the other has. Until then no broker uploads or deletes, and the disks keep new records.".to_owned(),
                StoreTrouble::Doubted => format!(
                    "This ends by itself once {}/owner/pulse has been read for long enough, so see whether the store fails. Until then the disks keep new records.",
                    image.cluster.0
                ),
                StoreTrouble::Away(_) => {
                    "Writes go on. Old records cannot be read, and the disks keep new ones until it is back."
                        .to_owned()
                }
            };
            by_advice.entry(advice).or_insert((trouble, Vec::new())).1.push(id);
        }
        for (advice, (trouble, ids)) in by_advice {
            found(format!("for {}, {trouble}", words::brokers(&ids)), &advice);
        }
    }
}
