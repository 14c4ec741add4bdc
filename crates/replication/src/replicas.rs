//! All the replicas of one broker, and their rhythm: inputs only take note, and `poll` acts on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use shoal_base::{
    BrokerId, Date, Moment, Now, PartitionId, Sender, Timekeeper, TransactionMessage, earliest, mark,
};
use shoal_metadata::Image;
use shoal_storage::{self as storage, Done, Health, Job, ProducerUsage, Store};

use crate::barrier::Barrier;
use crate::catch_up::{CatchUp, Pace};
use crate::context::{AfterSync, Asked, Context, Copying};
use crate::damage::Damage;
use crate::deleted_topics::DeletionReporter;
use crate::expiry::Expiries;
use crate::inbox::Append;
use crate::inquiry::{Inquiries, Stray};
use crate::link::confirmations::Point;
use crate::link::{LinkId, Links};
use crate::message::{FromFollower, Message};
use crate::notice::{Notice, Output};
use crate::peer_health::Comparison;
use crate::replacing::Wants;
use crate::role::Role;
use crate::timeouts::{REVIEW, Stopwatch};
use crate::usage::UsageReporter;
use crate::verification::Verifications;

pub struct Replicas {
    pub(crate) roles: FxHashMap<PartitionId, Role>,
    pub(crate) cx: Context,
    /// The brokers that hold copies of our partitions, in order.
    pub(crate) partners: Vec<BrokerId>,
    pub(crate) damaged: BTreeMap<PartitionId, Damage>,
    pub(crate) wants: Wants,
    pub(crate) verifications: Verifications,
    /// Logs that are still kept though their replica was removed, and when we learnt of that.
    pub(crate) removed_at: BTreeMap<PartitionId, Stray>,
    pub(crate) inquiries: Inquiries,
    /// Those that have come, with their senders.
    pub(crate) transaction_messages: VecDeque<(BrokerId, TransactionMessage)>,
    /// The partitions of which the metadata says that we may hold such a log.
    pub(crate) expected_strays: BTreeSet<PartitionId>,
    pub(crate) read_index_asked: Asked,
    pub(crate) deletion_reporter: DeletionReporter,
    pub(crate) catch_up: CatchUp,
    /// Neither a controller nor any peer has been heard for seconds.
    pub(crate) cut_off: bool,
    /// All of them, which may be the start of being cut off.
    pub(crate) peers_just_fell_silent: bool,
    pub(crate) pinged_at: Moment,
    pub(crate) unparked_at: Moment,
    pub(crate) usage_reporter: UsageReporter,
    pub(crate) frames_reported: Asked,
    pub(crate) review_at: Option<Moment>,
    pub(crate) comparison: Comparison,
    must_exit: bool,
    /// Kept from leaders while our disk cannot keep up, which in time stops their sending.
    credits: Vec<(LinkId, usize)>,
    jobs: Vec<Job>,
    /// Both are empty between calls.
    pub(crate) points: Vec<Point>,
    pub(crate) appends: Vec<Append>,
}

impl Replicas {
    /// It neither leads nor follows until [`Self::handle_image`].
    pub fn new(me: Sender, store: Store) -> Self {
        let cx = Context {
            me,
            image: Image::default(),
            store,
            links: Links::default(),
            pace: Pace::default(),
            now: Now::default(),
            clock: Stopwatch::default(),
            controller: None,
            controller_since: Moment::START,
            disk_full: false,
            is_reverted: false,
            overwhelmed: false,
            comparisons: Default::default(),
            copying: Copying::All,
            room_for_writes: 0,
            notices: VecDeque::new(),
            unsynced: VecDeque::new(),
            watched: Vec::new(),
            parked: Vec::new(),
            attempts: 0,
            rounds: 0,
            barrier: Barrier::default(),
            owed_compactions: Vec::new(),
            expiries: Expiries::default(),
        };
        Self {
            roles: FxHashMap::default(),
            cx,
            partners: Vec::new(),
            damaged: BTreeMap::new(),
            wants: Wants::new(),
            verifications: Verifications::new(),
            removed_at: BTreeMap::new(),
            inquiries: Inquiries::default(),
            transaction_messages: VecDeque::new(),
            expected_strays: BTreeSet::new(),
            read_index_asked: Asked::default(),
            deletion_reporter: DeletionReporter::default(),
            catch_up: CatchUp::default(),
            cut_off: false,
            peers_just_fell_silent: false,
            pinged_at: Moment::START,
            unparked_at: Moment::START,
            usage_reporter: UsageReporter::default(),
            frames_reported: Asked::default(),
            review_at: None,
            comparison: Comparison::default(),
            must_exit: false,
            credits: Vec::new(),
            jobs: Vec::new(),
            points: Vec::new(),
            appends: Vec::new(),
        }
    }

