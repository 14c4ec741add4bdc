//! Sends of KafkaJS that are split among brokers, when a leader moves.

use shoal_base::{NewBatch, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_metadata::{Record, TopicConfig};
use shoal_records::{BatchBuilder, Codec};
use shoal_storage::Limits;

use crate::cluster::{Client, Cluster, partition};
use crate::produce::outcomes;
use crate::requests::{batch, produce, small, topic};
use crate::samples::{add, of};

pub const WITHOUT_ID: Sequence = Sequence { producer: -1, epoch: 0, first: 0, last: 0 };

/// `None` if the broker hangs up.
fn write(
    cluster: &mut Cluster,
    client: Client,
    indexes: &[i32],
    sequence: Sequence,
) -> Option<Vec<(i16, i64)>> {
    write_sized(cluster, client, indexes, sequence, 5 + sequence.first as usize)
}

fn write_sized(
    cluster: &mut Cluster,
    client: Client,
    indexes: &[i32],
    sequence: Sequence,
    value_size: usize,
) -> Option<Vec<(i16, i64)>> {
    let batch = batch(
        &vec![1; (sequence.last - sequence.first) as usize + 1],
        value_size,
        Codec::None,
        Some(sequence),
    );
    write_batches(cluster, client, indexes.iter().map(|&index| (index, batch.clone())))
}

fn write_batches(
    cluster: &mut Cluster,
    client: Client,
    batches: impl IntoIterator<Item = (i32, NewBatch)>,
) -> Option<Vec<(i16, i64)>> {
    let mut batches = Vec::from_iter(batches.into_iter().map(|(index, it)| (index, it.to_vec())));
    batches.iter_mut().for_each(|(_, bytes)| bytes[12..16].fill(0)); // the leader's epoch
    cluster.send(
        client,
        7,
        &produce(&Vec::from_iter(batches.iter().map(|(index, bytes)| (*index, &**bytes))))
            .with_timeout_ms(30_000),
    );
    cluster.receive::<ProduceRequest>(client, 7).map(|answer| outcomes(&answer))
}

fn gets_metadata(cluster: &mut Cluster, client: Client) -> bool {
    cluster.send(
        client,
        6,
        &of(|it: &mut MetadataRequest| add(it.topics.insert(Vec::new())).name = Some(topic())),
    );
    cluster.wait(400);
    let code = cluster.receive::<MetadataRequest>(client, 6).unwrap().topics[0].error_code;
    assert!([0, ErrorCode::UnknownServerError.code()].contains(&code));
    code == 0
}

#[test]
fn the_old_leader_hangs_up_and_stores_no_part() {
    let mut cluster = Cluster::new(2);
    let [split, single] = [0; 2].map(|broker| cluster.connect(broker));
    cluster.elect(1, 1);
    assert_eq!(write(&mut cluster, split, &[0, 1], WITHOUT_ID), None);
    assert_eq!(write(&mut cluster, single, &[0], WITHOUT_ID), Some(vec![(0, 0)]));
    assert_eq!(
        write(&mut cluster, single, &[1], WITHOUT_ID),
        Some(vec![(ErrorCode::NotLeaderOrFollower.code(), -1)])
    );
}

#[test]
fn metadata_is_refused_once_after_a_move_and_only_to_a_client_that_splits_sends() {
    for (indexes, moves, is_refused) in
        [(&[0, 1][..], true, true), (&[0], true, false), (&[0, 1], false, false)]
    {
        let mut cluster = Cluster::new(3);
        let client = cluster.connect(0);
        write(&mut cluster, client, indexes, WITHOUT_ID).unwrap();
        cluster.wait(100);
        if moves {
            cluster.elect(2, 1);
        }
        assert_eq!([(); 2].map(|()| gets_metadata(&mut cluster, client)), [!is_refused, true]);
        write(&mut cluster, client, indexes, WITHOUT_ID).unwrap();
        assert!(gets_metadata(&mut cluster, client));
    }
}

#[test]
fn a_connection_that_is_younger_than_the_move_is_refused_too_unless_it_has_had_metadata() {
    for (restarts, has_asked, age_ms, is_refused) in [
        (false, false, 100, true),
        (true, false, 100, true),
        (false, true, 100, false),
        (false, false, 301_000, false),
    ] {
        let mut cluster = Cluster::new(3);
        cluster.elect(2, 1);
        if restarts {
            cluster.brokers[0].api = shoal_api::Api::new(shoal_base::BrokerId(0), 2, Default::default());
            cluster.show_image(0, &shoal_metadata::Delta::everything());
        }
        cluster.wait(age_ms);
        let client = cluster.connect(0);
        assert!(!has_asked || gets_metadata(&mut cluster, client));
        write(&mut cluster, client, &[0, 1], WITHOUT_ID).unwrap();
        assert_eq!([(); 2].map(|()| gets_metadata(&mut cluster, client)), [!is_refused, true]);
    }
}

#[test]
fn more_records_under_the_sequence_of_a_failed_send_are_stored_once() {
    let mut cluster = Cluster::new(2);
    let client = cluster.connect(0);
    for (last, offset) in [(0, 0), (2, 1), (2, 1)] {
        let sequence = Sequence { producer: 5, last, ..WITHOUT_ID };
        assert_eq!(
            write_sized(&mut cluster, client, &[0, 1], sequence, 5 + last as usize),
            Some(vec![(0, offset); 2])
        );
    }
}

/// A record for each letter.
fn letters(first: i32, values: &str) -> NewBatch {
    let mut builder = BatchBuilder::default();
    values.bytes().for_each(|it| builder.push(1, None, Some(&[it])));
    builder.finish(
        Codec::Gzip,
        Some(Sequence { producer: 5, epoch: 0, first, last: first + values.len() as i32 - 1 }),
    )
}

/// In partitions 0 and 1, or -1 for a refusal.
fn offsets_of(cluster: &mut Cluster, client: Client, batches: [NewBatch; 2]) -> [i64; 2] {
    let answers = write_batches(cluster, client, (0..).zip(batches)).unwrap();
    [answers[0].1, answers[1].1]
}

#[test]
fn a_batch_that_shares_a_record_with_one_that_it_overlaps_is_refused_however_it_is_cut() {
    let mut cluster = Cluster::new(2);
    let client = cluster.connect(0);
    let sent =
        [("abc", 0), ("abcd", -1), ("a", -1), ("xc", -1), ("de", 3), ("a", -1), ("dex", -1), ("fgh", 5)];
    for (values, offset) in sent {
        assert_eq!(
            offsets_of(&mut cluster, client, [values; 2].map(|it| letters(0, it))),
            [offset; 2],
            "{values}"
        );
    }
    let f_with_a_header = [22, 0, 0, 0, 1, 2, b'f', 2, 2, b't', 2, 1];
    let traced = NewBatch::wrap(&f_with_a_header, 1, 1, Some(Sequence { producer: 5, ..WITHOUT_ID }));
    let answers = write_batches(&mut cluster, client, [(0, traced)]);
    assert_eq!(answers, Some(vec![(ErrorCode::RequestTimedOut.code(), -1)]));
}

#[test]
fn a_batch_that_overlaps_a_deleted_one_is_refused() {
    let mut cluster = Cluster::with_limits(2, Limits::tiny);
    let settings = ["retention.bytes", "segment.bytes"].map(|name| (name.into(), "4096".into()));
    let config = TopicConfig::parse(settings.into_iter().collect()).unwrap();
    cluster.commit([Record::TopicConfigured(partition(0).topic, Box::new(config))]);
    let write_twice = |cluster: &mut Cluster, values| {
        let client = cluster.connect(0);
        [(); 2].map(|()| offsets_of(cluster, client, [values; 2].map(|it| letters(0, it))))
    };
    assert_eq!(write_twice(&mut cluster, "a"), [[0, 0]; 2]);
    (0..1000).for_each(|_| _ = cluster.write(0, &small()));
    cluster.wait(60_000);
    assert_eq!(write_twice(&mut cluster, "bc"), [[-1, -1], [-1, 1]]);
}

#[test]
fn a_retry_that_is_dealt_out_anew_fails_for_good_and_the_next_send_is_stored() {
    let mut cluster = Cluster::new(2);
    let clients = [(); 3].map(|()| cluster.connect(0));
    for (client, sent, answers) in [
        (0, ["ac", "b"], [(0, 0); 2]),
        (1, ["ac", "b"], [(0, 0); 2]),
        (2, ["b", "ac"], [(ErrorCode::UnknownServerError.code(), -1); 2]),
        (2, ["e", "df"], [(0, 2), (0, 1)]),
    ] {
        let batches = (0..).zip(sent.map(|it| letters(0, it)));
        assert_eq!(write_batches(&mut cluster, clients[client], batches).unwrap(), answers);
    }
}

#[test]
fn a_send_does_not_take_the_sequence_of_one_that_may_be_repeated_until_that_has_had_time() {
    const WAITS: (i16, i64) = (19, -1);
    for (is_passed_on, is_repeated) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut cluster = Cluster::new(1).upgraded();
        let [lost, new] = [(); 2].map(|()| cluster.connect(usize::from(is_passed_on)));
        assert!(gets_metadata(&mut cluster, new));
        let mut send = |client, first, values, then_ms| {
            let answers = write_batches(&mut cluster, client, [(0, letters(first, values))]);
            cluster.wait(then_ms);
            answers.unwrap()[0]
        };
        assert_eq!(send(lost, 0, "a", 0), (0, 0));
        assert_eq!([send(new, 0, "b", 4000), send(new, 0, "b", 1000)], [WAITS; 2]);
        if is_repeated {
            assert_eq!(send(new, 0, "a", 0), (0, 0));
        }
        assert_eq!(send(new, is_repeated.into(), "b", 0), (0, 1));
    }
}

