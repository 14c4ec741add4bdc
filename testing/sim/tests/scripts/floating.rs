//! Floating addresses, with address holders that die and hooks that are late. Every admission of a broker is checked
//! against the routes, and at the end each address must be with its owner alone.

use shoal_base::BrokerId;
use shoal_metadata::{BrokerState, ReplicaState};
use shoal_sim::{Drive, Floating, HookFault, ROUTER, Setup, Sim, ms, script, secs};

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

/// Cuts the power of a broker that is not the controller. Returns it and the address holder that is named.
async fn bequeath(sim: &Sim) -> (BrokerId, BrokerId) {
    let owner = sim.all_but(&[sim.controller().unwrap()])[0];
    sim.cut_power(owner);
    sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(owner)).await;
    (
        owner,
        holder_for(sim, owner)
            .filter(|&address_holder| address_holder != owner)
            .expect("the fence names an heir"),
    )
}

#[test]
fn the_entry_that_fences_a_large_rack_spreads_its_addresses_over_the_others() {
    script(floating(60, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        sim.sleep(secs(2)).await;
        let rack = sim.rack_of(sim.controller().unwrap());
        rack.iter().for_each(|&broker| sim.cut_power(broker));
        sim.expect(FAILOVER, "the rack is fenced", || rack.iter().all(|&it| !sim.image().is_live(it))).await;
        let mut address_holders: Vec<_> = rack.iter().map(|&owner| holder_for(sim, owner).unwrap()).collect();
        let are_reached = || {
            rack.iter()
                .zip(&address_holders)
                .all(|(&owner, &address_holder)| sim.reached_at(owner) == Some(address_holder))
        };
        sim.expect(ms(100), "the heirs have the addresses", are_reached).await;
        address_holders.sort();
        address_holders.dedup();
        assert!(
            address_holders.len() == rack.len()
                && address_holders.iter().all(|&address_holder| sim.is_up(address_holder))
        );
    });
}

#[test]
fn each_address_holder_tickles_the_clients_of_a_dead_rack_and_nobody_those_of_a_live_broker() {
    script(floating(9, Floating::Hook), async |sim| {
        voters::<3>(sim).await;
        let rack = sim.rack_of(sim.controller().unwrap());
        let (owner, bystander) = (rack[0], sim.all_but(&rack)[0]);
        let _clients = [owner, owner, owner, bystander].map(|broker| sim.connect(broker));
        sim.sleep(secs(1)).await;
        rack.iter().for_each(|&broker| sim.cut_power(broker));
        sim.expect(secs(1), "the first tickles", || !sim.tickles_for(owner).is_empty()).await;
        sim.sleep(secs(30)).await;
        let address_holder = holder_for(sim, owner).unwrap();
        assert_eq!(sim.tickles_for(owner), [(address_holder, 3); 5]);
        assert_eq!(sim.tickles_for(bystander), []);

        sim.cut_power(address_holder);
        let by_the_next = || {
            sim.tickles_for(owner).last().is_some_and(|&(by, clients)| by != address_holder && clients == 3)
        };
        sim.expect(FAILOVER, "the next heir tickles too", by_the_next).await;
    });
}

#[test]
fn a_client_that_has_only_just_connected_is_tickled_too() {
    script(floating(3, Floating::Hook), async |sim| {
        let owner = sim.all_but(&[sim.controller().unwrap()])[0];
        let _old = sim.connect(owner);
        sim.sleep(secs(2)).await;
        let _young = sim.connect(owner);
        sim.sleep(ms(5)).await;
        sim.cut_power(owner);
        sim.expect(FAILOVER, "the first tickles", || !sim.tickles_for(owner).is_empty()).await;
        assert_eq!(sim.tickles_for(owner)[0].1, 2);
    });
}

#[test]
fn an_owner_is_not_advertised_before_its_address_holders_slow_add_has_ended() {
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
fn an_add_that_outlives_its_address_holder_is_undone() {
    script(floating(5, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Slow(secs(9)))));
        let (owner, address_holder) = bequeath(sim).await;
        sim.sleep(ms(100)).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, None));
        sim.crash(address_holder);
        sim.start(owner);
        sim.expect(secs(8), "it is advertised", || sim.image().is_live(owner)).await;
        sim.expect(secs(10), "the dead heir's hook takes the route", || {
            sim.reached_at(owner) == Some(address_holder)
        })
        .await;
        sim.expect(secs(10), "the owner takes it back", || sim.reached_at(owner) == Some(owner)).await;
    });
}

