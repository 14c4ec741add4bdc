//! The write-ahead log. While one frame is being synced, all later changes gather for the next. Once those are many,
//! their write is *queued* behind the one in flight: it is copied and checksummed meanwhile, and follows without a pause.
//!
//! Two files take turns: a checkpoint starts the other one from its beginning, and on finishing frees
//! this one. They grow by writing zeros ahead and are then overwritten for ever, since a sync that
//! changes no file size costs a third as much. A frame full of large batches goes to a [`shared`] file instead.
//!
//! Several stores may feed it, each through an [`Inlet`] of its own. A frame holds the parts of all, in the order of their coming.

mod border;
mod commit_record;
mod frame;
mod inlet;
mod pace;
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

pub(crate) use self::border::Border;
use self::border::Joining;
pub(crate) use self::inlet::Inlet;
use self::inlet::Status;
use self::pace::Pace;
use self::payload::{Part, Payload};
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
use crate::sync_watermark::SyncWatermark;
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
/// A saturated disk gets only what it stores in this time, but at least so much.
const USEFUL_TIME: Duration = Duration::from_millis(300);
const LEAST_BACKLOG: u64 = 2 << 20;
/// Less is not worth a sync of its own: it is copied in a moment, and later changes would wait behind that sync.
const QUEUED_WEIGHT: Threshold<u64> = threshold!("storage: weight of a queued frame", 1 << 20, 64);
/// The buffer of queued writes is freed when there has been none for so long.
const SECOND_BUFFER_FOR: Duration = Duration::from_secs(1);
/// A write waits behind the backlog twice, for its batch and for its high watermark, and is given up after 2.8 s.
const LONGEST_BACKLOG: Duration = Duration::from_millis(750);
const LARGEST_KEPT_BUFFER: usize = 10 << 20;

/// A place in the order of one store's changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(u64);

/// A place in the order of all stores' changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tally(u64);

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
    payload: Payload,
    /// It holds the changes after this one, up to `last`.
    after: Tally,
    last: Tally,
}

pub(crate) struct Wal {
    limits: Limits,
    pub reserve: Reserve,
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
    joining: Option<Joining>,
    /// The count of frames that the disk has been found to be short of, until its folder says so.
    short_of: Option<u64>,
    /// The active cluster version, and the least that the folder is marked with.
    version: Version,
    marked: Version,
    /// Closed early by their size or by a checkpoint, or back from a full disk.
    waiting: VecDeque<Frame>,
    /// Of all that is held, gathering, waiting or in flight; and the same for each store.
    weight: u64,
    weights: Vec<u64>,
    /// Writes that are handed out: at most one on the disk, and one queued behind it.
    in_flight: usize,
    /// When the first of them had the disk to itself.
    began: Moment,
    last_queued: Moment,
    /// The weight of the last frame that was synced, and how long it took.
    last_write: (u64, Duration),
    saturation: Saturation,
    pub pace: Pace,
    /// Whether the last frame with records that was closed is shared.
    is_sharing: bool,
    retry_at: Option<Moment>,
    /// Where each log's unsynced batches began when a write last found no room, and how far we had synced then.
    unstored: Option<(Tally, BTreeMap<PartitionId, Offset>)>,
    measure_at: Moment,
    hint_at: Moment,
    spare_blocks: Vec<Blocks>,
    written: Tally,
    /// The last change that is in a frame.
    framed: Tally,
    synced: Tally,
}

impl Wal {
    pub fn new(limits: Limits, next: Mark, prepared: [u64; 2], other_is_free: bool, length: u64) -> Self {
        Self {
            limits,
            reserve: Reserve::default(),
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
            joining: None,
            short_of: None,
            version: Version::V9,
            marked: Version::V9,
            waiting: VecDeque::new(),
            weight: 0,
            weights: vec![0],
            in_flight: 0,
            began: Moment::START,
            last_queued: Moment::START,
            last_write: (0, Duration::ZERO),
            saturation: Saturation::default(),
            pace: Pace::default(),
            is_sharing: false,
            retry_at: None,
            unstored: None,
            measure_at: Moment::START,
            hint_at: Moment::START + HINT_EVERY,
            spare_blocks: Vec::new(),
            written: Tally::default(),
            framed: Tally::default(),
            synced: Tally::default(),
        }
    }

    pub fn share_among(&mut self, stores: usize) {
        assert!(self.written == Tally::default(), "a WAL is shared before its first change");
        self.weights = vec![0; stores];
    }

    fn take(&mut self, part: Part) {
        self.weight += part.summary.weight;
        self.weights[part.store] += part.summary.weight;
        if let Some((_, first_offsets)) = self.unstored.as_mut().filter(|(synced, _)| *synced == self.synced)
        {
            note_first_offsets(first_offsets, &part);
        }
        match self.joining.as_mut().filter(|joining| joining.has_joined[part.store]) {
            Some(joining) => joining.held.push(part),
            None => self.gather(part),
        }
    }

