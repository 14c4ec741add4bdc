//! One transactional id in a coordinator's memory: its record, how much of that is durable, and what it waits for.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{
    LeaderEpoch, Moment, Now, PartitionId, ProducerEpoch, Query, Threshold, TransactionMessage, earliest,
    mark, threshold,
};
use shoal_coordinator::{Term, Tick, Ticket};
use shoal_metadata::Image;
use shoal_partitions::ReplicaHandle;

use crate::coordinator::Shared;
use crate::inquest::Inquest;
use crate::spot_check::SpotCheck;
use crate::state::{Partitions, State};
use crate::{Answer, Description, Phase, Refusal, Summary};

/// What it takes in memory beyond its name and its partitions.
pub const ENTRY_BYTES: usize = 640;
const MARKERS_AGAIN_AFTER: Threshold<Duration> = threshold!(
    "transactions: time until markers are sent again",
    Duration::from_millis(200),
    Duration::from_millis(20)
);
/// Then a producer that waits for markers is told to ask again.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// An answer that is true, and is held until earlier transactions have their markers.
pub struct Wait {
    pub ticket: Ticket,
    pub producer: ProducerEpoch,
    /// `None` stands for all.
    pub partitions: Option<Partitions>,
    pub number: u64,
}

pub struct Entry {
    pub state: State,
    /// The shard's serial numbers of the last change that had to be synced, and of the last that has been.
    pub changed: u64,
    pub synced: u64,
    /// Markers up to this number may be sent.
    decided: u64,
    /// When the newest connection was opened that the producer has used in its epoch.
    pub connected: Tick,
    /// The number of a transaction that began in our term, and how often each partition of groups has been added to it.
    additions: (u64, BTreeMap<PartitionId, u8>),
    /// When the last start arrived that was obeyed, or else when our term began.
    pub started: Tick,
    /// When the connection of that start was opened. What follows it there cannot be older.
    pub starter: Option<Tick>,
    /// When our term began, if a transaction was open then.
    pub inherited: Tick,
    /// When our former term ended, if it had a transaction open that has since ended elsewhere.
    pub interrupted: Tick,
    /// The epoch in which the record was written that we have loaded.
    pub written_in: LeaderEpoch,
    /// The record does not change until this is over.
    pub spot_check: Option<Box<SpotCheck>>,
    /// It begins when a record with a [loss](State::loss) is first needed.
    pub inquest: Option<Box<Inquest>>,
    waits: Vec<(Moment, Wait)>,
    /// The open transaction then times out. If there is none, the id expires.
    pub lapses: Moment,
    /// Changes that nothing depends on are written by then.
    pub save_at: Option<Moment>,
    /// When the usual partitions are next thinned out.
    pub thin_at: Option<Moment>,
    resend_at: Option<Moment>,
    query_at: Moment,
    /// As the shard has them in its books.
    pub alarm: Option<Moment>,
}

impl Entry {
    pub fn new(state: State) -> Self {
        let ([connected, started, inherited], lapses) = ([Tick::default(); 3], Moment::START);
        Self {
            state,
            changed: 0,
            synced: 0,
            decided: 0,
            connected,
            additions: Default::default(),
            started,
            inherited,
            interrupted: Tick::default(),
            written_in: LeaderEpoch(0),
            spot_check: None,
            inquest: None,
            waits: Vec::new(),
            lapses,
            starter: None,
            save_at: None,
            thin_at: None,
            resend_at: None,
            query_at: Moment::START,
            alarm: None,
        }
    }

