//! Configs that the voters have lost, and that a broker still has.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Image;

/// The rest follow once these have taken effect.
const MOST_TOPICS: usize = 2000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecalledConfigs {
    /// The index at which the lost history parts from the present one. What has been decided since stands.
    pub shared_until: u64,
    /// All that was given for a topic, or with `None` for the cluster.
    pub given: Vec<(Option<Uuid>, BTreeMap<String, String>)>,
}

impl RecalledConfigs {
    /// Only while the alarm is open, so that an operator sees them before any takes a record away.
    pub fn of(lost: &Image, shared_until: u64, image: &Image) -> Option<Self> {
        if !image.losses().are_settings_in_doubt() {
            return None;
        }
        let of_topics = lost.topics().filter_map(|topic| {
            Some((Some(topic.uuid), &topic.config.given, &image.topic_with_uuid(topic.uuid)?.config.given))
        });
        let all = [(None, &lost.settings().given, &image.settings().given)].into_iter().chain(of_topics);
        let differing = all.filter(|(_, then, now)| then != now).take(MOST_TOPICS);
        let given = Vec::from_iter(differing.map(|(of, then, _)| (of, then.clone())));
        (!given.is_empty()).then_some(Self { shared_until, given })
    }
}
