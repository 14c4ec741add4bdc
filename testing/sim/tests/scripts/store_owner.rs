//! Which objects a cluster deletes: after a blackout, beside a clone, before the raise, and while its store is moved.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use shoal_base::{BrokerId, Offset, Version, Versions};
use shoal_metadata::{Relation, StoreTrouble};
use shoal_sim::{Producer, Setup, Sim, StoreWeather, TopicPartition, script, secs};
use shoal_status::Health;

use crate::cast::*;
use crate::tiers::{JOBS, await_trimming, tier_of, tiered, with_store, write_and_trim};

type Objects = BTreeMap<String, Bytes>;

async fn up_to_the_snapshot(sim: &Sim) -> (TopicPartition, Producer) {
    let (partition, mut producer) = tiered(sim, &sim.brokers()).await;
    write_and_trim(sim, &partition, &mut producer, 5).await;
    (partition, producer)
}

async fn restart(sim: &Sim) {
    blackout(sim);
    sim.heal();
    sim.sleep(secs(3)).await;
    sim.settle().await;
}

async fn delete_before(sim: &Sim, partition: &TopicPartition, start: Offset) {
    sim.delete_records(sim.leader_of(partition).unwrap(), partition, start).await.unwrap();
}

async fn health(sim: &Sim) -> Health {
    sim.status_at(BrokerId(0)).await.unwrap().health
}

async fn claim(sim: &Sim) -> Result<(), String> {
    sim.within(secs(60), "the claim ends", sim.claim_store()).await
}

fn relations(sim: &Sim) -> Vec<Relation> {
    sim.image().tiers.ownership.timelines.values().map(|it| it.relation).collect()
}

/// Two runs of one seed are alike up to the snapshot. The first goes on as the other copy, and the second is given what that has put.
fn beside_a_copy(
    copy: impl AsyncFnOnce(&Sim, TopicPartition, Producer) + 'static,
    original: impl AsyncFnOnce(&Sim, TopicPartition, Producer, Objects) + 'static,
) {
    let left = Rc::new(RefCell::new(Objects::new()));
    let found = Rc::clone(&left);
    script(with_store(3), async move |sim| {
        let (partition, producer) = up_to_the_snapshot(sim).await;
        let before = sim.copy_store();
        copy(sim, partition, producer).await;
        left.replace(sim.copy_store().into_iter().filter(|it| !before.contains_key(&it.0)).collect());
    });
    script(with_store(3), async move |sim| {
        let (partition, producer) = up_to_the_snapshot(sim).await;
        original(sim, partition, producer, found.take()).await;
    });
}

async fn upload_as_a_clone(sim: &Sim, partition: TopicPartition, mut producer: Producer) {
    sim.sleep(secs(1)).await;
    restart(sim).await;
    write_and_trim(sim, &partition, &mut producer, 8).await;
}

/// `journal/bugs/drill-deletes-production-objects.md`. A clone sees just this, if its original is silent.
#[test]
fn after_a_blackout_a_cluster_deletes_only_its_new_objects_until_the_store_is_claimed() {
    for deletes_topic in [false, true] {
        script(with_store(3), async move |sim| {
            let (partition, mut producer) = up_to_the_snapshot(sim).await;
            let older = sim.objects();
            restart(sim).await;
            write_and_trim(sim, &partition, &mut producer, 10).await;
            sim.within(secs(5), "all is read", sim.consumer(&partition).read_to(10)).await;
            assert_eq!(health(sim).await, Health::Healthy, "nothing is due yet");

            if deletes_topic {
                sim.delete_topic("t").await
            } else {
                delete_before(sim, &partition, 10).await
            }
            sim.expect(secs(5), "its own objects go", || sim.objects() == older).await;
            sim.sleep(secs(5)).await;
            let jobs = sim.tally_of(JOBS);
            sim.expect_throughout(secs(120), "the older ones stay", || sim.objects() == older).await;
            assert_eq!((health(sim).await, sim.tally_of(JOBS)), (Health::Degraded, jobs));

            claim(sim).await.unwrap();
            sim.expect(secs(3), "the older ones go", || sim.objects().is_empty()).await;
            assert_eq!(health(sim).await, Health::Healthy);
        });
    }
}

