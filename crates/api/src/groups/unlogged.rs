//! A deletion of groups or offsets waits until its line of the audit log is written, as a change for the controller does.

use shoal_base::Moment;

use crate::Api;
use crate::connections::Awaited;
use crate::failure::Failure;
use crate::handler::Call;
use crate::security::AuditProgress;

/// It must delete nothing if it is given a failure.
type Delete = Box<dyn FnOnce(&mut Api, Call<'_>, Result<(), Failure>) + Send>;

pub(crate) struct AuditWait {
    delete: Delete,
    /// Where its line ends.
    end: u64,
    until: Moment,
}

impl Api {
    /// There is no `line` if the caller may delete none of what it names.
    pub(crate) fn delete_once_logged(
        &mut self,
        call: Call<'_>,
        line: Option<String>,
        delete: impl FnOnce(&mut Api, Call<'_>, Result<(), Failure>) + Send + 'static,
    ) {
        let Some(line) = line.filter(|_| call.to.rights.are_audited()) else {
            return delete(self, call, Ok(()));
        };
        call.to.rights.audit(|| line);
        let log = &self.logins.policy.audit;
        let end = log.end();
        if !log.holds_back(end) {
            return delete(self, call, Ok(()));
        }
        if !self.connections.has_room_to_delay() {
            return delete(self, call, Err(unread()));
        }
        let until = call.now.at + AuditProgress::PATIENCE;
        self.await_audit_line(call, AuditWait { delete: Box::new(delete), end, until });
    }

    fn await_audit_line(&mut self, call: Call<'_>, unlogged: AuditWait) {
        let due = call.now.at + AuditProgress::LOOK_AGAIN;
        self.connections.delay(call.to, Awaited::AuditLine(unlogged), Some(due));
    }

    pub(crate) fn review_unlogged(&mut self, call: Call<'_>, unlogged: AuditWait) {
        let is_held = self.logins.policy.audit.holds_back(unlogged.end);
        if is_held && call.now.at < unlogged.until {
            self.await_audit_line(call, unlogged);
        } else if let Some(fence) = self.connections.fence(call.to.connection) {
            self.groups.sender = fence.sender(call.to.connection);
            (unlogged.delete)(self, call, if is_held { Err(unread()) } else { Ok(()) });
        }
    }
}

fn unread() -> Failure {
    Failure::overloaded(AuditProgress::UNREAD)
}
