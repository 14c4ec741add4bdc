//! One other broker: whether we have a link to it, how much is on its way there, and how long it has
//! kept us waiting.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::failover::CONNECT_TIMEOUT;
use shoal_base::{
    Batch, BrokerId, Decider, HoldDown, Moment, Offset, PartitionId, Sender, Threshold, mark, threshold,
};
use shoal_storage::Lsn;

use super::answer_times::AnswerTimes;
use super::backlog::Backlog;
use super::channels::{ByChannel, Channel};
use super::confirmations::Point;
use super::delivery::Dues;
use super::harm::Harm;
use crate::catch_up::window::Background;
use crate::message::{FromFollower, FromLeader, Message, Session};
use crate::notice::LinkId;
use crate::seat::Gauges;
use crate::switchboard::post::{Greeting, Order};
use crate::switchboard::sections::Address;
use crate::timeouts::{QUIET, Stopwatch, UNREACHABLE};

/// Bytes of batches that may be unconfirmed on a link. Beyond it, partitions wait in the backlog.
const WINDOW: Threshold<u64> = threshold!("replication: bytes in flight on a link", 16 << 20, 256);

const FIRST_REDIAL: Duration = Duration::from_millis(20);
const LAST_REDIAL: Duration = Duration::from_millis(400);
/// The lower id dials. The higher does so too after this long, since only it may know that a link died.
const SECOND_TO_DIAL: Duration = Duration::from_millis(700);

/// After a link has ended, the next must still answer at this age before we believe in it. One that loses only
/// large packets carries its greetings, and then hangs as the last did. Only credit is an answer: whatever else the peer
/// says also arrives while our own direction hangs.
const TRIAL: Duration = Duration::from_secs(1);
/// A link on trial has failed once it has been silent for this long.
const SILENCE_ON_TRIAL: Duration = Duration::from_millis(500);

/// How long a follower that we have dropped stays out, so that one which flaps does not stall writes again and again.
const PROBATION: HoldDown = HoldDown::of_millis(500, 16_000);

/// For how long a peer is sent no old records that writes can do without, after one, two or more links in a row have hung
/// on a round. Where only large packets are lost, each try holds up the small writes that share the link.
const RESTS: [Duration; 3] = [Duration::ZERO, Duration::from_secs(15), Duration::from_secs(45)];
/// A link that hangs so soon after a rest counts as the next in a row.
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);

pub struct Peer {
    pub who: Sender,
    pub link: Option<Link>,
    decider: Decider,
    dials_first: bool,
    /// If we are the first to dial.
    dial_at: Moment,
    dialed_at: Option<Moment>,
    redial: Duration,
    /// Since when it has owed us an answer, or a link.
    silent_since: Option<Moment>,
    suspected: bool,
    /// Its last link was silent before it ended. A process that ends closes its links, so this one may still run.
    pub is_out_of_reach: bool,
    /// When the last link that worked fell silent, if it has ended and no other has stood its trial.
    on_trial_since: Option<Moment>,
    /// When it was last dropped for being slow, and its relapses until then.
    dropped: Option<(Moment, u32)>,
    /// When its last rest ends, and which of [`RESTS`] that is.
    rest: Option<(Moment, usize)>,
    pub harm: Harm,
    pub dues: Dues,
}

/// All that ends with a connection.
pub struct Link {
    id: LinkId,
    pub(super) since: Moment,
    pub channels: ByChannel<Channel>,
    /// What is to be said outside those.
    asides: Vec<Order>,
    /// Totals of batch bytes.
    pub sent: u64,
    pub credited: u64,
    gauges: Arc<Gauges>,
    deciders: u64,
    /// What the gauges last showed to be in flight: of ours, and of the broker's other deciders.
    shown_in_flight: u64,
    pub others_in_flight: u64,
    pub backlog: Backlog,
    pub answer_times: AnswerTimes,
    /// Consumers have read one of our copies of the peer's logs.
    pub has_readers: bool,
    /// Sessions opened by followers whose metadata is ahead of ours, kept until ours catches up.
    pub early: FxHashMap<PartitionId, (Session, FromFollower)>,
}

