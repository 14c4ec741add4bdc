//! A forgotten producer that writes as KafkaJS or Sarama 1.45 does is refused only behind a batch that is really missing.

use shoal_base::Sequence;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::{ApiVersionsRequest, ProduceRequest};
use shoal_metadata::{Record, Settings};
use shoal_records::Codec;

use crate::cluster::{Client, Cluster};
use crate::produce::{outcomes, write_one};
use crate::requests::{batch, produce};

const RETRY: i16 = ErrorCode::RequestTimedOut.code();
/// The leader's epoch in a batch.
const OF_KAFKAJS: u8 = 0;
const OF_JAVA: u8 = 0xff;

/// Its partition has forgotten producers 7 and 8.
fn forgetful() -> Cluster {
    let mut cluster = Cluster::new(1);
    let settings = Settings::parse([("producer.state.max.bytes".into(), "4096".into())].into()).unwrap();
    cluster.commit([Record::SettingsChanged(Box::new(settings))]);
    let client = cluster.connect(0);
    (0..200).for_each(|producer| assert_eq!(write_one(&mut cluster, client, producer, 0, 1), 0));
    cluster
}

fn bytes(producer: i64, first: i32, leader_epoch: u8) -> Vec<u8> {
    let mut bytes =
        batch(&[9], 5, Codec::None, Some(Sequence { producer, epoch: 0, first, last: first })).to_vec();
    bytes[12..16].fill(leader_epoch);
    bytes
}

fn write(cluster: &mut Cluster, client: Client, bytes: &[u8]) -> i16 {
    outcomes(&cluster.call(client, 7, &produce(&[(0, bytes)])))[0].0
}

/// Another broker leads meanwhile.
fn elsewhere(cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster)) {
    cluster.elect(0, 1);
    cluster.wait(200);
    meanwhile(cluster);
    cluster.elect(0, 0);
    cluster.wait(200);
}

#[test]
fn a_forgotten_kafkajs_or_sarama_begins_at_once_on_any_connection() {
    let mut of_sarama = ApiVersionsRequest::default();
    (of_sarama.client_software_name, of_sarama.client_software_version) = ("sarama".into(), "1".into());
    for greeting in [None, Some((2, ApiVersionsRequest::default())), Some((3, of_sarama))] {
        let mut cluster = forgetful();
        let client = cluster.connect(0);
        greeting.iter().for_each(|(version, it)| _ = cluster.call(client, *version, it));
        assert_eq!(write(&mut cluster, client, &bytes(7, 1, OF_KAFKAJS)), 0, "after {greeting:?}");
    }
}

/// It may have sent an earlier batch to another leader.
#[test]
fn a_forgotten_java_of_that_version_must_repeat_its_batch() {
    let mut cluster = forgetful();
    let client = cluster.connect(0);
    assert_eq!([1, 1].map(|first| write(&mut cluster, client, &bytes(7, first, OF_JAVA))), [RETRY, 0]);
}

/// Another client may look the same, and take the success of a batch for that of all before it.
#[test]
fn no_batch_of_a_forgotten_producer_overtakes_one_that_its_connection_has_had_refused() {
    let not_here = |cluster: &mut Cluster, client| {
        elsewhere(cluster, |it| assert_ne!(write(it, client, &bytes(7, 1, OF_KAFKAJS)), 0))
    };
    let damaged = |cluster: &mut Cluster, client| {
        let mut damaged = bytes(7, 1, OF_KAFKAJS);
        *damaged.last_mut().unwrap() ^= 1;
        assert_eq!(write(cluster, client, &damaged), ErrorCode::CorruptMessage.code());
    };
    let unnoted = |cluster: &mut Cluster, client| {
        let filler = bytes(9, 1, OF_KAFKAJS);
        let request: ProduceRequest = produce(&Vec::from_iter((1..5000).map(|index| (index, &*filler))));
        cluster.call(client, 7, &request);
        not_here(cluster, client);
    };
    let refusals = [&not_here as &dyn Fn(&mut Cluster, Client), &damaged, &unnoted];
    for refuse in refusals {
        let mut cluster = forgetful();
        let client = cluster.connect(0);
        refuse(&mut cluster, client);
        let mut write = |first| write(&mut cluster, client, &bytes(7, first, OF_KAFKAJS));
        assert_eq!([2, 3].map(&mut write), [RETRY; 2]);
        assert!((0..2).any(|_| write(1) == 0));
        assert_eq!([2, 3].map(write), [0; 2]);
    }
}

#[test]
fn a_refusal_holds_up_neither_its_own_retry_nor_another_producer() {
    let mut cluster = forgetful();
    let client = cluster.connect(0);
    elsewhere(&mut cluster, |it| assert_ne!(write(it, client, &bytes(7, 1, OF_KAFKAJS)), 0));
    assert_eq!(write(&mut cluster, client, &bytes(8, 2, OF_KAFKAJS)), 0);
    assert_eq!(write(&mut cluster, client, &bytes(7, 1, OF_KAFKAJS)), 0);
}
