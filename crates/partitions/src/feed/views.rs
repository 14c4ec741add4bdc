//! A subscriber's end of a feed: the views and the newest batches that it has been pushed, and what it has yet to ask.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Batches, Moment, Offset, PartitionId, Threshold, threshold};
use shoal_replication::{Claim, Isolation, Read};
use shoal_storage::Span;

use super::{Asks, Pushes, Stream, Ticket, Tickets, UPDATE_BYTES, Update, View, WINDOW};
use crate::{Extent, FetchPosition, Serving};

/// The batches that one subscriber keeps. A consumer that falls further behind reads from the log.
const KEPT_BYTES: Threshold<usize> = threshold!("partitions: bytes that a subscriber keeps", 16 << 20, 1024);
/// A batch may hold on to a larger buffer, so it is kept about as long as the log itself keeps it in memory.
const KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Views {
    streams: FxHashMap<Stream, Mirror>,
    /// Each push of batches that is still counted, oldest first.
    kept: VecDeque<Kept>,
    kept_bytes: usize,
    /// The tickets up to this one have been reported.
    told_ticket: Ticket,
    asks: Asks,
    served: FxHashMap<PartitionId, usize>,
}

/// What is known of one stream.
struct Mirror {
    view: View,
    asked: Tickets,
    /// The last ticket that has wanted to pass since the view came without asking, and since when any has.
    put_off: Option<(Ticket, Moment)>,
    /// Every batch with one of these offsets is among the pieces.
    offsets: Range<Offset>,
    pieces: VecDeque<Batches>,
}

struct Kept {
    since: Moment,
    stream: Stream,
    end: Offset,
    bytes: usize,
}

/// Which of a partition's readers must look again.
pub enum Woken {
    All,
    AtBarrier,
}

impl Views {
    pub fn handle_pushes(&mut self, now: Moment, pushes: Pushes, mut wake: impl FnMut(PartitionId, Woken)) {
        self.asks.received_bytes[pushes.feed] += pushes.bytes;
        let mut pieces = pushes.pieces.into_iter();
        for Update { stream, view, is_news, offsets, pieces: count } in pushes.updates {
            wake(stream.0, if is_news || view.is_none() { Woken::All } else { Woken::AtBarrier });
            let Some(view) = view else {
                self.streams.remove(&stream);
                continue;
            };
            let mirror = self.streams.entry(stream).or_insert_with(|| Mirror {
                view,
                asked: Tickets::default(),
                put_off: None,
                offsets: offsets.start..offsets.start,
                pieces: VecDeque::new(),
            });
            // The readers that are woken say again what they want.
            (mirror.view, mirror.put_off) = (view, None);
            let (end, bytes) = (offsets.end, mirror.extend(offsets, pieces.by_ref().take(count)));
            if bytes > 0 {
                self.kept.push_back(Kept { since: now, stream, end, bytes: UPDATE_BYTES + bytes });
                self.kept_bytes += UPDATE_BYTES + bytes;
            }
        }
        self.expire(now);
    }

    /// Drops the batches that are too old or too many.
    pub fn expire(&mut self, now: Moment) {
        while let Some(Kept { stream, end, bytes, .. }) =
            self.kept.pop_front_if(|it| self.kept_bytes > KEPT_BYTES.get() || it.since + KEPT_FOR <= now)
        {
            self.kept_bytes -= bytes;
            if let Some(Mirror { offsets, pieces, .. }) = self.streams.get_mut(&stream) {
                while pieces.pop_front_if(|piece| piece.end_offset() <= end).is_some() {}
                offsets.start = end.clamp(offsets.start, offsets.end);
            }
        }
    }

    /// Whether [`Self::expire`] has anything left to drop.
    pub fn keeps_batches(&self) -> bool {
        !self.kept.is_empty()
    }

    /// To be called when a fetch arrives.
    pub fn note_arrival(&mut self) -> Ticket {
        self.asks.last_ticket.0 += 1;
        self.asks.last_ticket
    }

    /// `None` if only the partition's owner can answer this consumer.
    pub fn examine(&self, at: FetchPosition, isolation: Isolation) -> Option<Extent> {
        let View { epoch, extent, intact_from, .. } = self.streams.get(&(at.id, isolation))?.view;
        let may_serve = at.may_follow || !matches!(extent.serving, Serving::AsFollower { .. });
        let is_within = (intact_from..=extent.log_end).contains(&at.offset);
        (may_serve && is_within && (at.epoch < 0 || at.epoch == epoch.0)).then_some(extent)
    }

