//! Where one consumer stands in one partition, and what it is to be told about it.

use std::mem;
use std::task::Poll;

use shoal_base::{Batches, BrokerId, Moment, Offset, PartitionId, Skip};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::fetch_request::FetchPartition;
use shoal_metadata::{Image, Operation, Topic};
use shoal_partitions::{
    Claim, Extent, FetchPosition, Isolation, Offsets, Pick, Read, Reader, ReplicaHandle, Serving, code_of,
};

use super::bookmarks::Asked;
use super::budget::Budget;
use super::racks::{Racks, Whereabouts};
use super::sessions::{Context, Place, Watch};
use super::source::{Arrival, Source};
use crate::connections::Responder;
use crate::security::Rights;
use crate::topics::{self, TopicKey};

pub(super) struct Cursor {
    place: Place,
    pub topic: TopicKey,
    pub index: i32,
    /// Known once the cursor watches the partition.
    pub id: Option<PartitionId>,
    offset: Offset,
    epoch: i32,
    max_bytes: usize,
    /// As of the last response.
    pub told: Bounds,
    /// Whether it is in its session's list of marked cursors.
    pub marked: bool,
    /// Its position among the parts of the waiting fetch.
    pub part: Option<usize>,
    /// The disk has been asked for its next records.
    is_read_ahead: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Bounds {
    pub start: Offset,
    pub last_stable: Offset,
    pub high_watermark: Offset,
}

impl Bounds {
    pub const UNKNOWN: Self = Self { start: -1, last_stable: -1, high_watermark: -1 };

    pub fn without_end(self) -> Self {
        Self { start: self.start, ..Self::UNKNOWN }
    }
}

/// One partition's part of a response. It grows while the fetch waits, so nothing is read twice.
pub(super) struct Part {
    pub cursor: usize,
    pub error: Option<ErrorCode>,
    pub preferred_replica: Option<BrokerId>,
    pub bounds: Bounds,
    /// Only the last can be one that compaction has emptied. It then brings the consumer to the end of a gap.
    pub batches: Vec<Batches>,
    /// Of the batches that have records.
    pub bytes: usize,
    /// Of those that have none, sent or not.
    passed_bytes: usize,
    /// The size of the batch that comes next, if that is known.
    next_bytes: Option<usize>,
    pub expecting: Option<Expecting>,
    /// The consumer is at the leader's high watermark, and the log has records beyond it.
    pub is_about_to_grow: bool,
}

/// What is under way for a part.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Expecting {
    /// Only the leader's word that the partition ends here.
    End,
    ColdRead,
    Confirmation,
}

impl Part {
    pub fn new(cursor: usize) -> Self {
        Self {
            cursor,
            error: None,
            preferred_replica: None,
            bounds: Bounds::UNKNOWN,
            batches: Vec::new(),
            bytes: 0,
            passed_bytes: 0,
            next_bytes: None,
            expecting: None,
            is_about_to_grow: false,
        }
    }

    /// Whether it has no records, only because they are still on their way from the disk.
    pub fn is_loading(&self) -> bool {
        self.expecting == Some(Expecting::ColdRead) && !self.has_records()
    }

    /// Whether it tells the consumer something in place of records.
    pub fn is_answered(&self) -> bool {
        self.error.is_some() || self.preferred_replica.is_some()
    }

    pub fn has_records(&self) -> bool {
        self.bytes > 0
    }

    /// Some clients stumble over a batch without records, so none is sent that a later one makes needless.
    fn push(&mut self, piece: Batches, Terms { budget, is_mirror, .. }: &mut Terms) {
        if piece.has_records() {
            self.bytes += piece.len();
            budget.add(&piece);
        } else {
            self.passed_bytes += piece.len();
        }
        self.batches.pop_if(|last| !(last.has_records() || *is_mirror && Skip::is_placeholder(last.first())));
        self.batches.push(piece);
    }

    fn fail(&mut self, error: ErrorCode, budget: &mut Budget) {
        budget.bytes -= self.bytes;
        *self = Self { error: Some(error), ..Self::new(self.cursor) };
    }
}

