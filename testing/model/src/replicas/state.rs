//! What the brokers and the controller hold, and what must be true of it.

use std::array;
use std::ops::Range;

use crate::list::List;

pub fn brokers() -> Range<usize> {
    0..3
}

/// A record is named by the epoch it was written in, and its offset.
pub type Log = List<u8, 3>;

/// A stamp and an end.
pub type Reach = (u8, u8);

/// Whether each broker is in the set.
pub type Set = [bool; 3];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum ReplicaState {
    Trusted,
    Suspect,
    #[default]
    Behind,
}

/// The metadata at one place in its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct View {
    pub epoch: u8,
    pub version: u8,
    pub leader: Option<u8>,
    pub replica_states: [ReplicaState; 3],
    pub incarnations: [u8; 3],
    /// Which disk each broker has registered.
    pub disks: [u8; 3],
    /// The suspects that have registered another disk since they were vouched for.
    pub blank: Set,
    /// Those for which no election waits.
    pub gone: Set,
    /// How many of each broker's damages have been recorded.
    pub damages: [u8; 3],
}

/// A replica's log, with the last epoch whose start it has reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamped {
    pub stamp: u8,
    pub log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Broker {
    pub incarnation: u8,
    /// Its disk has lost nothing since this incarnation, by the machine's sync watermark.
    pub whole_since: u8,
    pub disk: u8,
    /// Its place in `State::views`.
    pub applied: u8,
    pub written: Stamped,
    pub synced: Stamped,
    /// What its disk has held. Kept only when a rule is off.
    pub backups: List<Stamped, 16>,
    pub leading: Option<Leading>,
    /// While it leads, and until it next follows: a log that reaches so far holds all that was committed.
    pub needed: Option<Reach>,
    pub damages: u8,
    /// It has found damage and not yet cut it off. Meanwhile it neither leads nor reports, and follows
    /// only as a member whose damage is on record.
    pub damaged: bool,
    /// It lost synced writes or was given up, and the cluster has not yet made up for that. No rule may read this.
    pub forgetful: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leading {
    pub progress: [Option<Progress>; 3],
    pub proposed: Option<Set>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Progress {
    pub end: u8,
    pub stamped: bool,
    /// It comes from a log that has yet to be cut.
    pub damaged: bool,
}

/// All that one leader has written and committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct EpochEntry {
    pub epoch: u8,
    pub start: u8,
    pub log: Log,
    /// Starts at zero. One heard from the last leader could only make joining harder.
    pub watermark: u8,
    pub delegations: List<Delegation, 2>,
    /// How far each run of each follower has told its fellow that it holds the log.
    pub words: [[u8; 4]; 3],
    /// The furthest that a follower has committed by itself.
    pub committed_early: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Delegation {
    pub end: u8,
    /// The incarnations of the followers that count.
    pub runs: [Option<u8>; 3],
}

impl EpochEntry {
    pub fn delegated(&self) -> u8 {
        self.delegations.last().map_or(0, |it| it.end)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Report {
    pub reach: Reach,
    pub needed: Reach,
}

/// How much of each bound has been used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Used {
    pub writes: u8,
    pub elections: u8,
    pub set_changes: u8,
    pub crashes: u8,
    pub process_crashes: u8,
    pub absentees: u8,
    pub rollbacks: u8,
    pub replacements: u8,
    pub damages: u8,
    pub delegations: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub brokers: [Broker; 3],
    /// From the oldest that a broker stands at to the controller's own.
    pub views: List<View, 12>,
    pub epoch_entries: List<EpochEntry, 6>,
    /// A proposal on its way that the controller would accept.
    pub proposal: Option<Set>,
    pub reports: [Option<Report>; 3],
    pub used: Used,
}

impl View {
    pub fn is_member(&self, broker: usize) -> bool {
        self.replica_states[broker] != ReplicaState::Behind
    }

    pub fn is_trusted(&self, broker: usize) -> bool {
        self.replica_states[broker] == ReplicaState::Trusted
    }

    pub fn is_led_by(&self, broker: usize) -> bool {
        self.leader == Some(broker as u8)
    }
}

impl State {
    pub fn first(members: usize) -> Self {
        let mut state = Self::default();
        let replica_states =
            array::from_fn(|b| if b < members { ReplicaState::Trusted } else { ReplicaState::Behind });
        state.views.push(View { epoch: 1, leader: Some(0), replica_states, ..View::default() });
        state.epoch_entries.push(EpochEntry { epoch: 1, ..EpochEntry::default() });
        for broker in &mut state.brokers {
            (broker.written.stamp, broker.synced.stamp) = (1, 1);
        }
        let progress = [Some(Progress { end: 0, stamped: true, damaged: false }); 3];
        state.brokers[0].leading = Some(Leading { progress, proposed: None });
        state.brokers[0].needed = Some((1, 0));
        state
    }

    pub fn latest(&self) -> View {
        self.views[self.views.len() - 1]
    }

    pub fn view_of(&self, broker: usize) -> View {
        self.views[self.brokers[broker].applied as usize]
    }

    pub fn lags(&self, broker: usize) -> bool {
        self.brokers[broker].applied + 1 < self.views.end()
    }

    pub fn is_registered(&self, broker: usize) -> bool {
        self.view_of(broker).incarnations[broker] == self.brokers[broker].incarnation
    }

    /// Whether the controller would take a report from `broker`.
    pub fn may_report(&self, broker: usize) -> bool {
        let me = &self.brokers[broker];
        self.is_registered(broker) && self.latest().incarnations[broker] == me.incarnation && !me.damaged
    }

    /// Whether some broker leads an epoch that has ended, or has yet to learn that it leads.
    pub fn has_a_lagging_leader(&self) -> bool {
        brokers().filter(|&broker| self.lags(broker)).any(|broker| {
            self.views[self.brokers[broker].applied as usize..].iter().any(|view| view.is_led_by(broker))
        })
    }

    /// The place in `epoch_entries` of the epoch that `broker` is at, once its leader has begun.
    pub fn epoch_entry_of(&self, broker: usize) -> Option<usize> {
        self.epoch_entries.iter().position(|epoch_entry| epoch_entry.epoch == self.view_of(broker).epoch)
    }

    /// The assumption. It does not bind a single disk, nor new disks alone, which the controller can see.
    pub fn has_a_member_that_remembers(&self) -> bool {
        self.used.rollbacks + self.used.damages + self.used.absentees == 0
            || self.brokers.iter().filter(|it| it.forgetful).count() <= 1
            || brokers().any(|b| self.latest().is_member(b) && !self.brokers[b].forgetful)
    }

    pub fn has_one_leader_an_epoch(&self) -> bool {
        self.epoch_entries.windows(2).all(|pair| pair[0].epoch != pair[1].epoch)
    }

    pub fn leaders_hold_what_was_committed(&self) -> bool {
        self.epoch_entries.iter().enumerate().all(|(place, old)| {
            let committed = old.log.prefix(old.watermark.max(old.committed_early));
            self.epoch_entries[place + 1..].iter().all(|new| new.log.starts_with(&committed))
        })
    }
}
