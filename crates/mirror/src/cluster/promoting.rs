//! The last steps of a promotion or a restore, under its term.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use kafka_protocol::ResponseError::{GroupIdNotFound, UnknownMemberId};
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::{GroupId, LeaveGroupRequest};
use shoal_base::{LeaderEpoch, Offset};
use shoal_client::{BrokerId, Target, check};
use shoal_metadata::words::count;
use shoal_metadata::{Promotion, Purpose, Step, Warrant};
use shoal_status::{MirroredTopic, Question};
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::Cluster;
use crate::catalog::{Selection, Topic};
use crate::commits::{self, Commit, Group, end_in, ends_of};
use crate::ends::{Key, Source};
use crate::first_and_count;

impl Cluster {
    /// These partitions' topics get no further cut or record from a mirror. It returns once their leaders have settled all
    /// writes of earlier terms. The keys may include those of stages.
    pub(crate) async fn seal_copies(&self, keys: &[Key]) -> Result<()> {
        let copies = self.copies().await?.topics;
        let topics = BTreeSet::from_iter(
            keys.iter().map(|key| key.topic.copy_id).filter(|it| copies.contains_key(it)),
        );
        self.needed("seal the topics", self.step(Step::Seal(topics.into_iter().collect())).await)?;
        self.await_leaders(keys).await?;
        self.await_coordinators("the topics are sealed").await
    }

    /// Takes every group that is not released to the starts of these sealed partitions.
    pub(crate) async fn rewind_groups(&self, keys: &[Key]) -> Result<()> {
        self.confine_commits(keys, None).await
    }

    /// Moves the commits of sealed partitions that lie outside their logs, or beyond these ends. A consumer would otherwise
    /// apply its `auto.offset.reset`, or skip new records. Without ends, all go to the starts.
    async fn confine_commits(&self, keys: &[Key], ends: Option<&[Offset]>) -> Result<()> {
        let starts = ends_of(keys, self.locate_all(keys).await?.iter().map(|it| it.bounds.start));
        let ends = ends.map_or_else(|| starts.clone(), |ends| ends_of(keys, ends.iter().copied()));
        let moved = commits::select(&self.groups().await?, |_, topic, index, commit| {
            let offset = commit.offset.min(end_in(&ends, topic, index)?).max(end_in(&starts, topic, index)?);
            (offset != commit.offset).then(|| Commit { offset, note: String::new(), ..commit.clone() })
        });
        self.commit_under(Warrant { term: self.term(), cut: None }, &moved).await
    }

    /// After a restore or a forced promotion, offsets beyond the `copied` ends are given out anew. A consumer that kept its
    /// place from the lost history would skip the new records before it. So these partitions take no write until this has returned.
    ///
    /// It puts its question to `confirm`, and then removes the members that their groups have here. Those join again, and
    /// read their groups' commits once the topics are promoted.
    pub(crate) async fn await_new_consumers(
        &self,
        keys: &[Key],
        copied: &[Offset],
        confirm: impl FnOnce(&str) -> Result<()>,
    ) -> Result<()> {
        let names = BTreeSet::from_iter(keys.iter().map(|key| &key.topic.text));
        let Some(first) = names.first() else { return Ok(()) };
        let topics = first_and_count(first, names.len());
        confirm(&format!(
            "New records of {topics} get offsets that the lost cluster may have used. A consumer that has kept running since then \
             would skip them. Stop every consumer of these topics, or start it anew, and reset any position that is stored outside its group."
        ))
        .context("the topics take no writes yet")?;

        let is_restore = self.held.as_ref().is_some_and(|it| it.purpose == Purpose::Restore);
        let released = if is_restore { BTreeSet::new() } else { self.copies().await?.released };
        let reads_them = |group: &Group| {
            group
                .commits
                .keys()
                .chain(group.assigned.iter().map(|(topic, _)| topic))
                .any(|it| names.contains(it))
        };
        let mut earlier = self.groups_with_members().await?;
        earlier
            .retain(|name, group| !group.members.is_empty() && reads_them(group) && !released.contains(name));
        let evict = async |(name, group): (&String, &Group)| {
            let what =
                format!("remove {} of the group {name:?}; stop them", count(group.members.len(), "member"));
            self.needed(&what, self.evict(name, &group.members).await)
        };
        crate::at_once(&earlier, evict).await.into_iter().collect::<Result<()>>()?;
        if self.held.as_ref().is_some_and(|it| it.purpose == Purpose::ForcedPromotion) {
            self.confine_commits(keys, Some(copied)).await?;
        }

        let confirm_restart = async |(topic, ends)| {
            self.needed(
                "note that consumers were started anew",
                self.step(Step::ConfirmRestart { topic, ends }).await,
            )
        };
        crate::at_once(by_copy(keys, copied), confirm_restart).await.into_iter().collect()
    }

    async fn evict(&self, group: &str, members: &[String]) -> shoal_client::Result<()> {
        let members = members.iter().map(|id| MemberIdentity::default().with_member_id(id.clone().into()));
        let request = LeaveGroupRequest::default()
            .with_group_id(GroupId(group.to_owned().into()))
            .with_members(members.collect());
        let has_gone = |code| [UnknownMemberId, GroupIdNotFound].iter().any(|it| it.code() == code);
        let leaving = self.call_coordinator(group, &request, |response| {
            let codes = response.members.iter().map(|it| it.error_code).chain([response.error_code]);
            codes.filter(|&code| !has_gone(code)).try_for_each(|code| check(code, None))
        });
        leaving.await
    }

