//! The cluster's decisions.
//!
//! A [`Controller`] lives on the Raft leader, for one term. Requests and verdicts pile up in it while a
//! commit is in flight, and [`Controller::decide`] turns the pile into the records of the next one. Each
//! decision is a small function over a draft of the image, so it sees the decisions before it.
//!
//! All that safety rests on is in the image. What the controller remembers besides only paces it, and a
//! successor that starts from nothing is merely more patient.

mod admin;
mod brokers;
mod clocks;
mod demotion;
mod draft;
mod floating;
mod floors;
mod history;
mod in_sync;
mod inbox;
mod lagging;
mod layout;
mod leadership;
mod losses;
mod placement;
mod reassignment;
mod recovery;
mod repair;
mod resignation;
mod voters;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use shoal_base::{
    BrokerId, Incarnation, Moment, Now, Promptness, Sender, Stall, Threshold, earliest, threshold,
};
use shoal_metadata::{Admin, Image, Record, Refusal, Request, UsageReport, words};

use crate::admin::{Desk, EFFORT_A_DECISION, SizeLimit};
use crate::draft::Draft;
use crate::floating::Floating;
use crate::history::History;
use crate::inbox::{Inbox, Verdict};
use crate::recovery::Reports;
pub use crate::repair::LoadMoves;
use crate::repair::Repair;
use crate::resignation::Resignations;

/// Admin requests wait for the next entry once one has this many records, so none holds up a verdict long.
const RECORDS_WORTH_A_COMMIT: Threshold<usize> = threshold!("controller: records of an entry", 10_000, 8);

#[derive(Debug, Default)]
pub struct Decision {
    /// To be committed as one entry.
    pub records: Vec<Record>,
    /// By the tokens of [`Controller::handle_admin`]. To be sent once the records have committed.
    pub replies: Vec<(u64, Result<(), Refusal>)>,
}

pub struct Controller {
    inbox: Inbox,
    history: History,
    reports: Reports,
    resignations: Resignations,
    repair: Repair,
    floating: Floating,
    size_limit: SizeLimit,
    /// The last answer of [`Self::choose_voters`] that called for a change, and the event that tells of it.
    wanted_voters: Vec<BrokerId>,
    voters_note: Option<String>,
    rng: SmallRng,
}

