//! Holds a tunnel's next write back while a follower that it needs is owed all that it may be, as the scheduler does for a socket.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_base::{BrokerId, Moment};
use shoal_partitions::{Balance, ConnectionId};

/// A decider that is away does not wake the front when room comes free.
const BETWEEN_LOOKS: Duration = Duration::from_millis(5);
/// The gateway is told so often that a write is held, and goes on waiting.
pub(super) const BETWEEN_NOTICES: Duration = Duration::from_secs(1);
/// A write of up to this size, with none of its tunnel before it, passes those that wait.
const LIGHT_BYTES: u64 = 8 << 10;

#[derive(Default)]
pub(super) struct Admission {
    /// In the order of their ids. What has been admitted since they were read is added.
    pub balances: Vec<(BrokerId, Balance)>,
    /// None is empty.
    queues: BTreeMap<BrokerId, VecDeque<ConnectionId>>,
    polled_at: Moment,
    noticed_at: Moment,
}

impl Admission {
    fn balance(&self, follower: BrokerId) -> Balance {
        let found = self.balances.binary_search_by_key(&follower, |it| it.0).map(|at| self.balances[at].1);
        // The leader refuses what needs a jammed follower.
        found.ok().filter(|it| !it.is_jammed).unwrap_or_default()
    }

    /// Returns whether the tunnel now waits, until [`Self::next`] gives it. One that has had its wait passes a follower that is merely full.
    pub fn holds(
        &mut self,
        id: ConnectionId,
        needs: &[(BrokerId, u64)],
        is_alone: bool,
        has_waited: bool,
    ) -> bool {
        let obstacle =
            needs.iter().find(|&&(follower, bytes)| match (is_alone && bytes <= LIGHT_BYTES, has_waited) {
                (true, _) => self.balance(follower).is_overdrawn(2),
                (false, true) => self.balance(follower).is_overdrawn(1),
                (false, false) => self.balance(follower).is_full() || self.queues.contains_key(&follower),
            });
        if let Some(&(follower, _)) = obstacle {
            self.queues.entry(follower).or_default().push_back(id);
            return true;
        }
        for &(follower, bytes) in needs {
            match self.balances.binary_search_by_key(&follower, |it| it.0) {
                Ok(at) => self.balances[at].1.owed += bytes,
                Err(at) => {
                    self.balances.insert(at, (follower, Balance { owed: bytes, ..Balance::default() }))
                }
            }
        }
        false
    }

    /// A tunnel whose follower has room. It may have closed since.
    pub fn next(&mut self, now: Moment) -> Option<ConnectionId> {
        self.polled_at = now;
        let follower = self.queues.keys().copied().find(|&it| !self.balance(it).is_full())?;
        let mut queue = self.queues.remove(&follower)?;
        let next = queue.pop_front();
        self.queues.extend((!queue.is_empty()).then_some((follower, queue)));
        next
    }

    /// Those that still wait, if their gateways are due to hear of that.
    pub fn due_for_notice(&mut self, now: Moment) -> Vec<ConnectionId> {
        if self.queues.is_empty() || now < self.noticed_at + BETWEEN_NOTICES {
            return Vec::new();
        }
        self.noticed_at = now;
        self.queues.values().flatten().copied().collect()
    }

    pub fn deadline(&self) -> Option<Moment> {
        (!self.queues.is_empty()).then_some(self.polled_at + BETWEEN_LOOKS)
    }
}
