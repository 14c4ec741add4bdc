//! What is deleted of a tiered topic stays deleted, and leaves its objects.

use shoal_base::{Batch, Offset};
use shoal_sim::{Drive, Sim, StoreWeather, TopicPartition, secs};

use crate::cast::*;
use crate::restores::back_up;
use crate::tiers::{TIERED, tier_of, tiered, with_store, write_and_trim};

/// Of each object, as far as it is sound.
fn record_counts(sim: &Sim) -> Vec<Offset> {
    let mut store = sim.copy_store();
    let count = |key: String| {
        let object = store.get_mut(&key).unwrap();
        std::iter::from_fn(|| Batch::split_from(object).ok())
            .map(|it| Offset::from(it.header().record_count()))
            .sum()
    };
    sim.objects().into_iter().map(count).collect()
}

#[test]
fn deleted_records_leave_their_object_and_their_batch_although_the_store_garbles_at_first() {
    for garbling in [0.0, 1.0] {
        apart_on(with_store(8), async move |sim| {
            let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
            sim.configure_at(A, None, &[("erasure.deadline.ms", Some("60000".to_owned()))]).await.unwrap();
            sim.waive("t");
            sim.scribble(&partition, 10).await;
            write_and_trim(sim, &partition, &mut producer, 15).await;
            assert_eq!(record_counts(sim), [15]);
            sim.set_store_weather(StoreWeather { garbling, ..StoreWeather::default() });
            for start in [3, 4] {
                sim.delete_records(A, &partition, start).await.unwrap();
                sim.sleep(secs(30)).await;
                assert_eq!(
                    sim.within(secs(2), "a replay", sim.fetch_remote_batches_from(&partition, start))
                        .await
                        .len(),
                    6
                );
            }
            sim.heal_store();
            for start in [5, 12] {
                sim.delete_records(A, &partition, start).await.unwrap();
                sim.expect(secs(60), "they are erased", || record_counts(sim) == [15 - start]).await;
            }
            assert_eq!(
                sim.within(secs(2), "a replay", sim.fetch_remote_batches_from(&partition, 12)).await.len(),
                3
            );
        });
    }
}

#[test]
fn a_record_that_is_deleted_before_its_batch_is_uploaded_never_reaches_the_store() {
    apart_on(with_store(8), async |sim| {
        let (partition, _) = tiered(sim, &[A, B, C]).await;
        sim.waive("t");
        sim.set_store_weather(StoreWeather { failing: 1.0, ..StoreWeather::default() });
        sim.scribble(&partition, 10).await;
        sim.delete_records(A, &partition, 3).await.unwrap();
        sim.sleep(secs(2)).await;
        sim.heal_store();
        sim.expect(secs(60), "it is uploaded", || !sim.objects().is_empty()).await;
        assert_eq!(record_counts(sim), [7]);
    });
}

fn forget_a_deletion(has_old_disk: bool, excuses_a_moment: bool) {
    apart_on(with_store(8), async move |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        write_and_trim(sim, &partition, &mut producer, 20).await;
        let (backups, old_disk) = (back_up(sim), sim.copy_disks(A));
        sim.delete_records(A, &partition, 5).await.unwrap();
        sim.sleep(secs(2)).await;
        blackout(sim);
        sim.allow_alarms();
        if excuses_a_moment {
            sim.waive("t");
        }
        sim.restore_all_metadata(&backups);
        if has_old_disk {
            sim.restore(&old_disk, &[Drive::Logs]);
        }
        sim.heal();
        sim.expect(secs(30), "the start is on record again", || tier_of(sim).start == 5).await;
        sim.sleep(secs(10)).await;
        assert_eq!(sim.earliest_offset(A, &partition).await.unwrap(), 5);
    });
}

#[test]
fn deleted_records_do_not_return_with_old_metadata() {
    forget_a_deletion(false, false);
}

#[test]
fn followers_tell_of_a_deletion_that_the_metadata_and_the_leader_have_forgotten() {
    forget_a_deletion(true, true);
}

#[test]
fn a_leader_that_has_forgotten_a_deletion_along_with_the_metadata_never_shows_it() {
    forget_a_deletion(true, false);
}

/// The simulator objects to any alarm about an object, and to any deletion of one that is needed.
#[test]
fn erasures_amid_failovers_and_a_troubled_store_cost_no_record_and_raise_no_alarm() {
    // One script may last only ten minutes.
    for first in [1, 76] {
        apart_on(with_store(8), async move |sim| {
            let ((partition, mut producer), mut dice) = (tiered(sim, &[A, B, C]).await, sim.dice());
            sim.configure_at(A, None, &[("erasure.deadline.ms", Some("1000".to_owned()))]).await.unwrap();
            write_and_trim(sim, &partition, &mut producer, 200).await;
            let (objects, well) = (sim.objects().len(), StoreWeather::default());
            let weathers = [
                well,
                StoreWeather { failing: 0.1, ..well },
                StoreWeather { delay: secs(4), ..well },
                StoreWeather { garbling: 0.5, delay: secs(1), ..well },
            ];
            for start in first..first + 75 {
                sim.set_store_weather(dice.pick(&weathers));
                let leader = sim.leader_of(&partition).unwrap_or(A);
                _ = sim.delete_records(leader, &partition, start).await;
                sim.timeout(secs(2), sim.fetch_remote_batches_from(&partition, start)).await;
                sim.sleep(dice.up_to(secs(6))).await;
                if dice.chance(0.3) {
                    sim.crash(leader);
                    sim.start(leader);
                    sim.sleep(secs(1)).await;
                }
            }
            sim.heal_store();
            let start = tier_of(sim).start;
            let left = || (sim.objects().len(), record_counts(sim).iter().sum::<Offset>());
            sim.expect(secs(90), "each record is left once", || left() == (objects, 200 - start)).await;
            let served =
                sim.within(secs(5), "a replay", sim.fetch_remote_batches_from(&partition, start)).await;
            assert!(start > first + 70 && served.len() as Offset == 200 - start);
        });
    }
}

