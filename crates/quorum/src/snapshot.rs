//! The bytes of a whole [state](crate::state::State).

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shoal_base::{BrokerId, Version, or_default};
use shoal_metadata::Image;

use crate::state::{self, Anchors, Change, Unreadable, VoterAddress};

/// As it was in format 8.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
struct State {
    image: Image,
    term: u64,
    voters: Vec<VoterAddress>,
    on_probation: Option<BrokerId>,
    anchors: Anchors,
}

/// A snapshot of format 7 or earlier ends before the date, and one of format 8 before the supplement. Nothing goes by the date.
#[derive(Serialize, Deserialize)]
struct Snapshot {
    #[serde(with = "State")]
    state: State,
    #[serde(deserialize_with = "or_default")]
    date_ms: Option<i64>,
    /// Sets the fields that the state has gained since, which its own encoding skips.
    #[serde(deserialize_with = "or_default")]
    supplement: Vec<Change>,
}

impl Serialize for state::State {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut supplement = vec![Change::Records(self.image.supplement())];
        if self.image.version >= Version::THIRD && !self.term_ends.is_empty() {
            supplement.push(Change::TermEnds(self.term_ends.clone()));
        }
        let Self { image, term, voters, on_probation, anchors, term_ends: _ } = self.clone();
        Snapshot { state: State { image, term, voters, on_probation, anchors }, date_ms: None, supplement }
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for state::State {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Snapshot { state, supplement, .. } = Snapshot::deserialize(from)?;
        let State { image, term, voters, on_probation, anchors } = state;
        let mut state = Self { image, term, voters, on_probation, anchors, term_ends: Vec::new() };
        for change in supplement {
            state.change(change).map_err(|Unreadable| D::Error::custom("an impossible change"))?;
        }
        Ok(state)
    }
}
