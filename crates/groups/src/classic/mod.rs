//! The classic protocol. At every change all members join again, and one of them, the leader, assigns the
//! partitions. The coordinator only passes their bytes along, so eager and cooperative assignors, and users
//! other than consumers, are all alike to it.

mod join;
mod member;
mod migration;
mod rebalance;
mod subscription;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shoal_base::{Moment, TopicId, mark};
use shoal_metadata::Image;

use self::member::Member;
use crate::context::Context;
use crate::embedded::CONSUMERS;
use crate::last_change::LastChange;
use crate::record::Key;
use crate::roster::Roster;
use crate::silence::Session;
use crate::{Answer, Caller, Kind, Members, Outcome, Refusal, State, Summary, Ticket};

/// What an id counts for that was handed out and not yet used.
const PROMISE_BYTES: usize = 256;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Phase {
    /// Also when there is no member.
    #[default]
    Stable,
    Joining,
    /// The leader is assigning.
    Syncing,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Generation {
    number: i32,
    phase: Phase,
    protocol_type: String,
    protocol: String,
    leader: String,
}

#[derive(Default)]
pub struct Classic {
    generation: Generation,
    members: Roster<Member>,
    /// Ids that were handed out and not yet used, and when they lapse.
    promised: BTreeMap<String, Moment>,
    /// Joining lasts at least until then.
    gather_until: Moment,
    /// When joining or syncing goes on without those who are late.
    phase_ends: Moment,
}

impl Classic {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn expects_newcomers(&self) -> bool {
        !self.promised.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.members.bytes() + PROMISE_BYTES * self.promised.len()
    }

    pub fn heartbeat(&mut self, cx: &mut Context, caller: &Caller) -> Outcome {
        self.current_member(caller)?.keep_alive(cx);
        if self.generation.phase == Phase::Joining { Err(Refusal::Rebalancing) } else { Ok(Answer::Done) }
    }

    /// Members commit while the group is joining, just before they give up their partitions.
    pub fn check_committer(&mut self, cx: &mut Context, caller: &Caller) -> Result<(), Refusal> {
        self.current_member(caller)?.keep_alive(cx);
        if self.generation.phase == Phase::Syncing { Err(Refusal::Rebalancing) } else { Ok(()) }
    }

    pub fn leave(&mut self, cx: &mut Context, callers: &[Caller]) -> Answer {
        let outcomes = callers.iter().map(|caller| {
            let id = match &caller.instance {
                // An operator removes a static member by its lasting name alone.
                Some(_) if caller.member.is_empty() => {
                    self.members.holder_of(&caller.instance).ok_or(Refusal::UnknownMember)?
                }
                _ if self.promised.remove(&caller.member).is_some() => return Ok(()),
                _ => self.member(caller).map(|_| caller.member.clone())?,
            };
            self.expel(cx, &id);
            Ok(())
        });
        let outcomes = outcomes.collect();
        cx.reshaped = true;
        self.end_joining_if_ready(cx);
        Answer::Left(outcomes)
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now();
        cx.reshaped |= self.promised.extract_if(.., |_, lapses| *lapses <= now).count() > 0;
        self.expel_all(cx, |member| member.waiting.is_none() && member.running.expires <= now);
        if self.generation.phase != Phase::Stable && self.phase_ends <= now {
            mark!("groups: a classic rebalance goes on without the late");
            self.go_on_without_the_late(cx);
        }
        self.end_joining_if_ready(cx);

        let sessions = self
            .members
            .values()
            .filter(|member| member.waiting.is_none())
            .map(|member| member.running.expires);
        let phase = [self.gather_until, self.phase_ends]
            .into_iter()
            .filter(|_| self.generation.phase != Phase::Stable);
        for at in sessions.chain(self.promised.values().copied()).chain(phase).filter(|&at| at > now) {
            cx.wake_at(at);
        }
    }

    pub fn restore(&mut self, generation: Option<Generation>) {
        self.generation = generation.unwrap_or_default();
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

    /// A stable group carries on. A rebalance starts again, since those who waited in it were sent away.
    pub fn resume(&mut self, cx: &mut Context) {
        self.members.values_mut().for_each(|member| member.keep_alive(cx));
        mark!("groups: a new coordinator finds a classic rebalance", if self.generation.phase != Phase::Stable);
        if std::mem::take(&mut self.generation.phase) != Phase::Stable {
            self.begin_joining(cx);
            self.end_joining_if_ready(cx);
        }
    }

    /// The session of a member that waits for us does not run.
    pub fn sessions(&mut self) -> impl Iterator<Item = (&String, &mut Session)> {
        let others = self.members.iter_mut().filter(|(_, member)| member.waiting.is_none());
        others.map(|(id, member)| (id, &mut member.running))
    }

    pub fn session_of(&self, id: &str) -> Option<Session> {
        self.members.get(id).filter(|member| member.waiting.is_none()).map(|member| member.running)
    }

    pub fn waiting(&self) -> impl Iterator<Item = Ticket> {
        self.members.values().filter_map(|member| member.waiting)
    }

    /// What the members subscribe to, if we can tell.
    pub fn topics(&self, image: &Image) -> Option<BTreeSet<TopicId>> {
        if !self.is_empty() && self.generation.protocol_type != CONSUMERS {
            return None;
        }
        let names = subscription::names(self.members.values().map(Member::subscription))?;
        Some(names.into_iter().filter_map(|name| Some(image.topic_named(name)?.id)).collect())
    }

    pub fn summary(&self) -> Summary {
        let state = match self.generation.phase {
            _ if self.is_empty() => State::Empty,
            Phase::Stable => State::Stable,
            Phase::Joining => State::PreparingRebalance,
            Phase::Syncing => State::CompletingRebalance,
        };
        Summary { kind: Kind::Classic, state, protocol_type: self.generation.protocol_type.clone() }
    }

    /// Subscriptions and assignments are shown only while they belong together.
    pub fn describe(&self) -> Members {
        let stable = self.generation.phase == Phase::Stable;
        let protocol = if stable { self.generation.protocol.clone() } else { String::new() };
        let mut members =
            Vec::from_iter(self.members.iter().map(|(id, member)| member.describe(id, &protocol)));
        if !stable {
            members.iter_mut().for_each(|member| member.assignment.clear());
        }
        Members::Classic { protocol, members }
    }

    fn member(&mut self, caller: &Caller) -> Result<&mut Member, Refusal> {
        let is_caller = |member: &Member| caller.instance.is_none() || member.instance == caller.instance;
        if !self.members.get(&caller.member).is_some_and(is_caller) {
            let usurper = self.members.holder_of(&caller.instance);
            return Err(usurper.map_or(Refusal::UnknownMember, |_| Refusal::FencedInstance));
        }
        self.members.get_mut(&caller.member).ok_or(Refusal::UnknownMember)
    }

    fn current_member(&mut self, caller: &Caller) -> Result<&mut Member, Refusal> {
        let is_current = caller.epoch == Some(self.generation.number);
        Some(self.member(caller)?).filter(|_| is_current).ok_or(Refusal::WrongGeneration)
    }

    fn expel_all(&mut self, cx: &mut Context, doomed: impl Fn(&Member) -> bool) {
        let doomed = self.members.iter().filter(|(_, member)| doomed(member)).map(|(id, _)| id.clone());
        for id in Vec::from_iter(doomed) {
            self.expel(cx, &id);
        }
    }

    fn expel(&mut self, cx: &mut Context, id: &str) {
        self.begin_joining(cx);
        self.remove(cx, id, Refusal::UnknownMember);
    }

    fn remove(&mut self, cx: &mut Context, id: &str, why: Refusal) {
        if let Some(mut member) = self.members.remove(id) {
            member.tell(cx, Err(why));
            cx.erase(Key::ClassicMember(id));
        }
    }
}
