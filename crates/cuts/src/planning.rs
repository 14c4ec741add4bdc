//! What a mirror does about a topic of its source that has no copy.

use shoal_base::mark;
use shoal_metadata::Move;

/// How many of the target's other copies of this mirror's topics are promoted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promoted {
    None,
    Some,
    All,
}

impl Promoted {
    pub fn of(promoted: usize, mirrored: usize) -> Self {
        match (promoted, mirrored) {
            (0, _) => Self::None,
            (_, 0) => Self::All,
            _ => Self::Some,
        }
    }
}

/// Whether it gets one. The target remembers what has become of its `earlier` move.
///
/// After a planned promotion the topic's home is here, so its deletion is final. A forced one beside topics that are still mirrored
/// was a drill, or the way out for a copy that had parted from its source. A takeover lasts until all that was promoted is deleted.
pub fn is_to_be_copied(earlier: Option<Move>, others: Promoted) -> bool {
    mark!("cuts: a topic is copied again after a drill", if earlier == Some(Move::DeletedAfterForce) && others != Promoted::All);
    match earlier {
        None | Some(Move::CalledOff) => true,
        Some(Move::DeletedAfterForce) => others != Promoted::All,
        Some(Move::TakenOver) => others == Promoted::None,
        Some(Move::Deleted | Move::DeletedAfterClosing) => false,
    }
}
