//! Progress is counted by link, so that a batch costs no message but its own.
//!
//! Both ends number the points that a leader wants confirmed: the end of each new batch, and a few more. The leader says up to
//! which number its own disk has them, and the follower answers with two: how far it has synced, by which its lateness is
//! judged, and how far it has [paired](crate::pair), which is what writes wait for. Before that it names any point that it
//! does not confirm. A session without a waiver needs no pair, and confirms what it has synced.

use std::collections::VecDeque;

use shoal_base::Offset;
use shoal_storage::Lsn;

use super::BadFrame;
use crate::message::{Message, Session};

/// A log up to this end, with the stamp of the session's epoch.
#[derive(Clone, Copy)]
pub struct Point {
    pub session: Session,
    pub end: Offset,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pairing {
    Confirmed,
    Declined,
    Waits,
}

/// How many of a link's points our own disk has.
#[derive(Default)]
struct OnDisk {
    unsynced: VecDeque<(Lsn, u64)>,
    synced: u64,
}

impl OnDisk {
    fn note_written(&mut self, lsn: Lsn, count: u64) {
        if count > self.unsynced.back().map_or(self.synced, |&(_, last)| last) {
            self.unsynced.push_back((lsn, count));
        }
    }

    /// Returns whether there are more now.
    fn note_synced(&mut self, synced: Lsn) -> bool {
        let before = self.synced;
        while let Some((_, count)) = self.unsynced.pop_front_if(|(lsn, _)| *lsn <= synced) {
            self.synced = count;
        }
        self.synced > before
    }
}

/// The end at which we lead.
#[derive(Default)]
pub struct Awaited {
    /// Those after the first `paired`. One that the follower has declined is `None`.
    points: VecDeque<Option<Point>>,
    paired: u64,
    synced: u64,
    /// So many have been handed out as synced.
    reviewed: u64,
    /// Until the follower has given a waiver, it needs no word of our disk.
    pub has_waivers: bool,
    ours: OnDisk,
}

impl Awaited {
    fn count(&self) -> u64 {
        self.paired + self.points.len() as u64
    }

    pub fn add(&mut self, point: Point) {
        self.points.push_back(Some(point));
    }

    /// What to tell the follower of our own disk.
    pub fn news(&mut self, written: Lsn, synced: Lsn) -> Option<Message> {
        self.ours.note_written(written, if self.has_waivers { self.count() } else { 0 });
        self.ours.note_synced(synced).then_some(Message::Synced(self.ours.synced))
    }

    pub fn decline(&mut self, number: u64) -> Result<(), BadFrame> {
        let point = number.checked_sub(self.paired).and_then(|place| self.points.get_mut(place as usize));
        point.map(|point| *point = None).ok_or(BadFrame::Protocol("an unknown point is declined"))
    }

    pub fn hear(&mut self, synced: u64, paired: u64) -> Result<(), BadFrame> {
        if synced > self.count() || paired > synced {
            return Err(BadFrame::Protocol("more is confirmed than was sent"));
        }
        self.synced = synced;
        Ok(())
    }

    /// Takes all before this number, which must have been [heard](Self::hear).
    pub fn take_paired(&mut self, paired: u64) -> impl Iterator<Item = Point> {
        let more = paired.saturating_sub(self.paired);
        self.paired += more;
        self.points.drain(..more as usize).flatten()
    }

    /// Those that the follower has synced and not yet paired, each once.
    pub fn newly_synced(&mut self) -> impl Iterator<Item = Point> {
        let from = std::mem::replace(&mut self.reviewed, self.synced).min(self.synced);
        let place = |number: u64| number.saturating_sub(self.paired) as usize;
        self.points.range(place(from)..place(self.synced)).flatten().copied()
    }
}

/// The end at which we follow.
#[derive(Default)]
pub struct Owed {
    /// Those that are neither paired nor declined, with their numbers.
    points: VecDeque<(u64, Point)>,
    count: u64,
    ours: OnDisk,
    pub theirs: u64,
    told: (u64, u64),
}

impl Owed {
    /// Returns its number.
    pub fn add(&mut self, point: Option<Point>) -> u64 {
        self.points.extend(point.map(|point| (self.count, point)));
        self.count += 1;
        self.count - 1
    }

    pub fn note_written(&mut self, lsn: Lsn) {
        self.ours.note_written(lsn, self.count);
    }

    /// Offers `settle` the synced points in order, with their numbers and whether the leader has them, until it keeps one waiting.
    pub fn settle(&mut self, synced: Lsn, mut settle: impl FnMut(u64, Point, bool) -> bool) {
        self.ours.note_synced(synced);
        let (ours, theirs) = (self.ours.synced, self.theirs);
        while self
            .points
            .pop_front_if(|&mut (it, point)| it < ours && settle(it, point, it < theirs))
            .is_some()
        {}
    }

    pub fn news(&mut self) -> Option<Message> {
        let synced = self.ours.synced;
        let paired = self.points.front().map_or(synced, |&(waiting, _)| waiting.min(synced));
        let is_news = std::mem::replace(&mut self.told, (synced, paired)) != (synced, paired);
        is_news.then_some(Message::Confirmed { synced, paired })
    }
}
