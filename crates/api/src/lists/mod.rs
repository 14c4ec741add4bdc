//! A stock client adds up the brokers' lists of groups or transactions, and cannot tell if a shard is in none of them.
//!
//! That happens when a shard moves: its new leader may answer before it has the shard, and the old one after. So a broker that has
//! just lost a shard refuses its list, with an error on which the client must ask all brokers again. Java has no such error. It
//! either fails the call, or asks only that broker again. So for Java the old leader [fetches](peers) the shard's list from the new one,
//! and the sum may name something twice. Shoal's own tools [can tell a gap](UNLISTED_TAG), and are always answered.
//!
//! A client no longer asks a broker that has stopped. So the others must know of that, and of the shards that they have got from it:
//! a list waits for a read index. Nor does it ask one [that it has not been told of](told_brokers).

mod peers;
mod told_brokers;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Moment, PartitionId, Version};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Image, Partition, Topic};
use shoal_status::UNLISTED_TAG;

pub(crate) use self::peers::PeerLists;
use self::told_brokers::Told;
pub(crate) use self::told_brokers::ToldBrokers;
use crate::admin::ReadIndexNeed;
use crate::connections::Connections;
use crate::handler::Call;

/// A client asks all brokers at once, and asks one that is away again within a second.
const GATHERED_WITHIN: Duration = Duration::from_secs(2);

/// A broker that is up has answered a list by then, even if it has waited for a read index in vain. A refusal waits so long for a
/// client that [keeps only the last error](crate::connections::ClientProfile::keeps_only_last_error).
pub(crate) const ANSWERED_WITHIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Listed {
    Groups,
    Transactions,
}

impl Listed {
    const BOTH: [Self; 2] = [Self::Groups, Self::Transactions];

    fn topic(self, image: &Image) -> Option<&Topic> {
        image.topic_named([Topic::OF_GROUPS, Topic::OF_TRANSACTIONS][self as usize])
    }

    fn shards(self, image: &Image) -> impl Iterator<Item = (PartitionId, &Partition)> {
        self.topic(image).into_iter().flat_map(Topic::partitions)
    }

    /// A bit for each shard that fits.
    fn bits(self, image: &Image, fits: impl Fn(&Partition) -> bool) -> u64 {
        self.shards(image).filter(|(_, it)| fits(it)).map(|(id, _)| 1 << id.index).sum()
    }
}

pub(crate) fn read_index_need(tags: &BTreeMap<i32, Bytes>) -> ReadIndexNeed {
    if tags.is_empty() { ReadIndexNeed::Preferred } else { ReadIndexNeed::None }
}

/// The shards that one answer must cover.
pub(crate) struct Cover {
    listed: Listed,
    /// How many this broker leads. Its coordinator may have yet to take some up.
    here: u32,
    /// With their leaders.
    elsewhere: Vec<(PartitionId, BrokerId)>,
}

#[derive(Default)]
pub(crate) struct Lists {
    shares: [Option<Share>; 2],
    pub told: Told,
}

/// This broker's part of one list.
struct Share {
    /// A bit for each shard that it leads.
    led: u64,
    /// When it last lost each shard.
    lost: BTreeMap<u32, Moment>,
}

impl Lists {
    pub fn handle_image(&mut self, now: Moment, me: BrokerId, image: &Image) {
        for listed in Listed::BOTH {
            // An earlier run may have led any shard of which this broker has a replica.
            let first =
                || Share { led: listed.bits(image, |it| it.replica(me).is_some()), lost: BTreeMap::new() };
            let share = self.shares[listed as usize].get_or_insert_with(first);
            let led = listed.bits(image, |it| it.leader == Some(me));
            let lost = std::mem::replace(&mut share.led, led) & !led;
            share
                .lost
                .extend((0..u64::BITS).filter(|index| lost & 1 << index != 0).map(|index| (index, now)));
        }
    }

    pub fn cover(
        &self,
        call: &Call<'_>,
        listed: Listed,
        tags: &BTreeMap<i32, Bytes>,
        connections: &mut Connections,
    ) -> Result<Cover, ErrorCode> {
        let (image, connection) = (call.replicas.image(), call.to.connection);
        let share = self.shares[listed as usize].as_ref();
        let Some(share) = share.filter(|_| !tags.contains_key(&UNLISTED_TAG)) else {
            return Ok(Cover { listed, here: 0, elsewhere: Vec::new() });
        };
        let own = Cover { listed, here: share.led.count_ones(), elsewhere: Vec::new() };
        let lately = share.lost.iter().filter(|&(_, &at)| call.now.at - at < GATHERED_WITHIN);
        let lost: u64 = lately.map(|(index, _)| 1 << index).sum::<u64>() & !share.led;
        let lacks_leader = listed.bits(image, |it| it.leader.is_none()) != 0;
        if image.version < Version::V12 || !connections.profile(connection).keeps_partial_lists() {
            return if lost != 0 || lacks_leader { Err(ErrorCode::NotCoordinator) } else { Ok(own) };
        }
        // However often it is told to ask again, it keeps the answers that the other brokers have given.
        let elsewhere = connections.owe_shards(connection, listed, lost | share.led) & !share.led;
        if lacks_leader {
            return Err(ErrorCode::CoordinatorLoadInProgress);
        }
        let shards = listed.shards(image).filter(|(id, _)| elsewhere & 1 << id.index != 0);
        Ok(Cover { elsewhere: shards.filter_map(|(id, it)| Some((id, it.leader?))).collect(), ..own })
    }
}
