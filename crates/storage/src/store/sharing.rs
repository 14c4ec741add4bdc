//! Chooses the batches that may stay in shared files, and gets back the room of those. One goes when no segment points into it. When a few long-lived
//! segments keep too much that is dead, they are copied into files of their own.
//!
//! No byte is copied twice, so at worst this costs what never sharing would have.
//! A file may hold batches of every store, so each has a *claim* on it, and the last to release that removes it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Moment, PartitionId, Retention, mark};

use super::Store;
use super::common::{State, Stores};
use super::news::News;
use crate::background::Garbage;
use crate::change::{Change, Stored};
use crate::limits::Limits;
use crate::log::Log;
use crate::segment::{FileId, Segment, Shared};
use crate::wal::{Lsn, SharedFile, Written};

#[derive(Clone, Copy)]
pub(super) struct Claims {
    pub size: u64,
    pub stores: Stores,
}

/// What one store's segments had in the shared files before this one, at its last sweep.
#[derive(PartialEq)]
pub(super) struct Holdings {
    before: SharedFile,
    live: BTreeMap<SharedFile, u64>,
    /// A damaged log is not copied, so no copy can free a file that it points into.
    held: BTreeSet<SharedFile>,
    stored_bytes: u64,
}

impl State {
    pub(super) fn note_shared_file(&mut self, (file, size): (SharedFile, u64)) {
        self.shared_files.insert(file, Claims { size, stores: self.everyone() });
    }
}

#[derive(Default)]
pub(super) struct Sharing {
    /// This store's claims on these end once the WAL is synced so far.
    pub releasing: BTreeMap<SharedFile, Lsn>,
    /// Where the newest checkpoint's replay begins. No new pointer is made into an earlier file.
    pub open_from: SharedFile,
    /// The same, of the newest checkpoint that is durable.
    pub replayed_from: SharedFile,
    pub bytes_written_once: u64,
    /// Of all stores' batches; and of this one's since it last met the others.
    majority: Majority,
    untold: Majority,
    /// The weight that has been flushed since the last checkpoint, and the part of it that made small pieces.
    flushed: (u64, u64),
    /// Before the last checkpoint, much was written, and mostly so thinly spread over the logs that it would all pass through bundles.
    is_scattered: bool,
}

impl Sharing {
    pub fn note_flush(&mut self, weight: u64, limits: &Limits) {
        self.flushed.0 += weight;
        self.flushed.1 += if weight < limits.large_piece { weight } else { 0 };
    }

    /// At a checkpoint, which frees a WAL of this length.
    pub fn review_scattering(&mut self, length: u64, limits: &Limits) {
        let (all, small) = std::mem::take(&mut self.flushed);
        self.is_scattered = length >= limits.long_wal && small > all / 2;
        mark!("storage: a heavy load is scattered over many logs", if self.is_scattered);
    }

    pub fn pool_votes(&mut self, all: &mut Majority, longest_lead: u64) {
        let Majority { lifetime, lead } = std::mem::take(&mut self.untold);
        all.vote(lifetime, lead, longest_lead);
        self.majority = *all;
    }

    pub fn begin_at(&mut self, replayed_from: SharedFile) {
        (self.open_from, self.replayed_from) = (replayed_from, replayed_from);
    }
}

/// The lifetime that most recent bytes have, if any has most: Boyer and Moore's vote, with a lead that is bounded so that it can change.
#[derive(Clone, Copy, Default)]
pub(super) struct Majority {
    lifetime: Duration,
    lead: u64,
}

impl Majority {
    fn vote(&mut self, lifetime: Duration, bytes: u64, longest_lead: u64) {
        match self.lead.checked_sub(bytes) {
            _ if lifetime == self.lifetime => self.lead = (self.lead + bytes).min(longest_lead),
            Some(lead) => self.lead = lead,
            None => *self = Self { lifetime, lead: bytes - self.lead },
        }
    }
}

fn lifetime(retention: &Retention) -> Duration {
    retention.max_age.filter(|_| retention.delete).unwrap_or(Duration::MAX)
}

