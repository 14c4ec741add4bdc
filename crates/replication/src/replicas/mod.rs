//! All the replicas of one decider, and their rhythm: inputs only take note, and `poll` acts on them.
//!
//! The parts own their state and their rules, and are lent the [`Context`] and the [`Roles`]. The files here pass
//! each input to its part, and `metadata.rs` gives each partition its role.

mod barrier;
mod confirming;
mod disk;
mod expiry;
mod inbox;
mod metadata;
mod nearness;
pub mod read;
pub mod reports;
mod review;
pub mod serve;
mod tiering;
mod transactions;

use std::collections::VecDeque;
use std::sync::Arc;

use shoal_base::{
    BrokerId, Date, LeaderEpoch, Moment, Now, Offset, PartitionId, Sender, Timekeeper, TransactionMessage,
    earliest, mark, prefetch_value,
};
use shoal_storage::{Done, Health, Job, Log, ProducerUsage, Store};

use crate::catch_up::CatchUp;
use crate::context::{Asked, Context, Copying};
use crate::damage::Repairs;
use crate::deleted_topics::DeletionReporter;
use crate::inquiry::Inquiries;
use crate::isolation::Contact;
use crate::link::channels::Way;
use crate::link::confirmations::Point;
use crate::message::Message;
use crate::notice::Output;
use crate::peer_health::Comparison;
use crate::replacing::Replacements;
use crate::role::{Role, Roles};
use crate::seat::Seat;
use crate::strays::Strays;
use crate::timeouts::REVIEW;
use crate::usage::UsageReporter;
use crate::verification::Verifications;

/// How many writes have their memory fetched together, before a step of each is taken.
pub const LOOK_AHEAD: usize = 32;

pub struct Replicas {
    roles: Roles,
    cx: Context,
    /// The brokers that hold copies of any decider's partitions, in order.
    partners: Arc<[BrokerId]>,

    catch_up: CatchUp,
    repairs: Repairs,
    replacements: Replacements,
    verifications: Verifications,
    strays: Strays,
    /// The logs that may remember skips which the metadata lacks.
    with_forgotten_skips: std::collections::BTreeSet<PartitionId>,
    inquiries: Inquiries,
    /// Those that have come, with their senders.
    transaction_messages: VecDeque<(BrokerId, TransactionMessage)>,
    contact: Contact,
    comparison: Comparison,
    deletion_reporter: DeletionReporter,
    usage_reporter: UsageReporter,

    review_at: Option<Moment>,
    unparked_at: Moment,
    read_index_asked: Asked,
    frames_reported: Asked,
    must_exit: bool,
    nearness: nearness::Nearness,
    /// Kept from leaders while our disk cannot keep up, which in time stops their sending.
    credits: Vec<(Way, usize)>,
    /// These are empty between calls.
    jobs: Vec<Job>,
    points: Vec<Point>,
    held: Vec<(PartitionId, LeaderEpoch, Offset)>,
    steps: Vec<inbox::Step>,
}

impl Replicas {
    /// It neither leads nor follows until [`Self::handle_image`].
    pub fn new(me: Sender, store: Store, seat: Seat) -> Self {
        Self {
            roles: Roles::default(),
            cx: Context::new(me, store, seat),
            partners: Arc::default(),
            catch_up: CatchUp::default(),
            repairs: Repairs::default(),
            replacements: Replacements::default(),
            verifications: Verifications::default(),
            strays: Strays::default(),
            with_forgotten_skips: Default::default(),
            inquiries: Inquiries::default(),
            transaction_messages: VecDeque::new(),
            contact: Contact::default(),
            comparison: Comparison::default(),
            deletion_reporter: DeletionReporter::default(),
            usage_reporter: UsageReporter::default(),
            review_at: None,
            unparked_at: Moment::START,
            read_index_asked: Asked::default(),
            frames_reported: Asked::default(),
            must_exit: false,
            nearness: nearness::Nearness::default(),
            credits: Vec::new(),
            jobs: Vec::new(),
            points: Vec::new(),
            held: Vec::new(),
            steps: Vec::new(),
        }
    }

    /// `None` while this broker is in touch with no controller.
    pub fn handle_controller(&mut self, now: Now, controller: Option<BrokerId>) {
        if self.cx.broker.controller != controller {
            (self.cx.broker.controller, self.cx.broker.controller_since) = (controller, now.at);
            self.cx.broker.barrier.handle_new_controller(now.at);
            self.cx.tiering.handle_controller(controller);
        }
    }

    pub fn handle_round_trip(&mut self, round_trip: shoal_base::RoundTrip) {
        self.cx.clock.round_trip = round_trip;
    }

    /// To be called about twice a second, with what the brokers' clocks say together.
    pub fn handle_date(&mut self, date: Date) {
        self.cx.disk.store.set_date(date);
    }

    /// The time that decides what is old, and which timestamps are believable.
    pub fn timekeeper(&self) -> &Timekeeper {
        self.cx.disk.store.timekeeper()
    }

    pub fn handle_disk(&mut self, now: Now, done: Done) {
        self.set_time(now);
        self.cx.disk.store.handle_done(now, done);
    }

    /// See [`Store::sync_on_demand`].
    pub fn next_sync(&mut self, now: Now) -> Option<Job> {
        self.cx.disk.store.next_sync(now)
    }