impl Link {
    /// A decider may use what the others leave, and its share in any case. So it never waits for any credit but its own.
    pub(super) fn window(&self) -> u64 {
        WINDOW.get().saturating_sub(self.others_in_flight).max(WINDOW.get() / self.deciders)
    }

    fn write(&mut self, message: &Message) -> &mut Channel {
        let channel = match message.partition() {
            Some(id) => self.channels.of_mut(id),
            None => &mut self.channels.all[0],
        };
        channel.outbox.message(message);
        channel
    }
}

impl Peer {
    pub(super) fn new(me: BrokerId, decider: Decider, who: Sender, now: Moment) -> Self {
        Self {
            who,
            link: None,
            decider,
            dials_first: me < who.id,
            dial_at: now,
            dialed_at: None,
            redial: FIRST_REDIAL,
            silent_since: Some(now),
            suspected: true,
            is_out_of_reach: false,
            on_trial_since: None,
            dropped: None,
            rest: None,
            harm: Harm::default(),
            dues: Dues::default(),
        }
    }

    pub fn link(&self) -> Option<LinkId> {
        self.link.as_ref().map(|link| link.id)
    }

    pub fn send(&mut self, message: &Message) {
        if let Some(link) = &mut self.link {
            link.write(message);
        }
    }

    /// For a message that names no partition.
    pub fn send_on(&mut self, channel: usize, message: &Message) {
        self.channel(channel).into_iter().for_each(|it| it.outbox.message(message));
    }

    /// For a decider of the peer's with which we may share no channel.
    pub fn say(&mut self, to: Address, message: Message) {
        if let Some(link) = &mut self.link {
            link.asides.push(Order::Say(link.id, to, Box::new(message)));
        }
    }

    pub fn channel(&mut self, channel: usize) -> Option<&mut Channel> {
        self.link.as_mut().map(|link| &mut link.channels.all[channel])
    }

    pub fn ping(&mut self, now: Moment) {
        self.send(&Message::Ping);
        self.silent_since.get_or_insert(now);
    }

    /// Has it make one small write, in order to time that. Returns whether the probe was sent.
    pub fn probe(&mut self, now: Moment) -> bool {
        let is_sent = self.answer_times().is_some_and(|times| times.begin_probe(now));
        if is_sent {
            self.say(Address::Holder, Message::Probe);
        }
        is_sent
    }

    /// `None` without a link.
    pub fn answer_times(&mut self) -> Option<&mut AnswerTimes> {
        self.link.as_mut().map(|link| &mut link.answer_times)
    }

    pub fn has_room(&self) -> bool {
        self.link.as_ref().is_some_and(|link| link.sent - link.credited < link.window())
    }

    /// Whether it confirms batches, but only this long after they were sent.
    pub fn delivers_late(&self, now: Moment, by: Duration) -> bool {
        let oldest = self.link.as_ref().and_then(|link| link.answer_times.oldest_send());
        oldest.is_some_and(|at| now - at > by) && self.dues.delivers(now, by)
    }

    /// Nothing is confirmed until it is [asked to](Self::ask_to_confirm).
    pub fn send_batch(&mut self, now: Moment, session: Session, high_watermark: Offset, batch: &Batch) {
        self.send_timed(now, &Message::Append { session, high_watermark, is_point: false }, Some(batch));
    }

    /// For a new batch, whose end is to be confirmed.
    pub fn push_batch(&mut self, now: Moment, session: Session, high_watermark: Offset, batch: &Batch) {
        self.send_timed(now, &Message::Append { session, high_watermark, is_point: true }, Some(batch));
        let point = Point { session, end: batch.header().end_offset() };
        self.link.iter_mut().for_each(|link| link.channels.of_mut(session.partition).awaited.add(point));
    }

    /// The follower has been sent the log this far.
    pub fn ask_to_confirm(&mut self, now: Moment, session: Session, end: Offset) {
        self.send_timed(now, &Message::Point(session, end), None);
        self.link
            .iter_mut()
            .for_each(|link| link.channels.of_mut(session.partition).awaited.add(Point { session, end }));
    }