    /// `None` while this broker is in touch with no controller.
    pub fn handle_controller(&mut self, now: Now, controller: Option<BrokerId>) {
        if self.cx.controller != controller {
            (self.cx.controller, self.cx.controller_since) = (controller, now.at);
            self.cx.barrier.handle_new_controller(now.at);
        }
    }

    /// To be called about twice a second, with what the brokers' clocks say together.
    pub fn handle_date(&mut self, date: Date) {
        self.cx.store.set_date(date);
    }

    /// The time that decides what is old, and which timestamps are believable.
    pub fn timekeeper(&self) -> &Timekeeper {
        self.cx.store.timekeeper()
    }

    pub fn handle_disk(&mut self, now: Now, done: Done) {
        self.set_time(now);
        self.cx.store.handle_done(now, done);
    }

    pub fn disk_health(&self, now: Now) -> Health {
        self.cx.store.health(now)
    }

    pub fn producer_usage(&self) -> ProducerUsage {
        self.cx.store.producer_usage()
    }

    pub fn store(&self) -> &Store {
        &self.cx.store
    }

    /// Turns what the disk has finished into acknowledgements and notices. Callers that answer clients
    /// do this first, then read the notices, and `poll` last.
    pub fn settle(&mut self, now: Now) {
        self.set_time(now);
        self.read_storage_notices();
        self.release_synced();
        self.confirm_to_leaders();
        self.review_barrier();
        let health = self.cx.store.health(now);
        mark!("replication: a congested follower holds back credit", if health.congested && !self.credits.is_empty());
        if !health.congested {
            for (link, bytes) in self.credits.drain(..) {
                if let Some(leader) = self.cx.links.owner(link) {
                    self.cx.links.send(leader, &Message::Credit(bytes));
                }
            }
        }
        (self.cx.disk_full, self.cx.overwhelmed) = (health.full, health.overwhelmed);
        // Each new link has a new window, so withholding credit does not bound what a disk that hangs for hours is sent.
        let copying = match health {
            Health { overwhelmed: true, .. } if self.cx.is_demoted(self.cx.me.id) => Copying::Nothing,
            Health { full: true, .. } => Copying::UpToEpochStart,
            _ => Copying::All,
        };
        if std::mem::replace(&mut self.cx.copying, copying) != copying {
            for role in self.roles.values_mut() {
                if let Role::Follower(follower) = role {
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
        self.feed_laggards(outputs);
        self.stop_leading_if_reverted();
        self.comparison.poll(&self.cx.clock, &self.cx.image, &mut self.cx.links, outputs);
        self.cx.store.poll(now, &mut self.jobs);
        self.read_storage_notices();
        outputs.extend(std::mem::take(&mut self.must_exit).then_some(Output::Reverted));
        self.inquiries.flush(outputs);
        self.send_questions(outputs);
        outputs.extend(self.take_owed_compactions().map(Output::Ask));
        outputs.extend(self.jobs.drain(..).map(Output::Disk));
        self.cx.links.flush(outputs);
        if self.review_at.is_none() && self.needs_review() {
            self.review_at = Some(now.at + REVIEW);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        let unread_notices =
            (!self.cx.notices.is_empty() || !self.transaction_messages.is_empty()).then_some(self.cx.now.at);
        earliest([
            unread_notices,
            self.review_at,
            self.cx.barrier.deadline(),
            self.catch_up.due,
            self.comparison.deadline(),
            self.cx.store.deadline(),
        ])
    }

    pub(crate) fn set_time(&mut self, now: Now) {
        self.cx.now = now;
        self.cx.clock.advance(now.at, self.review_at);
    }

    fn release_synced(&mut self) {
        let cx = &mut self.cx;
        let synced = cx.store.synced();
        while let Some((_, then)) = cx.unsynced.pop_front_if(|(lsn, _)| *lsn <= synced) {
            match then {
                AfterSync::LeaderHolds(id, epoch, end) => match self.roles.get_mut(&id) {
                    Some(Role::Leader(leader)) if leader.epoch == epoch => leader.handle_own_sync(cx, end),
                    _ => {}
                },
                AfterSync::LeaderSaved(id, epoch, saved) => match self.roles.get_mut(&id) {
                    Some(Role::Leader(leader)) if leader.epoch == epoch => leader.handle_own_save(cx, saved),
                    _ => {}
                },
                AfterSync::FollowerSaved(leader, session, saved) => {
                    cx.links.send(leader, &Message::ToLeader(session, FromFollower::Saved(saved)));
                }
                AfterSync::LeaderDeleted(id, epoch, start) => match self.roles.get_mut(&id) {
                    Some(Role::Leader(leader)) if leader.epoch == epoch => leader.handle_own_start(cx, start),
                    _ => {}
                },
                AfterSync::LeaderPromised(id, epoch, before) => match self.roles.get_mut(&id) {
                    Some(Role::Leader(leader)) if leader.epoch == epoch => {
                        leader.handle_own_promise(cx, before)
                    }
                    _ => {}
                },
                AfterSync::FollowerPromised(leader, session, before) => {
                    cx.links.send(leader, &Message::ToLeader(session, FromFollower::Promised(before)));
                }
                AfterSync::FollowerDeleted(leader, session, start) => {
                    cx.links.send(leader, &Message::ToLeader(session, FromFollower::Deleted(start)));
                }
                AfterSync::Reverted => self.must_exit = true,
                AfterSync::Credit(link, bytes) => self.credits.push((link, bytes)),
                AfterSync::Probed(link) => {
                    cx.links.owner(link).into_iter().for_each(|peer| cx.links.send(peer, &Message::Probed));
                }
            }
        }
    }

    fn read_storage_notices(&mut self) {
        while let Some(notice) = self.cx.store.next_notice() {
            let id = match notice {
                storage::Notice::Loaded(id) => {
                    self.go_on_inquiring(id);
                    if let Some(Role::Follower(follower)) = self.roles.get_mut(&id) {
                        follower.show(&mut self.cx);
                    }
                    id
                }
                storage::Notice::Expired(id, expiry) => {
                    self.handle_expired(id, expiry);
                    continue;
                }
                storage::Notice::Compacted(id) => {
                    match self.roles.get_mut(&id) {
                        Some(Role::Leader(leader)) => leader.handle_compacted(&mut self.cx),
                        Some(Role::Follower(follower)) => follower.promise_what_is_clean(&mut self.cx),
                        _ => {}
                    }
                    continue;
                }
                storage::Notice::Received(id) => {
                    self.go_on_receiving(id);
                    continue;
                }
                storage::Notice::SetAside(id) => {
                    self.handle_set_aside(id);
                    continue;
                }
                storage::Notice::Repaired(id) => {
                    self.handle_repaired(id);
                    id
                }
                storage::Notice::Damaged(id) => {
                    self.damaged.entry(id).or_default();
                    if let Some(Role::Follower(follower)) = self.roles.get_mut(&id) {
                        follower.open_session(&mut self.cx);
                    }
                    id
                }
            };
            if let Some(Role::Leader(leader)) = self.roles.get_mut(&id) {
                leader.reexamine(&mut self.cx);
            }
            self.cx.links.peers().for_each(|peer| peer.handle_loaded(id));
            self.cx.notices.push_back(Notice::Readable(id));
        }
    }
}
