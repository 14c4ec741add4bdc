//! A commit that arrives late, over a connection that its client has left, undoes none that the client has made since.

use shoal_kafka_codec::messages::{DeleteGroupsRequest, OffsetFetchRequest};

use super::offsets::committed;
use super::*;
use crate::cluster::Client;

fn as_outsider(offset: i64) -> OffsetCommitRequest {
    commit(&[(0, offset)])
}

/// Returns a cluster whose group has one member, and that member's commit of any offset.
fn with_member() -> (Cluster, impl Fn(i64) -> OffsetCommitRequest) {
    let mut cluster = cluster(1);
    let joined = cluster.ask(0, 1, &join_request("ann"));
    let member = as_outsider(0).with_member_id(joined.member_id.unwrap());
    let member = member.with_generation_id_or_member_epoch(joined.member_epoch);
    (cluster, move |offset| member.clone().with_topics(as_outsider(offset).topics))
}

/// Whether it is taken though its client hangs up 100 ms after it has arrived.
fn takes(cluster: &mut Cluster, client: Client, request: &OffsetCommitRequest) -> bool {
    cluster.send(client, 9, request);
    cluster.wait(100);
    let answer = cluster.receive::<OffsetCommitRequest>(client, 9);
    if answer.is_none() {
        cluster.give_up(client);
        cluster.wait(1000);
    }
    let code = answer.map(|it| it.topics[0].partitions[0].error_code);
    let is_refused = code == Some(ErrorCode::NotCoordinator.code()) && !request.member_id.is_empty();
    !is_refused && code.inspect(|&code| assert_eq!(code, OK)).is_some()
}

/// The request arrives after its client has closed the socket, and the close never does.
fn send_late<R: shoal_kafka_codec::Request>(
    cluster: &mut Cluster,
    client: Client,
    version: i16,
    request: &R,
) {
    cluster.gone.push(client.id);
    cluster.send(client, version, request);
    cluster.wait(5000);
}

fn commit_anew(cluster: &mut Cluster, broker: usize, request: &OffsetCommitRequest) {
    let client = cluster.connect(broker);
    assert!(takes(cluster, client, request), "a new connection is doubted");
}

#[test]
fn a_member_is_doubted_on_an_older_connection_whichever_way_it_commits() {
    for late in [10, 30] {
        let (mut cluster, commit) = with_member();
        let old = cluster.connect(0);
        commit_anew(&mut cluster, 0, &commit(20));
        assert!(!takes(&mut cluster, old, &commit(late)));
        assert_eq!(committed(&mut cluster, 0), Ok(vec![20]));
        commit_anew(&mut cluster, 0, &commit(late));
    }
}

#[test]
fn so_it_is_if_the_coordinator_has_been_elsewhere_meanwhile() {
    for late in [10, 30] {
        let (mut cluster, commit) = with_member();
        let old = cluster.connect(0);
        move_coordinator(&mut cluster, 1);
        commit_anew(&mut cluster, 1, &commit(20));
        move_coordinator(&mut cluster, 0);
        assert!(!takes(&mut cluster, old, &commit(late)));
        assert_eq!(committed(&mut cluster, 0), Ok(vec![20]));
        commit_anew(&mut cluster, 0, &commit(late));
    }
}

#[test]
fn a_move_alone_delays_nobody_who_goes_forward() {
    let (mut cluster, commit) = with_member();
    let clients = [cluster.connect(0), cluster.connect(1)];
    assert!(takes(&mut cluster, clients[0], &commit(10)));
    move_coordinator(&mut cluster, 1);
    assert!(takes(&mut cluster, clients[1], &commit(20)));
    move_coordinator(&mut cluster, 0);
    move_coordinator(&mut cluster, 1);
    assert!(takes(&mut cluster, clients[1], &commit(30)));
}

#[test]
fn a_doubted_client_that_waits_is_not_refused_and_waits_only_once() {
    let (mut cluster, commit) = (cluster(1), as_outsider);
    let old = cluster.connect(0);
    commit_anew(&mut cluster, 0, &commit(20));
    cluster.send(old, 9, &commit(10));
    cluster.wait(600);
    let answer = cluster.receive::<OffsetCommitRequest>(old, 9).unwrap();
    assert_eq!((answer.topics[0].partitions[0].error_code, committed(&mut cluster, 0)), (OK, Ok(vec![10])));
    assert!(takes(&mut cluster, old, &commit(5)));
}

