//! Going on without voters that an operator says are gone.
//!
//! An excuse is for one absence of one voter, as one run has seen it, and is kept only in that run's memory. The absence
//! ends when the voter is heard, or when a leader does without excuses. So a command that comes late finds nothing
//! to excuse, and none outlasts its absence. A voter is left out only while every run that remains excuses it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::failover::{CONTROLLER_SILENCE, NEW_LEADER, SLOW_NETWORK};
use shoal_base::{BrokerId, Moment, earliest};
use shoal_metadata::Absence;

use super::Consensus;
use super::counting::{Electorate, Vote, majority_of};
use crate::listed;
use crate::message::Rpc;
use crate::state::Anchors;
use crate::store::Lsn;

/// Voters that make way for a slow ballot would otherwise take each other for absent.
const ATTEND_EVERY: Duration = Duration::from_millis(300);
/// A first ping takes two round trips.
const FIRST_PONGS_WITHIN: Duration =
    SLOW_NETWORK.saturating_mul(2).saturating_add(Duration::from_millis(500));

#[derive(Default)]
pub struct Absences {
    /// Since when this run has sought a leader that needs no excuses. Before that, voters do not talk to each other.
    seeking_since: Option<Moment>,
    attend_at: Moment,
    /// The start of each absence that is excused.
    excused: BTreeMap<BrokerId, Moment>,
}

impl Absences {
    pub fn seek(&mut self, now: Moment) {
        if self.seeking_since.is_none() {
            (self.seeking_since, self.attend_at) = (Some(now), now + ATTEND_EVERY);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.seeking_since.map(|_| self.attend_at)
    }
}

/// Ends a sentence about these missing voters.
pub fn advise_going_on(missing: &[BrokerId]) -> String {
    format!(
        "to go on without them, run `shoal gone {}`, which loses decisions if a disk that answers has been restored",
        Vec::from_iter(missing.iter().map(BrokerId::to_string)).join(" ")
    )
}

impl Consensus {
    fn silence_of_the_absent(&self) -> Duration {
        CONTROLLER_SILENCE + self.round_trip().longest
    }

    /// Whether another voter has said that it cannot write.
    pub(super) fn is_stuck(&self, id: BrokerId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.stuck_since.is_some())
    }

    /// A voter that cannot write or cannot hear is as good as absent.
    fn last_present(&self, id: BrokerId) -> Option<Moment> {
        self.peers.get(&id).and_then(|it| earliest([it.stuck_since, it.deaf_since, Some(it.heard)]))
    }

    fn is_present(&self, now: Moment, id: BrokerId) -> bool {
        self.last_present(id).is_some_and(|at| now - at < self.silence_of_the_absent())
    }

