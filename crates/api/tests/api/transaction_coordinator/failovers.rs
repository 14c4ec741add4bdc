//! What a new coordinator finds in its log.

use std::collections::BTreeSet;

use shoal_records::Records;
use shoal_replication::Read;

use super::*;

#[test]
fn the_retry_of_a_commit_succeeds_whatever_later_producers_have_done() {
    in_both_flows(|cluster, mut producer| {
        producer.write(cluster, 0).unwrap();
        let unanswered = producer;
        producer.end(cluster, true).unwrap();
        for leader in [1, 0, 1] {
            cluster.hand_over(cluster.home(), Some(leader));
            Producer::new(cluster, producer.flow).transact(cluster, &[0]);
            assert_eq!({ unanswered }.end(cluster, true), Ok(()));
        }
    });
}

#[test]
fn the_commit_of_a_transaction_that_a_later_producer_has_aborted_passes_for_no_retry() {
    in_both_flows(|cluster, mut producer| {
        producer.transact(cluster, &[0]);
        producer.write(cluster, 0).unwrap();
        cluster.hand_over(cluster.home(), Some(1));
        Producer::new(cluster, producer.flow).transact(cluster, &[0]);
        assert_eq!(producer.end(cluster, true), Err(ProducerFenced));
    });
}

#[test]
fn a_new_producer_waits_for_no_partition_that_its_id_has_not_used_lately() {
    for later in [&[][..], &[0]] {
        let cluster = &mut cluster();
        let mut producer = Producer::new(cluster, Implicit);
        producer.transact(cluster, &[1]);
        for _ in 0..10 {
            later.iter().for_each(|&index| producer.transact(cluster, &[index]));
            cluster.wait(220);
        }
        cluster.hand_over(partition(1), None);
        cluster.hand_over(cluster.home(), Some(1));
        Producer::new(cluster, Implicit).transact(cluster, &[0]);
    }
}

#[test]
fn the_offsets_of_a_producers_transactions_share_a_key() {
    let cluster = &mut cluster();
    let (mut producer, home) = (Producer::new(cluster, Implicit), cluster.home_of_group());
    for offset in 0..10 {
        producer.commit_offset(cluster, offset).unwrap();
        cluster.hand_over(home, Some(1 - offset as i32 % 2));
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(offset));
    }
    let read = cluster.brokers[0].replicas.read(Read::by_broker(home, 0, 1 << 20));
    let Ok(std::task::Poll::Ready(span)) = read else { panic!("the log is in memory") };
    let mut keys = BTreeSet::new();
    for batch in span.into_batches() {
        let mut records = Records::of(&batch).unwrap();
        while let Some(record) = records.next_record().unwrap() {
            keys.insert(record.key.unwrap().to_vec());
        }
    }
    assert_eq!(keys.len(), 2, "one is for the committed offset, and one for the pending ones");
}

#[test]
fn a_stock_client_is_told_if_the_brokers_lists_may_not_add_up() {
    let cluster = &mut cluster();
    let codes = |cluster: &mut Cluster| {
        let groups = cluster.ask(0, 4, &ListGroupsRequest::default());
        [groups.error_code, cluster.ask(0, 0, &ListTransactionsRequest::default()).error_code].map(outcome)
    };
    assert_eq!(codes(cluster), [Ok(()); 2]);
    for (leader, later) in [(Some(1), Ok(())), (None, Err(NotCoordinator))] {
        [cluster.home(), cluster.home_of_group()].into_iter().for_each(|id| cluster.hand_over(id, leader));
        assert_eq!(codes(cluster), [Err(NotCoordinator); 2]);
        cluster.wait(2000);
        assert_eq!(codes(cluster), [later; 2]);
    }
}

/// How many groups and transactional ids broker 0 lists.
fn lists(cluster: &mut Cluster, client: Client) -> [Outcome<usize>; 2] {
    cluster.send(client, 4, &ListGroupsRequest::default());
    let groups = cluster.receive::<ListGroupsRequest>(client, 4).unwrap();
    cluster.send(client, 0, &ListTransactionsRequest::default());
    let ids = cluster.receive::<ListTransactionsRequest>(client, 0).unwrap();
    [(groups.error_code, groups.groups.len()), (ids.error_code, ids.transaction_states.len())]
        .map(|(code, count)| outcome(code).map(|()| count))
}

