//! Finds the records that a later one with the same key replaces, in little memory however many keys there are.
//!
//! A key's digest chooses its bucket. A bucket that is full is *spilled* to a scratch file, and begins again. In the end
//! the buckets are read back one at a time. Keys that fit in memory need no file.

use std::collections::VecDeque;
use std::io;
use std::mem;

use bytes::{Buf, BufMut};
use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;
use shoal_base::{crc32c, mark};
use shoal_disk::Disk;

use crate::limits::Limits;
use crate::segment::WriteBack;
use crate::trouble::Trouble;

/// What a key costs in a bucket.
pub(super) const KEY_BYTES: u64 = 40;
const SPILLED_BYTES: usize = size_of::<(Digest, Place)>();
/// Look-ups in a row wait for memory together.
const LOOKED_UP_TOGETHER: usize = 256;

/// Half of a salted BLAKE3. Nobody can choose keys that collide, or that crowd one bucket.
pub(super) type Digest = [u64; 2];

/// A record, by its input and its number in that. Unlike offsets, these have no gaps.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(u64);

impl Place {
    const RECORD_BITS: u32 = 40;

    pub fn first_of(input: usize) -> Self {
        assert!(input < 1 << (64 - Self::RECORD_BITS), "a log has fewer segments");
        Self((input as u64) << Self::RECORD_BITS)
    }

    pub fn input(self) -> usize {
        (self.0 >> Self::RECORD_BITS) as usize
    }

    fn number(self) -> usize {
        (self.0 % (1 << Self::RECORD_BITS)) as usize
    }

    /// Returns this place, and moves on to the next.
    pub fn take(&mut self) -> Self {
        mem::replace(self, Self(self.0 + 1))
    }
}

/// A bit for each record.
#[derive(Default)]
pub(super) struct Places(Vec<FixedBitSet>);

impl Places {
    pub fn insert(&mut self, place: Place) {
        if self.0.len() <= place.input() {
            self.0.resize_with(place.input() + 1, FixedBitSet::new);
        }
        self.0[place.input()].grow_and_insert(place.number());
    }

    pub fn contains(&self, place: Place) -> bool {
        self.0.get(place.input()).is_some_and(|bits| bits.contains(place.number()))
    }

    pub fn has_any_of(&self, input: usize) -> bool {
        self.0.get(input).is_some_and(|bits| !bits.is_empty())
    }
}

pub(super) struct Keys {
    salt: [u8; blake3::KEY_LEN],
    hashed: Vec<(Digest, Place, bool)>,
    /// There are as many as each holds keys.
    buckets: Vec<Bucket>,
    /// Empty between its uses, and so small that it stays in the processor's cache.
    distinct: Latest,
    scratch: Scratch,
    /// The records that are to go. It is whole once [`Self::resolve`] has said so.
    pub dropped: Places,
}

#[derive(Default)]
struct Latest(FxHashMap<Digest, Place>);

#[derive(Default)]
struct Bucket {
    /// A key may be here many times. Adding to a list waits for no memory, as a look-up in one of so many maps would.
    noted: Vec<(Digest, Place)>,
    /// It takes the place of `noted` once records are checked.
    latest: Latest,
    /// Records that cannot be checked until the bucket is read back.
    unchecked: Vec<(Digest, Place)>,
    /// Those of `noted` come before those of `unchecked`.
    spills: VecDeque<Spill>,
}

struct Spill {
    position: u64,
    len: u32,
    /// A flipped bit must not cost a record.
    checksum: u32,
    is_noted: bool,
}

struct Scratch {
    name: String,
    written: u64,
    unwritten: Vec<u8>,
    slice: u64,
}

impl Keys {
    pub fn new(name: String, salt: &[u8], limits: &Limits) -> Self {
        Self {
            salt: blake3::hash(salt).into(),
            hashed: Vec::new(),
            buckets: (0..(limits.keys / KEY_BYTES).isqrt()).map(|_| Bucket::default()).collect(),
            distinct: Latest::default(),
            scratch: Scratch { name, written: 0, unwritten: Vec::new(), slice: limits.slice },
            dropped: Places::default(),
        }
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.scratch.written + self.scratch.unwritten.len() as u64
    }

    /// A record that is noted replaces all earlier ones with its key. Any other is only checked, and must come after those.
    pub fn add(&mut self, disk: &dyn Disk, key: &[u8], place: Place, is_noted: bool) -> Result<(), Trouble> {
        let hash = blake3::keyed_hash(&self.salt, key);
        let mut bytes = hash.as_slice();
        self.hashed.push(([bytes.get_u64_le(), bytes.get_u64_le()], place, is_noted));
        if self.hashed.len() < LOOKED_UP_TOGETHER { Ok(()) } else { self.look_up(disk) }
    }

