//! What must outlast the records that are deleted.

use shoal_sim::{Drive, ms, secs};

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

#[test]
fn a_deletion_does_not_make_a_deposed_leaders_tail_pass_for_written() {
    apart(async |sim| {
        let (partition, mut refused) = written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A], &[B, C]);
        refusal(sim, &mut refused, A, secs(5)).await;
        sim.expect(FAILOVER, "A resigns", || sim.leader_of(&partition) != Some(A)).await;
        let mut other = sim.producer(&partition).await;
        assert_eq!(other.write().await, 1);
        assert_eq!(sim.log_of(A, &partition).unwrap().end, 2, "A has another record there");

        // A hears of the deletion, and then meets a leader that has not.
        let leader = sim.leader_of(&partition).unwrap();
        let knows = |broker| !sim.image_of(broker).unwrap().topic_named("t").unwrap().floors.is_empty();
        sim.delay_metadata(leader, secs(10));
        assert!(sim.delete_records(leader, &partition, 2).await.is_err(), "the answer is late too");
        sim.mend(&[A], &[B, C]);
        sim.sleep(secs(5)).await;
        assert!(knows(A) && !knows(leader));

        sim.heal();
        sim.settle().await;
        sim.expect(secs(60), "A leads again", || sim.leader_of(&partition) == Some(A)).await;
        sim.settle().await;
        assert_eq!(refused.try_write_at(A).await, Ok(2));
        assert_eq!(other.try_write_at(A).await, Ok(3));
    });
}
