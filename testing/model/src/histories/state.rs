//! The brokers, the metadata, and what only the checker knows.

use crate::list::List;

pub const BROKERS: usize = 3;

pub type Log = List<Record, 4>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    /// No two records have the same. It stands for the checksum.
    pub contents: u8,
    pub epoch: u8,
    /// A broker, and one of its runs.
    pub writer: (u8, u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicaState {
    Trusted,
    Suspect,
    Behind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Metadata {
    pub epoch: u8,
    pub leader: Option<u8>,
    pub replica_states: [ReplicaState; BROKERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Broker {
    pub run: u8,
    /// Before `start` the broker knows only epochs and writers.
    pub log: Log,
    pub start: u8,
    pub committed: u8,
    pub stamp: Option<u8>,
    /// The epoch in which it believes that it leads.
    pub leads: Option<u8>,
    /// It has given up leading, and has followed nobody since.
    pub has_yielded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Snapshot {
    NotTaken,
    OfMachine(u8, Broker),
    OfCluster { metadata: Metadata, brokers: [Broker; 2], acknowledged: Log },
    Spent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Used {
    pub writes: u8,
    pub elections: u8,
    pub set_changes: u8,
    pub restarts: u8,
    pub deletions: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Harm {
    pub is_overwritten: bool,
    pub is_alarm_wrong: bool,
    pub is_cut_needless: bool,
    pub wins_in_vain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub metadata: Metadata,
    pub brokers: [Broker; BROKERS],
    /// With the leader that is on record.
    pub in_session: [bool; BROKERS],
    pub snapshot: Snapshot,
    pub used: Used,
    pub acknowledged: Log,
    /// What consumers can have read in the present epoch.
    pub served: Log,
    pub harm: Harm,
}

impl Broker {
    /// Where the last record that it knows to be committed stands in the partition's history.
    pub fn last_commit(&self) -> Option<(u8, u8)> {
        Some((self.log.prefix(self.committed).last()?.epoch, self.committed))
    }
}

impl State {
    pub fn first(in_sync: usize) -> Self {
        let replica_states =
            std::array::from_fn(|it| if it < in_sync { ReplicaState::Trusted } else { ReplicaState::Behind });
        let mut state = Self {
            metadata: Metadata { epoch: 0, leader: None, replica_states },
            brokers: Default::default(),
            in_session: Default::default(),
            snapshot: Snapshot::NotTaken,
            used: Used::default(),
            acknowledged: Log::default(),
            served: Log::default(),
            harm: Harm::default(),
        };
        state.begin_epoch(Some(0));
        state
    }

    /// The leader on record, if it knows of that.
    pub fn leader(&self) -> Option<usize> {
        let leader = usize::from(self.metadata.leader?);
        (self.brokers[leader].leads == Some(self.metadata.epoch)).then_some(leader)
    }

    pub fn with(&self, replica_state: ReplicaState) -> impl Iterator<Item = usize> {
        (0..BROKERS).filter(move |&it| self.metadata.replica_states[it] == replica_state)
    }

    pub fn in_sync(&self) -> impl Iterator<Item = usize> {
        self.with(ReplicaState::Trusted).chain(self.with(ReplicaState::Suspect))
    }

    pub fn knows_what_clients_were_told(&self, broker: usize) -> bool {
        let Broker { log, committed, .. } = self.brokers[broker];
        log.prefix(committed).starts_with(&self.acknowledged) && log.starts_with(&self.served)
    }

    pub fn has_lost_nothing(&self) -> bool {
        let is_held = |records: &Log| self.in_sync().any(|it| self.brokers[it].log.starts_with(records));
        is_held(&self.acknowledged) && is_held(&self.served) && !self.harm.is_overwritten
    }

    pub fn begin_epoch(&mut self, leader: Option<usize>) {
        self.metadata.epoch += u8::from(leader.is_some());
        self.metadata.leader = leader.map(|it| it as u8);
        (self.in_session, self.served) = Default::default();
        (0..BROKERS).for_each(|broker| self.learn(broker));
    }

    pub fn role_of(&self, broker: usize) -> Option<u8> {
        (self.metadata.leader == Some(broker as u8)).then_some(self.metadata.epoch)
    }

    pub fn learn(&mut self, broker: usize) {
        let (leads, it) = (self.role_of(broker), &mut self.brokers[broker]);
        (it.leads, it.stamp) = (leads, leads.or(it.stamp));
    }

    pub fn restart(&mut self, broker: usize) {
        self.brokers[broker].run += 1;
        (self.brokers[broker].leads, self.in_session[broker]) = (None, false);
        if self.metadata.replica_states[broker] == ReplicaState::Trusted {
            self.metadata.replica_states[broker] = ReplicaState::Suspect;
        }
        if self.role_of(broker).is_some() {
            self.begin_epoch(None);
        }
    }

    /// A leader does both as soon as it can. That it is slow to is the same as that a follower is.
    pub fn commit_and_acknowledge(&mut self) {
        let Some(leader) = self.leader() else { return };
        let counts = |it: usize| self.in_session[it] && self.brokers[it].stamp == Some(self.metadata.epoch);
        if !self.in_sync().all(|it| it == leader || counts(it)) {
            return;
        }
        let held = self.in_sync().map(|it| self.brokers[it].log.end()).min().unwrap_or(0);
        let ours = &mut self.brokers[leader];
        ours.committed = ours.committed.max(held);
        self.harm.is_overwritten |=
            !ours.log.starts_with(&self.served) || !ours.log.starts_with(&self.acknowledged);
        self.served = ours.log.prefix(ours.committed.max(self.served.end()));
        let known =
            self.served.prefix(self.in_sync().map(|it| self.brokers[it].committed).min().unwrap_or(0));
        if known.end() > self.acknowledged.end() {
            self.acknowledged = known;
        }
    }

    pub fn copies_agree(&self) -> bool {
        let agrees = |leader: &Broker, follower: &Broker| {
            (leader.start..follower.log.end())
                .map(usize::from)
                .all(|at| leader.log.get(at) == follower.log.get(at))
        };
        let mut followers = (0..BROKERS).filter(|&it| self.in_session[it]);
        self.leader()
            .is_none_or(|leader| followers.all(|it| agrees(&self.brokers[leader], &self.brokers[it])))
    }
}
