//! What loads have brought, kept briefly for whoever asked and for readers just behind.

use std::collections::{BTreeMap, VecDeque};

use shoal_base::{Moment, Offset, PartitionId, Recent, mark};

use super::growth::Growth;
use super::{Chunk, Key, MOST_IN_FLIGHT, Want};
use crate::segment::{FileId, Point};

const MOST_CHUNKS: usize = 1024;
/// About one for each partition of each consumer that is behind.
const POINTS: usize = 8192;

#[derive(Default)]
pub(crate) struct Buffer {
    /// Each with whether anybody has looked at it.
    chunks: BTreeMap<Key, (Chunk, bool)>,
    /// Each with its expiry, oldest first.
    order: VecDeque<(Moment, Key)>,
    bytes: usize,
    unread_bytes: usize,
    growth: Growth,
    /// Where loads have ended. The next begins just there, and not at the last point of the index. They never go out of
    /// date, since a file only grows.
    points: Recent<(FileId, Offset), Point, POINTS>,
}

impl Buffer {
    pub fn has(&self, want: Want) -> bool {
        self.key_for(want).is_some()
    }

    pub fn read(&mut self, want: Want) -> Option<&Chunk> {
        let (chunk, is_read) = self.chunks.get_mut(&self.key_for(want)?)?;
        if !*is_read {
            (*is_read, self.unread_bytes) = (true, self.unread_bytes - chunk.bytes);
        }
        Some(chunk)
    }

    fn key_for(&self, want: Want) -> Option<Key> {
        let (&key, (chunk, _)) = self.chunks.range(..=want.key()).next_back()?;
        let (file, time, from) = key;
        let is_of_use =
            (file, time) == (want.segment.file, want.time) && (time.is_none() || from == want.from);
        (is_of_use && want.from < chunk.until).then_some(key)
    }

    pub(super) fn point_at(&self, want: Want) -> Option<Point> {
        self.points.get(&(want.segment.file, want.from)).copied().filter(|_| want.time.is_none())
    }

    pub fn extra_bytes(&self) -> usize {
        self.growth.extra_bytes
    }

    pub(super) fn unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    pub(super) fn insert(
        &mut self,
        expiry: Moment,
        key: Key,
        chunk: Chunk,
        usual_bytes: usize,
        most_extra: usize,
    ) {
        let most_bytes = usual_bytes + self.growth.note_load(key, chunk.bytes, most_extra);
        if self.chunks.contains_key(&key) {
            self.remove_all(|it| it == key);
        }
        // A round of loads may finish before anyone looks, and each must last until then.
        while self.order.len() >= MOST_IN_FLIGHT.get()
            && (self.bytes + chunk.bytes > most_bytes || self.order.len() >= MOST_CHUNKS)
        {
            mark!("storage: a cold read pushes out another");
            let at = self.order.iter().position(|(_, key)| self.chunks[key].1).unwrap_or(0);
            let (expiry, key) = self.order[at];
            self.growth.note_eviction(key, self.chunks[&key].0.until, expiry);
            self.remove(at);
        }
        if let Some(point) = chunk.end_point {
            self.points.insert((key.0, point.offset), point);
        }
        (self.bytes, self.unread_bytes) = (self.bytes + chunk.bytes, self.unread_bytes + chunk.bytes);
        self.chunks.insert(key, (chunk, false));
        self.order.push_back((expiry, key));
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        self.order.front().map(|&(expiry, _)| expiry)
    }

    pub(super) fn expire(&mut self, now: Moment) {
        while self.deadline().is_some_and(|expiry| expiry <= now) {
            self.remove(0);
        }
        match self.order.is_empty() {
            true => self.growth = Growth::default(),
            false => self.growth.expire(now),
        }
    }

    pub(super) fn remove_log(&mut self, id: PartitionId) {
        self.remove_all(|(file, ..)| file.partition == id);
    }

    fn remove_all(&mut self, goes: impl Fn(Key) -> bool) {
        for at in (0..self.order.len()).rev() {
            if goes(self.order[at].1) {
                self.remove(at);
            }
        }
    }

    fn remove(&mut self, at: usize) {
        let (_, key) = self.order.remove(at).expect("the caller has found it");
        let (chunk, is_read) = self.chunks.remove(&key).expect("each key has a chunk");
        self.bytes -= chunk.bytes;
        self.unread_bytes -= if is_read { 0 } else { chunk.bytes };
    }
}
