//! Batches that name their log and their place in it, and carry a checksum, so that every read can be checked.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use shoal_base::crc32c;

use crate::Settings;
use crate::device::{Buffer, MB};

/// Sets of logs, by how long they keep their data.
pub const SHORT: u8 = 1;
pub const LONG: u8 = 2;
pub const BOTH: u8 = SHORT | LONG;

/// The number of the file that a frame was written for, and the frame's length.
pub const FRAME_HEADER: usize = 8;
/// A checksum, the length, the log and the batch's number in it.
const BATCH_HEADER: usize = 16;

/// One log in ten keeps its data for long.
pub fn class_of(log: usize) -> u8 {
    if log % 10 == 9 { LONG } else { SHORT }
}

pub fn word(bytes: &[u8], index: usize) -> usize {
    u32::from_le_bytes(bytes[4 * index..][..4].try_into().unwrap()) as usize
}

pub fn put_word(bytes: &mut [u8], index: usize, value: usize) {
    bytes[4 * index..][..4].copy_from_slice(&u32::try_from(value).unwrap().to_le_bytes());
}

pub struct Batch<'a>(pub &'a [u8]);

impl Batch<'_> {
    pub fn log(&self) -> usize {
        word(self.0, 2)
    }

    pub fn number(&self) -> usize {
        word(self.0, 3)
    }

    pub fn verify(&self) {
        assert_eq!(crc32c(&self.0[4..]) as usize, word(self.0, 0), "a batch is damaged");
    }
}

pub fn batches(mut bytes: &[u8]) -> impl Iterator<Item = Batch<'_>> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| Batch(bytes.split_off(..word(bytes, 1)).unwrap())))
}

pub struct Traffic {
    random: Xoshiro256PlusPlus,
    noise: Vec<u8>,
    /// Each log appears here as often as its share of the traffic says.
    lots: Vec<u32>,
    batch: usize,
    pub ends: Vec<usize>,
}

impl Traffic {
    pub fn new(settings: &Settings) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(std::process::id().into());
        let mut noise = vec![0; MB + settings.batch];
        random.fill_bytes(&mut noise);
        let share = |log| if settings.uneven { 8 * settings.logs / (log + 1) } else { 1 };
        let lots = (0..settings.logs).flat_map(|log| std::iter::repeat_n(log as u32, share(log))).collect();
        Self { random, noise, lots, batch: settings.batch, ends: vec![0; settings.logs] }
    }

    pub fn frame(&mut self, count: usize) -> Buffer {
        let len = FRAME_HEADER + count * self.batch;
        let mut frame = Buffer::with_capacity(len);
        frame.push(&[0; FRAME_HEADER]);
        put_word(&mut frame, 1, len);
        for _ in 0..count {
            let (at, log) = (frame.len(), self.lots[self.random.random_range(..self.lots.len())] as usize);
            frame.push(&[0; BATCH_HEADER]);
            frame.push(&self.noise[self.random.random_range(..MB)..][..self.batch - BATCH_HEADER]);
            let batch = &mut frame[at..];
            put_word(batch, 1, self.batch);
            put_word(batch, 2, log);
            put_word(batch, 3, self.ends[log]);
            put_word(batch, 0, crc32c(&batch[4..]) as usize);
            self.ends[log] += 1;
        }
        frame.pad(len);
        frame
    }
}
