//! Changes that their clients have given up over an open socket, or repeat because an answer was lost.

use shoal_base::{BrokerId, TopicId};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_metadata::{Done, Fenced, QuorumStatus, Record};
use uuid::Uuid;

use crate::cluster::{Client, Cluster, TOPIC, frame_of};
use crate::requests::topic;
use crate::samples::{add, of};

fn change() -> AlterConfigsRequest {
    of(|it: &mut AlterConfigsRequest| {
        let resource = add(&mut it.resources);
        (resource.resource_type, resource.resource_name) = (2, TOPIC.into());
    })
}

/// A client that was silent while another's change was decided.
fn overtaken() -> (Cluster, Client) {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.call(client, 0, &ApiVersionsRequest::default());
    cluster.wait(3000);
    cluster.configure("retention.ms", "-1");
    (cluster, client)
}

/// Whether the change goes to the controller again, after that has fenced it.
fn passes(cluster: &mut Cluster, client: Client, is_grave: bool) -> bool {
    cluster.send(client, 2, &change());
    goes_again(cluster, client, is_grave)
}

fn goes_again(cluster: &mut Cluster, client: Client, is_grave: bool) -> bool {
    let ((token, admin), index) = (cluster.asked.pop_front().unwrap(), cluster.image.index);
    let fenced = Fenced { admin, index, grave_index: if is_grave { index } else { 0 } };
    cluster.brokers[0].api.handle_admin_reply(token, Err(fenced.into()));
    cluster.wait(300);
    let again = cluster.asked.pop_front().map(|(token, _)| token);
    again.inspect(|&token| cluster.brokers[0].api.handle_admin_reply(token, Ok(Done::at(index))));
    cluster.settle();
    let code = cluster.receive::<AlterConfigsRequest>(client, 2).unwrap().responses[0].error_code;
    assert_eq!(code, again.map_or(ErrorCode::NotController.code(), |_| 0));
    again.is_some()
}

#[test]
fn a_change_that_destroys_is_refused_over_any_connection_that_is_older_than_the_decision() {
    let read = |cluster: &mut Cluster, client| _ = cluster.call(client, 0, &ApiVersionsRequest::default());
    let harmless = |cluster: &mut Cluster, client| assert!(passes(cluster, client, false));
    for before in [|_: &mut Cluster, _| {}, read, harmless] {
        for pause_ms in [0, 2000, 600_000] {
            let (mut cluster, client) = overtaken();
            before(&mut cluster, client);
            cluster.wait(pause_ms);
            before(&mut cluster, client);
            assert!(!passes(&mut cluster, client, true));
            let younger = cluster.connect(0);
            assert!(passes(&mut cluster, younger, true));
        }
    }
}

#[test]
fn the_controller_is_told_of_no_presence_after_the_opening_until_it_has_judged_the_change() {
    let mut cluster = Cluster::new(1);
    let (client, opened) = (cluster.connect(0), cluster.image.index);
    cluster.configure("retention.ms", "-1");
    for _ in 0..2 {
        assert!(passes(&mut cluster, client, false));
        assert_eq!(std::mem::take(&mut cluster.presences), [opened, opened + 1]);
    }
}

#[test]
fn a_harmless_one_is_refused_if_its_client_was_out_of_reach() {
    let (mut cluster, client) = overtaken();
    let mut stuck = shoal_api::Request::parse(frame_of(&change(), 2)).unwrap();
    stuck.follows_outage = true;
    cluster.submit(client, stuck);
    assert!(!goes_again(&mut cluster, client, false));
    let next = cluster.connect(0);
    assert!(passes(&mut cluster, next, false));
}

#[test]
fn what_was_stuck_behind_a_refused_change_does_not_pass_for_its_retry() {
    let (mut cluster, client) = overtaken();
    assert!(!passes(&mut cluster, client, true));
    cluster.send(client, 2, &change());
    assert_eq!((cluster.asked.len(), cluster.closed), (0, vec![client.id]));
}

fn deletion() -> DeleteTopicsRequest {
    DeleteTopicsRequest::default().with_topic_names(vec![topic()]).with_timeout_ms(6000)
}

/// The client has deleted the topic at broker 0, which is the controller, and somebody has made it again.
fn made_anew() -> (Cluster, Client) {
    let mut cluster = Cluster::new(1);
    follow(&mut cluster, 0);
    let client = cluster.connect(0);
    cluster.send(client, 5, &deletion());
    let (token, _) = cluster.asked.pop_front().unwrap();
    cluster.commit([Record::TopicDeleted(TopicId(0))]);
    cluster.brokers[0].api.handle_admin_reply(token, Ok(Done::at(cluster.image.index)));
    cluster.create(TOPIC, Uuid::from_u128(5), 1);
    assert!(cluster.frame(client).is_some());
    (cluster, client)
}

fn follow(cluster: &mut Cluster, controller: i32) {
    let status = QuorumStatus { controller: Some(BrokerId(controller)), ..QuorumStatus::default() };
    cluster.brokers.iter_mut().for_each(|broker| broker.api.handle_quorum(status.clone()));
    cluster.settle();
}

