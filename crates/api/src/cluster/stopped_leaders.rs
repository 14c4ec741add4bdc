//! Whom Metadata names for a partition whose leader a cut has stopped, on our side of that cut.
//!
//! A client asks a broker to which it is connected, so neither a missing leader nor a hang-up is sure to make it ask one
//! beyond the cut. But it does connect to whoever is named as a leader. If that one does not lead, it refuses the request,
//! and names the one that does under a later epoch, which our answers can no longer override.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use shoal_base::BrokerId;
use shoal_metadata::Partition;
use shoal_partitions::ReplicaHandle;

use super::MOST_ANSWERS_IN_DOUBT;
use crate::ConnectionId;
use crate::connections::Connections;

/// Each has its own cached answers. One, two or three replicas beyond the cut are named equally often.
const GUESSES: u64 = 6;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum StoppedLeaders {
    #[default]
    OnRecord,
    /// No leader, so that the client asks again. One that only looks is told no guess.
    Hidden,
    /// An in-sync replica beyond the cut. It may be down, so another connection is told another.
    Successor(u8),
}

impl StoppedLeaders {
    pub fn shown_to(asker: ConnectionId, replicas: &ReplicaHandle, connections: &Connections) -> Self {
        if replicas.beyond_a_cut().is_empty() || !connections.profile(asker).asks_again_for_missing_leaders()
        {
            Self::OnRecord
        } else if connections.answers_in_doubt(asker) < MOST_ANSWERS_IN_DOUBT - 1 {
            Self::Hidden
        } else {
            Self::Successor((BuildHasherDefault::<DefaultHasher>::new().hash_one(asker) % GUESSES) as u8)
        }
    }

    pub fn in_place_of(
        self,
        leader: BrokerId,
        partition: &Partition,
        replicas: &ReplicaHandle,
    ) -> Option<BrokerId> {
        match self {
            Self::Hidden if replicas.is_led_in_vain(partition) => None,
            Self::Successor(guess) if replicas.is_led_in_vain(partition) => {
                let beyond =
                    Vec::from_iter(partition.in_sync().filter(|it| replicas.beyond_a_cut().contains(it)));
                beyond.iter().copied().cycle().nth(guess.into())
            }
            _ => Some(leader),
        }
    }
}
