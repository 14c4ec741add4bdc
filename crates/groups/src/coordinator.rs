//! Ties the shards to replication: loads one when we are elected, writes what it decides, releases its
//! answers, and drops it at the first doubt.

use std::collections::{BTreeMap, VecDeque};
use std::task::Poll;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use shoal_base::{
    Batch, LeaderEpoch, Moment, Now, Offset, PartitionId, Threshold, earliest, mark, threshold,
};
use shoal_metadata::{Delta, Image};
use shoal_replication::{Read, Replicas, Waiter};

use crate::context::World;
use crate::early_commits::EarlyCommits;
use crate::fence::Fence;
use crate::fenced::Fenced;
use crate::held::Held;
use crate::limits::{LONGEST_ID, Room};
use crate::shard::Shard;
use crate::topic::PARTITIONS;
use crate::{Asked, Doubt, Outcome, Question, Refusal, Sender, TOPIC, Tick, Ticket, home_of};

/// Read in one poll, over all shards, so that loading never holds up producers for long.
const LOAD_BYTES: Threshold<usize> = threshold!("groups: bytes loaded in a poll", 64 << 10, 128);
/// The rest before a log is read again grows with it, so that a partition that keeps refusing writes takes
/// a small share of the broker's time.
const REST: Duration = Duration::from_millis(250);
const REST_PER_MIB: Duration = Duration::from_millis(25);
/// Java's consumer repeats a heartbeat of the consumer protocol at once when it is told that we are loading.
const LOADING_IS_TOLD_AFTER: Duration = Duration::from_millis(100);
/// Marks our waiters. Below it are a serial number and, in the lowest byte, the partition.
const OURS: u64 = 1 << 63;
const _: () = assert!(PARTITIONS <= 256);

/// A partition of the topic that we lead.
struct LedPartition {
    id: PartitionId,
    epoch: LeaderEpoch,
    /// The last term in which we led it before, in this run.
    former: Option<FormerTerm>,
    /// All that is being loaded had been written by then.
    load_began: Tick,
    stage: Stage,
    shard: Shard,
    held: Held,
    early_commits: EarlyCommits,
    fenced: Fenced,
}

/// The connections of that time may still hold commits that were meant for it.
#[derive(Clone, Copy)]
struct FormerTerm {
    epoch: LeaderEpoch,
    ended: Tick,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Resting {
        until: Moment,
    },
    Loading {
        next: Offset,
    },
    Serving,
    /// Until another broker leads, which may understand the log.
    Unreadable,
}

pub struct Coordinator {
    seats: BTreeMap<u32, LedPartition>,
    former_terms: BTreeMap<PartitionId, FormerTerm>,
    tick: Tick,
    /// With the connections whose clients are in doubt.
    doubts: Vec<(u64, Doubt)>,
    answers: VecDeque<(Ticket, Outcome)>,
    /// Heartbeats that are refused, and when they will be told.
    early_beats: VecDeque<(Moment, Ticket)>,
    topics_version: u64,
    rng: SmallRng,
    /// It counts the groups of the seats that serve.
    room: Room,
    serial: u64,
    /// Whether a poll has work though no timer is due. Most polls are for records, and end here.
    busy: bool,
    deadline: Option<Moment>,
}

impl Coordinator {
    pub fn new(seed: u64) -> Self {
        let (seats, answers, rng) = (BTreeMap::new(), VecDeque::new(), SmallRng::seed_from_u64(seed));
        Self {
            seats,
            former_terms: BTreeMap::new(),
            tick: Tick::default(),
            doubts: Vec::new(),
            answers,
            early_beats: VecDeque::new(),
            topics_version: 0,
            rng,
            room: Room::default(),
            serial: 0,
            busy: false,
            deadline: None,
        }
    }

