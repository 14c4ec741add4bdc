//! Producers that keep their epoch through an abort, and use its sequences again.

use shoal_base::marks;
use shoal_kafka_codec::messages::ApiVersionsRequest;
use shoal_metadata::Settings;

use super::*;

type Outcome = Option<Result<i64, ErrorCode>>;

const REUSED: Outcome = Some(Err(ErrorCode::UnknownProducerId));
const AGAIN: Outcome = Some(Err(ErrorCode::NotEnoughReplicas));

impl Cluster {
    /// A write of the transaction with this number, in epoch 0. `None` if it gets no answer.
    pub(super) fn write_in(&mut self, number: u64, client: Client, first: i32, bytes: usize) -> Outcome {
        let sequence = Sequence { producer: ID, epoch: 0, first, last: first };
        let mut batch = batch(&[1], bytes, Codec::None, Some(sequence));
        batch.set_transactional();
        self.send_in(number, (client, 11), produce(&[(0, &batch)]))
    }

    /// As a client that is still there, it repeats a write that may be a late one.
    fn send_in(&mut self, number: u64, over: (Client, i16), request: ProduceRequest) -> Outcome {
        let asked = || marks::times_reached("api: the first write after an abort must come again");
        let before = asked();
        match self.send_once(number, over, request.clone()) {
            AGAIN if asked() > before => self.send_once(number, over, request),
            outcome => outcome,
        }
    }

    fn send_once(
        &mut self,
        number: u64,
        (client, version): (Client, i16),
        request: ProduceRequest,
    ) -> Outcome {
        self.send(client, version, &request.with_transactional_id(Some(TransactionalId("t".into()))));
        if let Some(TransactionMessage::Ask { serial, .. }) = self.said().pop() {
            self.rule(serial, permit(number));
        }
        self.outcome((client, version))
    }
}

/// The producer's first transaction has written one record, and is aborted.
fn after_an_abort() -> (Cluster, Client) {
    let mut cluster = cluster();
    let client = cluster.connect(0);
    assert_eq!(cluster.write_in(1, client, 0, 5), Some(Ok(0)));
    cluster.mark(marker(0, 1, false));
    (cluster, client)
}

#[test]
fn work_that_is_redone_is_no_retry_and_is_stored_once_its_producer_has_aborted_over_the_refusal() {
    let (mut cluster, client) = after_an_abort();
    assert_eq!([5, 5, 6].map(|bytes| cluster.write_in(2, client, 0, bytes)), [REUSED; 3]);
    cluster.mark(marker(0, 2, false));
    assert_eq!([5, 5].map(|bytes| cluster.write_in(3, client, 0, bytes)), [Some(Ok(3)); 2]);
    cluster.mark(marker(0, 3, true));
    assert_eq!(cluster.write_in(4, client, 0, 5), REUSED, "a late copy of what was committed");
}

#[test]
fn a_refusal_frees_only_its_own_sequence_and_only_on_its_own_connection() {
    let (mut cluster, client) = after_an_abort();
    assert_eq!(cluster.write_in(2, client, 1, 5), Some(Ok(2)));
    let newer = cluster.connect(0);
    for (number, client, first) in [(3, client, 0), (4, client, 1), (5, newer, 1)] {
        cluster.mark(marker(0, number - 1, false));
        assert_eq!(cluster.write_in(number, client, first, 5), REUSED);
    }
}

#[test]
fn a_batch_whose_request_failed_for_another_partition_may_be_redone_at_once() {
    let mut cluster = cluster();
    let (client, batch) = (cluster.connect(0), transactional(0, 0));
    let mut control = transactional(0, 0);
    control.set_control();
    assert_eq!(cluster.send_in(1, (client, 7), produce(&[(0, &batch), (0, &control)])), Some(Ok(0)));
    cluster.mark(marker(0, 1, false));
    assert_eq!(cluster.write_in(2, client, 0, 5), Some(Ok(2)));
}

