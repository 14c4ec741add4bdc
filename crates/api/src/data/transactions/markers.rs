//! Appends markers, and tells their coordinators once they are safe. After any failure the coordinator sends them again.

use shoal_base::{BrokerId, Marker, Now, PartitionId, ProducerEpoch, TransactionMessage, mark};
use shoal_replication::{Refusal, Replicas, Waiter};
use slab::Slab;

const OURS: u64 = 1 << 61;
/// Of a marker whose own outcome matters to nobody.
const UNHEARD: Waiter = Waiter(OURS | u32::MAX as u64);

#[derive(Default)]
pub(crate) struct Markers {
    /// What to tell whom. Replication gives each an outcome within seconds.
    waiting: Slab<(BrokerId, TransactionMessage)>,
}

impl Markers {
    pub fn owns(waiter: Waiter) -> bool {
        waiter.0 >> OURS.ilog2() == 1
    }

    pub(super) fn handle_mark(
        &mut self,
        now: Now,
        from: BrokerId,
        partition: PartitionId,
        markers: &[Marker],
        replicas: &mut Replicas,
    ) {
        let (Some(&marker), vacancy) = (markers.last(), self.waiting.vacant_entry()) else { return };
        let waiter = Waiter(OURS | vacancy.key() as u64);
        let appended = append_lacking(now, partition, markers, replicas);
        if appended.and_then(|()| replicas.await_log_end(now, partition, waiter)).is_ok() {
            vacancy.insert((from, TransactionMessage::Marked { partition, marker }));
        }
    }

    pub fn handle_written(&mut self, now: Now, waiter: Waiter, is_safe: bool, replicas: &mut Replicas) {
        if let Some((to, marked)) = self.waiting.try_remove((waiter.0 ^ OURS) as usize).filter(|_| is_safe) {
            replicas.send_transaction(now, to, marked);
        }
    }
}

pub(super) fn append_lacking(
    now: Now,
    id: PartitionId,
    markers: &[Marker],
    replicas: &mut Replicas,
) -> Result<(), Refusal> {
    for &marker in markers {
        let transactions = replicas.leading(id)?.log.transactions();
        if transactions.lacks(marker) {
            replicas.append_marker(now, id, marker, UNHEARD)?;
        } else {
            mark!("api: a marker comes again");
            mark!("api: a late marker meets a later transaction", if transactions.open().contains_key(&marker.producer.id));
        }
    }
    Ok(())
}

/// Ends whatever the producer has open, on no coordinator's word. Markers up to `number` are then taken for repeats.
pub(super) fn abort(
    now: Now,
    id: PartitionId,
    producer: ProducerEpoch,
    number: u64,
    replicas: &mut Replicas,
) -> Result<(), Refusal> {
    replicas.append_marker(
        now,
        id,
        Marker { producer, number, commits: false, coordinator_epoch: -1 },
        UNHEARD,
    )
}
