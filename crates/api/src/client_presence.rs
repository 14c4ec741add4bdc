//! What a broker knows of the age of a connection's requests, and how it finds out whether their client is still there.
//!
//! A client that gives a request up closes its connection, and may then ask for the opposite over another. The request can
//! still arrive, and the close can be lost. So the controller and the coordinators fence a request that would undo a change
//! from after its client was last known to be *present*. That a connection has opened shows nothing, since that news may be as late.
//!
//! Most fenced requests are innocent, and many clients hand any error to the application. So the broker *probes*: it sends the
//! first byte of the answer, and waits until the client's kernel has acknowledged that. (KafkaJS gets a whole frame instead.) A closed socket never does. If the
//! last answer was given after the change, its acknowledgement does as well. No clock has a part in this.
//!
//! A socket can also outlive its client's interest, as a proxy's does, or that of librdkafka's admin client. So a *grave* change, which
//! destroys or grants, is refused if another connection has decided its subject since this one opened. A client that awaits a
//! handshake writes its request after the opening, so only what was decided before that is surely older than the request.
//! Any other change or commit is refused if its client was out of reach while it was overtaken. Only there do durations count.
//!
//! A refused change ends its connection, and with that the requests behind it. `journal/late-requests.md` and
//! `journal/fence-by-opening.md` have the designs that lost.

use std::time::Duration;

use shoal_base::{Moment, crc32c, mark};
use shoal_groups::{PresenceCheck, Sender, Tick};
use shoal_kafka_codec::messages::ApiKey;
use shoal_metadata::Fenced;

use crate::{ConnectionId, Request};

/// Our image may lag, so a request that is younger than this can seem to precede a change that its client has seen confirmed.
const YOUTH: Duration = Duration::from_secs(1);
/// TCP sends a lost close again once the request before it is acknowledged, which takes a round trip and up to 40 ms.
/// So it does with the requests that were stuck behind that one.
pub(crate) const CHANGE_AWAITS_CLOSE: Duration = Duration::from_millis(200);
const COMMIT_AWAITS_CLOSE: Duration = Duration::from_millis(500);
/// A handler that runs after a probe is charged to nobody.
const LARGEST_PROBED_AHEAD: usize = 64 << 10;

/// A moment of this broker's run, by each order that fences go by.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    /// Of the metadata.
    pub index: u64,
    pub tick: Tick,
    pub at: Moment,
}

#[derive(Clone, Copy)]
pub(crate) struct Probe {
    /// The client was present after this, once all that we have sent is acknowledged.
    shows: Point,
    pub sends_first_byte: bool,
    /// Until then a close may still come.
    pub ends_after: Moment,
}

/// Writes pass it by, and count neither as requests nor as answers here.
pub(crate) struct ClientPresence {
    pub opened: Point,
    pub present: Point,
    /// When the last request went in, and the one before it.
    pub last: Point,
    previous: Point,
    /// Since when the last request has been here, or may have been, behind others. The first is sent as soon as a connection opens.
    waits_since: Point,
    /// When the silence began that it has ended. It may have spent all of that in the network.
    quiet_since: Point,
    /// See [`Sender::queued`].
    queued: Tick,
    /// When the last long silence began and ended. What was stuck behind the request that ended it comes soon after.
    long_silence: Option<(Point, Moment)>,
    /// Its client was out of reach in that silence.
    was_out_of_reach: bool,
    /// Whether the next request has arrived, or may have.
    has_next: bool,
    /// Whether more requests lay behind the last one when it went in.
    has_backlog: bool,
    last_key: Option<ApiKey>,
    /// A checksum of the client id of its last DeleteTopics.
    pub deleter: u32,
    pub probe: Option<Probe>,
    /// An answer has only one first byte.
    has_spent_byte: bool,
}

impl ClientPresence {
    pub fn new(now: Point) -> Self {
        let never = Point { index: 0, tick: Tick::default(), ..now };
        Self {
            opened: now,
            present: never,
            last: now,
            previous: never,
            waits_since: now,
            quiet_since: now,
            queued: now.tick,
            long_silence: None,
            was_out_of_reach: false,
            has_next: false,
            has_backlog: false,
            last_key: None,
            deleter: 0,
            probe: None,
            has_spent_byte: false,
        }
    }

    /// The next request is here, though it may have to wait.
    pub fn note_arrival(&mut self, now: Point) {
        if !std::mem::replace(&mut self.has_next, true) {
            (self.quiet_since, self.waits_since) =
                (self.last, if self.last_key.is_some() { now } else { self.last });
            if now.at - self.last.at >= YOUTH {
                (self.long_silence, self.was_out_of_reach) = (Some((self.last, now.at)), false);
            }
        }
    }

    /// The request goes in. Returns the probe that must come before its handler, if any.
    pub fn begin(&mut self, now: Point, request: &Request) -> Option<Probe> {
        self.note_arrival(now);
        self.was_out_of_reach |= request.follows_outage;
        let (key, was_behind) =
            (request.header.key, std::mem::replace(&mut self.has_backlog, request.is_followed));
        if self.last_key.is_some() {
            self.previous = self.last;
        }
        let was_behind_fetch = self.last_key.replace(key) == Some(ApiKey::Fetch) && was_behind;
        if !request.was_sent_ahead {
            self.queued = now.tick;
        }
        (self.last, self.has_next) = (now, request.is_followed);
        self.has_spent_byte = false;
        if key == ApiKey::DeleteTopics {
            self.deleter = crc32c(&request.client_id);
        }

        // Records leave no fence, and these would take the ones that were written since their client gave up.
        let deletes_records = matches!(key, ApiKey::DeleteTopics | ApiKey::DeleteRecords);
        let deletes_after_silence = deletes_records && !was_behind && self.ends_silence();
        let needs_probe = deletes_after_silence
            || was_behind_fetch && (request.requires_read_index() || request.deletes_offsets());
        // The answer to a request that it lay behind came after it was sent, and so will do.
        let probe = needs_probe.then(|| self.probe(deletes_after_silence.then_some(now), Duration::ZERO));
        probe.or_else(|| self.probe_of_opening(request))
    }

