//! The control batch that ends a transaction in a log.
//!
//! It is Kafka's, with the transaction's number behind the value. Consumers read only the key.

use shoal_base::{BatchHeader, Marker, NewBatch, Sequence};

use crate::{BatchBuilder, Codec, Records};

const ABORT: u8 = 0;
const COMMIT: u8 = 1;

pub fn marker_batch(
    Marker { producer, number, commits, coordinator_epoch }: Marker,
    unix_ms: i64,
) -> NewBatch {
    // Both begin with a version.
    let key = [0, 0, 0, if commits { COMMIT } else { ABORT }];
    let value = [&[0, 0][..], &coordinator_epoch.to_be_bytes(), &number.to_be_bytes()].concat();
    let mut builder = BatchBuilder::default();
    builder.push(unix_ms, Some(&key), Some(&value));
    let sequence = Sequence { producer: producer.id, epoch: producer.epoch, first: -1, last: -1 };
    let mut batch = builder.finish(Codec::None, Some(sequence));
    batch.set_control();
    batch
}

/// `None` for any other batch, and for a marker that compaction has emptied. The number of one that Kafka wrote is zero.
pub fn marker_of(batch: &[u8]) -> Option<Marker> {
    let header = BatchHeader::read(batch).ok().filter(|header| header.is_control())?;
    let producer = header.transactional_producer()?;
    let mut records = Records::of(batch).ok()?;
    let record = records.next_record().ok()??;
    let commits = match record.key? {
        [_, _, 0, ABORT, ..] => false,
        [_, _, 0, COMMIT, ..] => true,
        _ => return None,
    };
    let from = |at| record.value.and_then(|value| value.get(at..)).unwrap_or_default();
    Some(Marker {
        producer,
        number: from(6).first_chunk().copied().map_or(0, u64::from_be_bytes),
        commits,
        coordinator_epoch: from(2).first_chunk().copied().map_or(-1, i32::from_be_bytes),
    })
}
