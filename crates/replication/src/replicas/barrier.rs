//! Takes requests through the [read barrier](crate::barrier), and answers the questions of other brokers' barriers.

use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Now, PartitionId, mark};
use shoal_metadata::{Delta, Issued};

use super::Replicas;
use crate::barrier::{Answer, Arrival, Barrier, Claim, Passage, Peers, READ_INDEX_AGAIN, Waiting};
use crate::context::{BrokerContext, Context};
use crate::link::channels::Way;
use crate::message::{Message, News};
use crate::notice::{Notice, Refusal, Waiter};
use crate::role::Role;
use crate::switchboard::post::Order;
use crate::timeouts::READ_BARRIER_TIMEOUT;

/// If a replica has taken longer than this, now or last time, the controller is asked too.
const QUICK: Duration = Duration::from_millis(10);

/// On one channel. With only one, a read could wait for two round trips.
const QUESTIONS_IN_FLIGHT: usize = 4;

impl Replicas {
    /// To be called when a request arrives.
    pub fn note_arrival(&mut self) -> Arrival {
        Arrival(self.cx.next_round())
    }

    /// Whether a read may be given records, or offsets. It has the questions asked that this takes.
    pub fn pass_barrier(
        &mut self,
        now: Now,
        id: PartitionId,
        Arrival(round): Arrival,
        claim: Claim,
    ) -> Passage {
        self.set_time(now);
        if !self.has_part_in(id) {
            return Passage::Failed;
        }
        if self.is_current(id, round, claim) {
            return Passage::Passed;
        }
        mark!("replication: a read waits at the barrier");
        let (earliest, since) = self.cx.broker.barrier.readers.entry((id, claim)).or_insert((round, now.at));
        *earliest = round.min(*earliest);
        let until = *since + READ_BARRIER_TIMEOUT;
        self.cx.broker.barrier.review_by(now.at + QUICK);
        if now.at < until { Passage::Pending { until } } else { Passage::Failed }
    }

    /// The other in-sync replicas.
    pub fn peers_of(&self, id: PartitionId) -> Peers {
        let (mut peers, partition) = (Peers::default(), self.cx.image.partition(id));
        let others = partition.into_iter().flat_map(|it| it.in_sync()).filter(|&it| it != self.cx.me.id);
        others.for_each(|peer| peers.add(Peers::of(peer)));
        peers
    }

    /// Has the questions asked that reads are likely to need. Nothing waits for them, and no notice follows.
    pub fn ask_peers(&mut self, peers: Peers, Arrival(round): Arrival) {
        let sources = self.cx.broker.barrier.peers.iter_mut().take_while(|_| !peers.is_empty());
        sources
            .filter(|(peer, _)| peers.has(**peer))
            .flat_map(|(_, it)| &mut it.all)
            .for_each(|it| it.want(round));
    }

    /// A recent arrival that would pass with any claim, if one is known without asking.
    pub fn last_passed(&mut self, id: PartitionId) -> Option<Arrival> {
        let Context { broker, image, me, .. } = &self.cx;
        let peers = image.partition(id)?.in_sync().filter(|&it| it != me.id);
        let answered = peers.map(|it| broker.barrier.peers.get(&it)?.of(id).answered_round()).min();
        let committed = self.roles.leader(id).map(|leader| leader.confirmed_round());
        // This only guesses the round. Whether that has passed is judged as for any read.
        let round =
            answered.unwrap_or(Some(broker.rounds.last())).max(committed).filter(|&round| round > 0)?;
        (self.has_part_in(id) && self.is_current(id, round, Claim::Absence)).then_some(Arrival(round))
    }

    /// Finds out whether we still lead. On `Ok`, exactly one [`Notice::Confirmed`] follows, in the order of the calls for
    /// that partition. It fails when writes do.
    pub fn confirm(&mut self, now: Now, id: PartitionId, waiter: Waiter) -> Result<(), Refusal> {
        self.set_time(now);
        self.leading(id)?;
        let waiting = Waiting { id, round: self.cx.next_round(), since: now.at, waiter, refusal: None };
        if self.is_current(id, waiting.round, Claim::Absence)
            && self.cx.broker.barrier.waiters.iter().all(|it| it.id != id)
        {
            self.cx.notices.push_back(waiting.notice(Ok(())));
        } else {
            self.cx.broker.barrier.waiters.push_back(waiting);
            self.cx.broker.barrier.review_by(now.at + QUICK);
        }
        Ok(())
    }

