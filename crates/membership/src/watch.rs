//! What one monitor knows of one run of one broker, and when to ask it again.
//!
//! Silence counts from a question that got no answer, never from the last answer: a broker that nobody
//! asked owes nothing.

use std::net::IpAddr;
use std::time::Duration;

use shoal_base::{Incarnation, Moment, Sender, Stall, Work};
use shoal_metadata::{Broker, BrokerState};

use crate::Knock;
use crate::message::{Grade, Ordinal};
use crate::monitor::presence::Search;
use crate::timing::{
    BEAT, DARK_MACHINE, LONG_WAIT, LONG_WAIT_IF_STARVED, STALL, STALL_OF_NOTE, TIME_TO_REGISTER, is_due, ms,
};

/// Silence that a few lost datagrams do not explain.
const NOTABLE_SILENCE: Duration = ms(100);
/// How often a broker is pinged that answers, but is demoted, fenced or doubted by others.
const FOLLOW_UP: Duration = ms(100);
/// One pong speaks for a broker that others doubt for this long. It is asked several times meanwhile.
const VETO_LASTS: Duration = ms(2000);

pub struct Watch {
    pub broker: Sender,
    pub ordinal: Ordinal,
    pub broker_state: BrokerState,
    pub is_voter: bool,
    /// The highest count that its pongs have given.
    pub pongs: u64,
    /// While a process at another address claims its id.
    pub search: Option<Search>,
    /// When we sent the latest of the pings that it has answered.
    pub answered_up_to: Moment,
    pinged: Option<Moment>,
    /// When it last ended a silence that its kernel had not shared. Earlier pings may have waited for its process.
    pub woke: Moment,
    /// When its last silence of note began, and for how long it lasted.
    last_stall: Option<(Moment, Duration)>,
    answer: Option<Answer>,
    doubt: Option<Suspicion>,
    /// When other monitors began to doubt it, and when they last said so.
    rumour: Option<(Moment, Moment)>,
}

/// The last pong, and what the pongs before it add up to.
#[derive(Clone, Copy)]
struct Answer {
    at: Moment,
    stall: Option<Stall>,
    /// Since when a process other than the registered one has been answering.
    replaced: Option<Moment>,
    well_since: Moment,
}

/// A question that is still open.
#[derive(Default)]
struct Suspicion {
    /// Unlike `opened`, it is not moved by a long blindness.
    asked: Moment,
    opened: Moment,
    /// Later than `opened` by the time in which we were not listening.
    since: Moment,
    /// For so much of the time since it was asked, a majority of the voters have answered what we asked them.
    outlasted: Duration,
    /// The longest step in which that time grew. It shows how late we and they can be, and the broker may be as late.
    longest_round: Duration,
    /// Somebody saw its link break, so knock without waiting, and trust no pong to an older ping.
    hinted: Option<Moment>,
    pings: u32,
    knocked: Option<Moment>,
    accepted: u32,
    refused: bool,
    /// The first of the knocks that its kernel has not answered, and their number.
    ignored: Option<(Moment, u32)>,
}

impl Suspicion {
    fn new(now: Moment) -> Self {
        Self { asked: now, opened: now, since: now, ..Self::default() }
    }

    /// Whether the long wait is over by the voters' clock. Lateness is forgiven once, and not for each late turn.
    fn is_outlasted(&self, round_trip: Duration) -> bool {
        self.outlasted >= (LONG_WAIT + self.longest_round.max(round_trip)).min(LONG_WAIT_IF_STARVED)
    }
}

/// How hard a monitor may press.
#[derive(Clone, Copy)]
pub struct Pace {
    /// A ping is overdue after this.
    pub patience: Duration,
    /// The least gap between repeats, which grows with the number of brokers in doubt.
    pub least_gap: Duration,
}

impl Watch {
    pub fn new(broker: &Broker) -> Self {
        Self {
            broker: broker.registration.sender(),
            ordinal: broker.ordinal,
            broker_state: broker.health.broker_state,
            is_voter: false,
            pongs: 0,
            search: None,
            answered_up_to: Moment::START,
            pinged: None,
            woke: Moment::START,
            last_stall: None,
            answer: None,
            doubt: None,
            rumour: None,
        }
    }

    pub fn machine(&self) -> IpAddr {
        self.broker.address.ip()
    }

    pub fn is_live(&self) -> bool {
        self.broker_state.is_live()
    }

    pub fn set_broker_state(&mut self, broker_state: BrokerState) {
        if std::mem::replace(&mut self.broker_state, broker_state) == BrokerState::Fenced
            && broker_state != BrokerState::Fenced
        {
            self.doubt = None;
        }
    }

    /// Opens a question, unless one is open.
    pub fn ask(&mut self, now: Moment) {
        self.doubt.get_or_insert(Suspicion::new(now));
    }

