//! The controller's term of office: its decisions go into the quorum's log one at a time, and those who
//! asked hear back once they have committed.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now, earliest};
use shoal_controller::Controller;
use shoal_metadata::{Admin, Refusal, Reply};
use shoal_quorum::Quorum;

use super::chronicle::Chronicle;
use super::envelope::Errand;

const CHOOSE_VOTERS: Duration = Duration::from_millis(500);

pub struct Office {
    pub term: u64,
    pub controller: Controller,
    chronicle: Chronicle,
    errands: BTreeMap<u64, Errand>,
    next_token: u64,
    /// The replies that wait for the entry in flight.
    undelivered: Vec<(u64, Result<(), Refusal>)>,
    choose_voters_at: Moment,
}

impl Office {
    pub fn new(me: BrokerId, term: u64, seed: u64, now: Now) -> Self {
        Self {
            term,
            controller: Controller::new(me, seed ^ term, now),
            chronicle: Chronicle::new(me, term, now),
            errands: BTreeMap::new(),
            next_token: 0,
            undelivered: Vec::new(),
            choose_voters_at: now.at,
        }
    }

    pub fn handle_admin(&mut self, errand: Errand, admin: Admin) {
        self.next_token += 1;
        self.errands.insert(self.next_token, errand);
        self.controller.handle_admin(self.next_token, admin);
    }

    /// Returns the replies that are now due.
    pub fn poll(&mut self, now: Now, quorum: &mut Quorum) -> Vec<(Errand, Reply)> {
        if !quorum.can_propose() {
            return Vec::new();
        }
        let mut due = std::mem::take(&mut self.undelivered);
        self.chronicle.handle_commit(now.at, quorum.image());
        let decision = self.controller.decide(now, quorum.image());
        let records = self.chronicle.annotate(now.at, quorum.image(), decision.records);
        if records.is_empty() {
            due.extend(decision.replies);
        } else {
            quorum.propose(now, records);
            self.undelivered = decision.replies;
        }
        if self.choose_voters_at <= now.at {
            self.choose_voters_at = now.at + CHOOSE_VOTERS;
            quorum.want_voters(self.controller.choose_voters(now, quorum.image(), &quorum.voters()));
        }
        let index = quorum.image().index;
        let address = |(token, outcome): (_, Result<(), _>)| {
            Some((self.errands.remove(&token)?, outcome.map(|()| index)))
        };
        due.into_iter().filter_map(address).collect()
    }

    pub fn deadline(&self, quorum: &Quorum) -> Option<Moment> {
        earliest([Some(self.choose_voters_at), self.controller.deadline(), self.chronicle.deadline()])
            .filter(|_| quorum.can_propose())
    }
}
