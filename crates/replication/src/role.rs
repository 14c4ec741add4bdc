//! What this broker is to each of its partitions, as the metadata dictates.

use shoal_base::{BrokerId, LeaderEpoch, Now, Offset, PartitionId, Retention};
use shoal_metadata::{Delta, ElectionHistory, Floor, Image, LogDisk, Partition, Reach};
use shoal_storage::{Label, Log, Lsn};

use crate::Replicas;
use crate::context::{Asked, Context};
use crate::follower::Follower;
use crate::leader::Leader;
use crate::safekeeping::{delete_before, is_of_another_topic};

pub enum Role {
    Leader(Box<Leader>),
    Follower(Box<Follower>),
    /// The log stands still, and the controller is told how far it reaches once `written` is synced.
    Leaderless {
        epoch: LeaderEpoch,
        written: Lsn,
        asked: Asked,
        committed_within: Option<Reach>,
    },
    /// We led, until a peer told us of an epoch that our own metadata has yet to reach.
    Superseded {
        epoch: LeaderEpoch,
        leader: Option<BrokerId>,
        committed_within: Option<Reach>,
    },
}

impl Role {
    fn new(
        cx: &mut Context,
        id: PartitionId,
        partition: &Partition,
        committed_within: Option<Reach>,
    ) -> Self {
        let epoch = partition.epoch;
        match partition.leader {
            Some(leader) if leader == cx.me.id => {
                Self::Leader(Box::new(Leader::new(cx, id, epoch, committed_within)))
            }
            Some(leader) => Self::Follower(Box::new(Follower::new(cx, id, epoch, leader))),
            None => {
                cx.watched.push(id);
                Self::Leaderless {
                    epoch,
                    written: cx.store.written(),
                    asked: Asked::default(),
                    committed_within,
                }
            }
        }
    }

    fn outlasts(&self, recorded: LeaderEpoch) -> bool {
        match self {
            Self::Leader(leader) => leader.epoch == recorded,
            Self::Follower(follower) => follower.session.epoch == recorded,
            Self::Leaderless { epoch, .. } => *epoch == recorded,
            Self::Superseded { epoch, .. } => *epoch > recorded,
        }
    }

    /// A peer has told us that our epoch is over, and not who follows.
    pub fn stop_leading(&mut self, cx: &mut Context) {
        if let Self::Leader(ours) = self {
            let epoch = ours.epoch.next();
            self.supersede(cx, epoch, None);
        }
    }

    pub fn supersede(&mut self, cx: &mut Context, epoch: LeaderEpoch, leader: Option<BrokerId>) {
        let committed_within = self.committed_within();
        std::mem::replace(self, Self::Superseded { epoch, leader, committed_within }).end(cx);
    }

    /// What we know from having led. It holds until we follow, since nothing is committed without a member's stamp.
    fn committed_within(&self) -> Option<Reach> {
        match self {
            Self::Leader(leader) => Some(leader.committed_within),
            Self::Follower(_) => None,
            Self::Leaderless { committed_within, .. } | Self::Superseded { committed_within, .. } => {
                *committed_within
            }
        }
    }

    pub fn end(self, cx: &mut Context) {
        match self {
            Self::Leader(leader) => leader.step_down(cx),
            Self::Follower(follower) => follower.wake_readers(cx),
            _ => {}
        }
    }
}

impl Replicas {
    /// The first image must hold this run's registration, and come with [`Delta::everything`]. Only such
    /// an image is sure to be newer than anything that an earlier run did, whatever its disk remembers.
    pub fn handle_image(&mut self, now: Now, image: Image, delta: &Delta) {
        self.set_time(now);
        if self.cx.image.index == 0 {
            self.cx.store.dedicate_to(image.cluster);
            if let Some(frames) = image.disk_of(self.cx.me.id).and_then(LogDisk::short_of) {
                self.cx.store.note_short_of(frames);
            }
        }
        self.cx.image = image.clone();
        self.note_changes(delta);
        self.cx.store.set_version(image.version);
        self.cx.store.set_erasure_deadline(image.settings().erasure_deadline);
        self.cx.store.set_producer_budget(image.settings().producer_state_bytes);
        self.cx.store.set_scrub_period(image.settings().scrub_period);
        let reported = image.broker(self.cx.me.id).and_then(|me| me.set_aside.newest_number());
        self.cx.store.skip_set_aside_numbers(reported.unwrap_or(0));

        let me = self.cx.me.id;
        let mut touched = Vec::new();
        let all_topics = image.topics().filter(|_| delta.everything);
        for topic in all_topics.chain(delta.topics.iter().filter_map(|&id| image.topic(id))) {
            let held = topic.partitions.held_by(me).into_iter();
            touched.extend(held.map(|index| PartitionId { topic: topic.id, index }));
        }
        touched.extend(delta.partitions.iter().filter(|&id| {
            image.partition(*id).is_some_and(|it| it.replica(me).is_some() || self.roles.contains_key(id))
        }));
        // Every partition that we have a role in is in the store.
        if delta.everything
            || !delta.topics.is_empty()
            || delta.brokers.iter().any(|id| *id == me || self.partners.contains(id))
        {
            touched.extend(self.cx.store.partitions());
        }
        touched.sort_unstable();
        touched.dedup();

        for &id in &touched {
            self.assume_role(&image, id);
        }
        let with_election_history = image.topics().filter(|_| delta.everything).flat_map(|topic| {
            topic.election_histories.keys().map(|&index| PartitionId { topic: topic.id, index })
        });
        self.note_expected_strays(&image, with_election_history.chain(delta.partitions.iter().copied()));
        if !touched.is_empty() {
            self.find_partners(&image);
        }
        // Writes are waiting until such a follower has been dropped.
        if delta.brokers.iter().any(|&id| self.cx.is_sidelined(id)) {
            self.review_at = Some(now.at);
        }
        self.retry_early_follows();
        self.accept_read_index();
        self.note_deletions();
    }

