//! What becomes of a copy that storage has found damaged. It serves all that it can read, and fetches the rest from a
//! replica that it is in session with, whichever of them leads: a session shows that two logs have one history.
//!
//! Meanwhile it stops being trusted, but only if another can take over. Offsets that no replica can supply raise
//! an alarm, and stop readers and new replicas until an operator gives them up. But if the object store has
//! them, the local start passes them instead.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Offset, PartitionId};
use shoal_metadata::{Fitness, ReassignmentRole, Replica, ReplicaState, Unreadable};
use shoal_storage::{Cutoffs, Log, Lookup, Unfitting};

use crate::asks::Asks;
use crate::context::{Asked, Context};
use crate::message::{Message, Repairing, Session};
use crate::replacing::Replacements;
use crate::role::{Role, Roles};
use crate::timeouts::ASK_AGAIN;

/// Patches take no credit on their link, so only a few are asked for at a time.
const MOST_AWAITED: usize = 4;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 5;
/// Damage that nobody can repair raises an alarm if a read still fails after so long. Earlier ones may have met a passing error.
const LOST_AFTER: Duration = Duration::from_secs(10);
/// Yielding stakes every record on another copy, so it is not done for a passing error, and not for long.
const YIELDS_AFTER: Duration = Duration::from_secs(5);
/// All the elections that we may yield in vain must together leave a leader within 15 s.
const YIELDS_FOR: Duration = Duration::from_secs(4);
/// If we are elected again so often, no other copy can take over, and what we cannot pass on may have been acknowledged.
const MOST_VAIN_YIELDS: u32 = 3;

#[derive(Default)]
pub struct Damage {
    /// Whether we were trusted when this run found it.
    pub was_trusted: bool,
    report: Report,
    was_reported: bool,
    reread_to_skip: Asked,
    reread_to_confirm: Asked,
    /// When we last led with records that we cannot pass on, so that we must lose the next election.
    stranding_at: Option<Moment>,
    is_yielding_an_election: bool,
    /// The elections that we have yielded and then won all the same, since we last followed.
    vain_yields: u32,
    /// Says whom to ask next, and for what.
    turn: usize,
    next_want: Moment,
    awaits_answer: bool,
    /// Since when no patch has come.
    unrepaired_since: Option<Moment>,
    /// How often an answer was late. Each time the next may take twice as long, so that patches do not pile up on a slow link.
    late_answers: u32,
    /// Replicas that could not supply an offset, although it had been wanted for long, and where what they lack ends.
    lacking: BTreeMap<(Offset, BrokerId), Offset>,
}

/// Each report of damage ends an epoch. So it is repeated only once a read index shows that the last one was lost, and not
/// merely that our metadata is late.
#[derive(Default)]
enum Report {
    #[default]
    Unsent,
    Sent(Asked),
    AwaitsReadIndex(u64),
}

impl Report {
    /// Whether to report now. If so, notes it as done.
    fn is_due(&mut self, cx: &mut Context) -> bool {
        match self {
            Self::Sent(asked) => {
                if asked.again(cx) {
                    *self = Self::AwaitsReadIndex(cx.next_round());
                }
                false
            }
            Self::AwaitsReadIndex(round) if !cx.broker.barrier.has_read_index(*round) => {
                cx.broker.barrier.want_read_index(*round);
                false
            }
            Self::Unsent | Self::AwaitsReadIndex(_) => {
                let mut asked = Asked::default();
                asked.again(cx);
                *self = Self::Sent(asked);
                true
            }
        }
    }
}

impl Damage {
    pub fn yields(&self, now: Moment) -> bool {
        self.stranding_at.is_some_and(|at| now - at < YIELDS_FOR)
    }

    /// The parts of one damaged range that each of the `others` has said it lacks.
    fn lacked_by_all(&self, ours: Range<Offset>, others: &[BrokerId]) -> Vec<Range<Offset>> {
        let Some(first) = others.first() else { return vec![ours] };
        let asked = self.lacking.keys().filter(|(from, who)| who == first && ours.contains(from));
        let until = |from| {
            others.iter().try_fold(ours.end, |end, &it| Some(end.min(*self.lacking.get(&(from, it))?)))
        };
        asked.filter_map(|&(from, _)| Some(from..until(from)?)).collect()
    }

