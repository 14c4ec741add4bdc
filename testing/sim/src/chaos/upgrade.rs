//! Brokers get a new binary one after the other, and the cluster version is raised.

use shoal_base::{Version, Versions};

use crate::{Sim, ms, secs};

/// Those of this binary, or of an imagined next one for a cluster that began with this.
fn new_versions(sim: &Sim) -> Versions {
    let old = sim.world().setup.versions;
    Versions { newest: Version(old.newest.0 + 1).max(Versions::SUPPORTED.newest), ..old }
}

pub async fn complete(sim: &Sim) {
    while sim.image().version < new_versions(sim).newest {
        advance(sim).await;
        sim.sleep(sim.roll(|dice| dice.span(ms(100), secs(6)))).await;
    }
}

/// Returns whether the version was raised, which may have been only part of the way. One broker may be put back to the old
/// binary for one run, just before or after the raise.
pub async fn advance(sim: &Sim) -> bool {
    let (dice, victim, new) = (&mut sim.dice(), sim.any_broker(), new_versions(sim));
    // A new binary would found the cluster at its own version.
    while sim.image().index == 0 {
        sim.sleep(ms(100)).await;
    }
    let old = sim.world().setup.versions;
    let restart_as = |broker, versions| {
        sim.crash(broker);
        sim.install(broker, versions);
        sim.start(broker);
        sim.install(broker, new);
    };
    for broker in sim.brokers() {
        if sim.image().broker(broker).is_none_or(|it| it.versions != new) {
            restart_as(broker, new);
            sim.sleep(dice.span(ms(10), secs(1))).await;
        }
    }
    let next = Version(sim.image().version.max(old.newest).0 + 1).min(new.newest);
    let to = dice.pick(&[next, new.newest]);
    for _ in 0..3 {
        if dice.chance(0.3) {
            restart_as(victim, old);
        }
        if sim.raise_version(to).await.is_ok() {
            return true;
        }
        restart_as(victim, new);
        sim.sleep(secs(2)).await;
    }
    false
}
