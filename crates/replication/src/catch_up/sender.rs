//! The transfers from this broker to one follower.
//!
//! Logs take turns, a segment each. The leader counts nothing as sent until the follower's log has adopted it, so whatever
//! else it says in the session holds, whether or not it overtakes the ranges.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Frame, Moment, Offset, PartitionId, Threshold, encode, mark, threshold};
use shoal_storage::LoadedRange;

use super::bulk::Connections;
use super::pace::Hurry;
use super::window::{Piece, RANGE_BYTES, Window};
use crate::context::Context;
use crate::message::{Message, RangeHead, Session, Transfer, TransferAnswer};
use crate::notice::{LinkId, Output};
use crate::role::Roles;
use crate::switchboard::post::Order;

/// An interruption costs the segment that is under way, so a longer one is split: after so many ranges, or this time.
const RANGES_OF_A_SEGMENT: Threshold<usize> = threshold!("replication: ranges of a segment", 128, 2);
const LONGEST_SEGMENT: Duration = Duration::from_secs(5);
/// A log that has fallen so far behind again, while the follower adopted its last segment, gets another turn.
const RANGES_WORTH_GOING_ON: usize = 32;
const RANGES_READ_AHEAD: usize = 8;
/// At a low rate ranges are smaller, down to a quarter, since a live write may wait behind a whole one.
const RANGES_A_SECOND: usize = 500;
/// On a thin line they are smaller still. All of a broker's transfers begin with one of this part of the largest between them,
const LEAST_PART: usize = 4;
/// but none is smaller than this part.
const SMALLEST_PART: usize = 32;
const RANGES_OF_A_WINDOW: usize = 4;
/// A connection carries about 2 MB in a round trip, so this allows for 1 GB a second.
const ROUND_TRIP_OF_A_CONNECTION: Duration = Duration::from_millis(2);
const CONNECTIONS: Range<usize> = 2..17;
const RANGES_OF_A_CONNECTION: usize = 6;
/// Moves follow each other with pauses, and a new connection is slow at first.
const LINGER: Duration = Duration::from_secs(2);

pub struct Sender {
    to: shoal_base::Sender,
    /// All its sessions end with this.
    link: LinkId,
    pub connections: Connections,
    round_trip: Option<Duration>,
    window: Window,
    largest_range: usize,
    logs: BTreeMap<PartitionId, Outgoing>,
    /// The logs that have more to load. It is the first one's turn.
    turns: VecDeque<PartitionId>,
    /// What is being loaded or waits to be sent, in order.
    slots: VecDeque<Slot>,
    used_at: Moment,
}

/// `adopted <= asked`. Both are ends of ranges, and need not be ends of batches.
struct Outgoing {
    session: Session,
    number: u64,
    hurry: Hurry,
    stage: Stage,
    asked: Offset,
    adopted: Offset,
    /// The bytes of the segment that has yet to be ended, and when it began.
    segment: Option<(usize, Moment)>,
    /// The ranges in flight, by their ends.
    unwritten: VecDeque<(Offset, Piece)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Offered(Moment),
    /// It is in `turns`.
    Loading,
    /// It ends once all is adopted, unless it has far to go again by then.
    Finishing {
        may_go_on: bool,
    },
    /// The follower has been told to drop what it has not adopted, and has yet to answer.
    Ending,
}

struct Slot {
    id: PartitionId,
    offsets: Range<Offset>,
    expected_bytes: usize,
    age: Duration,
    ends_segment: bool,
    content: Content,
}

enum Content {
    Loading(u64),
    /// It reaches no further than this, which may be short of what was asked.
    Loaded(Offset, Bytes),
}

impl Slot {
    fn load(&mut self, cx: &mut Context) {
        let load = cx.disk.store.load_range(self.id, self.offsets.clone(), self.expected_bytes);
        self.content = load.map_or(Content::Loaded(self.offsets.start, Bytes::new()), Content::Loading);
    }
}

/// Of one among so many senders.
fn least_window(senders: usize) -> usize {
    RANGE_BYTES.get() / (LEAST_PART * senders).min(SMALLEST_PART)
}

impl Sender {
    pub fn new(to: shoal_base::Sender, link: LinkId) -> Self {
        let (round_trip, window, logs, turns, slots, used_at) = Default::default();
        Self {
            to,
            link,
            connections: Connections::new(to.address),
            round_trip,
            window,
            largest_range: 0,
            logs,
            turns,
            slots,
            used_at,
        }
    }

