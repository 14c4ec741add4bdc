//! A request whose client has closed its socket spoils no transaction, though the close never arrives.

use super::*;
use crate::groups::commit;

fn send_late<R: shoal_kafka_codec::Request>(cluster: &mut Cluster, over: Client, version: i16, request: &R) {
    cluster.gone.push(over.id);
    cluster.send(over, version, request);
    cluster.wait(1000);
}

#[test]
fn late_offsets_undo_no_later_ones_of_their_transaction() {
    in_both_flows(|cluster, mut producer| {
        let left = cluster.connect(0);
        producer.commit_offset(cluster, 3).unwrap();
        cluster.send(left, producer.version(), &producer.committing(2));
        cluster.wait(1000);
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(3));
    });
}

#[test]
fn a_late_plain_commit_or_deletion_drops_no_offsets_of_a_transaction() {
    in_both_flows(|cluster, mut producer| {
        let [committer, deleter] = [0, 0].map(|broker| cluster.connect(broker));
        cluster.ask(0, 9, &commit(&[(0, 0)]));
        producer.commit_offset(cluster, 1).unwrap();
        send_late(cluster, committer, 9, &commit(&[(0, 0)]));
        send_late(
            cluster,
            deleter,
            2,
            &DeleteGroupsRequest::default().with_groups_names(vec![GroupId(GROUP.into())]),
        );
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(1));
    });
}

#[test]
fn the_offsets_of_an_aborted_transaction_do_not_join_the_next() {
    for (version, is_closed) in [(1, true), (3, true), (3, false)] {
        let cluster = &mut cluster();
        let (mut producer, left) = (Producer::new(cluster, Explicit), cluster.connect(0));
        cluster.send(left, 0, &ApiVersionsRequest::default());
        cluster.ask(0, 3, &producer.adding_offsets());
        producer.end(cluster, false).unwrap();
        cluster.ask(0, 3, &producer.adding_offsets());
        cluster.gone.extend(is_closed.then_some(left.id));
        cluster.send(left, version, &producer.committing(50));
        cluster.wait(1000);
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(-1));
    }
}

#[test]
fn a_late_start_fences_nobody() {
    let cluster = &mut cluster();
    let left = cluster.connect(0);
    cluster.send(left, 0, &ApiVersionsRequest::default());
    let mut producer = Producer::new(cluster, Implicit);
    producer.write(cluster, 0).unwrap();
    send_late(cluster, left, 5, &init(None));
    assert_eq!(producer.end(cluster, true), Ok(()));
}

#[test]
fn nor_does_one_that_a_proxy_has_kept_over_an_open_socket_unless_it_comes_again() {
    let cluster = &mut cluster();
    let kept = cluster.greet_as(0, "apache-kafka-java");
    let mut producer = Producer::new(cluster, Implicit);
    let mut start = |cluster: &mut Cluster| {
        producer.write(cluster, 0).unwrap();
        cluster.send(kept, 5, &init(None));
        cluster.wait(1000);
        let told = outcome(cluster.receive::<InitProducerIdRequest>(kept, 5).unwrap().error_code);
        (told, producer.end(cluster, true))
    };
    assert_eq!(start(cluster), (Err(CoordinatorLoadInProgress), Ok(())));
    assert_eq!(start(cluster), (Ok(()), Err(ProducerFenced)));
}

#[test]
fn kafkajs_commits_over_a_connection_that_is_older_than_its_coordinator_unless_it_has_closed_that() {
    for is_closed in [false, true] {
        let cluster = &mut cluster();
        let (mut producer, old) = (Producer::new(cluster, Explicit), cluster.connect(1));
        cluster.send(old, 0, &ApiVersionsRequest::default());
        producer.write(cluster, 0).unwrap();
        cluster.hand_over(cluster.home(), Some(1));
        let end = EndTxnRequest::default().with_transactional_id(id()).with_committed(true);
        cluster.gone.extend(is_closed.then_some(old.id));
        cluster.send(
            old,
            1,
            &end.with_producer_id(producer.me.id.into()).with_producer_epoch(producer.me.epoch),
        );
        cluster.wait(1000);
        assert_eq!(cluster.readable(0), (i32::from(!is_closed), is_closed));
    }
}

