//! The write-ahead log. While one frame is being synced, all later changes gather for the next. Once those are many,
//! their write is *queued* behind the one in flight: it is copied and checksummed meanwhile, and follows without a pause.
//!
//! Two files take turns: a checkpoint starts the other one from its beginning, and on finishing frees
//! this one. They grow by writing zeros ahead and are then overwritten for ever, since a sync that
//! changes no file size costs a third as much. A frame full of large batches goes to a [`shared`] file instead.

mod commit_record;
mod frame;
mod payload;
mod reach;
mod reader;
mod replay;
mod salvage;
mod saturation;
mod shared;
mod wipe;
mod write;
mod writer;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{Moment, Offset, PartitionId, Threshold, Version, mark, threshold};
use shoal_disk::{BLOCK, Blocks, Disk, Reserve};

use self::payload::Payload;
use self::reach::Reach;
pub(crate) use self::replay::Replay;
pub(crate) use self::salvage::salvage;
use self::saturation::Saturation;
use self::shared::Cursor;
pub(crate) use self::shared::{SharedFile, Spot, Written};
pub(crate) use self::wipe::Wipe;
pub(crate) use self::write::Write;
use self::write::{Outcome, Report};
use self::writer::{Cut, Writer};
use crate::change::Change;
use crate::limits::Limits;
use crate::memo::Memo;
use crate::trouble::Trouble;

const FILES: [&str; 2] = ["journal-0", "journal-1"];
const RETRY: Duration = Duration::from_millis(100);
/// Another program may fill the disk while the WAL only overwrites, so the free space is watched anyway.
const MEASURE_EVERY: Duration = Duration::from_secs(1);
const HINT_EVERY: Duration = Duration::from_secs(1);
/// A backlog goes out in frames of about this size. One huge frame would need fresh memory, take longer
/// for that, and leave a larger backlog still. Much smaller ones spend the disk's time on syncs.
const FRAME_WEIGHT: Threshold<u64> = threshold!("storage: weight of a frame", 8 << 20, 256);
/// A full frame on the disk and one queued behind it keep any disk busy.
const USEFUL_BACKLOG: u64 = 2 * FRAME_WEIGHT.usual;
/// Less is not worth a sync of its own: it is copied in a moment, and later changes would wait behind that sync.
const QUEUED_WEIGHT: Threshold<u64> = threshold!("storage: weight of a queued frame", 1 << 20, 64);
/// The buffer of queued writes is freed when there has been none for so long.
const SECOND_BUFFER_FOR: Duration = Duration::from_secs(1);
/// A write waits behind the backlog twice, for its batch and for its high watermark, and is given up after 2.8 s.
const LONGEST_BACKLOG: Duration = Duration::from_millis(750);
const LARGEST_KEPT_BUFFER: usize = 10 << 20;
/// Two take turns, and large batches are in neither.
const LARGEST_KEPT_PAYLOAD: usize = 2 << 20;

/// A place in the order of changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(u64);

/// Where a frame goes, and its number.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    file: usize,
    position: u64,
    /// Where it goes if it is shared.
    shared: Cursor,
    number: u64,
}

impl Mark {
    pub const FIRST: Self = Self { file: 0, position: 0, shared: Cursor::FIRST, number: 1 };

    pub fn is_possible(self) -> bool {
        let is_a_position = |position: u64| position.is_multiple_of(BLOCK as u64) && position < 1 << 62;
        self.file < FILES.len()
            && is_a_position(self.position)
            && is_a_position(self.shared.position)
            && self.shared.file.0 < 1 << 31
            && (1..1 << 62).contains(&self.number)
    }

    pub fn frames_before(self) -> u64 {
        self.number - 1
    }

    /// A replay from here reads no earlier shared file.
    pub fn shared_file(self) -> SharedFile {
        self.shared.file
    }

    fn after(self, frame_size: u64, is_shared: bool) -> Self {
        match is_shared {
            true => Self { shared: self.shared.after(frame_size), number: self.number + 1, ..self },
            false => Self { position: self.position + frame_size, number: self.number + 1, ..self },
        }
    }

    fn in_next_shared_file(self) -> Self {
        Self { shared: self.shared.in_next_file(), ..self }
    }

    fn in_other_file(self) -> Self {
        Self { file: 1 - self.file, position: 0, ..self }
    }
}

struct Frame {
    mark: Mark,
    size: u64,
    is_shared: bool,
    needs_commit_record: bool,
    payload: Payload,
    weight: u64,
    /// It holds the changes after this one, up to `last`.
    after: Lsn,
    last: Lsn,
}

