//! Where one consumer stands in one partition, and what it is to be told about it.

use std::mem;

use shoal_base::{Batch, Moment, Now, Offset, PartitionId};
use shoal_metadata::{Image, Operation};
use shoal_replication::{Arrival, Lease, Refusal, Replicas, Waiter};
use shoal_wire::ErrorCode;
use shoal_wire::messages::fetch_request::FetchPartition;

use super::{Place, Watch};
use crate::data::leadership::leading_in;
use crate::failure::code_of;
use crate::security::Rights;
use crate::topics::{self, TopicKey};

pub(super) struct Cursor {
    place: Place,
    pub topic: TopicKey,
    pub index: i32,
    /// Known exactly while the cursor watches the partition.
    pub id: Option<PartitionId>,
    offset: Offset,
    epoch: i32,
    max_bytes: usize,
    doubt: Doubt,
    /// As of the last response.
    pub told: Bounds,
    /// Whether it is in its session's list of marked cursors.
    pub marked: bool,
    /// Its position among the parts of the waiting fetch.
    pub part: Option<usize>,
}

/// An offset past the end of our log is wrong, unless it came from a newer leader that we have not heard
/// of. OFFSET_OUT_OF_RANGE makes a consumer skip or repeat records, so it waits for the in-sync set to
/// confirm that we lead.
enum Doubt {
    None,
    Asked(Waiter),
    Answered(Result<(), Refusal>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Bounds {
    pub start: Offset,
    pub high_watermark: Offset,
}

impl Bounds {
    const UNKNOWN: Self = Self { start: -1, high_watermark: -1 };
}

/// One partition's part of a response. It grows while the fetch waits, so nothing is read twice.
pub(super) struct Part {
    pub cursor: usize,
    pub error: Option<ErrorCode>,
    pub bounds: Bounds,
    /// Only the last can be one that compaction has emptied. It then brings the consumer to the end of a gap.
    pub batches: Vec<Batch>,
    /// Of the batches that have records.
    pub bytes: usize,
    /// Of those that have none, sent or not.
    passed_bytes: usize,
    pub expecting: Option<Expecting>,
}

/// What is under way for a part.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Expecting {
    ColdRead,
    Confirmation,
}

impl Part {
    pub fn new(cursor: usize) -> Self {
        Self {
            cursor,
            error: None,
            bounds: Bounds::UNKNOWN,
            batches: Vec::new(),
            bytes: 0,
            passed_bytes: 0,
            expecting: None,
        }
    }

    /// Whether it has no records, only because they are still on their way from the disk.
    pub fn is_loading(&self) -> bool {
        self.expecting == Some(Expecting::ColdRead) && !self.has_records()
    }

    pub fn has_records(&self) -> bool {
        self.bytes > 0
    }

    /// Some clients stumble over a batch without records, so none is sent that a later one makes needless.
    fn extend(&mut self, mut batches: Vec<Batch>) {
        self.passed_bytes += batches.iter().filter(|it| is_emptied(it)).map(|it| it.len()).sum::<usize>();
        self.batches.pop_if(|last| is_emptied(last));
        let last = batches.pop();
        batches.retain(|batch| !is_emptied(batch));
        batches.extend(last);
        match self.batches.is_empty() {
            true => self.batches = batches,
            false => self.batches.extend(batches),
        }
    }

    fn fail(&mut self, error: ErrorCode, quota: &mut Quota) {
        quota.bytes -= self.bytes;
        *self = Self { error: Some(error), ..Self::new(self.cursor) };
    }
}

fn is_emptied(batch: &Batch) -> bool {
    batch.header().record_count() == 0
}

/// The size of a whole response.
pub(super) struct Quota {
    pub min_bytes: usize,
    pub max_bytes: usize,
    pub bytes: usize,
    /// The client is over its `consumer_byte_rate`, and gets no records at all.
    pub is_throttled: bool,
    /// When the fetch arrived, which is what a leader's lease must cover.
    pub arrival: Arrival,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    /// No reason to answer early. A notice will mark the cursor when there is more.
    Waiting,
    /// It has records for which there is no room.
    Crowded,
    Failed,
}

impl Cursor {
    pub fn new(place: Place, topic: TopicKey, index: i32) -> Self {
        let (doubt, told) = (Doubt::None, Bounds::UNKNOWN);
        Self {
            place,
            topic,
            index,
            id: None,
            offset: 0,
            epoch: -1,
            max_bytes: 0,
            doubt,
            told,
            marked: false,
            part: None,
        }
    }

