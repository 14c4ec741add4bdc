//! A stock client adds up the brokers' lists of groups or transactions, and cannot tell if a shard is in none of them.
//!
//! That happens when a shard moves: its new leader may answer before it has the shard, and the old one after. So a broker that has
//! just lost a shard refuses its list, with an error on which the client must ask all brokers again. Java has no such error. It
//! either fails the call, or asks only that broker again. So for Java the old leader [fetches](peers) the shard's list from the new one,
//! unless that is sure to list it itself. If it is not, the sum may name something twice. Shoal's own tools [can tell a gap](UNLISTED_TAG), and are always answered.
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

/// Clients renew theirs after five minutes.
pub(crate) const METADATA_IS_KEPT_FOR: Duration = Duration::from_mins(6);

/// A client asks all brokers at once, and asks one that is away again within a second.
const GATHERED_WITHIN: Duration = Duration::from_secs(2);

/// Java's admin client goes on asking a broker for a minute.
const CALLS_END_WITHIN: Duration = Duration::from_mins(2);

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
    /// This broker, in the last image.
    is_live: bool,
    pub told: Told,
}

/// This broker's part of one list.
struct Share {
    /// A bit for each shard that it leads.
    led: u64,
    /// When it last lost each shard.
    lost: BTreeMap<u32, Moment>,
    /// For each shard, when a call last missed it here, or may have: this broker did not lead it, and was asked, or was not yet listed.
    missed: [Moment; u64::BITS as usize],
}

impl Share {
    fn note_missed(&mut self, now: Moment, shards: u64) {
        let indexed = self.missed.iter_mut().enumerate();
        indexed.filter(|(index, _)| shards & 1 << index != 0).for_each(|(_, at)| *at = now);
    }
}

impl Lists {
    /// Whether every call that another broker may be answering now gets the shard from this one.
    fn is_sure_to_list(&self, now: Moment, listed: Listed, index: u32) -> bool {
        self.shares[listed as usize].as_ref().is_some_and(|share| {
            share.missed.get(index as usize).is_some_and(|&at| at + CALLS_END_WITHIN <= now)
                && share.led & 1 << index != 0
        })
    }

    pub fn handle_image(&mut self, now: Moment, me: BrokerId, image: &Image) {
        let is_live = image.broker(me).is_some_and(|it| it.is_live());
        let was_live = std::mem::replace(&mut self.is_live, is_live);
        for listed in Listed::BOTH {
            // An earlier run may have led any shard of which this broker has a replica.
            let first = || Share {
                led: listed.bits(image, |it| it.replica(me).is_some()),
                lost: BTreeMap::new(),
                missed: [now; _],
            };
            let share = self.shares[listed as usize].get_or_insert_with(first);
            if !was_live {
                share.note_missed(now, u64::MAX);
            }
            let led = listed.bits(image, |it| it.leader == Some(me));
            let lost = std::mem::replace(&mut share.led, led) & !led;
            share
                .lost
                .extend((0..u64::BITS).filter(|index| lost & 1 << index != 0).map(|index| (index, now)));
        }
    }

    pub fn cover(
        &mut self,
        call: &Call<'_>,
        listed: Listed,
        tags: &BTreeMap<i32, Bytes>,
        connections: &mut Connections,
    ) -> Result<Cover, ErrorCode> {
        let (image, connection) = (call.replicas.image(), call.to.connection);
        let share = self.shares[listed as usize].as_mut();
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
        share.note_missed(call.now.at, !share.led);
        // However often it is told to ask again, it keeps the answers that the other brokers have given.
        let elsewhere = connections.owe_shards(connection, listed, lost | share.led) & !share.led;
        if lacks_leader {
            return Err(ErrorCode::CoordinatorLoadInProgress);
        }
        let shards = listed.shards(image).filter(|(id, _)| elsewhere & 1 << id.index != 0);
        Ok(Cover { elsewhere: shards.filter_map(|(id, it)| Some((id, it.leader?))).collect(), ..own })
    }
}
