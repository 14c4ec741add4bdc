//! What a look-up asks of one partition, and how its log answers.

use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use shoal_base::{LeaderEpoch, Moment, Now, Offset, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::Mirror;
use shoal_replication::{Arrival, Claim, Isolation, Leading, Offsets, Pick, Read, Reader, Replicas};

use super::search::Search;
use crate::code_of;
use crate::reads::{leading_in, pass_barrier};

/// If the disks are well. That happens whenever something expires, and is no reason for an error.
const START_SETTLES_WITHIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub enum Wanted {
    Start(Start),
    /// A time, [`Self::LATEST`] or [`Self::MAX_TIMESTAMP`].
    Time(i64, Isolation),
    EndOfEpoch(i32),
    /// Any replica may tell of them that lacks nothing which was acknowledged.
    Producers,
}

/// Which part of a partition.
#[derive(Clone, Copy)]
pub enum Start {
    OfAll,
    OnDisk,
    /// The last offset that the object store has.
    LastTiered,
    /// The first that it has yet to get.
    ToUpload,
}

impl Wanted {
    pub const LATEST: i64 = -1;
    pub const MAX_TIMESTAMP: i64 = -3;
}

pub struct Question {
    /// An error is handed back as the answer.
    pub(super) id: Result<PartitionId, ErrorCode>,
    epoch: i32,
    pub(super) wanted: Wanted,
    search: Option<Search>,
    /// The offsets among which the promotion is still being looked for.
    bisected: Option<Range<Offset>>,
}

#[derive(Clone, Copy)]
pub struct Found {
    pub offset: Offset,
    pub time: i64,
    pub epoch: i32,
}

pub(super) const NOTHING: Found = Found { offset: -1, time: -1, epoch: -1 };

impl Question {
    pub fn new(id: Result<PartitionId, ErrorCode>, epoch: i32, wanted: Wanted) -> Self {
        Self { id, epoch, wanted, search: None, bisected: None }
    }

    pub(super) fn first_read(&self, reader: Reader) -> Option<Read> {
        let Wanted::Time(time @ 0.., isolation) = self.wanted else { return None };
        Some(Read { reader, id: self.id.ok()?, from: 0, isolation, pick: Pick::AsLateAs(time) })
    }

    pub(super) fn awaits_barrier(
        &self,
        now: Now,
        replicas: &mut Replicas,
        arrival: Arrival,
    ) -> Result<Option<Moment>, ErrorCode> {
        if matches!(self.wanted, Wanted::Producers) && replicas.is_fit_follower(now, self.id?) {
            return pass_barrier(now, replicas, self.id?, arrival, Claim::Absence);
        }
        let leading = leading_in(replicas, self.id?, self.epoch)?;
        match self.wanted {
            Wanted::EndOfEpoch(asked) if knows_end_of(&leading, asked) => Ok(None),
            // Until then the last leader may have acknowledged more than our high watermark shows.
            Wanted::Time(..) if !leading.is_settled() => Err(ErrorCode::OffsetNotAvailable),
            Wanted::Start(_) => pass_barrier(now, replicas, self.id?, arrival, Claim::Presence),
            _ => pass_barrier(now, replicas, self.id?, arrival, Claim::Absence),
        }
    }

    /// `None` until the start is settled. It then sets the alarm.
    pub(super) fn start(
        &self,
        which: Start,
        now: Now,
        replicas: &Replicas,
        arrived: Moment,
        alarm: &mut Moment,
    ) -> Result<Option<Found>, ErrorCode> {
        let id = self.id?;
        let Leading { epoch, log, .. } = leading_in(replicas, id, self.epoch)?;
        let Offsets { start, local_start, .. } = Offsets::of(log);
        let image = replicas.image();
        let tiered_end = image.tiers.get(id).map(|tier| tier.end).filter(|&end| end > start);
        let is_tiered = image.is_tiered(id.topic);
        let offset = match which {
            Start::OfAll => Some(start),
            Start::OnDisk => Some(local_start),
            Start::LastTiered => tiered_end.map(|end| end - 1),
            Start::ToUpload => is_tiered.then(|| tiered_end.unwrap_or(start)),
        };
        if replicas.settled_start(now, id).is_some() {
            let found = |offset| Found { offset, time: -1, epoch: log.epoch_at(offset).unwrap_or(epoch).0 };
            return Ok(Some(offset.map_or(NOTHING, found)));
        }
        let limits = [replicas.predecessors_serve_until(id), arrived + START_SETTLES_WITHIN];
        *alarm =
            limits.into_iter().filter(|&until| now.at < until).min().ok_or(ErrorCode::OffsetNotAvailable)?;
        Ok(None)
    }

    /// To hear that its epoch never was, or ended before what it has read, makes a consumer skip or repeat records.
    pub(super) fn end_of_epoch(
        &mut self,
        asked: i32,
        reader: Reader,
        replicas: &mut Replicas,
    ) -> Result<Option<Found>, ErrorCode> {
        let Leading { epoch, epoch_start, high_watermark, log, .. } =
            leading_in(replicas, self.id?, self.epoch)?;
        let (id, image) = (self.id?, replicas.image());
        let topic = image.topic(id.topic);
        let mirror = topic.and_then(|topic| topic.mirror.as_deref());
        let (epoch, offset) = match (asked, mirror) {
            // The source's records have the same offsets here, up to the promotion.
            (0.., Some(Mirror { is_promoted: false, .. })) if asked != epoch.0 => (asked, Offset::MAX),
            (0.., Some(&Mirror { first_epoch, .. })) if asked < first_epoch.0.min(epoch.0) => {
                let last = LeaderEpoch(first_epoch.0 - 1);
                // A log that begins behind the object store's records may know nothing of their epochs.
                let forgotten = topic.filter(|_| log.end_of_epoch(last).is_none());
                let noted = forgotten
                    .and_then(|it| image.copies.state(it.uuid)?.ends.get(id.index as usize).copied());
                let (start, most) = (log.kept_from(), log.first_batch_after(last));
                if forgotten.is_some() && noted.is_none() && start < most && most <= log.start() {
                    let offsets = self.bisected.get_or_insert(start..most);
                    let end = end_of_epoch_in_store(replicas, reader, id, last, offsets)?;
                    return Ok(end.map(|it| Found { offset: it.max(start), time: -1, epoch: asked }));
                }
                (asked, most.min(noted.unwrap_or(Offset::MAX)).max(start))
            }
            // A successor may lack what is not committed, and no consumer has read that.
            _ if asked == epoch.0 => (asked, high_watermark.max(epoch_start)),
            _ if !(0..epoch.0).contains(&asked) => return Ok(Some(NOTHING)),
            _ => {
                let end = log.first_batch_after(LeaderEpoch(asked));
                match log.end_of_epoch(LeaderEpoch(asked)) {
                    Some((found, _)) => (found.0, end),
                    None => (asked, end.max(log.kept_from())),
                }
            }
        };
        Ok(Some(Found { offset, time: -1, epoch }))
    }

    /// `None` until the partition is readable again, or searching may go on.
    pub(super) fn at_time(
        &mut self,
        asked: i64,
        isolation: Isolation,
        reader: Reader,
        replicas: &mut Replicas,
        searched_bytes: &mut usize,
    ) -> Result<Option<Found>, ErrorCode> {
        let id = self.id?;
        let leading = leading_in(replicas, id, self.epoch)?;
        let (start, end, committed) =
            (leading.log.kept_from(), leading.log.end(), Offsets::of(leading.log).end_for(isolation));
        let high_watermark = leading.high_watermark;
        let uploaded = replicas.image().tiers.get(id).filter(|_| start < leading.log.start());
        let time = match asked {
            Wanted::LATEST => return Ok(Some(Found { offset: committed, time: -1, epoch: leading.epoch.0 })),
            Wanted::MAX_TIMESTAMP => {
                leading.log.max_timestamp().max(uploaded.map(|it| it.max_timestamp)).unwrap_or(0)
            }
            time @ 0.. => time,
            _ => return Err(ErrorCode::UnsupportedVersion),
        };
        let search = self.search.get_or_insert(Search {
            reader,
            isolation,
            time,
            scan_from: None,
            log_end: end,
            greatest: None,
        });
        loop {
            let found = search.resume(replicas, id, start..committed, searched_bytes)?;
            if asked != Wanted::MAX_TIMESTAMP || found.is_none_or(|found| found.offset >= 0) {
                return Ok(found);
            }
            // The record with the greatest time may still be being replicated.
            if high_watermark < search.log_end {
                return Ok(None);
            }
            if search.time == i64::MIN {
                return Ok(Some(NOTHING));
            }
            // It is deleted, compacted away or not yet stable. The greatest that is left is no earlier than another segment's or object's.
            let Poll::Ready(earlier) = replicas.max_timestamp_before(id, search.time).map_err(code_of)?
            else {
                return Ok(None);
            };
            (search.time, search.scan_from) = (earlier.unwrap_or(i64::MIN), Some(start));
            search.greatest = Some(NOTHING);
        }
    }
}

/// Whether no successor can have more of that epoch than we do. Until a record of a later one is committed, a replica may
/// hold more of it, be elected, and serve that. Of our own epoch, a successor may commit more, and a machine that was
/// put back with its memory may have forgotten some.
fn knows_end_of(leading: &Leading<'_>, epoch: i32) -> bool {
    epoch < 0 || leading.log.first_batch_after(LeaderEpoch(epoch)) < leading.high_watermark
}

/// By the batches themselves. The end lies within these offsets or just behind them, and each read halves them.
fn end_of_epoch_in_store(
    replicas: &mut Replicas,
    reader: Reader,
    id: PartitionId,
    epoch: LeaderEpoch,
    offsets: &mut Range<Offset>,
) -> Result<Option<Offset>, ErrorCode> {
    while offsets.start < offsets.end {
        let middle = offsets.start.midpoint(offsets.end);
        let read = Read { reader, ..Read::by_broker(id, middle, 1) };
        let Poll::Ready(span) = replicas.read(read).map_err(code_of)? else { return Ok(None) };
        let header =
            span.pieces.iter().flat_map(|it| it.headers()).next().ok_or(ErrorCode::KafkaStorageError)?;
        match header.leader_epoch() <= epoch {
            true => offsets.start = header.end_offset().max(middle + 1),
            false => offsets.end = header.base_offset().min(middle),
        }
    }
    Ok(Some(offsets.end))
}