    /// Until its client has been present, any decision would fence the request, which takes the controller a trip to say.
    fn probe_of_opening(&mut self, request: &Request) -> Option<Probe> {
        let is_due = request.requires_read_index()
            && self.present.index < self.opened.index
            && request.memory() <= LARGEST_PROBED_AHEAD;
        let sends_first_byte = self.previous.index < self.opened.index;
        if is_due && sends_first_byte {
            // It does for the answer to a request before this one.
            self.previous = self.last;
        }
        is_due.then_some(Probe { shows: self.opened, sends_first_byte, ends_after: self.last.at })
    }

    /// The index after which the controller is to fence its request at first. Only a probe lets it go again with a later one.
    pub fn present_at(&self) -> u64 {
        self.present.index.min(self.opened.index)
    }

    /// The beginning of a silence in which its client was out of reach, if the last request may have been stuck in that.
    fn recent_outage(&self) -> Option<Point> {
        let is_recent = |ended| self.was_out_of_reach && self.waits_since.at < ended + YOUTH;
        self.long_silence.filter(|&(_, ended)| is_recent(ended)).map(|(began, _)| began)
    }

    /// Every decision after this index was made after its last request had been sent, if that had a read index.
    pub fn index_of_request(&self) -> u64 {
        self.last.index
    }

    /// Whether a commit or deletion of offsets may have been stuck in the network while they changed.
    pub fn may_have_been_stuck(&self, doubt: PresenceCheck) -> bool {
        self.recent_outage().is_some_and(|began| began.tick < doubt.changed)
    }

    /// What to do about a step that the controller has fenced. `None` means that it is refused.
    pub fn probe_for_change(&self, now: Moment, fenced: &Fenced) -> Option<Probe> {
        let heard_by = |index| if index <= self.last.index { self.last.at } else { now };
        let precedes = |since: Point, index| since.index < index && heard_by(index) - since.at >= YOUTH;
        let needs_new_byte = self.previous.index.max(self.present.index) < fenced.index;
        if self.opened.index < fenced.grave_index
            || precedes(self.waits_since, fenced.index) && self.present.index < fenced.index
            || self.recent_outage().is_some_and(|began| precedes(began, fenced.index))
            || needs_new_byte && self.has_spent_byte
        {
            mark!("api: a fenced change is refused");
            return None;
        }
        mark!("api: a fenced change waits for its client");
        let looks_late = self.quiet_since.index < fenced.index && self.ends_silence();
        let shows = Point { index: self.last.index.max(fenced.index), ..self.last };
        Some(self.probe(needs_new_byte.then_some(shows), CHANGE_AWAITS_CLOSE * u32::from(looks_late)))
    }

    pub fn probe_for_offsets(&self, doubt: PresenceCheck) -> Probe {
        let needs_new_byte = self.previous.tick < doubt.changed;
        self.probe(needs_new_byte.then_some(self.last), COMMIT_AWAITS_CLOSE * u32::from(doubt.looks_late))
    }

    pub fn sender(&self, connection: ConnectionId) -> Sender {
        Sender {
            connection: connection.0,
            opened: self.opened.tick,
            quiet_since: self.quiet_since.tick,
            spoke: self.previous.tick.max(self.opened.tick),
            queued: self.queued,
            arrived: self.last.tick,
            present: self.present.tick,
        }
    }

    /// Its request has been held back unread, and counts as if the network had delayed it until this tick.
    pub fn arrive_anew(&mut self, tick: Tick) {
        self.last.tick = tick;
    }

    fn ends_silence(&self) -> bool {
        self.last.at - self.quiet_since.at >= YOUTH
    }

    /// Without a new byte, and what that would show, it goes by the answer to the previous request.
    fn probe(&self, new_byte: Option<Point>, awaits_close: Duration) -> Probe {
        let (shows, sends_first_byte) = (new_byte.unwrap_or(self.previous), new_byte.is_some());
        Probe { shows, sends_first_byte, ends_after: self.last.at + awaits_close }
    }

    pub fn add_probe(&mut self, probe: Probe) {
        self.has_spent_byte |= probe.sends_first_byte;
        self.probe = Some(self.probe.map_or(probe, |other| other.and(probe)));
    }

    /// Ends the probe, which has succeeded.
    pub fn note_present(&mut self) -> Option<Point> {
        self.present = self.present.and(self.probe.take()?.shows);
        Some(self.present)
    }
}

impl Point {
    fn and(self, other: Self) -> Self {
        Self {
            index: self.index.max(other.index),
            tick: self.tick.max(other.tick),
            at: self.at.max(other.at),
        }
    }
}

impl Probe {
    /// One with a new byte, which waits for no close.
    pub fn of_presence(shows: Point, now: Moment) -> Self {
        Self { shows, sends_first_byte: true, ends_after: now }
    }

    /// One that does for both parts of a request.
    pub fn and(self, other: Self) -> Self {
        Self {
            shows: self.shows.and(other.shows),
            sends_first_byte: self.sends_first_byte || other.sends_first_byte,
            ends_after: self.ends_after.max(other.ends_after),
        }
    }
}
