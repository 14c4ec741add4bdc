//! The bytes of a whole [state](crate::state::State).

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, or_default};
use shoal_metadata::Image;

use crate::state::{Anchors, Change, VoterAddress};

/// As it was in format 8.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct State {
    pub image: Image,
    pub term: u64,
    pub voters: Vec<VoterAddress>,
    pub on_probation: Option<BrokerId>,
    pub anchors: Anchors,
}

/// A snapshot of format 7 or earlier ends before the date, and one of format 8 before the supplement. Nothing goes by the date.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    #[serde(with = "State")]
    pub state: State,
    #[serde(deserialize_with = "or_default")]
    pub date_ms: Option<i64>,
    /// Sets the fields that the state has gained since, which its own encoding skips.
    #[serde(deserialize_with = "or_default")]
    pub supplement: Vec<Change>,
}
