//! The newest connection over which each transactional producer has written to each partition.
//!
//! In the explicit flow nothing in a batch says which transaction it is of. But a producer that gives a write up hangs up, and
//! goes on over a new connection. What then comes over the old one may be of an aborted transaction, whatever its sequence.

use rustc_hash::FxHashMap;
use shoal_base::{PartitionId, ProducerEpoch};
use shoal_replication::Replicas;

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
    connection: ConnectionId,
    /// It has written since the last sweep, so its first batch may still await a permit.
    is_recent: bool,
}

impl Writers {
    /// False if the producer has left this connection. An older epoch is for the log to refuse.
    pub fn admit(
        &mut self,
        (id, ProducerEpoch { id: producer, epoch }): (PartitionId, ProducerEpoch),
        connection: ConnectionId,
        replicas: &Replicas,
    ) -> bool {
        if self.newest.len() >= self.left_by_sweep + FEWEST_SWEPT.max(self.left_by_sweep / 2) {
            self.sweep(replicas);
        }
        let writer = || Writer { epoch, connection, is_recent: true };
        let newest = self.newest.entry((id, producer)).or_insert_with(writer);
        if (epoch, connection) >= (newest.epoch, newest.connection) {
            *newest = writer();
        }
        epoch != newest.epoch || connection == newest.connection
    }

    /// Keeps no more than the logs do, but for the recent ones.
    fn sweep(&mut self, replicas: &Replicas) {
        self.newest.retain(|&(id, producer), writer| {
            let known = replicas.log(id).map(|log| log.transactions());
            std::mem::take(&mut writer.is_recent)
                || known.is_some_and(|it| {
                    it.open().contains_key(&producer) || it.last_markers().contains_key(&producer)
                })
        });
        self.left_by_sweep = self.newest.len();
    }
}
