//! A leader may get all its work done, and yet so late that every write is overdue first. No job of its hangs, and no link
//! is lost, so only the outcome shows it: writes fail, and none is acknowledged.

use std::time::Duration;

use shoal_base::Moment;

/// From the first overdue write until it is reported, and from the last until it is forgotten.
const LONG: Duration = Duration::from_secs(5);
/// Writes must have been overdue over this much of that time, or it was one hiccup before the producers fell silent.
const LEAST_SPREAD: Duration = Duration::from_secs(2);

/// The first and the last time that a write was overdue, if no new one has been acknowledged since.
#[derive(Default)]
pub struct WriteStall(Option<Box<(Moment, Moment)>>);

impl WriteStall {
    pub fn review(&mut self, now: Moment, is_overdue: bool) {
        self.0.take_if(|spell| now - spell.1 >= LONG);
        if is_overdue {
            self.0.get_or_insert_with(|| Box::new((now, now))).1 = now;
        }
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// It stays so while the copies catch up with writes that have already failed.
    pub fn is_long(&self, now: Moment) -> bool {
        self.0.as_deref().is_some_and(|&(first, last)| now - first >= LONG && last - first >= LEAST_SPREAD)
    }
}
