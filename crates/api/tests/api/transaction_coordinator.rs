//! Transactions from their producer's side. Broker 0 leads and coordinates everything at first, and broker 1 can take over.

mod failovers;
mod hang_ups;
mod late;
mod lost_decisions;
mod mirrored;

use shoal_base::{Batch, BrokerId, LeaderEpoch, PartitionId, ProducerEpoch, Sequence};
use shoal_kafka_codec::ErrorCode::{self, *};
use shoal_kafka_codec::messages::*;
use shoal_metadata::{Mirror, Partition, Record, Settings, Topic};
use shoal_records::Codec;
use shoal_status::{Standstill, Standstills};
use uuid::Uuid;

use crate::cluster::{Client, Cluster, partition};
use crate::requests::{batch, fetch, produce, topic};
use crate::samples::{GROUP, TRANSACTIONAL_ID, add, of};
use Flow::{Explicit, Implicit};

const TIMEOUT_MS: i32 = 10_000;
const ABORTED_AFTER_MS: u64 = 11_000;

#[derive(Clone, Copy, PartialEq)]
enum Flow {
    Explicit,
    Implicit,
}

type Outcome<T = ()> = Result<T, ErrorCode>;

fn outcome(code: i16) -> Outcome {
    ErrorCode::try_from_code(code).map_or(Ok(()), Err)
}

fn id() -> TransactionalId {
    TransactionalId(TRANSACTIONAL_ID.into())
}

fn cluster() -> Cluster {
    with_coordinators(Cluster::new(3).upgraded())
}

fn with_coordinators(cluster: Cluster) -> Cluster {
    let mut cluster = crate::groups::with_groups(cluster);
    cluster.create(Topic::OF_TRANSACTIONS, Uuid::from_u128(2), 50);
    cluster
}

fn init(was: Option<ProducerEpoch>) -> InitProducerIdRequest {
    let ProducerEpoch { id: producer, epoch } = was.unwrap_or(ProducerEpoch { id: -1, epoch: -1 });
    of(|it: &mut InitProducerIdRequest| {
        (it.transactional_id, it.transaction_timeout_ms) = (Some(id()), TIMEOUT_MS);
        (it.producer_id, it.producer_epoch) = (producer.into(), epoch);
    })
}

fn stable_offsets() -> OffsetFetchRequest {
    of(|it: &mut OffsetFetchRequest| {
        let asked = add(it.topics.insert(Vec::new()));
        (asked.name, asked.partition_indexes, it.group_id, it.require_stable) =
            (topic(), vec![0], GroupId(GROUP.into()), true);
    })
}

impl Cluster {
    fn home(&self) -> PartitionId {
        shoal_transactions::home_of(&self.image, TRANSACTIONAL_ID).unwrap()
    }

    fn home_of_group(&self) -> PartitionId {
        shoal_groups::home_of(&self.image, GROUP).unwrap()
    }

    fn led_by(&self, id: PartitionId) -> usize {
        self.image.partition(id).unwrap().leader.unwrap().0 as usize
    }

    fn hand_over(&mut self, id: PartitionId, leader: Option<i32>) {
        let before = self.image.partition(id).unwrap().clone();
        let (leader, epoch, version) = (leader.map(BrokerId), before.epoch.next(), before.version + 1);
        self.commit([Record::PartitionChanged(id, Partition { leader, epoch, version, ..before })]);
        self.wait(50);
    }

    fn records_of_coordinator(&self) -> i64 {
        self.brokers[0].replicas.log(self.home()).unwrap().end()
    }

    /// How many records of the partition are committed for its readers, and whether an open transaction holds those up.
    fn readable(&mut self, index: u32) -> (i32, bool) {
        let request = fetch(&[(index as i32, 0)]).with_isolation_level(1).with_max_wait_ms(0);
        let found =
            self.ask(self.led_by(partition(index)), 12, &request).responses.remove(0).partitions.remove(0);
        let mut bytes = found.records.unwrap_or_default();
        let batches = std::iter::from_fn(|| Batch::split_from(&mut bytes).ok());
        let count = batches.filter(|it| !it.header().is_control()).map(|it| it.header().record_count()).sum();
        (count, found.last_stable_offset < found.high_watermark)
    }

