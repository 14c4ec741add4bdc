//! The promises, as checks that run throughout.
//!
//! The `ledger` believes only what clients saw. `order` and `liveness` look at each broker's metadata,
//! `replicas` at its logs and the `audit` at its disk, which finds a broken promise sooner than a client would.

mod audit;
mod bookmarks;
mod forgetting;
mod ledger;
mod liveness;
mod order;
mod replicas;

pub(crate) use audit::TIME_TO_MEND;
pub(crate) use ledger::{Attempt, RecordId};
use shoal_base::BrokerId;

use self::bookmarks::Bookmarks;
use self::ledger::Ledger;
use self::liveness::Liveness;
use self::order::Order;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Promise {
    /// An acknowledged write stays readable at its offset (promises 1 and 5).
    Durability,
    /// Offsets are dense, and what was read never changes (promise 2).
    Offsets,
    /// A producer's records are there once each, and in order.
    Idempotence,
    /// A group's committed offset never goes back, and an acknowledged one is never lost.
    Commits,
    /// One broker takes the writes of an epoch (promise 3).
    OneLeader,
    /// Every broker applies a prefix of one order (promise 4).
    OneOrder,
    /// A new leader within 15 s (promise 4).
    NewLeader,
    /// Refusals are prompt and retriable (promise 4).
    Refusal,
    /// Once the faults end, the cluster mends itself and takes writes.
    Progress,
    /// A broker starts, and neither spins nor exits unasked.
    Survival,
}

macro_rules! broken {
    ($promise:ident, $($how:tt)*) => {
        panic!("{:?}: {}", $crate::check::Promise::$promise, format_args!($($how)*))
    };
}
pub(crate) use broken;

pub(crate) struct Checks {
    pub ledger: Ledger,
    pub bookmarks: Bookmarks,
    pub order: Order,
    liveness: Liveness,
    /// The broker that last lost something that it had synced.
    pub forgetful: Option<BrokerId>,
}

impl Checks {
    pub fn new(brokers: usize) -> Self {
        let (order, liveness) = (Order::new(brokers), Liveness::new(brokers));
        Self { ledger: Ledger::default(), bookmarks: Bookmarks::default(), order, liveness, forgetful: None }
    }

    pub fn handle_start(&mut self, broker: BrokerId) {
        self.order.handle_start(broker);
        self.liveness.handle_start(broker);
    }
}
