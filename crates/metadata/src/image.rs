//! The state that a prefix of the metadata log builds.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use shoal_base::{
    BrokerId, ClusterId, DiskId, Incarnation, LeaderEpoch, PartitionId, TopicId, Undecodable, Version,
    decode_next,
};
use uuid::Uuid;

use crate::event::Events;
use crate::packed::Packed;
use crate::page::PAGE;
use crate::{
    Access, Broker, BrokerHealth, Budget, ClockState, Closure, Copies, DeletedNames, Delta, ElectionHistory,
    Event, Fences, FirstEpochs, FloatingIp, LogDisk, Losses, Partition, Quotas, Record, Refusals,
    ReplicaState, Settings, Tiers, Topic,
};

const DELETED_TOPICS_KEPT: usize = 1000;
/// Past lost decisions. It is ten times the leap of a forced election, which may be among them.
pub const LEAP: u32 = 100_000;

/// A clone costs a few pointers and shares all that does not change afterwards, so threads pass images
/// to each other, and the controller tries its decisions on a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Image {
    pub cluster: ClusterId,
    /// Of the last log entry applied.
    pub index: u64,
    brokers: OrdMap<BrokerId, Arc<Broker>>,
    topics: OrdMap<TopicId, Arc<Topic>>,
    topics_by_name: OrdMap<String, TopicId>,
    topics_by_uuid: OrdMap<Uuid, TopicId>,
    /// Those with the highest ids.
    deleted_topics: OrdMap<TopicId, Uuid>,
    deleted_names: DeletedNames,
    floating_ips: OrdMap<IpAddr, FloatingIp>,
    losses: Losses,
    settings: Arc<Settings>,
    access: Access,
    quotas: Quotas,
    events: Events,
    age: Duration,
    budget: Budget,
    registrations: u32,
    next_topic: TopicId,
    partition_count: usize,
    drained_disks: OrdMap<BrokerId, DiskId>,
    /// For topics whose names are held. See [`Record::NameAwaitsDisk`].
    pub(crate) awaited_disks: OrdMap<TopicId, OrdMap<BrokerId, DiskId>>,
    /// For each broker, one log that its present run has no room to compact.
    pub cramped_logs: OrdMap<BrokerId, PartitionId>,
    /// The absent brokers for which no election waits. A snapshot has them at its end.
    pub gone: BTreeSet<BrokerId>,
    unheard: OrdSet<BrokerId>,
    /// Their brokers may still run behind a cut, though other machines have taken their ids.
    pub displaced_disks: OrdSet<DiskId>,
    /// The active cluster version.
    pub version: Version,
    pub fences: Fences,
    pub first_epochs: FirstEpochs,
    pub tiers: Tiers,
    pub copies: Copies,
    /// None has only defaults.
    pub(crate) group_configs: OrdMap<String, Arc<crate::GroupConfig>>,
}

shoal_base::stored_form! {
    struct Image {
        cluster: ClusterId,
        index: u64,
        #[serde(deserialize_with = "crate::careful::map")]
        brokers: OrdMap<BrokerId, Arc<Broker>>,
        #[serde(deserialize_with = "crate::careful::map")]
        topics: OrdMap<TopicId, Arc<Topic>>,
        #[serde(deserialize_with = "crate::careful::map")]
        topics_by_name: OrdMap<String, TopicId>,
        #[serde(deserialize_with = "crate::careful::map")]
        topics_by_uuid: OrdMap<Uuid, TopicId>,
        #[serde(deserialize_with = "crate::careful::map")]
        deleted_topics: OrdMap<TopicId, Uuid>,
        deleted_names: DeletedNames,
        #[serde(deserialize_with = "crate::careful::map")]
        floating_ips: OrdMap<IpAddr, FloatingIp>,
        losses: Losses,
        settings: Arc<Settings>,
        access: Access,
        quotas: Quotas,
        events: Events,
        age: Duration,
        budget: Budget,
        registrations: u32,
        next_topic: TopicId,
        partition_count: usize,
    }
    without drained_disks, awaited_disks, cramped_logs, gone, unheard, displaced_disks, version, fences,
        first_epochs, tiers, copies, group_configs
}

