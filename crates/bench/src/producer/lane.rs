//! One producer's writes to one partition: batching, sequence numbers, and what to send again. No I/O.
//!
//! Any failure sends every unacknowledged batch again, unchanged and in order, and the broker drops those
//! that it has. That starts a new round, and the failures that the old round still brings are ignored.

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::clock::Micros;
use crate::record::Write;

/// A broker remembers this many batches of a producer, so it could not recognise an older one's retry.
pub const MAX_IN_FLIGHT: usize = 5;

pub struct Lane {
    batch_bytes: u32,
    unsent: VecDeque<Write>,
    unsent_bytes: u64,
    /// Sent at least once and not acknowledged, oldest first.
    batches: VecDeque<Batch>,
    epoch: i16,
    /// The record number that has sequence 0 in this epoch.
    epoch_start: u32,
    /// Kafka lets a producer that it does not know start at any sequence, so a second batch could overtake
    /// a refused first. Until one is acknowledged in this epoch, batches go one at a time.
    known_to_broker: bool,
    next_number: u32,
    next_ordinal: usize,
    round: u32,
}

pub struct Batch {
    pub writes: SmallVec<[Write; 1]>,
    pub epoch: i16,
    pub sequence: u32,
    number: u32,
    ordinal: usize,
    in_flight: bool,
    /// The first time, and the last.
    pub sent: std::cell::Cell<(Micros, Micros)>,
}

/// Names one sending of one batch.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    /// Of the batch's first record.
    pub number: u32,
    pub count: u32,
    round: u32,
}

impl Lane {
    pub fn new(epoch: i16, batch_bytes: u32) -> Self {
        Self {
            batch_bytes,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            batches: VecDeque::new(),
            epoch,
            epoch_start: 0,
            known_to_broker: false,
            next_number: 0,
            next_ordinal: 0,
            round: 0,
        }
    }

    pub fn push(&mut self, write: Write) {
        self.unsent_bytes += u64::from(write.value_bytes);
        self.unsent.push_back(write);
    }

    pub fn in_flight(&self) -> bool {
        self.batches.iter().any(|batch| batch.in_flight)
    }

    /// When there will be something to send, unless that waits for an answer or a write.
    pub fn ready_at(&self, linger: Micros) -> Option<Micros> {
        if self.batches.iter().any(|batch| !batch.in_flight) {
            return Some(0);
        }
        let oldest = self.unsent.front().filter(|_| self.has_room())?;
        Some(if self.unsent_bytes >= self.batch_bytes.into() { 0 } else { oldest.due + linger })
    }

    pub fn send(&mut self) -> Option<(Ticket, &Batch)> {
        let index = self.batches.iter().position(|batch| !batch.in_flight).or_else(|| self.close_batch())?;
        let batch = &mut self.batches[index];
        batch.in_flight = true;
        Some((Ticket { number: batch.number, count: batch.writes.len() as u32, round: self.round }, batch))
    }

    /// The batch, unless it was settled before.
    pub fn acknowledge(&mut self, ticket: Ticket) -> Option<Batch> {
        let index = self.batches.iter().position(|batch| batch.number == ticket.number)?;
        self.known_to_broker = true;
        self.batches.remove(index)
    }

    /// Whether a failure of this sending is news.
    pub fn awaits(&self, ticket: Ticket) -> bool {
        ticket.round == self.round && self.batches.iter().any(|batch| batch.number == ticket.number)
    }

    pub fn rewind(&mut self) {
        self.round += 1;
        self.batches.iter_mut().for_each(|batch| batch.in_flight = false);
    }

    /// Gives up every batch that has been sent, and returns their writes. Any may have been
    /// stored, so none can go again under a new sequence; a new epoch fences those still on their way.
    pub fn abandon(&mut self) -> Vec<Write> {
        self.round += 1;
        self.epoch = self.epoch.saturating_add(1);
        self.epoch_start = self.next_number;
        self.known_to_broker = false;
        self.batches.drain(..).flat_map(|batch| batch.writes).collect()
    }

    /// Gives up the writes that were due before `cutoff`, and returns all that this fails.
    pub fn expire(&mut self, cutoff: Micros) -> Vec<Write> {
        let overdue = self.batches.front().is_some_and(|batch| batch.writes[0].due < cutoff);
        let mut failed = if overdue { self.abandon() } else { Vec::new() };
        while let Some(write) = self.take_unsent_if(|write| write.due < cutoff) {
            failed.push(write);
        }
        failed
    }

