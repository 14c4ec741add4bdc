//! The newest connection over which each producer of the explicit flow has written to each partition, and what it was told there.
//!
//! In that flow nothing in a batch says which transaction it is of. But a producer that gives a write up hangs up, and
//! goes on over a new connection. What then comes over the old one may be of an aborted transaction, whatever its sequence.
//! If the late batch comes first, only its client can tell: nobody repeats a write that was given up. So the first batch after
//! an abort is refused once, or else watched: see [`AfterAbort`].

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{LeaderEpoch, Moment, Offset, PartitionId, Sequence, mark};
use shoal_replication::{Leading, Replicas, SequenceHint};
use shoal_storage::{LastMarker, Log};

use crate::{AfterAbort, ConnectionId, ExplicitFlow, Rejection};

const FEWEST_SWEPT: usize = 1024;
/// Longer than librdkafka waits before a retry.
const REST_FOLLOWS_WITHIN: Duration = Duration::from_millis(1500);
/// How often the retries of librdkafka wait so. Those of its other partitions can take the places in flight that the rest need.
const ROUNDS_OF_LIBRDKAFKA: u8 = 3;
/// More than any client has in flight for one partition.
const MOST_AWAITED_REPEATS: usize = 16;

#[derive(Default)]
pub(crate) struct Writers {
    /// By partition and producer id.
    newest: FxHashMap<(PartitionId, i64), Writer>,
    /// The first epoch in which this run has led each partition.
    first_terms: FxHashMap<PartitionId, LeaderEpoch>,
    left_by_sweep: usize,
}

struct Writer {
    epoch: i16,
    /// It has left all before this one.
    connection: ConnectionId,
    /// Connections are ordered by this first, since a tunnel can be much younger than the connection that it stands for.
    opened: i64,
    /// In which it last wrote, if we led then.
    leader_epoch: Option<LeaderEpoch>,
    /// The log has no batch of its epoch before this.
    epoch_began: Option<Offset>,
    /// The first sequence of its last batch whose request failed for good, and where the log ended then.
    failed: Option<(i32, Offset)>,
    doubt: Option<AmbiguousRetry>,
    /// The first sequences that its connection was told to send again, each with the offset of the abort before it.
    awaited_repeats: Vec<(i32, Offset)>,
    /// The abort after which its first batch was taken unasked, and the connection that last brought a batch of that transaction.
    watched: Option<(Offset, ConnectionId)>,
    /// It has written since the last sweep, so its first batch may still await a permit.
    is_recent: bool,
}

/// The producer has left a connection or come from another leader, and its transaction before was aborted.
#[derive(Clone, Copy)]
struct AmbiguousRetry {
    /// Where its batches ended then.
    end: Offset,
    /// Set by the first retry of each round that waits.
    until: Option<Moment>,
    rounds: u8,
}

pub(crate) enum Retry {
    Free,
    /// Unless the doubt ends by then, it is refused: for good, or until its producer has sent all of them again.
    Doubted {
        until: Moment,
        is_final: bool,
    },
    /// It has the sequence of the last batch in doubt, which its producer thus cannot commit unawares.
    EndsDoubt,
}

impl Writers {
    pub fn handle_elected(&mut self, id: PartitionId, replicas: &Replicas) {
        self.sweep_if_due(replicas);
        if let Some(partition) = replicas.image().partition(id) {
            self.first_terms.entry(id).or_insert(partition.epoch);
        }
    }

