//! Every broker bears witness to the newest decision that it has known to be committed.
//!
//! If every voter that held a decision has gone back, or is said to be gone, somebody may still remember how far the log
//! had got: a broker without a vote has that beside its identity, a machine in its sync watermark, and a late voter in its log. Each
//! says so whenever it calls. A leader that turns out to lack such a decision raises the alarm, and an only voter does not stand.
//!
//! A run without a vote that has applied such a decision is then told so, and ends. All that it holds in memory rests on that
//! history, and its replicas may be trusted on record only because the voters have forgotten that they fell behind.
//!
//! After a blackout the metadata lists the brokers that are [unheard](shoal_metadata::Image::unheard). The leader calls
//! their roll, and tells the controller who has answered. A run that cannot register, for lack of its floating address or of
//! room, calls the leader and is asked in turn. It stays unheard on record, but its word ends the wait of elections.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, Now, Sender};
use shoal_metadata::Record;

use super::Member;
use crate::log::{Position, Run};
use crate::message::Body;
use crate::state::Change;

/// A decision is written down this much later, together with all that follow it meanwhile.
const WRITE_AFTER: Duration = Duration::from_secs(1);
const ENTRY_COMES_WITHIN: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct CommitAttestation {
    /// What we knew at the start, until this run has registered. From then on it is the last entry applied.
    pub knows: Position,
    write_at: Option<Moment>,
    /// Who knows of a decision that our log lacks, and the term in which we led when we heard that.
    accusation: Option<(BrokerId, Position, u64)>,
    /// The last term in which we have proposed the alarm.
    alarmed_in: u64,
    /// The controller has shown that our state is of a lost history.
    is_refuted: bool,
    /// By when we should have applied an entry of the present controller.
    entry_due: Option<Moment>,
    /// The furthest word that came before this run had registered, for the case that it is elected meanwhile.
    early_word: Option<(BrokerId, Position)>,
    /// The runs that we have heard as the leader, of brokers that are unheard on record.
    heard: BTreeMap<BrokerId, Incarnation>,
    /// Those of these brokers for which any run, registered or not, has answered our own roll call. A call could be of any age.
    answered: BTreeSet<BrokerId>,
    /// When we last asked the others, and by the state of which index.
    asked: (Moment, u64),
}

impl CommitAttestation {
    pub fn of(remembered: impl Iterator<Item = Position>) -> Self {
        Self { knows: remembered.max_by_key(|it| it.index).unwrap_or_default(), ..Self::default() }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.write_at
    }
}

impl Member {
    pub(super) fn hear_witness(&mut self, who: Sender, decision: Position) {
        self.consensus.note_witness(who.id, decision.index);
        if self.witness.early_word.is_none_or(|(_, furthest)| decision.index > furthest.index) {
            self.witness.early_word = Some((who.id, decision));
        }
        if self.consensus.leading().is_some() && self.state.image.unheard().contains(&who.id) {
            self.witness.heard.insert(who.id, who.incarnation);
        }
        self.compare_with_log(who.id, decision);
    }

    fn awaits_word_of(&self, id: BrokerId) -> bool {
        self.consensus.leading().is_some()
            && self.state.image.unheard().contains(&id)
            && !self.witness.answered.contains(&id)
    }

    pub(super) fn ask_unregistered_caller(&mut self, who: Sender) {
        if self.awaits_word_of(who.id) && !self.state.image.is_current(who.id, who.incarnation) {
            self.call_roll([who.address]);
        }
    }

    /// After `hear_witness`. A second process with the id of a live broker does not speak for it.
    pub(super) fn note_word(&mut self, who: Sender) {
        let is_twin = self.state.image.is_live(who.id) && self.state.address_of(who.id) != Some(who.address);
        if self.awaits_word_of(who.id) && !is_twin {
            self.witness.answered.insert(who.id);
        }
    }

    /// The leader asks only those by itself that are live on record.
    pub(super) fn offer_word(&mut self, now: Moment) {
        let image = &self.state.image;
        if image.unheard().contains(&self.me.id)
            && !image.is_current(self.me.id, self.me.incarnation)
            && let Some(controller) = self.controller(now)
        {
            self.call_as_witness(controller);
        }
    }

    fn compare_with_log(&mut self, who: BrokerId, decision: Position) {
        let Some(term) = self.consensus.leading().filter(|term| *term > self.witness.alarmed_in) else {
            return;
        };
        let ours = self.consensus.log().position(decision.index);
        if ours.map_or_else(|| self.state.lacks(decision), |ours| ours != decision) {
            self.witness.accusation = Some((who, decision, term));
        }
    }

