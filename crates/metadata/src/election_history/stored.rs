//! An election history's encoding. Folders of format 7 and earlier have two lists and an optional origin. Since then both lists are
//! empty, and a further variant of that option holds everything.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shoal_base::{BrokerId, LeaderEpoch, Offset, Skip};

use super::{ElectionHistory, RECOVERIES_KEPT, Recovery, Removal};

#[derive(Serialize, Deserialize)]
struct Stored<Whole> {
    /// A negative offset stands for a take-over.
    recoveries: Vec<(LeaderEpoch, Offset)>,
    removals: Vec<(BrokerId, LeaderEpoch)>,
    rest: Rest<Whole>,
}

#[derive(Serialize, Deserialize)]
enum Rest<Whole> {
    NoOrigin,
    Origin(Vec<BrokerId>),
    Of8(Box<Of8>),
    Whole(Whole),
}

/// Format 8 also kept guesses at what the logs now say themselves.
#[derive(Serialize, Deserialize)]
struct Of8 {
    recoveries: Vec<(LeaderEpoch, RecoveryOf8)>,
    summary: Option<(LeaderEpoch, Offset)>,
    guesses: (Vec<(BrokerId, Offset)>, Vec<Prefix>),
    removals: Vec<Removal>,
    origin: Option<Vec<BrokerId>>,
    stand_ins: BTreeMap<BrokerId, BrokerId>,
    skips: Vec<Skip>,
    forgotten_promise: Offset,
}

type Prefix = (LeaderEpoch, Offset);
type Inheritance = (LeaderEpoch, Option<Prefix>, Vec<Prefix>, bool);

#[derive(Serialize, Deserialize)]
enum RecoveryOf8 {
    Election(Offset),
    Override(Offset, Option<Prefix>),
    TakeOver(Option<LeaderEpoch>, Option<Inheritance>),
}

impl From<Of8> for ElectionHistory {
    fn from(
        Of8 { recoveries, summary, removals, origin, stand_ins, skips, forgotten_promise, .. }: Of8,
    ) -> Self {
        let recoveries = Vec::from_iter(recoveries.into_iter().map(|(epoch, recovery)| match recovery {
            RecoveryOf8::Election(end) => (epoch, Recovery::Election { end }),
            RecoveryOf8::Override(committed, _) => (epoch, Recovery::Override { committed }),
            RecoveryOf8::TakeOver(..) => (epoch, Recovery::TakeOver),
        }));
        Self { recoveries, summary, removals, origin, stand_ins, skips, forgotten_promise }
    }
}

#[derive(Serialize)]
struct Borrowed<'a>(#[serde(serialize_with = "ElectionHistory::serialize")] &'a ElectionHistory);

#[derive(Deserialize)]
struct Owned(#[serde(deserialize_with = "ElectionHistory::deserialize")] ElectionHistory);

impl Serialize for ElectionHistory {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Stored { recoveries: Vec::new(), removals: Vec::new(), rest: Rest::Whole(Borrowed(self)) }
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for ElectionHistory {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Stored { recoveries, removals, rest } = Stored::deserialize(from)?;
        let mut election_history = match rest {
            Rest::Whole(Owned(election_history)) => return Ok(election_history),
            Rest::Of8(election_history) => return Ok(Self::from(*election_history)),
            Rest::NoOrigin => Self::default(),
            Rest::Origin(origin) => Self { origin: Some(origin), ..Self::default() },
        };
        // In a full list the oldest stood for any number of earlier ones.
        if let Some(&(last, from)) = recoveries.first().filter(|_| recoveries.len() == RECOVERIES_KEPT) {
            election_history.summary = Some((last, from.max(0)));
        }
        for (epoch, end) in recoveries {
            election_history
                .add(epoch, if end < 0 { Recovery::TakeOver } else { Recovery::Election { end } });
        }
        removals.into_iter().for_each(|(broker, epoch)| election_history.add_removal(broker, epoch));
        Ok(election_history)
    }
}