impl Store {
    pub(super) fn push_to_wal(&mut self, id: PartitionId, change: &Change) {
        self.push_sharably(id, change);
        if self.wal.fills_a_frame() {
            self.hand_over();
        }
    }

    /// A large batch may always stay in a shared file. A medium one makes a cold replay of its log slow, so it stays only while the disk
    /// is saturated, or while it would be written three times. Even then it must not outlive most of its file, or freeing that file would cost the disk a read as well.
    fn push_sharably(&mut self, id: PartitionId, change: &Change) {
        let size =
            if let Change::Append { batch: Stored(batch), .. } = change { batch.len() as u64 } else { 0 };
        let mut least = self.limits.large_batch;
        let is_candidate = size >= least
            || size >= self.limits.medium_batch && (self.wal.is_saturated() || self.sharing.is_scattered);
        let Some(log) = is_candidate.then(|| self.logs.get_mut(&id)).flatten() else {
            return self.wal.push(id, change);
        };
        if let Some(retention) = log.retention.as_ref().filter(|it| !it.compact) {
            let Sharing { majority, untold, .. } = &mut self.sharing;
            majority.vote(lifetime(retention), size, self.limits.shared_file);
            untold.vote(lifetime(retention), size, self.limits.shared_file);
            if size < least && lifetime(retention) <= majority.lifetime {
                mark!("storage: a medium batch may stay in a shared file");
                least = size;
            }
        }
        self.wal.push_with(id, change, least);
        if size >= least {
            log.last_sharable = self.wal.written();
        }
    }

    /// Whether flushing this log now would copy batches that its segment could soon point to.
    pub(super) fn awaits_spot(&self, log: &Log) -> bool {
        let awaits = self.wal.may_yet_share(log.last_sharable) && !log.tail.has_unflushed_spot();
        if awaits {
            mark!("storage: a flush leaves a tail whose frame is on its way");
        }
        awaits
    }

    /// Counts the batches that a segment may point to, instead of holding a second copy.
    pub fn bytes_written_once(&self) -> u64 {
        self.sharing.bytes_written_once
    }

    pub(super) fn note_written(&mut self, frame: &Written) {
        for (id, batch, spot) in frame.spots() {
            if let Some(log) = self.logs.get_mut(&id) {
                mark!("storage: a large batch is written once");
                self.sharing.bytes_written_once += batch.len() as u64;
                log.tail.note_spot(batch, spot);
            }
        }
    }

    /// Gives up the files that this store does not need, and returns the segments that are worth copying.
    pub(super) fn sweep_shared_files(&mut self, now: Moment) -> Option<VecDeque<FileId>> {
        let (me, before) = (self.seat.index, self.sharing.replayed_from);
        let copy =
            |state: &mut State| Vec::from_iter(state.shared_files.range(..before).map(|(&a, &b)| (a, b)));
        let files = self.seat.has_shared_files.then(|| self.meet(copy))?;
        // Writers wait meanwhile, so each log is looked at once.
        let ([mut live, mut held], mut stored_bytes) = ([(); 2].map(|()| LiveBytes::in_files(&files)), 0);
        for log in self.logs.values() {
            stored_bytes += log.bytes();
            log.segments().iter().for_each(|segment| live.add(segment));
            log.segments().iter().filter(|_| log.is_damaged()).for_each(|segment| held.add(segment));
        }
        let held = held.by_file().into_keys().collect();
        let own = Arc::new(Holdings { before, live: live.by_file(), held, stored_bytes });
        self.checkpoints.replaced_segments().for_each(|segment| live.add(segment));
        let needed = live.by_file();
        for (file, _) in
            files.iter().filter(|(file, claims)| claims.stores.has(me) && !needed.contains_key(file))
        {
            self.sharing.releasing.entry(*file).or_insert(self.wal.written());
        }

        let (earlier, all) = self.meet(|state| {
            let earlier = state.members[me].holdings.replace(Arc::clone(&own));
            (earlier, Option::<Vec<_>>::from_iter(state.members.iter().map(|it| it.holdings.clone())))
        });
        let emptiest = self.file_worth_emptying(&files, all.as_ref()?)?;
        if earlier.as_ref() != Some(&own) {
            let holders = all?
                .into_iter()
                .enumerate()
                .filter(|(store, it)| *store != me && it.live.contains_key(&emptiest));
            holders.for_each(|(store, _)| self.tell(now, store, News::Sweep));
        }
        let sound = self.logs.values().filter(|log| !log.is_damaged()).flat_map(|log| log.segments());
        let pins = |segment: &&Segment| segment.shared.is_some_and(|it| it.files().contains(&emptiest));
        let fitting = sound.filter(pins).take_while(|it| self.copy_would_fit(it));
        Some(fitting.map(|segment| segment.file).collect())
    }

