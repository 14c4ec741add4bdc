//! What the stores of one folder have in common, behind one lock. See journal/stores-on-one-wal.md.
//!
//! A store takes the lock a few times in a turn, and never for a record or across other work. It then hands in its changes,
//! says what it holds, and takes a copy of what it decides by. The first store is the *keeper*, and does what a folder needs only once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};

use shoal_base::Moment;

use super::Store;
use super::news::News;
use super::room::Measures;
use super::scrub::Progress;
use super::setting_aside::Files;
use super::sharing::{Claims, Holdings, Majority};
use super::timing::Timers;
use crate::bundle::Table;
use crate::log::TierBytes;
use crate::sync_watermark::SyncWatermark;
use crate::wal::{SharedFile, Wal};

pub(super) const KEEPER: usize = 0;

/// Some of a folder's stores, by their indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stores(u64);

impl Stores {
    pub const MOST: usize = 64;

    pub(super) fn all(count: usize) -> Self {
        Self(u64::MAX >> (Self::MOST - count))
    }

    pub(super) fn add(&mut self, store: usize) {
        self.0 |= 1 << store;
    }

    pub(super) fn remove(&mut self, store: usize) {
        self.0 &= !(1 << store);
    }

    pub fn has(self, store: usize) -> bool {
        self.0 & 1 << store != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..Self::MOST - self.0.leading_zeros() as usize).filter(move |&store| self.has(store))
    }
}

impl std::ops::BitOrAssign for Stores {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

/// What one store holds, or several together.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Amounts {
    pub logs: u64,
    /// The weights of batches: in no segment, on their way to one, and kept for readers.
    pub unflushed: u64,
    pub flushing: u64,
    pub cached: u64,
    /// The logs that have batches of the first two kinds.
    pub tails: u64,
    pub producers: TierBytes,
    pub producers_saved: u64,
    /// What the buffers of loads have grown by.
    pub for_repeated_loads: u64,
    /// Stores whose last round found no room.
    pub stuck: u64,
    pub ranges_unwritten: u64,
    pub to_scrub: u64,
    pub to_erase: u64,
}

impl Amounts {
    fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            logs: with(self.logs, other.logs),
            unflushed: with(self.unflushed, other.unflushed),
            flushing: with(self.flushing, other.flushing),
            tails: with(self.tails, other.tails),
            cached: with(self.cached, other.cached),
            producers: self.producers.combine(other.producers, with),
            producers_saved: with(self.producers_saved, other.producers_saved),
            for_repeated_loads: with(self.for_repeated_loads, other.for_repeated_loads),
            stuck: with(self.stuck, other.stuck),
            ranges_unwritten: with(self.ranges_unwritten, other.ranges_unwritten),
            to_scrub: with(self.to_scrub, other.to_scrub),
            to_erase: with(self.to_erase, other.to_erase),
        }
    }
}

/// Every store must have a turn when one of these changes.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Alarms {
    pub is_full: bool,
    pub is_congested: bool,
    has_deadline: bool,
    is_overwhelmed: bool,
    is_stuck: bool,
    has_unstored: bool,
    has_begun: bool,
    has_failed: bool,
}

/// Work of which the folder has one piece under way at a time, for the sake of memory, of room, or of a file's name.
#[derive(Clone, Copy)]
pub(super) enum Chore {
    Compaction,
    SetAside,
}

pub(super) struct Common {
    state: Mutex<State>,
    /// The number of the last segment file that was begun.
    pub last_file: AtomicU64,
    /// The segments that the next checkpoint will sync for their pieces.
    pub files_written: AtomicUsize,
}

