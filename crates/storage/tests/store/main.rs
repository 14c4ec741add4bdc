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
mod folder;
mod many_keys;
mod marks;
mod pipeline;
mod producer_budget;
mod repairing;
mod replacing;
mod replays;
mod rig;
mod room;
mod saturation;
mod seals;
mod set_aside;
mod sharing;
mod slow_volumes;
mod starts;
mod sync_watermarks;
mod together;
mod transactions;
mod transfers;
mod twin;

/// There is one store, and it has every log.
const DEALS: &[(usize, usize)] = &[(1, 0)];
mod volume;