#[test]
fn a_client_may_rewind_over_the_connection_of_its_last_commit() {
    let mut cluster = cluster(1);
    let (client, _) = (cluster.connect(0), cluster.connect(0));
    assert!([20, 10, 5, 30].into_iter().all(|offset| takes(&mut cluster, client, &as_outsider(offset))));
}

#[test]
fn outsiders_may_take_turns_but_undo_neither_a_step_forward_nor_a_rewind() {
    let mut cluster = cluster(1);
    let [first, second, third] = [(); 3].map(|()| cluster.connect(0));
    for (client, offset) in [(second, 10), (first, 20), (third, 30), (first, 40)] {
        assert!(takes(&mut cluster, client, &as_outsider(offset)));
    }
    assert!(!takes(&mut cluster, third, &as_outsider(35)));
    commit_anew(&mut cluster, 0, &as_outsider(5));
    assert!(!takes(&mut cluster, second, &as_outsider(50)));
    assert_eq!(committed(&mut cluster, 0), Ok(vec![5]));
}

#[test]
fn a_member_may_rewind_what_another_has_committed() {
    let mut cluster = cluster(1);
    let old = cluster.connect(0);
    commit_anew(&mut cluster, 0, &as_outsider(20));
    let joined = cluster.call(old, 1, &join_request("ann"));
    let rewind = as_outsider(10).with_member_id(joined.member_id.unwrap());
    assert!(takes(&mut cluster, old, &rewind.with_generation_id_or_member_epoch(joined.member_epoch)));
}

/// The client has gone back from 30 to 20, which looks like a step forward.
#[test]
fn an_outsiders_late_commit_undoes_no_rewind_that_stays_above_the_last_commit() {
    let mut cluster = cluster(1);
    let old = cluster.connect(0);
    assert!(takes(&mut cluster, old, &as_outsider(10)));
    commit_anew(&mut cluster, 0, &as_outsider(20));
    assert!(!takes(&mut cluster, old, &as_outsider(30)), "a late commit has undone a rewind");
}

/// Only its closed socket tells it from two outsiders that take turns.
#[test]
fn nor_if_the_rewind_came_over_a_connection_that_was_open_before() {
    let mut cluster = cluster(1);
    let [old, spare] = [(); 2].map(|()| cluster.connect(0));
    assert!(takes(&mut cluster, old, &as_outsider(10)) && takes(&mut cluster, spare, &as_outsider(20)));
    send_late(&mut cluster, old, 9, &as_outsider(30));
    assert_eq!(committed(&mut cluster, 0), Ok(vec![20]), "a late commit has undone a rewind");
}

#[test]
fn a_member_that_is_refused_on_the_connection_that_it_had_left_is_taken_at_its_next_try() {
    let (mut cluster, commit) = with_member();
    let old = cluster.connect(0);
    commit_anew(&mut cluster, 0, &commit(20));
    let codes = [(); 2].map(|()| cluster.call(old, 9, &commit(10)).topics[0].partitions[0].error_code);
    assert_eq!(codes, [ErrorCode::NotCoordinator.code(), OK]);
}

#[test]
fn a_late_deletion_undoes_no_commit_and_a_late_commit_no_deletion() {
    let mut cluster = cluster(1);
    let deletion = DeleteGroupsRequest::default().with_groups_names(vec![as_outsider(0).group_id]);
    let [first, second] = [(); 2].map(|()| cluster.connect(0));
    assert!(takes(&mut cluster, second, &as_outsider(20)));
    send_late(&mut cluster, first, 2, &deletion);
    assert_eq!(committed(&mut cluster, 0), Ok(vec![20]));
    assert_eq!(cluster.ask(0, 2, &deletion).results[0].error_code, OK);
    let deleted = committed(&mut cluster, 0);
    send_late(&mut cluster, second, 9, &as_outsider(30));
    assert_eq!(committed(&mut cluster, 0), deleted);
}

