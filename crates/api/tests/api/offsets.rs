use shoal_base::LeaderEpoch;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use shoal_kafka_codec::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use shoal_kafka_codec::messages::{ListOffsetsRequest, OffsetForLeaderEpochRequest};
use shoal_metadata::{Floor, Record};
use shoal_records::Codec;
use shoal_storage::Limits;

use crate::cluster::{Cluster, partition};
use crate::requests::{batch, fetch, fetched, produce, small, topic};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const MAX_TIMESTAMP: i64 = -3;

fn list(time: i64) -> ListOffsetsRequest {
    let partitions = vec![ListOffsetsPartition::default().with_timestamp(time)];
    ListOffsetsRequest::default()
        .with_topics(vec![ListOffsetsTopic::default().with_name(topic()).with_partitions(partitions)])
}

/// The offset and its time, or the error.
pub fn look_up(cluster: &mut Cluster, broker: usize, version: i16, time: i64) -> Result<(i64, i64), i16> {
    let found = cluster.ask(broker, version, &list(time)).topics.remove(0).partitions.remove(0);
    if found.error_code == 0 { Ok((found.offset, found.timestamp)) } else { Err(found.error_code) }
}

#[test]
fn times_are_found_inside_compressed_batches() {
    let mut cluster = Cluster::new(1);
    assert_eq!(look_up(&mut cluster, 0, 7, MAX_TIMESTAMP), Ok((-1, -1)));
    cluster.write(0, &batch(&[10, 30, 20], 5, Codec::Lz4, None));
    cluster.write(0, &batch(&[40, 90, 50], 5, Codec::Snappy, None));
    for version in 1..=8 {
        let found =
            [EARLIEST, LATEST, 0, 20, 45, 91].map(|time| look_up(&mut cluster, 0, version, time).unwrap());
        assert_eq!(found, [(0, -1), (6, -1), (0, 10), (1, 30), (4, 90), (-1, -1)]);
    }
    assert_eq!(look_up(&mut cluster, 0, 7, MAX_TIMESTAMP), Ok((4, 90)));
}

#[test]
fn a_time_is_found_on_disk() {
    let mut cluster = Cluster::with_limits(1, Limits::tiny);
    (0..300).for_each(|time| _ = cluster.write(0, &batch(&[time], 100, Codec::None, None)));
    assert_eq!(look_up(&mut cluster, 0, 8, 17), Ok((17, 17)));
}

#[test]
fn deleted_records_are_neither_found_nor_fetched() {
    let mut cluster = Cluster::new(1);
    cluster.write(0, &batch(&[50, 10], 5, Codec::None, None));
    cluster.write(0, &batch(&[20], 5, Codec::None, None));
    cluster.write(0, &batch(&[45], 5, Codec::None, None));
    cluster.commit([Record::FloorRaised(partition(0), Floor { offset: 1, epoch: LeaderEpoch(0) })]);
    assert_eq!(look_up(&mut cluster, 0, 8, EARLIEST), Ok((1, -1)));
    assert_eq!(look_up(&mut cluster, 0, 8, 40), Ok((3, 45)));
    assert_eq!(
        fetched(&cluster.ask(0, 17, &fetch(&[(0, 0)]))),
        [(0, ErrorCode::OffsetOutOfRange.code(), vec![])]
    );
}

#[test]
fn the_greatest_time_is_that_of_a_record_that_is_left() {
    for (limits, fillers) in [(Limits::default as fn() -> Limits, 0), (Limits::tiny, 100)] {
        let mut cluster = Cluster::with_limits(1, limits);
        cluster.write(0, &batch(&[900, 100, 200, 200], 5, Codec::None, None));
        (0..fillers).for_each(|time| _ = cluster.write(0, &batch(&[time], 100, Codec::None, None)));
        cluster.write(0, &batch(&[150], 5, Codec::None, None));
        let last = 4 + fillers;
        for (offset, greatest) in [(1, (2, 200)), (4, (last, 150)), (last + 1, (-1, -1))] {
            cluster.commit([Record::FloorRaised(partition(0), Floor { offset, epoch: LeaderEpoch(0) })]);
            assert_eq!(look_up(&mut cluster, 0, 8, MAX_TIMESTAMP), Ok(greatest));
        }
    }
}

#[test]
fn the_greatest_time_waits_for_its_record_to_be_safe() {
    let mut cluster = Cluster::new(1);
    let (producer, asker) = (cluster.connect(0), cluster.connect(0));
    cluster.silent = true;
    cluster.send(producer, 9, &produce(&[(0, &small())]));
    cluster.send(asker, 7, &list(MAX_TIMESTAMP));
    assert!(cluster.frame(asker).is_none());
    cluster.silent = false;
    cluster.settle();
    assert_eq!(cluster.receive::<ListOffsetsRequest>(asker, 7).unwrap().topics[0].partitions[0].offset, 0);
}

#[test]
fn a_new_leader_tells_no_end_until_it_knows_what_was_acknowledged() {
    let mut cluster = Cluster::new(1);
    cluster.commit_and_fall_silent(0, 13, &produce(&[(0, &small())]));
    cluster.elect(0, 1);
    assert_eq!(look_up(&mut cluster, 1, 5, LATEST), Err(ErrorCode::OffsetNotAvailable.code()));
    assert_eq!(look_up(&mut cluster, 1, 2, LATEST), Err(ErrorCode::LeaderNotAvailable.code()));
    let response = cluster.ask(1, 17, &fetch(&[(0, 0)]).with_max_wait_ms(0));
    assert_eq!(response.responses[0].partitions[0].high_watermark, -1);
    cluster.silent = false;
    cluster.wait(200);
    assert_eq!(look_up(&mut cluster, 1, 5, LATEST), Ok((1, -1)));
}

#[test]
fn each_epoch_ends_where_the_next_with_records_starts() {
    let mut cluster = Cluster::new(1);
    for (leader, writes) in [(1, 2), (0, 0), (1, 1)] {
        cluster.elect(0, leader);
        cluster.wait(200);
        (0..writes).for_each(|_| _ = cluster.write(0, &small()));
    }
    for version in 2..=4 {
        let ends = [0, 1, 2, 3, 4].map(|epoch| {
            let partitions = vec![OffsetForLeaderPartition::default().with_leader_epoch(epoch)];
            let topics =
                vec![OffsetForLeaderTopic::default().with_topic(topic()).with_partitions(partitions)];
            let response =
                cluster.ask(1, version, &OffsetForLeaderEpochRequest::default().with_topics(topics));
            let end = &response.topics[0].partitions[0];
            (end.leader_epoch, end.end_offset)
        });
        assert_eq!(ends, [(0, 0), (1, 2), (1, 2), (3, 3), (-1, -1)]);
    }
}
