//! A bundle's bytes: pieces, each behind a label. Only a salvage reads the labels, since a checkpoint has the table.

use bytes::{Buf, BufMut};
use shoal_base::{PartitionId, TopicId, crc32c, mark};

use super::{Bundle, Extent, View};
use crate::lost::{Found, Salvage};
use crate::seal::Preamble;
use crate::segment::{self, Piece, WriteBack};
use crate::trouble::Trouble;

/// A topic, a partition, the lengths of the entries with their preamble and of the index's points, and a checksum.
const LABEL: usize = 20;

/// Appends the pieces in one write. After a failure it can be repeated.
pub(crate) fn write(
    &View { disk, table }: &View<'_>,
    bundle: Bundle,
    pieces: &[Piece],
    bytes: &mut Vec<u8>,
    when: WriteBack<'_>,
) -> Result<(), Trouble> {
    mark!("storage: pieces share a bundle", if pieces.len() > 1);
    let start = table.lock().bundles.entry(bundle).or_default().size;
    let mut extents = Vec::with_capacity(pieces.len());
    bytes.clear();
    for piece in pieces {
        let label = bytes.len();
        bytes.put_bytes(0, LABEL);
        let key = piece.file.key.expect("bundles and keys begin with one cluster version");
        if piece.position > 0 {
            bytes.extend(Preamble { key, position: piece.position }.to_bytes());
        }
        let entries = bytes.len();
        piece.put_entries(bytes);
        let points = bytes.len();
        let index_position = piece.put_points(bytes);
        let extent = |position, from: usize, until: usize| Extent {
            position,
            len: (until - from) as u32,
            bundle,
            at: start + from as u64,
        };
        extents.push((piece.file.log_name(), extent(piece.position, entries, points)));
        extents.extend(
            (bytes.len() > points)
                .then(|| (piece.file.index_name(), extent(index_position, points, bytes.len()))),
        );
        let PartitionId { topic, index } = piece.file.partition;
        let fields = [topic.0, index, (points - label - LABEL) as u32, (bytes.len() - points) as u32]
            .map(u32::to_le_bytes);
        let mut into = &mut bytes[label..];
        into.put_slice(fields.as_flattened());
        into.put_u32_le(crc32c(fields.as_flattened()));
    }
    when.write(&*disk.open(&bundle.name()).map_err(Trouble::Passing)?, start, bytes)?;
    let mut contents = table.lock();
    extents.into_iter().for_each(|(name, extent)| contents.add(name, extent));
    contents.bundles.entry(bundle).or_default().size = start + bytes.len() as u64;
    Ok(())
}

/// Behind a damaged label nothing says where the next begins, so the rest is only searched.
pub(crate) fn salvage(mut bytes: &[u8]) -> Salvage {
    let mut salvage = Salvage::default();
    while let Some((label, rest)) = bytes.split_first_chunk::<LABEL>() {
        let mut fields = &label[..];
        let [topic, index, entries, points, checksum] = [(); 5].map(|()| fields.get_u32_le());
        if checksum != crc32c(&label[..LABEL - 4]) {
            break;
        }
        let (entries, rest) = rest.split_at(rest.len().min(entries as usize));
        let (log, piece) = (Some(PartitionId { topic: TopicId(topic), index }), segment::salvage(entries));
        salvage.batches.extend(piece.batches.into_iter().map(|found| Found { log, ..found }));
        salvage.has_damage |= piece.has_damage;
        bytes = rest.get(points as usize..).unwrap_or_default();
    }
    salvage.search(bytes);
    salvage
}