/// What one fetch may be given.
pub(super) struct Terms {
    pub budget: Budget,
    pub isolation: Isolation,
    /// The client is over its `consumer_byte_rate`, and gets no records at all.
    pub is_throttled: bool,
    /// A mirror needs every placeholder of records that were given up, since a marker may have been among them.
    pub is_mirror: bool,
    /// A partition that is led in vain gets no end and no error, since the client would drop the others' records for that.
    /// It is decided once there is a cut.
    pub stays_behind_a_cut: Option<bool>,
    /// Whether it may ask the disk for more than it has already.
    pub may_load: bool,
    /// Its client needs no partition's end for [some time](super::source::LONGEST_PUT_OFF).
    pub may_put_off_ends: bool,
    pub whereabouts: Whereabouts,
    pub arrival: Arrival,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    /// No reason to answer early. A notice will mark the cursor when there is more.
    Waiting,
    /// It has as much as the client takes of one partition.
    Filled,
    /// It has records for which the response has no room.
    Crowded,
    /// It has records on disk, which the response may have no room or time for.
    Deferred,
    Unconfirmed {
        until: Moment,
    },
    /// With an error, or with another replica to ask.
    Answered,
    /// A view cannot serve it, and only the log can say why.
    NeedsLogs,
}

impl Cursor {
    pub fn new(place: Place, topic: TopicKey, index: i32) -> Self {
        Self {
            place,
            topic,
            index,
            id: None,
            offset: 0,
            epoch: -1,
            max_bytes: 0,
            told: Bounds::UNKNOWN,
            marked: false,
            part: None,
            is_read_ahead: false,
        }
    }

    pub fn seek(&mut self, asked: &FetchPartition) {
        if mem::replace(&mut self.offset, asked.fetch_offset) != asked.fetch_offset {
            self.is_read_ahead = false;
        }
        self.epoch = asked.current_leader_epoch;
        self.max_bytes = asked.partition_max_bytes.max(0) as usize;
    }

    /// Whether the part brings nothing for now, although there is something at the consumer's offset, or may be.
    pub fn is_put_off(&self, part: &Part, isolation: Isolation) -> bool {
        let Bounds { last_stable, high_watermark, .. } = part.bounds;
        let end = if isolation == Isolation::ReadCommitted { last_stable } else { high_watermark };
        part.batches.is_empty() && (self.offset < end || part.expecting.is_some())
    }

    pub fn unwatch(&mut self, watch: &mut Watch) {
        self.leave(watch);
        self.id = None;
    }

    /// It keeps its partition's id, so that it still notices if the topic is deleted and made anew.
    pub fn leave(&self, watch: &mut Watch) {
        if let Some(id) = self.id {
            watch.all.remove(&(id, self.place));
            watch.at_barrier.remove(&(id, self.place));
        }
    }

    pub fn arrive(&mut self, watch: &mut Watch) {
        watch.all.extend(self.id.map(|id| (id, self.place)));
        (self.marked, self.part, self.is_read_ahead) = (false, None, false);
    }

    /// The partition that it watches, or is about to.
    pub fn find(&self, image: &Image) -> Option<PartitionId> {
        self.id.or_else(|| topics::partition_of(self.topic.find(image).ok()?, self.index).ok())
    }

    /// If it has records to read and has yet to pass the read barrier, how long that may take.
    pub fn awaits_barrier(&mut self, cx: &mut Context<'_>, terms: &Terms) -> Option<Moment> {
        let id = self.id.or_else(|| self.locate(cx.source.image(), cx.watch).ok())?;
        if cx.source.offsets_for(self.position(id, terms), terms.isolation)?.end_for(terms.isolation)
            <= self.offset
        {
            return None;
        }
        self.pass(cx, id, terms, Claim::Presence).ok()?
    }

    pub fn position(&self, id: PartitionId, terms: &Terms) -> FetchPosition {
        let may_follow = matches!(terms.whereabouts, Whereabouts::Here);
        FetchPosition { id, offset: self.offset, epoch: self.epoch, may_follow }
    }

    fn pass(
        &mut self,
        cx: &mut Context<'_>,
        id: PartitionId,
        terms: &Terms,
        claim: Claim,
    ) -> Result<Option<Moment>, ErrorCode> {
        let passage = cx.source.pass_barrier(id, terms, claim);
        cx.watch.at_barrier.extend((passage != Ok(None)).then_some((id, self.place)));
        passage
    }

    pub fn ask_if_following(&mut self, cx: &mut Context<'_>, terms: &Terms) {
        if matches!(terms.whereabouts, Whereabouts::Here)
            && let Some(id) = self.id.or_else(|| self.locate(cx.source.image(), cx.watch).ok())
        {
            cx.source.ask_if_following(self.position(id, terms), terms);
        }
    }

