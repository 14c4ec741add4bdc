//! Histories in which the brokers do right, and for which the checks once blamed them. See `journal/bugs/rare-seeds-stall.md`.

use shoal_base::BrokerId;
use shoal_sim::{TopicPartition, ms, secs};

use crate::cast::*;

/// Seed 150019622 of c22cd685.
#[test]
fn a_controller_that_is_cut_only_from_the_other_copy_may_go_on_leading() {
    apart(async |sim| {
        let other = BrokerId(0);
        sim.crash(other);
        sim.sleep(secs(3)).await;
        sim.start(other);
        sim.settle().await;
        let controller = sim.controller().unwrap();
        let (partition, mut producer) = written(sim, "t", &[controller, other]).await;
        sim.isolate(&[other]);
        sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(other)).await;
        sim.repair(&[other], &sim.all_but(&[controller, other]));
        sim.sleep(secs(40)).await;
        assert_eq!(sim.leader_of(&partition), Some(controller));
        assert!(producer.try_write_at(controller).await.is_err());
    });
}

/// Seed 110000703 of d6bdc8e.
#[test]
fn logs_that_were_blank_are_due_to_elect_only_once_a_leader_has_stamped_them() {
    apart(async |sim| {
        sim.go_unattended().await;
        let creation = sim.spawn(async |sim| _ = sim.create_partition("t", &[A, B, C]).await);
        let partition = TopicPartition { topic: "t".into(), index: 0 };
        [B, C].into_iter().for_each(|it| sim.pause(it));
        sim.sleep(ms(100)).await;
        sim.cancel(creation);
        [A, B, C].into_iter().for_each(|it| sim.cut_power(it));
        [B, C].into_iter().for_each(|it| sim.start(it));
        sim.sleep(secs(25)).await;
        assert_eq!(sim.leader_of(&partition), None);
        sim.start(A);
        while sim.leader_of(&partition).is_none() {
            sim.sleep(ms(1)).await;
        }
        sim.lose_requests(A, |_| true);
        sim.sleep(ms(10)).await;
        sim.crash(A);
        sim.lose_requests(A, |_| false);
        sim.sleep(secs(15)).await;
        assert!(sim.leader_of(&partition).is_some_and(|it| it != A));
    });
}

/// Seed 900005878 of bcb67db6.
#[test]
fn the_journals_copy_of_a_batch_that_is_damaged_in_its_segment_is_not_a_deleted_one() {
    shoal_sim::script(shoal_sim::Setup::of(3), async |sim| {
        let (partition, mut producer) = written(sim, "t", &sim.brokers()).await;
        (producer.least_record_bytes, producer.record_bytes) = (60, 60);
        while producer.write().await < 5 {}
        sim.sleep(secs(3)).await;
        sim.brokers()
            .into_iter()
            .skip(1)
            .zip(3..)
            .for_each(|(it, offset)| sim.damage_batch(it, &partition, offset));
    });
}
