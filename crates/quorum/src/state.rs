//! What an entry says, and the state that a prefix of the entries builds.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shoal_base::{BrokerId, ClusterId, Threshold, Version, threshold};
use shoal_metadata::{Delta, Image, Record};

use crate::log::Position;
use crate::snapshot::{self, Snapshot};

/// No LZ4 block expands by more than this, so a larger claim is refused before anything is allocated.
const GREATEST_EXPANSION: usize = 255;
const LARGEST_UNPACKED: usize = 1 << 30;
/// The first byte of a [`Change::Records`].
const RECORDS: u8 = 0;
const TERMS_KEPT: usize = 1000;
const ENTRIES_IN_32_BITS: Threshold<u64> =
    threshold!("quorum: entries whose index fits 32 bits", (1 << 32) - 1, 8);
const TERMS_IN_31_BITS: Threshold<u64> = threshold!("quorum: terms that fit Kafka's field", (1 << 31) - 1, 1);

/// A voter, and where to find it until it registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterAddress {
    pub id: BrokerId,
    pub address: SocketAddr,
}

/// The voters on which the quorum rests while the others are down, so that it survives a restart.
///
/// An entry changes this only to a neighbour in the list, with the same ids. Two candidates go by states that
/// are one entry apart at most, so whenever one finds the anchors sufficient, the other requires them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Anchors {
    None,
    /// A quorum must include two of them, or one if they are fewer than a majority.
    Required(Vec<BrokerId>),
    /// In return, a majority that has them all is a quorum though some of it has restarted. Only one of them
    /// may have, and none if they are fewer than a majority.
    Sufficient(Vec<BrokerId>),
}

impl Anchors {
    pub fn ids(&self) -> &[BrokerId] {
        match self {
            Self::None => &[],
            Self::Required(ids) | Self::Sufficient(ids) => ids,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    Records(Vec<Record>),
    /// Differs from the voters before it by one at most. The voters change only while there are no anchors.
    Voters(Vec<VoterAddress>),
    Anchors(Anchors),
    /// Only a snapshot has this, from cluster version 11.
    TermEnds(Vec<Position>),
}

/// Packed, this is a snapshot.
#[derive(Clone, Debug)]
pub struct State {
    pub image: Image,
    /// Of the entry at `image.index`.
    pub term: u64,
    pub voters: Vec<VoterAddress>,
    /// A third voter that has just joined two. It counts as a suspect until the same voters are named again,
    /// for the reason that `consensus/membership_change.rs` gives.
    pub on_probation: Option<BrokerId>,
    pub anchors: Anchors,
    /// The last entry of each earlier term, oldest first. They go back no further than the last take-over.
    pub term_ends: Vec<Position>,
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut supplement = vec![Change::Records(self.image.supplement())];
        if self.image.version >= Version::V11 && !self.term_ends.is_empty() {
            supplement.push(Change::TermEnds(self.term_ends.clone()));
        }
        let Self { image, term, voters, on_probation, anchors, term_ends: _ } = self.clone();
        Snapshot {
            state: snapshot::State { image, term, voters, on_probation, anchors },
            date_ms: None,
            supplement,
        }
        .serialize(to)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Snapshot { state, supplement, .. } = Snapshot::deserialize(from)?;
        let snapshot::State { image, term, voters, on_probation, anchors } = state;
        let mut state = Self { image, term, voters, on_probation, anchors, term_ends: Vec::new() };
        for change in supplement {
            state.change(change).map_err(|Unreadable| D::Error::custom("an impossible change"))?;
        }
        Ok(state)
    }
}

#[derive(Debug)]
pub struct Unreadable;

impl State {
    /// A broker that knows which cluster it belongs to, and nothing more.
    pub fn blank(cluster: ClusterId) -> Self {
        Self {
            image: Image::new(cluster),
            term: 0,
            voters: Vec::new(),
            on_probation: None,
            anchors: Anchors::None,
            term_ends: Vec::new(),
        }
    }

    /// A cluster's first state. No entry leads to it, so every other broker starts from a snapshot.
    pub fn founded(cluster: ClusterId, voters: Vec<VoterAddress>) -> Self {
        let mut image = Image::new(cluster);
        image.index = (1 << 32) - ENTRIES_IN_32_BITS.get();
        Self {
            image,
            term: (1 << 31) - TERMS_IN_31_BITS.get(),
            voters,
            on_probation: None,
            anchors: Anchors::None,
            term_ends: Vec::new(),
        }
    }