    fn look_up(&mut self, disk: &dyn Disk) -> Result<(), Trouble> {
        let most = self.buckets.len();
        for (digest, place, is_noted) in self.hashed.drain(..) {
            let bucket = &mut self.buckets[(digest[0] as u32 % most as u32) as usize];
            // A list of this length takes less memory than a map of `most` keys.
            if bucket.noted.len() >= if is_noted { most + most / 2 } else { 1 } {
                self.distinct.note_all(bucket.noted.drain(..), &mut self.dropped);
                if self.distinct.0.len() > most {
                    mark!("storage: compaction spills keys");
                    bucket.spills.push_back(self.scratch.spill(disk, self.distinct.0.drain(), true)?);
                }
                match is_noted {
                    true => bucket.noted.extend(self.distinct.0.drain()),
                    false => {
                        (bucket.noted, bucket.latest.0) = (Vec::new(), self.distinct.0.drain().collect())
                    }
                }
            }
            if is_noted {
                bucket.noted.push((digest, place));
            } else if bucket.spills.is_empty() {
                bucket.latest.check(digest, place, &mut self.dropped);
            } else {
                bucket.unchecked.push((digest, place));
                if bucket.unchecked.len() > most / 2 {
                    bucket.spills.push_back(self.scratch.spill(disk, bucket.unchecked.drain(..), false)?);
                }
            }
        }
        Ok(())
    }

    /// Reads the scratch file back until `read` is a slice. Returns `true` once all is, and the file is gone.
    pub fn resolve(&mut self, disk: &dyn Disk, read: &mut u64) -> Result<bool, Trouble> {
        self.look_up(disk)?;
        self.scratch.write(disk)?;
        let mut bytes = Vec::new();
        while let Some(bucket) = self.buckets.last_mut() {
            let spilled =
                bucket.spills.iter().filter(|it| it.is_noted).map(|it| it.len as usize / SPILLED_BYTES);
            bucket.latest.0.reserve(bucket.noted.len() + spilled.sum::<usize>());
            bucket.latest.note_all(bucket.noted.drain(..), &mut self.dropped);
            while let Some(spill) = bucket.spills.pop_front() {
                self.scratch.read(disk, &spill, &mut bytes).map_err(Trouble::Passing)?;
                let mut rest = &bytes[..];
                while rest.has_remaining() {
                    let (digest, place) = ([rest.get_u64_le(), rest.get_u64_le()], Place(rest.get_u64_le()));
                    match spill.is_noted {
                        true => bucket.latest.note(digest, place, &mut self.dropped),
                        false => bucket.latest.check(digest, place, &mut self.dropped),
                    }
                }
                *read += bytes.len() as u64;
                if *read >= self.scratch.slice {
                    return Ok(false);
                }
            }
            bucket
                .unchecked
                .iter()
                .for_each(|&(digest, place)| bucket.latest.check(digest, place, &mut self.dropped));
            self.buckets.pop();
        }
        if self.scratch.written > 0 {
            disk.remove(&self.scratch.name).map_err(Trouble::Passing)?;
            self.scratch.written = 0;
        }
        Ok(true)
    }
}

impl Latest {
    fn note_all(&mut self, records: impl Iterator<Item = (Digest, Place)>, dropped: &mut Places) {
        records.for_each(|(digest, place)| self.note(digest, place, dropped));
    }

    fn note(&mut self, digest: Digest, place: Place, dropped: &mut Places) {
        let latest = self.0.entry(digest).or_insert(place);
        if *latest != place {
            dropped.insert(place.min(*latest));
            *latest = place.max(*latest);
        }
    }

    fn check(&self, digest: Digest, place: Place, dropped: &mut Places) {
        if self.0.get(&digest).is_some_and(|&latest| latest > place) {
            dropped.insert(place);
        }
    }
}

impl Scratch {
    fn spill(
        &mut self,
        disk: &dyn Disk,
        records: impl Iterator<Item = (Digest, Place)>,
        is_noted: bool,
    ) -> Result<Spill, Trouble> {
        if self.unwritten.len() as u64 >= self.slice {
            self.write(disk)?;
        }
        let from = self.unwritten.len();
        for ([one, other], place) in records {
            [one, other, place.0].into_iter().for_each(|word| self.unwritten.put_u64_le(word));
        }
        let bytes = &self.unwritten[from..];
        Ok(Spill {
            position: self.written + from as u64,
            len: bytes.len() as u32,
            checksum: crc32c(bytes),
            is_noted,
        })
    }

    fn write(&mut self, disk: &dyn Disk) -> Result<(), Trouble> {
        if !self.unwritten.is_empty() {
            let file = disk.open(&self.name).map_err(Trouble::Passing)?;
            WriteBack::InTurns.write(&*file, self.written, &self.unwritten)?;
            self.written += self.unwritten.len() as u64;
            self.unwritten.clear();
        }
        Ok(())
    }

    fn read(&self, disk: &dyn Disk, spill: &Spill, bytes: &mut Vec<u8>) -> io::Result<()> {
        bytes.resize(spill.len as usize, 0);
        disk.open_existing(&self.name)?.read_at(spill.position, bytes)?;
        match crc32c(bytes) == spill.checksum {
            true => Ok(()),
            false => Err(io::Error::other(format!("{} does not hold what was written to it", self.name))),
        }
    }
}
