//! Weighing the monitors' word. Every voter collects it, and the controller acts on it.
//!
//! A verdict takes the fresh word of a majority of the voters, and no fresh word against. So a cut between
//! two racks fences neither, since the third speaks for both; and a controller that was isolated finds
//! nobody to second what it saw.
//!
//! Starved voters have no fresh word. Older word will do if it rests on one of the long waits, and every monitor shares the doubt.

use std::collections::BTreeMap;

use shoal_base::{BrokerId, Incarnation, Moment};

use crate::message::{Grade, Ordinal, RackGrade, Report};
use crate::timing::LATE_WORD_LASTS;

/// Each other voter's latest report.
#[derive(Default)]
pub struct Testimony {
    latest: BTreeMap<BrokerId, Statement>,
}

struct Statement {
    run: Incarnation,
    /// By our own clock, from the ping that it echoes.
    asked: Moment,
    fresh_until: Moment,
    report: Report,
}

impl Testimony {
    pub fn record(
        &mut self,
        monitor: BrokerId,
        run: Incarnation,
        asked: Moment,
        fresh_until: Moment,
        report: Report,
    ) {
        let held = self.latest.get(&monitor);
        let is_newer = |held: &Statement| match held.run == run {
            true => held.report.written <= report.written,
            false => held.asked <= asked,
        };
        if held.is_none_or(is_newer) {
            self.latest.insert(monitor, Statement { run, asked, fresh_until, report });
        }
    }

    pub fn keep_only(&mut self, voters: &[BrokerId]) {
        self.latest.retain(|monitor, _| voters.contains(monitor));
    }

    /// How many other monitors have lately found the broker of no use for a long wait, if all that have spoken at
    /// least doubt it. One whose wait began later is no word against the others.
    pub fn unopposed_against(&self, now: Moment, id: BrokerId, ordinal: Ordinal) -> Option<usize> {
        let lately =
            self.latest.iter().filter(|&(&monitor, it)| monitor != id && now - it.asked < LATE_WORD_LASTS);
        let vote = |grade: Grade| (grade != Grade::Well).then_some(usize::from(grade.keeps()));
        lately.map(|(_, it)| vote(it.report.grade(ordinal)?)).sum()
    }

    pub fn fresh(&self, now: Moment) -> impl Iterator<Item = (BrokerId, Incarnation, &Report)> {
        let fresh = self.latest.iter().filter(move |(_, it)| now < it.fresh_until);
        fresh.map(|(&id, it)| (id, it.run, &it.report))
    }
}

/// The fresh reports, our own among them, each with its monitor's rack.
pub struct MonitorQuorum<'a> {
    pub reports: Vec<(&'a str, &'a Report)>,
    /// The voters that are monitors against themselves, where there may be no other second. No monitor watches itself,
    /// but a report from a later process is word against its last run.
    pub admitted: Vec<Ordinal>,
    pub majority: usize,
}

impl MonitorQuorum<'_> {
    pub fn monitors_against(&self, ordinal: Ordinal) -> usize {
        let against = self.reports.iter().filter(|(_, it)| it.grade(ordinal).is_some_and(Grade::condemns));
        against.count() + usize::from(self.admitted.contains(&ordinal))
    }

    pub fn monitors_against_rack(&self, members: &[BrokerId]) -> usize {
        let grades =
            self.reports.iter().map(|(_, it)| it.rack_grade(|id| members.binary_search(&id).is_ok()));
        grades.filter(|&grade| grade == Some(RackGrade::Dark)).count()
    }

    pub fn condemns_broker(&self, ordinal: Ordinal) -> bool {
        self.monitors_against(ordinal) >= self.majority
            && self.reports.iter().all(|(_, report)| report.grade(ordinal) != Some(Grade::Well))
    }

    pub fn condemns_rack(&self, name: &str, members: &[BrokerId]) -> bool {
        let mut seen_dark_from = Vec::new();
        for &(rack, report) in self.reports.iter().filter(|&&(rack, _)| rack != name) {
            match report.rack_grade(|id| members.binary_search(&id).is_ok()) {
                Some(RackGrade::Dark) => seen_dark_from.push(rack),
                Some(RackGrade::Quiet) => {}
                None => return false,
            }
        }
        seen_dark_from.len() >= self.majority && seen_dark_from.iter().any(|&rack| rack != seen_dark_from[0])
    }
}