    pub fn index(&self) -> u64 {
        self.image.index
    }

    pub fn position(&self) -> Position {
        Position { term: self.term, index: self.index() }
    }

    /// Whether this entry is known not to be among those that have built the state.
    pub fn lacks(&self, entry: Position) -> bool {
        let mut ends = self.term_ends.iter().copied().chain([self.position()]).enumerate();
        match ends.find(|(_, end)| entry.index <= end.index) {
            // Nothing says where the oldest term began.
            Some((0, end)) => entry.term > end.term,
            Some((_, end)) => entry.term != end.term,
            None => true,
        }
    }

    /// The index of the last entry that has built both states.
    pub fn shared_with(&self, other: &Self) -> u64 {
        let ends = self.term_ends.iter().chain(&other.term_ends).copied();
        ends.filter(|&end| !self.lacks(end) && !other.lacks(end)).map(|end| end.index).max().unwrap_or(0)
    }

    pub fn voter_ids(&self) -> Vec<BrokerId> {
        self.voters.iter().map(|seat| seat.id).collect()
    }

    pub fn voter_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.voters.iter().filter_map(|seat| self.address_of(seat.id))
    }

    pub fn address_of(&self, id: BrokerId) -> Option<SocketAddr> {
        let registered = self.image.broker(id).map(|broker| broker.registration.peer_address);
        registered.or_else(|| Some(self.voters.iter().find(|seat| seat.id == id)?.address))
    }

    /// Applies the next entry. A new Raft leader's first entry is empty. After an error the state is of no use.
    pub fn apply(&mut self, term: u64, data: &[u8], delta: &mut Delta) -> Result<(), Unreadable> {
        if !data.is_empty() {
            let plain = expand(data)?;
            match plain.split_first() {
                Some((&RECORDS, records)) => {
                    self.image.apply_encoded(records, delta).map_err(|_| Unreadable)?
                }
                _ => self.change(shoal_base::decode(&plain).map_err(|_| Unreadable)?)?,
            }
        }
        if term != self.term {
            self.term_ends.drain(..self.term_ends.len().saturating_sub(TERMS_KEPT - 1));
            self.term_ends.push(self.position());
        }
        self.image.index += 1;
        self.term = term;
        Ok(())
    }

    fn change(&mut self, change: Change) -> Result<(), Unreadable> {
        match change {
            Change::Records(records) => {
                records.into_iter().for_each(|record| self.image.apply(record, &mut Delta::default()))
            }
            Change::Voters(voters) if voters.is_empty() => return Err(Unreadable),
            Change::Voters(voters) => self.seat(voters),
            Change::Anchors(anchors) => self.anchors = anchors,
            Change::TermEnds(ends) => self.term_ends = ends,
        }
        Ok(())
    }

    pub fn seat(&mut self, voters: Vec<VoterAddress>) {
        let before = self.voter_ids();
        let newcomer = voters.iter().map(|seat| seat.id).find(|id| !before.contains(id));
        self.on_probation = newcomer.filter(|_| (before.len(), voters.len()) == (2, 3));
        self.voters = voters;
    }
}

/// Whether [`State::apply`] would take this entry.
pub fn is_readable(data: &[u8]) -> bool {
    data.is_empty()
        || expand(data).is_ok_and(|plain| match plain.split_first() {
            Some((&RECORDS, records)) => Image::can_apply_encoded(records),
            _ => State::blank(ClusterId::default()).apply(0, data, &mut Delta::default()).is_ok(),
        })
}

/// An entry is packed once, by its proposer, and stored and relayed as it is.
pub fn pack(value: &impl Serialize) -> Bytes {
    let mut packed = lz4_flex::block::compress_prepend_size(&shoal_base::encode(value));
    packed.shrink_to_fit();
    packed.into()
}

pub fn unpack<T: DeserializeOwned>(packed: &[u8]) -> Result<T, Unreadable> {
    shoal_base::decode(&expand(packed)?).map_err(|_| Unreadable)
}

