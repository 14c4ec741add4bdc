//! Letting a member in, or back in, and deciding whether that takes a rebalance.

use std::time::Duration;

use shoal_base::mark;
use shoal_metadata::Image;

use super::member::Member;
use super::{Classic, PROMISE_BYTES, Phase, subscription};
use crate::consumer::Consumer;
use crate::context::Context;
use crate::embedded::{CONSUMERS, assigned, must_revoke};
use crate::limits::{LONGEST_ID, MEMBER_BYTES, MOST_MEMBERS, MOST_PROTOCOLS};
use crate::record::Key;
use crate::roster::Listed;
use crate::{Answer, Join, Joined, Outcome, Partitions, Refusal, Ticket};

/// How long the first member waits for those that were started along with it.
const GATHER: Duration = Duration::from_millis(500);

impl Classic {
    /// `None` if the member is to wait for the others.
    pub fn join(&mut self, cx: &mut Context, ticket: Ticket, join: Join) -> Result<Option<Answer>, Refusal> {
        check(cx, &join)?;
        let (can_skip_assigning, session, wants_id) =
            (join.can_skip_assigning, join.session, wants_id(&join));
        let (caller, protocol_type) = (join.caller.clone(), join.protocol_type.clone());
        let former_id = match &caller.instance {
            Some(_) if caller.member.is_empty() => self.members.holder_of(&caller.instance),
            None if caller.member.is_empty() || self.promised.contains_key(&caller.member) => None,
            _ => Some(self.member(&caller).map(|_| caller.member.clone())?),
        };
        let id = id_for(cx, &join);
        let mut member = Member::new(join);
        if let Some(former) = former_id.as_ref().map(|id| &self.members[id]) {
            (member.instance, member.assignment) = (former.instance.clone(), former.assignment.clone());
        }
        self.promised.remove(&id);
        cx.reshaped = true;
        self.check_fit(cx, former_id.as_deref(), &protocol_type, &member)?;
        member.keep_alive(cx);

        let Some(former_id) = former_id else {
            if wants_id {
                return Ok(Some(self.promise(cx, id, session)));
            }
            if self.is_empty() {
                self.gather_until = cx.wake_at(cx.now() + GATHER.min(member.rebalance_timeout));
            }
            return Ok(self.await_others(cx, ticket, id, protocol_type, member));
        };
        let (former, phase) = (&self.members[&former_id], self.generation.phase);
        if former_id == id {
            // A leader joins again to make the group rebalance, as when a topic has grown.
            let only_missed_its_answer = former.protocols == member.protocols
                && (phase == Phase::Syncing || phase == Phase::Stable && id != self.generation.leader);
            if only_missed_its_answer {
                mark!("groups: a classic member missed its answer");
                self.member(&caller)?.keep_alive(cx);
                return Ok(Some(Answer::Joined(self.joined(&id))));
            }
        } else {
            let was_handing_over = || {
                let subscription = former.metadata(&self.generation.protocol);
                subscription.is_some_and(|it| must_revoke(cx.world.image, it, &former.assignment))
            };
            let fits_its_place = phase == Phase::Stable
                && protocol_type == self.generation.protocol_type
                && member
                    .protocols
                    .iter()
                    .map(|(name, _)| name)
                    .eq(former.protocols.iter().map(|(name, _)| name))
                && (protocol_type != CONSUMERS
                    || subscription::are_alike(member.subscription(), former.subscription())
                        && !was_handing_over()
                        && !(former_id == self.generation.leader
                            && self.leaves_partitions_out(cx.world.image)));
            if fits_its_place {
                mark!("groups: a static classic member takes its old place");
                return Ok(Some(Answer::Joined(self.succeed(cx, former_id, id, member, can_skip_assigning))));
            }
            self.begin_joining(cx);
            self.remove(cx, &former_id, Refusal::FencedInstance);
        }
        Ok(self.await_others(cx, ticket, id, protocol_type, member))
    }

    /// Only the leader watches topics grow, and its successor never saw what they had before.
    fn leaves_partitions_out(&self, image: &Image) -> bool {
        let all: Option<Vec<_>> = self.members.values().map(|it| assigned(image, &it.assignment)).collect();
        let Some((topics, all)) = self.topics(image).zip(all) else { return false };
        let owned = Partitions::from_iter(all.into_iter().flatten().filter(|it| topics.contains(&it.topic)));
        owned.len() < topics.iter().filter_map(|&it| image.topic(it)).map(|it| it.partitions.len()).sum()
    }