/// Whether a new connection's first and second try reach the controller.
fn deletes(cluster: &mut Cluster, broker: usize) -> [bool; 2] {
    let client = cluster.connect(broker);
    [(); 2].map(|()| {
        if cluster.asked.is_empty() {
            cluster.send(client, 5, &deletion());
        }
        !cluster.asked.is_empty()
    })
}

#[test]
fn a_deletion_by_name_is_refused_once_if_the_last_one_may_have_timed_out() {
    for (silent_ms, closes, is_repeat) in [(6000, true, true), (6000, false, true), (0, true, false)] {
        let (mut cluster, first) = made_anew();
        cluster.wait(silent_ms);
        if closes {
            cluster.hang_up(first);
        }
        cluster.wait(6000);
        assert_eq!(deletes(&mut cluster, 0), [!is_repeat, true]);
    }
}

#[test]
fn it_is_not_if_that_ones_connection_has_gone_on() {
    let (mut cluster, first) = made_anew();
    cluster.call(first, 0, &ApiVersionsRequest::default());
    cluster.wait(6000);
    assert_eq!(deletes(&mut cluster, 0), [true; 2]);
}

#[test]
fn any_broker_refuses_it_once_if_the_controller_failed_about_then() {
    for (after_ms, is_repeat) in [(1000, true), (20_000, false)] {
        let (mut cluster, _) = made_anew();
        cluster.wait(after_ms);
        follow(&mut cluster, 1);
        assert_eq!(deletes(&mut cluster, 1), [!is_repeat, true]);
    }
}

/// One client deletes the topic, which is then made anew. Gives whether the next one's deletion reaches the controller. Each
/// connection has its first correlation id.
fn deletes_again(software: &'static str, [first, second]: [i32; 2], closes_at_once: bool) -> bool {
    deletes_after(Cluster::new(1).upgraded(), software, [first, second], closes_at_once, |_| {})
}

fn deletes_after(
    mut cluster: Cluster,
    software: &'static str,
    [first, second]: [i32; 2],
    closes_at_once: bool,
    between: fn(&mut Cluster),
) -> bool {
    follow(&mut cluster, 0);
    let delete = |cluster: &mut Cluster, correlation| {
        let client = cluster.greet_with(0, software, ("", correlation));
        cluster.send_as(client, ("", correlation + 1), 5, &deletion());
        cluster.wait(300);
        cluster.asked.pop_front().map(|(token, _)| (client, token))
    };
    let (client, token) = delete(&mut cluster, first).unwrap();
    cluster.commit([Record::TopicDeleted(TopicId(0))]);
    cluster.brokers[0].api.handle_admin_reply(token, Ok(Done::at(cluster.image.index)));
    cluster.create(TOPIC, Uuid::from_u128(5), 1);
    closes_at_once.then(|| cluster.hang_up(client));
    cluster.wait(6000);
    between(&mut cluster);
    delete(&mut cluster, second).is_some()
}

#[test]
fn javas_repeat_of_a_deletion_is_told_from_a_second_run_of_a_tool_by_its_correlation_ids() {
    for closes_at_once in [true, false] {
        assert!(!deletes_again("apache-kafka-java", [2, 4], closes_at_once));
        assert!(deletes_again("apache-kafka-java", [2, 2], closes_at_once));
    }
    assert!(deletes_after(Cluster::new(1).upgraded(), "apache-kafka-java", [2, 6], true, |it| _ =
        it.greet_as(1, "apache-kafka-java")));
}

#[test]
#[should_panic(expected = "the repeat takes the new topic")]
fn so_is_that_of_franz_go_after_a_proxy_has_taken_the_answer() {
    assert!(!deletes_again("kgo", [0, 0], true), "the repeat takes the new topic");
}

#[test]
fn a_deletion_of_librdkafka_is_never_taken_for_a_repeat() {
    assert!(deletes_again("librdkafka", [1, 1], false));
}

#[test]
#[should_panic(expected = "an idle client bars another's deletion")]
fn nor_is_that_of_a_second_franz_go() {
    assert!(deletes_again("kgo", [0, 0], false), "an idle client bars another's deletion");
}

#[test]
#[should_panic(expected = "it undoes the later change")]
fn a_harmless_change_that_a_proxy_has_held_is_refused() {
    let (mut cluster, client) = overtaken();
    assert!(!passes(&mut cluster, client, false), "it undoes the later change");
}

#[test]
fn before_cluster_version_13_only_a_close_at_once_hides_javas_repeat() {
    let passes = |software, ids, closes| deletes_after(Cluster::new(1), software, ids, closes, |_| {});
    assert_eq!([true, false].map(|closes| passes("apache-kafka-java", [2, 4], closes)), [true, false]);
    assert!(passes("apache-kafka-java", [2, 2], false) && passes("librdkafka", [1, 1], false));
}
