//! Librdkafka looks for its group's coordinator again only when one of its connections closes.

use super::*;

const LIBRDKAFKA: &str = "confluent-kafka-python";

fn greeted(cluster: &mut Cluster, software: &'static str) -> Client {
    let client = cluster.connect(cluster.led_by(cluster.home()));
    let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
    cluster.call(client, 3, &greeting);
    client
}

fn about_to_send_offsets(software: &'static str) -> (Cluster, Producer, Client) {
    let mut cluster = cluster();
    let (producer, client) = (Producer::new(&mut cluster, Explicit), greeted(&mut cluster, software));
    assert_eq!(cluster.call(client, 3, &producer.adding_offsets()).error_code, 0);
    (cluster, producer, client)
}

fn is_closed_within(cluster: &mut Cluster, client: Client, milliseconds: u64) -> bool {
    cluster.wait(milliseconds);
    cluster.closed.contains(&client.id)
}

#[test]
fn a_producer_whose_offsets_do_not_come_is_hung_up_on_five_times_over_a_second_apart() {
    let (mut cluster, _, mut client) = about_to_send_offsets(LIBRDKAFKA);
    for _ in 0..5 {
        assert!(!is_closed_within(&mut cluster, client, 1200));
        assert!(is_closed_within(&mut cluster, client, 400));
        client = greeted(&mut cluster, LIBRDKAFKA);
    }
    assert!(!is_closed_within(&mut cluster, client, 8000));
}

#[test]
fn one_whose_offsets_came_is_left_alone_until_its_group_moves() {
    let (mut cluster, producer, client) = about_to_send_offsets(LIBRDKAFKA);
    cluster.ask(0, producer.version(), &producer.committing(1));
    assert!(!is_closed_within(&mut cluster, client, 4000));
    cluster.hand_over(cluster.home_of_group(), None);
    assert!(!is_closed_within(&mut cluster, client, 2000));
    cluster.hand_over(cluster.home_of_group(), Some(1));
    assert!(is_closed_within(&mut cluster, client, 1600));
}

#[test]
fn one_that_has_ended_its_transaction_is_left_alone_and_so_is_other_software() {
    let (mut cluster, producer, client) = about_to_send_offsets(LIBRDKAFKA);
    producer.send_end(&mut cluster, client, false);
    assert!(!is_closed_within(&mut cluster, client, 4000));
    let (mut cluster, _, client) = about_to_send_offsets("sarama");
    assert!(!is_closed_within(&mut cluster, client, 4000));
}

#[test]
fn a_new_coordinator_hangs_up_only_on_a_connection_that_may_be_the_producers() {
    let (mut cluster, ..) = about_to_send_offsets(LIBRDKAFKA);
    cluster.hand_over(cluster.home(), Some(1));
    let [silent, busy, other] = [LIBRDKAFKA, LIBRDKAFKA, "librdkafka"].map(|it| greeted(&mut cluster, it));
    cluster.call(busy, 2, &FindCoordinatorRequest::default().with_key(GROUP.into()));
    assert_eq!(
        [silent, busy, other].map(|it| is_closed_within(&mut cluster, it, 1600)),
        [true, false, false]
    );
}