    pub fn handle_hint(&mut self, now: Moment) {
        let doubt = self.doubt.get_or_insert(Suspicion::new(now));
        // Every peer of a stalled broker hints at it, and each knock takes a place in its accept queue.
        if is_due(doubt.hinted, ms(500), now) {
            doubt.hinted = Some(now);
            (doubt.pings, doubt.knocked) = (0, None);
        }
    }

    pub fn handle_rumour(&mut self, now: Moment, grade: Grade) {
        let began = self.rumour_began(now);
        self.rumour = Some((began.unwrap_or(now), now));
        if grade == Grade::Gone && (began.is_none() || is_due(self.pinged, FOLLOW_UP, now)) {
            self.handle_hint(now);
        }
    }

    /// Returns whether the pong measures the network's round trip.
    pub fn handle_pong(
        &mut self,
        now: Moment,
        from: Incarnation,
        pinged: Moment,
        stall: Option<Stall>,
        longest_trip: Duration,
    ) -> bool {
        self.answered_up_to = self.answered_up_to.max(pinged);
        self.last_stall = self.last_stall(now);
        let unanswered_for = self.doubt.as_ref().map_or(Duration::ZERO, |doubt| now - doubt.asked);
        if unanswered_for > 2 * (BEAT + self.ignored_knocks(now).0) {
            self.woke = now;
        }
        let doubt = self.doubt.take_if(|doubt| doubt.hinted.is_none() || pinged >= doubt.opened);
        let was_stalled = doubt.as_ref().is_some_and(|doubt| doubt.accepted > 0);
        let lapsed = doubt.is_some_and(|doubt| now - doubt.since > STALL_OF_NOTE + longest_trip);
        let before = self.answer;
        let is_replaced = from != self.broker.incarnation;
        // A fenced broker returns once it answers its clients. If other work is still late, it is demoted next.
        let is_ill = stall
            .is_some_and(|stall| self.broker_state != BrokerState::Fenced || stall.work == Work::DataThread);
        let stayed_well = !lapsed && !is_replaced && !is_ill;
        self.answer = Some(Answer {
            at: now,
            stall,
            replaced: is_replaced.then(|| before.and_then(|it| it.replaced).unwrap_or(now)),
            well_since: before.filter(|_| stayed_well).map_or(now, |it| it.well_since),
        });
        // A stalled process answers all its queued pings at once.
        !was_stalled && is_due(before.map(|it| it.at), BEAT / 2, now)
    }

    pub fn handle_knock(&mut self, knock: Knock) {
        if let Some(doubt) = self.doubt.as_mut().filter(|doubt| doubt.knocked.is_some()) {
            doubt.ignored = None;
            doubt.refused = knock == Knock::Refused;
            doubt.accepted += u32::from(knock == Knock::Accepted);
        }
    }

    /// We have heard no majority of the voters for long. Old silence must not condemn without our asking anew.
    pub fn note_isolation(&mut self) {
        if let Some(doubt) = &mut self.doubt {
            doubt.outlasted = doubt.outlasted.min(LONG_WAIT_IF_STARVED / 2);
        }
    }

    /// Takes a time in which we could not have heard an answer off every clock.
    pub fn excuse(&mut self, now: Moment, blind: Duration) {
        if let Some(doubt) = &mut self.doubt {
            doubt.since = (doubt.since + blind).min(now);
            doubt.ignored = doubt.ignored.map(|(first, count)| ((first + blind).min(now), count));
        }
    }

    /// A majority of the voters have answered the pings that we sent in the time `gained` before `horizon`.
    pub fn note_others_answered(&mut self, horizon: Moment, gained: Duration) {
        if let Some(doubt) = &mut self.doubt {
            let round = gained.min(horizon - doubt.asked);
            doubt.outlasted += round;
            doubt.longest_round = doubt.longest_round.max(round);
        }
    }

    /// After a long blindness, old silence still counts, but not enough to condemn without asking anew.
    pub fn reopen(&mut self, now: Moment) {
        if let Some(doubt) = &mut self.doubt {
            let excess = (now - doubt.since).saturating_sub(LONG_WAIT - ms(500));
            let Suspicion { asked, outlasted, longest_round, .. } = *doubt;
            *doubt = Suspicion {
                since: doubt.since + excess,
                asked,
                outlasted,
                longest_round,
                ..Suspicion::new(now)
            };
        }
    }

    /// Whether to ping now. Voters are pinged on the beat as well, by `ask`.
    pub fn take_ping(&mut self, now: Moment, pace: Pace) -> bool {
        if self.needs_follow_up(now) && is_due(self.pinged, FOLLOW_UP.max(pace.least_gap), now) {
            self.ask(now);
        }
        let is_live = self.is_live();
        let Some(doubt) = &mut self.doubt else { return false };
        let backed_off = BEAT * (1 + doubt.pings / 16);
        let gap = match (self.is_voter, is_live) {
            (true, _) => backed_off.min(FOLLOW_UP),
            (false, true) => backed_off.min(FOLLOW_UP * 2).max(pace.least_gap).max(pace.patience),
            (false, false) => (backed_off * 8).min(ms(1000)),
        };
        let is_time = doubt.pings == 0 || is_due(self.pinged, gap, now);
        if is_time {
            doubt.pings = doubt.pings.saturating_add(1);
            self.pinged = Some(now);
        }
        is_time
    }