/// The later commit is a rewind, and so waits for a close that does not come.
#[test]
fn a_late_commit_does_not_slip_in_while_the_later_one_waits() {
    let mut cluster = cluster(1);
    let [old, spare] = [(); 2].map(|()| cluster.connect(0));
    assert!(takes(&mut cluster, old, &as_outsider(20)));
    cluster.send(spare, 9, &as_outsider(10));
    send_late(&mut cluster, old, 9, &as_outsider(30));
    assert_eq!(committed(&mut cluster, 0), Ok(vec![10]));
}

#[test]
fn a_commit_that_waits_does_not_undo_one_that_arrives_meanwhile() {
    let mut cluster = cluster(1);
    let old = cluster.connect(0);
    commit_anew(&mut cluster, 0, &as_outsider(20));
    cluster.send(old, 9, &as_outsider(10));
    commit_anew(&mut cluster, 0, &as_outsider(30));
    cluster.wait(1000);
    assert_eq!(committed(&mut cluster, 0), Ok(vec![30]));
}

#[test]
fn a_client_that_has_read_its_offsets_since_the_last_commit_is_sent_no_probe() {
    let (mut cluster, commit) = with_member();
    let old = cluster.connect(0);
    commit_anew(&mut cluster, 0, &commit(20));
    cluster.first_bytes = 0;
    cluster.call(old, 7, &OffsetFetchRequest::default().with_group_id(commit(0).group_id));
    assert!([30, 40].into_iter().all(|offset| takes(&mut cluster, old, &commit(offset))));
    assert_eq!(cluster.first_bytes, 0);
}

#[test]
fn an_outsider_whose_pool_has_grown_waits_only_once() {
    let mut cluster = cluster(1);
    let old = cluster.connect(0);
    assert!(takes(&mut cluster, old, &as_outsider(10)));
    let new = cluster.connect(0);
    assert!(takes(&mut cluster, new, &as_outsider(20)));
    cluster.send(old, 9, &as_outsider(30));
    cluster.wait(600);
    assert_eq!(
        cluster.receive::<OffsetCommitRequest>(old, 9).unwrap().topics[0].partitions[0].error_code,
        OK
    );
    for (client, offset) in [(new, 40), (old, 50), (new, 60), (old, 70)] {
        assert!(takes(&mut cluster, client, &as_outsider(offset)));
    }
}

#[test]
fn a_commit_is_fenced_although_its_connection_arrives_as_late() {
    let mut cluster = cluster(1);
    commit_anew(&mut cluster, 0, &as_outsider(20));
    let late = cluster.connect(0);
    send_late(&mut cluster, late, 9, &as_outsider(10));
    assert_eq!(committed(&mut cluster, 0), Ok(vec![20]));
}

#[test]
fn a_late_heartbeat_undoes_no_later_one() {
    for epoch in [0, -1] {
        let mut cluster = cluster(1);
        let left = cluster.connect(0);
        let later = vec![TopicName("later".into())];
        cluster.ask(0, 1, &join_request("ann").with_subscribed_topic_names(Some(later.clone())));
        send_late(&mut cluster, left, 1, &join_request("ann").with_member_epoch(epoch));
        let described =
            cluster.ask(0, 0, &ConsumerGroupDescribeRequest::default().with_group_ids(vec![group()]));
        assert_eq!(described.groups[0].members.first().map(|it| &it.subscribed_topic_names), Some(&later));
    }
}

/// A client that is no member commits 30 over a new connection, and a proxy then passes on its 20 over the old one. Gives the offset.
fn after_a_held_commit(software: &'static str, client_id: &'static str) -> i64 {
    let mut cluster = cluster(1);
    let [old, new] = [(); 2].map(|()| cluster.greet_with(0, software, (client_id, 0)));
    for (client, offset) in [(old, 10), (new, 30), (old, 20)] {
        cluster.send(client, 9, &as_outsider(offset));
        cluster.wait(2000);
    }
    committed(&mut cluster, 0).unwrap()[0]
}

#[test]
fn a_commit_that_a_proxy_has_held_undoes_none_that_its_client_has_made_over_a_newer_connection() {
    assert_eq!(after_a_held_commit("apache-kafka-java", "adminclient-1"), 30);
    assert_eq!(after_a_held_commit("librdkafka", "billing"), 30);
}

#[test]
#[should_panic(expected = "the held commit counts")]
fn nor_under_the_default_client_id_of_librdkafka() {
    assert!(after_a_held_commit("librdkafka", "rdkafka") == 30, "the held commit counts");
}
