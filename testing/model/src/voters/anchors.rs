//! Anchors: the voters that remain while the others are down, and on which every quorum then rests.
//!
//! The broker chooses anchors by what it believes of the others, which may be wrong. So here any leader may
//! set or lift them at any time, whoever is up, and any voter may be one.

use super::state::{Log, Part, State};
use super::{Rule, Voters};

/// What the log says of the anchors. It changes to a neighbour in this list, one entry at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Anchoring {
    #[default]
    Off,
    /// No quorum goes without them.
    Required,
    /// Nor does a quorum that has all of them need any other voter's word.
    Sufficient,
}

impl Voters {
    /// Whether the voters whose part in the campaign `agrees` are a quorum, by the rule that it goes by.
    pub(super) fn is_quorum(
        &self,
        state: &State,
        campaign: usize,
        agrees: impl Fn(&Part) -> bool,
        agrees_trusted: impl Fn(&Part) -> bool,
    ) -> bool {
        let anchors = || state.voters.iter().filter(|it| it.is_anchor).map(|it| &it.parts[campaign]);
        let (all, trusted) = (state.count(campaign, &agrees), state.count(campaign, &agrees_trusted));
        let is_ordinary = trusted >= self.majority();
        if all >= self.everybody() {
            return true;
        }

        let are_few = self.anchors < self.majority();
        let required = match self.without {
            Some(Rule::AnchorsAreRequired) => 0,
            Some(Rule::TwoOfManyAnchorsAreRequired) => 1,
            _ if are_few => 1,
            _ => 2,
        };
        let has_required = anchors().filter(|part| agrees(part)).count() >= required;
        let suspects = anchors().filter(|part| !agrees_trusted(part)).count();
        let has_every_anchor = anchors().all(&agrees) && suspects <= self.suspect_anchors();
        let is_majority = all >= self.majority() || !self.keeps(Rule::AnchorsNeedAMajority);

        match state.campaigns[campaign].anchoring {
            Anchoring::Off => is_ordinary,
            Anchoring::Required => is_ordinary && has_required,
            Anchoring::Sufficient => is_ordinary && has_required || has_every_anchor && is_majority,
        }
    }

    /// How many of the anchors may be suspects, if they are to suffice.
    pub(super) fn suspect_anchors(&self) -> usize {
        match self.without {
            Some(Rule::FewAnchorsMustBeTrusted | Rule::OnlyOneAnchorMayBeSuspect) => self.anchors,
            _ => usize::from(self.anchors >= self.majority()),
        }
    }

    /// What a leader may change the anchoring to.
    pub(super) fn next_anchorings(&self, now: Anchoring) -> &'static [Anchoring] {
        use Anchoring::{Off, Required, Sufficient};
        match now {
            Off if !self.keeps(Rule::AnchorsAreRequiredFirst) => &[Sufficient],
            Sufficient if !self.keeps(Rule::AnchorsAreRequiredLast) => &[Off],
            Off | Sufficient => &[Required],
            Required => &[Off, Sufficient],
        }
    }

    /// What a candidate with this log may go by, the newest last. It applies only what it knows to be
    /// committed: at most what is, and at least all that came before its log's last proposal.
    pub(super) fn known_anchorings(&self, state: &State, log: &Log) -> impl Iterator<Item = Anchoring> {
        let most = log.agreement(&state.committed_by(u8::MAX));
        let least = match self.keeps(Rule::ProposalsCarryTheCommit) {
            true => (0..log.end()).rfind(|&place| is_proposal(log, place)).unwrap_or(0),
            false => 0,
        };
        let log = *log;
        (least.min(most)..=most).map(move |known| anchoring_of(&log.prefix(known)))
    }
}

pub fn anchoring_of(log: &Log) -> Anchoring {
    log.last().map_or(Anchoring::Off, |entry| entry.anchoring)
}

/// A leader's first entry is empty. It proposes the others, each when its whole log has committed. The first
/// leader is past its empty entry when the model begins.
fn is_proposal(log: &Log, place: u8) -> bool {
    let before = log.prefix(place).last().map_or(1, |entry| entry.term);
    log[place as usize].term == before
}
