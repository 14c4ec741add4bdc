//! An object's key: `CLUSTER/TOPIC-UUID/PARTITION/END-BASE.DETAILS`. The end has twenty digits, so that keys sort by it.

use shoal_base::{
    ClusterId, LeaderEpoch, Offset, crc32c_of_pieces, decode, decode_next, encode, encode_onto,
};
use shoal_storage::{History, Reign, Vintage};
use uuid::Uuid;

const FORMAT: u8 = 1;

/// All that can be known of an object without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    /// Its batches are all that end after `base`, and by `end`.
    pub base: Offset,
    pub end: Offset,
    /// Its leader's epoch, and how many jobs that run had handed out.
    pub upload: (LeaderEpoch, u64),
    /// Of its last record.
    pub last: Option<Reign>,
    /// Of its batches, and of its index behind them.
    pub bytes: u64,
    pub index_bytes: u32,
    pub index_checksum: u32,
    /// Its arrival is by the [tier's clock](shoal_metadata::Tier::clock_ms).
    pub vintage: Vintage,
    /// Of all that the partition uploaded before it.
    pub bytes_before: u64,
    pub max_timestamp_before: i64,
    /// Like `upload`, of the [erasure](crate::erasure) that has made it. Since version 11, and behind the rest in a key.
    pub rewrite: Option<(LeaderEpoch, u64)>,
}

shoal_base::stored_form! {
    struct Name {
        base: Offset,
        end: Offset,
        upload: (LeaderEpoch, u64),
        last: Option<Reign>,
        bytes: u64,
        index_bytes: u32,
        index_checksum: u32,
        vintage: Vintage,
        bytes_before: u64,
        max_timestamp_before: i64,
    }
    without rewrite
}

impl Name {
    /// How far its records are known to be of this history.
    pub fn agrees_until(&self, history: &History) -> Offset {
        self.last.map_or(self.end, |last| history.agrees_until(last, self.end))
    }

    /// Of all that the partition uploaded up to its end: the size, and the greatest timestamp.
    pub fn totals(&self) -> (u64, i64) {
        (self.bytes_before.saturating_add(self.bytes), self.max_timestamp_before.max(self.vintage.timestamp))
    }

    /// Of two objects with one offset, the greater counts. An erasure may keep the base, and its object is unchecked at first.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.upload, -self.base, self.rewrite.is_none(), self.rewrite)
    }

    /// Whether both come from one upload.
    pub fn is_form_of(&self, other: &Self) -> bool {
        (self.upload, self.end, self.last) == (other.upload, other.end, other.last)
    }

    pub fn shares_past_with(&self, other: &Self) -> bool {
        self == other || self.last.is_some() && self.last == other.last
    }

    pub fn counts_on_from(&self, before: &Self) -> bool {
        (self.bytes_before, self.max_timestamp_before) == before.totals()
    }

    pub fn key(&self, folder: &str) -> String {
        let mut details = encode(&(FORMAT, self));
        self.rewrite.iter().for_each(|it| encode_onto(&mut details, it));
        let checksum = crc32c_of_pieces([folder.as_bytes(), &details].into_iter());
        format!("{folder}/{:020}-{}.{}{checksum:08x}", self.end, self.base, hex::encode(details))
    }

    /// `None` for whatever else somebody has put in the folder, and for an object of another one.
    pub fn parse(folder: &str, key: &str) -> Option<Self> {
        let details = hex::decode(key.rsplit_once('.')?.1).ok()?;
        let mut details = details.split_last_chunk::<4>()?.0;
        let (_, name): (u8, Self) = decode_next(&mut details).ok()?;
        let name = Self { rewrite: decode(details).ok(), ..name };
        (name.key(folder) == key && (0..name.end).contains(&name.base)).then_some(name)
    }
}

pub fn topic_folder(cluster: ClusterId, topic: Uuid) -> String {
    format!("{}/{topic}", cluster.0)
}

/// It sorts behind every object that ends by this offset, and before all others.
pub fn key_after(folder: &str, offset: Offset) -> String {
    format!("{folder}/{offset:020}.")
}
