//! The record of one transactional id, and the rules by which it changes.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{Account, Marker, PartitionId, ProducerEpoch, ProducerOwner, TopicId, mark, or_default};

use crate::limits::{
    FEW_USUAL, LAST_EPOCH, LONGEST_GRACE, MOST_ENDINGS, MOST_FORMER_COMMITS, MOST_PARTITIONS,
};
use crate::past_aborts::PastAborts;
use crate::{Description, Fingerprint, Flow, Phase, Refusal, Summary};

pub type Partitions = BTreeSet<PartitionId>;

/// What a partition costs in a set.
const PARTITION_BYTES: usize = 16;

fn offsets_bytes(group: &str) -> usize {
    2 * PARTITION_BYTES + group.len()
}

pub struct State {
    pub account: Account,
    producer: ProducerEpoch,
    /// What the same producer was before, and may still believe that it is.
    predecessor: Option<ProducerEpoch>,
    timeout: Duration,
    pub used_unix_ms: i64,
    /// Of this producer's last transaction.
    began_unix_ms: Option<i64>,
    /// Those of the open transaction. It is open if there are any.
    open: Partitions,
    /// A transaction may take these without a write. They grow only when one ends.
    usual: Partitions,
    /// The next transaction may even begin without a write. In the explicit flow a new coordinator could not tell the end of
    /// such a transaction from a retry of the last one's.
    may_begin_unsynced: bool,
    /// Of the last transaction that ended.
    number: u64,
    last_end: Option<End>,
    /// In the order of their numbers.
    endings: VecDeque<Ending>,
    /// Of the client that last added partitions.
    pub fingerprint: Option<Fingerprint>,
    /// The last commits of the producers that were replaced, whose answers they may lack. Oldest first.
    former_commits: Vec<End>,
    /// The usual partitions that have been used since the last thinning.
    used_lately: Partitions,
    /// An earlier coordinator may have let the current transaction write to any of the usual partitions.
    is_unsure: bool,
    /// Those of them whose leaders have yet to say whether it did. Only descriptions go by what they say.
    unheard: Partitions,
    /// The log may have lost later records, whose epochs and numbers must not be used again.
    pub may_be_outdated: bool,
    /// The record does not change until an [inquest](crate::inquest) has made up for this.
    pub loss: Option<Loss>,
    /// The groups and mirrored topics of which the open transaction has offsets. Its commit waits for a cut of those.
    mirrored_offsets: BTreeSet<(String, TopicId)>,
    /// Since cluster version 13.
    past_aborts: PastAborts,
}

shoal_base::stored_form! {
    struct State {
        account: Account,
        producer: ProducerEpoch,
        predecessor: Option<ProducerEpoch>,
        timeout: Duration,
        used_unix_ms: i64,
        began_unix_ms: Option<i64>,
        open: Partitions,
        usual: Partitions,
        may_begin_unsynced: bool,
        number: u64,
        last_end: Option<End>,
        endings: VecDeque<Ending>,
        fingerprint: Option<Fingerprint>,
        #[serde(deserialize_with = "or_default")]
        former_commits: Vec<End>,
        #[serde(deserialize_with = "or_default")]
        loss: Option<Loss>,
        #[serde(deserialize_with = "or_default")]
        mirrored_offsets: BTreeSet<(String, TopicId)>,
        #[serde(deserialize_with = "or_default")]
        past_aborts: PastAborts,
    }
    without used_lately, is_unsure, unheard, may_be_outdated
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct End {
    producer: ProducerEpoch,
    cause: Cause,
    successor: ProducerEpoch,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Committed,
    Aborted,
    TimedOut,
}

/// What the log may have lost of a producer's records.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    LaterRecords,
    /// Not even its transactional id is known.
    AllRecords,
}

/// A transaction that is decided, and the partitions that have yet to confirm its marker. There is at least one.
#[derive(Serialize, Deserialize)]
struct Ending {
    marker: Marker,
    partitions: Partitions,
}