    pub fn gather(
        &mut self,
        cx: &mut Context<'_>,
        to: &Responder,
        part: &mut Part,
        terms: &mut Terms,
    ) -> Progress {
        self.is_read_ahead |= part.expecting == Some(Expecting::ColdRead);
        (part.error, part.expecting, part.is_about_to_grow) = (None, None, false);
        // Asked each time, since a session outlives any change to the ACLs.
        let allowed = to.rights.on_topic_key(cx.source.image(), Operation::Read, &self.topic);
        allowed.and_then(|()| self.try_gather(cx, to, part, terms)).unwrap_or_else(|error| {
            let Some(replicas) = cx.source.logs() else { return Progress::NeedsLogs };
            part.fail(error, &mut terms.budget);
            match error {
                // The client has heard of an election before us, and was probably sent here by a hint.
                ErrorCode::UnknownLeaderEpoch => Progress::Waiting,
                ErrorCode::NotLeaderOrFollower
                    if terms.stays_behind_a_cut == Some(true) && self.is_led_in_vain(replicas) =>
                {
                    part.error = None;
                    Progress::Waiting
                }
                ErrorCode::NotLeaderOrFollower
                    if let Some(leader) = self.way_back(replicas, cx.racks, terms) =>
                {
                    (part.error, part.preferred_replica) = (None, Some(leader));
                    Progress::Answered
                }
                _ => Progress::Answered,
            }
        })
    }

    fn is_led_in_vain(&self, replicas: &ReplicaHandle) -> bool {
        self.id.and_then(|id| replicas.image().partition(id)).is_some_and(|it| replicas.is_led_in_vain(it))
    }

    /// The leader, for a consumer that may have us as its preferred replica. On an error it would ask for metadata, find
    /// no news there, and ask here again. Every client follows a preferred replica, if that comes without an error.
    fn way_back(&self, replicas: &ReplicaHandle, racks: &mut Racks, terms: &Terms) -> Option<BrokerId> {
        let id = self.id.filter(|&id| replicas.leading(id).is_err())?;
        let (leader, epoch) = replicas.leader_of(id)?;
        let would_find_no_news = match terms.whereabouts {
            Whereabouts::Unknown => false,
            // A broker that is cut off gives no metadata.
            _ if self.epoch < 0 => replicas.is_cut_off() || racks.refuse((self.place.0, id), epoch),
            _ => self.epoch == epoch.0,
        };
        would_find_no_news.then_some(leader)
    }

    /// For what was gathered earlier, since the right may have been taken back while the fetch waited.
    pub fn withhold_unless_allowed(
        &self,
        image: &Image,
        rights: &Rights,
        part: &mut Part,
        budget: &mut Budget,
    ) {
        if let Err(error) = rights.on_topic_key(image, Operation::Read, &self.topic) {
            part.fail(error, budget);
        }
    }

    fn try_gather(
        &mut self,
        cx: &mut Context<'_>,
        to: &Responder,
        part: &mut Part,
        terms: &mut Terms,
    ) -> Result<Progress, ErrorCode> {
        // To locate a deleted topic gives its error only once, which must be where the consumer can be told.
        if cx.source.logs().is_none() && self.id.is_some_and(|id| cx.source.image().topic(id.topic).is_none())
        {
            return Err(self.topic.unknown());
        }
        let id = self.locate(cx.source.image(), cx.watch)?;
        let extent @ Extent { offsets, .. } = cx.source.examine(self.position(id, terms), terms.isolation)?;
        self.judge(cx, id, extent, part, terms)?;
        if let Whereabouts::Rack(rack) = &terms.whereabouts
            && offsets.local_start <= self.offset
            && part.batches.is_empty()
            && part.expecting.is_none()
            && part.preferred_replica.is_none()
        {
            let (now, replicas) =
                (cx.source.now(), cx.source.logs_mut().expect("such a session is not lent"));
            let has_news = self.offset < offsets.high_watermark;
            part.preferred_replica = cx.racks.choose(now, replicas, to, rack, (id, self.offset), has_news);
        }
        if part.preferred_replica.is_some() {
            // This answer does not wait at the barrier.
            part.bounds = part.bounds.without_end();
            return Ok(Progress::Answered);
        }
        if self.offset < offsets.end_for(terms.isolation)
            && let Some(until) = self.pass(cx, id, terms, Claim::Presence)?
        {
            return Ok(Progress::Unconfirmed { until });
        }
        self.read_from_bookmark(cx, id, offsets.end_for(terms.isolation), part, terms)
    }