impl Image {
    pub fn new(cluster: ClusterId) -> Self {
        Self { cluster, ..Self::default() }
    }

    /// An image's own encoding is frozen as it was in format 8. Each field since then, at any depth, is left out of its stored form,
    /// and a snapshot ends with these records, which set them again. Applying one must change nothing else.
    pub fn supplement(&self) -> Vec<Record> {
        let mut records = vec![Record::VersionRaised(self.version)];
        records.extend(self.brokers().map(|it| Record::VersionsReported(it.registration.id, it.versions)));
        // What topics inherit is not stored.
        let has_defaults = !self.settings.topic_defaults.given.is_empty();
        records.extend(has_defaults.then(|| Record::SettingsChanged(self.settings().clone().into())));
        let listening = self.brokers().filter(|it| !it.listeners.is_empty());
        records.extend(listening.map(|it| Record::ListenersReported(it.id(), it.listeners.clone())));
        records.extend(
            self.brokers().filter_map(|it| Some(Record::UnreadableDated(it.id(), it.unreadable_as_of?))),
        );
        records.extend(
            self.brokers().filter(|it| it.in_maintenance).map(|it| Record::MaintenanceChanged(it.id(), true)),
        );
        records.extend(self.gone.iter().copied().map(Record::BrokerGone));
        if !self.unheard.is_empty() {
            records.push(Record::UnheardChanged(self.unheard.iter().copied().collect()));
        }
        if !self.displaced_disks.is_empty() {
            records.push(Record::DisplacedDisksChanged(self.displaced_disks.iter().copied().collect()));
        }
        records.extend(self.topics().filter(|it| it.began_narrow).map(|it| Record::TopicBeganNarrow(it.id)));
        records.extend(self.drained_disks.iter().map(|(&id, &disk)| Record::DiskDrained(id, Some(disk))));
        records.extend(self.cramped_logs.iter().map(|(&id, &log)| Record::CrampedLogReported(id, Some(log))));
        for (&topic, disks) in &self.awaited_disks {
            records.extend(disks.iter().map(|(&id, &disk)| Record::NameAwaitsDisk(topic, id, disk)));
        }
        records.push(Record::FencesRestated(Box::new(self.fences.clone())));
        records.extend(self.first_epochs.records());
        records.extend(self.tiers.changes().map(|change| Record::Tiering(change.into())));
        records.extend(self.topics().filter_map(|it| Some(Record::TopicMirrored(it.id, it.mirror.clone()?))));
        records.extend(self.copies.records(self.version));
        records.extend(self.group_configs.iter().flat_map(|(name, it)| (**it).clone().into_records(name)));
        records
    }

    pub fn broker(&self, id: BrokerId) -> Option<&Broker> {
        self.brokers.get(&id).map(Arc::as_ref)
    }

    pub fn brokers(&self) -> impl Iterator<Item = &Broker> {
        self.brokers.values().map(Arc::as_ref)
    }

    /// A quick test that no broker changed between two images. It may miss that none did.
    pub fn shares_brokers_with(&self, other: &Image) -> bool {
        self.brokers.ptr_eq(&other.brokers)
    }

    pub fn is_live(&self, id: BrokerId) -> bool {
        self.broker(id).is_some_and(Broker::is_live)
    }

    /// The brokers without which a cluster that is below version `to` does not raise itself to that.
    pub fn awaited_by_raise(&self, to: Version) -> Vec<BrokerId> {
        let is_awaited =
            |it: &&Broker| self.version < to && it.versions.oldest < to && !self.is_gone(it.id());
        self.brokers().filter(is_awaited).map(Broker::id).collect()
    }

    pub fn is_gone(&self, id: BrokerId) -> bool {
        self.gone.contains(&id)
    }

    /// The brokers that have yet to say, since a blackout, whether they know of decisions that the voters have lost.
    pub fn unheard(&self) -> &OrdSet<BrokerId> {
        &self.unheard
    }

    /// Whether nothing may expire, because a setting may be one that had been replaced.
    pub fn holds_expiry(&self) -> bool {
        !self.unheard.is_empty() || self.losses.are_settings_in_doubt()
    }

