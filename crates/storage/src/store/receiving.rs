//! The receiving side of a [transfer](crate::transfer).
//!
//! Ranges go straight to new segment files, which no log has. Only once such a file is whole and synced does the log *adopt*
//! it, by one entry of the WAL. So a crash leaves either a stray file or a whole segment, and each byte is written once.
//!
//! A replay must not meet that entry with earlier batches of the log still in memory: a full disk might have no room for the
//! segment that they would then need. So those are flushed first, and the entry waits for a checkpoint that knows of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_base::{Moment, Offset, PartitionId, mark};

use super::{Notice, Store};
use crate::background::Garbage;
use crate::change::Change;
use crate::log::{Learnt, Transferred};
use crate::segment::{FileId, Segment};
use crate::transfer::{Draft, ReceivedRange, Step, Task};
use crate::trouble::Trouble;

/// So that the logs of a broker which has just returned share one checkpoint.
const GATHER_FOR_CHECKPOINT: Duration = Duration::from_millis(100);
/// None of them is written before all are checked.
const RANGES_CHECKED_TOGETHER: usize = 4;

#[derive(Default)]
pub(super) struct Receiving {
    transfers: BTreeMap<PartitionId, Transfer>,
    /// Those that were stopped with jobs in flight, which could make their files anew.
    stopped: Vec<Transfer>,
    pub steps: VecDeque<Step>,
    /// Of all the ranges in memory.
    pub unwritten_bytes: u64,
    adopted_bytes: u64,
}

struct Transfer {
    first_file: FileId,
    /// Of the segment that has yet to end.
    file: FileId,
    unchecked: VecDeque<ReceivedRange>,
    /// `None` while a job has it.
    draft: Option<Box<Draft>>,
    /// From the first range that is not written.
    unwritten: VecDeque<Unwritten>,
    /// Counts of ranges.
    checked: usize,
    written: usize,
    written_until: Offset,
    ended: VecDeque<Ended>,
    jobs: usize,
    /// What it must leave free.
    spare_bytes: u64,
}

struct Unwritten {
    until: Offset,
    bytes: u64,
    is_done: bool,
}

/// A segment whose last range has been checked. There is none if its ranges were all empty.
struct Ended {
    /// How many ranges had been checked by then.
    ranges: usize,
    until: Offset,
    segment: Option<Segment>,
    learnt: Learnt,
    stage: Stage,
}

#[derive(PartialEq)]
enum Stage {
    Writing,
    Syncing,
    Synced,
}

impl Transfer {
    fn begin(&mut self, task: Task, steps: &mut VecDeque<Step>) {
        self.jobs += 1;
        steps.push_back(Step { transfer: self.first_file, task, free_bytes: None, trouble: None });
    }

    fn note_written(&mut self, range: usize, steps: &mut VecDeque<Step>) {
        self.unwritten[range - self.written].is_done = true;
        while let Some(range) = self.unwritten.pop_front_if(|range| range.is_done) {
            (self.written, self.written_until) = (self.written + 1, range.until);
        }
        for at in 0..self.ended.len() {
            let ended = &mut self.ended[at];
            if ended.stage == Stage::Writing && ended.ranges <= self.written {
                ended.stage = if ended.segment.is_some() { Stage::Syncing } else { Stage::Synced };
                ended.segment.into_iter().for_each(|segment| self.begin(Task::Sync(segment), steps));
            }
        }
    }

    fn unwritten_bytes(&self) -> u64 {
        self.unwritten.iter().map(|range| range.bytes).sum()
    }
}

impl Store {
    pub fn bytes_transferred(&self) -> u64 {
        self.receiving.adopted_bytes
    }