#[test]
fn an_open_transaction_takes_a_used_sequence_only_as_a_retry_of_its_own_batch() {
    let (mut cluster, client) = after_an_abort();
    let outcomes =
        [(1, 5), (0, 5), (1, 6), (1, 5)].map(|(first, bytes)| cluster.write_in(2, client, first, bytes));
    assert_eq!(outcomes, [Some(Ok(2)), REUSED, REUSED, Some(Ok(2))]);
}

#[test]
fn nothing_is_taken_over_a_connection_that_the_producer_has_left() {
    let (mut cluster, old) = after_an_abort();
    let new = cluster.connect(0);
    assert_eq!(cluster.write_in(2, new, 1, 5), Some(Ok(2)));
    assert_eq!((cluster.write_in(2, old, 2, 6), cluster.has_closed(old)), (None, true));
    assert_eq!(cluster.write_in(2, new, 2, 5), Some(Ok(3)));
}

#[test]
fn nor_through_a_gateway_although_the_old_connections_tunnel_is_the_newer() {
    let (mut cluster, _) = after_an_abort();
    let [old, new] = [(); 2].map(|()| {
        cluster.wait(1000);
        cluster.connect(1)
    });
    let mut write =
        |client, first| cluster.send_in(2, (client, 6), produce(&[(0, &transactional(0, first))]));
    assert_eq!([write(new, 1), write(old, 2), write(new, 2)], [Some(Ok(2)), None, Some(Ok(3))]);
    assert!(cluster.has_closed(old));
}

#[test]
fn nor_over_one_that_it_may_have_left_while_another_broker_led() {
    let (mut cluster, _) = after_an_abort();
    let [elsewhere, old] = [1, 0].map(|broker| cluster.connect(broker));
    assert_eq!(cluster.write_in(2, old, 0, 5), REUSED);
    cluster.elect(0, 1);
    cluster.wait(200);
    assert_eq!(cluster.write_in(2, elsewhere, 1, 5), Some(Ok(2)));
    cluster.elect(0, 0);
    cluster.wait(200);
    assert_eq!((cluster.write_in(2, old, 2, 6), cluster.has_closed(old)), (None, true));
    let new = cluster.connect(0);
    assert_eq!(cluster.write_in(2, new, 2, 5), Some(Ok(3)));
}

#[test]
fn a_redone_write_does_not_vouch_for_a_late_one_behind_its_twin() {
    let (mut cluster, old) = after_an_abort();
    assert_eq!([1, 2].map(|first| cluster.write_in(2, old, first, 5)), [Some(Ok(2)), Some(Ok(3))]);
    let new = cluster.connect(0);
    assert_eq!(cluster.write_in(2, new, 1, 5), None);
    cluster.wait(1600);
    assert_eq!([cluster.outcome((new, 11)), cluster.write_in(2, new, 1, 5)], [REUSED; 2]);
}

#[test]
fn nor_does_it_at_the_next_leader() {
    let (mut cluster, old) = after_an_abort();
    assert_eq!([1, 2].map(|first| cluster.write_in(2, old, first, 5)), [Some(Ok(2)), Some(Ok(3))]);
    cluster.elect(0, 1);
    cluster.wait(200);
    let new = cluster.connect(1);
    assert_eq!(cluster.write_in(2, new, 1, 5), None);
    cluster.wait(1600);
    assert_eq!(cluster.outcome((new, 11)), REUSED);
}

#[test]
fn retries_that_begin_behind_the_transactions_first_batch_are_confirmed_at_once() {
    for next_leader in [0, 1] {
        let (mut cluster, old) = after_an_abort();
        assert_eq!(
            [1, 2, 3].map(|first| cluster.write_in(2, old, first, 5)),
            [2, 3, 4].map(|it| Some(Ok(it)))
        );
        cluster.elect(0, next_leader);
        cluster.wait(200);
        let new = cluster.connect(next_leader as usize);
        assert_eq!([2, 3].map(|first| cluster.write_in(2, new, first, 5)), [3, 4].map(|it| Some(Ok(it))));
    }
}

