//! A group's members, and their partitions. Locks keep members apart, so an assignment is only advice, and changes at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{Moment, PartitionId, TopicId, mark};

use super::deal::deal;
use super::{Host, Key, Refusal};

const MOST_MEMBERS: usize = 5000;
/// Pairs of a member and a topic. A member that comes or goes has the pairs of its topics dealt anew.
const MOST_SUBSCRIPTIONS: usize = 50_000;
const LONGEST_ID: usize = 512;

#[derive(Clone, Debug)]
pub struct Beat {
    pub step: Step,
    pub member: String,
    /// Only that of a join counts.
    pub profile: Profile,
    /// `None` means "as before".
    pub topics: Option<BTreeSet<String>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Join,
    /// In this member epoch.
    Stay(i32),
    Leave,
}

/// Only for people to see.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub client: String,
    pub host: String,
    pub rack: Option<String>,
}

#[derive(Debug, PartialEq)]
pub struct Membership {
    pub epoch: i32,
    pub interval: Duration,
    /// Only if it may be news.
    pub assignment: Option<BTreeSet<PartitionId>>,
}

#[derive(Debug, PartialEq)]
pub struct Described {
    pub id: String,
    pub epoch: i32,
    pub profile: Profile,
    pub topics: Vec<String>,
    pub assigned: BTreeSet<PartitionId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Member {
    /// The group's, when the member last changed.
    epoch: i32,
    /// The group's, when the member's topics last changed.
    subscribed_in: i32,
    profile: Profile,
    /// Its partitions of each topic that it subscribes to.
    topics: BTreeMap<String, Vec<PartitionId>>,
}

#[derive(Default)]
struct Subscribed {
    members: BTreeSet<String>,
    /// The topic and its number of partitions, when those were last dealt.
    dealt: Option<(TopicId, usize)>,
}

#[derive(Default)]
pub struct Members {
    members: BTreeMap<String, Member>,
    topics: BTreeMap<String, Subscribed>,
    /// When each member's session ends.
    sessions: BTreeMap<String, Moment>,
    /// No session ends before this.
    alarm: Option<Moment>,
    epoch: i32,
    topics_version: Option<u64>,
    bytes: usize,
    subscriptions: usize,
}

impl Member {
    fn bytes(&self) -> usize {
        let Profile { client, rack, .. } = &self.profile;
        let topics = self.topics.iter().map(|(name, own)| LONGEST_ID + 2 * name.len() + size_of_val(&**own));
        3 * LONGEST_ID + client.len() + rack.as_ref().map_or(0, String::len) + topics.sum::<usize>()
    }

    /// Otherwise the client never saw the answer to the request that gave the member its topics. That request was a late
    /// one, which the client had given up, and may have undone a newer one.
    fn knows_its_topics(&self, told_epoch: i32) -> bool {
        (self.subscribed_in..=self.epoch).contains(&told_epoch)
    }

    fn assigned(&self) -> BTreeSet<PartitionId> {
        self.topics.values().flatten().copied().collect()
    }
}

impl Members {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn subscribe_to(&self, topic: &str) -> bool {
        self.topics.contains_key(topic)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.alarm
    }

    pub fn restore(&mut self, id: &str, member: Option<Member>) {
        self.remove(id);
        if let Some(member) = member {
            self.epoch = self.epoch.max(member.epoch);
            self.insert(id, member);
        }
    }

    pub fn resume(&mut self, host: &mut Host) {
        Vec::from_iter(self.members.keys().cloned()).iter().for_each(|id| self.renew_session(host, id));
    }

    pub fn beat(&mut self, host: &mut Host, beat: Beat) -> Result<Option<Membership>, Refusal> {
        let Beat { step, member: id, profile, topics } = beat;
        let known = self.members.get(&id);
        let is_news = |topics: &BTreeSet<String>| known.is_none_or(|it| !it.topics.keys().eq(topics));
        let (mut stale, mut changed) = (BTreeSet::new(), BTreeSet::new());
        match (step, topics) {
            _ if id.is_empty() || id.len() > LONGEST_ID => {
                return Err(Refusal::Invalid("The member's id is empty or too long."));
            }
            (Step::Join, None) => return Err(Refusal::Invalid("A member that joins must name its topics.")),
            (Step::Stay(_) | Step::Leave, _) if known.is_none() => return Err(Refusal::UnknownMember),
            (Step::Stay(epoch), None) if known.is_some_and(|it| !it.knows_its_topics(epoch)) => {
                return Err(Refusal::Fenced);
            }
            (Step::Leave, _) => {
                self.dismiss(host, vec![id]);
                return Ok(None);
            }
            (_, Some(topics)) if is_news(&topics) => {
                let profile = known.filter(|_| step != Step::Join).map_or(profile, |it| it.profile.clone());
                let kept =
                    |name: &String| known.and_then(|it| it.topics.get(name)).cloned().unwrap_or_default();
                let topics = topics.iter().map(|name| (name.clone(), kept(name))).collect();
                let member = Member { epoch: 0, subscribed_in: i32::MAX, profile, topics };
                self.check_room(host, known, &member)?;
                stale.extend(member.topics.keys().cloned().chain(self.remove(&id)));
                self.insert(&id, member);
                changed.insert(id.clone());
            }
            _ => {}
        }
        if self.topics_version.replace(host.topics_version) != Some(host.topics_version) {
            let reshaped = self.topics.iter().filter(|(name, it)| it.dealt != shape(host, name));
            stale.extend(reshaped.map(|(name, _)| name.clone()));
        }
        self.assign(host, stale, changed);
        self.renew_session(host, &id);
        let member = &self.members[&id];
        let assignment = (step != Step::Stay(member.epoch)).then(|| member.assigned());
        Ok(Some(Membership { epoch: member.epoch, interval: host.config.heartbeat, assignment }))
    }

