//! A partition's side of transactions, with the test as their coordinator.

mod reuse;

use shoal_base::{
    About, Batch, BrokerId, Marker, NewBatch, ProducerEpoch, Ruling, Sequence, TRANSACTION_PARTITIONS,
    TransactionMessage,
};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::{
    DescribeProducersRequest, ListOffsetsRequest, ProduceRequest, TransactionalId,
};
use shoal_metadata::{Partition, Record, Topic};
use shoal_records::{Codec, marker_of};
use shoal_replication::{Inquiry, Waiter};
use uuid::Uuid;

use crate::cluster::{Client, Cluster, partition, registration};
use crate::requests::{batch, fetch, fetched, produce, small, topic};
use crate::samples::{add, of};

const ID: i64 = 7;

/// Broker 2 coordinates. It has no link, so all that is said to it ends in `inquiries`.
fn cluster() -> Cluster {
    let mut cluster = Cluster::new(1).upgraded();
    let id = cluster.image.next_topic_id();
    cluster.commit([
        Record::TopicCreated { id, uuid: Uuid::from_u128(5), name: Topic::OF_TRANSACTIONS.into() },
        Record::PartitionsAdded(id, vec![Partition::new([BrokerId(2)]); TRANSACTION_PARTITIONS as usize]),
    ]);
    cluster
}

fn marker(epoch: i16, number: u64, commits: bool) -> Marker {
    Marker { producer: ProducerEpoch { id: ID, epoch }, number, commits, coordinator_epoch: 3 }
}

fn permit(number: u64) -> Ruling {
    Ruling::Permit { number, earlier: Vec::new() }
}

fn transactional(epoch: i16, first: i32) -> NewBatch {
    let mut batch = batch(&[1], 5, Codec::None, Some(Sequence { producer: ID, epoch, first, last: first }));
    batch.set_transactional();
    batch
}

impl Cluster {
    fn leader(&self) -> usize {
        self.image.partition(partition(0)).unwrap().leader.unwrap().0 as usize
    }

    fn offer(&mut self, version: i16, epoch: i16, first: i32) -> (Client, i16) {
        let (client, request) = (self.connect(self.leader()), produce(&[(0, &transactional(epoch, first))]));
        self.send(client, version, &request.with_transactional_id(Some(TransactionalId("t".into()))));
        (client, version)
    }

    fn outcome(&mut self, (client, version): (Client, i16)) -> Option<Result<i64, ErrorCode>> {
        let response = self.receive::<ProduceRequest>(client, version)?;
        let outcome = &response.responses[0].partition_responses[0];
        Some(ErrorCode::try_from_code(outcome.error_code).map_or(Ok(outcome.base_offset), Err))
    }

    fn said(&mut self) -> Vec<TransactionMessage> {
        let messages = |it| if let Inquiry::OfTransactions(messages) = it { messages } else { Vec::new() };
        self.inquiries.drain(..).flat_map(messages).collect()
    }

    fn question(&mut self) -> (u64, About) {
        match self.said().pop() {
            Some(TransactionMessage::Ask { serial, about, .. }) => (serial, about),
            other => panic!("{other:?} is no question"),
        }
    }

    fn say(&mut self, message: TransactionMessage) {
        let (leader, inquiry) = (self.leader(), Inquiry::OfTransactions(vec![message]));
        self.tell(leader, |it, _| it.handle_inquiry(registration(2).sender(), inquiry));
        self.settle();
    }

    fn rule(&mut self, serial: u64, ruling: Ruling) {
        self.say(TransactionMessage::Answer { serial, partition: partition(0), ruling });
    }

    fn mark(&mut self, marker: Marker) {
        self.say(TransactionMessage::Mark { partition: partition(0), markers: vec![marker] });
        assert_eq!(self.said(), [TransactionMessage::Marked { partition: partition(0), marker }]);
    }

    fn begin(&mut self, epoch: i16, first: i32, ruling: Ruling) -> Option<Result<i64, ErrorCode>> {
        let write = self.offer(11, epoch, first);
        let (serial, _) = self.question();
        self.rule(serial, ruling);
        self.outcome(write)
    }

    /// What `read_committed` gives: where the batches start, the last stable offset and the high watermark.
    fn stable(&mut self) -> (Vec<i64>, i64, i64) {
        let response =
            self.ask(self.leader(), 12, &fetch(&[(0, 0)]).with_isolation_level(1).with_max_wait_ms(0));
        let part = &response.responses[0].partitions[0];
        let latest = of(|it: &mut ListOffsetsRequest| {
            (it.isolation_level, add(&mut it.topics).name) = (1, topic());
            add(&mut it.topics[0].partitions).timestamp = -1;
        });
        assert_eq!(
            self.ask(self.leader(), 7, &latest).topics[0].partitions[0].offset,
            part.last_stable_offset
        );
        (fetched(&response).remove(0).2, part.last_stable_offset, part.high_watermark)
    }
}

