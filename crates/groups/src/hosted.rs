//! A shard of groups as the runtime hosts it, with the questions that wait to be put to it.

use shoal_base::{BrokerId, LeaderEpoch, Marker, Moment, Now, earliest, mark};
use shoal_coordinator::{Term, Turn};
use shoal_partitions::{Owner, ReplicaHandle};

use crate::context::{Output, World};
use crate::coordinator::Shared;
use crate::early_commits::EarlyCommits;
use crate::fenced::Fenced;
use crate::last_change::LastChange;
use crate::producer_connections::ProducerConnections;
use crate::shard::Shard;
use crate::{Asked, PresenceCheck, Question, Refusal, TOPIC, Tick};

/// The connections of that time may still hold commits that were meant for it.
#[derive(Clone, Copy)]
pub struct FormerTerm {
    pub epoch: LeaderEpoch,
    pub ended: Tick,
}

pub struct Hosted {
    term: Term,
    /// When it last showed that it could answer.
    served_at: Moment,
    /// The last term in which we led its partition before, in this run.
    former: Option<FormerTerm>,
    /// All that is being loaded had been written by then.
    load_began: Tick,
    pub producers: ProducerConnections,
    pub shard: Shard,
    pub early_commits: EarlyCommits,
    pub fenced: Fenced,
}

impl Hosted {
    pub fn mark(&mut self, world: &mut World, sender: BrokerId, markers: &[Marker]) {
        for Marker { producer, number, .. } in markers.iter().filter(|marker| !marker.commits) {
            let had_offsets = self.shard.pending_numbers(producer.id).contains(number);
            self.producers.note_abort(producer.id, world.shared.tick.advance(), had_offsets);
        }
        self.shard.mark(world, sender, markers);
    }

    /// Has the shard decide the question, unless that is fenced. Returns the size of what this made.
    pub fn put<Name: AsRef<str> + Into<String>>(
        &mut self,
        world: &mut World,
        mut asked: Asked<Name>,
    ) -> usize {
        if let Question::CommitInTransaction(.., transaction) = &mut asked.question
            && let Err(refusal) = self.producers.admit(transaction, asked.sender)
        {
            world.shared.answers.push_back((asked.ticket, Err(refusal)));
            return 0;
        }
        let found = self.shard.doubt(world.image, &asked).into_iter().chain(self.fenced.doubt(&asked));
        let Some(doubt) = found.reduce(PresenceCheck::and) else { return self.shard.handle(world, asked) };
        // Two changes have crossed while the first of them waited, and a client is asked only once.
        if doubt.changed > asked.sender.arrived {
            self.shard.turn.outputs.push(Output::Answer(asked.ticket, Err(Refusal::Crossed)));
        } else {
            world.shared.doubts.push((asked.sender.connection, doubt));
            self.fenced.keep(asked.into_owned());
        }
        0
    }
}

impl shoal_coordinator::Shard for Hosted {
    type Shared = Shared;
    type Output = Output;

    const TOPIC: &'static str = TOPIC;
    const OWNER: Owner = Owner::GroupCoordinator;

    fn new(shared: &mut Shared, now: Moment, term: Term) -> Self {
        let (former, load_began) = (shared.former_terms.get(&term.id).copied(), shared.tick.advance());
        let (producers, early_commits, fenced) = Default::default();
        Self {
            term,
            served_at: now,
            former,
            load_began,
            producers,
            shard: Shard::new(term.id, load_began),
            early_commits,
            fenced,
        }
    }

    /// What was committed after our former term is later than all that was meant for that term.
    fn restore(&mut self, written_in: LeaderEpoch, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        self.producers.forget_until(self.load_began);
        let overtaken = self.former.filter(|term| term.epoch < written_in);
        let fence =
            LastChange::against_all(self.load_began, overtaken.map(|term| term.ended).unwrap_or_default());
        self.shard.restore(written_in, key, value, fence)
    }

    fn resume(&mut self, shared: &mut Shared, now: Now, replicas: &ReplicaHandle) {
        let long_silent = shared.long_silent.remove(&self.term.id).unwrap_or_default();
        self.shard.resume(&mut World::new(now, replicas, shared), long_silent);
    }

    fn poll(&mut self, shared: &mut Shared, now: Now, replicas: &ReplicaHandle, is_resumed: bool) {
        while let Some(ticket) = self.early_commits.take_overdue(now.at) {
            shared.answers.push_back((ticket, Err(Refusal::Loading)));
        }
        if is_resumed && self.deadline().is_some() {
            let world = &mut World::new(now, replicas, shared);
            for asked in self.early_commits.take_all() {
                mark!("groups: a commit has waited for its coordinator to load");
                self.put(world, asked);
            }
            self.shard.run_timers(world);
        }
    }

    fn deadline(&self) -> Option<Moment> {
        earliest([self.shard.deadline(), self.early_commits.deadline()])
    }

    fn turn(&mut self) -> &mut Turn<Output> {
        &mut self.shard.turn
    }

    fn release(&mut self, shared: &mut Shared, now: Now, _: &ReplicaHandle, output: Output) {
        match output {
            Output::Answer(ticket, outcome) => {
                self.served_at = now.at;
                match outcome {
                    Err(Refusal::Unsettled) => shared.refuse_beat_slowly(now.at, ticket, Refusal::Unsettled),
                    _ => shared.answers.push_back((ticket, outcome)),
                }
            }
            Output::Notice(notice) => shared.notices.push_back(notice),
            Output::ToLeader(post, message) => shared.to_leaders.push((post, message)),
            Output::Reminder(group, partition) => shared.reminders.push((group, partition)),
        }
    }

    fn abandon(mut self, shared: &mut Shared, was_resumed: bool, unreleased: Vec<Output>) {
        if was_resumed {
            self.shard.give_back(&mut shared.room);
            shared.long_silent.insert(self.term.id, self.shard.long_silent_by(self.served_at));
        }
        let decided = unreleased.iter().filter_map(Output::answer).map(|(ticket, _)| ticket);
        let waiting = self.early_commits.take_all().chain(self.fenced.take_all()).map(|asked| asked.ticket);
        let tickets = decided.chain(self.shard.waiting()).chain(waiting);
        shared.answers.extend(tickets.map(|ticket| (ticket, Err(Refusal::NotCoordinator))));
    }
}