    fn stable_offset(&mut self) -> Outcome<i64> {
        let request = stable_offsets();
        let found =
            self.ask(self.led_by(self.home_of_group()), 7, &request).topics.remove(0).partitions.remove(0);
        outcome(found.error_code).map(|()| found.committed_offset)
    }

    fn state(&mut self) -> Outcome<String> {
        let request = DescribeTransactionsRequest::default().with_transactional_ids(vec![id()]);
        let found = self.ask(self.led_by(self.home()), 0, &request).transaction_states.remove(0);
        outcome(found.error_code).map(|()| found.transaction_state.to_string())
    }

    /// Gives what the shard of our id says.
    fn pause(&mut self, ms: u32) -> Option<Standstill> {
        let tag = ms.to_be_bytes().to_vec().into();
        let request = ListTransactionsRequest::default().with_unknown_tagged_field(Standstill::TAG, tag);
        let response = self.ask(self.led_by(self.home()), 0, &request);
        let told: Standstills =
            shoal_base::decode(&response.unknown_tagged_fields[&Standstill::TAG]).unwrap();
        told.here.into_iter().find(|it| it.shard == self.home().index)
    }

    pub fn set(&mut self, name: &str, value: &str) {
        self.commit([Record::SettingsChanged(Box::new(
            Settings::parse([(name.into(), value.into())].into()).unwrap(),
        ))]);
    }
}

#[derive(Clone, Copy)]
struct Producer {
    flow: Flow,
    me: ProducerEpoch,
    sequences: [i32; 3],
}

impl Producer {
    fn new(cluster: &mut Cluster, flow: Flow) -> Self {
        let response = cluster.ask(cluster.led_by(cluster.home()), 5, &init(None));
        assert_eq!(outcome(response.error_code), Ok(()));
        Self {
            flow,
            me: ProducerEpoch { id: response.producer_id.0, epoch: response.producer_epoch },
            sequences: [0; 3],
        }
    }

    fn adding(&self, indexes: Vec<i32>) -> AddPartitionsToTxnRequest {
        of(|it: &mut AddPartitionsToTxnRequest| {
            (it.v3_and_below_producer_id, it.v3_and_below_producer_epoch) =
                (self.me.id.into(), self.me.epoch);
            let asked = add(&mut it.v3_and_below_topics);
            (asked.name, asked.partitions, it.v3_and_below_transactional_id) = (topic(), indexes, id());
        })
    }

    fn write(&mut self, cluster: &mut Cluster, index: u32) -> Outcome {
        if self.flow == Explicit {
            added(&cluster.ask(cluster.led_by(cluster.home()), 3, &self.adding(vec![index as i32])))?;
        }
        self.write_without_adding(cluster, index)
    }

    fn write_without_adding(&mut self, cluster: &mut Cluster, index: u32) -> Outcome {
        let first = self.sequences[index as usize];
        let mut records = batch(
            &[1],
            10,
            Codec::None,
            Some(Sequence { producer: self.me.id, epoch: self.me.epoch, first, last: first }),
        );
        records.set_transactional();
        let request = produce(&[(index as i32, &records)]).with_transactional_id(Some(id()));
        let (over, version) =
            (cluster.connect(cluster.led_by(partition(index))), if self.flow == Implicit { 12 } else { 9 });
        let mut send =
            || cluster.call(over, version, &request).responses.remove(0).partition_responses.remove(0);
        let answer = match send() {
            it if it.error_message.as_ref().is_some_and(|it| it.contains("a late one")) => send(),
            it => it,
        };
        outcome(answer.error_code).map(|()| self.sequences[index as usize] += 1)
    }

    fn adding_offsets(&self) -> AddOffsetsToTxnRequest {
        let request = AddOffsetsToTxnRequest::default()
            .with_transactional_id(id())
            .with_group_id(GroupId(GROUP.into()));
        request.with_producer_id(self.me.id.into()).with_producer_epoch(self.me.epoch)
    }

    fn commit_offset(&self, cluster: &mut Cluster, offset: i64) -> Outcome {
        if self.flow == Explicit {
            outcome(cluster.ask(cluster.led_by(cluster.home()), 3, &self.adding_offsets()).error_code)?;
        }
        let response =
            cluster.ask(cluster.led_by(cluster.home_of_group()), self.version(), &self.committing(offset));
        outcome(response.topics[0].partitions[0].error_code)
    }

