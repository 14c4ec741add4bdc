//! Gives each partition the role that a new image has for this broker.

use std::sync::Arc;

use shoal_base::{Now, Offset, PartitionId, Version};
use shoal_metadata::{BrokerState, Delta, ElectionHistory, Floor, Image, LogDisk, Partition, Topic};
use shoal_storage::{Label, Log};

use super::Replicas;
use crate::context::Context;
use crate::role::Role;
use crate::safekeeping::{delete_before, is_of_another_topic, may_lead};

impl Replicas {
    /// The first image must hold this run's registration, and come with [`Delta::everything`]. Only such
    /// an image is sure to be newer than anything that an earlier run did, whatever its disk remembers.
    pub fn handle_image(&mut self, now: Now, image: Image, delta: &Delta) {
        self.set_time(now);
        if self.cx.image.index == 0 {
            self.cx.disk.store.dedicate_to(image.cluster);
            if let Some(frames) = image.disk_of(self.cx.me.id).and_then(LogDisk::short_of) {
                self.cx.disk.store.note_short_of(frames);
            }
        }
        debug_assert!(image.index >= self.cx.image.index, "a run's metadata does not go back");
        self.cx.image = image.clone();
        self.note_changes(delta);
        self.cx.tiering.handle_image();
        self.cx.disk.store.set_version(image.version);
        self.cx.disk.store.set_erasure_deadline(image.settings().erasure_deadline);
        self.cx.disk.store.set_producer_budget(image.settings().producer_state_bytes);
        self.cx.disk.store.set_scrub_period(image.settings().scrub_period);
        let reported = image.broker(self.cx.me.id).and_then(|me| me.set_aside.newest_number());
        self.cx.disk.store.skip_set_aside_numbers(reported.unwrap_or(0));

        let (me, decider) = (self.cx.me.id, self.cx.seat.decider);
        let mut touched = Vec::new();
        let all_topics = image.topics().filter(|_| delta.everything);
        for topic in all_topics.chain(delta.topics.iter().filter_map(|&id| image.topic(id))) {
            let held = topic.partitions.held_by(me).into_iter();
            touched.extend(
                held.map(|index| PartitionId { topic: topic.id, index }).filter(|&id| decider.owns(id)),
            );
        }
        let changed = || delta.partitions.iter().filter(|&&id| decider.owns(id));
        touched.extend(changed().filter(|&id| {
            image.partition(*id).is_some_and(|it| it.replica(me).is_some() || self.roles.contains_key(id))
        }));
        // Every partition that we have a role in is in the store.
        if delta.everything
            || !delta.topics.is_empty()
            || delta.brokers.iter().any(|id| *id == me || self.partners.contains(id))
        {
            touched.extend(self.cx.disk.store.partitions());
        }
        touched.sort_unstable();
        touched.dedup();

        for (at, &id) in touched.iter().enumerate() {
            self.look_ahead(&touched[at + 1..]);
            self.assume_role(&image, id);
        }
        let with_election_history = image.topics().filter(|_| delta.everything).flat_map(|topic| {
            topic.election_histories.keys().map(|&index| PartitionId { topic: topic.id, index })
        });
        let with_election_history = with_election_history.filter(|&id| decider.owns(id));
        self.strays.note_expected(&self.cx, with_election_history.chain(changed().copied()));
        let partners = self.cx.seat.common.partners();
        if !Arc::ptr_eq(&partners, &self.partners) || delta.brokers.iter().any(|id| partners.contains(id)) {
            self.cx.broker.links.retarget(me, &partners, &image, &self.cx.clock);
            self.cx.broker.links.review(&self.cx.clock);
            self.partners = partners;
        }
        // Writes are waiting until such a follower has been dropped.
        if delta.brokers.iter().any(|&id| self.cx.is_sidelined(id)) {
            self.review_at = Some(now.at);
        }
        debug_assert!(
            self.roles.keys().all(|&id| self.cx.disk.store.log(id).is_some()),
            "every role has its log"
        );
        self.retry_early_follows();
        self.accept_read_index();
        if decider.is_first() {
            self.deletion_reporter.note_image(&self.cx);
        }
    }

