//! How a leader comes by a group's progress: it opens a tenure, and checks what it is given against its log.

use std::task::Poll;

use shoal_base::{Now, Offset, PartitionId, mark};
use shoal_metadata::{GroupConfig, OffsetReset};
use shoal_partitions::{Arrival, Pick, Read, ReplicaHandle};
use shoal_records::Records;

use super::inflation::Inflater;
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
        progress: Progress,
    },
}

/// `None` until the partition is readable again.
pub fn find_start(
    now: Now,
    replicas: &mut ReplicaHandle,
    id: PartitionId,
    config: &GroupConfig,
    is_added: bool,
    (arrival, unix_ms): (Arrival, i64),
    inflater: &mut Inflater,
) -> Option<Offset> {
    let age = match if is_added { OffsetReset::Earliest } else { config.reset } {
        OffsetReset::Earliest => return Some(0),
        OffsetReset::Latest => None,
        OffsetReset::Age(age) => Some(age),
    };
    let latest = ready(replicas.current_offsets(now, id, arrival))??.end_for(isolation(config));
    let Some(age) = age else { return Some(latest) };
    let time = unix_ms.saturating_sub(age.as_millis().try_into().unwrap_or(i64::MAX)).max(0);
    let span = ready(replicas.read(Read { pick: Pick::AsLateAs(time), ..Read::by_broker(id, 0, 0) }).ok()?)?;
    let Some(batch) = span.into_batches().next() else { return Some(latest) };
    let found = ready(inflater.read(&batch, |records| first_as_late(records, time)))?;
    Some(found.flatten().unwrap_or(batch.header().base_offset()).min(latest))
}

fn first_as_late(records: &mut Records, time: i64) -> Option<Offset> {
    loop {
        let record = records.next_record().ok()??;
        if record.timestamp >= time {
            return Some(record.offset);
        }
    }
}

fn ready<T>(poll: Poll<T>) -> Option<T> {
    if let Poll::Ready(it) = poll { Some(it) } else { None }
}

/// A log that has lost its end gives those offsets to new records, which must not pass for settled. Its table of epochs
/// tells where they begin, even if they have since been compacted away or have left the disk. `None` unless we lead.
pub fn fit_to_log(progress: &mut Progress, replicas: &ReplicaHandle, id: PartitionId) -> Option<()> {
    let leading = replicas.leading(id).ok()?;
    if progress.epoch <= Some(leading.epoch) {
        mark!("shares: progress lies beyond the end of its log", if leading.log_end < progress.end);
        let end_of_epoch = progress.epoch.and_then(|it| replicas.end_of_earlier_epoch(id, it));
        progress.cut_back(end_of_epoch.unwrap_or(leading.log_end));
    }
    Some(())
}
