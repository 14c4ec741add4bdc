//! A lineage's encoding. Folders of format 7 and earlier have two lists and an optional origin. Today both lists are empty,
//! and a third variant of that option holds everything.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shoal_base::{BrokerId, LeaderEpoch, Offset};

use super::{Lineage, RECOVERIES_KEPT, Recovery};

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
    Whole(Whole),
}

#[derive(Serialize)]
struct Borrowed<'a>(#[serde(serialize_with = "Lineage::serialize")] &'a Lineage);

#[derive(Deserialize)]
struct Owned(#[serde(deserialize_with = "Lineage::deserialize")] Lineage);

impl Serialize for Lineage {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Stored { recoveries: Vec::new(), removals: Vec::new(), rest: Rest::Whole(Borrowed(self)) }
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for Lineage {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Stored { recoveries, removals, rest } = Stored::deserialize(from)?;
        let mut lineage = match rest {
            Rest::Whole(Owned(lineage)) => return Ok(lineage),
            Rest::NoOrigin => Self::default(),
            Rest::Origin(origin) => Self { origin: Some(origin), ..Self::default() },
        };
        // In a full list the oldest stood for any number of earlier ones.
        if let Some(&(last, from)) = recoveries.first().filter(|_| recoveries.len() == RECOVERIES_KEPT) {
            lineage.summary = Some((last, from.max(0)));
            lineage.unwitnessed.extend((from < 0).then_some((last, 0)));
        }
        lineage.unwitnessed.extend(recoveries.iter().filter(|&&(_, end)| end >= 0));
        for (epoch, end) in recoveries {
            let take_over = Recovery::TakeOver { known: None, inherited: None };
            lineage.add(epoch, if end < 0 { take_over } else { Recovery::Election { end } });
        }
        removals.into_iter().for_each(|(broker, epoch)| lineage.add_removal(broker, epoch));
        Ok(lineage)
    }
}
