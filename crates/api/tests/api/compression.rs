//! A topic's `compression.type`, and its limit on what a record decompresses to.

use shoal_api::Request;
use shoal_base::{NewBatch, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Record, TopicConfig};
use shoal_records::{BatchBuilder, Codec, Likeness, likeness};

use crate::cluster::{Cluster, frame_of, partition};
use crate::requests::{batch, fetch, produce};

/// In the order of [`Codec::ALL`].
const NAMES: [&str; 5] = ["uncompressed", "gzip", "snappy", "lz4", "zstd"];

fn stored(cluster: &mut Cluster, sent: &NewBatch) -> shoal_base::Batch {
    let offset = cluster.write(0, sent).base_offset;
    let response = cluster.ask(0, 12, &fetch(&[(0, offset)]));
    shoal_base::Batch::copy_from(response.responses[0].partitions[0].records.as_ref().unwrap()).unwrap()
}

#[test]
fn every_codec_becomes_the_topics_with_its_records_and_dates() {
    for (name, codec) in NAMES.into_iter().zip(Codec::ALL) {
        let mut cluster = Cluster::new(1);
        cluster.configure("compression.type", name);
        for sent in Codec::ALL.map(|codec| batch(&[3, 9, 5], 700, codec, None)) {
            let stored = stored(&mut cluster, &sent);
            assert_eq!((Codec::of(stored.header()), stored.header().max_timestamp()), (Ok(codec), 9));
            assert_eq!(stored.header().record_count(), 3);
            assert_eq!(likeness(&sent, &stored, usize::MAX, &mut 0), Ok(Likeness::Same));
        }
    }
}

#[test]
fn a_higher_level_stores_less() {
    for (name, levels) in [("gzip", ["1", "9"]), ("zstd", ["-5", "19"])] {
        let [low, high] = levels.map(|level| {
            let mut cluster = Cluster::new(1);
            let given = [
                ("compression.type".into(), name.into()),
                (format!("compression.{name}.level"), level.into()),
            ];
            cluster.commit([Record::TopicConfigured(
                partition(0).topic,
                TopicConfig::parse(given.into()).unwrap().into(),
            )]);
            let mut builder = BatchBuilder::default();
            (0..2000)
                .for_each(|trip| builder.push(1, None, Some(format!("trip {}", trip * trip).as_bytes())));
            stored(&mut cluster, &builder.finish(Codec::None, None)).len()
        });
        assert!(high < low, "{name}: {low} and {high}");
    }
}

#[test]
fn a_retry_is_recognised_whatever_the_topics_codec_has_become() {
    for first in ["producer", "gzip"] {
        let mut cluster = Cluster::new(1);
        let sent =
            batch(&[1, 2], 700, Codec::Lz4, Some(Sequence { producer: 1, epoch: 0, first: 0, last: 1 }));
        for name in [first].into_iter().chain(NAMES).chain(["producer"]) {
            cluster.configure("compression.type", name);
            let answer = cluster.write(0, &sent);
            assert_eq!((answer.error_code, answer.base_offset), (0, 0), "{first}, then {name}");
        }
    }
}

#[test]
fn only_slow_work_goes_to_another_thread_and_what_outgrows_the_limit_is_refused() {
    let mut cluster = Cluster::new(1);
    cluster.configure("compression.type", "uncompressed");
    let client = cluster.connect(0);
    for (bytes, is_slow, code) in
        [(100, false, 0), (900_000, true, 0), (2 << 20, true, ErrorCode::MessageTooLarge.code())]
    {
        let sent = batch(&[1], bytes, Codec::Zstd, None);
        let mut request = Request::parse(frame_of(&produce(&[(0, &sent)]), 9)).unwrap();
        let plan =
            |request: &mut Request| cluster.brokers[0].api.recompression(client.id, request, &cluster.image);
        assert_eq!(plan(&mut request).is_some(), is_slow);
        if let Some(work) = plan(&mut request) {
            request = work.run(request);
        }
        assert!(plan(&mut request).is_none());
        assert_eq!(request.memory() > bytes, code == 0, "it counts as large as it now is");
        cluster.submit(client, request);
        let answer = cluster.receive::<shoal_kafka_codec::messages::ProduceRequest>(client, 9).unwrap();
        assert_eq!(answer.responses[0].partition_responses[0].error_code, code);
    }
}

#[test]
fn nothing_is_recompressed_for_a_user_who_may_not_write() {
    let mut cluster = Cluster::locked(1);
    cluster.configure("compression.type", "gzip");
    let frame = frame_of(&produce(&[(0, &batch(&[1], 900_000, Codec::None, None))]), 9);
    let planned = ["admin", "nobody"].map(|user| {
        let (client, mut request) = (cluster.connect_as(user), Request::parse(frame.clone()).unwrap());
        cluster.brokers[0].api.recompression(client.id, &mut request, &cluster.image).is_some()
    });
    assert_eq!(planned, [true, false]);
}

#[test]
fn the_limit_on_decompressed_bytes_is_for_each_record_of_a_compressed_batch() {
    let mut cluster = Cluster::new(1);
    cluster.configure("max.decompressed.message.bytes", "1000");
    let codes = [(900, Codec::Gzip), (1100, Codec::Gzip), (1100, Codec::None)]
        .map(|(bytes, codec)| cluster.write(0, &batch(&[1, 2, 3], bytes, codec, None)).error_code);
    assert_eq!(codes, [0, ErrorCode::InvalidRecord.code(), 0]);
}
