//! The tests of one store, on several that share its folder. Their number, and which has which log, change at every start.

#[path = "../store/bad_starts.rs"]
mod bad_starts;
#[path = "../store/behaviour.rs"]
mod behaviour;
#[path = "../store/bundles.rs"]
mod bundles;
#[path = "../store/compaction.rs"]
mod compaction;
#[path = "../store/damage.rs"]
mod damage;
#[path = "../store/deletion.rs"]
mod deletion;
#[path = "../store/erasure.rs"]
mod erasure;
#[path = "../store/failing_work.rs"]
mod failing_work;
#[path = "../store/faults.rs"]
mod faults;
#[path = "../store/folder.rs"]
mod folder;
#[path = "../store/many_keys.rs"]
mod many_keys;
#[path = "../store/marks.rs"]
mod marks;
#[path = "../store/pipeline.rs"]
mod pipeline;
#[path = "../store/producer_budget.rs"]
mod producer_budget;
#[path = "../store/repairing.rs"]
mod repairing;
#[path = "../store/replacing.rs"]
mod replacing;
#[path = "../store/replays.rs"]
mod replays;
#[path = "../store/rig.rs"]
mod rig;
#[path = "../store/room.rs"]
mod room;
#[path = "../store/saturation.rs"]
mod saturation;
#[path = "../store/seals.rs"]
mod seals;
#[path = "../store/set_aside.rs"]
mod set_aside;
#[path = "../store/sharing.rs"]
mod sharing;
#[path = "../store/starts.rs"]
mod starts;
#[path = "../store/sync_watermarks.rs"]
mod sync_watermarks;
#[path = "../store/transactions.rs"]
mod transactions;
#[path = "../store/transfers.rs"]
mod transfers;
#[path = "../store/twin.rs"]
mod twin;

/// How many stores there are, and which has the first log.
const DEALS: &[(usize, usize)] = &[(3, 1), (2, 0), (4, 2), (2, 1), (1, 0), (4, 3), (3, 0)];
