//! The store, driven through its public face on a simulated disk.

mod bad_starts;
mod behaviour;
mod bundles;
mod compaction;
mod damage;
mod deletion;
mod erasure;
mod failing_work;
mod faults;
mod many_keys;
mod marks;
mod memos;
mod pipeline;
mod producer_budget;
mod repairing;
mod replacing;
mod replays;
mod rig;
mod room;
mod seals;
mod set_aside;
mod sharing;
mod starts;
mod transactions;
mod transfers;
mod twin;
