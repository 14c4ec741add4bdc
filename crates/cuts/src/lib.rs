//! A mirror's decisions, as state machines without a clock or a socket. `shoal mirror` drives them against real clusters, and
//! the simulator against a model of those. See journal/mirror-cuts.md.
//!
//! Records only go forward, and only a *cut* makes a step final. Commit markers, groups' commits, deletions and compaction
//! all wait for one. So a forced promotion has everything that the source had confirmed before the cut's time, and has
//! each transaction whole or aborted.
//!
//! - [`Writer`]: all that the holder of one term decides. It routes each piece into a copy or its *stage*, says how far the
//!   stages may be drained, and takes the cuts (`cutting`), whose bounds come from `rounds`.
//! - [`is_to_be_copied`] and [`Sightings`]: which topics get a copy, and which of those are known to be new.
//! - [`Rivals`]: when a displaced mirror takes a new term.
//! - [`Forced`] and [`Planned`]: the two promotions.

mod cutting;
mod entry;
mod forced;
mod planned;
mod planning;
mod rivals;
mod rounds;
#[cfg(test)]
mod tests;
mod writer;
mod youth;

use std::collections::BTreeMap;

use shoal_base::Offset;
use uuid::Uuid;

pub use cutting::{Answer, Awaited, Compaction, End, Step, Survey, Upstream};
pub use entry::{Entry, settle};
pub use forced::{Candidate, Forced, ForcedStep, Objection, Verdict, judge};
pub use planned::{Planned, PlannedStep};
pub use planning::{Promoted, is_to_be_copied};
pub use rivals::Rivals;
pub use writer::{Copy, Piece, Route, Tails, Writer};
pub use youth::{Sighting, Sightings};

/// A partition, by the id of its topic at the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub topic: Uuid,
    pub index: i32,
}

pub type Offsets = BTreeMap<Place, Offset>;

/// How many partitions each of a source's topics has, by its id.
pub type Outline = BTreeMap<Uuid, i32>;

fn places(outline: &Outline) -> impl Iterator<Item = Place> {
    outline.iter().flat_map(|(&topic, &partitions)| (0..partitions).map(move |index| Place { topic, index }))
}
