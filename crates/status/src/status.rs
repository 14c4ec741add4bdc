//! The cluster's health, as one broker sees it.

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Stall, Version, Versions};
use shoal_metadata::{Absence, BrokerState, ClockState, Image, QuorumStatus};

use crate::census::Census;
use crate::{Counts, Losses, ObjectStore, TopicSummary, findings};

/// All that a broker knows.
#[derive(Clone, Copy)]
pub struct Viewpoint<'a> {
    pub me: BrokerId,
    pub registered: bool,
    pub image: &'a Image,
    pub quorum: &'a QuorumStatus,
    /// While it cannot found a cluster, join one or elect a controller: why not.
    pub waiting: Option<&'a str>,
    /// The worst of its own stalls.
    pub stall: Option<Stall>,
    /// The peers with which it can exchange no datagrams.
    pub without_udp: &'a [BrokerId],
    /// It is the controller, and has long waited for its last decision to commit.
    pub cannot_commit: bool,
    /// On some partition that it leads. That goes on record only once it has lasted.
    pub refuses_overdue_writes: bool,
    /// It leads a partition of that coordinator's topic with a record that makes no sense to it.
    pub cannot_read_groups: bool,
    pub cannot_read_transactions: bool,
    /// No controller has confirmed its users and ACLs for too long.
    pub rights_have_lapsed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Healthy,
    /// Every partition takes writes, but something is down or short of copies, a loss is unacknowledged, or a
    /// clock, a hook, a firewall or the object store is wrong.
    Degraded,
    /// Some partition takes no writes, a coordinator cannot read its log, or no controller can decide anything.
    Failing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub health: Health,
    /// Whether it is taking writes.
    pub headline: String,
    /// The worst first.
    pub findings: Vec<Finding>,
    pub cluster: Option<String>,
    pub seen_by: i32,
    pub registered: bool,
    /// Of the broker that answered.
    pub version: String,
    /// `None` from a broker that has no metadata, or is older than cluster versions.
    pub cluster_version: Option<Version>,
    /// Without one, all that follows is only what was last known.
    pub controller: Option<i32>,
    pub voters: Vec<i32>,
    /// What [`Question::Excuse`](crate::Question::Excuse) must name, if that would give the cluster a controller.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absences: Vec<Absence>,
    /// The absent brokers that an election waits for, until they return or are said to be gone.
    #[serde(default)]
    pub awaited: Vec<i32>,
    /// The brokers that must start on this release, or be said to be gone, before the cluster raises its version and serves.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited_by_raise: Vec<i32>,
    pub partitions: Counts,
    pub brokers: Vec<BrokerStatus>,
    pub topics: Vec<TopicSummary>,
    pub losses: Losses,
    /// How much of the budget for reactions that are only for speed has been spent lately.
    pub budget_spent_percent: u32,
    /// Those reactions pause, because that budget ran out.
    pub reactions_paused: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub object_store: Option<ObjectStore>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub what: String,
    /// What the cluster does about it, and whether a person must act.
    pub advice: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BrokerStatus {
    pub id: i32,
    pub rack: String,
    pub address: String,
    pub state: ShownState,
    pub draining: bool,
    #[serde(default)]
    pub in_maintenance: bool,
    pub leaders: usize,
    pub copies: usize,
    pub copies_behind: usize,
    /// By how much its wall clock is ahead, if it is live and has found that clock wrong.
    pub clock_ahead_ms: Option<i64>,
    /// It is live, and finds that no majority of the voters' clocks agree.
    pub clock_disputed: bool,
    /// The broker that holds this one's floating address, if that is another.
    pub address_held_by: Option<i32>,
    /// It is live, and has lately failed to add or remove a floating address.
    pub hook_fails: bool,
    /// How long its peers waited for it when it was found to lag, for as long as it does.
    pub lag_ms: Option<u64>,
    /// Why it is out of service or held down.
    pub cause: Option<String>,
    /// When its record last changed. Catching up is not on that record.
    pub since_unix_ms: i64,
    /// How often it has been fenced or demoted lately.
    pub lapses: u32,
    /// For how long it must serve before it gets new work, or zero.
    pub hold_down_s: u64,
    /// The other brokers have no room for its copies, so they could not all be rebuilt or drained.
    pub irreplaceable: bool,
    /// The cluster versions that it supports.
    pub versions: Option<Versions>,
    /// Those besides `--listen`.
    #[serde(default)]
    pub listeners: shoal_metadata::Listeners,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShownState {
    Up,
    CatchingUp,
    /// It answers later than its peers, so writes do not wait for it as a follower. It still leads.
    Lagging,
    Full,
    /// It answers, but does not get its work done.
    Demoted,
    /// Of its own accord.
    Stopped,
    Dead,
}

impl ShownState {
    pub const ALL: [Self; 7] =
        [Self::Up, Self::CatchingUp, Self::Lagging, Self::Full, Self::Demoted, Self::Stopped, Self::Dead];

    pub fn is_live(self) -> bool {
        !matches!(self, Self::Stopped | Self::Dead)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::CatchingUp => "catching_up",
            Self::Lagging => "lagging",
            Self::Full => "full",
            Self::Demoted => "demoted",
            Self::Stopped => "stopped",
            Self::Dead => "dead",
        }
    }
}

impl Status {
    /// Whether an answer to [`Question::Status`](crate::Question::Status) has every decision from before the question.
    pub fn is_current(&self) -> bool {
        self.registered && self.controller.is_some()
    }