    pub fn bytes(&self, name: &str) -> usize {
        ENTRY_BYTES + name.len() + self.state.bytes()
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            Some(self.lapses),
            self.save_at,
            self.thin_at,
            self.resend_at,
            self.state.unheard().first().map(|_| self.query_at),
            self.spot_check.as_ref().map(|_| self.query_at),
            self.inquest.as_ref().map(|it| it.ask_at),
            self.waits.first().map(|&(until, _)| until),
        ])
    }

    /// Unless it is under way, or nothing is lost.
    pub fn begin_inquest(&mut self, name: &str, image: &Image) {
        if self.state.loss.is_some() && self.inquest.is_none() {
            tracing::warn!(
                "the log may have lost decisions of {name:?}, so the partitions are asked; see `shoal transaction`"
            );
            self.inquest = Some(Box::new(Inquest::new(image, &self.state)));
        }
    }

    /// Readers may wait for an inquest, so it counts as an open transaction.
    pub fn summary(&self) -> Summary {
        match self.inquest {
            Some(_) => Summary { phase: Phase::Ongoing, may_hide_open: false, ..self.state.summary() },
            None => self.state.summary(),
        }
    }

    pub fn describe(&self, replicas: &ReplicaHandle) -> Result<Description, Refusal> {
        let Some(inquest) = &self.inquest else {
            return self.state.describe(|&id| replicas.leader_of(id).is_some());
        };
        let doubt = inquest.obstacle(replicas, &self.state).ok_or(Refusal::Loading)?;
        let (timeout, partitions) = (self.state.timeout(), inquest.open_partitions());
        Ok(Description { summary: self.summary(), timeout, partitions, doubt: Some(doubt) })
    }

    /// An addition of the explicit flow has been made. `begins` says that it is its transaction's first.
    pub fn count_addition(&mut self, begins: bool, of_groups: Option<PartitionId>) {
        if begins {
            self.additions = (self.state.number() + 1, BTreeMap::new());
        }
        if let Some(partition) = of_groups {
            let count = self.additions.1.entry(partition).or_default();
            *count = count.saturating_add(1);
        }
    }

    /// `None` if the transaction began at another coordinator.
    pub fn was_added_once(&self, of_groups: PartitionId) -> Option<bool> {
        (self.additions.0 == self.state.number() + 1).then(|| self.additions.1.get(&of_groups) == Some(&1))
    }

    pub fn waiting(&self) -> impl Iterator<Item = Ticket> {
        self.waits.iter().map(|(_, wait)| wait.ticket)
    }

    pub fn wait(&mut self, now: Now, wait: Wait) {
        mark!("transactions: a producer waits for markers", if self.state.awaits(wait.partitions.as_ref(), wait.number));
        self.waits.push((now.at + LONGEST_WAIT, wait));
    }

    pub fn end_waits(&mut self, shared: &mut Shared, now: Now) {
        self.waits.retain(|(until, wait)| {
            let outcome = match self.state.awaits(wait.partitions.as_ref(), wait.number) {
                false => Ok(Answer::Producer(wait.producer)),
                true if *until <= now.at => Err(Refusal::MarkersUnderWay),
                true => return true,
            };
            shared.answers.push_back((wait.ticket, outcome));
            false
        });
    }

    /// The decisions up to this number are durable.
    pub fn handle_decided(&mut self, shared: &mut Shared, now: Now, replicas: &ReplicaHandle, number: u64) {
        let known = std::mem::replace(&mut self.decided, number);
        self.send_markers(shared, now, replicas, self.state.unconfirmed(known + 1..=number));
    }

    pub fn resend_markers(&mut self, shared: &mut Shared, now: Now, replicas: &ReplicaHandle) {
        if self.resend_at.take_if(|at| *at <= now.at).is_some() {
            mark!("transactions: markers are sent again");
            let first = shared.messages.len();
            self.send_markers(shared, now, replicas, self.state.unconfirmed(..=self.decided));
            shared.detours.extend_from_slice(&shared.messages[first..]);
        }
    }

    pub fn handle_marked(&mut self, partition: PartitionId, number: u64) {
        self.state.confirm(partition, number);
        self.resend_at.take_if(|_| !self.state.awaits(None, self.decided));
    }

    /// Asks the leaders that have yet to say what they have of the current transaction, if that is due.
    pub fn send_queries(&mut self, shared: &mut Shared, now: Now, replicas: &ReplicaHandle, term: Term) {
        if now.at < self.query_at {
            return;
        }
        let is_repeat =
            std::mem::replace(&mut self.query_at, now.at + MARKERS_AGAIN_AFTER.get()) != Moment::START;
        let mut send = |leader, message: TransactionMessage| {
            shared.detours.extend(is_repeat.then(|| (leader, message.clone())));
            shared.messages.push((leader, message));
        };
        for partition in self.state.unheard().clone() {
            if is_deleted(replicas.image(), partition) {
                self.state.rule_out(partition);
            } else if let Some((leader, _)) = replicas.leader_of(partition) {
                send(leader, TransactionMessage::Query(self.query(partition, term)));
            }
        }
        // The alarm may be about anything, so no transaction waits for a partition that has no leader.
        if let Some(mut spot_check) = self.spot_check.take() {
            spot_check.unheard.retain(|&partition| {
                let ask = TransactionMessage::AskLastMarker(self.query(partition, term));
                replicas.leader_of(partition).map(|(leader, _)| send(leader, ask)).is_some()
            });
            self.spot_check = Some(spot_check);
        }
    }

    pub fn handle_reply(&mut self, unix_ms: i64, term: Term, query: Query, is_open: bool) {
        if query == self.query(query.partition, term) && self.state.unheard().contains(&query.partition) {
            match is_open {
                true => self.state.take_up(unix_ms, query.partition),
                false => self.state.rule_out(query.partition),
            }
        }
    }

    fn query(&self, partition: PartitionId, term: Term) -> Query {
        let (producer, number) = (self.state.producer(), self.state.number() + 1);
        Query { partition, producer, number, coordinator_epoch: term.epoch }
    }

    fn send_markers(
        &mut self,
        shared: &mut Shared,
        now: Now,
        replicas: &ReplicaHandle,
        partitions: Partitions,
    ) {
        for partition in partitions {
            self.resend_at.get_or_insert(now.at + MARKERS_AGAIN_AFTER.get());
            if is_deleted(replicas.image(), partition) {
                self.handle_marked(partition, self.decided);
            } else if let Some((leader, _)) = replicas.leader_of(partition) {
                let markers =
                    self.state.markers_to_send(partition).filter(|marker| marker.number <= self.decided);
                shared
                    .messages
                    .push((leader, TransactionMessage::Mark { partition, markers: markers.collect() }));
            }
        }
    }
}

/// A topic that this broker has yet to hear of is not a deleted one.
fn is_deleted(image: &Image, partition: PartitionId) -> bool {
    partition.topic < image.next_topic_id() && image.topic(partition.topic).is_none()
}
