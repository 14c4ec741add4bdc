//! Copies the end of a log into a file of its own, a part at a time, before its owner cuts it off.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use shoal_base::{Moment, Offset, PartitionId, mark};

use super::common::Chore;
use super::{Notice, Store};
use crate::segment::Segment;
use crate::set_aside::{Certainty, Cursor, Part, SetAsideFile, Source};
use crate::trouble::Trouble;

const RETRY: Duration = Duration::from_millis(500);

/// Those of the whole folder.
pub(super) struct Files {
    /// Oldest first.
    whole: Vec<SetAsideFile>,
    /// Those that wait for room, each with its log.
    postponed: Vec<(PartitionId, SetAsideFile)>,
    last_number: u32,
}

#[derive(Default)]
pub(super) struct SetAside {
    /// At most one for each log. Only the first can have begun.
    tasks: VecDeque<Task>,
    in_flight: bool,
    pub retry_at: Option<Moment>,
}

struct Task {
    id: PartitionId,
    file: SetAsideFile,
    from: Offset,
    end: Offset,
    cursor: Cursor,
    was_postponed: bool,
}

impl Files {
    pub fn among(names: &[String]) -> Self {
        let mut files: Vec<_> = names.iter().filter_map(|name| SetAsideFile::parse(name)).collect();
        files.sort_by_key(|file| file.number);
        Self { last_number: files.last().map_or(0, |file| file.number), whole: files, postponed: Vec::new() }
    }

    pub fn next_number(&mut self) -> u32 {
        self.last_number = self.last_number.saturating_add(1);
        self.last_number
    }

    /// For a whole file that another job has written.
    pub fn add(&mut self, file: SetAsideFile) {
        self.whole.push(file);
    }

    fn forget_postponed(&mut self, id: PartitionId) {
        self.postponed.retain(|(of, _)| *of != id);
    }
}

impl SetAside {
    /// A file that has not been begun lets the others go first.
    fn postpone(&mut self, now: Moment, error: &io::Error, files: &mut Files) {
        self.retry_at = Some(now + RETRY);
        let Some(task) = self.tasks.front_mut() else { return };
        if !std::mem::replace(&mut task.was_postponed, true) {
            tracing::error!("cannot write {} for now ({error}); its log is kept until then", task.file);
            files.postponed.push((task.id, task.file.clone()));
        }
        if task.cursor.position == 0 {
            self.tasks.rotate_left(1);
        }
    }
}

impl Store {
    /// Returns whether the log's records from `from` on are in a synced file of their own, so that they may
    /// now be dropped. If not, they are being copied, and a [`Notice::SetAside`] says when to ask again.
    pub fn set_aside(&mut self, id: PartitionId, from: Offset, certainty: Certainty) -> bool {
        let log = &self.logs[&id];
        from.max(log.start()) >= log.end() || self.set_aside_even_if_empty(id, from, certainty)
    }

    /// The same, and it leaves a file in any case, which raises its alarm.
    pub fn set_aside_even_if_empty(&mut self, id: PartitionId, from: Offset, certainty: Certainty) -> bool {
        let (log, aside) = (&self.logs[&id], &mut self.set_aside);
        let (from, end) = (from.max(log.start()), log.end());
        if log.set_aside_from.is_some_and(|copied| copied <= from) {
            return true;
        }
        if aside.tasks.iter().all(|task| task.id != id) {
            let file = SetAsideFile::new(
                self.seat.lock().set_aside.next_number(),
                id,
                log.label(),
                from..end,
                certainty,
            );
            tracing::warn!("records that may exist nowhere else are being set aside in {file}");
            let cursor = Cursor { offset: from, position: 0 };
            aside.tasks.push_back(Task { id, file, from, end, cursor, was_postponed: false });
        }
        false
    }

    /// Files that are set aside from now on get higher numbers than this, though its own file may have been removed.
    pub fn skip_set_aside_numbers(&mut self, through: u32) {
        let files = &mut self.seat.lock().set_aside;
        files.last_number = files.last_number.max(through);
    }

    /// The files that were there at the start or have been written since, and those that wait for room.
    pub fn set_aside_files(&self) -> impl Iterator<Item = SetAsideFile> + use<> {
        let Files { whole, postponed, .. } = &self.seat.lock().set_aside;
        Vec::from_iter(whole.iter().chain(postponed.iter().map(|(_, file)| file)).cloned()).into_iter()
    }

    /// The log no longer holds what was being copied.
    pub(super) fn give_up_setting_aside(&mut self, id: PartitionId) {
        if let Some(at) = self.set_aside.tasks.iter().position(|task| task.id == id) {
            self.set_aside.tasks.remove(at);
            self.seat.lock().set_aside.forget_postponed(id);
        }
    }

    pub(super) fn next_part_to_set_aside(&mut self, now: Moment) -> Option<Box<Part>> {
        self.set_aside.retry_at.take_if(|at| *at <= now);
        if self.set_aside.in_flight {
            return None;
        }
        // All stores write their unfinished files under one name.
        let (next, rests) = (self.set_aside.tasks.front(), self.set_aside.retry_at.is_some());
        if next.is_none_or(|task| rests && task.cursor.position == 0) {
            self.seat.give_up(Chore::SetAside);
        }
        if next.is_none() || rests || !self.seat.ask_for(Chore::SetAside) {
            return None;
        }
        let &Task { id, ref file, end, cursor, .. } = self.set_aside.tasks.front()?;
        let log = &self.logs[&id];
        let in_memory_from = log.tail.from();
        let mut on_disk = log.segments().iter().map(|&segment| segment.up_to(in_memory_from));
        let source = match on_disk.find(|it| it.base.max(cursor.offset) < it.end) {
            Some(segment) => Source::Segment(segment),
            None => {
                let batches = log.tail.ending_after(cursor.offset);
                Source::Memory(batches.take_while(|it| it.header().end_offset() <= end).collect())
            }
        };
        let later_segments = log.segments().iter().filter(|segment| segment.base >= cursor.offset);
        let room = later_segments.map(Segment::bytes).sum::<u64>()
            + log.tail.unflushed_bytes()
            + 2 * self.limits.margin;
        let (file, most_bytes) = (file.clone(), self.limits.slice);
        let part = Part { file, source, end, most_bytes, room, cursor, trouble: None };
        mark!("storage: records are set aside from a segment", if matches!(part.source, Source::Segment(_)));
        self.set_aside.in_flight = true;
        Some(Box::new(part))
    }

    pub(super) fn finish_part_to_set_aside(&mut self, now: Moment, part: Part) -> Result<(), Trouble> {
        let aside = &mut self.set_aside;
        aside.in_flight = false;
        match part.trouble {
            Some(Trouble::Passing(error)) => {
                aside.postpone(now, &error, &mut self.seat.lock().set_aside);
                return Ok(());
            }
            Some(fatal) => return Err(fatal),
            None => {}
        }
        let is_whole = part.cursor.offset >= part.end;
        if let Some(task) = aside.tasks.front_mut().filter(|task| task.file == part.file) {
            task.cursor = part.cursor;
            if is_whole {
                let log = self.logs.get_mut(&task.id).expect("removing a log gives up its task");
                // Records that came meanwhile are not in the file.
                log.set_aside_from = (log.end() == task.end).then_some(task.from);
                self.notices.push_back(Notice::SetAside(task.id));
                self.seat.lock().set_aside.forget_postponed(task.id);
                aside.tasks.pop_front();
            }
        }
        self.seat.lock().set_aside.whole.extend(is_whole.then_some(part.file));
        Ok(())
    }
}
