//! Which writes wait because a follower is owed all that it [may be](Balance).
//!
//! Each follower has a fair queue of its own, so one that is slow or dead holds back only the writes that need it. A write
//! that needs several waits for the fullest. The excess stays in its producers' sockets, where nothing times out or is repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_api::Request;
use shoal_base::{BrokerId, Moment, mark};
use shoal_replication::Balance;

use super::connection::{Resource, State};
use super::fair_queue::{FairQueue, Key};
use super::{Driver, Incoming, Scheduler, Socket};

/// A decider that is away has counted a write within about this time, and does not wake the front when room comes free.
const WORD_OF_A_DECIDER: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Followers {
    /// In the order of their ids.
    balances: Vec<(BrokerId, Balance)>,
    /// What has gone in, and may not be in those yet. `uncounted` may be for any follower.
    admitted: BTreeMap<BrokerId, u64>,
    uncounted: u64,
    admitted_since: Moment,
    /// So much fits any follower, and may go in without a look at its partitions.
    spare: u64,
    pub queues: BTreeMap<BrokerId, FairQueue>,
    /// The connections in all of those.
    pub waiting: usize,
    last_called: Option<BrokerId>,
    has_called: bool,
    updated_at: Moment,
    /// The index of the metadata, and whether the writes that wait were last looked at by an earlier one.
    image: (u64, bool),
}

impl Followers {
    /// `read` replaces the balances.
    pub fn update(
        &mut self,
        now: Moment,
        image_index: u64,
        are_deciders_away: bool,
        read: impl FnOnce(&mut Vec<(BrokerId, Balance)>),
    ) {
        read(&mut self.balances);
        self.updated_at = now;
        if !are_deciders_away || now - self.admitted_since >= WORD_OF_A_DECIDER {
            self.admitted.clear();
            (self.uncounted, self.admitted_since) = (0, now);
        }
        let room = |&(id, _): &(BrokerId, _)| self.room(id);
        let least = self.balances.iter().map(room).min().unwrap_or(Balance::default().limit);
        self.spare = if self.waiting == 0 { least.saturating_sub(self.uncounted) } else { 0 };
        self.image = (image_index, self.waiting > 0 && (self.image.1 || self.image.0 != image_index));
    }

    fn balance(&self, id: BrokerId) -> Balance {
        let found = self.balances.binary_search_by_key(&id, |&(id, _)| id);
        let balance = found.map_or_else(|_| Balance::default(), |at| self.balances[at].1);
        let admitted = self.admitted.get(&id).copied().unwrap_or(0);
        // The leader refuses what needs a jammed follower.
        Balance { owed: admitted + if balance.is_jammed { 0 } else { balance.owed }, ..balance }
    }

    fn room(&self, id: BrokerId) -> u64 {
        let Balance { owed, limit, .. } = self.balance(id);
        limit.saturating_sub(owed)
    }

    /// The follower whose queue is to be served next. They take turns.
    pub fn next(&self) -> Option<BrokerId> {
        let queues = self.queues.iter().take_while(|_| self.waiting > 0);
        let ready = queues.filter(|&(&id, queue)| !queue.is_empty() && self.room(id) > 0);
        ready.map(|(&id, _)| id).min_by_key(|&id| (Some(id) <= self.last_called, id))
    }

    pub fn note_called(&mut self, id: BrokerId) {
        (self.last_called, self.has_called) = (Some(id), true);
    }

    /// Whether any write has waited since the last call.
    pub fn take_held(&mut self) -> bool {
        std::mem::take(&mut self.has_called) || self.waiting > 0
    }

    pub fn deadline(&self) -> Option<Moment> {
        let is_outdated = self.image.1;
        (self.waiting > 0)
            .then(|| if is_outdated { Moment::START } else { self.updated_at + WORD_OF_A_DECIDER })
    }

    /// Whether this many bytes can go in, whoever follows their partitions.
    pub fn has_to_spare(&self, bytes: u64) -> bool {
        bytes < self.spare
    }

    /// The follower that a write must wait for. One that has had its wait passes any that is merely full, or it would be sent from
    /// queue to queue. A light one passes what those have added, too.
    pub fn obstacle(&self, needs: &[(BrokerId, u64)], has_waited: bool, is_light: bool) -> Option<BrokerId> {
        let is_in_the_way = |&id: &BrokerId| match (is_light, has_waited) {
            (true, _) => self.balance(id).is_overdrawn(2),
            (false, true) => self.balance(id).is_overdrawn(1),
            (false, false) => {
                self.room(id) == 0 || self.queues.get(&id).is_some_and(|queue| !queue.is_empty())
            }
        };
        let fullness = |&id: &BrokerId| {
            let Balance { owed, limit, .. } = self.balance(id);
            owed * 1024 / limit
        };
        needs.iter().map(|&(id, _)| id).filter(is_in_the_way).max_by_key(fullness)
    }

    /// `needs` is empty for a write that was not looked at.
    pub fn admit(&mut self, key: Key, request: &Request, needs: &[(BrokerId, u64)]) {
        let bytes = request.frame_bytes() as u64;
        self.uncounted += if self.has_to_spare(bytes) { bytes } else { 0 };
        self.spare = self.spare.saturating_sub(bytes);
        for &(id, bytes) in needs {
            *self.admitted.entry(id).or_default() += bytes;
            if let Some(queue) = self.queues.get_mut(&id).filter(|_| self.waiting > 0) {
                queue.charge_connection(key, bytes);
                queue.charge_tenant(key.tenant, bytes);
            }
        }
    }
}

impl<S: Socket> Scheduler<S> {
    /// After a change of the metadata, lets go of the writes that no longer need the follower that they wait for.
    pub(super) fn review_followers(&mut self, now: Moment, driver: &mut impl Driver<S>) {
        if !std::mem::take(&mut self.queues.followers.image.1) {
            return;
        }
        let (mut freed, needs) = (Vec::new(), &mut self.needs);
        for (slot, connection) in &mut self.connections {
            if let State::Queued { resource: Resource::Follower(follower), .. } = connection.state
                && let Some(Ok(Incoming::Request(request))) = &mut connection.next
            {
                needs.clear();
                driver.followers_of(request, needs);
                freed.extend(needs.iter().all(|&(id, _)| id != follower).then_some(slot));
            }
        }
        for slot in freed {
            mark!("node: a write no longer needs the follower that it waited for");
            self.withdraw(slot);
            self.settle(now, slot);
        }
    }
}
