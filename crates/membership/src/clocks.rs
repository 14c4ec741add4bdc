//! What the date is, by the word of several machines.
//!
//! Every broker asks the voters for their wall clocks every few seconds, or less often in a large cluster. The date is *agreed* while a majority of
//! them, and at least two, are within [`TOLERANCE_MS`] of each other. A minority of wrong clocks can then move it
//! by no more than that, and a single one never forward.
//!
//! Clocks that are set by one server can all be wrong together, so nothing ages by the date. It is for timestamps.
//!
//! Of the brokers at one IP address only one is asked, and brokers on other machines take the places of the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::failover::SLOW_NETWORK;
use shoal_base::{BrokerId, Date, Moment, Now, Sender, mark};
use shoal_metadata::{Broker, ClockState, Image};

use crate::message::{Body, Outbox, Reading};
use crate::timing::ms;

const TOLERANCE_MS: u64 = Date::TOLERANCE_MS;
/// A clock is reported once it is off by this much, and is right again once it is within the tolerance.
const WRONG_MS: u64 = 5000;
/// An answer that took longer says too little about the present.
const LATEST_ANSWER: Duration = SLOW_NETWORK.saturating_add(ms(250));
const OWN_CLOCKS_PART_MS: u64 = 500;
const SHORTEST_PAUSE: Duration = ms(2000);
const FIRST_RETRY: Duration = ms(100);
/// How long a broker that has never had enough answers expects them, before it does without.
const PENDING_FOR: Duration = ms(3000);
/// In a large cluster the pause grows, so that a voter is asked ten times a second at most.
const PAUSE_PER_BROKER: Duration = ms(100);
/// An answer counts for this many pauses, so that a lost datagram or two change nothing.
const PAUSES_AN_ANSWER_LASTS: u32 = 3;
/// For so long logins go by a date that is no longer agreed, even if most clocks in hand side with ours. A leap of our own
/// clock voids all answers, and must not count before the next are in.
const AGREEMENT_OVERRULES_FOR: Duration = ms(6000);
/// A cluster with fewer voters also asks other brokers.
const FEWEST_ASKED: usize = 3;
/// For so long brokers tell those that start of a setback of the clocks. It may as well have been their correction.
const SETBACK_IS_TOLD_FOR: Duration = Duration::from_hours(7 * 24);

pub struct Clocks {
    me: Sender,
    /// The brokers whose clocks count, which may include us.
    panel: Vec<Sender>,
    pause: Duration,
    ask_at: Moment,
    /// While too few have answered, we ask again after this long, which doubles each time.
    retry: Duration,
    /// What each clock of the panel read, when we heard so, and how long its answer had taken.
    answers: BTreeMap<BrokerId, (i64, Now, Duration)>,
    /// The last date that was agreed, and when. We can go on from it by the monotonic clock.
    last_agreed: Option<(i64, Moment)>,
    /// By so much that date may have been early.
    lag_ms: i64,
    /// If all clocks have been set since, this may be the right one.
    first_agreed: Option<(i64, Moment)>,
    /// The date from which most clocks were set back, in this run or before it, and until when that is passed on.
    setback: Option<((i64, Moment), Moment)>,
    started: Now,
    /// `None` once enough clocks have answered.
    pending_until: Option<Moment>,
    /// Enough have answered since the last comparison, and had not before.
    has_news: bool,
    disputed_since: Option<Moment>,
}

/// What follows from comparing the clocks.
pub struct Comparison {
    pub date: Date,
    /// What the metadata should say of our own clock.
    pub state: ClockState,
}

impl Clocks {
    pub fn new(me: Sender, now: Now) -> Self {
        Self {
            me,
            panel: Vec::new(),
            pause: SHORTEST_PAUSE,
            ask_at: now.at,
            retry: FIRST_RETRY,
            answers: BTreeMap::new(),
            last_agreed: None,
            lag_ms: 0,
            first_agreed: None,
            setback: None,
            started: now,
            pending_until: Some(now.at),
            has_news: false,
            disputed_since: None,
        }
    }