#[test]
fn an_add_that_lands_after_the_next_runs_remove_is_removed_again() {
    script(floating(5, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Slow(secs(9)))));
        let (owner, address_holder) = bequeath(sim).await;
        sim.sleep(ms(100)).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, None));
        sim.crash(address_holder);
        sim.start(address_holder);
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
        let (owner, address_holder) = bequeath(sim).await;
        sim.sleep(ms(100)).await;
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, None));
        sim.start(owner);
        for _ in 0..2 {
            sim.crash(address_holder);
            sim.start(address_holder);
            sim.sleep(secs(3)).await;
        }
        sim.expect(secs(5), "the first run's hook takes the route", || {
            sim.reached_at(owner) == Some(address_holder)
        })
        .await;
        sim.expect_addresses_in_place().await;
    });
}

#[test]
fn an_address_follows_one_address_holder_after_another() {
    for how in [Floating::Hook, Floating::Leased] {
        script(floating(9, how), async |sim| {
            voters::<5>(sim).await;
            let (owner, mut address_holder) = bequeath(sim).await;
            for end in [Sim::crash, Sim::cut_power, Sim::terminate] {
                sim.sleep(secs(20)).await;
                end(sim, address_holder);
                sim.expect(FAILOVER, "the heir is out of service", || !sim.image().is_live(address_holder))
                    .await;
                address_holder = holder_for(sim, owner)
                    .filter(|&next| next != address_holder)
                    .expect("that entry names the next");
                sim.expect_addresses_in_place().await;
            }
        });
    }
}

#[test]
fn a_restarted_address_holder_leaves_the_route_with_the_owner() {
    script(floating(5, Floating::Hook), async |sim| {
        voters::<5>(sim).await;
        let (owner, address_holder) = bequeath(sim).await;
        sim.sleep(secs(3)).await;
        sim.crash(address_holder);
        sim.start(owner);
        sim.expect(FAILOVER, "it is advertised", || sim.image().is_live(owner)).await;
        sim.delay_metadata(address_holder, secs(2));
        sim.start(address_holder);
        sim.expect_throughout(secs(10), "clients reach it", || sim.reached_at(owner) == Some(owner)).await;
    });
}

#[test]
fn a_broker_that_is_cut_off_does_not_fight_its_address_holder() {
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
fn an_address_holder_that_cannot_remove_an_address_delays_its_owner_only_for_a_while() {
    script(floating(3, Floating::Hook), async |sim| {
        let (owner, address_holder) = bequeath(sim).await;
        sim.sleep(secs(1)).await;
        sim.set_hook_fault(address_holder, Some(HookFault::Hangs));
        sim.start(owner);
        sim.expect(FAILOVER, "it is advertised", || sim.image().is_live(owner)).await;
        assert!(sim.image().broker(address_holder).unwrap().hook_fails);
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
        assert_eq!(sim.image().broker(owner).unwrap().health.broker_state, BrokerState::Stopped);
        assert_eq!(sim.reached_at(owner), Some(owner));
        sim.expect(secs(2), "an heir has it", || sim.reached_at(owner).is_some_and(|it| it != owner)).await;
    });
}

#[test]
fn an_address_that_is_in_use_is_never_taken() {
    for how in [Floating::Hook, Floating::Leased] {
        script(floating(4, how), async |sim| {
            voters::<3>(sim).await;
            let (mistaken, other) = (sim.all_but(&sim.voters())[0], sim.voters()[0]);
            let theirs = sim.image().broker(other).unwrap().registration.clone();
            for ip in [ROUTER, theirs.peer_address.ip(), theirs.floating_ip.unwrap()] {
                sim.restart_with_floating_ip(mistaken, ip);
                sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(mistaken)).await;
                sim.cut_power(other);
                sim.expect_throughout(secs(20), "it waits", || !sim.image().is_live(mistaken)).await;
                sim.start(other);
                sim.expect(FAILOVER, "the other is back", || sim.image().is_live(other)).await;
            }
        });
    }
}

#[test]
fn a_retired_address_leaves_its_address_holder_and_its_fenced_owner_must_start_again() {
    script(floating(3, Floating::Hook), async |sim| {
        let owner = sim.all_but(&[sim.controller().unwrap()])[0];
        assert!(sim.retire_address(owner).await.is_err());
        let run = sim.image().broker(owner).unwrap().incarnation();
        sim.isolate(&[owner]);
        sim.expect(FAILOVER, "an heir has it", || sim.reached_at(owner).is_some_and(|it| it != owner)).await;
        while sim.retire_address(owner).await.is_err() {}
        sim.expect(secs(1), "nobody answers there", || sim.reached_at(owner).is_none()).await;
        sim.heal();
        sim.expect(FAILOVER, "it is back", || sim.image().is_live(owner)).await;
        assert!(!sim.image().is_current(owner, run));
    });
}

