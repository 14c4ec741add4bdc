//! Batches as honest and as hostile producers make them.

use std::io::Write;

use lz4_flex::frame::{BlockMode, FrameEncoder, FrameInfo};
use shoal_base::{BatchError, BatchHeader, LeaderEpoch, NewBatch, crc32c};
use shoal_records::{
    Allowance, BatchBuilder, Codec, MAX_INFLATED_BYTES, RecordError, Records, retain, validate,
};

fn sample(codec: Codec, count: u8, value_size: usize) -> NewBatch {
    let mut builder = BatchBuilder::default();
    for n in 0..count {
        builder.push(1000 - i64::from(n), Some(&[n]), Some(&vec![n; value_size]));
    }
    builder.finish(codec, None)
}

/// An edited batch whose length and checksum are right again.
fn forged(batch: &[u8], edit: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = batch.to_vec();
    edit(&mut bytes);
    let (length, checksum) = (bytes.len() as u32 - 12, crc32c(&bytes[21..]));
    bytes[8..12].copy_from_slice(&length.to_be_bytes());
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    bytes
}

fn check(bytes: &[u8]) -> Result<NewBatch, RecordError> {
    validate(bytes, &mut Allowance::of(usize::MAX)).map(|validated| validated.batch)
}

fn offsets_and_keys(batch: &[u8]) -> Vec<(i64, u8)> {
    let (mut records, mut found) = (Records::of(batch).unwrap(), Vec::new());
    while let Some(record) = records.next_record().unwrap() {
        found.push((record.offset, record.key.unwrap()[0]));
    }
    found
}

#[test]
fn every_codec_gives_back_records_smaller_and_larger_than_the_window() {
    for codec in Codec::ALL {
        for size in [0, 700, 70_000] {
            let expected: Vec<_> = (0..50).map(|n| (n.into(), n)).collect();
            assert_eq!(offsets_and_keys(&check(&sample(codec, 50, size)).unwrap()), expected);
        }
    }
}

#[test]
fn snappy_without_framing_is_read() {
    let bare = forged(&sample(Codec::None, 2, 100), |bytes| {
        let records = bytes.split_off(BatchHeader::SIZE);
        bytes.extend(snap::raw::Encoder::new().compress_vec(&records).unwrap());
        bytes[22] = Codec::Snappy as u8;
    });
    assert_eq!(offsets_and_keys(&bare), [(0, 0), (1, 1)]);
}

#[test]
fn a_bomb_is_refused() {
    assert_eq!(check(&sample(Codec::Zstd, 65, MAX_INFLATED_BYTES / 64)).err(), Some(RecordError::TooLarge));
}

#[test]
fn decompressing_stops_when_the_time_is_up() {
    for codec in [Codec::Gzip, Codec::Lz4, Codec::Zstd] {
        let mut allowance = Allowance { bytes: usize::MAX, is_overdue: &|| true };
        assert_eq!(validate(&sample(codec, 3, 5), &mut allowance).err(), Some(RecordError::TooSlow));
        assert!(validate(&sample(Codec::None, 3, 5), &mut allowance).is_ok());
    }
}

#[test]
fn batches_share_one_allowance() {
    let (batch, mut allowance) = (sample(Codec::Gzip, 10, 1000), Allowance::of(15_000));
    assert!(validate(&batch, &mut allowance).is_ok());
    assert_eq!(validate(&batch, &mut allowance).err(), Some(RecordError::TooLarge));
}

#[test]
fn a_header_that_miscounts_is_refused() {
    for codec in Codec::ALL {
        for (last_delta, count) in [(1, 2), (3, 4), (2, 2), (5, 3)] {
            let lie = forged(&sample(codec, 3, 5), |bytes| (bytes[26], bytes[60]) = (last_delta, count));
            assert!(check(&lie).is_err());
        }
    }
}

#[test]
fn offsets_inside_a_batch_must_be_dense() {
    let skipping = forged(&sample(Codec::None, 1, 5), |bytes| bytes[BatchHeader::SIZE + 3] = 2);
    assert_eq!(check(&skipping).err(), Some(BatchError::Offsets.into()));
}

#[test]
fn transactional_and_control_batches_are_refused() {
    for flag in [1 << 4, 1 << 5] {
        assert!(check(&forged(&sample(Codec::None, 1, 5), |bytes| bytes[22] |= flag)).is_err());
    }
}

#[test]
fn a_wrong_max_timestamp_is_put_right() {
    let mut batch = sample(Codec::Lz4, 3, 5);
    batch.set_max_timestamp(-1);
    assert_eq!(check(&batch).unwrap().header().max_timestamp(), 1000);
}

