//! Makes checksums right again after an edit, so that the fuzzer reaches the code behind them.

use shoal_base::{BatchHeader, crc32c};
use shoal_disk::BLOCK;

/// How one kind of file wraps what it holds.
pub struct Wrapping {
    pub unwrap: fn(&[u8]) -> Vec<Piece>,
    pub wrap: fn(&Piece, &mut Vec<u8>),
}

#[derive(Clone)]
pub struct Piece {
    pub payload: Vec<u8>,
    /// What the header holds besides the length and checksums.
    label: u64,
}

impl Wrapping {
    pub const NONE: Self = Self {
        unwrap: |file| vec![Piece { payload: file.to_vec(), label: 0 }],
        wrap: |piece, file| file.extend(&piece.payload),
    };

    pub fn of(file: &str) -> Self {
        match file {
            "identity" | "log" => Self { unwrap: metadata_frames, wrap: metadata_frame },
            _ if file.starts_with("journal") => Self { unwrap: wal_frames, wrap: wal_frame },
            _ if file.starts_with("checkpoint") => Self { unwrap: checkpoint_body, wrap: checkpoint },
            _ => Self::NONE,
        }
    }
}

/// Seals whatever looks like a record batch.
pub fn seal_batches(bytes: &mut [u8]) {
    let mut at = 0;
    while at < bytes.len() {
        let size = BatchHeader::read(&bytes[at..]).map(BatchHeader::size).ok();
        let Some(batch) = size.and_then(|size| bytes.get_mut(at..at + size)) else {
            at += 1;
            continue;
        };
        let checksum = crc32c(&batch[21..]);
        batch[17..21].copy_from_slice(&checksum.to_be_bytes());
        at += batch.len();
    }
}

fn word(bytes: &[u8], at: usize) -> usize {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("the broker wrote a whole header")) as usize
}

fn metadata_frames(mut file: &[u8]) -> Vec<Piece> {
    let mut pieces = Vec::new();
    while !file.is_empty() {
        let (frame, rest) = file.split_at(16 + word(file, 4));
        pieces.push(Piece { payload: frame[16..].to_vec(), label: word(frame, 0) as u64 });
        file = rest;
    }
    pieces
}

fn metadata_frame(Piece { payload, label }: &Piece, file: &mut Vec<u8>) {
    let fields = [*label as u32, payload.len() as u32, crc32c(payload)].map(u32::to_le_bytes).concat();
    file.extend([&fields[..], &crc32c(&fields).to_le_bytes(), payload].concat());
}

fn wal_frames(file: &[u8]) -> Vec<Piece> {
    let blocks: Vec<_> = file.chunks(BLOCK).filter(|block| word(block, 0) > 0).collect();
    let join = |blocks: &[&[u8]]| Piece {
        payload: blocks.iter().flat_map(|block| &block[16..]).take(word(blocks[0], 8)).copied().collect(),
        label: word(blocks[0], 0) as u64,
    };
    blocks.chunk_by(|one, next| one[..16] == next[..16]).map(join).collect()
}

fn wal_frame(Piece { payload, label }: &Piece, file: &mut Vec<u8>) {
    for part in payload.chunks(BLOCK - 16) {
        file.extend(label.to_le_bytes());
        file.extend([payload.len() as u32, crc32c(payload)].map(u32::to_le_bytes).as_flattened());
        file.extend(part);
        file.resize(file.len().next_multiple_of(BLOCK), 0);
    }
}

fn checkpoint_body(file: &[u8]) -> Vec<Piece> {
    let body = (!file.is_empty()).then(|| Piece { payload: file[8..][..word(file, 4)].to_vec(), label: 0 });
    body.into_iter().collect()
}

fn checkpoint(Piece { payload, .. }: &Piece, file: &mut Vec<u8>) {
    let checked = [&(payload.len() as u32).to_le_bytes()[..], payload].concat();
    file.extend(crc32c(&checked).to_le_bytes());
    file.extend(checked);
}
