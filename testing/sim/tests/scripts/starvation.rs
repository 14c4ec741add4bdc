//! Voters that are short of CPU, as when a thousand brokers share one machine. They may be slow, but must get on.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_sim::{Drive, HANG, JobKind, NewTopic, Producer, Setup, Sim, Starvation, Task, ms, script, secs};

use crate::cast::*;

/// Five starved voters and four other brokers, in a cluster whose controller has long been in office.
fn starved(starvation: Starvation, story: impl AsyncFn(&Sim, BrokerId) + Copy + 'static) {
    for seed in 0..3 {
        script(Setup { seed, ..Setup::of(9) }, async move |sim| {
            let voters = voters::<5>(sim).await;
            sim.create_topic(&NewTopic { name: "t".into(), partitions: 180, copies: 3, config: Vec::new() })
                .await;
            sim.sleep(secs(10)).await;
            voters.iter().for_each(|&voter| sim.starve(voter, Some(starvation)));
            story(sim, voters[0]).await;
        });
    }
}

fn newest_term(sim: &Sim) -> u64 {
    let running = sim.brokers().into_iter().filter(|&broker| sim.is_up(broker));
    running.map(|broker| sim.belief_of(broker).quorum.term).max().unwrap()
}

fn all_have_a_controller(sim: &Sim) -> bool {
    let mut running = sim.brokers().into_iter().filter(|&broker| sim.is_up(broker));
    running.all(|broker| sim.belief_of(broker).quorum.controller.is_some())
}

async fn one_election_replaces(sim: &Sim, dead: &[BrokerId]) {
    let term = newest_term(sim);
    dead.iter().for_each(|&broker| sim.cut_power(broker));
    let has_new_leaders =
        || sim.image().partitions().all(|(_, it)| it.leader.is_some_and(|it| sim.is_up(it)));
    sim.expect(FAILOVER, "every partition has a new leader", has_new_leaders).await;
    sim.sleep(secs(5)).await;
    assert_eq!(newest_term(sim), term + 1);
}

/// Its long turns must not pass for a stall of its data thread.
#[test]
fn a_new_controller_does_not_resign_while_it_works_through_the_loss_of_a_rack() {
    starved(Starvation { wait: ms(5), per_kilobyte: ms(700) }, async |sim, controller| {
        one_election_replaces(sim, &sim.rack_of(controller)).await;
    });
}

/// Here the other voters are a majority without it.
#[test]
fn a_new_controller_is_not_deposed_while_it_works_through_the_loss_of_the_last() {
    starved(Starvation { wait: ms(5), per_kilobyte: ms(3500) }, async |sim, controller| {
        one_election_replaces(sim, &[controller]).await;
    });
}

#[test]
fn brokers_keep_word_of_a_controller_whose_voters_answer_in_bursts() {
    starved(Starvation { wait: ms(900), per_kilobyte: Duration::ZERO }, async |sim, controller| {
        let spared = sim.voters().into_iter().filter(|&voter| voter != controller).take(2);
        spared.for_each(|voter| sim.cut_power(voter));
        sim.starve(controller, None);
        let term = newest_term(sim);
        sim.expect_throughout(secs(60), "all have a controller", || all_have_a_controller(sim)).await;
        assert_eq!(newest_term(sim), term);
    });
}

#[test]
fn voters_that_answer_in_bursts_elect_a_controller_and_keep_it() {
    starved(Starvation { wait: ms(700), per_kilobyte: Duration::ZERO }, async |sim, controller| {
        sim.rack_of(controller).iter().for_each(|&broker| sim.cut_power(broker));
        sim.expect(FAILOVER, "another is elected", || sim.controller().is_some()).await;
        let term = newest_term(sim);
        sim.expect_throughout(secs(30), "it stays", || newest_term(sim) == term).await;
    });
}

/// Seed 20021210 of 419010f. It keeps its office, but every report is too old for it by the time that it reads it.
#[test]
fn a_controller_that_alone_is_too_starved_to_fence_is_replaced() {
    for wait in [ms(140), ms(300), ms(500)] {
        script(Setup::of(8), async move |sim| {
            let [controller, ..] = voters::<5>(sim).await;
            let (partition, _) = written(sim, "t", &[A, B, C]).await;
            sim.starve(controller, Some(Starvation { wait, per_kilobyte: ms(400) }));
            sim.sleep(secs(10)).await;
            assert_eq!(sim.controller(), Some(controller));
            sim.cut_power(A);
            sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition).is_some_and(|it| it != A))
                .await;
        });
    }
}