    fn file_worth_emptying(
        &self,
        files: &[(SharedFile, Claims)],
        all: &[Arc<Holdings>],
    ) -> Option<SharedFile> {
        let files = files.iter().filter_map(|&(file, Claims { size, .. })| {
            let live: u64 = all.iter().filter_map(|it| it.live.get(&file)).sum();
            let may_be_freed = all.iter().all(|it| file < it.before && !it.held.contains(&file));
            (live > 0 && may_be_freed).then_some((file, live, size.max(1)))
        });
        let waste: u64 = files.clone().map(|(_, live, size)| size.saturating_sub(live)).sum();
        if waste <= all.iter().map(|it| it.stored_bytes).sum::<u64>() / 4 + 2 * self.limits.shared_file {
            return None;
        }
        mark!("storage: shared files hold too much waste");
        files.min_by_key(|&(_, live, size)| live * 1000 / size).map(|(file, ..)| file)
    }

    /// Until the WAL says that this store's segments have left a file, recovery may still need it.
    pub(super) fn release_shared_files(&mut self) {
        let (me, synced) = (self.seat.index, self.wal.synced());
        for (file, _) in Vec::from_iter(self.sharing.releasing.extract_if(.., |_, lsn| *lsn <= synced)) {
            let is_last = |_: &SharedFile, claims: &mut Claims| {
                claims.stores.remove(me);
                claims.stores.is_empty()
            };
            if self.meet(|state| state.shared_files.extract_if(file..=file, is_last).count() > 0) {
                self.remove_at_once(Garbage::File(file.name()));
            }
        }
    }

    /// A copy that filled the disk would stop the writes, be given up, and begin again.
    fn copy_would_fit(&self, segment: &Segment) -> bool {
        self.has_room_for(2 * segment.bytes() + self.limits.margin)
    }

    /// Of a segment that was listed a while ago.
    pub(super) fn can_copy(&self, file: FileId) -> bool {
        self.logs
            .get(&file.partition)
            .and_then(|log| log.segment(file))
            .is_some_and(|it| self.copy_would_fit(it))
    }
}

/// For each of some files, a guess at how much some segments point into it.
struct LiveBytes<'a> {
    files: &'a [(SharedFile, Claims)],
    /// A segment's bytes are taken to lie evenly over its files, so its share rises and falls just once.
    steps: Vec<i64>,
}

impl<'a> LiveBytes<'a> {
    fn in_files(files: &'a [(SharedFile, Claims)]) -> Self {
        Self { files, steps: vec![0; files.len() + 1] }
    }

    fn add(&mut self, segment: &Segment) {
        let Some(Shared { first, last, bytes }) = segment.shared else { return };
        let share = bytes.div_ceil(u64::from(last.0 - first.0) + 1) as i64;
        self.steps[self.files.partition_point(|&(file, _)| file < first)] += share;
        self.steps[self.files.partition_point(|&(file, _)| file <= last)] -= share;
    }

    fn by_file(&self) -> BTreeMap<SharedFile, u64> {
        let mut level = 0;
        let files = self.files.iter().zip(&self.steps).filter_map(|(&(file, _), step)| {
            level += step;
            (level > 0).then_some((file, level as u64))
        });
        files.collect()
    }
}
