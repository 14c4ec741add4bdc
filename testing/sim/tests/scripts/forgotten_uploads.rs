//! All metadata goes back, and a partition goes on without the uploads that it has forgotten.

use std::cell::Cell;
use std::rc::Rc;

use shoal_base::Offset;
use shoal_sim::{Producer, Sim, StoreWeather, TopicPartition, secs};

use crate::cast::*;
use crate::restores::back_up;
use crate::tiers::{TIERED, await_trimming, is_tier_proposal, tiered, with_store, write_and_trim};

/// A has offsets 0 to 4, and B has uploaded and trimmed 5 to 9. Every broker is left down.
async fn forget_a_move(sim: &Sim) -> TopicPartition {
    let (partition, mut producer) = tiered(sim, &[A]).await;
    write_and_trim(sim, &partition, &mut producer, 5).await;
    let backups = back_up(sim);
    sim.reassign(&partition, Some(&[B])).await.unwrap();
    sim.expect(FAILOVER, "it has moved", || sim.leader_of(&partition) == Some(B)).await;
    sim.crash(A);
    write_and_trim(sim, &partition, &mut producer, 7).await;
    write_and_trim(sim, &partition, &mut producer, 10).await;
    sim.sleep(secs(2)).await;
    blackout(sim);
    sim.waive_all();
    sim.restore_all_metadata(&backups);
    partition
}

/// A single copy waits for any broker that is unheard since a blackout.
async fn go_on_without_b(sim: &Sim) {
    sim.all_but(&[B]).into_iter().for_each(|broker| sim.start(broker));
    sim.sleep(secs(6)).await;
    sim.say_gone(B).await.unwrap();
    sim.sleep(secs(2)).await;
}

async fn expect_them_set_aside(sim: &Sim) {
    let offsets = || Vec::from_iter(sim.set_aside_in_store().iter().map(|it| it.header().base_offset()));
    sim.expect(secs(30), "an alarm is raised", || sim.image().losses().open() > 0).await;
    sim.within(secs(30), "the store is claimed", sim.claim_store()).await.unwrap();
    sim.expect(secs(30), "the copies are done", || sim.image().tiers.bad_objects.is_empty()).await;
    assert_eq!(offsets(), Vec::from_iter(5..10 as Offset));
}

#[test]
fn they_are_set_aside_with_one_alarm_although_nobody_remembers_them_and_nobody_writes() {
    apart_on(with_store(8), async |sim| {
        let partition = forget_a_move(sim).await;
        go_on_without_b(sim).await;
        expect_them_set_aside(sim).await;

        sim.crash(A);
        sim.start(A);
        sim.sleep(secs(8)).await;
        sim.scribble(&partition, 20).await;
        await_trimming(sim, &partition, 25).await;
        sim.delete_records(A, &partition, 25).await.unwrap();
        sim.expect(FOR_GOOD, "the objects go", || sim.objects().is_empty()).await;
        expect_them_set_aside(sim).await;
        assert_eq!(sim.image().losses().raised, 1);
    });
}

#[test]
fn they_outlast_a_deletion_that_passes_them_while_the_store_is_away() {
    apart_on(with_store(8), async |sim| {
        let partition = forget_a_move(sim).await;
        sim.set_store_weather(StoreWeather { failing: 1.0, ..StoreWeather::default() });
        go_on_without_b(sim).await;
        sim.scribble(&partition, 20).await;
        sim.delete_records(A, &partition, 25).await.unwrap();
        sim.crash(A);
        sim.heal_store();
        sim.start(A);
        sim.within(secs(30), "the store is claimed", sim.claim_store()).await.unwrap();
        sim.expect(secs(30), "the objects go", || sim.objects().is_empty()).await;
        expect_them_set_aside(sim).await;
    });
}

#[test]
fn a_leader_that_dies_before_the_alarm_or_amid_garbled_copies_leaves_both_to_the_next() {
    for is_heard in [false, true] {
        apart_on(with_store(8), async move |sim| {
            let partition = forget_a_move(sim).await;
            if is_heard {
                sim.set_store_weather(StoreWeather { garbling: 1.0, ..StoreWeather::default() });
            } else {
                sim.lose_requests(A, is_tier_proposal);
            }
            go_on_without_b(sim).await;
            sim.scribble(&partition, 20).await;
            sim.sleep(secs(3)).await;
            sim.crash(A);
            sim.lose_requests(A, |_| false);
            sim.heal_store();
            sim.start(A);
            expect_them_set_aside(sim).await;
        });
    }
}

