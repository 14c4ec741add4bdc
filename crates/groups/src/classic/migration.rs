//! The classic group's part in [a change of protocol](crate::migration).

use super::member::Member;
use super::{Classic, Generation, Phase};
use crate::Refusal;
use crate::context::Context;
use crate::embedded::{CONSUMERS, read_assignment, write_assignment};
use crate::migration::Migrant;
use crate::record::Key;

impl Classic {
    /// A static member has restarted with the consumer protocol. It waits for the rebalance, which must not wait for it.
    pub fn stop_waiting_for(&mut self, cx: &mut Context, instance: &Option<String>) {
        if self.generation.protocol_type == CONSUMERS
            && self.generation.phase != Phase::Stable
            && let Some(former) = self.members.holder_of(instance)
        {
            self.begin_joining(cx);
            self.remove(cx, &former, Refusal::FencedInstance);
            self.end_joining_if_ready(cx);
            cx.reshaped = true;
        }
    }

    /// Its generation and its members, which stay here until it is [cleared](Self::clear).
    pub fn migrants(&self, cx: &Context) -> Result<(i32, Vec<Migrant>), Refusal> {
        if self.generation.protocol_type != CONSUMERS {
            return Err(Refusal::OtherKind("The group's members are not consumers."));
        }
        if self.generation.phase != Phase::Stable {
            return Err(Refusal::Unsettled);
        }
        let migrant = |(id, member): (&String, &Member)| -> Result<Migrant, Refusal> {
            let assigned = read_assignment(
                cx.world.image,
                &member.assignment,
                member.metadata(&self.generation.protocol),
            )
            .ok_or(Refusal::OWN_ASSIGNOR)?;
            Ok(member.migrant(id, assigned))
        };
        Ok((self.generation.number, self.members.iter().map(migrant).collect::<Result<_, _>>()?))
    }

    /// The members have all heard of this generation. They then join again, so that their own assignor takes over.
    pub fn take_in(&mut self, cx: &mut Context, number: i32, migrants: Vec<Migrant>) {
        assert!(self.is_empty(), "a group has members of one kind");
        self.generation = Generation { number, protocol_type: CONSUMERS.to_owned(), ..Generation::default() };
        for migrant in migrants {
            let (id, assignment) = (migrant.id.clone(), write_assignment(cx.world.image, &migrant.assigned));
            let member = Member::from_migrant(migrant, assignment);
            cx.save(Key::ClassicMember(&id), &member);
            self.members.insert(id, member);
        }
        self.begin_joining(cx);
    }

    pub fn clear(&mut self, cx: &mut Context) {
        for id in Vec::from_iter(self.members.keys().cloned()) {
            self.remove(cx, &id, Refusal::Rebalancing);
        }
        self.enter(cx, Phase::Stable);
    }
}