#[test]
fn a_claim_lasts_only_until_the_next_blackout_and_a_cut_object_waits_for_it_too() {
    script(with_store(3), async |sim| {
        let (partition, _) = up_to_the_snapshot(sim).await;
        sim.configure_cluster(&[("erasure.deadline.ms", "6000".to_owned())]).await;
        restart(sim).await;
        claim(sim).await.unwrap();
        restart(sim).await;
        let older = sim.objects();
        delete_before(sim, &partition, 1).await;
        sim.expect_throughout(secs(60), "the object stays whole", || sim.objects() == older).await;
        assert_eq!(health(sim).await, Health::Degraded);
        claim(sim).await.unwrap();
        sim.expect(secs(10), "it is erased", || !sim.objects().contains(&older[0])).await;
        sim.within(secs(5), "the rest is read", sim.consumer(&partition).read_to(5)).await;
    });
}

#[test]
fn retention_goes_on_behind_many_pages_of_unclaimed_objects() {
    let lowered = [("tier: bytes of an object", 1), ("tier: names in a page", 1)].into();
    script(Setup { lowered, ..with_store(3) }, async |sim| {
        let (partition, mut producer) = tiered(sim, &sim.brokers()).await;
        (producer.record_bytes, producer.least_record_bytes) = (300, 300);
        write_and_trim(sim, &partition, &mut producer, 300).await;
        let older = sim.objects();
        restart(sim).await;
        write_and_trim(sim, &partition, &mut producer, 400).await;
        sim.configure_topic("t", &[("retention.bytes", "3000".to_owned())]).await;
        sim.expect(secs(60), "the start moves on", || tier_of(sim).start > 380).await;
        sim.expect(secs(5), "its own objects go", || sim.objects().len() < older.len() + 20).await;
        assert_eq!(sim.objects()[..older.len()], older);
        claim(sim).await.unwrap();
        sim.expect(secs(5), "the older ones go", || sim.objects().len() < 20).await;
    });
}

#[test]
fn a_rolling_reboot_needs_no_claim() {
    script(with_store(3), async move |sim| {
        let (partition, _) = up_to_the_snapshot(sim).await;
        for broker in sim.brokers() {
            sim.cut_power(broker);
            sim.start(broker);
            sim.sleep(secs(3)).await;
            sim.settle().await;
        }
        delete_before(sim, &partition, 5).await;
        sim.expect(secs(3), "the objects go", || sim.objects().is_empty()).await;
    });
}

/// `journal/bugs/clone-at-the-same-addresses-uploads-at-first.md`
#[test]
fn a_running_cluster_neither_reads_nor_deletes_nor_is_alarmed_by_the_objects_of_a_clone() {
    beside_a_copy(upload_as_a_clone, async |sim, partition, mut producer, theirs| {
        let before = sim.objects();
        sim.add_to_store(theirs);
        let theirs = Vec::from_iter(sim.objects().into_iter().filter(|it| !before.contains(it)));
        assert!(!theirs.is_empty());
        write_and_trim(sim, &partition, &mut producer, 10).await;
        sim.expect(secs(1), "the clone is on record", || relations(sim).contains(&Relation::Clone)).await;

        restart(sim).await;
        claim(sim).await.unwrap();
        sim.within(secs(5), "all is read", sim.consumer(&partition).read_to(10)).await;
        delete_before(sim, &partition, 10).await;
        sim.expect(secs(5), "its own objects go", || sim.objects() == theirs).await;
        sim.delete_topic("t").await;
        sim.expect_throughout(secs(30), "the clone's stay", || sim.objects() == theirs).await;
        assert_eq!((health(sim).await, sim.image().losses().raised), (Health::Healthy, 0));
    });
}

/// `journal/bugs/unmet-drill-passes-for-a-forgotten-past.md`
#[test]
#[should_panic(expected = "the alarm is false")]
fn a_drill_that_is_first_met_after_a_blackout_raises_no_alarm_and_costs_no_record() {
    let harm = harm();
    beside_a_copy(upload_as_a_clone, async move |sim, partition, mut producer, theirs| {
        sim.add_to_store(theirs);
        let objects = sim.objects();
        sim.allow_alarms();
        restart(sim).await;
        write_and_trim(sim, &partition, &mut producer, 10).await;
        let image = sim.image();
        let alarms = Vec::from_iter(image.losses().texts());
        assert!(
            alarms.len() < 2
                && alarms
                    .iter()
                    .all(|it| it.contains("a drill has uploaded them, or the cluster has forgotten"))
        );
        harm.set(!alarms.is_empty());
        assert!(objects.iter().all(|it| sim.objects().contains(it)) && sim.set_aside_in_store().is_empty());
        sim.within(secs(5), "all is read", sim.consumer(&partition).read_to(10)).await;
    });
    assert!(!harm.get(), "the alarm is false");
}

