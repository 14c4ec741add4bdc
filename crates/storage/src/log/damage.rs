//! Which offsets of a log its disk cannot give.
//!
//! Damage is a set of ranges, whatever error showed it. Each lies in one segment, and runs from the end of one batch
//! to the beginning of another. It is a finding and no verdict: any read that verifies those batches takes it back.

use std::ops::Range;

use shoal_base::Offset;

use super::Log;
use crate::segment::{FileId, Segment};

/// In order. Those of one file do not touch.
#[derive(Default)]
pub(super) struct Damage(Vec<(FileId, Range<Offset>)>);

impl Log {
    pub fn is_damaged(&self) -> bool {
        !self.damage.0.is_empty()
    }

    /// The offsets that are known to be unreadable, in order.
    pub fn damage(&self) -> impl Iterator<Item = Range<Offset>> {
        self.damage.0.iter().map(|(_, offsets)| offsets.clone())
    }

    pub fn damage_at(&self, offset: Offset) -> Option<Range<Offset>> {
        self.damage().find(|offsets| offsets.contains(&offset))
    }

    pub(crate) fn damage_in(&self, file: FileId) -> impl Iterator<Item = Range<Offset>> {
        self.damage.0.iter().filter(move |(of, _)| *of == file).map(|(_, offsets)| offsets.clone())
    }

    pub(crate) fn segment(&self, file: FileId) -> Option<&Segment> {
        self.segments().iter().find(|segment| segment.file == file)
    }

    /// Returns whether any of it is news. The segment is closed, so that nothing more is entrusted to its file.
    pub(crate) fn note_damage(&mut self, file: FileId, mut found: Range<Offset>) -> bool {
        // Retention may have removed the file under its reader.
        let Some(segment) = self.state.segments.iter_mut().find(|it| it.file == file) else { return false };
        found = found.start.max(self.state.start)..found.end.min(segment.end);
        if found.is_empty() {
            return false;
        }
        segment.open = false;
        let is_news = !self.damage_in(file).any(|known| known.start <= found.start && found.end <= known.end);
        self.damage.0.retain(|(of, known)| {
            let touches = *of == file && known.start <= found.end && found.start <= known.end;
            if touches {
                found = found.start.min(known.start)..found.end.max(known.end);
            }
            !touches
        });
        let at = self.damage.0.partition_point(|(_, known)| known.start < found.start);
        self.damage.0.insert(at, (file, found));
        is_news
    }

    /// Returns whether any of these offsets had counted as damaged.
    pub(crate) fn note_sound(&mut self, file: FileId, sound: &Range<Offset>) -> bool {
        let overlaps = |known: &Range<Offset>| known.start.max(sound.start) < known.end.min(sound.end);
        if !self.damage_in(file).any(|known| overlaps(&known)) {
            return false;
        }
        for (of, known) in std::mem::take(&mut self.damage.0) {
            if of == file && overlaps(&known) {
                let rest = [known.start..sound.start, sound.end..known.end];
                self.damage.0.extend(rest.into_iter().filter(|it| !it.is_empty()).map(|it| (of, it)));
            } else {
                self.damage.0.push((of, known));
            }
        }
        true
    }

    /// Forgets the damage of what the log no longer holds. Returns whether there was any.
    pub(crate) fn forget_outdated_damage(&mut self) -> bool {
        let (state, mut any) = (&self.state, false);
        self.damage.0.retain_mut(|(file, known)| {
            let end = state.segments.iter().find(|it| it.file == *file).map_or(0, |it| it.end);
            let held = known.start.max(state.start)..known.end.min(end);
            any |= held != *known;
            *known = held;
            !known.is_empty()
        });
        any
    }

    /// Where the first damage began that the last run knew of. A checkpoint records no ends, since a start reads there again.
    pub(crate) fn take_suspicion(&mut self) -> Option<(FileId, Offset)> {
        let from = self.state.first_damage.take()?;
        self.place_of(from)
    }

    pub(crate) fn place_of(&self, offset: Offset) -> Option<(FileId, Offset)> {
        let from = offset.max(self.start());
        Some((self.segments().iter().find(|segment| segment.end > from)?.file, from))
    }
}
