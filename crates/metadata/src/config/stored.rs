//! In the metadata log a config is only what was given, as text, and each broker works out the rest. So a new
//! key changes no format, and one that has been retired is kept without effect. A default must never change.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{GroupConfig, Settings, TopicConfig};

/// Earlier versions stored these. One that was kept would make every later change be refused.
const RETIRED: [&str; 1] = ["confirmed.date.ms"];

macro_rules! stored_as_given {
    ($($config:ty),+) => {$(
        impl Serialize for $config {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                self.given.serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $config {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let mut given = BTreeMap::<String, String>::deserialize(deserializer)?;
                given.retain(|name, _| !RETIRED.contains(&name.as_str()));
                let mut known = given.clone();
                known.retain(|name, _| Self::KEYS.iter().any(|key| key.name == name));
                // To take the default for a value that we cannot read might delete records.
                Ok(Self { given, ..Self::parse(known).map_err(de::Error::custom)? })
            }
        }
    )+};
}

stored_as_given!(GroupConfig, Settings, TopicConfig);
