//! A turn's receives, or its sends, as one call through io_uring. It only ever does part of what
//! the ordinary calls after it would, so whatever it cannot do or fails at is left to them.

use io_uring::types::Fd;
use io_uring::{IoUring, opcode, squeue};

use super::Framed;

const ENTRIES: usize = 256;
const SLOT_BYTES: usize = 4096;

pub struct Ring {
    ring: IoUring,
    slots: Box<[[u8; SLOT_BYTES]]>,
}

impl Ring {
    /// None where io_uring is blocked, or older than Linux 6.1.
    pub fn new() -> Option<Self> {
        let ring =
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(ENTRIES as u32).ok()?;
        Some(Self { ring, slots: vec![[0; SLOT_BYTES]; ENTRIES].into() })
    }

    pub fn receive(&mut self, streams: &mut [&mut Framed]) {
        for streams in streams.chunks_mut(ENTRIES) {
            let entries = streams.iter().zip(&mut self.slots).map(|(framed, slot)| {
                let socket = Fd(framed.stream.plain().filter(|_| framed.stream.is_readable())?);
                Some(
                    opcode::Recv::new(socket, slot.as_mut_ptr(), SLOT_BYTES as u32)
                        .flags(libc::MSG_DONTWAIT)
                        .build(),
                )
            });
            for (at, count) in run(&mut self.ring, entries) {
                streams[at].received(&self.slots[at][..count], count < SLOT_BYTES);
            }
        }
    }

    pub fn send(&mut self, streams: &mut [&mut Framed]) {
        for streams in streams.chunks_mut(ENTRIES) {
            let entries = streams.iter_mut().map(|framed| {
                let (socket, piece) = (Fd(framed.stream.plain()?), framed.only_piece()?);
                let flags = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;
                Some(opcode::Send::new(socket, piece.as_ptr(), piece.len() as u32).flags(flags).build())
            });
            for (at, count) in run(&mut self.ring, entries) {
                streams[at].sent(count);
            }
        }
    }
}

/// The place and count of each entry that moved bytes.
fn run(ring: &mut IoUring, entries: impl Iterator<Item = Option<squeue::Entry>>) -> Vec<(usize, usize)> {
    for entry in entries.zip(0..).filter_map(|(entry, at)| Some(entry?.user_data(at))) {
        // SAFETY: both callers hold the sockets and buffers until we return, and every entry is complete by then.
        unsafe { ring.submission().push(&entry) }.expect("a chunk fits");
    }
    let submitted = ring.submission().len();
    while ring.completion().len() < submitted {
        _ = ring.submit_and_wait(submitted);
    }
    ring.completion()
        .filter(|done| done.result() > 0)
        .map(|done| (done.user_data() as usize, done.result() as usize))
        .collect()
}