pub(crate) struct Wal {
    limits: Limits,
    next: Mark,
    writer: Arc<Mutex<Writer>>,
    /// How much of each file has been written before, by the last report of the writer.
    prepared: [u64; 2],
    /// How much of that may hold frames.
    used: [u64; 2],
    /// Whether recovery could do without the file that `next` is not in.
    other_is_free: bool,
    /// The size to which the checkpoint in progress cuts that file.
    shrinking: Option<u64>,
    cuts: [Cut; 2],
    /// The number of the last frame that was synced on this disk, or zero.
    last_synced: u64,
    /// The same, of the frames with records that this run has written.
    last_with_records: u64,
    /// Bytes of frames since the last checkpoint began.
    length: u64,
    gathering: Payload,
    gathered_weight: u64,
    /// For the frame that is gathering.
    needs_commit_record: bool,
    /// The count of frames that the disk has been found to be short of, until its folder says so.
    short_of: Option<u64>,
    /// The active cluster version, and the least that the folder is marked with.
    version: Version,
    marked: Version,
    /// Closed early by their size or by a checkpoint, or back from a full disk.
    waiting: VecDeque<Frame>,
    /// Of all that is gathering, waiting or in flight.
    weight: u64,
    /// Writes that are handed out: at most one on the disk, and one queued behind it.
    in_flight: usize,
    /// When the first of them had the disk to itself.
    began: Moment,
    last_queued: Moment,
    /// The weight of the last frame that was synced, and how long it took.
    last_write: (u64, Duration),
    saturation: Saturation,
    /// Whether the last frame with records that was closed is shared.
    is_sharing: bool,
    retry_at: Option<Moment>,
    /// Where each log's unsynced batches began when a write last found no room, and how far we had synced then.
    unstored: Option<(Lsn, BTreeMap<PartitionId, Offset>)>,
    measure_at: Moment,
    hint_at: Moment,
    spare_blocks: Vec<Blocks>,
    spare_payload: Vec<u8>,
    written: Lsn,
    /// The last change that is in a frame.
    framed: Lsn,
    synced: Lsn,
}

impl Wal {
    pub fn new(limits: Limits, next: Mark, prepared: [u64; 2], other_is_free: bool, length: u64) -> Self {
        Self {
            limits,
            next,
            writer: Arc::new(Mutex::new(Writer::new(limits, prepared, Version::V9))),
            prepared,
            used: prepared,
            other_is_free,
            shrinking: None,
            cuts: Default::default(),
            last_synced: next.number - 1,
            last_with_records: 0,
            length,
            gathering: Payload::default(),
            gathered_weight: 0,
            needs_commit_record: false,
            short_of: None,
            version: Version::V9,
            marked: Version::V9,
            waiting: VecDeque::new(),
            weight: 0,
            in_flight: 0,
            began: Moment::START,
            last_queued: Moment::START,
            last_write: (0, Duration::ZERO),
            saturation: Saturation::default(),
            is_sharing: false,
            retry_at: None,
            unstored: None,
            measure_at: Moment::START,
            hint_at: Moment::START + HINT_EVERY,
            spare_blocks: Vec::new(),
            spare_payload: Vec::new(),
            written: Lsn::default(),
            framed: Lsn::default(),
            synced: Lsn::default(),
        }
    }

    pub fn push(&mut self, id: PartitionId, change: &Change) {
        self.push_with(id, change, self.limits.large_batch);
    }

    /// A batch of `large_batch` bytes or more gets a spot, if its frame is shared.
    pub fn push_with(&mut self, id: PartitionId, change: &Change, large_batch: u64) {
        self.gathered_weight += change.weight();
        self.weight += change.weight();
        self.gathering.push(id, change, large_batch);
        self.written.0 += 1;
        if self.gathered_weight >= FRAME_WEIGHT.get() {
            mark!("storage: a frame is closed by its size");
            self.close_frame();
        }
    }

    /// A writer may be waiting for the next change.
    pub fn note_writer(&mut self) {
        self.gathering.is_awaited = true;
    }

    pub fn demand_commit_record(&mut self) {
        self.needs_commit_record = true;
    }

    /// The next write says so first. A disk that had as many frames again would otherwise pass for one that never went back.
    pub fn note_short_of(&mut self, frames: u64) {
        self.short_of = Some(frames);
    }

    /// The next write marks the folder first.
    pub fn version(&self) -> Version {
        self.version
    }

    pub fn marked(&self) -> Version {
        self.marked
    }

    pub fn raise_version(&mut self, version: Version) {
        self.version = self.version.max(version);
    }