    pub fn seek(&mut self, asked: &FetchPartition) {
        if mem::replace(&mut self.offset, asked.fetch_offset) != asked.fetch_offset {
            self.doubt = Doubt::None;
        }
        self.epoch = asked.current_leader_epoch;
        self.max_bytes = asked.partition_max_bytes.max(0) as usize;
    }

    /// Whether the part brings nothing for now, although there is something at the consumer's offset, or may be.
    pub fn is_put_off(&self, part: &Part) -> bool {
        part.batches.is_empty() && (self.offset < part.bounds.high_watermark || part.expecting.is_some())
    }

    pub fn unwatch(&mut self, watch: &mut Watch) {
        if let Some(id) = self.id.take() {
            watch.partitions.remove(&(id, self.place));
        }
    }

    /// Whether this was the confirmation that it waited for.
    pub fn confirm(&mut self, waiter: Waiter, outcome: Result<(), Refusal>) -> bool {
        let awaited = matches!(self.doubt, Doubt::Asked(asked) if asked == waiter);
        if awaited {
            self.doubt = Doubt::Answered(outcome);
        }
        awaited
    }

    /// If it has records to read and its leader's lease is being renewed, how long that may take.
    pub fn awaits_lease(
        &mut self,
        now: Now,
        replicas: &mut Replicas,
        watch: &mut Watch,
        arrival: Arrival,
    ) -> Option<Moment> {
        let id = self.id.or_else(|| self.locate(replicas, watch).ok())?;
        replicas.leading(id).ok().filter(|leading| self.offset < leading.high_watermark)?;
        match replicas.lease(now, id, arrival) {
            Lease::Renewing { until } => Some(until),
            Lease::Held | Lease::Lost => None,
        }
    }

    pub fn gather(
        &mut self,
        now: Now,
        replicas: &mut Replicas,
        rights: &Rights,
        watch: &mut Watch,
        part: &mut Part,
        quota: &mut Quota,
    ) -> Progress {
        (part.error, part.expecting) = (None, None);
        // Asked each time, since a session outlives any change to the ACLs.
        let allowed = rights.on_topic_key(replicas.image(), Operation::Read, &self.topic);
        allowed.and_then(|()| self.try_gather(now, replicas, watch, part, quota)).unwrap_or_else(|error| {
            part.fail(error, quota);
            match error {
                // The client has heard of an election before us, and was probably sent here by a hint.
                ErrorCode::UnknownLeaderEpoch => Progress::Waiting,
                _ => Progress::Failed,
            }
        })
    }

    /// For what was gathered earlier, since the right may have been taken back while the fetch waited.
    pub fn withhold_unless_allowed(
        &self,
        image: &Image,
        rights: &Rights,
        part: &mut Part,
        quota: &mut Quota,
    ) {
        if let Err(error) = rights.on_topic_key(image, Operation::Read, &self.topic) {
            part.fail(error, quota);
        }
    }