    /// Ranges are about to follow the log's end. [`Store::received_until`] says whether it will take them.
    pub fn begin_receiving(&mut self, now: Moment, id: PartitionId, spare_bytes: u64) {
        self.stop_receiving(id);
        if !self.is_sound(id) || !self.has_room_to_receive(spare_bytes) {
            return;
        }
        if self.logs[&id].tail.weight() > 0 {
            self.flush(id, true);
        }
        if self.logs[&id].flushed_before_checkpoint > self.checkpoints.begun {
            self.hasten_checkpoint(now + GATHER_FOR_CHECKPOINT);
        }
        let (file, log) = (self.upkeep.new_file(id), &self.logs[&id]);
        let transfer = Transfer {
            first_file: file,
            file,
            unchecked: VecDeque::new(),
            draft: Some(Box::new(Draft::continuing(log))),
            unwritten: VecDeque::new(),
            checked: 0,
            written: 0,
            written_until: log.end(),
            ended: VecDeque::new(),
            jobs: 0,
            spare_bytes,
        };
        self.receiving.transfers.insert(id, transfer);
    }

    /// Ranges take nothing from the reserve, so they stay well clear of a full disk.
    fn ranges_leave(&self, bytes: u64) -> bool {
        self.usable_bytes() >= bytes + self.unwritten_ranges() + 2 * self.limits.margin
    }

    fn unwritten_ranges(&self) -> u64 {
        self.seat.others.ranges_unwritten + self.receiving.unwritten_bytes
    }

    fn has_room_to_receive(&self, bytes: u64) -> bool {
        self.ranges_leave(bytes) && !self.is_full() && self.unwritten_ranges() < 4 * self.limits.backlog
    }

    /// Takes the next range, which must end after the last. It stops the transfer if that would not leave `spare_bytes` free.
    pub fn receive(&mut self, id: PartitionId, range: ReceivedRange, spare_bytes: u64) {
        let bytes = range.batches.len() as u64;
        if !self.has_room_to_receive(spare_bytes + bytes) {
            mark!("storage: a transfer stops for lack of room");
            return self.stop_receiving(id);
        }
        let Some(transfer) = self.receiving.transfers.get_mut(&id) else { return };
        self.receiving.unwritten_bytes += bytes;
        transfer.spare_bytes = spare_bytes;
        transfer.unwritten.push_back(Unwritten { until: range.until, bytes, is_done: false });
        transfer.unchecked.push_back(range);
        self.check_ranges(id);
    }

    /// How far the ranges have left memory. `None` if the log's transfer has stopped.
    pub fn received_until(&self, id: PartitionId) -> Option<Offset> {
        self.receiving.transfers.get(&id).map(|transfer| transfer.written_until)
    }

    /// Adds the segments that are ready to the log, if any are, and returns the `until` of their last range.
    pub fn adopt_segments(&mut self, id: PartitionId) -> Option<Offset> {
        let ended = &mut self.receiving.transfers.get_mut(&id)?.ended;
        let count = ended.iter().take_while(|it| it.stage == Stage::Synced).count();
        if self.logs[&id].flushed_before_checkpoint > self.checkpoints.saved() {
            mark!("storage: a transferred segment waits for a checkpoint", if count > 0);
            return None;
        }
        let segments: Vec<_> = ended.range(..count).filter_map(|it| it.segment).collect();
        let Ended { until, learnt, .. } = ended.drain(..count).next_back()?;
        if !segments.is_empty() {
            mark!("storage: a log adopts a transferred segment");
            self.receiving.adopted_bytes += segments.iter().map(Segment::bytes).sum::<u64>();
            let transactions = learnt.transactions.clone();
            let has_keys = segments.iter().any(|it| it.file.key.is_some());
            let transferred = Box::new(Transferred { segments, learnt });
            let adoption = match transactions.is_none() {
                _ if has_keys => Change::AdoptKeyed(transferred, transactions),
                true => Change::Adopt(transferred),
                false => Change::AdoptWith(transferred, transactions),
            };
            self.record(id, adoption);
        }
        Some(until)
    }

    /// Drops what the log has not adopted.
    pub fn stop_receiving(&mut self, id: PartitionId) {
        if let Some(transfer) = self.receiving.transfers.remove(&id) {
            mark!("storage: a transfer stops with jobs in flight", if transfer.jobs > 0);
            self.receiving.stopped.push(transfer);
            self.notices.push_back(Notice::Received(id));
            self.clear_stopped_transfers();
        }
    }