    /// The disk with which a broker of this id was drained and removed.
    pub fn drained_disk(&self, id: BrokerId) -> Option<DiskId> {
        self.drained_disks.get(&id).copied()
    }

    pub fn disk_of(&self, id: BrokerId) -> Option<LogDisk> {
        self.broker(id)?.registration.disk
    }

    /// Whether the broker has come back with a disk that does not continue the one that it had.
    pub fn may_be_old(&self, id: BrokerId) -> bool {
        self.disk_of(id).is_some_and(LogDisk::may_be_old)
    }

    /// Whether every in-sync replica is on another disk than it was, or on one that has gone back.
    pub fn has_only_forgetful_disks(&self, partition: &Partition) -> bool {
        let is_old = |id| self.disk_of(id).is_some_and(LogDisk::needs_override);
        partition.replicas.iter().all(|replica| match replica.replica_state {
            ReplicaState::Trusted => false,
            ReplicaState::Suspect => replica.missing_disk.is_some() || is_old(replica.broker),
            ReplicaState::Behind => true,
        })
    }

    /// Whether decisions may have been lost since the broker registered, and with them that it fell out of sync.
    pub fn has_leapt_since(&self, broker: &Broker) -> bool {
        self.registrations.wrapping_sub(broker.ordinal) >= LEAP
    }

    pub fn lineage(&self) -> crate::Lineage {
        crate::Lineage { leaps: self.registrations / LEAP, unix_ms: self.tiers.branched_ms.unwrap_or(0) }
    }

    /// Whether this is the broker's newest registered run.
    pub fn is_current(&self, id: BrokerId, incarnation: Incarnation) -> bool {
        self.broker(id).is_some_and(|broker| broker.incarnation() == incarnation)
    }

    pub fn floating_ip(&self, ip: IpAddr) -> Option<&FloatingIp> {
        self.floating_ips.get(&ip)
    }

    pub fn floating_ips(&self) -> impl Iterator<Item = (IpAddr, &FloatingIp)> {
        self.floating_ips.iter().map(|(&ip, address)| (ip, address))
    }

    pub fn topic(&self, id: TopicId) -> Option<&Topic> {
        self.topics.get(&id).map(Arc::as_ref)
    }

    pub fn topic_named(&self, name: &str) -> Option<&Topic> {
        self.topic(*self.topics_by_name.get(name)?)
    }

    pub fn topic_with_uuid(&self, uuid: Uuid) -> Option<&Topic> {
        self.topic(*self.topics_by_uuid.get(&uuid)?)
    }

    pub fn topics(&self) -> impl Iterator<Item = &Topic> {
        self.topics.values().map(Arc::as_ref)
    }

    /// Those that a client is told of when it names none.
    pub fn listed_topics(&self) -> impl Iterator<Item = &Topic> {
        self.topics().filter(|topic| !topic.is_stage())
    }

    pub fn is_tiered(&self, id: TopicId) -> bool {
        self.topic(id).is_some_and(|topic| topic.config.tiering.is_enabled)
    }

    pub fn next_topic_id(&self) -> TopicId {
        self.next_topic
    }

    /// Whether this very topic was deleted, as opposed to forgotten by metadata that was rolled back. Of topics
    /// deleted long ago only the id is known.
    pub fn has_deleted(&self, id: TopicId, uuid: Uuid) -> bool {
        let is_long_ago = self.deleted_topics.len() >= DELETED_TOPICS_KEPT
            && self.deleted_topics.get_min().is_some_and(|(oldest, _)| id < *oldest);
        self.topic(id).is_none()
            && self.deleted_topics.get(&id).map_or(is_long_ago, |deleted| *deleted == uuid)
    }

    /// Those that it remembers, and whether they are all.
    pub fn deleted_topics(&self) -> (impl Iterator<Item = Uuid>, bool) {
        (self.deleted_topics.values().copied(), self.deleted_topics.len() < DELETED_TOPICS_KEPT)
    }

    pub fn deleted_names(&self) -> &DeletedNames {
        &self.deleted_names
    }

    pub fn election_history(&self, id: PartitionId) -> Option<&ElectionHistory> {
        self.topic(id.topic)?.election_histories.get(&id.index)
    }