#[test]
fn no_changed_byte_panics() {
    for codec in Codec::ALL {
        let batch = sample(codec, 3, 20);
        for at in 21..batch.len() {
            for byte in [0, 1, 0x7f, 0x80, 0xff] {
                _ = check(&forged(&batch, |bytes| bytes[at] = byte));
            }
        }
    }
}

#[test]
fn a_sifted_batch_keeps_its_offsets() {
    for codec in Codec::ALL {
        let batch = sample(codec, 4, 9).place(10, LeaderEpoch(1));
        let odd = retain(&batch, |record| record.offset % 2 == 1).unwrap();
        assert_eq!(offsets_and_keys(&odd), [(11, 1), (13, 3)]);
        let none = retain(&odd, |_| false).unwrap();
        assert_eq!((offsets_and_keys(&none), none.header().end_offset()), (vec![], 14));
    }
}

/// A batch of these records, which are given as they are to be stored.
fn around(codec: Codec, count: u8, body: &[u8]) -> Vec<u8> {
    forged(&sample(Codec::None, count, 0), |bytes| {
        bytes.truncate(BatchHeader::SIZE);
        bytes.extend(body);
        bytes[22] = codec as u8;
    })
}

#[test]
fn only_the_lz4_that_stock_consumers_read_is_taken() {
    let both = [12, 0, 0, 0, 1, 0, 0, 12, 0, 0, 2, 1, 0, 0];
    let (one, two) = both.split_at(both.len() / 2);
    let frame = |info: FrameInfo, plain: &[u8]| {
        let mut encoder = FrameEncoder::with_frame_info(info, Vec::new());
        encoder.write_all(plain).unwrap();
        encoder.finish().unwrap()
    };
    let (plain, size) = (FrameInfo::new, Some(both.len() as u64));
    let whole = frame(plain(), &both);
    let with_all = plain().content_size(size).block_checksums(true).content_checksum(true);
    let block = [&[(both.len() as u8) << 4][..], &both].concat();
    for (what, body, is_taken) in [
        ("a plain frame", whole.clone(), true),
        ("a size and checksums", frame(with_all, &both), true),
        ("linked blocks", frame(plain().block_mode(BlockMode::Linked), &both), false),
        ("two frames", [frame(plain(), one), frame(plain(), two)].concat(), false),
        ("a legacy frame", [&[2, 0x21, 0x4c, 0x18, block.len() as u8, 0, 0, 0], &block[..]].concat(), false),
        ("no end", whole[..whole.len() - 4].to_vec(), false),
    ] {
        assert_eq!(check(&around(Codec::Lz4, 2, &body)).is_ok(), is_taken, "{what}");
    }
}

#[test]
fn only_a_timestamp_may_take_more_than_five_bytes() {
    let padded = |zigzag: u8, size: usize| [&[zigzag | 0x80][..], &vec![0x80; size - 2], &[0]].concat();
    // The timestamp, the offset, the lengths of the key and the value, and the number of headers.
    for (field, longest) in [10, 5, 5, 5, 5].into_iter().enumerate() {
        for size in [longest, longest + 1] {
            let fields = [vec![0; 1 + field], padded(0, size), vec![0; 4 - field]].concat();
            let record = [&[2 * fields.len() as u8][..], &fields].concat();
            assert_eq!(check(&around(Codec::None, 1, &record)).is_ok(), size == longest, "field {field}");
        }
    }
    for size in [5, 6] {
        let record = [padded(12, size), vec![0; 6]].concat();
        assert_eq!(check(&around(Codec::None, 1, &record)).is_ok(), size == 5);
    }
}

#[test]
fn gzip_must_be_one_member() {
    let member = |plain: &[u8]| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
        encoder.write_all(plain).unwrap();
        encoder.finish().unwrap()
    };
    let both = [12, 0, 0, 0, 1, 0, 0, 12, 0, 0, 2, 1, 0, 0];
    assert!(check(&around(Codec::Gzip, 2, &member(&both))).is_ok());
    for split in [7, 14] {
        let members = [member(&both[..split]), member(&both[split..])].concat();
        assert_eq!(check(&around(Codec::Gzip, 2, &members)).err(), Some(RecordError::Compression));
    }
}

#[test]
fn a_batch_that_no_producer_may_send_is_thinned_all_the_same() {
    for codec in Codec::ALL {
        let batch = sample(codec, 67, MAX_INFLATED_BYTES / 64).place(0, LeaderEpoch(0));
        let thinned = retain(&batch, |record| record.offset != 3).unwrap();
        let (mut records, mut offsets) = (Records::of_stored(&thinned).unwrap(), Vec::new());
        while let Some(record) = records.next_record().unwrap() {
            offsets.push(record.offset);
        }
        assert_eq!(offsets, Vec::from_iter((0..3).chain(4..67)));
    }
}
