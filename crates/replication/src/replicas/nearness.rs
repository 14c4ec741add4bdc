//! Whether a broker whose copies are out of sync is only slow. Its leaders would then take it back the moment that they
//! needed it, so another broker may be stopped.

use shoal_base::{BrokerId, Moment, Now, PartitionId};
use shoal_metadata::{BrokerState, ReassignmentRole, ReplicaState};

use super::Replicas;
use crate::peer_health::SLOW_LINK_MATTERS_FOR;
use crate::role::Role;

#[derive(Default)]
pub(super) struct Nearness {
    /// Every copy has been in sync or level at one time, since the broker last came into service.
    has_caught_up: bool,
    /// Since when some copy of a slow broker has been neither. A new link or a new leader makes that so for a while.
    behind_since: Option<Moment>,
}

impl Replicas {
    /// `None` if slowness is no excuse, since some copy has far to go. Otherwise the leaders that may have dropped us for
    /// no other reason than a slow link. It takes all of a broker's deciders, in order.
    pub fn slow_peers_if_near(now: Now, deciders: &mut [&mut Self]) -> Option<Vec<BrokerId>> {
        let mut nearness = std::mem::take(&mut deciders[0].nearness);
        let cx = &deciders[0].cx;
        let state = cx.image.broker_state(cx.me.id);
        let lags = state.is_some_and(|it| it.lag().is_some());
        let is_near = |Self { cx, roles, .. }: &Self, id: PartitionId| {
            let copy = cx.image.partition(id).and_then(|it| it.replica(cx.me.id));
            copy.is_none_or(|it| {
                it.replica_state == ReplicaState::Trusted
                    || it.reassignment_role == ReassignmentRole::Arriving
            }) || matches!(roles.get(&id), Some(Role::Follower(it)) if (lags || nearness.has_caught_up) && it.is_level(cx))
        };
        let is_in_service = lags || state == Some(BrokerState::Serving);
        let is_in_question = lags || !nearness.has_caught_up || nearness.behind_since.is_some();
        let is_behind =
            is_in_question && !deciders.iter().all(|it| it.roles.keys().all(|&id| is_near(it, id)));
        nearness.has_caught_up = is_in_service && (nearness.has_caught_up || !is_behind);
        nearness.behind_since = is_behind.then(|| nearness.behind_since.unwrap_or(now.at));

        let is_recent = |at: Moment| now.at - at < SLOW_LINK_MATTERS_FOR;
        let is_only_slow = nearness.has_caught_up && nearness.behind_since.is_none_or(is_recent);
        deciders[0].nearness = nearness;
        let slow =
            deciders[0].cx.broker.links.peers().filter(|peer| peer.harm.slow_at.is_some_and(is_recent));
        is_only_slow.then(|| slow.map(|peer| peer.who.id).collect())
    }
}
