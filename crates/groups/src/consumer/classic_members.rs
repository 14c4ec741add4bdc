//! The classic members of a consumer group, amid [a change of protocol](crate::migration).
//!
//! Such a member moves towards its target as any other does, but only when it joins, since only then does it say what it owns.
//! Its epoch is its generation, a heartbeat tells it when to join again, and it never leads.

use shoal_base::mark;

use super::Consumer;
use super::member::{ClassicProfile, Member, Profile};
use crate::context::Context;
use crate::embedded::{CONSUMERS, Subscription, write_assignment};
use crate::limits::{MEMBER_BYTES, PARTITION_BYTES};
use crate::migration::Migrant;
use crate::record::Key;
use crate::roster::Listed;
use crate::{Answer, Caller, Join, Joined, Outcome, Partitions, Refusal, Sync};

impl Consumer {
    /// The id of the member whose place the caller would take. `None` for a newcomer.
    pub fn place_of(&self, caller: &Caller) -> Result<Option<String>, Refusal> {
        if caller.member.is_empty() {
            return Ok(self.members.holder_of(&caller.instance));
        }
        self.check_classic(caller).map(|()| Some(caller.member.clone()))
    }

    /// Answers at once, since the member waits for nobody.
    pub fn join(&mut self, cx: &mut Context, former: Option<String>, id: String, join: Join) -> Outcome {
        let former = former.unwrap_or_else(|| id.clone());
        let others = self.members.iter().filter(|(other, _)| **other != former);
        let others = Vec::from_iter(others.filter_map(|(_, member)| member.classic.as_ref()));
        // They will need one when the group is theirs again.
        let has_common = join.protocols.iter().any(|(name, _)| others.iter().all(|other| other.speaks(name)));
        let first = join.protocols.first().filter(|_| has_common && join.protocol_type == CONSUMERS);
        let (protocol, metadata) = first.cloned().ok_or(Refusal::NoCommonProtocol)?;
        let subscription = Subscription::read(cx.world.image, &metadata).ok_or(Refusal::NoCommonProtocol)?;

        // A process that takes another's place owns nothing, whatever it remembers.
        let owned = if former == id { subscription.owned.clone() } else { Partitions::new() };
        let instance =
            self.members.get(&former).map_or(join.caller.instance, |it| it.profile.instance.clone());
        let profile = Profile::of_classic(instance, join.client, join.rebalance_timeout, subscription);
        let classic = ClassicProfile { session_timeout: join.session, protocols: join.protocols };
        self.set_profile(cx, &former, &id, profile, Some(classic))?.stepped_out = false;
        if let Err(refusal) = self.assign_for(cx, Some(&id)) {
            self.turn_away(cx, &id, true);
            return Err(refusal);
        }
        let member = self.members.get_mut(&id).expect("it was just admitted");
        mark!("groups: a classic member joins a consumer group");
        member.keep_alive(cx);
        member.reconcile(cx, self.epoch, Some(&owned), &mut self.taken);
        member.has_confirmed = false;
        cx.save(Key::ConsumerMember(&id), member);
        Ok(Answer::Joined(Joined {
            generation: member.epoch,
            protocol_type: join.protocol_type,
            protocol,
            leader: String::new(),
            member: id,
            skip_assigning: false,
            members: Vec::new(),
        }))
    }

    pub fn sync(&mut self, cx: &mut Context, sync: Sync) -> Outcome {
        let member = self.current_classic(cx, &sync.caller)?;
        let classic = member.classic.as_ref().expect("it is a classic member");
        let protocol = sync.protocol.unwrap_or_else(|| classic.protocols[0].0.clone());
        if !classic.speaks(&protocol) || sync.protocol_type.is_some_and(|given| given != CONSUMERS) {
            return Err(Refusal::NoCommonProtocol);
        }
        let assignment = write_assignment(cx.world.image, &member.assigned());
        Ok(Answer::Synced { protocol_type: CONSUMERS.to_owned(), protocol, assignment })
    }

    pub fn heartbeat(&mut self, cx: &mut Context, caller: &Caller) -> Outcome {
        self.current_classic(cx, caller)?.has_confirmed = true;
        if self.assigned_at != Some(cx.world.shared.topics_version) {
            self.assign(cx);
        }
        let member = self.members.get_mut(&caller.member).expect("it was just found");
        if !member.can_move(self.epoch, &self.taken) {
            member.rejoin_by = None;
            return Ok(Answer::Done);
        }
        member.allow_time_to_rejoin(cx);
        Err(Refusal::Rebalancing)
    }

    /// Takes in the members of a stable classic group. They keep their partitions, generation and sessions.
    pub fn take_in(&mut self, cx: &mut Context, epoch: i32, migrants: Vec<Migrant>) -> Result<(), Refusal> {
        assert!(self.is_empty(), "a group has members of one kind");
        let mut group = Self { epoch, ..Self::default() };
        if !migrants.iter().flat_map(|migrant| &migrant.assigned).all(|&id| group.taken.insert(id)) {
            return Err(Refusal::OWN_ASSIGNOR);
        }
        for migrant in migrants {
            let subscription = Subscription::read(cx.world.image, &migrant.protocols[0].1);
            let mut subscription = subscription.ok_or(Refusal::OWN_ASSIGNOR)?;
            // A cooperative member may still be letting go of these, which its leader has given to nobody.
            subscription.owned.retain(|&id| group.taken.insert(id));
            let (id, mut member) = (migrant.id.clone(), Member::from_migrant(migrant, epoch, subscription));
            member.allow_time_to_revoke(cx);
            group.members.insert(id, member);
        }
        group.partitions = group.taken.len();
        let is_too_large =
            |member: &Member| member.bytes() + member.target.len() * PARTITION_BYTES > MEMBER_BYTES;
        if group.members.values().any(is_too_large) {
            return Err(Refusal::Full);
        }
        cx.room = cx.room.checked_sub(group.bytes()).ok_or(Refusal::Full)?;
        cx.save(Key::Consumer, &epoch);
        group.members.iter().for_each(|(id, member)| cx.save(Key::ConsumerMember(id), member));
        *self = group;
        Ok(())
    }

    /// Its epoch and its members, once all are classic ones that have what they should and have heard of that epoch.
    /// They stay here until it is [cleared](Self::clear).
    pub fn migrants(&self) -> Option<(i32, Vec<Migrant>)> {
        let is_ready = |it: &Member| it.classic.is_some() && it.has_confirmed && it.is_settled(self.epoch);
        (!self.is_empty() && self.members.values().all(is_ready)).then(|| {
            (self.epoch, self.members.iter().filter_map(|(id, member)| member.migrant(id)).collect())
        })
    }

    pub fn clear(&mut self, cx: &mut Context) {
        self.members.keys().for_each(|id| cx.erase(Key::ConsumerMember(id)));
        *self = Self { epoch: self.epoch, ..Self::default() };
    }

    fn check_classic(&self, caller: &Caller) -> Result<(), Refusal> {
        self.check_member(&caller.member, &caller.instance)?;
        self.members[&caller.member].classic.as_ref().map(drop).ok_or(Refusal::UnknownMember)
    }

    fn current_classic(&mut self, cx: &mut Context, caller: &Caller) -> Result<&mut Member, Refusal> {
        self.check_classic(caller)?;
        let member = self.members.get_mut(&caller.member).expect("it was just found");
        if caller.epoch != Some(member.epoch) {
            return Err(Refusal::WrongGeneration);
        }
        member.keep_alive(cx);
        Ok(member)
    }
}
