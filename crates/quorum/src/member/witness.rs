//! Every broker bears witness to the newest decision that it has known to be committed.
//!
//! If every voter that held a decision has gone back, or is said to be gone, somebody may still remember how far the log
//! had got: a broker without a vote has that beside its identity, a machine in its memo, and a late voter in its log. Each
//! says so whenever it calls. A leader that turns out to lack such a decision raises the alarm, and an only voter does not stand.

use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now};
use shoal_metadata::Record;

use super::Member;
use crate::log::Position;
use crate::state::Change;

/// A decision is written down this much later, together with all that follow it meanwhile.
const WRITE_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Witness {
    /// What we knew at the start, until this run has registered. From then on it is the last entry applied.
    pub knows: Position,
    write_at: Option<Moment>,
    /// Who knows of a decision that our log lacks, and the term in which we led when we heard that.
    accusation: Option<(BrokerId, Position, u64)>,
    /// The last term in which we have proposed the alarm.
    alarmed_in: u64,
}

impl Witness {
    pub fn of(remembered: impl Iterator<Item = Position>) -> Self {
        Self { knows: remembered.max_by_key(|it| it.index).unwrap_or_default(), ..Self::default() }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.write_at
    }
}

impl Member {
    pub(super) fn hear_witness(&mut self, who: BrokerId, decision: Position) {
        self.consensus.note_witness(who, decision.index);
        let log = self.consensus.log();
        let is_lacking = decision.index >= log.base().index && log.position(decision.index) != Some(decision);
        if let Some(term) =
            self.consensus.leading().filter(|term| is_lacking && *term > self.witness.alarmed_in)
        {
            self.witness.accusation = Some((who, decision, term));
        }
    }

    pub(super) fn bear_witness(&mut self, time: Now) {
        if self.state.image.is_current(self.me.id, self.me.incarnation) {
            self.witness.knows = self.state.position();
        }
        self.hear_witness(self.me.id, self.witness.knows);
        self.write_down(time.at);
        self.raise_alarm(time);
    }

    pub(super) fn awaited_for_history(&self, now: Moment) -> Option<String> {
        let other = self.consensus.other_history()?;
        self.controller(now).is_none_or(|it| it.id == other).then(|| format!(
            "an operator, because this voter and broker {other} hold different decisions, as after several voters were \
             restored from backups; stop those whose history is to be given up, move their metadata folders away, and \
             start them again"
        ))
    }

    /// It has no say in an election, but an operator should know it before going on.
    pub(super) fn warning_of_witness(&self) -> String {
        self.consensus.unmet_witness().map_or(String::new(), |(who, index)| {
            format!("; the log here lacks entry {index}, which is at risk, because broker {who} knows that it was committed")
        })
    }

    pub(super) fn awaited_for_witness(&self) -> Option<String> {
        let (who, index) = self.consensus.unmet_witness().filter(|_| self.is_only_voter())?;
        Some(format!(
            "a voter that holds entry {index}, because broker {who} knows that it was committed, and the log here ends \
             at {}; start the voters that are missing, or if none has kept its disk, restart one with --take-over {}, \
             which gives those decisions up",
            self.consensus.log().end().index,
            self.consensus.term(),
        ))
    }

    fn write_down(&mut self, now: Moment) {
        let is_registered = self.state.image.is_current(self.me.id, self.me.incarnation);
        let Witness { knows, write_at, .. } = &mut self.witness;
        let is_in_our_log = self.consensus.is_voter() && knows.index <= self.state.index();
        let wanted = if is_in_our_log { Position::default() } else { *knows };
        let writer = &mut self.consensus.writer;
        let is_identity_behind = writer.identity().witnessed != wanted;
        // That an entry is committed goes into the log with the next one, and there may be no next one.
        let is_log_behind = is_in_our_log && is_registered && writer.stored_commit() < knows.index;
        if !is_identity_behind && !is_log_behind {
            *write_at = None;
        } else if *write_at.get_or_insert(now + WRITE_AFTER) <= now {
            *write_at = None;
            if is_identity_behind {
                writer.set_witnessed(wanted);
            }
            if is_log_behind {
                writer.note_change(None);
            }
        }
    }

    /// A leader that has merely been deposed lacks decisions too. But then its alarm never commits.
    fn raise_alarm(&mut self, time: Now) {
        let accusation = self.witness.accusation.take_if(|_| self.consensus.can_propose());
        let Some((who, decision, term)) = accusation.filter(|it| Some(it.2) == self.consensus.leading())
        else {
            return;
        };
        self.witness.alarmed_in = term;
        let text = format!(
            "the metadata has gone back: broker {who} knows of entry {}, which the voters have lost, as when their disks \
             are restored; check topics, settings, users and ACLs, and acknowledged writes may be lost with them",
            decision.index
        );
        let alarm = Record::of_lost_decisions(time.unix_ms, &text);
        self.consensus.propose(time.at, &Change::Records(vec![alarm]));
    }
}