    pub fn remove_silent(&mut self, host: &mut Host) {
        if self.alarm.is_some_and(|at| at <= host.now) {
            let silent = self.sessions.iter().filter(|(_, end)| **end <= host.now);
            let silent = Vec::from_iter(silent.map(|(id, _)| id.clone()));
            mark!("shares: a silent member is removed", if !silent.is_empty());
            self.dismiss(host, silent);
            self.alarm = self.sessions.values().min().copied();
        }
    }

    pub fn describe(&self) -> (i32, Vec<Described>) {
        let members = self.members.iter().map(|(id, it)| Described {
            id: id.clone(),
            epoch: it.epoch,
            profile: it.profile.clone(),
            topics: it.topics.keys().cloned().collect(),
            assigned: it.assigned(),
        });
        (self.epoch, members.collect())
    }

    fn check_room(&self, host: &Host, before: Option<&Member>, after: &Member) -> Result<(), Refusal> {
        let unread = after.topics.keys().filter(|name| !self.subscribe_to(name));
        let partitions: usize = unread.filter_map(|name| Some(shape(host, name)?.1)).sum();
        let bytes = after.bytes() + partitions * size_of::<PartitionId>();
        let others = self.subscriptions - before.map_or(0, |it| it.topics.len());
        let fits = (before.is_some() || self.members.len() < MOST_MEMBERS)
            && others + after.topics.len() <= MOST_SUBSCRIPTIONS
            && bytes <= before.map_or(0, Member::bytes) + host.room;
        fits.then_some(()).ok_or(Refusal::Full)
    }

    fn renew_session(&mut self, host: &Host, id: &str) {
        let end = host.now + host.config.session;
        self.sessions.insert(id.to_owned(), end);
        self.alarm = Some(self.alarm.map_or(end, |at| at.min(end)));
    }

    fn dismiss(&mut self, host: &mut Host, ids: Vec<String>) {
        let mut stale = BTreeSet::new();
        for id in ids {
            (host.write)(Key::Member(&id), None);
            self.sessions.remove(&id);
            stale.extend(self.remove(&id));
        }
        self.assign(host, stale, BTreeSet::new());
    }

    /// Deals these topics anew, and saves the members that this changes along with the `changed` ones.
    fn assign(&mut self, host: &mut Host, topics: BTreeSet<String>, mut changed: BTreeSet<String>) {
        for name in topics {
            let Some(subscribed) = self.topics.get_mut(&name) else { continue };
            subscribed.dealt = shape(host, &name);
            let (topic, partitions) = subscribed.dealt.unwrap_or((TopicId(0), 0));
            let former = subscribed.members.iter().enumerate().flat_map(|(at, id)| {
                let own = self.members[id].topics[&name].iter().filter(|it| it.topic == topic);
                own.map(move |it| (at, it.index as usize))
            });
            let pairs = deal(subscribed.members.len(), partitions, former, topic.0 as usize);
            for (at, id) in subscribed.members.iter().enumerate() {
                let dealt = pairs.range((at, 0)..(at + 1, 0));
                let dealt =
                    Vec::from_iter(dealt.map(|&(_, index)| PartitionId { topic, index: index as u32 }));
                let own =
                    self.members.get_mut(id).and_then(|it| it.topics.get_mut(&name)).expect("it subscribes");
                if *own != dealt {
                    self.bytes = self.bytes + size_of_val(&*dealt) - size_of_val(&**own);
                    *own = dealt;
                    changed.insert(id.clone());
                }
            }
        }
        if !changed.is_empty() {
            self.epoch = self.epoch.checked_add(1).unwrap_or(1);
        }
        for id in changed {
            let member = self.members.get_mut(&id).expect("only members change");
            member.epoch = self.epoch;
            // For new topics, and for epochs that have wrapped.
            member.subscribed_in = member.subscribed_in.min(self.epoch);
            host.save(Key::Member(&id), member);
        }
    }

    fn insert(&mut self, id: &str, member: Member) {
        self.bytes += member.bytes();
        self.subscriptions += member.topics.len();
        for name in member.topics.keys() {
            self.topics.entry(name.clone()).or_default().members.insert(id.to_owned());
        }
        self.members.insert(id.to_owned(), member);
    }

    /// Returns its topics.
    fn remove(&mut self, id: &str) -> Vec<String> {
        let Some(member) = self.members.remove(id) else { return Vec::new() };
        self.bytes -= member.bytes();
        self.subscriptions -= member.topics.len();
        for name in member.topics.keys() {
            if self.topics.get_mut(name).is_some_and(|it| it.members.remove(id) && it.members.is_empty()) {
                self.topics.remove(name);
            }
        }
        member.topics.into_keys().collect()
    }
}

fn shape(host: &Host, topic: &str) -> Option<(TopicId, usize)> {
    host.image.topic_named(topic).map(|it| (it.id, it.partitions.len()))
}
