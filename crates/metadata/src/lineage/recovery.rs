//! One leader that no earlier leader had vouched for, and how much of an older log it is known to have.

use std::collections::BTreeMap;
use std::iter::successors;

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset};

use super::Doubt;

/// Of the epochs from before a take-over, so many of the newest are on record.
const EPOCHS_KEPT: usize = 32;

/// What a log knows of the leaders that it has had.
pub trait Past {
    /// The newest epoch whose leader is known to have had every record of the log.
    fn agreed_epoch(&self) -> Option<LeaderEpoch>;
    /// The largest epoch up to `epoch` that is known to have had records, and where they end.
    fn end_of_epoch(&self, epoch: LeaderEpoch) -> Option<(LeaderEpoch, Offset)>;
}

/// The log of one epoch's leader, as far as `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Prefix {
    pub epoch: LeaderEpoch,
    pub end: Offset,
}

/// The records from before a take-over that a later leader and all its in-sync replicas hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance {
    /// The epoch that the take-over began.
    pub(super) take_over: LeaderEpoch,
    /// Of the epochs that are on record.
    known: Option<Prefix>,
    /// Of each epoch that has records, even if the take-over has forgotten it. Newest first.
    written: Vec<Prefix>,
    /// The leader has no others that its followers have yet to confirm.
    is_whole: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Recovery {
    /// The winner is taken to hold every committed record below its log's end.
    Election { end: Offset },
    /// The winner may have been out of sync, with a tail that a later leader replaced. A log that has seen no later
    /// leader than the winner has is doubted only from the end of `reach`.
    Override { committed: Offset, reach: Option<Prefix> },
    /// The lost decisions may include an override, so only a leader's log can tell what was kept.
    TakeOver { known: Option<LeaderEpoch>, inherited: Option<Inheritance> },
}

impl Recovery {
    pub fn is_take_over(&self) -> bool {
        matches!(self, Self::TakeOver { .. })
    }

    pub fn is_pending(&self) -> bool {
        matches!(self, Self::TakeOver { inherited: None, .. })
    }

    pub fn is_final(&self) -> bool {
        match self {
            Self::TakeOver { inherited, .. } => inherited.as_ref().is_some_and(|it| it.is_whole),
            _ => true,
        }
    }

    /// The offset below which it casts no doubt on any log.
    pub fn parts_from(&self) -> Offset {
        match *self {
            Self::Election { end } => end,
            Self::Override { committed, .. } => committed,
            Self::TakeOver { .. } => 0,
        }
    }

    pub fn doubt(&self, log: &impl Past) -> Doubt {
        // Each leader that is on record had what was committed before it, unless a recovery says otherwise.
        let as_successor = |it: Prefix| (log.agreed_epoch() <= Some(it.epoch)).then_some(it.end);
        // One leader wrote all records of an epoch, so two logs agree as far as both have it.
        let as_writer = |it: Prefix| {
            log.end_of_epoch(it.epoch).filter(|ours| ours.0 == it.epoch).map(|ours| ours.1.min(it.end))
        };
        let held = match *self {
            Self::Election { .. } | Self::TakeOver { inherited: None, .. } => None,
            Self::Override { reach, .. } => reach.and_then(as_successor),
            Self::TakeOver { inherited: Some(Inheritance { known, ref written, .. }), .. } => {
                let shared = written.iter().copied().chain(known).filter_map(as_writer).max();
                known.and_then(as_successor).max(shared)
            }
        };
        Doubt { is_pending: self.is_pending(), ..Doubt::from(held.unwrap_or(0).max(self.parts_from())) }
    }

    /// `None` unless this is a take-over.
    pub fn inheritance(&self, began: LeaderEpoch, log: &impl Past, held: Offset) -> Option<Inheritance> {
        let Self::TakeOver { known, .. } = *self else { return None };
        let up_to = |epoch| log.end_of_epoch(epoch).map(|(epoch, end)| Prefix { epoch, end: end.min(held) });
        let before = |epoch: LeaderEpoch| LeaderEpoch(epoch.0.saturating_sub(1));
        let written =
            successors(up_to(before(began)), |it| up_to(before(it.epoch))).take(EPOCHS_KEPT).collect();
        let is_whole = log.end_of_epoch(before(began)).is_none_or(|(_, end)| end <= held);
        Some(Inheritance { take_over: began, known: known.and_then(up_to), written, is_whole })
    }

    /// What is on record only grows, since a leader forgets its early epochs as it deletes their records.
    pub fn with(&self, new: &Inheritance) -> Self {
        let &Self::TakeOver { known, ref inherited } = self else { return self.clone() };
        let (old, mut ends) = (inherited.as_ref().unwrap_or(new), BTreeMap::new());
        for &Prefix { epoch, end } in old.written.iter().chain(&new.written) {
            ends.entry(epoch).and_modify(|longest| *longest = end.max(*longest)).or_insert(end);
        }
        let inherited = Inheritance {
            known: new.known.max(old.known),
            written: ends
                .into_iter()
                .rev()
                .take(EPOCHS_KEPT)
                .map(|(epoch, end)| Prefix { epoch, end })
                .collect(),
            is_whole: new.is_whole || old.is_whole,
            take_over: new.take_over,
        };
        Self::TakeOver { known, inherited: Some(inherited) }
    }
}
