//! One producer's transactions over two partitions, while its coordinator and the partitions' leaders fail.
//!
//! A transaction that writes only to its producer's *usual* partitions begins without a write by the coordinator, and none
//! waits for the last one's markers. Any request may arrive again at any later time. A deposed coordinator goes on giving
//! permits and sending markers from its memory. A leader that fails loses what it has not committed.
//!
//! What the coordinator syncs before it answers is one step here, since a crash amid that is a lost request or a lost answer.

use stateright::{Model, Property};

use crate::Verdict;
use crate::list::List;

const MOST: usize = 3;

/// A rule that can be switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A leader needs a permit before a transaction's first append.
    FirstAppendAsks,
    /// A partition that is not among the usual ones is on record before the permit.
    NewPartitionIsSynced,
    /// So is a decision, before its answer and its markers.
    DecisionIsSynced,
    /// A coordinator that has read the log sends its first markers to all the usual partitions...
    SuccessorEndsTheUsual,
    /// ...and takes a leader's question about one of them for the beginning of a transaction.
    OverdueMayBegin,
    /// A leader ignores a marker whose number it has seen...
    MarkerCountsOnce,
    /// ...and a permit with such a number.
    MarkerVoidsPermit,
    /// A permit brings the markers that may not have arrived.
    PermitBringsMarkers,
    /// A leader confirms a marker only once it is committed.
    MarkedAwaitsCommit,
    /// In the old flow a partition is added only once its last marker is confirmed...
    AddAwaitsMarker,
    /// ...by a coordinator that has shown that it still leads...
    AddIsConfirmed,
    /// ...and a request over a connection that the producer has left is refused.
    LeftConnectionIsRefused,
}

#[derive(Clone, Copy, Debug)]
pub struct Transactions {
    /// Whether writes add their partitions, and each end raises the epoch (KIP-890).
    pub raises_epoch: bool,
    pub transactions: u8,
    pub partitions: u8,
    pub coordinator_failures: u8,
    pub leader_failures: u8,
    pub timeouts: u8,
    pub without: Option<Rule>,
}

/// A bit for each partition.
type Partitions = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Marker {
    number: u8,
    epoch: u8,
    commits: bool,
}

type Markers = List<Marker, 5>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Coordinator {
    epoch: u8,
    /// Of the last transaction that ended, and how it did.
    number: u8,
    committed: bool,
    open: Partitions,
    usual: Partitions,
    /// With the partitions that have yet to confirm each.
    endings: List<(Marker, Partitions), 5>,
    /// It has ended no transaction since it read the log.
    is_unsure: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Entry {
    #[default]
    Nothing,
    Write {
        transaction: u8,
        epoch: u8,
    },
    End(Marker),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    log: List<Entry, 10>,
    committed: u8,
    /// On its way here: the transaction whose write waits for it, its number and the earlier markers.
    permit: Option<(u8, u8, Markers)>,
}

/// What the producer has sent and heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    epoch: u8,
    sent: Partitions,
    asked_to_commit: Option<bool>,
    is_answered: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    attempts: [Attempt; MOST],
    current: u8,
    memory: Coordinator,
    log: Coordinator,
    deposed: Option<Coordinator>,
    leaders: [Leader; 2],
    coordinator_failures: u8,
    leader_failures: u8,
    timeouts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Send { partition: u8 },
    AskToEnd { commits: bool },
    AddArrives { transaction: u8, partition: u8 },
    WriteArrives { transaction: u8, partition: u8, asks_deposed: bool },
    PermitArrives { partition: u8 },
    EndArrives { transaction: u8, is_answered: bool },
    MarkersArrive { partition: u8, from_deposed: bool },
    Marked { partition: u8 },
    Commit { partition: u8 },
    Overdue { partition: u8 },
    Save,
    TimeOut,
    CoordinatorFails,
    LeaderFails { partition: u8 },
}

impl Coordinator {
    fn markers_for(&self, partition: u8) -> Markers {
        self.endings
            .iter()
            .filter(|(_, left)| left & 1 << partition != 0)
            .map(|&(marker, _)| marker)
            .collect()
    }

    /// The partitions in which the current transaction may have written.
    fn reach(&self) -> Partitions {
        self.open | if self.is_unsure { self.usual } else { 0 }
    }
}

impl Leader {
    fn last_marker(entries: &[Entry]) -> Marker {
        let marker = |entry: &Entry| if let Entry::End(marker) = entry { Some(*marker) } else { None };
        entries.iter().rev().find_map(marker).unwrap_or_default()
    }