    /// For a request that needs every decision from before it arrived. To be called again while it waits.
    pub fn ask_for_read_index(&mut self, Arrival(round): Arrival) {
        self.cx.broker.barrier.want_read_index(round);
    }

    /// When the controller issued that read index, once the image has reached it.
    pub fn read_index_for(&self, Arrival(round): Arrival) -> Option<Issued> {
        self.cx.broker.barrier.controller.answer_for(round).copied()
    }

    pub(super) fn handle_read_index(&mut self, now: Now, round: u64, index: u64, issued: Issued) {
        self.cx
            .broker
            .barrier
            .controller
            .hear(now.at, Answer { round: round.min(self.cx.broker.rounds.last()), index, with: issued });
        self.accept_read_index();
    }

    pub(super) fn answer_question(&mut self, way: Way, round: u64, their_index: u64) {
        let Barrier { changes, proposals, .. } = &self.cx.broker.barrier;
        let (least_index, changes) = changes.since(their_index);
        let news = News { round, least_index, changes, proposed: proposals.brokers().to_vec() };
        self.cx.broker.links.reply(way, &Message::News(news));
    }

    pub(super) fn handle_news(
        &mut self,
        from: BrokerId,
        channel: usize,
        News { round, least_index, changes, proposed }: News,
    ) {
        let (index, cx) = (self.cx.image.index, &mut self.cx);
        for change in changes.into_iter().filter(|change| change.index > index) {
            let known = cx.broker.barrier.missed.entry(change.partition).or_insert(change);
            if known.index < change.index {
                *known = change;
            }
            match (self.roles.get_mut(&change.partition), change.epoch) {
                (Some(role), Some(epoch)) if matches!(&*role, Role::Leader(ours) if ours.epoch < epoch) => {
                    role.supersede(cx, epoch, change.leader)
                }
                (Some(role), None) => role.stop_leading(cx),
                _ => {}
            }
        }
        let peer = &mut cx.broker.barrier.peers.entry(from).or_default().all[channel];
        peer.hear(
            cx.now.at,
            Answer { round: round.min(cx.broker.rounds.last()), index: least_index, with: proposed },
        );
        peer.reach(index);
        cx.broker.barrier.review_by(cx.now.at);
    }

    /// To be called with a new image, while the store still has the logs of the last.
    pub(super) fn note_changes(&mut self, delta: &Delta) {
        let Context { broker: BrokerContext { barrier, .. }, image, disk, seat, .. } = &mut self.cx;
        barrier.changes.note(image, delta, &disk.store, seat.decider);
        barrier.proposals.forget_settled(image);
        barrier.missed.retain(|_, change| change.index > image.index);
        barrier.peers.values_mut().flat_map(|it| &mut it.all).for_each(|peer| _ = peer.reach(image.index));
    }

    /// To be called once an image has been acted on.
    pub(super) fn accept_read_index(&mut self) {
        self.cx.broker.barrier.review_by(self.cx.now.at);
        if self.cx.broker.barrier.controller.reach(self.cx.image.index) {
            self.carry_out_expiries();
        }
    }

