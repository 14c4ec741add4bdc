//! A member of a consumer group, and its steps towards its target.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_base::{Moment, PartitionId, mark, or_default};
use shoal_metadata::{Caller as User, Image, Operation, ResourceKind, Topic};

use crate::context::Context;
use crate::embedded::Subscription;
use crate::last_change::LastChange;
use crate::limits::{CONSUMER_SESSION, bytes_of_protocols};
use crate::migration::Migrant;
use crate::roster::Listed;
use crate::silence::Session;
use crate::{Assignor, Beat, Client, ConsumerMember, Partitions, Refusal};

/// So many more answers repeat an assignment that may not have been heard, before any of it is taken back.
const REPEATS_BEFORE_REVOKING: u8 = 2;

/// What a member says of itself.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub instance: Option<String>,
    client: Client,
    /// Kept only with a pattern.
    user: Option<User>,
    rack: Option<String>,
    rebalance_timeout: Duration,
    pub topics: BTreeSet<String>,
    pub pattern: Option<String>,
    pub assignor: Option<Assignor>,
}

/// What a member of the classic protocol says besides.
#[derive(Serialize, Deserialize)]
pub struct ClassicProfile {
    pub session_timeout: Duration,
    /// Never empty.
    pub protocols: Vec<(String, Bytes)>,
}

impl ClassicProfile {
    pub fn speaks(&self, protocol: &str) -> bool {
        self.protocols.iter().any(|(name, _)| name == protocol)
    }

    pub fn bytes(&self) -> usize {
        bytes_of_protocols(&self.protocols)
    }
}

/// Each partition, with the member's epoch when it got it.
type Holdings = BTreeMap<PartitionId, i32>;

#[derive(Default)]
pub struct Member {
    pub profile: Profile,
    pub epoch: i32,
    previous_epoch: i32,
    pub stepped_out: bool,
    pub target: Partitions,
    assigned: Holdings,
    /// It was told to give these up, and has not said that it has.
    revoking: Holdings,
    /// Since cluster version 12.
    pub classic: Option<ClassicProfile>,
    /// It has told this coordinator that it owns just what it is assigned. A classic one has named its epoch in a heartbeat.
    pub has_confirmed: bool,
    /// For a classic one that was told to join again.
    pub rejoin_by: Option<Moment>,
    /// Counts up to [`REPEATS_BEFORE_REVOKING`].
    repeats: u8,
    pub session: Session,
    /// Counts only while it is revoking.
    revoke_by: Moment,
    pub fence: LastChange,
}

shoal_base::stored_form! {
    struct Member {
        profile: Profile,
        epoch: i32,
        previous_epoch: i32,
        stepped_out: bool,
        target: Partitions,
        assigned: Holdings,
        revoking: Holdings,
        #[serde(deserialize_with = "or_default")]
        classic: Option<ClassicProfile>,
    }
    without has_confirmed, rejoin_by, repeats, session, revoke_by, fence
}

impl Profile {
    pub fn of_classic(
        instance: Option<String>,
        client: Client,
        rebalance_timeout: Duration,
        Subscription { topics, rack, .. }: Subscription,
    ) -> Self {
        Self { instance, client, rack, rebalance_timeout, topics, ..Self::default() }
    }

    /// `None` for the usual heartbeat, which says nothing new.
    pub fn updated(&self, beat: &Beat) -> Option<Self> {
        let Beat { rack, rebalance_timeout, topics, pattern, assignor, .. } = beat;
        if rack.is_none()
            && rebalance_timeout.is_none()
            && topics.is_none()
            && pattern.is_none()
            && assignor.is_none()
            && (self.pattern.is_none() || self.user == beat.user)
        {
            return None;
        }
        let pattern = pattern.as_ref().or(self.pattern.as_ref()).filter(|pattern| !pattern.is_empty());
        let updated = Self {
            user: pattern.and(beat.user.clone()),
            instance: self.instance.clone().or_else(|| beat.instance.clone()),
            client: beat.client.clone(),
            rack: rack.as_ref().or(self.rack.as_ref()).cloned(),
            rebalance_timeout: rebalance_timeout.unwrap_or(self.rebalance_timeout),
            topics: topics.as_ref().unwrap_or(&self.topics).clone(),
            pattern: pattern.cloned(),
            assignor: assignor.or(self.assignor),
        };
        Some(updated).filter(|updated| updated != self)
    }

    pub fn principal(&self) -> Option<&str> {
        self.user.as_ref().map(|user| user.principal.as_str())
    }

