//! Where a consumer that names its rack is sent. Broker 0 leads, broker 1 follows, and broker 2 has no copy.

use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Record, Settings};

use crate::cluster::{Client, Cluster};
use crate::requests::{fetch, fetched, small};

#[derive(Debug, PartialEq)]
enum Outcome {
    Served,
    SentTo(i32),
    Refused,
}

fn read(cluster: &mut Cluster, client: Client, rack: &'static str, offset: i64) -> Outcome {
    let response = cluster.call(client, 17, &fetch(&[(0, offset)]).with_rack_id(rack.into()));
    let (_, error, offsets) = fetched(&response).remove(0);
    match (error, response.responses[0].partitions[0].preferred_read_replica.0) {
        (0, -1) if offsets.first() == Some(&offset) => Outcome::Served,
        (0, replica @ 0..) if offsets.is_empty() => Outcome::SentTo(replica),
        _ if error == ErrorCode::NotLeaderOrFollower.code() => Outcome::Refused,
        _ => panic!("{response:?}"),
    }
}

fn first_read(cluster: &mut Cluster, broker: usize, rack: &'static str, offset: i64) -> Outcome {
    let client = cluster.connect(broker);
    read(cluster, client, rack, offset)
}

fn with_two_records() -> Cluster {
    let mut cluster = Cluster::new(1);
    (0..2).for_each(|_| _ = cluster.write(0, &small()));
    cluster
}

#[test]
fn only_a_follower_in_the_consumers_rack_serves_it_however_that_is_typed() {
    let mut cluster = with_two_records();
    for (broker, rack, offset, outcome) in [
        (0, "rack1", 0, Outcome::SentTo(1)),
        (0, " Rack1\r", 0, Outcome::SentTo(1)),
        (1, " Rack1\r", 0, Outcome::Served),
        (0, "rack0", 0, Outcome::Served),
        (0, "rack2", 0, Outcome::Served),
        (0, "nowhere", 0, Outcome::Served),
        (1, "", 0, Outcome::Refused),
        (1, "rack2", 0, Outcome::Refused),
        (2, "rack2", 0, Outcome::Refused),
        (1, "rack1", 3, Outcome::Refused),
    ] {
        assert_eq!(first_read(&mut cluster, broker, rack, offset), outcome, "{rack:?} at {broker}");
    }
}

#[test]
fn a_consumer_that_comes_back_with_nothing_stays_for_twenty_times_its_absence() {
    let mut cluster = with_two_records();
    let client = cluster.connect(0);
    assert_eq!(read(&mut cluster, client, "rack1", 0), Outcome::SentTo(1));
    assert_eq!(read(&mut cluster, client, "rack1", 1), Outcome::SentTo(1));
    for (wait_ms, outcome) in [(1000, Outcome::Served), (19_900, Outcome::Served), (100, Outcome::SentTo(1))]
    {
        cluster.wait(wait_ms);
        assert_eq!(read(&mut cluster, client, "rack1", 1), outcome);
    }
}

#[test]
fn a_setting_brings_all_consumers_back_to_their_leaders() {
    let mut cluster = with_two_records();
    let settings = Settings::parse([("follower.fetching.enable".into(), "false".into())].into()).unwrap();
    cluster.commit([Record::SettingsChanged(Box::new(settings))]);
    let outcomes = [0, 1].map(|broker| first_read(&mut cluster, broker, "rack1", 0));
    assert_eq!(outcomes, [Outcome::Served, Outcome::Refused]);
    let client = cluster.connect(1);
    assert_eq!(
        [(); 2].map(|()| read(&mut cluster, client, "rack1", 0)),
        [Outcome::Refused, Outcome::SentTo(0)]
    );
}

#[test]
fn one_that_knows_the_leader_and_yet_asks_a_follower_in_another_rack_is_sent_to_the_leader() {
    let mut cluster = with_two_records();
    let mut request = fetch(&[(0, 0)]).with_rack_id("rack0".into());
    request.topics[0].partitions[0].current_leader_epoch = 0;
    let client = cluster.connect(1);
    let answer = &cluster.call(client, 17, &request).responses[0].partitions[0];
    assert_eq!((answer.error_code, answer.preferred_read_replica.0), (0, 0));
}

#[test]
fn a_consumer_that_returns_after_a_refusal_is_sent_to_the_leader() {
    let mut cluster = with_two_records();
    for (broker, rack, offset) in [(1, "rack2", 0), (2, "rack2", 0), (1, "rack1", 3)] {
        let client = cluster.connect(broker);
        let outcomes = [(); 2].map(|()| read(&mut cluster, client, rack, offset));
        assert_eq!(outcomes, [Outcome::Refused, Outcome::SentTo(0)], "{rack:?} at {broker}");
    }
}