    fn committing(&self, offset: i64) -> TxnOffsetCommitRequest {
        let (group, ProducerEpoch { id: producer, epoch }) = (GroupId(GROUP.into()), self.me);
        of(|it: &mut TxnOffsetCommitRequest| {
            (it.transactional_id, it.group_id, it.producer_id, it.producer_epoch) =
                (id(), group, producer.into(), epoch);
            add(&mut it.topics).name = topic();
            add(&mut it.topics[0].partitions).committed_offset = offset;
        })
    }

    fn version(&self) -> i16 {
        if self.flow == Implicit { 5 } else { 3 }
    }

    fn send_end(&self, cluster: &mut Cluster, over: Client, commits: bool) -> Option<EndTxnResponse> {
        let request = EndTxnRequest::default().with_transactional_id(id()).with_committed(commits);
        cluster.send(
            over,
            self.version(),
            &request.with_producer_id(self.me.id.into()).with_producer_epoch(self.me.epoch),
        );
        cluster.receive::<EndTxnRequest>(over, self.version())
    }

    fn end(&mut self, cluster: &mut Cluster, commits: bool) -> Outcome {
        let connection = cluster.greet(cluster.led_by(cluster.home()));
        let response = self.send_end(cluster, connection, commits).expect("an answer");
        outcome(response.error_code)?;
        if self.flow == Implicit {
            (self.me, self.sequences) =
                (ProducerEpoch { id: response.producer_id.0, epoch: response.producer_epoch }, [0; 3]);
        }
        Ok(())
    }

    fn transact(&mut self, cluster: &mut Cluster, indexes: &[u32]) {
        indexes.iter().for_each(|&index| self.write(cluster, index).unwrap());
        self.end(cluster, true).unwrap();
    }
}

fn added(response: &AddPartitionsToTxnResponse) -> Outcome {
    outcome(response.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code)
}

fn in_both_flows(test: impl Fn(&mut Cluster, Producer)) {
    for flow in [Explicit, Implicit] {
        let mut cluster = cluster();
        let producer = Producer::new(&mut cluster, flow);
        test(&mut cluster, producer);
    }
}

#[test]
fn records_and_offsets_count_together_or_not_at_all() {
    in_both_flows(|cluster, mut producer| {
        for (commits, offset, records_after, offset_after) in
            [(false, 5, 0, -1), (true, 6, 1, 6), (false, 7, 1, 6), (true, 8, 2, 8)]
        {
            [0, 1].into_iter().for_each(|index| producer.write(cluster, index).unwrap());
            producer.commit_offset(cluster, offset).unwrap();
            assert_eq!((cluster.readable(0).1, cluster.stable_offset()), (true, Err(UnstableOffsetCommit)));
            producer.end(cluster, commits).unwrap();
            assert_eq!([cluster.readable(0), cluster.readable(1)], [(records_after, false); 2]);
            assert_eq!(cluster.stable_offset(), Ok(offset_after));
        }
    });
}

#[test]
fn a_transaction_over_the_usual_partitions_writes_its_decision_and_in_the_explicit_flow_its_beginning() {
    in_both_flows(|cluster, mut producer| {
        producer.transact(cluster, &[0, 1, 2]);
        let before = cluster.records_of_coordinator();
        (0..10).for_each(|_| producer.transact(cluster, &[0, 1, 2]));
        assert_eq!(
            cluster.records_of_coordinator() - before,
            if producer.flow == Implicit { 10 } else { 20 }
        );
        cluster.wait(2000);
        let at_rest = cluster.records_of_coordinator();
        cluster.wait(20_000);
        assert_eq!(cluster.records_of_coordinator(), at_rest);
    });
}