fn java_and_a_group_and_an_id(mut cluster: Cluster) -> (Cluster, Client) {
    let mut producer = Producer::new(&mut cluster, Explicit);
    producer.commit_offset(&mut cluster, 0).unwrap();
    producer.end(&mut cluster, true).unwrap();
    let java = cluster.connect(0);
    cluster.call(
        java,
        3,
        &ApiVersionsRequest::default().with_client_software_name("apache-kafka-java".into()),
    );
    assert_eq!(lists(&mut cluster, java), [Ok(1); 2]);
    (cluster, java)
}

fn hand_both_over(cluster: &mut Cluster, leader: Option<i32>) {
    [cluster.home(), cluster.home_of_group()].into_iter().for_each(|id| cluster.hand_over(id, leader));
}

#[test]
fn java_is_given_the_shards_that_the_broker_has_just_lost() {
    let (mut cluster, java) = java_and_a_group_and_an_id(cluster());
    hand_both_over(&mut cluster, Some(1));
    assert_eq!(lists(&mut cluster, java), [Ok(1); 2]);
    cluster.wait(2000);
    assert_eq!(lists(&mut cluster, java), [Ok(0); 2]);
}

/// How many transactional ids Java is told of by the old leader and then by the new, just after a move.
fn sum_after_a_move(was_new_leader_asked_before: bool) -> usize {
    let (mut cluster, old) = java_and_a_group_and_an_id(cluster());
    let new = cluster.greet_as(1, "apache-kafka-java");
    cluster.wait(130_000);
    was_new_leader_asked_before.then(|| lists(&mut cluster, new));
    hand_both_over(&mut cluster, Some(1));
    [old, new].map(|it| lists(&mut cluster, it)[1].unwrap()).iter().sum()
}

#[test]
fn a_transaction_is_listed_once_if_no_call_can_have_missed_it_at_its_new_coordinator() {
    assert_eq!(sum_after_a_move(false), 1);
}

#[test]
#[should_panic(expected = "it is listed twice")]
fn a_transaction_is_listed_once_by_a_call_that_follows_another_across_a_move() {
    let sum = sum_after_a_move(true);
    assert_ne!(sum, 0);
    assert!(sum == 1, "it is listed twice");
}

#[test]
fn they_stay_owed_for_as_long_as_it_is_told_to_ask_again() {
    for lacks_leader in [true, false] {
        let (mut cluster, java) = java_and_a_group_and_an_id(cluster());
        if lacks_leader {
            hand_both_over(&mut cluster, None);
        } else {
            // The new leader has yet to hear of it.
            let moves = [cluster.home(), cluster.home_of_group()].map(|id| {
                let before = cluster.image.partition(id).unwrap().clone();
                let (leader, epoch) = (Some(BrokerId(1)), before.epoch.next());
                Record::PartitionChanged(
                    id,
                    Partition { leader, epoch, version: before.version + 1, ..before },
                )
            });
            cluster.commit_at(&[0], moves);
        }
        assert_eq!(lists(&mut cluster, java), [Err(CoordinatorLoadInProgress); 2]);
        hand_both_over(&mut cluster, Some(1));
        cluster.wait(5000);
        assert_eq!([(); 2].map(|()| lists(&mut cluster, java)), [[Ok(1); 2], [Ok(0); 2]]);
    }
}