    pub fn host(&self) -> Option<IpAddr> {
        self.user.as_ref().map(|user| user.host.to_canonical())
    }

    pub fn sees(&self, image: &Image, topic: &Topic) -> bool {
        self.user.as_ref().is_none_or(|User { principal, host }| {
            image.access().allows(principal, *host, Operation::Describe, ResourceKind::Topic, &topic.name)
        })
    }

    pub fn wants_more_than(&self, before: &Self) -> bool {
        self.topics.len() > before.topics.len() || self.pattern.is_some() && self.pattern != before.pattern
    }

    pub fn bytes(&self) -> usize {
        let texts = self.topics.iter().chain(&self.pattern).chain(&self.rack).chain([&self.client.name]);
        // The group has a copy of the pattern.
        let texts = texts.chain(self.user.iter().map(|user| &user.principal)).chain(&self.pattern);
        1024 + texts.map(|text| 48 + text.len()).sum::<usize>()
    }
}

impl Listed for Member {
    fn instance(&self) -> Option<&String> {
        self.profile.instance.as_ref()
    }

    /// The group counts the partitions.
    fn bytes(&self) -> usize {
        self.profile.bytes() + self.classic.as_ref().map_or(0, ClassicProfile::bytes)
    }
}

impl Member {
    /// It is still giving up what its subscription owns.
    pub fn from_migrant(migrant: Migrant, epoch: i32, subscription: Subscription) -> Self {
        let held = |partitions: &Partitions| partitions.iter().map(|&id| (id, epoch)).collect();
        let Migrant { instance, client, session_timeout, rebalance_timeout, protocols, .. } = migrant;
        Self {
            epoch,
            previous_epoch: epoch,
            assigned: held(&migrant.assigned),
            revoking: held(&subscription.owned),
            target: migrant.assigned,
            profile: Profile::of_classic(instance, client, rebalance_timeout, subscription),
            classic: Some(ClassicProfile { session_timeout, protocols }),
            session: migrant.session,
            fence: migrant.fence,
            ..Self::default()
        }
    }

    pub fn migrant(&self, id: &str) -> Option<Migrant> {
        let ClassicProfile { session_timeout, protocols } = self.classic.as_ref()?;
        Some(Migrant {
            id: id.to_owned(),
            instance: self.profile.instance.clone(),
            client: self.profile.client.clone(),
            session_timeout: *session_timeout,
            rebalance_timeout: self.profile.rebalance_timeout,
            protocols: protocols.clone(),
            assigned: self.assigned(),
            session: self.session,
            fence: self.fence,
        })
    }

    /// By another process with its instance. A static member of the classic protocol restarts without a word.
    pub fn may_be_succeeded(&self) -> bool {
        self.stepped_out || self.classic.is_some()
    }

    pub fn assigned(&self) -> Partitions {
        self.assigned.keys().copied().collect()
    }

    /// Whether the member is known to have heard its assignment. `owned` is what it says that it has, if it says.
    pub fn confirm(&mut self, has_changed: bool, owned: Option<&Partitions>) -> bool {
        self.has_confirmed = match owned {
            Some(owned) => owned.iter().eq(self.assigned.keys()),
            None => self.has_confirmed && !has_changed,
        };
        self.has_confirmed
    }

    /// What no other member may be given.
    pub fn holdings(&self) -> impl Iterator<Item = &PartitionId> {
        self.assigned.keys().chain(self.revoking.keys())
    }

    pub fn is_settled(&self, group_epoch: i32) -> bool {
        // In the group's epoch it holds nothing beyond its target.
        self.epoch == group_epoch && self.revoking.is_empty() && self.assigned.len() == self.target.len()
    }

    /// Whether a step towards its target waits only for itself.
    pub fn can_move(&self, group_epoch: i32, taken: &Partitions) -> bool {
        self.epoch != group_epoch
            || !self.revoking.is_empty()
            || !self.is_settled(group_epoch) && !self.target.is_subset(taken)
    }

    /// The previous epoch will do if the member merely missed the answer that ended it.
    pub fn check_epoch(&self, epoch: i32, owned: Option<&Partitions>) -> Result<(), Refusal> {
        let owns_no_more =
            || owned.is_some_and(|owned| owned.iter().all(|id| self.assigned.contains_key(id)));
        let believable = epoch == self.epoch || epoch == self.previous_epoch && owns_no_more();
        if believable && !self.stepped_out { Ok(()) } else { Err(Refusal::FencedEpoch) }
    }