#[test]
fn new_coordinators_commit_all_that_the_old_ones_had_not_written_down() {
    in_both_flows(|cluster, mut producer| {
        producer.commit_offset(cluster, 1).unwrap();
        producer.transact(cluster, &[0, 1]);
        [0, 1].into_iter().for_each(|index| producer.write(cluster, index).unwrap());
        producer.commit_offset(cluster, 2).unwrap();
        [cluster.home(), cluster.home_of_group()].into_iter().for_each(|id| cluster.hand_over(id, Some(1)));
        assert_eq!(cluster.stable_offset(), Err(UnstableOffsetCommit));
        producer.transact(cluster, &[2]);
        assert_eq!([0, 1, 2].map(|index| cluster.readable(index)), [(2, false), (2, false), (1, false)]);
        assert_eq!(cluster.stable_offset(), Ok(2));
    });
}

#[test]
fn a_transaction_that_no_coordinator_has_on_record_still_times_out() {
    let writes: [fn(&mut Producer, &mut Cluster) -> Outcome; 2] =
        [|it, cluster| it.write(cluster, 0), |it, cluster| it.commit_offset(cluster, 2)];
    for write in writes {
        let cluster = &mut cluster();
        let mut producer = Producer::new(cluster, Implicit);
        producer.commit_offset(cluster, 1).unwrap();
        producer.transact(cluster, &[0]);
        write(&mut producer, cluster).unwrap();
        cluster.hand_over(cluster.home(), Some(1));
        assert_eq!(cluster.state().unwrap(), "Ongoing");
        cluster.wait(TIMEOUT_MS as u64 + 11_000);
        assert_eq!((cluster.readable(0), cluster.stable_offset()), ((1, false), Ok(1)));
        assert_eq!(producer.end(cluster, true), Err(ProducerFenced));
    }
}

#[test]
fn so_it_does_if_nobody_asks_the_new_coordinator_about_it() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Implicit);
    producer.transact(cluster, &[0]);
    producer.write(cluster, 0).unwrap();
    cluster.hand_over(cluster.home(), Some(1));
    cluster.wait(TIMEOUT_MS as u64 + 11_000);
    let told = "transactions: a leader tells of a transaction that began without a write";
    assert_eq!((cluster.readable(0), shoal_base::marks::times_reached(told)), ((1, false), 1));
    assert_eq!(producer.end(cluster, true), Err(ProducerFenced));
}

#[test]
fn a_new_coordinator_leaves_an_idle_producer_alone() {
    in_both_flows(|cluster, mut producer| {
        producer.transact(cluster, &[0]);
        cluster.hand_over(cluster.home(), Some(1));
        cluster.wait(3 * TIMEOUT_MS as u64);
        producer.transact(cluster, &[0]);
        assert_eq!(cluster.readable(0), (2, false));
    });
}

#[test]
fn a_partition_without_a_leader_holds_up_no_transaction_that_does_without_it() {
    in_both_flows(|cluster, mut producer| {
        [0, 1].into_iter().for_each(|index| producer.write(cluster, index).unwrap());
        cluster.hand_over(partition(1), None);
        producer.end(cluster, true).unwrap();
        (0..5).for_each(|_| producer.transact(cluster, &[0]));
        cluster.hand_over(cluster.home(), Some(1));
        cluster.hand_over(partition(1), Some(1));
        cluster.wait(250);
        assert_eq!([cluster.readable(0), cluster.readable(1)], [(6, false), (1, false)]);
    });
}

#[test]
fn an_explicit_addition_and_a_new_producer_are_answered_the_moment_that_the_marker_is_confirmed() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Explicit);
    producer.write(cluster, 0).unwrap();
    cluster.hand_over(partition(0), None);
    producer.end(cluster, true).unwrap();
    let [adding, starting] = [(); 2].map(|()| cluster.greet(0));
    cluster.send(adding, 3, &producer.adding(vec![0]));
    cluster.wait(2010);
    assert_eq!(
        added(&cluster.receive::<AddPartitionsToTxnRequest>(adding, 3).unwrap()),
        Err(ConcurrentTransactions)
    );

    cluster.send(adding, 3, &producer.adding(vec![0]));
    cluster.send(starting, 5, &init(None));
    cluster.wait(500);
    assert!(cluster.frame(adding).is_none() && cluster.frame(starting).is_none());
    cluster.hand_over(partition(0), Some(1));
    cluster.wait(200);
    assert_eq!(added(&cluster.receive::<AddPartitionsToTxnRequest>(adding, 3).unwrap()), Ok(()));
    assert_eq!(cluster.receive::<InitProducerIdRequest>(starting, 5).unwrap().error_code, 0);
    assert_eq!(cluster.readable(0), (1, false));
}

