//! Reads of batches that have left memory. Readers take turns, and a few loads run at a time. Each brings only what was
//! asked for, into a buffer of its own, so that a replay of old data takes no memory from writers or tailing readers.

mod buffer;
mod growth;
mod load;
mod queue;

use std::ops::Range;
use std::time::Duration;

use shoal_base::{Moment, Offset, PartitionId, Threshold, earliest, threshold};

use self::buffer::Buffer;
pub(crate) use self::load::{Chunk, Load};
use self::queue::Queue;
pub use self::queue::Reader;
use crate::limits::Limits;
use crate::segment::{FileId, Flaw, ScanError, Segment};

const MOST_IN_FLIGHT: Threshold<usize> = threshold!("storage: cold reads in flight", 4, 1);
/// The buffer has room for so many of the largest loads.
const LOADS_IN_THE_BUFFER: usize = 16;
/// While many clients wait, loads are smaller, so that each gets its turn as soon. They are at least this part of the largest.
const SMALLEST_SHARE: usize = 4;
const RETRY: Duration = Duration::from_millis(100);

/// Batches of one segment that end after `from`, or only the first of them as late as `time`.
#[derive(Clone, Copy)]
pub(crate) struct Want {
    /// Its end is lowered to where the tail begins.
    pub segment: Segment,
    pub from: Offset,
    pub before: Offset,
    pub time: Option<i64>,
    /// The first batch may be larger.
    pub max_bytes: usize,
}

/// Wants with the same key share one load.
type Key = (FileId, Option<i64>, Offset);

impl Want {
    pub fn all_from(segment: Segment, from: Offset) -> Self {
        Self { segment, from, before: segment.end, time: None, max_bytes: usize::MAX }
    }

    fn partition(&self) -> PartitionId {
        self.segment.file.partition
    }

    fn key(&self) -> Key {
        (self.segment.file, self.time, self.from)
    }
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
    queue: Queue,
    /// Each with its number. One that is no longer here when it is done has been overtaken.
    loading: Vec<(u64, Want)>,
    in_flight: usize,
    pub issued: u64,
    pub buffer: Buffer,
    retry_at: Option<Moment>,
}

impl Reads {
    /// The caller looks again when a load of that log has ended.
    pub fn ask(&mut self, reader: Reader, want: Want) {
        if self.loading.iter().all(|(_, other)| other.key() != want.key()) {
            self.queue.push(reader, want);
        }
    }

    /// Whether one more load would push out nothing that is still wanted.
    pub fn have_room_to_spare(&self, limits: &Limits) -> bool {
        let unread = self.buffer.unread_bytes() * LOADS_IN_THE_BUFFER / limits.loaded as usize;
        self.queue.len() + self.in_flight + unread < LOADS_IN_THE_BUFFER - MOST_IN_FLIGHT.get()
    }

    pub fn give_up(&mut self, reader: Reader) {
        self.queue.remove_reader(reader);
    }

    /// Drops all that is known of a log whose past has changed. Returns whether anyone was waiting.
    pub fn forget(&mut self, id: PartitionId) -> bool {
        let asked = self.queue.len() + self.loading.len();
        self.queue.remove_log(id);
        self.loading.retain(|(_, want)| want.partition() != id);
        self.buffer.remove_log(id);
        self.queue.len() + self.loading.len() < asked
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.buffer.deadline(), self.retry_at])
    }

    pub fn poll(&mut self, now: Moment, limits: &Limits) -> Option<Box<Load>> {
        self.buffer.expire(now);
        self.retry_at.take_if(|at| *at <= now);
        if self.in_flight == MOST_IN_FLIGHT.get() || self.retry_at.is_some() {
            return None;
        }
        let mut want = self.queue.pop()?;
        let rounds = SMALLEST_SHARE.min(1 + self.queue.clients() / MOST_IN_FLIGHT.get());
        want.max_bytes = want.max_bytes.min(limits.loaded as usize / LOADS_IN_THE_BUFFER / rounds);
        self.issued += 1;
        self.in_flight += 1;
        self.loading.push((self.issued, want));
        Some(Box::new(Load::new(self.issued, want, self.buffer.point_at(want))))
    }

    /// `None` if the read was overtaken. The buffer may grow by `most_extra`.
    pub fn handle_done(
        &mut self,
        now: Moment,
        load: Load,
        limits: &Limits,
        most_extra: usize,
    ) -> Option<Findings> {
        self.in_flight -= 1;
        let at = self.loading.iter().position(|&(number, _)| number == load.number)?;
        let (_, want) = self.loading.swap_remove(at);
        let file = want.segment.file;
        // A search by time passes over batches.
        let read = want.time.is_none().then_some(want.from..load.chunk.until);
        let sound = read.into_iter().chain(load.behind_damage).collect();
        self.buffer.insert(now + limits.linger, want.key(), load.chunk, limits.loaded as usize, most_extra);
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
