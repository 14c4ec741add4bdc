//! Real brokers under load, harmed in every way that one machine allows.
//!
//! Each test is a story told to [`rig::under_load`]. Whatever the story asserts, the rig then asserts that no
//! write failed, and that none was lost, moved, changed, repeated or reordered. The only times asserted are
//! those in [`limits`]. The tests need root, and say so when they are skipped.

mod accidents;
mod address_mistakes;
mod blank_disks;
mod clocks;
mod damage;
mod deciders;
mod deletion;
mod disks;
mod failover;
mod floating;
mod floods;
#[allow(dead_code, reason = "the other suite runs more of these programs")]
#[path = "../processes/foreign.rs"]
mod foreign;
mod forgetting;
mod full_cluster;
mod going_on;
mod groups;
mod heavy;
mod load;
mod losses;
mod overrides;
mod refusal;
mod repair;
mod rig;
mod room;
mod slow;
mod stalls;
mod stock_clients;
mod syncs;
mod upgrades;
mod useless;

mod limits {
    use std::time::Duration;

    /// With a controller majority, a partition with a live in-sync replica has a new leader by then.
    pub const FAILOVER: Duration = Duration::from_secs(15);
    /// A broker whose disk hangs, or that can send but not hear, leads nothing by then.
    pub const HALF_DEAD: Duration = Duration::from_secs(6);
    /// A write that cannot be made safe is refused by then.
    pub const REFUSAL: Duration = Duration::from_secs(5);
    /// A stall this long moves no leader.
    pub const STALL: Duration = Duration::from_secs(2);
    /// No client with stock settings gives up on a silent broker by itself as soon as this.
    pub const STOCK_CLIENTS: Duration = Duration::from_secs(10);
    /// No promise: what has no limit of its own, and has not happened by then, is taken never to happen.
    pub const EVENTUALLY: Duration = Duration::from_secs(60);
}
