//! The settings of the whole cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::Retention;
use shoal_base::failover::MOST_FOLLOWER_LAG;

use super::ConfigKind::{Boolean, Int, Long};
use super::{
    ConfigKey, Parsed, TopicConfig, TopicDefault, at_least, between, boolean, defaults, invalid, limit,
    millis, set_all,
};
use crate::{Refusal, Topic};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// What the operator set. The other fields follow from it, as [`Settings::KEYS`] describes.
    pub given: BTreeMap<String, String>,
    /// The config of a topic that has none of its own. What is given in it has the names of a topic's configs.
    pub topic_defaults: TopicConfig,
    pub writes_need_controller: bool,
    pub rack_shortcut: bool,
    pub rack_silence: Duration,
    pub machine_shortcut: bool,
    pub machine_silence: Duration,
    pub sideline_slow_brokers: bool,
    pub tolerated_wait: Duration,
    pub calm_for: Duration,
    pub longest_follower_lag: Duration,
    pub rebuild_bytes_per_second: u64,
    pub silent_voter_wait: Duration,
    pub gone_after: Option<Duration>,
    pub rebuild_after: Duration,
    pub scrub_period: Duration,
    pub move_disk_percent: u64,
    pub balance_leaders: bool,
    pub balance_copies: bool,
    pub balance_load: bool,
    pub auto_create_topics: bool,
    pub reuse_held_names: bool,
    pub default_partitions: u32,
    pub default_copies: usize,
    pub may_delete_topics: bool,
    pub erasure_deadline: Duration,
    /// What a member of a classic group may ask for.
    pub shortest_session: Duration,
    pub longest_session: Duration,
    /// Of a member in the newer protocol. `None` while it is the default, which the simulator may shorten.
    pub consumer_session: Option<Duration>,
    pub offsets_retention: Duration,
    pub longest_transaction: Duration,
    pub transactional_id_expiry: Duration,
    pub retention_grace: Option<Duration>,
    pub longest_gathering: Duration,
    pub longest_congested_gathering: Duration,
    pub shed_load: bool,
    pub fetch_from_followers: bool,
    pub scatter_width: u32,
    pub producer_state_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            given: BTreeMap::new(),
            topic_defaults: TopicConfig::default(),
            writes_need_controller: false,
            rack_shortcut: true,
            rack_silence: Duration::from_millis(200),
            machine_shortcut: false,
            machine_silence: Duration::from_millis(400),
            sideline_slow_brokers: true,
            tolerated_wait: Duration::from_millis(40),
            calm_for: Duration::from_secs(30),
            longest_follower_lag: Duration::from_millis(2300),
            rebuild_bytes_per_second: i64::MAX as u64,
            silent_voter_wait: Duration::MAX,
            gone_after: None,
            rebuild_after: Duration::from_secs(300),
            scrub_period: Duration::from_hours(72),
            move_disk_percent: 85,
            balance_leaders: true,
            balance_copies: true,
            balance_load: true,
            auto_create_topics: false,
            reuse_held_names: false,
            default_partitions: 1,
            default_copies: Topic::DEFAULT_COPIES,
            may_delete_topics: true,
            erasure_deadline: Duration::from_hours(7 * 24),
            shortest_session: Duration::from_secs(6),
            longest_session: Duration::from_mins(30),
            consumer_session: None,
            offsets_retention: Duration::from_mins(10_080),
            longest_transaction: Duration::from_mins(15),
            transactional_id_expiry: Duration::from_hours(7 * 24),
            retention_grace: Retention::default().grace,
            longest_gathering: Duration::from_micros(1500),
            longest_congested_gathering: Duration::from_millis(4),
            shed_load: false,
            fetch_from_followers: true,
            scatter_width: 20,
            producer_state_bytes: 1 << 30,
        }
    }
}

impl Settings {
    pub fn parse(given: BTreeMap<String, String>) -> Result<Self, Refusal> {
        let mut settings = Self::default();
        set_all(&mut settings, Self::KEYS, &given)?;
        if settings.longest_session < settings.shortest_session {
            let (least, most) = (settings.shortest_session.as_millis(), settings.longest_session.as_millis());
            let expected = format!("at least group.min.session.timeout.ms, which is {least}");
            return Err(invalid("group.max.session.timeout.ms", &most.to_string(), &expected));
        }
        Ok(Self { topic_defaults: defaults::parse(&given)?, given, ..settings })
    }