    fn epoch(&self) -> u8 {
        self.open_epoch().unwrap_or(Self::last_marker(&self.log).epoch)
    }

    fn open_epoch(&self) -> Option<u8> {
        if let Some(Entry::Write { epoch, .. }) = self.log.last() { Some(*epoch) } else { None }
    }

    fn place_of(&self, wanted: u8) -> Option<usize> {
        self.log
            .iter()
            .position(|it| matches!(it, Entry::Write { transaction, .. } if *transaction == wanted))
    }

    fn has_acknowledged(&self, transaction: u8) -> bool {
        self.place_of(transaction).is_some_and(|place| place < self.committed.into())
    }

    /// Whether readers see the transaction's write as committed or as aborted.
    fn fate(&self, transaction: u8) -> Option<bool> {
        let after = self.log[..self.committed.into()].get(self.place_of(transaction)?..)?;
        after
            .iter()
            .find_map(|entry| if let Entry::End(marker) = entry { Some(marker.commits) } else { None })
    }

    fn abort_by_itself(&mut self) {
        let marker = Marker { epoch: self.epoch(), commits: false, ..Self::last_marker(&self.log) };
        self.log.push(Entry::End(marker));
    }
}

impl Transactions {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn add(&self, it: &mut State, partition: u8) {
        let Coordinator { open, usual, .. } = it.memory;
        it.memory.open |= 1 << partition;
        let is_foreseen = (open | usual) & 1 << partition != 0 && (self.raises_epoch || open != 0);
        if !is_foreseen && self.keeps(Rule::NewPartitionIsSynced) {
            it.log = it.memory;
        }
    }

    fn end(&self, it: &mut State, commits: bool, raises_epoch: bool) {
        let memory = &mut it.memory;
        let targets = if self.keeps(Rule::SuccessorEndsTheUsual) { memory.reach() } else { memory.open };
        (memory.number, memory.committed) = (memory.number + 1, commits);
        memory.epoch += u8::from(raises_epoch);
        if targets != 0 {
            memory.endings.push((Marker { number: memory.number, epoch: memory.epoch, commits }, targets));
        }
        (memory.usual, memory.open, memory.is_unsure) = (memory.open, 0, false);
        if self.keeps(Rule::DecisionIsSynced) {
            it.log = it.memory;
        }
    }

    fn may_be_open(&self, coordinator: &Coordinator) -> bool {
        coordinator.open != 0 || self.raises_epoch && coordinator.reach() != 0
    }

    fn mark(&self, leader: &mut Leader, markers: Markers) {
        for &marker in markers.iter() {
            let is_new = marker.number > Leader::last_marker(&leader.log).number;
            let ends_again = !self.keeps(Rule::MarkerCountsOnce) && leader.open_epoch().is_some();
            if (is_new || ends_again) && marker.epoch >= leader.epoch() {
                leader.log.push(Entry::End(marker));
            }
        }
    }

    fn write_arrives(
        &self,
        it: &mut State,
        transaction: u8,
        partition: u8,
        asks_deposed: bool,
    ) -> Option<()> {
        let (epoch, leader) =
            (it.attempts[usize::from(transaction)].epoch, it.leaders[usize::from(partition)]);
        if leader.place_of(transaction).is_some() || epoch < leader.epoch() || leader.permit.is_some() {
            return None;
        }
        if leader.open_epoch() == Some(epoch) || !self.keeps(Rule::FirstAppendAsks) {
            it.leaders[usize::from(partition)].log.push(Entry::Write { transaction, epoch });
            return Some(());
        }
        let asked = if asks_deposed { it.deposed? } else { it.memory };
        let known = match self.raises_epoch {
            true if asks_deposed => asked.open | asked.usual,
            true => Partitions::MAX,
            false if asked.open == 0 => 0,
            false => asked.reach(),
        };
        if asked.epoch != epoch || known & 1 << partition == 0 {
            return None;
        }
        if !asks_deposed {
            self.add(it, partition);
        }
        let earlier = Some(asked.markers_for(partition)).filter(|_| self.keeps(Rule::PermitBringsMarkers));
        it.leaders[usize::from(partition)].permit =
            Some((transaction, asked.number + 1, earlier.unwrap_or_default()));
        Some(())
    }