    fn clear_stopped_transfers(&mut self) {
        for transfer in Vec::from_iter(self.receiving.stopped.extract_if(.., |it| it.jobs == 0)) {
            self.receiving.unwritten_bytes -= transfer.unwritten_bytes();
            let ended = transfer.ended.iter().filter_map(|it| Some(it.segment?.file));
            let open = transfer.draft.is_none_or(|draft| draft.segment.is_some()).then_some(transfer.file);
            self.remove_when_synced(ended.chain(open).map(Garbage::Segment));
        }
    }

    pub(super) fn note_checkpoint_for_transfers(&mut self) {
        let waiting = self.receiving.transfers.iter().filter(|(_, transfer)| !transfer.ended.is_empty());
        self.notices.extend(waiting.map(|(&id, _)| Notice::Received(id)));
    }

    fn check_ranges(&mut self, id: PartitionId) {
        let Some(transfer) = self.receiving.transfers.get_mut(&id) else { return };
        let Some(draft) = transfer.draft.take_if(|_| !transfer.unchecked.is_empty()) else { return };
        let of_segment = transfer.unchecked.iter().position(|range| range.ends_segment).map(|at| at + 1);
        let count = of_segment.unwrap_or(transfer.unchecked.len()).min(RANGES_CHECKED_TOGETHER);
        let (ranges, file) = (transfer.unchecked.drain(..count).collect(), transfer.file);
        let check = Task::Check { draft, file, ranges, pieces: Vec::new(), limits: Box::new(self.limits) };
        transfer.begin(check, &mut self.receiving.steps);
    }

    pub(super) fn finish_step_to_receive(&mut self, step: Step) -> Result<(), Trouble> {
        self.note_free_bytes(step.free_bytes);
        let (id, Receiving { transfers, stopped, .. }) = (step.transfer.partition, &mut self.receiving);
        if let Some(transfer) = transfers.get_mut(&id).filter(|it| it.first_file == step.transfer) {
            transfer.jobs -= 1;
            // The disk may have filled since the ranges were taken.
            let spare_bytes = transfer.spare_bytes;
            let fits = !matches!(step.task, Task::Check { .. }) || self.ranges_leave(spare_bytes);
            if step.trouble.is_none() && fits {
                self.go_on_receiving(id, step.task)
            } else {
                self.stop_receiving(id)
            }
        } else {
            stopped.iter_mut().filter(|it| it.first_file == step.transfer).for_each(|it| it.jobs -= 1);
            self.clear_stopped_transfers();
        }
        match step.trouble {
            Some(Trouble::Passing(error)) => {
                tracing::warn!("the transfer of segments of {id} has stopped: {error}")
            }
            Some(fatal) => return Err(fatal),
            None => {}
        }
        Ok(())
    }

    fn go_on_receiving(&mut self, id: PartitionId, done: Task) {
        let Receiving { transfers, steps, unwritten_bytes, .. } = &mut self.receiving;
        let transfer = transfers.get_mut(&id).expect("the caller has found it");
        *unwritten_bytes -= transfer.unwritten_bytes();
        match done {
            Task::Check { mut draft, ranges, pieces, .. } => {
                let first = transfer.checked;
                transfer.checked += ranges.len();
                if let Some(&ReceivedRange { until, ends_segment: true, .. }) = ranges.last() {
                    let (segment, learnt) = (draft.segment.take(), draft.learnt.clone());
                    transfer.ended.push_back(Ended {
                        ranges: transfer.checked,
                        until,
                        segment,
                        learnt,
                        stage: Stage::Writing,
                    });
                    transfer.file = self.upkeep.new_file(id);
                }
                transfer.draft = Some(draft);
                for (range, piece) in (first..).zip(pieces) {
                    match piece {
                        Some(piece) => transfer.begin(Task::Write(range, piece), steps),
                        None => transfer.note_written(range, steps),
                    }
                }
            }
            Task::Write(range, _) => transfer.note_written(range, steps),
            Task::Sync(synced) => {
                let is_it = |it: &&mut Ended| it.segment.is_some_and(|segment| segment.file == synced.file);
                transfer.ended.iter_mut().filter(is_it).for_each(|it| it.stage = Stage::Synced);
            }
        }
        *unwritten_bytes += transfer.unwritten_bytes();
        self.notices.push_back(Notice::Received(id));
        self.check_ranges(id);
    }
}
