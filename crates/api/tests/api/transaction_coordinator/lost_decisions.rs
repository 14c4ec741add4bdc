//! A coordinator's log has lost the end of a transaction, whose marker only some of its partitions have.

use shoal_base::TransactionMessage::Marked;
use shoal_base::{Marker, Version};
use shoal_metadata::{ElectionHistory, Event};
use shoal_replication::Waiter;
use shoal_status::IN_DOUBT_TAG;

use super::*;
use crate::cluster::TOPIC;

/// The first partition has these outcomes, of the open transaction and of those after it.
fn after_losing(outcomes: &[bool]) -> (Cluster, Producer) {
    let mut cluster = cluster();
    let mut producer = Producer::new(&mut cluster, Explicit);
    [0, 1].into_iter().for_each(|index| producer.write(&mut cluster, index).unwrap());
    (1..).zip(outcomes).for_each(|(number, &commits)| mark(&mut cluster, 0, producer.me, number, commits));
    cluster.commit([Record::LossRaised(Event::of_trouble(0, "records are given up".into()))]);
    cluster.hand_over(cluster.home(), Some(1));
    (cluster, producer)
}

fn mark(cluster: &mut Cluster, index: u32, producer: ProducerEpoch, number: u64, commits: bool) {
    let (marker, unheard) = (Marker { producer, number, commits, coordinator_epoch: 0 }, Waiter::NOBODY);
    cluster.brokers[0].replicas.append_marker(cluster.now, partition(index), marker, unheard).unwrap();
    cluster.wait(50);
}

/// The partition has a batch whose permit the coordinator's log has lost.
fn write_unrecorded(cluster: &mut Cluster, index: u32, producer: ProducerEpoch, first: i32) {
    let sequence = Sequence { producer: producer.id, epoch: producer.epoch, first, last: first };
    let mut records = batch(&[1], 10, Codec::None, Some(sequence));
    records.set_transactional();
    cluster.brokers[0].replicas.append(cluster.now, partition(index), records, Waiter::NOBODY).unwrap();
    cluster.wait(50);
}

/// An operator has forced a leader for the coordinator's log, and has acknowledged the alarm.
fn force_coordinator(cluster: &mut Cluster) {
    let (home, mut history) = (cluster.home(), ElectionHistory::default());
    history
        .add_override(cluster.image.partition(home).unwrap().epoch.next(), cluster.records_of_coordinator());
    cluster.commit([Record::ElectionHistoryChanged(home, Box::new(history))]);
    cluster.hand_over(home, Some(1));
}

fn doubt_about(cluster: &mut Cluster, id: &TransactionalId) -> Option<String> {
    let request = DescribeTransactionsRequest::default().with_transactional_ids(vec![id.clone()]);
    let found = cluster.ask(cluster.led_by(cluster.home()), 0, &request).transaction_states.remove(0);
    found.unknown_tagged_fields.get(&IN_DOUBT_TAG).map(|why| String::from_utf8_lossy(why).into_owned())
}