    /// A message without a batch counts as one byte.
    fn send_timed(&mut self, now: Moment, message: &Message, batch: Option<&Batch>) {
        let Some(link) = &mut self.link else { return };
        let channel = link.write(message);
        batch.into_iter().for_each(|batch| channel.outbox.batch(batch));
        link.sent += batch.map_or(1, |batch| batch.len() as u64);
        link.answer_times.note_send(now, link.sent);
        self.silent_since.get_or_insert(now);
    }

    /// Numbers a point that the peer has sent. With `None` we decline it.
    pub fn owe(&mut self, channel: usize, point: Option<Point>) {
        let Some(channel) = self.channel(channel) else { return };
        let number = channel.owed.add(point);
        if point.is_none() {
            channel.outbox.message(&Message::Declined(number));
        }
    }

    /// `is_open` is asked once for each point that has been synced since, whether its session still stands.
    pub fn confirm(&mut self, synced: Lsn, mut is_open: impl FnMut(Point) -> bool) {
        for Channel { owed, outbox, .. } in self.link.iter_mut().flat_map(|link| &mut link.channels.all) {
            let count = owed.take(synced, |number, point| {
                if !is_open(point) {
                    mark!("replication: a session ends between a batch and its confirmation");
                    outbox.message(&Message::Declined(number));
                }
            });
            count.into_iter().for_each(|count| outbox.message(&Message::Confirmed(count)));
        }
    }

    pub fn send_on_credit(&mut self, now: Moment, session: Session, message: FromLeader) {
        let Some(link) = &mut self.link else { return };
        link.sent += message.credited_bytes() as u64;
        link.write(&Message::ToFollower(session, message));
        if link.credited < link.sent {
            self.silent_since.get_or_insert(now);
        }
    }

    /// Writes may wait for the answer as they do for that to a batch, so it is timed in the same way.
    pub fn send_second_round(&mut self, now: Moment, session: Session, message: FromLeader) {
        self.send_on_credit(now, session, message);
        self.link.iter_mut().for_each(|link| link.answer_times.note_send(now, link.sent));
    }

    pub fn credit(&mut self, now: Moment, bytes: usize, background: Background) {
        let background = self.background(background);
        if let Some(link) = &mut self.link {
            let bytes = (bytes as u64).min(link.sent - link.credited);
            link.credited += bytes;
            if bytes > 0 {
                self.dues.note_confirmed(bytes);
            }
            link.answer_times.note_credit(now, link.credited, link.sent);
            link.backlog.note_credit(now, link.credited, background);
            self.on_trial_since.take_if(|_| now - link.since >= TRIAL);
        }
    }

    /// What the peer has said to another decider shows as well that it is there.
    fn overhear(&mut self) {
        let Some(heard_at) = self.link.as_ref().map(|link| link.gauges.heard_at()) else { return };
        if self.silent_since.is_some_and(|since| since < heard_at) {
            self.heard(heard_at);
        }
    }

    pub fn heard(&mut self, now: Moment) {
        let Some(link) = &mut self.link else { return };
        self.silent_since = (link.credited < link.sent).then_some(now);
        self.suspected = false;
        self.redial = FIRST_REDIAL;
    }