    /// Whether the ticket has passed the read barrier, if there is a view. If it has not, the feed is asked, and the
    /// partition's readers are woken once that has answered.
    pub fn pass_barrier(&mut self, stream: Stream, ticket: Ticket, claim: Claim) -> Option<bool> {
        let mirror = self.streams.get_mut(&stream)?;
        let has_passed = mirror.view.passed.covers(ticket, claim);
        if !has_passed {
            mirror.ask(stream, ticket, claim, &mut self.asks);
        }
        Some(has_passed)
    }

    /// The same for a fetch that can wait. The feed is asked only by [`Self::ask_for_put_off`], unless a view covers it before.
    pub fn pass_barrier_soon(
        &mut self,
        now: Moment,
        stream: Stream,
        ticket: Ticket,
        claim: Claim,
    ) -> Option<bool> {
        let Mirror { view, put_off, .. } = self.streams.get_mut(&stream)?;
        let has_passed = view.passed.covers(ticket, claim);
        if !has_passed {
            let (last, _) = put_off.get_or_insert((ticket, now));
            *last = ticket.max(*last);
            self.asks.peers.add(view.peers);
        }
        Some(has_passed)
    }

    /// Asks for the passes that will have been put off for so long by then.
    pub fn ask_for_put_off(&mut self, by: Moment, longest: Duration) {
        for (&stream, mirror) in &mut self.streams {
            if let Some((ticket, _)) = mirror.put_off.take_if(|(_, since)| *since + longest <= by) {
                mirror.ask(stream, ticket, Claim::Absence, &mut self.asks);
            }
        }
    }

    /// `None` if the batches from that offset on are not here.
    pub fn read(&mut self, Read { id, from, isolation, pick, .. }: Read) -> Option<Span> {
        let mirror = self.streams.get_mut(&(id, isolation)).filter(|it| it.offsets.contains(&from))?;
        // Its only reader is past them.
        while let Some(piece) =
            mirror.pieces.pop_front_if(|it| !mirror.view.is_shared && it.end_offset() <= from)
        {
            mirror.offsets.start = piece.end_offset();
        }
        let Mirror { offsets, pieces, .. } = mirror;
        let first = pieces.partition_point(|piece| piece.end_offset() <= from);
        Some(Span::of(pieces.range(first..).cloned(), from..offsets.end, pick))
    }

    pub fn count_served(&mut self, id: PartitionId, bytes: usize) {
        *self.served.entry(id).or_default() += bytes;
    }

    /// Has the next asks say what has been served.
    pub fn report_served(&mut self) {
        self.asks.served.extend(self.served.drain());
    }

    pub fn has_asks(&self) -> bool {
        let Asks { last_ticket, peers, passes, received_bytes, served } = &self.asks;
        self.told_ticket < *last_ticket
            || !peers.is_empty()
            || !passes.is_empty()
            || received_bytes.iter().any(|&bytes| bytes >= WINDOW.get() / 4)
            || !served.is_empty()
    }

    pub fn take_asks(&mut self) -> Asks {
        self.told_ticket = self.asks.last_ticket;
        mem::replace(&mut self.asks, Asks { last_ticket: self.told_ticket, ..Asks::default() })
    }
}

impl Mirror {
    /// An absence can wait for a peer for which a presence would not, so each claim is asked for by itself.
    fn ask(&mut self, stream: Stream, ticket: Ticket, claim: Claim, asks: &mut Asks) {
        if !self.asked.covers(ticket, claim) {
            self.asked.0[claim as usize] = ticket;
            asks.passes.push((stream, ticket, claim));
        }
    }

    /// Takes the batches of these offsets, and returns how many bytes of them are new.
    fn extend(&mut self, offsets: Range<Offset>, pieces: impl Iterator<Item = Batches>) -> usize {
        if !(self.offsets.start..=self.offsets.end).contains(&offsets.start) || offsets.end < self.offsets.end
        {
            self.offsets = offsets.start..offsets.start;
            self.pieces.clear();
        }
        let (known_until, mut bytes) = (mem::replace(&mut self.offsets.end, offsets.end), 0);
        let new = pieces.filter(|it| it.end_offset() > known_until).map(|it| it.ending_after(known_until));
        self.pieces.extend(new.inspect(|piece| bytes += piece.len()));
        bytes
    }
}