    /// False if the producer has left this connection, or may have. An older epoch is for the log to refuse.
    pub fn admit(
        &mut self,
        id: PartitionId,
        batch: Sequence,
        (connection, opened): (ConnectionId, i64),
        replicas: &Replicas,
    ) -> bool {
        self.sweep_if_due(replicas);
        let (Sequence { producer, epoch, .. }, leading) = (batch, replicas.leading(id).ok());
        let (leader_epoch, log) = leading.as_ref().map(|it| (it.epoch, it.log)).unzip();
        let marker =
            log.and_then(|it| it.transactions().last_markers().get(&producer)).filter(|it| it.epoch == epoch);
        let new = || Writer {
            epoch,
            connection,
            opened,
            leader_epoch,
            epoch_began: None,
            failed: None,
            doubt: None,
            awaited_repeats: Vec::new(),
            watched: None,
            is_recent: true,
        };
        let mut is_new = false;
        let writer = self.newest.entry((id, producer)).or_insert_with(|| {
            is_new = true;
            new()
        });
        let has_seen_all = !is_new && writer.leader_epoch == leader_epoch;
        if epoch < writer.epoch {
            return true;
        }
        if epoch > writer.epoch {
            (*writer, is_new) =
                (Writer { epoch_began: log.filter(|_| has_seen_all).map(Log::end), ..new() }, true);
        }
        // It may have sent this in an earlier term of ours, aborted, and begun this transaction at another leader.
        let has_led_before = |it: &Leading| {
            opened <= it.elected_at.micros()
                && self.first_terms.get(&id).is_some_and(|&first| first < it.epoch)
        };
        if connection == writer.connection
            && !has_seen_all
            && (!is_new || leading.as_ref().is_some_and(has_led_before))
            && marker.is_some()
            && log.is_some_and(|it| it.transactions().open().contains_key(&producer))
        {
            (writer.connection.0, writer.leader_epoch) = (connection.0 + 1, leader_epoch);
        }
        let order = (opened, connection).cmp(&(writer.opened, writer.connection));
        let has_moved = order.is_gt() || !has_seen_all;
        if has_moved {
            let aborted =
                log.zip(marker).filter(|(log, marker)| !log.transactions().may_have_committed(marker));
            let end = aborted.and_then(|(log, _)| log.end_of_producer(producer));
            if let Some(end) = end.filter(|&end| writer.doubt.is_none_or(|it| it.end != end)) {
                writer.doubt = Some(AmbiguousRetry { end, until: None, rounds: 0 });
            }
            (writer.opened, writer.connection) = (writer.opened, writer.connection).max((opened, connection));
            writer.failed = None;
            writer.awaited_repeats.clear();
        }
        if order.is_lt() {
            return false;
        }
        (writer.leader_epoch, writer.is_recent) = (leader_epoch, true);
        true
    }

    /// Whether the batch's original may be a late write, and have another behind it that its producer will not send again.
    ///
    /// Late writes can only be a transaction's first batches here, and a producer that has given them up begins again at the first.
    /// So one that begins its retries at a later batch has had the first confirmed, and has sent the rest in this transaction.
    pub fn judge_retry(
        &mut self,
        now: Moment,
        id: PartitionId,
        batch: Sequence,
        retries_in_rounds: bool,
        log: &Log,
    ) -> Retry {
        let Some(Writer { doubt: slot @ Some(_), .. }) = self.newest.get_mut(&(id, batch.producer)) else {
            return Retry::Free;
        };
        let began = log.transactions().open().get(&batch.producer).map_or(Offset::MAX, |it| it.first);
        match slot.as_mut().zip(log.originals(batch).next().filter(|it| began <= it.base_offset)) {
            None => Retry::Free,
            Some((AmbiguousRetry { until: None, .. }, original)) if began < original.base_offset => {
                Retry::Free
            }
            Some((doubt, original)) if original.end_offset < doubt.end => {
                let most = if retries_in_rounds { ROUNDS_OF_LIBRDKAFKA } else { 1 };
                doubt.until.take_if(|until| *until <= now && doubt.rounds < most);
                doubt.rounds += u8::from(doubt.until.is_none());
                let until = *doubt.until.get_or_insert(now + REST_FOLLOWS_WITHIN);
                Retry::Doubted { until, is_final: doubt.rounds >= most }
            }
            Some(_) => {
                *slot = None;
                Retry::EndsDoubt
            }
        }
    }

