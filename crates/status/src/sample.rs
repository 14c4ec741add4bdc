//! A broker's state at one moment, for another thread to study at its leisure.

use std::fmt;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Stall, Work};
use shoal_metadata::{Image, QuorumStatus, QuotaKey, ReassignmentRole};

use crate::{ShownState, Status, Traffic, Viewpoint};

/// A leader keeps a follower that it has dropped for slowness out for up to 16 s.
const TIME_TO_REJOIN: Duration = Duration::from_secs(20);

/// How new a sample's metadata must be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    AsKnown,
    /// It has every decision from before it was asked for, or else names no controller.
    Confirmed,
}

#[derive(Default)]
pub struct Sample {
    pub me: BrokerId,
    pub registered: bool,
    pub image: Image,
    /// Of the cluster, by this broker's [`shoal_metadata::AgeClock`].
    pub age: Duration,
    pub quorum: QuorumStatus,
    pub waiting: Option<String>,
    pub stall: Option<Stall>,
    pub cannot_commit: bool,
    pub rights_have_lapsed: bool,
    pub without_udp: Vec<BrokerId>,
    /// How long ago it was last on record as slower than its peers, if it has served ever since.
    pub lagged_ago: Option<Duration>,
    pub load: Load,
    /// Until its logs are recovered, `load` says nothing.
    pub has_recovered: bool,
    /// What it has moved for their load as the controller, in its present term.
    pub leaders_moved_for_load: usize,
    pub copies_moved_for_load: usize,
    /// For how long its data thread has owed an answer. It is zero while that thread recovers the logs.
    pub data_thread_silent_for: Duration,
    /// How far its wall clock is ahead of the agreed date. `None` while it knows of no such date.
    pub clock_ahead_ms: Option<i64>,
    pub floating: Floating,
}

/// How a broker does with floating addresses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Floating {
    /// The addresses that it should hold and has added, its own among them.
    pub held: usize,
    /// How often it has failed to add or remove one, since it started.
    pub failures: u64,
    /// The last such failure is recent.
    pub is_failing: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Load {
    /// Since the broker started.
    pub traffic: Traffic,
    pub connections: usize,
    /// Since the broker started, by reason.
    pub closed_connections: Vec<(&'static str, u64)>,
    /// Unless a controller confirms its users and ACLs before.
    pub rights_lapse_at: Option<Moment>,
    /// Since the oldest deletion whose records some file may still hold.
    pub unerased_seconds: u64,
    pub producer_state_bytes: u64,
    pub evicted_producers: u64,
    /// Batches that were refused because they may have been an evicted producer's retries.
    pub refused_after_eviction: u64,
    /// It leads a partition that has long acknowledged no write, because all are overdue.
    pub has_long_write_stall: bool,
    pub refuses_overdue_writes: bool,
    /// It leads a partition of that coordinator's topic with a record that makes no sense to it.
    pub cannot_read_groups: bool,
    pub cannot_read_transactions: bool,
    /// The peers whose answers have lately been slow to come. `None` while some copy of this broker has far to go.
    pub slow_peers: Option<Vec<BrokerId>>,
    pub modes: Modes,
    pub shedding: Shedding,
    pub busiest: Option<Busiest>,
    /// What long requests and strangers have lately taken of the data thread in one second, if peers could notice that.
    pub kept_busy: Option<Duration>,
    pub throttling: Throttling,
    pub transactions: TransactionTally,
}

/// Of the transactions that a broker coordinates. The first three count its decisions since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionTally {
    pub committed: u64,
    pub aborted: u64,
    pub timed_out: u64,
    pub open: usize,
    /// As far as this coordinator has seen.
    pub longest_open: Duration,
    pub ids: usize,
    pub bytes: usize,
}

/// A tenant that has lately taken much of the data thread. Its name is not for pages that need no login.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Busiest {
    pub tenant: String,
    pub percent: u8,
}

impl fmt::Display for Busiest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "requests from {} take {}% of its data thread", self.tenant, self.percent)
    }
}

/// Who is held back by a quota. The counts are since the broker started.
#[derive(Clone, Debug, Default)]
pub struct Throttling {
    /// Requests that left their client over its quota, in the order of [`QuotaKey::ALL`].
    pub throttled: [u64; 2],
    /// Produce requests that were held back, because pauses were not enough.
    pub held: u64,
    /// The few that are furthest over.
    pub debtors: Vec<Debt>,
}

/// `None` stands for all users, or all client ids. The names are not for pages that need no login.
#[derive(Clone, Debug)]
pub struct Debt {
    pub key: QuotaKey,
    pub user: Option<String>,
    pub client_id: Option<String>,
    /// How long they must take nothing to be within their quota.
    pub debt: Duration,
}

impl fmt::Display for Debt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [user, client_id] = [&self.user, &self.client_id].map(|name| name.as_deref().unwrap_or("*"));
        let (seconds, quota) = (self.debt.as_secs_f64(), self.key.name());
        write!(f, "user {user:?} with client id {client_id:?} is {seconds:.1} s over its {quota}")
    }
}

