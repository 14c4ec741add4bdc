//! Decoding that turns away what the derived code would let through.

use std::collections::BTreeMap;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, de};
use smallvec::SmallVec;

use crate::Replica;

/// imbl reserves room for as many entries as a map claims to have, so bad bytes could ask for terabytes.
pub fn map<'de, D, K, V>(deserializer: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Ok(BTreeMap::<K, V>::deserialize(deserializer)?.into_iter().collect())
}

/// Everything counts on a partition having a first replica.
pub fn replicas<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SmallVec<[Replica; 3]>, D::Error> {
    let replicas = SmallVec::deserialize(deserializer)?;
    if replicas.is_empty() { Err(de::Error::custom("a partition has no replica")) } else { Ok(replicas) }
}