    pub fn begin(&mut self, cx: &mut Context, session: Session, number: u64, from: Offset, hurry: Hurry) {
        mark!("replication: a transfer begins");
        self.forget(session.partition);
        let (stage, unwritten) = (Stage::Offered(cx.now.at), VecDeque::new());
        let log =
            Outgoing { session, number, hurry, stage, asked: from, adopted: from, segment: None, unwritten };
        self.logs.insert(session.partition, log);
        cx.broker.links.send(self.to.id, &Message::Transfer(session, number, Transfer::Begin));
    }

    pub fn handle_answer(
        &mut self,
        cx: &mut Context,
        roles: &mut Roles,
        id: PartitionId,
        number: u64,
        answer: TransferAnswer,
    ) {
        let Some(log) = self.logs.get_mut(&id).filter(|log| log.number == number) else { return };
        match answer {
            TransferAnswer::Written(until) => {
                if let Stage::Offered(at) = log.stage {
                    self.round_trip = Some(self.round_trip.unwrap_or(Duration::MAX).min(cx.now.at - at));
                    log.stage = Stage::Loading;
                    self.turns.push_back(id);
                }
                let most = self.connections.open.len() * RANGES_OF_A_CONNECTION * RANGE_BYTES.get();
                let of_broker = cx.broker.pace.background;
                let background =
                    cx.broker.links.peer(self.to.id).map_or(of_broker, |it| it.background(of_broker));
                while let Some((_, piece)) = log.unwritten.pop_front_if(|(end, ..)| *end <= until) {
                    self.window.confirm(cx.now.at, piece, most, background);
                }
            }
            TransferAnswer::Adopted { until, end } if end <= until && until <= log.asked => {
                log.adopted = until;
                roles.leader(id).into_iter().for_each(|it| it.note_transferred(self.to.id, log.session, end));
                self.finish_if_adopted(cx, roles, id);
            }
            TransferAnswer::Adopted { .. } => {}
            TransferAnswer::Ended => {
                mark!("replication: a follower declines or gives up a transfer", if log.stage != Stage::Ending);
                self.finish(cx, roles, id);
            }
        }
    }

    pub fn handle_loaded(&mut self, range: &LoadedRange) {
        let is_it =
            |slot: &&mut Slot| matches!(slot.content, Content::Loading(number) if number == range.number);
        if let Some(slot) = self.slots.iter_mut().find(is_it) {
            slot.content = Content::Loaded(range.until, range.batches.clone());
        }
    }

    pub fn handle_dialed(&mut self, cx: &mut Context, connection: Option<LinkId>) {
        self.connections.handle_dialed(connection);
        if self.connections.has_none() {
            Vec::from_iter(self.logs.keys().copied()).into_iter().for_each(|id| self.break_off(cx, id));
        }
    }

    pub fn handle_down(&mut self, cx: &mut Context, connection: LinkId) {
        if self.connections.open.contains(&connection) {
            self.connections.open.retain(|&it| it != connection);
            cx.broker.links.hang_up(connection, &cx.clock);
            let under_way = self.logs.iter().filter(|(_, log)| log.adopted < log.asked).map(|(&id, _)| id);
            Vec::from_iter(under_way).into_iter().for_each(|id| self.break_off(cx, id));
        }
    }

    /// If not, it has hung up.
    pub fn is_of_use(&mut self, cx: &mut Context) -> bool {
        if !self.logs.is_empty() {
            self.used_at = cx.now.at;
        }
        let has_link = cx.broker.links.peer(self.to.id).is_some_and(|peer| peer.link() == Some(self.link));
        let is_of_use = has_link && cx.now.at - self.used_at < LINGER;
        if !is_of_use {
            self.connections
                .open
                .drain(..)
                .for_each(|connection| cx.broker.links.hang_up(connection, &cx.clock));
        }
        is_of_use
    }

    pub fn review(&mut self, cx: &mut Context, roles: &mut Roles) {
        for (id, session, stage) in
            Vec::from_iter(self.logs.iter().map(|(&id, log)| (id, log.session, log.stage)))
        {
            match roles.leader(id).and_then(|leader| leader.may_transfer(cx, self.to.id, session)) {
                Some(false) if stage != Stage::Ending => self.break_off(cx, id),
                Some(_) => {}
                None => _ = self.forget(id),
            }
        }
    }

