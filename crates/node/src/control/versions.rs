//! What a broker does about a cluster version at which it does not serve.
//!
//! | The cluster is | The broker |
//! |---|---|
//! | above its versions | exits |
//! | below them, and a broker of an earlier release is running | exits, and acts on none of that broker's messages |
//! | below them, after a full stop | votes, and waits for the [`SelfRaise`] |
//! | below them, and has an obstacle to that, as far as we know | writes nothing, and exits unless a peer shows that it is raised |

use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now, Version, Versions, mark};
use shoal_controller::{SelfRaise, obstacle_to_raise};
use shoal_metadata::words;
use shoal_quorum::Quorum;

use super::ControlPlane;
use super::envelope::Envelope;

/// What a broker puts into its envelopes while its metadata is below its versions. Every release accepts it, and no
/// release that serves at such a version sends it.
const AWAITS_RAISE: Version = Version(0);

/// A running cluster answers within this time.
const TIME_TO_HEAR_OF_RAISE: Duration = Duration::from_secs(2);

pub struct VersionGate {
    supported: Versions,
    /// A peer has shown that only our own metadata is behind.
    has_heard_of_raise: bool,
    /// What our own log has against a raise, and when we give up for it.
    obstacle: Option<(String, Moment)>,
    pub self_raise: SelfRaise,
}

impl VersionGate {
    pub fn new(now: Moment, supported: Versions, quorum: &Quorum) -> Self {
        let stored =
            (quorum.image().version < supported.oldest).then(|| quorum.image_at_end_of_log()).flatten();
        let obstacle =
            stored.as_ref().and_then(obstacle_to_raise).map(|it| (it, now + TIME_TO_HEAR_OF_RAISE));
        Self { supported, has_heard_of_raise: false, obstacle, self_raise: SelfRaise::default() }
    }

    fn obstacle(&self) -> Option<&(String, Moment)> {
        self.obstacle.as_ref().filter(|_| !self.has_heard_of_raise)
    }

    /// Says why the broker must exit, if it must.
    pub fn check(&self, now: Moment, active: Version) -> Result<(), String> {
        match self.obstacle() {
            Some((obstacle, until)) if *until <= now => Err(obstacle.clone()),
            _ => self.check_not_outdated(active),
        }
    }

    /// `active` is a version that the cluster has reached.
    pub fn check_not_outdated(&self, active: Version) -> Result<(), String> {
        if active <= self.supported.newest {
            return Ok(());
        }
        Err(format!(
            "the cluster version is {active}, and this Shoal supports only {}; upgrade it",
            self.supported
        ))
    }
}

impl ControlPlane {
    /// Whether its metadata is below the versions at which it serves. Blank metadata is.
    pub fn awaits_raise(&self) -> bool {
        self.image().version < self.versions.supported.oldest
    }

    /// If not, the operator may have to go back to an earlier release, so its folders must stay as they are.
    pub fn may_write(&self) -> bool {
        self.versions.obstacle().is_none()
    }

    pub(super) fn version_for_envelopes(&self) -> Version {
        if self.awaits_raise() { AWAITS_RAISE } else { self.image().version }
    }

    /// For a message from a broker of our cluster that has metadata.
    pub(super) fn check_peer_is_not_older(&mut self, envelope: &Envelope) -> Result<(), String> {
        let (theirs, oldest) = (envelope.version, self.versions.supported.oldest);
        self.versions.has_heard_of_raise |= theirs >= oldest;
        if theirs == AWAITS_RAISE || self.versions.has_heard_of_raise || !self.awaits_raise() {
            return Ok(());
        }
        mark!("node: a broker meets a running cluster that is below its versions");
        Err(format!(
            "broker {} runs an earlier release at cluster version {theirs}, and this Shoal serves only at {}. Start \
             the former release here again. Then either give `shoal raise-version {oldest}` with every broker on a \
             release that has that version, or stop all brokers before you start this release",
            envelope.from.id, self.versions.supported
        ))
    }

    pub(super) fn awaited_by_raise(&self) -> Vec<BrokerId> {
        self.image().awaited_by_raise(self.versions.supported.oldest)
    }

    pub(super) fn waiting_for_raise(&self) -> Option<String> {
        let (active, oldest) = (self.image().version, self.versions.supported.oldest);
        if let Some(obstacle) = obstacle_to_raise(self.image()) {
            return Some(format!("waiting for an operator: {obstacle}"));
        }
        let awaited = Some(self.awaited_by_raise()).filter(|it| !it.is_empty())?;
        Some(format!(
            "waiting for {} to start on this release, so that cluster version {active} can be raised to {oldest}; \
             `shoal gone ID` goes on without a broker that will not return",
            words::brokers(&awaited)
        ))
    }

    pub(super) fn poll_self_raise(&mut self, now: Now) {
        if self.awaits_raise() && self.quorum.can_propose() {
            let to = self.versions.supported.oldest;
            let records = self.versions.self_raise.decide(self.me.id, now, self.quorum.image(), to);
            if !records.is_empty() {
                self.quorum.propose(now, records);
                self.stirred = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_obstacle_in_old_metadata_ends_a_broker_only_if_no_peer_has_been_raised() {
        let (early, late) = (Moment::START, Moment::START + TIME_TO_HEAR_OF_RAISE);
        for has_heard_of_raise in [false, true] {
            let (supported, obstacle) = (Versions::SUPPORTED, Some(("a topic".into(), late)));
            let gate =
                VersionGate { supported, has_heard_of_raise, obstacle, self_raise: SelfRaise::default() };
            assert_eq!(
                [early, late].map(|now| gate.check(now, Version::V9).is_ok()),
                [true, has_heard_of_raise]
            );
        }
    }
}