/// Its client may have learnt from another broker that a third has stopped, and will not ask that one.
#[test]
fn a_list_waits_until_its_broker_has_heard_of_every_earlier_move() {
    let (mut cluster, java) = java_and_a_group_and_an_id(cluster());
    let status = shoal_metadata::QuorumStatus { controller: Some(BrokerId(2)), ..Default::default() };
    cluster.brokers[0].api.handle_quorum(status);
    cluster.commit_at(&[1, 2], [cluster.election(0, 1)]);
    let (groups, ids) = (ListGroupsRequest::default(), ListTransactionsRequest::default());
    for frame in [crate::cluster::frame_of(&groups, 4), crate::cluster::frame_of(&ids, 0)] {
        let (request, now) = (shoal_api::Request::parse(frame).unwrap(), cluster.now.at);
        let crate::cluster::Broker { api, replicas, .. } = &mut cluster.brokers[0];
        assert!(!api.delay(now, java.id, &request, replicas.handle()).is_zero());
        cluster.wait(100);
    }
}

#[test]
fn no_peer_is_asked_for_a_list_before_cluster_version_12() {
    let mut cluster = Cluster::new(3);
    cluster.commit([Record::VersionRaised(shoal_base::Version::V11)]);
    let (mut cluster, java) = java_and_a_group_and_an_id(with_coordinators(cluster));
    hand_both_over(&mut cluster, Some(1));
    assert_eq!(lists(&mut cluster, java), [Err(NotCoordinator); 2]);
}

fn greeted_as(cluster: &mut Cluster, software: &'static str) -> Client {
    cluster.greet_as(0, software)
}

#[test]
fn the_older_call_of_librdkafka_hears_a_refusal_after_the_other_brokers_have_answered() {
    for (version, waits) in [(0, true), (4, false)] {
        let cluster = &mut cluster();
        let client = greeted_as(cluster, "librdkafka");
        cluster.hand_over(cluster.home_of_group(), Some(1));
        cluster.send(client, version, &ListGroupsRequest::default());
        if waits {
            cluster.wait(2500);
            assert!(cluster.frame(client).is_none());
            cluster.wait(600);
        }
        let code = cluster.receive::<ListGroupsRequest>(client, version).unwrap().error_code;
        assert_eq!(outcome(code), Err(NotCoordinator));
    }
}

#[test]
fn kafka_python_is_hung_up_on_once_if_it_was_not_told_of_a_broker() {
    for (is_added, is_same_connection) in [(false, true), (true, true), (true, false)] {
        let cluster = &mut cluster();
        let first = greeted_as(cluster, "kafka-python");
        cluster.call(first, 9, &MetadataRequest::default());
        cluster.commit(is_added.then(|| Record::BrokerRegistered(crate::cluster::registration(3).into())));
        let lister = if is_same_connection { first } else { greeted_as(cluster, "kafka-python") };
        cluster.send(lister, 4, &ListGroupsRequest::default());
        assert_eq!(cluster.closed.contains(&lister.id), is_added);
        let again = greeted_as(cluster, "kafka-python");
        assert_eq!(lists(cluster, again), [Ok(0); 2]);
    }
}

/// Whether a kafka-python that was not told of a broker is hung up on, after so many others of its name have started and listed.
fn is_noticed_among(namesakes: usize) -> bool {
    let cluster = &mut cluster();
    let start = |cluster: &mut Cluster| {
        let seed = greeted_as(cluster, "kafka-python");
        cluster.call(seed, 9, &MetadataRequest::default());
        cluster.hang_up(seed);
    };
    let is_hung_up_on = |cluster: &mut Cluster| {
        let lister = greeted_as(cluster, "kafka-python");
        cluster.send(lister, 4, &ListGroupsRequest::default());
        cluster.closed.contains(&lister.id)
    };
    start(cluster);
    cluster.commit([Record::BrokerRegistered(crate::cluster::registration(3).into())]);
    for _ in 0..namesakes {
        start(cluster);
        assert!(!(is_hung_up_on(cluster) && is_hung_up_on(cluster)), "a client fails twice");
    }
    is_hung_up_on(cluster)
}

#[test]
fn nor_does_a_namesake_that_was_told_hide_it() {
    assert!((1..4).all(is_noticed_among));
}

#[test]
#[should_panic(expected = "its list lacks a broker")]
fn nor_do_many_namesakes() {
    assert!(is_noticed_among(4), "its list lacks a broker");
}