/// Who is held back because the broker cannot take every write. The counts are since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shedding {
    /// How much may be unanswered at once. `None` unless the broker is shedding.
    pub window_bytes: Option<usize>,
    /// The connections that wait in line now.
    pub waiting: usize,
    /// How often a connection joined the line.
    pub held: u64,
    /// Requests of light producers that went past the line.
    pub passed: u64,
    /// Connections that were closed while they were in line.
    pub gave_up: u64,
}

/// How much a broker has worked in the ways that are meant for a heavy load, since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Modes {
    /// Turns of the data thread after which work could gather.
    pub gathering_turns: u64,
    /// Tenths of a second in which work could gather for longer than usual, because writes were queueing.
    pub stretched_gatherings: u64,
    /// Turns after which no produce request was read, because the disk was too far behind.
    pub congested_turns: u64,
    /// How often the data thread gave socket work to another thread.
    pub socket_jobs: u64,
    /// Among so many its partitions are dealt.
    pub deciders: u64,
    /// Turns of the data thread in which those had threads of their own.
    pub turns_with_deciders_away: u64,
    /// Fetches that an I/O thread has answered from what was pushed to it.
    pub io_thread_fetches: u64,
    /// Of batches that were large enough to stay where the WAL put them.
    pub bytes_written_once: u64,
    /// Of the segments that its logs have adopted from their leaders.
    pub bytes_transferred: u64,
    /// Reads of records that had left memory.
    pub cold_reads: u64,
    /// Of tiered topics.
    pub uploads: u64,
    pub bytes_uploaded: u64,
    pub bytes_not_uploaded: u64,
    pub bytes_downloaded: u64,
    pub object_store_failures: u64,
    pub has_due_objects: bool,
}

impl Sample {
    /// Whether its metadata is likely to be current.
    pub fn is_informed(&self) -> bool {
        let lacks_metadata =
            self.stall.is_some_and(|it| matches!(it.work, Work::Metadata | Work::MetadataDisk));
        self.registered && self.quorum.controller.is_some() && !lacks_metadata
    }

    /// Why this broker cannot stop now. No topic is named, since anybody may ask.
    pub fn obstacles_to_stopping(&self) -> Vec<String> {
        match self.is_informed() {
            true if self.cannot_commit => vec![Self::CANNOT_COMMIT.to_owned()],
            true => self.image.obstacles_to_stopping(self.me, &self.quorum.voter_ids()).in_words(None),
            false => vec![Self::MAY_BE_STALE.to_owned()],
        }
    }

    pub const CANNOT_COMMIT: &str =
        "the controller's decisions do not commit, so nobody would take its place";

    pub const MAY_BE_STALE: &str = "its metadata may be out of date";

    /// What `/can-stop` says in place of a plain yes, if the controller has given leave. The Helm chart's guard reads it.
    pub const HAS_LEAVE: &str = "it can stop, and is in maintenance";

    pub fn is_in_maintenance(&self) -> bool {
        self.image.is_in_maintenance(self.me)
    }

    /// Ready means that the next broker may be stopped, which is what a rolling restart needs to know.
    pub fn unready(&self, status: &Status) -> Option<String> {
        if let Some(stall) = self.stall.filter(|stall| stall.is_serious() && status.registered) {
            return Some(format!("too slow at {} for {} s", stall.work.in_words(), stall.lasted.as_secs()));
        }
        // The others still serve their partitions, and a balancer that dropped them all would leave clients none.
        let is_stuck = self.cannot_commit && self.quorum.controller == Some(self.me);
        let Some(me) = status.own_broker().filter(|_| status.controller.is_some() && !is_stuck) else {
            return Some(status.findings.first().map_or(&status.headline, |finding| &finding.what).clone());
        };
        // A broker that is only slower than its peers may stay so for good, and must not hold up every upgrade.
        // Nor is it less ready for having got better.
        let is_rejoining = me.state == ShownState::CatchingUp
            && (self.lagged_ago.is_some_and(|ago| ago < TIME_TO_REJOIN)
                || self.copies_behind_slow_links() >= me.copies_behind);
        let is_only_slow = self.load.slow_peers.is_some() && (me.lag_ms.is_some() || is_rejoining);
        (me.state != ShownState::Up && !is_only_slow)
            .then(|| format!("{}; {} of {} copies are behind", me.state.name(), me.copies_behind, me.copies))
    }

    fn copies_behind_slow_links(&self) -> usize {
        let is_slow = |leader| self.load.slow_peers.as_ref().is_some_and(|slow| slow.contains(&leader));
        let far = self.image.partitions().filter(|(_, partition)| partition.leader.is_some_and(is_slow));
        let ours = far.filter_map(|(_, partition)| partition.replica(self.me));
        ours.filter(|it| !it.is_in_sync() && it.reassignment_role != ReassignmentRole::Arriving).count()
    }

    pub fn status(&self) -> Status {
        let Self { me, registered, ref image, ref quorum, stall, ref without_udp, .. } = *self;
        Status::of(Viewpoint {
            me,
            registered,
            image,
            quorum,
            waiting: self.waiting.as_deref(),
            stall,
            without_udp,
            cannot_commit: self.cannot_commit,
            cannot_read_groups: self.load.cannot_read_groups,
            cannot_read_transactions: self.load.cannot_read_transactions,
            rights_have_lapsed: self.rights_have_lapsed,
            refuses_overdue_writes: self.load.refuses_overdue_writes,
        })
    }
}
