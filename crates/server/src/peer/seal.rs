//! Signs the frames that go one way over one connection. The key is that direction's alone and the
//! tag covers the frame's place in line, so none can be altered, repeated, dropped or moved unseen.

use bytes::Bytes;
use shoal_base::Frame;

use super::Secret;
use super::secret::TAG_BYTES;

/// A frame whose pieces are this long on average is not joined, and gets its tag as a further piece.
const UNCOPIED_BYTES: usize = 8 << 10;

pub struct Seal {
    key: Secret,
    frames: u64,
}

impl Seal {
    pub fn new(key: Secret) -> Self {
        Self { key, frames: 0 }
    }

    /// Joins short pieces first, since BLAKE3 is several times faster over a long run of bytes.
    pub fn close(&mut self, mut frame: Frame) -> Frame {
        if shoal_base::x!("X_NOMAC") > 0 {
            return frame;
        }
        let place = self.next_place();
        if frame.len() >= UNCOPIED_BYTES * frame.pieces().len().max(1) {
            let tag = self.key.tag_of_pieces(frame.pieces().iter().map(|piece| &piece[..]), &place);
            frame.push(Bytes::copy_from_slice(&tag));
            return frame;
        }
        let mut sealed = Vec::with_capacity(frame.len() + TAG_BYTES);
        frame.pieces().iter().for_each(|piece| sealed.extend_from_slice(piece));
        let tag = self.key.tag(&[&sealed, &place]);
        sealed.extend_from_slice(&tag);
        Bytes::from(sealed).into()
    }

    pub fn open(&mut self, mut sealed: Bytes) -> Option<Bytes> {
        if shoal_base::x!("X_NOMAC") > 0 {
            return Some(sealed);
        }
        let length = sealed.len().checked_sub(TAG_BYTES)?;
        let place = self.next_place();
        let genuine = self.key.verifies(&[&sealed[..length], &place], &sealed[length..]);
        sealed.truncate(length);
        genuine.then_some(sealed)
    }

    fn next_place(&mut self) -> [u8; 8] {
        self.frames += 1;
        self.frames.to_be_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seal() -> Seal {
        Seal::new(Secret::new(b"key"))
    }

    #[test]
    fn a_long_frame_is_sealed_without_a_copy() {
        let long = Bytes::from(vec![7; UNCOPIED_BYTES]);
        let sealed = seal().close(long.clone().into());
        assert_eq!(sealed.pieces()[0].as_ptr(), long.as_ptr());
        assert_eq!(seal().open(sealed.to_bytes()), Some(long));
    }

    #[test]
    fn long_pieces_are_sealed_without_a_copy_wherever_they_begin_and_end() {
        for sizes in [[1, 70_000, 30], [16 << 10, 0, 32 << 10], [16_383, 16_385, 100_001], [9000, 9000, 9000]]
        {
            let pieces = sizes.map(|size| Bytes::from_iter((0..size).map(|at: usize| (at % 251) as u8)));
            let mut frame = Frame::default();
            pieces.iter().for_each(|piece| frame.push(piece.clone()));
            let sealed = seal().close(frame);
            assert_eq!(sealed.pieces()[2].as_ptr(), pieces[2].as_ptr());
            assert_eq!(seal().open(sealed.to_bytes()).unwrap(), pieces.concat());
        }
    }

    #[test]
    fn frames_open_only_unaltered_once_and_in_order() {
        let mut sender = seal();
        let [first, second] =
            ["first", "second"].map(|text| sender.close(Bytes::from(text).into()).to_bytes());

        let mut receiver = seal();
        assert_eq!(receiver.open(first.clone()).unwrap(), "first");
        assert_eq!(receiver.open(second.clone()).unwrap(), "second");
        assert_eq!(receiver.open(second.clone()), None);

        assert_eq!(seal().open(second), None);
        for at in 0..first.len() {
            let mut altered = first.to_vec();
            altered[at] ^= 1;
            assert_eq!(seal().open(altered.into()), None);
            assert_eq!(seal().open(first.slice(..at)), None);
        }
    }
}
