//! Tells a new coordinator whether a transaction is open in a partition that we lead. Its predecessor may not have written that down.

use shoal_base::{BrokerId, LeaderEpoch, Now, OpenPart, PartitionId, Query, Traces, TransactionMessage};
use shoal_metadata::Topic;
use shoal_partitions::{Message, ReplicaHandle};

use crate::Api;

impl Api {
    pub(super) fn handle_query(
        &mut self,
        now: Now,
        from: BrokerId,
        query: Query,
        replicas: &mut ReplicaHandle,
    ) {
        let (Query { partition, producer, number, coordinator_epoch }, image) = (query, replicas.image());
        let home = image
            .topic_named(Topic::OF_TRANSACTIONS)
            .map(|it| PartitionId { topic: it.id, index: producer.home() });
        let Some((home, topic)) = home.and_then(|it| image.partition(it)).zip(image.topic(partition.topic))
        else {
            return;
        };
        // An earlier coordinator could still permit it, or our leadership may have ended before the asker's term.
        let may_yet_open = home.epoch < coordinator_epoch || self.offset_permits.is_awaited(producer);
        if topic.name != Topic::OF_GROUPS {
            return replicas.send(now, Message::IsOpen { from, query, may_yet_open });
        }
        let is_open = self
            .groups
            .coordinator
            .pending_numbers(replicas, partition.index, producer.id)
            .map(|it| it.contains(&number));
        if let Some(is_open) = is_open.filter(|&is_open| is_open || !may_yet_open) {
            replicas.send_transaction(now, from, TransactionMessage::Reply { query, is_open });
        }
    }

    /// For a coordinator whose log has lost records. The group coordinator speaks for its own partitions.
    pub(super) fn tell_traces(
        &mut self,
        now: Now,
        from: BrokerId,
        (producer, after): (i64, u64),
        mut asked: Vec<(PartitionId, LeaderEpoch)>,
        replicas: &mut ReplicaHandle,
    ) {
        let groups = replicas.image().topic_named(Topic::OF_GROUPS).map(|topic| topic.id);
        let traces_in = |(id, epoch): (PartitionId, _)| {
            replicas.leading(id).ok().filter(|it| it.epoch >= epoch)?;
            let pending = self.groups.coordinator.pending_numbers(replicas, id.index, producer)?;
            let open = pending.into_iter().map(|number| OpenPart::Offsets { number }).collect();
            Some((id, Traces { open, ..Traces::default() }))
        };
        let found = asked.extract_if(.., |(id, _)| Some(id.topic) == groups).filter_map(traces_in).collect();
        replicas.send(now, Message::Traces { from, producer, after, asked, found });
    }
}
