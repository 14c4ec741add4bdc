//! One reader's pass over one partition, kept in eight bytes a record.

use shoal_base::Offset;

use super::{Violation, Violations, describe};
use crate::record::RecordId;

#[derive(Default)]
pub struct Reading {
    ids: Vec<RecordId>,
    /// Where offsets jumped, in order. A sound log has none.
    gaps: Vec<Gap>,
    /// Offsets that were served again, with another record.
    contradicted: Vec<Offset>,
}

struct Gap {
    /// `ids[index]` is at offset `to`, though it should have been at `from`.
    index: usize,
    from: Offset,
    to: Offset,
}

impl Reading {
    /// The offset to read next.
    pub fn end(&self) -> Offset {
        let (index, offset) = self.gaps.last().map_or((0, 0), |gap| (gap.index, gap.to));
        offset.saturating_add((self.ids.len() - index) as Offset)
    }

    /// Returns whether this is the first sight of `offset`.
    pub fn push(&mut self, offset: Offset, id: RecordId) -> bool {
        let end = self.end();
        if offset < end {
            if self.at(offset) != Some(id) {
                self.contradicted.push(offset);
            }
            return false;
        }
        if offset > end {
            self.gaps.push(Gap { index: self.ids.len(), from: end, to: offset });
        }
        self.ids.push(id);
        true
    }

    pub(super) fn at(&self, offset: Offset) -> Option<RecordId> {
        let (before, after) = self.gaps.split_at(self.gaps.partition_point(|gap| gap.to <= offset));
        let (index, start) = before.last().map_or((0, 0), |gap| (gap.index, gap.to));
        let stretch = &self.ids[index..after.first().map_or(self.ids.len(), |gap| gap.index)];
        stretch.get(usize::try_from(offset - start).ok()?).copied()
    }

    pub(super) fn records(&self) -> impl Iterator<Item = (Offset, RecordId)> {
        let mut gaps = self.gaps.iter().peekable();
        let mut offset: Offset = -1;
        self.ids.iter().enumerate().map(move |(index, &id)| {
            offset = gaps.next_if(|gap| gap.index == index).map_or(offset.saturating_add(1), |gap| gap.to);
            (offset, id)
        })
    }

    /// What is wrong with this reading, given that `log` is how the partition ended, as far as offset `last`.
    pub fn check_against(&self, last: Offset, log: &Self, found: &mut Violations) {
        for (offset, seen) in
            self.records().filter(|&(offset, seen)| offset <= last && log.at(offset) != Some(seen))
        {
            let now = describe(log.at(offset));
            found.add(Violation::Changed, || {
                format!("offset {offset} was read as {seen}, and now holds {now}")
            });
        }
        self.check(found);
    }

    /// What is wrong with this reading, taken alone.
    pub(super) fn check(&self, found: &mut Violations) {
        for Gap { from, to, .. } in &self.gaps {
            found.add(Violation::Gap, || format!("a reader at offset {from} was served {to}"));
        }
        for offset in &self.contradicted {
            found.add(Violation::Changed, || format!("offset {offset} was served as two different records"));
        }
        for (offset, _) in self.records().filter(|&(_, id)| id == RecordId::CORRUPT) {
            found.add(Violation::Corrupt, || format!("offset {offset} fails its checksum"));
        }
    }
}
