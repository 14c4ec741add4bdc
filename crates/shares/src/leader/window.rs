//! The records of one partition that a group has begun and not settled, with their locks. It knows no log and no peer.

use std::collections::BTreeMap;
use std::ops::Range;

use shoal_base::{LeaderEpoch, Moment, Offset, earliest, mark};
use shoal_metadata::GroupConfig;

use crate::progress::{Death, Unsettled};
use crate::{Claim, Company, Grip, Holdings, Progress};

/// A member's session. No number is used twice in a run.
pub type SessionId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// There is no record at this offset.
    Gap,
    Accept,
    Release,
    Reject,
    Renew,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledgement {
    pub offsets: Range<Offset>,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Available,
    /// It is in an answer that has yet to leave.
    Promised(SessionId),
    /// Until then.
    Locked(SessionId, Moment),
    /// Since this version.
    Dead(Death, u64),
}

/// Records that follow each other and have the same fate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    end: Offset,
    state: State,
    /// Those that have ended.
    deliveries: u16,
    /// The last of them ended with its session or its lock, and not by the word of a member that went on.
    was_abandoned: bool,
    /// Present while it is out. Only one record that is out without company is ever given up.
    claim: Option<Claim>,
    is_renewed: bool,
}

/// Records that may be handed out.
#[derive(Debug, PartialEq, Eq)]
pub struct Offer {
    /// Those that were never handed out reach to [`Offset::MAX`].
    pub offsets: Range<Offset>,
    pub deliveries: u16,
    /// Of the records in an answer that has any of these.
    pub most_together: u64,
    pub company: Company,
}

/// One record that ends its reader costs all that came with it a delivery, and so does a member that stops. So records
/// that have failed go in ever smaller company, and a last delivery in none.
fn most_together(deliveries: u16, config: &GroupConfig) -> u64 {
    match config.most_deliveries.saturating_sub(deliveries + 1) {
        0 => 1,
        1 if deliveries > 0 => 4,
        2 if deliveries > 0 => 16,
        _ => u64::MAX,
    }
}

pub struct Window {
    /// By their first offsets. Every other record before the end is settled.
    runs: BTreeMap<Offset, Run>,
    end: Offset,
    /// The records in the runs.
    unsettled: u64,
    /// It rises with all that must be saved before anybody hears of it.
    version: u64,
    /// No lock ends before this.
    alarm: Option<Moment>,
    has_dead: bool,
}

impl Window {
    pub fn of(progress: Progress) -> Self {
        let run = |it: &Unsettled| {
            let state = it.death.map_or(State::Available, |death| State::Dead(death, 0));
            let (deliveries, was_abandoned) = (it.deliveries, it.deliveries > 0);
            (it.offsets.start, Run { state, deliveries, was_abandoned, ..Run::new(it.offsets.end) })
        };
        Self {
            runs: progress.unsettled.iter().map(run).collect(),
            end: progress.end,
            unsettled: progress.unsettled.iter().map(|it| length(&it.offsets)).sum(),
            version: 0,
            alarm: None,
            has_dead: progress.unsettled.iter().any(|it| it.death.is_some()),
        }
    }

    pub fn progress(&self, epoch: LeaderEpoch) -> Progress {
        let mut unsettled = Vec::<Unsettled>::new();
        for (&start, &Run { end, state, deliveries, .. }) in &self.runs {
            let death = if let State::Dead(death, _) = state { Some(death) } else { None };
            match unsettled.last_mut() {
                Some(last)
                    if (last.offsets.end, last.deliveries, last.death) == (start, deliveries, death) =>
                {
                    last.offsets.end = end;
                }
                _ => unsettled.push(Unsettled { offsets: start..end, deliveries, death }),
            }
        }
        // So that a first delivery changes nothing, and needs no disk.
        let untouched = unsettled.pop_if(|it| it.offsets.end == self.end && it.deliveries == 0);
        Progress { end: untouched.map_or(self.end, |it| it.offsets.start), unsettled, epoch: Some(epoch) }
    }