    /// To be called when the voter has said whom it misses. Whoever takes another for deaf does not miss a third, so no
    /// two can keep each other absent.
    pub(super) fn note_deafness(&mut self, now: Moment, id: BrokerId) {
        let others = || self.voters.iter().filter(|&&it| it != id);
        let is_deaf = others().all(|&other| self.misses(now, id, other))
            && others().any(|&third| third != self.me.id && self.is_present(now, third))
            || self.misses_our_circle(now, id);
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.deaf_since = is_deaf.then(|| peer.deaf_since.unwrap_or(now));
        }
    }

    fn misses(&self, now: Moment, who: BrokerId, whom: BrokerId) -> bool {
        match self.peers.get(&who) {
            Some(peer) => peer.missed.iter().any(|(it, _)| it.of == whom),
            None => self.silent_since(whom).is_some_and(|since| now - since >= self.silence_of_the_absent()),
        }
    }

    /// If no voter is in touch with all that anybody hears, none can get their votes. The *circle* is then the largest majority
    /// in which nobody misses another. Its members only come to miss those outside it, so it stays the same.
    fn misses_our_circle(&self, now: Moment, id: BrokerId) -> bool {
        if self.peers[&id].missed.is_empty() {
            return false;
        }
        let is_heard = |it: &BrokerId| {
            *it == self.me.id
                || !self.is_stuck(*it)
                    && self.peers.get(it).is_some_and(|it| now - it.heard < self.silence_of_the_absent())
        };
        let heard = Vec::from_iter(self.voters.iter().copied().filter(is_heard));
        let is_in_touch = |one, all: &[BrokerId]| {
            all.iter().all(|&other| !self.misses(now, one, other) && !self.misses(now, other, one))
        };
        let mut circles = vec![Vec::new()];
        for &voter in &heard {
            let open = circles.iter().filter(|circle| is_in_touch(voter, circle));
            circles.extend(Vec::from_iter(open.map(|circle| [&circle[..], &[voter]].concat())));
        }
        let circle = circles.into_iter().min_by_key(|it| Reverse(it.len())).unwrap_or_default();
        let is_missed_by_all = |absent| heard.iter().all(|&voter| self.misses(now, voter, absent));
        let can_one_win = heard.iter().any(|&voter| is_in_touch(voter, &heard))
            && self.voters.iter().all(|&voter| heard.contains(&voter) || is_missed_by_all(voter));
        !can_one_win
            && circle.len() >= majority_of(self.voters.len())
            && circle.contains(&self.me.id)
            && circle.iter().any(|&member| self.misses(now, id, member))
    }

    fn silent_since(&self, id: BrokerId) -> Option<Moment> {
        let since = self.absences.seeking_since.filter(|_| id != self.me.id)?;
        Some(self.last_present(id).map_or(since, |at| at.max(since)))
    }

    fn excuses(&self, id: BrokerId) -> bool {
        self.absences.excused.get(&id).is_some_and(|since| Some(*since) == self.silent_since(id))
    }

    /// The absences that this run sees, and whether it excuses each.
    pub(super) fn missed(&self, now: Moment) -> Vec<(Absence, bool)> {
        let absence = |&of: &BrokerId| {
            let since = self.silent_since(of).filter(|since| now - *since >= self.silence_of_the_absent())?;
            Some((Absence { of, seen_by: self.me, since }, self.excuses(of)))
        };
        self.voters.iter().filter_map(absence).collect()
    }

    pub fn excuse(&mut self, now: Moment, absence: Absence) {
        if self.missed(now).contains(&(absence, false)) {
            tracing::warn!("voter {} is taken to be gone, so the others need not wait for it", absence.of);
            self.absences.excused.insert(absence.of, absence.since);
        }
    }

    pub(super) fn review_absences(&mut self, now: Moment) {
        if self.absences.seeking_since.is_none() {
            return;
        }
        if !self.is_voter() || self.needs_no_excuses(now) {
            self.absences = Absences::default();
            return;
        }
        if now >= self.absences.attend_at {
            self.absences.attend_at = now + ATTEND_EVERY;
            for to in Vec::from_iter(self.peers.keys().copied()) {
                self.send(now, Lsn::default(), to, self.raft.term, Rpc::Attend);
            }
        }
        if let Some(wait) = self.gone_after {
            let overdue = self.missed(now).into_iter().filter(|(it, _)| now - it.since >= wait);
            overdue.for_each(|(it, _)| self.excuse(now, it));
        }
    }

    /// The voters that all the others excuse.
    pub(super) fn gone(&self) -> Vec<BrokerId> {
        let others = || self.voters.iter().filter(|id| **id != self.me.id && !self.excuses(**id));
        let is_excused_by = |id, other| {
            self.peers
                .get(other)
                .is_some_and(|it| it.missed.iter().any(|&(it, excused)| it.of == id && excused))
        };
        let is_gone = |id: &BrokerId| self.excuses(*id) && others().all(|other| is_excused_by(*id, other));
        self.voters.iter().copied().filter(is_gone).collect()
    }

    /// What the votes of those who answer would be worth, and who does not answer.
    fn attendance(&self, now: Moment) -> (Vec<Vote>, Vec<BrokerId>) {
        let is_near = |id: &BrokerId| *id == self.me.id || self.is_present(now, *id);
        let (near, missing): (Vec<_>, Vec<_>) = self.voters.iter().copied().partition(is_near);
        (near.into_iter().map(|id| self.vote_of(id)).collect(), missing)
    }

    /// The absences that alone stand in the way of an election, once every voter that answers has seen them.
    pub fn absences_in_the_way(&self, now: Moment) -> Vec<Absence> {
        if self.absences.seeking_since.is_none() {
            return Vec::new();
        }
        let (votes, missing) = self.attendance(now);
        let elects = |gone| self.can_elect(gone, &votes);
        let theirs = votes.iter().filter_map(|it| self.peers.get(&it.from)).flat_map(|it| it.missed.clone());
        let seen = self.missed(now).into_iter().chain(theirs).map(|(it, _)| it);
        let seen = Vec::from_iter(seen.filter(|it| missing.contains(&it.of)));
        let is_whole = seen.len() == votes.len() * missing.len();
        if is_whole && !elects(&[]) && elects(&missing) { seen } else { Vec::new() }
    }

    /// Nobody should be told to take over from voters that are up, or whose connections may still be on their way.
    fn awaited_connections(&self, now: Moment, missing: &[BrokerId]) -> Option<String> {
        let is_unheard = |id: &BrokerId| {
            self.peers.get(id).is_none_or(|it| now - it.heard >= self.silence_of_the_absent())
        };
        let up =
            Vec::from_iter(missing.iter().copied().filter(|id| is_unheard(id) && self.pinged.contains(id)));
        if !up.is_empty() {
            return Some(format!(
                "connections from voters {}, which are up and answer pings; if this lasts, let TCP through between the peer ports",
                listed(up)
            ));
        }
        let sought_for = self.absences.seeking_since.map_or(Duration::ZERO, |since| now - since);
        (sought_for < NEW_LEADER.min(8 * self.round_trip().longest)
            || now - self.started < FIRST_PONGS_WITHIN)
            .then(|| format!("voters {} to answer", listed(missing)))
    }

    /// Why this voter sees no election succeed. `None` if enough voters answer.
    pub fn obstacle(&self, now: Moment) -> Option<String> {
        let ((votes, missing), gone) = (self.attendance(now), self.gone());
        if self.can_elect(&gone, &votes) {
            return None;
        }
        let those = |are: fn(&Vote) -> bool| listed(votes.iter().filter(|it| are(it)).map(|it| it.from));
        let term = self.raft.term;
        if missing.is_empty() {
            return Some(format!(
                "the disks of voters {}, because they came back with empty or damaged metadata folders, and the rest \
                 cannot tell what was decided without them; mount those disks again, or if they are lost, start every \
                 broker, and restart one that kept its disk with --take-over {term}, which loses any decision that no \
                 running broker holds",
                those(|it| it.is_emptied),
            ));
        }
        let can_go_on = self.can_elect(&missing, &votes);
        if let Some(awaited) = self.awaited_connections(now, &missing).filter(|_| !can_go_on) {
            return Some(awaited);
        }
        let why = if votes.len() < majority_of(self.voters.len()) {
            format!("only {} of {} voters answer", votes.len(), self.voters.len())
        } else if (Electorate { anchors: &Anchors::None, ..self.electorate(&gone) }).can_elect(&votes) {
            format!(
                "the quorum has rested on voters {} since the others went down",
                listed(self.anchors.ids())
            )
        } else if can_go_on {
            let suspects = those(|it| !it.trusted);
            format!(
                "some that answer ({suspects}) have restarted, and too few others can vouch for their disks"
            )
        } else {
            let blank = those(|it| !it.seems_whole());
            format!(
                "some that answer ({blank}) came back with empty metadata folders, or damaged or copied ones"
            )
        };
        let advice = match can_go_on {
            true => advise_going_on(&missing),
            false => format!(
                "if they never will, restart one surviving voter with --take-over {term}, which loses any decision \
                 that only the missing ones hold"
            ),
        };
        let unable = String::from_iter(missing.iter().filter_map(|&id| match self.is_stuck(id) {
            true => Some(format!(" (the disk of {id} hangs or is full)")),
            false => self.peers.get(&id)?.deaf_since.map(|_| format!(" ({id} hears too few of the others)")),
        }));
        Some(format!("voters {} to return{unable}, because {why}; {advice}", listed(missing)))
    }
}