#[test]
fn a_connection_that_kafkajs_has_left_stays_left_in_its_coordinators_next_term_though_a_proxy_keeps_it_open()
{
    let cluster = &mut cluster();
    Producer::new(cluster, Explicit);
    cluster.hand_over(cluster.home(), Some(1));
    let [left, newer] = [1, 1].map(|broker| cluster.connect(broker));
    [left, newer].into_iter().for_each(|it| cluster.send(it, 0, &ApiVersionsRequest::default()));
    let mut producer = Producer::new(cluster, Explicit);
    let end = EndTxnRequest::default().with_transactional_id(id()).with_committed(true);
    let end = end.with_producer_id(producer.me.id.into()).with_producer_epoch(producer.me.epoch);
    producer.write(cluster, 0).unwrap();
    let add =
        AddOffsetsToTxnRequest::default().with_transactional_id(id()).with_group_id(GroupId("g".into()));
    cluster.send(
        newer,
        1,
        &add.with_producer_id(producer.me.id.into()).with_producer_epoch(producer.me.epoch),
    );
    cluster.wait(1000);
    [2, 1].into_iter().for_each(|broker| cluster.hand_over(cluster.home(), Some(broker)));
    cluster.send(left, 1, &end);
    cluster.wait(1000);
    assert_eq!(cluster.readable(0), (0, true));
}

/// It goes back, and so waits for a close that does not come.
#[test]
fn a_plain_commit_that_waits_while_the_marker_of_earlier_offsets_arrives_is_stored() {
    in_both_flows(|cluster, mut producer| {
        let committer = cluster.connect(0);
        producer.commit_offset(cluster, 7).unwrap();
        cluster.send(committer, 9, &commit(&[(0, 5)]));
        assert!(cluster.frame(committer).is_none());
        producer.end(cluster, true).unwrap();
        cluster.wait(1000);
        let answer = cluster.receive::<OffsetCommitRequest>(committer, 9).unwrap();
        assert_eq!((answer.topics[0].partitions[0].error_code, cluster.stable_offset()), (0, Ok(5)));
    });
}

#[test]
fn a_plain_commit_that_waits_leaves_the_offsets_of_a_later_transaction() {
    for marker_after_ms in [0, 1000] {
        let cluster = &mut cluster();
        let (mut producer, committer) = (Producer::new(cluster, Explicit), cluster.connect(0));
        cluster.ask(0, 9, &commit(&[(0, 6)]));
        cluster.send(committer, 9, &commit(&[(0, 5)]));
        producer.commit_offset(cluster, 7).unwrap();
        assert!(cluster.frame(committer).is_none());
        cluster.wait(marker_after_ms);
        producer.end(cluster, true).unwrap();
        cluster.wait(1000);
        assert_eq!(cluster.stable_offset(), Ok(7));
    }
}

#[test]
fn a_late_start_fences_no_producer_that_has_started_over_an_older_connection() {
    let cluster = &mut cluster();
    let [older, left] = [0, 0].map(|broker| cluster.connect(broker));
    cluster.send(left, 0, &ApiVersionsRequest::default());
    let started = cluster.call(older, 5, &init(None));
    let me = ProducerEpoch { id: started.producer_id.0, epoch: started.producer_epoch };
    send_late(cluster, left, 5, &init(None));
    assert_eq!(Producer { flow: Implicit, me, sequences: [0; 3] }.write(cluster, 0), Ok(()));
}

#[test]
fn a_start_that_is_refused_casts_no_doubt_on_the_producer() {
    let cluster = &mut cluster();
    let (zombie, own) = (Producer::new(cluster, Explicit), cluster.connect(0));
    cluster.call(own, 5, &init(None));
    assert_eq!(outcome(cluster.ask(0, 5, &init(Some(zombie.me))).error_code), Err(ProducerFenced));
    assert_eq!(cluster.call(own, 5, &init(None)).error_code, 0);
}

#[test]
fn a_plain_commit_that_lay_behind_another_does_not_go_back_behind_a_transaction_of_that_time() {
    for has_ended in [false, true] {
        let cluster = &mut cluster();
        let (mut producer, committer) = (Producer::new(cluster, Explicit), cluster.connect(0));
        cluster.call(committer, 9, &commit(&[(0, 5)]));
        producer.commit_offset(cluster, 7).unwrap();
        assert!(!has_ended || producer.end(cluster, true).is_ok());
        let mut queued = shoal_api::Request::parse(crate::cluster::frame_of(&commit(&[(0, 6)]), 9)).unwrap();
        queued.was_sent_ahead = true;
        cluster.submit(committer, queued);
        cluster.wait(1000);
        producer.end(cluster, true).unwrap();
        let code =
            cluster.receive::<OffsetCommitRequest>(committer, 9).unwrap().topics[0].partitions[0].error_code;
        assert_eq!((outcome(code), cluster.stable_offset()), (Err(InvalidRequest), Ok(7)));
    }
}

