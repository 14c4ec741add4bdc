//! Brokers get a new binary one after the other, and the cluster version is raised. Or all get it in a full stop.

use shoal_base::{Version, Versions};

use crate::check::TIME_TO_REPAIR;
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

/// For a cluster that has been healed. The new binary serves only above the active version, as this one does above 10.
pub async fn by_full_stop(sim: &Sim) {
    if !super::outage::is_whole_again(sim).await {
        return;
    }
    let (dice, hasty, next) = (&mut sim.dice(), sim.any_broker(), Version(sim.image().version.0 + 1));
    let new = Versions { oldest: next, newest: next };
    if dice.chance(0.5) {
        sim.crash(hasty);
        sim.install(hasty, new);
        sim.start(hasty);
        sim.expect(secs(10), "a new binary exits beside old ones", || !sim.is_up(hasty)).await;
    }
    for broker in sim.brokers() {
        if dice.chance(0.5) {
            sim.crash(broker)
        } else {
            sim.cut_power(broker)
        }
        sim.install(broker, new);
    }
    for broker in sim.brokers() {
        assert!(
            sim.image().version < next || sim.image().broker(broker).is_none(),
            "raised without {broker}"
        );
        sim.start(broker);
        sim.sleep(dice.span(ms(1), ms(500))).await;
        if dice.chance(0.3) {
            let victim = dice.pick(&[broker, sim.brokers()[0]]);
            sim.crash(victim);
            sim.start(victim);
        }
    }
    // A message that an old run sent may still arrive, and then its receiver exits.
    let supervise = async {
        while sim.image().version < next || sim.brokers().into_iter().any(|it| !sim.is_up(it)) {
            sim.brokers().into_iter().filter(|&it| !sim.is_up(it)).for_each(|it| sim.start(it));
            sim.sleep(secs(1)).await;
        }
    };
    sim.within(TIME_TO_REPAIR, "the cluster raises itself", supervise).await;
}
