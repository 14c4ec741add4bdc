//! How much one response may take: of its client's limit, of the broker's memory, and of the deciding thread's time.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Batches, Moment, Threshold, threshold};

use crate::ConnectionId;

/// What all large responses share, from when they are gathered until their clients ask again.
const ROOM: Threshold<usize> = threshold!("api: bytes of large responses", 64 << 20, 16 << 10);
/// Any response may have this part of that room, however many others there are.
const LEAST_SHARE: usize = 32;
/// By then a client has read its response or hung up. One that does neither is left to the scheduler.
const HELD_FOR: Duration = Duration::from_secs(30);
/// Of one look at the log.
const READ_BYTES: usize = 1 << 20;
/// Smaller pieces are copied one by one as the response is put together, and writers wait meanwhile.
const COPIED_BELOW: usize = 4 << 10;
const MOST_COPIED: usize = 2 << 20;

pub(super) struct Budget {
    pub min_bytes: usize,
    /// The client's limit.
    pub max_bytes: usize,
    /// Ours.
    pub share: usize,
    pub bytes: usize,
    copied: usize,
    /// Of the batches with which reads have begun.
    largest_batch: Option<usize>,
}

impl Budget {
    pub fn new(min_bytes: usize, max_bytes: usize) -> Self {
        Self { min_bytes, max_bytes, share: 0, bytes: 0, copied: 0, largest_batch: None }
    }

    /// Forgets what has been gathered.
    pub fn reset(&mut self) {
        *self = Self::new(self.min_bytes, self.max_bytes);
    }

    pub fn left(&self) -> usize {
        if self.copied < MOST_COPIED { self.limit().saturating_sub(self.bytes) } else { 0 }
    }

    fn limit(&self) -> usize {
        self.max_bytes.min(self.share)
    }

    /// What one read asks for, of a partition that may have so much more.
    pub fn read_bytes(&self, room: usize) -> usize {
        room.min(READ_BYTES).min(self.left())
    }

    /// What it may bring, since a partition's first batch may pass the partition's limit.
    pub fn expected_bytes(&self, room: usize) -> usize {
        room.min(READ_BYTES).max(self.largest_batch.unwrap_or(READ_BYTES))
    }

    /// Whether what the disk would bring is likely to fit, behind so many bytes that are on their way.
    pub fn is_worth_loading(&self, coming: usize, expected: usize) -> bool {
        self.left().saturating_sub(coming) >= expected.min(self.limit() / 2)
    }

    pub fn add(&mut self, piece: &Batches) {
        self.bytes += piece.len();
        self.copied += if piece.len() < COPIED_BELOW { piece.len() } else { 0 };
        self.largest_batch = self.largest_batch.max(Some(piece.first().size()));
    }
}

/// Responses that may still be on their way to their clients.
#[derive(Default)]
pub(super) struct LargeResponses {
    sent: FxHashMap<ConnectionId, (Moment, usize)>,
    by_age: BTreeSet<(Moment, ConnectionId)>,
    bytes: usize,
}

impl LargeResponses {
    /// For one more, while other fetches have gathered so much. Even shares fill two thirds of the room, and leave the rest to newcomers.
    pub fn share(&mut self, now: Moment, gathered: usize) -> usize {
        while let Some(&(_, oldest)) = self.by_age.first().filter(|(at, _)| now - *at >= HELD_FOR) {
            self.forget(oldest);
        }
        let (room, responses) = (ROOM.get(), self.sent.len() + 1);
        (room / 3 * 2 / responses).min(room.saturating_sub(self.bytes + gathered)).max(room / LEAST_SHARE)
    }

    pub fn note(&mut self, now: Moment, connection: ConnectionId, bytes: usize) {
        if bytes >= ROOM.get() / LEAST_SHARE / 2 {
            assert!(self.sent.insert(connection, (now, bytes)).is_none(), "its request has ended the last");
            self.by_age.insert((now, connection));
            self.bytes += bytes;
        }
    }

    /// A connection's next request is read only once its last response is all but written.
    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some((at, bytes)) = self.sent.remove(&connection) {
            self.by_age.remove(&(at, connection));
            self.bytes -= bytes;
        }
    }
}