    pub fn holdings(&self, config: &GroupConfig) -> Holdings {
        let grip = |run: &Run| match run.state {
            State::Promised(_) => Grip::Promised,
            _ if run.is_renewed => Grip::Renewed,
            _ => Grip::Locked,
        };
        let next = self.runs.values().find(|run| matches!(run.state, State::Available | State::Promised(_)));
        Holdings {
            claims: self.runs.values().filter_map(|run| Some((run.claim?, grip(run)))).collect(),
            is_last_delivery_next: next.is_some_and(|run| most_together(run.deliveries, config) == 1),
        }
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Makes the coordinator be asked, though nothing has changed.
    pub fn touch(&mut self) {
        self.version += 1;
    }

    pub fn unsettled(&self) -> u64 {
        self.unsettled
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.alarm
    }

    /// Whether its progress is all that there is to know.
    pub fn is_idle(&self) -> bool {
        self.runs.values().all(|run| run.state == State::Available)
    }

    /// The first from this offset on.
    pub fn offer(&self, from: Offset, config: &GroupConfig) -> Offer {
        match self.runs.range(from..).find(|(_, run)| run.state == State::Available) {
            Some((&start, &Run { end, deliveries, was_abandoned, .. })) => {
                let most_together = most_together(deliveries, config);
                let company = match most_together {
                    1 => Company::None,
                    most if most < u64::MAX && was_abandoned => Company::FreshOnly,
                    _ => Company::Any,
                };
                Offer { offsets: start..end, deliveries, most_together, company }
            }
            None => Offer {
                offsets: self.end..Offset::MAX,
                deliveries: 0,
                most_together: u64::MAX,
                company: Company::Any,
            },
        }
    }

    /// Whether the session has a lock on the record, or is about to.
    pub fn is_held_by(&self, offset: Offset, session: SessionId) -> bool {
        self.overlapping(offset..offset + 1)
            .any(|(_, run)| matches!(run.state, State::Promised(it) | State::Locked(it, _) if it == session))
    }

    /// For the first offsets of an offer, which hold no record for the group.
    pub fn pass(&mut self, offsets: Range<Offset>) {
        if !offsets.is_empty() {
            self.change(offsets.clone(), |run| {
                assert_eq!(run.state, State::Available, "only what is on offer is passed");
                None
            });
            self.end = self.end.max(offsets.end);
        }
    }

    /// For the first offsets of an offer.
    pub fn promise(&mut self, offsets: Range<Offset>, session: SessionId, claim: Claim) {
        assert!(claim.company != Company::None || length(&offsets) == 1, "a last delivery goes alone");
        let (state, claim) = (State::Promised(session), Some(claim));
        if offsets.start < self.end {
            return self.change(offsets, |run| {
                assert_eq!(run.state, State::Available, "a record has one holder");
                Some(Run { state, claim, ..run })
            });
        }
        assert_eq!(offsets.start, self.end, "no record is skipped");
        let run = Run { state, claim, ..Run::new(offsets.end) };
        match self.runs.values_mut().next_back().filter(|last| **last == Run { end: self.end, ..run }) {
            Some(last) => *last = run,
            None => _ = self.runs.insert(offsets.start, run),
        }
        (self.end, self.unsettled) = (offsets.end, self.unsettled + length(&offsets));
        self.touch();
    }

    /// Promised records leave, and are locked until then. With `None` they stay, and that is no delivery.
    pub fn keep_promise(&mut self, offsets: Range<Offset>, session: SessionId, until: Option<Moment>) {
        let (state, version) =
            (until.map_or(State::Available, |it| State::Locked(session, it)), self.version);
        self.change(offsets, |run| {
            assert_eq!(run.state, State::Promised(session), "a promise is kept once");
            Some(Run { state, claim: until.and(run.claim), ..run })
        });
        (self.alarm, self.version) = (earliest([self.alarm, until]), version + u64::from(until.is_none()));
    }

    /// Does nothing, and returns false, unless the session has a lock on every record. The offsets must not overlap.
    pub fn acknowledge(
        &mut self,
        now: Moment,
        session: SessionId,
        closes: bool,
        all: &[Acknowledgement],
        config: &GroupConfig,
    ) -> bool {
        let is_own =
            |run: &Run| matches!(run.state, State::Locked(holder, until) if holder == session && now < until);
        let is_valid = |it: &Acknowledgement| {
            let (count, all_own) =
                self.overlapping(it.offsets.clone()).fold((0, true), |(count, all_own), (part, run)| {
                    (count + length(&part), all_own && is_own(run))
                });
            all_own && count == length(&it.offsets)
        };
        if !all.iter().all(is_valid) {
            return false;
        }
        for Acknowledgement { offsets, verdict } in all {
            let version = self.version + 1;
            self.change(offsets.clone(), |run| match verdict {
                Verdict::Gap | Verdict::Accept => None,
                Verdict::Release => Some(run.after_delivery(closes, config, version)),
                Verdict::Reject => Some(run.dead(Death::Rejected, version)),
                Verdict::Renew => {
                    Some(Run { state: State::Locked(session, now + config.lock), is_renewed: true, ..run })
                }
            });
            if *verdict == Verdict::Renew {
                self.alarm = earliest([self.alarm, Some(now + config.lock)]);
            }
        }
        true
    }

    pub fn end_lapsed_locks(&mut self, now: Moment, config: &GroupConfig) {
        if self.alarm.is_some_and(|at| at <= now) {
            let count = self.end_locks(config, |_, until| until <= now);
            mark!("shares: a lock runs out", if count > 0);
        }
    }

    pub fn end_locks_of(&mut self, session: SessionId, config: &GroupConfig) {
        self.end_locks(config, |holder, _| holder == session);
    }

    /// The records whose death is in this version of the progress, with their deliveries.
    pub fn dead(&mut self, version: u64) -> impl Iterator<Item = (Range<Offset>, u16, Death)> {
        self.has_dead = self.has_dead && self.runs.values().any(|run| matches!(run.state, State::Dead(..)));
        self.runs.iter().take_while(|_| self.has_dead).filter_map(move |(&start, run)| match run.state {
            State::Dead(death, since) if since <= version => Some((start..run.end, run.deliveries, death)),
            _ => None,
        })
    }

    /// Puts back on offer what was given up after the one version and up to the other, by a limit that had been raised.
    pub fn reprieve(&mut self, after: u64, until: u64, config: &GroupConfig) {
        let is_early = |run: &Run| {
            matches!(run.state, State::Dead(Death::TooManyDeliveries, since) if after < since && since <= until)
                && run.deliveries < config.most_deliveries
        };
        for offsets in
            Vec::from_iter(self.runs.iter().filter(|it| is_early(it.1)).map(|(&at, it)| at..it.end))
        {
            self.change(offsets, |run| Some(Run { state: State::Available, ..run }));
        }
    }

    /// For dead records whose letters are written, or that are known to get none.
    pub fn bury(&mut self, offsets: Range<Offset>) {
        self.change(offsets, |run| {
            assert!(matches!(run.state, State::Dead(..)), "only the dead are buried");
            None
        });
    }

    fn end_locks(&mut self, config: &GroupConfig, ends: impl Fn(SessionId, Moment) -> bool) -> usize {
        let (mut ended, mut alarm) = (Vec::new(), None);
        for (&start, run) in &self.runs {
            match run.state {
                State::Locked(holder, until) if ends(holder, until) => ended.push(start..run.end),
                State::Locked(_, until) => alarm = earliest([alarm, Some(until)]),
                _ => {}
            }
        }
        self.alarm = alarm;
        for offsets in &ended {
            let version = self.version + 1;
            self.change(offsets.clone(), |run| Some(run.after_delivery(true, config, version)));
        }
        ended.len()
    }

    /// The parts of runs that lie within these offsets.
    fn overlapping(&self, offsets: Range<Offset>) -> impl Iterator<Item = (Range<Offset>, &Run)> {
        let across = self.runs.range(..offsets.start).next_back().filter(|(_, run)| offsets.start < run.end);
        let runs = across.into_iter().chain(self.runs.range(offsets.clone()));
        runs.map(move |(&start, run)| (start.max(offsets.start)..run.end.min(offsets.end), run))
    }

    /// `None` settles a run.
    fn change(&mut self, offsets: Range<Offset>, mut change: impl FnMut(Run) -> Option<Run>) {
        for at in [offsets.start, offsets.end] {
            if let Some((_, run)) = self.runs.range_mut(..at).next_back().filter(|(_, run)| at < run.end) {
                let rest = *run;
                run.end = at;
                self.runs.insert(at, rest);
            }
        }
        let settled = self.runs.extract_if(offsets, |_, run| {
            let changed = change(*run);
            *run = changed.unwrap_or(*run);
            self.has_dead |= matches!(run.state, State::Dead(..));
            changed.is_none()
        });
        self.unsettled -= settled.map(|(start, run)| length(&(start..run.end))).sum::<u64>();
        self.touch();
    }
}

impl Run {
    fn new(end: Offset) -> Self {
        Self {
            end,
            state: State::Available,
            deliveries: 0,
            was_abandoned: false,
            claim: None,
            is_renewed: false,
        }
    }