    pub fn handle_roster(&mut self, now: Moment, image: &Image, voters: &[BrokerId]) {
        let others = image.brokers().filter(|broker| !voters.contains(&broker.id()));
        let voting = voters.iter().filter_map(|&id| image.broker(id));
        let candidates = voting.chain(others).map(|broker| broker.registration.sender());
        let panel = one_for_each_machine(candidates, voters.len().max(FEWEST_ASKED));
        if panel != self.panel {
            self.answers.retain(|id, _| panel.iter().any(|member| member.id == *id));
            self.pause = SHORTEST_PAUSE.max(PAUSE_PER_BROKER * image.brokers().count() as u32);
            self.panel = panel;
            // While the answers in hand suffice, a change of voters must not make every broker ask at once.
            if self.lacks_answers() {
                (self.ask_at, self.retry) = (now, FIRST_RETRY);
                self.pending_until = self.pending_until.map(|_| now + PENDING_FOR);
            }
        }
    }

    pub fn handle_answer(&mut self, now: Now, from: BrokerId, asked_at: Moment, unix_ms: i64) {
        if now.at - asked_at <= LATEST_ANSWER && self.panel.iter().any(|member| member.id == from) {
            let lacked_answers = self.lacks_answers();
            self.answers.insert(from, (unix_ms, now, now.at - asked_at));
            if lacked_answers && !self.lacks_answers() {
                (self.has_news, self.pending_until) = (true, None);
            }
        }
    }

    pub fn tell_of_setback(&self, now: Moment, echo: Reading) -> Option<Body> {
        let (unix_ms, until) = self.before_setback(now)?;
        Some(Body::DateBeforeSetback { echo, unix_ms, lasts_ms: (until - now).as_millis() as u64 })
    }

    /// Its time counts from the question, so passing it to and fro does not lengthen that.
    pub fn handle_setback(&mut self, now: Moment, asked_at: Moment, unix_ms: i64, lasts_ms: u64) {
        self.note_setback(now, unix_ms, asked_at + SETBACK_IS_TOLD_FOR.min(ms(lasts_ms)));
    }

    fn note_setback(&mut self, now: Moment, unix_ms: i64, until: Moment) {
        let is_news = self.setback.is_none_or(|(known, told_until)| {
            let known = carry_on(known, now);
            known.abs_diff(unix_ms) > WRONG_MS && (known < unix_ms || told_until <= now)
        });
        if is_news {
            self.setback = Some(((unix_ms, now), until));
        }
    }