    pub fn has_paced_logs(&self) -> bool {
        self.logs.values().any(|log| log.hurry == Hurry::Paced)
    }

    pub fn held_bytes(&self) -> usize {
        self.window.in_flight + self.slots.iter().map(|slot| slot.expected_bytes).sum::<usize>()
    }

    /// Has the next ranges read, out of the `room` that all followers share.
    pub fn load(&mut self, cx: &mut Context, roles: &mut Roles, senders: usize, room: &mut usize) {
        let fitting = (self.window.size(0) / RANGES_OF_A_WINDOW).max(least_window(senders));
        while self.slots.len() < RANGES_READ_AHEAD
            && (*room > 0 || self.held_bytes() == 0)
            && let Some(id) = self.turns.pop_front()
        {
            let (log, most) =
                (self.logs.get_mut(&id).expect("a log that is forgotten loses its turn"), RANGE_BYTES.get());
            let bytes = (cx.broker.pace.bytes_per_second(log.hurry) / RANGES_A_SECOND)
                .clamp(most / 4, most)
                .min(fitting);
            let plan = cx.disk.store.plan_range(cx.now, id, log.asked, bytes);
            if plan.is_none() && log.segment.is_none() {
                log.stage = Stage::Finishing { may_go_on: false };
                self.finish_if_adopted(cx, roles, id);
                continue;
            }
            // Without a plan, an empty range ends the segment.
            let (until, expected_bytes, rest, age) = plan
                .map_or((log.asked, 0, None, Duration::ZERO), |it| {
                    (it.until, it.expected_bytes, it.rest_of_segment, it.age)
                });
            let (size, began) =
                log.segment.map_or((expected_bytes, cx.now.at), |(size, at)| (size + expected_bytes, at));
            let is_long = size >= RANGES_OF_A_SEGMENT.get() * most || cx.now.at - began >= LONGEST_SEGMENT;
            let ends_segment = rest.is_none_or(|rest| is_long && rest >= size as u64 / 2);
            mark!("replication: a transfer splits a segment", if ends_segment && rest.is_some());
            let (offsets, content) = (log.asked..until, Content::Loading(0));
            self.slots
                .push_back_mut(Slot { id, offsets, expected_bytes, age, ends_segment, content })
                .load(cx);
            (log.asked, log.segment) = (until, (!ends_segment).then_some((size, began)));
            *room = room.saturating_sub(expected_bytes);
            if !ends_segment {
                self.turns.push_front(id);
            } else if cx
                .disk
                .store
                .log(id)
                .is_some_and(|ours| ours.bytes_on_disk_after(until) >= most as u64 / 4)
            {
                self.turns.push_back(id);
            } else {
                log.stage = Stage::Finishing { may_go_on: true };
            }
        }
    }

    /// So many deciders feed followers, with about so many senders in all.
    pub fn send(
        &mut self,
        cx: &mut Context,
        roles: &mut Roles,
        (feeders, senders): (usize, usize),
        outputs: &mut Vec<Output>,
    ) {
        if let Some(round_trip) = self.round_trip.filter(|_| !self.slots.is_empty()) {
            let for_the_line = round_trip.div_duration_f64(ROUND_TRIP_OF_A_CONNECTION) as usize;
            let for_the_work = if self.turns.is_empty() { self.slots.len() } else { usize::MAX };
            // One for each range in flight. TCP starts slowly again on a connection that has had none for a round trip.
            let for_the_window = 1 + self.window.size(0) / self.largest_range.max(least_window(1));
            let wanted = for_the_line
                .clamp(CONNECTIONS.start, CONNECTIONS.end - 1)
                .div_ceil(feeders)
                .min(for_the_window)
                .min(for_the_work);
            self.connections.dial_up_to(wanted, outputs);
        }
        // The first connection is made while the offer is on its way.
        if self.logs.values().take(1).any(|log| matches!(log.stage, Stage::Offered(_)))
            && self.round_trip.is_none()
        {
            self.connections.dial_up_to(1, outputs);
        }
        while !self.connections.open.is_empty()
            && self.window.has_room(least_window(senders))
            && let least_hurry = cx.broker.pace.least_hurry()
            && let Some(at) = self.slots.iter().position(|slot| self.logs[&slot.id].hurry >= least_hurry)
            && let Content::Loaded(until, batches) = &self.slots[at].content
        {
            let (id, until, batches) = (self.slots[at].id, *until, batches.clone());
            if roles.leader(id).is_some_and(|leader| {
                leader.may_transfer(cx, self.to.id, self.logs[&id].session) == Some(true)
            }) {
                self.send_slot(cx, at, until, batches, outputs);
                self.finish_if_adopted(cx, roles, id);
            } else {
                self.break_off(cx, id);
            }
        }
    }