    fn after_delivery(self, was_abandoned: bool, config: &GroupConfig, version: u64) -> Self {
        // The limit may have changed since the delivery began.
        let is_last = self.claim.is_some_and(|it| it.company == Company::None);
        if is_last && self.deliveries + 1 >= config.most_deliveries {
            mark!("shares: a record is given up after too many deliveries");
            return self.dead(Death::TooManyDeliveries, version);
        }
        Self { deliveries: self.deliveries + 1, was_abandoned, ..Self::new(self.end) }
    }

    /// Whether it gets a letter is not decided here, since the configs that this broker knows may be old.
    fn dead(self, death: Death, version: u64) -> Self {
        Self { state: State::Dead(death, version), deliveries: self.deliveries + 1, ..Self::new(self.end) }
    }
}

pub fn length(offsets: &Range<Offset>) -> u64 {
    offsets.end.abs_diff(offsets.start)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::prelude::*;

    use super::*;

    /// One record, in a window that keeps each by itself.
    #[derive(Clone, Copy, Debug, Default, PartialEq)]
    struct Plain {
        lock: Option<(SessionId, Moment)>,
        deliveries: u16,
        is_settled: bool,
    }

    impl Plain {
        fn end_delivery(&mut self, config: &GroupConfig) {
            (self.lock, self.deliveries) = (None, self.deliveries + 1);
            self.is_settled = self.deliveries == config.most_deliveries;
        }
    }

    proptest! {
        #[test]
        fn runs_behave_as_single_records_do(steps in prop::collection::vec((0..9u8, 0..2u64, 0..40i64, 1..8i64), 1..300)) {
            let given = [("share.delivery.count.limit".to_owned(), "3".to_owned())];
            let config = &GroupConfig::parse(given.into()).unwrap();
            let (mut window, mut plain, mut now) = (Window::of(Progress::at(0)), vec![Plain::default(); 3000], Moment::START);
            for (step, session, skip, count) in steps {
                let start = plain.iter().position(|it| !it.is_settled).unwrap() as i64;
                let named = start + skip % 12..start + skip % 12 + count;
                let verdict = [Verdict::Accept, Verdict::Release, Verdict::Reject, Verdict::Renew].get(usize::from(step));
                if let Some(&verdict) = verdict {
                    let records = &mut plain[named.start as usize..named.end as usize];
                    let is_valid = records.iter().all(|it| it.lock.is_some_and(|it| it.0 == session && now < it.1));
                    let all = [Acknowledgement { offsets: named, verdict }];
                    prop_assert_eq!(window.acknowledge(now, session, false, &all, config), is_valid);
                    for it in records.iter_mut().filter(|_| is_valid) {
                        match verdict {
                            Verdict::Renew => it.lock = Some((session, now + config.lock)),
                            Verdict::Release => it.end_delivery(config),
                            _ => (it.lock, it.is_settled) = (None, true),
                        }
                    }
                } else if step < 7 {
                    let Offer { offsets, deliveries, most_together, company } = window.offer(0, config);
                    let first = plain.iter().position(|it| !it.is_settled && it.lock.is_none()).unwrap();
                    prop_assert_eq!(offsets.start, first as i64);
                    let taken = offsets.start..offsets.end.min(offsets.start + (count as u64).min(most_together) as i64);
                    window.promise(taken.clone(), session, Claim { by: crate::Claimant(0), company });
                    window.keep_promise(taken.clone(), session, Some(now + config.lock));
                    for it in &mut plain[first..taken.end as usize] {
                        prop_assert_eq!(*it, Plain { deliveries, ..Plain::default() });
                        it.lock = Some((session, now + config.lock));
                    }
                } else {
                    let closed = (skip < 5).then_some(session);
                    now = now + Duration::from_millis(250 * skip as u64);
                    closed.into_iter().for_each(|it| window.end_locks_of(it, config));
                    window.end_lapsed_locks(now, config);
                    let ended = plain.iter_mut().filter(|it| it.lock.is_some_and(|it| Some(it.0) == closed || it.1 <= now));
                    ended.for_each(|it| it.end_delivery(config));
                }
                Vec::from_iter(window.dead(u64::MAX)).into_iter().for_each(|it| window.bury(it.0));
                let progress = window.progress(LeaderEpoch(0));
                for (offset, it) in (0..).zip(&plain).take(window.end as usize + 1) {
                    let unsettled = progress.unsettled.iter().find(|it| it.offsets.contains(&offset));
                    let deliveries = unsettled.map(|it| it.deliveries).or((progress.end <= offset).then_some(0));
                    prop_assert_eq!(deliveries, (!it.is_settled).then_some(it.deliveries));
                }
                prop_assert_eq!(window.unsettled() as usize, plain[..window.end as usize].iter().filter(|it| !it.is_settled).count());
            }
        }
    }
}
