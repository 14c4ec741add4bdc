//! Whole clusters of `Quorum`s in one thread, on a seeded network and in-memory disks.
//!
//! Whatever a test does, `ledger` checks throughout that every broker applies a prefix of one order.

mod addresses;
mod anchors;
mod chaos;
mod copies;
mod failover;
mod folders;
mod forgetting;
mod founding;
mod going_on;
mod ledger;
mod lingering;
mod own_word;
mod process;
mod spreading;
mod verified_restarts;
mod voters;
mod witnesses;
mod world;
