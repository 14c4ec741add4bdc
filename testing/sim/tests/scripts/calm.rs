//! Harm that a too eager cluster once did to itself while it was well enough.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::EventKind;
use shoal_sim::{BadLink, Drive, Setup, Sim, Way, Weather, ms, script, secs};
use shoal_storage::Limits;

use crate::slow_brokers::{Illness, Load};

const LAST: BrokerId = BrokerId(5);

fn quick_disks(brokers: usize) -> Setup {
    Setup { storage: Limits::default(), disk_delay: ms(1) / 2, ..Setup::of(brokers) }
}

pub fn is_whole(sim: &Sim) -> bool {
    sim.image().partitions().all(|(_, it)| it.in_sync().count() == 3)
}

fn elections(sim: &Sim) -> usize {
    sim.image().events().filter(|event| event.kind == EventKind::Election).count()
}

pub async fn pause(sim: &Sim, broker: BrokerId, time: Duration) {
    sim.pause(broker);
    sim.sleep(time).await;
    sim.resume(broker);
}

async fn expect_nothing_for(sim: &Sim, time: Duration) {
    let last_event = sim.image().last_event();
    sim.expect_throughout(time, "nothing happens", || {
        is_whole(sim) && sim.image().last_event() == last_event
    })
    .await;
}

#[test]
fn rare_hiccups_cost_no_copy_and_no_election() {
    script(quick_disks(3), async |sim| {
        let load = Load::placed(sim).await;
        for broker in sim.brokers().into_iter().cycle().take(6) {
            pause(sim, broker, ms(50)).await;
            expect_nothing_for(sim, secs(3)).await;
        }
        assert_eq!(elections(sim), 1);
        load.stop(sim);
    });
}

/// A pause of 80 ms once caused an election. A new controller now outlasts far longer ones, so it is cut off as well.
#[test]
fn elections_do_not_put_off_a_rebuild() {
    script(quick_disks(6), async |sim| {
        sim.configure_cluster(&[("rebuild.after.ms", "15000".into())]).await;
        let load = Load::placed(sim).await;
        sim.crash(LAST);
        for _ in 0..5 {
            sim.sleep(secs(4)).await;
            let controller = sim.controller().unwrap();
            sim.pause(controller);
            sim.isolate(&[controller]);
            sim.sleep(ms(180)).await;
            sim.repair(&[controller], &sim.brokers());
            pause(sim, controller, ms(1320)).await;
        }
        assert!(elections(sim) > 5);
        assert!(sim.image().partitions().all(|(_, it)| it.destination().all(|broker| broker != LAST)));
        load.stop(sim);
    });
}

#[test]
fn a_slower_disk_keeps_its_copies_and_so_a_blackout_can_spare_another_broker() {
    for way in Way::BOTH {
        script(quick_disks(6), async move |sim| {
            way.prepare(sim).await;
            sim.configure_cluster(&[("rebuild.after.ms", "10000".into())]).await;
            sim.slow_disk(LAST, Drive::Logs, ms(12));
            let load = Load::placed(sim).await;
            expect_nothing_for(sim, secs(25)).await;

            sim.brokers().into_iter().for_each(|broker| sim.crash(broker));
            sim.all_but(&[BrokerId(0)]).into_iter().for_each(|broker| sim.start(broker));
            let is_led = |it| {
                sim.state_of(it).is_some_and(|it| it.epoch.0 > 0 && it.leader.is_some_and(|id| sim.is_up(id)))
            };
            sim.expect(secs(15), "every partition has a new leader", || load.partitions.iter().all(is_led))
                .await;
            load.stop(sim);
        });
    }
}

#[test]
fn a_zone_that_is_further_away_keeps_its_copies() {
    script(quick_disks(3), async |sim| {
        sim.set_uplink(BrokerId(2), BadLink { delay: ms(16), ..BadLink::default() });
        let load = Load::placed(sim).await;
        expect_nothing_for(sim, secs(20)).await;
        load.stop(sim);
    });
}

/// A follower was once dropped at a fixed 250 ms, although the other one took nearly as long.
#[test]
fn a_network_that_is_slow_for_all_costs_no_copy_and_lets_a_restarted_broker_back_in() {
    for latency in [100, 120, 150].map(ms) {
        script(quick_disks(6), async move |sim| {
            let load = Load::placed(sim).await;
            sim.set_weather(Weather { latency, ..Weather::default() });
            sim.set_uplink(BrokerId(4), BadLink { delay: ms(70), ..BadLink::default() });
            sim.expect_throughout(secs(15), "every copy stays in sync", || is_whole(sim)).await;
            sim.crash(LAST);
            sim.expect(secs(15), "its copies leave the in-sync sets", || !is_whole(sim)).await;
            sim.start(LAST);
            sim.expect(secs(60), "its copies are in sync again", || is_whole(sim)).await;
            load.stop(sim);
        });
    }
}

/// Every answer may take 25 ms or so.
fn slowish() -> Setup {
    Setup { disk_delay: ms(12), network_delay: ms(4), ..quick_disks(9) }
}

/// On real machines such brokers were demoted, and the slowest writes were hardly quicker for it.
#[test]
fn where_all_are_slowish_a_host_that_takes_four_times_as_long_is_left_alone() {
    script(slowish(), async |sim| {
        let load = Load::placed(sim).await;
        let host = [BrokerId(4), BrokerId(7)].map(|broker| {
            sim.spawn(async move |sim| {
                for turn in 1.. {
                    pause(&sim, broker, if turn % 25 == 0 { ms(210) } else { ms(55 + 10 * (turn % 4)) })
                        .await;
                    sim.sleep(ms(280)).await;
                }
            })
        });
        expect_nothing_for(sim, secs(40)).await;
        host.into_iter().for_each(|task| sim.cancel(task));
        load.stop(sim);
    });
}

/// The quiet seconds between them were once counted as slow ones, so the second spell demoted the broker as it began.
#[test]
fn two_short_spells_of_slowness_move_no_leader() {
    for between in [2, 3, 4].map(secs) {
        script(quick_disks(6), async move |sim| {
            let load = Load::placed(sim).await;
            let victim = sim.all_but(&[sim.controller().unwrap()])[0];
            let epochs = || Vec::from_iter(sim.image().partitions().map(|(_, it)| it.epoch));
            let before = epochs();
            for _ in 0..2 {
                let spell = Illness::Stutter(110, 10).befall(sim, victim);
                sim.sleep(secs(1)).await;
                assert!(!is_whole(sim), "the spell is bad enough for writes to do without the broker");
                sim.cancel(spell);
                sim.resume(victim);
                sim.sleep(between).await;
            }
            assert_eq!(epochs(), before);
            load.stop(sim);
        });
    }
}
