//! Reads a fuzzer's input as changes to a row of pieces, such as the messages of a run or the frames of a file.

const EDIT_BYTES: usize = 8;

pub struct Edits(Vec<Edit>);

struct Edit {
    piece: usize,
    at: usize,
    how: u8,
    with: [u8; 3],
}

impl Edits {
    pub fn read(input: &[u8], pieces: usize) -> Self {
        let read = |&[p0, p1, a0, a1, how, w0, w1, w2]: &[u8; EDIT_BYTES]| Edit {
            piece: usize::from(u16::from_le_bytes([p0, p1])) % pieces,
            at: u16::from_le_bytes([a0, a1]).into(),
            how,
            with: [w0, w1, w2],
        };
        Self(input.as_chunks().0.iter().map(read).collect())
    }

    /// Whether the bytes are now different.
    pub fn apply(&self, piece: usize, bytes: &mut Vec<u8>) -> bool {
        let mut edits = self.0.iter().filter(|edit| edit.piece == piece).peekable();
        let Some(before) = edits.peek().map(|_| bytes.clone()) else { return false };
        edits.for_each(|edit| edit.apply(bytes));
        *bytes != before
    }
}

impl Edit {
    fn apply(&self, bytes: &mut Vec<u8>) {
        let Some(at) = self.at.checked_rem(bytes.len()) else { return };
        let [value, count, _] = self.with;
        let end = bytes.len().min(at + usize::from(count % 16));
        match self.how % 8 {
            0 => bytes[at] = bytes[at].wrapping_add(value),
            1 => bytes[at] ^= 1 << (value % 8),
            2 => bytes[at..end].fill(value),
            3 => drop(bytes.splice(at..at, self.with)),
            4 => drop(bytes.drain(at..end)),
            // A small varint becomes a large one.
            5 => drop(bytes.splice(at..at, vec![value | 0x80; usize::from(count % 10)])),
            6 => drop(bytes.splice(at..=at, vec![0xff; usize::from(count % 10)].into_iter().chain([value]))),
            _ => bytes.truncate(at),
        }
    }
}

/// No edit at all, and single ones of every kind, spread over the pieces.
pub fn seeds() -> Vec<Vec<u8>> {
    let one = |number: u32| {
        let noise = |salt: u32| shoal_base::crc32c(&(number << 1 | salt).to_le_bytes()).to_le_bytes();
        [noise(0), noise(1)].concat()
    };
    [Vec::new()].into_iter().chain((0..64).map(one)).collect()
}