    /// Whether the broker that answered has a controller, which waits only for [`Self::awaited_by_raise`].
    pub fn awaits_raise(&self) -> bool {
        self.controller.is_some() && !self.awaited_by_raise.is_empty()
    }

    /// The one that answered, once it has registered.
    pub fn own_broker(&self) -> Option<&BrokerStatus> {
        self.brokers.iter().find(|broker| broker.id == self.seen_by && self.registered)
    }

    /// The cluster cannot miss a broker that has never joined, but whoever started that broker can.
    pub fn expecting(mut self, brokers: usize) -> Self {
        if self.brokers.len() < brokers && self.health != Health::Failing {
            self.health = Health::Degraded;
            self.findings.push(Finding {
                what: format!("Only {} of {brokers} brokers have joined.", self.brokers.len()),
                advice: "Run `shoal status --bootstrap` on a missing one, or read its log.".to_owned(),
            });
        }
        self
    }

    /// Visits every partition.
    pub fn of(from: Viewpoint<'_>) -> Self {
        let Census { partitions, topics, brokers: holdings } = Census::of(from.image);
        let brokers = from.image.brokers().map(|broker| {
            let (held, endpoint) = (holdings[&broker.id()], &broker.registration.client_endpoint);
            let floating = broker.registration.floating_ip.and_then(|ip| from.image.floating_ip(ip));
            let holder = floating.and_then(|address| address.holder).map(|(holder, _)| holder);
            BrokerStatus {
                id: broker.id().0,
                rack: broker.rack().to_owned(),
                address: endpoint.to_string(),
                state: match broker.health.broker_state {
                    BrokerState::Lagging(_) => ShownState::Lagging,
                    BrokerState::Serving if held.behind > 0 => ShownState::CatchingUp,
                    BrokerState::Serving => ShownState::Up,
                    BrokerState::Full => ShownState::Full,
                    BrokerState::Demoted(_) | BrokerState::Slow(_) => ShownState::Demoted,
                    BrokerState::Stopped => ShownState::Stopped,
                    BrokerState::Fenced => ShownState::Dead,
                },
                draining: broker.draining,
                in_maintenance: broker.in_maintenance,
                leaders: held.leaders,
                copies: held.copies,
                copies_behind: held.behind,
                clock_ahead_ms: match broker.clock {
                    ClockState::Wrong { ahead_ms } if broker.is_live() => Some(ahead_ms),
                    _ => None,
                },
                clock_disputed: broker.clock == ClockState::Disputed && broker.is_live(),
                address_held_by: holder.filter(|&holder| holder != broker.id()).map(|holder| holder.0),
                hook_fails: broker.hook_fails && broker.is_live(),
                lag_ms: broker.health.broker_state.lag().map(|lag| lag.took.as_millis() as u64),
                cause: Some(broker.health.cause.clone()).filter(|cause| !cause.is_empty()),
                since_unix_ms: broker.health.since_unix_ms,
                lapses: broker.health.lapses,
                hold_down_s: broker.health.hold_down.as_secs(),
                irreplaceable: broker.is_irreplaceable,
                versions: Some(broker.versions),
                listeners: broker.listeners.clone(),
            }
        });
        let brokers: Vec<_> = brokers.collect();
        let mut voters: Vec<_> = from.quorum.voters.iter().map(|voter| voter.id.0).collect();
        voters.sort_unstable();
        let awaited = match partitions.offline {
            _ if !from.quorum.absences.is_empty() => {
                Vec::from_iter(Absence::voters(&from.quorum.absences).iter().map(|id| id.0))
            }
            0 => Vec::new(),
            _ => from.image.awaited().keys().map(|id| id.0).collect(),
        };
        let (health, headline) = findings::verdict(from, partitions, &brokers);
        Self {
            health,
            headline,
            findings: findings::list(from, partitions, &brokers),
            cluster: Some(from.image.cluster).filter(|id| !id.0.is_nil()).map(|id| id.to_string()),
            seen_by: from.me.0,
            registered: from.registered,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            cluster_version: (from.image.index > 0).then_some(from.image.version),
            controller: from.quorum.controller.map(|id| id.0),
            voters,
            absences: from.quorum.absences.clone(),
            awaited,
            awaited_by_raise: Vec::new(),
            partitions,
            brokers,
            topics,
            losses: Losses::of(from.image),
            budget_spent_percent: from.image.budget().spent_percent(),
            object_store: ObjectStore::of(from.image),
            reactions_paused: from.image.budget().is_paused,
        }
    }
}

/// One of the controller's decisions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Happening {
    /// Counts the cluster's events from 1.
    pub number: u64,
    pub unix_ms: i64,
    pub trouble: bool,
    pub text: String,
    /// For trouble: from the verdict until the decision had committed.
    pub took_ms: Option<f64>,
}

impl Happening {
    pub fn after(image: &Image, number: u64) -> Vec<Self> {
        let newer = image.numbered_events().filter(|&(its, _)| its > number);
        let tell = |(number, event): (u64, &shoal_metadata::Event)| Self {
            number,
            unix_ms: event.unix_ms,
            trouble: event.is_trouble(),
            text: event.text.clone(),
            took_ms: event.took.map(|took| took.as_micros() as f64 / 1000.0),
        };
        newer.map(tell).collect()
    }
}