    /// Whether to knock now. Each acceptance doubles the gap, so a stall of seconds draws about ten knocks.
    pub fn take_knock(&mut self, now: Moment, pace: Pace) -> bool {
        let is_live = self.is_live();
        let Some(doubt) = self.doubt.as_mut().filter(|_| is_live) else { return false };
        // A machine that thaws after a stall must get the chance to answer, even if its broker is slow to.
        let may_have_thawed = doubt.accepted == 0 && (STALL..DARK_MACHINE).contains(&(now - doubt.since));
        let gap = match doubt.ignored {
            Some(_) if may_have_thawed => BEAT * 3,
            Some((_, count)) => BEAT * (1 << (count / 4).min(6)),
            None if doubt.refused => FOLLOW_UP * 2,
            None => ms(2) * (1 << doubt.accepted.min(9)),
        };
        let is_overdue = doubt.hinted.is_some() || now - doubt.opened >= pace.patience;
        let is_time = is_overdue && is_due(doubt.knocked, gap.max(pace.least_gap), now);
        if is_time {
            doubt.knocked = Some(now);
            let (first, count) = doubt.ignored.unwrap_or((now, 0));
            doubt.ignored = Some((first, count.saturating_add(1)));
        }
        is_time
    }

    fn needs_follow_up(&self, now: Moment) -> bool {
        matches!(self.broker_state, BrokerState::Fenced | BrokerState::Demoted(_))
            || self.rumour_began(now).is_some()
            || self.is_live() && self.replaced_for(now).is_some()
    }

    fn rumour_began(&self, now: Moment) -> Option<Moment> {
        self.rumour.filter(|&(_, last)| now - last < FOLLOW_UP * 3).map(|(began, _)| began)
    }

    fn replaced_for(&self, now: Moment) -> Option<Duration> {
        self.answer?.replaced.map(|since| now - since)
    }

    pub fn answered(&self) -> Option<Moment> {
        self.answer.map(|answer| answer.at)
    }

    /// Whether the run on record has answered, and not another process in its place.
    pub fn has_run_answered(&self, now: Moment, within: Duration) -> bool {
        self.answer.is_some_and(|answer| answer.replaced.is_none() && now - answer.at < within)
    }

    pub fn silence(&self, now: Moment) -> Duration {
        self.doubt.as_ref().map_or(Duration::ZERO, |doubt| now - doubt.since)
    }

    /// It may still be going on.
    pub fn last_stall(&self, now: Moment) -> Option<(Moment, Duration)> {
        let ongoing = self.doubt.as_ref().map(|doubt| (doubt.since, now - doubt.since));
        ongoing.filter(|&(_, lasted)| lasted >= STALL_OF_NOTE).or(self.last_stall)
    }

    pub fn stall(&self) -> Option<Stall> {
        self.answer?.stall
    }

    pub fn is_refused(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.refused)
    }

    pub fn is_knocked_at(&self) -> bool {
        self.is_live() && self.doubt.as_ref().is_some_and(|doubt| doubt.knocked.is_some())
    }

    /// Whether its kernel has accepted a knock since the broker last answered. The knocks that it ignores after
    /// that may only have found the accept queue of a stalled process full.
    pub fn has_accepted_a_knock(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.accepted > 0)
    }

    /// For how long its kernel has ignored our knocks, and how many.
    pub fn ignored_knocks(&self, now: Moment) -> (Duration, u32) {
        let ignored = self.doubt.as_ref().and_then(|doubt| doubt.ignored);
        ignored.map_or((Duration::ZERO, 0), |(first, count)| (now - first, count))
    }

    /// None while there is nothing to tell.
    pub fn grade(&self, now: Moment, round_trip: Duration) -> Option<Grade> {
        let silence = self.silence(now).saturating_sub(round_trip);
        let replaced_for = self.replaced_for(now);
        if self.is_refused() {
            Some(Grade::Gone)
        } else if replaced_for.is_some_and(|time| time >= TIME_TO_REGISTER) {
            Some(Grade::Replaced)
        } else if silence >= LONG_WAIT || self.doubt.as_ref().is_some_and(|it| it.is_outlasted(round_trip)) {
            Some(Grade::Silent)
        } else if silence >= NOTABLE_SILENCE || replaced_for.is_some() {
            Some(Grade::Doubted)
        } else {
            // A blind monitor's clocks stand still, and its veto must not.
            let answered = self.answered().filter(|&at| now - at < VETO_LASTS + round_trip)?;
            (answered > self.rumour_began(now)?).then_some(Grade::Well)
        }
    }

    pub fn has_been_well(&self, now: Moment, time: Duration, longest_trip: Duration) -> bool {
        self.silence(now) < STALL_OF_NOTE + longest_trip
            && self.answer.is_some_and(|it| it.at - it.well_since >= time)
    }
}
