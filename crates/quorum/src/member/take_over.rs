//! The operator's override, for a majority that is lost for good or that nobody can vouch for.
//!
//! It goes on from the furthest log of any broker that answers, whichever broker was given the flag.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_base::{Moment, Now, Sender, mark};
use shoal_metadata::{Delta, Record};

use super::Member;
use crate::log::{Position, Run};
use crate::message::{Body, News};
use crate::state::{Anchors, VoterAddress};

/// Before taking over, a broker gathers what its peers hold, and gives an election its chance.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(250);
/// A take-over leaps past any term or index that the lost voters can have reached. Whoever returns is then
/// merely far behind, and is given a snapshot.
const TERM_LEAP: u64 = 1_000_000;
const INDEX_LEAP: u64 = 1_000_000_000;

pub struct TakeOver {
    /// The newest term in which it may happen. `None` if it is to adopt backups, and lapses once nothing waits for that.
    term: Option<u64>,
    at: Moment,
    next_ask: Moment,
    /// The end of the furthest log that a peer has offered, and when it last did.
    offer: Option<(Run, Moment)>,
    /// A run whose heartbeat we hold, but whose last answer to this run had none of its own. That heartbeat came late.
    deposed: Option<Sender>,
}

impl TakeOver {
    pub fn new(now: Moment, term: u64) -> Self {
        Self { term: Some(term), ..Self::of_backups(now) }
    }

    pub fn of_backups(now: Moment) -> Self {
        Self { term: None, at: now + TAKE_OVER_AFTER, next_ask: now, offer: None, deposed: None }
    }

    pub fn deadline(&self) -> Moment {
        self.next_ask
    }
}

impl Member {
    /// The entries that we hold, and do not know to be committed. They may be, without our knowing.
    pub(super) fn tail(&self) -> Run {
        let log = self.consensus.log();
        log.run(self.state.index(), log.end().index).expect("only applied entries are dropped")
    }

    /// Whoever asks plans a take-over. Of two that do, the higher id waits, and then finds the other in office.
    pub(super) fn offer_tail(&mut self, now: Moment, to: Sender, their_end: Position) {
        if let Some(plan) = self.take_over.as_mut().filter(|_| to.id < self.me.id) {
            plan.at = now + TAKE_OVER_AFTER;
        }
        if self.consensus.log().end() > their_end {
            self.outbox.push((to.address, Body::Tail(self.tail())));
        }
    }

    pub(super) fn handle_tail(&mut self, now: Moment, run: Run) {
        if let Some(TakeOver { offer, .. }) = &mut self.take_over
            && offer.as_ref().is_none_or(|(best, _)| best.end() <= run.end())
        {
            *offer = Some((run, now));
        }
    }

    pub(super) fn note_answer(&mut self, now: Moment, from: Sender, news: News) {
        let is_taken_for_controller = self.controller(now) == Some(from);
        if let Some(plan) = self.take_over.as_mut().filter(|_| is_taken_for_controller) {
            plan.deposed = news.heartbeat.is_none().then_some(from);
        }
    }

    /// Returns the take-over once its time has come, and no peer that still answers is left to pull from.
    fn gather(&mut self, now: Moment) -> Option<TakeOver> {
        let plan = self.take_over.as_mut().filter(|plan| plan.next_ask <= now)?;
        plan.next_ask = now + ASK_EVERY;
        let is_pulling = plan.offer.as_ref().is_some_and(|(run, at)| {
            self.state.index() > 0 && run.after.index > self.state.index() && now - *at < TAKE_OVER_AFTER
        });
        if now >= plan.at && (!is_pulling || self.controller(now).is_some()) {
            return self.take_over.take();
        }
        let (log_end, peers) = (self.consensus.log().end(), BTreeSet::from_iter(self.known()));
        self.outbox.extend(peers.into_iter().map(|address| (address, Body::AskTail { log_end })));
        self.call_roll(self.controller(now).filter(|it| *it != self.me).map(|it| it.address));
        None
    }

    pub(super) fn take_over(&mut self, Now { at: now, unix_ms }: Now) -> Result<(), String> {
        let Some(TakeOver { term, offer, deposed, .. }) = self.gather(now) else { return Ok(()) };
        let refusal = if let Some(controller) = self.controller(now).filter(|it| Some(*it) != deposed) {
            Some(format!("broker {} was the controller a moment ago", controller.id))
        } else if term.is_none() && !self.consensus.awaits_adoption() {
            Some("a voter has its original folder".to_owned())
        } else if term.is_some_and(|term| self.consensus.term() > term) {
            Some(format!("the cluster has moved on to term {}", self.consensus.term()))
        } else {
            (self.state.index() == 0).then(|| "this broker has none of the metadata".to_owned())
        };
        if let Some(why) = refusal {
            tracing::warn!("not taking over: {why}");
            return Ok(());
        }
        // By Raft's order the furthest log holds every committed entry that any of them holds.
        let ours = self.tail();
        let theirs = offer.map(|(run, _)| run).filter(|run| run.end() > ours.end());
        if !theirs.is_some_and(|run| self.consensus.learn(now, run)) {
            self.consensus.learn(now, ours);
        }
        self.apply(now)?;
        tracing::warn!(
            kept = self.state.index(),
            "taking over as the only voter; any later decision is lost"
        );

        let mut state = self.state.clone();
        state.term = self.consensus.term() + TERM_LEAP;
        state.image.index =
            self.consensus.unmet_witness().map_or(state.index(), |(_, index)| index) + INDEX_LEAP;
        state.image.leap_past_lost_decisions(unix_ms);
        mark!("quorum: backups are adopted", if term.is_none());
        let text = match term {
            Some(_) => format!(
                "broker {} took over as the only voter by an operator's override; decisions that only the other \
                 voters held are lost, and acknowledged writes may be lost with them",
                self.me.id
            ),
            None => "the cluster was started from backups; what was written or decided after them is lost"
                .to_owned(),
        };
        state.image.apply(Record::of_lost_decisions(unix_ms, &text), &mut Delta::default());
        state.seat(vec![VoterAddress { id: self.me.id, address: self.me.address }]);
        state.anchors = Anchors::None;
        state.term_ends.clear();
        (self.is_restart, self.has_adopted) = (false, term.is_none());
        self.heartbeats.expire(now);
        self.consensus.give_up_forgotten();
        self.consensus.take_for_original();
        self.consensus.enter_term(now, state.term);
        self.install(now, state);
        Ok(())
    }
}