#[test]
fn a_redone_first_batch_keeps_those_behind_it_in_doubt() {
    let (mut cluster, old) = after_an_abort();
    assert_eq!([1, 2, 3].map(|first| cluster.write_in(2, old, first, 5)), [2, 3, 4].map(|it| Some(Ok(it))));
    let new = cluster.connect(0);
    assert_eq!([1, 2].map(|first| cluster.write_in(2, new, first, 5)), [None; 2]);
    cluster.wait(1600);
    assert_eq!([(); 2].map(|()| cluster.outcome((new, 11))), [REUSED; 2]);
}

#[test]
fn librdkafka_is_asked_twice_more_for_the_rest_before_it_is_refused() {
    let again = Some(Err(ErrorCode::RequestTimedOut));
    for rest_comes in [true, false] {
        let (mut cluster, old) = after_an_abort();
        assert_eq!([1, 2].map(|first| cluster.write_in(2, old, first, 5)), [Some(Ok(2)), Some(Ok(3))]);
        let new = cluster.connect(0);
        cluster.call(new, 3, &ApiVersionsRequest::default().with_client_software_name("librdkafka".into()));
        for _ in 0..2 {
            assert_eq!(cluster.write_in(2, new, 1, 5), None);
            cluster.wait(1600);
            assert_eq!(cluster.outcome((new, 11)), again);
        }
        assert_eq!(cluster.write_in(2, new, 1, 5), None);
        if rest_comes {
            assert_eq!([cluster.write_in(2, new, 2, 5), cluster.outcome((new, 11))], [Some(Ok(2)), again]);
            assert_eq!(cluster.write_in(2, new, 2, 5), Some(Ok(3)));
        } else {
            cluster.wait(1600);
            assert_eq!([cluster.outcome((new, 11)), cluster.write_in(2, new, 1, 5)], [REUSED; 2]);
        }
    }
}

#[test]
fn both_are_retries_if_both_come_again_or_their_client_is_javas() {
    for (software, at_once) in [("librdkafka", None), ("apache-kafka-java", Some(Ok(2)))] {
        let (mut cluster, old) = after_an_abort();
        assert_eq!([1, 2].map(|first| cluster.write_in(2, old, first, 5)), [Some(Ok(2)), Some(Ok(3))]);
        let new = cluster.connect(0);
        cluster.call(
            new,
            3,
            &ApiVersionsRequest::default()
                .with_client_software_name(software.into())
                .with_client_software_version("1".into()),
        );
        assert_eq!(cluster.write_in(2, new, 1, 5), at_once);
        let outcomes = [at_once, cluster.write_in(2, new, 2, 5), cluster.outcome((new, 11))];
        assert_eq!(Vec::from_iter(outcomes.into_iter().flatten()), [Ok(2), Ok(3)]);
    }
}

#[test]
fn a_broker_that_leads_again_closes_an_old_connection_that_it_has_had_no_write_over() {
    let mut cluster = cluster();
    let [elsewhere, old] = [1, 0].map(|broker| cluster.connect(broker));
    cluster.mark(marker(0, 1, false));
    cluster.elect(0, 1);
    cluster.wait(200);
    assert_eq!(cluster.write_in(2, elsewhere, 0, 5), Some(Ok(1)));
    cluster.elect(0, 0);
    cluster.wait(200);
    assert_eq!((cluster.write_in(2, old, 1, 6), cluster.has_closed(old)), (None, true));
}

#[test]
fn nothing_is_taken_behind_a_batch_that_is_to_be_sent_again() {
    let gap = Some(Err(ErrorCode::RequestTimedOut));
    for (again, outcome) in [(0, REUSED), (1, Some(Ok(2)))] {
        let (mut cluster, _) = after_an_abort();
        let client = cluster.connect(1);
        assert_eq!(cluster.write_in(2, client, 0, 5), Some(Err(ErrorCode::NotLeaderOrFollower)));
        cluster.elect(0, 1);
        cluster.wait(200);
        assert_eq!([1, again].map(|first| cluster.write_in(2, client, first, 5)), [gap, outcome]);
    }
}

#[test]
fn a_gap_that_an_abort_has_left_is_told_at_once() {
    let (mut cluster, client) = after_an_abort();
    cluster.call(client, 3, &ApiVersionsRequest::default().with_client_software_name("librdkafka".into()));
    assert_eq!(cluster.write_in(2, client, 2, 5), Some(Err(ErrorCode::UnknownProducerId)));
}