    /// Once the alarm is on record, we answer a witness of a lost decision with a place at which our log differs, and no entries.
    pub(super) fn refute(&self, decision: Position) -> Option<Body> {
        let is_on_record =
            self.consensus.leading() == Some(self.witness.alarmed_in) && self.consensus.can_propose();
        let after = self.consensus.log().position(decision.index.min(self.state.index()))?;
        (is_on_record && after != decision).then(|| Body::Committed(Run { after, entries: Vec::new() }))
    }

    /// Whoever has other decisions than ours may have the lost ones, so only the controller's answer counts.
    pub(super) fn compare_histories(&mut self, now: Moment, from: Sender, committed: &Run) {
        let differs = committed.after.index <= self.state.index() && self.state.lacks(committed.after);
        let is_answer = committed.entries.is_empty() && self.controller(now) == Some(from);
        self.witness.is_refuted |= differs && is_answer && !self.consensus.is_voter();
    }

    /// Every reign begins with an entry. If none of this one's ever fits, our state may be of a lost history.
    fn check_that_entries_come(&mut self, now: Moment) {
        let newer = self.heartbeats.current(now).filter(|(it, _)| it.term > self.state.term);
        let Some((heartbeat, _)) = newer.filter(|_| !self.consensus.is_voter()) else {
            return self.witness.entry_due = None;
        };
        if *self.witness.entry_due.get_or_insert(now + ENTRY_COMES_WITHIN) <= now {
            self.witness.entry_due = None;
            self.call_as_witness(heartbeat.controller);
        }
    }

    pub(super) fn call_as_witness(&mut self, controller: Sender) {
        let (dialed, witnessed) = (controller.address, self.witness.knows);
        self.outbox.push((dialed, Body::Call { dialed, witnessed }));
    }

    pub(super) fn check_not_refuted(&self) -> Result<(), String> {
        match self.witness.is_refuted {
            true => {
                Err("the voters have lost decisions that this process has acted on, as when their disks are \
                         restored; start it again to rejoin"
                    .to_owned())
            }
            false => Ok(()),
        }
    }

    pub(super) fn bear_witness(&mut self, time: Now) {
        let image = &self.state.image;
        let is_registered = image.is_current(self.me.id, self.me.incarnation);
        let owes_its_word = image.unheard().contains(&self.me.id) && self.state.lacks(self.witness.knows);
        if is_registered && (!owes_its_word || image.losses().are_settings_in_doubt()) {
            self.witness.knows = self.state.position();
        }
        self.lost_history.take_if(|_| is_registered && !image.holds_expiry());
        self.hear_witness(self.me, self.witness.knows);
        if let Some((who, decision)) = self.witness.early_word.filter(|_| !is_registered) {
            self.compare_with_log(who, decision);
        }
        self.check_that_entries_come(time.at);
        self.write_down(time.at);
        self.raise_alarm(time);
        self.ask_the_unheard(time.at);
    }

    fn has_answered(&self, id: BrokerId) -> bool {
        self.witness.heard.get(&id).is_some_and(|run| self.state.image.is_current(id, *run))
    }

    /// The unheard brokers whose registered runs have answered. Any alarm that they call for is in the log.
    pub fn heard_witnesses(&self) -> Vec<BrokerId> {
        let unheard = self.state.image.unheard().iter().copied();
        unheard.filter(|id| self.has_answered(*id) && self.witness.accusation.is_none()).collect()
    }

    /// The unheard brokers that have answered, even if they have not registered. Any alarm that they call for is in the log.
    pub fn answered_witnesses(&self) -> Vec<BrokerId> {
        let has_answered = |id: &BrokerId| *id == self.me.id || self.witness.answered.contains(id);
        let unheard = self.state.image.unheard().iter().copied();
        unheard.filter(|id| has_answered(id) && self.witness.accusation.is_none()).collect()
    }

    fn ask_the_unheard(&mut self, now: Moment) {
        let (image, leads) = (&self.state.image, self.consensus.leading().is_some());
        self.witness.heard.retain(|id, _| leads && image.unheard().contains(id));
        self.witness.answered.retain(|id| leads && image.unheard().contains(id));
        let (asked_at, asked_by) = self.witness.asked;
        if leads && (now >= asked_at + ASK_EVERY || asked_by != image.index) {
            self.witness.asked = (now, image.index);
            let awaited = image.unheard().iter().filter(|id| image.is_live(**id) && !self.has_answered(**id));
            self.call_roll(Vec::from_iter(awaited.filter_map(|id| self.state.address_of(*id))));
        }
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
        let CommitAttestation { knows, write_at, .. } = &mut self.witness;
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
        let records = self.state.image.leap_of_coordinators(time.unix_ms).chain([alarm]).collect();
        self.consensus.propose(time.at, &Change::Records(records));
    }
}
