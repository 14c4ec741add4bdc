//! What a monitor concludes, in rising order of proof: a report for the other voters, a lost voter for
//! the election, and at the controller a verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, Verdict, mark};

use super::{FailureMonitor, rack_of};
use crate::Output;
use crate::message::{Body, Grade, Ordinal, Outbox, RackGrade, Report};
use crate::monitor_quorum::MonitorQuorum;
use crate::timing::{DARK_MACHINE, FENCE_OVERDUE, LONG_WAIT, TIME_TO_REGISTER, is_due, ms};
use crate::watch::Watch;

// A needless election moves no partition leader, so these are short: the new controller should be in
// office by the time that the rack's wait ends.
const VOTER_DARK: Duration = ms(100);
const VOTER_STALLED: Duration = ms(1000);
const NOT_REGISTERED: &str = "restarted, and has not registered";
const LOST_REPEAT: Duration = ms(500);
/// A controller that still sends heartbeats wins a voter back with each, and is unseated only if a majority is
/// free of it at the same moment. So each monitor frees its own voter again almost at once.
const LOST_REPEAT_IF_ANSWERING: Duration = ms(40);
const VERDICT_REPEAT: Duration = ms(100);

/// After a blackout, brokers start a moment apart. One that we have never heard gets that moment.
const TIME_TO_START: Duration = ms(1500);

/// What has been said already, and when.
#[derive(Default)]
pub struct Announced {
    lost: BTreeMap<BrokerId, Moment>,
    dead: Vec<(BrokerId, Incarnation)>,
    verdict: Option<Moment>,
    /// A live broker that our own monitor quorum has found dead ever since then.
    unfenced: Option<(Ordinal, Moment)>,
}

impl FailureMonitor {
    /// Rewrites our report, and sends it at once if it could tip a verdict.
    pub(super) fn testify(&mut self, now: Moment, outbox: &mut Outbox) {
        let is_starting = self.sighted_for < TIME_TO_START;
        let may_judge = |watch: &&Watch| watch.is_live() && !(is_starting && watch.answered().is_none());
        let round_trip = self.longest_round_trip();
        let settings = self.image.settings();
        let short_wait = settings.machine_shortcut.then_some(settings.machine_silence);
        let dark_machines =
            self.machines.dark(now, short_wait, round_trip, self.me.address.ip(), &self.watches);
        let grade = |watch: &Watch| match watch.grade(now, round_trip) {
            None | Some(Grade::Doubted) if dark_machines.contains(&watch.machine()) => Some(Grade::Dark),
            grade => grade,
        };
        let brokers = self.watches.values().filter(may_judge);
        let brokers = brokers.filter_map(|watch| Some((watch.ordinal, grade(watch)?)));

        let wait = settings.rack_silence;
        let racks = self.racks.values().filter(|_| settings.rack_shortcut);
        let racks = racks.filter(|rack| rack.members.iter().any(|id| may_judge(&&self.watches[id])));
        let racks = racks.filter_map(|rack| {
            Some((rack.members[0], rack.grade(now, wait, self.network.of_a_rack(), &self.watches)?))
        });

        let report = Report::new(now, brokers.collect(), racks.collect());
        let condemned = |report: &Report, ordinal| report.grade(ordinal).is_some_and(Grade::condemns);
        let is_news =
            report.brokers.iter().any(|&(it, grade)| grade.condemns() && !condemned(&self.report, it))
                || report.racks.iter().any(|it| it.1 == RackGrade::Dark && !self.report.racks.contains(it));
        for &(member, _) in report.racks.iter().filter(|it| it.1 == RackGrade::Dark) {
            if !self.report.racks.contains(&(member, RackGrade::Dark)) {
                let name = rack_of(&self.image, member);
                tracing::info!(rack = name, network = ?self.network, "{}", self.racks[name].account(&self.hearing));
            }
        }
        self.report = report;
        if is_news {
            for (id, &echo) in &self.echoes {
                if let Some(watch) = self.watches.get(id) {
                    outbox.send(watch.broker.address, Body::Report { echo, report: self.report.clone() });
                }
            }
        }
    }

    pub fn doubts_a_rack(&self) -> bool {
        !self.report.racks.is_empty()
    }

