//! The cluster's decisions.
//!
//! A [`Controller`] lives on the Raft leader, for one term. Requests and verdicts pile up in it while a
//! commit is in flight, and [`Controller::decide`] turns the pile into the records of the next one. Each
//! decision is a small function over a draft of the image, so it sees the decisions before it.
//!
//! All that safety rests on is in the image, and so are each broker's health and the waits that count from it. What
//! the controller remembers besides only paces it, and a successor that starts from nothing is merely more patient.

mod absentees;
mod admin;
mod brokers;
mod budget;
mod clocks;
mod disks;
mod draft;
mod election_histories;
mod floating;
mod floors;
mod health;
mod history;
mod in_sync;
mod inbox;
mod layout;
mod leadership;
mod losses;
mod missing_topics;
mod names;
mod owed_compactions;
mod placement;
mod reassignment;
mod recovery;
mod repair;
mod resignation;
mod routine;
mod voters;

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use shoal_base::{BrokerId, HealthReport, Moment, Now, Sender, Threshold, Verdict, earliest, threshold};
use shoal_metadata::{
    Acl, Admin, AgeClock, FencingToken, Image, Record, Refusal, Request, UsageReport, words,
};

use crate::admin::{Desk, EFFORT_A_DECISION, SizeLimit, check_fencing_token};
use crate::disks::Frames;
use crate::draft::Draft;
use crate::floating::Floating;
use crate::health::Health;
use crate::history::History;
use crate::in_sync::Distrusted;
use crate::inbox::Inbox;
use crate::losses::UnreadableReports;
use crate::names::Creations;
use crate::recovery::Reports;
pub use crate::repair::LoadMoves;
use crate::repair::Repair;
use crate::resignation::Resignations;

/// What can wait goes into the next entry once one has this many records, so that nothing holds up a verdict long.
const RECORDS_WORTH_A_COMMIT: Threshold<usize> = threshold!("controller: records of an entry", 10_000, 8);

#[derive(Debug, Default)]
pub struct Decision {
    /// To be committed as one entry.
    pub records: Vec<Record>,
    /// By the tokens of [`Controller::handle_admin`]. To be sent once the records have committed.
    pub replies: Vec<(u64, Result<(), Refusal>)>,
    /// What some of those requests have deleted.
    pub deleted_acls: BTreeMap<u64, Vec<Acl>>,
}

pub struct Controller {
    inbox: Inbox,
    creations: Creations,
    history: History,
    reports: Reports,
    distrusted: Distrusted,
    unreadable: UnreadableReports,
    frames: Frames,
    health: Health,
    resignations: Resignations,
    repair: Repair,
    floating: Floating,
    size_limit: SizeLimit,
    refill_at: Option<Moment>,
    /// The last answer of [`Self::choose_voters`] that called for a change, and the event that tells of it.
    wanted_voters: Vec<BrokerId>,
    voters_note: Option<String>,
    rng: SmallRng,
}