#[test]
fn starved_voters_replace_and_fence_a_dead_leader() {
    for seed in 0..8 {
        apart_on(Setup { seed, ..Setup::of(8) }, async |sim| {
            let (partition, _) = written(sim, "t", &[A, B, C]).await;
            let starvation = Starvation { wait: ms(700), per_kilobyte: ms(400) };
            sim.voters().into_iter().for_each(|voter| sim.starve(voter, Some(starvation)));
            sim.sleep(secs(10)).await;
            sim.cut_power(A);
            let is_led = || sim.leader_of(&partition).is_some_and(|leader| sim.is_up(leader));
            sim.expect(FAILOVER, "starved voters replace a dead leader", is_led).await;
            sim.expect(FAILOVER, "starved voters fence a dead broker", || !sim.image().is_live(A)).await;
        });
    }
}

#[test]
fn a_leader_whose_wal_hangs_is_demoted_although_the_controller_or_every_voter_is_starved() {
    for (wait, count) in [(ms(140), 1), (ms(500), 1), (ms(140), 5), (ms(300), 5), (ms(700), 5)] {
        apart(async move |sim| {
            let voters = voters::<5>(sim).await;
            let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
            let starvation = Starvation { wait, per_kilobyte: ms(400) };
            voters[..count].iter().for_each(|&voter| sim.starve(voter, Some(starvation)));
            sim.sleep(secs(10)).await;
            sim.delay_jobs(A, JobKind::Wal, HANG);
            producer.enqueue(1).await;
            let is_demoted =
                || sim.image().broker_state(A).is_some_and(|broker_state| broker_state.is_demoted());
            sim.expect(FAILOVER, "it is demoted", is_demoted).await;
        });
    }
}

#[test]
fn starved_voters_fence_nobody_for_a_stall_or_for_a_cut_that_spares_one_of_them() {
    for wait in [ms(140), ms(400), ms(700)] {
        apart(async move |sim| {
            let voters = voters::<5>(sim).await;
            voters
                .iter()
                .for_each(|&voter| sim.starve(voter, Some(Starvation { wait, per_kilobyte: ms(400) })));
            sim.cut(&[B], &voters[..4]);
            let are_live = || sim.brokers().into_iter().all(|broker| sim.image().is_live(broker));
            for stalled in [A, voters[1], voters[0], A, C, voters[4]] {
                sim.pause(stalled);
                sim.expect_throughout(secs(2), "nobody is fenced", are_live).await;
                sim.resume(stalled);
                sim.expect_throughout(secs(4), "nobody is fenced", are_live).await;
            }
        });
    }
}

/// A known bug: `journal/bugs/no-controller-unexplained.md`. Every voter that is left runs, and answers in the end.
#[test]
#[should_panic(expected = "starved voters give word of a controller")]
fn voters_whose_turns_take_seconds_give_word_of_a_controller() {
    starved(Starvation { wait: ms(2000), per_kilobyte: ms(0) }, async |sim, controller| {
        sim.rack_of(controller).into_iter().for_each(|broker| sim.cut_power(broker));
        sim.sleep(secs(5)).await;
        sim.expect(secs(20), "starved voters give word of a controller", || all_have_a_controller(sim)).await;
    });
}

/// Every broker's control thread now and then waits this long for a core, in about half of its time.
fn share_busy_cores(sim: &Sim, wait: Duration) -> Vec<Task> {
    let harm = |broker| {
        sim.spawn(async move |sim| {
            loop {
                sim.sleep(sim.roll(|dice| dice.up_to(wait * 3 / 2))).await;
                sim.starve(broker, Some(Starvation { wait, per_kilobyte: Duration::ZERO }));
                sim.sleep(wait / 2).await;
                sim.starve(broker, None);
            }
        })
    };
    sim.brokers().into_iter().map(harm).collect()
}

/// The stories of the fault tests that allow 6 s, on cores as busy as those on which one of them failed. A commit or an
/// election can take seconds there by chance, so the limit is for the mean, which was 6 s and more.
fn half_dead_on_busy_cores(harm: fn(&Sim, BrokerId)) {
    let mean = failovers(16, ms(500), harm).into_iter().sum::<Duration>() / 16;
    println!("FIGURES replaced in {mean:.1?}");
    assert!(mean <= ms(5600), "it led for a mean of {mean:?} more");
}