/// Unlike librdkafka, these may still await the earlier batch's answer from another leader.
#[test]
fn other_clients_may_fill_such_a_gap_and_are_told_of_it_after_ten_seconds() {
    let retry = Some(Err(ErrorCode::RequestTimedOut));
    for software in [None, Some("apache-kafka-java"), Some("kgo"), Some("sarama")] {
        let with_a_gap = || {
            let (mut cluster, client) = after_an_abort();
            if let Some(name) = software {
                cluster.call(
                    client,
                    3,
                    &ApiVersionsRequest::default().with_client_software_name(name.into()),
                );
            }
            assert_eq!(cluster.write_in(2, client, 2, 5), retry);
            (cluster, client)
        };
        let (mut cluster, client) = with_a_gap();
        assert_eq!([1, 2].map(|first| cluster.write_in(2, client, first, 5)), [Some(Ok(2)), Some(Ok(3))]);
        let (mut cluster, client) = with_a_gap();
        for second in 1..=10 {
            cluster.wait(1000);
            let outcome = if second < 10 { retry } else { Some(Err(ErrorCode::OutOfOrderSequenceNumber)) };
            assert_eq!(cluster.write_in(2, client, 2, 5), outcome, "{software:?} after {second} s");
        }
    }
}

#[test]
fn an_evicted_producer_can_begin_a_new_epoch_but_not_repeat_an_old_one() {
    for (version, epoch, is_taken) in [(11, 0, false), (11, 1, true), (12, 1, true)] {
        let (mut cluster, client) = after_an_abort();
        let settings = Settings::parse([("producer.state.max.bytes".into(), "4096".into())].into()).unwrap();
        cluster.commit([Record::SettingsChanged(Box::new(settings))]);
        for producer in 100..300 {
            cluster.write(
                0,
                &batch(&[9], 5, Codec::None, Some(Sequence { producer, epoch: 300, first: 0, last: 0 })),
            );
        }
        let outcome = cluster.send_in(2, (client, version), produce(&[(0, &transactional(epoch, 0))]));
        assert_eq!(outcome.unwrap().err(), (!is_taken).then_some(ErrorCode::UnknownServerError));
    }
}

#[test]
fn the_first_write_after_an_abort_counts_only_when_its_connection_brings_it_again() {
    let (mut cluster, own) = after_an_abort();
    let [late, later, live] = [0; 3].map(|broker| cluster.connect(broker));
    let write = || produce(&[(0, &transactional(0, 1))]);
    // Each of its client's attempts was given up, and a proxy brings the last two over connections that open only now.
    for given_up in [own, late, later] {
        assert_eq!(cluster.send_once(2, (given_up, 11), write()), AGAIN);
    }
    assert_eq!(cluster.send_once(2, (live, 11), write()), AGAIN);
    cluster.mark(marker(0, 2, false));
    assert_eq!(cluster.send_once(3, (live, 11), write()), AGAIN, "the repeat was given up too");
    assert_eq!(cluster.send_once(3, (live, 11), write()), Some(Ok(3)));
    assert_eq!(cluster.send_once(3, (live, 11), produce(&[(0, &transactional(0, 2))])), Some(Ok(4)));
    cluster.mark(marker(0, 3, true));
    assert_eq!(cluster.send_once(4, (live, 11), produce(&[(0, &transactional(0, 3))])), Some(Ok(6)));
}

impl Cluster {
    /// With the bytes of KafkaJS, and of Sarama 1.45.
    fn write_as_kafkajs(&mut self, number: u64, client: Client, first: i32) -> Outcome {
        let mut bytes = transactional(0, first).to_vec();
        bytes[12..16].fill(0);
        let mut request = produce(&[(0, &transactional(0, first))]);
        request.topic_data[0].partition_data[0].records = Some(bytes.into());
        self.send_once(number, (client, 7), request)
    }
}

