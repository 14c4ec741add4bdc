//! The limited number of connections, and who loses one when they are all taken.

use std::collections::BTreeMap;
use std::net::IpAddr;

use shoal_base::Strangers;
use tokio::task::AbortHandle;

/// The server sets as many open files aside for them.
const MAX_CONNECTIONS: usize = 128;

/// The tasks that serve connections. Agents keep theirs for good, so they have places apart from everybody else's.
pub struct Places {
    visitors: Pool,
    agents: Pool,
}

impl Places {
    pub fn new(most_agents: usize) -> Self {
        Self { visitors: Pool::new(MAX_CONNECTIONS), agents: Pool::new(most_agents) }
    }

    /// A newcomer always gets in, so that idle connections cannot fail a health check. Later ones have higher ids.
    pub fn add(&mut self, id: u64, from: IpAddr, task: AbortHandle) {
        self.visitors.add(id, from, task);
    }

    /// The connection has asked for the roster.
    pub fn note_agent(&mut self, id: u64, from: IpAddr) {
        if let Some(task) = self.visitors.remove(id) {
            self.agents.add(id, from, task);
        }
    }

    pub fn remove(&mut self, id: u64) {
        _ = self.visitors.remove(id).or_else(|| self.agents.remove(id));
    }

    pub fn agents(&self) -> usize {
        self.agents.tasks.len()
    }
}

struct Pool {
    most: usize,
    tasks: BTreeMap<u64, AbortHandle>,
    strangers: Strangers<u64>,
}

impl Pool {
    fn new(most: usize) -> Self {
        Self { most, tasks: BTreeMap::new(), strangers: Strangers::default() }
    }

    fn add(&mut self, id: u64, from: IpAddr, task: AbortHandle) {
        self.tasks.insert(id, task);
        self.strangers.insert(id, from);
        if let Some(id) = self.strangers.next_to_go().filter(|_| self.tasks.len() > self.most) {
            self.remove(id).expect("each has a task").abort();
        }
    }

    fn remove(&mut self, id: u64) -> Option<AbortHandle> {
        self.strangers.remove(id);
        self.tasks.remove(&id)
    }
}