    fn send_slot(
        &mut self,
        cx: &mut Context,
        at: usize,
        until: Offset,
        batches: Bytes,
        outputs: &mut Vec<Output>,
    ) {
        let slot = &mut self.slots[at];
        let (id, offsets, age) = (slot.id, slot.offsets.start..until, slot.age);
        let log = self.logs.get_mut(&id).expect("a log that is forgotten loses its slots");
        let ends_segment = offsets.is_empty() || slot.ends_segment && until == slot.offsets.end;
        if offsets.is_empty() {
            mark!("replication: a transfer ends at what cannot be read");
            (log.asked, log.segment, log.stage) = (until, None, Stage::Finishing { may_go_on: false });
            self.slots.retain(|slot| slot.id != id);
            self.turns.retain(|&it| it != id);
        } else if until < slot.offsets.end {
            mark!("replication: a range is sent in parts");
            (slot.offsets.start, slot.expected_bytes) =
                (until, slot.expected_bytes.max(RANGE_BYTES.get() / 4));
            slot.load(cx);
        } else {
            self.slots.remove(at);
        }

        self.largest_range = self.largest_range.max(batches.len().min(RANGE_BYTES.get()));
        log.unwritten.push_back((until, self.window.send(cx.now.at, batches.len())));
        cx.broker.pace.charge(log.hurry, batches.len());
        if let Some(peer) = cx.broker.links.peer(self.to.id) {
            peer.dues.ground.fed += if log.hurry == Hurry::Paced { batches.len() as u64 } else { 0 };
            peer.answer_times().into_iter().for_each(|times| times.excuse_a_round(cx.now.at));
        }
        let head = RangeHead {
            runs: (cx.me.incarnation, self.to.incarnation),
            partition: id,
            transfer: log.number,
            offsets,
            high_watermark: cx.log(id).committed(),
            age_ms: age.as_millis() as u64,
            basis: cx.log(id).provenance(),
            ends_segment,
        };
        let mut frame = Frame::from(Bytes::from(encode(&head)));
        frame.push(batches);
        outputs.extend(self.connections.next().map(|connection| Order::SendBulk(connection, frame).into()));
    }

    fn finish_if_adopted(&mut self, cx: &mut Context, roles: &mut Roles, id: PartitionId) {
        let Some(log) = self.logs.get_mut(&id).filter(|log| log.adopted == log.asked) else { return };
        let Stage::Finishing { may_go_on } = log.stage else { return };
        let behind = cx.disk.store.log(id).map_or(0, |ours| ours.bytes_on_disk_after(log.asked));
        if may_go_on && behind >= (RANGES_WORTH_GOING_ON * RANGE_BYTES.get()) as u64 {
            log.stage = Stage::Loading;
            return self.turns.push_back(id);
        }
        cx.broker.links.send(self.to.id, &Message::Transfer(log.session, log.number, Transfer::End));
        self.finish(cx, roles, id);
    }

    /// The follower will adopt no more, and goes on with batches.
    fn finish(&mut self, cx: &mut Context, roles: &mut Roles, id: PartitionId) {
        if let Some((log, leader)) = self.forget(id).zip(roles.leader(id)) {
            leader.end_transfer(cx, self.to.id, log.session);
        }
    }

    fn break_off(&mut self, cx: &mut Context, id: PartitionId) {
        let Some(log) = self.forget(id) else { return };
        cx.broker.links.send(self.to.id, &Message::Transfer(log.session, log.number, Transfer::End));
        self.logs.insert(id, Outgoing { stage: Stage::Ending, ..log });
    }

    fn forget(&mut self, id: PartitionId) -> Option<Outgoing> {
        let mut log = self.logs.remove(&id)?;
        self.window.in_flight -= log.unwritten.drain(..).map(|(_, piece)| piece.size).sum::<usize>();
        self.slots.retain(|slot| slot.id != id);
        if log.stage == Stage::Loading {
            self.turns.retain(|&it| it != id);
        }
        Some(log)
    }
}