#[test]
fn a_new_producer_sends_offsets_over_a_connection_that_is_older_than_its_predecessors() {
    in_both_flows(|cluster, mut first| {
        let older = cluster.greet(0);
        first.commit_offset(cluster, 1).unwrap();
        first.end(cluster, true).unwrap();
        let standby = Producer::new(cluster, first.flow);
        cluster.ask(0, 3, &standby.adding_offsets());
        let answer = cluster.call(older, standby.version(), &standby.committing(2));
        assert_eq!(answer.topics[0].partitions[0].error_code, 0);
    });
}

#[test]
fn kafkajs_must_repeat_the_offsets_that_follow_an_abort_so_those_that_it_gave_up_do_not_count() {
    for (had_offsets, is_repeated) in [(false, false), (true, false), (false, true)] {
        let cluster = &mut cluster();
        let (mut producer, own) = (Producer::new(cluster, Explicit), cluster.connect(0));
        cluster.call(own, 0, &ApiVersionsRequest::default());
        cluster.ask(0, 1, &producer.adding_offsets());
        let offsets = producer.committing(50);
        let send = |cluster: &mut Cluster| {
            outcome(cluster.call(own, 1, &offsets).topics[0].partitions[0].error_code)
        };
        assert!(!had_offsets || send(cluster).is_ok());
        producer.end(cluster, false).unwrap();
        cluster.ask(0, 1, &producer.adding_offsets());
        assert_eq!([send(cluster), send(cluster)], [Err(UnknownTopicOrPartition); 2]);
        cluster.wait(240);
        assert!(!is_repeated || send(cluster).is_ok());
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(if is_repeated { 50 } else { -1 }));
    }
}

/// KafkaJS has given up two requests with these offsets, and aborted. They arrive in its next transaction, a second apart, and
/// before its own, if it has any. Those are of another partition.
fn offset_after_two_that_were_given_up(offsets: [i64; 2], has_own: bool) -> Outcome<i64> {
    let cluster = &mut cluster();
    let (mut producer, own) = (Producer::new(cluster, Explicit), cluster.greet(0));
    cluster.ask(0, 1, &producer.adding_offsets());
    producer.end(cluster, false).unwrap();
    cluster.ask(0, 1, &producer.adding_offsets());
    for offset in offsets {
        cluster.call(own, 1, &producer.committing(offset));
        cluster.wait(1000);
    }
    if has_own {
        commit_other_partition(cluster, &producer, own).unwrap();
    }
    producer.end(cluster, true).unwrap();
    cluster.stable_offset()
}

fn commit_other_partition(cluster: &mut Cluster, producer: &Producer, over: Client) -> Outcome<()> {
    let mut other = producer.committing(7);
    other.topics[0].partitions[0].partition_index = 1;
    outcome(cluster.call(over, 1, &other).topics[0].partitions[0].error_code)
}

#[test]
fn other_offsets_that_kafkajs_gave_up_do_not_pass_for_a_repeat() {
    assert_eq!(offset_after_two_that_were_given_up([50, 60], false), Ok(-1));
}

#[test]
fn the_same_offsets_that_kafkajs_gave_up_twice_give_way_to_its_own() {
    assert_eq!(offset_after_two_that_were_given_up([50, 50], true), Ok(-1));
    // KafkaJS adds a group only in order to send offsets, so without others these two were its own and their repeat.
    assert_eq!(offset_after_two_that_were_given_up([50, 50], false), Ok(50));
}

/// The offset of the first of two sets that arrive after an abort. The first comes twice.
fn offset_after_two_sets(between: impl FnOnce(&mut Cluster, &Producer, Client)) -> Outcome<i64> {
    let cluster = &mut cluster();
    let (mut producer, own) = (Producer::new(cluster, Explicit), cluster.greet(0));
    cluster.ask(0, 1, &producer.adding_offsets());
    producer.end(cluster, false).unwrap();
    cluster.ask(0, 1, &producer.adding_offsets());
    for _ in 0..2 {
        cluster.call(own, 1, &producer.committing(50));
        cluster.wait(1000);
    }
    between(cluster, &producer, own);
    commit_other_partition(cluster, &producer, own)?;
    producer.end(cluster, true).unwrap();
    cluster.stable_offset()
}

#[test]
fn kafkajs_keeps_both_sets_of_offsets_that_it_has_added() {
    assert_eq!(offset_after_two_sets(|cluster, it, _| _ = cluster.ask(0, 1, &it.adding_offsets())), Ok(50));
}

