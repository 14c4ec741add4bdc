//! What a partition costs the brokers that have it, in five measures.
//!
//! The measures are never added up at a fixed rate of exchange, because the right one depends on the machines.
//! Brokers that are even in each are even at any rate.

use std::array;
use std::ops::{Add, Index, IndexMut, Neg, Sub};

use shoal_base::{Threshold, threshold};
use shoal_metadata::{Usage, words};

/// An imbalance below this is not worth a move. It is about a tenth of what a broker on one core can lead.
const NOTICEABLE_REQUESTS: Threshold<u32> =
    threshold!("controller: requests a second that press a broker", 2000, 1);
const NOTICEABLE_BYTES_PER_REQUEST: f32 = 2048.0;
const NOTICEABLE_STORED_BYTES: f32 = 1e9;
/// One fetch reads many partitions, and needs no sync, so a read counts as this much of a write.
const READ: f32 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// Clients' writes and reads a second, which only the leader serves.
    Requests,
    /// The bytes of those.
    ClientBytes,
    /// Batches a second, which every replica stores.
    Writes,
    /// The bytes of those.
    WrittenBytes,
    StoredBytes,
}

impl Measure {
    pub const ALL: [Self; 5] =
        [Self::Requests, Self::ClientBytes, Self::Writes, Self::WrittenBytes, Self::StoredBytes];
    pub const OF_LEADERS: &[Self] = Self::ALL.split_at(2).0;
    pub const OF_REPLICAS: &[Self] = Self::ALL.split_at(2).1;

    pub fn is_of_leaders(self) -> bool {
        Self::OF_LEADERS.contains(&self)
    }

    /// The least excess that can press a broker.
    pub fn noticeable(self) -> f32 {
        let requests = NOTICEABLE_REQUESTS.get() as f32;
        match self {
            Self::Requests => requests,
            Self::Writes => 2.0 * requests,
            Self::ClientBytes | Self::WrittenBytes => requests * NOTICEABLE_BYTES_PER_REQUEST,
            Self::StoredBytes => NOTICEABLE_STORED_BYTES,
        }
    }

    /// The end of a sentence about a broker that has this `load` and should have this `share`.
    pub fn describe(self, load: f32, share: f32) -> String {
        let (verb, unit, size) = match self {
            Self::Requests => ("serves", "requests a second", 1.0),
            Self::ClientBytes => ("serves", "kB a second", 1e3),
            Self::Writes => ("stores", "batches a second", 1.0),
            Self::WrittenBytes => ("stores", "kB a second", 1e3),
            Self::StoredBytes => ("holds", "MB on a disk that is filling up", 1e6),
        };
        let [load, share] = [load, share].map(|amount| words::number((amount / size).round() as usize));
        format!("{verb} {load} {unit}, and its share is {share}")
    }
}

/// An amount in each measure.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weight([f32; 5]);

impl Weight {
    pub fn from_fn(mut amount: impl FnMut(Measure) -> f32) -> Self {
        Self(array::from_fn(|index| amount(Measure::ALL[index])))
    }

    pub fn of(usage: Usage) -> Self {
        Self::from_fn(|measure| match measure {
            Measure::Requests => usage.writes as f32 + READ * usage.reads as f32,
            Measure::ClientBytes => usage.written_bytes as f32 + usage.read_bytes as f32,
            Measure::Writes => usage.writes as f32,
            Measure::WrittenBytes => usage.written_bytes as f32,
            Measure::StoredBytes => usage.stored_bytes as f32,
        })
    }

    /// The part that goes with the leadership.
    pub fn of_leader(self) -> Self {
        Self::from_fn(|measure| if measure.is_of_leaders() { self[measure] } else { 0.0 })
    }

    /// The part that goes with each replica.
    pub fn of_replica(self) -> Self {
        self - self.of_leader()
    }
}

impl Index<Measure> for Weight {
    type Output = f32;

    fn index(&self, measure: Measure) -> &f32 {
        &self.0[measure as usize]
    }
}

impl IndexMut<Measure> for Weight {
    fn index_mut(&mut self, measure: Measure) -> &mut f32 {
        &mut self.0[measure as usize]
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::from_fn(|measure| self[measure] + other[measure])
    }
}

impl Neg for Weight {
    type Output = Self;

    fn neg(self) -> Self {
        Self::from_fn(|measure| -self[measure])
    }
}

impl Sub for Weight {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + -other
    }
}
