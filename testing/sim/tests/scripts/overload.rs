//! More is offered than the links or the followers can carry, or a follower must catch up beside live writes.

use std::time::Duration;

use shoal_base::{BrokerId, marks};
use shoal_metadata::ReplicaState;
use shoal_sim::{BadLink, Cut, Drive, JobKind, Setup, Sim, ms, script, secs};
use shoal_storage::Limits;

use crate::cast::*;

const MB: u64 = 1_000_000;

fn usual(brokers: usize) -> Setup {
    Setup { storage: Limits::default(), ..Setup::of(brokers) }
}

fn narrow(sim: &Sim, brokers: &[BrokerId], bytes_per_second: u64, queue: Duration) {
    let link =
        BadLink { bytes_per_second: Some(bytes_per_second as u32), queue: Some(queue), ..BadLink::default() };
    brokers.iter().for_each(|&broker| sim.set_uplink(broker, link));
}

#[test]
fn leaders_that_follow_each_other_fill_narrow_links_and_refuse_nothing() {
    for write_bytes in [50_000, MB] {
        apart_on(usual(8), async move |sim| {
            narrow(sim, &[A, B, C], 5 * MB, ms(100));
            let placements = [[A, B, C], [B, C, A], [C, A, B]].map(Vec::from);
            sim.endure_overload(&placements, 20 * MB, write_bytes, 15 * MB / 2).await;
        });
    }
}

#[test]
fn so_do_they_on_far_links() {
    apart_on(usual(8), async |sim| {
        let far = BadLink {
            delay: ms(200),
            bytes_per_second: Some(5 * MB as u32),
            queue: Some(ms(200)),
            loss: 0.0,
        };
        [A, B, C].into_iter().for_each(|broker| sim.set_uplink(broker, far));
        sim.sleep(secs(6)).await;
        let placements = [[A, B, C], [B, C, A], [C, A, B]].map(Vec::from);
        sim.endure_overload(&placements, 20 * MB, MB, 15 * MB / 2).await;
    });
}

/// See `journal/bugs/large-batches-outlast-narrow-links.md`.
#[test]
#[should_panic(expected = "overload feeds itself")]
fn nor_do_batches_that_take_a_link_seconds() {
    apart_on(usual(8), async |sim| {
        narrow(sim, &[A, B, C], MB / 2, ms(100));
        let placements = [[A, B, C], [B, C, A], [C, A, B]].map(Vec::from);
        sim.endure_overload(&placements, 5 * MB, MB, 3 * MB / 4).await;
    });
}

#[test]
fn a_leader_whose_own_load_fills_its_link_stays() {
    script(usual(3), async |sim| {
        narrow(sim, &sim.brokers(), 2 * MB, ms(100));
        sim.endure_overload(&[sim.brokers()], 10 * MB, 100_000, MB).await;
    });
}

/// The limit is about what these disks stored when nothing was held back, and thousands of writes were refused.
#[test]
fn a_flood_is_held_back_for_disks_that_only_the_followers_have() {
    apart_on(usual(8), async |sim| {
        [B, C].into_iter().for_each(|broker| sim.delay_jobs(broker, JobKind::Wal, ms(450)));
        sim.endure_overload(&[vec![A, B, C]], 80 * MB, 500_000, 8 * MB).await;
    });
}

/// Heavy producers write to a sound partition, beside a flood whose only follower is ill.
fn beside_an_ill_follower(illness: fn(&Sim)) {
    apart_on(usual(8), async move |sim| {
        let ((sound, _), (ill, _)) = (written(sim, "t", &[A, B]).await, written(sim, "u", &[A, C]).await);
        let writers = sim.writers(&sound, 2, 200_000, ms(100)).await;
        let flood = sim.writers(&ill, 160, 500_000, ms(0)).await;
        illness(sim);
        sim.sleep(secs(6)).await;
        assert!(writers.acknowledged_bytes() > 15 * MB, "{} bytes", writers.acknowledged_bytes());
        assert!(writers.longest_wait() < ms(300), "a write waited {:?}", writers.longest_wait());
        [flood, writers].into_iter().for_each(|it| it.stop(sim));
    });
}

#[test]
fn a_follower_that_is_slow_or_dead_holds_back_only_the_writes_that_need_it() {
    beside_an_ill_follower(|sim| sim.delay_jobs(C, JobKind::Wal, ms(450)));
    beside_an_ill_follower(|sim| sim.hang_disk(C, Drive::Logs));
    beside_an_ill_follower(|sim| sim.cut(&[A], &[C]));
    beside_an_ill_follower(|sim| sim.cut_power(C));
}

#[test]
fn writes_that_are_held_back_for_a_follower_go_on_once_it_is_dropped() {
    apart_on(usual(8), async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        let writers = sim.writers(&partition, 20, 500_000, secs(60)).await;
        sim.cut_power(C);
        sim.expect(ms(2700), "all are acknowledged", || writers.acknowledged_bytes() == 10 * MB).await;
        writers.stop(sim);
    });
}

