//! Tells a new coordinator whether a transaction is open in a partition that we lead. Its predecessor may not have written that down.

use shoal_base::{
    BrokerId, LeaderEpoch, Marker, Now, OpenPart, PartitionId, Query, Traces, TransactionMessage,
};
use shoal_metadata::Topic;
use shoal_replication::Replicas;

use crate::Api;

impl Api {
    pub(super) fn handle_query(&mut self, now: Now, from: BrokerId, query: Query, replicas: &mut Replicas) {
        if let Some(is_open) = self.is_open_here(query, replicas) {
            replicas.send_transaction(now, from, TransactionMessage::Reply { query, is_open });
        }
    }

    /// For a coordinator whose log has lost records. It asks again about the partitions that the answer leaves out.
    pub(super) fn tell_traces(
        &mut self,
        now: Now,
        to: BrokerId,
        (producer, after): (i64, u64),
        asked: Vec<(PartitionId, LeaderEpoch)>,
        replicas: &mut Replicas,
    ) {
        let groups = replicas.image().topic_named(Topic::OF_GROUPS).map(|topic| topic.id);
        let traces_in = |(id, epoch): (PartitionId, _)| {
            replicas.leading(id).ok().filter(|it| it.epoch >= epoch)?;
            if Some(id.topic) != groups {
                return Some((
                    id,
                    self.participant.searches.traces_in(now, (id, producer, after), replicas)?,
                ));
            }
            let pending = self.groups.coordinator.pending_numbers(replicas, id.index, producer)?;
            let open = pending.into_iter().map(|number| OpenPart::Offsets { number }).collect();
            Some((id, Traces { open, ..Traces::default() }))
        };
        let partitions = asked.into_iter().filter_map(traces_in).collect();
        replicas.send_transaction(now, to, TransactionMessage::Traces { producer, after, partitions });
    }

    /// `None` while an earlier coordinator could still permit it, or our leadership may have ended before the asker's term.
    fn is_open_here(&mut self, query: Query, replicas: &Replicas) -> Option<bool> {
        let (Query { partition, producer, number, coordinator_epoch }, image) = (query, replicas.image());
        let home =
            PartitionId { topic: image.topic_named(Topic::OF_TRANSACTIONS)?.id, index: producer.home() };
        let is_open = if image.topic(partition.topic)?.name == Topic::OF_GROUPS {
            self.groups.coordinator.pending_numbers(replicas, partition.index, producer.id)?.contains(&number)
        } else {
            replicas.leading(partition).ok()?.log.transactions().is_open(producer)
        };
        let may_open = image.partition(home)?.epoch < coordinator_epoch
            || self.participant.permits.is_awaited((partition, producer))
            || self.offset_permits.is_awaited(producer);
        (is_open || !may_open).then_some(is_open)
    }
}

pub(super) fn tell_last_marker(now: Now, to: BrokerId, query: Query, replicas: &mut Replicas) {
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