    /// Keeps a late batch of an aborted transaction from being committed with the next. `is_new` says whether the log would store
    /// this one.
    pub fn guard(
        &mut self,
        id: PartitionId,
        batch: Sequence,
        flow: ExplicitFlow,
        is_new: impl Fn() -> bool,
        log: &Log,
    ) -> Result<(), Rejection> {
        let known = log.transactions();
        let mut writer =
            self.newest.get_mut(&(id, batch.producer)).filter(|it| it.has_sent(batch, flow.connection));
        let Some(abort) = abort_before(log, batch).filter(|it| !known.has_fenced(it)) else {
            let last = known.last_markers().get(&batch.producer).map(|it| it.offset);
            let unwatched = |it: &&mut Writer| it.watched.is_none_or(|it| Some(it.0) != last);
            if let Some(writer) = writer.as_deref_mut().filter(unwatched).filter(|_| flow.is_watched_anew) {
                let aborts = |it: &&LastMarker| {
                    it.epoch == batch.epoch && !known.may_have_committed(it) && !known.has_fenced(it)
                };
                let abort = known.last_markers().get(&batch.producer).filter(aborts);
                // Another leader has taken this transaction's first batch unasked, over a connection that cannot be this one.
                let elsewhere = ConnectionId(!flow.connection.0);
                writer.watched =
                    abort.filter(|it| !flow.must_repeat_after(it)).map(|it| (it.offset, elsewhere));
            }
            let watched = writer.and_then(|it| it.watched.as_mut()).filter(|it| Some(it.0) == last);
            if let Some((_, over)) = watched.filter(|it| it.1 != flow.connection) {
                if is_new() {
                    return Err(Rejection::MAY_FOLLOW_ABORTED);
                }
                // A retry may be a late one too.
                if log.originals(batch).any(|it| Some(it.base_offset) > last) {
                    *over = flow.connection;
                }
            }
            return Ok(());
        };
        if !is_new() {
            return Ok(());
        }
        // It was parked, and its producer has gone on over a newer connection since.
        let Some(Writer { awaited_repeats: awaited, watched, .. }) = writer else {
            return Err(Rejection::MAY_BE_ABORTED);
        };
        let must_repeat = flow.must_repeat_after(abort);
        *watched = (!must_repeat).then_some((abort.offset, flow.connection));
        if must_repeat && !awaited.contains(&(batch.first, abort.offset)) {
            mark!("api: the first write after an abort must come again");
            awaited.retain(|it| it.1 == abort.offset);
            awaited.truncate(MOST_AWAITED_REPEATS - 1);
            awaited.insert(0, (batch.first, abort.offset));
            return Err(Rejection::MAY_BE_ABORTED);
        }
        Ok(())
    }

    /// The batch's request is answered with an error that no client retries. KafkaJS then winds back the sequences of all
    /// its batches, even of those that were stored, and never takes a new epoch.
    pub fn note_failure(&mut self, id: PartitionId, batch: Sequence, connection: ConnectionId, log: &Log) {
        if let Some(writer) =
            self.newest.get_mut(&(id, batch.producer)).filter(|it| it.has_sent(batch, connection))
        {
            writer.failed = Some((batch.first, log.end()));
        }
    }

    /// Of a batch that would be the first of its transaction in this log.
    pub fn shown(
        &self,
        id: PartitionId,
        batch: Sequence,
        connection: ConnectionId,
        log: &Log,
    ) -> SequenceHint {
        let writer = self.newest.get(&(id, batch.producer)).filter(|it| it.has_sent(batch, connection));
        let Some((writer, marker)) = writer.zip(log.transactions().last_markers().get(&batch.producer))
        else {
            return SequenceHint::None;
        };
        let has_failed = writer.failed.is_some_and(|(first, at)| first == batch.first && at <= marker.offset);
        if marker.epoch < batch.epoch || Some(marker.offset) < writer.epoch_began {
            SequenceHint::NewEpoch
        } else if has_failed && !log.transactions().may_have_committed(marker) {
            SequenceHint::Redone
        } else {
            SequenceHint::None
        }
    }

    /// Keeps no more than the logs do, but for the recent ones.
    fn sweep_if_due(&mut self, replicas: &Replicas) {
        if self.newest.len() + self.first_terms.len()
            < self.left_by_sweep + FEWEST_SWEPT.max(self.left_by_sweep / 2)
        {
            return;
        }
        self.first_terms.retain(|id, _| replicas.image().topic(id.topic).is_some());
        self.newest.retain(|&(id, producer), writer| {
            let known = replicas.log(id).map(Log::transactions);
            std::mem::take(&mut writer.is_recent)
                || known.is_some_and(|it| {
                    it.open().contains_key(&producer) || it.last_markers().contains_key(&producer)
                })
        });
        self.left_by_sweep = self.newest.len() + self.first_terms.len();
    }
}

/// The producer's last marker, if the batch would be its first since, and that has committed none of its epoch.
pub(crate) fn abort_before(log: &Log, batch: Sequence) -> Option<&LastMarker> {
    let known = log.transactions();
    let last = known.last_markers().get(&batch.producer).filter(|it| it.epoch == batch.epoch)?;
    (!known.open().contains_key(&batch.producer) && !known.may_have_committed(last)).then_some(last)
}

impl ExplicitFlow {
    /// Whether the first batch after this abort must come twice. Otherwise it is watched.
    fn must_repeat_after(self, abort: &LastMarker) -> bool {
        match self.after_abort {
            AfterAbort::Repeat => true,
            AfterAbort::RepeatIfNoneCame => abort.found_nothing(),
            AfterAbort::Watch | AfterAbort::BySequence => false,
        }
    }
}

impl Writer {
    fn has_sent(&self, batch: Sequence, connection: ConnectionId) -> bool {
        (self.epoch, self.connection) == (batch.epoch, connection)
    }
}