    /// Exactly one answer follows. That to a join or a sync waits for the other members.
    ///
    /// Returns the size of the answers and records that this made, which are held until they are replicated.
    pub fn ask(&mut self, now: Now, replicas: &Replicas, asked: Asked<&str>) -> usize {
        let (image, ticket, group) = (replicas.image(), asked.ticket, asked.group);
        let seat = home_of(image, group).and_then(|id| self.seats.get_mut(&id.index));
        self.busy = true;
        let seat = match seat {
            _ if group.len() > LONGEST_ID => Err(Refusal::InvalidGroupId),
            Some(seat) if seat.is_loading(replicas) => {
                if matches!(asked.question, Question::Beat(_)) {
                    self.early_beats.push_back((now.at + LOADING_IS_TOLD_AFTER, ticket));
                } else if !seat.early_commits.keep(now.at, asked) {
                    self.answers.push_back((ticket, Err(Refusal::Loading)));
                }
                return 0;
            }
            Some(seat) => seat.serving(replicas).map(drop).map(|()| seat),
            None => Err(Refusal::NotCoordinator),
        };
        let world = &mut World::new(now, replicas, image, self.topics_version, &mut self.rng, &mut self.room);
        match seat {
            Ok(seat) => seat.put(world, asked, &mut self.doubts),
            Err(refusal) => {
                self.answers.push_back((ticket, Err(refusal)));
                0
            }
        }
    }

    /// Roughly what the group takes in memory here.
    pub fn bytes_of(&self, image: &Image, group: &str) -> usize {
        let seat = home_of(image, group).and_then(|id| self.seats.get(&id.index));
        seat.map_or(0, |seat| seat.shard.bytes_of(group))
    }

    /// Asks each shard for its groups. One answer follows for each ticket taken. Returns their size.
    pub fn list(&mut self, replicas: &Replicas, mut take_ticket: impl FnMut() -> Ticket) -> usize {
        let mut bytes = 0;
        for (&index, seat) in &mut self.seats {
            match seat.serving(replicas) {
                Ok(shard) => bytes += shard.list(index, take_ticket()),
                Err(refusal) => self.answers.push_back((take_ticket(), Err(refusal))),
            }
        }
        self.busy = true;
        bytes
    }

    pub fn next_answer(&mut self) -> Option<(Ticket, Outcome)> {
        self.answers.pop_front()
    }

    /// For each connection that opens, and for each request that may hold a question or be followed by one.
    pub fn tick(&mut self) -> Tick {
        self.tick.advance()
    }

    /// A question of this connection waits for [`Self::handle_present`].
    pub fn next_doubt(&mut self) -> Option<(u64, Doubt)> {
        self.doubts.pop()
    }

    /// The connection's client was still there after that tick.
    pub fn handle_present(&mut self, now: Now, replicas: &Replicas, connection: u64, present: Tick) {
        for Asked { ticket, account, sender, group, question } in self.take_fenced(connection) {
            let sender = Sender { present, ..sender };
            self.ask(now, replicas, Asked { ticket, account, sender, group: &group, question });
        }
    }

    fn take_fenced(&mut self, connection: u64) -> Vec<Asked<String>> {
        self.seats.values_mut().flat_map(|seat| seat.fenced.take(connection)).collect()
    }

    /// The connection's client has hung up. What it has asked and still waits is dropped.
    pub fn handle_given_up(&mut self, connection: u64) {
        let fenced = self.take_fenced(connection);
        mark!("groups: a late commit is dropped", if !fenced.is_empty());
        let early = self.seats.values_mut().filter_map(|seat| seat.early_commits.give_up(connection));
        let tickets = early.chain(fenced.into_iter().map(|asked| asked.ticket));
        self.answers.extend(tickets.map(|ticket| (ticket, Err(Refusal::NotCoordinator))));
    }

    pub fn handle_image(&mut self, image: &Image, delta: &Delta) {
        self.room.set_users(image.access().most_users());
        self.topics_version += u64::from(delta.everything || delta.acls || !delta.topics.is_empty());
    }

    pub fn handle_elected(&mut self, image: &Image, id: PartitionId) {
        if image.topic(id.topic).is_some_and(|topic| topic.name == TOPIC)
            && let Some(partition) = image.partition(id)
        {
            let (epoch, former) = (partition.epoch, self.former_terms.remove(&id));
            let (load_began, (held, early_commits, fenced)) = (self.tick.advance(), Default::default());
            let (stage, shard) = (Stage::Loading { next: 0 }, Shard::new(load_began));
            let seat =
                LedPartition { id, epoch, former, load_began, stage, shard, held, early_commits, fenced };
            if let Some(mut earlier) = self.seats.insert(id.index, seat) {
                earlier.clear(&mut self.room, &mut self.answers);
            }
            self.busy = true;
        }
    }