    fn try_gather(
        &mut self,
        now: Now,
        replicas: &mut Replicas,
        watch: &mut Watch,
        part: &mut Part,
        quota: &mut Quota,
    ) -> Result<Progress, ErrorCode> {
        let id = self.locate(replicas, watch)?;
        let leading = leading_in(replicas, id, self.epoch)?;
        let (start, high_watermark, end) = (leading.log.start(), leading.high_watermark, leading.log.end());
        let must_compact_first = leading.log.must_compact_first(self.offset);
        let settled_start = replicas.settled_start(now, id);
        if self.offset < start {
            return Err(settled_start.map_or(ErrorCode::NotLeaderOrFollower, |_| ErrorCode::OffsetOutOfRange));
        }
        if must_compact_first {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        // A new leader's high watermark may lag the last one's, and must not pass for the partition's end.
        let misleading = self.offset >= high_watermark && !leading.is_settled();
        part.bounds = Bounds {
            start: settled_start.unwrap_or(-1),
            high_watermark: if misleading { -1 } else { high_watermark },
        };
        if self.offset > end {
            self.question_leadership(now, id, replicas, watch)?;
            part.expecting = Some(Expecting::Confirmation);
            return Ok(Progress::Waiting);
        }
        if self.offset < high_watermark && replicas.lease(now, id, quota.arrival) != Lease::Held {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        self.read(id, high_watermark, replicas, part, quota)
    }

    /// Topics may be deleted, and their names used again, while a session lasts.
    fn locate(&mut self, replicas: &Replicas, watch: &mut Watch) -> Result<PartitionId, ErrorCode> {
        if let Some(id) = self.id.filter(|id| replicas.image().topic(id.topic).is_some()) {
            return Ok(id);
        }
        if self.id.is_some() {
            self.unwatch(watch);
            self.doubt = Doubt::None;
            return Err(self.topic.unknown());
        }
        let id = topics::partition_of(self.topic.find(replicas.image())?, self.index)?;
        watch.partitions.insert((id, self.place));
        Ok(*self.id.insert(id))
    }

    /// `Ok` while the answer is awaited.
    fn question_leadership(
        &mut self,
        now: Now,
        id: PartitionId,
        replicas: &mut Replicas,
        watch: &mut Watch,
    ) -> Result<(), ErrorCode> {
        let waiter = match mem::replace(&mut self.doubt, Doubt::None) {
            Doubt::Answered(Ok(())) => return Err(ErrorCode::OffsetOutOfRange),
            // Whatever the refusal, this is the error that makes a consumer look for the leader again.
            Doubt::Answered(Err(_)) => return Err(ErrorCode::NotLeaderOrFollower),
            Doubt::Asked(waiter) => waiter,
            Doubt::None => {
                let key = watch.confirmations.vacant_key() as u64;
                replicas.confirm(now, id, Waiter(key)).map_err(|_| ErrorCode::NotLeaderOrFollower)?;
                watch.confirmations.insert(self.place);
                Waiter(key)
            }
        };
        self.doubt = Doubt::Asked(waiter);
        Ok(())
    }

    fn read(
        &self,
        id: PartitionId,
        high_watermark: Offset,
        replicas: &mut Replicas,
        part: &mut Part,
        quota: &mut Quota,
    ) -> Result<Progress, ErrorCode> {
        loop {
            let from = part.batches.last().map_or(self.offset, |last| last.header().end_offset());
            if from >= high_watermark || (quota.bytes >= quota.min_bytes && part.has_records()) {
                return Ok(Progress::Waiting);
            }
            let left = quota.max_bytes.saturating_sub(quota.bytes);
            if left == 0 && quota.bytes > 0 || quota.is_throttled {
                return Ok(Progress::Crowded);
            }
            let room = left.min(self.max_bytes.saturating_sub(part.bytes));
            // Passing over batches is work too, and the client's limits bound it.
            if part.passed_bytes > room {
                return Ok(Progress::Crowded);
            }
            let read = replicas.read(id, from, room).map_err(code_of)?;
            part.expecting = read.is_none().then_some(Expecting::ColdRead);
            let Some(batches) = read.filter(|batches| !batches.is_empty()) else {
                return Ok(Progress::Waiting);
            };
            // So that no batch is too large ever to be read, a partition's first may pass the partition's
            // limit, and a response's first the response's.
            let bytes = batches.iter().filter(|it| !is_emptied(it)).map(|it| it.len()).sum::<usize>();
            if quota.bytes > 0 && bytes > if part.has_records() { room } else { left } {
                return Ok(Progress::Crowded);
            }
            quota.bytes += bytes;
            part.bytes += bytes;
            part.extend(batches);
        }
    }
}
