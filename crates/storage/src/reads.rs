//! Reads of batches that have left memory. A few run at a time, and what they bring waits briefly in a
//! buffer of its own, so that a replay of old data takes nothing from writers or tailing readers.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Batch, Moment, Offset, PartitionId, Threshold, earliest, mark, threshold};
use shoal_disk::Disk;

use crate::limits::Limits;
use crate::segment::{FileId, Flaw, READ_AHEAD, Scan, ScanError, Segment};

const MOST_IN_FLIGHT: Threshold<usize> = threshold!("storage: cold reads in flight", 4, 1);
/// Others who ask of the same partition are told to ask again when one of these has loaded.
const MOST_WANTED_OF_A_LOG: Threshold<usize> = threshold!("storage: cold reads of one log", 4, 1);
const MOST_CHUNKS: usize = 1024;
const RETRY: Duration = Duration::from_millis(100);

/// The batches of one segment that end after `from`, or only the first of them as late as `time`.
#[derive(Clone, Copy)]
pub(crate) struct Want {
    /// Its end is lowered to where the tail begins.
    pub segment: Segment,
    pub from: Offset,
    pub time: Option<i64>,
}

impl Want {
    fn partition(&self) -> PartitionId {
        self.segment.file.partition
    }

    fn key(&self) -> (FileId, Offset, Option<i64>) {
        (self.segment.file, self.from, self.time)
    }
}

/// All that was wanted, up to `until`.
pub(crate) struct Chunk {
    want: Want,
    pub batches: Vec<Batch>,
    pub until: Offset,
    weight: u64,
}

/// What one load has shown of a file.
pub(crate) struct Findings {
    pub file: FileId,
    /// Offsets whose batches have all been verified.
    pub sound: Vec<Range<Offset>>,
    pub flaw: Option<Flaw>,
}

#[derive(Default)]
pub(crate) struct Reads {
    wanted: VecDeque<Want>,
    /// Each with its number. One that is no longer here when it is done has been overtaken.
    loading: Vec<(u64, Want)>,
    in_flight: usize,
    pub issued: u64,
    /// Each with its expiry, oldest first.
    chunks: VecDeque<(Moment, Chunk)>,
    weight: u64,
    retry_at: Option<Moment>,
}

impl Reads {
    pub fn find(&self, want: Want) -> Option<&Chunk> {
        self.chunks.iter().rev().map(|(_, chunk)| chunk).find(|chunk| {
            (chunk.want.segment.file, chunk.want.time) == (want.segment.file, want.time)
                && (chunk.want.from..chunk.until).contains(&want.from)
                && (want.time.is_none() || want.from == chunk.want.from)
        })
    }

    /// The caller asks again when another read of that log has ended.
    pub fn ask(&mut self, want: Want) {
        let of_this_log = self.asked().filter(|other| other.partition() == want.partition()).count();
        mark!("storage: a cold read waits for others of its log", if of_this_log >= MOST_WANTED_OF_A_LOG.get());
        if of_this_log < MOST_WANTED_OF_A_LOG.get() {
            self.insist(want);
        }
    }

    /// For a read that nobody would ask for again soon, however many readers its log has.
    pub fn insist(&mut self, want: Want) {
        if self.asked().all(|other| other.key() != want.key()) {
            self.wanted.push_back(want);
        }
    }

    fn asked(&self) -> impl Iterator<Item = &Want> {
        self.wanted.iter().chain(self.loading.iter().map(|(_, want)| want))
    }

