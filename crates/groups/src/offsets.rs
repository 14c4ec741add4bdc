//! One group's committed offsets.

mod copies;

use std::collections::BTreeMap;

use shoal_base::{Account, Offset, PartitionId, TopicId, or_default};

use crate::context::Context;
use crate::last_change::LastChange;
use crate::limits::OFFSET_BYTES;
use crate::record::Key;
use crate::since::Since;
use crate::{Committed, Partitions, Position, PresenceCheck, Refusal, Sender};

pub struct Entry {
    position: Position,
    pub committed: Since,
    /// Of the group.
    pub owner: Account,
    /// Only release 0.4.0 has set it: how far the group's output had been copied, for a forced promotion by that release's command.
    safe: Option<Offset>,
    /// Likewise. Nothing reads it.
    has_moved: bool,
    fence: LastChange,
}

shoal_base::stored_form! {
    struct Entry {
        position: Position,
        committed: Since,
        #[serde(deserialize_with = "or_default")]
        owner: Account,
        #[serde(deserialize_with = "or_default")]
        safe: Option<Offset>,
        #[serde(deserialize_with = "or_default")]
        has_moved: bool,
    }
    without fence
}

#[derive(Default)]
pub struct Offsets {
    /// Boxed, since half of a tree's places are empty.
    entries: BTreeMap<PartitionId, Box<Entry>>,
    bytes: usize,
}

impl Offsets {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `absent` is the fence of the offsets that are not there. Most of those were never deleted.
    pub fn doubt_commit(
        &self,
        sender: Sender,
        positions: &Committed,
        absent: LastChange,
    ) -> Option<PresenceCheck> {
        let doubt = |(id, new): (_, &Position)| match self.entries.get(id) {
            Some(old) if old.fence.has_overtaken(sender) => None,
            Some(old) => {
                old.fence.doubt(sender, new.offset < old.position.offset).filter(|_| *new != old.position)
            }
            None => absent.doubt(sender, false).map(|doubt| PresenceCheck { looks_late: false, ..doubt }),
        };
        positions.iter().filter_map(doubt).reduce(PresenceCheck::and)
    }

    /// Of these offsets, or of all.
    pub fn doubt_deletion(&self, sender: Sender, doomed: Option<&Partitions>) -> Option<PresenceCheck> {
        let entries = self.entries.iter().filter(|(id, _)| doomed.is_none_or(|doomed| doomed.contains(id)));
        entries.filter_map(|(_, entry)| entry.fence.doubt(sender, true)).reduce(PresenceCheck::and)
    }

    /// Whether a member's commit came over a connection that the member has left.
    pub fn has_left(&self, sender: Sender, positions: &Committed) -> bool {
        let has_left = |(id, new): (_, &Position)| {
            self.entries.get(id).is_some_and(|old| old.fence.has_left(sender) && *new != old.position)
        };
        positions.iter().any(has_left)
    }

    /// Whether the commit would go back behind a transaction that may be the later of the two.
    pub fn may_undo_transaction(&self, sender: Sender, positions: &Committed) -> bool {
        positions.iter().any(|(id, new)| {
            self.entries
                .get(id)
                .is_some_and(|old| old.fence.may_have_passed(sender) && new.offset < old.position.offset)
        })
    }

    /// Commits count in the order of their arrival, so one that has been overtaken leaves that offset alone.
    pub fn commit(
        &mut self,
        cx: &mut Context,
        sender: Sender,
        is_member: bool,
        positions: Committed,
    ) -> Result<(), Refusal> {
        self.check_room(cx, positions.iter())?;
        for (id, position) in positions {
            let fence = match self.entries.get(&id) {
                Some(old) if old.fence.has_overtaken(sender) => continue,
                Some(old) => old.fence.after_commit(sender, is_member),
                None => cx.fence_of_absent.after_first_commit(sender, is_member),
            };
            self.save(cx, id, position, None, fence);
        }
        Ok(())
    }

