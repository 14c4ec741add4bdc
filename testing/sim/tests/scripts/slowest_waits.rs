//! How long the slowest writes wait in each kind of trouble, and what that costs.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_sim::{BadLink, Drive, JobKind, Setup, Sim, Task, ms, script, secs};

use crate::calm::{is_whole, pause};
use crate::cast::voters;
use crate::slow_brokers::{BYSTANDER, Illness, Load, leaders_moved, leads_anything, nine, times_lagged};

const STALLED_FOLLOWER: Duration = ms(120);
/// After this long without hiccups, a pause is taken for a stall.
const CALM: Duration = secs(30);

async fn calm_load(sim: &Sim) -> Load {
    sim.sleep(CALM).await;
    Load::placed(sim).await
}

#[test]
fn a_stalled_follower_holds_writes_for_120_ms_at_most() {
    for brokers in [3, 9] {
        script(Setup { brokers, ..nine() }, async move |sim| {
            let load = calm_load(sim).await;
            for victim in sim.all_but(&[sim.controller().unwrap()]).into_iter().cycle().step_by(3).take(4) {
                let began = sim.now();
                pause(sim, victim, secs(2)).await;
                sim.sleep(secs(7)).await;
                let longest =
                    load.longest(began - ms(100)..sim.now(), |it| sim.leader_of(it) != Some(victim));
                println!("FIGURES stall of {victim} among {brokers}: {longest:.1?}");
                assert!(longest <= STALLED_FOLLOWER, "{longest:?} for b{victim}");
                assert!(is_whole(sim) && leaders_moved(sim) == 0);
            }
            load.stop(sim);
        });
    }
}

#[test]
fn so_does_one_that_loses_power() {
    script(nine(), async |sim| {
        let [_, victim, ..] = voters::<5>(sim).await;
        let (load, began) = (calm_load(sim).await, sim.now());
        sim.cut_power(victim);
        sim.sleep(secs(6)).await;
        let is_led_elsewhere = |it: &_| sim.state_of(it).unwrap().brokers().next() != Some(victim);
        let longest = load.longest(began - ms(100)..sim.now(), is_led_elsewhere);
        assert!(longest <= STALLED_FOLLOWER, "{longest:?}");
        load.stop(sim);
    });
}

#[test]
fn a_long_hiccup_costs_copies_for_a_moment_and_those_after_it_cost_none() {
    script(nine(), async |sim| {
        let load = calm_load(sim).await;
        pause(sim, BYSTANDER, ms(200)).await;
        assert_eq!(times_lagged(sim), 1);
        sim.expect(ms(700), "its copies are back", || is_whole(sim)).await;
        for victim in [BrokerId(5), BYSTANDER, BrokerId(6)] {
            sim.sleep(CALM / 2).await;
            pause(sim, victim, ms(300)).await;
        }
        assert_eq!(times_lagged(sim), 1);
        load.stop(sim);
    });
}

/// Every broker pauses for 60 ms about every 10 s.
fn hiccups(sim: &Sim) -> Vec<Task> {
    let hiccup = |broker| {
        sim.spawn(async move |sim| {
            loop {
                sim.sleep(sim.roll(|dice| dice.up_to(secs(20)))).await;
                pause(&sim, broker, ms(60)).await;
            }
        })
    };
    sim.brokers().into_iter().map(hiccup).collect()
}

#[test]
fn a_disk_that_pauses_for_a_fifth_of_the_time_keeps_its_leaders_and_copies_amid_hiccups_and_bursts() {
    keeps_all_beside_a_disk_that_pauses(ms(10), ms(50));
}

/// That is what becomes of 10 ms if a file system is frozen for them.
#[test]
fn so_does_one_whose_pauses_are_a_little_longer_than_the_tolerated_wait() {
    keeps_all_beside_a_disk_that_pauses(ms(55), ms(95));
}

fn keeps_all_beside_a_disk_that_pauses(pause: Duration, every: Duration) {
    script(nine(), async move |sim| {
        let load = calm_load(sim).await;
        let mut faults = hiccups(sim);
        faults.push(sim.spawn(async move |sim| {
            loop {
                sim.pause_disk(BYSTANDER, Drive::Logs, pause);
                sim.sleep(every).await;
            }
        }));
        let (tenths, mut short) = (400, 0);
        for tenth in 0..tenths {
            load.records.set(if tenth % 200 < 170 { 1 } else { 4 });
            sim.sleep(ms(100)).await;
            short += sim.image().partitions().filter(|(_, it)| it.in_sync().count() < 3).count();
        }
        assert_eq!((leaders_moved(sim), 100 * short / (tenths * load.partitions.len())), (0, 0));
        faults.into_iter().for_each(|fault| sim.cancel(fault));
        load.stop(sim);
    });
}