/// What a change needs from outside.
pub struct Context<'a> {
    pub unix_ms: i64,
    pub coordinator_epoch: i32,
    /// The bytes by which the state may grow.
    pub room: usize,
    pub new_id: &'a mut dyn FnMut(ProducerOwner) -> Option<i64>,
    /// Whether this coordinator has committed a record. Until then a replica may hold later records of an earlier coordinator,
    /// which come back if that replica leads next. They may lack a usual partition, so none is granted from memory.
    pub is_log_settled: bool,
    /// Set by a change that must be durable before anybody hears of it.
    pub must_sync: bool,
    pub ended: Option<Cause>,
}

impl Context<'_> {
    fn new_producer(&mut self, owner: ProducerOwner) -> Result<ProducerEpoch, Refusal> {
        (self.new_id)(owner).map(|id| ProducerEpoch { id, epoch: 0 }).ok_or(Refusal::Loading)
    }
}

impl State {
    pub fn new(
        cx: &mut Context,
        account: Account,
        owner: ProducerOwner,
        timeout: Duration,
    ) -> Result<Self, Refusal> {
        Ok(Self::of(cx.new_producer(owner)?, account, timeout, cx.unix_ms))
    }

    /// For a producer that has something open, and of which the log has nothing left.
    pub fn of_lost(producer: ProducerEpoch, unix_ms: i64) -> Self {
        Self { loss: Some(Loss::AllRecords), ..Self::of(producer, Account::UNBOUND, Duration::ZERO, unix_ms) }
    }

    fn of(producer: ProducerEpoch, account: Account, timeout: Duration, unix_ms: i64) -> Self {
        Self {
            account,
            producer,
            predecessor: None,
            timeout,
            used_unix_ms: unix_ms,
            began_unix_ms: None,
            open: Partitions::new(),
            usual: Partitions::new(),
            may_begin_unsynced: false,
            number: 0,
            last_end: None,
            endings: VecDeque::new(),
            fingerprint: None,
            former_commits: Vec::new(),
            used_lately: Partitions::new(),
            is_unsure: false,
            unheard: Partitions::new(),
            may_be_outdated: false,
            loss: None,
            mirrored_offsets: BTreeSet::new(),
            past_aborts: PastAborts::default(),
        }
    }

    /// Once it has been read from the log.
    pub fn resume(&mut self) {
        self.is_unsure = self.is_open() || self.may_begin_unsynced;
        if self.is_unsure {
            self.unheard = &self.usual - &self.open;
        }
    }

    pub fn unheard(&self) -> &Partitions {
        &self.unheard
    }

    /// The partition has nothing of the current transaction.
    pub fn rule_out(&mut self, partition: PartitionId) {
        self.unheard.remove(&partition);
    }

    /// The partition has some of it. That may be the first that we hear of a transaction which began without a write, and
    /// its time-out then runs from now.
    pub fn take_up(&mut self, unix_ms: i64, partition: PartitionId) {
        assert!(self.may_have(partition));
        if !self.is_open() {
            mark!("transactions: a leader tells of a transaction that began without a write");
            self.began_unix_ms = Some(unix_ms);
        }
        self.open.insert(partition);
        self.unheard.remove(&partition);
    }

    pub fn producer(&self) -> ProducerEpoch {
        self.producer
    }

    /// The ids by which leaders may ask about it.
    pub fn producer_ids(&self) -> impl Iterator<Item = i64> {
        self.endings.iter().map(|ending| ending.marker.producer.id).chain([self.producer.id])
    }

