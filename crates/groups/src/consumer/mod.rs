//! The consumer protocol of KIP-848. The coordinator gives each member a target, and each moves towards its
//! own, heartbeat by heartbeat, while the others read on. A partition reaches its new owner only when the
//! old one has let go of it or has been expelled.

mod assignor;
mod beat;
mod classic_members;
mod dialect;
mod member;
mod patterns;
mod targets;

use std::collections::BTreeSet;

use shoal_base::mark;

pub use self::assignor::Assignor;
pub(crate) use self::assignor::{Demand, Demands};
use self::member::Member;
pub use self::patterns::NamePattern;
use self::patterns::Patterns;
use crate::context::Context;
use crate::last_change::LastChange;
use crate::limits::PARTITION_BYTES;
use crate::record::Key;
use crate::roster::Roster;
use crate::silence::Session;
use crate::{Answer, Caller, Kind, Members, Partitions, Refusal, State, Summary};

#[derive(Default)]
pub struct Consumer {
    /// Grows whenever a target changes.
    epoch: i32,
    members: Roster<Member>,
    /// The holdings of all members. No partition is held by two.
    taken: Partitions,
    /// Those that are in a target or held. Each has its room from the start, so moving it takes none.
    partitions: usize,
    patterns: Patterns,
    /// The members that want more than the group can be given.
    crowded_out: BTreeSet<String>,
    /// How many members leave their patterns to others.
    spares: usize,
    /// The version of the topics from which the targets were made. A new coordinator makes them again,
    /// and finds the same ones.
    assigned_at: Option<u64>,
}

impl Consumer {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.members.bytes() + self.bytes_of_topics()
    }

    fn bytes_of_topics(&self) -> usize {
        self.partitions * PARTITION_BYTES + self.patterns.bytes()
    }

    /// Gives back the room of what nobody wants or holds any more.
    pub fn take_stock(&mut self) {
        self.patterns.keep_only(&targets::patterns_of(self.members.values()));
        if self.members.values().all(|member| member.is_settled(self.epoch)) {
            self.partitions = self.taken.len();
        }
    }

    pub fn check_committer(&self, caller: &Caller, partitions: &Partitions) -> Result<(), Refusal> {
        let member = self.members.get(&caller.member).ok_or(Refusal::UnknownMember)?;
        let stale = if member.classic.is_some() { Refusal::WrongGeneration } else { Refusal::StaleEpoch };
        let epoch = caller.epoch.filter(|_| !member.stepped_out).ok_or(stale)?;
        let may = epoch == member.epoch || partitions.iter().all(|&id| member.has_held_since(epoch, id));
        if may { Ok(()) } else { Err(stale) }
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

    pub fn restore_member(&mut self, id: &str, member: Option<Member>, fence: LastChange) {
        self.members.remove(id);
        if let Some(mut member) = member {
            member.fence = fence;
            self.members.insert(id.to_owned(), member);
        }
    }

    /// Of whoever holds the caller's instance, or else its id.
    pub fn fence_of(&mut self, caller: &Caller) -> Option<&mut LastChange> {
        let holder = self.members.holder_of(&caller.instance);
        Some(&mut self.members.get_mut(holder.as_ref().unwrap_or(&caller.member))?.fence)
    }

    pub fn resume(&mut self, cx: &mut Context) {
        for member in self.members.values_mut() {
            mark!("groups: a new coordinator finds a consumer");
            self.taken.extend(member.holdings());
            member.keep_alive(cx);
            member.allow_time_to_revoke(cx);
        }
        let wanted = self.members.values().flat_map(|member| &member.target);
        self.partitions = self.taken.len() + wanted.filter(|id| !self.taken.contains(id)).count();
    }

    pub fn sessions(&mut self) -> impl Iterator<Item = (&String, &mut Session)> {
        self.members.iter_mut().map(|(id, member)| (id, &mut member.session))
    }

    pub fn session_of(&self, id: &str) -> Option<Session> {
        self.members.get(id).map(|member| member.session)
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
            let id = match self.members.holder_of(instance) {
                Some(id) if member.is_empty() => id,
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
        Err(self.members.holder_of(instance).map_or(Refusal::UnknownMember, |_| Refusal::FencedInstance))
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
}
