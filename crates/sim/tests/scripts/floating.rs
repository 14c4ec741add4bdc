//! Floating addresses, with heirs that die and hooks that are late. Every admission of a broker is checked
//! against the routes, and at the end each address must be with its owner alone.

use shoal_base::BrokerId;
use shoal_metadata::Duty;
use shoal_sim::{Floating, HookFault, Setup, Sim, ms, script, secs};

use crate::cast::*;

fn floating(brokers: usize, how: Floating) -> Setup {
    Setup { floating: Some(how), ..Setup::of(brokers) }
}

/// As the newest metadata has it.
fn holder_for(sim: &Sim, owner: BrokerId) -> Option<BrokerId> {
    let image = sim.image();
    let address = image.floating_ip(image.broker(owner)?.registration.floating_ip?)?;
    address.holder.map(|(holder, _)| holder)
}

/// Cuts the power of a broker that is not the controller. Returns it and the heir that is named.
async fn bequeath(sim: &Sim) -> (BrokerId, BrokerId) {
    let owner = sim.all_but(&[sim.controller().unwrap()])[0];
    sim.cut_power(owner);
    sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(owner)).await;
    (owner, holder_for(sim, owner).filter(|&heir| heir != owner).expect("the fence names an heir"))
}

#[test]
fn the_entry_that_fences_a_large_rack_spreads_its_addresses_over_the_others() {
    script(floating(60, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        sim.sleep(secs(2)).await;
        let rack = sim.rack_of(sim.controller().unwrap());
        rack.iter().for_each(|&broker| sim.cut_power(broker));
        sim.expect(FAILOVER, "the rack is fenced", || rack.iter().all(|&it| !sim.image().is_live(it))).await;
        let mut heirs: Vec<_> = rack.iter().map(|&owner| holder_for(sim, owner).unwrap()).collect();
        let are_reached =
            || rack.iter().zip(&heirs).all(|(&owner, &heir)| sim.reached_at(owner) == Some(heir));
        sim.expect(ms(100), "the heirs have the addresses", are_reached).await;
        heirs.sort();
        heirs.dedup();
        assert!(heirs.len() == rack.len() && heirs.iter().all(|&heir| sim.is_up(heir)));
    });
}

#[test]
fn each_heir_tickles_the_clients_of_a_dead_rack_and_nobody_those_of_a_live_broker() {
    script(floating(9, Floating::Hook), async |sim| {
        voters::<3>(sim).await;
        let rack = sim.rack_of(sim.controller().unwrap());
        let (owner, bystander) = (rack[0], sim.all_but(&rack)[0]);
        let _clients = [owner, owner, owner, bystander].map(|broker| sim.connect(broker));
        sim.sleep(secs(1)).await;
        rack.iter().for_each(|&broker| sim.cut_power(broker));
        sim.expect(secs(1), "the first tickles", || !sim.tickles_for(owner).is_empty()).await;
        sim.sleep(secs(30)).await;
        let heir = holder_for(sim, owner).unwrap();
        assert_eq!(sim.tickles_for(owner), [(heir, 3); 5]);
        assert_eq!(sim.tickles_for(bystander), []);

        sim.cut_power(heir);
        let by_the_next =
            || sim.tickles_for(owner).last().is_some_and(|&(by, clients)| by != heir && clients == 3);
        sim.expect(FAILOVER, "the next heir tickles too", by_the_next).await;
    });
}

#[test]
fn an_owner_is_not_advertised_before_its_heirs_slow_add_has_ended() {
    script(floating(5, Floating::Hook), async |sim| {
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Slow(secs(5)))));
        let (owner, _) = bequeath(sim).await;
        sim.set_hook_fault(owner, None);
        sim.start(owner);
        sim.expect(secs(20), "it is advertised", || sim.image().is_live(owner)).await;
        sim.expect_throughout(secs(10), "clients reach it", || sim.reached_at(owner) == Some(owner)).await;
    });
}

#[test]
fn an_add_that_outlives_its_heir_is_undone() {
    script(floating(5, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Slow(secs(9)))));
        let (owner, heir) = bequeath(sim).await;
        sim.sleep(ms(100)).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, None));
        sim.crash(heir);
        sim.start(owner);
        sim.expect(secs(8), "it is advertised", || sim.image().is_live(owner)).await;
        sim.expect(secs(10), "the dead heir's hook takes the route", || sim.reached_at(owner) == Some(heir))
            .await;
        sim.expect(secs(10), "the owner takes it back", || sim.reached_at(owner) == Some(owner)).await;
    });
}

