//! Tells a coordinator that has lost decisions what a log has of one producer's transactions.
//!
//! A log remembers only each producer's last marker. The others are searched for backwards from that one, in windows that
//! grow, until a marker is met whose transaction the coordinator still knows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use shoal_base::{Batch, FoundMarker, LeaderEpoch, Moment, Now, Offset, OpenPart, PartitionId, Traces};
use shoal_records::marker_of;
use shoal_replication::{Read, Refusal, Replicas};

use super::markers::copied_until;

const FIRST_WINDOW: Offset = 1024;
/// Beyond it a search gives up, and says that it may lack markers.
const MOST_MARKERS: usize = 10_000;
const BYTES_A_STEP: usize = 256 << 10;
const MOST_AT_ONCE: usize = 4;
const BETWEEN_STEPS: Duration = Duration::from_millis(5);
/// A coordinator asks every second until it has its answer.
const KEPT_UNASKED: Duration = Duration::from_secs(10);

/// A partition, a producer's id, and the number after which its markers are wanted.
type Subject = (PartitionId, i64, u64);

#[derive(Default)]
pub(crate) struct Searches {
    searches: BTreeMap<Subject, Search>,
    due: Option<Moment>,
}

struct Search {
    leader_epoch: LeaderEpoch,
    last_marker: Offset,
    /// It goes no further back.
    floor: Offset,
    window: Range<Offset>,
    next: Offset,
    /// Of the producer's last batch in this window, unless a marker has followed it.
    open_epoch: Option<i16>,
    /// By number.
    markers: BTreeMap<u64, FoundMarker>,
    /// The offset of a marker before which none is wanted.
    reached: Option<Offset>,
    /// Set once it has ended.
    may_lack_markers: Option<bool>,
    asked_at: Moment,
}

impl Searches {
    /// `None` while the log is searched.
    pub fn traces_in(&mut self, now: Now, subject: Subject, replicas: &mut Replicas) -> Option<Traces> {
        let (id, producer, after) = subject;
        let leading = replicas.leading(id).ok()?;
        let (transactions, floor) =
            (leading.log.transactions(), copied_until(replicas.image(), id, leading.log));
        let last = transactions.last_markers().get(&producer);
        let is_forgotten = last.is_none() && transactions.may_have_forgotten(producer, u64::MAX);
        let last_number = (!is_forgotten).then(|| transactions.last_number(producer));
        let open = transactions.open().get(&producer).filter(|it| it.first >= floor);
        let open = Vec::from_iter(open.map(|it| OpenPart::Batches { epoch: it.epoch, last_number }));
        let Some(last) = last.filter(|it| it.number > after && it.offset >= floor) else {
            return Some(Traces { open, markers: Vec::new(), may_lack_markers: is_forgotten });
        };
        if last.offset >= leading.high_watermark {
            return None;
        }
        let is_current = |it: &Search| (it.leader_epoch, it.last_marker) == (leading.epoch, last.offset);
        if !self.searches.get(&subject).is_some_and(is_current) {
            self.searches.insert(subject, Search::new(now.at, leading.epoch, floor, last.offset));
            self.due = Some(now.at);
        }
        let is_idle = self.searches.len() <= MOST_AT_ONCE;
        let search = self.searches.get_mut(&subject)?;
        // Most searches end within their first window, which is in memory.
        for _ in 0..2 {
            if is_idle && search.may_lack_markers.is_none() {
                search.step(subject, replicas);
            }
        }
        search.asked_at = now.at;
        let may_lack_markers = search.may_lack_markers?;
        Some(Traces { open, markers: search.markers.values().copied().collect(), may_lack_markers })
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    pub fn poll(&mut self, now: Now, replicas: &mut Replicas) {
        if self.due.is_none_or(|due| now.at < due) {
            return;
        }
        self.searches.retain(|&(id, ..), it| {
            now.at - it.asked_at < KEPT_UNASKED
                && replicas.leading(id).is_ok_and(|led| led.epoch == it.leader_epoch)
        });
        let mut pause = KEPT_UNASKED;
        let unfinished = self.searches.iter_mut().filter(|(_, it)| it.may_lack_markers.is_none());
        for (&subject, search) in unfinished.take(MOST_AT_ONCE) {
            search.step(subject, replicas);
            pause = BETWEEN_STEPS;
        }
        self.due = (!self.searches.is_empty()).then_some(now.at + pause);
    }
}

impl Search {
    fn new(now: Moment, leader_epoch: LeaderEpoch, floor: Offset, last_marker: Offset) -> Self {
        let window = last_marker - FIRST_WINDOW..last_marker + 1;
        Self {
            leader_epoch,
            last_marker,
            floor,
            next: window.start,
            window,
            open_epoch: None,
            markers: BTreeMap::new(),
            reached: None,
            may_lack_markers: None,
            asked_at: now,
        }
    }

    fn step(&mut self, subject: Subject, replicas: &mut Replicas) {
        let id = subject.0;
        let Ok(log) = replicas.leading(id).map(|it| it.log) else { return };
        let (start, purged) = (log.kept_from().max(self.floor), log.purged());
        self.next = self.next.max(start);
        if self.next < self.window.end {
            match replicas.read(Read::by_broker(id, self.next, BYTES_A_STEP)) {
                Ok(Poll::Ready(span)) => {
                    let batches = Vec::from_iter(span.into_batches());
                    self.next = batches.last().map_or(self.window.end, |last| last.header().end_offset());
                    batches.iter().for_each(|batch| self.note(subject, batch));
                }
                Err(Refusal::DiskTrouble) => self.may_lack_markers = Some(true),
                Ok(Poll::Pending) | Err(_) => {}
            }
        } else if self.reached.is_some() || self.window.start <= start {
            let needed_from = self.reached.unwrap_or(self.floor);
            let is_skipped = replicas.image().skips(id).iter().any(|it| it.offsets.end > needed_from);
            self.may_lack_markers = Some(needed_from < start.max(purged) || is_skipped);
        } else {
            let Range { start: end, end: later } = self.window;
            self.window = end.saturating_sub((later - end).saturating_mul(8))..end;
            (self.next, self.open_epoch) = (self.window.start, None);
        }
        if self.markers.len() > MOST_MARKERS {
            self.may_lack_markers = Some(true);
        }
    }

    fn note(&mut self, (_, producer, after): Subject, batch: &Batch) {
        let header = batch.header();
        let ours = header.transactional_producer().filter(|it| it.id == producer);
        let Some(epoch) = ours.filter(|_| header.base_offset() < self.window.end).map(|it| it.epoch) else {
            return;
        };
        if !header.is_control() {
            return self.open_epoch = Some(epoch);
        }
        let has_raised_epoch = self.open_epoch.take().is_some_and(|open| open < epoch);
        // A leader's own abort repeats the number of the marker before it, and tells nothing of that transaction.
        let Some(marker) = marker_of(batch).filter(|it| it.coordinator_epoch >= 0) else { return };
        if marker.number <= after + 1 {
            self.reached = Some(header.base_offset());
        }
        if marker.number > after {
            self.markers.insert(marker.number, FoundMarker { marker, has_raised_epoch });
        }
    }
}