#[test]
fn after_a_request_has_failed_for_good_its_records_may_come_again_with_more() {
    for is_passed_on in [false, true] {
        let mut cluster = Cluster::new(2).upgraded();
        cluster.configure("max.message.bytes", "1000");
        let client = cluster.connect(usize::from(is_passed_on));
        let too_large = batch(&[1], 2000, Codec::None, Some(Sequence { producer: 5, ..WITHOUT_ID }));
        assert_eq!(offsets_of(&mut cluster, client, [letters(0, "ab"), too_large]), [0, -1]);
        for _ in 0..2 {
            assert_eq!(offsets_of(&mut cluster, client, [letters(0, "abc"), letters(0, "d")]), [2, 0]);
        }
    }
}

#[test]
fn a_retry_of_another_length_fails_for_good_too() {
    let mut cluster = Cluster::new(2);
    let [lost, new] = [(); 2].map(|()| cluster.connect(0));
    assert_eq!(offsets_of(&mut cluster, lost, [letters(0, "kx"), letters(0, "l")]), [0, 0]);
    let answers = write_batches(&mut cluster, new, (0..).zip([letters(0, "k"), letters(0, "lx")]));
    assert_eq!(answers.unwrap(), [(ErrorCode::UnknownServerError.code(), -1); 2]);
}