    /// Of the last transaction that ended.
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn has_ended_in_epoch(&self) -> bool {
        self.last_end.is_some_and(|it| it.producer == self.producer)
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn is_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn has_open(&self, partition: PartitionId) -> bool {
        self.open.contains(&partition)
    }

    /// Those of the open transaction, and then those that an earlier coordinator may have added to it.
    pub fn possible_partitions(&self) -> impl Iterator<Item = &PartitionId> {
        self.open.iter().chain(&self.usual)
    }

    pub fn is_ending(&self) -> bool {
        !self.endings.is_empty()
    }

    pub fn is_committing(&self) -> bool {
        self.endings.iter().any(|ending| ending.marker.commits)
    }

    /// The age at which a transaction is aborted. Kafka looks for overdue ones only every 10 s, and a producer that commits
    /// as often as its time-out, as Connect's sources do by default, counts on that.
    fn longest_age(&self) -> Duration {
        self.timeout + (self.timeout / 10).min(LONGEST_GRACE)
    }

    /// For how long the open transaction may go on.
    pub fn time_left(&self, unix_ms: i64) -> Duration {
        let age_ms = unix_ms.saturating_sub(self.began_unix_ms.unwrap_or(unix_ms));
        self.longest_age().saturating_sub(Duration::from_millis(age_ms.max(0).cast_unsigned()))
    }

    /// After a leap of the date, so that the open transaction keeps its age.
    pub fn redate(&mut self, unix_ms: i64, time_left: Duration) {
        let age_ms = self.longest_age().saturating_sub(time_left).as_millis() as i64;
        self.began_unix_ms = Some(unix_ms.saturating_sub(age_ms));
    }

    /// Roughly what it takes in memory. An open partition will be both ending and usual.
    pub fn bytes(&self) -> usize {
        let ending = self.endings.iter().map(|ending| 8 + ending.partitions.len()).sum::<usize>();
        let offsets = self.mirrored_offsets().map(|(group, _)| offsets_bytes(group)).sum::<usize>();
        PARTITION_BYTES * (2 * self.open.len() + self.usual.len() + ending + self.past_aborts.len()) + offsets
    }

    pub fn init(
        &mut self,
        cx: &mut Context,
        owner: ProducerOwner,
        timeout: Duration,
        was: Option<ProducerEpoch>,
    ) -> Result<(), Refusal> {
        match was {
            Some(was) if Some(was) == self.predecessor => return Ok(()),
            Some(was) if was != self.producer => return Err(Refusal::Fenced),
            _ => {}
        }
        // An id from before the logins is nobody's, and any user could write under it.
        let is_own = ProducerOwner::of_id(self.producer.id) == owner;
        let successor =
            if is_own && !self.may_be_outdated { self.successor(cx)? } else { cx.new_producer(owner)? };
        self.may_be_outdated = false;
        self.keep_last_commit();
        if self.may_be_open() {
            mark!("transactions: a new producer aborts its predecessor's transaction");
            self.decide(cx, Cause::Aborted, successor);
        }
        (self.producer, self.predecessor, self.timeout) = (successor, was, timeout);
        (self.usual, self.may_begin_unsynced, self.is_unsure) = (Partitions::new(), false, false);
        self.used_lately.clear();
        (self.began_unix_ms, self.used_unix_ms, cx.must_sync) = (None, cx.unix_ms, true);
        Ok(())
    }

    /// Unless a later transaction may have the same epoch, since the commit of that would then pass for its retry.
    fn keep_last_commit(&mut self) {
        if let Some(last @ End { cause: Cause::Committed, producer, .. }) = self.last_end
            && (producer != self.producer || !self.may_be_open())
            && self.former_commits.last().is_none_or(|kept| kept.producer != producer)
        {
            if self.former_commits.len() == MOST_FORMER_COMMITS {
                self.former_commits.remove(0);
            }
            self.former_commits.push(last);
        }
    }

    /// While it is unsure, any of them may be open.
    pub fn may_thin_usual(&self) -> bool {
        !self.usual.is_empty() && !self.is_unsure && self.loss.is_none()
    }

    /// Drops the usual partitions that have not been used since the last call. Returns whether there were any.
    pub fn thin_usual(&mut self) -> bool {
        let before = self.usual.len();
        if self.may_thin_usual() {
            self.usual = std::mem::take(&mut self.used_lately);
        }
        self.usual.len() < before
    }

    pub fn add(
        &mut self,
        cx: &mut Context,
        producer: ProducerEpoch,
        partitions: &Partitions,
        flow: Flow,
    ) -> Result<(), Refusal> {
        self.check(producer)?;
        let new = Vec::from_iter(partitions.difference(&self.open).copied());
        if new.is_empty() {
            return Ok(());
        }
        let unusual = new.iter().filter(|partition| !self.usual.contains(partition)).count();
        if self.open.len() + new.len() > MOST_PARTITIONS || 2 * PARTITION_BYTES * unusual > cx.room {
            return Err(Refusal::Full);
        }
        if !self.is_open() {
            if self.endings.len() >= MOST_ENDINGS.get() {
                return Err(Refusal::MarkersUnderWay);
            }
            self.began_unix_ms = Some(cx.unix_ms);
            cx.must_sync |= !self.may_begin_unsynced || flow == Flow::Explicit;
        }
        cx.must_sync |= unusual > 0 || !cx.is_log_settled;
        self.unheard.retain(|partition| !partitions.contains(partition));
        self.open.extend(new);
        Ok(())
    }

    pub fn verify(&self, producer: ProducerEpoch, partition: PartitionId) -> Result<(), Refusal> {
        self.check(producer)?;
        if self.is_open() && self.may_have(partition) { Ok(()) } else { Err(Refusal::NotOpen) }
    }

    pub fn mirrored_offsets(&self) -> impl Iterator<Item = (&str, TopicId)> {
        self.mirrored_offsets.iter().map(|(group, topic)| (group.as_str(), *topic))
    }

    /// It is written before the offsets are permitted, so that a later coordinator makes the commit wait too.
    pub fn add_mirrored_offsets(
        &mut self,
        cx: &mut Context,
        group: &str,
        topics: &[TopicId],
    ) -> Result<(), Refusal> {
        assert!(self.is_open());
        let named = topics.iter().map(|&topic| (group.to_owned(), topic));
        let new = Vec::from_iter(named.filter(|it| !self.mirrored_offsets.contains(it)));
        if self.mirrored_offsets.len() + new.len() > MOST_PARTITIONS
            || new.len() * offsets_bytes(group) > cx.room
        {
            return Err(Refusal::Full);
        }
        cx.must_sync |= !new.is_empty();
        self.mirrored_offsets.extend(new);
        Ok(())
    }

    /// Whether a marker will come for what the producer has open in the partition.
    pub fn take_up_overdue(&mut self, cx: &mut Context, producer: i64, partition: PartitionId) -> bool {
        if self.markers_for(partition).any(|marker| marker.producer.id == producer) {
            return true;
        }
        let is_ours = producer == self.producer.id && self.may_have(partition);
        if is_ours && !self.is_open() {
            self.take_up(cx.unix_ms, partition);
        }
        is_ours
    }

    /// Gives what the producer is to go on as.
    pub fn end(
        &mut self,
        cx: &mut Context,
        producer: ProducerEpoch,
        commits: bool,
        flow: Flow,
    ) -> Result<ProducerEpoch, Refusal> {
        let cause = if commits { Cause::Committed } else { Cause::Aborted };
        // A producer of the implicit flow cannot know whether a write has begun its transaction, or still will.
        let fences_writes = flow == Flow::Implicit && !commits;
        if producer != self.producer || !self.may_be_open() && !fences_writes {
            return self.end_again(producer, cause);
        }
        let successor = if flow == Flow::Implicit { self.successor(cx)? } else { producer };
        self.decide(cx, cause, successor);
        self.may_begin_unsynced = flow == Flow::Implicit;
        Ok(successor)
    }

    /// A commit is confirmed even to a producer that has been fenced since, which would take an error for an abort.
    fn end_again(&self, producer: ProducerEpoch, cause: Cause) -> Result<ProducerEpoch, Refusal> {
        let is_current = producer == self.producer || Some(producer) == self.predecessor;
        let Some(last) = self.last_end.iter().chain(&self.former_commits).find(|it| it.producer == producer)
        else {
            return self.check(producer).and(Err(Refusal::NotOpen));
        };
        mark!("transactions: an end comes again");
        match (last.cause, cause) {
            (Cause::Committed, Cause::Committed) => Ok(last.successor),
            (Cause::Aborted | Cause::TimedOut, Cause::Aborted) if is_current => Ok(self.producer),
            (Cause::Committed | Cause::Aborted, _) if is_current => Err(Refusal::EndedOtherwise),
            _ => Err(Refusal::Fenced),
        }
    }

    pub fn time_out(&mut self, cx: &mut Context) -> Result<(), Refusal> {
        let successor = self.successor(cx)?;
        self.decide(cx, Cause::TimedOut, successor);
        self.may_begin_unsynced = false;
        Ok(())
    }

    /// Takes the markers that an inquest has found to be due. The producer may have used any later epoch and number, so it is fenced.
    /// One without a transactional id that has nothing open keeps its id, so that its leaders are told just that.
    pub fn adopt(
        &mut self,
        cx: &mut Context,
        loss: Loss,
        endings: Vec<(Marker, Partitions)>,
    ) -> Result<(), Refusal> {
        if loss == Loss::LaterRecords || !endings.is_empty() {
            self.producer = cx.new_producer(ProducerOwner::of_id(self.producer.id))?;
        }
        for (marker, partitions) in endings {
            assert!(marker.number > self.number, "endings stay in order");
            self.number = marker.number;
            let marker = Marker { coordinator_epoch: cx.coordinator_epoch, ..marker };
            self.endings.push_back(Ending { marker, partitions });
        }
        self.open.clear();
        self.mirrored_offsets.clear();
        (self.usual, self.used_lately, self.unheard) = Default::default();
        (self.predecessor, self.last_end) = (None, None);
        (self.may_begin_unsynced, self.is_unsure, self.may_be_outdated) = (false, false, false);
        (self.used_unix_ms, cx.must_sync) = (cx.unix_ms, true);
        Ok(())
    }

    fn decide(&mut self, cx: &mut Context, cause: Cause, successor: ProducerEpoch) {
        let (producer, written) = (self.producer, std::mem::take(&mut self.open));
        let mut partitions = written.clone();
        if std::mem::take(&mut self.is_unsure) {
            mark!("transactions: a new coordinator sends markers to the usual partitions", if !self.usual.is_subset(&written));
            partitions.extend(&self.usual);
        }
        if self.usual.len() > FEW_USUAL.get() {
            self.usual.clear();
            self.used_lately.clear();
        }
        // A write that was given up may still come, and a new coordinator would permit it in any usual partition.
        if cause == Cause::Aborted && successor == producer {
            (self.usual, self.used_lately) = (&self.usual - &partitions, &self.used_lately - &partitions);
        } else {
            self.used_lately.extend(&written);
            self.usual.extend(written);
        }
        self.unheard.clear();
        self.mirrored_offsets.clear();
        self.number += 1;
        if !partitions.is_empty() {
            let fence =
                ProducerEpoch { epoch: producer.epoch + i16::from(successor != producer), ..producer };
            let (commits, coordinator_epoch) = (cause == Cause::Committed, cx.coordinator_epoch);
            let marker = Marker { producer: fence, number: self.number, commits, coordinator_epoch };
            self.endings.push_back(Ending { marker, partitions });
        }
        (self.producer, self.predecessor) = (successor, Some(producer).filter(|&it| it != successor));
        (self.last_end, self.used_unix_ms) = (Some(End { producer, cause, successor }), cx.unix_ms);
        self.began_unix_ms.get_or_insert(cx.unix_ms);
        (cx.must_sync, cx.ended) = (true, Some(cause));
    }

    fn successor(&self, cx: &mut Context) -> Result<ProducerEpoch, Refusal> {
        let ProducerEpoch { id, epoch } = self.producer;
        if (epoch as usize) < LAST_EPOCH.get() {
            return Ok(ProducerEpoch { id, epoch: epoch + 1 });
        }
        mark!("transactions: a producer's epochs run out");
        cx.new_producer(ProducerOwner::of_id(id))
    }

    fn check(&self, producer: ProducerEpoch) -> Result<(), Refusal> {
        match producer {
            _ if producer == self.producer => Ok(()),
            _ if producer.id == self.producer.id || Some(producer) == self.predecessor => {
                Err(Refusal::Fenced)
            }
            _ => Err(Refusal::UnknownProducer),
        }
    }

    fn may_be_open(&self) -> bool {
        self.is_open() || self.is_unsure && !self.usual.is_empty()
    }

    fn may_have(&self, partition: PartitionId) -> bool {
        self.open.contains(&partition) || self.is_unsure && self.usual.contains(&partition)
    }

    /// Those that it has yet to confirm, oldest first.
    pub fn markers_for(&self, partition: PartitionId) -> impl Iterator<Item = Marker> {
        self.endings
            .iter()
            .filter(move |ending| ending.partitions.contains(&partition))
            .map(|ending| ending.marker)
    }

    /// The same, after a [reminder](Marker::reminder) of the last abort that it has confirmed.
    pub fn markers_to_send(&self, partition: PartitionId) -> impl Iterator<Item = Marker> {
        self.past_aborts.reminder(self.producer, partition).into_iter().chain(self.markers_for(partition))
    }

    /// To be called before the partition [confirms](Self::confirm) this number.
    pub fn remember_aborts(&mut self, partition: PartitionId, number: u64) {
        let is_due = |it: &Marker| !it.commits && it.number <= number && it.producer.id == self.producer.id;
        if let Some(abort) = self.markers_for(partition).filter(is_due).last() {
            self.past_aborts.add(partition, abort);
        }
    }

    /// The partitions that have yet to confirm a marker with one of these numbers.
    pub fn unconfirmed(&self, numbers: impl std::ops::RangeBounds<u64>) -> Partitions {
        let endings = self.endings.iter().filter(|ending| numbers.contains(&ending.marker.number));
        endings.flat_map(|ending| &ending.partitions).copied().collect()
    }

    /// Whether any of these partitions, or any at all, has yet to confirm a marker up to this number.
    pub fn awaits(&self, partitions: Option<&Partitions>, number: u64) -> bool {
        let mut endings = self.endings.iter().take_while(|ending| ending.marker.number <= number);
        endings.any(|ending| partitions.is_none_or(|partitions| !ending.partitions.is_disjoint(partitions)))
    }

    /// The partition needs no marker up to this number.
    pub fn confirm(&mut self, partition: PartitionId, number: u64) {
        self.endings.retain_mut(|ending| {
            if ending.marker.number <= number {
                ending.partitions.remove(&partition);
            }
            !ending.partitions.is_empty()
        });
    }

    pub fn summary(&self) -> Summary {
        let last = self.last_end.filter(|_| self.began_unix_ms.is_some());
        let phase = match (self.endings.back(), last) {
            _ if self.is_open() => Phase::Ongoing,
            (Some(ending), _) if ending.marker.commits => Phase::PrepareCommit,
            (Some(_), _) => Phase::PrepareAbort,
            (None, Some(End { cause: Cause::Committed, .. })) => Phase::CompleteCommit,
            (None, Some(_)) => Phase::CompleteAbort,
            (None, None) => Phase::Empty,
        };
        Summary {
            producer: self.producer,
            phase,
            may_hide_open: !self.is_open() && !self.unheard.is_empty(),
            is_committing: self.is_committing(),
            began_unix_ms: self.began_unix_ms,
        }
    }

    /// What is known to be open is described in spite of a partition without a leader, so that an operator can abort it.
    pub fn describe(&self, has_leader: impl Fn(&PartitionId) -> bool) -> Result<Description, Refusal> {
        let summary = self.summary();
        if summary.may_hide_open || self.unheard.iter().any(has_leader) {
            return Err(Refusal::Loading);
        }
        let partitions = if self.is_open() { self.open.clone() } else { self.unconfirmed(..) };
        Ok(Description { summary, timeout: self.timeout, partitions, doubt: None })
    }
}

#[cfg(test)]
shoal_golden::pin!("transactions": State);