/// Seed 910008733 of c9f946a4.
#[test]
fn records_of_a_topic_with_an_empty_cleanup_policy_can_be_deleted_and_leave_their_objects() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        sim.configure_cluster(&[("erasure.deadline.ms", "6000".to_owned())]).await;
        sim.configure_topic("t", &[("cleanup.policy", String::new())]).await;
        write_and_trim(sim, &partition, &mut producer, 20).await;
        sim.delete_records(A, &partition, 5).await.unwrap();
        assert_eq!(sim.earliest_offset(A, &partition).await.unwrap(), 5);
        sim.expect(secs(60), "they are erased", || record_counts(sim).iter().sum::<Offset>() == 15).await;
    });
}

/// B has missed a deletion, leads, and garbles its first upload once the topic is tiered. A, which has deleted, is left down.
async fn garble_what_another_has_deleted(sim: &Sim) -> TopicPartition {
    let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
    while producer.write().await < 2 {}
    sim.sleep(secs(1)).await;
    drop_follower(sim, &partition, B).await;
    sim.configure_topic("t", &[("retention.ms", "1000".to_owned())]).await;
    sim.expect(FOR_GOOD, "A deletes", || sim.log_of(A, &partition).unwrap().start == 3).await;
    sim.configure_topic("t", &[("retention.ms", "-1".to_owned())]).await;
    sim.waive("t");
    [A, C].into_iter().for_each(|broker| sim.crash(broker));
    sim.start(B);
    sim.sleep(secs(5)).await;
    sim.force_leader(&partition).await.unwrap();
    sim.set_store_weather(StoreWeather { garbling: 1.0, ..StoreWeather::default() });
    sim.configure_topic("t", &TIERED.map(|(name, value)| (name, value.to_owned()))).await;
    sim.expect(secs(30), "an upload is garbled", || !sim.objects().is_empty()).await;
    sim.set_store_weather(StoreWeather { failing: 1.0, ..StoreWeather::default() });
    partition
}

/// Reads from the partition's start, and returns whether that has led to an alarm about an object.
async fn finds_a_bad_object(sim: &Sim, partition: &TopicPartition) -> bool {
    sim.set_store_weather(StoreWeather::default());
    sim.sleep(secs(40)).await;
    sim.timeout(secs(10), sim.fetch_remote_batches_from(partition, tier_of(sim).start)).await;
    sim.sleep(secs(2)).await;
    !sim.image().tiers.bad_objects.is_empty()
}

/// `journal/bugs/other-false-alarms.md`
#[test]
fn a_garbled_upload_of_records_that_were_deleted_before_tiering_raises_no_alarm() {
    apart_on(with_store(8), async |sim| {
        let partition = garble_what_another_has_deleted(sim).await;
        sim.start(A);
        sim.expect(FAILOVER, "B deletes too", || sim.log_of(B, &partition).unwrap().start == 3).await;
        assert!(!finds_a_bad_object(sim, &partition).await, "nothing is lost, and there is an alarm");
        assert_eq!(tier_of(sim).start, 3);
    });
}

/// `journal/bugs/garbled-upload-passes-for-a-rotten-object.md`.
#[test]
#[should_panic(expected = "readers stop at records that had expired")]
fn after_a_blackout_a_corrupt_object_is_kept_and_stops_readers_only_if_its_records_count() {
    let harm = harm();
    for was_forgotten in [false, true] {
        apart_on(with_store(8), async move |sim| {
            sim.expect_bad_objects();
            let partition = if was_forgotten {
                let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
                sim.sleep(secs(2)).await;
                let backups = back_up(sim);
                write_and_trim(sim, &partition, &mut producer, 3).await;
                sim.objects()
                    .iter()
                    .for_each(|key| sim.harm_object(key, |it| Some(vec![0; it.len()].into())));
                blackout(sim);
                sim.waive_all();
                sim.restore_all_metadata(&backups);
                partition
            } else {
                let partition = garble_what_another_has_deleted(sim).await;
                blackout(sim);
                partition
            };
            let corrupt = sim.objects();
            sim.brokers().into_iter().for_each(|broker| sim.start(broker));
            sim.sleep(secs(10)).await;
            match (finds_a_bad_object(sim, &partition).await, was_forgotten) {
                (is_found, true) => assert!(is_found),
                (is_found, false) => harm.set(is_found),
            }
            assert!(corrupt.iter().all(|key| sim.objects().contains(key)));
        });
    }
    assert!(!harm.get(), "readers stop at records that had expired");
}