    fn permit_arrives(&self, it: &mut State, partition: u8) -> Option<()> {
        let leader = &mut it.leaders[usize::from(partition)];
        let (transaction, number, earlier) = leader.permit.take()?;
        let epoch = it.attempts[usize::from(transaction)].epoch;
        self.mark(leader, earlier);
        let is_void = number <= Leader::last_marker(&leader.log).number || epoch < leader.epoch();
        if !is_void || !self.keeps(Rule::MarkerVoidsPermit) {
            if leader.open_epoch().is_some_and(|open| open < epoch) {
                leader.abort_by_itself();
            }
            leader.log.push(Entry::Write { transaction, epoch });
        }
        Some(())
    }

    fn end_arrives(&self, it: &mut State, transaction: u8, is_answered: bool) -> Option<()> {
        let attempt = it.attempts[usize::from(transaction)];
        let commits = attempt.asked_to_commit?;
        let is_current = attempt.epoch == it.memory.epoch;
        if is_current && (self.may_be_open(&it.memory) || self.raises_epoch && !commits) {
            self.end(it, commits, self.raises_epoch);
        } else if attempt.epoch + u8::from(self.raises_epoch) != it.memory.epoch
            || it.memory.committed != commits
        {
            return None;
        }
        if is_answered && transaction == it.current {
            it.attempts[usize::from(transaction)].is_answered = true;
            it.current += 1;
            if let Some(next) = it.attempts.get_mut(usize::from(it.current)) {
                next.epoch = it.memory.epoch;
            }
        }
        Some(())
    }

    /// In the old flow it first has the partition added.
    fn send(&self, it: &mut State, partition: u8) -> Option<()> {
        let attempt = &mut it.attempts[usize::from(it.current)];
        let has_added = |by: Coordinator| {
            let has_no_marker = by.markers_for(partition).is_empty() || !self.keeps(Rule::AddAwaitsMarker);
            by.open & 1 << partition != 0 && by.epoch == attempt.epoch && has_no_marker
        };
        let is_added =
            has_added(it.memory) || it.deposed.is_some_and(has_added) && !self.keeps(Rule::AddIsConfirmed);
        attempt.sent |= 1 << partition;
        (self.raises_epoch || is_added).then_some(())
    }

    fn overdue(&self, it: &mut State, partition: u8) -> Option<()> {
        it.leaders[usize::from(partition)].open_epoch()?;
        let known = if self.keeps(Rule::OverdueMayBegin) { it.memory.reach() } else { it.memory.open };
        if !it.memory.markers_for(partition).is_empty() {
            return None;
        } else if self.may_be_open(&it.memory) && known & 1 << partition != 0 {
            self.add(it, partition);
        } else {
            it.leaders[usize::from(partition)].abort_by_itself();
        }
        Some(())
    }
}

