//! Tells a new coordinator what a log knows of a transaction. Its predecessor may not have written that down.

use shoal_base::{BrokerId, LeaderEpoch, Marker, Now, PartitionId, Query, Traces, TransactionMessage};
use shoal_replication::Replicas;

use super::Participant;

impl Participant {
    /// `None` unless we lead in that epoch or a later one, and know. The coordinator then asks again.
    pub fn traces_in(
        &mut self,
        now: Now,
        (id, epoch): (PartitionId, LeaderEpoch),
        (producer, after): (i64, u64),
        replicas: &mut Replicas,
    ) -> Option<Traces> {
        replicas.leading(id).ok().filter(|it| it.epoch >= epoch)?;
        self.searches.traces_in(now, (id, producer, after), replicas)
    }

    /// Says nothing of one that is not open but may yet be. The coordinator asks again.
    pub fn tell_if_open(
        &self,
        now: Now,
        to: BrokerId,
        query: Query,
        may_yet_open: bool,
        replicas: &mut Replicas,
    ) {
        let Query { partition, producer, .. } = query;
        let Ok(is_open) = replicas.leading(partition).map(|it| it.log.transactions().is_open(producer))
        else {
            return;
        };
        let may_open = may_yet_open || self.permits.is_awaited((partition, producer));
        if is_open || !may_open {
            replicas.send_transaction(now, to, TransactionMessage::Reply { query, is_open });
        }
    }
}

pub(crate) fn tell_last_marker(now: Now, to: BrokerId, query: Query, replicas: &mut Replicas) {
    let Ok(log) = replicas.leading(query.partition).map(|leading| leading.log) else { return };
    let marker = log.transactions().last_markers().get(&query.producer.id).map(|last| Marker {
        producer: shoal_base::ProducerEpoch { epoch: last.epoch, ..query.producer },
        number: last.number,
        // A log forgets which of the markers that have left it were aborts.
        commits: last.offset >= log.start().max(log.purged()) && log.transactions().may_have_committed(last),
        coordinator_epoch: last.coordinator_epoch,
    });
    replicas.send_transaction(now, to, TransactionMessage::LastMarker { query, marker });
}
