//! What lets a write be acknowledged before any follower has heard that it is committed.
//!
//! A follower confirms a record only once it knows that its leader has synced it too. It keeps that as its [`Pair`]. Left
//! alone, it has the other replica of its pair put on record as the only other member, and may then serve those records.

use super::state::{Broker, Log, Reach, Reign, ReplicaState, Stamped, State, View, brokers};
use super::{Replicas, Rule};

/// The log is synced this far, with the stamp of this epoch, both here and by this run of that epoch's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pair {
    pub epoch: u8,
    pub end: u8,
    pub with: u8,
    pub run: u8,
}

/// What a follower has shown its leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Shown {
    #[default]
    Nothing,
    /// The leader holds all of its pair, or it has none.
    Covered,
    Beyond(Pair, Reach),
    /// It has restarted, and has records that the leader lacks.
    Unsure(Reach),
    /// The leader lacks what it has committed.
    Committed,
}

impl Replicas {
    /// The pair that a follower of `reign` gets from the latest notice, if that is news.
    pub(super) fn next_pair(&self, me: &Broker, reign: &Reign) -> Option<Pair> {
        let is_in_session = me.synced.stamp == reign.epoch && reign.log.starts_with(&me.written.log);
        let end = reign.notice?.min(me.synced.log.agreement(&me.written.log));
        Some(Pair { epoch: reign.epoch, end, with: reign.leader, run: reign.run })
            .filter(|&pair| is_in_session && Some(pair) > me.pair)
    }

    /// Each leader tells how far it has synced, and hears the pairs of those that have reached its epoch.
    pub(super) fn exchange_pairs(&self, state: &mut State) {
        for leader in brokers().filter(|_| self.pairs) {
            let (me, view) = (state.brokers[leader], state.view_of(leader));
            let (Some(mut leading), Some(place)) = (me.leading, state.reign_of(leader)) else { continue };
            let mut reign = state.reigns[place];
            let held = if self.keeps(Rule::NoticeAwaitsTheSync) { me.synced } else { me.written };
            if held.stamp == reign.epoch {
                reign.notice = Some(held.log.agreement(&me.written.log));
            }
            for (b, it) in state.brokers.iter().enumerate() {
                let calls = b != leader && b < self.live && self.followed_by(state, b) == Some(place);
                if calls && view.incarnations[b] == it.incarnation {
                    let lacks = |end| !reign.log.starts_with(&it.written.log.prefix(end));
                    let Stamped { stamp, log } = it.written;
                    let reach = if log.last() == Some(&stamp) { (stamp, log.end()) } else { (0, 0) };
                    leading.shown[b] = match it.pair {
                        _ if self.reverts > 0 && lacks(state.committed_by(b)) => Shown::Committed,
                        Some(pair) if lacks(pair.end) => Shown::Beyond(pair, reach),
                        None if it.incarnation > 0 && lacks(log.end()) => Shown::Unsure(reach),
                        _ => Shown::Covered,
                    };
                }
            }
            for b in brokers().filter(|&b| !reign.log.starts_with(&state.brokers[b].written.log)) {
                reign.cuts[b] |= self.may_cut(&view, &me, &leading.shown, b);
            }
            (state.brokers[leader].leading, state.reigns[place]) = (Some(leading), reign);
        }
    }

    fn may_cut(&self, view: &View, me: &Broker, shown: &[Shown; 3], follower: usize) -> bool {
        let are_void = view.pairs_from == view.epoch;
        let rests_on_it = |other: usize| match shown[other] {
            Shown::Nothing | Shown::Committed => true,
            Shown::Covered | Shown::Unsure(_) => false,
            Shown::Beyond(pair, _) => usize::from(pair.with) == follower,
        };
        let mut others = brokers().filter(|&b| b != follower && view.is_trusted(b) && !view.is_led_by(b));
        if !are_void && others.any(rests_on_it) && self.keeps(Rule::CutsSpareThePairs) {
            return false;
        }
        !matches!(shown[follower], Shown::Nothing | Shown::Committed)
            && !self.makes_way(view, me, shown, follower)
    }

