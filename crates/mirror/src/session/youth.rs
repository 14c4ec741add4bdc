//! Notes which new copies are of topics that the source has just made. Only for those does another copy's cut vouch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use kafka_protocol::messages::MetadataRequest;
use shoal_client::{Client, Connection, Target};
use shoal_cuts::Sighting;
use shoal_metadata::{Alarm, Fact};
use tokio::time::timeout;
use uuid::Uuid;

use crate::catalog::Acl;
use crate::mirror::Mirror;
use crate::plan::Plan;

/// `None` if the source lets everybody see everything.
type Rights = Option<BTreeSet<Acl>>;

/// A silent broker only costs the proof.
const LIST_TIMEOUT: Duration = Duration::from_secs(2);

/// Of one term.
#[derive(Default)]
pub(super) struct Sightings {
    looks: shoal_cuts::Sightings<Rights>,
    /// As of the last look.
    hides_nothing: bool,
    /// One connection, and the topics that it has last listed.
    ///
    /// ACLs are not all of a user's rights. Super users and the like are settings of each broker, which change only as it restarts.
    witness: Option<(Connection, BTreeSet<Uuid>)>,
}

impl Sightings {
    /// The topics that one connection lists now, and did not before.
    async fn ask_witness(&mut self, source: &Client) -> Option<BTreeSet<Uuid>> {
        let (mut connection, before) = match self.witness.take() {
            _ if self.hides_nothing => return None,
            Some((connection, topics)) => (connection, Some(topics)),
            None => (source.connect(Target::Any).await.ok()?, None),
        };
        let request = MetadataRequest::default().with_topics(None).with_allow_auto_topic_creation(false);
        let topics = connection.call(&request).await.ok()?.topics.into_iter().map(|it| it.topic_id).collect();
        let (_, topics) = self.witness.insert((connection, topics));
        Some(&*topics - &before?)
    }
}

impl Mirror {
    /// Gives the target the source's topics, configs and rights. Gives the plan as it is afterwards.
    pub(super) async fn follow_topics(&mut self, sightings: &mut Sightings) -> Result<Plan> {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
        let source = self.source.clone();
        let (looked, appeared) =
            tokio::join!(self.look(), timeout(LIST_TIMEOUT, sightings.ask_witness(&source.client)));
        let ((catalog, before), appeared) = (looked?, appeared.ok().flatten().unwrap_or_default());
        let rights = match &catalog.access {
            _ if catalog.alarm == Alarm::Decisions => None,
            Some(access) => Some(access.is_enforced.then(|| access.acls.clone())),
            None => self.source.enforced_acls().await.ok(),
        };
        let hides_nothing = rights == Some(None);
        let names = BTreeMap::from_iter(catalog.topics.iter().map(|(name, topic)| (topic.id, name)));
        let sighting = Sighting { unix_ms, topics: names.keys().copied().collect(), rights };
        let mut young = sightings.looks.handle(sighting, |topic, a, b| match (a, b) {
            (Some(a), Some(b)) => {
                !a.symmetric_difference(b).any(|it| it.is_about_topics() && it.covers(names[&topic]))
            }
            _ => a == b,
        });
        young.retain(|topic, _| hides_nothing || appeared.contains(topic));
        sightings.hides_nothing = hides_nothing;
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
