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
        let hides_nothing = rights == Some(None);
        let names = BTreeMap::from_iter(catalog.topics.iter().map(|(name, topic)| (topic.id, name)));
        let sighting = Sighting { unix_ms, topics: names.keys().copied().collect(), rights };
        let young = sightings.borrow_mut().handle(sighting, |topic, a, b| match (a, b) {
            (Some(a), Some(b)) => {
                !a.symmetric_difference(b).any(|it| it.is_about_topics() && it.covers(names[&topic]))
            }
            _ => a == b,
        });
        let new =
            Vec::from_iter(catalog.topics.iter().filter(|(name, _)| !before.copies.contains_key(*name)));
        let mut plan = self.planner.carry_out(&catalog, before).await?;
        let new =
            Vec::from_iter(new.into_iter().filter_map(|(name, it)| Some((it.id, &plan.copies.get(name)?.1))));
        // A standby's new topic may be the copy of an old one.
        let origins = if new.is_empty() { BTreeMap::new() } else { self.source.origins().await? };
        let mut unborn = Vec::new();
        for (topic, copy) in new {
            let Some(origin) = origins.get(&topic).copied().unwrap_or(Some(i64::MAX)) else { continue };
            plan.young.extend(young.contains_key(&topic).then_some(topic));
            let seen = young
                .get(&topic)
                .copied()
                .or(plan.target.unborn_by_its_elder(copy).filter(|_| hides_nothing));
            unborn.extend(seen.map(|unix_ms| (copy.id, unix_ms.min(origin))));
        }
        if plan.target.view.has_version_13() {
            for &(copy, unix_ms) in &unborn {
                plan.target.view.topics.entry(copy).or_default().unborn_unix_ms = Some(unix_ms);
            }
            let facts = unborn.into_iter().map(|(copy, unix_ms)| Fact::Unborn(copy, unix_ms));
            self.target.note_facts(facts.collect()).await?;
            plan.saw_all = hides_nothing;
        }
        Ok(plan)
    }
}