/// `journal/bugs/second-given-up-offsets-count.md`
#[test]
fn after_offsets_that_kafkajs_gave_up_twice_a_new_coordinator_has_it_abort() {
    let offset = offset_after_two_sets(|cluster, _, _| cluster.hand_over(cluster.home(), Some(1)));
    assert_eq!(offset, Err(InvalidTxnState));
}

/// `journal/bugs/second-given-up-offsets-count.md`
#[test]
#[should_panic(expected = "the given-up offsets count")]
fn offsets_that_kafkajs_gave_up_twice_give_way_to_two_sets_of_its_own() {
    let offset = offset_after_two_sets(|cluster, producer, own| {
        cluster.ask(0, 1, &producer.adding_offsets());
        commit_other_partition(cluster, producer, own).unwrap();
    });
    assert!(offset != Ok(50), "the given-up offsets count");
}

#[test]
fn offsets_that_a_proxy_has_kept_do_not_join_the_next_transaction_though_the_aborted_one_had_others() {
    for opens_late in [false, true] {
        let cluster = &mut cluster();
        let (mut producer, left) = (Producer::new(cluster, Explicit), cluster.greet(0));
        cluster.ask(0, 3, &producer.adding_offsets());
        cluster.call(left, 3, &producer.committing(40));
        producer.end(cluster, false).unwrap();
        cluster.ask(0, 3, &producer.adding_offsets());
        let over = if opens_late { cluster.connect(0) } else { left };
        cluster.send(over, 3, &producer.committing(50));
        cluster.wait(1000);
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(-1));
    }
}

fn end_in_version(producer: &Producer, cluster: &mut Cluster, over: Client, version: i16) {
    let end = EndTxnRequest::default().with_transactional_id(id()).with_committed(true);
    cluster.send(
        over,
        version,
        &end.with_producer_id(producer.me.id.into()).with_producer_epoch(producer.me.epoch),
    );
    cluster.wait(1000);
}

/// In version 1 its client may be KafkaJS, or Sarama under a client id of its own.
#[test]
fn an_end_that_is_its_connections_first_request_counts_only_when_it_comes_again() {
    for version in [1, 3] {
        let cluster = &mut cluster();
        let mut producer = Producer::new(cluster, Explicit);
        producer.write(cluster, 0).unwrap();
        producer.end(cluster, true).unwrap();
        producer.write(cluster, 0).unwrap();
        let over = cluster.connect(0);
        end_in_version(&producer, cluster, over, version);
        assert_eq!(cluster.readable(0), (1, true));
        end_in_version(&producer, cluster, over, version);
        assert_eq!(cluster.readable(0), (2, false));
    }
}

#[test]
fn kafkajs_commits_with_a_new_connections_first_request_however_often_it_reconnects() {
    let cluster = &mut cluster();
    let seed = cluster.connect(1);
    cluster.call(seed, 2, &ApiVersionsRequest::default());
    cluster.call(seed, 6, &MetadataRequest::default());
    commits_across_reconnections(cluster);
}

#[test]
fn so_it_does_without_any_greeting_before_cluster_version_13() {
    let mut cluster = Cluster::new(3);
    cluster.commit([Record::VersionRaised(shoal_base::Version::V12)]);
    commits_across_reconnections(&mut with_coordinators(cluster));
}

fn commits_across_reconnections(cluster: &mut Cluster) {
    let (mut producer, mut own) = (Producer::new(cluster, Explicit), cluster.connect(0));
    for (reconnects, readable) in [(false, (1, false)), (true, (2, false)), (true, (3, false))] {
        cluster.call(own, 1, &producer.adding(vec![0]));
        producer.write_without_adding(cluster, 0).unwrap();
        if reconnects {
            cluster.hang_up(own);
            own = cluster.connect(0);
        }
        end_in_version(&producer, cluster, own, 1);
        cluster.receive::<EndTxnRequest>(own, 1).unwrap();
        assert_eq!(cluster.readable(0), readable);
    }
}

/// `journal/bugs/renamed-sarama-passes-for-kafkajs.md`
#[test]
fn a_late_end_in_the_version_of_kafkajs_does_nothing_though_its_producer_has_no_connection() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Explicit);
    producer.write(cluster, 0).unwrap();
    producer.end(cluster, true).unwrap();
    let own = cluster.greet(0);
    cluster.call(own, 1, &producer.adding(vec![0]));
    producer.write_without_adding(cluster, 0).unwrap();
    cluster.hang_up(own);
    let late = cluster.connect(0);
    end_in_version(&producer, cluster, late, 1);
    assert!(cluster.readable(0) == (1, true), "the late end counts");
}

