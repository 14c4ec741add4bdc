//! The newest connection over which each producer of the explicit flow has written to each partition, and what it was told there.
//!
//! In that flow nothing in a batch says which transaction it is of. But a producer that gives a write up hangs up, and
//! goes on over a new connection. What then comes over the old one may be of an aborted transaction, whatever its sequence.
//! If the late batch comes first, it takes the sequence that its producer will use again, and the log refuses the second.

use rustc_hash::FxHashMap;
use shoal_base::{LeaderEpoch, Offset, PartitionId, Sequence};
use shoal_replication::{Replicas, Shown};
use shoal_storage::Log;

use crate::connections::ConnectionId;

const FEWEST_SWEPT: usize = 1024;

#[derive(Default)]
pub(crate) struct Writers {
    /// By partition and producer id.
    newest: FxHashMap<(PartitionId, i64), Writer>,
    left_by_sweep: usize,
}

struct Writer {
    epoch: i16,
    /// It has left all before this one.
    connection: ConnectionId,
    /// In which it last wrote, if we led then.
    leader_epoch: Option<LeaderEpoch>,
    /// The log has no batch of its epoch before this.
    epoch_began: Option<Offset>,
    /// The first sequence of its last batch whose request failed for good, and where the log ended then.
    failed: Option<(i32, Offset)>,
    /// Where its batches ended when it last left a connection or came from another leader, if its transaction before was aborted.
    doubted_end: Option<Offset>,
    /// It has written since the last sweep, so its first batch may still await a permit.
    is_recent: bool,
}

impl Writers {
    /// False if the producer has left this connection, or may have. An older epoch is for the log to refuse.
    pub fn admit(
        &mut self,
        id: PartitionId,
        batch: Sequence,
        connection: ConnectionId,
        replicas: &Replicas,
    ) -> bool {
        if self.newest.len() >= self.left_by_sweep + FEWEST_SWEPT.max(self.left_by_sweep / 2) {
            self.sweep(replicas);
        }
        let (Sequence { producer, epoch, .. }, leading) = (batch, replicas.leading(id).ok());
        let leader_epoch = leading.as_ref().map(|it| it.epoch);
        let end_in_doubt = || {
            let log = leading.as_ref()?.log;
            let marker = log.transactions().last_markers().get(&producer).filter(|it| it.epoch == epoch)?;
            log.end_of_producer(producer).filter(|_| !log.transactions().may_have_committed(marker))
        };
        let new = || Writer {
            epoch,
            connection,
            leader_epoch,
            epoch_began: None,
            failed: None,
            doubted_end: None,
            is_recent: true,
        };
        let writer = self
            .newest
            .entry((id, producer))
            .or_insert_with(|| Writer { doubted_end: end_in_doubt(), ..new() });
        let has_seen_all = writer.leader_epoch == leader_epoch;
        if epoch != writer.epoch {
            if epoch > writer.epoch {
                let epoch_began = leading.as_ref().filter(|_| has_seen_all).map(|it| it.log.end());
                *writer = Writer { epoch_began, doubted_end: end_in_doubt(), ..new() };
            }
            return true;
        }
        // It may have aborted, and begun this transaction at another leader.
        let may_have_gone_on = |log: &Log| {
            let known = log.transactions();
            known.open().contains_key(&producer)
                && known.last_markers().get(&producer).is_some_and(|it| it.epoch == epoch)
        };
        if connection == writer.connection
            && !has_seen_all
            && leading.as_ref().is_some_and(|it| may_have_gone_on(it.log))
        {
            writer.connection.0 += 1;
            (writer.leader_epoch, writer.failed) = (leader_epoch, None);
        }
        if connection < writer.connection {
            return false;
        }
        let failed = writer.failed.filter(|_| has_seen_all && connection == writer.connection);
        let has_moved = connection != writer.connection || !has_seen_all;
        let doubted_end = has_moved.then(end_in_doubt).flatten().or(writer.doubted_end);
        *writer = Writer { epoch_began: writer.epoch_began, failed, doubted_end, ..new() };
        true
    }

    /// Whether its original may be a late write, and have another behind it that its producer will not send again.
    pub fn doubts(&self, id: PartitionId, batch: Sequence, log: &Log) -> bool {
        let end = self.newest.get(&(id, batch.producer)).and_then(|it| it.doubted_end);
        end.is_some_and(|end| log.originals(batch).next().is_some_and(|it| it.end_offset < end))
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
    pub fn shown(&self, id: PartitionId, batch: Sequence, connection: ConnectionId, log: &Log) -> Shown {
        let writer = self.newest.get(&(id, batch.producer)).filter(|it| it.has_sent(batch, connection));
        let Some((writer, marker)) = writer.zip(log.transactions().last_markers().get(&batch.producer))
        else {
            return Shown::None;
        };
        let has_failed = writer.failed.is_some_and(|(first, at)| first == batch.first && at <= marker.offset);
        if marker.epoch < batch.epoch || Some(marker.offset) < writer.epoch_began {
            Shown::NewEpoch
        } else if has_failed && !log.transactions().may_have_committed(marker) {
            Shown::Redone
        } else {
            Shown::None
        }
    }

    /// Keeps no more than the logs do, but for the recent ones.
    fn sweep(&mut self, replicas: &Replicas) {
        self.newest.retain(|&(id, producer), writer| {
            let known = replicas.log(id).map(Log::transactions);
            std::mem::take(&mut writer.is_recent)
                || known.is_some_and(|it| {
                    it.open().contains_key(&producer) || it.last_markers().contains_key(&producer)
                })
        });
        self.left_by_sweep = self.newest.len();
    }
}

impl Writer {
    fn has_sent(&self, batch: Sequence, connection: ConnectionId) -> bool {
        (self.epoch, self.connection) == (batch.epoch, connection)
    }
}
