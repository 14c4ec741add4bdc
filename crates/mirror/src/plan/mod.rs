//! The steps that give a cluster the topics, configs, ACLs and users of a [`Catalog`], and what will differ all the same.

mod access;
mod configs;
mod moves;
mod seen;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use kafka_protocol::ResponseError::TopicAlreadyExists;
use serde::Serialize;
use shoal_auth::{Credential, Hash};
use shoal_base::LeaderEpoch;
use shoal_client::Scope;
use shoal_metadata::words::{STOPS_IN_A_RESTART, count};
use shoal_metadata::{Alarm, MirrorChange, Settings, Stamp};
use shoal_status::MirroredTopic;
use uuid::Uuid;

use self::configs::Configs;
pub(crate) use self::moves::Moves;
use self::seen::{Mark, Seen};
use crate::catalog::{Acl, Catalog, Outline, Selection, Topic, promotions};
use crate::cluster::{Cluster, Mirrored, called_off};
use crate::ends::{Key, Name};

const STAYS_DELETED: &str = "promoted and then deleted here, so copied again only after `shoal mirror reopen --from` with its name in --topics";

/// What a source's open loss alarm means for its copies.
pub(crate) fn alarm_in_words(alarm: Alarm) -> Option<String> {
    let held = match alarm {
        Alarm::None => return None,
        Alarm::Records => "no commit is deleted here",
        Alarm::Decisions => "no config, right or deletion is followed here",
    };
    Some(format!(
        "the source has a loss alarm, so {held}, and cuts vouch for no later time. Save what only this cluster has, and then run `shoal losses acknowledge` there"
    ))
}

