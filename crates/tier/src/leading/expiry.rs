//! The topic's own retention, across the seam. Objects go whole, and local records as they would in any topic.
//!
//! A leader remembers only the oldest object. Once that has expired and the start has passed it, the listing that finds what
//! to delete also shows the next. As everywhere, nothing goes by a setting that is no longer in force.
//!
//! A name says how many bytes came before its object, but as its own leader counted, who may have been deposed. So nothing
//! goes by that. Before a leader lets its first object expire by size, it adds up the later ones, and then it counts along.

use std::time::Duration;

use shoal_base::{ClusterTime, LeaderEpoch, Offset, Retention, mark};
use shoal_metadata::Tier;
use shoal_storage::{Log, Vintage};

use super::Led;
use crate::listing::{Listed, Listing};
use crate::upkeep::SECOND_PASS_S;

/// What a change of leader may add to the life of an idle partition's objects: this part of it, within these bounds.
const UNRECORDED_SHARE: u32 = 32;
const UNRECORDED: (Duration, Duration) = (Duration::from_secs(2), Duration::from_hours(6));
/// The put of an erasure that failed may land late.
const ERASURE_SETTLES: Duration = Duration::from_secs(30);

type Count = (Offset, u64);

#[derive(Default)]
pub struct Expiry {
    /// The offsets on record when the last sweep began. No object before them is left that may be deleted.
    swept: (Offset, Offset),
    /// Sweeps begin behind this key. The objects up to it stay, since the cluster does not own them.
    pub kept_until: String,
    /// When a sweep last followed the start. An upload that was given up, or a deposed leader's, may land after it.
    passed: Option<(Offset, Option<ClusterTime>)>,
    oldest: Option<Listed>,
    /// Since when the start is known to lie within an object, and whether that is now to be erased.
    pub cut: Option<(ClusterTime, bool)>,
    /// The erasure whose object a sweep last found, and when, until it has been looked at again.
    erased: Option<((LeaderEpoch, u64), Option<ClusterTime>)>,
    /// The tier's end, and when this leader first saw it there. Every object is older.
    newest: Option<(Offset, ClusterTime)>,
    /// An offset, and the most of the tier's bytes that can lie before it.
    counted: Option<Count>,
    /// Likewise, where the records end that a forced promotion has renewed. They have no weight.
    renewed: Option<Count>,
    /// A new start, and the uptime at which it was found.
    found: Option<(Offset, i64)>,
}

impl Expiry {
    pub fn call_off(&mut self) {
        self.found = None;
    }

    pub fn forget_counts(&mut self) {
        (self.counted, self.renewed) = (None, None);
    }

    pub fn sweep_again(&mut self) {
        (self.swept.0, self.kept_until) = (0, String::new());
    }

    /// Returns how long it is until the last sweep is repeated.
    pub fn review_sweep(&mut self, time: ClusterTime) -> Option<Duration> {
        let (_, at) = self.passed.as_mut()?;
        let time_left = Duration::from_secs(SECOND_PASS_S.get()).saturating_sub(time.since((*at)?));
        if at.take_if(|_| time_left.is_zero()).is_some() {
            self.sweep_again();
        }
        Some(time_left)
    }

    /// Returns how long it is until the cut object is erased, or looked at again.
    pub fn review_erasure(&mut self, time: ClusterTime, delay: Duration) -> Option<Duration> {
        let Some((since, is_due)) = &mut self.cut else {
            let (_, at) = self.erased.as_mut()?;
            let time_left = ERASURE_SETTLES.saturating_sub(time.since((*at)?));
            if at.take_if(|_| time_left.is_zero()).is_some() {
                self.sweep_again();
            }
            return Some(time_left);
        };
        let time_left = delay.saturating_sub(time.since(*since));
        *is_due = time_left.is_zero();
        (!*is_due).then_some(time_left)
    }

    pub fn needs_erasure(&self) -> bool {
        matches!(self.cut, Some((_, true)))
    }

    pub fn is_found(&self) -> bool {
        self.found.is_some()
    }

    fn find(&mut self, start: Offset, time: ClusterTime) {
        self.found.get_or_insert((start, time.uptime_ms));
    }
}

