//! How a leader comes by a group's progress: it opens a tenure, and checks what it is given against its log.

use std::ops::Range;
use std::task::Poll;

use shoal_base::{Batch, LeaderEpoch, Now, Offset, PartitionId, mark};
use shoal_metadata::{GroupConfig, OffsetReset};
use shoal_partitions::{Arrival, FetchPosition, Pick, Read, ReplicaHandle};
use shoal_records::Records;

use super::isolation;
use crate::Progress;

pub enum Opening {
    /// With the start that it offers.
    Asking(Option<Offset>),
    FindingStart {
        is_added: bool,
        /// A start is for good, so it waits for a read index. The group's configs may have been set a moment ago.
        /// With the date at that time, since a search for another time would not find what the disk has loaded for the last.
        began: Option<(Arrival, i64)>,
    },
    Checking {
        tenure: u64,
        check: Check,
    },
}

/// `None` until the partition is readable again.
pub fn find_start(
    now: Now,
    replicas: &mut ReplicaHandle,
    id: PartitionId,
    config: &GroupConfig,
    is_added: bool,
    unix_ms: i64,
) -> Option<Offset> {
    let offsets = replicas.offsets_for(now, FetchPosition { id, offset: 0, epoch: -1, may_follow: false })?;
    let latest = replicas.leading(id).ok()?.is_settled.then(|| offsets.end_for(isolation(config)));
    match if is_added { OffsetReset::Earliest } else { config.reset } {
        OffsetReset::Earliest => Some(0),
        OffsetReset::Latest => latest,
        OffsetReset::Age(age) => {
            let time = unix_ms.saturating_sub(age.as_millis().try_into().unwrap_or(i64::MAX)).max(0);
            let latest = latest?;
            let found =
                first_batch(replicas, Read { pick: Pick::AsLateAs(time), ..Read::by_broker(id, 0, 0) })?;
            Some(found.map_or(latest, |batch| first_as_late(&batch, time).min(latest)))
        }
    }
}

fn first_as_late(batch: &Batch, time: i64) -> Offset {
    let search = || {
        let mut records = Records::of_stored(batch).ok()?;
        loop {
            let record = records.next_record().ok()??;
            if record.timestamp >= time {
                return Some(record.offset);
            }
        }
    };
    search().unwrap_or(batch.header().base_offset())
}

/// The outer `None` lasts until the partition is readable again.
fn first_batch(replicas: &mut ReplicaHandle, read: Read) -> Option<Option<Batch>> {
    let Poll::Ready(span) = replicas.read(read).ok()? else { return None };
    Some(span.into_batches().next())
}

/// A log that has lost its end gives those offsets to new records, which must not pass for settled. Their epochs tell them.
pub struct Check {
    pub progress: Progress,
    /// Once it is known that there are such records, the offsets among which they begin.
    bisected: Option<Range<Offset>>,
}

impl Check {
    pub fn of(progress: Progress) -> Self {
        Self { progress, bisected: None }
    }

    /// `None` until the partition is readable again.
    pub fn resume(&mut self, replicas: &mut ReplicaHandle, id: PartitionId, own: LeaderEpoch) -> Option<()> {
        let (progress, leading) = (&mut self.progress, replicas.leading(id).ok()?);
        if progress.epoch > Some(own) {
            return Some(());
        }
        mark!("shares: progress lies beyond the end of its log", if leading.log_end < progress.end);
        progress.cut_back(leading.log_end);
        let Some(epoch) = progress.epoch.filter(|&it| it < own && leading.local_start < progress.end) else {
            return Some(());
        };
        if leading.high_watermark < progress.end {
            return None;
        }
        let end = progress.end;
        let mut is_later = |offset| {
            let batch = first_batch(replicas, Read::by_broker(id, offset, 1))?;
            Some(
                batch.is_some_and(|it| it.header().base_offset() < end && epoch < it.header().leader_epoch()),
            )
        };
        if self.bisected.is_none() && !is_later(end - 1)? {
            return Some(());
        }
        let offsets = self.bisected.get_or_insert(0..end - 1);
        while offsets.start < offsets.end {
            let middle = offsets.start.midpoint(offsets.end);
            match is_later(middle)? {
                true => offsets.end = middle,
                false => offsets.start = middle + 1,
            }
        }
        progress.cut_back(offsets.end);
        Some(())
    }
}
