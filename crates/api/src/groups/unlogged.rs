//! A deletion of groups or offsets waits until its line of the audit log is written, as a change for the controller does.

use std::collections::BTreeMap;

use shoal_base::{Moment, Now};
use shoal_partitions::ReplicaHandle;

use crate::connections::Responder;
use crate::failure::Failure;
use crate::handler::Call;
use crate::security::AuditProgress;
use crate::{Api, ConnectionId};

/// What the waiting requests may take before the next is refused.
const MOST_MEMORY: usize = 16 << 20;

/// It must delete nothing if it is given a failure.
type Delete = Box<dyn FnOnce(&mut Api, Call<'_>, Result<(), Failure>) + Send>;

#[derive(Default)]
pub(crate) struct Unlogged {
    waiting: BTreeMap<ConnectionId, Waiting>,
    due: Option<Moment>,
}

struct Waiting {
    delete: Delete,
    to: Responder,
    /// Where its line ends.
    end: u64,
    until: Moment,
}

impl Unlogged {
    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.remove(&connection);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }
}

impl Api {
    /// There is no `line` if the caller may delete none of what it names.
    pub(super) fn delete_once_logged(
        &mut self,
        call: Call<'_>,
        line: Option<String>,
        delete: impl FnOnce(&mut Api, Call<'_>, Result<(), Failure>) + Send + 'static,
    ) {
        let Some(line) = line.filter(|_| call.to.rights.are_audited()) else {
            return delete(self, call, Ok(()));
        };
        call.to.rights.audit(|| line);
        let (log, unlogged) = (&self.logins.policy.audit, &mut self.unlogged);
        let end = log.end();
        if !log.holds_back(end) {
            return delete(self, call, Ok(()));
        }
        if unlogged.waiting.values().map(|it| it.to.memory).sum::<usize>() > MOST_MEMORY {
            return delete(self, call, Err(unread()));
        }
        let (to, until) = (call.to, call.now.at + AuditProgress::PATIENCE);
        unlogged.due.get_or_insert(call.now.at + AuditProgress::LOOK_AGAIN);
        unlogged.waiting.insert(to.connection, Waiting { delete: Box::new(delete), to, end, until });
    }

    pub(crate) fn poll_unlogged(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        if self.unlogged.due.take_if(|due| *due <= now.at).is_none() {
            return;
        }
        for (connection, waiting) in std::mem::take(&mut self.unlogged.waiting) {
            let is_held = self.logins.policy.audit.holds_back(waiting.end);
            if is_held && now.at < waiting.until {
                self.unlogged.due = Some(now.at + AuditProgress::LOOK_AGAIN);
                self.unlogged.waiting.insert(connection, waiting);
            } else if let Some(fence) = self.connections.fence(connection) {
                self.groups.sender = fence.sender(connection);
                let logged = if is_held { Err(unread()) } else { Ok(()) };
                (waiting.delete)(self, Call { now, replicas, to: waiting.to }, logged);
            }
        }
    }
}

fn unread() -> Failure {
    Failure::overloaded(AuditProgress::UNREAD)
}
