//! Finds out how a producer's transactions have ended, once the coordinator's log may have lost their decisions.
//!
//! Lost records may have added any partition, so every leader is asked what it has of the producer. A part that is still open
//! gets the outcome of its transaction's marker. Without that marker it is *in doubt*, and its readers wait until more
//! partitions answer or an operator chooses. The lack of a marker proves nothing: a group keeps none, and a decision comes first.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{
    BrokerId, FoundMarker, LeaderEpoch, Marker, Moment, OpenPart, PartitionId, ProducerEpoch, Traces,
    TransactionMessage, Version,
};
use shoal_metadata::{Image, Topic, words};
use shoal_partitions::ReplicaHandle;

use crate::state::{Loss, Partitions, State};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
const MOST_ASKED_AT_ONCE: usize = 1000;

/// Whether the log may have lost records that followed one of this epoch, or any at all.
pub fn has_lost_records(image: &Image, home: PartitionId, after: Option<LeaderEpoch>) -> bool {
    let Some(history) = image.election_history(home) else { return false };
    let is_given_up = history.has_override_after(after)
        || image.skips(home).iter().any(|it| Some(*it.epochs.end()) >= after);
    // An inquest waits for version 12, so until then a loss that was acknowledged holds nobody up.
    is_given_up && (image.version >= Version::V12 || image.losses().open() > 0)
}

pub struct Inquest {
    unheard: Partitions,
    open: Vec<(PartitionId, OpenPart)>,
    /// By number.
    markers: BTreeMap<u64, FoundMarker>,
    may_lack_markers: bool,
    pub ask_at: Moment,
}

enum Verdict {
    Commit(Marker),
    Abort,
    /// With the reason.
    Doubt(&'static str),
}

impl Inquest {
    /// A mirror's topic has only the transactions of its source.
    pub fn new(image: &Image, state: &State) -> Self {
        let topics = image.topics().filter(|it| it.name != Topic::OF_TRANSACTIONS && !it.is_mirrored());
        Self {
            unheard: topics.flat_map(Topic::partitions).map(|(id, _)| id).collect(),
            open: Vec::new(),
            markers: BTreeMap::new(),
            may_lack_markers: state.possible_partitions().any(|&id| image.partition(id).is_none()),
            ask_at: Moment::START,
        }
    }

    /// The questions that are due.
    pub fn ask(
        &mut self,
        now: Moment,
        replicas: &ReplicaHandle,
        state: &State,
    ) -> Vec<(BrokerId, TransactionMessage)> {
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ASK_AGAIN_AFTER;
        let (image, mut by_leader) = (replicas.image(), BTreeMap::<_, Vec<_>>::new());
        self.may_lack_markers |= self.unheard.extract_if(.., |&id| image.partition(id).is_none()).count() > 0;
        for &id in self.unheard.iter().filter(|_| image.version >= Version::V12) {
            if let Some((leader, epoch)) = replicas.leader_of(id) {
                by_leader.entry(leader).or_default().push((id, epoch));
            }
        }
        let (producer, after) = (state.producer().id, state.number());
        let ask = |some: &[_]| TransactionMessage::AskTraces { producer, after, partitions: some.to_vec() };
        let asks =
            by_leader.iter().map(|(&to, all)| all.chunks(MOST_ASKED_AT_ONCE).map(move |it| (to, ask(it))));
        asks.flatten().collect()
    }

    pub fn hear(&mut self, state: &State, partition: PartitionId, traces: Traces) {
        if !self.unheard.remove(&partition) {
            return;
        }
        self.may_lack_markers |= traces.may_lack_markers;
        // The sender should have left out those that are on record.
        for found in traces.markers.into_iter().filter(|it| it.marker.number > state.number()) {
            self.markers.entry(found.marker.number).or_insert(found).has_raised_epoch |=
                found.has_raised_epoch;
        }
        // A marker that is on record will end it.
        let is_decided = |part: &OpenPart| {
            let lowest = match *part {
                OpenPart::Batches { last_number, .. } => last_number.unwrap_or(0) + 1,
                OpenPart::Offsets { number } => number,
            };
            state
                .markers_for(partition)
                .any(|it| it.producer.id == state.producer().id && it.number >= lowest)
        };
        self.open.extend(traces.open.into_iter().filter(|it| !is_decided(it)).map(|it| (partition, it)));
    }

    pub fn open_partitions(&self) -> Partitions {
        self.open.iter().map(|&(id, _)| id).collect()
    }

