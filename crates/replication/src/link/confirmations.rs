//! Progress is counted by [channel](super::channels), so that a batch costs no message but its own.
//!
//! Both ends number the points that a leader wants confirmed: the end of each new batch, and a few more. The follower answers
//! with how many it has synced. Before that it names any point that it does not confirm.

use std::collections::VecDeque;

use shoal_base::Offset;
use shoal_storage::Lsn;

use super::frames::BadFrame;
use crate::message::Session;

/// A log up to this end, with the stamp of the session's epoch.
#[derive(Clone, Copy)]
pub struct Point {
    pub session: Session,
    pub end: Offset,
}

/// The end at which we lead.
#[derive(Default)]
pub struct Awaited {
    /// Those after the first `confirmed`. One that the follower has declined is `None`.
    points: VecDeque<Option<Point>>,
    confirmed: u64,
}

impl Awaited {
    pub fn add(&mut self, point: Point) {
        self.points.push_back(Some(point));
    }

    pub fn decline(&mut self, number: u64) -> Result<(), BadFrame> {
        let point = number.checked_sub(self.confirmed).and_then(|place| self.points.get_mut(place as usize));
        point.map(|point| *point = None).ok_or(BadFrame::Protocol("an unknown point is declined"))
    }

    /// Takes all before this number.
    pub fn take(&mut self, count: u64) -> Result<impl Iterator<Item = Point>, BadFrame> {
        let more = count.saturating_sub(self.confirmed);
        if more > self.points.len() as u64 {
            return Err(BadFrame::Protocol("more is confirmed than was sent"));
        }
        self.confirmed += more;
        Ok(self.points.drain(..more as usize).flatten())
    }
}

/// The end at which we follow.
#[derive(Default)]
pub struct Owed {
    /// Those that are neither confirmed nor declined, with their numbers.
    points: VecDeque<(u64, Point)>,
    count: u64,
    /// How many our disk has once it has synced so far.
    unsynced: VecDeque<(Lsn, u64)>,
    synced: u64,
}

impl Owed {
    /// Returns its number.
    pub fn add(&mut self, point: Option<Point>) -> u64 {
        if let Some(point) = point {
            self.points.push_back((self.count, point));
        }
        self.count += 1;
        self.count - 1
    }

    pub fn note_written(&mut self, lsn: Lsn) {
        assert!(
            self.unsynced.back().is_none_or(|&(last, _)| last <= lsn),
            "points are synced in their order"
        );
        if self.count > self.unsynced.back().map_or(self.synced, |&(_, last)| last) {
            self.unsynced.push_back((lsn, self.count));
        }
    }

    /// Hands `each` the points that have been synced since. If there are any, it returns how many are synced in all.
    pub fn take(&mut self, synced: Lsn, mut each: impl FnMut(u64, Point)) -> Option<u64> {
        self.synced = std::iter::from_fn(|| self.unsynced.pop_front_if(|(lsn, _)| *lsn <= synced)).last()?.1;
        while let Some((number, point)) = self.points.pop_front_if(|(number, _)| *number < self.synced) {
            each(number, point);
        }
        Some(self.synced)
    }
}