#[test]
fn metadata_that_forgets_the_tiering_of_a_topic_raises_an_alarm_and_all_is_served_once_it_is_on_again() {
    apart_on(with_store(8), async |sim| {
        written(sim, "local", &[A]).await;
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let backups = back_up(sim);
        let config = TIERED.map(|(name, value)| (name, value.to_owned()));
        sim.configure_topic("t", &config).await;
        write_and_trim(sim, &partition, &mut producer, 10).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups);
        sim.heal();
        sim.expect(secs(30), "an alarm is raised", || sim.image().losses().open() > 0).await;
        sim.sleep(secs(10)).await;
        assert_eq!(sim.image().losses().raised, 1);

        sim.configure_topic("t", &config).await;
        sim.sleep(secs(3)).await;
        assert_eq!(sim.within(secs(10), "a replay", sim.fetch_remote_batches(&partition)).await.len(), 10);
    });
}

/// Two runs of one seed are alike up to the snapshot, and the second then finds the store as the first has left it.
fn revert_with_all_memory(go_on: impl AsyncFnOnce(&Sim, TopicPartition) + 'static) {
    async fn up_to_the_snapshot(sim: &Sim) -> (TopicPartition, Producer) {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        write_and_trim(sim, &partition, &mut producer, 5).await;
        (partition, producer)
    }
    let left = Rc::new(Cell::default());
    let found = Rc::clone(&left);
    apart_on(with_store(8), async move |sim| {
        let (partition, mut producer) = up_to_the_snapshot(sim).await;
        for end in 6..=10 {
            write_and_trim(sim, &partition, &mut producer, end).await;
        }
        left.set(sim.copy_store());
    });
    apart_on(with_store(8), async move |sim| {
        let (partition, _) = up_to_the_snapshot(sim).await;
        sim.add_to_store(found.take());
        sim.waive("t");
        go_on(sim, partition).await;
        expect_them_set_aside(sim).await;
        assert_eq!(sim.image().losses().raised, 1);
    });
}

#[test]
fn a_cluster_that_is_reverted_with_all_its_memory_serves_what_it_has_written_since() {
    revert_with_all_memory(async |sim, partition| {
        for (records, end) in [(3, 8), (4, 12)] {
            sim.scribble(&partition, records).await;
            await_trimming(sim, &partition, end).await;
        }
        let served = sim.within(secs(5), "a replay", sim.fetch_remote_batches(&partition)).await;
        assert_eq!(Vec::from_iter(served[5..].iter().map(|it| it.header().end_offset())), [8, 12]);
    });
}

async fn delete_unsent(sim: &Sim, partition: &TopicPartition, changes_leader: bool) {
    sim.configure_topic("t", &[("remote.log.copy.disable", "true".to_owned())]).await;
    sim.scribble(partition, 20).await;
    if changes_leader {
        sim.crash(A);
        sim.sleep(FAILOVER).await;
    }
    sim.delete_records(sim.leader_of(partition).unwrap(), partition, 25).await.unwrap();
    sim.expect(secs(30), "the objects go", || sim.objects().is_empty()).await;
}

#[test]
fn a_reverted_cluster_sets_its_forgotten_objects_aside_although_it_uploads_nothing() {
    revert_with_all_memory(async |sim, partition| delete_unsent(sim, &partition, false).await);
}

#[test]
fn the_next_leader_of_a_reverted_cluster_sets_them_aside_too() {
    revert_with_all_memory(async |sim, partition| delete_unsent(sim, &partition, true).await);
}

/// The first leader finds the rivals, and dies before its alarm is heard. The start then passes them, before any upload.
#[test]
fn no_announcement_hides_an_object_that_a_reverted_cluster_has_forgotten() {
    revert_with_all_memory(async |sim, partition| {
        sim.lose_requests(A, is_tier_proposal);
        sim.scribble(&partition, 20).await;
        sim.sleep(secs(5)).await;
        assert!(sim.image().losses().open() == 0, "the leader's alarm is lost");
        sim.configure_topic("t", &[("remote.log.copy.disable", "true".to_owned())]).await;
        sim.crash(A);
        sim.lose_requests(A, |_| false);
        sim.sleep(FAILOVER).await;
        delete_unsent(sim, &partition, false).await;
    });
}

#[test]
fn an_upload_that_was_never_recorded_goes_with_no_alarm_when_a_later_leaders_start_passes_it() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        sim.lose_requests(A, is_tier_proposal);
        while producer.write().await < 4 {}
        sim.expect(secs(5), "they are uploaded", || !sim.objects().is_empty()).await;
        sim.configure_topic("t", &[("remote.log.copy.disable", "true".to_owned())]).await;
        sim.crash(A);
        sim.lose_requests(A, |_| false);
        sim.sleep(FAILOVER).await;
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 5).await.unwrap();
        sim.expect(secs(30), "the objects go", || sim.objects().is_empty()).await;
        assert_eq!((sim.image().losses().raised, sim.set_aside_in_store().len()), (0, 0));
    });
}