#[test]
fn an_addition_that_a_proxy_brings_late_opens_no_transaction() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Explicit);
    producer.write(cluster, 0).unwrap();
    producer.end(cluster, true).unwrap();
    let late = cluster.connect(0);
    cluster.call(late, 3, &producer.adding(vec![0]));
    assert_eq!(cluster.state().as_deref(), Ok("CompleteCommit"));
}

/// Whether an end counts that comes over an old connection, once the coordinator is back and has the next transaction open.
fn end_counts_after_a_move_away_and_back(client_id: &'static str, was_used: bool, is_repeated: bool) -> bool {
    let cluster = &mut cluster();
    let (mut producer, own) = (Producer::new(cluster, Explicit), cluster.connect(1));
    let greeting = crate::cluster::frame_from(client_id, &ApiVersionsRequest::default(), 0);
    cluster.submit(own, shoal_api::Request::parse(greeting).unwrap());
    cluster.receive::<ApiVersionsRequest>(own, 0).unwrap();
    producer.write(cluster, 1).unwrap();
    cluster.hand_over(cluster.home(), Some(1));
    if was_used {
        let mut add = || {
            cluster.send(own, 1, &producer.adding(vec![0]));
            cluster.wait(1000);
            added(&cluster.receive::<AddPartitionsToTxnRequest>(own, 1).unwrap())
        };
        if client_id == "sarama" {
            assert_eq!(add(), Err(CoordinatorLoadInProgress));
        }
        add().unwrap();
    }
    cluster.hand_over(cluster.home(), Some(0));
    producer.end(cluster, true).unwrap();
    producer.write(cluster, 0).unwrap();
    cluster.hand_over(cluster.home(), Some(1));
    if is_repeated {
        cluster.call(own, 0, &ApiVersionsRequest::default());
        end_in_version(&producer, cluster, own, 1);
        let refusal = cluster.receive::<EndTxnRequest>(own, 1).unwrap().error_code;
        assert_eq!((outcome(refusal), cluster.readable(0)), (Err(CoordinatorLoadInProgress), (0, true)));
    }
    end_in_version(&producer, cluster, own, 1);
    cluster.readable(0) != (0, true)
}

#[test]
fn an_end_that_lay_at_a_proxy_while_its_coordinator_moved_away_and_back_ends_no_later_transaction() {
    for was_used in [true, false] {
        let counts = |is_repeated| end_counts_after_a_move_away_and_back("sarama", was_used, is_repeated);
        assert_eq!([false, true].map(counts), [false, true]);
    }
}

/// A limit: `journal/bugs/late-end-of-kafkajs-outlasts-its-coordinator.md`
#[test]
fn one_counts_whose_client_may_be_kafkajs() {
    assert!(end_counts_after_a_move_away_and_back("", true, false));
}

/// KafkaJS and Sarama 1.45 need not ask for the versions. Each step here is the first request of a new connection.
#[test]
fn a_client_without_a_handshake_commits_with_at_most_one_repeat_of_each_step() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Explicit);
    for (round, commits) in [true, false, true, true].into_iter().enumerate() {
        let step = |ask: &dyn Fn(&mut Cluster, Client) -> Outcome, cluster: &mut Cluster| {
            let over = cluster.connect(0);
            if let Err(error) = ask(cluster, over) {
                assert_eq!((error, ask(cluster, over)), (CoordinatorLoadInProgress, Ok(())));
            }
            cluster.hang_up(over);
        };
        step(&|cluster, over| added(&cluster.call(over, 3, &producer.adding(vec![0]))), cluster);
        producer.write_without_adding(cluster, 0).unwrap();
        step(&|cluster, over| outcome(cluster.call(over, 3, &producer.adding_offsets()).error_code), cluster);
        let offsets = producer.committing(round as i64);
        step(
            &|cluster, over| outcome(cluster.call(over, 3, &offsets).topics[0].partitions[0].error_code),
            cluster,
        );
        let end = EndTxnRequest::default().with_transactional_id(id()).with_committed(commits);
        let end = end.with_producer_id(producer.me.id.into()).with_producer_epoch(producer.me.epoch);
        step(&|cluster, over| outcome(cluster.call(over, 3, &end).error_code), cluster);
        cluster.wait(100);
    }
    assert_eq!((cluster.readable(0), cluster.stable_offset()), ((3, false), Ok(3)));
}