    fn gather(&mut self, part: Part) {
        self.written.0 += part.summary.entries;
        self.gathering.add(part);
        if self.gathering.summary.weight >= FRAME_WEIGHT.get() {
            mark!("storage: a frame is closed by its size");
            self.close_frame();
        }
    }

    fn status(&self, store: usize) -> Status {
        Status {
            version: self.version,
            marked: self.marked,
            frames: self.last_synced,
            length: self.length,
            synced: self.synced,
            used_bytes: self.used.iter().sum(),
            first_unused_shared_file: self.in_unused_shared_file().shared_file(),
            has_shared_backlog: !self.is_stuck() && self.waiting.iter().any(|frame| frame.is_shared),
            may_be_overtaken: self.may_be_overtaken(),
            has_unstored: self.unstored.as_ref().is_some_and(|(synced, _)| *synced == self.synced),
            has_room_to_spare: self.prepared.iter().any(|&size| size > 2 * self.limits.last_resort()),
            quickest: self.saturation.quickest.unwrap_or_default(),
            is_stuck: self.is_stuck(),
            is_saturated: self.saturation.is_on,
            is_sharing: self.is_sharing,
            weight: self.weight,
            own_weight: self.weights[store],
            gathered_weight: self.gathering.summary.weight,
            lacking_weight: self.lacking_weight(),
        }
    }