impl Controller {
    pub fn new(me: BrokerId, seed: u64, now: Now) -> Self {
        Self {
            inbox: Inbox::default(),
            history: History::new(me, now.at),
            reports: Reports::default(),
            resignations: Resignations::default(),
            repair: Repair::new(now.at),
            floating: Floating::default(),
            size_limit: SizeLimit::default(),
            wanted_voters: Vec::new(),
            voters_note: None,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn handle_request(&mut self, now: Now, from: Sender, request: Request) {
        self.inbox.add_request(now.at, from, request);
    }

    pub fn handle_usage(&mut self, now: Now, image: &Image, from: Sender, report: &UsageReport) {
        self.repair.load.handle_report(now.at, image, from, report);
    }

    pub fn load_moves(&self) -> LoadMoves {
        self.repair.load.moves
    }

    pub fn handle_admin(&mut self, token: u64, admin: Admin) {
        self.inbox.add_admin(token, admin);
    }

    /// The verdict is dropped unless it is decided on while fresh.
    pub fn handle_verdict(&mut self, now: Now, dead: Vec<(BrokerId, Incarnation)>, evidence: String) {
        self.inbox.add_verdict(Verdict { at: now.at, dead, evidence });
    }

    /// The witnesses have found that these brokers do not get their work done. It too must be decided on while fresh.
    pub fn handle_stalled(&mut self, now: Now, stalled: Vec<(Sender, Stall)>) {
        self.inbox.add_stalled(now.at, stalled);
    }

    /// The voters' findings on brokers that their peers complain of. These too must be decided on while fresh.
    pub fn handle_promptness(&mut self, now: Now, findings: Vec<(Sender, Promptness)>) {
        self.inbox.add_promptness(now.at, findings);
    }

    /// A verdict may be moments away. A survey, which passes over every partition, must not be in its way.
    pub fn expect_verdict(&mut self, now: Now) {
        self.repair.give_way(now.at);
    }

    /// To be called whenever a proposal is possible, with an image that holds every earlier decision.
    pub fn decide(&mut self, now: Now, image: &Image) -> Decision {
        if !self.inbox.is_ripe(now.at, image) && !self.repair.is_due(now.at) && !self.floating.is_due(now.at)
        {
            self.repair.review_load(now.at, image, &self.history);
            return Decision::default();
        }
        let mut draft = Draft::new(now, image, &mut self.history);

        // Writers are waiting for this entry, so it carries nothing else.
        let mut condemned = brokers::fence(&mut draft, self.inbox.take_verdicts(now.at));
        let mut stalled = self.inbox.take_stalled(now.at);
        stalled.extend(lagging::judge(&mut draft, &self.inbox.take_promptness(now.at)));
        condemned.extend(demotion::demote(&mut draft, &stalled));
        if draft.len() > 0 {
            self.floating.settle(&mut draft);
            self.inbox.forget_returns(&condemned);
            self.repair.wake(now.at);
            return Decision { records: draft.into_records(), replies: Vec::new() };
        }

        let mut requests = self.inbox.take_requests();
        self.floating.hear(&mut draft, &mut requests);
        brokers::change_duties(&mut draft, &requests);
        clocks::record(&mut draft, &requests);
        for (from, request) in requests {
            if !draft.image().is_current(from.id, from.incarnation) {
                continue;
            }
            match request {
                Request::ChangeInSync(proposals) => in_sync::change(&mut draft, from.id, &proposals),
                Request::Resign(led) => self.resignations.hear(&mut draft, from.id, &led),
                Request::ReportLogs(reports) => self.reports.hear(&draft, from, &reports),
                Request::ReportDamage(damaged) => in_sync::distrust(&mut draft, from.id, &damaged),
                Request::Echo(number) => brokers::echo(&mut draft, from.id, number),
                Request::ReportSetAside(files) => losses::hear_set_aside(&mut draft, from.id, files),
                Request::ReportRefusals { is_refusing } => {
                    brokers::note_refusals(&mut draft, from.id, is_refusing)
                }
                Request::ReportClock(_)
                | Request::Register { .. }
                | Request::Claim(_)
                | Request::ReleaseIps(_)
                | Request::ReportHook { .. }
                | Request::Return
                | Request::DiskFull
                | Request::HandOver => {}
            }
        }
        self.reports.hold_elections(&mut draft);

        let mut replies = Vec::new();
        let mut desk = Desk::new(&self.reports, &mut self.rng);
        while draft.len() < RECORDS_WORTH_A_COMMIT.get()
            && desk.effort < EFFORT_A_DECISION
            && let Some((token, admin)) = self.inbox.next_admin(now.at)
        {
            let admitted = self.size_limit.admit(now.at, draft.image(), &admin);
            replies.push((token, admitted.and_then(|()| desk.answer(&mut draft, admin))));
        }
        if desk.effort >= EFFORT_A_DECISION {
            self.inbox.postpone_admins(now.at, admin::rest_after(desk.effort));
        }
        replies.extend(self.inbox.take_turned_away());
        desk.close(&mut draft);

        if self.repair.is_due(now.at) {
            if let Some(note) = self.voters_note.take() {
                draft.note(note);
            }
            self.reports.prune(draft.image());
            self.repair.survey(&mut draft);
        }
        self.floating.settle(&mut draft);
        self.repair.review_load(now.at, draft.image(), draft.history);
        if draft.len() > 0 {
            self.repair.wake(now.at);
        }
        Decision { records: draft.into_records(), replies }
    }

    /// The voters that the metadata quorum should move to, in order of id.
    pub fn choose_voters(&mut self, now: Now, image: &Image, current: &[BrokerId]) -> Vec<BrokerId> {
        let wanted = voters::choose(now.at, image, &self.history, current);
        if wanted != self.wanted_voters
            && let Some(note) = voters::describe(image, current, &wanted)
        {
            (self.wanted_voters, self.voters_note) = (wanted.clone(), Some(note));
            self.repair.wake(now.at);
        }
        wanted
    }

    /// When [`Self::decide`] next has work without being asked. It matters only while a proposal is possible.
    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.inbox.deadline(), self.repair.deadline(), self.floating.deadline()])
    }
}
