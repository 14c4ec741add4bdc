//! One or several stores on one folder, with the face of one. Each has a turn only when a broker would give it one.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use shoal_base::{
    Batch, ClusterId, Date, LeaderEpoch, Moment, Now, Offset, PartitionId, Retention, Skip, Version,
};
use shoal_storage::{Done, Job, Log, Lookup, Lsn, Notice, PastProducers, ProducerUsage, Query, Span, Store};

use crate::rig::P;

pub const MOST_STORES: usize = 4;

thread_local! {
    pub static SEED: Cell<u64> = const { Cell::new(0) };
    pub static DEALS: Cell<&'static [(usize, usize)]> = const { Cell::new(crate::DEALS) };
    /// Whether a store may go without a turn for long, even if it has been called.
    pub static NAPS: Cell<bool> = const { Cell::new(false) };
}

/// Each store's place in its own changes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Places {
    pub lsns: [Lsn; MOST_STORES],
    pub deal: Deal,
}

impl PartialOrd for Places {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        let mut unequal = self.lsns.iter().zip(&other.lsns).map(|(a, b)| a.cmp(b)).filter(|it| it.is_ne());
        let first = unequal.next().unwrap_or(std::cmp::Ordering::Equal);
        unequal.all(|it| it == first).then_some(first)
    }
}

/// The logs go round the stores, beginning with this one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Deal {
    pub count: usize,
    pub first: usize,
}

impl Deal {
    pub fn owner(self, id: PartitionId) -> usize {
        (self.first + id.index as usize) % self.count
    }
}

/// What it does not route itself goes to the store of [`P`].
pub struct Folder {
    stores: Vec<Store>,
    deal: Deal,
    /// Called, or else only woken by another store.
    is_called: [bool; MOST_STORES],
    is_woken: [bool; MOST_STORES],
    polls: u64,
    /// It has no turn for now.
    pub paused: Option<usize>,
}

macro_rules! by_partition {
    ($($name:ident(id $(, $argument:ident: $kind:ty)*) $(-> $result:ty)?;)*) => {$(
        pub fn $name(&mut self, id: PartitionId $(, $argument: $kind)*) $(-> $result)? {
            self.of(id).$name(id $(, $argument)*)
        }
    )*};
}

macro_rules! to_all {
    ($($name:ident($argument:ident: $kind:ty);)*) => {$(
        pub fn $name(&mut self, $argument: $kind) {
            self.is_called = [true; MOST_STORES];
            self.stores.iter_mut().for_each(|store| store.$name($argument));
        }
    )*};
}

impl Folder {
    /// The seed and the disk choose one of the deals.
    pub fn of_recovered(mut store: Store) -> Self {
        let (count, first) = DEALS.get()[(SEED.get() + store.frames()) as usize % DEALS.get().len()];
        if count > 1 {
            store.sync_on_demand();
        }
        let deal = Deal { count, first };
        let stores = store.split(count, |id| deal.owner(id));
        Self {
            stores,
            deal,
            is_called: [true; MOST_STORES],
            is_woken: [false; MOST_STORES],
            polls: 0,
            paused: None,
        }
    }

    fn call(&mut self, store: usize) -> &mut Store {
        self.is_called[store] = true;
        &mut self.stores[store]
    }

    pub fn of(&mut self, id: PartitionId) -> &mut Store {
        self.call(self.deal.owner(id))
    }

    by_partition! {
        open(id, retention: Retention);
        begin_leading(id);
        commit(id, offset: Offset);
        compact_before(id, offset: Offset, skips: &[Skip]);
        discard_damage(id);
        purge_before(id, offset: Offset);
        raise_start(id, offset: Offset);
        read(id, from: Offset, before: Offset, bytes: usize) -> Lookup<Vec<Batch>>;
        remove(id);
        restart_at(id, start: Offset, past: PastProducers);
        stamp(id, epoch: LeaderEpoch);
        truncate(id, to: Offset);
    }

    to_all! {
        dedicate_to(cluster: ClusterId);
        note_short_of(frames: u64);
        set_erasure_deadline(deadline: Duration);
        set_producer_budget(bytes: u64);
        set_scrub_period(period: Duration);
        set_version(version: Version);
    }

