//! Chooses the batches that may stay in shared files, and gets back the room of those. One goes when no segment points into it. When a few long-lived
//! segments keep too much that is dead, they are copied into files of their own.
//!
//! No byte is copied twice, so at worst this costs what never sharing would have.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{PartitionId, Retention, mark};

use super::Store;
use crate::background::Garbage;
use crate::change::{Change, Stored};
use crate::log::Log;
use crate::segment::{FileId, Segment};
use crate::wal::{SharedFile, Written};

pub(super) struct Sharing {
    pub sizes: BTreeMap<SharedFile, u64>,
    /// Where the newest checkpoint's replay begins. No new pointer is made into an earlier file.
    pub open_from: SharedFile,
    /// The same, of the newest checkpoint that is durable.
    pub replayed_from: SharedFile,
    pub bytes_written_once: u64,
    pub majority: Majority,
}

/// The lifetime that most recent bytes have, if any has most: Boyer and Moore's vote, with a lead that is bounded so that it can change.
#[derive(Default)]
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
    /// A large batch may always stay in a shared file. A medium one makes a cold replay of its log slow, so it stays only while the disk
    /// is saturated. Even then it must not outlive most of its file, or freeing that file would cost the disk a read as well.
    pub(super) fn push_to_wal(&mut self, id: PartitionId, change: &Change) {
        let size =
            if let Change::Append { batch: Stored(batch), .. } = change { batch.len() as u64 } else { 0 };
        let mut least = self.limits.large_batch;
        let is_candidate = size >= least || size >= self.limits.medium_batch && self.wal.is_saturated();
        let Some(log) = is_candidate.then(|| self.logs.get_mut(&id)).flatten() else {
            return self.wal.push(id, change);
        };
        if let Some(retention) = log.retention.as_ref().filter(|it| !it.compact) {
            let majority = &mut self.sharing.majority;
            majority.vote(lifetime(retention), size, self.limits.shared_file);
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
        self.sharing.sizes.extend(frame.extent());
        for (id, batch, spot) in frame.spots() {
            if let Some(log) = self.logs.get_mut(&id) {
                mark!("storage: a large batch is written once");
                self.sharing.bytes_written_once += batch.len() as u64;
                log.tail.note_spot(batch, spot);
            }
        }
    }

    /// Removes the files that nothing needs, and returns a segment that is worth copying.
    pub(super) fn sweep_shared_files(&mut self) -> Option<FileId> {
        self.sharing.sizes.first_key_value()?;
        let needed = self.live_bytes(self.segments().chain(self.checkpoints.replaced_segments()));
        let Sharing { sizes, replayed_from, .. } = &mut self.sharing;
        let dead: Vec<_> = sizes.extract_if(..*replayed_from, |file, _| !needed.contains_key(file)).collect();
        self.remove_when_synced(dead.into_iter().map(|(file, _)| Garbage::File(file.name())));

        // A damaged log is not copied, so no copy can free a file that it points into.
        let damaged = self.logs.values().filter(|log| log.is_damaged());
        let held = self.live_bytes(damaged.flat_map(|log| log.segments()));
        let mut live = self.live_bytes(self.segments());
        live.retain(|file, _| !held.contains_key(file));
        let files = live.iter().map(|(file, &live)| (*file, live, self.sharing.sizes[file].max(1)));
        let waste: u64 = files.clone().map(|(_, live, size)| size.saturating_sub(live)).sum();
        if waste <= self.logs.values().map(|log| log.bytes()).sum::<u64>() / 4 + 2 * self.limits.shared_file {
            return None;
        }
        mark!("storage: shared files hold too much waste");
        let (emptiest, ..) = files.min_by_key(|&(_, live, size)| live * 1000 / size)?;
        let mut sound = self.logs.values().filter(|log| !log.is_damaged()).flat_map(|log| log.segments());
        let pins = |segment: &&Segment| segment.shared.is_some_and(|it| it.files().contains(&emptiest));
        sound.find(pins).filter(|it| self.copy_would_fit(it)).map(|segment| segment.file)
    }

    /// A copy that filled the disk would stop the writes, be given up, and begin again.
    pub(super) fn copy_would_fit(&self, segment: &Segment) -> bool {
        self.has_room_for(2 * segment.bytes() + self.limits.margin)
    }

    /// For each file behind the replay that these segments may point into, a guess at how much they do.
    fn live_bytes<'a>(&self, segments: impl Iterator<Item = &'a Segment>) -> BTreeMap<SharedFile, u64> {
        // A segment's bytes are taken to lie evenly over its files, so its share rises and falls just once.
        let mut steps = Vec::new();
        for shared in segments.filter_map(|segment| segment.shared) {
            let (first, last) = (shared.first.0, shared.last.0);
            let share = shared.bytes.div_ceil(u64::from(last - first) + 1) as i64;
            steps.extend([(first, share), (last + 1, -share)]);
        }
        steps.sort_unstable();
        let (mut steps, mut level) = (steps.into_iter().peekable(), 0);
        let files = self.sharing.sizes.range(..self.sharing.replayed_from).filter_map(|(&file, _)| {
            while let Some((_, step)) = steps.next_if(|&(at, _)| at <= file.0) {
                level += step;
            }
            (level > 0).then_some((file, level as u64))
        });
        files.collect()
    }
}
