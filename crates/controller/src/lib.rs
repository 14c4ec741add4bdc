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
mod by_broker;
mod cells;
mod clocks;
mod deciding;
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
mod registrations;
mod repair;
mod resignation;
mod routine;
mod self_raise;
mod tiers;
mod timelines;
mod voters;
mod witnesses;

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::time::Duration;

use shoal_base::{BrokerId, HealthReport, Moment, Now, Sender, Verdict, earliest};
use shoal_metadata::{
    Acl, Admin, AgeClock, FencingToken, Image, Record, Refusal, Request, UsageReport, words,
};

use crate::admin::SizeLimit;
use crate::disks::Frames;
use crate::floating::Floating;
use crate::health::Health;
use crate::history::History;
use crate::in_sync::Distrusted;
use crate::inbox::Inbox;
use crate::names::Creations;
use crate::recovery::Reports;
pub use crate::repair::LoadMoves;
use crate::repair::Repair;
use crate::resignation::Resignations;
pub use crate::self_raise::{SelfRaise, obstacle_to_raise};
use crate::tiers::TierRequests;
use crate::timelines::Timelines;
use crate::witnesses::Witnesses;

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
    history: History,
    parts: Parts,
}

/// What works on a draft, which itself borrows the history.
struct Parts {
    inbox: Inbox,
    creations: Creations,
    reports: Reports,
    distrusted: Distrusted,
    unreadable: losses::UnreadableReports,
    frames: Frames,
    witnesses: Witnesses,
    tiers: TierRequests,
    timelines: Timelines,
    health: Health,
    resignations: Resignations,
    repair: Repair,
    floating: Floating,
    size_limit: SizeLimit,
    refill_at: Option<Moment>,
    /// The last answer of [`Controller::choose_voters`] that called for a change, and the event that tells of it.
    wanted_voters: Vec<BrokerId>,
    voters_note: Option<String>,
    rng: SmallRng,
}

impl Controller {
    pub fn new(me: BrokerId, seed: u64, now: Now, clock: AgeClock) -> Self {
        let parts = Parts {
            inbox: Inbox::default(),
            creations: Creations::default(),
            reports: Reports::default(),
            distrusted: Distrusted::default(),
            unreadable: Default::default(),
            frames: Frames::default(),
            witnesses: Witnesses::default(),
            tiers: TierRequests::default(),
            timelines: Timelines::default(),
            health: Health::new(now.at),
            resignations: Resignations::default(),
            repair: Repair::new(now.at),
            floating: Floating::default(),
            size_limit: SizeLimit::default(),
            refill_at: None,
            wanted_voters: Vec::new(),
            voters_note: None,
            rng: SmallRng::seed_from_u64(seed),
        };
        Self { history: History::new(me, now.at, clock), parts }
    }

    /// Our broker has restarted, and has yet to register. A verdict may come first, and must not make us shrink an ISR to
    /// members that only look live.
    pub fn handle_own_restart(&mut self, now: Now) {
        self.history.note_own_restart(now.at);
    }

    /// To be called before each decision, with whether the log rests on the disks of restarted voters, and with the
    /// [unheard](Image::unheard) brokers that have since said what they know.
    pub fn handle_witnesses(&mut self, may_have_gone_back: bool, heard: Vec<BrokerId>) {
        self.parts.witnesses.hear(may_have_gone_back, heard);
    }

    /// Likewise, with whether the log rests on disks that may be copies.
    pub fn handle_doubt_of_identity(&mut self, may_be_a_clone: bool) {
        self.parts.timelines.hear(may_be_a_clone);
    }

    /// Likewise, with the unheard brokers that have said it, even if they have not registered.
    pub fn handle_answered_witnesses(&mut self, answered: Vec<BrokerId>) {
        self.parts.witnesses.answered = answered;
    }

    pub fn handle_request(&mut self, now: Now, from: Sender, request: Request) {
        match request {
            Request::ReportOwedCompactions(owed) => {
                self.history.owed_compactions.hear(now.at, from.id, owed.into_iter())
            }
            Request::Tiering(request) => self.parts.tiers.add(from, request),
            request => self.parts.inbox.add_request(now.at, from, request),
        }
    }

    pub fn handle_usage(&mut self, now: Now, image: &Image, from: Sender, report: &UsageReport) {
        self.parts.repair.handle_usage(now.at, image, from, report);
    }

    pub fn handle_health(
        &mut self,
        now: Now,
        image: &Image,
        voters: &[BrokerId],
        from: Sender,
        report: &HealthReport,
    ) {
        if self.parts.health.hear(now.at, image, voters, from, report) {
            self.parts.resignations.hear_lost(now.at, from.id, &report.peers.lost);
        }
    }

    /// When brokers last fell silent, and for how long. They are looked at only while some broker is late.
    pub fn handle_stalls(&mut self, now: Now, stalls: impl Iterator<Item = (BrokerId, (Moment, Duration))>) {
        if self.parts.health.deadline().is_some_and(|at| at <= now.at) {
            stalls.for_each(|(id, (began, lasted))| self.parts.health.hear_of_stall(id, began, lasted));
        }
    }

    pub fn load_moves(&self) -> LoadMoves {
        self.parts.repair.load.moves
    }

    /// A request that a broker makes for itself.
    pub fn handle_admin(&mut self, token: u64, admin: Admin) {
        self.parts.inbox.add_admin(token, admin, None);
    }

    /// A client's request. Its fencing token must be of this term.
    pub fn handle_with_fencing_token(&mut self, token: u64, admin: Admin, fencing_token: FencingToken) {
        self.parts.inbox.add_admin(token, admin, Some(fencing_token));
    }

    /// The verdict is dropped unless it is decided on while fresh.
    pub fn handle_verdict(&mut self, now: Now, verdict: Verdict) {
        self.parts.inbox.add_verdict(now.at, verdict);
    }

    /// The brokers in a backup may be those of a cluster that still runs, so clients must not be sent to their addresses.
    /// Each is fenced until it registers, or says that it has outlived the voters.
    pub fn handle_adoption(&mut self, now: Now, image: &Image) {
        let brokers = image.brokers().map(|it| (it.id(), it.incarnation())).collect();
        self.handle_verdict(now, Verdict { brokers, evidence: "known only from a backup".to_owned() });
    }

    /// A verdict may be moments away. A survey, which passes over every partition, must not be in its way.
    pub fn expect_verdict(&mut self, now: Now) {
        self.parts.repair.give_way(now.at);
    }

    /// The voters that the metadata quorum should move to, in order of id.
    pub fn choose_voters(&mut self, now: Now, image: &Image, current: &[BrokerId]) -> Vec<BrokerId> {
        self.history.catch_up(now.at, image);
        current.clone_into(&mut self.history.voters);
        let wanted = voters::choose(now.at, image, &self.history, current);
        if wanted != self.parts.wanted_voters
            && let Some(note) = voters::describe(image, current, &wanted)
        {
            (self.parts.wanted_voters, self.parts.voters_note) = (wanted.clone(), Some(note));
            self.parts.repair.wake(now.at);
        }
        wanted
    }

    /// When [`Self::decide`] next has work without being asked. It matters only while a proposal is possible.
    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.parts.inbox.deadline(),
            self.parts.health.deadline(),
            self.parts.creations.deadline(),
            self.parts.repair.deadline(),
            self.parts.floating.deadline(),
            self.parts.frames.deadline(),
            self.parts.witnesses.deadline(),
            self.parts.tiers.deadline(),
            self.parts.refill_at,
        ])
    }
}