    /// Whether the follower has records that may have been committed with a copy of the leader's that has since gone back.
    pub(super) fn makes_way(&self, view: &View, me: &Broker, shown: &[Shown; 3], follower: usize) -> bool {
        let is_denied = |pair: Pair| {
            let with = usize::from(pair.with);
            let has_spoken =
                shown[with] == Shown::Covered || view.is_led_by(with) && pair.epoch < view.pairs_from;
            me.pair >= Some(pair) || has_spoken && view.incarnations[with] == pair.run
        };
        match (shown[follower], me.needed) {
            _ if brokers().any(|b| view.is_trusted(b) && shown[b] == Shown::Covered) => false,
            (Shown::Beyond(pair, _), _) if is_denied(pair) || !self.keeps(Rule::PairsMayBeCommitted) => false,
            (Shown::Beyond(..), _) if view.is_trusted(follower) => true,
            (Shown::Unsure(_), _) if !self.keeps(Rule::SoMayTheTailsOfTheRestarted) => false,
            (Shown::Beyond(_, reach) | Shown::Unsure(reach), Some(needed)) => {
                reach > needed && reach.0 < view.epoch && (reach.0 == needed.0 || reach.0 >= view.pin.0)
            }
            _ => false,
        }
    }

    /// The pair that a leader which has committed nothing may ask to have pinned.
    pub(super) fn pair_to_pin(&self, me: &Broker, view: &View, reign: &Reign) -> Option<Pair> {
        me.pair.filter(|pair| {
            pair.end > reign.watermark.max(view.pin.1)
                && (pair.epoch >= view.pairs_from || !self.keeps(Rule::VoidPairsAreNotPinned))
                && (view.incarnations[pair.with as usize] == pair.run || !self.keeps(Rule::PairsAreWithARun))
                && (me.synced.stamp == reign.epoch || !self.keeps(Rule::PinAwaitsTheStamp))
        })
    }

    pub(super) fn pin(&self, state: &mut State, view: &mut View, pair: Pair) {
        let (with, is_next) = (pair.with as usize, view.epoch == pair.epoch + 1);
        let stays_trusted = view.is_trusted(with) && (is_next || !self.keeps(Rule::PinSuspectsAfterAGap));
        for b in brokers().filter(|&b| Some(b as u8) != view.leader && self.keeps(Rule::PinDropsTheRest)) {
            view.replica_states[b] = ReplicaState::Behind;
        }
        view.replica_states[with] = if stays_trusted { ReplicaState::Trusted } else { ReplicaState::Suspect };
        view.pin = (view.epoch, pair.end);
        view.version += 1;
        state.reigns.last_mut().expect("a leader has asked").pinned = pair.end;
    }

    /// The replica that is out of sync, and leads in the place of a member that would win, since it reaches further.
    pub(super) fn outranking_outsider(&self, state: &State, member: usize) -> Option<usize> {
        let (view, best) = (state.latest(), state.reports[member]?.reach);
        let is_covered = |b: usize| state.reports[b].is_none_or(|it| it.needed <= best);
        let has_trusted =
            brokers().any(|b| view.is_trusted(b) && state.reports[b].is_some() && is_covered(b));
        let since = self.rivals_from(&view);
        brokers()
            .filter(|&b| !view.is_member(b) && !view.gone[b] && !is_covered(b))
            .filter_map(|b| Some((state.reports[b]?.reach, b)).filter(|(reach, _)| reach.0 >= since))
            .max()
            .map(|(_, b)| b)
            .filter(|_| self.pairs && !has_trusted && self.keeps(Rule::OutsidersMayWin))
    }

