//! The heartbeat, by which a member joins, subscribes, hears its assignment, lets go and leaves.

use std::time::Duration;

use shoal_base::mark;

use super::Consumer;
use super::member::{ClassicProfile, Member, Profile};
use crate::context::Context;
use crate::limits::{LONGEST_ID, MEMBER_BYTES, MOST_MEMBERS, MOST_SUBSCRIPTIONS};
use crate::record::Key;
use crate::roster::Listed;
use crate::{Answer, Beat, Outcome, Partitions, Refusal, Step};

const INTERVAL: Duration = Duration::from_secs(3);
/// For a member that waits for another to let go.
const EAGER_INTERVAL: Duration = Duration::from_millis(500);

impl Consumer {
    pub fn beat(&mut self, cx: &mut Context, mut beat: Beat) -> Outcome {
        let mut changed = match beat.step {
            Step::Join => self.admit(cx, &mut beat).map(|()| true)?,
            Step::Stay(epoch) => {
                let member = self.member(&beat)?;
                member.check_epoch(epoch, beat.owned.as_ref())?;
                let profile = member.profile.updated(&beat);
                profile
                    .map(|profile| self.set_profile(cx, &beat.member, &beat.member, profile, None))
                    .transpose()?
                    .is_some()
            }
            Step::Leave | Step::StepOut => return self.leave(cx, &beat),
        };
        let is_due = changed
            || self.assigned_at != Some(cx.world.shared.topics_version)
            || self.crowded_out.contains(&beat.member);
        if is_due && let Err(refusal) = self.assign_for(cx, Some(&beat.member)) {
            self.turn_away(cx, &beat.member, changed);
            return Err(refusal);
        }
        let member = self.members.get_mut(&beat.member).expect("it was found or admitted");
        member.keep_alive(cx);
        changed |= member.reconcile(cx, self.epoch, beat.owned.as_ref(), &mut self.taken);
        if changed {
            cx.save(Key::ConsumerMember(&beat.member), member);
        }
        // A client should say everything again when it may have missed an answer, but librdkafka does not.
        let has_heard = member.confirm(changed, beat.owned.as_ref());
        let may_have_missed =
            !has_heard || beat.rebalance_timeout.is_some() || beat.step != Step::Stay(member.epoch);
        Ok(Answer::Beat {
            epoch: member.epoch,
            interval: if member.is_settled(self.epoch) { INTERVAL } else { EAGER_INTERVAL },
            assignment: (changed || may_have_missed).then(|| member.assigned()),
            member: beat.member,
        })
    }

    /// One that has been in the group keeps what it holds until it leaves, or its session ends.
    pub(super) fn turn_away(&mut self, cx: &mut Context, id: &str, has_changed: bool) {
        let member = &self.members[id];
        if member.epoch == 0 {
            self.expel(cx, id);
        } else if has_changed {
            cx.save(Key::ConsumerMember(id), member);
        }
    }

    fn member(&mut self, beat: &Beat) -> Result<&mut Member, Refusal> {
        self.check_member(&beat.member, &beat.instance)?;
        self.members.get_mut(&beat.member).filter(|it| it.classic.is_none()).ok_or(Refusal::UnknownMember)
    }

    /// A member that joins again, or a static one that returns, keeps its assignment.
    fn admit(&mut self, cx: &mut Context, beat: &mut Beat) -> Result<(), Refusal> {
        if beat.rebalance_timeout.is_none() || beat.topics.is_none() && beat.pattern.is_none() {
            return Err(Refusal::Invalid("A member joins with a rebalance timeout and a subscription."));
        }
        if beat.instance.iter().chain([&beat.member]).any(|id| id.len() > LONGEST_ID) {
            return Err(Refusal::Invalid("An id is too long."));
        }
        if beat.member.is_empty() {
            beat.member = cx.new_member_id(&beat.client.name);
        }
        let former_id = match self.members.holder_of(&beat.instance) {
            Some(id) if id == beat.member => id,
            Some(id) if self.members[&id].may_be_succeeded() && !self.members.contains_key(&beat.member) => {
                id
            }
            Some(_) => return Err(Refusal::InstanceInUse),
            None => beat.member.clone(),
        };
        let profile = Profile::default().updated(beat).unwrap_or_default();
        self.set_profile(cx, &former_id, &beat.member, profile, None)?.stepped_out = false;
        beat.owned = Some(Partitions::new());
        Ok(())
    }

    /// Gives the member that was `former_id`, or else a new one, this id and profile, if there is room.
    pub(super) fn set_profile(
        &mut self,
        cx: &mut Context,
        former_id: &str,
        id: &str,
        profile: Profile,
        classic: Option<ClassicProfile>,
    ) -> Result<&mut Member, Refusal> {
        let former = self.members.get(former_id);
        let bytes = profile.bytes() + classic.as_ref().map_or(0, ClassicProfile::bytes);
        let growth = bytes.saturating_sub(former.map_or(0, Member::bytes));
        if growth > cx.room || bytes > MEMBER_BYTES || former.is_none() && self.members.len() >= MOST_MEMBERS
        {
            return Err(Refusal::Full);
        }
        let wants_more = former.is_none_or(|former| profile.wants_more_than(&former.profile));
        if wants_more
            && self.members.values().map(|member| self.count_topics(member)).sum::<usize>()
                >= MOST_SUBSCRIPTIONS
        {
            return Err(Refusal::Full);
        }
        profile.pattern.iter().try_for_each(|pattern| self.patterns.check(pattern))?;
        if former_id != id {
            cx.erase(Key::ConsumerMember(former_id));
        }
        let mut member = self.members.remove(former_id).unwrap_or_default();
        (member.profile, member.classic, member.rejoin_by) = (profile, classic, None);
        cx.room -= growth;
        self.members.insert(id.to_owned(), member);
        Ok(self.members.get_mut(id).expect("it was just added"))
    }

    fn count_topics(&self, Member { profile, .. }: &Member) -> usize {
        profile.topics.len()
            + profile.pattern.as_ref().map_or(0, |pattern| self.patterns.matches(pattern).len())
    }

    fn leave(&mut self, cx: &mut Context, beat: &Beat) -> Outcome {
        let is_static = self.member(beat)?.profile.instance.is_some();
        if beat.step == Step::StepOut && is_static {
            let member = self.members.get_mut(&beat.member).expect("it was just found");
            mark!("groups: a static consumer steps out");
            member.stepped_out = true;
            member.release(Some(&Partitions::new()), &mut self.taken);
            member.keep_alive(cx);
            cx.save(Key::ConsumerMember(&beat.member), member);
        } else {
            self.expel(cx, &beat.member);
            self.assign(cx);
        }
        Ok(Answer::Done)
    }
}
