//! A login by token lasts as long as the token. The client is told so, and logs in again on the same connection (KIP-368).

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::Moment;

use crate::ConnectionId;
use crate::alarms::Alarms;

/// Whatever the token says, so that a withdrawn key ends its logins.
const LONGEST_MS: i64 = 24 * 3_600_000;

#[derive(Default)]
pub(super) struct TokenSessions {
    open: BTreeMap<ConnectionId, (String, Moment)>,
    ends: Alarms,
}

impl TokenSessions {
    /// What is left of a token at this date, which is the cluster's and not one machine's.
    pub fn lifetime(unix_ms: i64, expires_unix_ms: i64) -> Duration {
        Duration::from_millis(expires_unix_ms.saturating_sub(unix_ms).clamp(1, LONGEST_MS) as u64)
    }

    /// Returns how many milliseconds it lasts. To clients, zero would mean for ever.
    pub fn begin(&mut self, now: Moment, connection: ConnectionId, user: String, end: Moment) -> i64 {
        assert!(self.open.insert(connection, (user, end)).is_none(), "the last session was forgotten");
        self.ends.set(end, connection);
        ((end.max(now) - now).as_millis() as i64).max(1)
    }

    pub fn user_of(&self, connection: ConnectionId) -> Option<&str> {
        self.open.get(&connection).map(|(user, _)| user.as_str())
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some((_, end)) = self.open.remove(&connection) {
            self.ends.cancel(end, connection);
        }
    }

    pub fn take_expired(&mut self, now: Moment) -> Option<ConnectionId> {
        self.ends.take_due(now)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.ends.next()
    }
}
