//! Tenants that flood a broker whose processor cannot keep up.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::messages::ApiKey;
use shoal_base::BrokerId;
use shoal_metadata::EventKind;
use shoal_node::Tenant;
use shoal_sim::{Flood, JobKind, Junk, Producer, Setup, Sim, ms, script, secs};
use shoal_storage::Limits;

use crate::cast::*;
use crate::slow_brokers::Load;

/// It then answers about 1,000 of the cheapest requests a second.
const SLOWNESS: u32 = 100;

fn mallory() -> Tenant {
    Tenant::User("mallory".into())
}

/// Writes now and then for three seconds, during which every replica's broker is flooded.
async fn longest_wait_beside(sim: &Sim, producer: &mut Producer, flood: &Flood) -> Duration {
    for broker in [A, B, C] {
        let flood = flood.clone();
        sim.slow_processor(broker, SLOWNESS);
        sim.spawn(async move |sim| sim.flood(broker, &flood, secs(3)).await);
    }
    let (until, mut longest) = (sim.now() + secs(3), ms(0));
    while sim.now() < until {
        let sent = sim.now();
        producer.write().await;
        longest = longest.max(sim.now() - sent);
        sim.sleep(ms(20)).await;
    }
    longest
}

#[test]
fn no_flood_keeps_another_tenant_waiting_or_makes_its_broker_look_ill() {
    let floods = Junk::HARMLESS.map(|junk| (mallory(), junk));
    for (tenant, junk) in floods.into_iter().chain([(Tenant::Strangers, Junk::ApiVersions)]) {
        for reconnecting in [0.0, 1.0] {
            let flood = Flood {
                tenant: tenant.clone(),
                junk: vec![junk],
                topic: "t".into(),
                connections: 500,
                pipelined: 4,
                reconnecting,
            };
            apart(async move |sim| {
                let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
                let before = sim.state_of(&partition);
                let longest = longest_wait_beside(sim, &mut producer, &flood).await;
                let bound = if matches!(junk, Junk::ManyTopics) { ms(200) } else { ms(40) };
                assert!(longest < bound, "a write waited {longest:?} beside {flood:?}");
                assert_eq!(
                    sim.load_of(A).busiest.map(|it| it.tenant),
                    Some(flood.tenant.to_string()),
                    "{flood:?}"
                );
                assert_eq!(sim.state_of(&partition), before, "{flood:?}");
            });
        }
    }
}

/// A few writes fill the room, so many find none while other requests are behind them.
#[test]
fn answers_keep_their_order_while_writes_wait_for_room() {
    let lowered = [("node: bytes of unanswered writes", 1)].into();
    apart_on(Setup { lowered, ..Setup::of(8) }, async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        let flood = Flood {
            tenant: mallory(),
            junk: Junk::HARMLESS.into(),
            topic: "t".into(),
            connections: 30,
            pipelined: 10,
            reconnecting: 0.0,
        };
        sim.spawn(async move |sim| sim.flood(A, &flood, secs(3)).await);
        let until = sim.now() + secs(3);
        producer.record_bytes = 2000;
        while sim.now() < until {
            producer.enqueue(6).await;
        }
        producer.flush().await;
        assert!(sim.load_of(A).shedding.held > 0);
    });
}

#[test]
fn whatever_is_sent_without_rights_changes_nothing_and_keeps_nobody_waiting() {
    for tenant in [mallory(), Tenant::Strangers] {
        let junk = Junk::samples().chain([Junk::Guess]).collect();
        let flood =
            Flood { tenant, junk, topic: "t".into(), connections: 2000, pipelined: 4, reconnecting: 0.1 };
        apart_on(Setup { has_logins: true, ..Setup::of(8) }, async move |sim| {
            let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
            sim.set_quota("producer_byte_rate", Some(10_000)).await;
            sim.sleep(secs(10)).await;
            lose_counts_of_frames(sim);
            let before = sim.image().index;
            let longest = longest_wait_beside(sim, &mut producer, &flood).await;
            assert!(longest < ms(40), "a write waited {longest:?} beside {:?}", flood.tenant);
            assert_eq!(sim.image().index, before, "{:?}", flood.tenant);
        });
    }
}

/// Each request keeps the data thread for over 100 ms. A disk that is far slower than that is found all the same.
#[test]
fn long_requests_neither_get_a_broker_demoted_nor_hide_its_slow_disk() {
    script(Setup { storage: Limits::default(), disk_delay: ms(1) / 2, ..Setup::of(3) }, async |sim| {
        // The flood asks for a topic that does not exist, which an event of its own tells.
        let events = || sim.image().events().filter(|it| it.kind != EventKind::MissingTopic).count();
        let (load, earlier_events) = (Load::placed(sim).await, events());
        let victim = sim.all_but(&[sim.controller().unwrap()])[0];
        sim.slow_processor(victim, SLOWNESS / 2);
        let junk = vec![Junk::HugeList];
        let flood = Flood {
            tenant: mallory(),
            junk,
            topic: "none".into(),
            connections: 2,
            pipelined: 1,
            reconnecting: 0.0,
        };
        sim.spawn(async move |sim| sim.flood(victim, &flood, secs(30)).await);
        sim.expect_throughout(secs(15), "nothing happens", || events() == earlier_events).await;
        assert_eq!(sim.load_of(victim).busiest.map(|it| it.tenant), Some(mallory().to_string()));

        sim.delay_jobs(victim, JobKind::Wal, ms(450));
        sim.expect(secs(10), "it lags", || {
            sim.image().broker_state(victim).and_then(|it| it.lag()).is_some()
        })
        .await;
        load.stop(sim);
    });
}