pub(super) struct State {
    pub wal: Wal,
    pub sync_watermark: SyncWatermark,
    /// Those of which this run is a verified restart.
    pub earlier_runs: Vec<shoal_base::Incarnation>,
    pub bundled: Table,
    pub measures: Measures,
    pub timers: Timers,
    pub failed: Option<String>,
    pub alarms: Alarms,
    /// Whether any store that has joined the checkpoint has used the current bundle.
    pub is_bundle_used: bool,
    pub shared_files: BTreeMap<SharedFile, Claims>,
    majority: Majority,
    pub set_aside: Files,
    /// The keeper's word on the oldest deletion whose records some file may still hold.
    pub unerased_since_ms: Option<u64>,
    /// The greatest [lag](shoal_base::Timekeeper::lag_ms) of any store's uptime.
    pub uptime_lag_ms: i64,
    pub members: Vec<Member>,
    total: Amounts,
    /// For each chore, the stores that have asked for it. The first has it.
    queues: [VecDeque<usize>; 2],
    /// Whoever has the lock takes these along.
    pub to_wake: Stores,
}

/// What the others know of a store, and what they have for it.
#[derive(Default)]
pub(super) struct Member {
    pub inbox: Vec<News>,
    pub holdings: Option<Arc<Holdings>>,
    pub scrub: Option<Progress>,
}

/// A store's place among the others.
pub(super) struct Seat {
    pub common: Arc<Common>,
    pub index: usize,
    /// As of its last meeting: what it said that it holds, what all others do, and when the folder needs a turn.
    said: Amounts,
    pub others: Amounts,
    pub has_shared_files: bool,
    pub needs_probe: bool,
    pub deadline: Option<Moment>,
    is_queued: [bool; 2],
    pub to_wake: Stores,
}