    fn read_from_bookmark(
        &mut self,
        cx: &mut Context<'_>,
        id: PartitionId,
        end: Offset,
        part: &mut Part,
        terms: &mut Terms,
    ) -> Result<Progress, ErrorCode> {
        let (offset, &mut Terms { isolation, is_mirror, .. }) = (self.offset, &mut *terms);
        let asked = |source: &Source<'_>| {
            source.logs()?.leader_of(id).filter(|_| !is_mirror).map(|(_, epoch)| Asked {
                offset,
                isolation,
                epoch,
            })
        };
        if part.batches.is_empty() && cx.bookmarks.has_any(id) {
            let last = asked(&cx.source).and_then(|asked| cx.bookmarks.get(id, asked));
            part.batches.extend(last.filter(|last| last.end_offset() <= end));
        }
        let progress = self.read(id, end, &mut cx.source, part, terms)?;
        if !part.has_records()
            && let Some(last) = part.batches.last().filter(|last| last.end_offset() < end)
            && let Some(asked) = asked(&cx.source)
        {
            cx.bookmarks.set(id, asked, last);
        }
        Ok(progress)
    }

    /// Judges the consumer's offset, and sets the bounds that it is told.
    fn judge(
        &mut self,
        cx: &mut Context<'_>,
        id: PartitionId,
        extent @ Extent { offsets, log_end: end, serving }: Extent,
        part: &mut Part,
        terms @ &Terms { isolation, .. }: &Terms,
    ) -> Result<(), ErrorCode> {
        let Serving::AsLeader { is_settled, settled_start, must_compact_first } = serving else {
            return self.judge_as_follower(cx, id, extent, part, terms);
        };
        let Offsets { start, last_stable, high_watermark, .. } = offsets;
        if self.offset < start {
            return Err(settled_start.map_or(ErrorCode::NotLeaderOrFollower, |_| ErrorCode::OffsetOutOfRange));
        }
        if must_compact_first {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        // A new leader's high watermark may lag the last one's, and must not pass for the partition's end.
        let mut misleading = !is_settled;
        // Nor must a deposed leader's. An answer with records waits at the barrier for their sake.
        if !misleading && self.offset >= offsets.end_for(isolation) && !self.may_tell_end(cx, id, terms)? {
            (misleading, part.expecting) = (true, Some(Expecting::End));
        }
        part.is_about_to_grow = is_settled && self.offset == high_watermark && high_watermark < end;
        let bounds = Bounds { start: settled_start.unwrap_or(-1), last_stable, high_watermark };
        part.bounds = if misleading { bounds.without_end() } else { bounds };
        // The offset may have come from a newer leader, and this error makes a consumer skip or repeat records.
        // In a mirrored topic it has come from the source, and its record is on the way.
        if self.offset > end && !cx.source.image().topic(id.topic).is_some_and(Topic::is_mirrored) {
            self.pass(cx, id, terms, Claim::Absence)?.ok_or(ErrorCode::OffsetOutOfRange)?;
            part.expecting = Some(Expecting::Confirmation);
        }
        Ok(())
    }

    /// While the controller says that we lead, an error would only bring the consumer back here.
    fn may_tell_end(
        &mut self,
        cx: &mut Context<'_>,
        id: PartitionId,
        terms: &Terms,
    ) -> Result<bool, ErrorCode> {
        match self.pass(cx, id, terms, Claim::Absence) {
            Ok(wait) => Ok(wait.is_none()),
            Err(_) => self.pass(cx, id, terms, Claim::Presence).map(|_| false),
        }
    }

    /// Only a leader knows that a start is settled, or that an offset is out of range.
    fn judge_as_follower(
        &mut self,
        cx: &mut Context<'_>,
        id: PartitionId,
        Extent { offsets, log_end: end, serving }: Extent,
        part: &mut Part,
        terms @ &Terms { isolation, .. }: &Terms,
    ) -> Result<(), ErrorCode> {
        let Offsets { start, last_stable, high_watermark, .. } = offsets;
        part.bounds = Bounds { start: if start == 0 { 0 } else { -1 }, last_stable, high_watermark };
        // The high watermark that comes with records is taken for the end too.
        if matches!(serving, Serving::AsFollower { has_early_commit: true }) {
            part.bounds = part.bounds.without_end();
        }
        if self.offset >= offsets.end_for(isolation) {
            let wait = self.pass(cx, id, terms, Claim::Absence)?;
            part.expecting = wait.map(|_| Expecting::Confirmation);
            // Past the barrier it holds every acknowledged record, but may not have heard that of the last.
            if wait.is_some() || high_watermark < end {
                part.bounds = part.bounds.without_end();
            }
        }
        Ok(())
    }

    /// Topics may be deleted, and their names used again, while a session lasts.
    fn locate(&mut self, image: &Image, watch: &mut Watch) -> Result<PartitionId, ErrorCode> {
        if let Some(id) = self.id.filter(|id| image.topic(id.topic).is_some()) {
            return Ok(id);
        }
        if self.id.is_some() {
            self.unwatch(watch);
            return Err(self.topic.unknown());
        }
        let id = topics::partition_of(self.topic.find(image)?, self.index)?;
        watch.all.insert((id, self.place));
        Ok(*self.id.insert(id))
    }

    fn read(
        &mut self,
        id: PartitionId,
        end: Offset,
        source: &mut Source<'_>,
        part: &mut Part,
        terms: &mut Terms,
    ) -> Result<Progress, ErrorCode> {
        loop {
            let (budget, was_asked_for) = (&terms.budget, mem::take(&mut self.is_read_ahead));
            let from = part.batches.last().map_or(self.offset, Batches::end_offset);
            if from >= end {
                return Ok(Progress::Waiting);
            }
            // So that no batch is too large ever to be read, a partition's first may pass the partition's
            // limit, and a response's first the response's.
            let (room, left) = (self.max_bytes.saturating_sub(part.bytes), budget.left());
            let next_bytes = part.next_bytes.unwrap_or(1);
            if part.has_records() && next_bytes > room {
                return Ok(Progress::Filled);
            }
            // Passing over batches is work too, and the client's limits bound it.
            if budget.bytes > 0 && next_bytes > left
                || terms.is_throttled
                || part.passed_bytes > room.min(left)
            {
                return Ok(Progress::Crowded);
            }
            let expected = part.next_bytes.unwrap_or(budget.expected_bytes(room));
            let may_load = was_asked_for || terms.may_load && budget.is_worth_loading(0, expected);
            if !may_load && !source.is_in_memory(id, from) {
                return Ok(Progress::Deferred);
            }
            let span = match source.read(self.read_of(id, from, room, terms)) {
                Ok(Poll::Ready(span)) => span,
                Ok(Poll::Pending) => {
                    part.expecting = Some(Expecting::ColdRead);
                    return Ok(Progress::Waiting);
                }
                // The next fetch begins at the damage.
                Err(_) if part.has_records() => return Ok(Progress::Filled),
                Err(refusal) => return Err(code_of(refusal)),
            };
            let Some(first_bytes) = span.pieces.first().map(|piece| piece.first().size()) else {
                return Ok(Progress::Waiting);
            };
            if part.has_records() && first_bytes > room || budget.bytes > 0 && first_bytes > left {
                part.next_bytes = Some(first_bytes);
                continue;
            }
            part.next_bytes = span.next_bytes;
            span.pieces.into_iter().for_each(|piece| part.push(piece, terms));
        }
    }

    /// Has the disk begin with its records, if they are likely to fit behind so many bytes. Returns how many it adds to those.
    pub fn read_ahead(
        &mut self,
        replicas: &mut ReplicaHandle,
        rights: &Rights,
        terms: &Terms,
        coming: usize,
    ) -> usize {
        let expected = terms.budget.expected_bytes(self.max_bytes);
        if let Some(id) = self.id.filter(|_| !self.is_read_ahead && self.part.is_none()) {
            self.is_read_ahead = terms.budget.is_worth_loading(coming, expected)
                && rights.on_topic_key(replicas.image(), Operation::Read, &self.topic).is_ok()
                && replicas.read_ahead(self.read_of(id, self.offset, self.max_bytes, terms));
        }
        if self.is_read_ahead || self.part.is_some() { expected } else { 0 }
    }

    fn read_of(&self, id: PartitionId, from: Offset, room: usize, terms: &Terms) -> Read {
        let (reader, pick) = (Reader::Client(self.place.0.0), Pick::Bytes(terms.budget.read_bytes(room)));
        Read { reader, id, from, isolation: terms.isolation, pick }
    }
}