#[test]
fn only_a_first_batch_waits_for_a_permit_and_those_behind_it_keep_their_order() {
    let mut cluster = cluster();
    let writes = [0, 1].map(|first| cluster.offer(12, 0, first));
    let (serial, about) = cluster.question();
    assert_eq!((about, cluster.outcome(writes[0])), (About::Add("t".into()), None));
    cluster.rule(serial, permit(1));
    let third = cluster.offer(12, 0, 2);
    assert_eq!([writes[0], writes[1], third].map(|it| cluster.outcome(it)), [0, 1, 2].map(|it| Some(Ok(it))));
    assert_eq!(cluster.said(), []);
}

#[test]
fn committed_reads_stop_at_an_open_transaction_and_leave_out_an_aborted_one() {
    let mut cluster = cluster();
    cluster.begin(0, 0, permit(1));
    cluster.write(0, &small());
    assert_eq!(cluster.stable(), (vec![], 0, 2));
    cluster.mark(marker(0, 1, false));
    let client = cluster.connect(0);
    cluster.write_in(2, client, 1, 5);
    assert_eq!(cluster.stable(), (vec![1, 2], 3, 4));
    cluster.mark(marker(0, 2, true));
    assert_eq!(cluster.stable(), (vec![1, 2, 3, 4], 5, 5));
    assert_eq!(fetched(&cluster.ask(0, 12, &fetch(&[(0, 0)])))[0].2, [0, 1, 2, 3, 4]);
}

#[test]
fn a_read_that_ends_in_aborted_batches_ends_with_a_marker_and_not_with_an_empty_batch() {
    let mut cluster = cluster();
    cluster.begin(0, 0, permit(1));
    cluster.offer(11, 0, 1);
    cluster.mark(marker(0, 1, false));
    let mut request = fetch(&[(0, 0)]).with_isolation_level(1);
    request.topics[0].partitions[0].partition_max_bytes = 2 * transactional(0, 0).len() as i32;
    let mut records = cluster.ask(0, 12, &request).responses.remove(0).partitions.remove(0).records.unwrap();
    let first = Batch::split_from(&mut records).unwrap();
    assert_eq!((first.header().base_offset(), marker_of(&first).map(|it| it.commits)), (1, Some(false)));
}

#[test]
fn a_marker_is_neither_confirmed_nor_passed_before_it_is_committed() {
    let mut cluster = cluster();
    cluster.begin(0, 0, permit(1));
    cluster.silent = true;
    for _ in 0..2 {
        cluster.say(TransactionMessage::Mark { partition: partition(0), markers: vec![marker(0, 1, true)] });
    }
    let log = cluster.brokers[0].replicas.log(partition(0)).unwrap();
    assert_eq!((log.last_stable(), log.end(), cluster.said()), (0, 2, vec![]));
    cluster.silent = false;
    cluster.settle();
    assert_eq!(cluster.said().len(), 2);
}

#[test]
fn a_late_marker_does_not_end_the_next_transaction_even_at_another_leader() {
    let mut cluster = cluster();
    cluster.begin(0, 0, permit(1));
    assert_eq!(
        cluster.begin(1, 0, Ruling::Permit { number: 2, earlier: vec![marker(1, 1, true)] }),
        Some(Ok(2))
    );
    cluster.elect(0, 1);
    cluster.wait(100);
    cluster.mark(marker(1, 1, true));
    assert_eq!(cluster.stable(), (vec![0, 1], 2, 3));
}

#[test]
fn a_write_never_lands_behind_its_marker() {
    let mut cluster = cluster();
    let write = cluster.offer(11, 0, 0);
    let (serial, _) = cluster.question();
    cluster.mark(marker(0, 1, false));
    cluster.rule(serial, permit(1));
    cluster.wait(100);
    assert_eq!(shoal_base::marks::times_reached("api: a permit comes after its transaction's marker"), 1);
    let (serial, _) = cluster.question();
    cluster.rule(serial, Ruling::NotOpen);
    assert_eq!(cluster.outcome(write), Some(Err(ErrorCode::TransactionAbortable)));
    cluster.mark(marker(1, 2, false));
    let zombie = cluster.offer(11, 0, 0);
    assert_eq!(cluster.outcome(zombie), Some(Err(ErrorCode::InvalidProducerEpoch)));
    assert_eq!(cluster.stable(), (vec![0, 1], 2, 2));
}

