//! Bytes on their way to a socket.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;

/// One message in pieces, so that large record batches reach the socket without a copy.
/// The length prefix is not part of it: the transport adds that.
#[derive(Clone, Debug, Default)]
pub struct Frame {
    pieces: SmallVec<[Bytes; 2]>,
    len: usize,
    prefix: Prefix,
}

/// How much of its length goes before a frame.
#[derive(Clone, Copy, Debug, Default)]
enum Prefix {
    #[default]
    Whole,
    FirstByte,
    Rest,
}

impl Frame {
    /// Only the first byte of the next frame's length, which is zero for any under 16 MiB.
    pub fn first_byte() -> Self {
        Self { prefix: Prefix::FirstByte, ..Self::default() }
    }

    /// What is left to send after [`Self::first_byte`]. `None` if the frame is too long to begin with that.
    pub fn after_first_byte(self) -> Option<Self> {
        (self.len < 1 << 24).then_some(Self { prefix: Prefix::Rest, ..self })
    }

    /// Which of the four bytes of its length the transport is to add.
    pub fn prefix_bytes(&self) -> Range<usize> {
        match self.prefix {
            Prefix::Whole => 0..4,
            Prefix::FirstByte => 0..1,
            Prefix::Rest => 1..4,
        }
    }

    pub fn push(&mut self, piece: Bytes) {
        self.len += piece.len();
        self.pieces.push(piece);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether it stands for no answer at all.
    pub fn is_silence(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn pieces(&self) -> &[Bytes] {
        &self.pieces
    }

    pub fn into_pieces(self) -> impl Iterator<Item = Bytes> {
        self.pieces.into_iter()
    }

    pub fn to_bytes(&self) -> Bytes {
        if let [only] = self.pieces() {
            return only.clone();
        }
        let mut whole = BytesMut::with_capacity(self.len);
        self.pieces.iter().for_each(|piece| whole.extend_from_slice(piece));
        whole.freeze()
    }
}

impl From<Bytes> for Frame {
    fn from(whole: Bytes) -> Self {
        let mut frame = Self::default();
        frame.push(whole);
        frame
    }
}
