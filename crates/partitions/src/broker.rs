//! Facts about the whole broker, and its ways to other brokers. No log is read for any of them.
//!
//! Each method is that of [`Replicas`](shoal_replication::Replicas) with the same name, and is described there.

use shoal_base::{BrokerId, ClusterTime, Now, Timekeeper, TransactionMessage};
use shoal_metadata::{Broker, Image, Issued, Partition};
use shoal_replication::Arrival;
use shoal_status::Load;

use crate::ReplicaHandle;

impl ReplicaHandle {
    #[inline]
    pub fn image(&self) -> &Image {
        self.replicas.image()
    }

    #[inline]
    pub fn timekeeper(&self) -> &Timekeeper {
        self.replicas.timekeeper()
    }

    pub fn own_registration(&self) -> Option<&Broker> {
        self.replicas.own_registration()
    }

    pub fn partners(&self) -> &[BrokerId] {
        self.replicas.partners()
    }

    pub fn is_cut_off(&self) -> bool {
        self.replicas.is_cut_off()
    }

    pub fn beyond_a_cut(&self) -> &[BrokerId] {
        self.replicas.beyond_a_cut()
    }

    pub fn is_led_in_vain(&self, partition: &Partition) -> bool {
        self.replicas.is_led_in_vain(partition)
    }

    pub fn is_wholly_on_our_side(&self, partition: &Partition) -> bool {
        self.replicas.is_wholly_on_our_side(partition)
    }

    pub fn may_be_replaced(&self) -> bool {
        self.replicas.may_be_replaced()
    }

    pub fn lacks_link_to(&self, broker: BrokerId) -> bool {
        self.replicas.lacks_link_to(broker)
    }

    pub fn refuses_overdue_writes(&self) -> bool {
        self.replicas.refuses_overdue_writes()
    }

    pub fn note_arrival(&mut self) -> Arrival {
        self.replicas.note_arrival()
    }

    pub fn ask_for_read_index(&mut self, arrival: Arrival) {
        self.replicas.ask_for_read_index(arrival);
    }

    pub fn read_index_for(&self, arrival: Arrival) -> Option<Issued> {
        self.replicas.read_index_for(arrival)
    }

    pub fn confirm_time(&mut self, now: Now) {
        self.replicas.confirm_time(now);
    }

    pub fn confirmed_time(&self) -> Option<ClusterTime> {
        self.replicas.confirmed_time()
    }

    pub fn send_transaction(&mut self, now: Now, to: BrokerId, message: TransactionMessage) {
        self.replicas.send_transaction(now, to, message);
    }

    pub fn send_transaction_around(&mut self, now: Now, to: BrokerId, message: TransactionMessage) {
        self.replicas.send_transaction_around(now, to, message);
    }

    pub fn next_transaction(&mut self) -> Option<(BrokerId, TransactionMessage)> {
        self.replicas.next_transaction()
    }

    /// The partitions' part of a health check.
    pub fn load(&mut self, now: Now) -> Load {
        let replicas = &mut self.replicas;
        let producers = replicas.producer_usage();
        Load {
            unerased_seconds: replicas.store().unerased_for().map_or(0, |time| time.as_secs().max(1)),
            producer_state_bytes: producers.bytes,
            evicted_producers: producers.evictions,
            slow_peers: replicas.slow_peers_if_near(now),
            refuses_overdue_writes: replicas.refuses_overdue_writes(),
            has_long_write_stall: replicas.has_long_write_stall(now),
            ..Load::default()
        }
    }
}