    /// The value of a key that is not given itself. It may have been in another unit.
    pub fn unless_given(&self, key: &ConfigKey<Self>) -> String {
        let default = TopicDefault::ALL.iter().find(|default| default.name == key.name);
        default.and_then(|default| default.inherited(self)).unwrap_or_else(|| key.default.to_owned())
    }

    /// What a topic's config is while the topic has none of its own.
    pub fn inherited_by(&self, topic: &str, key: &ConfigKey<TopicConfig>) -> Option<&str> {
        self.defaults_of(topic)?.given.get(key.name).map(String::as_str)
    }

    /// The brokers' own topics inherit nothing: a default that suits an application's records must not cost groups their offsets.
    pub(crate) fn defaults_of(&self, topic: &str) -> Option<&TopicConfig> {
        (!Topic::is_internal(topic)).then_some(&self.topic_defaults)
    }

    /// For a topic that is created without a count, where the cluster has that many brokers.
    pub fn default_copies_of(&self, topic: &str) -> usize {
        self.defaults_of(topic).map_or(Topic::DEFAULT_COPIES, |_| self.default_copies)
    }

    /// The cluster's own, and then the defaults for topics.
    pub const KEYS: &[ConfigKey<Self>] = &{
        let mut keys = [const { TopicDefault::ALL[0].key() }; Self::OWN_KEYS.len() + TopicDefault::ALL.len()];
        let mut place = 0;
        while place < keys.len() {
            keys[place] = match place.checked_sub(Self::OWN_KEYS.len()) {
                None => ConfigKey { ..Self::OWN_KEYS[place] },
                Some(default) => TopicDefault::ALL[default].key(),
            };
            place += 1;
        }
        keys
    };