    /// A controller that is short of CPU may send its heartbeats, and yet find every report stale when it reads it.
    /// Voters that are as short have no monitor quorum either, so only those that could do better hold this against it.
    fn is_fence_overdue(&mut self, now: Moment) -> bool {
        let accused = self.report.brokers.iter().filter(|(_, it)| it.condemns());
        let mut monitor_quorum = None;
        let is_dead = |&ordinal: &Ordinal| {
            monitor_quorum.get_or_insert_with(|| self.monitor_quorum(now)).condemns_broker(ordinal)
        };
        let dead = accused.map(|&(ordinal, _)| ordinal).find(is_dead);
        let earlier = self.announced.unfenced.filter(|&(ordinal, _)| Some(ordinal) == dead);
        self.announced.unfenced = earlier.or(dead.map(|ordinal| (ordinal, now)));
        earlier.is_some_and(|(_, since)| now - since.max(self.controller_since) >= FENCE_OVERDUE)
    }

    pub(super) fn announce_lost_voters(&mut self, now: Moment, outbox: &mut Outbox) {
        let is_fence_overdue = self.is_fence_overdue(now);
        let is_lost = |id: BrokerId, dark: Duration| {
            self.watches.get(&id).is_some_and(|watch| {
                let wait = dark + self.round_trip(id);
                let (ignored_for, knocks) = watch.ignored_knocks(now);
                let is_hindered = watch
                    .stall()
                    .is_some_and(|stall| stall.work.hinders_a_controller() && stall.lasted >= VOTER_STALLED);
                // Raft has its own, shorter wait for a controller whose heartbeats have stopped too.
                let stalled = if Some(id) == self.last_controller { LONG_WAIT } else { VOTER_STALLED };
                let is_of_its_rack = |member| rack_of(&self.image, member) == rack_of(&self.image, id);
                let rack = self.racks.get(rack_of(&self.image, id));
                let is_deaf = |wait: Duration| ignored_for >= wait / 2 && knocks >= 2;
                watch.is_refused()
                    || self.report.rack_grade(is_of_its_rack) == Some(RackGrade::Dark)
                    || watch.silence(now) >= wait && is_deaf(wait)
                    || rack.and_then(|it| it.has_outwaited(dark)).is_some_and(is_deaf)
                    || watch.silence(now) >= stalled + self.network.longest
                    || is_hindered && !self.is_stalled
            })
        };
        // The controller comes last, and its loss lowers the bar: the election must not wait for its rack-mates.
        let controller =
            self.controller.filter(|&id| is_lost(id, VOTER_DARK) || is_fence_overdue && id != self.me.id);
        let dark = if controller.is_some() { VOTER_DARK / 2 } else { VOTER_DARK };
        let others = self.voters.iter().copied().filter(|&id| Some(id) != controller && is_lost(id, dark));
        let lost: Vec<_> = others.chain(controller).collect();

        let is_answering = controller.is_some_and(|id| {
            let watch = &self.watches[&id];
            // Heartbeats from before its death may be in a queue for as long as any other packet.
            !watch.is_refused() && watch.silence(now) < VOTER_DARK + self.network.longest
        });
        let for_controller = if is_answering { LOST_REPEAT_IF_ANSWERING } else { LOST_REPEAT };
        let announced = &mut self.announced;
        // A voter's loss is news again once we take it for the controller.
        let is_stale = |id, at| {
            let is_controller = Some(id) == controller;
            now - at >= if is_controller { for_controller } else { LOST_REPEAT }
                || is_controller && at < self.controller_since
        };
        announced.lost.retain(|&id, &mut at| lost.contains(&id) && !is_stale(id, at));
        for id in lost {
            announced.lost.entry(id).or_insert_with(|| {
                outbox.push(Output::Lost(id));
                now
            });
        }
    }

    pub(super) fn announce_verdict(&mut self, now: Moment, outbox: &mut Outbox) {
        if self.controller != Some(self.me.id) {
            return;
        }
        let Some((dead, evidence)) = self.verdict(now) else { return };
        let announced = &mut self.announced;
        let is_news = dead.iter().any(|broker| announced.dead.binary_search(broker).is_err());
        if is_news || is_due(announced.verdict, VERDICT_REPEAT, now) {
            (announced.dead, announced.verdict) = (dead.clone(), Some(now));
            outbox.push(Output::Verdict(Verdict { brokers: dead, evidence }));
        }
    }