#[test]
fn a_broker_puts_a_lost_address_back_and_is_fenced_only_if_it_cannot() {
    for how in [Floating::Hook, Floating::Leased] {
        script(floating(3, how), async |sim| {
            let owner = sim.controller().unwrap();
            sim.sleep(secs(70)).await;
            // A job that is running when its interface goes would fail, and that is news.
            sim.expect(secs(1), "no address is being added", || sim.address_jobs() == 0).await;
            let told = sim.image().last_event();
            for broker in sim.brokers() {
                [false, true].into_iter().for_each(|exists| sim.set_interface(broker, exists));
            }
            sim.expect(secs(1), "the address is back", || sim.reached_at(owner) == Some(owner)).await;
            sim.expect_throughout(secs(10), "there is no news", || sim.image().last_event() == told).await;

            sim.set_interface(owner, false);
            sim.expect(secs(6), "an heir has it", || sim.reached_at(owner).is_some()).await;
            sim.expect_throughout(secs(60), "it stays fenced", || !sim.image().is_live(owner)).await;
        });
    }
}

#[test]
fn a_lost_address_needs_no_majority_of_monitors() {
    for is_the_controller in [false, true] {
        script(floating(3, Floating::Hook), async move |sim| {
            voters::<3>(sim).await;
            let controller = sim.controller().unwrap();
            let [other, dead] = sim.all_but(&[controller])[..] else { unreachable!() };
            let owner = if is_the_controller { controller } else { other };
            sim.cut_power(dead);
            sim.expect(FAILOVER, "one voter is fenced", || !sim.image().is_live(dead)).await;
            sim.set_interface(owner, false);
            sim.expect(secs(5), "so is the one without an address", || !sim.image().is_live(owner)).await;
        });
    }
}

#[test]
fn hooks_that_fail_everywhere_fence_nobody_who_still_has_an_address() {
    script(floating(3, Floating::Hook), async |sim| {
        sim.brokers().into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Fails)));
        let all_serve =
            || sim.image().brokers().all(|broker| broker.health.broker_state == BrokerState::Serving);
        sim.expect_throughout(secs(120), "every broker serves", all_serve).await;
    });
}

#[test]
fn a_controller_that_restarted_and_cannot_add_its_address_does_not_keep_its_leaders() {
    script(floating(3, Floating::Hook), async |sim| {
        voters::<3>(sim).await;
        let unlucky = BrokerId(0);
        // After a power cut of all, any of them may be elected.
        for _ in 0..20 {
            sim.brokers().into_iter().for_each(|it| sim.cut_power(it));
            sim.set_hook_fault(unlucky, Some(HookFault::Fails));
            sim.brokers().into_iter().for_each(|it| sim.start(it));
            sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(unlucky)).await;
            if sim.controller() == Some(unlucky) {
                return;
            }
            sim.heal();
            sim.expect(secs(60), "it is back", || sim.image().is_live(unlucky)).await;
        }
        panic!("it was never elected");
    });
}

/// Seed 20018693 of 419010f. The owner is in service again without having been admitted, since its fence is forgotten.
#[test]
fn an_address_comes_back_from_its_address_holder_after_a_take_over_that_lost_the_fence() {
    script(floating(8, Floating::Hook), async |sim| {
        let voters = voters::<5>(sim).await;
        let taker = voters[4];
        sim.isolate(&[taker]);
        sim.sleep(secs(5)).await;
        sim.isolate(&[A]);
        sim.expect(FAILOVER, "an heir has the address", || sim.reached_at(A).is_some_and(|it| it != A)).await;
        let address_holder = sim.reached_at(A).unwrap();
        let lost =
            Vec::from_iter(voters.into_iter().filter(|voter| ![taker, address_holder].contains(voter)));
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
        sim.sleep(secs(5)).await;
        sim.waive_lost_decisions();
        sim.restart_with_take_over(taker);
        sim.expect(FAILOVER, "it takes over", || sim.controller() == Some(taker)).await;
        assert!(sim.belief_of(taker).image.is_live(A) && sim.reached_at(A) == Some(address_holder));
        sim.repair(&[taker, A], &sim.brokers());
        sim.sleep(secs(5)).await;
        sim.heal();
        sim.expect_addresses_in_place().await;
    });
}

/// Seed 20036876 of 419010f. A verdict takes both voters, and one of them is the accused.
#[test]
fn one_of_two_voters_that_restarts_and_cannot_register_is_fenced() {
    script(floating(2, Floating::Leased), async |sim| {
        let [controller, other] = voters::<2>(sim).await;
        let (partition, _) = written(sim, "t", &[other, controller]).await;
        let own = sim.image().broker(other).unwrap().registration.floating_ip.unwrap();
        sim.restart_with_floating_ip(other, ROUTER);
        sim.expect(FAILOVER, "the other leads", || sim.leader_of(&partition) == Some(controller)).await;
        sim.restart_with_floating_ip(other, own);
    });
}

