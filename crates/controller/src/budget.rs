//! The price of every reaction that is only for speed, and the one budget on which they all draw.
//!
//! No detector is always right, and a reaction can cause what the next one answers. The budget bounds the harm of both:
//! once it is spent, writers wait for slow brokers as they would without any of this. Failing over from a broker that
//! is dead or useless, and restoring lost copies, cost nothing here and never wait.

use std::time::Duration;

use shoal_base::{Moment, Threshold, mark, threshold};
use shoal_metadata::{Budget, Image, Record};

use crate::draft::Draft;

/// The whole budget, for each broker that may be sidelined at once.
const POINTS_PER_BROKER: Threshold<usize> =
    threshold!("controller: points of the budget for a broker", 12, 1);
/// A tenth of the budget comes back this often.
const REFILL_EVERY: Duration = Duration::from_mins(1);

#[derive(Clone, Copy)]
pub enum Reaction {
    /// The partitions that one broker follows do without their third copy.
    Lag,
    /// One broker's leaderships move, and later move back. A controller must also be elected anew.
    Demotion { is_controller: bool },
    /// Leaders and copies move until the load is even.
    Rebalance,
    /// One copy is rebuilt on another broker.
    MovedReplica,
}

impl Reaction {
    fn points(self, image: &Image) -> f64 {
        match self {
            Self::Lag => 1.0,
            Self::Demotion { is_controller: false } | Self::Rebalance => 3.0,
            Self::Demotion { is_controller: true } => 5.0,
            // Eight points for as many copies as a broker holds.
            Self::MovedReplica => {
                let held = 3 * image.partition_count() / image.brokers().count().max(1);
                8.0 / held.max(8) as f64
            }
        }
    }
}

/// Pays for the reaction, or returns `false` if it must not happen.
#[must_use]
pub fn spend(draft: &mut Draft, reaction: Reaction) -> bool {
    let before = draft.image().budget();
    if before.is_paused {
        return false;
    }
    let whole = (POINTS_PER_BROKER.get() * draft.image().most_sidelined().max(1)) as f64;
    let spent = before.spent + (reaction.points(draft.image()) / whole * f64::from(Budget::WHOLE)) as u32;
    if spent > Budget::WHOLE {
        mark!("controller: the budget is spent");
        draft.push(Record::BudgetChanged(Budget {
            spent: Budget::WHOLE,
            refilled: draft.age(),
            is_paused: true,
        }));
        draft.note_trouble(
            "the budget for reactions to slowness and uneven load is spent, so they pause".to_owned(),
        );
        return false;
    }
    let refilled = if before.spent == 0 { draft.age() } else { before.refilled };
    draft.push(Record::BudgetChanged(Budget { spent, refilled, is_paused: false }));
    true
}

/// Gives back what is due, and returns when more will be.
pub fn refill(draft: &mut Draft) -> Option<Moment> {
    let before = draft.image().budget();
    let steps = draft.age().saturating_sub(before.refilled).div_duration_f64(REFILL_EVERY) as u32;
    if before.spent > 0 && steps > 0 {
        let spent = before.spent.saturating_sub(steps.saturating_mul(Budget::WHOLE / 10));
        let is_paused = before.is_paused && spent > Budget::WHOLE / 2;
        let refilled = before.refilled + REFILL_EVERY * steps;
        draft.push(Record::BudgetChanged(Budget { spent, refilled, is_paused }));
        if before.is_paused && !is_paused {
            draft.note(
                "half of the budget is back, so reactions to slowness and uneven load resume".to_owned(),
            );
        }
    }
    let budget = draft.image().budget();
    (budget.spent > 0).then(|| draft.history.clock.when(budget.refilled + REFILL_EVERY))
}