impl Controller {
    pub fn new(me: BrokerId, seed: u64, now: Now, clock: AgeClock) -> Self {
        Self {
            inbox: Inbox::default(),
            creations: Creations::default(),
            history: History::new(me, now.at, clock),
            reports: Reports::default(),
            distrusted: Distrusted::default(),
            unreadable: UnreadableReports::default(),
            frames: Frames::default(),
            health: Health::new(now.at),
            resignations: Resignations::default(),
            repair: Repair::new(now.at),
            floating: Floating::default(),
            size_limit: SizeLimit::default(),
            refill_at: None,
            wanted_voters: Vec::new(),
            voters_note: None,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Our broker has restarted, and has yet to register. A verdict may come first, and must not make us shrink an ISR to
    /// members that only look live.
    pub fn handle_own_restart(&mut self, now: Now) {
        self.history.note_own_restart(now.at);
    }

    pub fn handle_request(&mut self, now: Now, from: Sender, request: Request) {
        match request {
            Request::ReportOwedCompactions(owed) => {
                self.history.owed_compactions.hear(now.at, from.id, owed.into_iter())
            }
            request => self.inbox.add_request(now.at, from, request),
        }
    }

    pub fn handle_usage(&mut self, now: Now, image: &Image, from: Sender, report: &UsageReport) {
        self.repair.handle_usage(now.at, image, from, report);
    }

    pub fn handle_health(
        &mut self,
        now: Now,
        image: &Image,
        voters: &[BrokerId],
        from: Sender,
        report: &HealthReport,
    ) {
        if self.health.hear(now.at, image, voters, from, report) {
            self.resignations.hear_lost(now.at, from.id, &report.peers.lost);
        }
    }

    pub fn load_moves(&self) -> LoadMoves {
        self.repair.load.moves
    }

    /// A request that a broker makes for itself.
    pub fn handle_admin(&mut self, token: u64, admin: Admin) {
        self.inbox.add_admin(token, admin, None);
    }

    /// A client's request. Its fencing token must be of this term.
    pub fn handle_with_fencing_token(&mut self, token: u64, admin: Admin, fencing_token: FencingToken) {
        self.inbox.add_admin(token, admin, Some(fencing_token));
    }

    /// The verdict is dropped unless it is decided on while fresh.
    pub fn handle_verdict(&mut self, now: Now, verdict: Verdict) {
        self.inbox.add_verdict(now.at, verdict);
    }

    /// A verdict may be moments away. A survey, which passes over every partition, must not be in its way.
    pub fn expect_verdict(&mut self, now: Now) {
        self.repair.give_way(now.at);
    }

    /// To be called whenever a proposal is possible, with an image that holds every earlier decision.
    pub fn decide(&mut self, now: Now, image: &Image) -> Decision {
        let is_due = self.repair.is_due(now.at)
            || self.floating.is_due(now.at)
            || self.health.deadline().is_some_and(|at| at <= now.at)
            || self.frames.deadline().is_some_and(|at| at <= now.at)
            || self.creations.deadline().is_some_and(|at| at <= now.at)
            || self.refill_at.is_some_and(|at| at <= now.at);
        if !self.inbox.is_ripe(now.at, image) && !is_due {
            self.repair.review_load(now.at, image);
            return Decision::default();
        }
        self.history.catch_up(now.at, image);
        let mut draft = Draft::new(now, image, &self.history);

        // Writers are waiting for this entry, so it carries nothing else.
        let verdicts = self.inbox.take_verdicts(now.at);
        let mut condemned = brokers::fence(&mut draft, &verdicts);
        let is_swamped = |draft: &Draft, id| self.repair.is_swamped(now.at, draft.image(), id);
        condemned.extend(self.health.review(&mut draft, is_swamped));
        if draft.len() > 0 {
            self.floating.settle(&mut draft);
            self.frames.record(&mut draft);
            self.inbox.forget_returns(&condemned);
            self.repair.wake(now.at);
            return Decision { records: draft.into_records(), ..Decision::default() };
        }

        let mut requests = self.inbox.take_requests();
        self.frames.record_before(&mut draft, &requests);
        self.floating.hear(&mut draft, &mut requests);
        brokers::change_duties(&mut draft, &requests);
        clocks::record(&mut draft, &requests);
        let mut deletions = Vec::new();
        for (from, request) in requests {
            if !draft.image().is_current(from.id, from.incarnation) {
                continue;
            }
            match request {
                Request::ChangeInSync(proposals) => {
                    proposals.iter().for_each(|proposal| in_sync::change(&mut draft, from, proposal))
                }
                Request::Resign(led) => self.resignations.hear(&mut draft, from.id, &led),
                Request::RenewEpochs(led) => leadership::renew_epochs(&mut draft, from.id, &led),
                Request::RaiseFloors(deleted) => floors::hear(&mut draft, from.id, &deleted),
                Request::ReportFrames(frames) => self.frames.hear(&draft, from, frames),

                Request::ReportDropped(dropped) => {
                    election_histories::hear_dropped(&mut draft, from.id, &dropped)
                }
                Request::ReportLogs(reports) => self.reports.hear(&draft, from, &reports),
                Request::ReportRepaired(repaired) => disks::hear_repaired(&mut draft, from.id, repaired),
                Request::ReportDamage(damaged) => {
                    in_sync::distrust(&mut draft, &self.reports, &mut self.distrusted, from.id, &damaged)
                }
                Request::ReportVerified(verified) => {
                    reassignment::hear_verified(&mut draft, from.id, &verified)
                }
                Request::GiveUp(lost) => losses::give_up(&mut draft, from.id, lost),
                Request::ReportUnreadable { found, as_of } => {
                    self.unreadable.hear(&mut draft, from, found, as_of)
                }
                Request::ReportDeletions(report) => deletions.push((from.id, report)),
                Request::ReportMissingTopic(name) => missing_topics::hear(&mut draft, &name),
                Request::ReportSetAside(files) => losses::hear_set_aside(&mut draft, from.id, files),
                Request::ReportRefusals(refusals) => brokers::note_refusals(&mut draft, from.id, refusals),
                Request::ReportClock(_)
                | Request::ReportHealth(_)
                | Request::ReportOwedCompactions(_)
                | Request::Register { .. }
                | Request::Claim(_)
                | Request::ReleaseIps(_)
                | Request::ReportHook { .. }
                | Request::ReadIndex(_)
                | Request::UrgentReadIndex(_)
                | Request::Return
                | Request::DiskFull
                | Request::HandOver => {}
            }
        }
        for (id, follower) in self.health.review_leaders(&mut draft, &mut self.resignations) {
            self.repair.handle_cut_off(now.at, id, follower);
        }
        self.reports.hold_elections(&mut draft, &self.resignations);
        names::hear(&mut draft, &deletions);
        self.creations.review(now.at, draft.image());

        let (mut replies, mut deleted_acls, mut reassigned) = (Vec::new(), BTreeMap::new(), Vec::new());
        let mut desk = Desk::new(&self.reports, &self.repair.samples, &mut self.rng);
        while draft.len() < RECORDS_WORTH_A_COMMIT.get()
            && desk.effort < EFFORT_A_DECISION
            && let Some((token, admin, fencing_token)) =
                self.creations.next_admin(now.at, draft.image(), &mut self.inbox)
        {
            let admitted = fencing_token
                .as_ref()
                .map_or(Ok(()), |fencing_token| check_fencing_token(now.at, image, fencing_token, &admin))
                .and_then(|()| self.size_limit.admit(now.at, draft.image(), &admin));
            let moved = if let Admin::Reassign { partition, .. } = admin { Some(partition) } else { None };
            let answer = admitted.and_then(|()| desk.decide(&mut draft, admin, fencing_token.as_ref()));
            reassigned.extend(moved.filter(|_| answer.is_ok()));
            replies.push((token, answer));
            if !desk.deleted_acls.is_empty() {
                deleted_acls.insert(token, std::mem::take(&mut desk.deleted_acls));
            }
        }
        if desk.effort >= EFFORT_A_DECISION {
            self.inbox.postpone_admins(now.at, admin::rest_after(desk.effort));
        }
        replies.extend(self.inbox.take_turned_away());
        desk.close(&mut draft);
        reassigned.into_iter().for_each(|id| self.repair.handle_reassigned(id));

        for (from, proposal) in self.inbox.proposals.take(now.at, image) {
            in_sync::change(&mut draft, from, &proposal);
        }

        if self.repair.is_due(now.at) {
            if let Some(note) = self.voters_note.take() {
                draft.note(note);
            }
            self.reports.prune(draft.image());
            self.distrusted.prune(draft.image());
            self.repair.survey(&mut draft);
        }
        self.floating.settle(&mut draft);
        self.repair.review_load(now.at, draft.image());
        if draft.len() > 0 {
            self.repair.wake(now.at);
        }
        self.frames.record(&mut draft);
        self.refill_at = budget::refill(&mut draft);
        Decision { records: draft.into_records(), replies, deleted_acls }
    }

    /// The voters that the metadata quorum should move to, in order of id.
    pub fn choose_voters(&mut self, now: Now, image: &Image, current: &[BrokerId]) -> Vec<BrokerId> {
        self.history.catch_up(now.at, image);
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
        earliest([
            self.inbox.deadline(),
            self.health.deadline(),
            self.creations.deadline(),
            self.repair.deadline(),
            self.floating.deadline(),
            self.frames.deadline(),
            self.refill_at,
        ])
    }
}