/// Every second victim is the controller.
pub fn failovers(runs: u32, wait: Duration, harm: fn(&Sim, BrokerId)) -> Vec<Duration> {
    let times = Rc::new(RefCell::new(Vec::new()));
    for seed in 0..runs.into() {
        let times = Rc::clone(&times);
        script(Setup { seed, ..Setup::of(6) }, async move |sim| {
            let victim = voters::<5>(sim).await[seed as usize % 2];
            let replicas = [0, 1, 2].map(|step| BrokerId((victim.0 + step) % 6));
            let (partition, producer) = written(sim, "t", &replicas).await;
            let mut tasks = share_busy_cores(sim, wait);
            tasks.push(keep_writing(sim, producer));
            sim.sleep(secs(3)).await;
            let began = sim.now();
            harm(sim, victim);
            let is_replaced = || {
                let image = sim.image_of(replicas[1]).unwrap();
                leader_in(&image, &partition).is_some_and(|leader| leader != victim)
            };
            sim.expect(FAILOVER, "another leads", is_replaced).await;
            times.borrow_mut().push(sim.now() - began);
            tasks.into_iter().for_each(|task| sim.cancel(task));
        });
    }
    times.take()
}

#[test]
fn a_deaf_broker_is_soon_replaced_on_busy_cores() {
    half_dead_on_busy_cores(deafen);
}

pub fn deafen(sim: &Sim, victim: BrokerId) {
    sim.cut_one_way(&sim.all_but(&[victim]), &[victim]);
}

#[test]
fn so_is_one_whose_disks_hang() {
    half_dead_on_busy_cores(|sim, victim| Drive::BOTH.iter().for_each(|&drive| sim.hang_disk(victim, drive)));
}

#[test]
fn stalls_of_two_seconds_move_no_leader_on_busy_cores() {
    for seed in 0..4 {
        script(Setup { seed, ..Setup::of(6) }, async move |sim| {
            let [controller, voter, ..] = voters::<5>(sim).await;
            let topic = NewTopic { name: "t".into(), partitions: 6, copies: 3, config: Vec::new() };
            let mut tasks = Vec::new();
            for partition in sim.create_topic(&topic).await {
                tasks.push(keep_writing(sim, sim.producer(&partition).await));
            }
            tasks.extend(share_busy_cores(sim, ms(500)));
            let is_calm = || sim.image().partitions().all(|(_, it)| it.epoch.0 == 0);
            for victim in [voter, controller, sim.all_but(&sim.voters())[0]] {
                for is_pause in [true, true, false, false, true] {
                    match is_pause {
                        true => sim.pause(victim),
                        false => Drive::BOTH.iter().for_each(|&drive| sim.hang_disk(victim, drive)),
                    }
                    sim.expect_throughout(secs(2), "no leader moves", is_calm).await;
                    sim.resume(victim);
                    Drive::BOTH.iter().for_each(|&drive| sim.repair_disk(victim, drive));
                    sim.expect_throughout(ms(1000), "no leader moves", is_calm).await;
                }
            }
            tasks.into_iter().for_each(|task| sim.cancel(task));
        });
    }
}

fn keep_writing(sim: &Sim, mut producer: Producer) -> Task {
    sim.spawn(async move |sim| {
        loop {
            producer.write().await;
            sim.sleep(ms(50)).await;
        }
    })
}

/// A late sync now and then says nothing of why another broker's has not ended for seconds.
#[test]
fn a_hung_disk_is_found_in_six_seconds_by_monitors_whose_own_syncs_are_late_now_and_then() {
    apart(async |sim| {
        let (partition, producer) = written(sim, "t", &[A, B, C]).await;
        let mut tasks = vec![keep_writing(sim, producer)];
        for voter in sim.voters() {
            tasks.push(keep_writing(sim, written(sim, &format!("of-{voter}"), &[voter]).await.1));
        }
        sim.hang_disk(A, Drive::Logs);
        tasks.push(sim.spawn(async |sim| {
            sim.sleep(ms(1900)).await;
            for delay in [ms(900), ms(0), ms(900), ms(0)] {
                sim.voters().into_iter().for_each(|voter| sim.delay_jobs(voter, JobKind::Wal, delay));
                sim.sleep(ms(800)).await;
            }
        }));
        sim.expect(secs(6), "another leads", || sim.leader_of(&partition) != Some(A)).await;
        tasks.into_iter().for_each(|task| sim.cancel(task));
    });
}