    pub fn append(&mut self, now: Now, id: PartitionId, batch: Batch) {
        self.of(id).append(now, id, batch);
    }

    pub fn age_tombstones(&mut self, now: Now, id: PartitionId, before: Offset) {
        self.of(id).age_tombstones(now, id, before);
    }

    pub fn look_up(&mut self, query: &Query) -> Lookup<Span> {
        self.of(query.id).look_up(query)
    }

    pub fn set_date(&mut self, date: Date) {
        self.stores.iter_mut().for_each(|store| store.set_date(date.clone()));
    }

    pub fn log(&self, id: PartitionId) -> Option<&Log> {
        self.stores[self.deal.owner(id)].log(id)
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.stores.iter().enumerate().flat_map(move |(index, store)| {
            store.partitions().inspect(move |&id| assert_eq!(self.deal.owner(id), index, "{id} has strayed"))
        })
    }

    pub fn cramped_logs(&self) -> impl Iterator<Item = PartitionId> {
        self.stores.iter().flat_map(Store::cramped_logs)
    }

    pub fn bytes_written_once(&self) -> u64 {
        self.stores.iter().map(Store::bytes_written_once).sum()
    }

    pub fn producer_usage(&self) -> ProducerUsage {
        let sum = |of: fn(ProducerUsage) -> u64| self.stores.iter().map(|it| of(it.producer_usage())).sum();
        ProducerUsage { bytes: sum(|it| it.bytes), evictions: sum(|it| it.evictions) }
    }

    fn places(&self, of: fn(&Store) -> Lsn) -> Places {
        Places {
            lsns: std::array::from_fn(|at| self.stores.get(at).map(of).unwrap_or_default()),
            deal: self.deal,
        }
    }

    pub fn written(&self) -> Places {
        self.places(Store::written)
    }

    pub fn synced(&self) -> Places {
        self.places(Store::synced)
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        self.stores.iter_mut().find_map(Store::next_notice)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.stores.iter().filter_map(Store::deadline).min()
    }

    /// A broker gives every store a turn about once a second.
    pub fn call_all(&mut self) {
        self.is_called = [true; MOST_STORES];
    }

    pub fn awaits_turn(&self) -> bool {
        (0..self.stores.len())
            .filter(|&store| self.paused != Some(store))
            .any(|store| self.is_woken[store] || self.is_called[store] && self.stores.len() > 1)
    }

    /// Each job comes with its store. Their order varies, and one that was only woken is often late.
    pub fn poll(&mut self, now: Now, jobs: &mut Vec<(usize, Job)>) {
        self.polls += 1;
        let (count, dice) = (self.stores.len(), self.polls.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40);
        for index in (0..count).map(|turn| (turn + (dice >> 8) as usize) % count) {
            let is_due = self.stores[index].deadline().is_some_and(|at| at <= now.at);
            let naps = NAPS.get() && (self.polls / 11 + SEED.get()) as usize % (count + 1) == index;
            if naps || self.paused == Some(index) {
                self.is_woken[index] |= is_due;
            } else if count == 1
                || is_due
                || self.is_called[index]
                || self.is_woken[index] && dice >> index & 1 == 0
            {
                (self.is_called[index], self.is_woken[index]) = (false, false);
                let (store, mut new) = (&mut self.stores[index], Vec::new());
                store.catch_up(now);
                store.poll(now, &mut new);
                jobs.extend(new.into_iter().map(|job| (index, job)));
                store.take_wakes().iter().for_each(|other| self.is_woken[other] = true);
            }
        }
        if count > 1 {
            jobs.extend(self.stores[0].shared_wal().next_sync(now).map(|job| (0, job)));
            // A retry may have found nothing left to write.
            self.is_woken[0] |= self.stores[0].deadline().is_some_and(|at| at <= now.at);
        }
    }

    pub fn handle_done(&mut self, now: Now, store: Option<usize>, done: Done) {
        self.call(store.unwrap_or(self.deal.owner(P))).handle_done(now, done);
    }
}

impl Deref for Folder {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.stores[self.deal.owner(P)]
    }
}

impl DerefMut for Folder {
    fn deref_mut(&mut self) -> &mut Store {
        self.of(P)
    }
}
