//! What all of a broker's replicas share.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::{BrokerId, LeaderEpoch, Moment, Now, Offset, PartitionId, Sender, Shard};
use shoal_metadata::Image;
use shoal_storage::{Log, Store, Ticket};

use crate::link::{LinkId, Links};
use crate::message::Session;
use crate::notice::Notice;
use crate::patience::{ASK_AGAIN, Stopwatch};

pub struct Context {
    pub me: Sender,
    pub shard: Shard,
    pub image: Image,
    pub store: Store,
    pub links: Links,
    pub now: Now,
    pub clock: Stopwatch,
    pub controller: Option<BrokerId>,
    pub controller_since: Moment,
    pub disk_full: bool,
    /// The disk is so far behind that writes are refused.
    pub overwhelmed: bool,
    /// Followers take no batches, because the disk has no room or the memory in front of it has none.
    pub stopped_copying: bool,
    pub notices: VecDeque<Notice>,
    /// In the order of their tickets.
    pub unsynced: VecDeque<(Ticket, AfterSync)>,
    /// Partitions with something outstanding: the only ones that are reviewed.
    pub watched: Vec<PartitionId>,
    /// Numbers this broker's sessions.
    pub attempts: u32,
    /// Numbers its leaders' confirmations.
    pub rounds: u64,
}

/// Something that may be said only once the disk has confirmed it. The session may have ended by then.
pub enum AfterSync {
    LeaderHolds(PartitionId, LeaderEpoch, Offset),
    FollowerHolds(BrokerId, Session, Offset),
    FollowerDeleted(BrokerId, Session, Offset),
    Credit(LinkId, usize),
}

impl Context {
    pub fn log(&self, id: PartitionId) -> &Log {
        self.store.log(id).expect("a log is open while it has a role")
    }

    /// The shard that holds this broker's replica of a partition, if it has one. Internal topics stay with the
    /// group coordinator. Any shard can refuse a partition that does not exist, so that one is ours.
    pub fn owner_of(&self, id: PartitionId) -> u8 {
        if self.shard.count == 1 {
            return Shard::FIRST;
        }
        match self.image.topic(id.topic) {
            Some(topic) if topic.name.starts_with("__") => Shard::FIRST,
            Some(_) => self.shard.spread(id),
            None => self.shard.index,
        }
    }

    pub fn owns(&self, id: PartitionId) -> bool {
        self.owner_of(id) == self.shard.index
    }

    pub fn is_demoted(&self, broker: BrokerId) -> bool {
        self.image.broker(broker).is_some_and(|broker| broker.duty.is_demoted())
    }

    /// Waits for all that has been written so far.
    pub fn after_sync(&mut self, then: AfterSync) {
        self.unsynced.push_back((self.store.written(), then));
    }
}

/// When the controller was last asked for something that has not shown in the metadata yet.
#[derive(Default)]
pub struct Asked(Option<Moment>);

impl Asked {
    /// Whether to ask now. If so, notes it as done.
    pub fn again(&mut self, cx: &Context) -> bool {
        self.again_after(cx, ASK_AGAIN)
    }

    pub fn again_after(&mut self, cx: &Context, pause: Duration) -> bool {
        let now = cx.clock.now();
        let due = self.0.is_none_or(|then| then < cx.controller_since || now - then >= pause);
        if due {
            self.0 = Some(now);
        }
        due
    }
}
