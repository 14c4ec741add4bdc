//! When a partition enters a link's [backlog](super::backlog), and when the link has room to serve that.

use std::time::Duration;

use shoal_base::{Moment, PartitionId};

use super::backlog::Backlog;
use super::peer::{Link, Peer};
use crate::catch_up::pace::Hurry;
use crate::catch_up::window::Background;

/// For so long, the replicas of a broker that has returned wait for each other before they join the ISR.
const RETURN_TAKES: Duration = Duration::from_secs(10);

impl Link {
    /// Half of the window is left to the partitions that are not behind. They can delay a round, but not prevent it.
    fn has_room_for_round(&self) -> bool {
        self.sent - self.credited < self.window() / 2 || self.backlog.rounds.is_empty()
    }
}

impl Peer {
    pub fn fall_behind(&mut self, id: PartitionId) {
        self.link.iter_mut().for_each(|link| link.backlog.queue(Hurry::Urgent).push_back(id));
    }

    /// A write that needs this follower has found the window full.
    pub fn overflow(&mut self, id: PartitionId) {
        self.link.iter_mut().for_each(|link| link.backlog.awaited.push_back(id));
    }

    pub fn handle_loaded(&mut self, id: PartitionId) {
        let Some(Link { backlog: Backlog { queues: [.., urgent], awaited, loading, .. }, .. }) =
            &mut self.link
        else {
            return;
        };
        for (_, is_awaited) in loading.extract_if(.., |(loading, _)| *loading == id) {
            if is_awaited { &mut *awaited } else { &mut *urgent }.push_front(id);
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.link.as_ref().is_some_and(|link| !link.backlog.is_empty())
    }

    /// Whether the link is new, and still carries what the peer has missed. Writes that needed the peer would wait behind that.
    pub fn is_returning(&self, now: Moment) -> bool {
        self.link.as_ref().is_some_and(|Link { since, backlog, .. }| {
            let has_rounds = backlog.queues[Hurry::Paced as usize..].iter().any(|it| !it.is_empty())
                || !backlog.loading.is_empty();
            now - *since < RETURN_TAKES && (backlog.has_transfer || has_rounds)
        })
    }

    pub fn is_ready_for_round(&self, least_hurry: Hurry, round_bytes: usize) -> bool {
        self.link.as_ref().is_some_and(|link| {
            link.backlog.queues[least_hurry as usize..].iter().any(|queue| !queue.is_empty())
                && link.backlog.window.has_room(round_bytes)
                && link.has_room_for_round()
        })
    }

    /// Room that writes make for it is to be used, although it then gains ground.
    pub fn background(&self, of_broker: Background) -> Background {
        Background { loses_ground: of_broker.loses_ground || self.dues.is_given_room, ..of_broker }
    }

    /// Whether the link has enough on its way that only what is urgent should follow. One round is always allowed.
    pub fn has_enough(&self, round_bytes: usize, background: Background) -> bool {
        // Light writes that need this follower would stop once it is overdrawn.
        let balance = self.dues.balance;
        let is_full = if background.loses_ground { balance.is_overdrawn(1) } else { balance.is_full() };
        let backlog = self.link.as_ref().map(|link| &link.backlog).filter(|it| !it.rounds.is_empty());
        backlog.is_some_and(|backlog| is_full || !backlog.window.has_room(round_bytes))
    }

    pub fn is_ready_for_awaited(&self) -> bool {
        self.link.as_ref().is_some_and(|link| !link.backlog.awaited.is_empty() && link.has_room_for_round())
    }
}