    pub fn silence(&self, clock: &Stopwatch) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| clock.since(since))
    }

    pub fn is_on_trial(&self) -> bool {
        self.on_trial_since.is_some()
    }

    /// Whether we have had no working link to it for seconds, however many have been opened meanwhile.
    pub fn is_lost(&self, clock: &Stopwatch) -> bool {
        let unreachable = clock.unreachable();
        let has_long_failed = self.on_trial_since.is_some_and(|since| clock.since(since) > unreachable);
        self.silence(clock)
            > if has_long_failed { SILENCE_ON_TRIAL + clock.round_trip.longest } else { unreachable }
    }

    pub fn put_on_probation(&mut self, now: Moment) {
        let relapses = match self.dropped {
            Some((_, relapses)) if self.is_on_probation(now) => relapses,
            Some((at, relapses)) if now - at < 4 * PROBATION.after(relapses) => relapses + 1,
            _ => 0,
        };
        self.dropped = Some((now, relapses));
    }

    pub fn is_on_probation(&self, now: Moment) -> bool {
        self.dropped.is_some_and(|(at, relapses)| now - at < PROBATION.after(relapses))
    }

    pub(super) fn connected(&mut self, greeting: &Greeting, now: Moment) {
        let (asides, backlog, answer_times, early) = Default::default();
        self.is_out_of_reach = false;
        self.link = Some(Link {
            id: greeting.link,
            since: now,
            channels: ByChannel::new(greeting.channels, self.decider.count()),
            asides,
            sent: 0,
            credited: 0,
            gauges: Arc::clone(&greeting.gauges),
            deciders: self.decider.count() as u64,
            shown_in_flight: 0,
            others_in_flight: 0,
            backlog,
            answer_times,
            has_readers: false,
            early,
        });
    }

    pub fn is_resting(&self, now: Moment) -> bool {
        self.rest.is_some_and(|(until, _)| now < until)
    }

    /// Large packets still do not reach it.
    pub fn rest_on(&mut self, now: Moment) {
        self.rest.iter_mut().for_each(|(until, _)| *until = now + RESTS[1]);
    }

    pub(super) fn disconnected(&mut self, now: Moment) {
        self.overhear();
        let oldest_round = self.link.take().and_then(|link| Some(link.backlog.rounds.front()?.piece.sent_at));
        if oldest_round.is_some_and(|sent_at| now - sent_at > UNREACHABLE / 2) {
            let last = self.rest.filter(|&(until, _)| now < until + RELAPSE_WITHIN);
            let step = last.map_or(0, |(_, step)| (step + 1).min(RESTS.len() - 1));
            self.rest = Some((now + RESTS[step], step));
        }
        self.is_out_of_reach = self.silent_since.is_some_and(|since| now - since > SILENCE_ON_TRIAL);
        self.on_trial_since.get_or_insert(*self.silent_since.get_or_insert(now));
        // A peer whose metadata lags ours greets us and hangs up, which must not become a tight loop.
        self.dial_at = self.dialed_at.map_or(now, |at| now.max(at + FIRST_REDIAL));
    }

    pub(super) fn dial_failed(&mut self, now: Moment) {
        self.dial_at = now + self.redial;
        self.redial = LAST_REDIAL.min(2 * self.redial);
    }

    pub(super) fn review(&mut self, clock: &Stopwatch, orders: &mut Vec<Order>) {
        self.overhear();
        if !self.suspected && (self.link.is_none() || self.silence(clock) > QUIET + clock.round_trip.longest)
        {
            self.suspected = true;
            orders.push(Order::Suspect(self.who.id));
        }
        // A second link would take the place of the first, so each dial gets the time that it needs.
        let connecting = clock.round_trip.with_connecting();
        let head_start = if self.dials_first { Duration::ZERO } else { SECOND_TO_DIAL + connecting };
        if self.decider.is_first() && self.link.is_none() && self.dial_at + head_start <= clock.now() {
            (self.dialed_at, self.dial_at) = (Some(clock.now()), clock.now() + CONNECT_TIMEOUT + connecting);
            orders.push(Order::Dial(self.who.address));
        }
    }

    /// The silence may be older than the link, which must first have had the time to carry an answer.
    pub(super) fn dead_link(&self, clock: &Stopwatch) -> Option<LinkId> {
        let (link, trip) = (self.link.as_ref()?, clock.round_trip.longest);
        let is_dead =
            self.silence(clock) > UNREACHABLE + trip && clock.since(link.since) > SILENCE_ON_TRIAL + trip;
        is_dead.then_some(link.id)
    }

    pub(super) fn needs_review(&self) -> bool {
        self.silent_since.is_some() || self.link.as_ref().is_some_and(|link| !link.backlog.is_empty())
    }

    pub(super) fn flush(&mut self, mut give: impl FnMut(Order)) {
        let Some(link) = &mut self.link else { return };
        for (at, channel) in link.channels.all.iter_mut().enumerate() {
            channel.outbox.take().for_each(|messages| give(Order::Send(link.id, at, messages)));
        }
        link.asides.drain(..).for_each(give);
        if link.deciders > 1 {
            let before = std::mem::replace(&mut link.shown_in_flight, link.sent - link.credited);
            link.others_in_flight = link.gauges.exchange_in_flight(before, link.shown_in_flight);
        }
    }
}