    fn before_setback(&self, now: Moment) -> Option<(i64, Moment)> {
        self.setback.filter(|&(_, until)| now < until).map(|(date, until)| (carry_on(date, now), until))
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn poll(&mut self, now: Moment, outbox: &mut Outbox) {
        if self.deadline().is_some_and(|at| at <= now) {
            self.ask_at = now + if self.lacks_answers() { self.retry } else { self.pause };
            self.retry = self.pause.min(2 * self.retry);
            let question = Body::AskDate(Reading { incarnation: self.me.incarnation, at: now });
            self.others().for_each(|member| outbox.send(member.address, question.clone()));
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.others().next().map(|_| self.ask_at)
    }

    pub fn compare(&mut self, now: Now, on_record: Option<&Broker>) -> Comparison {
        self.has_news = false;
        self.forget_stale_answers(now);
        let (readings, needed) = (self.readings(now), self.needed());
        let recorded = on_record.map_or(ClockState::Right, |broker| broker.clock);

        if let Some(agreeing) = largest_agreement(&readings).filter(|agreeing| agreeing.len() >= needed) {
            // Of two the earlier, so that one clock cannot bring the date forward.
            let unix_ms = agreeing[(agreeing.len() - 1) / 2];
            let ahead_ms = now.unix_ms.saturating_sub(unix_ms);
            mark!("membership: a broker's clock is outvoted", if ahead_ms.unsigned_abs() > TOLERANCE_MS);
            let own = (ahead_ms.unsigned_abs() <= TOLERANCE_MS).then_some(now.unix_ms);
            let first = carry_on(*self.first_agreed.get_or_insert((unix_ms, now.at)), now.at);
            let before_a_leap = Some(first).filter(|first| first.abs_diff(unix_ms) > WRONG_MS);
            if before_a_leap > Some(unix_ms) {
                self.note_setback(now.at, first, now.at + SETBACK_IS_TOLD_FOR);
            }
            let told = self.before_setback(now.at).map(|(date, _)| date);
            let possible_ms = span(agreeing.iter().copied().chain(own).chain(before_a_leap).chain(told));
            (self.last_agreed, self.disputed_since) = (Some((unix_ms, now.at)), None);
            let slowest = self.answers.values().map(|&(_, _, took)| took).max().unwrap_or_default();
            self.lag_ms = slowest.as_millis() as i64;
            let date =
                Date { unix_ms, lag_ms: self.lag_ms, agreed: true, possible_ms, ..Date::by_own_clock(now) };
            return Comparison { date, state: judge(ahead_ms, recorded) };
        }

        // When all clocks are set at once, the answers in hand disagree until the next are in.
        let is_disputed = readings.len() >= needed;
        self.disputed_since = is_disputed.then(|| self.disputed_since.unwrap_or(now.at));
        let has_lasted = self.disputed_since.is_some_and(|since| now.at - since > 2 * self.pause);
        mark!("membership: no majority of clocks agrees", if has_lasted);
        let state = match self.panel.len() {
            1 => ClockState::Right,
            _ if has_lasted => ClockState::Disputed,
            _ => recorded,
        };
        Comparison { date: self.guess(now, &readings), state }
    }

    /// While no date is agreed, any clock may be the right one, and so may one that has since been set.
    fn guess(&self, now: Now, readings: &[i64]) -> Date {
        let carried = self.last_agreed.map(|date| carry_on(date, now.at));
        let first = carry_on(self.first_agreed.unwrap_or((self.started.unix_ms, self.started.at)), now.at);
        let told = self.before_setback(now.at).map(|(date, _)| date);
        let known = span(readings.iter().copied().chain([now.unix_ms, first]).chain(carried).chain(told));
        let pending = self.panel.len() > 1 && self.pending_until.is_some_and(|until| now.at < until);
        let fastest = *known.end();
        let (estimate, possible_ms) = match (self.panel.len(), carried) {
            (1, _) => (Some(now.unix_ms), known),
            _ if pending => (Some(now.unix_ms), known),
            (_, Some(_)) => (carried, known),
            // Of two clocks that disagree, one may be right. Of more, most are wrong, as when a blackout has reset them all.
            (2, None) if readings.len() == 2 => (None, known),
            (_, None) => (None, i64::MIN..=i64::MAX),
        };
        let sides_with_us =
            |it: &&i64| carried.is_some_and(|date| it.abs_diff(now.unix_ms) < it.abs_diff(date));
        let has_lapsed = self.last_agreed.is_some_and(|(_, at)| now.at - at > AGREEMENT_OVERRULES_FOR)
            && 2 * readings.iter().filter(sides_with_us).count() > readings.len();
        let (unix_ms, unsupported) = (estimate.unwrap_or(fastest), estimate.is_none() || has_lapsed);
        Date { as_of: now, unix_ms, lag_ms: self.lag_ms, agreed: false, possible_ms, pending, unsupported }
    }

    /// We carry an answer forward by our own two clocks, so it is worth nothing once those have parted.
    fn forget_stale_answers(&mut self, now: Now) {
        let had_enough = !self.lacks_answers();
        self.answers.retain(|_, &mut (_, heard, _)| {
            let (age, age_by_wall_ms) = (now.at - heard.at, now.unix_ms.saturating_sub(heard.unix_ms));
            age <= PAUSES_AN_ANSWER_LASTS * self.pause
                && age_by_wall_ms.abs_diff(age.as_millis() as i64) <= OWN_CLOCKS_PART_MS
        });
        if had_enough && self.lacks_answers() {
            (self.ask_at, self.retry) = (now.at, FIRST_RETRY);
        }
    }

    /// What the panel's clocks read now, at least, in order.
    fn readings(&self, now: Now) -> Vec<i64> {
        let theirs =
            self.answers.values().map(|&(unix_ms, heard, _)| unix_ms.saturating_add(now.ms_since(heard)));
        let own = self.is_on_panel().then_some(now.unix_ms);
        let mut readings: Vec<_> = theirs.chain(own).collect();
        readings.sort_unstable();
        readings
    }

    fn is_on_panel(&self) -> bool {
        self.panel.iter().any(|member| member.id == self.me.id)
    }

    fn needed(&self) -> usize {
        (self.panel.len() / 2 + 1).max(2)
    }

    fn lacks_answers(&self) -> bool {
        let unheard = self.others().filter(|member| !self.answers.contains_key(&member.id));
        self.panel.len() - unheard.count() < self.needed()
    }

    fn others(&self) -> impl Iterator<Item = &Sender> {
        self.panel.iter().filter(|member| member.id != self.me.id)
    }
}

/// Brokers that share a machine share its clock, and must not bear each other out.
fn one_for_each_machine(candidates: impl Iterator<Item = Sender>, most: usize) -> Vec<Sender> {
    let mut machines = BTreeSet::new();
    candidates.filter(|broker| machines.insert(broker.address.ip())).take(most).collect()
}

/// The most readings that lie within the tolerance of each other. Of equally many, the earliest.
fn largest_agreement(sorted: &[i64]) -> Option<&[i64]> {
    let from_each = (0..sorted.len()).rev().map(|first| {
        let later = &sorted[first..];
        &later[..later.partition_point(|reading| reading.abs_diff(later[0]) <= TOLERANCE_MS)]
    });
    from_each.max_by_key(|agreeing| agreeing.len())
}

/// What a date has become by our monotonic clock.
fn carry_on((unix_ms, as_of): (i64, Moment), now: Moment) -> i64 {
    unix_ms.saturating_add((now - as_of).as_millis() as i64)
}

fn span(readings: impl Iterator<Item = i64>) -> std::ops::RangeInclusive<i64> {
    let (earliest, latest) = readings.fold((i64::MAX, i64::MIN), |(min, max), it| (min.min(it), max.max(it)));
    earliest..=latest
}

/// Keeps what is on record unless the truth is well away from it, so that a drifting clock costs few commits.
fn judge(ahead_ms: i64, recorded: ClockState) -> ClockState {
    let error_ms = ahead_ms.unsigned_abs();
    match recorded {
        _ if error_ms <= TOLERANCE_MS => ClockState::Right,
        ClockState::Wrong { ahead_ms: known } if known.abs_diff(ahead_ms) <= WRONG_MS.max(error_ms / 4) => {
            recorded
        }
        _ if error_ms < WRONG_MS => ClockState::Right,
        _ => ClockState::Wrong { ahead_ms },
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{Incarnation, Timekeeper};

    use super::*;

    const TRUE_MS: i64 = 1_800_000_000_000;
    const WEEK_MS: i64 = 7 * 86_400_000;

    fn sender(id: usize) -> Sender {
        Sender { id: BrokerId(id as i32), incarnation: Incarnation(1), address: ([10, 0, 0, 1], 9093).into() }
    }

    /// What broker 0 concludes from the errors of the panel's clocks, its own first. `None` does not answer.
    fn compare(errors_ms: &[Option<i64>]) -> Comparison {
        let now = Now { at: Moment::START, unix_ms: TRUE_MS + errors_ms[0].unwrap() };
        let mut clocks =
            Clocks { panel: (0..errors_ms.len()).map(sender).collect(), ..Clocks::new(sender(0), now) };
        for (id, error_ms) in errors_ms.iter().enumerate().skip(1) {
            error_ms.inspect(|error_ms| clocks.handle_answer(now, sender(id).id, now.at, TRUE_MS + error_ms));
        }
        clocks.compare(now, None)
    }

    #[test]
    fn a_minority_of_wrong_clocks_never_brings_the_date_forward_nor_refuses_the_true_one() {
        let errors_ms = [-WEEK_MS, -1900, 1900, 2100, WEEK_MS];
        for (size, error_ms) in [2, 3, 5].into_iter().flat_map(|size| errors_ms.map(|it| (size, it))) {
            let most_wrong = ((size - 1) / 2).max(1);
            // Each clock is right, wrong or silent.
            for code in 0..3usize.pow(size) {
                let states = (0..size).map(|at| [Some(0), Some(error_ms), None][code / 3usize.pow(at) % 3]);
                let panel: Vec<_> = states.collect();
                if panel[0].is_none()
                    || panel.iter().filter(|&&it| it == Some(error_ms)).count() > most_wrong as usize
                {
                    continue;
                }
                let date = compare(&panel).date;
                assert!(date.possible_ms.contains(&TRUE_MS), "{panel:?}");
                assert!(!date.agreed || date.unix_ms.abs_diff(TRUE_MS) <= TOLERANCE_MS, "{panel:?}");
                let is_one_wrong = panel.iter().filter(|&&it| it == Some(error_ms)).count() <= 1;
                assert!(!date.agreed || !is_one_wrong || date.unix_ms <= TRUE_MS, "{panel:?}");
                let right = panel.iter().filter(|&&it| it == Some(0)).count();
                assert!(date.agreed || right < (size as usize / 2 + 1), "{panel:?}");
            }
        }
    }

    #[test]
    fn brokers_on_one_machine_have_one_clock_between_them() {
        let panel = |machines: &[u8]| {
            let brokers = machines.iter().enumerate().map(|(id, &machine)| Sender {
                id: BrokerId(id as i32),
                incarnation: Incarnation(1),
                address: ([10, 0, 0, machine], 9000 + id as u16).into(),
            });
            Vec::from_iter(one_for_each_machine(brokers, 3).iter().map(|broker| broker.id.0))
        };
        assert_eq!(panel(&[1, 2, 3, 4]), [0, 1, 2]);
        assert_eq!(panel(&[1, 2, 1, 2, 3, 4]), [0, 1, 4]);
        assert_eq!(panel(&[1, 2, 1, 2]), [0, 1]);
        assert_eq!(panel(&[1, 1, 1]), [0]);
    }

    #[test]
    fn a_broker_whose_clock_is_wrong_stamps_nothing_early_though_the_answers_were_slow() {
        let now = Now { at: Moment::START + ms(700), unix_ms: TRUE_MS + 700 - WEEK_MS };
        let mut clocks = Clocks { panel: (0..3).map(sender).collect(), ..Clocks::new(sender(0), now) };
        [1, 2].into_iter().for_each(|id| clocks.handle_answer(now, sender(id).id, Moment::START, TRUE_MS));
        let mut keeper = Timekeeper::default();
        keeper.set_date(clocks.compare(now, None).date);
        assert_eq!(keeper.timestamp(now), TRUE_MS + 700);
        assert_eq!(keeper.time(now).unix_ms, TRUE_MS, "timestamps expire by the earliest that it may be");
    }

    #[test]
    fn a_broker_that_starts_after_all_clocks_were_set_back_takes_the_true_date_for_a_week() {
        let at = |passed_ms: i64| Moment::START + ms(passed_ms as u64);
        let is_true_date_possible = |clocks: &mut Clocks, passed_ms: i64, error_ms: i64| {
            let now = Now { at: at(passed_ms), unix_ms: TRUE_MS + passed_ms + error_ms };
            [1, 2].into_iter().for_each(|id| clocks.handle_answer(now, sender(id).id, now.at, now.unix_ms));
            clocks.compare(now, None).date.possible_ms.contains(&(TRUE_MS + passed_ms))
        };
        let start =
            || Clocks { panel: (0..3).map(sender).collect(), ..Clocks::new(sender(0), Now::default()) };
        let (mut monitor, mut newcomer, error_ms) = (start(), start(), -7_200_000);
        assert!(
            is_true_date_possible(&mut monitor, 0, 0) && is_true_date_possible(&mut monitor, 1000, error_ms)
        );
        assert!(!is_true_date_possible(&mut newcomer, 2000, error_ms));

        let echo = Reading { incarnation: Incarnation(1), at: at(2000) };
        let Some(Body::DateBeforeSetback { unix_ms, lasts_ms, .. }) = monitor.tell_of_setback(echo.at, echo)
        else {
            panic!("the witness tells nothing")
        };
        newcomer.handle_setback(echo.at, echo.at, unix_ms, lasts_ms);
        assert!(is_true_date_possible(&mut newcomer, WEEK_MS, error_ms));
        assert!(!is_true_date_possible(&mut newcomer, WEEK_MS + 1000, error_ms));
        assert!(is_true_date_possible(&mut monitor, WEEK_MS + 1000, error_ms));
        assert!(monitor.tell_of_setback(at(WEEK_MS + 1000), echo).is_none());
    }

    #[test]
    fn only_a_majority_overrules_a_brokers_own_clock_for_logins() {
        let (right, fast) = (Some(0), Some(WEEK_MS));
        for panel in [
            &[right, fast][..],
            &[right, fast, None],
            &[right, fast, None, None, None],
            &[fast, right, right],
            &[Some(-WEEK_MS), right, right],
        ] {
            let (date, mut keeper) = (compare(panel).date, Timekeeper::default());
            keeper.set_date(date.clone());
            assert_eq!(keeper.date_for_logins(date.as_of), TRUE_MS, "{panel:?}");
        }
    }

    #[test]
    fn a_majority_that_has_gone_soon_overrules_no_clock_for_logins() {
        let after =
            |passed_ms: i64| Now { at: Moment::START + ms(passed_ms as u64), unix_ms: TRUE_MS + passed_ms };
        let mut clocks = Clocks { panel: (0..3).map(sender).collect(), ..Clocks::new(sender(0), after(0)) };
        for id in [1, 2] {
            clocks.handle_answer(after(0), sender(id).id, Moment::START, TRUE_MS + WEEK_MS);
        }
        let errors_ms = [0, 6000, 12_000, 13_000].map(after).map(|now| {
            let mut keeper = Timekeeper::default();
            keeper.set_date(clocks.compare(now, None).date);
            keeper.date_for_logins(now) - now.unix_ms
        });
        assert_eq!(errors_ms, [WEEK_MS, WEEK_MS, WEEK_MS, 0]);
    }

    #[test]
    fn but_it_does_while_one_of_its_clocks_answers() {
        let after = |passed_ms: i64| Now {
            at: Moment::START + ms(passed_ms as u64),
            unix_ms: TRUE_MS - WEEK_MS + passed_ms,
        };
        let mut clocks = Clocks { panel: (0..3).map(sender).collect(), ..Clocks::new(sender(0), after(0)) };
        clocks.handle_answer(after(0), sender(2).id, Moment::START, TRUE_MS);
        for passed_ms in [0, 13_000, 60_000] {
            let (now, mut keeper) = (after(passed_ms), Timekeeper::default());
            clocks.handle_answer(now, sender(1).id, now.at, TRUE_MS + passed_ms);
            keeper.set_date(clocks.compare(now, None).date);
            assert_eq!(keeper.date_for_logins(now), TRUE_MS + passed_ms);
        }
    }

    #[test]
    fn one_clock_is_no_agreement() {
        assert!(!compare(&[Some(0)]).date.agreed);
    }

    #[test]
    fn a_drifting_clock_is_reported_anew_only_when_it_has_moved_far() {
        let recorded = judge(60_000, ClockState::Right);
        assert_eq!(recorded, ClockState::Wrong { ahead_ms: 60_000 });
        assert_eq!(judge(70_000, recorded), recorded);
        assert_eq!(judge(-60_000, recorded), ClockState::Wrong { ahead_ms: -60_000 });
        assert_eq!(judge(100, recorded), ClockState::Right);
    }
}