#[test]
fn a_late_end_does_not_end_the_next_transaction() {
    for has_moved in [false, true] {
        in_both_flows(|cluster, mut producer| {
            producer.write(cluster, 0).unwrap();
            let (left, earlier) = (cluster.connect(0), producer);
            cluster.wait(10);
            if has_moved {
                cluster.hand_over(cluster.home(), Some(1));
            }
            producer.end(cluster, true).unwrap();
            producer.write(cluster, 0).unwrap();
            if has_moved {
                cluster.hand_over(cluster.home(), Some(0));
            }
            let answer = earlier.send_end(cluster, left, true);
            assert_eq!(
                (answer.is_some(), cluster.has_closed(left)),
                (producer.flow == Implicit, producer.flow == Explicit)
            );
            assert_eq!(cluster.readable(0), (1, true));
            producer.end(cluster, false).unwrap();
            assert_eq!(cluster.readable(0), (1, false));
        });
    }
}

#[test]
fn a_late_commit_of_offsets_does_not_join_the_next_transaction() {
    for has_moved in [false, true] {
        in_both_flows(|cluster, mut producer| {
            let (left, late) = (cluster.connect(0), producer.committing(1));
            if has_moved {
                cluster.hand_over(cluster.home_of_group(), Some(1));
            }
            producer.commit_offset(cluster, 1).unwrap();
            producer.end(cluster, true).unwrap();
            producer.commit_offset(cluster, 2).unwrap();
            if has_moved {
                cluster.hand_over(cluster.home_of_group(), Some(0));
            }
            cluster.send(left, producer.version(), &late);
            producer.end(cluster, true).unwrap();
            assert_eq!(cluster.stable_offset(), Ok(2));
        });
    }
}

#[test]
fn a_new_producer_aborts_its_predecessors_transaction_and_fences_it() {
    in_both_flows(|cluster, mut zombie| {
        zombie.write(cluster, 0).unwrap();
        zombie.commit_offset(cluster, 1).unwrap();
        let mut producer = Producer::new(cluster, zombie.flow);
        assert_eq!((cluster.readable(0), cluster.stable_offset()), ((0, false), Ok(-1)));
        assert_eq!(
            [0, 1].map(|index| zombie.write_without_adding(cluster, index)),
            [Err(InvalidProducerEpoch); 2]
        );
        assert!(matches!(zombie.commit_offset(cluster, 2), Err(InvalidProducerEpoch | ProducerFenced)));
        assert_eq!([true, false].map(|commits| zombie.end(cluster, commits)), [Err(ProducerFenced); 2]);
        assert_eq!(outcome(cluster.ask(0, 5, &init(Some(zombie.me))).error_code), Err(ProducerFenced));
        producer.transact(cluster, &[0]);
        assert_eq!(cluster.readable(0), (1, false));
    });
}

#[test]
fn a_commit_whose_answer_was_lost_is_confirmed_even_after_its_producer_is_fenced_and_never_called_aborted() {
    in_both_flows(|cluster, mut producer| {
        producer.write(cluster, 0).unwrap();
        let unanswered = producer;
        producer.end(cluster, true).unwrap();
        cluster.hand_over(cluster.home(), Some(1));
        assert_eq!({ unanswered }.end(cluster, false), Err(InvalidTxnState));
        let mut retried = unanswered;
        assert_eq!((retried.end(cluster, true), retried.me), (Ok(()), producer.me));
        if producer.flow == Explicit {
            Producer::new(cluster, Explicit);
            assert_eq!({ unanswered }.end(cluster, true), Ok(()));
        }
        assert_eq!(cluster.readable(0), (1, false));
    });
}