    /// The same while the members are in a consumer group. The ids that were handed out stay here, and so outlast either change.
    pub fn join_consumers(&mut self, cx: &mut Context, consumers: &mut Consumer, join: Join) -> Outcome {
        check(cx, &join)?;
        cx.reshaped = true;
        let is_promised =
            join.caller.instance.is_none() && self.promised.remove(&join.caller.member).is_some();
        let former = if is_promised { None } else { consumers.place_of(&join.caller)? };
        let id = id_for(cx, &join);
        match wants_id(&join) {
            true if self.promised.len() >= MOST_MEMBERS || cx.room < PROMISE_BYTES => Err(Refusal::Full),
            true => Ok(self.promise(cx, id, join.session)),
            false => consumers.join(cx, former, id, join),
        }
    }

    fn promise(&mut self, cx: &mut Context, id: String, session: Duration) -> Answer {
        self.promised.insert(id.clone(), cx.wake_at(cx.now() + session));
        Answer::Named(id)
    }

    fn check_fit(
        &self,
        cx: &Context,
        former: Option<&str>,
        protocol_type: &str,
        member: &Member,
    ) -> Result<(), Refusal> {
        let others =
            || self.members.iter().filter(|(id, _)| Some(id.as_str()) != former).map(|(_, other)| other);
        let is_common = |protocol: &str| others().all(|other| other.metadata(protocol).is_some());
        if others().next().is_some() && protocol_type != self.generation.protocol_type
            || !member.protocols.iter().any(|(protocol, _)| is_common(protocol))
        {
            return Err(Refusal::NoCommonProtocol);
        }
        let growth = member.bytes().saturating_sub(former.map_or(0, |id| self.members[id].bytes()));
        let crowded = former.is_none() && self.members.len() + self.promised.len() >= MOST_MEMBERS;
        if crowded || growth > cx.room || member.bytes() > MEMBER_BYTES { Err(Refusal::Full) } else { Ok(()) }
    }

    fn await_others(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        id: String,
        protocol_type: String,
        member: Member,
    ) -> Option<Answer> {
        self.generation.protocol_type = protocol_type;
        if let Some(mut former) = self.members.insert(id.clone(), member) {
            former.tell(cx, Err(Refusal::Rebalancing));
        }
        self.begin_joining(cx);
        self.members.get_mut(&id).expect("it was just added").waiting = Some(ticket);
        self.end_joining_if_ready(cx);
        None
    }

    /// A static member has restarted, and takes over its own assignment without the others noticing.
    fn succeed(
        &mut self,
        cx: &mut Context,
        former_id: String,
        id: String,
        member: Member,
        can_skip: bool,
    ) -> Joined {
        // Should only some of these records last, the next coordinator rebalances.
        self.enter(cx, Phase::Syncing);
        self.remove(cx, &former_id, Refusal::FencedInstance);
        cx.save(Key::ClassicMember(&id), &member);
        self.members.insert(id.clone(), member);
        let leads = self.generation.leader == former_id;
        if leads {
            self.generation.leader.clone_from(&id);
        }
        self.enter(cx, Phase::Stable);
        match self.joined(&id) {
            // An old client would assign anew if it knew that it leads, and nobody would hear of it.
            joined if leads && !can_skip => Joined { leader: former_id, members: Vec::new(), ..joined },
            joined => Joined { skip_assigning: leads, ..joined },
        }
    }
}

fn wants_id(join: &Join) -> bool {
    join.takes_id_first && join.caller.member.is_empty() && join.caller.instance.is_none()
}

fn id_for(cx: &mut Context, Join { caller, client, .. }: &Join) -> String {
    match caller.member.is_empty() {
        true => cx.new_member_id(caller.instance.as_ref().unwrap_or(&client.name)),
        false => caller.member.clone(),
    }
}

fn check(cx: &Context, join: &Join) -> Result<(), Refusal> {
    let names = join.protocols.iter().map(|(name, _)| name).chain([&join.protocol_type]);
    let settings = cx.world.image.settings();
    if !(settings.shortest_session..=settings.longest_session).contains(&join.session) {
        Err(Refusal::InvalidSession)
    } else if join.protocol_type.is_empty() || join.protocols.len() > MOST_PROTOCOLS {
        Err(Refusal::NoCommonProtocol)
    } else if names.chain(&join.caller.instance).any(|name| name.len() > LONGEST_ID) {
        Err(Refusal::Invalid("A name is too long."))
    } else {
        Ok(())
    }
}