fn expand(packed: &[u8]) -> Result<Vec<u8>, Unreadable> {
    let (size, block) = lz4_flex::block::uncompressed_size(packed).map_err(|_| Unreadable)?;
    if size > block.len().saturating_mul(GREATEST_EXPANSION).min(LARGEST_UNPACKED) {
        return Err(Unreadable);
    }
    lz4_flex::block::decompress(block, size).map_err(|_| Unreadable)
}

#[cfg(test)]
shoal_golden::pin!("metadata": Change, Image, State);

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use shoal_base::{PartitionId, TopicId};
    use shoal_metadata::Partition;

    use super::*;

    const PARTITIONS: u32 = 200_000;

    /// Images would differ from then on. No broker is sent one, since a new kind waits for its cluster version.
    #[test]
    fn a_record_of_the_next_version_is_never_skipped() {
        let (count, unknown_kind) = (1_u8, 127_u8);
        let (mut state, entry) = (State::blank(ClusterId::default()), pack(&[RECORDS, count, unknown_kind]));
        assert!(state.apply(1, &entry, &mut Delta::default()).is_err());
    }

    #[test]
    fn a_snapshot_may_end_where_older_formats_did_and_nowhere_else() {
        let mut state = State::blank(ClusterId::default());
        let whole = shoal_base::encode(&state);
        let of_8 = whole.len() - shoal_base::encode(&vec![Change::Records(state.image.supplement())]).len();
        for end in 0..whole.len() {
            let read = shoal_base::decode::<State>(&whole[..end]).ok().map(|it| it.image);
            assert_eq!(read, [of_8 - 1, of_8].contains(&end).then(|| state.image.clone()), "{end}");
        }
        state.image.version = shoal_base::Version(10);
        assert_eq!(unpack::<State>(&pack(&state)).unwrap().image, state.image);
    }

    /// Otherwise a broker that starts from one would delete after seven days what was to be kept.
    #[test]
    fn topics_still_have_the_clusters_defaults_after_a_snapshot() {
        let settings =
            shoal_metadata::Settings::parse([("log.retention.hours".into(), "-1".into())].into()).unwrap();
        let created = Record::TopicCreated { id: TopicId(0), uuid: Default::default(), name: "t".into() };
        let records = Change::Records(vec![created, Record::SettingsChanged(settings.into())]);
        let mut state = State::blank(ClusterId::default());
        state.apply(1, &pack(&records), &mut Delta::default()).unwrap();
        let read = unpack::<State>(&pack(&state)).unwrap().image;
        assert_eq!(read.topic(TopicId(0)).unwrap().config.retention.max_age, None);
        assert_eq!(read, state.image);
    }

    #[test]
    #[ignore = "a measurement"]
    fn applying_entries_that_change_every_partition() {
        let partition =
            |n: u32| Partition::new([n * 7, n * 11 + 1, n * 13 + 2].map(|n| BrokerId(n as i32 % 1000)));
        let (id, mut before) = (TopicId(0), State::blank(ClusterId::default()));
        let created = Record::TopicCreated { id, uuid: Default::default(), name: "all".into() };
        let added = Record::PartitionsAdded(id, (0..PARTITIONS).map(partition).collect());
        before.apply(1, &pack(&Change::Records(vec![created, added])), &mut Delta::default()).unwrap();
        let change = |index| Record::PartitionChanged(PartitionId { topic: id, index }, partition(index + 1));

        let in_order = Vec::from_iter(0..PARTITIONS);
        let mut by_leader = in_order.clone();
        by_leader.sort_by_key(|&index| partition(index).leader);
        for (order, indexes) in [("in order", in_order), ("by leader", by_leader)] {
            for count in [1, 20, 200] {
                let entry = |some: &[u32]| pack(&Change::Records(some.iter().copied().map(change).collect()));
                let entries = Vec::from_iter(indexes.chunks(indexes.len() / count).map(entry));
                let time = |_| {
                    let (mut state, began) = (before.clone(), Instant::now());
                    for entry in &entries {
                        let _held_by_the_data_thread = state.image.clone();
                        state.apply(1, entry, &mut Delta::for_holder(BrokerId(7))).unwrap();
                    }
                    began.elapsed()
                };
                println!("{count} entries {order}: {:.0?}", (0..8).map(time).min().unwrap());
            }
        }
    }
}