    /// A commit may cross the answer that raises the epoch. It is good if the partition has been the
    /// member's ever since.
    pub fn has_held_since(&self, epoch: i32, id: PartitionId) -> bool {
        let since = self.assigned.get(&id).or(self.revoking.get(&id));
        since.is_some_and(|&since| crate::epoch::is_between(epoch, since, self.epoch))
    }

    /// Goes as far towards the target as is safe, and returns whether it moved. It enters the group's epoch
    /// only once it has let go of what is no longer its own, and takes only what nobody has `taken`.
    pub fn reconcile(
        &mut self,
        cx: &mut Context,
        group_epoch: i32,
        owned: Option<&Partitions>,
        taken: &mut Partitions,
    ) -> bool {
        let mut moved = self.release(owned, taken);
        if self.revoking.is_empty() && self.epoch != group_epoch {
            if owned.is_none() && self.must_hear_again(cx.world.image) {
                self.repeats += 1;
                return moved;
            }
            self.repeats = 0;
            self.revoking.extend(self.assigned.extract_if(.., |id, _| !self.target.contains(id)));
            // It may never have heard of a topic that has gone, and would then not say that it has let go.
            let gone = self.revoking.extract_if(.., |id, _| cx.world.image.topic(id.topic).is_none());
            gone.for_each(|(id, _)| _ = taken.remove(&id));
            self.release(owned, taken);
            if self.revoking.is_empty() {
                (self.previous_epoch, self.epoch) = (self.epoch, group_epoch);
            } else {
                self.allow_time_to_revoke(cx);
            }
            moved = true;
        }
        if self.revoking.is_empty() && !self.is_settled(group_epoch) {
            for &id in self.target.iter().filter(|&&id| taken.insert(id)) {
                self.assigned.insert(id, self.epoch);
                moved = true;
            }
        }
        moved
    }

    /// A member that never heard of a partition would not say that it has let go of it. But one that has heard need not
    /// say so again to a new coordinator, so this does not wait for its word.
    fn must_hear_again(&self, image: &Image) -> bool {
        let must_go = |id: &PartitionId| !self.target.contains(id) && image.topic(id.topic).is_some();
        !self.has_confirmed && self.repeats < REPEATS_BEFORE_REVOKING && self.assigned.keys().any(must_go)
    }

    /// Frees what it was revoking, if it owns none of that. Returns whether it did.
    pub fn release(&mut self, owned: Option<&Partitions>, taken: &mut Partitions) -> bool {
        let done = !self.revoking.is_empty()
            && owned.is_some_and(|owned| self.revoking.keys().all(|id| !owned.contains(id)));
        if done {
            mark!("groups: a consumer gives up partitions");
            std::mem::take(&mut self.revoking).keys().for_each(|id| _ = taken.remove(id));
        }
        done
    }

    pub fn keep_alive(&mut self, cx: &mut Context) {
        let usual = cx.world.image.settings().consumer_session.unwrap_or(CONSUMER_SESSION.get());
        self.session = Session::begin(cx, self.classic.as_ref().map_or(usual, |it| it.session_timeout));
    }

    pub fn allow_time_to_rejoin(&mut self, cx: &mut Context) {
        self.rejoin_by.get_or_insert(cx.now() + self.profile.rebalance_timeout);
        cx.wake_at(self.deadline());
    }

    pub fn allow_time_to_revoke(&mut self, cx: &mut Context) {
        self.revoke_by = cx.now() + self.profile.rebalance_timeout;
        cx.wake_at(self.deadline());
    }

    /// When it is expelled, unless it speaks up or lets go.
    pub fn deadline(&self) -> Moment {
        let expires = self.rejoin_by.map_or(self.session.expires, |by| by.min(self.session.expires));
        if self.revoking.is_empty() { expires } else { expires.min(self.revoke_by) }
    }

    pub fn describe(&self, id: &str) -> ConsumerMember {
        let Profile { instance, client, rack, topics, pattern, .. } = self.profile.clone();
        let (epoch, assigned, target) =
            ((!self.stepped_out).then_some(self.epoch), self.assigned(), self.target.clone());
        let (id, is_classic) = (id.to_owned(), self.classic.is_some());
        ConsumerMember { id, instance, client, rack, epoch, topics, pattern, assigned, target, is_classic }
    }
}

#[cfg(test)]
shoal_golden::pin!("groups-consumer-member": Member);
