//! What clients are told after a broker has been fenced, and after leaders have moved.

use shoal_base::{BrokerId, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::{ApiVersionsRequest, FetchRequest, FetchResponse};
use shoal_metadata::{BrokerState, Partition, Record, Registration};
use shoal_records::Codec;
use uuid::Uuid;

use crate::cluster::{Client, Cluster, registration};
use crate::requests::{batch, fetch, fetched, produce, small};

/// It has no copy of any partition, so its fate changes nothing else.
const BYSTANDER: BrokerId = BrokerId(2);
const BY_NAME: i16 = 12;
const BY_ID: i16 = 17;

/// A consumer whose fetch waits for ten minutes.
struct Consumer {
    client: Client,
    version: i16,
    request: FetchRequest,
}

impl Consumer {
    fn waiting(cluster: &mut Cluster, version: i16, with_session: bool) -> Self {
        let request = fetch(&[(0, 0), (1, 0)]).with_session_epoch(if with_session { 0 } else { -1 });
        let consumer =
            Self { client: cluster.connect(0), version, request: request.with_max_wait_ms(600_000) };
        cluster.send(consumer.client, version, &consumer.request);
        consumer
    }

    /// If its fetch has been answered, it sends the same again.
    fn answer(&self, cluster: &mut Cluster) -> Option<FetchResponse> {
        let response = cluster.receive::<FetchRequest>(self.client, self.version)?;
        cluster.send(self.client, self.version, &self.request);
        Some(response)
    }

    /// Goes on fetching for so long, and gives the time and the error of each answer.
    fn answers(&self, cluster: &mut Cluster, milliseconds: u64) -> Vec<(u64, i16)> {
        let mut answers = Vec::new();
        for at in (0..milliseconds).step_by(10) {
            while let Some(response) = self.answer(cluster) {
                let of_partitions = fetched(&response).into_iter().map(|(_, error, _)| error);
                answers.push((at, of_partitions.fold(response.error_code, i16::max)));
            }
            cluster.wait(10);
        }
        answers
    }

    fn errors(&self, cluster: &mut Cluster, milliseconds: u64) -> Vec<(u64, i16)> {
        self.answers(cluster, milliseconds).into_iter().filter(|&(_, error)| error != 0).collect()
    }
}

fn set_broker_state(cluster: &mut Cluster, broker_state: BrokerState) {
    set_state_of(cluster, BYSTANDER, broker_state);
}

fn set_state_of(cluster: &mut Cluster, broker: BrokerId, broker_state: BrokerState) {
    cluster.commit([Record::HealthChanged(broker, broker_state.into())]);
}

#[test]
fn each_kind_of_consumer_is_nudged_once_in_its_own_way_and_then_reads_on() {
    for (version, with_session, expected) in [
        (BY_ID, true, vec![(0, ErrorCode::FetchSessionTopicIdError.code())]),
        (BY_ID, false, vec![(1000, ErrorCode::NotLeaderOrFollower.code())]),
        (BY_NAME, true, vec![]),
        (BY_NAME, false, vec![]),
    ] {
        let mut cluster = Cluster::new(2);
        let consumer = Consumer::waiting(&mut cluster, version, with_session);
        set_broker_state(&mut cluster, BrokerState::Fenced);
        assert_eq!(consumer.errors(&mut cluster, 10_000), expected);
        cluster.write(1, &small());
        assert_eq!(fetched(&consumer.answer(&mut cluster).unwrap()), [(0, 0, vec![]), (1, 0, vec![0])]);
        assert_eq!(cluster.closed, []);
    }
}

#[test]
fn a_clean_stop_or_a_return_disturbs_nobody() {
    let mut cluster = Cluster::new(2);
    let consumer = Consumer::waiting(&mut cluster, BY_ID, true);
    for broker_state in [BrokerState::Stopped, BrokerState::Serving] {
        set_broker_state(&mut cluster, broker_state);
        assert_eq!(consumer.answers(&mut cluster, 3000), []);
    }
}

#[test]
fn a_broker_that_keeps_coming_and_going_causes_few_nudges_and_its_last_loss_is_not_forgotten() {
    let mut cluster = Cluster::new(2);
    let consumer = Consumer::waiting(&mut cluster, BY_ID, true);
    let mut nudged_at = Vec::new();
    for second in 0..200 {
        if !(100..198).contains(&second) {
            set_broker_state(&mut cluster, BrokerState::Serving);
            set_broker_state(&mut cluster, BrokerState::Fenced);
        }
        nudged_at.extend(consumer.errors(&mut cluster, 1000).iter().map(|_| second));
    }
    assert_eq!(nudged_at, [0, 1, 2, 4, 8, 16, 32, 62, 92, 122, 198, 199]);
}

#[test]
fn polls_are_short_for_five_seconds_after_this_broker_has_lost_or_gained_a_partition() {
    for (version, poll) in [(BY_ID, 50), (BY_NAME, 10)] {
        let mut cluster = Cluster::new(3);
        let consumer = Consumer::waiting(&mut cluster, version, false);
        for leader in [1, 0] {
            cluster.elect(2, leader);
            assert_eq!(consumer.answers(&mut cluster, 10_000), every(poll));
        }
    }
}

/// Empty answers for five seconds, so many milliseconds apart.
fn every(poll: u64) -> Vec<(u64, i16)> {
    Vec::from_iter((poll..=5000).step_by(poll as usize).map(|at| (at, 0)))
}

#[test]
fn moves_in_other_topics_leave_an_ordinary_poll_alone_unless_they_are_many() {
    for (topics, poll) in [(16, 500), (17, 50)] {
        let mut cluster = Cluster::new(2);
        let moves = Vec::from_iter((0..topics).map(|number| {
            let name = format!("other{number}");
            cluster.create(&name, Uuid::from_u128(100 + number), 1);
            let (id, before) = cluster.image.topic_named(&name).unwrap().partitions().next().unwrap();
            let (leader, epoch, version) = (Some(BrokerId(1)), before.epoch.next(), before.version + 1);
            Record::PartitionChanged(id, Partition { leader, epoch, version, ..before.clone() })
        }));
        let consumer = Consumer::waiting(&mut cluster, BY_ID, false);
        cluster.commit(moves);
        assert_eq!(consumer.answers(&mut cluster, 10_000), every(poll));
    }
}

#[test]
fn deleting_a_topic_shortens_no_poll() {
    let mut cluster = Cluster::new(2);
    cluster.create("brief", Uuid::from_u128(7), 1);
    let consumer = Consumer::waiting(&mut cluster, BY_ID, true);
    cluster.commit([Record::TopicDeleted(cluster.image.topic_named("brief").unwrap().id)]);
    assert_eq!(consumer.answers(&mut cluster, 6000), []);
}

#[test]
fn many_consumers_get_longer_polls_so_that_their_cost_is_bounded() {
    let mut cluster = Cluster::new(3);
    let consumers = Vec::from_iter((0..1000).map(|_| Consumer::waiting(&mut cluster, BY_NAME, false)));
    cluster.elect(2, 1);
    assert_eq!(consumers[0].answers(&mut cluster, 210), [(200, 0)]);
}

#[test]
fn kafkajs_is_refused_one_fetch_if_it_pauses_soon_after_a_fence() {
    let refused = vec![ErrorCode::NotLeaderOrFollower.code()];
    for (asks_for_versions, pauses_after, expected) in
        [(false, 6000, refused), (false, 16_000, vec![]), (true, 6000, vec![])]
    {
        let mut cluster = Cluster::new(2);
        let request = fetch(&[(0, 0)]).with_session_epoch(-1).with_isolation_level(1).with_max_wait_ms(500);
        let consumer = Consumer { client: cluster.connect(0), version: 11, request };
        if asks_for_versions {
            cluster.call(consumer.client, 0, &ApiVersionsRequest::default());
        }
        cluster.send(consumer.client, consumer.version, &consumer.request);
        set_broker_state(&mut cluster, BrokerState::Fenced);
        assert_eq!(consumer.errors(&mut cluster, pauses_after), []);
        let errors = (0..2).flat_map(|_| {
            cluster.wait(800);
            consumer.errors(&mut cluster, 1000)
        });
        assert_eq!(Vec::from_iter(errors.map(|(_, error)| error)), expected);
    }
}

#[test]
fn each_consumer_of_one_name_is_refused_once_unless_it_then_connects_anew() {
    for (hangs_up, refusals) in [(false, 3), (true, 1)] {
        let mut cluster = Cluster::new(2);
        set_broker_state(&mut cluster, BrokerState::Fenced);
        (0..2).for_each(|_| cluster.wait(1000));
        let request = fetch(&[(0, 0)]).with_session_epoch(-1).with_max_wait_ms(0);
        let is_refused = |_: &u8| {
            let client = cluster.connect(0);
            let error = cluster.call(client, 11, &request).responses[0].partitions[0].error_code;
            hangs_up.then(|| cluster.hang_up(client));
            error != 0
        };
        assert_eq!((0..3).filter(is_refused).count(), refusals);
    }
}

#[test]
fn librdkafka_is_hung_up_on_if_it_stays_silent_after_its_coordinator_is_fenced() {
    use shoal_kafka_codec::messages::{FindCoordinatorRequest, MetadataRequest};
    let stories = [(13, false, true), (13, true, false), (12, false, false)];
    // Its threads race to ask for metadata and for the coordinator.
    for ((metadata_version, speaks, is_closed), is_metadata_first) in
        stories.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut cluster = crate::groups::cluster(1);
        cluster.commit([crate::groups::succession(&cluster, 1)]);
        let client = cluster.connect(0);
        cluster.call(
            client,
            3,
            &ApiVersionsRequest::default().with_client_software_name("librdkafka".into()),
        );
        if is_metadata_first {
            cluster.call(client, metadata_version, &MetadataRequest::default());
        }
        let found = cluster.call(client, 2, &FindCoordinatorRequest::default().with_key("dispatch".into()));
        if !is_metadata_first {
            cluster.call(client, metadata_version, &MetadataRequest::default());
        }
        set_state_of(&mut cluster, BrokerId(found.node_id.0), BrokerState::Fenced);
        cluster.wait(1000);
        if speaks {
            cluster.call(client, 0, &ApiVersionsRequest::default());
        }
        cluster.wait(1500);
        assert_eq!(cluster.closed.contains(&client.id), is_closed);
    }
}

