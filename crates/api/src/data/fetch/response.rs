//! A fetch's response, written by hand so that large batches reach the socket without a copy.

use std::time::Duration;

use shoal_base::Frame;
use shoal_kafka_codec::Writer;
use shoal_partitions::ReplicaHandle;
use slab::Slab;

use super::cursor::{Cursor, Part};
use crate::connections::Responder;
use crate::data::leadership::Hints;

/// `parts` has each topic's together.
pub(super) fn encode(
    &Responder { header, listener, .. }: &Responder,
    throttle_time: Duration,
    session: i32,
    parts: &[Part],
    cursors: &Slab<Cursor>,
    replicas: Option<&ReplicaHandle>,
) -> Frame {
    let batches = parts.iter().flat_map(|part| &part.batches);
    let copied: usize = batches.map(|batch| batch.len()).filter(|&size| size < Writer::SHARE_FROM).sum();
    let mut writer = Writer::responding(header, 48 + 64 * parts.len() + copied);
    let mut hints = Hints::new(replicas.filter(|_| header.version >= 16), listener);
    writer.i32(throttle_time.as_millis() as i32);
    if header.version >= 7 {
        writer.error(None);
        writer.i32(session);
    }
    let by_topic = || parts.chunk_by(|a, b| cursors[a.cursor].topic == cursors[b.cursor].topic);
    writer.length(by_topic().count());
    for parts in by_topic() {
        cursors[parts[0].cursor].topic.write(&mut writer);
        writer.length(parts.len());
        for part in parts {
            let cursor = &cursors[part.cursor];
            write_part(&mut writer, cursor.index, part);
            hints.end_partition(&mut writer, 1, cursor.id, part.error);
        }
        writer.no_tags();
    }
    hints.end_response(&mut writer);
    writer.finish()
}

fn write_part(writer: &mut Writer, index: i32, part: &Part) {
    writer.i32(index);
    writer.error(part.error);
    writer.i64(part.bounds.high_watermark);
    writer.i64(part.bounds.last_stable);
    if writer.version() >= 5 {
        writer.i64(part.bounds.start);
    }
    writer.length(0); // aborted transactions
    if writer.version() >= 11 {
        writer.i32(part.preferred_replica.map_or(-1, |it| it.0));
    }
    writer.length(part.batches.iter().map(|batch| batch.len()).sum());
    part.batches.iter().for_each(|batch| writer.share(batch.bytes()));
}