    /// The next write says so first. A disk that had as many frames again would otherwise pass for one that never went back.
    pub fn note_short_of(&mut self, frames: u64) {
        self.short_of = Some(frames);
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// The next write marks the folder first.
    fn raise_version(&mut self, version: Version) {
        self.version = self.version.max(version);
    }

    /// A checkpoint holds and counts the frames that it overtakes, so it must not come before that note or mark either.
    fn may_be_overtaken(&self) -> bool {
        self.short_of.is_none() && self.marked >= self.version || self.synced == self.written
    }

    /// Once this far is synced, so is all that has been handed in. `None` while a checkpoint holds changes back.
    pub fn written(&self) -> Option<Tally> {
        self.joining.is_none().then_some(self.written)
    }

    /// What the disk writes in [`LONGEST_BACKLOG`]. Until whole frames queue, one is supposed to be as quick as the last write.
    pub fn bearable_backlog(&self) -> usize {
        if let Some(weight) = self.saturation.weight_in(LONGEST_BACKLOG) {
            return weight as usize;
        }
        let (weight, took) = self.last_write;
        let weight = if self.waiting.is_empty() { weight.max(FRAME_WEIGHT.usual) } else { weight };
        (weight as f64 * LONGEST_BACKLOG.div_duration_f64(took)) as usize
    }

    /// How much more the WAL can take before its backlog only adds to the wait. Batches from other leaders count too.
    pub fn useful_room(&self) -> usize {
        let slow = self.saturation.weight_in(USEFUL_TIME).map(|it| it.clamp(LEAST_BACKLOG, USEFUL_BACKLOG));
        slow.unwrap_or(USEFUL_BACKLOG).saturating_sub(self.weight) as usize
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

    /// Whether the last write found no room.
    fn is_stuck(&self) -> bool {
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
        let held = self.joining.iter().flat_map(|joining| &joining.held);
        for part in self.waiting.iter().flat_map(|frame| &frame.payload.parts).chain(held) {
            note_first_offsets(&mut first_offsets, part);
        }
        self.unstored = Some((self.synced, first_offsets));
    }

    pub fn has_frame_to_write(&self) -> bool {
        self.lacking_weight() == Some(0)
    }

    /// With so much more there would be a frame to write.
    /// A queued frame directly follows the one in flight. So none is queued behind one that a checkpoint has overtaken.
    fn lacking_weight(&self) -> Option<u64> {
        match (self.in_flight, self.waiting.front()) {
            _ if self.is_stuck() || self.pace.rests_until.is_some() => None,
            (1, _) if self.pace.debt > 0.0 && self.saturation.is_on => None,
            (0, Some(_)) => Some(0),
            (0, None) => Some(self.gathering.is_empty().into()),
            (1, Some(frame)) => {
                (frame.payload.summary.weight >= QUEUED_WEIGHT.get() && frame.last > self.synced).then_some(0)
            }
            (1, None) => Some(QUEUED_WEIGHT.get().saturating_sub(self.gathering.summary.weight)),
            _ => None,
        }
    }

    /// Since when the first write in flight has had the disk to itself.
    pub fn busy_since(&self) -> Option<Moment> {
        (self.in_flight > 0).then_some(self.began)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.retry_at.filter(|_| self.in_flight == 0).or(self.pace.rests_until)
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

    pub fn poll(&mut self, now: Moment, sync_watermark: &SyncWatermark) -> Option<Box<Write>> {
        let is_queued = self.in_flight > 0;
        self.pace.review_rest(now);
        let is_resting = self.pace.rests_until.is_some();
        if is_resting || is_queued && !self.has_frame_to_write() || self.retry_at.is_some_and(|at| now < at) {
            return None;
        }
        if self.waiting.is_empty() {
            self.close_frame();
        }
        let Some(frame) = self.waiting.pop_front() else {
            (self.retry_at, self.pace.rested_since) = (None, None);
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
        let summary = frame.payload.summary;
        let must_hint = if summary.has_records { self.hint_at <= now } else { summary.has_commit };
        if must_hint {
            self.hint_at = now + HINT_EVERY;
        }
        Some(Box::new(Write {
            writer: Arc::clone(&self.writer),
            frame,
            is_queued,
            blocks,
            is_encoded: false,
            reserve: self.reserve.clone(),
            sync_watermark: sync_watermark.clone(),
            must_measure,
            must_hint,
            cuts: self.cuts,
            short_of: self.short_of,
            version: self.version,
            report: Report::default(),
        }))
    }

    /// Writes must come back in the order in which they were handed out. Returns the parts that are now stored.
    pub fn handle_done(&mut self, now: Moment, write: Write) -> Result<Vec<Written>, Trouble> {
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
                return Ok(Vec::new());
            }
            Outcome::Failed(trouble) => {
                self.take_back(now, write.frame);
                return Err(trouble);
            }
        }
        assert!(self.last_synced < write.frame.mark.number, "frames are synced in order, and once");
        (self.retry_at, self.last_synced) = (None, write.frame.mark.number);
        let Frame { mark, size, is_shared, payload, after, last } = write.frame;
        assert!(after <= self.synced, "a change counts as synced only once all before it are");
        if payload.summary.has_records {
            self.last_with_records = mark.number;
        }
        self.take_off_weight(&payload);
        self.last_write = (payload.summary.weight, now - began);
        let since = self.pace.rested_since.take().unwrap_or(began);
        self.saturation.note_write(since, now, (size, payload.summary.weight), &self.limits);
        if self.saturation.is_on && self.in_flight == 0 && self.weight > 0 {
            self.pace.begin_rest(now, now - began);
        }
        self.synced = self.synced.max(last);
        self.drop_overtaken_frames();
        Ok(Written::parts_of(payload, is_shared.then_some((mark.shared, size))).collect())
    }

    /// While a write is in flight they stay, so that no later frame is queued behind it.
    fn drop_overtaken_frames(&mut self) {
        while let Some(covered) =
            self.waiting.pop_front_if(|frame| self.in_flight == 0 && frame.last <= self.synced)
        {
            mark!("storage: a checkpoint overtakes a frame");
            self.take_off_weight(&covered.payload);
        }
    }

    fn take_off_weight(&mut self, payload: &Payload) {
        self.weight -= payload.summary.weight;
        payload.parts.iter().for_each(|part| self.weights[part.store] -= part.summary.weight);
    }

    /// For a frame that is not stored. The write that was queued behind it comes back too, before anything is tried again.
    fn take_back(&mut self, now: Moment, frame: Frame) {
        let place = self.waiting.partition_point(|it| it.mark.number < frame.mark.number);
        self.waiting.insert(place, frame);
        self.retry_at = Some(now + RETRY);
        if self.in_flight == 0 {
            self.drop_overtaken_frames();
            self.note_unstored();
        }
    }

    fn close_frame(&mut self) {
        if self.gathering.is_empty() {
            return;
        }
        let mut payload = mem::take(&mut self.gathering);
        payload.close();
        // If the very first frame were kept, a store that has lost its checkpoint would look like a young one.
        let is_shared =
            self.next.number > 1 && shared::is_worth_sharing(&payload, &self.limits, self.saturation.is_on);
        if payload.summary.has_records {
            self.is_sharing = is_shared;
        }
        if is_shared && self.next.shared.position >= self.limits.shared_file {
            mark!("storage: a shared file is full");
            self.next = self.next.in_next_shared_file();
        }
        let (mark, size) = (self.next, frame::size_for(payload.len()));
        let (after, last) = (mem::replace(&mut self.framed, self.written), self.written);
        assert!(after < last && self.last_synced < mark.number, "a new frame follows all earlier ones");
        self.waiting.push_back(Frame { mark, size, is_shared, payload, after, last });
        self.next = mark.after(size, is_shared);
        self.length += size;
    }
}

fn note_first_offsets(first_offsets: &mut BTreeMap<PartitionId, Offset>, part: &Part) {
    for (id, change) in part.entries() {
        if let Change::Append { batch, .. } = change {
            first_offsets.entry(id).or_insert(batch.0.header().base_offset());
        }
    }
}
