//! When parked requests stop waiting. A connection parks at most one, so it can name the alarm.

use std::collections::BTreeSet;

use shoal_base::Moment;

use crate::ConnectionId;

#[derive(Default)]
pub(crate) struct Alarms(BTreeSet<(Moment, ConnectionId)>);

impl Alarms {
    pub fn set(&mut self, at: Moment, connection: ConnectionId) {
        self.0.insert((at, connection));
    }

    pub fn cancel(&mut self, at: Moment, connection: ConnectionId) {
        self.0.remove(&(at, connection));
    }

    pub fn next(&self) -> Option<Moment> {
        self.0.first().map(|&(at, _)| at)
    }

    pub fn take_due(&mut self, now: Moment) -> Option<ConnectionId> {
        self.next().filter(|&at| at <= now)?;
        self.0.pop_first().map(|(_, connection)| connection)
    }
}
