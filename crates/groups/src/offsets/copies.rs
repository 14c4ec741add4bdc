//! The commits that mirrors and restores bring. A group has one for each partition: that of the last cut, or else its own.

use shoal_base::{PartitionId, mark};
use shoal_metadata::{CommitCopy, Mirror, Topic, Warrant};

use super::{Entry, Offsets};
use crate::context::Context;
use crate::record::Key;
use crate::{Committed, Position, Refusal};

impl Entry {
    fn is_copied(&self) -> bool {
        self.position.leader_epoch == Mirror::COPIED_COMMIT
    }

    /// The note was made for the later offset.
    fn taken_back_to(&self, offset: i64) -> Position {
        let note = if offset == self.position.offset { self.position.note.clone() } else { String::new() };
        Position { offset, leader_epoch: self.position.leader_epoch, note }
    }

    /// Release 0.4.0 also kept a newer commit, whose output may not have been copied.
    pub(super) fn with_only_its_safe_copy(self) -> Self {
        match self.safe.filter(|_| self.is_copied()) {
            Some(safe) => Self { position: self.taken_back_to(safe), safe: None, ..self },
            None => self,
        }
    }
}

impl Offsets {
    /// An offset of -1 deletes a copied commit. It is all done, or nothing is.
    pub fn copy(&mut self, cx: &mut Context, warrant: Warrant, copies: Committed) -> Result<(), Refusal> {
        let image = cx.world.image;
        let last_cut = image.copies.terms.get(&warrant.term).map(|it| it.cut.map_or(0, |it| it.id.number));
        if warrant.term > image.copies.last_term || last_cut.is_some_and(|last| Some(last) < warrant.cut) {
            return Err(Refusal::Loading);
        }
        let is_warranted = |id: &PartitionId| {
            let state = image.topic(id.topic).and_then(|topic| image.held_under(warrant, topic).ok());
            state.is_some_and(|it| warrant.cut.is_some() || it.is_sealed)
        };
        if !copies.keys().all(is_warranted) {
            mark!("groups: a copied commit of another term or cut is refused");
            return Err(Refusal::Displaced);
        }
        let is_spared =
            |id: &PartitionId| image.topic(id.topic).is_some_and(|it| image.copies.spare(cx.group, it.uuid));
        if copies.keys().any(is_spared) {
            return Ok(());
        }
        self.check_room(cx, copies.iter())?;
        for (id, new) in copies {
            // A group that has moved keeps its own commit, unless a promotion without a cut takes it back.
            let is_due = match (warrant.cut, self.entries.get(&id)) {
                (None, _) => true,
                (Some(0), old) => {
                    old.is_some_and(|old| old.is_copied() && (0..old.position.offset).contains(&new.offset))
                }
                (Some(_), old) => old.is_none_or(|old| old.is_copied()),
            };
            if is_due {
                self.put_copy(cx, id, new);
            }
        }
        Ok(())
    }

    /// From a command of release 0.4.0 or 0.3.0, before cluster version 12.
    pub fn copy_termless(
        &mut self,
        cx: &mut Context,
        copies: Vec<(PartitionId, Position, CommitCopy)>,
    ) -> Result<(), Refusal> {
        shoal_metadata::Copies::check_termless_in(cx.world.image.version).map_err(|_| Refusal::Displaced)?;
        self.check_room(cx, copies.iter().map(|(id, position, _)| (id, position)))?;
        for (id, new, how) in copies {
            let (old, is_mirrored) = (self.entries.get(&id), is_mirrored(cx, id));
            match (how, old) {
                (CommitCopy::Newest { .. }, _) if !is_mirrored => {}
                (CommitCopy::Newest { .. }, Some(own))
                    if !own.is_copied() && (own.safe.is_none() || new.offset < 0) => {}
                (CommitCopy::Newest { safe, start }, old) => {
                    let was_safe = old.map_or(0, |old| old.safe.unwrap_or(old.position.offset));
                    let safe = safe.unwrap_or(was_safe).max(start);
                    if let Some(own) = old.filter(|old| !old.is_copied()) {
                        let (position, fence) = (own.position.clone(), own.fence);
                        let safe = Some(safe).filter(|&it| it < position.offset);
                        self.save(cx, id, position, safe, fence);
                    } else if safe < new.offset {
                        let kept = old.map(|old| old.taken_back_to(safe));
                        self.put_copy(
                            cx,
                            id,
                            kept.unwrap_or(Position { offset: safe, note: String::new(), ..new }),
                        );
                    } else {
                        self.put_copy(cx, id, new);
                    }
                }
                (CommitCopy::TakeBack { from, start }, Some(old)) if old.position.offset == from => {
                    let safe = old.safe.filter(|_| is_mirrored).unwrap_or(from).max(start);
                    let (position, fence) = (old.taken_back_to(new.offset.min(from).min(safe)), old.fence);
                    self.save(cx, id, position, None, fence);
                }
                (CommitCopy::TakeBack { .. }, _) => {}
            }
        }
        Ok(())
    }

    /// For such a command: where its forced promotion takes back a group that had moved under release 0.4.0.
    pub fn make_safe(&self, cx: &Context, committed: &mut Committed) {
        for (&id, position) in committed.iter_mut().filter(|(id, _)| is_mirrored(cx, **id)) {
            if let Some((entry, safe)) = self.entries.get(&id).and_then(|it| Some((it, it.safe?))) {
                *position = entry.taken_back_to(safe);
            }
        }
    }

    /// A copy is no client's change, so it fences none.
    fn put_copy(&mut self, cx: &mut Context, id: PartitionId, new: Position) {
        let old = self.entries.get(&id);
        if new.offset >= 0 {
            let fence = old.map_or(*cx.fence_of_absent, |old| old.fence);
            self.save(cx, id, Position { leader_epoch: Mirror::COPIED_COMMIT, ..new }, None, fence);
        } else if old.is_some() {
            self.set(id, None);
            cx.erase(Key::Offset(id));
        }
    }
}

fn is_mirrored(cx: &Context, id: PartitionId) -> bool {
    cx.world.image.topic(id.topic).is_some_and(Topic::is_mirrored)
}