    fn is_old(&self, now: Moment) -> bool {
        self.unrepaired_since.is_some_and(|since| now - since >= LOST_AFTER)
    }

    fn confirm_if_old(&mut self, cx: &mut Context, id: PartitionId) {
        let first =
            cx.log(id).damage().next().filter(|_| self.is_old(cx.now.at) && !self.is_confirmed(cx.log(id)));
        if let Some(offsets) = first.filter(|_| self.reread_to_confirm.again_after(cx, LOST_AFTER)) {
            cx.disk.store.test_damage_at(id, offsets.start);
        }
    }

    fn is_confirmed(&self, log: &Log) -> bool {
        self.unrepaired_since.is_some_and(|since| log.last_failed_read >= Some(since + LOST_AFTER))
    }
}

/// The logs of this broker that have damage.
#[derive(Default)]
pub struct Repairs {
    damaged: BTreeMap<PartitionId, Damage>,
}

impl Repairs {
    pub fn note_damage(&mut self, id: PartitionId) {
        self.damaged.entry(id).or_default();
    }

    pub fn damage_of(&self, id: PartitionId) -> Option<&Damage> {
        self.damaged.get(&id)
    }

    pub fn needs_review(&self) -> bool {
        !self.damaged.is_empty()
    }

    /// Adds what the controller should hear of now.
    pub fn review(&mut self, cx: &mut Context, roles: &mut Roles, asks: &mut Asks) {
        let ended = self.damaged.extract_if(.., |&id, _| !cx.disk.store.log(id).is_some_and(Log::is_damaged));
        asks.repaired.extend(ended.filter(|(_, damage)| !damage.was_reported).map(|(id, _)| id));
        for (&id, damage) in &mut self.damaged {
            let has_lasted = cx.now.at - *damage.unrepaired_since.get_or_insert(cx.now.at) >= YIELDS_AFTER;
            // They are taken in every role, so that none is older than the last review.
            let bad_reads = cx.disk.store.take_bad_reads(id);
            match roles.get_mut(&id) {
                Some(Role::Leader(leader)) => {
                    damage.vain_yields += u32::from(std::mem::take(&mut damage.is_yielding_an_election));
                    if has_lasted && damage.vain_yields < MOST_VAIN_YIELDS && leader.strands_a_suspect(cx) {
                        damage.stranding_at = Some(cx.now.at);
                    }
                    if let Some(start) =
                        damage.is_old(cx.now.at).then(|| start_behind_damage(cx, id)).flatten()
                    {
                        leader.handle_expired(cx, Cutoffs { start, purge: 0 });
                    }
                    damage.confirm_if_old(cx, id);
                    let wanted = cx.wanted_skips(id, &bad_reads, &mut damage.reread_to_skip);
                    asks.skips.extend(wanted.into_iter().map(|skip| (id, leader.epoch, skip)));
                }
                Some(Role::Leaderless { .. }) => damage.is_yielding_an_election |= damage.yields(cx.now.at),
                Some(Role::Follower(follower)) => {
                    (damage.stranding_at, damage.is_yielding_an_election, damage.vain_yields) =
                        (None, false, 0);
                    follower.review_damage(cx);
                }
                _ => {}
            }
            let replicas = cx.image.partition(id).into_iter().flat_map(|partition| &partition.replicas);
            let trusted =
                replicas.filter(|r| r.replica_state == ReplicaState::Trusted && cx.image.is_live(r.broker));
            let (ours, mut others): (Vec<_>, Vec<_>) =
                trusted.map(|r| r.broker).partition(|&broker| broker == cx.me.id);
            if matches!(roles.get(&id), Some(Role::Leader(_))) {
                // A broker that has been demoted for a stall cannot take over.
                others.retain(|&it| cx.image.broker(it).is_some_and(|it| it.fitness() != Fitness::Stalled));
            }
            damage.was_trusted |= !ours.is_empty();
            if ours.is_empty() {
                damage.report = Report::Unsent;
            } else if cx.needs_repairing(id) && (damage.yields(cx.now.at) || !others.is_empty()) {
                damage.was_reported = true;
                asks.damage.extend(damage.report.is_due(cx).then_some(id));
            }
        }
        self.ask_for_patches(cx, roles);
    }