    pub(crate) fn assume_role(&mut self, image: &Image, id: PartitionId) {
        let cx = &mut self.cx;
        let ours =
            image.topic(id.topic).zip(image.partition(id)).filter(|(_, p)| p.replica(cx.me.id).is_some());
        let is_stray =
            cx.store.log(id).is_some_and(|log| ours.is_none() || is_of_another_topic(image, id, log));
        let outlasts =
            |role: &Role| !is_stray && ours.is_some_and(|(_, partition)| role.outlasts(partition.epoch));
        let committed_within = self.roles.get(&id).filter(|_| !is_stray).and_then(Role::committed_within);
        if !self.roles.get(&id).is_some_and(outlasts)
            && let Some(role) = self.roles.remove(&id)
        {
            // Its leader may be far behind, and would go on serving a deleted topic, or waiting for our answer to a batch.
            if let Role::Follower(follower) = &role
                && (image.topic(id.topic).is_none() || cx.log(id).committed() < cx.log(id).end())
            {
                self.refuse_if_ended(follower.leader, id, follower.session.epoch);
            }
            role.end(&mut self.cx);
        }
        if is_stray && !self.try_to_remove(id) {
            return;
        }
        let Some((topic, partition)) = ours else { return };
        self.removed_at.remove(&id);

        let cx = &mut self.cx;
        let retention = Retention { grace: image.settings().retention_grace, ..topic.retention() };
        if cx.store.log(id).is_none_or(|log| log.retention != Some(retention)) {
            cx.expiries.call_off(id);
            cx.store.open(id, retention);
        }
        if cx.log(id).label().is_none() {
            cx.store.label(id, Label { uuid: topic.uuid, name: topic.name.clone() });
        }
        // A floor names no writer, so a log that is out of sync must first be found to be of this history.
        let has_begun = matches!(self.roles.get(&id), Some(Role::Follower(it)) if it.has_begun());
        if has_begun || partition.in_sync().any(|it| it == cx.me.id) {
            for &floor in topic.floors_of(id.index) {
                let reach = reach_of(floor, cx.log(id), image.election_history(id));
                match partition.leader == Some(cx.me.id) {
                    true => cx.store.raise_start(id, reach),
                    false => delete_before(cx, id, reach),
                }
            }
        }
        if cx.log(id).is_damaged() {
            self.damaged.entry(id).or_default();
        }
        self.plan_verification(id, partition);
        let cx = &mut self.cx;
        if let Some(Role::Follower(follower)) = self.roles.get(&id) {
            follower.wake_readers(cx);
        }
        if let Role::Leader(leader) =
            self.roles.entry(id).or_insert_with(|| Role::new(cx, id, partition, committed_within))
        {
            leader.handle_metadata(cx, partition, &topic.config);
            leader.review_generation(cx);
        }
    }

    /// Fellow followers are linked too, so that a failover finds its connections ready.
    pub(crate) fn find_partners(&mut self, image: &Image) {
        let partitions = self.roles.keys().filter_map(|&id| image.partition(id));
        self.partners = partitions.flat_map(Partition::brokers).filter(|&id| id != self.cx.me.id).collect();
        self.partners.sort_unstable();
        self.partners.dedup();
        self.cx.links.retarget(self.cx.me.id, &self.partners, image, &self.cx.clock);
        self.cx.links.review(&self.cx.clock);
    }
}

/// How far a floor deletes in this log.
fn reach_of(floor: Floor, log: &Log, election_history: Option<&ElectionHistory>) -> Offset {
    let (reach, end) = match log.end_of_epoch(floor.epoch) {
        Some((epoch, end)) => (floor.reach(epoch, election_history), end),
        None => (floor.offset, log.start()),
    };
    // A gap that compaction left counts as the next epoch's, though the floor's own may have written there.
    let gap_end = log.epoch_at(end).map_or(end, |next| {
        let parted_from =
            election_history.and_then(|election_history| election_history.parted_from(floor.epoch, next));
        log.first_batch_after(floor.epoch).min(parted_from.unwrap_or(Offset::MAX))
    });
    reach.min(gap_end.max(end))
}
