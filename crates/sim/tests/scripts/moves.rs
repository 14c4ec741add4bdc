//! A copy arrives on a disk that has no room for it, and the controller's word comes too late.

use shoal_sim::{Sim, TopicPartition, secs};

use crate::cast::{A, B, C, FAILOVER, apart};

/// Each is of about 64 KB.
async fn write_batches(sim: &Sim, partition: &TopicPartition, count: u32) {
    let mut producer = sim.producer(partition).await;
    producer.record_bytes = 8000;
    for _ in 0..count {
        producer.enqueue(64).await;
        producer.flush().await;
    }
}

/// Seed 15000996 of 69e32b3.
#[test]
fn the_last_batch_that_it_takes_leaves_a_twentieth_of_the_disk_to_new_writes() {
    for room in (600_000..680_000).step_by(20_000) {
        apart(async move |sim| {
            let (resident, moving) =
                (sim.create_partition("r", &[C, B]).await, sim.create_partition("m", &[A, B]).await);
            write_batches(sim, &resident, 80).await;
            write_batches(sim, &moving, 20).await;
            sim.cut(&[A], &[C]);
            sim.reassign(&moving, Some(&[A, B, C])).await.unwrap();
            sim.expect(FAILOVER, "the move begins", || sim.log_of(C, &moving).is_some()).await;
            [A, C].into_iter().for_each(|broker| sim.delay_metadata(broker, secs(60)));
            sim.leave_room(C, room);
            // A round of C's store measures the disk.
            write_batches(sim, &resident, 1).await;
            sim.sleep(secs(3)).await;
            sim.mend(&[A], &[C]);
            sim.sleep(secs(10)).await;

            let [ours, theirs] = [C, A].map(|broker| sim.log_of(broker, &moving).unwrap().end);
            assert!(0 < ours && ours < theirs, "{ours} of {theirs} records came");
            let disk = sim.usage_of(C);
            assert!(disk.free_bytes >= disk.capacity() / 20, "{disk:?} is left of {room} bytes");
            sim.grow_disks();
        });
    }
}
