//! A leader's periodic look at its followers: whom to stop waiting for, whom to vouch for, and when to
//! give up. It only ever proposes; the in-sync set changes when the metadata says so.

use std::time::Duration;

use shoal_base::failover::{LONG_JOB, MOST_FOLLOWER_LAG};
use shoal_base::{Moment, mark};
use shoal_metadata::{ReplicaState, Task};
use smallvec::SmallVec;

use super::Leader;
use super::progress::{Feed, Progress};
use crate::asks::Asks;
use crate::context::Context;
use crate::link::Peer;
use crate::message::{FromLeader, Message};
use crate::notice::Refusal;
use crate::timeouts::{
    ASK_AGAIN, ASK_AGAIN_AT_LEISURE, LOST_FOR_GOOD, NEW_SESSION, PROMPT, REVIEW, SLOW, UNREACHABLE,
    WRITE_TIMEOUT,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fitness {
    /// Holds all that was acknowledged, and keeps up.
    Fit,
    /// Keeps up, and will be fit in a moment if the high watermark waits for it.
    Nearly,
    Unfit,
}

impl Leader {
    /// Returns whether anything is still outstanding.
    pub fn review(&mut self, cx: &mut Context, asks: &mut Asks) -> bool {
        let lags: SmallVec<[_; 4]> = self.followers.iter().map(|follower| lag(cx, follower)).collect();
        if self.proposer.proposal.is_none() {
            self.rethink(cx, &lags);
            self.let_damage_go(cx);
        }
        self.tell_high_watermark(cx);
        self.give_up_if_stuck(cx, &lags);
        self.count_unsent(cx);

        // An arriving copy that still answers confirms no write.
        let mut awaited = self.followers.iter().zip(&lags).filter(|(follower, _)| follower.counts());
        let is_unreachable = |(follower, &lag): (&Progress, _)| {
            self.writes.stuck && lag > cx.clock.unreachable() && !is_fed(cx, follower)
                || lag > SLOW && is_lost(cx, follower)
        };
        let alone = (self.writes.stuck || awaited.clone().next().is_some()) && awaited.all(is_unreachable);
        // What cost the cluster its controller may have silenced every link, and a successor's too.
        let is_our_fault = alone && cx.now.at - cx.broker.controller_since > cx.clock.unreachable();
        if is_our_fault && self.followers.has_successor() && self.proposer.asked.again(cx) {
            asks.resignations.push((self.id, self.epoch));
        } else if self.proposer.proposal.is_some()
            && self
                .proposer
                .asked
                .again_after(cx, self.pause_between_asks(&lags) + 2 * cx.clock.round_trip.usual)
        {
            asks.proposals.extend(self.proposer.proposal.as_deref().cloned());
        } else if self.proposer.proposal.is_none()
            && self.must_cut_uncommitted_tail(cx, &lags)
            && self.proposer.asked.again(cx)
        {
            asks.renewals.push((self.id, self.epoch));
        }

        let is_deleting = self.review_deletion(cx, asks);
        let log = cx.log(self.id);
        let awaits_only_the_controller = self.proposer.proposal.is_some()
            && lags.iter().all(Duration::is_zero)
            && self.pause_between_asks(&lags) == ASK_AGAIN_AT_LEISURE;
        self.watched = is_deleting
            || self.writes.need_review()
            || log.committed() < log.end()
            || !awaits_only_the_controller
                && (self.proposer.proposal.is_some()
                    || self.followers.iter().any(|it| it.is_unsettled(log.end())));
        if !self.watched && self.proposer.proposal.is_some() {
            cx.parked.push(self.id);
        }
        self.watched
    }

    /// Returns whether any step remains.
    fn review_deletion(&mut self, cx: &mut Context, asks: &mut Asks) -> bool {
        let is_too_early = cx.now.at < self.predecessors_serve_until(cx);
        self.deletion.review(cx, self.id, &mut self.followers)
            | self.settled_start.review(cx, self.id, self.epoch, &self.followers, asks)
            | self.tombstones.review(cx, self.id, self.epoch, &mut self.followers, is_too_early, asks)
    }

    pub fn has_long_write_stall(&self, now: Moment) -> bool {
        self.writes.write_stall.is_long(now)
    }

    pub fn refuses_overdue_writes(&self) -> bool {
        self.writes.stuck && self.writes.write_stall.is_on()
    }

    fn pause_between_asks(&self, lags: &[Duration]) -> Duration {
        let trusted =
            self.followers.iter().filter(|it| it.live && it.replica_state == ReplicaState::Trusted).count();
        let all_prompt =
            self.followers.iter().zip(lags).all(|(it, &lag)| !it.counts() || it.live && lag < SLOW);
        let writable = !self.writes.stuck && 1 + trusted >= self.followers.min_isr && all_prompt;
        if writable { ASK_AGAIN_AT_LEISURE } else { ASK_AGAIN }
    }

    /// A follower that could be spared has been proposed for dropping by the time that it is slow.
    fn must_cut_uncommitted_tail(&self, cx: &Context, lags: &[Duration]) -> bool {
        self.followers.iter().zip(lags).any(|(it, &lag)| lag >= SLOW && self.needless_from(cx, it).is_some())
    }

    /// Proposes another in-sync set, if a follower is to be vouched for or dropped.
    fn rethink(&mut self, cx: &mut Context, lags: &[Duration]) {
        let keeping_up =
            self.followers.iter().zip(lags).filter(|&(f, &lag)| f.live && f.is_in_sync() && lag < SLOW);
        let short_handed = 1 + keeping_up.clone().count() < self.followers.min_isr;
        // A sidelined follower is in the ISR only for as long as the others are too few.
        let healthy = keeping_up
            .filter(|(f, _)| f.replica_state == ReplicaState::Trusted && !cx.is_sidelined(f.broker));
        let can_spare_sidelined = 1 + healthy.count() >= self.followers.min_isr;
        let judge = |(follower, &lag): (&Progress, _)| match can_spare_sidelined
            && cx.is_sidelined(follower.broker)
        {
            true => Fitness::Unfit,
            false => self.fitness(cx, follower, lag, short_handed),
        };
        let fitness: SmallVec<[_; 4]> = self.followers.iter().zip(lags).map(judge).collect();

        for (follower, &fitness) in self.followers.iter_mut().zip(&fitness) {
            let joining = !follower.is_in_sync() && fitness != Fitness::Unfit;
            if std::mem::replace(&mut follower.joining, joining) && !joining {
                put_on_probation(cx, follower);
            }
        }
        self.advance(cx);

        let judged =
            || self.followers.iter().zip(&fitness).zip(lags).map(|((f, &fitness), &lag)| (f, fitness, lag));
        let admits = judged()
            .any(|(f, fitness, _)| fitness == Fitness::Fit && f.replica_state != ReplicaState::Trusted);
        // A proposal can only vouch for a member or drop it, so one that is nearly fit is worth a moment.
        let undecided = judged().any(|(f, fitness, _)| fitness == Fitness::Nearly && f.is_in_sync());
        let heard = judged().filter(|(follower, ..)| follower.durability.records.synced.is_some());
        let fit_within =
            |time| heard.clone().filter(|&(_, it, lag)| it == Fitness::Fit && lag < time).count();
        let prompt = fit_within(PROMPT);
        // On a full link nobody is prompt, which is no reason to keep a follower out.
        let only_admits = judged().all(|(f, fitness, _)| fitness == Fitness::Fit || !f.is_in_sync());
        let in_step = if only_admits { fit_within(PROMPT + self.queue_of_the_in_sync(cx)) } else { prompt };
        // If too few would remain to take writes, dropping the slow gains nothing and costs a copy. But one
        // that is full will not catch up, and may keep acknowledged records from being read.
        let keeps_the_slow = 1 + prompt < self.followers.min_isr;
        // Nor will one that has long been out of reach, and while it is in sync on record nobody sees that writes stop.
        let (links, clock) = (&mut cx.broker.links, &cx.clock);
        let long_late = judged().filter(|&(.., lag)| lag > LOST_FOR_GOOD).map(|(f, ..)| f.broker);
        let lost: SmallVec<[_; 2]> =
            long_late.filter(|&id| links.peer(id).is_some_and(|peer| peer.is_lost(clock))).collect();
        let is_spared = |f: &Progress| {
            keeps_the_slow && f.live && !f.is_damaged && !f.is_full && !lost.contains(&f.broker)
        };
        let drops =
            judged().any(|(f, fitness, _)| fitness == Fitness::Unfit && f.is_in_sync() && !is_spared(f));
        if !(admits || drops) || undecided || 1 + in_step < self.followers.safe_isr {
            return;
        }
        mark!("replication: a leader vouches below the topic's minimum", if admits && keeps_the_slow);

        let mut members = SmallVec::from_slice(&[(cx.me.id, cx.me.incarnation)]);
        for (follower, fitness, _) in judged() {
            let is_trusted = follower.replica_state == ReplicaState::Trusted;
            if fitness == Fitness::Fit || (is_trusted && is_spared(follower)) {
                members.push((follower.broker, follower.incarnation));
            } else if is_trusted {
                put_on_probation(cx, follower);
            }
        }
        self.proposer.propose(self.id, members);
    }

    fn fitness(&self, cx: &mut Context, follower: &Progress, lag: Duration, needed: bool) -> Fitness {
        // A third copy is worth waiting for. Whether one broker is to blame is for the controller to say.
        let longest = cx.image.settings().longest_follower_lag;
        // A follower can be on time in each of a write's two rounds, and still have it fail.
        let is_write_failing = self.writes.fail_within(cx.now.at, SLOW);
        let usual = if follower.is_in_sync() { Duration::ZERO } else { self.queue_of_the_in_sync(cx) };
        let timeouts = match (follower.replica_state, &follower.feed) {
            (ReplicaState::Trusted, Feed::Streaming { .. })
                if lag >= SLOW && shares_an_overload(cx, follower) =>
            {
                2 * longest
            }
            (ReplicaState::Trusted, Feed::Streaming { .. }) if is_write_failing => longest.min(SLOW),
            (ReplicaState::Trusted, Feed::Streaming { .. }) => longest,
            (ReplicaState::Trusted, Feed::None) if !follower.is_full => {
                longest.min(NEW_SESSION + cx.clock.round_trip.longest)
            }
            _ => SLOW + 2 * usual,
        };
        if !follower.live || lag >= timeouts || follower.is_damaged {
            return Fitness::Unfit;
        }
        let log = cx.log(self.id);
        // Being stamped, it has reached the epoch's start as well: our own high watermark may be lower
        // than what the last leader acknowledged.
        let holds_all = follower.durability.records.synced
            >= Some(log.committed().max(self.delegation.until))
            && follower.durability.high_watermark.synced
                >= Some(self.writes.acknowledged.max(log.committed().min(self.epoch_start)))
            && follower.has_deleted(log.start())
            && follower.promised() >= log.promised();
        let at_the_tail = matches!(follower.feed, Feed::Streaming { sent, .. } if sent == log.end());
        let fit_or_nearly = if holds_all { Fitness::Fit } else { Fitness::Nearly };
        match follower.replica_state {
            ReplicaState::Trusted => Fitness::Fit,
            ReplicaState::Suspect => fit_or_nearly,
            // Writes wait for whoever has been proposed until a controller has answered.
            ReplicaState::Behind if cx.broker.controller.is_none() => Fitness::Unfit,
            ReplicaState::Behind if follower.joining => fit_or_nearly,
            ReplicaState::Behind => {
                let serving = cx.may(follower.broker, Task::StayInSync);
                let now = cx.now.at;
                let is_ready = |peer: &mut Peer| !peer.is_on_probation(now) && !peer.is_returning(now);
                let welcome = needed || cx.broker.links.peer(follower.broker).is_some_and(is_ready);
                let close =
                    at_the_tail && lag < PROMPT + usual && follower.durability.records.synced.is_some();
                // A demoted broker may be slow only at work that no write waits for.
                let allowed = serving || needed && cx.is_sidelined(follower.broker);
                mark!("replication: a demoted follower is needed in the ISR", if allowed && !serving && close);
                if allowed && welcome && close { fit_or_nearly } else { Fitness::Unfit }
            }
        }
    }

    /// How long busy followers in the ISR take. Another that takes as long keeps no write waiting for longer.
    fn queue_of_the_in_sync(&self, cx: &mut Context) -> Duration {
        let queue_of =
            |follower: &Progress| Some(cx.broker.links.peer(follower.broker)?.dues.balance.busy_answer);
        let longest = self.followers.iter().filter(|it| it.is_in_sync()).filter_map(queue_of).max();
        longest.unwrap_or_default().min(MOST_FOLLOWER_LAG / 2)
    }

    /// A log that cannot be repaired may hold the second copy of some record, so it is cut only once the others
    /// can do without it, or if no replica could ever take its place. Until then it goes on as the second copy
    /// of new writes.
    fn let_damage_go(&mut self, cx: &mut Context) {
        let irreplaceable = self.followers.len() < self.followers.safe_isr;
        for follower in self.followers.iter_mut() {
            let spare =
                !follower.counts() || (irreplaceable && follower.replica_state == ReplicaState::Suspect);
            let Some(session) = follower.would_cut else { continue };
            let answer = if spare {
                follower.would_cut = None;
                follower.durability.forget();
                FromLeader::Discard
            } else if follower.replica_state == ReplicaState::Suspect
                && matches!(follower.feed, Feed::Damaged)
            {
                FromLeader::CarryOn
            } else {
                continue;
            };
            cx.broker.links.send(follower.broker, &Message::ToFollower(session, answer));
            follower.feed = Feed::None;
        }
    }

    fn give_up_if_stuck(&mut self, cx: &mut Context, lags: &[Duration]) {
        self.writes.give_up_doubted(cx, WRITE_TIMEOUT);
        let counted = self.followers.iter().zip(lags).filter(|(follower, _)| follower.counts());
        // A follower's lag starts afresh when it restarts or when we stall, and a client's wait does not.
        let oldest_write = self.writes.longest_wait(cx.now.at);
        let followers_lag = counted.clone().map(|(_, &lag)| lag).max().unwrap_or_default();
        let own_lag = self.own.lag(&cx.clock).unwrap_or_default();
        let is_overdue = followers_lag.max(own_lag).max(oldest_write) > WRITE_TIMEOUT;
        self.writes.write_stall.review(cx.now.at, is_overdue);
        // A quiet partition's write may be far back in the queue of a link that delivers.
        let mut is_queued = |follower: &Progress| is_queued(cx, follower);
        let is_in_a_queue = is_overdue
            && own_lag <= WRITE_TIMEOUT
            && counted.clone().any(|(follower, _)| is_queued(follower))
            && counted.clone().all(|(follower, &lag)| lag <= WRITE_TIMEOUT || is_queued(follower));
        let has_moved = cx.now.at - self.writes.moved_at <= WRITE_TIMEOUT && own_lag <= WRITE_TIMEOUT * 2 / 3;
        // A leader whose own disk crawls commits now and then, and its writers must still hear within 5 s. No hiccup excuses that.
        if self.own.owed_since().is_some_and(|since| cx.now.at - since > LONG_JOB) {
            self.writes.crawled_at = Some(cx.now.at);
        }
        let crawls = self.writes.crawled_at.is_some_and(|at| cx.now.at - at <= WRITE_TIMEOUT);
        let makes_progress = !crawls && (is_in_a_queue || has_moved);
        mark!("replication: a write waits on while its partition makes progress", if is_overdue && makes_progress);
        self.writes.stuck =
            self.followers.isr_size() < self.followers.safe_isr || is_overdue && !makes_progress;
        if self.writes.stuck {
            // The answer must agree with the ISR that clients are told, in which a fenced or full follower can stay.
            let is_too_small = self.followers.isr_size() < self.followers.min_isr;
            let refusal = if is_too_small { Refusal::TooFewReplicasAfterAppend } else { Refusal::Overdue };
            self.fail_waiting(cx, refusal);
        } else if is_overdue {
            self.writes.expire(cx);
        }
    }

    /// A partition that is stuck takes no more, and must not hold back the others that share its follower.
    fn count_unsent(&mut self, cx: &mut Context) {
        let log_end = cx.log(self.id).end();
        for follower in self.followers.iter_mut().filter(|follower| follower.unsent > 0) {
            if !follower.counts() || matches!(follower.feed, Feed::Streaming { sent, .. } if sent == log_end)
            {
                follower.unsent = 0;
            } else if let Some(peer) = cx.broker.links.peer(follower.broker).filter(|_| !self.writes.stuck) {
                peer.dues.unsent += follower.unsent;
            }
        }
    }
}

/// How long a follower has kept this partition waiting, beyond the two round trips that any would take. A link that is
/// already silent or jammed need not be waited out again for each partition.
fn lag(cx: &mut Context, follower: &Progress) -> Duration {
    let Some(lag) = follower.durability.lag(&cx.clock) else { return Duration::ZERO };
    let usual = 2 * cx.clock.round_trip.usual;
    let Some(peer) = cx.broker.links.peer(follower.broker) else { return lag.saturating_sub(usual) };
    let jammed_for = if peer.dues.balance.is_jammed { cx.clock.since(Moment::START) } else { Duration::ZERO };
    lag.max(peer.silence(&cx.clock)).saturating_sub(usual).max(jammed_for.min(WRITE_TIMEOUT + REVIEW))
}

/// Whether it confirms batches behind a long queue, as other peers do too. To drop it would only add its catching up to the load.
fn shares_an_overload(cx: &mut Context, follower: &Progress) -> bool {
    let now = cx.now.at;
    let delivers = |peer: &mut Peer| peer.dues.delivers(now, MOST_FOLLOWER_LAG);
    let is_busy = |peer: &&mut Peer| peer.dues.balance.queue >= SLOW || peer.dues.balance.is_flowing;
    cx.broker.links.peer(follower.broker).filter(is_busy).is_some_and(delivers)
        && 2 * cx.broker.links.peers().filter(is_busy).count() > cx.broker.links.peers().count().clamp(2, 6)
}

fn is_queued(cx: &mut Context, follower: &Progress) -> bool {
    let peer = cx.broker.links.peer(follower.broker);
    matches!(follower.feed, Feed::Streaming { .. })
        && peer.is_some_and(|peer| peer.delivers_late(cx.now.at, WRITE_TIMEOUT - SLOW))
}

/// A follower that is in session and still talks to us is overloaded, and would be for any other leader too.
fn is_fed(cx: &mut Context, follower: &Progress) -> bool {
    matches!(follower.feed, Feed::Streaming { .. })
        && follower.stranded_at.is_none()
        && cx
            .broker
            .links
            .peer(follower.broker)
            .is_some_and(|peer| peer.silence(&cx.clock) < UNREACHABLE / 2 && !peer.is_lost(&cx.clock))
}

/// Links that hang again and again let a write through now and then, and only the end that waits in vain may know of it.
fn is_lost(cx: &mut Context, follower: &Progress) -> bool {
    cx.broker.links.peer(follower.broker).is_some_and(|peer| peer.is_on_trial() && peer.is_lost(&cx.clock))
}

fn put_on_probation(cx: &mut Context, follower: &Progress) {
    if let Some(peer) = cx.broker.links.peer(follower.broker) {
        peer.put_on_probation(cx.now.at);
    }
}