#[test]
fn one_batch_of_a_java_producer_is_turned_away_unstored_if_resets_are_about_to_follow() {
    const JAVA: &str = "apache-kafka-java";
    let nudged = [(0, 0), (ErrorCode::NotLeaderOrFollower.code(), -1), (0, 1)];
    let left_alone = [(0, 0), (0, 1), (0, 1)];
    for (software, floats, broker_state, after_ms, expected) in [
        (JAVA, true, BrokerState::Fenced, 0, nudged),
        (JAVA, true, BrokerState::Fenced, 200, left_alone),
        (JAVA, true, BrokerState::Stopped, 0, left_alone),
        (JAVA, false, BrokerState::Fenced, 0, left_alone),
        ("librdkafka", true, BrokerState::Fenced, 0, left_alone),
    ] {
        let (mut cluster, floating_ip) = (Cluster::new(2), floats.then_some([10, 0, 0, 2].into()));
        cluster.commit([Record::BrokerRegistered(Box::new(Registration { floating_ip, ..registration(2) }))]);
        let client = cluster.connect(0);
        cluster.call(client, 3, &ApiVersionsRequest::default().with_client_software_name(software.into()));
        cluster.commit([Record::HealthChanged(BYSTANDER, broker_state.into()), cluster.election(1, 1)]);
        cluster.wait(after_ms);
        let answers = [0, 1, 1].map(|first| {
            let batch =
                batch(&[1], 5, Codec::None, Some(Sequence { producer: 1, epoch: 0, first, last: first }));
            let response = cluster.call(client, 9, &produce(&[(0, &batch)]));
            let answer = &response.responses[0].partition_responses[0];
            (answer.error_code, answer.base_offset)
        });
        assert_eq!(answers, expected, "{software}, {broker_state:?} {after_ms} ms ago");
    }
}
