//! Librdkafka looks for its group's coordinator again only when one of its connections closes.

use std::num::NonZero;

use shoal_metadata::{BrokerState, EntityName, QuotaEntity};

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

#[test]
fn after_its_time_out_a_producer_is_awaited_only_once_it_has_asked_some_broker_for_its_coordinator() {
    let (mut cluster, _, left) = about_to_send_offsets(LIBRDKAFKA);
    assert!(is_closed_within(&mut cluster, left, ABORTED_AFTER_MS + 100));
    let bystander = greeted(&mut cluster, LIBRDKAFKA);
    assert!(!is_closed_within(&mut cluster, bystander, 20_000));

    let elsewhere = cluster.connect(1);
    cluster.call(elsewhere, 3, &ApiVersionsRequest::default().with_client_software_name(LIBRDKAFKA.into()));
    cluster.call(
        elsewhere,
        2,
        &FindCoordinatorRequest::default().with_key(TRANSACTIONAL_ID.into()).with_key_type(1),
    );
    let returned = greeted(&mut cluster, LIBRDKAFKA);
    assert!(is_closed_within(&mut cluster, returned, 1600));
}

/// It has committed one transaction over its connection.
fn with_a_quota() -> (Cluster, Producer, Client) {
    let (mut cluster, producer, client) = about_to_send_offsets(LIBRDKAFKA);
    let everybody = QuotaEntity { user: EntityName::Default, client_id: EntityName::Absent };
    cluster.commit([Record::QuotasChanged(Box::new(everybody), [NonZero::new(1000), None])]);
    cluster.ask(0, producer.version(), &producer.committing(1));
    producer.send_end(&mut cluster, client, true);
    assert_eq!(cluster.stable_offset(), Ok(1));
    (cluster, producer, client)
}

#[test]
fn one_with_a_quota_is_left_alone_until_its_time_out() {
    let (mut cluster, producer, client) = with_a_quota();
    cluster.call(client, 3, &producer.adding_offsets());
    assert!(!is_closed_within(&mut cluster, client, ABORTED_AFTER_MS - 100));
    assert!(is_closed_within(&mut cluster, client, 1700));
}

#[test]
fn a_quota_is_no_excuse_once_anything_has_failed() {
    let failures: [fn(&mut Cluster, Producer, &mut Client); 4] = [
        |cluster, _, _| cluster.hand_over(cluster.home_of_group(), Some(1)),
        |cluster, _, _| cluster.commit([Record::HealthChanged(BrokerId(2), BrokerState::Stopped.into())]),
        |cluster, _, client| *client = greeted(cluster, LIBRDKAFKA),
        |cluster, producer, client| {
            *client = greeted(cluster, LIBRDKAFKA);
            producer.send_end(cluster, *client, true);
        },
    ];
    for (index, fail) in failures.into_iter().enumerate() {
        let (mut cluster, producer, mut client) = with_a_quota();
        fail(&mut cluster, producer, &mut client);
        cluster.call(client, 3, &producer.adding_offsets());
        assert!(is_closed_within(&mut cluster, client, 1600), "failure {index}");
    }
}

#[test]
fn it_is_one_again_once_offsets_have_come_however_late() {
    let (mut cluster, producer, _) = with_a_quota();
    let mut client = greeted(&mut cluster, LIBRDKAFKA);
    cluster.call(client, 3, &producer.adding_offsets());
    while is_closed_within(&mut cluster, client, 1600) {
        client = greeted(&mut cluster, LIBRDKAFKA);
    }
    cluster.ask(0, producer.version(), &producer.committing(2));
    producer.send_end(&mut cluster, client, true);
    assert_eq!(cluster.call(client, 3, &producer.adding_offsets()).error_code, 0);
    assert!(!is_closed_within(&mut cluster, client, 4000));
}

#[test]
fn an_abort_of_nothing_succeeds_unless_it_may_mean_a_committed_transaction() {
    let cluster = &mut cluster();
    let mut producer = Producer::new(cluster, Explicit);
    let abort = |cluster: &mut Cluster, producer: Producer| {
        let client = greeted(cluster, LIBRDKAFKA);
        outcome(producer.send_end(cluster, client, false).unwrap().error_code)
    };
    assert_eq!(abort(cluster, producer), Ok(()));
    for (commits, answer) in [(true, Err(InvalidTxnState)), (false, Ok(()))] {
        producer.write(cluster, 0).unwrap();
        producer.end(cluster, commits).unwrap();
        cluster.hand_over(cluster.home(), Some(commits.into()));
        assert_eq!(abort(cluster, producer), answer);
    }
    producer.transact(cluster, &[0]);
    let successor = Producer::new(cluster, Explicit);
    assert_eq!(abort(cluster, successor), Ok(()));
}

#[test]
fn under_another_name_it_is_known_by_its_version() {
    for (version, is_hung_up_on) in [(0, true), (3, false)] {
        let mut cluster = cluster();
        let producer = Producer::new(&mut cluster, Explicit);
        let client = greeted(&mut cluster, "wrapper");
        assert_eq!(cluster.call(client, version, &producer.adding_offsets()).error_code, 0);
        cluster.hand_over(cluster.home(), Some(1));
        let returned = greeted(&mut cluster, "wrapper");
        assert_eq!(is_closed_within(&mut cluster, returned, 1600), is_hung_up_on);
    }
}

/// `journal/bugs/transactional-producer-hangs-behind-proxies.md`
#[test]
#[should_panic(expected = "nothing makes it look for its coordinator")]
fn transactional_producer_hangs_behind_proxies() {
    let (mut cluster, ..) = about_to_send_offsets(LIBRDKAFKA);
    cluster.hand_over(cluster.home(), Some(1));
    let returned = cluster.connect_from(1, std::net::SocketAddr::from(([127, 0, 0, 2], 1)).into());
    cluster.call(returned, 3, &ApiVersionsRequest::default().with_client_software_name(LIBRDKAFKA.into()));
    assert!(is_closed_within(&mut cluster, returned, 8000), "nothing makes it look for its coordinator");
}