    /// Each copy comes with its source's highest leader epoch, and the keys are all their partitions. Their stages are deleted.
    /// Retention begins anew in those for which `renews_retention` says so. It returns once all their leaders take writes.
    pub(crate) async fn promote_copies(
        &self,
        copies: &[(&MirroredTopic, i32)],
        keys: &[Key],
        renews_retention: impl Fn(&MirroredTopic) -> bool,
    ) -> Result<()> {
        self.await_leaders(keys).await?;
        let ends = by_copy(keys, &self.ends(keys).await?);
        let promotions = Vec::from_iter(copies.iter().map(|&(copy, epoch)| {
            let promotion = Promotion {
                topic: copy.id,
                source_epoch: LeaderEpoch(epoch),
                ends: ends.get(&copy.id).cloned().unwrap_or_default(),
                renews_retention: renews_retention(copy),
            };
            (copy.name.clone(), promotion)
        }));
        let promote = |(name, promotion)| async move {
            self.needed(&format!("promote {name}"), self.step(Step::Promote(promotion)).await)
        };
        crate::at_once(promotions, promote).await.into_iter().collect::<Result<()>>()?;
        self.await_leaders(keys).await
    }

    /// Of a mirror's partitions: the names of the topics whose retention must begin anew with their promotion.
    pub(crate) async fn topics_to_renew(
        &self,
        keys: &[Key],
        selection: &Selection,
    ) -> Result<BTreeSet<String>> {
        Ok(to_renew(self.catalog(selection, false).await?.topics, self.unread_topics(keys).await?))
    }

    /// The names of the topics in which some group has yet to read to these partitions' ends.
    pub(crate) async fn unread_topics(&self, keys: &[Key]) -> Result<BTreeSet<String>> {
        let (groups, ends) = (self.groups().await?, ends_of(keys, self.ends(keys).await?));
        let commits = groups.values().flat_map(Group::all);
        let behind = commits.filter(|(topic, index, it)| Some(it.offset) < end_in(&ends, topic, *index));
        Ok(behind.map(|(topic, ..)| topic.clone()).collect())
    }

    /// Until the leaders of these partitions have every decision so far, and so have settled the writes of earlier terms.
    pub(crate) async fn await_leaders(&self, keys: &[Key]) -> Result<()> {
        let ask = |keys: Vec<Key>| async move {
            let first = self.locate(&keys).await;
            let heard = self.current_among(first.iter().flatten().map(|it| it.server).collect()).await;
            let checked = first.into_iter().zip(self.locate(&keys).await).map(|(first, again)| {
                let server = first?.server;
                match heard.contains(&server) && again?.server == server {
                    true => Ok(()),
                    false => Err("its leader has not heard of the last change".into()),
                }
            });
            checked.collect()
        };
        self.insist(keys, ask).await.map(drop)
    }

    pub(crate) async fn await_coordinators(&self, news: &str) -> Result<()> {
        let give_up = Instant::now() + self.client.config().patience;
        while !self.have_coordinators_heard().await {
            ensure!(Instant::now() < give_up, "a coordinator of groups has not heard that {news}");
            sleep(10 * self.client.config().retry_backoff).await;
        }
        Ok(())
    }

    /// The first list may be an old one, so a broker that has heard must give the same. Whoever is elected later has heard too.
    pub(crate) async fn have_coordinators_heard(&self) -> bool {
        let named_by = async |target| -> Option<BTreeSet<i32>> {
            self.client.ask_once(target, &Question::Coordinators).await.ok()
        };
        let Some(coordinators) = named_by(Target::Any).await else { return false };
        let Some(&first) = coordinators.first() else { return true };
        self.current_among(coordinators.clone()).await == coordinators
            && named_by(Target::Broker(BrokerId(first))).await == Some(coordinators)
    }

    /// Those whose metadata has every decision so far.
    pub(crate) async fn current_among(&self, brokers: BTreeSet<i32>) -> BTreeSet<i32> {
        let ask = async |broker| {
            let answer = self.client.ask_once(Target::Broker(BrokerId(broker)), &Question::IsCurrent).await;
            matches!(answer, Ok(true)).then_some(broker)
        };
        join_all(brokers.into_iter().filter(|&it| it >= 0).map(ask)).await.into_iter().flatten().collect()
    }
}

/// Nothing expires in a copy by itself. A source serves overdue records until their whole segment is, and a standby holds them
/// while no cut comes, so these would go at once. Compaction need wait only in the topics that some group has left `unread`.
fn to_renew(topics: BTreeMap<String, Topic>, unread: BTreeSet<String>) -> BTreeSet<String> {
    let expires = |topic: &Topic| topic.configs.get("cleanup.policy").is_none_or(|it| it.contains("delete"));
    topics.into_iter().filter(|(_, it)| expires(it)).map(|(name, _)| name).chain(unread).collect()
}

/// The keys are all partitions of their topics.
fn by_copy(keys: &[Key], offsets: &[Offset]) -> BTreeMap<Uuid, Vec<Offset>> {
    let mut all = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (key, &offset) in keys.iter().zip(offsets) {
        all.entry(key.topic.copy_id).or_default().insert(key.index, offset);
    }
    all.into_iter().map(|(topic, offsets)| (topic, offsets.into_values().collect())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `journal/bugs/planned-promotion-expires-what-a-group-has-yet-to-read.md`
    #[test]
    fn retention_begins_anew_wherever_records_could_expire_or_are_unread() {
        let topics = [("a", "delete"), ("b", "compact,delete"), ("c", "compact"), ("d", "compact")].map(
            |(name, policy)| {
                (
                    name.into(),
                    Topic { configs: [("cleanup.policy".into(), policy.into())].into(), ..Topic::default() },
                )
            },
        );
        assert_eq!(Vec::from_iter(to_renew(topics.into(), ["d".into()].into())), ["a", "b", "d"]);
    }
}
