//! The files of a lone broker, which then starts on them and is read from and written to.
//!
//! An input of even length damages them as a disk would, and no record may then be served wrong. One of odd
//! length changes what lies under the checksums, which only a bug could do. Refusing to start is no finding.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::{Buf, Bytes};
use kafka_protocol::messages::FetchResponse;
use kafka_protocol::protocol::Decodable;
use shoal_base::Batch;
use shoal_disk::{Disk, MemoryDisk};
use shoal_records::{Codec, Records};

use crate::checksums::{Wrapping, seal_batches};
use crate::cluster::{Cluster, Disks, empty_disks};
use crate::edits::Edits;
use crate::requests::{BY_NAME, TOPICS, WRITTEN_AT, create, encode, fetch, find_time, produce};

/// In each topic: enough for segments, an index and a checkpoint, with some left in the WAL.
pub const RECORDS: i32 = 22;

pub fn metadata(input: &[u8]) {
    run(input, 0);
}

pub fn logs(input: &[u8]) {
    run(input, 1);
}

fn run(input: &[u8], disk: usize) {
    let (disks, forged) = (used_disks(), input.len() % 2 == 1);
    edit(&disks[disk], input, forged);
    let mut cluster = lone_broker(disks);
    if input.is_empty() {
        assert_eq!(read(&mut cluster, TOPICS[0], RECORDS - 1).len(), 1, "sound files are served");
    }
    for topic in TOPICS {
        for offset in (0..RECORDS).step_by(4) {
            for batch in read(&mut cluster, topic, offset).iter().filter(|_| !forged) {
                let mut records = Records::of(batch).expect("a served batch is whole");
                while let Some(record) = records.next_record().expect("a served record is whole") {
                    assert_eq!(record.value, Some(&[record.offset as u8; 100][..]), "a record has moved");
                }
            }
        }
        cluster.ask(0, encode(&find_time(topic, WRITTEN_AT + 9), 7));
    }
    write(&mut cluster, RECORDS..RECORDS + 4);
    cluster.pass(Duration::from_secs(3));
    cluster.restart(0);
    cluster.await_serving(Duration::from_secs(1));
}

fn edit(disk: &MemoryDisk, input: &[u8], forged: bool) {
    let unwrap = |(name, size): (String, u64)| {
        let (file, mut bytes) = (disk.open(&name).unwrap(), vec![0; size as usize]);
        file.read_at(0, &mut bytes).unwrap();
        let wrapping = if forged { Wrapping::of(&name) } else { Wrapping::NONE };
        (file, (wrapping.unwrap)(&bytes), wrapping)
    };
    let files: Vec<_> = disk.files().into_iter().map(unwrap).collect();
    let edits = Edits::read(input, files.iter().map(|(_, pieces, _)| pieces.len()).sum());
    let mut numbers = 0..;
    for (file, pieces, wrapping) in files {
        let mut bytes = Vec::new();
        for (mut piece, number) in pieces.into_iter().zip(&mut numbers) {
            if edits.apply(number, &mut piece.payload) && forged {
                seal_batches(&mut piece.payload);
            }
            (wrapping.wrap)(&piece, &mut bytes);
        }
        file.resize(0).and_then(|()| file.write_at(0, &bytes)).unwrap();
    }
}

fn read(cluster: &mut Cluster, topic: &'static str, offset: i32) -> Vec<Batch> {
    let Some(mut answer) = cluster.ask(0, encode(&fetch(topic, offset.into()), 11)) else {
        return Vec::new();
    };
    answer.advance(size_of::<i32>());
    let answer = FetchResponse::decode(&mut answer, 11).expect("answers follow the protocol");
    let mut records: Bytes = answer.responses[0].partitions[0].records.clone().unwrap_or_default();
    let next = || (!records.is_empty()).then(|| Batch::split_from(&mut records).expect("batches are sound"));
    std::iter::from_fn(next).collect()
}

fn write(cluster: &mut Cluster, numbers: std::ops::Range<i32>) {
    for number in numbers {
        for topic in TOPICS {
            cluster.ask(0, encode(&produce(topic, number, Codec::None), BY_NAME));
        }
    }
}

pub fn lone_broker(disks: Disks) -> Cluster<'static> {
    let mut cluster = Cluster::start(vec![disks], |_, bytes| bytes);
    cluster.await_serving(Duration::from_secs(5));
    cluster.pass(Duration::from_millis(100));
    cluster
}

/// What a broker leaves after some work.
pub fn used_disks() -> Disks {
    static DISKS: LazyLock<Disks> = LazyLock::new(|| {
        let mut cluster = lone_broker(empty_disks(1).remove(0));
        for topic in TOPICS {
            cluster.ask(0, encode(&create(topic, 1, 1), 7)).expect("the topic is made");
        }
        write(&mut cluster, 0..RECORDS - 2);
        cluster.pass(Duration::from_secs(5));
        write(&mut cluster, RECORDS - 2..RECORDS);
        cluster.disks.remove(0)
    });
    DISKS.each_ref().map(MemoryDisk::copy)
}
