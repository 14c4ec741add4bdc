//! Without a controller, any broker can tell an operator whom the voters wait for, and pass on the word to go on.

use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::Absence;

use super::Member;
use crate::consensus::advise_going_on;
use crate::listed;
use crate::message::Body;

/// A broker without a vote calls the voters at random, and some of its calls go to those that are absent.
const HEARSAY_LASTS: Duration = Duration::from_secs(5);

impl Member {
    pub fn absences(&self, now: Moment) -> Vec<Absence> {
        match &self.awaited {
            _ if self.controller(now).is_some() => Vec::new(),
            _ if self.consensus.is_voter() => self.consensus.absences_in_the_way(now),
            (absences, heard) if now - *heard < HEARSAY_LASTS => absences.clone(),
            _ => Vec::new(),
        }
    }

    /// A client names them, so only those are passed on that a voter has told us of.
    pub fn excuse(&mut self, now: Moment, absences: &[Absence]) {
        for absence in self.absences(now).into_iter().filter(|it| absences.contains(it)) {
            match absence.seen_by == self.me {
                true => self.consensus.excuse(now, absence),
                false => self.outbox.push((absence.seen_by.address, Body::Excuse(absence))),
            }
        }
    }

    pub(super) fn answer_call(&self, now: Moment) -> Body {
        let absences = self.consensus.absences_in_the_way(now);
        if absences.is_empty() { Body::Beacon } else { Body::Awaiting(absences) }
    }

    pub(super) fn awaited_by_voters(&self, now: Moment) -> Option<String> {
        let missing = Absence::voters(&self.absences(now));
        (!missing.is_empty()).then(|| {
            format!(", who wait for voters {} to return; {}", listed(&missing), advise_going_on(&missing))
        })
    }
}
