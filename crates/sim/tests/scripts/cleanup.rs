//! What must outlast the records that are deleted.

use shoal_sim::{Drive, ms};

use crate::cast::*;

#[test]
fn a_replica_built_after_a_deletion_recognises_the_retry_of_a_deleted_batch() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        // The write is committed and read, but its producer never hears so.
        producer.request_timeout = ms(1) / 10;
        assert!(producer.try_write_at(A).await.is_err());
        sim.consumer(&partition).read_to(2).await;
        sim.delete_records(A, &partition, 2).await.unwrap();

        sim.wipe(B, Drive::BOTH);
        sim.start(B);
        sim.settle().await;
        sim.crash(A);
        sim.start(A);
        sim.settle().await;
        assert_eq!(sim.leader_of(&partition), Some(B));
        assert_eq!(sim.consumer(&partition).start().await, 2);
        producer.request_timeout = FAILOVER;
        assert_eq!(producer.try_write_at(B).await, Ok(1));
    });
}
