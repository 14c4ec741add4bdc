//! The consumer protocol of KIP-848. The coordinator gives each member a target, and each moves towards its
//! own, heartbeat by heartbeat, while the others read on. A partition reaches its new owner only when the
//! old one has let go of it or has been expelled.

mod assignor;
mod beat;
mod dialect;
mod member;
mod patterns;

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{TopicId, mark};
use shoal_metadata::{Image, Topic};

pub use self::assignor::Assignor;
pub(crate) use self::assignor::{Demand, Demands};
use self::member::Member;
use self::patterns::Patterns;
use crate::context::Context;
use crate::fence::Fence;
use crate::record::Key;
use crate::silence::Session;
use crate::{Answer, Caller, Kind, Members, Partitions, Refusal, State, Summary};

#[derive(Default)]
pub struct Consumer {
    /// Grows whenever a target changes.
    epoch: i32,
    members: BTreeMap<String, Member>,
    /// The holdings of all members. No partition is held by two.
    taken: Partitions,
    patterns: Patterns,
    /// The version of the topics from which the targets were made. A new coordinator makes them again,
    /// and finds the same ones.
    assigned_at: Option<u64>,
}

impl Consumer {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.members.values().map(Member::bytes).sum()
    }

    pub fn check_committer(&self, caller: &Caller, partitions: &Partitions) -> Result<(), Refusal> {
        let member = self.members.get(&caller.member).ok_or(Refusal::UnknownMember)?;
        let epoch = caller.epoch.filter(|_| !member.stepped_out).ok_or(Refusal::StaleEpoch)?;
        let may = epoch == member.epoch || partitions.iter().all(|&id| member.has_held_since(epoch, id));
        if may { Ok(()) } else { Err(Refusal::StaleEpoch) }
    }

    pub fn check_reader(&self, caller: &Caller) -> Result<(), Refusal> {
        let member = self.members.get(&caller.member).ok_or(Refusal::UnknownMember)?;
        if caller.epoch == Some(member.epoch) { Ok(()) } else { Err(Refusal::StaleEpoch) }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let late = self.members.iter().filter(|(_, member)| member.deadline() <= cx.now());
        let late = Vec::from_iter(late.map(|(id, _)| id.clone()));
        late.iter().for_each(|id| self.expel(cx, id));
        mark!("groups: a late consumer is expelled", if !late.is_empty());
        if !late.is_empty() {
            self.assign(cx);
        }
        self.members.values().for_each(|member| _ = cx.wake_at(member.deadline()));
    }

    pub fn restore(&mut self, epoch: Option<i32>) {
        self.epoch = epoch.unwrap_or_default();
    }

    pub fn restore_member(&mut self, id: &str, member: Option<Member>, fence: Fence) {
        self.members.remove(id);
        if let Some(mut member) = member {
            member.fence = fence;
            self.members.insert(id.to_owned(), member);
        }
    }

    /// Of whoever holds the caller's instance, or else its id.
    pub fn fence_of(&mut self, caller: &Caller) -> Option<&mut Fence> {
        let holder = self.holder_of(&caller.instance).map(|(id, _)| id.clone());
        Some(&mut self.members.get_mut(holder.as_ref().unwrap_or(&caller.member))?.fence)
    }

    pub fn resume(&mut self, cx: &mut Context) {
        for member in self.members.values_mut() {
            mark!("groups: a new coordinator finds a consumer");
            self.taken.extend(member.holdings());
            member.keep_alive(cx);
            member.allow_time_to_revoke(cx);
        }
    }

    pub fn sessions(&mut self) -> impl Iterator<Item = (&String, &mut Session)> {
        self.members.iter_mut().map(|(id, member)| (id, &mut member.session))
    }

    pub fn session_of(&self, id: &str) -> Option<Session> {
        self.members.get(id).map(|member| member.session)
    }

    /// What the members subscribe to.
    pub fn topics(&mut self, image: &Image) -> BTreeSet<TopicId> {
        self.update_patterns(image);
        self.members
            .values()
            .flat_map(|member| self.subscriptions(image, member))
            .map(|topic| topic.id)
            .collect()
    }

    pub fn summary(&self) -> Summary {
        let state = match self.members.values().all(|member| member.is_settled(self.epoch)) {
            _ if self.is_empty() => State::Empty,
            true => State::Stable,
            false => State::Reconciling,
        };
        Summary { kind: Kind::Consumer, state, protocol_type: "consumer".to_owned() }
    }

    pub fn describe(&self) -> Members {
        let members = self.members.iter().map(|(id, member)| member.describe(id)).collect();
        Members::Consumer { epoch: self.epoch, assignor: self.assignor(), members }
    }

    /// LeaveGroup, by which an operator removes members, and a static one by its lasting name alone.
    pub fn remove(&mut self, cx: &mut Context, callers: &[Caller]) -> Answer {
        let outcomes = Vec::from_iter(callers.iter().map(|Caller { member, instance, .. }| {
            let id = match self.holder_of(instance) {
                Some((id, _)) if member.is_empty() => id.clone(),
                _ => self.check_member(member, instance).map(|()| member.clone())?,
            };
            self.expel(cx, &id);
            Ok(())
        }));
        if outcomes.iter().any(Result::is_ok) {
            self.assign(cx);
        }
        Answer::Left(outcomes)
    }

    fn check_member(&self, id: &str, instance: &Option<String>) -> Result<(), Refusal> {
        let is_caller = |member: &Member| instance.is_none() || member.profile.instance == *instance;
        if self.members.get(id).is_some_and(is_caller) {
            return Ok(());
        }
        Err(self.holder_of(instance).map_or(Refusal::UnknownMember, |_| Refusal::FencedInstance))
    }

    fn holder_of(&self, instance: &Option<String>) -> Option<(&String, &Member)> {
        instance.as_ref()?;
        self.members.iter().find(|(_, member)| member.profile.instance == *instance)
    }

    fn expel(&mut self, cx: &mut Context, id: &str) {
        if let Some(member) = self.members.remove(id) {
            member.holdings().for_each(|id| _ = self.taken.remove(id));
            cx.erase(Key::ConsumerMember(id));
        }
    }

    /// The one that most members ask for.
    fn assignor(&self) -> Assignor {
        let votes = |assignor| {
            self.members.values().filter(|member| member.profile.assignor == Some(assignor)).count()
        };
        if votes(Assignor::Range) > votes(Assignor::Uniform) { Assignor::Range } else { Assignor::Uniform }
    }

    /// Returns whether every pattern has now been tried on every topic.
    fn update_patterns(&mut self, image: &Image) -> bool {
        let in_use = self.members.values().filter_map(|member| member.profile.pattern.as_deref());
        self.patterns.update(image, in_use.collect())
    }

    /// It may name a topic twice. A pattern matches only what the member may know of.
    fn subscriptions<'a>(&'a self, image: &'a Image, member: &'a Member) -> impl Iterator<Item = &'a Topic> {
        let matched = member.profile.pattern.iter().flat_map(|pattern| self.patterns.matches(pattern));
        let named = member.profile.topics.iter().filter_map(|name| image.topic_named(name));
        named.chain(matched.filter_map(|&id| image.topic(id)).filter(|it| member.profile.sees(image, it)))
    }

    /// Makes the targets anew, and starts an epoch if any differs.
    fn assign(&mut self, cx: &mut Context) {
        let image = cx.world.image;
        self.assigned_at = self.update_patterns(image).then_some(cx.world.shared.topics_version);
        // By lasting name, so that a static member's restart does not move its range.
        let mut members = Vec::from_iter(&self.members);
        members.sort_by_key(|&(id, member)| member.profile.instance.as_ref().unwrap_or(id));

        let mut demands = Demands::new();
        for (rank, (_, member)) in members.iter().enumerate() {
            for topic in self.subscriptions(image, member) {
                let partitions = topic.partitions.len() as u32;
                let demand =
                    demands.entry(topic.id).or_insert(Demand { partitions, subscribers: Vec::new() });
                if demand.subscribers.last() != Some(&rank) {
                    demand.subscribers.push(rank);
                }
            }
        }
        let before = Vec::from_iter(members.iter().map(|(_, member)| &member.target));
        let targets = members.iter().zip(self.assignor().assign(&demands, &before));
        let changed = targets.filter(|((_, member), target)| member.target != *target);
        let changed = Vec::from_iter(changed.map(|((id, _), target)| (id.to_string(), target)));

        if !changed.is_empty() || self.epoch == 0 {
            self.epoch = crate::epoch::after(self.epoch);
            cx.save(Key::Consumer, &self.epoch);
        }
        for (id, target) in changed {
            let member = self.members.get_mut(&id).expect("targets are for members");
            member.target = target;
            cx.save(Key::ConsumerMember(&id), member);
        }
    }
}
