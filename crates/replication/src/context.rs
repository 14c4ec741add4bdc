//! What one decider's replicas work with.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::{BrokerId, LeaderEpoch, Moment, Now, Offset, PartitionId, Sender, TokenBucket};
use shoal_metadata::{BrokerState, Image, Task, Topic};
use shoal_storage::{Log, Lsn, Store};
use shoal_tier::Tiering;

use crate::barrier::{Barrier, Waiting};
use crate::catch_up::shared_pace::SharedPace;
use crate::expiry::Expiries;
use crate::link::Links;
use crate::link::channels::Way;
use crate::message::Session;
use crate::notice::{LinkId, Notice, Refusal, Waiter};
use crate::seat::{Rounds, Seat};
use crate::switchboard::post::Order;
use crate::timeouts::{ASK_AGAIN, Stopwatch};

/// One set of partitions, which one thread decides for.
pub struct Context {
    pub seat: Seat,
    pub broker: BrokerContext,
    pub disk: DiskContext,

    /// This and the next three are only read by replicas, so each set can have its own copy.
    pub me: Sender,
    pub image: Image,
    pub now: Now,
    pub clock: Stopwatch,

    pub notices: VecDeque<Notice>,
    /// In the order of their LSNs.
    pub unsynced: VecDeque<(Lsn, AfterSync)>,
    /// Partitions with something outstanding: the only ones that are reviewed.
    pub watched: Vec<PartitionId>,
    /// Those that wait only for the controller, and are reviewed far less often. When a rack returns that is all of
    /// them, and reviewing them would take the CPU that the answer needs.
    pub parked: Vec<PartitionId>,
    /// Those that have yet to be reported.
    pub owed_compactions: Vec<PartitionId>,
    pub expiries: Expiries,
    pub tiering: Tiering,
}

/// The decider's part in its broker's links, contact with the controller, and budgets.
pub struct BrokerContext {
    pub links: Links,
    pub pace: SharedPace,
    pub upload_pace: SharedPace,
    pub controller: Option<BrokerId>,
    pub controller_since: Moment,
    /// A follower has shown that this run has forgotten records, and it is about to exit.
    pub is_reverted: bool,
    /// Pays for comparing retries with their originals.
    pub comparisons: TokenBucket<1000>,
    /// Numbers this decider's sessions.
    pub attempts: u32,
    pub rounds: Rounds,
    pub barrier: Barrier,
}

/// The logs of one disk, and what its state allows.
pub struct DiskContext {
    pub store: Store,
    pub is_full: bool,
    /// The disk is full, but has half of its margin left. See [`Context::may_use_margin`].
    pub has_margin: bool,
    /// The disk is so far behind that writes are refused.
    pub overwhelmed: bool,
    pub copying: Copying,
    /// The free bytes that no arriving replica may take.
    pub room_for_writes: u64,
}

/// Which batches this broker's followers take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Copying {
    All,
    /// The disk is full. A new leader's high watermark rises only once its ISR holds the log that it began with, and
    /// until then acknowledged records are hidden and cannot expire. So in-sync followers still take that much.
    UpToEpochStart,
    /// The memory in front of the disk is full.
    Nothing,
}

/// Something that may be said only once the disk has confirmed it. The session may have ended by then.
pub enum AfterSync {
    LeaderHolds(PartitionId, LeaderEpoch, Offset),
    LeaderDeleted(PartitionId, LeaderEpoch, Offset),
    LeaderPromised(PartitionId, LeaderEpoch, Offset),
    FollowerPromised(BrokerId, Session, Offset),
    LeaderSaved(PartitionId, LeaderEpoch, Offset),
    FollowerSaved(BrokerId, Session, Offset),
    FollowerDeleted(BrokerId, Session, Offset),
    Credit(Way, usize),
    Probed(LinkId),
    Reverted,
}

impl Context {
    pub fn new(me: Sender, store: Store, seat: Seat) -> Self {
        let (decider, common) = (seat.decider, &seat.common);
        Self {
            broker: BrokerContext {
                links: Links::new(decider, common.deliveries.clone()),
                pace: SharedPace::new(&common.pace, decider),
                upload_pace: SharedPace::new(&common.upload_pace, decider),
                controller: None,
                controller_since: Moment::START,
                is_reverted: false,
                comparisons: TokenBucket::default(),
                attempts: 0,
                rounds: common.rounds.clone(),
                barrier: Barrier::default(),
            },
            tiering: Tiering::new(me, decider, common.tier_budgets.clone()),
            seat,
            disk: DiskContext {
                store,
                is_full: false,
                has_margin: false,
                overwhelmed: false,
                copying: Copying::All,
                room_for_writes: 0,
            },
            me,
            image: Image::default(),
            now: Now::default(),
            clock: Stopwatch::default(),
            notices: VecDeque::new(),
            unsynced: VecDeque::new(),
            watched: Vec::new(),
            parked: Vec::new(),
            owed_compactions: Vec::new(),
            expiries: Expiries::default(),
        }
    }

