//! The commits that mirrors and restores bring. See [`CommitCopy`].

use shoal_base::{PartitionId, Version};
use shoal_metadata::{CommitCopy, Mirror, Topic};

use super::Offsets;
use crate::context::Context;
use crate::{Committed, Position, Refusal, Sender};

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

    /// Gives each its safe offset.
    pub fn make_safe(&self, committed: &mut Committed) {
        for (id, position) in committed {
            position.offset = self.entries.get(id).and_then(|it| it.safe).unwrap_or(position.offset);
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
                let is_own = old.is_some_and(|old| old.position.leader_epoch != Mirror::COPIED_COMMIT);
                if is_own || !image.topic(id.topic).is_some_and(Topic::is_mirrored) {
                    return;
                }
                if new.offset < 0 {
                    return self.delete(cx, id);
                }
                let safe = Some(safe.unwrap_or(was_safe).max(start))
                    .filter(|&it| it < new.offset && image.version >= Version::THIRD);
                (Position { leader_epoch: Mirror::COPIED_COMMIT, ..new }, safe)
            }
            CommitCopy::TakeBack { from, start } => {
                let Some(old) = old.filter(|old| old.position.offset == from) else { return };
                (
                    Position {
                        offset: new.offset.min(from).min(was_safe.max(start)),
                        ..old.position.clone()
                    },
                    None,
                )
            }
        };
        let fence = old.map_or_else(|| cx.fence_of_absent.after_first_commit(sender, false), |old| old.fence);
        self.save_with(cx, id, position, safe, fence);
    }

    fn delete(&mut self, cx: &mut Context, id: PartitionId) {
        if self.entries.contains_key(&id) {
            self.set(id, None);
            cx.erase(crate::record::Key::Offset(id));
        }
    }
}
