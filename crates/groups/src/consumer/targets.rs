//! Making the members' targets, within the group's limits on work and memory.
//!
//! Topics come and grow without asking the groups, so the limits are kept here, and not only when a member asks for
//! more. A member that wants partitions which nobody can be given is *crowded out*, and its heartbeats are refused.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{PartitionId, TopicId};
use shoal_metadata::{Image, Operation, ResourceKind, Topic};

use super::member::Member;
use super::patterns::Patterns;
use super::{Consumer, Demand, Demands};
use crate::Refusal;
use crate::context::Context;
use crate::limits::{MOST_PAIRS_ASSIGNED, PARTITION_BYTES};
use crate::record::Key;

/// Members are numbered by their place in a list.
#[derive(Default)]
struct Wishes {
    demands: Demands,
    crowded_out: BTreeSet<usize>,
    /// Of a member and a topic, that were looked at.
    pairs: usize,
    /// The members whose patterns are left to others who have the same.
    spares: usize,
}

impl Consumer {
    /// What the members subscribe to, if we can tell.
    pub fn topics(&self, image: &Image) -> Option<BTreeSet<TopicId>> {
        let mut patterns = self.patterns.clone();
        patterns.update(image, patterns_of(self.members.values()));
        let wishes = Wishes::of(image, &patterns, &Vec::from_iter(self.members.values()));
        (patterns.is_complete(image) && wishes.crowded_out.is_empty())
            .then(|| wishes.demands.into_keys().collect())
    }

    /// Makes the targets anew, and starts an epoch if any differs.
    pub(super) fn assign(&mut self, cx: &mut Context) {
        self.assign_for(cx, None).expect("only a caller is refused");
    }

    /// Likewise, but no target changes if the caller is crowded out.
    pub(super) fn assign_for(&mut self, cx: &mut Context, caller: Option<&str>) -> Result<(), Refusal> {
        let (image, allowed) = (cx.world.image, self.bytes_of_topics() + cx.room);
        cx.world.shared.effort += self.patterns.update(image, patterns_of(self.members.values()));
        cx.reshaped = true;
        let is_complete = self.patterns.is_complete(image);
        // By lasting name, so that a static member's restart does not move its range.
        let mut members = Vec::from_iter(self.members.iter());
        members.sort_by_key(|&(id, member)| member.profile.instance.as_ref().unwrap_or(id));
        let (ids, members): (Vec<_>, Vec<_>) = members.into_iter().unzip();

        let mut wishes = Wishes::of(image, &self.patterns, &members);
        let partitions = wishes.fit(&members, allowed / PARTITION_BYTES);
        cx.world.shared.effort += wishes.pairs + partitions;
        // Matches can be found again, so a new coordinator that has no room for them still serves the group.
        if partitions * PARTITION_BYTES + self.patterns.bytes() > allowed {
            self.patterns.forget_matches();
            let waits = |&rank: &usize| !is_complete && members[rank].profile.pattern.is_some();
            wishes.crowded_out.extend((0..members.len()).filter(waits));
        }
        self.crowded_out = wishes.crowded_out.iter().map(|&rank| ids[rank].clone()).collect();
        if caller.is_some_and(|id| self.crowded_out.contains(id)) {
            self.assigned_at = None;
            return Err(Refusal::Full);
        }
        if std::mem::replace(&mut self.spares, wishes.spares) == 0 && self.spares > 0 {
            tracing::warn!(
                "the patterns of group {:?} match so many topics that {} of its members leave them to the others",
                cx.group,
                self.spares
            );
        }
        self.assigned_at = is_complete.then_some(cx.world.shared.topics_version);
        self.partitions = partitions;

        let before = Vec::from_iter(members.iter().map(|member| &member.target));
        let targets = self.assignor().assign(&wishes.demands, &before).into_iter().enumerate();
        let changed = targets.filter(|(rank, target)| target != before[*rank]);
        let changed = Vec::from_iter(changed.map(|(rank, target)| (ids[rank].clone(), target)));
        if !changed.is_empty() || self.epoch == 0 {
            self.epoch = crate::epoch::after(self.epoch);
            cx.save(Key::Consumer, &self.epoch);
        }
        for (id, target) in changed {
            let member = self.members.get_mut(&id).expect("targets are for members");
            member.target = target;
            cx.save(Key::ConsumerMember(&id), member);
        }
        Ok(())
    }
}

pub(super) fn patterns_of<'a>(members: impl Iterator<Item = &'a Member>) -> BTreeSet<&'a str> {
    members.filter_map(|member| member.profile.pattern.as_deref()).collect()
}

