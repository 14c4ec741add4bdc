//! Sends of KafkaJS that are split among brokers, when a leader moves.

use shoal_base::Sequence;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_records::Codec;

use crate::cluster::{Client, Cluster};
use crate::produce::outcomes;
use crate::requests::{batch, produce, topic};
use crate::samples::{add, of};

const WITHOUT_ID: Sequence = Sequence { producer: -1, epoch: 0, first: 0, last: 0 };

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
    let mut bytes = batch(
        &vec![1; (sequence.last - sequence.first) as usize + 1],
        value_size,
        Codec::None,
        Some(sequence),
    )
    .to_vec();
    bytes[12..16].fill(0); // the leader's epoch
    cluster.send(
        client,
        7,
        &produce(&Vec::from_iter(indexes.iter().map(|&index| (index, &*bytes)))).with_timeout_ms(30_000),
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
fn more_records_under_the_sequence_of_a_failed_send_are_stored_once() {
    let mut cluster = Cluster::new(2);
    let client = cluster.connect(0);
    for (last, offset) in [(0, 0), (2, 1), (2, 1)] {
        let sequence = Sequence { producer: 5, last, ..WITHOUT_ID };
        assert_eq!(write(&mut cluster, client, &[0, 1], sequence), Some(vec![(0, offset); 2]));
    }
}

/// A known bug: `journal/bugs/concurrent-kafkajs-stores-twice.md`.
#[test]
#[should_panic(expected = "it is stored twice")]
fn an_overtaken_batch_of_a_split_send_is_not_stored_again() {
    let mut cluster = Cluster::new(2);
    let client = cluster.connect(0);
    let offsets = [(0, 5), (0, 6), (1, 5)].map(|(first, size)| {
        let sequence = Sequence { producer: 5, epoch: 0, first, last: first };
        write_sized(&mut cluster, client, &[0, 1], sequence, size).unwrap()[0].1
    });
    assert_ne!(offsets, [0, 1, 2], "it is stored twice");
}
