//! Keeps the producer state of all logs together within one budget, whichever stores have them.
//!
//! Each replica evicts by itself and WALs nothing about it. That is safe because an eviction only ever
//! turns an answer into a refusal: see [`crate::Log::check_batch`].

use std::cmp::Reverse;

use shoal_base::{Moment, PartitionId, mark};

use super::Store;
use super::common::Stores;
use crate::log::{Log, Tier, TierBytes};

/// Evicting this share of the budget more than is needed pays for looking at every log.
const SLACK_SHARE: u64 = 256;

pub(super) struct ProducerBudget {
    pub limit: u64,
    /// The sum over all logs.
    pub used: TierBytes,
    /// The most that a checkpoint has held, and so what its files have room for.
    pub most_saved: u64,
    evictions: u64,
    /// The log that last forgot its producers' old batches.
    last_thinned: Option<PartitionId>,
}

impl Default for ProducerBudget {
    fn default() -> Self {
        Self { limit: u64::MAX, used: TierBytes::default(), most_saved: 0, evictions: 0, last_thinned: None }
    }
}

impl ProducerBudget {
    fn evict(&mut self, log: &mut Log, tier: Tier) {
        mark!("storage: producers are evicted");
        self.used -= log.producer_bytes();
        self.evictions += log.evict_producers(tier);
        self.used += log.producer_bytes();
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ProducerUsage {
    pub bytes: u64,
    /// Since the store was opened. A producer counts once for each log that evicts it.
    pub evictions: u64,
}

impl Store {
    /// Checkpoints keep it, so that it also holds during recovery.
    pub fn set_producer_budget(&mut self, bytes: u64) {
        self.producers.limit = bytes;
        self.keep_total_budget(true);
    }

    pub fn producer_usage(&self) -> ProducerUsage {
        ProducerUsage { bytes: self.producers.used.total(), evictions: self.producers.evictions }
    }

    pub(super) fn recount_producers(&mut self) {
        self.producers.used = TierBytes::default();
        self.logs.values().for_each(|log| self.producers.used += log.producer_bytes());
    }

    /// Once half of the budget is used, each sweep has the next log forget the batches that are too old to be retried. Each change of
    /// leaders leaves five more for every producer, and producers that have gone would crowd out their successors.
    pub(super) fn thin_producers(&mut self, uptime: Moment) {
        let budget = &mut self.producers;
        if budget.used.total() + self.seat.others.producers.total() <= budget.limit / 2 {
            return;
        }
        let mean = budget.used.total() / self.logs.len().max(1) as u64;
        let full = self.logs.iter_mut().filter(|(_, log)| log.producer_bytes().total() >= mean);
        if let Some((&id, log)) = full.min_by_key(|&(&id, _)| (Some(id) <= budget.last_thinned, id)) {
            budget.last_thinned = Some(id);
            log.forget_old_batches_of_producers(uptime);
        }
    }

    /// To be called after each change to a log. A single log has a lower limit, which bounds the message
    /// that starts a new replica, and the pause in which its table of producers is copied or rehashed.
    pub(super) fn keep_producer_budgets(&mut self, changed: PartitionId) {
        if let Some(log) = self.logs.get_mut(&changed) {
            while let Some(tier) = log.producer_bytes().giving_way(self.limits.producers_of_a_log) {
                self.producers.evict(log, tier);
            }
        }
        self.keep_total_budget(true);
    }

    /// The tier is chosen for the whole folder, and the logs that hold the most of it give way first. So a
    /// flood in one partition costs the others nothing, and a flood in all of them spares steady producers.
    /// A store that holds less of it than most leaves that to the others, and wakes them if it has news.
    pub(super) fn keep_total_budget(&mut self, mut has_news: bool) {
        let (budget, others) = (&mut self.producers, self.seat.others.producers);
        let total = |budget: &ProducerBudget| others.combine(budget.used, |others, own| others + own);
        while let Some(tier) = total(budget).giving_way(budget.limit) {
            if budget.used[tier] * (self.limits.stores as u64) < total(budget)[tier] {
                self.seat.to_wake |=
                    if has_news { Stores::all(self.limits.stores) } else { Stores::default() };
                return;
            }
            has_news = true;
            let mut fullest: Vec<_> = self.logs.iter_mut().collect();
            fullest.sort_unstable_by_key(|(id, log)| (Reverse(log.producer_bytes()[tier]), **id));
            let level = fullest[0].1.producer_bytes()[tier] / 4 * 3;
            for (_, log) in fullest.into_iter().take_while(|(_, log)| log.producer_bytes()[tier] > level) {
                budget.evict(log, tier);
                if total(budget).giving_way_to_leave(budget.limit / SLACK_SHARE, budget.limit) != Some(tier) {
                    break;
                }
            }
        }
    }
}
