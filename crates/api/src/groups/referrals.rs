//! Tells a consumer of librdkafka that the coordinator to which we sent it has been fenced.
//!
//! One that waits in JoinGroup at a machine without power sends nothing for five minutes, so no answer can reach it. But it asks
//! for metadata when any connection closes, and since 2.10 it leaves a coordinator that is no longer listed.
//! See `journal/bugs/rebalance-stands-five-minutes.md`.

use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::{BrokerState, Delta, Image};

use crate::ConnectionId;
use crate::connections::{Connections, Reason, Timer};

/// A consumer that fetches here does so several times in this while, and is nudged.
const SILENT_FOR: Duration = Duration::from_secs(2);

pub(crate) fn handle_image(now: Moment, image: &Image, delta: &Delta, connections: &mut Connections) {
    // The address holder of a floating address resets the client's connection.
    let is_silent = |id| {
        image.broker(id).is_some_and(|it| {
            it.health.broker_state == BrokerState::Fenced && it.registration.floating_ip.is_none()
        })
    };
    if !delta.everything && !delta.brokers.iter().any(|&id| is_silent(id)) {
        return;
    }
    let stranded = connections
        .all_notes()
        .filter_map(|(id, it)| it.referred_to.take_if(|it| is_silent(*it)).and(Some(id)));
    for id in Vec::from_iter(stranded) {
        if let Some((asked, notes)) = connections.requests_if_idle(id).zip(connections.notes(id)) {
            notes.stranded_after = asked;
            connections.set_timer(id, Timer::Stranded, now + SILENT_FOR);
        }
    }
}

/// For [`Timer::Stranded`].
pub(crate) fn close_if_silent(id: ConnectionId, connections: &mut Connections) {
    if connections.profile(id).leaves_unlisted_coordinator()
        && connections.requests_if_idle(id) == connections.notes(id).map(|it| it.stranded_after)
    {
        connections.close(id, Reason::CoordinatorLost);
    }
}