    /// A checkpoint holds and counts the frames that it overtakes, so it must not come before that note or mark either.
    pub fn may_be_overtaken(&self) -> bool {
        self.short_of.is_none() && self.marked >= self.version || self.synced == self.written
    }

    pub fn written(&self) -> Lsn {
        self.written
    }

    pub fn synced(&self) -> Lsn {
        self.synced
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn unsynced_weight(&self) -> u64 {
        self.weight
    }

    /// What the disk writes in [`LONGEST_BACKLOG`]. Until whole frames queue, one is supposed to be as quick as the last write.
    pub fn bearable_backlog(&self) -> usize {
        let (weight, took) = self.last_write;
        let weight = if self.waiting.is_empty() { weight.max(FRAME_WEIGHT.usual) } else { weight };
        (weight as f64 * LONGEST_BACKLOG.div_duration_f64(took)) as usize
    }

    /// How much more the WAL can take before its backlog only adds to the wait. Batches from other leaders count too.
    pub fn useful_room(&self) -> usize {
        USEFUL_BACKLOG.saturating_sub(self.weight) as usize
    }

    /// Until then no segment may be written. Recovery would take a segment with neither a frame nor a checkpoint
    /// for all that is left of a store that has lost both.
    pub fn has_begun(&self) -> bool {
        self.last_synced > 0
    }

    /// How many frames are synced. It goes back only if the disk does.
    pub fn frames(&self) -> u64 {
        self.last_synced
    }

    pub fn last_frame_with_records(&self) -> u64 {
        self.last_with_records
    }

    /// A copy of the folder has another. The file is never made anew for as long as the disk keeps its id.
    pub fn birth(disk: &dyn Disk) -> Option<u64> {
        disk.open_existing(FILES[0]).ok()?.birth()
    }

    /// Blocks. After this, a start knows that the last synced frame was whole.
    pub fn note_reach(&self, disk: &dyn Disk) -> io::Result<()> {
        let noted = Reach::among(&disk.list()?);
        Reach::replace(disk, noted, noted.map(|_| Reach(self.last_synced)))
    }

    /// Whether whole frames are queueing for a shared file.
    pub fn has_shared_backlog(&self) -> bool {
        !self.is_stuck() && self.waiting.iter().any(|frame| frame.is_shared)
    }

    /// Whether a large batch of this change is likely to get a spot, and has none yet.
    pub fn may_yet_share(&self, change: Lsn) -> bool {
        self.is_sharing && !self.is_stuck() && change > self.synced
    }

    pub fn is_saturated(&self) -> bool {
        self.saturation.is_on
    }

    /// Whether the last write found no room.
    pub fn is_stuck(&self) -> bool {
        self.retry_at.is_some()
    }

    /// From where on this log's batches are in memory only, because the disk has no room for them.
    pub fn unstored_from(&self, id: PartitionId) -> Option<Offset> {
        self.unstored.as_ref().filter(|(synced, _)| *synced == self.synced)?.1.get(&id).copied()
    }

    /// The frames are decoded for this, so that an append costs nothing more while there is room.
    fn note_unstored(&mut self) {
        if self.unstored.as_ref().is_some_and(|(synced, _)| *synced == self.synced) {
            return;
        }
        self.close_frame();
        let mut first_offsets = BTreeMap::new();
        let unsynced = self.waiting.iter().filter(|frame| frame.last > self.synced);
        for (id, change) in unsynced.flat_map(|frame| frame.payload.entries()) {
            if let Change::Append { batch, .. } = change {
                first_offsets.entry(id).or_insert(batch.0.header().base_offset());
            }
        }
        self.unstored = Some((self.synced, first_offsets));
    }

    pub fn has_frame_to_write(&self) -> bool {
        let is_empty = self.waiting.is_empty() && self.gathering.is_empty();
        !self.is_stuck() && if self.in_flight == 0 { !is_empty } else { self.may_queue() }
    }

    /// A queued frame directly follows the one in flight. So none is queued behind one that a checkpoint has overtaken.
    fn may_queue(&self) -> bool {
        let is_worth_it = match self.waiting.front() {
            Some(frame) => frame.weight >= QUEUED_WEIGHT.get() && frame.last > self.synced,
            None => self.gathered_weight >= QUEUED_WEIGHT.get(),
        };
        self.in_flight == 1 && !self.is_stuck() && is_worth_it
    }

    /// Since when the first write in flight has had the disk to itself.
    pub fn busy_since(&self) -> Option<Moment> {
        (self.in_flight > 0).then_some(self.began)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.retry_at.filter(|_| self.in_flight == 0)
    }

    /// Whether a file is much longer than it would have to be on a full disk.
    pub fn has_room_to_spare(&self) -> bool {
        self.prepared.iter().any(|&size| size > 2 * self.limits.last_resort())
    }

    /// Gives up most of the file that the checkpoint in progress will free, and returns its name and new size.
    /// It must be cut only once that checkpoint is saved, and before the next one begins to use it again.
    pub fn shrink_other_file(&mut self) -> (&'static str, u64) {
        assert!(!self.other_is_free, "a checkpoint is in progress");
        let other = 1 - self.next.file;
        let kept = (self.limits.last_resort() / 2).next_multiple_of(BLOCK as u64);
        (FILES[other], *self.shrinking.insert(self.prepared[other].min(kept)))
    }

    pub fn used_bytes(&self) -> u64 {
        self.used.iter().sum()
    }

    /// Returns its name too. Like a cut, the wipes must wait until the checkpoint in progress is saved.
    pub fn wipe_other_file(&mut self) -> (&'static str, impl Iterator<Item = Wipe> + use<>) {
        assert!(!self.other_is_free, "a checkpoint is in progress");
        let (other, last_frame) = (1 - self.next.file, self.next.frames_before());
        let end = mem::take(&mut self.used[other]).min(self.prepared[other]).next_multiple_of(BLOCK as u64);
        let step = self.limits.wal_growth.next_multiple_of(BLOCK as u64);
        let wipe = move |from| Wipe { name: FILES[other], blocks: from..end.min(from + step), last_frame };
        (FILES[other], (0..end).step_by(step as usize).map(wipe))
    }

    pub fn first_unused_shared_file(&self) -> SharedFile {
        self.in_unused_shared_file().shared_file()
    }

    /// Returns the first shared file that gets no entry so far. No later entry goes to an earlier one.
    pub fn close_shared_file(&mut self) -> SharedFile {
        self.close_frame();
        self.next = self.in_unused_shared_file();
        self.next.shared_file()
    }

    /// A replay looks no further than the next file, so none is left empty.
    fn in_unused_shared_file(&self) -> Mark {
        if self.next.shared.position > 0 { self.next.in_next_shared_file() } else { self.next }
    }

    /// Returns where a replay would go on from a checkpoint of the present state.
    pub fn begin_checkpoint(&mut self) -> Mark {
        self.close_frame();
        if mem::take(&mut self.other_is_free) {
            mark!("storage: the WAL wraps");
            self.next = self.next.in_other_file();
        }
        self.length = 0;
        self.next
    }

    /// The checkpoint holds every change up to `covered`, even those that found no room here.
    pub fn finish_checkpoint(&mut self, covered: Lsn) {
        assert!(covered <= self.framed, "a checkpoint holds only the changes that were made before it began");
        self.other_is_free = true;
        if let Some(size) = self.shrinking.take() {
            let other = 1 - self.next.file;
            self.prepared[other] = size;
            self.cuts[other] = Cut { count: self.cuts[other].count + 1, size };
        }
        self.synced = self.synced.max(covered);
    }

    pub fn poll(&mut self, now: Moment, reserve: &Reserve, memo: &Memo) -> Option<Box<Write>> {
        let is_queued = self.in_flight > 0;
        if is_queued && !self.may_queue() || self.retry_at.is_some_and(|at| now < at) {
            return None;
        }
        while let Some(covered) = self.waiting.pop_front_if(|frame| frame.last <= self.synced) {
            mark!("storage: a checkpoint overtakes a frame");
            self.weight -= covered.weight;
        }
        if self.waiting.is_empty() {
            self.close_frame();
        }
        let Some(frame) = self.waiting.pop_front() else {
            self.retry_at = None;
            return None;
        };
        self.in_flight += 1;
        if is_queued {
            mark!("storage: a write is queued behind another");
            self.last_queued = now;
        } else {
            self.began = now;
        }
        let blocks = self.spare_blocks.pop().unwrap_or_default();
        if now - self.last_queued > SECOND_BUFFER_FOR {
            self.spare_blocks.clear();
        }
        let must_measure = self.measure_at <= now;
        if must_measure {
            self.measure_at = now + MEASURE_EVERY;
        }
        // A high watermark follows the last records of a log that falls quiet.
        let must_hint =
            if frame.payload.has_records { self.hint_at <= now } else { frame.payload.has_commit };
        if must_hint {
            self.hint_at = now + HINT_EVERY;
        }
        Some(Box::new(Write {
            writer: Arc::clone(&self.writer),
            frame,
            is_queued,
            blocks,
            is_encoded: false,
            reserve: reserve.clone(),
            memo: memo.clone(),
            must_measure,
            must_hint,
            cuts: self.cuts,
            short_of: self.short_of,
            version: self.version,
            report: Report::default(),
        }))
    }

    /// Writes must come back in the order in which they were handed out.
    pub fn handle_done(&mut self, now: Moment, write: Write) -> Result<Written, Trouble> {
        self.in_flight = self.in_flight.checked_sub(1).expect("only a write that was handed out comes back");
        let (began, report) = (mem::replace(&mut self.began, now), write.report);
        // A write takes a file for longer than it is, if that was cut after it had been handed out.
        for file in (0..FILES.len()).filter(|&file| write.cuts[file] == self.cuts[file]) {
            self.prepared[file] = report.prepared[file];
        }
        let used = &mut self.used[write.frame.mark.file];
        *used = write.frame.mark.after(write.frame.size, write.frame.is_shared).position.max(*used);
        self.marked = report.marked.unwrap_or(self.marked);
        self.short_of.take_if(|frames| report.has_noted_shortness && write.short_of == Some(*frames));
        if write.blocks.capacity() <= LARGEST_KEPT_BUFFER {
            self.spare_blocks.push(write.blocks);
        }
        match report.outcome {
            Outcome::Synced => {}
            Outcome::Skipped => {
                assert!(self.is_stuck(), "a write is skipped only after one that failed");
                self.take_back(now, write.frame);
                return Ok(Written { large: Vec::new(), shared_at: None });
            }
            Outcome::Failed(trouble) => {
                self.take_back(now, write.frame);
                return Err(trouble);
            }
        }
        assert!(self.last_synced < write.frame.mark.number, "frames are synced in order, and once");
        (self.retry_at, self.last_synced) = (None, write.frame.mark.number);
        let Frame { mark, size, is_shared, mut payload, weight, after, last, .. } = write.frame;
        assert!(after <= self.synced, "a change counts as synced only once all before it are");
        if payload.has_records {
            self.last_with_records = mark.number;
        }
        self.weight -= weight;
        self.last_write = (weight, now - began);
        self.saturation.note_write(began, now, size, &self.limits);
        self.synced = self.synced.max(last);
        self.spare_payload = payload.take_buffer();
        self.spare_payload.clear();
        self.spare_payload.shrink_to(LARGEST_KEPT_PAYLOAD);
        Ok(Written { large: payload.large, shared_at: is_shared.then_some((mark.shared, size)) })
    }

    /// For a frame that is not stored. The write that was queued behind it comes back too, before anything is tried again.
    fn take_back(&mut self, now: Moment, frame: Frame) {
        let place = self.waiting.partition_point(|it| it.mark.number < frame.mark.number);
        self.waiting.insert(place, frame);
        self.retry_at = Some(now + RETRY);
        if self.in_flight == 0 {
            self.note_unstored();
        }
    }

    fn close_frame(&mut self) {
        if self.gathering.is_empty() {
            return;
        }
        // A backlog's frames are all as long, and growing to that would copy each once more.
        if self.gathered_weight >= FRAME_WEIGHT.get() {
            self.spare_payload.reserve((self.gathering.len() - self.gathering.large_bytes) / 8 * 9);
        }
        let next = Payload::reusing(mem::take(&mut self.spare_payload));
        let (mut payload, weight) =
            (mem::replace(&mut self.gathering, next), mem::take(&mut self.gathered_weight));
        payload.close();
        // If the very first frame were kept, a store that has lost its checkpoint would look like a young one.
        let is_shared =
            self.next.number > 1 && shared::is_worth_sharing(&payload, &self.limits, self.is_saturated());
        if payload.has_records {
            self.is_sharing = is_shared;
        }
        if is_shared && self.next.shared.position >= self.limits.shared_file {
            mark!("storage: a shared file is full");
            self.next = self.next.in_next_shared_file();
        }
        let (mark, size) = (self.next, frame::size_for(payload.len()));
        let (needs_commit_record, last) = (mem::take(&mut self.needs_commit_record), self.written);
        let after = mem::replace(&mut self.framed, last);
        assert!(after < last && self.last_synced < mark.number, "a new frame follows all earlier ones");
        self.waiting.push_back(Frame {
            mark,
            size,
            is_shared,
            needs_commit_record,
            payload,
            weight,
            after,
            last,
        });
        self.next = mark.after(size, is_shared);
        self.length += size;
    }
}
