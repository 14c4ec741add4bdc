//! The limited number of connections, and who loses one when they are all taken.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use tokio::task::AbortHandle;

/// They share the broker's limit on open files.
const MAX_CONNECTIONS: usize = 128;

/// The tasks that serve connections, oldest first.
#[derive(Default)]
pub struct Places(VecDeque<(IpAddr, AbortHandle)>);

impl Places {
    /// A newcomer always gets in, so that idle connections cannot fail a health check. If need be, the address
    /// with the most connections loses its oldest.
    pub fn add(&mut self, from: IpAddr, task: AbortHandle) {
        self.0.retain(|(_, task)| !task.is_finished());
        self.0.push_back((from, task));
        if self.0.len() <= MAX_CONNECTIONS {
            return;
        }
        let mut counts = HashMap::<IpAddr, usize>::new();
        for (address, _) in &self.0 {
            *counts.entry(*address).or_default() += 1;
        }
        let most = counts.values().copied().max();
        let oldest = self.0.iter().position(|(address, _)| Some(counts[address]) == most);
        if let Some((_, task)) = oldest.and_then(|position| self.0.remove(position)) {
            task.abort();
        }
    }
}