/// A commit is for the second partition.
fn resolve(cluster: &mut Cluster, id: &TransactionalId, producer: ProducerEpoch, commits: bool) -> Outcome {
    let request = EndTxnRequest::default()
        .with_transactional_id(id.clone())
        .with_producer_id(producer.id.into())
        .with_producer_epoch(producer.epoch)
        .with_committed(commits)
        .with_unknown_tagged_field(IN_DOUBT_TAG, format!(r#"[["{TOPIC}", 1]]"#).into());
    outcome(cluster.ask(cluster.led_by(cluster.home()), 3, &request).error_code)
}

fn readable_in_the_end(cluster: &mut Cluster) -> [(i32, bool); 2] {
    (0..15).for_each(|_| cluster.wait(1000));
    [0, 1].map(|index| cluster.readable(index))
}

#[test]
fn the_other_partition_gets_the_same_outcome_and_the_id_can_be_used_again() {
    for commits in [true, false] {
        let (mut cluster, _) = after_losing(&[commits]);
        assert_eq!(readable_in_the_end(&mut cluster), [(commits.into(), false); 2]);
        let mut next = Producer::new(&mut cluster, Explicit);
        next.write(&mut cluster, 0).unwrap();
        next.end(&mut cluster, true).unwrap();
        assert_eq!(cluster.readable(0), (i32::from(commits) + 1, false));
    }
}

#[test]
fn an_id_can_be_used_again_however_many_of_its_decisions_are_lost() {
    let (mut cluster, _) = after_losing(&[false; 5]);
    assert_eq!(Producer::new(&mut cluster, Explicit).write(&mut cluster, 0), Ok(()));
}

#[test]
fn an_alarm_about_something_else_disturbs_no_transaction() {
    let (mut cluster, mut producer) = after_losing(&[]);
    producer.end(&mut cluster, true).unwrap();
    assert_eq!(readable_in_the_end(&mut cluster), [(1, false); 2]);
}

/// `journal/bugs/given-up-transaction-state.md`
#[test]
fn a_lost_commit_is_found_behind_a_later_marker() {
    let readable = readable_in_the_end(&mut after_losing(&[true, false]).0);
    assert!(readable == [(1, false); 2], "a transaction whose decision was lost has ended in part");
}

#[test]
fn so_is_one_that_lies_many_windows_back() {
    let mut cluster = cluster();
    let mut producer = Producer::new(&mut cluster, Explicit);
    [0, 1].into_iter().for_each(|index| producer.write(&mut cluster, index).unwrap());
    mark(&mut cluster, 0, producer.me, 1, true);
    let plain = batch(&[1; 1000], 1, Codec::None, None);
    (0..20).for_each(|_| _ = cluster.ask(0, 9, &produce(&[(0, &plain)])));
    mark(&mut cluster, 0, producer.me, 2, false);
    force_coordinator(&mut cluster);
    assert_eq!(readable_in_the_end(&mut cluster)[1], (1, false));
}

#[test]
fn a_commit_is_found_in_a_partition_that_the_log_has_lost_and_waited_for_while_that_has_no_leader() {
    let mut cluster = cluster();
    let mut producer = Producer::new(&mut cluster, Explicit);
    producer.write(&mut cluster, 1).unwrap();
    write_unrecorded(&mut cluster, 0, producer.me, 0);
    mark(&mut cluster, 0, producer.me, 1, true);
    cluster.hand_over(partition(0), None);
    force_coordinator(&mut cluster);
    (0..30).for_each(|_| cluster.wait(1000));
    assert_eq!(cluster.readable(1), (0, true), "it is aborted on a guess");
    assert!(doubt_about(&mut cluster, &id()).unwrap().contains("has yet to say"));
    cluster.hand_over(cluster.home(), Some(0));
    cluster.hand_over(partition(0), Some(0));
    assert_eq!(readable_in_the_end(&mut cluster), [(1, false); 2]);
}

#[test]
fn all_waits_for_an_operator_if_no_partition_has_a_marker() {
    in_both_flows(|cluster, mut producer| {
        producer.write(cluster, 0).unwrap();
        producer.commit_offset(cluster, 5).unwrap();
        force_coordinator(cluster);
        assert_eq!(readable_in_the_end(cluster)[0], (0, true), "it is aborted on a guess");
        resolve(cluster, &id(), producer.me, false).unwrap();
        assert_eq!(readable_in_the_end(cluster), [(0, false); 2]);
        assert_eq!(cluster.stable_offset(), Ok(-1));
        assert_eq!(producer.end(cluster, true), Err(InvalidProducerIdMapping));
    });
}

#[test]
fn offsets_and_lost_partitions_get_a_commit_that_has_raised_the_epoch() {
    let mut cluster = cluster();
    let mut producer = Producer::new(&mut cluster, Implicit);
    producer.write(&mut cluster, 0).unwrap();
    producer.commit_offset(&mut cluster, 5).unwrap();
    write_unrecorded(&mut cluster, 1, producer.me, 0);
    let next = ProducerEpoch { epoch: producer.me.epoch + 1, ..producer.me };
    mark(&mut cluster, 0, next, 1, true);
    // The next transaction has begun, and has no decision.
    write_unrecorded(&mut cluster, 2, next, 0);
    force_coordinator(&mut cluster);
    (0..5).for_each(|_| cluster.wait(1000));
    assert!(doubt_about(&mut cluster, &id()).unwrap().contains("may have reached only a group"));
    resolve(&mut cluster, &id(), producer.me, false).unwrap();
    assert_eq!(readable_in_the_end(&mut cluster), [(1, false); 2]);
    assert_eq!((cluster.readable(2), cluster.stable_offset()), ((0, false), Ok(5)));
}

/// The second partition's batch may be of the committed transaction, or of the next.
#[test]
fn a_batch_that_may_be_of_either_of_two_transactions_waits_for_an_operator() {
    for commits in [true, false] {
        let mut cluster = cluster();
        let mut producer = Producer::new(&mut cluster, Explicit);
        producer.write(&mut cluster, 0).unwrap();
        write_unrecorded(&mut cluster, 1, producer.me, 0);
        mark(&mut cluster, 0, producer.me, 1, true);
        assert_eq!(resolve(&mut cluster, &id(), producer.me, commits), Err(InvalidTxnState));
        force_coordinator(&mut cluster);
        assert_eq!(readable_in_the_end(&mut cluster), [(1, false), (0, true)], "it is decided on a guess");
        cluster.hand_over(cluster.home(), Some(0));
        assert_eq!(readable_in_the_end(&mut cluster)[1], (0, true), "the next coordinator guesses");
        assert!(doubt_about(&mut cluster, &id()).unwrap().contains("or of another"));
        resolve(&mut cluster, &id(), producer.me, commits).unwrap();
        assert_eq!(readable_in_the_end(&mut cluster), [(1, false), (commits.into(), false)]);
        assert_eq!(resolve(&mut cluster, &id(), producer.me, !commits), Err(InvalidTxnState));
        Producer::new(&mut cluster, Explicit).transact(&mut cluster, &[0]);
    }
}

#[test]
fn a_marker_that_was_deleted_is_not_taken_for_an_abort() {
    let mut cluster = cluster();
    let mut producer = Producer::new(&mut cluster, Explicit);
    [0, 1].into_iter().for_each(|index| producer.write(&mut cluster, index).unwrap());
    mark(&mut cluster, 0, producer.me, 1, true);
    let floor = shoal_metadata::Floor { offset: 2, epoch: LeaderEpoch(0) };
    cluster.commit([Record::FloorRaised(partition(0), floor)]);
    force_coordinator(&mut cluster);
    (0..30).for_each(|_| cluster.wait(1000));
    assert_eq!(cluster.readable(1), (0, true), "it is aborted on a guess");
    assert!(doubt_about(&mut cluster, &id()).unwrap().contains("deleted or forgotten"));
}

#[test]
fn a_producer_of_which_the_log_has_nothing_is_listed_under_a_name_and_waits_for_an_operator() {
    let mut cluster = cluster();
    let lost = ProducerEpoch { id: Producer::new(&mut cluster, Explicit).me.id + 50_000, epoch: 3 };
    [0, 1].into_iter().for_each(|index| write_unrecorded(&mut cluster, index, lost, 0));
    mark(&mut cluster, 0, lost, 7, true);
    force_coordinator(&mut cluster);
    cluster.hand_over(partition(1), Some(1));
    assert_eq!(readable_in_the_end(&mut cluster), [(1, false), (0, true)], "it is aborted on a guess");
    let open = ListTransactionsRequest::default().with_state_filters(vec!["Ongoing".into()]);
    let name =
        cluster.ask(cluster.led_by(cluster.home()), 0, &open).transaction_states.remove(0).transactional_id;
    assert!(name.starts_with("lost-producer-") && doubt_about(&mut cluster, &name).is_some());
    resolve(&mut cluster, &name, lost, true).unwrap();
    assert_eq!(readable_in_the_end(&mut cluster), [(1, false); 2]);
}

#[test]
fn below_version_12_an_inquest_waits_for_the_raise_and_takes_no_commit() {
    let mut cluster = with_coordinators(Cluster::new(3));
    assert!(cluster.image.version < Version::V12);
    let mut producer = Producer::new(&mut cluster, Explicit);
    [0, 1].into_iter().for_each(|index| producer.write(&mut cluster, index).unwrap());
    mark(&mut cluster, 0, producer.me, 1, true);
    cluster.commit([Record::LossRaised(Event::of_trouble(0, "records are given up".into()))]);
    force_coordinator(&mut cluster);
    assert_eq!(readable_in_the_end(&mut cluster)[1], (0, true));
    assert!(doubt_about(&mut cluster, &id()).unwrap().contains("shoal raise-version"));
    assert_eq!(resolve(&mut cluster, &id(), producer.me, true), Err(InvalidTxnState));
    cluster.commit([Record::VersionRaised(Version::V12)]);
    assert_eq!(readable_in_the_end(&mut cluster), [(1, false); 2]);
}

/// `journal/bugs/lost-commit-leaves-no-marker.md`
#[test]
fn a_transaction_without_any_marker_is_in_doubt_whether_or_not_it_had_committed() {
    for has_committed in [false, true] {
        let mut cluster = cluster();
        let mut producer = Producer::new(&mut cluster, Explicit);
        producer.write(&mut cluster, 0).unwrap();
        cluster.hand_over(partition(0), None);
        let (home, start) = (cluster.home(), cluster.records_of_coordinator());
        if has_committed {
            producer.end(&mut cluster, true).unwrap();
            let (offsets, mut history) =
                (start..cluster.records_of_coordinator(), ElectionHistory::default());
            history.add_skip(shoal_base::Skip { offsets, epochs: LeaderEpoch(0)..=LeaderEpoch(0) });
            cluster.commit([Record::ElectionHistoryChanged(home, Box::new(history))]);
            cluster.hand_over(home, Some(1));
        } else {
            force_coordinator(&mut cluster);
        }
        cluster.hand_over(partition(0), Some(0));
        assert_eq!(readable_in_the_end(&mut cluster)[0], (0, true), "it is aborted on a guess");
    }
}

/// `journal/bugs/inquest-decides-on-a-guess.md`
#[test]
fn an_abort_that_has_raised_the_epoch_says_nothing_of_an_earlier_transaction_and_each_part_has_its_own_choice()
 {
    let mut cluster = cluster();
    let mut recorded = Producer::new(&mut cluster, Explicit);
    let me = recorded.me;
    recorded.write(&mut cluster, 2).unwrap();
    [0, 1].into_iter().for_each(|index| write_unrecorded(&mut cluster, index, me, 0));
    mark(&mut cluster, 0, ProducerEpoch { epoch: me.epoch + 1, ..me }, 2, false);
    force_coordinator(&mut cluster);
    assert_eq!(readable_in_the_end(&mut cluster)[1], (0, true), "it is aborted on a guess");
    resolve(&mut cluster, &id(), me, true).unwrap();
    assert_eq!((readable_in_the_end(&mut cluster)[1], cluster.readable(2)), ((1, false), (0, false)));
}

/// Seed 1581 of f258c2e1, in which the id of each inquest expired before the leader asked again.
#[test]
fn a_transaction_that_was_open_at_a_promotion_is_aborted_without_an_inquest() {
    let mut cluster = cluster();
    let producer = Producer::new(&mut cluster, Explicit);
    let foreign = ProducerEpoch { id: producer.me.id + i64::from(shoal_coordinator::PARTITIONS), epoch: 0 };
    force_coordinator(&mut cluster);
    write_unrecorded(&mut cluster, 0, foreign, 0);
    let first_epoch = cluster.image.partition(partition(0)).unwrap().epoch.next();
    let mirror = shoal_metadata::Mirror { source: "elsewhere".into(), first_epoch, is_promoted: true };
    cluster.commit([Record::TopicMirrored(partition(0).topic, mirror.into())]);
    cluster.hand_over(partition(0), Some(0));
    assert_eq!(readable_in_the_end(&mut cluster)[0], (0, false));
    let listed = cluster.ask(cluster.led_by(cluster.home()), 0, &ListTransactionsRequest::default());
    assert!(listed.transaction_states.iter().all(|it| !it.transactional_id.starts_with("lost-producer-")));
}

/// The coordinator takes the first transaction's marker for confirmed, and the partition's log lacks it, as a forced leader's may.
#[test]
fn a_forced_leader_that_has_missed_an_end_commits_only_what_was_committed() {
    miss_an_end(|history, epoch| history.add_override(epoch, 1));
}

#[test]
fn so_does_a_leader_that_a_take_over_has_brought_back() {
    miss_an_end(ElectionHistory::add_take_over);
}

fn miss_an_end(recover: fn(&mut ElectionHistory, shoal_base::LeaderEpoch)) {
    for (commits, writes_again) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = cluster();
        let (mut producer, id) = (Producer::new(&mut cluster, Explicit), partition(0));
        producer.write(&mut cluster, 0).unwrap();
        cluster.hand_over(id, None);
        let coordinator = cluster.greet(0);
        producer.send_end(&mut cluster, coordinator, commits);
        let marker = Marker { producer: producer.me, number: 1, commits, coordinator_epoch: 0 };
        let (now, confirmation) = (cluster.now, Marked { partition: id, marker });
        cluster.brokers[1].replicas.handle().send_transaction(now, BrokerId(0), confirmation);
        cluster.wait(100);

        let mut history = ElectionHistory::default();
        recover(&mut history, cluster.image.partition(id).unwrap().epoch.next());
        cluster.commit([Record::ElectionHistoryChanged(id, Box::new(history))]);
        cluster.hand_over(id, Some(0));
        assert_eq!(cluster.readable(0), (0, true));
        added(&cluster.ask(0, 3, &producer.adding(vec![0]))).unwrap();
        let later = 2 * i32::from(writes_again);
        (0..later).for_each(|_| producer.write_without_adding(&mut cluster, 0).unwrap());
        producer.end(&mut cluster, true).unwrap();
        assert_eq!(cluster.readable(0), (i32::from(commits) + later, false), "{commits} {writes_again}");
    }
}