    pub fn handle_deposed(&mut self, id: PartitionId) {
        if let Some(seat) = self.seats.get_mut(&id.index).filter(|seat| seat.id == id) {
            seat.clear(&mut self.room, &mut self.answers);
            self.former_terms.insert(id, FormerTerm { epoch: seat.epoch, ended: self.tick.advance() });
            self.seats.remove(&id.index);
            self.busy = true;
        }
    }

    pub fn owns(waiter: Waiter) -> bool {
        waiter.0 & OURS != 0
    }

    /// The end of one of our appends or confirmations.
    pub fn handle_replicated(&mut self, now: Now, replicas: &Replicas, waiter: Waiter, succeeded: bool) {
        let seat = self.seats.get_mut(&u32::from(waiter.0 as u8));
        let Some(seat) = seat.filter(|seat| seat.held.awaits(waiter)) else { return };
        if succeeded {
            seat.held.open(waiter, &mut self.answers);
        } else {
            seat.start_over(now, replicas, self.tick.advance(), &mut self.room, &mut self.answers);
            self.busy = true;
        }
    }

    /// Replication's notices must have been passed on first, so that no shard writes in another's epoch.
    pub fn poll(&mut self, now: Now, replicas: &mut Replicas) {
        if !self.busy && self.deadline.is_none_or(|at| at > now.at) {
            return;
        }
        while let Some((_, ticket)) = self.early_beats.pop_front_if(|(at, _)| *at <= now.at) {
            self.answers.push_back((ticket, Err(Refusal::Loading)));
        }
        let (image, mut allowance) = (&replicas.image().clone(), LOAD_BYTES.get());
        let world = &mut World::new(now, replicas, image, self.topics_version, &mut self.rng, &mut self.room);
        for seat in self.seats.values_mut() {
            seat.load(world, replicas, &mut allowance);
            while let Some(ticket) = seat.early_commits.take_overdue(now.at) {
                self.answers.push_back((ticket, Err(Refusal::Loading)));
            }
            if seat.stage == Stage::Serving {
                for asked in seat.early_commits.take_all() {
                    mark!("groups: a commit has waited for its coordinator to load");
                    seat.put(world, asked, &mut self.doubts);
                }
                seat.shard.run_timers(world);
                if seat.write(now, replicas, &mut self.serial).is_err() {
                    seat.start_over(now, replicas, self.tick.advance(), world.room, &mut self.answers);
                }
            }
        }
        if world.wants_time_confirmed {
            replicas.confirm_time(now);
        }
        self.busy = self.seats.values().any(|seat| matches!(seat.stage, Stage::Loading { .. }));
        mark!("groups: loading takes several polls", if allowance == 0);
        let next_beat = self.early_beats.front().map(|&(at, _)| at);
        self.deadline = match allowance {
            0 => Some(now.at),
            _ => earliest(self.seats.values().map(LedPartition::deadline).chain([next_beat])),
        };
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.deadline
    }
}

impl LedPartition {
    /// Has the shard decide the question, unless that is fenced. Returns the size of what this made.
    fn put<Name: AsRef<str> + Into<String>>(
        &mut self,
        world: &mut World,
        asked: Asked<Name>,
        doubts: &mut Vec<(u64, Doubt)>,
    ) -> usize {
        let found = self.shard.doubt(world.image, &asked).into_iter().chain(self.fenced.doubt(&asked));
        let Some(doubt) = found.reduce(Doubt::and) else { return self.shard.handle(world, asked) };
        // A deletion and a commit have crossed while the first of them waited, and a client is asked only once.
        if doubt.changed > asked.sender.arrived {
            self.shard.turn.answers.push((asked.ticket, Err(Refusal::Crossed)));
        } else {
            doubts.push((asked.sender.connection, doubt));
            self.fenced.keep(asked.into_owned());
        }
        0
    }

    fn serving(&mut self, replicas: &Replicas) -> Result<&mut Shard, Refusal> {
        replicas.leading(self.id).map_err(|_| Refusal::NotCoordinator)?;
        if self.stage == Stage::Serving { Ok(&mut self.shard) } else { Err(Refusal::Loading) }
    }