    fn has_room(&self) -> bool {
        let window = if self.known_to_broker { MAX_IN_FLIGHT } else { 1 };
        self.batches.front().is_none_or(|oldest| self.next_ordinal - oldest.ordinal < window)
    }

    fn close_batch(&mut self) -> Option<usize> {
        let has_room = self.has_room();
        let first = self.take_unsent_if(|_| has_room)?;
        let mut room = self.batch_bytes.saturating_sub(first.value_bytes);
        let mut writes = SmallVec::from_buf([first]);
        while let Some(write) = self.take_unsent_if(|write| write.value_bytes <= room) {
            room -= write.value_bytes;
            writes.push(write);
        }
        let (number, ordinal) = (self.next_number, self.next_ordinal);
        self.next_number += writes.len() as u32;
        self.next_ordinal += 1;
        let sequence = number - self.epoch_start;
        self.batches.push_back(Batch {
            writes,
            epoch: self.epoch,
            sequence,
            number,
            ordinal,
            in_flight: false, sent: Default::default(),
        });
        Some(self.batches.len() - 1)
    }

    fn take_unsent_if(&mut self, wanted: impl FnOnce(&mut Write) -> bool) -> Option<Write> {
        self.unsent.pop_front_if(wanted).inspect(|write| self.unsent_bytes -= u64::from(write.value_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes of 100 bytes, due at 0, 1, 2 and so on.
    fn lane(writes: u64, batch_bytes: u32) -> Lane {
        let mut lane = Lane::new(0, batch_bytes);
        (0..writes).for_each(|due| lane.push(Write { due, key: 0, value_bytes: 100 }));
        lane
    }

    /// Sends all that may be sent, and gives the tickets and each batch's (epoch, sequence).
    fn send_all(lane: &mut Lane) -> (Vec<Ticket>, Vec<(i16, u32)>) {
        std::iter::from_fn(|| lane.send().map(|(ticket, batch)| (ticket, (batch.epoch, batch.sequence))))
            .unzip()
    }

    fn introduced(writes: u64, batch_bytes: u32) -> Lane {
        let mut lane = lane(writes, batch_bytes);
        let (tickets, sent) = send_all(&mut lane);
        assert_eq!(sent, [(0, 0)], "the first batch goes alone");
        lane.acknowledge(tickets[0]).unwrap();
        lane
    }

    #[test]
    fn a_batch_lingers_until_it_is_full() {
        assert_eq!(lane(0, 300).ready_at(50), None);
        assert_eq!(lane(2, 300).ready_at(50), Some(50));
        assert_eq!(lane(3, 300).ready_at(50), Some(0));
    }

    #[test]
    fn a_retry_repeats_the_same_batches_whatever_was_written_since() {
        let mut lane = introduced(5, 200);
        let (tickets, sent) = send_all(&mut lane);
        assert_eq!(sent, [(0, 2), (0, 4)]);
        lane.push(Write { due: 9, key: 0, value_bytes: 100 });
        lane.rewind();
        assert!(!lane.awaits(tickets[1]));
        assert_eq!(send_all(&mut lane).1, [(0, 2), (0, 4), (0, 5)]);
    }

    #[test]
    fn never_runs_more_than_five_batches_past_the_oldest_unacknowledged() {
        let mut lane = introduced(20, 1);
        let (tickets, _) = send_all(&mut lane);
        assert_eq!(tickets.len(), MAX_IN_FLIGHT);
        lane.acknowledge(tickets[1]).unwrap();
        assert_eq!(lane.ready_at(0), None);
        lane.acknowledge(tickets[0]).unwrap();
        assert_eq!(send_all(&mut lane).1, [(0, 6), (0, 7)]);
        assert!(lane.acknowledge(tickets[0]).is_none());
    }

    #[test]
    fn after_giving_up_it_starts_a_new_epoch_and_resends_nothing() {
        let mut lane = introduced(8, 1);
        send_all(&mut lane);
        assert_eq!(lane.expire(1), []);
        assert_eq!(lane.expire(2).len(), MAX_IN_FLIGHT);
        let (tickets, sent) = send_all(&mut lane);
        assert_eq!((tickets[0].number, sent), (6, vec![(1, 0)]));
    }
}