#[test]
fn a_client_that_may_be_kafkajs_is_not_asked_again_but_cannot_go_on_over_another_connection() {
    let (mut cluster, left) = after_an_abort();
    assert_eq!(cluster.write_as_kafkajs(2, left, 1), Some(Ok(2)));
    let [copy, own] = [0; 2].map(|broker| cluster.connect(broker));
    assert_eq!(cluster.write_as_kafkajs(2, copy, 1), Some(Ok(2)));
    assert_eq!([2, 2].map(|first| cluster.write_as_kafkajs(2, own, first)), [REUSED; 2]);
}

#[test]
fn it_goes_on_where_it_has_retried_and_anywhere_in_its_next_transaction() {
    let (mut cluster, left) = after_an_abort();
    assert_eq!(cluster.write_as_kafkajs(2, left, 1), Some(Ok(2)));
    let [second, third] = [0; 2].map(|broker| cluster.connect(broker));
    assert_eq!([1, 2].map(|first| cluster.write_as_kafkajs(2, second, first)), [Some(Ok(2)), Some(Ok(3))]);
    cluster.mark(marker(0, 2, true));
    assert_eq!(cluster.write_as_kafkajs(3, second, 3), Some(Ok(5)));
    assert_eq!(cluster.write_as_kafkajs(3, third, 4), Some(Ok(6)));
}

#[test]
fn sarama_and_franz_go_are_asked_again_only_if_nothing_of_the_aborted_transaction_has_come() {
    for software in ["sarama", "kgo"] {
        let (mut cluster, client) = after_an_abort();
        cluster.call(client, 3, &ApiVersionsRequest::default().with_client_software_name(software.into()));
        let write = |first| produce(&[(0, &transactional(0, first))]);
        assert_eq!(cluster.send_once(2, (client, 11), write(1)), Some(Ok(2)));
        [2, 3].into_iter().for_each(|number| cluster.mark(marker(0, number, false)));
        assert_eq!(
            [2, 2].map(|first| cluster.send_once(4, (client, 11), write(first))),
            [AGAIN, Some(Ok(5))]
        );
    }
}

/// `journal/bugs/renamed-sarama-passes-for-kafkajs.md`
#[test]
fn a_watched_producer_cannot_go_on_at_another_leader() {
    let (cluster, left) = after_an_abort();
    let mut cluster = cluster.upgraded();
    assert_eq!(cluster.write_as_kafkajs(2, left, 1), Some(Ok(2)));
    cluster.elect(0, 1);
    cluster.wait(200);
    let own = cluster.connect(1);
    assert!(cluster.write_as_kafkajs(2, own, 2) == REUSED, "the next leader goes on");
}

#[test]
fn a_watched_producer_goes_on_when_its_gateway_first_passes_something_on() {
    let (mut cluster, _) = after_an_abort();
    let client = cluster.connect(0);
    cluster.call(client, 6, &shoal_kafka_codec::messages::MetadataRequest::default().with_topics(None));
    assert_eq!(cluster.write_as_kafkajs(2, client, 1), Some(Ok(2)));
    let id = cluster.image.next_topic_id();
    cluster.commit([
        Record::TopicCreated { id, uuid: Uuid::from_u128(6), name: "other".into() },
        Record::PartitionsAdded(id, vec![Partition::new([BrokerId(1), BrokerId(0)])]),
    ]);
    cluster.wait(200);
    let mut elsewhere = produce(&[(0, &small())]);
    elsewhere.topic_data[0].name = shoal_kafka_codec::messages::TopicName("other".into());
    assert_eq!(cluster.call(client, 6, &elsewhere).responses[0].partition_responses[0].error_code, 0);
    assert_eq!(cluster.write_as_kafkajs(2, client, 2), Some(Ok(3)));
}

#[test]
fn a_watched_producer_goes_on_at_its_gateway_after_a_long_pause() {
    let (mut cluster, _) = after_an_abort();
    let client = cluster.connect(0);
    cluster.call(client, 6, &shoal_kafka_codec::messages::MetadataRequest::default().with_topics(None));
    assert_eq!(cluster.write_as_kafkajs(2, client, 1), Some(Ok(2)));
    cluster.wait(300_000);
    assert_eq!(cluster.write_as_kafkajs(2, client, 2), Some(Ok(3)));
}