    /// The logs that have waited longest go first.
    fn ask_for_patches(&mut self, cx: &mut Context, roles: &Roles) {
        let now = cx.now.at;
        let (mut due, resting): (Vec<_>, Vec<_>) =
            self.damaged.iter_mut().partition(|(_, damage)| damage.next_want <= now);
        let mut awaited = resting.iter().filter(|(_, damage)| damage.awaits_answer).count();
        due.sort_by_key(|(_, damage)| damage.next_want);
        for (&id, damage) in due {
            if std::mem::take(&mut damage.awaits_answer) {
                (damage.turn, damage.late_answers) =
                    (damage.turn + 1, MOST_DOUBLINGS.min(damage.late_answers + 1));
            }
            // Followers get the leader's empty batches as a patch.
            let leader =
                roles.get(&id).and_then(|role| if let Role::Leader(it) = role { Some(it) } else { None });
            let may_fill = leader.is_some_and(|leader| leader.may_step_over_skips(cx));
            let given_up = if may_fill { cx.given_up_damage(id) } else { Vec::new() };
            if !given_up.is_empty() {
                cx.disk.store.step_over(now, id, &given_up, true);
            }
            let lost = Vec::from_iter(cx.image.lost_offsets(id).cloned());
            if !lost.is_empty() {
                cx.disk.store.step_over(now, id, &lost, false);
            }
            let mut sources = roles.get(&id).map(Role::matched_sessions).unwrap_or_default();
            // A follower of another generation may have holes there, and so is the last resort.
            let is_current =
                |&(broker, _): &_| leader.is_some_and(|it| it.shares_generation_with(cx, broker));
            if !damage.is_old(now) && sources.iter().any(is_current) {
                sources.retain(is_current);
            }
            if awaited >= MOST_AWAITED.div_ceil(cx.seat.decider.count()) || sources.is_empty() {
                continue;
            }
            let wanted = cx.disk.store.wanted_patches(id);
            if let Some(at) = (damage.turn / sources.len()).checked_rem(wanted.len()) {
                let (source, session) = sources[damage.turn % sources.len()];
                cx.broker
                    .links
                    .send(source, &Message::Repairing(session, Repairing::Want(wanted[at].clone())));
                (damage.awaits_answer, damage.next_want) =
                    (true, now + ANSWER_WITHIN * (1 << damage.late_answers));
                awaited += 1;
            }
        }
    }

    pub fn handle_repairing(
        &mut self,
        cx: &mut Context,
        roles: &mut Roles,
        replacements: &mut Replacements,
        from: BrokerId,
        session: Session,
        said: Repairing,
    ) {
        let id = session.partition;
        let is_matched = |role: &&mut Role| role.matched_sessions().contains(&(from, session));
        let Some(role) = roles.get_mut(&id).filter(is_matched) else { return };
        if let Some(offsets) = wanted(cx.log(id), &said) {
            if let Some(answer) = answer(cx, id, offsets) {
                cx.broker.links.send(from, &Message::Repairing(session, answer));
            }
            return;
        }
        replacements.offer(cx, id, &said);
        let Some(damage) = self.damaged.get_mut(&id) else { return };
        (damage.awaits_answer, damage.next_want) = (false, cx.now.at);
        let is_of_no_use = match said {
            Repairing::Want(_) | Repairing::WantAnew(_) | Repairing::Loading => false,
            Repairing::Patch(patch) => {
                let Range { start, end } = patch.offsets();
                let outcome = cx.disk.store.repair(cx.now.at, id, patch.knowing(cx.image.skips(id)));
                match (outcome, role) {
                    // Its patches would fit once it had compacted, which a damaged log does not.
                    (Err(Unfitting), Role::Leader(leader)) if leader.has_damaged_follower(from) => {
                        damage.lacking.extend(damage.is_old(cx.now.at).then_some(((start, from), end)));
                    }
                    (Err(Unfitting), Role::Follower(follower)) => follower.give_up_repairing(cx),
                    _ => (damage.unrepaired_since, damage.lacking) = (None, BTreeMap::new()),
                }
                outcome.is_err()
            }
            Repairing::Lacks(Range { start, end }) => {
                if damage.is_old(cx.now.at) && cx.log(id).damage_at(start).is_some() {
                    damage.lacking.insert((start, from), end);
                }
                true
            }
        };
        if is_of_no_use {
            (damage.turn, damage.next_want) = (damage.turn + 1, cx.now.at + ASK_AGAIN);
        }
    }