#[test]
fn a_client_that_may_overlook_the_error_of_a_list_gets_no_list() {
    for (version, software, is_told) in
        [(0, "", None), (3, "sarama", Some(false)), (3, "apache-kafka-java", Some(true))]
    {
        let cluster = &mut cluster();
        let client = cluster.connect(0);
        cluster.call(
            client,
            version,
            &ApiVersionsRequest::default().with_client_software_name(software.into()),
        );
        cluster.hand_over(cluster.home_of_group(), Some(1));
        cluster.send(client, 2, &ListGroupsRequest::default());
        assert_eq!(
            (cluster.is_told(client), cluster.closed.contains(&client.id)),
            (is_told, is_told.is_none())
        );
    }
}

#[test]
fn a_new_coordinator_permits_no_late_write_of_an_aborted_transaction() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Explicit);
    producer.transact(cluster, &[0, 1]);
    cluster.ask(0, 3, &producer.adding(vec![0]));
    producer.end(cluster, false).unwrap();
    producer.write(cluster, 1).unwrap();
    cluster.hand_over(cluster.home(), Some(1));
    assert_eq!(producer.write_without_adding(cluster, 0), Err(InvalidTxnState));
}

#[test]
fn a_new_coordinator_calls_no_transaction_complete_until_each_usual_partition_has_said_so() {
    for (writes, state) in [(true, "Ongoing"), (false, "CompleteCommit")] {
        let cluster = &mut cluster();
        let mut producer = Producer::new(cluster, Implicit);
        producer.transact(cluster, &[0, 1]);
        assert!(!writes || producer.write(cluster, 1).is_ok());
        cluster.hand_over(partition(1), None);
        cluster.hand_over(cluster.home(), Some(1));
        cluster.wait(3000);
        let listed = outcome(cluster.ask(1, 0, &ListTransactionsRequest::default()).error_code);
        assert_eq!([cluster.state().map(drop), listed], [Err(CoordinatorLoadInProgress); 2]);
        cluster.hand_over(partition(1), Some(0));
        cluster.wait(250);
        assert_eq!(cluster.state().unwrap(), state);
    }
}

#[test]
fn a_new_coordinator_describes_the_partitions_that_were_not_written_down() {
    in_both_flows(|cluster, mut producer| {
        producer.transact(cluster, &[0, 1, 2]);
        [0, 2].into_iter().for_each(|index| producer.write(cluster, index).unwrap());
        cluster.hand_over(cluster.home(), Some(1));
        let request = DescribeTransactionsRequest::default().with_transactional_ids(vec![id()]);
        let topics = cluster.ask(1, 0, &request).transaction_states.remove(0).topics;
        assert_eq!(Vec::from_iter(topics.into_iter().flat_map(|it| it.partitions)), [0, 2]);
    });
}

#[test]
fn a_send_of_kafkajs_fails_for_good_if_only_some_records_without_keys_are_stored() {
    for (key, error) in [(None, UnknownServerError), (Some(&b"k"[..]), NotLeaderOrFollower)] {
        let cluster = &mut cluster();
        let producer = Producer::new(cluster, Explicit);
        added(&cluster.ask(0, 3, &producer.adding(vec![0, 1]))).unwrap();
        cluster.hand_over(partition(1), None);
        let (mut builder, ProducerEpoch { id: producer, epoch }) =
            (shoal_records::BatchBuilder::default(), producer.me);
        builder.push(1, key, Some(b"v"));
        let mut records = builder.finish(Codec::None, Some(Sequence { producer, epoch, first: 0, last: 0 }));
        records.set_transactional();
        let mut bytes = records.to_vec();
        bytes[12..16].fill(0); // the leader's epoch
        let request = produce(&[(0, &bytes), (1, &bytes)]).with_transactional_id(Some(id()));
        let client = cluster.connect(0);
        cluster.send(client, 7, &request.with_timeout_ms(5000));
        cluster.wait(4000);
        let answers = crate::produce::outcomes(&cluster.receive::<ProduceRequest>(client, 7).unwrap());
        assert_eq!(answers, [(0, 0), (error.code(), -1)]);
    }
}