impl Common {
    pub fn new(wal: Wal, bundled: Table, measures: Measures, set_aside: Files) -> Arc<Self> {
        let state = State {
            wal,
            sync_watermark: SyncWatermark::default(),
            earlier_runs: Vec::new(),
            bundled,
            measures,
            timers: Timers::default(),
            failed: None,
            alarms: Alarms::default(),
            is_bundle_used: false,
            shared_files: BTreeMap::new(),
            majority: Majority::default(),
            set_aside,
            unerased_since_ms: None,
            uptime_lag_ms: i64::MIN,
            members: vec![Member::default()],
            total: Amounts::default(),
            queues: Default::default(),
            to_wake: Stores::default(),
        };
        Arc::new(Self {
            state: Mutex::new(state),
            last_file: AtomicU64::new(0),
            files_written: AtomicUsize::new(0),
        })
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl State {
    pub fn everyone(&self) -> Stores {
        Stores::all(self.members.len())
    }

    pub fn post(&mut self, to: usize, news: News) {
        self.members[to].inbox.push(news);
        self.to_wake.add(to);
    }

    pub fn post_to_all_but(&mut self, sender: usize, news: impl Fn() -> News) {
        (0..self.members.len()).filter(|&to| to != sender).for_each(|to| self.post(to, news()));
    }

    pub fn note_failure(&mut self, error: &std::io::Error) {
        tracing::error!("the disk failed, and nothing more will be stored on it: {error}");
        self.failed.get_or_insert(error.to_string());
    }
}

impl Seat {
    pub fn new(common: Arc<Common>, index: usize) -> Self {
        Self {
            common,
            index,
            said: Amounts::default(),
            others: Amounts::default(),
            has_shared_files: false,
            needs_probe: false,
            deadline: None,
            is_queued: [false; 2],
            to_wake: Stores::default(),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.common.lock()
    }

    pub fn is_keeper(&self) -> bool {
        self.index == KEEPER
    }

    /// Returns whether it is this store's turn. If not, it is woken when that comes. It keeps the turn until it gives that up.
    pub fn ask_for(&mut self, chore: Chore) -> bool {
        let queue = &mut self.common.lock().queues[chore as usize];
        if !std::mem::replace(&mut self.is_queued[chore as usize], true) {
            queue.push_back(self.index);
        }
        queue.front() == Some(&self.index)
    }

    pub fn give_up(&mut self, chore: Chore) {
        if std::mem::take(&mut self.is_queued[chore as usize]) {
            let queue = &mut self.common.lock().queues[chore as usize];
            queue.retain(|&store| store != self.index);
            queue.front().into_iter().for_each(|&next| self.to_wake.add(next));
        }
    }
}

impl Store {
    /// The other stores that must have a turn soon, because of this one's calls since the last time.
    pub fn take_wakes(&mut self) -> Stores {
        self.seat.to_wake.remove(self.seat.index);
        std::mem::take(&mut self.seat.to_wake)
    }

    /// Hands this store's changes to the WAL, so that the next frame has them.
    pub fn hand_over(&mut self) {
        self.meet(|_| ());
    }

    /// Hands in all changes so far, does `act` under the lock, and brings this store's view of the folder up to date.
    pub(super) fn meet<T>(&mut self, act: impl FnOnce(&mut State) -> T) -> T {
        let (own, deletions) = (self.amounts(), self.take_deletions());
        let mut state = self.seat.common.lock();
        self.wal.hand_in(&mut state.wal);
        self.sharing.pool_votes(&mut state.majority, self.limits.shared_file);
        deletions.into_iter().for_each(|news| state.post(KEEPER, news));
        if self.seat.is_keeper() {
            state.unerased_since_ms = self.erasures.unerased_since_ms();
        }
        let result = act(&mut state);

        self.wal.look_at(&state.wal);
        self.seat.others = state.total.combine(self.seat.said, |all, own| all - own);
        (self.seat.said, state.total) = (own, self.seat.others.combine(own, |others, own| others + own));
        self.seat.has_shared_files = !state.shared_files.is_empty();
        self.seat.needs_probe = state.timers.background_needs_probe();
        self.seat.deadline = state.deadline();
        self.room.measures = state.measures;
        self.has_failed = state.failed.is_some();
        self.upkeep.note_format(self.wal.status.marked.0.into());

        let alarms = Alarms {
            is_full: self.is_full(),
            is_congested: self.is_congested(),
            has_deadline: self.seat.deadline.is_some(),
            is_overwhelmed: state.timers.overwhelmed,
            is_stuck: self.wal.is_stuck(),
            has_unstored: self.wal.status.has_unstored,
            has_begun: self.wal.has_begun(),
            has_failed: self.has_failed,
        };
        let before = std::mem::replace(&mut state.alarms, alarms);
        self.seat.to_wake |= std::mem::take(&mut state.to_wake);
        if alarms != before {
            self.seat.to_wake |= state.everyone();
        }
        drop(state);
        match (before.is_full, alarms.is_full) {
            (false, true) if !self.is_stuck() => tracing::warn!("the disk is nearly full"),
            (true, false) => tracing::info!("the disk has room again"),
            _ => {}
        }
        result
    }

    fn amounts(&self) -> Amounts {
        Amounts {
            logs: self.logs.len() as u64,
            unflushed: self.tails.unflushed,
            flushing: self.tails.flushing_weight,
            tails: self.tails.count(),
            cached: self.tails.cached_weight,
            producers: self.producers.used,
            producers_saved: self.producers.most_saved,
            for_repeated_loads: self.reads.buffer.extra_bytes() as u64,
            stuck: self.background.is_stuck().into(),
            ranges_unwritten: self.receiving.unwritten_bytes,
            to_scrub: self.scrub.bytes,
            to_erase: self.erasures.bytes_to_copy,
        }
    }

    /// Of all stores.
    pub(super) fn count_of_logs(&self) -> u64 {
        self.seat.others.logs + self.logs.len() as u64
    }

    /// How much of a limit is this store's: an even part, or else all that the others leave.
    pub(super) fn share_of(&self, limit: u64, taken_by_others: u64) -> u64 {
        (limit / self.limits.stores as u64).max(limit.saturating_sub(taken_by_others))
    }
}
