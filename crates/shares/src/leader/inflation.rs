//! Share groups look inside batches on the data thread, and a batch of 2 KB can inflate to 64 MB. So all of that goes through
//! here, where it is paced by the bytes that have come out.

use std::task::Poll;
use std::time::Duration;

use shoal_base::{Batch, Moment};
use shoal_records::{Codec, Records};

/// No batch is begun in a turn that has inflated this much, nor by a queue that is so far ahead of its pace.
const BURST: usize = 4 << 20;
/// That makes 100 MB a second for the broker.
const NANOS_A_BYTE: u64 = 10;
/// A queue gets at least this part of that, whatever the others do.
const LEAST_PART: u32 = 16;
const NEXT_TURN: Duration = Duration::from_millis(1);

/// Of the broker.
pub struct Inflation {
    /// The last in which anything was inflated, and how much.
    turn: (Moment, usize),
    paid_at: Moment,
}

/// Of one queue.
pub struct Pace {
    paid_at: Moment,
    /// Set if it has had to stop.
    pub resumes_at: Option<Moment>,
}

pub struct Inflater<'a> {
    pub now: Moment,
    pub all: &'a mut Inflation,
    pub own: &'a mut Pace,
}

impl Inflation {
    pub const NONE: Self = Self { turn: (Moment::START, 0), paid_at: Moment::START };
}

impl Pace {
    pub const RESTED: Self = Self { paid_at: Moment::START, resumes_at: None };
}

impl Inflater<'_> {
    /// `None` if the batch cannot be opened. The records end in an error after 64 MB, which only a mirror's can exceed.
    pub fn read<T>(&mut self, batch: &Batch, read: impl FnOnce(&mut Records) -> T) -> Poll<Option<T>> {
        let (now, Inflation { turn, paid_at }) = (self.now, &mut *self.all);
        let in_turn = if turn.0 == now { turn.1 } else { 0 };
        let debt = (self.own.paid_at - now).saturating_sub(time_of(BURST));
        if is_compressed(batch) && (in_turn >= BURST || !debt.is_zero()) {
            self.own.resumes_at = Some(now + debt.max(NEXT_TURN));
            return Poll::Pending;
        }
        let Ok(mut records) = Records::of(batch) else { return Poll::Ready(None) };
        let (found, bytes) = (read(&mut records), records.inflated());
        if bytes > 0 {
            (*turn, *paid_at) = ((now, in_turn + bytes), now.max(*paid_at) + time_of(bytes));
            self.own.paid_at = (now.max(self.own.paid_at) + time_of(bytes) * LEAST_PART).min(*paid_at);
        }
        Poll::Ready(Some(found))
    }
}

fn is_compressed(batch: &Batch) -> bool {
    Codec::of(batch.header()) != Ok(Codec::None)
}

fn time_of(bytes: usize) -> Duration {
    Duration::from_nanos(bytes as u64 * NANOS_A_BYTE)
}