/// As `hostile::strangers_at_thousands_of_addresses_do_not_hold_up_a_login` does to a process, but the second is counted
/// in the broker's work. Each request of the flood takes it over 200 µs.
#[test]
fn strangers_at_thousands_of_addresses_hold_up_no_login_for_a_second() {
    script(Setup { has_logins: true, strangers_addresses: u16::MAX, ..Setup::of(1) }, async |sim| {
        let (broker, tenant, junk) = (sim.brokers()[0], Tenant::Strangers, vec![Junk::TaggedApiVersions]);
        sim.set_user(broker, "good", true).await.unwrap();
        let flood =
            Flood { tenant, junk, topic: "t".into(), connections: 2000, pipelined: 4, reconnecting: 0.0 };
        sim.spawn(async move |sim| sim.flood(broker, &flood, secs(9)).await);
        let until = sim.now() + secs(8);
        while sim.now() < until {
            sim.sleep(secs(1)).await;
            let began = sim.now();
            sim.log_in_step_by_step(broker, "good").await.unwrap();
            assert!(sim.now() - began < secs(1), "a login took {:?}", sim.now() - began);
        }
    });
}

/// So many producers write half a megabyte each at once, while the disks take this long for each write of 8 MB or less.
fn burst(count: usize, sync_takes: Duration, timeout: Duration) {
    burst_at(&[[A, B, C]], count, sync_takes, timeout);
}

/// The same, spread over a partition for each list of replicas.
fn burst_at(placements: &'static [[BrokerId; 3]], count: usize, sync_takes: Duration, timeout: Duration) {
    apart_on(Setup { storage: Limits::default(), ..Setup::of(8) }, async move |sim| {
        let mut partitions = Vec::new();
        for (name, replicas) in ["t", "u", "v"].into_iter().zip(placements) {
            partitions.push((written(sim, name, replicas).await.0, replicas[0]));
        }
        [A, B, C].into_iter().for_each(|broker| sim.delay_jobs(broker, JobKind::Wal, sync_takes));
        let (mut producers, outcomes) = (Vec::new(), Rc::new(RefCell::new(Vec::new())));
        for (partition, leader) in partitions.iter().cycle().take(count) {
            producers.push((sim.producer(partition).await, *leader));
        }
        for (mut producer, leader) in producers {
            (producer.least_record_bytes, producer.record_bytes) = (500_000, 500_001);
            producer.request_timeout = timeout;
            let outcomes = Rc::clone(&outcomes);
            sim.spawn(async move |_| {
                let outcome = producer.try_write_at(leader).await;
                outcomes.borrow_mut().push(outcome);
            });
        }
        sim.expect(timeout + secs(1), "all are answered", || outcomes.borrow().len() == count).await;
        assert_eq!(outcomes.borrow().iter().filter(|it| it.is_err()).count(), 0, "writes are refused");
        for (partition, _) in &partitions {
            assert_eq!(sim.state_of(partition).unwrap().in_sync().count(), 3);
        }
    });
}

#[test]
fn a_burst_that_overflows_the_links_is_not_refused() {
    burst(150, ms(100), secs(5));
}

#[test]
fn one_that_slow_disks_need_seconds_for_is_held_back_within_a_stock_clients_timeout() {
    for (count, millis) in [(400, 150), (300, 200), (200, 300), (150, 450)] {
        burst(count, ms(millis), secs(30));
    }
}

/// Each disk then writes three times what its broker takes on.
#[test]
fn nor_is_one_at_three_leaders_that_follow_each_other() {
    for (count, millis) in [(450, 70), (450, 150), (300, 250)] {
        burst_at(&[[A, B, C], [B, C, A], [C, A, B]], count, ms(millis), secs(30));
    }
}

/// See `journal/bugs/flood-refuses-writes.md`.
#[test]
#[should_panic(expected = "writes are refused")]
fn nor_is_one_that_the_disks_need_seconds_for() {
    burst(100, ms(600), secs(5));
}

/// Seed 78064033 of eaaf552. Each waiting request is looked at every few milliseconds, and here a turn has time for one.
#[test]
fn the_data_thread_rests_after_thousands_of_admin_requests_have_waited_for_a_read_index() {
    let lowered = [("node: the clients' part of a turn", 1)].into();
    apart_on(Setup { lowered, has_logins: true, ..Setup::of(8) }, async |sim| {
        sim.delay_metadata(A, ms(100));
        let junk = vec![Junk::Sample(ApiKey::CreatePartitions, 1)];
        let flood = Flood {
            tenant: mallory(),
            junk,
            topic: "t".into(),
            connections: 3000,
            pipelined: 1,
            reconnecting: 0.0,
        };
        sim.flood(A, &flood, ms(300)).await;
    });
}
