//! The clients whose sockets have news, in the order in which it came. A turn attends to only a few of them.
//!
//! A write needs about five turns, its own broker's and its followers', on its way to an answer. If each turn read
//! every client, a broker that is short of CPU would make the write wait five times for all the others. With short
//! turns it waits once, here. Meanwhile its client's next requests join it, and share its read and its reply.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use crate::net::Readiness;

/// This many take a millisecond or two, beside which a turn's sync and its packets to peers cost little.
pub const CLIENTS_A_TURN: usize = 64;

/// It holds each client at most once.
#[derive(Default)]
pub struct ReadyClients {
    order: VecDeque<u64>,
    news: FxHashMap<u64, Readiness>,
}

impl ReadyClients {
    pub fn note(&mut self, id: u64, readiness: Readiness) {
        match self.news.entry(id) {
            Entry::Occupied(mut earlier) => earlier.get_mut().add(readiness),
            Entry::Vacant(vacancy) => {
                vacancy.insert(readiness);
                self.order.push_back(id);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Passes on the news of the `count` that have waited longest. Those of which `tell` says that they have gone
    /// do not count.
    pub fn pass_on(&mut self, mut count: usize, mut tell: impl FnMut(u64, Readiness) -> bool) {
        while count > 0
            && let Some(id) = self.order.pop_front()
        {
            let readiness = self.news.remove(&id).expect("whoever waits has news");
            count -= usize::from(tell(id, readiness));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_keeps_its_place_however_much_it_sends() {
        let (mut ready, mut told) = (ReadyClients::default(), Vec::new());
        [1, 2, 1, 3, 4, 2].into_iter().for_each(|id| ready.note(id, Readiness::default()));
        let mut turn = |ready: &mut ReadyClients| {
            ready.pass_on(2, |id, _| {
                told.push(id);
                id != 2
            });
            told.push(0);
        };
        turn(&mut ready);
        ready.note(1, Readiness::default());
        turn(&mut ready);
        assert!(ready.is_empty());
        assert_eq!(told, [1, 2, 3, 0, 4, 1, 0]);
    }
}
