//! The limited number of connections, and who loses one when they are all taken.

use std::collections::BTreeMap;
use std::net::IpAddr;

use shoal_base::Strangers;
use tokio::task::AbortHandle;

/// The server sets as many open files aside for them.
const MAX_CONNECTIONS: usize = 128;

/// The tasks that serve connections.
#[derive(Default)]
pub struct Places {
    tasks: BTreeMap<u64, AbortHandle>,
    strangers: Strangers<u64>,
    last_id: u64,
}

impl Places {
    /// A newcomer always gets in, so that idle connections cannot fail a health check.
    pub fn add(&mut self, from: IpAddr, task: AbortHandle) {
        self.tasks.extract_if(.., |_, task| task.is_finished()).for_each(|(id, _)| self.strangers.remove(id));
        self.last_id += 1;
        self.tasks.insert(self.last_id, task);
        self.strangers.insert(self.last_id, from);
        if let Some(id) = self.strangers.next_to_go().filter(|_| self.tasks.len() > MAX_CONNECTIONS) {
            self.strangers.remove(id);
            self.tasks.remove(&id).expect("each has a task").abort();
        }
    }
}
