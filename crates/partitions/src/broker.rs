//! Facts about the whole broker, and its ways to other brokers. No log is read for any of them.
//!
//! Each method is that of [`Replicas`] with the same name, and is described there.

use shoal_base::{BrokerId, ClusterTime, Now, Timekeeper, TransactionMessage};
use shoal_metadata::{Broker, Image, Issued, Partition};
use shoal_replication::{Arrival, Replicas};
use shoal_status::Load;

use crate::ReplicaHandle;
use crate::deciders::Order;

impl ReplicaHandle {
    #[inline]
    pub fn image(&self) -> &Image {
        &self.image
    }

    pub fn me(&self) -> BrokerId {
        self.me.id
    }

    #[inline]
    pub fn timekeeper(&self) -> &Timekeeper {
        if self.deciders.are_away() { &self.timekeeper } else { self.first().timekeeper() }
    }

    pub fn own_registration(&self) -> Option<&Broker> {
        self.image.broker(self.me.id).filter(|broker| broker.incarnation() == self.me.incarnation)
    }

    pub fn partners(&self) -> &[BrokerId] {
        self.first().partners()
    }

    pub fn is_cut_off(&self) -> bool {
        self.first().is_cut_off()
    }

    pub fn beyond_a_cut(&self) -> &[BrokerId] {
        self.first().beyond_a_cut()
    }

    pub fn is_led_in_vain(&self, partition: &Partition) -> bool {
        self.first().is_led_in_vain(partition)
    }

    pub fn is_wholly_on_our_side(&self, partition: &Partition) -> bool {
        self.first().is_wholly_on_our_side(partition)
    }

    pub fn may_be_replaced(&self) -> bool {
        self.first().may_be_replaced()
    }

    pub fn lacks_link_to(&self, broker: BrokerId) -> bool {
        self.first().lacks_link_to(broker)
    }

    pub fn may_be_down_unfenced(&self, broker: BrokerId) -> bool {
        broker != self.me.id && self.first().may_be_down_unfenced(broker)
    }

    pub fn refuses_overdue_writes(&self) -> bool {
        self.deciders.all().any(|it| it.replicas.refuses_overdue_writes())
    }

    pub fn note_arrival(&mut self) -> Arrival {
        self.deciders.note_arrival()
    }

    pub fn ask_for_read_index(&mut self, arrival: Arrival) {
        self.deciders.get_mut(0).replicas.ask_for_read_index(arrival);
    }

    pub fn read_index_for(&self, arrival: Arrival) -> Option<Issued> {
        self.first().read_index_for(arrival)
    }

    pub fn confirm_time(&mut self, now: Now) {
        let first = self.deciders.get_mut(0);
        let now = first.advance(now);
        first.replicas.confirm_time(now);
    }

    pub fn confirmed_time(&self) -> Option<ClusterTime> {
        self.first().confirmed_time()
    }

    pub fn send_transaction(&mut self, now: Now, to: BrokerId, message: TransactionMessage) {
        self.order_transaction(now, to, message, false);
    }

    pub fn send_transaction_around(&mut self, now: Now, to: BrokerId, message: TransactionMessage) {
        self.order_transaction(now, to, message, true);
    }

    pub fn next_transaction(&mut self) -> Option<(BrokerId, TransactionMessage)> {
        let reported = self.deciders.report.transactions.pop_front();
        reported.or_else(|| self.deciders.stirred_at_home().find_map(|it| it.replicas.next_transaction()))
    }

    fn order_transaction(&mut self, now: Now, to: BrokerId, message: TransactionMessage, is_around: bool) {
        self.deciders.order(now, 0, Order::SendTransaction { to, message: Box::new(message), is_around });
    }

    fn first(&self) -> &Replicas {
        &self.deciders.get(0).replicas
    }

    /// The partitions' part of a health check.
    pub fn load(&mut self, now: Now) -> Load {
        let unerased = self.first().store().unerased_for();
        let mut load =
            Load { unerased_seconds: unerased.map_or(0, |time| time.as_secs().max(1)), ..Load::default() };
        let (now, portions) = self.deciders.all_caught_up(now);
        let mut all = Vec::from_iter(portions.map(|it| &mut it.replicas));
        load.slow_peers = Replicas::slow_peers_if_near(now, &mut all);
        for replicas in all {
            let producers = replicas.producer_usage();
            load.producer_state_bytes += producers.bytes;
            load.evicted_producers += producers.evictions;
            load.refuses_overdue_writes |= replicas.refuses_overdue_writes();
            load.has_long_write_stall |= replicas.has_long_write_stall(now);
        }
        load
    }
}