#[test]
fn a_refusal_holds_only_for_the_batches_that_came_before_the_question() {
    let mut cluster = cluster();
    let writes = [0, 0].map(|first| cluster.offer(10, 0, first));
    for ruling in [Ruling::NotOpen, permit(1)] {
        let (serial, _) = cluster.question();
        cluster.rule(serial, ruling);
    }
    assert_eq!(writes.map(|it| cluster.outcome(it)), [Some(Err(ErrorCode::InvalidTxnState)), Some(Ok(0))]);
}

#[test]
fn a_parked_batch_is_refused_in_time_without_a_coordinator_and_at_once_by_a_deposed_leader() {
    let mut cluster = cluster();
    let write = cluster.offer(11, 0, 0);
    cluster.wait(2100);
    assert_eq!(cluster.outcome(write), Some(Err(ErrorCode::NotEnoughReplicas)));
    let write = cluster.offer(11, 0, 0);
    cluster.elect(0, 1);
    assert_eq!(cluster.outcome(write), Some(Err(ErrorCode::NotLeaderOrFollower)));
}

#[test]
fn a_new_leader_aborts_a_transaction_that_no_coordinator_knows_unless_its_producer_has_gone_on() {
    let mut cluster = cluster();
    cluster.begin(0, 0, permit(1));
    cluster.elect(0, 1);
    cluster.wait(4100);
    let (serial, about) = cluster.question();
    cluster.offer(11, 0, 1);
    cluster.rule(serial, Ruling::NotOpen);
    assert_eq!((about, cluster.stable()), (About::Overdue, (vec![], 0, 2)));
    for (ruling, stable) in [(Ruling::Pending, (vec![], 0, 2)), (Ruling::NotOpen, (vec![2], 3, 3))] {
        cluster.wait(2000);
        let (serial, _) = cluster.question();
        cluster.rule(serial, ruling);
        assert_eq!(cluster.stable(), stable);
    }
    cluster.wait(5000);
    assert_eq!(cluster.said(), []);
}

#[test]
fn a_transactional_batch_needs_a_transactional_id() {
    let nameless = cluster().write(0, &transactional(0, 0));
    assert_eq!(nameless.error_code, ErrorCode::TransactionalIdAuthorizationFailed.code());
}

#[test]
fn a_producer_with_an_open_transaction_may_write_nothing_else() {
    let mut cluster = cluster();
    cluster.begin(0, 0, permit(1));
    let plain = batch(&[1], 5, Codec::None, Some(Sequence { producer: ID, epoch: 0, first: 1, last: 1 }));
    assert_eq!(cluster.write(0, &plain).error_code, ErrorCode::InvalidTxnState.code());
}

#[test]
fn a_partition_with_too_many_aborted_transactions_refuses_a_new_one_at_once() {
    let mut cluster = cluster();
    for first in 0..500_000 {
        let (now, replicas) = (cluster.now, &mut cluster.brokers[0].replicas);
        replicas.append(now, partition(0), transactional(0, first), Waiter::NOBODY).unwrap();
        replicas
            .append_marker(now, partition(0), marker(0, first as u64 + 1, false), Waiter::NOBODY)
            .unwrap();
        if first % 1000 == 999 {
            cluster.settle();
        }
    }
    let write = cluster.offer(11, 0, 500_000);
    assert_eq!(cluster.outcome(write), Some(Err(ErrorCode::PolicyViolation)));
    assert_eq!(cluster.write(0, &small()).base_offset, 1_000_000);
}

#[test]
fn every_replica_describes_the_open_transaction_and_the_last_marker() {
    let mut cluster = cluster();
    cluster.begin(0, 0, permit(1));
    cluster.mark(marker(1, 1, true));
    cluster.begin(1, 0, permit(2));
    let request = of(|it: &mut DescribeProducersRequest| {
        let asked = add(&mut it.topics);
        (asked.name, asked.partition_indexes) = (topic(), vec![0]);
    });
    for broker in [0, 1] {
        let response = cluster.ask(broker, 0, &request);
        let [it] = &response.topics[0].partitions[0].active_producers[..] else { panic!("one producer") };
        let told = (it.producer_epoch, it.last_sequence, it.coordinator_epoch, it.current_txn_start_offset);
        assert_eq!((it.producer_id.0, told), (ID, (1, 0, 3, 2)));
    }
}