    /// The brokers that have no replica of the partition, but may still hold the log of one, each with the first epoch without it.
    pub fn strays(&self, id: PartitionId) -> impl Iterator<Item = (BrokerId, LeaderEpoch)> {
        let has_no_replica = move |broker| self.partition(id).is_some_and(|it| it.replica(broker).is_none());
        self.election_history(id)
            .into_iter()
            .flat_map(ElectionHistory::strays)
            .filter(move |it| has_no_replica(it.0))
    }

    pub fn losses(&self) -> &Losses {
        &self.losses
    }

    pub fn partition(&self, id: PartitionId) -> Option<&Partition> {
        self.topic(id.topic)?.partitions.get(id.index as usize)
    }

    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Partition)> {
        self.topics().flat_map(Topic::partitions)
    }

    pub fn partition_count(&self) -> usize {
        self.partition_count
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    /// The latest reading of the [`AgeClock`](crate::AgeClock) that is on record.
    pub fn age(&self) -> Duration {
        self.age
    }

    pub fn budget(&self) -> Budget {
        self.budget
    }

    /// The newest decisions, oldest first.
    pub fn events(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.events.iter().map(|(_, event)| event)
    }

    /// Events are numbered from 1, in the order of the log.
    pub fn last_event(&self) -> u64 {
        self.events.last
    }

    /// Older numbers may be missing, since each kind of event is forgotten at its own pace.
    pub fn numbered_events(&self) -> impl Iterator<Item = (u64, &Event)> {
        self.events.iter()
    }

    /// For when later decisions have been lost. Brokers, logs and producers may remember the leader epochs and the
    /// registrations that those gave out, so each count moves on by more than they can have used. The in-sync sets on
    /// record may be outdated too, so no log from before is cut without being set aside.
    pub fn leap_past_lost_decisions(&mut self, unix_ms: i64) {
        self.registrations += LEAP;
        self.unheard.clear();
        // Groups and transactions know topics by id. Entries from before version 11 must replay as they did then.
        if self.version >= Version::V11 {
            let by_date = LeaderEpoch::at_date(unix_ms).0.cast_unsigned();
            self.next_topic = TopicId(self.next_topic.0.max(by_date).saturating_add(LEAP));
        }
        if self.version >= Copies::SINCE {
            self.copies.forget_terms_and_cuts(LEAP.into());
        }
        self.tiers.branched_ms = (self.version >= Version::V11).then_some(unix_ms);
        Arc::make_mut(&mut self.tiers.ownership).end_timeline();
        let leap = |(id, partition): (PartitionId, &Partition)| {
            let epoch = partition.epoch.leap(LEAP, unix_ms);
            let version = partition.version.wrapping_add(LEAP);
            let mut election_history = self.election_history(id).cloned().unwrap_or_default();
            election_history.add_take_over(epoch);
            // Brokers of 0.4.0 apply the same entry, and must build the same image.
            if self.version < Version::V12 {
                election_history.sum_up_old_recoveries();
            }
            let changed = Record::PartitionChanged(id, Partition { epoch, version, ..partition.clone() });
            [changed, Record::ElectionHistoryChanged(id, Box::new(election_history))]
        };
        let of_new = self.first_epochs.passing(self.first_epochs.unused.leap(LEAP, unix_ms));
        let records = Vec::from_iter(self.partitions().flat_map(leap).chain(of_new));
        records.into_iter().for_each(|record| self.apply(record, &mut Delta::default()));
    }

    /// For when the metadata has gone back without a take-over: takes the groups' coordinators past the epochs of the lost
    /// history, so that [its commits can be told](FirstEpochs::of_commits).
    pub fn leap_of_coordinators(&self, unix_ms: i64) -> impl Iterator<Item = Record> {
        self.topic_named(Topic::OF_GROUPS).into_iter().flat_map(Topic::partitions).map(move |(id, share)| {
            let (epoch, version) = (share.epoch.leap(LEAP, unix_ms), share.version.wrapping_add(1));
            Record::PartitionChanged(id, Partition { epoch, version, ..share.clone() })
        })
    }

    /// A record about something that does not exist changes nothing, on every broker alike.
    pub fn apply(&mut self, record: Record, delta: &mut Delta) {
        match record {
            Record::BrokerRegistered(registration) => {
                let id = registration.id;
                let draining = self.broker(id).is_some_and(|before| before.draining);
                let set_aside = self.broker(id).map(|before| before.set_aside.clone()).unwrap_or_default();
                self.registrations += 1;
                let ordinal = self.registrations;
                let broker = Broker {
                    registration: *registration,
                    ordinal,
                    health: BrokerHealth { since: self.age, ..BrokerHealth::default() },
                    draining,
                    in_maintenance: self.broker(id).is_some_and(|before| before.in_maintenance),
                    set_aside,
                    unreadable: self.broker(id).map(|before| before.unreadable.clone()).unwrap_or_default(),
                    clock: ClockState::Right,
                    versions: Default::default(),
                    listeners: Default::default(),
                    unreadable_as_of: None,
                    hook_fails: false,
                    refusals: Refusals::default(),
                    is_irreplaceable: self.broker(id).is_some_and(|before| before.is_irreplaceable),
                };
                self.brokers.insert(id, Arc::new(broker));
                self.gone.remove(&id);
                self.tiers.troubles.remove(&id);
                self.cramped_logs.remove(&id);
                delta.brokers.push(id);
            }
            Record::HealthChanged(id, health) => {
                self.age = self.age.max(health.since);
                if !health.broker_state.is_absent() {
                    self.gone.remove(&id);
                }
                self.edit_broker(id, |broker| broker.health = *health);
                delta.brokers.push(id);
            }
            Record::DrainingChanged(id, draining) => {
                self.edit_broker(id, |broker| broker.draining = draining);
                delta.brokers.push(id);
            }
            Record::MaintenanceChanged(id, in_maintenance) => {
                self.edit_broker(id, |broker| broker.in_maintenance = in_maintenance);
                delta.brokers.push(id);
            }
            Record::BudgetChanged(budget) => {
                self.age = self.age.max(budget.refilled);
                self.budget = budget;
            }
            Record::ClockCompared(id, clock) => self.edit_broker(id, |broker| broker.clock = clock),
            Record::DateRenewed(_) => {}
            Record::VersionRaised(version) => {
                self.version = version;
                self.copies.handle_version(version);
                // What a replica may compact, and what it notes of its tier, depend on it.
                delta.topics.extend(self.topics.keys());
            }
            Record::ListenersReported(id, listeners) => self.edit_broker(id, |it| it.listeners = listeners),
            Record::VersionsReported(id, versions) => self.edit_broker(id, |it| it.versions = versions),
            Record::EpochsUsedBefore(epoch) => self.first_epochs.unused = epoch,
            Record::TopicBegan(id, epoch) => _ = self.first_epochs.of_topics.insert(id, epoch),
            Record::CommitsCountFrom(id, epoch) => {
                _ = self.first_epochs.of_commits.entry(id.topic).or_default().insert(id.index, epoch)
            }
            Record::HookReported(id, fails) => self.edit_broker(id, |broker| broker.hook_fails = fails),
            Record::RefusalsReported(id, refusals) => self.edit_broker(id, |it| it.refusals = refusals),
            Record::RoomForecast(id, lacks) => self.edit_broker(id, |it| it.is_irreplaceable = lacks),
            Record::FloatingIpChanged(ip, Some(address)) => _ = self.floating_ips.insert(ip, *address),
            Record::FloatingIpChanged(ip, None) => _ = self.floating_ips.remove(&ip),
            Record::AddressRetired(id) => self.edit_broker(id, |it| it.registration.floating_ip = None),
            Record::FramesSynced(synced) => {
                for (id, frames) in synced {
                    self.edit_broker(id, |it| {
                        it.registration.disk.iter_mut().for_each(|disk| disk.reach(frames))
                    });
                }
            }
            Record::DiskVouchedFor(id) => {
                self.edit_broker(id, |it| it.registration.disk.iter_mut().for_each(LogDisk::end_doubt))
            }
            Record::DiskContradicted(id) => self.edit_broker(id, |it| {
                it.registration.disk.iter_mut().for_each(|disk| disk.is_contradicted = true)
            }),
            Record::DisksMoved => {
                Arc::make_mut(&mut self.tiers.ownership).end_timeline();
                for id in Vec::from_iter(self.brokers.keys().copied()) {
                    self.edit_broker(id, |it| {
                        it.registration.disk.iter_mut().for_each(LogDisk::take_for_moved)
                    });
                }
            }
            Record::UnheardChanged(ids) => self.edit_doubts(delta, |it| it.unheard = ids.into()),
            Record::DisplacedDisksChanged(disks) => self.displaced_disks = disks.into(),
            Record::BrokerGone(id) => {
                self.edit_doubts(delta, |it| _ = it.unheard.remove(&id));
                self.gone.extend(self.brokers.contains_key(&id).then_some(id));
            }
            Record::BrokerRemoved(id) => {
                self.edit_doubts(delta, |it| _ = it.unheard.remove(&id));
                self.brokers.remove(&id);
                self.gone.remove(&id);
                self.tiers.troubles.remove(&id);
                delta.brokers.push(id);
            }
            Record::DiskDrained(id, Some(disk)) => _ = self.drained_disks.insert(id, disk),
            Record::DiskDrained(id, None) => _ = self.drained_disks.remove(&id),
            Record::GroupConfigured(name, it) if it.given.is_empty() => _ = self.group_configs.remove(&name),
            Record::GroupConfigured(name, it) => _ = self.group_configs.insert(name, it.into()),
            Record::GroupConfiguredBy(name, setters) => {
                if let Some(config) = self.group_configs.get_mut(&name) {
                    Arc::make_mut(config).setters = setters.into_iter().collect();
                }
            }
            Record::CrampedLogReported(id, Some(log)) => _ = self.cramped_logs.insert(id, log),
            Record::CrampedLogReported(id, None) => _ = self.cramped_logs.remove(&id),
            Record::TopicBeganNarrow(id) => self.edit_topic(id, |topic| topic.began_narrow = true),
            Record::TopicCreated { id, uuid, name } => {
                self.topics_by_name.insert(name.clone(), id);
                self.topics_by_uuid.insert(uuid, id);
                let (config, partitions, floors, pinned, election_histories) = Default::default();
                let topic = Topic {
                    began_narrow: false,
                    mirror: None,
                    is_closed: false,
                    id,
                    uuid,
                    name,
                    config,
                    partitions,
                    floors,
                    pinned,
                    election_histories,
                };
                self.topics.insert(id, Arc::new(topic));
                self.next_topic = TopicId(id.0.saturating_add(1));
                self.inherit(id);
                delta.topics.push(id);
            }
            Record::TopicConfigured(id, config) => {
                self.edit_topic(id, |topic| topic.config = *config);
                self.inherit(id);
                delta.topics.push(id);
            }
            Record::TopicMirrored(id, mirror) => {
                self.edit_topic(id, |topic| topic.mirror = Some(mirror));
                self.inherit(id);
                delta.topics.push(id);
            }
            Record::CopyNoted(note) => self.edit_copies(delta, |it| it.apply_old_note(*note)),
            Record::Copying(record) => self.edit_copies(delta, |it| it.apply(*record)),
            Record::TopicDeleted(id) => {
                if let Some(topic) = self.topics.remove(&id) {
                    self.partition_count = self.partition_count.saturating_sub(topic.partitions.len());
                    self.topics_by_name.remove(&topic.name);
                    self.topics_by_uuid.remove(&topic.uuid);
                    self.remember_deletion(&topic);
                }
                delta.topics.push(id);
            }
            Record::NameHeld(name, hold) => {
                if let (Some(ended), None) = (self.deleted_names.hold_on(&name), &hold) {
                    self.awaited_disks.remove(&ended.topic);
                }
                self.deleted_names.set_hold(name, hold)
            }
            Record::NameAwaitsDisk(topic, id, disk) => {
                _ = self.awaited_disks.entry(topic).or_default().insert(id, disk)
            }
            Record::PartitionsAdded(id, partitions) => {
                if self.topics.contains_key(&id) {
                    self.partition_count = self.partition_count.saturating_add(partitions.len());
                }
                self.edit_topic(id, |topic| topic.partitions.extend(partitions));
                delta.topics.push(id);
            }
            Record::PartitionChanged(id, changed) => {
                self.edit_topic(id.topic, |topic| {
                    if let Some(partition) = topic.partitions.get_mut(id.index as usize) {
                        let is_holder = |it| changed.replica(it).or(partition.replica(it)).is_some();
                        delta.note_change(id, delta.holder.is_some_and(is_holder));
                        *partition = changed;
                    }
                });
            }
            Record::PartitionsEdited(PartitionId { topic, index: first }, edits) => {
                let holder = delta.holder;
                let note = |index, is_held| delta.note_change(PartitionId { topic, index }, is_held);
                self.edit_topic(topic, |it| it.partitions.edit(first as usize, &edits, holder, note));
            }
            Record::FloorRaised(id, floor) => {
                self.edit_topic(id.topic, |topic| topic.raise_floor(id.index, floor));
                delta.partitions.push(id);
            }
            Record::PartitionsPinned(id, indexes) => self.edit_topic(id, |topic| {
                topic.pinned.extend(indexes.start..indexes.end.min(topic.partitions.len() as u32))
            }),
            Record::SettingsChanged(settings) => {
                if settings.retention_grace != self.settings.retention_grace {
                    delta.topics.extend(self.topics.keys());
                }
                let has_defaults = |settings: &Settings| !settings.topic_defaults.given.is_empty();
                let concerns_topics = has_defaults(&self.settings) || has_defaults(&settings);
                self.settings = settings.into();
                if concerns_topics {
                    let topics = Vec::from_iter(self.topics.keys().copied());
                    delta.topics.extend(topics.into_iter().filter(|&id| self.inherit(id)));
                }
            }
            Record::EventTimed(number, took) => self.events.set_time_taken(number, took),
            Record::CredentialChanged { user, hash, credential } => {
                self.access.set_credential(user, hash, credential.map(|new| *new))
            }
            Record::AclAdded(acl) => {
                self.access.add(*acl);
                delta.acls = true;
            }
            Record::AclRemoved(acl) => {
                self.access.remove(&acl);
                delta.acls = true;
            }
            Record::QuotasChanged(entity, rates) => self.quotas.set(*entity, rates),
            Record::Noted(event) => self.events.add(event),
            Record::ElectionHistoryChanged(id, election_history) => {
                if self.skips(id) != election_history.skips() {
                    delta.note_change(id, true);
                }
                self.edit_topic(id.topic, |topic| {
                    _ = topic.election_histories.insert(id.index, *election_history)
                });
            }
            Record::SetAsideChanged(id, files) => self.edit_broker(id, |broker| broker.set_aside = *files),
            Record::UnreadableChanged(id, found) => self.edit_broker(id, |broker| broker.unreadable = *found),
            Record::UnreadableDated(id, at) => self.edit_broker(id, |it| it.unreadable_as_of = Some(at)),
            Record::LossRaised(event) => {
                self.edit_doubts(delta, |it| it.losses.raise(event.text.clone()));
                self.events.add(event);
            }
            Record::Tiering(change) => {
                if let Some(id) = change.partition() {
                    let Some(partition) = self.partition(id) else { return };
                    let is_held = delta.holder.is_none_or(|holder| partition.replica(holder).is_some());
                    delta.partitions.extend(is_held.then_some(id));
                }
                self.tiers.apply(*change);
            }
            Record::FencesRestated(fences) => self.fences = *fences,
            Record::Decided { index, author, subjects } => {
                subjects.into_iter().for_each(|subject| self.fences.raise(subject, index, author))
            }
            Record::LossesAcknowledged(through) => self.edit_doubts(delta, |it| {
                let were_in_doubt = it.losses.are_settings_in_doubt();
                it.losses.acknowledge(through);
                // An operator has checked the settings, whatever else anybody may know.
                if were_in_doubt && !it.losses.are_settings_in_doubt() {
                    it.unheard.clear();
                }
            }),
        }
    }

    /// The same as [`Self::apply`] of each in an encoded list of records, but decodes no partition that changes.
    /// After an error the image is of no use.
    pub fn apply_encoded(&mut self, mut records: &[u8], delta: &mut Delta) -> Result<(), Undecodable> {
        let count: usize = decode_next(&mut records)?;
        // A stretch of changes to one page.
        let (mut topic, mut stretch) = (TopicId::default(), Vec::new());
        for _ in 0..count {
            let Some((id, changed)) = Packed::take_change(&mut records, delta.holder) else {
                self.change_page(topic, &mut stretch, delta);
                self.apply(decode_next(&mut records)?, delta);
                continue;
            };
            let is_apart = |&(index, _): &(u32, _)| index as usize / PAGE != id.index as usize / PAGE;
            if id.topic != topic || stretch.last().is_some_and(is_apart) {
                self.change_page(topic, &mut stretch, delta);
                topic = id.topic;
            }
            stretch.push((id.index, changed));
        }
        self.change_page(topic, &mut stretch, delta);
        Ok(())
    }

    /// Whether [`Self::apply_encoded`] would succeed, on any image.
    pub fn can_apply_encoded(mut records: &[u8]) -> bool {
        let Ok(count) = decode_next::<usize>(&mut records) else { return false };
        (0..count).all(|_| {
            Packed::take_change(&mut records, None).is_some() || decode_next::<Record>(&mut records).is_ok()
        })
    }

    fn change_page(&mut self, topic: TopicId, stretch: &mut Vec<(u32, Packed)>, delta: &mut Delta) {
        if !stretch.is_empty() {
            let holder = delta.holder;
            let note = |index, is_held| delta.note_change(PartitionId { topic, index }, is_held);
            self.edit_topic(topic, |it| it.partitions.change_page(stretch, holder, note));
            stretch.clear();
        }
    }

    /// Works out the topic's config from its own values and the cluster's defaults. Returns whether that changed it.
    fn inherit(&mut self, id: TopicId) -> bool {
        let changed = self.topic(id).and_then(|topic| {
            let mut config = topic.config.over(self.settings.defaults_of(&topic.name)?);
            // It starts where its source does, so nothing in it expires by itself.
            if topic.is_mirrored() {
                (config.retention.max_age, config.retention.max_bytes) = (None, None);
            }
            Some(config).filter(|it| *it != topic.config)
        });
        changed.map(|config| self.edit_topic(id, |topic| topic.config = config)).is_some()
    }

    fn remember_deletion(&mut self, topic: &Topic) {
        self.deleted_names.remember(&topic.name);
        self.first_epochs.of_topics.remove(&topic.id);
        self.first_epochs.of_commits.remove(&topic.id);
        self.tiers.forget_topic(topic.id);
        self.copies.forget_topic(topic.uuid);
        self.deleted_topics.insert(topic.id, topic.uuid);
        if self.deleted_topics.len() > DELETED_TOPICS_KEPT {
            self.deleted_topics = self.deleted_topics.without_min().1;
        }
    }

    /// `edit` gives the topic that it has changed.
    fn edit_copies(&mut self, delta: &mut Delta, edit: impl FnOnce(&mut Copies) -> Option<Uuid>) {
        let Some(topic) = edit(&mut self.copies).and_then(|uuid| self.topic_with_uuid(uuid)) else { return };
        let is_closed = self.copies.state(topic.uuid).is_some_and(|it| it.closure == Closure::Closed);
        delta.topics.push(topic.id);
        if topic.is_closed != is_closed {
            self.edit_topic(topic.id, |topic| topic.is_closed = is_closed);
        }
    }

    fn edit_doubts(&mut self, delta: &mut Delta, edit: impl FnOnce(&mut Self)) {
        let held_expiry = self.holds_expiry();
        edit(self);
        if self.holds_expiry() != held_expiry {
            delta.topics.extend(self.topics.keys());
        }
    }

    fn edit_broker(&mut self, id: BrokerId, edit: impl FnOnce(&mut Broker)) {
        if let Some(broker) = self.brokers.get_mut(&id) {
            edit(Arc::make_mut(broker));
        }
    }

    fn edit_topic(&mut self, id: TopicId, edit: impl FnOnce(&mut Topic)) {
        if let Some(topic) = self.topics.get_mut(&id) {
            edit(Arc::make_mut(topic));
        }
    }
}
