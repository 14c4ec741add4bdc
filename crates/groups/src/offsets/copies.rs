//! The commits that mirrors and restores bring. See [`CommitCopy`].

use shoal_base::{Offset, PartitionId, TopicId, Version};
use shoal_metadata::{CommitCopy, Mirror, Topic};

use super::{Entry, Offsets};
use crate::context::Context;
use crate::record::Key;
use crate::{Committed, Position, Refusal, Sender, Viewer};

impl Entry {
    fn is_copied(&self) -> bool {
        self.position.leader_epoch == Mirror::COPIED_COMMIT
    }

    /// Whether a consumer here has gone on from beyond the safe offset.
    pub(super) fn is_of_moved_group(&self) -> bool {
        self.has_moved || !self.is_copied()
    }

    /// That of a group which has moved counts only until the promotion. Others may outlast one by release 0.3.0, which knows none.
    pub(super) fn safe_in(&self, cx: &Context, id: PartitionId) -> Option<Offset> {
        self.safe.filter(|_| {
            !self.is_of_moved_group() || cx.world.image.topic(id.topic).is_some_and(Topic::is_mirrored)
        })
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

    /// To a tool, the safe commit of a group that has moved does not look copied.
    pub fn make_safe(&mut self, cx: &mut Context, committed: &mut Committed, viewer: &Viewer) {
        for (&id, position) in committed {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            let Some(safe) = entry.safe_in(cx, id) else { continue };
            let had_moved = entry.has_moved;
            match viewer {
                Viewer::Tool if entry.is_of_moved_group() => {
                    *position = Position { leader_epoch: -1, ..entry.taken_back_to(safe) }
                }
                Viewer::Tool => *position = entry.taken_back_to(safe),
                Viewer::Consumer(live) if live.contains(&id.topic) || !entry.is_copied() => {
                    entry.has_moved = true
                }
                Viewer::Consumer(_) => (*position, entry.has_moved) = (entry.taken_back_to(safe), false),
            }
            if entry.has_moved != had_moved && entry.is_copied() {
                cx.save(Key::Offset(id), entry);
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
                    .filter(|&it| it < new.offset && image.version >= Version::THIRD);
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
