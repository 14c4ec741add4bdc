//! What a mirror does about a topic of its source that has no copy.

use shoal_base::mark;
use shoal_metadata::Move;

/// Whether it gets one. The target remembers what has become of its `earlier` move, and `has_taken_over` if it has other copies
/// of this mirror's topics, and all of those are promoted.
///
/// After a planned promotion the topic's home is here, so its deletion is final. A forced one beside topics that are still mirrored
/// was a drill, or the way out for a copy that had parted from its source.
pub fn is_to_be_copied(earlier: Option<Move>, has_taken_over: bool) -> bool {
    mark!("cuts: a topic is copied again after a drill", if earlier == Some(Move::DeletedAfterForce) && !has_taken_over);
    match earlier {
        None | Some(Move::CalledOff) => true,
        Some(Move::DeletedAfterForce) => !has_taken_over,
        Some(Move::Deleted) => false,
    }
}