    fn is_loading(&self, replicas: &Replicas) -> bool {
        matches!(self.stage, Stage::Loading { .. } | Stage::Resting { .. })
            && replicas.leading(self.id).is_ok()
    }

    /// Reads on, for as long as the allowance lasts and the log is in memory.
    fn load(&mut self, world: &mut World, replicas: &mut Replicas, allowance: &mut usize) {
        if matches!(self.stage, Stage::Resting { until } if until <= world.now.at) {
            self.stage = Stage::Loading { next: 0 };
        }
        while let Stage::Loading { next } = self.stage {
            let Ok(leading) = replicas.leading(self.id) else { return };
            let (next, committed) = (next.max(leading.log.start()), leading.high_watermark);
            // What lies above the high watermark may have been acknowledged, or may yet be committed.
            if next >= leading.log.end() {
                self.stage = Stage::Serving;
                return self.shard.resume(world);
            }
            if next >= committed || *allowance == 0 {
                return;
            }
            let Ok(Poll::Ready(span)) = replicas.read(Read::by_broker(self.id, next, *allowance)) else {
                return;
            };
            let batches = Vec::from_iter(span.into_batches());
            let next = batches.last().map_or(committed, |last| last.header().end_offset());
            self.stage = Stage::Loading { next };
            *allowance = allowance.saturating_sub(batches.iter().map(|batch| batch.len()).sum());
            if batches.iter().try_for_each(|batch| self.shard.restore(batch, self.fence_of(batch))).is_none()
            {
                tracing::error!(
                    "partition {} of {TOPIC} holds a record that this version cannot read",
                    self.id.index
                );
                (self.stage, self.shard) = (Stage::Unreadable, Shard::default());
            }
        }
    }

    /// What was committed after our former term is later than all that was meant for that term.
    fn fence_of(&self, batch: &Batch) -> Fence {
        let overtaken = self.former.filter(|term| term.epoch < batch.header().leader_epoch());
        Fence::against_all(self.load_began, overtaken.map(|term| term.ended).unwrap_or_default())
    }

    /// An append that commits shows that we still led, so only a turn without records needs a confirmation.
    fn write(
        &mut self,
        now: Now,
        replicas: &mut Replicas,
        serial: &mut u64,
    ) -> Result<(), shoal_replication::Refusal> {
        let mut gate = || {
            *serial += 1;
            let waiter = Waiter(OURS | *serial << 8 | u64::from(self.id.index));
            self.held.add_gate(waiter);
            waiter
        };
        let batches = self.shard.turn.records.take();
        if batches.is_empty() && !self.shard.turn.answers.is_empty() {
            replicas.confirm(now, self.id, gate())?;
        }
        for batch in batches {
            replicas.append(now, self.id, batch, gate())?;
        }
        self.held.hold(&mut self.shard.turn.answers);
        Ok(())
    }

    /// Memory may now be ahead of the log, and only the log can say what took effect.
    fn start_over(
        &mut self,
        now: Now,
        replicas: &Replicas,
        tick: Tick,
        room: &mut Room,
        answers: &mut VecDeque<(Ticket, Outcome)>,
    ) {
        self.clear(room, answers);
        (self.load_began, self.shard) = (tick, Shard::new(tick));
        mark!("groups: a coordinator starts over");
        let mib = replicas.leading(self.id).map_or(0, |leading| leading.log.bytes() >> 20);
        self.stage = Stage::Resting { until: now.at + REST + REST_PER_MIB * mib.min(100) as u32 };
    }

    fn clear(&mut self, room: &mut Room, answers: &mut VecDeque<(Ticket, Outcome)>) {
        if self.stage == Stage::Serving {
            self.shard.give_back(room);
        }
        let waiting = self.early_commits.take_all().chain(self.fenced.take_all());
        let tickets =
            self.held.tickets().chain(self.shard.unanswered()).chain(waiting.map(|asked| asked.ticket));
        answers.extend(tickets.map(|ticket| (ticket, Err(Refusal::NotCoordinator))));
        (self.shard, self.held) = Default::default();
    }

    fn deadline(&self) -> Option<Moment> {
        let of_stage = match self.stage {
            Stage::Resting { until } => Some(until),
            _ => self.shard.deadline(),
        };
        earliest([of_stage, self.early_commits.deadline()])
    }
}