    const OWN_KEYS: &[ConfigKey<Self>] = &[
        // Gains topics that nobody has to create first; no gain was measured. It is off, so that a mistyped
        // name makes no topic. Turn it on for applications that count on creation on first use. No journal
        // entry treats of it or records the choice; docs/reference/compatibility.md describes it.
        ConfigKey {
            name: "auto.create.topics.enable",
            kind: Boolean,
            default: "false",
            doc: "Create a topic when a client first asks for it.",
            set: |settings, value| boolean(value).map(|on| settings.auto_create_topics = on),
        },
        // Gains a deleted topic's name back while brokers that may still answer for the old topic are away;
        // no gain was measured. It is off because writes that they acknowledge under that name vanish. Turn
        // it on only when those brokers are known to be stopped, create the topic, and unset it. See
        // journal/bugs/recreated-topic.md.
        ConfigKey {
            name: "unclean.topic.recreation.enable",
            kind: Boolean,
            default: "false",
            doc: "Reuse a deleted topic's name though brokers that may not know are away. What they acknowledge under it is lost.",
            set: |settings, value| boolean(value).map(|on| settings.reuse_held_names = on),
        },
        ConfigKey {
            name: "num.partitions",
            kind: Int,
            default: "1",
            doc: "The partitions of a topic that is created without a count.",
            set: |settings, value| {
                between(value, 1, Topic::MOST_PARTITIONS.into())
                    .map(|count| settings.default_partitions = count as u32)
            },
        },
        ConfigKey {
            name: "default.replication.factor",
            kind: Int,
            default: "3",
            doc: "The copies of a topic that is created without a count. In a smaller cluster it gains them as brokers join.",
            set: |settings, value| {
                between(value, 1, Topic::MOST_COPIES as u64)
                    .map(|count| settings.default_copies = count as usize)
            },
        },
        ConfigKey {
            name: "delete.topic.enable",
            kind: Boolean,
            default: "true",
            doc: "Let topics be deleted.",
            set: |settings, value| boolean(value).map(|on| settings.may_delete_topics = on),
        },
        ConfigKey {
            name: "group.min.session.timeout.ms",
            kind: Int,
            default: "6000",
            doc: "The shortest session.timeout.ms that a member of a classic group may ask for.",
            set: |settings, value| session(value, 0).map(|time| settings.shortest_session = time),
        },
        ConfigKey {
            name: "group.max.session.timeout.ms",
            kind: Int,
            default: "1800000",
            doc: "The longest session.timeout.ms that a member of a classic group may ask for.",
            set: |settings, value| session(value, 1).map(|time| settings.longest_session = time),
        },
        ConfigKey {
            name: "group.consumer.session.timeout.ms",
            kind: Int,
            default: "45000",
            doc: "How long a member with group.protocol=consumer may be silent. Its heartbeats are 3 s apart.",
            set: |settings, value| {
                session(value, 6000)
                    .map(|time| settings.consumer_session = (value != "45000").then_some(time))
            },
        },
        ConfigKey {
            name: "offsets.retention.minutes",
            kind: Int,
            default: "10080",
            doc: "How long a group's offsets outlast its last member and their last commit.",
            set: |settings, value| {
                between(value, 1, i32::MAX as u64)
                    .map(|minutes| settings.offsets_retention = Duration::from_mins(minutes))
            },
        },
        ConfigKey {
            name: "transaction.max.timeout.ms",
            kind: Int,
            default: "900000",
            doc: "The longest transaction.timeout.ms that a producer may ask for. An open transaction holds up read_committed consumers for that long.",
            set: |settings, value| session(value, 1).map(|time| settings.longest_transaction = time),
        },
        ConfigKey {
            name: "transactional.id.expiration.ms",
            kind: Int,
            default: "604800000",
            doc: "How long a transactional id is kept after its last transaction. A change holds from the id's next use.",
            set: |settings, value| session(value, 1).map(|time| settings.transactional_id_expiry = time),
        },
        // Gains the room that a backfill takes, up to a whole retention sooner, as in Kafka. It is off because a
        // producer whose clock is behind, or brokers whose clocks are all ahead, make new records look like a backfill.
        // Set it if old records must go by their timestamps, and the clocks are watched. See journal/running-time.md.
        ConfigKey {
            name: "retention.grace.ms",
            kind: Long,
            default: "-1",
            doc: "Unless this is -1, a record arrives as old as its timestamp says, as in Kafka, and may go once it has been stored this long.",
            set: |settings, value| {
                limit(value).map(|ms| settings.retention_grace = ms.map(Duration::from_millis))
            },
        },
        ConfigKey {
            name: "auto.leader.rebalance.enable",
            kind: Boolean,
            default: "true",
            doc: "Give leadership back to a partition's first replica once that is in sync and steady.",
            set: |settings, value| boolean(value).map(|on| settings.balance_leaders = on),
        },
        ConfigKey {
            name: "auto.replica.rebalance.enable",
            kind: Boolean,
            default: "true",
            doc: "Move copies that no person placed, so that brokers hold even shares and racks are respected.",
            set: |settings, value| boolean(value).map(|on| settings.balance_copies = on),
        },
        ConfigKey {
            name: "auto.load.rebalance.enable",
            kind: Boolean,
            default: "true",
            doc: "Move leaders, and then copies, away from a broker that carries much more than its share of the traffic.",
            set: |settings, value| boolean(value).map(|on| settings.balance_load = on),
        },
        // A wait gains a controller after a power cut beside a silent voter, where there is otherwise none
        // until that voter returns; no gain was measured. It is off (-1) because a voter that was only cut
        // off then cannot stand in for one that fails: with a wait of 12 s, two voters of three elected
        // nobody in 30 s. Set it to 0 while a silent voter is known to be dead. See
        // journal/bugs/reboot-beside-silent-voter.md and journal/bugs/long-silent-voter-cannot-stand-in.md.
        ConfigKey {
            name: "silent.voter.wait.ms",
            kind: Long,
            default: "-1",
            doc: "How long a bare majority of the voters counts on a silent one, or -1 for ever. After that they can survive a power cut, and it cannot stand in for one of them.",
            set: |settings, value| {
                limit(value).map(|wait| {
                    settings.silent_voter_wait = wait.map_or(Duration::MAX, Duration::from_millis)
                })
            },
        },
        // A wait gains a controller and leaders after a blackout from which a machine does not return, where
        // there are otherwise none until an operator says `shoal gone`. It is off (-1) because that machine may
        // only be late, and hold acknowledged records that the other disks have forgotten. Set it where nobody
        // could give the command in time, and no disk is ever put back from a snapshot. See
        // journal/absent-replicas.md.
        ConfigKey {
            name: "auto.gone.after.ms",
            kind: Long,
            default: "-1",
            doc: "How long restarted brokers wait for an absent one before they go on as after `shoal gone`, or -1 for ever. What only that one still holds is then lost.",
            set: |settings, value| {
                limit(value).map(|wait| settings.gone_after = wait.map(Duration::from_millis))
            },
        },
        ConfigKey {
            name: "rebuild.after.ms",
            kind: Long,
            default: "300000",
            doc: "How long a broker may be down before its copies are rebuilt on others.",
            set: |settings, value| millis(value, 0).map(|wait| settings.rebuild_after = wait),
        },
        ConfigKey {
            name: "rebuild.bytes.per.second",
            kind: Long,
            default: "9223372036854775807",
            doc: "The most that a broker sends each second to replicas that are being rebuilt or moved. It slows down for live writes anyway.",
            set: |settings, value| at_least(value, 1024).map(|rate| settings.rebuild_bytes_per_second = rate),
        },
        ConfigKey {
            name: "scrub.period.ms",
            kind: Long,
            default: "259200000",
            doc: "Within what time a broker reads all its segments, and the objects of the partitions that it leads, to look for damage. It reads at least 2 MB of segments a second.",
            set: |settings, value| millis(value, 1000).map(|period| settings.scrub_period = period),
        },
        ConfigKey {
            name: "move.max.disk.percent",
            kind: Int,
            default: "85",
            doc: "How full a copy that is rebuilt or moved may make a disk. The rest is left for new writes.",
            set: |settings, value| {
                between(value, 10, 100).map(|percent| settings.move_disk_percent = percent)
            },
        },
        ConfigKey {
            name: "slow.broker.detection.enable",
            kind: Boolean,
            default: "true",
            doc: "Stop waiting for a broker that answers later than its peers, and demote it if it stays slow.",
            set: |settings, value| boolean(value).map(|on| settings.sideline_slow_brokers = on),
        },
        ConfigKey {
            name: "slow.broker.wait.ms",
            kind: Long,
            default: "40",
            doc: "How long writers may wait for one broker without harm. It is slow only if it often takes longer, and its peers do not.",
            set: |settings, value| millis(value, 1).map(|wait| settings.tolerated_wait = wait),
        },
        ConfigKey {
            name: "slow.broker.calm.ms",
            kind: Long,
            default: "30000",
            doc: "Once brokers have had no hiccups for this long, writers wait for a stalled follower only twice slow.broker.wait.ms, and not 500 ms.",
            set: |settings, value| millis(value, 0).map(|wait| settings.calm_for = wait),
        },
        ConfigKey {
            name: "follower.lag.max.ms",
            kind: Long,
            default: "2300",
            doc: "How long a leader waits for a follower that nobody else complains of, before it drops that one from the ISR by itself.",
            set: |settings, value| {
                between(value, 100, MOST_FOLLOWER_LAG.as_millis() as u64)
                    .map(|ms| settings.longest_follower_lag = Duration::from_millis(ms))
            },
        },
        ConfigKey {
            name: "rack.shortcut.enable",
            kind: Boolean,
            default: "true",
            doc: "Fence a rack that falls silent, even to TCP, after rack.silence.ms instead of 3 s.",
            set: |settings, value| boolean(value).map(|on| settings.rack_shortcut = on),
        },
        ConfigKey {
            name: "rack.silence.ms",
            kind: Long,
            default: "200",
            doc: "How long such a rack must be silent, even to TCP, on top of the measured round trip.",
            set: |settings, value| millis(value, 50).map(|wait| settings.rack_silence = wait),
        },
        // Gains a quicker failover when one machine loses power: new leaders took 0.43 to 0.47 s instead of
        // 3.0 s (2.4 s since journal/failover-waits.md), and the longest write 1.1 to 1.6 s instead of 3.7 to 4.5 s, in three runs each of builds
        // with and without it. It is off because a virtual machine that is frozen for 600 ms then loses its
        // leaders, and a stall of 2 s is to move none. Turn it on where machines are never frozen, or where
        // such moves matter less than the wait. See journal/one-silent-machine.md and
        // journal/bugs/frozen-machine-loses-leaders.md.
        ConfigKey {
            name: "machine.shortcut.enable",
            kind: Boolean,
            default: "false",
            doc: "Fence a machine that falls silent, even to TCP, after machine.silence.ms instead of 2.3 s. Two machines a minute at most get this. A virtual machine that is frozen for that long then loses its leaders.",
            set: |settings, value| boolean(value).map(|on| settings.machine_shortcut = on),
        },
        ConfigKey {
            name: "machine.silence.ms",
            kind: Long,
            default: "400",
            doc: "How long such a machine must be silent, on top of the measured round trip. A frozen virtual machine looks the same.",
            set: |settings, value| millis(value, 100).map(|wait| settings.machine_silence = wait),
        },
        ConfigKey {
            name: "gather.max.us",
            kind: Long,
            default: "1500",
            doc: "The longest that a broker with many producers lets work gather while it is busy, to share syncs and packets.",
            set: |settings, value| {
                between(value, 0, 20_000).map(|us| settings.longest_gathering = Duration::from_micros(us))
            },
        },
        // Gains shorter waits for light producers beside heavy ones, but little has been shown. In single
        // trials near the capacity their p99 went from 68 to 54 ms with one-record batches, and from 42 to 52
        // ms with full ones. The window has changed since, and its gain in a real flood was not measured. It
        // is off because heavy producers pay (their p99 went from 134 to 479 ms, and from 58 to 119 ms), and
        // a load that starts all at once looks like a flood. Turn it on if floods make a disk or a follower
        // the limit, and light producers matter more than throughput. See journal/scheduler.md and
        // journal/bugs/shedding-never-begins.md.
        ConfigKey {
            name: "load.shedding.enable",
            kind: Boolean,
            default: "false",
            doc: "When writes wait far longer than usual, hold the heaviest producers back, at a cost in throughput.",
            set: |settings, value| boolean(value).map(|on| settings.shed_load = on),
        },
        ConfigKey {
            name: "follower.fetching.enable",
            kind: Boolean,
            default: "true",
            doc: "Let a consumer that sets client.rack read from an in-sync follower in that rack.",
            set: |settings, value| boolean(value).map(|on| settings.fetch_from_followers = on),
        },
        ConfigKey {
            name: "gather.congested.max.us",
            kind: Long,
            default: "4000",
            doc: "How far gather.max.us may stretch while most writes wait in queues anyway. A link whose packets queue gathers for up to four times as long. A lower value than gather.max.us turns both off, and the spacing of late consumers.",
            set: |settings, value| {
                between(value, 0, 20_000)
                    .map(|us| settings.longest_congested_gathering = Duration::from_micros(us))
            },
        },
        ConfigKey {
            name: "placement.peers",
            kind: Int,
            default: "20",
            doc: "How many brokers each shares partitions with: fewer save packets, and more spread a dead one's load.",
            set: |settings, value| {
                between(value, 2, 1_000).map(|peers| settings.scatter_width = peers as u32)
            },
        },
        ConfigKey {
            name: "erasure.deadline.ms",
            kind: Long,
            default: "604800000",
            doc: "How long a deleted record may stay in any file of a running broker. A short time costs copying.",
            set: |settings, value| millis(value, 1).map(|time| settings.erasure_deadline = time),
        },
        ConfigKey {
            name: "producer.state.max.bytes",
            kind: Long,
            default: "1073741824",
            doc: "Each broker's memory for recognising retries. Beyond it, short-lived producers are evicted first.",
            set: |settings, value| {
                between(value, 1024, 2 << 30).map(|bytes| settings.producer_state_bytes = bytes)
            },
        },
        // Gains that a broker which is cut off from the controller takes no writes, also none under rights
        // that were taken back meanwhile; no gain was measured. It is off because every outage of the
        // controller then stops all writes, even where a whole in-sync set could safely go on. Turn it on if
        // that is the lesser harm. No journal entry is about the setting itself;
        // journal/bugs/cut-off-broker-keeps-acls.md tells of the hole that it narrows.
        ConfigKey {
            name: "writes.need.controller",
            kind: Boolean,
            default: "false",
            doc: "Refuse every write while no controller is reachable, also where all replicas still agree.",
            set: |settings, value| boolean(value).map(|on| settings.writes_need_controller = on),
        },
    ];
}

/// Kafka takes 0 for "no lower limit", but a session of no time would end as it began.
fn session(value: &str, least_ms: u64) -> Parsed<Duration> {
    between(value, least_ms, i32::MAX as u64).map(|ms| Duration::from_millis(ms.max(1)))
}