#[derive(Clone, Debug)]
pub struct Options {
    pub selection: Selection,
    /// In place of the source's.
    pub copies: Option<u16>,
    pub with_access: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Preview {
    pub topics: usize,
    pub partitions: usize,
    /// Of those topics.
    pub new_topics: usize,
    pub promoted_topics: usize,
    pub new_acls: usize,
    pub new_users: usize,
    /// What will not be as it is at the source.
    pub differences: Vec<String>,
    /// Why some topics cannot be copied.
    pub obstacles: Vec<String>,
}

impl Preview {
    pub(crate) fn refuse_obstacles(&self) -> Result<()> {
        ensure!(self.obstacles.is_empty(), "{}", self.obstacles.join("; "));
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Plan {
    pub preview: Preview,
    /// The source's topics that have a copy.
    pub copies: BTreeMap<String, (Topic, MirroredTopic)>,
    pub moves: Moves,
    /// The source's topics that are known to have been made since the term's last plan.
    pub young: BTreeSet<Uuid>,
    /// The source has no ACLs, and the target can [note that](shoal_metadata::Fact::SawAll).
    pub saw_all: bool,
    /// The target has been given some topic of this source before.
    pub is_resumed: bool,
    /// Of the source.
    pub outline: Outline,
    /// The source's, on which it rests.
    pub catalog: Catalog,
    pub target: Mirrored,
    /// The copies whose topics are gone from the source, each with its count of partitions.
    orphans: Vec<(MirroredTopic, i32)>,
    /// Of all its steps.
    pub stamp: Stamp,
    /// Of the source's rights, if those are copied.
    marks: Option<BTreeSet<Mark>>,
    /// The source's records would be open to those whom it keeps out.
    exposes: bool,
    topic_steps: Vec<(String, TopicStep)>,
    added_acls: Vec<Acl>,
    removed_acls: Vec<Acl>,
    credentials: Vec<(String, Hash, Option<Credential>)>,
    /// Each with the topics or users that it is about.
    differences: BTreeMap<String, Vec<String>>,
}

#[derive(Clone)]
enum TopicStep {
    Mirror(MirrorChange),
    Configure(Vec<(String, Option<String>)>),
}

pub(crate) struct Planner {
    target: Arc<Cluster>,
    pub options: Options,
    configs: Configs,
    seen: Seen,
    /// The promoted topics were restored without their rights, so none of those has been revoked here.
    pub owes_rights: bool,
}

impl Plan {
    /// The partitions that still take the source's records.
    pub fn mirrored(&self) -> Vec<Key> {
        self.keys(|_, copy| !copy.mirror.is_promoted)
    }

    /// Also those that were once, and have a flaw from then.
    pub fn compacted(&self) -> Vec<Key> {
        self.keys(|topic, copy| {
            (topic.is_compacted() || !self.target.of(copy).flaws.is_empty()) && !copy.mirror.is_promoted
        })
    }

    pub fn keys(&self, is_wanted: impl Fn(&Topic, &MirroredTopic) -> bool) -> Vec<Key> {
        let wanted = self.copies.values().filter(|(topic, copy)| is_wanted(topic, copy));
        wanted.flat_map(|(topic, copy)| topic.keys(&copy.name, copy.id)).collect()
    }

    /// The copies that a mirror's term holds, each with the id of its topic at the source and its count of partitions. One whose
    /// topic is gone goes by its own id.
    pub fn held(&self) -> impl Iterator<Item = (&MirroredTopic, Uuid, i32)> {
        let mirrored = self.copies.values().filter(|(_, copy)| !copy.mirror.is_promoted);
        let orphans = self.orphans.iter().map(|(copy, partitions)| (copy, copy.id, *partitions));
        mirrored.map(|(topic, copy)| (copy, topic.id, topic.partitions)).chain(orphans)
    }

    /// The partitions of all that [is held](Self::held).
    pub fn held_keys(&self) -> Vec<Key> {
        let keys = self.held().flat_map(|(copy, source_id, partitions)| {
            Name { text: copy.name.clone(), source_id, copy_id: copy.id }.keys(partitions)
        });
        keys.collect()
    }

    /// For the source's topics that are copies or have been, the first epoch of the batches that may be a drill's.
    pub fn barred_epochs(&self) -> impl Iterator<Item = (Uuid, Option<LeaderEpoch>)> {
        self.copies.values().filter_map(|(topic, copy)| {
            let cut_unix_ms = self.target.of(copy).done.map(|it| it.unix_ms);
            Some((
                topic.id,
                self.catalog.relayed.get(&topic.id)?.barred_epoch(LeaderEpoch(topic.epoch), cut_unix_ms),
            ))
        })
    }

    /// The copies whose topics are gone from the source.
    pub fn orphans(&self) -> impl Iterator<Item = &MirroredTopic> {
        self.orphans.iter().map(|(copy, _)| copy)
    }

    /// A sentence for each step that has yet to be taken.
    pub fn pending(&self) -> Vec<String> {
        let topics = self.topic_steps.iter().map(|(name, step)| match step {
            TopicStep::Mirror(MirrorChange::Create { .. }) => format!("topic {name} has no copy"),
            TopicStep::Mirror(_) => format!("topic {name} has more partitions or later epochs than its copy"),
            TopicStep::Configure(changes) => format!("the copy of {name} has another {}", changes[0].0),
        });
        let added = self.added_acls.iter().map(|acl| format!("an ACL has not been copied: {acl}"));
        let users = self.credentials.iter().map(|(user, ..)| format!("user {user:?} has not been copied"));
        let removed = self.removed_acls.iter().map(|acl| format!("an ACL has not been removed: {acl}"));
        topics.chain(added).chain(removed).chain(users).collect()
    }

    fn note(&mut self, subject: String, difference: impl Into<String>) {
        self.differences.entry(difference.into()).or_default().push(subject);
    }
}

impl Planner {
    pub fn new(target: Arc<Cluster>, options: Options) -> Self {
        let (configs, seen) = Default::default();
        Self { target, options, configs, seen, owes_rights: false }
    }

    /// Changes nothing.
    pub async fn plan(&mut self, source: &Catalog) -> Result<Plan> {
        let Options { selection, with_access, .. } = &self.options;
        // In this order a topic that is listed, and is no mirror's, has not just been made by one.
        let target = self.target.catalog(selection, *with_access && source.access.is_some()).await?;
        let mirrored = self.target.mirrored().await?;
        let mut mirrors = mirrored.topics.clone();
        self.seen.read(&mirrored.view, &source.cluster);
        let mut settings = self.target.settings().await?;
        settings.retain(|name, _| Settings::KEYS.iter().any(|key| key.name == name));
        let settings = Settings::parse(settings)?;

        let is_of_source = |it: &MirroredTopic| source.is_origin_of(it);
        let promoted = mirrors.values().filter(|it| it.mirror.is_promoted && !self.owes_rights);
        let moves = Moves::of(source, &mirrored, selection);
        let in_use = access::InUse {
            topics: promoted.clone().map(|it| &it.name).chain(moves.deleted.keys()).cloned().collect(),
            has_moved: promoted.clone().any(is_of_source) || !moves.deleted.is_empty(),
        };
        let mut plan = Plan {
            is_resumed: mirrors.values().any(is_of_source) || !moves.deleted.is_empty(),
            moves,
            outline: source.outline(),
            stamp: self.target.stamp(promotions(&mirrors)),
            catalog: source.clone(),
            target: mirrored,
            ..Plan::default()
        };
        let mut on_record = None;
        let is_held = source.alarm == Alarm::Decisions && plan.is_resumed;
        for (name, topic) in source.topics.iter().filter(|(name, _)| selection.has(name)) {
            let (copy, present) = (mirrors.remove(name), target.topics.get(name));
            let source_epoch = LeaderEpoch(topic.epoch);
            let partitions = topic.partitions as u32;
            let obstacle = match copy {
                _ if plan.moves.deleted.contains_key(name) => {
                    plan.preview.promoted_topics += 1;
                    plan.note(format!("topic {name}"), STAYS_DELETED);
                    None
                }
                Some(copy) if source.is_copied_as(topic, &copy) => {
                    if let Some(present) = present.filter(|_| !copy.mirror.is_promoted) {
                        if present.partitions < topic.partitions || copy.mirror.first_epoch <= source_epoch {
                            let change = MirrorChange::Follow { topic: copy.id, source_epoch, partitions };
                            plan.topic_steps.push((name.clone(), TopicStep::Mirror(change)));
                        }
                        let wanted =
                            self.configs.wanted(&self.target, &settings, name, topic, &mut plan).await?;
                        let changes =
                            if is_held { Vec::new() } else { configs::changes(topic, &wanted, present) };
                        plan.topic_steps.extend(
                            (!changes.is_empty()).then(|| (name.clone(), TopicStep::Configure(changes))),
                        );
                    }
                    plan.preview.promoted_topics += usize::from(copy.mirror.is_promoted);
                    let cut_unix_ms = plan.target.of(&copy).done.map(|it| it.unix_ms);
                    let has_left = source.relayed.get(&topic.id).is_some_and(|it| it.has_left(cut_unix_ms));
                    let is_outdated = has_left && !copy.mirror.is_promoted;
                    plan.copies.insert(name.clone(), (topic.clone(), copy));
                    is_outdated.then_some("has been promoted by force at the source, as in a drill")
                }
                Some(copy) if is_of_source(&copy) => Some("is the copy of an earlier topic of that name"),
                Some(_) => Some("is the copy of another cluster's"),
                None if present.is_some() => Some("exists here already, and is no copy"),
                None => {
                    let config = self.configs.wanted(&self.target, &settings, name, topic, &mut plan).await?;
                    if topic.copies > target.brokers && on_record.is_none() {
                        on_record = Some(self.target.brokers_on_record().await?.max(1));
                    }
                    let brokers = on_record.unwrap_or(target.brokers);
                    let copies = self.options.copies.or(Some(topic.copies.min(brokers) as u16));
                    if self.options.copies.is_none() && brokers < topic.copies {
                        let brokers = count(brokers, "broker");
                        plan.note(
                            format!("topic {name}"),
                            format!("fewer copies, since this cluster has {brokers}"),
                        );
                    }
                    if copies == Some(2) {
                        plan.note(
                            format!("topic {name}"),
                            format!("with two replicas, it {STOPS_IN_A_RESTART}"),
                        );
                    }
                    let (name, source) = (name.clone(), source.source_of(topic));
                    let change = MirrorChange::Create {
                        name: name.clone(),
                        source,
                        source_epoch,
                        partitions,
                        copies,
                        config,
                    };
                    plan.topic_steps.push((name, TopicStep::Mirror(change)));
                    plan.preview.new_topics += 1;
                    None
                }
            };
            let advised =
                |obstacle| format!("topic {name} {obstacle}: delete it here, or add --exclude {name}");
            plan.preview.obstacles.extend(obstacle.map(advised));
            plan.preview.topics += 1;
            plan.preview.partitions += partitions as usize;
        }
        for orphan in mirrors
            .values()
            .filter(|it| is_of_source(it) && selection.has(&it.name) && !it.mirror.is_promoted)
        {
            plan.orphans.extend(target.topics.get(&orphan.name).map(|it| (orphan.clone(), it.partitions)));
            plan.note(
                format!("topic {}", orphan.name),
                "gone from the source, and kept here until it is deleted",
            );
        }
        if let Some((theirs, ours)) = source.access.as_ref().zip(target.access.as_ref()) {
            access::plan(&self.seen, theirs, ours, &in_use, &mut plan);
            if is_held {
                access::only_deny(&self.seen, &mut plan);
            }
        }
        let differences = plan.differences.iter();
        plan.preview.differences =
            differences.map(|(what, subjects)| format!("{}: {what}", subjects.join(", "))).collect();
        let called_off = plan.moves.called_off.iter().map(|name| called_off(name));
        plan.preview.differences.extend(called_off.chain(alarm_in_words(source.alarm)));
        Ok(plan)
    }

    /// As [`Self::carry_out`], but it fails unless every topic gets its copy.
    pub async fn carry_out_whole(&mut self, source: &Catalog, plan: Plan) -> Result<Plan> {
        plan.preview.refuse_obstacles()?;
        let plan = self.carry_out(source, plan).await?;
        plan.preview.refuse_obstacles().map(|()| plan)
    }

    /// Gives the plan as it is afterwards. Rights come before the records that they guard.
    pub async fn carry_out(&mut self, source: &Catalog, plan: Plan) -> Result<Plan> {
        if plan.exposes {
            plan.preview.refuse_obstacles()?;
        }
        let (target, stamp) = (&*self.target, plan.stamp);
        target.call_off(plan.moves.to_call_off.clone(), true).await?;
        target.call_off(plan.moves.to_resume.clone(), false).await?;
        if let Some(marks) = &plan.marks {
            self.seen.expect(target, marks).await?;
            target.add_acls(&plan.added_acls, stamp).await?;
            for acl in &plan.removed_acls {
                target.remove_acl(acl.clone(), stamp).await?;
            }
            for (user, hash, credential) in &plan.credentials {
                target.set_credential(user, *hash, credential.clone(), stamp).await?;
            }
            self.seen.settle(target, marks).await?;
        }
        let take = async |(name, step): (String, TopicStep)| {
            let outcome = match step {
                TopicStep::Mirror(change) => target.plan_copy(change, stamp).await,
                TopicStep::Configure(changes) => target.configure(Scope::Topic(&name), &changes, stamp).await,
            };
            // An earlier attempt has made it, or somebody else has. The next plan tells which.
            let outcome =
                outcome.or_else(|it| if it.code() == Some(TopicAlreadyExists) { Ok(()) } else { Err(it) });
            target.needed(&format!("copy the topic {name}"), outcome)
        };
        if plan.topic_steps.is_empty() {
            return Ok(plan);
        }
        let outcomes = crate::at_once(plan.topic_steps, take).await;
        let mut plan = self.plan(source).await?;
        plan.preview
            .obstacles
            .extend(outcomes.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")));
        Ok(plan)
    }
}