    /// Why it cannot end by itself yet. A partition without a leader is waited for only if it is on record, or if some
    /// verdict depends on it. Whatever it has open then gets an inquest of its own.
    pub fn obstacle(&self, replicas: &ReplicaHandle, state: &State) -> Option<String> {
        let image = replicas.image();
        if image.version < Version::V12 {
            return Some(
                "until `shoal raise-version 12` no partition can be asked, and it can only be aborted".into(),
            );
        }
        let doubt = self.open.iter().find_map(|&(id, part)| match self.verdict(state, id, part) {
            Verdict::Doubt(why) => Some(why),
            Verdict::Commit(_) | Verdict::Abort => None,
        });
        let is_awaited = |id: &PartitionId| {
            doubt.is_some()
                || state.loss == Some(Loss::AllRecords)
                || replicas.leader_of(*id).is_some()
                || state.possible_partitions().any(|it| it == id)
        };
        match self.unheard.iter().copied().find(is_awaited) {
            Some(id) => Some(format!("{} has yet to say what it has of it", words::partitions(image, &[id]))),
            None => doubt.map(str::to_owned),
        }
    }

    /// The markers that end every open part, in the order of their numbers. Of those in doubt, an operator has chosen which
    /// to commit. They need not be of one transaction.
    pub fn endings(&self, state: &State, commits: &Partitions) -> Vec<(Marker, Partitions)> {
        let (mut producer, mut last) = (state.producer(), state.number());
        for &(_, part) in &self.open {
            match part {
                OpenPart::Batches { epoch, last_number } => {
                    (producer.epoch, last) = (producer.epoch.max(epoch), last.max(last_number.unwrap_or(0)))
                }
                OpenPart::Offsets { number } => last = last.max(number),
            }
        }
        let last = self.markers.keys().next_back().map_or(last, |&it| it.max(last));
        let new = |number, commits| Marker { producer, number, commits, coordinator_epoch: 0 };
        let mut endings = BTreeMap::new();
        for &(id, part) in &self.open {
            let marker = match self.verdict(state, id, part) {
                Verdict::Commit(marker) => marker,
                Verdict::Doubt(_) if commits.contains(&id) => {
                    new(number_of(state, id, part).unwrap_or(last + 1), true)
                }
                Verdict::Doubt(_) | Verdict::Abort => new(last + 2, false),
            };
            endings.entry(marker.number).or_insert((marker, Partitions::new())).1.insert(id);
        }
        endings.into_values().collect()
    }

    fn verdict(&self, state: &State, partition: PartitionId, part: OpenPart) -> Verdict {
        let number = number_of(state, partition, part);
        if let Some(number) = number {
            match self.markers.get(&number) {
                Some(found) if found.marker.commits => return Verdict::Commit(found.marker),
                Some(_) => return Verdict::Abort,
                // Its decision is on record, and these offsets came after their marker.
                None if number <= state.number() => return Verdict::Abort,
                None => {}
            }
        } else if let OpenPart::Batches { epoch, last_number } = part {
            let later = || self.markers.range(last_number.unwrap_or(0) + 1..).map(|(_, it)| it);
            // An epoch that a commit has raised had no other transaction. One that an abort has raised may have had many.
            let has_ended_epoch = |it: &&FoundMarker| it.marker.producer.epoch.checked_sub(1) == Some(epoch);
            match later().find(has_ended_epoch).filter(|it| it.has_raised_epoch).map(|it| it.marker) {
                Some(marker) if marker.commits => return Verdict::Commit(marker),
                _ if later().any(|it| may_commit(it, epoch)) => {
                    return Verdict::Doubt("its records may be of a committed transaction, or of another");
                }
                _ => {}
            }
        }
        if self.may_lack_markers {
            Verdict::Doubt("no commit was found, but a partition may have deleted or forgotten its marker")
        } else {
            Verdict::Doubt("no commit was found, but one may have reached only a group, or no partition yet")
        }
    }
}

/// A partition of the transaction that is open on record takes no later one before it has that one's marker.
fn number_of(state: &State, partition: PartitionId, part: OpenPart) -> Option<u64> {
    match part {
        OpenPart::Offsets { number } => Some(number),
        OpenPart::Batches { last_number, .. } => {
            (state.has_open(partition) && last_number? <= state.number()).then_some(state.number() + 1)
        }
    }
}

/// Whether it may be the commit of batches of this epoch. A marker has its transaction's epoch, or the next.
fn may_commit(found: &FoundMarker, epoch: i16) -> bool {
    let Marker { producer: ProducerEpoch { epoch: its, .. }, commits, .. } = found.marker;
    commits && (its.checked_sub(1) == Some(epoch) || its == epoch && !found.has_raised_epoch)
}
