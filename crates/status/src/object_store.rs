//! The object store of tiered topics: who cannot use it, what it cannot give, and whose its objects are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::Version;
use shoal_metadata::words::{self, count};
use shoal_metadata::{Image, Relation, StoreTrouble, TimelineId};

use crate::Question;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectStore {
    /// The key of the object by which brokers know it.
    pub marker: String,
    pub tiered_topics: usize,
    /// The live brokers that cannot use it, while any topic needs it.
    pub brokers_failing: Vec<i32>,
    /// Each with its partition and its offsets. Only those that a reader or the scrub has come to are known.
    pub bad_objects: Vec<String>,
    /// The URL and the endpoint on record, from cluster version 12.
    #[serde(default)]
    pub location: Option<String>,
    /// Where some live broker has its store, if that is not on record.
    #[serde(default)]
    pub other_location: Option<String>,
    /// Oldest first.
    #[serde(default)]
    pub timelines: Vec<TimelineStatus>,
    /// Whether the store has been searched for timelines since the current one began.
    #[serde(default)]
    pub is_open: bool,
    #[serde(default)]
    pub is_being_claimed: bool,
    #[serde(default)]
    pub claim_failure: Option<String>,
    /// Whether it has objects that a log lacks, and that have yet to be set aside.
    #[serde(default)]
    pub awaits_set_aside: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimelineStatus {
    /// As in the keys of its objects. Those from before cluster version 12 have none, and count as all zeros.
    pub id: String,
    pub relation: Relation,
    pub began_unix_ms: Option<i64>,
    /// Whether the cluster may delete its objects.
    pub is_owned: bool,
    /// Whether some of those hold deleted records, and wait for a claim.
    pub has_due_objects: bool,
}

impl TimelineStatus {
    pub fn is_legacy(&self) -> bool {
        self.id == TimelineId::LEGACY.to_string()
    }

    pub fn is_unclaimed(&self) -> bool {
        !self.is_owned && self.relation != Relation::Clone
    }
}

impl ObjectStore {
    /// `None` until some broker has been given one.
    pub fn of(image: &Image) -> Option<Self> {
        let (marker, tiers) = (image.tiers.store?.marker(image.cluster), &image.tiers);
        let bad = tiers.bad_objects.iter().flat_map(|(&id, bad)| bad.iter().map(move |it| (id, it)));
        let timelines = tiers.ownership.timelines.iter().map(|(id, it)| TimelineStatus {
            id: id.to_string(),
            relation: it.relation,
            began_unix_ms: it.began_unix_ms,
            is_owned: it.is_owned,
            has_due_objects: it.has_due_objects,
        });
        let other_location = tiers.troubles.iter().find_map(|(&id, trouble)| match trouble {
            StoreTrouble::Elsewhere(location) if image.is_live(id) => Some(location.clone()),
            _ => None,
        });
        let mut store = Self {
            location: tiers.ownership.location.clone(),
            other_location: other_location.filter(|it| Some(it) != tiers.ownership.location.as_ref()),
            timelines: timelines.collect(),
            is_open: tiers.ownership.is_open,
            is_being_claimed: tiers.ownership.claim.is_some(),
            claim_failure: tiers.ownership.claim_failure.clone(),
            awaits_set_aside: tiers.awaiting_set_aside().next().is_some(),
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
        store.timelines.sort_by_key(|it| it.began_unix_ms);
        Some(store)
    }

    pub fn current_timeline(&self) -> Option<&TimelineStatus> {
        self.timelines.iter().find(|it| it.relation == Relation::Current)
    }

    /// Whether a claim would change anything.
    pub fn needs_claim(&self) -> bool {
        self.other_location.is_some() || self.timelines.iter().any(TimelineStatus::is_unclaimed)
    }

    /// The claim of the store that the brokers have. `None` before cluster version 12, or until its timelines are known.
    pub fn claim(&self) -> Option<Question> {
        let location = self.other_location.clone().or(self.location.clone().filter(|_| self.is_open))?;
        Some(Question::ClaimStore { timeline: self.current_timeline()?.id.clone(), location })
    }

    fn has_due_objects(&self) -> bool {
        self.timelines.iter().any(|it| it.has_due_objects)
    }

    pub(crate) fn headline(&self) -> Option<&'static str> {
        match (self.bad_objects.is_empty(), self.brokers_failing.is_empty()) {
            (false, _) => Some("Every partition takes writes, but the object store has lost old records."),
            (true, false) => Some("Every partition takes writes, but the object store fails."),
            (true, true) => self
                .has_due_objects()
                .then_some("Every partition takes writes, but deleted records stay in the object store."),
        }
    }

    pub(crate) fn list_findings(&self, image: &Image, mut found: impl FnMut(String, &str)) {
        if let Some(first) = self.bad_objects.first() {
            found(
                format!("the object store has {}: {first}", count(self.bad_objects.len(), "bad object")),
                "Readers stop there. Put the object back, and this ends by itself; or give the records up with DeleteRecords. The leader's log names the folder.",
            );
        }
        if image.version < Version::V12 && self.tiered_topics + image.tiers.deleted_topics.len() > 0 {
            found(
                "upgraded brokers delete nothing in the object store before cluster version 12".to_owned(),
                "Once all are upgraded, run `shoal raise-version 12`, and then `shoal store claim`.",
            );
        }
        if self.has_due_objects() {
            found(
                "objects with deleted records stay, since they are from before a blackout, a recovery or an upgrade".to_owned(),
                "If no other copy of this cluster needs this store, run `shoal store claim`. In a drill, do nothing.",
            );
        }
        let mut by_advice = BTreeMap::<_, (&StoreTrouble, Vec<_>)>::new();
        for (&id, trouble) in image.tiers.troubles.iter().filter(|it| self.brokers_failing.contains(&it.0.0))
        {
            let advice = match trouble {
                StoreTrouble::NotConfigured => "Give every broker the same --object-store.".to_owned(),
                StoreTrouble::OtherStore => format!(
                    "Check --object-store, and that a folder is mounted and shared by all. If this is the right store, put any object at {}.",
                    self.marker
                ),
                StoreTrouble::NotOwned | StoreTrouble::Doubted => "They only read it, and the disks keep new records. Uploads go on once all brokers are upgraded, and you have run `shoal raise-version 12`.".to_owned(),
                StoreTrouble::Elsewhere(_) => format!(
                    "They only read it, and the disks keep new records. The store on record is {}. If it has moved, give every broker the new one, and run `shoal store claim`.",
                    self.location.as_deref().unwrap_or_default()
                ),
                StoreTrouble::Unshared => "Give every broker the same --object-store: some have a copy of the others'. Copy to it whatever only the other has. Until then no broker uploads or deletes, and the disks keep new records.".to_owned(),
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