/// Seed 78039099 of eaaf552. The owner reads its old metadata in order, and so asks to return from being full.
#[test]
fn a_late_request_to_return_does_not_admit_a_broker_whose_address_is_retired() {
    apart_on(floating(8, Floating::Hook), async |sim| {
        written(sim, "t", &[A, B, C]).await;
        sim.fill_disk(A, Drive::Logs, 0);
        let is_full = || sim.image_of(A).unwrap().broker_state(A) == Some(BrokerState::Full);
        sim.expect(FAILOVER, "it knows that it is full", is_full).await;
        sim.delay_metadata(A, secs(30));
        sim.isolate(&[A]);
        sim.expect(FAILOVER, "an heir has it", || sim.reached_at(A).is_some_and(|it| it != A)).await;
        while sim.retire_address(A).await.is_err() {}
        sim.repair_disk(A, Drive::Logs);
        sim.repair(&[A], &sim.brokers());
        sim.expect_throughout(secs(5), "it stays fenced", || !sim.image().is_live(A)).await;
    });
}

#[test]
fn an_address_holder_that_receives_no_metadata_does_not_keep_the_owner_from_an_election() {
    for way in Way::BOTH {
        apart_on(floating(8, Floating::Hook), async move |sim| {
            way.prepare(sim).await;
            sim.isolate(&[B]);
            sim.expect(FAILOVER, "an heir has its address", || sim.reached_at(B).is_some_and(|it| it != B))
                .await;
            let address_holder = sim.reached_at(B).unwrap();
            sim.heal();
            sim.settle().await;
            let (partition, _) = written(sim, "t", &[address_holder, A, B]).await;
            sim.delay_metadata(address_holder, secs(300));
            [A, B].into_iter().for_each(|broker| sim.crash(broker));
            [A, B].into_iter().for_each(|broker| sim.start(broker));
            let has_restarted = |it| replica_state(sim, &partition, it) == ReplicaState::Suspect;
            sim.expect(FAILOVER, "both register", || has_restarted(A) && has_restarted(B)).await;
            sim.isolate(&[B]);
            sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(B)).await;
            sim.repair(&[B], &sim.brokers());
            let what = "two restarted replicas elect a leader beside a useless heir";
            sim.expect(FAILOVER, what, || sim.leader_of(&partition).is_some_and(|it| it != address_holder))
                .await;
        });
    }
}

/// Seed 98021578 of d6bdc8e. After a take-over every survivor needs a snapshot, and all ask the one voter.
#[test]
fn a_voter_that_takes_over_answers_the_address_holder_of_its_address_before_the_other_survivors() {
    let lowered = [("quorum: bytes of answers to pulls, a second", 1)].into();
    script(Setup { lowered, ..floating(14, Floating::Hook) }, async |sim| {
        let voters = voters::<5>(sim).await;
        let name = "a-long-name-that-makes-the-snapshot-large-".repeat(5);
        for topic in 0..40 {
            sim.create_partition(&format!("{name}{topic}"), &[voters[0]]).await;
        }
        sim.settle().await;
        let owner = voters[1];
        sim.cut_power(owner);
        sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(owner)).await;
        let address_holder = holder_for(sim, owner).expect("the fence names an heir");
        sim.sleep(ms(500)).await;
        let lost = Vec::from_iter(voters.into_iter().filter(|&it| it != owner && it != address_holder));
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        sim.sleep(secs(5)).await;
        sim.start(owner);
        sim.sleep(secs(5)).await;
        sim.restart_with_take_over(owner);
        sim.expect(secs(5), "it takes over", || sim.controller() == Some(owner)).await;
        sim.expect(secs(5), "it registers", || sim.belief_of(owner).is_trusted).await;
    });
}

/// `journal/bugs/reverted-machine-keeps-a-floating-address.md`
#[test]
fn a_holder_that_is_put_back_to_a_snapshot_gives_the_address_up_again() {
    script(floating(3, Floating::Hook), async |sim| {
        let (partition, mut producer) = written(sim, "t", &voters::<3>(sim).await).await;
        let (owner, holder) = bequeath(sim).await;
        sim.create_partition("later", &sim.all_but(&[owner])).await;
        sim.sleep(secs(2)).await;
        let snapshot = sim.copy_disks(holder);
        sim.start(owner);
        sim.expect_addresses_in_place().await;
        sim.expect(FAILOVER, "all are in sync", || sim.state_of(&partition).unwrap().in_sync().count() == 3)
            .await;
        producer.write().await;
        sim.sleep(secs(5)).await;
        sim.revert(&snapshot);
        sim.sleep(secs(1)).await;
        sim.expect_addresses_in_place().await;
    });
}