    pub(super) fn assume_role(&mut self, image: &Image, id: PartitionId) {
        let cx = &mut self.cx;
        let ours =
            image.topic(id.topic).zip(image.partition(id)).filter(|(_, p)| p.replica(cx.me.id).is_some());
        let is_stray =
            cx.disk.store.log(id).is_some_and(|log| ours.is_none() || is_of_another_topic(image, id, log));
        let outlasts =
            |role: &Role| !is_stray && ours.is_some_and(|(_, partition)| role.outlasts(partition.epoch));
        let committed_within = self.roles.get(&id).filter(|_| !is_stray).and_then(Role::committed_within);
        if !self.roles.get(&id).is_some_and(outlasts)
            && let Some(role) = self.roles.remove(&id)
        {
            debug_assert!(
                is_stray || ours.is_none_or(|(_, it)| role.epoch() <= it.epoch),
                "a replica's leader epoch does not go back"
            );
            // Its leader may be far behind, and would go on serving a deleted topic, or waiting for our answer to a batch.
            if let Role::Follower(follower) = &role
                && (image.topic(id.topic).is_none() || cx.log(id).committed() < cx.log(id).end())
            {
                self.refuse_if_ended(follower.leader, id, follower.session.epoch);
            }
            role.end(&mut self.cx);
        }
        if is_stray && !self.strays.try_to_remove(&mut self.cx, id) {
            return;
        }
        let Some((topic, partition)) = ours else { return self.cx.tiering.forget(id) };
        self.strays.forget(id);

        let cx = &mut self.cx;
        let retention = image.local_retention_of(topic);
        if cx.disk.store.log(id).is_none_or(|log| log.retention != Some(retention)) {
            if let Some(leader) = self.roles.leader(id) {
                leader.obstructed_until = 0;
            }
            // That is to ask for room now. Every replica notes it, since any may lead before it has been made.
            if is_stopped_for_room(cx, topic, partition) {
                cx.disk.store.note_if_shorter(id, &retention);
            }
            cx.expiries.call_off(id);
            cx.disk.store.open(id, retention);
            if cx.keeps_decisions(id) {
                cx.disk.store.keep_room_for_decisions();
            }
        }
        cx.disk.store.limit_compaction(id, image.compactable_before(topic, id.index));
        cx.disk.store.keep_uncommitted(id, partition.in_sync().count() == 2);
        if cx.log(id).label().is_none() {
            cx.disk.store.label(id, Label { uuid: topic.uuid, name: topic.name.clone() });
        }
        if cx.keep_skips(id) {
            self.with_forgotten_skips.insert(id);
        }
        let begins_to_lead = partition.leader == Some(cx.me.id) && !self.roles.contains_key(&id);
        if begins_to_lead && !may_lead(cx, id) || !self.meet_tier(id, partition) {
            return;
        }
        let cx = &mut self.cx;
        // A floor names no writer, so a log that is out of sync must first be found to be of this history.
        let has_begun = matches!(self.roles.get(&id), Some(Role::Follower(it)) if it.has_begun());
        if has_begun || partition.in_sync().any(|it| it == cx.me.id) {
            let delete = |cx: &mut Context, start| match partition.leader == Some(cx.me.id) {
                true => cx.disk.store.raise_start(id, start),
                false => delete_before(cx, id, start),
            };
            for &floor in topic.floors_of(id.index) {
                delete(cx, reach_of(floor, cx.log(id), image.election_history(id)));
            }
            if let Some(tier) = image.tiers.get(id) {
                delete(cx, tier.start);
                if image.version >= Version::V11 {
                    cx.disk.store.raise_tier_start(id, tier.start);
                }
            }
        }
        if cx.log(id).is_damaged() {
            self.repairs.note_damage(id);
        }
        self.verifications.plan(cx, &self.roles, id, partition);
        if let Some(Role::Follower(follower)) = self.roles.get(&id) {
            follower.wake_readers(cx);
        }
        if let Role::Leader(leader) =
            self.roles.entry(id).or_insert_with(|| Role::new(cx, id, partition, committed_within))
        {
            leader.handle_metadata(cx, partition, &topic.config);
            leader.review_generation(cx);
        }
        let leads = matches!(self.roles.get(&id), Some(Role::Leader(_)));
        cx.tiering.handle_partition(cx.now, image, &cx.disk.store, id, leads);
        cx.tiering.recall_start(cx.now, image, &cx.disk.store, id, leads || has_begun);
    }

    pub(super) fn handle_set_aside(&mut self, id: PartitionId) {
        match self.roles.get_mut(&id) {
            Some(Role::Follower(follower)) if follower.is_setting_aside() => {
                follower.open_session(&mut self.cx)
            }
            Some(_) => {}
            None => {
                let image = self.cx.image.clone();
                self.assume_role(&image, id);
                if self.roles.contains_key(&id) {
                    self.retry_early_follows();
                }
            }
        }
    }
}

fn is_stopped_for_room(cx: &Context, topic: &Topic, partition: &Partition) -> bool {
    let is_full = |broker| cx.image.broker_state(broker) == Some(BrokerState::Full);
    let able = partition.in_sync().filter(|&it| cx.image.is_live(it) && !is_full(it)).count();
    cx.disk.is_full || able < topic.config.min_in_sync_of(partition) && partition.brokers().any(is_full)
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