    /// See [`Store::hand_over`].
    pub fn hand_over(&mut self) {
        self.cx.disk.store.hand_over();
    }

    /// See [`Store::take_wakes`].
    pub fn take_wakes(&mut self) -> shoal_storage::Stores {
        self.cx.disk.store.take_wakes()
    }

    pub fn disk_health(&self, now: Now) -> Health {
        self.cx.disk.store.health(now)
    }

    pub fn producer_usage(&self) -> ProducerUsage {
        self.cx.disk.store.producer_usage()
    }

    pub fn partners(&self) -> &[BrokerId] {
        &self.partners
    }

    pub fn store(&self) -> &Store {
        &self.cx.disk.store
    }

    /// Turns what the disk has finished into acknowledgements and notices. Callers that answer clients
    /// do this first, then read the notices, and `poll` last.
    pub fn settle(&mut self, now: Now) {
        self.set_time(now);
        self.cx.disk.store.catch_up(now);
        self.read_storage_notices();
        self.release_synced();
        self.confirm_to_leaders();
        self.review_barrier();
        let health = self.cx.disk.store.health(now);
        mark!("replication: a congested follower holds back credit", if health.congested && !self.credits.is_empty());
        if !health.congested {
            for (way, bytes) in self.credits.drain(..) {
                self.cx.broker.links.reply(way, &Message::Credit(bytes));
            }
        }
        (self.cx.disk.is_full, self.cx.disk.overwhelmed) = (health.full, health.overwhelmed);
        // Each new link has a new window, so withholding credit does not bound what a disk that hangs for hours is sent.
        let copying = match health {
            Health { overwhelmed: true, .. } if self.cx.is_demoted(self.cx.me.id) => Copying::Nothing,
            Health { full: true, .. } => Copying::UpToEpochStart,
            _ => Copying::All,
        };
        let has_margin = health.full && self.cx.disk.store.has_half_its_margin();
        let concerns_all = std::mem::replace(&mut self.cx.disk.copying, copying) != copying;
        if std::mem::replace(&mut self.cx.disk.has_margin, has_margin) != has_margin || concerns_all {
            for role in self.roles.values_mut() {
                if let Role::Follower(follower) = role
                    && (concerns_all || self.cx.keeps_decisions(follower.session.partition))
                {
                    follower.open_session(&mut self.cx);
                }
            }
        }
    }

    pub fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.settle(now);
        if self.review_at.take_if(|at| *at <= now.at).is_some() {
            self.review(outputs);
        }
        self.catch_up.feed_laggards(&mut self.cx, &mut self.roles, outputs);
        self.stop_leading_if_reverted();
        self.comparison.poll(&mut self.cx, outputs);
        self.poll_tiering(outputs);
        self.cx.disk.store.poll(now, &mut self.jobs);
        self.read_storage_notices();
        outputs.extend(std::mem::take(&mut self.must_exit).then_some(Output::Reverted));
        self.inquiries.flush(outputs);
        self.send_questions();
        outputs.extend(self.take_owed_compactions().map(Output::Ask));
        outputs.extend(self.jobs.drain(..).map(Output::Disk));
        self.cx.broker.links.exchange_dues(now.at);
        self.cx.broker.links.flush(outputs);
        if self.review_at.is_none() && self.needs_review() {
            self.review_at = Some(self.cx.seat.next_beat(now.at, REVIEW));
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        let unread_notices =
            (!self.cx.notices.is_empty() || !self.transaction_messages.is_empty()).then_some(self.cx.now.at);
        earliest([
            unread_notices,
            self.review_at,
            self.cx.broker.barrier.deadline(),
            self.catch_up.due,
            self.comparison.deadline(),
            self.cx.tiering.deadline(),
            self.cx.disk.store.deadline(),
        ])
    }

    /// A hint that the partition will soon be worked on. Hints that are given together wait for memory together.
    pub fn expect(&self, id: PartitionId) -> Option<&Log> {
        self.expect_role(id)?;
        self.cx.disk.store.log(id).inspect(|log| log.expect_commit())
    }

    fn expect_role(&self, id: PartitionId) -> Option<&Role> {
        self.roles.get(&id).inspect(|role| match role {
            Role::Leader(leader) => leader.expect_progress(),
            Role::Follower(follower) => prefetch_value(&**follower),
            _ => {}
        })
    }

    /// For a loop over thousands of partitions, which would otherwise wait for memory at each. `coming` are those after the present one.
    fn look_ahead(&self, coming: &[PartitionId]) {
        const DISTANCE: usize = 2;
        let Some(&id) = coming.get(DISTANCE) else { return };
        match self.roles.get(&id) {
            Some(Role::Leader(leader)) => prefetch_value(&**leader),
            Some(Role::Follower(follower)) => prefetch_value(&**follower),
            _ => {}
        }
        self.cx.disk.store.log(id).into_iter().for_each(prefetch_value);
    }

    #[cfg(test)]
    pub(crate) fn reopen_session(&mut self, id: PartitionId) {
        self.roles.follower(id).into_iter().for_each(|it| it.open_session(&mut self.cx));
    }

    fn set_time(&mut self, now: Now) {
        self.cx.now = now;
        self.cx.clock.advance(now.at, self.review_at);
    }
}
