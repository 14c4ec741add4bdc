//! An object's key: `CLUSTER/TOPIC-UUID/PARTITION/END-BASE.TIMELINE.DETAILS`. The end has twenty digits, so that keys sort by it.
//! A key from before cluster version 12 has no timeline, and its details are in hex.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use shoal_base::{
    ClusterId, LeaderEpoch, Offset, crc32c_of_pieces, decode, decode_next, encode, encode_onto,
};
use shoal_metadata::TimelineId;
use shoal_storage::{EpochEntry, History, Vintage};
use uuid::Uuid;

const LEGACY_FORMAT: u8 = 1;
const FORMAT: u8 = 2;

/// All that can be known of an object without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    /// Its batches are all that end after `base`, and by `end`.
    pub base: Offset,
    pub end: Offset,
    /// Its leader's epoch, and how many jobs that run had handed out.
    pub upload: (LeaderEpoch, u64),
    /// Of its last record.
    pub last: Option<EpochEntry>,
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
    /// Of the cluster that has put it, at that time.
    pub timeline: TimelineId,
}

shoal_base::stored_form! {
    struct Name {
        base: Offset,
        end: Offset,
        upload: (LeaderEpoch, u64),
        last: Option<EpochEntry>,
        bytes: u64,
        index_bytes: u32,
        index_checksum: u32,
        vintage: Vintage,
        bytes_before: u64,
        max_timestamp_before: i64,
    }
    without rewrite, timeline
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
        let head = format!("{folder}/{:020}-{}", self.end, self.base);
        let is_legacy = self.timeline == TimelineId::LEGACY;
        let mut details = encode(&(if is_legacy { LEGACY_FORMAT } else { FORMAT }, self));
        self.rewrite.iter().for_each(|it| encode_onto(&mut details, it));
        let head = if is_legacy { head } else { format!("{head}.{}", self.timeline) };
        let checked = if is_legacy { folder } else { &head };
        let checksum = crc32c_of_pieces([checked.as_bytes(), &details].into_iter());
        details.extend(checksum.to_be_bytes());
        // A file's name has at most 255 bytes, and hex would leave no room for the timeline.
        format!(
            "{head}.{}",
            if is_legacy { hex::encode(details) } else { BASE64_URL_SAFE_NO_PAD.encode(details) }
        )
    }

    /// `None` for whatever else somebody has put in the store, and for an object that was moved to another folder.
    pub fn of_key(key: &str) -> Option<Self> {
        let (folder, file) = key.rsplit_once('/')?;
        let (head, details) = file.rsplit_once('.')?;
        let (timeline, details) = match head.split_once('.') {
            Some((_, timeline)) => (timeline.parse().ok()?, BASE64_URL_SAFE_NO_PAD.decode(details).ok()?),
            None => (TimelineId::LEGACY, hex::decode(details).ok()?),
        };
        let mut details = details.split_last_chunk::<4>()?.0;
        let (_, name): (u8, Self) = decode_next(&mut details).ok()?;
        let name = Self { timeline, rewrite: decode(details).ok(), ..name };
        (name.key(folder) == key && (0..name.end).contains(&name.base)).then_some(name)
    }
}

pub fn partition_folder(cluster: ClusterId, topic: Uuid, index: u32) -> String {
    format!("{}/{index}", topic_folder(cluster, topic))
}

pub fn topic_folder(cluster: ClusterId, topic: Uuid) -> String {
    format!("{}/{topic}", cluster.0)
}

/// It sorts behind every object that ends by this offset, and before all others.
pub fn key_after(folder: &str, offset: Offset) -> String {
    format!("{folder}/{offset:020}.")
}

#[cfg(test)]
mod tests {
    use shoal_base::{ClusterTime, Incarnation};

    use super::*;

    #[test]
    fn a_key_of_either_format_gives_its_name_back_and_a_new_one_fits_the_name_of_a_file() {
        let (epoch, unix_ms) = (LeaderEpoch(i32::MAX), 4_000_000_000_000);
        let arrived = ClusterTime { unix_ms, uptime_ms: unix_ms, agreed: true };
        for timeline in [TimelineId::LEGACY, TimelineId(u64::MAX)] {
            let name = Name {
                base: 1 << 48,
                end: 1 << 49,
                upload: (epoch, 1 << 34),
                last: Some(EpochEntry { epoch, writer: Some(Incarnation(u64::MAX)) }),
                bytes: 1 << 27,
                index_bytes: 1 << 20,
                index_checksum: u32::MAX,
                vintage: Vintage { timestamp: i64::MAX, has_undated: true, arrived },
                bytes_before: 1 << 55,
                max_timestamp_before: i64::MAX,
                rewrite: Some((epoch, 1 << 34)),
                timeline,
            };
            let key = name.key("cluster/topic/0");
            assert_eq!(Name::of_key(&key), Some(name));
            let file_bytes = key.rsplit_once('/').unwrap().1.len() + "#999".len();
            assert!(file_bytes <= 255 || timeline == TimelineId::LEGACY, "{key}");
            assert_eq!(Name::of_key(&key.replace("/0/", "/1/")), None);
            assert_eq!(Name::of_key(&key.replacen("-2", "-3", 1)), None);
        }
    }
}