    /// Lets those go who have passed, and asks again for the others.
    pub(super) fn review_barrier(&mut self) {
        let now = self.cx.now.at;
        self.cx
            .broker
            .barrier
            .controller
            .give_up_after(now, READ_INDEX_AGAIN + self.cx.clock.round_trip.usual);
        if self.cx.broker.barrier.review_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let mut readers = mem::take(&mut self.cx.broker.barrier.readers);
        readers.retain(|&(id, claim), &mut (round, since)| {
            let goes = !self.has_part_in(id) || self.is_current(id, round, claim);
            self.cx
                .notices
                .extend((goes || now - since >= READ_BARRIER_TIMEOUT).then_some(Notice::AtBarrier(id)));
            !goes
        });
        let mut waiters = mem::take(&mut self.cx.broker.barrier.waiters);
        waiters.retain(|it| {
            let failure = (now - it.since >= READ_BARRIER_TIMEOUT).then_some(Err(Refusal::NotLeader));
            let outcome = self.is_current(it.id, it.round, Claim::Absence).then_some(Ok(())).or(failure);
            self.cx.notices.extend(outcome.map(|outcome| it.notice(outcome)));
            outcome.is_none()
        });
        let barrier = &mut self.cx.broker.barrier;
        let mut rounds = readers.values().map(|&(round, _)| round).chain(waiters.iter().map(|it| it.round));
        let pause =
            if rounds.all(|round| barrier.controller.is_asked_for(round)) { READ_INDEX_AGAIN } else { QUICK };
        barrier.review_at = waiters.front().map(|oldest| oldest.since + READ_BARRIER_TIMEOUT);
        (barrier.readers, barrier.waiters) = (readers, waiters);
        barrier.review_by(now + pause);
    }

    /// One to each source, for all that has been wanted of it in this turn.
    pub(super) fn send_questions(&mut self) {
        let Context {
            broker: BrokerContext { barrier, links, rounds, controller_since, .. },
            image,
            now,
            ..
        } = &mut self.cx;
        let round = rounds.last();
        for (&peer, sources) in &mut barrier.peers {
            for (channel, source) in sources.all.iter_mut().enumerate() {
                if source.ask(now.at, round, QUESTIONS_IN_FLIGHT)
                    && let Some(peer) = links.peer(peer)
                {
                    peer.send_on(channel, &Message::AnyNews { round, index: image.index });
                }
            }
        }
        if barrier.controller.ask(now.at, round, 1) {
            links.order(Order::WantReadIndex(round, *controller_since));
        }
    }

    fn has_part_in(&self, id: PartitionId) -> bool {
        matches!(self.roles.get(&id), Some(Role::Leader(_) | Role::Follower(_))) && !self.contact.is_cut_off
    }

    /// Whether our replica had missed nothing by this round. If that is not known yet, it is asked.
    fn is_current(&mut self, id: PartitionId, round: u64, claim: Claim) -> bool {
        let Context { broker: BrokerContext { barrier, links, .. }, image, me, now, .. } = &mut self.cx;
        let Some((role, partition)) = self.roles.get(&id).zip(image.partition(id)) else { return false };
        let missed = barrier.missed.get(&id);
        let (mut is_current, proposed) = match role {
            Role::Leader(leader) if round <= leader.confirmed_round() => return true,
            Role::Leader(leader) => {
                let is_deposed = missed.is_some_and(|it| it.epoch.is_none_or(|epoch| epoch > leader.epoch));
                (!is_deposed, barrier.proposals.of(id).to_vec())
            }
            Role::Follower(follower) => {
                let of_leader =
                    barrier.peers.get(&follower.leader).and_then(|it| it.of(id).answer_for(round));
                (missed.is_none(), of_leader.cloned().unwrap_or_default())
            }
            _ => return false,
        };
        let counted = partition.replicas.iter().filter(|it| it.is_in_sync() || proposed.contains(&it.broker));
        let peers = counted.map(|it| it.broker).filter(|&it| it != me.id);
        let is_compared = |peer| match role {
            Role::Leader(leader) if claim == Claim::Absence => leader.has_compared_logs_with(peer),
            _ => true,
        };
        is_current &= peers.clone().all(is_compared);
        let has_answered = |peer| {
            is_compared(peer)
                && barrier.peers.get(&peer).is_some_and(|it| it.of(id).answer_for(round).is_some())
        };
        if barrier.has_read_index(round)
            && (claim == Claim::Presence || peers.clone().any(|it| has_answered(it) || !image.is_live(it)))
        {
            mark!("replication: a read index lets a read pass");
            return true;
        }
        for peer in peers {
            let source = barrier.peers.entry(peer).or_default().of_mut(id);
            if source.answer_for(round).is_none() {
                is_current = false;
                source.want(round);
                if source.delay(now.at) >= QUICK || links.peer(peer).is_none_or(|it| it.link.is_none()) {
                    barrier.controller.want(round);
                }
            }
        }
        is_current
    }
}
