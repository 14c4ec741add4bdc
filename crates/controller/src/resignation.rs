//! Leaders that reach no second replica ask to be replaced.
//!
//! A leader cannot tell whether it or its followers are at fault, and after a common stall all may resign
//! at once. So a resignation counts only when it is repeated, and at first only a broker that is not
//! resigning itself can succeed.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, LeaderEpoch, Moment, PartitionId};
use shoal_metadata::{Partition, Task};

use crate::draft::Draft;
use crate::{leadership, words};

/// Time for the others to resign too, or for the trouble to pass.
const SECOND_THOUGHTS: Duration = Duration::from_millis(500);
/// A broker that has not repeated itself for this long has stopped resigning.
const SPELL_ENDS_AFTER: Duration = Duration::from_millis(1500);
/// No stall lasts this long, and a successor with troubles elsewhere is better than none.
const DESPERATE_AFTER: Duration = Duration::from_secs(5);
/// A broker that has resigned gets no leadership back for this long.
const HOLD_DOWN: Duration = Duration::from_secs(30);
const NOT_BACK_WITHIN: Duration = Duration::from_secs(10);

/// A run of resignations by one broker.
#[derive(Clone, Copy)]
struct Spell {
    first: Moment,
    last: Moment,
}

#[derive(Default)]
pub struct Resignations {
    spells: FxHashMap<BrokerId, Spell>,
    given_up: FxHashMap<(PartitionId, BrokerId), Moment>,
}

impl Resignations {
    pub fn hear(&mut self, draft: &mut Draft, leader: BrokerId, led: &[(PartitionId, LeaderEpoch)]) {
        let now = draft.now();
        self.spells.retain(|_, spell| now - spell.last < SPELL_ENDS_AFTER);
        let mut moved = Vec::new();
        for &(id, epoch) in led {
            let Some(before) = draft.image().partition(id).cloned() else { continue };
            let is_eligible = |broker| broker != leader && draft.fitness(broker).may(Task::StoreWrites);
            let is_replaceable = leadership::successor(draft, &before, is_eligible).is_some();
            if before.leader != Some(leader) || before.epoch != epoch || !is_replaceable {
                continue;
            }
            let spell = self.spells.entry(leader).or_insert(Spell { first: now, last: now });
            spell.last = now;
            let insisted_for = now - spell.first;
            if insisted_for < SECOND_THOUGHTS {
                continue;
            }
            let may_succeed = |broker| {
                is_eligible(broker)
                    && self.given_up.get(&(id, broker)).is_none_or(|&at| now - at >= NOT_BACK_WITHIN)
                    && (insisted_for >= DESPERATE_AFTER || !self.spells.contains_key(&broker))
            };
            if let Some(successor) = leadership::successor(draft, &before, may_succeed) {
                draft.change(id, &before, Partition { leader: Some(successor), ..before.clone() });
                moved.push(id);
            }
        }
        if !moved.is_empty() {
            self.given_up.retain(|_, at| now - *at < NOT_BACK_WITHIN);
            self.given_up.extend(moved.iter().map(|&id| ((id, leader), now)));
            let mut health = draft.image().broker(leader).expect("a leader is registered").health.clone();
            health.hold_down = health.hold_down.max(HOLD_DOWN);
            health.cause = "it resigned, as it reached no second replica".to_owned();
            draft.set_health(leader, health);
            let moved = words::count(moved.len(), "leader");
            draft.note_trouble(format!(
                "broker {leader} resigned, as it reached no second replica; {moved} moved"
            ));
        }
    }
}
