//! The way from one generation to the next: joining, syncing, stable.

use std::cmp::Reverse;

use super::{Classic, Phase};
use crate::context::Context;
use crate::limits::MEMBER_BYTES;
use crate::record::Key;
use crate::{Answer, Joined, Refusal, Sync, Ticket};

impl Classic {
    pub(super) fn enter(&mut self, cx: &mut Context, phase: Phase) {
        self.generation.phase = phase;
        cx.save(Key::Classic, &self.generation);
        if phase != Phase::Stable {
            self.allow_time(cx);
        }
    }

    pub(super) fn begin_joining(&mut self, cx: &mut Context) {
        if self.generation.phase != Phase::Joining {
            self.members.values_mut().for_each(|member| member.tell(cx, Err(Refusal::Rebalancing)));
            self.enter(cx, Phase::Joining);
        }
    }

    pub(super) fn end_joining_if_ready(&mut self, cx: &mut Context) {
        if self.generation.phase == Phase::Joining
            && (self.is_empty() || self.gather_until <= cx.now())
            && self.members.values().all(|member| member.waiting.is_some())
        {
            self.end_joining(cx);
        }
    }

    /// A static member that is late to join keeps its place for as long as its session lasts.
    pub(super) fn go_on_without_the_late(&mut self, cx: &mut Context) {
        if self.generation.phase == Phase::Syncing {
            self.expel_all(cx, |member| member.waiting.is_none());
            return self.begin_joining(cx);
        }
        self.expel_all(cx, |member| member.waiting.is_none() && member.instance.is_none());
        if self.waiting().next().is_some() { self.end_joining(cx) } else { self.allow_time(cx) }
    }

    /// The answer comes when the leader has assigned, which it may have already.
    pub fn sync(&mut self, cx: &mut Context, ticket: Ticket, mut sync: Sync) -> Result<(), Refusal> {
        self.current_member(&sync.caller)?.keep_alive(cx);
        let generation = &self.generation;
        if sync.protocol_type.is_some_and(|given| given != generation.protocol_type)
            || sync.protocol.is_some_and(|given| given != generation.protocol)
        {
            return Err(Refusal::NoCommonProtocol);
        }
        if generation.phase == Phase::Joining {
            return Err(Refusal::Rebalancing);
        }
        let assigns = generation.phase == Phase::Syncing && generation.leader == sync.caller.member;
        if assigns {
            let sizes = || sync.assignments.values().map(|assignment| assignment.len());
            let freed: usize = self.members.values().map(|member| member.assignment.len()).sum();
            if sizes().any(|size| size > MEMBER_BYTES / 2) || sizes().sum::<usize>() > cx.room + freed {
                return Err(Refusal::Full);
            }
        }
        let member = self.member(&sync.caller)?;
        member.tell(cx, Err(Refusal::Rebalancing));
        member.waiting = Some(ticket);
        if assigns {
            for (id, member) in self.members.iter_mut() {
                member.assignment = sync.assignments.remove(id).unwrap_or_default();
                cx.save(Key::ClassicMember(id), member);
            }
            self.enter(cx, Phase::Stable);
        }
        if self.generation.phase == Phase::Stable {
            for member in self.members.values_mut().filter(|member| member.waiting.is_some()) {
                let (protocol_type, protocol) =
                    (self.generation.protocol_type.clone(), self.generation.protocol.clone());
                member.tell(
                    cx,
                    Ok(Answer::Synced { protocol_type, protocol, assignment: member.assignment.clone() }),
                );
            }
        }
        Ok(())
    }

    pub(super) fn joined(&self, id: &str) -> Joined {
        let generation = &self.generation;
        let everyone =
            || self.members.iter().map(|(id, member)| member.describe(id, &generation.protocol)).collect();
        Joined {
            generation: generation.number,
            protocol_type: generation.protocol_type.clone(),
            protocol: generation.protocol.clone(),
            leader: generation.leader.clone(),
            member: id.to_owned(),
            skip_assigning: false,
            members: if id == generation.leader { everyone() } else { Vec::new() },
        }
    }

    fn allow_time(&mut self, cx: &mut Context) {
        let longest = self.members.values().map(|member| member.rebalance_timeout).max();
        self.phase_ends = cx.now() + longest.unwrap_or_default();
        if self.phase_ends > cx.now() {
            cx.wake_at(self.phase_ends);
        }
    }

    fn end_joining(&mut self, cx: &mut Context) {
        let present = self.members.iter().filter(|(_, member)| member.waiting.is_some());
        let present = Vec::from_iter(present.map(|(id, _)| id.clone()));
        self.generation.number = crate::epoch::after(self.generation.number);
        self.generation.protocol = self.elect_protocol().unwrap_or_default();
        if !present.contains(&self.generation.leader) {
            self.generation.leader = present.first().cloned().unwrap_or_default();
        }
        self.enter(cx, if present.is_empty() { Phase::Stable } else { Phase::Syncing });
        for id in present {
            let joined = self.joined(&id);
            self.members.get_mut(&id).expect("it is present").tell(cx, Ok(Answer::Joined(joined)));
        }
    }

    /// Of those that all members speak, the one that most of them like best.
    fn elect_protocol(&self) -> Option<String> {
        let offered = self.members.values().next()?.protocols.iter().map(|(name, _)| name);
        let common =
            offered.filter(|name| self.members.values().all(|member| member.metadata(name).is_some()));
        let common = Vec::from_iter(common);
        let favourites = Vec::from_iter(self.members.values().filter_map(|member| {
            member.protocols.iter().map(|(name, _)| name).find(|name| common.contains(name))
        }));
        common
            .into_iter()
            .min_by_key(|name| Reverse(favourites.iter().filter(|&vote| vote == name).count()))
            .cloned()
    }
}