    /// Whether a member that remembers would keep what is pinned through any election. It could be outranked by a replica that
    /// is out of sync, or by a member whose disk goes back to when it led. To play those out takes far more states.
    pub(super) fn pins_cannot_be_outranked(&self, state: &State) -> bool {
        let view = state.latest();
        let holds = |log: &Log| state.reigns.iter().all(|it| log.starts_with(&it.log.prefix(it.pinned)));
        let outsiders = brokers().filter(|&b| !view.is_member(b) && state.brokers[b].incarnation == 0);
        let rivals =
            (outsiders.map(|b| state.brokers[b].synced).filter(|it| it.stamp >= self.rivals_from(&view)))
                .chain(
                    state
                        .reigns
                        .iter()
                        .filter(|it| view.is_member(it.leader.into()))
                        .map(|it| Stamped { stamp: it.epoch, log: it.log }),
                );
        let highest = rivals.filter(|it| !holds(&it.log)).map(|it| it.stamp).max().unwrap_or(0);
        brokers().all(|b| {
            !view.is_member(b) || state.brokers[b].forgetful || state.brokers[b].synced.stamp >= highest
        })
    }

    fn rivals_from(&self, view: &View) -> u8 {
        if self.keeps(Rule::PinVoidsOutsiders) { view.pin.0 } else { 0 }
    }

    /// Without this, a pin could keep every other promise by electing nobody.
    pub(super) fn can_elect(&self, state: &State) -> bool {
        let view = state.latest();
        view.leader.is_some()
            || (0..self.live).any(|b| state.reports[b].is_none() || !state.may_report(b))
            || brokers().all(|b| !view.is_member(b) || state.brokers[b].forgetful)
            || brokers().any(|b| self.wins(state, b))
    }
}

impl Broker {
    pub fn write(&mut self, written: Stamped) {
        self.written = written;
        self.pair.iter_mut().for_each(|pair| pair.end = pair.end.min(written.log.end()));
    }
}

impl State {
    /// The high watermark that this run has reached as a leader. Followers are never told one.
    fn committed_by(&self, broker: usize) -> u8 {
        let run = (broker as u8, self.brokers[broker].incarnation);
        self.reigns.iter().filter(|it| (it.leader, it.run) == run).map(|it| it.watermark).max().unwrap_or(0)
    }

    fn is_committed_within(&self, log: &Log) -> bool {
        self.reigns.iter().all(|reign| log.starts_with(&reign.log.prefix(reign.watermark)))
    }

    /// Whether the last leader could still serve more, or have a follower cut its log.
    pub fn has_an_unsettled_leader(&self) -> bool {
        let Some(last) = self.reigns.last().filter(|it| it.epoch == self.latest().epoch) else {
            return false;
        };
        let is_open = |it: &Broker| {
            it.pair.is_some_and(|pair| pair.epoch < last.epoch && pair.end > 0)
                || !last.log.starts_with(&it.written.log)
        };
        last.pinned == 0 && self.brokers.iter().any(is_open)
    }

    /// Each trusted replica that has been running all the while could be left alone.
    pub fn pairs_cover_what_was_committed(&self) -> bool {
        let has_stayed_up = |it: &Broker| it.incarnation == 0 && it.damages == 0 && !it.is_excused;
        brokers().filter(|&b| self.latest().is_trusted(b) && has_stayed_up(&self.brokers[b])).all(|b| {
            let it = &self.brokers[b];
            let known = it.pair.map_or(0, |pair| pair.end).max(self.committed_by(b));
            self.is_committed_within(&it.written.log.prefix(known))
        })
    }

    /// A reverted leader lacks records. It must not take them from the others.
    pub fn members_keep_what_was_committed(&self) -> bool {
        self.brokers.iter().all(|it| it.is_excused || self.is_committed_within(&it.written.log))
    }

    pub fn members_have_synced_what_is_pinned(&self) -> bool {
        let sound = brokers().filter(|&b| self.latest().is_member(b) && !self.brokers[b].forgetful);
        sound
            .map(|b| self.brokers[b].synced.log)
            .all(|log| self.reigns.iter().all(|reign| log.starts_with(&reign.log.prefix(reign.pinned))))
    }

    /// Whether the winner of an election lacks a committed record, which a replica that is not gone still has.
    pub fn outvotes(&self, winner: usize) -> bool {
        let holds = |b: usize| self.is_committed_within(&self.brokers[b].synced.log);
        let is_sound = |b: usize| self.brokers[b].incarnation == 0 && !self.latest().gone[b];
        self.may_report(winner) && !holds(winner) && brokers().any(|b| holds(b) && is_sound(b))
    }
}
