//! A commit or a deletion that its client has given up may still arrive, after others have changed the same offsets.
//!
//! So each offset has a fence, against the connections whose clients have not been present since it last changed. A fenced
//! request waits until its client is shown to be there. Order is told by [`Tick`]s, and lives in memory only, since
//! connections do not outlast their broker's run. Each member has a fence too, for its place and its subscription.

use crate::{PresenceCheck, Sender, Tick};

#[derive(Clone, Copy, Default)]
pub struct LastChange {
    /// When the last change arrived. For one that was read from the log, when the reading began.
    changed: Tick,
    /// The only connection that it does not fence, if any.
    author: Option<Tick>,
    is_by_member: bool,
    is_by_transaction: bool,
    /// When the commits last moved: to a connection that was opened then, or to another coordinator.
    moved: Tick,
}

impl LastChange {
    /// For a change whose author is not known.
    pub fn against_all(changed: Tick, moved: Tick) -> Self {
        Self { changed, moved, ..Self::default() }
    }

    /// The same, for a change that a transaction has made.
    pub fn by_transaction(self) -> Self {
        Self { is_by_transaction: true, ..self }
    }

    /// Whether a transaction's change came while the request may have been here, unread. Then nobody knows which was first.
    pub fn may_have_passed(&self, sender: Sender) -> bool {
        self.is_by_transaction && (sender.queued..sender.arrived).contains(&self.changed)
    }

    /// For a request that would change the offset. `goes_back` says that it would lower or delete it.
    pub fn doubt(&self, sender: Sender, goes_back: bool) -> Option<PresenceCheck> {
        let undoes_outsider = goes_back && !self.is_by_member && self.changed > sender.quiet_since;
        let looks_late = undoes_outsider || self.moved > sender.quiet_since && !self.is_by_member;
        self.holds_against(sender).then_some(PresenceCheck { changed: self.changed, looks_late })
    }

    /// A member uses one connection at a time. This one has been silent since before the commits moved, so it was left.
    pub fn has_left(&self, sender: Sender) -> bool {
        self.holds_against(sender) && self.moved > sender.spoke
    }

    /// Whether the last change arrived after the request, which was waiting for its client then.
    pub fn has_overtaken(&self, sender: Sender) -> bool {
        self.changed > sender.arrived
    }

    /// After a commit. One that was fenced, and passed only because it changed nothing, does not let its connection through.
    pub fn after_commit(self, sender: Sender, is_by_member: bool) -> Self {
        let author = (!self.holds_against(sender)).then_some(sender.opened);
        Self {
            changed: sender.arrived,
            author,
            is_by_member,
            is_by_transaction: false,
            moved: self.moved.max(sender.opened),
        }
    }

    /// The fence of the offsets that a shard does not have, after some more were deleted.
    pub fn after_deletion(self, sender: Sender) -> Self {
        self.along_with(Self::against_all(sender.arrived, sender.opened))
    }

    /// One that holds wherever either does.
    pub fn along_with(self, other: Self) -> Self {
        Self::against_all(self.changed.max(other.changed), self.moved.max(other.moved))
    }

    /// The same for the fence of the offsets that a shard does not have. An outsider's first commit has moved from nowhere.
    pub fn after_first_commit(self, sender: Sender, is_by_member: bool) -> Self {
        let after = self.after_commit(sender, is_by_member);
        if is_by_member { after } else { Self { moved: self.moved, ..after } }
    }

    fn holds_against(&self, sender: Sender) -> bool {
        self.changed > sender.present && self.author != Some(sender.opened)
    }
}
