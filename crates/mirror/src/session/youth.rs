//! Notes which new copies are of topics that the source has just made. Only for those does another copy's cut vouch.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::Result;
use shoal_cuts::Sighting;
use shoal_metadata::{Alarm, Fact};

use crate::catalog::Acl;
use crate::mirror::Mirror;
use crate::plan::Plan;

/// `None` if the source lets everybody see everything.
type Rights = Option<BTreeSet<Acl>>;
pub(super) type Sightings = shoal_cuts::Sightings<Rights>;

impl Mirror {
    /// Gives the target the source's topics, configs and rights. Gives the plan as it is afterwards.
    pub(super) async fn follow_topics(&mut self, sightings: &RefCell<Sightings>) -> Result<Plan> {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
        let (catalog, before) = self.look().await?;
        let rights = match &catalog.access {
            _ if catalog.alarm == Alarm::Decisions => None,
            Some(access) => Some(access.is_enforced.then(|| access.acls.clone())),
            None => self.source.enforced_acls().await.ok(),
        };
        let names = BTreeMap::from_iter(catalog.topics.iter().map(|(name, topic)| (topic.id, name)));
        let sighting = Sighting { unix_ms, topics: names.keys().copied().collect(), rights };
        let mut young = sightings.borrow_mut().handle(sighting, |topic, a, b| match (a, b) {
            (Some(a), Some(b)) => {
                !a.symmetric_difference(b).any(|it| it.is_about_topics() && it.covers(names[&topic]))
            }
            _ => a == b,
        });
        young.retain(|topic, _| !before.copies.contains_key(names[topic]));
        // A standby's new topic may be the copy of an old one.
        let origins = if young.is_empty() { BTreeMap::new() } else { self.source.origins().await? };
        young.retain(|topic, _| origins.get(topic).is_none_or(Option::is_some));

        let mut plan = self.planner.carry_out(&catalog, before).await?;
        plan.young = young.keys().copied().collect();
        let facts = young.into_iter().filter_map(|(topic, unix_ms)| {
            let unix_ms = origins.get(&topic).copied().flatten().map_or(unix_ms, |it| it.min(unix_ms));
            Some(Fact::Unborn(plan.copies.get(names[&topic])?.1.id, unix_ms))
        });
        self.target.note_facts(facts.filter(|_| plan.target.view.has_version_13()).collect()).await?;
        Ok(plan)
    }
}