/// A user's rights may differ by host. So each match that the `first` of a kind may not see goes to one spare that may.
fn offer_hidden(
    image: &Image,
    members: &[&Member],
    first: usize,
    spares: &[usize],
    offered: &mut [Vec<TopicId>],
) {
    let profile = &members[first].profile;
    let Some(user) = profile.principal() else { return };
    let spare_at =
        BTreeMap::from_iter(spares.iter().filter_map(|&rank| Some((members[rank].profile.host()?, rank))));
    let (hosts, access) = (spare_at.keys().copied().collect(), image.access());
    let matches = offered[first].iter().filter_map(|&id| image.topic(id));
    for topic in Vec::from_iter(matches.filter(|topic| !profile.sees(image, topic))) {
        let host = access.allowed_host(user, &hosts, Operation::Describe, ResourceKind::Topic, &topic.name);
        if let Some(host) = host {
            offered[spare_at[&host]].push(topic.id);
        }
    }
}

impl Wishes {
    fn of(image: &Image, patterns: &Patterns, members: &[&Member]) -> Self {
        let mut wishes = Self::default();
        let offered = wishes.share_matches(image, patterns, members);
        for (rank, Member { profile, target, .. }) in members.iter().enumerate() {
            let matched = profile.pattern.iter().flat_map(|pattern| {
                // It keeps what it has of the topics on which its pattern has yet to be tried.
                let untried = target.range(PartitionId { topic: patterns.untried(pattern), index: 0 }..);
                offered[rank].iter().copied().chain(untried.map(|id| id.topic))
            });
            let seen = matched.filter_map(|id| image.topic(id)).filter(|topic| profile.sees(image, topic));
            let named = profile.topics.iter().filter_map(|name| image.topic_named(name));
            named.chain(seen).for_each(|topic| wishes.add(rank, topic));
        }
        wishes
    }

    /// The matches that count for each member. Past the limit on pairs, those with the same pattern and user stand in for
    /// each other: first comes one of each such kind, then a second, and so on.
    fn share_matches(
        &mut self,
        image: &Image,
        patterns: &Patterns,
        members: &[&Member],
    ) -> Vec<Vec<TopicId>> {
        self.pairs = members.iter().map(|member| member.profile.topics.len()).sum();
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for (rank, Member { profile, .. }) in members.iter().enumerate() {
            if let Some(pattern) = &profile.pattern {
                kinds.entry((pattern, profile.principal())).or_default().push(rank);
            }
        }
        let mut queue = Vec::from_iter(kinds.iter().flat_map(|((pattern, _), ranks)| {
            let matches = patterns.matches(pattern);
            ranks.iter().enumerate().map(move |(place, &rank)| (place, matches, rank))
        }));
        queue.sort_unstable_by_key(|&(place, matches, rank)| (place, matches.len(), rank));
        let mut offered = vec![Vec::new(); members.len()];
        for (_, matches, rank) in queue {
            if self.pairs < MOST_PAIRS_ASSIGNED {
                self.pairs += matches.len();
                offered[rank] = matches.to_vec();
            }
        }
        for ((pattern, _), ranks) in kinds {
            let matches = patterns.matches(pattern);
            match ranks.split_at(ranks.partition_point(|&rank| offered[rank].len() == matches.len())) {
                (_, []) => {}
                ([], unserved) => self.crowded_out.extend(unserved),
                (&[first, ..], spares) => {
                    self.spares += spares.len();
                    self.pairs += matches.len();
                    offer_hidden(image, members, first, spares, &mut offered);
                }
            }
        }
        offered
    }

    fn add(&mut self, rank: usize, topic: &Topic) {
        let partitions = topic.partitions.len() as u32;
        let demand = self.demands.entry(topic.id).or_insert(Demand { partitions, subscribers: Vec::new() });
        if demand.subscribers.last() != Some(&rank) {
            demand.subscribers.push(rank);
        }
    }

    /// Leaves out the new partitions of the topics that do not fit. Gives the number of those that are wanted or still held.
    fn fit(&mut self, members: &[&Member], most: usize) -> usize {
        let wanted: usize = self.demands.values().map(|demand| demand.partitions as usize).sum();
        let held = members.iter().flat_map(|member| member.holdings());
        let unwanted = held.filter(|id| !self.demands.contains_key(&id.topic)).count();
        if wanted + unwanted <= most {
            return wanted + unwanted;
        }
        let mut had = BTreeMap::new();
        for id in members.iter().flat_map(|member| member.target.iter().chain(member.holdings())) {
            if self.demands.get(&id.topic).is_some_and(|demand| id.index < demand.partitions) {
                let count: &mut u32 = had.entry(id.topic).or_default();
                *count = (id.index + 1).max(*count);
            }
        }
        let mut total = unwanted + had.values().map(|&count| count as usize).sum::<usize>();
        for (topic, demand) in &mut self.demands {
            let had = had.get(topic).copied().unwrap_or_default();
            let growth = (demand.partitions - had) as usize;
            if growth <= most.saturating_sub(total) {
                total += growth;
            } else {
                demand.partitions = had;
                self.crowded_out.extend(&demand.subscribers);
            }
        }
        total
    }
}