/// `journal/bugs/narrow-link-is-found-late.md`.
#[test]
fn leaders_leave_a_link_that_a_surge_makes_too_narrow_within_two_seconds() {
    for times in [4, 8] {
        script(nine(), async move |sim| {
            let load = Load::placed(sim).await;
            load.records.set(20);
            Illness::Cap(500_000).befall(sim, BYSTANDER);
            sim.sleep(secs(2)).await;
            assert_eq!(times_lagged(sim), 0);
            load.records.set(20 * times);
            let began = sim.now();
            sim.expect(secs(2), "it leads nothing", || !leads_anything(sim, BYSTANDER)).await;
            println!("FIGURES narrow link at {times} times the load: {:.2?}", sim.now() - began);
            load.stop(sim);
        });
    }
}

#[test]
fn so_do_those_of_a_controller() {
    script(nine(), async move |sim| {
        let (load, victim) = (calm_load(sim).await, sim.controller().unwrap());
        load.records.set(20);
        Illness::Cap(600_000).befall(sim, victim);
        sim.sleep(secs(3)).await;
        assert_eq!(times_lagged(sim), 0);
        load.records.set(160);
        let began = sim.now();
        sim.expect(secs(8), "it leads nothing", || !leads_anything(sim, victim)).await;
        assert!(sim.now() - began <= secs(2), "the controller's leaders left after {:?}", sim.now() - began);
        load.stop(sim);
    });
}

#[test]
fn but_not_one_that_carries_nothing_for_two_seconds() {
    for outage in [700, 1400, 2000].map(ms) {
        script(nine(), async move |sim| {
            let load = calm_load(sim).await;
            load.records.set(20);
            sim.set_uplink(BYSTANDER, BadLink { bytes_per_second: Some(6_000_000), ..BadLink::default() });
            sim.isolate(&[BYSTANDER]);
            sim.sleep(outage).await;
            sim.repair(&[BYSTANDER], &sim.brokers());
            sim.expect_throughout(secs(5), "no leader moves", || leaders_moved(sim) == 0).await;
            load.stop(sim);
        });
    }
}

#[test]
fn a_broker_that_stops_hears_at_once_that_it_has_handed_over() {
    script(nine(), async |sim| {
        let voters = voters::<5>(sim).await;
        for broker in sim.all_but(&voters) {
            sim.terminate(broker);
            let has_heard = || sim.image_of(broker).is_some_and(|image| !image.is_live(broker));
            sim.expect(ms(30), "it can send its clients on", has_heard).await;
            sim.sleep(secs(1)).await;
            sim.start(broker);
            sim.settle().await;
        }
    });
}

/// The p99 of the minute that `trouble` begins stays within twice the calm one, among nine brokers.
fn keeps_the_minutes_p99(name: &'static str, trouble: impl AsyncFnOnce(&Sim) + 'static) {
    script(nine(), async move |sim| {
        let load = calm_load(sim).await;
        let (calm, minute) = (load.p99(sim.now() - secs(4)..sim.now()), sim.now()..sim.now() + secs(60));
        trouble(sim).await;
        sim.sleep(minute.end - sim.now()).await;
        let (p99, late) = (load.p99(minute.clone()), 100.0 * load.share_over(minute, 2 * calm));
        println!(
            "FIGURES {name}: p99 {calm:.1?} to {p99:.1?}, and {late:.2}% of writes took over twice the first"
        );
        assert!(p99 <= 2 * calm);
        load.stop(sim);
    });
}

#[test]
fn a_disk_that_takes_300_ms_a_write_does_not_set_the_minutes_p99() {
    keeps_the_minutes_p99("a slow disk", async |sim| sim.delay_jobs(BYSTANDER, JobKind::Wal, ms(300)));
}

#[test]
fn nor_does_a_controller_that_stalls_for_two_seconds() {
    keeps_the_minutes_p99("a stalled controller", async |sim| {
        pause(sim, sim.controller().unwrap(), secs(2)).await
    });
}

/// A client's writes share their connection, and so all wait for as long as one follower holds any of them.
#[test]
fn a_stalled_controller_holds_the_writes_that_it_follows_for_600_ms_at_most() {
    script(nine(), async |sim| {
        let (load, victim, began) = (calm_load(sim).await, sim.controller().unwrap(), sim.now());
        pause(sim, victim, secs(2)).await;
        sim.sleep(secs(7)).await;
        let longest = load.longest(began - ms(100)..sim.now(), |it| sim.leader_of(it) != Some(victim));
        println!("FIGURES stall of the controller: {longest:.1?}");
        assert!(longest <= ms(600), "{longest:?}");
        assert!(is_whole(sim) && leaders_moved(sim) == 0);
        load.stop(sim);
    });
}

#[test]
fn leaders_leave_a_disk_that_takes_300_ms_a_write_within_three_and_a_half_seconds() {
    script(nine(), async |sim| {
        let (load, began) = (calm_load(sim).await, sim.now());
        sim.delay_jobs(BYSTANDER, JobKind::Wal, ms(300));
        sim.expect(ms(3500), "it leads nothing", || !leads_anything(sim, BYSTANDER)).await;
        println!("FIGURES crawling disk: {:.2?}", sim.now() - began);
        load.stop(sim);
    });
}