#[test]
fn an_add_that_lands_after_the_next_runs_remove_is_removed_again() {
    script(floating(5, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Slow(secs(9)))));
        let (owner, heir) = bequeath(sim).await;
        sim.sleep(ms(100)).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, None));
        sim.crash(heir);
        sim.start(heir);
        sim.start(owner);
        sim.sleep(secs(10)).await;
        sim.expect_addresses_in_place().await;
    });
}

#[test]
fn an_add_that_outlives_two_runs_is_removed_by_the_third() {
    script(floating(5, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Slow(secs(9)))));
        let (owner, heir) = bequeath(sim).await;
        sim.sleep(ms(100)).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, None));
        sim.start(owner);
        for _ in 0..2 {
            sim.crash(heir);
            sim.start(heir);
            sim.sleep(secs(3)).await;
        }
        sim.expect(secs(5), "the first run's hook takes the route", || sim.reached_at(owner) == Some(heir))
            .await;
        sim.expect_addresses_in_place().await;
    });
}

#[test]
fn an_address_follows_one_heir_after_another() {
    for how in [Floating::Hook, Floating::Leased] {
        script(floating(9, how), async |sim| {
            voters::<5>(sim).await;
            let (owner, mut heir) = bequeath(sim).await;
            for end in [Sim::crash, Sim::cut_power, Sim::terminate] {
                sim.sleep(secs(20)).await;
                end(sim, heir);
                sim.expect(FAILOVER, "the heir is out of service", || !sim.image().is_live(heir)).await;
                heir =
                    holder_for(sim, owner).filter(|&next| next != heir).expect("that entry names the next");
                sim.expect_addresses_in_place().await;
            }
        });
    }
}

#[test]
fn a_restarted_heir_leaves_the_route_with_the_owner() {
    script(floating(5, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        let (owner, heir) = bequeath(sim).await;
        sim.sleep(secs(3)).await;
        sim.crash(heir);
        sim.start(owner);
        sim.expect(FAILOVER, "it is advertised", || sim.image().is_live(owner)).await;
        sim.delay_metadata(heir, secs(2));
        sim.start(heir);
        sim.expect_throughout(secs(10), "clients reach it", || sim.reached_at(owner) == Some(owner)).await;
    });
}

#[test]
fn a_broker_that_is_cut_off_does_not_fight_its_heir() {
    for how in [Floating::Hook, Floating::Leased] {
        script(floating(3, how), async |sim| {
            let owner = sim.all_but(&[sim.controller().unwrap()])[0];
            sim.isolate(&[owner]);
            let is_inherited = || sim.reached_at(owner).is_some_and(|holder| holder != owner);
            sim.expect(FAILOVER, "an heir has its address", is_inherited).await;
            sim.sleep(secs(5)).await;
            sim.expect_throughout(secs(70), "the heir keeps it", is_inherited).await;
        });
    }
}

#[test]
fn a_leased_address_stays_while_there_is_no_controller() {
    script(floating(3, Floating::Leased), async |sim| {
        sim.brokers().into_iter().for_each(|broker| sim.isolate(&[broker]));
        let are_home = || sim.brokers().into_iter().all(|broker| sim.reached_at(broker) == Some(broker));
        sim.expect_throughout(secs(30), "each broker has its address", are_home).await;
    });
}

#[test]
fn an_heir_that_cannot_remove_an_address_delays_its_owner_only_for_a_while() {
    script(floating(3, Floating::Hook), async |sim| {
        let (owner, heir) = bequeath(sim).await;
        sim.sleep(secs(1)).await;
        sim.set_hook_fault(heir, Some(HookFault::Hangs));
        sim.start(owner);
        sim.expect(FAILOVER, "it is advertised", || sim.image().is_live(owner)).await;
        assert!(sim.image().broker(heir).unwrap().hook_fails);
    });
}

#[test]
fn hooks_that_stay_broken_are_told_of_once() {
    script(floating(4, Floating::Hook), async |sim| {
        voters::<3>(sim).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Hangs)));
        bequeath(sim).await;
        sim.sleep(secs(60)).await;
        let told = sim.image().last_event();
        sim.expect_throughout(secs(120), "there is no news", || sim.image().last_event() == told).await;
    });
}

#[test]
fn a_broker_that_hands_over_keeps_its_address_until_it_has_exited() {
    script(floating(3, Floating::Hook), async |sim| {
        let owner = sim.all_but(&[sim.controller().unwrap()])[0];
        sim.terminate(owner);
        sim.expect(FAILOVER, "it exits", || !sim.is_up(owner)).await;
        assert_eq!(sim.image().broker(owner).unwrap().duty, Duty::Stopped);
        assert_eq!(sim.reached_at(owner), Some(owner));
        sim.expect(secs(2), "an heir has it", || sim.reached_at(owner).is_some_and(|it| it != owner)).await;
    });
}
