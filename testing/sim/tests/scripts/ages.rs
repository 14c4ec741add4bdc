//! Things age only while a broker runs, and keep their age when they pass to another.

use shoal_base::BrokerId;
use shoal_sim::{Bookmark, Drive, Setup, Sim, TopicPartition, script, script_from_nothing, secs};

use crate::cast::*;

const DAY_MS: i64 = 86_400_000;
const ONE_MINUTE: &[(&str, &str)] = &[("retention.ms", "60000")];

fn start(sim: &Sim, broker: BrokerId, partition: &TopicPartition) -> Option<i64> {
    sim.log_of(broker, partition).map(|log| log.start)
}

fn set_all_clocks(sim: &Sim, error_ms: i64) {
    sim.brokers().into_iter().for_each(|broker| sim.set_wall_clock_error(broker, error_ms));
}

#[test]
fn clocks_wrong_together() {
    script_from_nothing(Setup::of(3), async |sim| {
        set_all_clocks(sim, 20 * DAY_MS);
        sim.heal();
        sim.settle().await;
        sim.sleep(secs(5)).await;
        let (partition, _) = written(sim, "t", &sim.brokers()).await;
        let is_kept = || start(sim, BrokerId(0), &partition) == Some(0);
        sim.expect_throughout(secs(360), "clocks that were wrong from the founding delete nothing", is_kept)
            .await;
    });
}

/// A broker with a new disk has no past of its own to go by.
#[test]
fn nor_do_they_on_a_rebuilt_copy() {
    script(Setup::of(3), async |sim| {
        let [rebuilt, other, _] = voters::<3>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[rebuilt, other]).await;
        set_all_clocks(sim, 20 * DAY_MS);
        sim.wipe(rebuilt, Drive::BOTH);
        sim.start(rebuilt);
        sim.settle().await;
        sim.expect(secs(120), "it leads again", || sim.leader_of(&partition) == Some(rebuilt)).await;
        producer.write().await;
        sim.expect_throughout(secs(360), "nothing goes early", || start(sim, rebuilt, &partition) == Some(0))
            .await;
    });
}

/// The record has been stored for 40 s of its minute by the time that `meanwhile` ends, or a little later.
fn goes_on_time_at_c(replicas: &'static [BrokerId], meanwhile: impl AsyncFn(&Sim) + 'static) {
    apart(async move |sim| {
        let partition = sim.create_partition_with("t", replicas, ONE_MINUTE).await;
        sim.producer(&partition).await.write().await;
        let due = sim.now() + secs(63);
        meanwhile(sim).await;
        sim.reassign(&partition, Some(&[C])).await.unwrap();
        sim.expect(FAILOVER, "C leads", || sim.leader_of(&partition) == Some(C)).await;
        assert_eq!(start(sim, C, &partition), Some(0));
        sim.expect(due - sim.now(), "the record goes on time", || start(sim, C, &partition) == Some(1)).await;
    });
}

#[test]
fn a_new_copy_on_a_new_disk_is_told_how_old_its_records_are() {
    goes_on_time_at_c(&[A, B], async |sim| {
        sim.sleep(secs(40)).await;
        sim.wipe(C, Drive::BOTH);
        sim.start(C);
        sim.settle().await;
    });
}

#[test]
fn so_is_a_replica_that_was_down() {
    goes_on_time_at_c(&[A, B, C], async |sim| {
        sim.crash(C);
        sim.sleep(secs(40)).await;
        sim.start(C);
        sim.settle().await;
    });
}

#[test]
fn an_offset_expires_by_the_time_of_all_its_coordinators_and_by_no_date() {
    script(Setup::of(3), async |sim| {
        let (partition, _) = written(sim, "t", &sim.brokers()).await;
        sim.configure_cluster(&[("offsets.retention.minutes", "2".to_owned())]).await;
        let bookmark = Bookmark { group: "g".into(), partition };
        let connect = async || sim.connect(sim.coordinator(&bookmark).await);
        let offset = sim.commit(&mut connect().await, &bookmark).await.unwrap();
        for (days, expected) in (1..).zip([Some(offset), Some(offset), None]) {
            sim.sleep(secs(50)).await;
            assert_eq!(sim.committed(&mut connect().await, &bookmark).await, Ok(expected));
            blackout(sim);
            set_all_clocks(sim, days * DAY_MS);
            sim.heal();
            sim.settle().await;
        }
    });
}
