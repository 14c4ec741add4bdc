//! Bytes on their way to a socket.

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;

/// One message in pieces, so that large record batches reach the socket without a copy.
/// The length prefix is not part of it: the transport adds that.
#[derive(Clone, Debug, Default)]
pub struct Frame {
    pieces: SmallVec<[Bytes; 2]>,
    len: usize,
}

impl Frame {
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