impl Model for Transactions {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_writing = state.current < self.transactions
            && state.attempts[usize::from(state.current)].asked_to_commit.is_none();
        let may_be_late = self.raises_epoch || !self.keeps(Rule::LeftConnectionIsRefused);
        for transaction in 0..self.transactions.min(state.current + 1) {
            if may_be_late || transaction == state.current {
                steps.extend([false, true].map(|is_answered| Step::EndArrives { transaction, is_answered }));
            }
            let sent = state.attempts[usize::from(transaction)].sent;
            for partition in (0..self.partitions).filter(|partition| sent & 1 << partition != 0) {
                steps.extend([false, true].map(|asks_deposed| Step::WriteArrives {
                    transaction,
                    partition,
                    asks_deposed,
                }));
            }
        }
        for partition in 0..self.partitions {
            steps.extend(is_writing.then_some(Step::Send { partition }));
            let add = Step::AddArrives { transaction: state.current, partition };
            steps.extend((is_writing && !self.raises_epoch).then_some(add));
            steps.extend([false, true].map(|from_deposed| Step::MarkersArrive { partition, from_deposed }));
            steps.extend([Step::PermitArrives { partition }, Step::Marked { partition }]);
            steps.extend([Step::Commit { partition }, Step::Overdue { partition }]);
            steps.extend(
                (state.leader_failures < self.leader_failures).then_some(Step::LeaderFails { partition }),
            );
        }
        steps.extend(
            [false, true].map(|commits| Step::AskToEnd { commits }).into_iter().filter(|_| is_writing),
        );
        steps.extend(
            (state.coordinator_failures < self.coordinator_failures).then_some(Step::CoordinatorFails),
        );
        steps.extend((state.coordinator_failures < self.coordinator_failures).then_some(Step::Save));
        steps.extend((state.timeouts < self.timeouts && state.memory.open != 0).then_some(Step::TimeOut));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = *state;
        match step {
            Step::Send { partition } => self.send(&mut it, partition)?,
            // In the old flow a producer whose write is unanswered takes a new epoch, which ends as a time-out does.
            Step::AskToEnd { commits } => {
                let attempt = &mut it.attempts[usize::from(it.current)];
                let is_done = |partition: u8| {
                    attempt.sent & 1 << partition == 0
                        || it.leaders[usize::from(partition)].has_acknowledged(it.current)
                };
                let may_end = (0..self.partitions).all(is_done) || self.raises_epoch && !commits;
                attempt.asked_to_commit = Some((may_end && attempt.sent != 0).then_some(commits)?);
            }
            Step::AddArrives { transaction, partition } => (it.attempts[usize::from(transaction)].epoch
                == it.memory.epoch)
                .then(|| self.add(&mut it, partition))?,
            Step::WriteArrives { transaction, partition, asks_deposed } => {
                self.write_arrives(&mut it, transaction, partition, asks_deposed)?
            }
            Step::PermitArrives { partition } => self.permit_arrives(&mut it, partition)?,
            Step::EndArrives { transaction, is_answered } => {
                self.end_arrives(&mut it, transaction, is_answered)?
            }
            Step::MarkersArrive { partition, from_deposed } => {
                let sender = if from_deposed { it.deposed? } else { it.memory };
                self.mark(&mut it.leaders[usize::from(partition)], sender.markers_for(partition));
            }
            Step::Marked { partition } => {
                let leader = &it.leaders[usize::from(partition)];
                let end =
                    if self.keeps(Rule::MarkedAwaitsCommit) { leader.committed } else { leader.log.end() };
                let number = Leader::last_marker(&leader.log[..end.into()]).number;
                let confirm = |&(marker, left): &(Marker, Partitions)| {
                    (marker, if marker.number <= number { left & !(1 << partition) } else { left })
                };
                it.memory.endings =
                    it.memory.endings.iter().map(confirm).filter(|(_, left)| *left != 0).collect();
            }
            Step::Commit { partition } => {
                let leader = &mut it.leaders[usize::from(partition)];
                leader.committed = leader.log.end().min(leader.committed + 1);
            }
            Step::Overdue { partition } => self.overdue(&mut it, partition)?,
            Step::Save => it.log = it.memory,
            Step::TimeOut => {
                it.timeouts += 1;
                self.end(&mut it, false, true);
            }
            Step::CoordinatorFails => {
                it.coordinator_failures += 1;
                (it.deposed, it.memory) = (Some(it.memory), Coordinator { is_unsure: true, ..it.log });
            }
            Step::LeaderFails { partition } => {
                it.leader_failures += 1;
                let leader = &mut it.leaders[usize::from(partition)];
                (leader.log, leader.permit) = (leader.log.prefix(leader.committed), None);
            }
        }
        // Nothing reads the log after the last failure, so states that differ only there are one.
        if it.coordinator_failures == self.coordinator_failures {
            it.log = Coordinator::default();
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn each(it: &State, holds: impl Fn(Attempt, [Option<bool>; 2]) -> bool) -> bool {
            (0..MOST)
                .all(|index| holds(it.attempts[index], it.leaders.map(|leader| leader.fate(index as u8))))
        }
        vec![
            Property::always("only what its producer asked to commit is read", |_, it: &State| {
                each(it, |attempt, fates| {
                    attempt.asked_to_commit == Some(true) || !fates.contains(&Some(true))
                })
            }),
            Property::always("an acknowledged commit is never aborted", |_, it: &State| {
                each(it, |attempt, fates| {
                    !attempt.is_answered
                        || attempt.asked_to_commit == Some(false)
                        || !fates.contains(&Some(false))
                })
            }),
            Property::always("a transaction is read whole or not at all", |_, it: &State| {
                each(it, |_, fates| !fates.contains(&Some(true)) || !fates.contains(&Some(false)))
            }),
            Property::always("a marker is due to every open transaction", |model: &Self, it: &State| {
                (0..model.partitions).all(|partition| {
                    let leader = &it.leaders[usize::from(partition)];
                    let last = Leader::last_marker(&leader.log).number;
                    leader.open_epoch().is_none()
                        || it.memory.markers_for(partition).iter().any(|marker| marker.number > last)
                        || it.memory.reach() & 1 << partition != 0 && it.memory.number >= last
                })
            }),
        ]
    }
}
