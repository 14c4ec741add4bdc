//! What the voters hold, and what must be true of it.

use std::hash::{Hash, Hasher};

use super::anchors::Anchoring;
use super::verified_restarts::Parked;
use super::{Rule, Voters};
use crate::list::List;

const MAX_CAMPAIGNS: usize = 4;

pub type Log = List<Entry, 6>;

/// Any entry may be the registration of any voter that started before it was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub term: u8,
    /// How many restarts had happened when it was written.
    pub written_after: u8,
    /// What holds once it is applied.
    pub anchoring: Anchoring,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Voter {
    pub term: u8,
    /// The campaign it voted for in `term`.
    pub vote: Option<u8>,
    pub log: Log,
    /// How many restarts had happened once it had started.
    pub incarnation: u8,
    pub trusted: bool,
    /// Its run began on a disk for which a sync watermark vouches.
    pub is_verified_restart: bool,
    /// Its sync watermark went back with its disk, and it has not been trusted since. No rule may read this.
    pub has_old_sync_watermark: bool,
    /// What it has left behind on another machine.
    pub parked: Option<Parked>,
    /// The registration of the first run that was trusted since then, with its place.
    pub successor: Option<(u8, Entry)>,
    /// No entry before this place is its registration.
    pub registers_from: u8,
    /// Whenever the log has anchors, it is one of them.
    pub is_anchor: bool,
    /// It has rolled back, and no other may until it is trusted. No rule may read this.
    pub bars_rollbacks: bool,
    /// The campaign that it still runs, as candidate or leader.
    pub runs: Option<u8>,
    pub parts: [Part; MAX_CAMPAIGNS],
}

/// What a voter has said to one campaign, in any of its incarnations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Part {
    pub is_candidate: bool,
    pub voted: bool,
    pub voted_trusted: bool,
    /// It has voted for it or stored an entry of its term, and its disk has lost nothing since. No rule may read this.
    pub remembers: bool,
    pub acked: u8,
    pub acked_trusted: u8,
    /// What the leader believes that it holds.
    pub matched: u8,
    /// Its present run began after the last muster.
    pub missed_muster: bool,
    /// By the run that was alive then: 1 for a vote or, once the campaign is won, how much it holds.
    pub said_since_muster: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub term: u8,
    pub log: Log,
    pub won: bool,
    pub committed: u8,
    /// As of the last entry that its candidate has applied.
    pub anchoring: Anchoring,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct State {
    pub voters: List<Voter, 5>,
    pub campaigns: List<Campaign, MAX_CAMPAIGNS>,
    pub entries: u8,
    pub anchorings: u8,
    pub crashes: u8,
    pub rollbacks: u8,
    pub moves: u8,
    pub returns: u8,
}

/// Nothing refers to a voter by its place, so states that differ only in their order are explored once.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut voters = self.voters;
        voters.sort_unstable();
        (voters, self.campaigns, self.entries, self.anchorings, self.crashes, self.rollbacks).hash(hasher);
        (self.moves, self.returns).hash(hasher);
    }
}

impl State {
    pub fn first(model: &Voters, anchors: &[usize]) -> Self {
        let mut state = Self::default();
        state.campaigns.push(Campaign { term: 1, won: true, ..Campaign::default() });
        for place in 0..model.voters {
            let mut voter = Voter { trusted: true, is_anchor: anchors.contains(&place), ..Voter::default() };
            if place < model.majority() {
                (voter.term, voter.vote) = (1, Some(0));
                voter.parts[0] =
                    Part { voted: true, voted_trusted: true, remembers: true, ..Part::default() };
            }
            state.voters.push(voter);
        }
        state.voters[0].runs = Some(0);
        state.voters[0].parts[0].is_candidate = true;
        state
    }

    pub fn restarts(&self) -> u8 {
        self.crashes + self.rollbacks + self.moves + self.returns
    }

    pub fn epoch_entries(&self) -> impl Iterator<Item = (usize, &Campaign)> {
        self.campaigns.iter().enumerate().filter(|(_, campaign)| campaign.won)
    }

    /// What leaders of terms up to `term` have committed.
    pub fn committed_by(&self, term: u8) -> Log {
        let epoch_entries = self.epoch_entries().filter(|(_, epoch_entry)| epoch_entry.term <= term);
        let logs = epoch_entries.map(|(_, epoch_entry)| epoch_entry.log.prefix(epoch_entry.committed));
        logs.max_by_key(Log::end).unwrap_or_default()
    }

    pub fn unused_term(&self) -> u8 {
        self.campaigns.iter().map(|campaign| campaign.term).max().unwrap_or(0) + 1
    }

    pub fn is_run(&self, campaign: usize) -> bool {
        self.voters.iter().any(|voter| voter.runs == Some(campaign as u8))
    }

    pub fn count(&self, campaign: usize, counts: impl Fn(&Part) -> bool) -> usize {
        self.voters.iter().filter(|voter| counts(&voter.parts[campaign])).count()
    }

    /// Whether the last election and the last decision have left a trace on some disk.
    pub fn is_remembered(&self) -> bool {
        let last = self.epoch_entries().map(|(_, epoch_entry)| epoch_entry.term).max().unwrap_or(0);
        let mut latest = self.epoch_entries().filter(|(_, epoch_entry)| epoch_entry.term == last);
        let committed = self.committed_by(last);
        latest.any(|(campaign, _)| self.count(campaign, |part| part.remembers) > 0)
            && self.voters.iter().any(|voter| voter.log.starts_with(&committed))
    }

    pub fn has_one_leader_a_term(&self) -> bool {
        self.epoch_entries().all(|(i, a)| self.epoch_entries().all(|(j, b)| i == j || a.term != b.term))
    }

    pub fn leaders_hold_what_was_committed(&self) -> bool {
        self.epoch_entries().all(|(_, old)| {
            let committed = old.log.prefix(old.committed);
            self.epoch_entries().all(|(_, new)| new.term <= old.term || new.log.starts_with(&committed))
        })
    }

    /// A heartbeat tells a voter to commit its own log, unchecked, as far as the leader thinks it matches.
    pub fn heartbeats_are_true(&self, model: &Voters) -> bool {
        self.epoch_entries().all(|(campaign, epoch_entry)| {
            self.voters.iter().filter(|voter| voter.term <= epoch_entry.term).all(|voter| {
                let part = voter.parts[campaign];
                let held =
                    if model.keeps(Rule::ProgressIsOfAnIncarnation) { part.matched } else { part.acked };
                voter.log.starts_with(&epoch_entry.log.prefix(held.min(epoch_entry.committed)))
            })
        })
    }
}