/// The count at the end of an object that begins or ends where this one stands.
fn count_past(count: Option<Count>, holder: &Listed) -> Option<Count> {
    match count? {
        (offset, _) if offset == holder.until => count,
        (offset, bytes) if offset == holder.name.base => {
            Some((holder.until, bytes.saturating_add(holder.name.bytes)))
        }
        _ => None,
    }
}

impl Led {
    fn limits(&self) -> Option<Retention> {
        Some(self.retention).filter(|it| it.delete && (it.max_age.is_some() || it.max_bytes.is_some()))
    }

    pub(super) fn needs_sweep(&self) -> bool {
        let (start, end) = self.expiry.swept;
        let lacks_oldest = self.expiry.oldest.is_none() && end.max(self.recorded.start) < self.recorded.end;
        start < self.recorded.start || lacks_oldest && self.limits().is_some()
    }

    /// By the tier's clock.
    pub(super) fn time_of(&self, arrived: ClusterTime, local: ClusterTime) -> ClusterTime {
        ClusterTime {
            uptime_ms: self.time(local).uptime_ms - local.since(arrived).as_millis() as i64,
            ..arrived
        }
    }

    /// Where the renewed records end, while any are kept, and their count if there is one.
    fn renewed(&self, log: &Log) -> Option<(Offset, Option<u64>)> {
        let end = Some(log.first_batch_after(self.retention.renewed_epoch?))
            .filter(|&it| self.wanted.start < it)?;
        Some((end, self.expiry.renewed.filter(|it| it.0 == end).map(|it| it.1)))
    }

    pub(super) fn handle_count(&mut self, log: &Log, count: Count) {
        self.expiry.counted = Some(count);
        if self.renewed(log).is_some_and(|it| it.0 == count.0) {
            self.expiry.renewed = Some(count);
        }
    }

    /// Whether the limit is reached without so many of the tier's bytes, and without any renewed records.
    fn can_spare(&self, log: &Log, bytes: u64) -> bool {
        let later = || {
            let (end, renewed) = self.renewed(log).unwrap_or((0, Some(0)));
            renewed.map_or(0, |it| self.wanted.bytes.saturating_sub(bytes.max(it)))
                + log.least_committed_bytes_after(self.wanted.end.max(end))
        };
        self.limits().and_then(|it| it.max_bytes).is_some_and(|most| later() >= most)
    }

    /// The end of the renewed records, or of the oldest object if only its own name says that it is too much.
    pub(super) fn offset_to_count_from(&self, log: &Log) -> Option<Offset> {
        let oldest =
            self.expiry.oldest.filter(|it| self.wanted.start < it.until && !self.expiry.is_found())?;
        self.limits()?.max_bytes?;
        if let Some((end, None)) = self.renewed(log).filter(|it| it.0 < self.wanted.end) {
            return Some(end);
        }
        let is_unsure = count_past(self.expiry.counted, &oldest).is_none();
        (is_unsure && self.can_spare(log, oldest.name.totals().0)).then_some(oldest.until)
    }

    /// `None` if only a change of the limits, a count or more records can make it expire.
    fn time_left(
        &self,
        log: &Log,
        time: ClusterTime,
        holder: &Listed,
        count: Option<Count>,
    ) -> Option<Duration> {
        let retention = self.limits()?;
        match count {
            Some((_, bytes)) if self.can_spare(log, bytes) => Some(Duration::ZERO),
            _ => {
                retention.max_age.map(|age| holder.name.vintage.time_until(age, &retention, self.time(time)))
            }
        }
    }