/// `journal/bugs/clone-with-its-memory-is-the-original.md`
#[test]
#[should_panic(expected = "the clone has deleted the objects")]
fn a_clone_with_the_memory_of_its_voters_leaves_its_originals_objects_alone() {
    let harm = harm();
    let timeline = Rc::new(RefCell::new(None));
    let same = Rc::clone(&timeline);
    beside_a_copy(
        async move |sim, _, _| {
            timeline.replace(sim.image().tiers.ownership.current());
            sim.delete_topic("t").await;
            sim.sleep(secs(5)).await;
            harm.set(sim.objects().is_empty());
        },
        async move |sim, partition, _, _| {
            assert_eq!(sim.image().tiers.ownership.current(), same.take());
            sim.objects().iter().for_each(|it| sim.harm_object(it, |_| None));
            assert!(sim.timeout(secs(5), sim.fetch_remote_batches(&partition)).await.is_none());
            assert_eq!(sim.status_at(BrokerId(0)).await.unwrap().object_store.unwrap().bad_objects.len(), 1);
        },
    );
    assert!(!harm.get(), "the clone has deleted the objects");
}

#[test]
fn a_cluster_whose_store_another_has_claimed_deletes_nothing_more_and_says_so() {
    for uploads_first in [false, true] {
        beside_a_copy(
            async |sim, _, _| {
                restart(sim).await;
                claim(sim).await.unwrap();
            },
            async move |sim, partition, mut producer, theirs| {
                sim.add_to_store(theirs);
                let (older, timeline) = (sim.objects(), sim.image().tiers.ownership.current().unwrap());
                if uploads_first {
                    write_and_trim(sim, &partition, &mut producer, 10).await;
                    let of_timeline =
                        sim.objects().into_iter().filter(|it| it.contains(&timeline.to_string()));
                    assert_eq!(Vec::from_iter(of_timeline), older);
                }
                delete_before(sim, &partition, 5).await;
                sim.expect_throughout(secs(60), "they stay", || sim.objects().starts_with(&older)).await;
                assert!(sim.image().losses().texts().any(|it| it.contains("has claimed the object store")));
                sim.ask_as_shoal(BrokerId(0), r#""ask":"acknowledge_losses","through":1"#).await.unwrap();
            },
        );
    }
}

#[test]
fn before_the_raise_a_cluster_uploads_but_deletes_nothing() {
    script(Setup { versions: Versions::OF_VERSION_11, ..with_store(3) }, async |sim| {
        let (partition, mut producer) = up_to_the_snapshot(sim).await;
        write_and_trim(sim, &partition, &mut producer, 10).await;
        let older = sim.objects();
        delete_before(sim, &partition, 5).await;
        sim.expect_throughout(secs(60), "they stay", || sim.objects() == older).await;
        let status = sim.status_at(BrokerId(0)).await.unwrap();
        assert!(status.findings.iter().any(|it| it.what.contains("delete nothing")));

        for broker in sim.brokers() {
            sim.install(broker, Versions::SUPPORTED);
            restart_at_new_store(sim, broker).await;
        }
        sim.raise_version(Version::V12).await.unwrap();
        sim.expect_throughout(secs(30), "they wait for a claim", || sim.objects() == older).await;
        assert_eq!(health(sim).await, Health::Degraded);
        let id = sim.image().topic_named("t").unwrap().partitions().next().unwrap().0;
        assert!(sim.image().tiers.epochs_of(id).is_some(), "the older objects' epochs are on record");
        claim(sim).await.unwrap();
        sim.expect(secs(3), "they go", || sim.objects().len() < older.len()).await;
        sim.within(secs(5), "the rest is read", sim.consumer(&partition).read_to(10)).await;
    });
}

async fn restart_at_new_store(sim: &Sim, broker: BrokerId) {
    sim.point_at_new_store(broker);
    sim.crash(broker);
    sim.start(broker);
    sim.sleep(secs(3)).await;
    sim.settle().await;
}

/// `journal/bugs/most-brokers-keep-the-old-store.md`
#[test]
fn a_store_has_moved_only_once_every_broker_has_the_new_one_and_that_has_every_object() {
    script(with_store(3), async |sim| {
        let (partition, mut producer) = up_to_the_snapshot(sim).await;
        sim.copy_store_to_new_location();
        write_and_trim(sim, &partition, &mut producer, 10).await;
        sim.expect_bad_objects();
        let copied = sim.copy_store();
        for broker in sim.brokers() {
            restart_at_new_store(sim, broker).await;
            if broker != BrokerId(2) {
                assert_eq!(sim.ask_to_claim_store().await, None, "some broker has the old store");
            }
        }
        while producer.write().await < 14 {}
        sim.expect_throughout(secs(30), "the new store is only read", || sim.copy_store() == copied).await;
        let is_elsewhere = |it: &StoreTrouble| matches!(it, StoreTrouble::Elsewhere(_));
        assert_eq!(sim.image().tiers.troubles.values().filter(|it| is_elsewhere(it)).count(), 3);
        assert!(claim(sim).await.unwrap_err().contains("offsets 5 to 9 are missing"));
        assert_eq!(sim.image().tiers.ownership.location.as_deref(), Some("store 0"));

        sim.copy_old_store_again();
        claim(sim).await.unwrap();
        await_trimming(sim, &partition, 15).await;
        sim.within(secs(10), "all is read", sim.consumer(&partition).read_to(15)).await;
        sim.sleep(secs(5)).await;
        assert_eq!(health(sim).await, Health::Healthy);
    });
}

/// `journal/bugs/claim-accepts-a-garbled-copy.md`
#[test]
fn a_claim_reads_the_objects_of_a_moved_store() {
    script(with_store(3), async |sim| {
        let (partition, _) = up_to_the_snapshot(sim).await;
        sim.copy_store_to_new_location();
        sim.expect_bad_objects();
        for key in sim.objects() {
            sim.harm_object(&key, |it| Some([&[!it[0]], &it[1..]].concat().into()));
        }
        for broker in sim.brokers() {
            restart_at_new_store(sim, broker).await;
        }
        assert!(claim(sim).await.unwrap_err().contains("corrupt"));

        sim.copy_old_store_again();
        claim(sim).await.unwrap();
        sim.within(secs(60), "all is read", sim.consumer(&partition).read_to(5)).await;
    });
}

#[test]
fn a_claim_ends_with_its_reason_while_the_store_is_away_and_outlasts_its_controller() {
    script(with_store(3), async |sim| {
        up_to_the_snapshot(sim).await;
        restart(sim).await;
        sim.set_store_weather(StoreWeather { failing: 1.0, ..Default::default() });
        assert!(claim(sim).await.unwrap_err().contains("503"));
        sim.ask_to_claim_store().await.unwrap();
        sim.crash(sim.controller().unwrap());
        sim.heal_store();
        sim.heal();
        let owns_all = || sim.image().tiers.ownership.timelines.values().all(|it| it.is_owned);
        sim.expect(secs(30), "the next controller carries it out", owns_all).await;
    });
}

/// `journal/bugs/moved-cluster-never-uploads-to-a-store-with-hiccups.md`
#[test]
fn a_store_that_is_never_well_for_long_is_taken_after_a_blackout() {
    script(with_store(3), async |sim| {
        let (partition, mut producer) = up_to_the_snapshot(sim).await;
        let hiccups = sim.spawn(async |sim: Sim| {
            for (failing, seconds) in [(1.0, 2), (0.0, 10)].into_iter().cycle() {
                sim.set_store_weather(StoreWeather { failing, ..Default::default() });
                sim.sleep(secs(seconds)).await;
            }
        });
        restart(sim).await;
        write_and_trim(sim, &partition, &mut producer, 10).await;
        claim(sim).await.unwrap();
        delete_before(sim, &partition, 10).await;
        sim.expect(secs(90), "the objects go", || sim.objects().is_empty()).await;
        sim.cancel(hiccups);
        sim.heal_store();
    });
}

async fn delete_after_a_restart_without(sim: &Sim, leave_out: fn(&Sim, BrokerId)) {
    let pair = [0, 1].map(BrokerId);
    let (partition, mut producer) = tiered(sim, &pair).await;
    write_and_trim(sim, &partition, &mut producer, 5).await;
    leave_out(sim, BrokerId(2));
    sim.sleep(secs(15)).await;
    pair.into_iter().for_each(|it| sim.terminate(it));
    sim.expect(secs(60), "both stop", || pair.iter().all(|&it| !sim.is_up(it))).await;
    pair.into_iter().for_each(|it| sim.start(it));
    sim.within(secs(30), "the topic is deleted", sim.delete_topic("t")).await;
    sim.expect(secs(90), "the objects go", || sim.objects().is_empty()).await;
}

#[test]
fn a_restarted_cluster_deletes_beside_a_dead_broker() {
    script(with_store(3), async |sim| delete_after_a_restart_without(sim, Sim::cut_power).await);
}

/// `journal/bugs/cut-off-broker-holds-up-deletions.md`
#[test]
fn a_restarted_cluster_deletes_beside_a_cut_off_broker() {
    script(with_store(3), async |sim| {
        delete_after_a_restart_without(sim, |sim, it| sim.isolate(&[it])).await
    });
}
