//! A login by token lasts as long as the token, and the key that signed it. The client is told so, and logs in again on the same connection (KIP-368).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_auth::oauth::Provider;
use shoal_base::Moment;

use crate::ConnectionId;
use crate::alarms::Alarms;

/// Whatever the token says.
const LONGEST_MS: i64 = 24 * 3_600_000;

pub(super) type KeyDigest = [u8; 32];

#[derive(Default)]
pub(super) struct TokenSessions {
    open: BTreeMap<ConnectionId, (String, Moment, KeyDigest)>,
    ends: Alarms,
    /// Every open session has one of these.
    keys: BTreeSet<KeyDigest>,
}

impl TokenSessions {
    /// What is left of a token at this date, which is the cluster's and not one machine's.
    pub fn lifetime(unix_ms: i64, expires_unix_ms: i64) -> Duration {
        Duration::from_millis(expires_unix_ms.saturating_sub(unix_ms).clamp(1, LONGEST_MS) as u64)
    }

    /// Returns how many milliseconds it lasts. To clients, zero would mean for ever.
    pub fn begin(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        user: String,
        end: Moment,
        key: KeyDigest,
    ) -> i64 {
        self.keys.insert(key);
        assert!(self.open.insert(connection, (user, end, key)).is_none(), "the last session was forgotten");
        self.ends.set(end, connection);
        ((end.max(now) - now).as_millis() as i64).max(1)
    }

    pub fn user_of(&self, connection: ConnectionId) -> Option<&str> {
        self.open.get(&connection).map(|(user, ..)| user.as_str())
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some((_, end, _)) = self.open.remove(&connection) {
            self.ends.cancel(end, connection);
        }
    }

    /// Those whose key the provider has withdrawn. They are to be forgotten.
    pub fn take_unsigned(&mut self, provider: &Provider) -> Vec<ConnectionId> {
        if self.keys.extract_if(.., |key| !provider.has_key(key)).count() == 0 {
            return Vec::new();
        }
        self.open.iter().filter(|(_, (.., key))| !self.keys.contains(key)).map(|(&id, _)| id).collect()
    }

    pub fn take_expired(&mut self, now: Moment) -> Option<ConnectionId> {
        self.ends.take_due(now)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.ends.next()
    }
}
