//! The one way in which records are read for a client: by fetches, look-ups by time, and coordinators that load.
//!
//! A read never blocks. It gives what is at hand, or says that it is pending, and is asked again on [`Notice::Readable`].
//! So an empty answer always means that there is nothing, and never that it is too early.

use std::task::Poll;

use shoal_base::{Batches, BrokerId, Now, Offset, PartitionId};
use shoal_storage::{AbortedBatches, Log, Lookup, Pick, Query, Reader, Span};
use shoal_tier::Remote;

use super::Replicas;
use crate::message::{FromFollower, Message};
#[cfg(doc)]
use crate::notice::Notice;
use crate::notice::Refusal;
use crate::role::Role;
use crate::timeouts::OUT_OF_TOUCH;

/// What bounds the reads of one replica, in rising order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offsets {
    pub start: Offset,
    /// Records from here on are on this broker's disk.
    pub local_start: Offset,
    /// No record before this belongs to an open transaction.
    pub last_stable: Offset,
    pub high_watermark: Offset,
}

impl Offsets {
    pub fn of(log: &Log) -> Self {
        let (start, high_watermark) = (log.kept_from(), log.committed());
        Self { start, local_start: log.start(), last_stable: log.last_stable(), high_watermark }
    }

    pub fn end_for(self, isolation: Isolation) -> Offset {
        match isolation {
            Isolation::ReadUncommitted => self.high_watermark,
            Isolation::ReadCommitted => self.last_stable,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Isolation {
    ReadUncommitted,
    ReadCommitted,
}

#[derive(Clone, Copy)]
pub struct Read {
    /// Readers share the disk evenly.
    pub reader: Reader,
    pub id: PartitionId,
    pub from: Offset,
    pub isolation: Isolation,
    pub pick: Pick,
}

impl Read {
    pub fn by_broker(id: PartitionId, from: Offset, max_bytes: usize) -> Self {
        Self {
            reader: Reader::Broker,
            id,
            from,
            isolation: Isolation::ReadUncommitted,
            pick: Pick::Bytes(max_bytes),
        }
    }
}

impl Replicas {
    pub fn read(&mut self, read: Read) -> Result<Poll<Span>, Refusal> {
        let found = self.peek(read)?;
        if let Poll::Ready(span) = &found {
            self.count_read(read.id, span.pieces.iter().map(|piece| piece.len()).sum());
        }
        Ok(found)
    }

    /// Adds to the load by which leaders are balanced.
    pub fn count_read(&mut self, id: PartitionId, bytes: usize) {
        if let Some(leader) = self.roles.leader(id) {
            leader.usage.count_read(bytes);
        }
    }

    /// Whether some of the partition's records have been given up, and are hidden from readers.
    pub fn has_skips(&self, id: PartitionId) -> bool {
        self.cx.has_skips(id)
    }

    /// As [`Self::read`], for a caller that [counts](Self::count_read) the bytes when it serves them.
    pub fn peek(&mut self, read: Read) -> Result<Poll<Span>, Refusal> {
        let (query, cx) = (self.query_for(read)?, &mut self.cx);
        let is_remote = query.offsets.start < cx.log(read.id).start();
        let (mut span, aborted) =
            match is_remote.then(|| cx.tiering.look_up(cx.now.at, &cx.disk.store, &query)) {
                Some(Remote::Found(span, aborted)) => (span, Some(aborted)),
                Some(Remote::Loading) => return Ok(Poll::Pending),
                Some(Remote::Unavailable) => return Err(Refusal::StoreTrouble),
                Some(Remote::Passed) | None => match cx.disk.store.look_up(&query) {
                    Lookup::Found(span) => (span, None),
                    Lookup::Loading => return Ok(Poll::Pending),
                    Lookup::Damaged => return Err(Refusal::DiskTrouble),
                },
            };
        // A consumer could drop them itself, but only if it meets their markers, which may be purged or given up.
        if let (Isolation::ReadCommitted, Pick::Bytes(_)) = (read.isolation, read.pick) {
            match aborted {
                Some(aborted) => span.hide_aborted(&aborted),
                None => {
                    span.hide_aborted(&AbortedBatches::of(cx.log(read.id).aborted_within(span.offsets())))
                }
            }
        }
        if self.cx.has_skips(read.id) {
            let mut batches = Vec::from_iter(span.pieces.drain(..).flat_map(Batches::split));
            self.cx.hide_skipped(read.id, &mut batches);
            span.pieces.extend(batches.into_iter().map(Batches::from));
        }
        Ok(Poll::Ready(span))
    }

    /// The greatest timestamp of a segment or an object that we lead, among those that have nothing as late as this.
    pub fn max_timestamp_before(
        &mut self,
        id: PartitionId,
        unix_ms: i64,
    ) -> Result<Poll<Option<i64>>, Refusal> {
        let (local, cx) = (self.leading(id)?.log.max_timestamp_before(unix_ms), &mut self.cx);
        match cx.tiering.max_timestamp_before(cx.now.at, &cx.disk.store, id, unix_ms) {
            Ok(remote) => Ok(Poll::Ready(local.max(remote))),
            Err(Remote::Loading) => Ok(Poll::Pending),
            Err(_) => Err(Refusal::StoreTrouble),
        }
    }

    /// Begins a read that is about to be asked for, if the disk has time. Returns whether it is under way or done.
    pub fn read_ahead(&mut self, read: Read) -> bool {
        let (Ok(query), cx) = (self.query_for(read), &mut self.cx) else { return false };
        match query.offsets.start < cx.log(read.id).start() {
            true => cx.tiering.load_ahead(cx.now.at, &cx.disk.store, &query),
            false => cx.disk.store.load_ahead(&query),
        }
    }

    /// For a client that has gone.
    pub fn forget_reader(&mut self, reader: Reader) {
        self.cx.disk.store.forget_reader(reader);
        self.cx.tiering.forget_reader(reader);
    }

    fn query_for(&self, Read { reader, id, from, isolation, pick }: Read) -> Result<Query, Refusal> {
        let log = match self.roles.get(&id) {
            Some(Role::Follower(follower)) if follower.readers_know.is_some() => self.cx.log(id),
            _ => self.leading(id)?.log,
        };
        let end = Offsets::of(log).end_for(isolation);
        Ok(Query { reader, id, offsets: from.max(log.kept_from())..end, pick })
    }

    /// The log, if we follow and may serve from this offset. A [`Notice::Readable`] comes whenever that may have changed.
    pub fn read_as_follower(&mut self, now: Now, id: PartitionId, from: Offset) -> Option<&Log> {
        self.set_time(now);
        let (Role::Follower(follower), cx) = (self.roles.get_mut(&id)?, &mut self.cx) else { return None };
        let log = cx.log(id);
        let has_it = (log.start()..=log.end()).contains(&from) && !log.must_compact_first(from);
        if self.contact.is_cut_off
            || !has_it
            || follower.is_yet_to_compact(log, from)
            || !follower.is_fit_to_serve(cx)
        {
            return None;
        }
        if follower.readers_know.replace(cx.log(id).committed()).is_none() {
            cx.broker
                .links
                .send(follower.leader, &Message::ToLeader(follower.session, FromFollower::HasReaders));
            cx.broker.links.peer(follower.leader)?.link.as_mut()?.has_readers = true;
        }
        Some(cx.log(id))
    }

    /// Whether we follow, and for all we know hold every acknowledged record.
    pub fn is_fit_follower(&mut self, now: Now, id: PartitionId) -> bool {
        self.set_time(now);
        matches!(self.roles.get(&id), Some(Role::Follower(it)) if it.is_fit_to_serve(&mut self.cx))
    }

    /// The followers to which we, as the leader, would send consumers.
    pub fn followers_for_readers(&mut self, id: PartitionId) -> Vec<BrokerId> {
        match self.roles.get(&id) {
            Some(Role::Leader(leader)) => leader.followers_for_readers(&mut self.cx),
            _ => Vec::new(),
        }
    }

    /// A follower that is cut off hears of no record, and not that it has been dropped. Its readers must not wait there.
    pub(super) fn ping_leaders_of_readers(&mut self) {
        let (cx, mut is_any_silent) = (&mut self.cx, false);
        for peer in cx.broker.links.peers() {
            if peer.link.as_ref().is_some_and(|link| link.has_readers) {
                peer.ping(cx.now.at);
            }
            is_any_silent |= peer.silence(&cx.clock) >= OUT_OF_TOUCH;
        }
        for role in self.roles.values().take_while(|_| is_any_silent) {
            if let Role::Follower(follower) = role {
                follower.wake_readers(cx);
            }
        }
    }
}