#[test]
fn and_are_refused_within_five_seconds_if_it_cannot_be() {
    for illness in [|sim: &Sim| sim.hang_disk(B, Drive::Logs), |sim: &Sim| sim.cut(&[A], &[B])] {
        apart_on(usual(8), async move |sim| {
            let mut crowd = Vec::new();
            for topic in ["t", "u", "v"] {
                let (partition, _) = written(sim, topic, &[A, B]).await;
                for _ in 0..20 {
                    crowd.push(sim.producer(&partition).await);
                }
            }
            illness(sim);
            for mut producer in crowd {
                (producer.least_record_bytes, producer.record_bytes) = (500_000, 500_001);
                producer.request_timeout = secs(30);
                sim.spawn(async move |sim| {
                    let outcome = sim.within(secs(5), "an answer", producer.try_write_at(A)).await;
                    assert!(outcome.is_err());
                });
            }
            sim.sleep(secs(6)).await;
        });
    }
}

/// The link has eight seconds of batches before it when it narrows.
#[test]
fn a_write_waits_for_its_own_timeout_while_its_link_delivers() {
    script(usual(3), async |sim| {
        let replicas = &sim.brokers()[..2];
        sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
        let (busy, _) = written(sim, "t", replicas).await;
        let (_, mut patient) = written(sim, "u", replicas).await;
        let warming = sim.writers(&busy, 10, 200_000, ms(50)).await;
        sim.sleep(secs(1)).await;
        warming.stop(sim);
        narrow(sim, &replicas[..1], MB, ms(20));
        let burst = sim.writers(&busy, 40, 200_000, secs(60)).await;
        sim.sleep(ms(300)).await;
        let (sent, leader) = (sim.now(), replicas[0]);
        patient.request_timeout = secs(30);
        patient.try_write_at(leader).await.unwrap();
        assert!(sim.now() - sent > secs(5), "it waited only {:?}", sim.now() - sent);
        burst.stop(sim);
    });
}

#[test]
fn catching_up_keeps_a_deep_queue_short() {
    apart_on(usual(8), async |sim| {
        let ((missed, _), (live, _)) =
            (written(sim, "t", &[A, B, C]).await, written(sim, "u", &[A, B]).await);
        drop_follower(sim, &missed, C).await;
        let backlog = sim.writers(&missed, 4, 100_000, ms(0)).await;
        sim.expect(secs(60), "it has missed much", || backlog.acknowledged_bytes() > 60 * MB).await;
        backlog.stop(sim);
        sim.sleep(secs(20)).await;
        let link =
            BadLink { delay: ms(20), bytes_per_second: Some(5 * MB as u32), queue: Some(secs(1)), loss: 0.0 };
        [A, B, C].into_iter().for_each(|broker| sim.set_uplink(broker, link));
        let light = sim.writers(&live, 1, 100, ms(100)).await;
        sim.start(C);
        sim.expect(secs(20), "it is back", || replica_state(sim, &missed, C) == ReplicaState::Trusted).await;
        assert!(light.longest_wait() < ms(800), "a write waited {:?}", light.longest_wait());
        light.stop(sim);
    });
}

/// So many producers write 200 kB each, with this pause, through an uplink of 4 MB a second. A follower is away for three seconds.
fn catches_up_beside(count: usize, pause: Duration) {
    apart_on(usual(8), async move |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        narrow(sim, &[A], 4 * MB, ms(400));
        let writers = sim.writers(&partition, count, 200_000, pause).await;
        drop_follower(sim, &partition, C).await;
        sim.sleep(secs(3)).await;
        sim.start(C);
        sim.expect(secs(30), "it is back", || replica_state(sim, &partition, C) == ReplicaState::Trusted)
            .await;
        let made_room = marks::times_reached("replication: writes make room for a follower that is behind");
        assert!(made_room > 0 || !pause.is_zero());
        writers.stop(sim);
    });
}

#[test]
fn and_ends_beside_live_writes_that_need_most_of_the_link() {
    catches_up_beside(8, ms(800));
}

#[test]
fn and_beside_more_than_the_link_can_carry() {
    catches_up_beside(40, ms(0));
}

/// Its link heals at various points of a rest of 15 s.
#[test]
fn a_follower_that_rests_is_fed_at_once_when_writes_need_it() {
    for lasts in [14, 19, 24].map(secs) {
        apart_on(usual(8), async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            sim.filter(&[A], &[C], Cut::LargePackets);
            (producer.least_record_bytes, producer.record_bytes) = (20_000, 20_001);
            producer.write().await;
            sim.sleep(lasts).await;
            sim.repair(&[A], &[C]);
            sim.sleep(ms(100)).await;
            assert_eq!(replica_state(sim, &partition, C), ReplicaState::Behind);
            sim.crash(B);
            sim.within(secs(5), "a write is acknowledged", producer.write()).await;
        });
    }
}