    /// Drops all that is known of a log whose past has changed. Returns whether anyone was waiting.
    pub fn forget(&mut self, id: PartitionId) -> bool {
        let asked = self.wanted.len() + self.loading.len();
        self.wanted.retain(|want| want.partition() != id);
        self.loading.retain(|(_, want)| want.partition() != id);
        self.chunks.retain(|(_, chunk)| chunk.want.partition() != id);
        self.weight = self.chunks.iter().map(|(_, chunk)| chunk.weight).sum();
        self.wanted.len() + self.loading.len() < asked
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.chunks.front().map(|&(expiry, _)| expiry), self.retry_at])
    }

    pub fn poll(&mut self, now: Moment, limits: &Limits) -> Option<Box<Load>> {
        while let Some((_, chunk)) = self.chunks.pop_front_if(|(expiry, _)| *expiry <= now) {
            self.weight -= chunk.weight;
        }
        self.retry_at.take_if(|at| *at <= now);
        if self.in_flight == MOST_IN_FLIGHT.get() || self.retry_at.is_some() {
            return None;
        }
        // The more there are to load, the less each gets, so that they do not push each other out.
        let share = limits.loaded / 2 / (self.wanted.len() + self.in_flight).max(8) as u64;
        let want = self.wanted.pop_front()?;
        self.issued += 1;
        self.in_flight += 1;
        self.loading.push((self.issued, want));
        let chunk = Chunk { want, batches: Vec::new(), until: want.from, weight: 0 };
        Some(Box::new(Load {
            number: self.issued,
            most_weight: share,
            chunk,
            error: None,
            behind_damage: None,
        }))
    }

    /// `None` if the read was overtaken.
    pub fn handle_done(&mut self, now: Moment, load: Load, limits: &Limits) -> Option<Findings> {
        self.in_flight -= 1;
        let at = self.loading.iter().position(|&(number, _)| number == load.number)?;
        let file = self.loading.swap_remove(at).1.segment.file;
        self.weight += load.chunk.weight;
        // A round of reads may finish before anyone asks again, and each must last until then.
        while self.chunks.len() >= MOST_IN_FLIGHT.get()
            && (self.weight > limits.loaded || self.chunks.len() >= MOST_CHUNKS)
        {
            mark!("storage: a cold read pushes out another");
            self.weight -= self.chunks.pop_front().map_or(0, |(_, chunk)| chunk.weight);
        }
        // A search by time passes over batches.
        let read = load.chunk.want.time.is_none().then_some(load.chunk.want.from..load.chunk.until);
        let sound = read.into_iter().chain(load.behind_damage).collect();
        self.chunks.push_back((now + limits.linger, load.chunk));
        match load.error {
            Some(ScanError::Damaged(flaw)) => return Some(Findings { file, sound, flaw: Some(flaw) }),
            Some(ScanError::Passing(error)) => {
                tracing::warn!("cannot read {} for now: {error}", file.log_name());
                self.retry_at = Some(now + RETRY);
            }
            None => {}
        }
        Some(Findings { file, sound, flaw: None })
    }
}

/// The job that fills one chunk.
pub(crate) struct Load {
    number: u64,
    most_weight: u64,
    chunk: Chunk,
    error: Option<ScanError>,
    /// The sound batch at which the damage ends.
    behind_damage: Option<Range<Offset>>,
}

impl Load {
    pub fn run(&mut self, disk: &dyn Disk) {
        self.error = self.fill(disk).err();
    }

    fn fill(&mut self, disk: &dyn Disk) -> Result<(), ScanError> {
        let chunk = &mut self.chunk;
        let Want { segment, from, time } = chunk.want;
        let min_timestamp = time.unwrap_or(i64::MIN);
        let mut scan = Scan::new(disk, segment, from, min_timestamp)?;
        loop {
            let next = scan.next();
            if let Err(ScanError::Damaged(flaw)) = &next {
                chunk.until = flaw.offsets.start.max(from);
                if time.is_none() && matches!(scan.next(), Ok(Some(_))) {
                    self.behind_damage = Some(flaw.offsets.end..scan.offset());
                }
            } else {
                chunk.until = scan.offset().max(from);
            }
            let Some(batch) = next? else { break };
            if scan.offset() > from && batch.header().max_timestamp() >= min_timestamp {
                chunk.weight += (batch.len() + size_of::<Batch>()) as u64;
                // A few small batches must not pin the whole of the scan's buffer.
                let is_few = time.is_some() || chunk.weight < READ_AHEAD.get() as u64 / 2;
                chunk.batches.push(if is_few { Batch::copy_from(&batch).unwrap_or(batch) } else { batch });
                if time.is_some() || chunk.weight >= self.most_weight {
                    return Ok(());
                }
            }
        }
        chunk.until = segment.end;
        Ok(())
    }
}
