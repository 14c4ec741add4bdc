//! What tells a topic that was deleted from one that a recovery has lost.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shoal_metadata::{Image, Lineage};
use uuid::Uuid;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletedTopics {
    remembered: BTreeSet<Uuid>,
    are_all: bool,
    pub lineage: Lineage,
}

impl DeletedTopics {
    pub fn of(image: &Image) -> Self {
        let (remembered, are_all) = image.deleted_topics();
        Self { remembered: remembered.collect(), are_all, lineage: image.lineage() }
    }

    /// The topic is gone, and was last seen in that lineage, if that is known. Within one, only a deletion takes a topic away.
    pub fn surely_have(&self, topic: Uuid, seen_in: Option<Lineage>) -> bool {
        let is_same = seen_in.map_or(!self.lineage.has_branched(), |it| it == self.lineage);
        self.remembered.contains(&topic) || !self.are_all && is_same
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_topic_counts_as_deleted_only_within_its_lineage() {
        let [first, second] = [0, 1].map(|leaps| Lineage { leaps, unix_ms: leaps.into() });
        for (are_all, seen_in, lineage, is_deleted) in [
            (true, Some(first), first, false),
            (false, Some(second), second, true),
            (false, Some(first), second, false),
            (false, None, first, true),
            (false, None, second, false),
        ] {
            let deleted = DeletedTopics { remembered: [Uuid::max()].into(), are_all, lineage };
            assert_eq!(deleted.surely_have(Uuid::nil(), seen_in), is_deleted);
            assert!(deleted.surely_have(Uuid::max(), seen_in));
        }
    }
}
