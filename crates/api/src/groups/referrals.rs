//! Tells a consumer of librdkafka that the coordinator to which we sent it has been fenced.
//!
//! One that waits in JoinGroup at a machine without power sends nothing for five minutes, so no answer can reach it. But it asks
//! for metadata when any connection closes, and since 2.10 it leaves a coordinator that is no longer listed.
//! See `journal/bugs/rebalance-stands-five-minutes.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_base::{BrokerId, Moment};
use shoal_metadata::{BrokerState, Delta, Image};

use crate::ConnectionId;
use crate::connections::Connections;

/// A consumer that fetches here does so several times in this while, and is nudged.
const SILENT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Referrals {
    /// The coordinator of which each connection was last told.
    told: BTreeMap<ConnectionId, BrokerId>,
    /// Those whose coordinator has been fenced, with the number of their requests until then. Soonest first.
    stranded: VecDeque<(Moment, ConnectionId, u64)>,
}

impl Referrals {
    pub fn note(&mut self, connection: ConnectionId, coordinator: BrokerId) {
        self.told.insert(connection, coordinator);
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.told.remove(&connection);
    }

    pub fn handle_image(&mut self, now: Moment, image: &Image, delta: &Delta, connections: &Connections) {
        if delta.brokers.is_empty() && !delta.everything {
            return;
        }
        // The heir of a floating address resets the client's connection.
        let is_silent = |id| {
            image.broker(id).is_some_and(|it| {
                it.health.broker_state == BrokerState::Fenced && it.registration.floating_ip.is_none()
            })
        };
        for (connection, _) in self.told.extract_if(.., |_, coordinator| is_silent(*coordinator)) {
            let asked = connections.requests_if_idle(connection);
            self.stranded.extend(asked.map(|asked| (now + SILENT_FOR, connection, asked)));
        }
    }

    pub fn poll(&mut self, now: Moment, connections: &mut Connections) {
        while let Some((_, connection, asked)) = self.stranded.pop_front_if(|(at, ..)| *at <= now) {
            if connections.requests_if_idle(connection) == Some(asked) {
                connections.hang_up(connection, "its client may be waiting for a fenced coordinator");
            }
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.stranded.front().map(|&(at, ..)| at)
    }
}
