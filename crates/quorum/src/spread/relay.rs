//! The giving side: pushing down the tree, and answering pulls.

use std::net::SocketAddr;

use bytes::Bytes;
use shoal_base::{BrokerId, Threshold, mark, threshold};

use super::tree::{Branches, branches};
use crate::log::Log;
use crate::message::Body;
use crate::state::{State, pack};

/// A push repeats the small entries before it. After a rack is lost, its brokers' children have missed the
/// new controller's first entry, and would otherwise spend a round trip on it in every row.
const REPEATED_ENTRIES: u64 = 3;
const REPEATED_ENTRY_BYTES: Threshold<usize> = threshold!("quorum: bytes of a repeated entry", 512, 16);

#[derive(Default)]
pub struct Relay {
    branches: Branches,
    pushed: u64,
    /// Packed once for all who ask, for as long as the log can take them on from there.
    snapshot: Option<(u64, Bytes)>,
}

impl Relay {
    pub fn take_place(&mut self, state: &State, me: BrokerId) {
        self.branches = branches(state, me);
    }

    /// Passes on what was applied since the last call, or else a new pulse.
    pub fn push(&mut self, state: &State, log: &Log, new_pulse: bool, out: &mut Vec<(SocketAddr, Body)>) {
        let moved = state.index() > self.pushed;
        if !moved && !new_pulse {
            return;
        }
        let is_small =
            |index: &u64| log.entry(*index).is_some_and(|it| it.data.len() <= REPEATED_ENTRY_BYTES.get());
        let repeated =
            (self.pushed.saturating_sub(REPEATED_ENTRIES) + 1..=self.pushed).rev().take_while(is_small);
        let run = log.run(self.pushed - repeated.count() as u64, state.index()).filter(|_| moved);
        let aside = if moved { Body::Nudge } else { Body::Beacon };
        let body = run.map_or(Body::Beacon, Body::Committed);
        out.extend(self.branches.children.iter().map(|child| (*child, body.clone())));
        out.extend(self.branches.neighbours_children.iter().map(|child| (*child, aside.clone())));
        self.pushed = state.index();
        self.snapshot.take_if(|(index, _)| *index < log.base().index);
    }

    pub fn answer_pull(&mut self, applied: u64, state: &State, log: &Log) -> Body {
        if applied >= state.index() {
            return Body::Beacon;
        }
        if let Some(run) = log.run(applied, state.index()) {
            return Body::Committed(run);
        }
        self.snapshot.take_if(|(index, _)| *index < log.base().index);
        mark!("quorum: a snapshot is sent");
        Body::Snapshot(self.snapshot.get_or_insert_with(|| (state.index(), pack(state))).1.clone())
    }
}
