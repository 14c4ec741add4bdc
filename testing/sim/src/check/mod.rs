//! The promises, as checks that run throughout.
//!
//! The `ledger` believes only what clients saw. `order` and `liveness` look at each broker's metadata,
//! `replicas` and `deletion` at its logs and the `audit` at its disk, which finds a broken promise sooner than a client would.

mod addresses;
mod answers;
mod audit;
mod bookmarks;
mod commands;
mod copies;
mod cuts;
mod deletion;
mod erasure;
mod evictions;
mod excuses;
mod fairness;
mod forgetting;
mod ledger;
mod liveness;
mod maintenance;
mod objects;
mod order;
mod overrides;
mod ownership;
mod progress;
mod queues;
mod registers;
mod remains;
mod replicas;
mod room;
mod survivors;
mod synced;
mod transactions;

use std::collections::BTreeSet;

pub(crate) use audit::TIME_TO_REPAIR;
pub(crate) use commands::note_command;
pub(crate) use evictions::Reach;
pub(crate) use fairness::{Shares, Wait, check_debts};
pub(crate) use ledger::{Attempt, RecordId};
pub(crate) use objects::Key;
pub(crate) use overrides::check_take_over;
pub(crate) use ownership::{Exchange, MemberNumber};
pub use queues::Verdict;
pub(crate) use queues::{Delivery, Job};
use shoal_base::BrokerId;
pub(crate) use survivors::{Demands, Survivors};
pub use transactions::Cleanup;
pub(crate) use transactions::{Inits, Progress, TransactionId};

use self::addresses::Admissions;
use self::bookmarks::Bookmarks;
use self::evictions::Evictions;
use self::excuses::Excuses;
use self::ledger::Ledger;
use self::liveness::Liveness;
use self::order::Order;
use self::ownership::Ownership;
use self::registers::Registers;
use self::transactions::Transactions;
use crate::TopicPartition;

pub(crate) struct Checks {
    pub ledger: Ledger,
    pub bookmarks: Bookmarks,
    pub ownership: Ownership,
    pub transactions: Transactions,
    pub queues: queues::Queues,
    pub evictions: Evictions,
    pub order: Order,
    pub registers: Registers,
    liveness: Liveness,
    admissions: Admissions,
    /// The broker that last lost something that it had synced.
    pub forgetful: Option<BrokerId>,
    /// Every broker that ever has.
    pub ever_forgetful: BTreeSet<BrokerId>,
    pub excuses: Excuses,
    pub has_taken_over: bool,
    /// As they were before the metadata was last rolled back.
    pub forgotten_tiers: shoal_metadata::Tiers,
    /// The cluster has been told to give up absent brokers by itself, and each of those counts as a disk that forgets.
    pub is_unattended: bool,
    /// The partitions for which a storm's operator has asked to force a leader.
    pub forced: BTreeSet<TopicPartition>,
}

impl Checks {
    pub fn new(brokers: usize) -> Self {
        let (order, liveness) = (Order::new(brokers), Liveness::new(brokers));
        Self {
            ledger: Ledger::default(),
            bookmarks: Bookmarks::default(),
            ownership: Ownership::default(),
            transactions: Transactions::default(),
            queues: Default::default(),
            evictions: Evictions::default(),
            order,
            registers: Registers::default(),
            liveness,
            admissions: Admissions::new(brokers),
            forgetful: None,
            ever_forgetful: BTreeSet::new(),
            excuses: Excuses::default(),
            has_taken_over: false,
            forgotten_tiers: Default::default(),
            is_unattended: false,
            forced: BTreeSet::new(),
        }
    }

    pub fn note_forgetting(&mut self, broker: BrokerId) {
        self.forgetful = Some(broker);
        self.ever_forgetful.insert(broker);
    }

    /// Every group and this partition have lost all that they had. The promises hold again for what follows.
    pub fn begin_anew(&mut self, partition: &TopicPartition) {
        self.bookmarks = Bookmarks::default();
        self.ledger.begin_anew(partition);
    }

    pub fn handle_start(&mut self, broker: BrokerId) {
        self.order.handle_start(broker);
        self.liveness.handle_start(broker);
    }
}