    pub fn log(&self, id: PartitionId) -> &Log {
        self.disk.store.log(id).expect("a log is open while it has a role")
    }

    pub fn is_demoted(&self, broker: BrokerId) -> bool {
        self.image.broker_state(broker).is_some_and(BrokerState::is_demoted)
    }

    pub fn is_sidelined(&self, broker: BrokerId) -> bool {
        self.image.broker_state(broker).is_some_and(BrokerState::is_sidelined)
    }

    pub fn may(&self, broker: BrokerId, task: Task) -> bool {
        self.image.broker(broker).is_some_and(|broker| broker.may(task))
    }

    pub fn next_round(&mut self) -> u64 {
        self.broker.rounds.next()
    }

    /// This run has forgotten records. Our next one is a suspect, and must outrank no replica that has them.
    pub fn note_reverted(&mut self, id: PartitionId) {
        self.disk.store.clear_stamp(id);
        self.after_sync(AfterSync::Reverted);
        self.broker.is_reverted = true;
        self.broker.links.order(Order::Reverted);
    }

    /// Waits for all that has been written so far.
    pub fn after_sync(&mut self, then: AfterSync) {
        let written = self.disk.store.written();
        assert!(self.unsynced.back().is_none_or(|&(last, _)| last <= written), "LSNs only rise");
        self.unsynced.push_back((written, then));
    }

    /// For a refusal that a deposed leader would give wrongly.
    pub fn refuse_once_confirmed(&mut self, id: PartitionId, waiter: Waiter, refusal: Refusal) {
        let (round, since) = (self.next_round(), self.now.at);
        self.broker.barrier.waiters.push_back(Waiting { id, round, since, waiter, refusal: Some(refusal) });
        self.broker.barrier.review_by(since);
    }

    pub fn fail_confirmations(&mut self, id: PartitionId) {
        let failed = self.broker.barrier.waiters.iter().filter(|it| it.id == id);
        self.notices.extend(failed.map(|it| it.notice(Err(Refusal::NotLeader))));
        self.broker.barrier.waiters.retain(|it| it.id != id);
    }

    /// The controller lets others lead a log that must be compacted before it can be read.
    /// The report leaves with the next poll, and so before the sync that lets a leader vouch for the log.
    pub fn report_if_compaction_is_owed(&mut self, id: PartitionId) {
        let log = self.log(id);
        self.owed_compactions.extend(log.must_compact_first(log.start()).then_some(id));
    }

    /// Retention waits for open transactions, so their coordinators must be able to abort them on disks that are full.
    pub fn may_use_margin(&self, id: PartitionId) -> bool {
        self.disk.has_margin && self.keeps_decisions(id)
    }

    pub fn keeps_decisions(&self, id: PartitionId) -> bool {
        self.image.topic(id.topic).is_some_and(|topic| &*topic.name == Topic::OF_TRANSACTIONS)
    }

    pub fn may_take(&mut self, id: PartitionId, bytes: usize) -> Result<(), Refusal> {
        if self.disk.is_full && !self.may_use_margin(id)
            || self.disk.overwhelmed
            || !self.disk.store.can_store(bytes)
        {
            return Err(Refusal::DiskTrouble);
        }
        if self.broker.controller.is_none() && self.image.settings().writes_need_controller {
            return Err(Refusal::TooFewReplicas);
        }
        Ok(())
    }
}

/// When the controller was last asked for something that has not shown in the metadata yet.
#[derive(Default)]
pub struct Asked(Option<Moment>);

impl Asked {
    /// Whether to ask now. If so, notes it as done.
    pub fn again(&mut self, cx: &Context) -> bool {
        self.again_after(cx, ASK_AGAIN)
    }

    pub fn again_after(&mut self, cx: &Context, pause: Duration) -> bool {
        let now = cx.clock.now();
        let due = self.0.is_none_or(|then| then < cx.broker.controller_since || now - then >= pause);
        if due {
            self.0 = Some(now);
        }
        due
    }
}