#[test]
fn a_producer_whose_transaction_has_timed_out_cannot_commit_it_but_may_go_on() {
    in_both_flows(|cluster, mut producer| {
        producer.write(cluster, 0).unwrap();
        cluster.wait(ABORTED_AFTER_MS - 100);
        assert_eq!(cluster.readable(0), (0, true));
        cluster.wait(200);
        assert_eq!((cluster.readable(0), producer.end(cluster, true)), ((0, false), Err(ProducerFenced)));
        let response = cluster.ask(0, 5, &init(Some(producer.me)));
        (producer.me.epoch, producer.sequences) = (response.producer_epoch, [0; 3]);
        producer.transact(cluster, &[0]);
        assert_eq!(cluster.readable(0), (1, false));
    });
}

#[test]
fn a_producer_that_commits_as_often_as_its_time_out_is_in_time() {
    in_both_flows(|cluster, mut producer| {
        producer.write(cluster, 0).unwrap();
        cluster.wait(TIMEOUT_MS as u64 + 500);
        assert_eq!((producer.end(cluster, true), cluster.readable(0)), (Ok(()), (1, false)));
    });
}

#[test]
fn librdkafka_gets_no_offset_beside_an_open_transactions_that_it_would_take_for_no_commit() {
    in_both_flows(|cluster, producer| {
        producer.commit_offset(cluster, 5).unwrap();
        let client = cluster.greet_as(cluster.led_by(cluster.home_of_group()), "librdkafka");
        let found = cluster.call(client, 7, &stable_offsets()).topics.remove(0).partitions.remove(0);
        assert_eq!((outcome(found.error_code), found.committed_offset), (Err(UnstableOffsetCommit), -1000));
    });
}

#[test]
fn a_plain_commit_that_arrives_later_outlasts_a_transactions() {
    in_both_flows(|cluster, mut producer| {
        producer.commit_offset(cluster, 5).unwrap();
        assert_eq!(
            cluster.ask(0, 9, &crate::groups::commit(&[(0, 9)])).topics[0].partitions[0].error_code,
            0
        );
        producer.end(cluster, true).unwrap();
        cluster.hand_over(cluster.home_of_group(), Some(1));
        assert_eq!(cluster.stable_offset(), Ok(9));
    });
}

#[test]
fn a_producer_whose_epochs_run_out_gets_another_id_which_a_retry_gets_too() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Implicit);
    let connection = cluster.connect(0);
    while producer.me.epoch < i16::MAX - 1 {
        producer.me.epoch = producer.send_end(cluster, connection, false).unwrap().producer_epoch;
    }
    producer.write(cluster, 0).unwrap();
    cluster.hand_over(partition(0), None);
    let mut retried = producer;
    producer.end(cluster, true).unwrap();
    assert!(producer.me.id != retried.me.id && producer.me.epoch == 0);
    cluster.hand_over(cluster.home(), Some(1));
    // It reads a piece of that long log in each poll, and these are 10 ms apart here.
    cluster.wait(1000);
    assert_eq!((retried.end(cluster, true), retried.me), (Ok(()), producer.me));
    cluster.hand_over(partition(0), Some(0));
    producer.transact(cluster, &[0]);
    assert_eq!(cluster.readable(0), (2, false));
}

#[test]
fn a_deleted_topic_needs_no_marker_and_an_idle_id_expires() {
    let cluster = &mut cluster();
    cluster.set("transactional.id.expiration.ms", "5000");
    let mut producer = Producer::new(cluster, Implicit);
    producer.write(cluster, 0).unwrap();
    cluster.commit([Record::TopicDeleted(partition(0).topic)]);
    producer.end(cluster, true).unwrap();
    cluster.wait(4900);
    assert_eq!(cluster.state().unwrap(), "CompleteCommit");
    cluster.wait(200);
    cluster.hand_over(cluster.home(), Some(1));
    assert_eq!(
        (cluster.state(), producer.end(cluster, false)),
        (Err(TransactionalIdNotFound), Err(InvalidProducerIdMapping))
    );
}

#[test]
fn a_producer_may_leave_only_so_many_markers_unconfirmed() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Explicit);
    cluster.create("other", Uuid::from_u128(3), 65);
    let other = cluster.image.topic_named("other").unwrap().id;
    let outcomes = Vec::from_iter((0..65).map(|index| {
        cluster.hand_over(PartitionId { topic: other, index }, None);
        let mut request = producer.adding(vec![index as i32]);
        request.v3_and_below_topics[0].name = TopicName("other".into());
        added(&cluster.ask(0, 3, &request)).and_then(|()| producer.end(cluster, false))
    }));
    assert_eq!(outcomes, [vec![Ok(()); 64], vec![Err(ConcurrentTransactions)]].concat());
}

