//! Signs the frames that go one way over one connection. The key is that direction's alone and the
//! tag covers the frame's place in line, so none can be altered, repeated, dropped or moved unseen.

use bytes::Bytes;
use shoal_base::Frame;

use super::Secret;
use super::secret::TAG_BYTES;

/// A frame of one piece that is this long gets its tag as a second piece.
const UNCOPIED_BYTES: usize = 8 << 10;

pub struct Seal {
    key: Secret,
    frames: u64,
}

impl Seal {
    pub fn new(key: Secret) -> Self {
        Self { key, frames: 0 }
    }

    /// Joins the pieces first, since BLAKE3 is several times faster over one long run of bytes.
    pub fn close(&mut self, mut frame: Frame) -> Frame {
        let place = self.next_place();
        if let [whole] = frame.pieces()
            && whole.len() >= UNCOPIED_BYTES
        {
            frame.push(Bytes::copy_from_slice(&self.key.tag(&[whole, &place])));
            return frame;
        }
        let mut sealed = Vec::with_capacity(frame.len() + TAG_BYTES);
        frame.pieces().iter().for_each(|piece| sealed.extend_from_slice(piece));
        let tag = self.key.tag(&[&sealed, &place]);
        sealed.extend_from_slice(&tag);
        Bytes::from(sealed).into()
    }

    pub fn open(&mut self, mut sealed: Bytes) -> Option<Bytes> {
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
