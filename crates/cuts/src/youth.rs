//! The proof that a topic is younger than every cut that lacks it.
//!
//! A list lacks a topic also if its user may not describe that. So it proves something only if the source's rights to the topic
//! were the same before it, after it, and once a later list has shown the topic.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::mark;
use uuid::Uuid;

/// One look at a source: first its topics were listed, and then its rights were read.
pub struct Sighting<R> {
    /// From before the list.
    pub unix_ms: i64,
    /// Also those that are not copied, such as promoted ones.
    pub topics: BTreeSet<Uuid>,
    /// `None` if they cannot be read, or if the source may have forgotten topics.
    pub rights: Option<R>,
}

/// The looks of one term.
pub struct Sightings<R> {
    last: Option<Sighting<R>>,
    /// Those from before the last list.
    earlier_rights: Option<R>,
}

impl<R> Default for Sightings<R> {
    fn default() -> Self {
        Self { last: None, earlier_rights: None }
    }
}

impl<R> Sightings<R> {
    /// Gives the topics that the source has made since the last look, each with a time at which it did not exist.
    ///
    /// A proof holds only for the copy that is made for this look. A later copy may follow cuts that have named its predecessor.
    pub fn handle(
        &mut self,
        now: Sighting<R>,
        are_alike: impl Fn(Uuid, &R, &R) -> bool,
    ) -> BTreeMap<Uuid, i64> {
        let mut young = BTreeMap::new();
        if let Some(last) = self.last.take() {
            for &topic in now.topics.difference(&last.topics) {
                let was_visible = match (&self.earlier_rights, &last.rights, &now.rights) {
                    (Some(a), Some(b), Some(c)) => are_alike(topic, a, b) && are_alike(topic, b, c),
                    _ => false,
                };
                mark!("cuts: a topic may have been hidden", if !was_visible);
                young.extend(was_visible.then_some((topic, last.unix_ms)));
            }
            self.earlier_rights = last.rights;
        }
        self.last = Some(now);
        young
    }
}