    /// Adds what we cannot read. `reported` is what the metadata shows of that.
    pub fn add_unreadable(&self, cx: &Context, reported: &Unreadable, found: &mut Unreadable) {
        for (&id, damage) in &self.damaged {
            let Some((log, partition)) = cx.disk.store.log(id).zip(cx.image.partition(id)) else { continue };
            // What has raised its alarm stays listed, so that no restart or election raises another.
            let is_damaged =
                |old: &Range<Offset>| log.damage().any(|it| it.start < old.end && old.start < it.end);
            found.lost.extend(reported.lost.iter().filter(|(of, old)| *of == id && is_damaged(old)).cloned());
            if damage.is_old(cx.now.at) && damage.is_confirmed(log) && partition.leader == Some(cx.me.id) {
                // One that is to stay may come back with the records, so they are not given up without it.
                let is_written_off = |it: &Replica| {
                    cx.skips_unreadable(id)
                        && it.reassignment_role == ReassignmentRole::Leaving
                        && !cx.image.is_live(it.broker)
                };
                let awaited =
                    partition.replicas.iter().filter(|it| it.broker != cx.me.id && !is_written_off(it));
                let others = Vec::from_iter(awaited.map(|it| it.broker));
                for new in damage_without_object(cx, id).flat_map(|ours| damage.lacked_by_all(ours, &others))
                {
                    let covers =
                        |(of, old): &(_, Range<_>)| *of == id && old.start <= new.start && new.end <= old.end;
                    let matters = new.start < log.committed() || damage.vain_yields >= MOST_VAIN_YIELDS;
                    if matters && !found.lost.iter().any(covers) {
                        found.lost.push((id, new));
                    }
                }
            }
            found.copies += u32::from(log.is_damaged());
            found.caught_up.extend((log.is_damaged() && log.stamp() == Some(partition.epoch)).then_some(id));
        }
    }
}

/// The end of the first damage that was uploaded, once the store is known to have all that the log would drop with it.
fn start_behind_damage(cx: &mut Context, id: PartitionId) -> Option<Offset> {
    let log = cx.log(id);
    let uploaded = log.remote()?.end;
    let offsets = log.start()..log.damage().next().filter(|it| it.start < uploaded)?.end.min(uploaded);
    cx.tiering.prove(cx.now.at, id, offsets.clone()).then_some(offsets.end)
}

fn damage_without_object(cx: &Context, id: PartitionId) -> impl Iterator<Item = Range<Offset>> {
    let uploaded = cx.log(id).remote().map_or(0, |it| it.end);
    let lacking =
        move |Range { start, end }| cx.tiering.first_bad(id, start..end).unwrap_or(uploaded).max(start)..end;
    cx.log(id).damage().map(lacking).filter(|it| !it.is_empty())
}

fn wanted(log: &Log, said: &Repairing) -> Option<Range<Offset>> {
    match *said {
        Repairing::Want(Range { start, end }) => Some(start..end),
        // A gap just before our damage must not pass for a part of it.
        Repairing::WantAnew(Range { start, end }) => {
            Some(start..log.damage().map(|it| it.start).filter(|&it| it > start).fold(end, Offset::min))
        }
        _ => None,
    }
}

/// There is none for offsets that we have deleted, since whoever asks is about to delete them too.
fn answer(cx: &mut Context, id: PartitionId, offsets: Range<Offset>) -> Option<Repairing> {
    let (from, log) = (offsets.start, cx.log(id));
    if from < log.start() {
        return None;
    }
    if from >= log.end() {
        return Some(Repairing::Lacks(offsets));
    }
    Some(match cx.disk.store.patch(id, offsets) {
        Lookup::Found(patch) => Repairing::Patch(patch),
        Lookup::Loading => Repairing::Loading,
        Lookup::Damaged => Repairing::Lacks(from..cx.log(id).damage().find(|it| it.end > from)?.end),
    })
}