    /// One of a transaction, which had room while it was pending. It keeps the fence that it got then, since the marker may
    /// come after the transaction's answer, and so after a plain commit that follows it.
    pub fn commit_pending(
        &mut self,
        cx: &mut Context,
        id: PartitionId,
        position: Position,
        fence: LastChange,
    ) {
        let fence = self.entries.get(&id).map_or(fence, |old| old.fence.along_with(fence).by_transaction());
        self.save(cx, id, position, None, fence);
    }

    fn save(
        &mut self,
        cx: &mut Context,
        id: PartitionId,
        position: Position,
        safe: Option<Offset>,
        fence: LastChange,
    ) {
        let entry = Entry {
            position,
            committed: cx.clock.at(cx.world.time),
            owner: cx.owner,
            safe,
            has_moved: false,
            fence,
        };
        cx.save(Key::Offset(id), &entry);
        self.set(id, Some(entry));
    }

    fn check_room<'a>(
        &self,
        cx: &Context,
        new: impl Iterator<Item = (&'a PartitionId, &'a Position)>,
    ) -> Result<(), Refusal> {
        let growth = |(id, new)| {
            weight(new).saturating_sub(self.entries.get(id).map_or(0, |old| weight(&old.position)))
        };
        if new.map(growth).sum::<usize>() > cx.room { Err(Refusal::NoRoomForOffsets) } else { Ok(()) }
    }

    /// Each comes once.
    pub fn topics(&self) -> impl Iterator<Item = TopicId> {
        let mut last = None;
        self.entries.keys().map(|id| id.topic).filter(move |&topic| last.replace(topic) != Some(topic))
    }

    pub fn commit_times(&self) -> impl Iterator<Item = Since> {
        self.entries.values().map(|entry| entry.committed)
    }

    pub fn offset_of(&self, id: PartitionId) -> Option<Offset> {
        Some(self.entries.get(&id)?.position.offset)
    }

    pub fn read(&self, wanted: Option<&Partitions>) -> Committed {
        let copy = |id: &PartitionId| Some((*id, self.entries.get(id)?.position.clone()));
        match wanted {
            Some(wanted) => wanted.iter().filter_map(copy).collect(),
            None => self.entries.keys().filter_map(copy).collect(),
        }
    }

    pub fn delete_if(&mut self, cx: &mut Context, mut doomed: impl FnMut(PartitionId, &mut Entry) -> bool) {
        for (id, entry) in self.entries.extract_if(.., |&id, entry| doomed(id, entry)) {
            self.bytes -= weight(&entry.position);
            *cx.fence_of_absent = cx.fence_of_absent.along_with(entry.fence);
            cx.erase(Key::Offset(id));
        }
    }

    pub fn restore(&mut self, id: PartitionId, entry: Option<Entry>, fence: LastChange) {
        self.set(id, entry.map(|entry| Entry { fence, ..entry.with_only_its_safe_copy() }));
    }

    /// In memory only.
    fn set(&mut self, id: PartitionId, entry: Option<Entry>) {
        self.bytes -= self.entries.remove(&id).map_or(0, |old| weight(&old.position));
        if let Some(entry) = entry {
            self.bytes += weight(&entry.position);
            self.entries.insert(id, Box::new(entry));
        }
    }
}

pub fn weight(position: &Position) -> usize {
    OFFSET_BYTES + position.note.len()
}

#[cfg(test)]
mod tests {
    use shoal_base::{decode, encode};

    use super::*;

    #[test]
    fn an_entry_from_before_groups_had_owners_is_read() {
        let position = Position { offset: 7, leader_epoch: 2, note: "note".into() };
        let entry: Entry = decode(&encode(&(&position, Some(5000_i64)))).unwrap();
        assert_eq!((entry.position, entry.owner), (position, Account::UNBOUND));
    }
}