    pub(super) fn handle_sweep(&mut self, log: &Log, time: ClusterTime, recorded: Tier, listing: &Listing) {
        (self.expiry.swept, self.expiry.oldest) = ((recorded.start, recorded.end), None);
        if self.expiry.passed.map_or(0, |it| it.0) < recorded.start {
            self.expiry.passed = Some((recorded.start, Some(time)));
        }
        let cut = listing.cut_by(recorded.start).next().filter(|_| listing.is_erasable);
        self.expiry.cut = cut.map(|_| self.expiry.cut.unwrap_or((time, false)));
        let erased = listing.holder_of(recorded.start).and_then(|it| it.name.rewrite);
        if erased != self.expiry.erased.map(|it| it.0) {
            self.expiry.erased = erased.map(|it| (it, Some(time)));
        }
        let (mut offset, mut expired, mut count) =
            (self.wanted.start, self.wanted.start, self.expiry.counted);
        while offset < recorded.end.min(listing.reach()) {
            // A missing object goes with the next one that expires.
            let Some(holder) = listing.holder_of(offset) else {
                offset = listing.next_held(offset);
                continue;
            };
            let holder = Listed { until: holder.until.min(self.wanted.end), ..holder };
            self.expiry.oldest.get_or_insert(holder);
            count = count_past(count, &holder);
            // One that exceeds the name's has met a missing object. That may be put back, so the next sweep counts again.
            self.expiry.counted = count.filter(|it| it.1 <= holder.name.totals().0).or(self.expiry.counted);
            if self.time_left(log, time, &holder, count) != Some(Duration::ZERO) {
                break;
            }
            (offset, expired) = (holder.until, holder.until);
        }
        if self.wanted.start < expired {
            self.expiry.find(expired, time);
        }
    }

    /// Returns how long it is until age takes more.
    pub(super) fn review_expiry(&mut self, log: &Log, time: ClusterTime) -> Option<Duration> {
        let mut retention = self.limits()?;
        let oldest = self.expiry.oldest.filter(|it| self.wanted.start < it.until);
        let oldest_left =
            oldest.and_then(|it| self.time_left(log, time, &it, count_past(self.expiry.counted, &it)));
        let mut start = oldest.filter(|_| oldest_left == Some(Duration::ZERO)).map_or(0, |it| it.until);
        // A sweep finds only half a page at a time, and a partition that has gone idle may have many.
        let (end, timestamp) = (self.wanted.end, self.wanted.max_timestamp);
        self.expiry.newest.take_if(|it| it.0 != end);
        let newest = Vintage {
            timestamp,
            has_undated: true,
            arrived: self.expiry.newest.get_or_insert((end, time)).1,
        };
        let newest_left = retention
            .max_age
            .filter(|_| !self.wanted.is_empty())
            .map(|age| newest.time_until(age, &retention, time));
        if newest_left == Some(Duration::ZERO) {
            start = end;
        }
        // The local records need no store to expire, but those that only the store has must be old enough too.
        let mut remote_left = None;
        if let Some(age) =
            retention.max_age.filter(|_| self.wanted.start < log.start() && log.start() < log.end())
        {
            let (timestamp, arrived) = (self.wanted.max_timestamp, log.arrival_at(log.start()));
            let left = Vintage { timestamp, has_undated: true, arrived }.time_until(age, &retention, time);
            remote_left = Some(left).filter(|it| !it.is_zero());
            retention.max_age.take_if(|_| remote_left.is_some());
        }
        let (local, local_left) = log.expired_before(&retention, time);
        let furthest = log.committed().min(log.spared_from());
        if log.start() < local.min(furthest) {
            start = start.max(local.min(furthest));
        }
        if self.wanted.start < start {
            self.expiry.find(start, time);
        }
        let uncommitted = (furthest < local).then_some(Duration::ZERO);
        [oldest_left, newest_left, remote_left, local_left, uncommitted].into_iter().flatten().min()
    }

    /// Returns whether the start has moved.
    pub(super) fn carry_out_expiry(&mut self, log: &Log, confirmed: ClusterTime) -> bool {
        let Some((start, _)) = self.expiry.found.take_if(|(_, at)| *at < confirmed.uptime_ms) else {
            return false;
        };
        mark!("tier: records expire before they are uploaded", if self.wanted.end < start);
        let last = log.epoch_entry_at(start - 1).map(|it| (it.epoch, it.writer));
        self.wanted = self.wanted.merged(Tier { start, end: start, last, ..Tier::default() });
        true
    }

    /// Objects age only by the running time that is on record, or that the present leader has seen.
    pub(super) fn time_until_clock_is_due(&self, time: ClusterTime) -> Option<Duration> {
        let life = self.limits().and_then(|it| it.max_age).unwrap_or(Duration::MAX);
        let unrecorded =
            Duration::from_millis((self.time(time).uptime_ms - self.wanted.clock_ms).max(0) as u64);
        (!self.wanted.is_empty())
            .then(|| (life / UNRECORDED_SHARE).clamp(UNRECORDED.0, UNRECORDED.1).saturating_sub(unrecorded))
    }
}
