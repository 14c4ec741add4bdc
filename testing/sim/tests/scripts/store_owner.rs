//! A clone of a cluster, which has its original's lineage, beside the original or in its place.

use std::cell::RefCell;
use std::rc::Rc;

use shoal_base::BrokerId;
use shoal_metadata::StoreTrouble;
use shoal_sim::{Sim, StoreWeather, TopicPartition, script, secs};

use crate::cast::*;
use crate::tiers::{tiered, with_store, write_and_trim};

async fn up_to_the_snapshot(sim: &Sim) -> TopicPartition {
    let (partition, mut producer) = tiered(sim, &sim.brokers()).await;
    write_and_trim(sim, &partition, &mut producer, 5).await;
    partition
}

async fn restart(sim: &Sim) {
    blackout(sim);
    sim.heal();
    sim.sleep(secs(3)).await;
    sim.settle().await;
}

/// Two runs of one seed are alike up to the snapshot. The second then finds the pulse as the first goes on writing it.
#[test]
fn a_clone_deletes_nothing_once_it_has_met_its_original_until_it_is_given_the_store() {
    let beats = Rc::new(RefCell::new(Vec::new()));
    let written = Rc::clone(&beats);
    script(with_store(3), async move |sim| {
        up_to_the_snapshot(sim).await;
        for _ in 0..45 {
            sim.sleep(secs(1)).await;
            let pulse = sim.copy_store().into_iter().filter(|it| it.0.ends_with("/pulse"));
            written.borrow_mut().push(pulse.collect());
        }
    });
    script(with_store(3), async move |sim| {
        let partition = up_to_the_snapshot(sim).await;
        let (objects, beats) = (sim.objects(), beats.take());
        let _original = sim.spawn(async move |sim: Sim| {
            for pulse in beats {
                sim.sleep(secs(1)).await;
                sim.add_to_store(pulse);
            }
        });
        restart(sim).await;
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 5).await.unwrap();
        sim.sleep(secs(90)).await;
        restart(sim).await;
        sim.sleep(secs(60)).await;
        assert_eq!(sim.objects(), objects, "the original has been down for long, and keeps its objects");
        assert_eq!(Vec::from_iter(sim.image().tiers.troubles.values()), [&StoreTrouble::NotOwned; 3]);

        let deed = format!("{}/owner/{}", sim.image().cluster.0, sim.image().lineage().deed());
        sim.add_to_store([(deed, Default::default())].into());
        sim.expect(secs(10), "the objects go", || sim.objects().is_empty()).await;
    });
}

#[test]
fn a_cluster_deletes_at_once_after_a_rolling_restart_and_unasked_after_a_blackout() {
    for (is_blackout, limit) in [(false, secs(3)), (true, secs(25))] {
        script(with_store(3), async move |sim| {
            let partition = up_to_the_snapshot(sim).await;
            for broker in sim.brokers() {
                sim.crash(broker);
                sim.start(broker);
                sim.sleep(secs(3)).await;
            }
            if is_blackout {
                restart(sim).await;
            }
            sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 5).await.unwrap();
            sim.expect(limit, "the objects go", || sim.objects().is_empty()).await;
        });
    }
}

/// `journal/bugs/moved-cluster-never-uploads-to-a-store-with-hiccups.md`
#[test]
fn a_store_that_is_never_well_for_long_is_taken_after_a_blackout() {
    script(with_store(3), async |sim| {
        let partition = up_to_the_snapshot(sim).await;
        let hiccups = sim.spawn(async |sim: Sim| {
            for (failing, seconds) in [(1.0, 2), (0.0, 10)].into_iter().cycle() {
                sim.set_store_weather(StoreWeather { failing, ..Default::default() });
                sim.sleep(secs(seconds)).await;
            }
        });
        restart(sim).await;
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 5).await.unwrap();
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
#[should_panic(expected = "the objects go")]
fn a_restarted_cluster_deletes_beside_a_cut_off_broker() {
    script(with_store(3), async |sim| {
        delete_after_a_restart_without(sim, |sim, it| sim.isolate(&[it])).await
    });
}