#[test]
fn a_timeout_may_be_as_long_as_the_cluster_allows() {
    let cluster = &mut cluster();
    let ask = |cluster: &mut Cluster, ms| {
        outcome(cluster.ask(0, 5, &init(None).with_transaction_timeout_ms(ms)).error_code)
    };
    assert_eq!([-1, 0, 900_001].map(|ms| ask(cluster, ms)), [Err(InvalidTransactionTimeout); 3]);
    cluster.set("transaction.max.timeout.ms", "3600000");
    assert_eq!(ask(cluster, 3_600_000), Ok(()));
}

#[test]
fn a_mirrored_partition_cannot_be_added_and_so_gets_no_marker() {
    let cluster = &mut cluster();
    let mirror = Mirror { source: "elsewhere".into(), first_epoch: LeaderEpoch(0), is_promoted: false };
    cluster.commit([Record::TopicMirrored(partition(0).topic, Box::new(mirror))]);
    let mut producer = Producer::new(cluster, Explicit);
    assert_eq!(producer.write(cluster, 0), Err(PolicyViolation));
    assert_eq!(producer.end(cluster, false), Err(InvalidTxnState));
    assert_eq!(cluster.brokers[0].replicas.log(partition(0)).unwrap().end(), 0);
}

#[test]
fn a_commit_waits_for_a_backup_and_neither_times_out_nor_waits_for_a_dead_one() {
    for is_dead in [false, true] {
        in_both_flows(|cluster, mut producer| {
            producer.write(cluster, 0).unwrap();
            cluster.wait(TIMEOUT_MS as u64 - 1000);
            let (before, connection) = (cluster.pause(u32::MAX).unwrap(), cluster.connect(0));
            assert!(producer.send_end(cluster, connection, true).is_none());
            cluster.wait(4900);
            assert_eq!(cluster.readable(0), (0, true));
            if is_dead {
                cluster.wait(100);
            }
            assert_eq!(cluster.pause(0) == Some(before), !is_dead);
            assert_eq!(
                cluster.receive::<EndTxnRequest>(connection, producer.version()).unwrap().error_code,
                0
            );
            assert_eq!(cluster.readable(0), (1, false));
        });
    }
}

#[test]
fn a_shard_does_not_stand_still_with_a_marker_under_way_or_across_a_failover() {
    in_both_flows(|cluster, mut producer| {
        [0, 1].into_iter().for_each(|index| producer.write(cluster, index).unwrap());
        cluster.hand_over(partition(1), None);
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.pause(5000), None);
        cluster.hand_over(partition(1), Some(0));
        cluster.wait(500);
        producer.write(cluster, 0).unwrap();
        let (before, connection) = (cluster.pause(5000).unwrap(), cluster.greet(0));
        assert!(producer.send_end(cluster, connection, true).is_none());
        cluster.hand_over(cluster.home(), Some(1));
        let refusal = cluster.receive::<EndTxnRequest>(connection, producer.version()).unwrap();
        assert_eq!(outcome(refusal.error_code), Err(NotCoordinator));
        cluster.hand_over(cluster.home(), Some(0));
        assert_ne!(cluster.pause(0).unwrap(), before);
    });
}

#[test]
fn a_list_names_only_the_ids_that_match_its_pattern_whole() {
    let mut cluster = cluster();
    Producer::new(&mut cluster, Flow::Explicit);
    cluster.wait(2000);
    let mut list = |pattern: &'static str| {
        let request = ListTransactionsRequest::default().with_transactional_id_pattern(Some(pattern.into()));
        let response = cluster.ask(cluster.led_by(cluster.home()), 2, &request);
        outcome(response.error_code).map(|()| response.transaction_states.len())
    };
    assert_eq!(["", "bill.*", "bill", r"\w{7}"].map(&mut list), [Ok(1), Ok(1), Ok(0), Ok(1)]);
    assert_eq!(["(", "é"].map(list), [Err(ErrorCode::InvalidRegularExpression); 2]);
}
