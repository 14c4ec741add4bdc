//! The writes that a leader has taken and has yet to answer.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::{Moment, NewBatch, Offset};

use super::write_stall::WriteStall;
use crate::context::Context;
use crate::notice::{Notice, Refusal, SequenceHint, Waiter, Writer, Written};
use crate::timeouts::WRITE_TIMEOUT;

#[derive(Default)]
pub struct Writes {
    /// Every copy that counts has synced a high watermark of at least this.
    pub acknowledged: Offset,
    /// In the order of their ends, all above `acknowledged`.
    waiting: VecDeque<Waiting>,
    pub doubted: Vec<Doubted>,
    /// No later epoch had begun by this round of the read barrier, since a write that was taken then has been committed.
    pub confirmed_round: u64,
    /// When a record was last committed.
    pub moved_at: Moment,
    /// When this broker's own disk last owed a sync for longer than any stall explains.
    pub crawled_at: Option<Moment>,
    /// Writes have waited too long for any progress, and new ones are refused until that changes.
    pub stuck: bool,
    pub write_stall: WriteStall,
}

struct Waiting {
    end: Offset,
    waiter: Waiter,
    written: Written,
    since: Moment,
    expires_at: Moment,
    /// The broker's last round of the [read barrier](crate::barrier) when it was taken.
    round: u64,
}

impl Waiting {
    fn new(cx: &Context, end: Offset, Writer { waiter, timeout }: Writer, written: Written) -> Self {
        let (since, round) = (cx.now.at, cx.broker.rounds.last());
        Self { end, waiter, written, since, expires_at: since + timeout.max(WRITE_TIMEOUT), round }
    }
}

/// A batch that waits for its original to come from the disk.
pub struct Doubted {
    pub batch: NewBatch,
    pub shown: SequenceHint,
    pub writer: Writer,
    pub since: Moment,
}

impl Writes {
    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn need_review(&self) -> bool {
        self.stuck || self.write_stall.is_on() || self.are_waiting() || !self.doubted.is_empty()
    }

    pub fn longest_wait(&self, now: Moment) -> Duration {
        self.waiting.iter().map(|write| now - write.since).max().unwrap_or_default()
    }

    /// Whether some write fails within this time, unless its partition makes progress or it is acknowledged.
    pub fn fail_within(&self, now: Moment, time: Duration) -> bool {
        let fails_at = |write: &Waiting| write.expires_at.min(write.since.max(self.moved_at) + WRITE_TIMEOUT);
        self.waiting.iter().any(|write| fails_at(write) < now + time)
    }

    /// Refuses those whose writers wait no longer. They stay in the log.
    pub fn expire(&mut self, cx: &mut Context) {
        let has_expired = |write: &Waiting| write.expires_at < cx.now.at;
        let expired = self.waiting.iter().filter(|write| has_expired(write));
        cx.notices.extend(expired.map(|write| Notice::Written(write.waiter, Err(Refusal::Overdue))));
        self.waiting.retain(|write| !has_expired(write));
    }

    /// For a batch that has just been appended.
    pub fn add(&mut self, cx: &Context, end: Offset, writer: Writer, written: Written) {
        assert!(self.waiting.back().map_or(self.acknowledged, |last| last.end) < end, "writes wait in order");
        self.waiting.push_back(Waiting::new(cx, end, writer, written));
    }

    /// A retry waits as long as its original.
    pub fn add_retry(&mut self, cx: &mut Context, end: Offset, writer: Writer, written: Written) {
        let place = self.waiting.partition_point(|earlier| earlier.end <= end);
        self.waiting.insert(place, Waiting::new(cx, end, writer, written));
        self.acknowledge(cx);
    }

    pub fn note_commit(&mut self, held: Offset) {
        let committed = self.waiting.range(..self.waiting.partition_point(|write| write.end <= held));
        if let Some(round) = committed.rev().find(|write| write.written.is_new).map(|write| write.round) {
            self.confirmed_round = self.confirmed_round.max(round);
        }
    }

    /// The writes have waited for so many followers.
    pub fn acknowledge_until(&mut self, cx: &mut Context, known: Offset, followers: usize) {
        if known > self.acknowledged {
            (self.acknowledged, self.stuck) = (known, false);
            let done = self.waiting.iter().take_while(|write| write.end <= known);
            for wait in done.filter(|write| write.written.is_new).map(|write| cx.now.at - write.since) {
                cx.broker.pace.note_wait(wait, followers);
                cx.broker.upload_pace.note_wait(wait, followers);
            }
            self.acknowledge(cx);
        }
    }

    /// No write waits while the ISR is below `min_isr`: none is accepted, and those that waited have failed.
    fn acknowledge(&mut self, cx: &mut Context) {
        while let Some(done) = self.waiting.pop_front_if(|first| first.end <= self.acknowledged) {
            if done.written.is_new {
                self.write_stall.end();
            }
            cx.notices.push_back(Notice::Written(done.waiter, Ok(done.written)));
        }
    }

    pub fn fail(&mut self, cx: &mut Context, refusal: Refusal) {
        let waiters = self
            .waiting
            .drain(..)
            .map(|it| it.waiter)
            .chain(self.doubted.drain(..).map(|it| it.writer.waiter));
        cx.notices.extend(waiters.map(|waiter| Notice::Written(waiter, Err(refusal))));
    }

    pub fn give_up_doubted_of(&mut self, cx: &mut Context, producer: i64) {
        let is_its =
            |it: &mut Doubted| it.batch.header().sequence().is_some_and(|it| it.producer == producer);
        let its = self.doubted.extract_if(.., is_its);
        cx.notices.extend(its.map(|it| Notice::Written(it.writer.waiter, Err(Refusal::Overdue))));
    }

    /// Refuses the batches that have waited longer for their originals.
    pub fn give_up_doubted(&mut self, cx: &mut Context, timeouts: Duration) {
        let overdue = self.doubted.extract_if(.., |it| cx.now.at - it.since > timeouts);
        cx.notices.extend(overdue.map(|it| Notice::Written(it.writer.waiter, Err(Refusal::Overdue))));
    }
}
