//! The commits that mirrors and restores bring. See [`CommitCopy`].

use std::num::NonZeroI64;

use shoal_base::{Offset, PartitionId, TopicId, Version};
use shoal_metadata::{CommitCopy, Mirror, Topic};

use super::{Entry, Offsets};
use crate::context::Context;
use crate::record::Key;
use crate::{Committed, Position, Refusal, Sender, Tick, Viewer};

/// What readers have been told of a copied commit that is not safe yet. Any of them may be a monitor.
#[derive(Clone, Copy, Default)]
pub(super) struct Given {
    /// The furthest offset beyond the safe one.
    pub newest: Option<NonZeroI64>,
    /// When the last connection that got the safe one was opened.
    safe_to: Option<Tick>,
}

impl Entry {
    /// A new coordinator knows only that there was one.
    fn newest_given(&self) -> Option<Offset> {
        self.has_moved.then(|| self.given.newest.map_or(self.position.offset, NonZeroI64::get))
    }

    /// What still matters once this offset is safe.
    pub(super) fn given_beyond(&self, safe: Offset) -> Given {
        Given { newest: self.newest_given().filter(|&it| safe < it).and_then(NonZeroI64::new), ..self.given }
    }

    /// Whether the group's first own commit is seen to have begun at the safe offset. Any other may have skipped work.
    /// `consumer` tells the connection of the consumer whose work it is, if that is known.
    pub(super) fn is_redone_by(&self, consumer: Option<Tick>, offset: Offset) -> bool {
        self.is_copied()
            && self.given.safe_to.is_some_and(|reader| consumer == Some(reader))
            && self.newest_given().is_none_or(|newest| offset < newest)
    }

    fn is_copied(&self) -> bool {
        self.position.leader_epoch == Mirror::COPIED_COMMIT
    }

    /// Whether a consumer here has gone on from beyond the safe offset.
    fn is_of_moved_group(&self) -> bool {
        self.has_moved || !self.is_copied()
    }

    /// That of a group's own commit counts only until the promotion. Others may outlast one by release 0.3.0, which knows none.
    pub(super) fn safe_in(&self, cx: &Context, id: PartitionId) -> Option<Offset> {
        self.safe
            .filter(|_| self.is_copied() || cx.world.image.topic(id.topic).is_some_and(Topic::is_mirrored))
    }

    /// The note was made for the later offset.
    fn taken_back_to(&self, offset: Offset) -> Position {
        let note = if offset == self.position.offset { self.position.note.clone() } else { String::new() };
        Position { offset, leader_epoch: self.position.leader_epoch, note }
    }
}

impl Offsets {
    pub fn copy(
        &mut self,
        cx: &mut Context,
        sender: Sender,
        copies: Vec<(PartitionId, Position, CommitCopy)>,
    ) -> Result<(), Refusal> {
        let growth = copies.iter().map(|(id, position, _)| self.growth(id, position));
        if growth.sum::<usize>() > cx.room {
            return Err(Refusal::NoRoomForOffsets);
        }
        copies.into_iter().for_each(|(id, position, how)| self.copy_one(cx, sender, id, position, how));
        Ok(())
    }

    pub fn unsafe_topics(&self) -> impl Iterator<Item = TopicId> {
        self.entries.iter().filter(|(_, it)| it.safe.is_some() && it.is_copied()).map(|(id, _)| id.topic)
    }

    /// To a tool, the safe commit of a group that has moved does not look copied. One who lists all commits is no `reader`.
    pub fn make_safe(
        &mut self,
        cx: &mut Context,
        committed: &mut Committed,
        viewer: &Viewer,
        reader: Option<Sender>,
    ) {
        for (&id, position) in committed {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            let Some(safe) = entry.safe_in(cx, id) else { continue };
            match viewer {
                Viewer::Tool if entry.is_of_moved_group() => {
                    *position = Position { leader_epoch: -1, ..entry.taken_back_to(safe) }
                }
                Viewer::Tool => *position = entry.taken_back_to(safe),
                Viewer::Consumer(live)
                    if !entry.is_copied() || reader.is_none() && live.contains(&id.topic) => {}
                Viewer::Consumer(live) if live.contains(&id.topic) => {
                    entry.given.newest = entry.given.newest.max(NonZeroI64::new(position.offset));
                    if !std::mem::replace(&mut entry.has_moved, true) {
                        cx.save(Key::Offset(id), entry);
                    }
                }
                Viewer::Consumer(_) => {
                    *position = entry.taken_back_to(safe);
                    entry.given.safe_to = reader.map(|it| it.opened).or(entry.given.safe_to);
                }
            }
        }
    }

    fn copy_one(
        &mut self,
        cx: &mut Context,
        sender: Sender,
        id: PartitionId,
        new: Position,
        how: CommitCopy,
    ) {
        let (old, image) = (self.entries.get(&id), cx.world.image);
        let was_safe = old.map_or(0, |old| old.safe.unwrap_or(old.position.offset));
        let (position, safe) = match how {
            CommitCopy::Newest { safe, start } => {
                if !image.topic(id.topic).is_some_and(Topic::is_mirrored) {
                    return;
                }
                let safe = Some(safe.unwrap_or(was_safe).max(start))
                    .filter(|&it| it < new.offset && image.version >= Version::V11);
                match old.filter(|old| !old.is_copied()) {
                    Some(own) if own.safe.is_none() || new.offset < 0 => return,
                    Some(own) => (own.position.clone(), safe.filter(|&it| it < own.position.offset)),
                    None if new.offset < 0 => return self.delete(cx, id),
                    None => (Position { leader_epoch: Mirror::COPIED_COMMIT, ..new }, safe),
                }
            }
            CommitCopy::TakeBack { from, start } => {
                let Some(old) = old.filter(|old| old.position.offset == from) else { return };
                let safe = if old.is_copied() { was_safe } else { old.safe_in(cx, id).unwrap_or(from) };
                (old.taken_back_to(new.offset.min(from).min(safe.max(start))), None)
            }
        };
        let fence = old.map_or_else(|| cx.fence_of_absent.after_first_commit(sender, false), |old| old.fence);
        self.save_with(cx, id, position, safe, fence);
    }

    fn delete(&mut self, cx: &mut Context, id: PartitionId) {
        if self.entries.contains_key(&id) {
            self.set(id, None);
            cx.erase(Key::Offset(id));
        }
    }
}