    /// How many monitors condemn the broker, if they are enough.
    fn conviction(
        &self,
        now: Moment,
        monitor_quorum: &MonitorQuorum,
        id: BrokerId,
        ordinal: Ordinal,
    ) -> Option<usize> {
        if monitor_quorum.condemns_broker(ordinal) {
            return Some(monitor_quorum.monitors_against(ordinal));
        }
        self.report.grade(ordinal).filter(|grade| grade.keeps())?;
        let monitors = 1 + self.testimony.unopposed_against(now, id, ordinal)?;
        (monitors >= self.majority()).then_some(monitors)
    }

    fn monitor_quorum(&self, now: Moment) -> MonitorQuorum<'_> {
        let reports = self.testimony.fresh(now).chain([(self.me.id, self.me.incarnation, &self.report)]);
        let reports = reports.map(|(monitor, _, report)| (rack_of(&self.image, monitor), report)).collect();
        let disowned = self.testimony.fresh(now).filter_map(|(monitor, run, _)| {
            self.watches.get(&monitor).filter(|it| it.broker.incarnation != run).map(|it| it.ordinal)
        });
        MonitorQuorum { reports, admitted: disowned.collect(), majority: self.majority() }
    }

    /// Our own broker's last run, if this one cannot register. No monitor watches itself.
    fn own_last_run(&self, now: Moment) -> Option<(BrokerId, Incarnation)> {
        let run = self.image.broker(self.me.id).filter(|it| it.is_live())?.incarnation();
        (run != self.me.incarnation && now - self.controller_since >= TIME_TO_REGISTER)
            .then_some((self.me.id, run))
    }

    fn verdict(&self, now: Moment) -> Option<(Vec<(BrokerId, Incarnation)>, String)> {
        let mut dead = Vec::from_iter(self.own_last_run(now));
        if dead.is_empty() && self.report.brokers.is_empty() && self.report.racks.is_empty() {
            return None;
        }
        let monitor_quorum = self.monitor_quorum(now);

        let mut evidence = Vec::from_iter(dead.iter().map(|_| (NOT_REGISTERED.to_owned(), 1)));
        // Two dark racks are more likely our own trouble than theirs.
        let mut dark = self.report.racks.iter().filter(|&&(_, grade)| grade == RackGrade::Dark);
        if let (Some(&(member, _)), None) = (dark.next(), dark.next()) {
            let name = rack_of(&self.image, member);
            let members = &self.racks[name].members;
            if monitor_quorum.condemns_rack(name, members) {
                dead.extend(members.iter().map(|id| (*id, self.watches[id].broker.incarnation)));
                let silence =
                    members.iter().map(|id| self.watches[id].silence(now)).min().unwrap_or_default();
                let reason = format!("rack {name} was silent for {} ms, even to TCP", silence.as_millis());
                evidence.push((reason, monitor_quorum.monitors_against_rack(members)));
            }
        }
        for watch in self.watches.values() {
            let reason = match self.report.grade(watch.ordinal) {
                Some(Grade::Gone) => "the process is gone",
                // Nobody could register while there was no controller.
                Some(Grade::Replaced) if now - self.controller_since < TIME_TO_REGISTER => continue,
                Some(Grade::Replaced) => NOT_REGISTERED,
                Some(Grade::Dark) if watch.silence(now) >= DARK_MACHINE => "no answer for 2.3 s, even to TCP",
                Some(Grade::Dark) => "its machine has fallen silent, even to TCP",
                Some(Grade::Silent) => "no answer for 3 s",
                Some(Grade::Well | Grade::Doubted) | None => continue,
            };
            if let Some(monitors) = self.conviction(now, &monitor_quorum, watch.broker.id, watch.ordinal) {
                mark!("membership: a machine gets the short wait", if self.report.grade(watch.ordinal) == Some(Grade::Dark) && watch.silence(now) < DARK_MACHINE);
                dead.push((watch.broker.id, watch.broker.incarnation));
                if !evidence.iter().any(|(given, _)| given == reason) {
                    evidence.push((reason.to_owned(), monitors));
                }
            }
        }
        dead.sort_unstable();
        dead.dedup();
        let evidence = evidence.iter().map(|(reason, monitors)| match monitors {
            1 => format!("{reason}, says 1 witness"),
            _ => format!("{reason}, say {monitors} witnesses"),
        });
        (!dead.is_empty()).then(|| (dead, evidence.collect::<Vec<_>>().join("; ")))
    }
}
