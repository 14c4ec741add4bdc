//! Voters that are short of CPU, as when a thousand brokers share one machine. They may be slow, but must get on.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_sim::{HANG, JobKind, NewTopic, Setup, Sim, Starvation, ms, script, secs};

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
fn a_leader_whose_journal_hangs_is_demoted_although_the_controller_or_every_voter_is_starved() {
    for (wait, count) in [(ms(140), 1), (ms(500), 1), (ms(140), 5), (ms(300), 5), (ms(700), 5)] {
        apart(async move |sim| {
            let voters = voters::<5>(sim).await;
            let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
            let starvation = Starvation { wait, per_kilobyte: ms(400) };
            voters[..count].iter().for_each(|&voter| sim.starve(voter, Some(starvation)));
            sim.sleep(secs(10)).await;
            sim.delay_jobs(A, JobKind::Journal, HANG);
            producer.enqueue(1).await;
            let is_demoted = || sim.image().duty(A).is_some_and(|duty| duty.is_demoted());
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

/// A known bug: `journal/bug-no-controller-unexplained.md`. Every voter that is left runs, and answers in the end.
#[test]
#[should_panic(expected = "starved voters give word of a controller")]
fn voters_whose_turns_take_seconds_give_word_of_a_controller() {
    starved(Starvation { wait: ms(2000), per_kilobyte: ms(0) }, async |sim, controller| {
        sim.rack_of(controller).into_iter().for_each(|broker| sim.cut_power(broker));
        sim.sleep(secs(5)).await;
        sim.expect(secs(20), "starved voters give word of a controller", || all_have_a_controller(sim)).await;
    });
}
