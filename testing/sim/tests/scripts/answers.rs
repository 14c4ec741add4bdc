//! Answers that a broker gives only in a rare state, or to a request that the seeded clients never send.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::{
    CreatePartitionsRequest, DeleteTopicsRequest, FetchRequest, ListGroupsRequest,
    ListPartitionReassignmentsRequest,
};
use shoal_base::{BrokerId, Offset};
use shoal_metadata::Topic;
use shoal_sim::{Bookmark, Drive, JobKind, Setup, Sim, TopicPartition, Trouble, ms, script, secs};

use crate::cast::*;

async fn fetch_error(sim: &Sim, at: BrokerId, partition: &TopicPartition, from: Offset) -> i16 {
    let wanted = FetchPartition::default().with_fetch_offset(from).with_partition_max_bytes(1 << 20);
    let topic = FetchTopic::default().with_topic(partition.topic_name()).with_partitions(vec![wanted]);
    let request = FetchRequest::default().with_max_wait_ms(10_000).with_min_bytes(1).with_topics(vec![topic]);
    sim.connect(at).call(&request, 12, FAILOVER).await.unwrap().responses[0].partitions[0].error_code
}

/// Returns a group's offset, once one has been committed.
async fn committed_once(sim: &Sim) -> Bookmark {
    let bookmark =
        Bookmark { group: "dispatch".into(), partition: sim.create_partition("t", &[BrokerId(0)]).await };
    while sim.commit(&mut sim.connect(sim.coordinator(&bookmark).await), &bookmark).await.is_err() {
        sim.sleep(ms(50)).await;
    }
    bookmark
}

/// A consumer that is told so jumps to the log's start or end, and reads records twice or never.
#[test]
fn a_deposed_leader_does_not_say_that_an_offset_is_past_the_end() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        assert_eq!(fetch_error(sim, A, &partition, 3).await, ResponseError::OffsetOutOfRange.code());
        sim.pause(A);
        sim.isolate(&[A]);
        producer.write().await;
        assert_eq!(producer.write().await, 2);
        sim.resume(A);
        assert_eq!(leader_in(&sim.image_of(A).unwrap(), &partition), Some(A), "A has not heard");
        assert_eq!(fetch_error(sim, A, &partition, 3).await, ResponseError::NotLeaderOrFollower.code());
    });
}

/// Here the old leader still hears a peer, so it does not take itself for cut off, and only its question can tell.
#[test]
fn nor_does_a_deposed_leader_whose_followers_do_not_answer_its_question() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        written(sim, "other", &[A, BrokerId(0)]).await;
        sim.delay_metadata(A, secs(60));
        sim.cut(&[A], &[B, C]);
        producer.write().await;
        assert_eq!(producer.write().await, 2);
        assert_eq!(leader_in(&sim.image_of(A).unwrap(), &partition), Some(A), "A has not heard");
        assert_eq!(fetch_error(sim, A, &partition, 3).await, ResponseError::NotLeaderOrFollower.code());
    });
}

/// A consumer that has read offset 1 in epoch 0 would take that for a truncation, and fail or read it again.
#[test]
fn a_deposed_leader_does_not_say_that_an_epoch_ended_before_a_record_that_was_read() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        written(sim, "other", &[B, BrokerId(0)]).await;
        sim.cut(&[B], &[A, C]);
        producer.enqueue(1).await;
        producer.work_for(ms(50)).await;
        sim.crash(A);
        let leads = |broker| leader_in(&sim.image_of(broker).unwrap(), &partition) == Some(broker);
        sim.expect(FAILOVER, "B leads without the record", || leads(B)).await;
        sim.delay_metadata(B, secs(60));
        sim.start(A);
        sim.expect(FAILOVER, "C leads with it", || leads(C)).await;
        sim.within(FAILOVER, "it is read", sim.consumer(&partition).read_to(2)).await;
        assert!(leads(B), "B has not heard");
        assert_eq!(sim.end_of_epoch(C, &partition, 0).await, Ok(2));
        let end = sim.end_of_epoch(B, &partition, 0).await;
        assert!(end.is_err(), "B says that the epoch ended at {end:?}");
    });
}

#[test]
fn nor_does_a_leader_end_its_own_epoch_after_a_record_that_its_successor_may_lack() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.isolate(&[A]);
        producer.enqueue(1).await;
        producer.work_for(ms(50)).await;
        assert_eq!(sim.log_of(A, &partition).unwrap().end, 2);
        let end = sim.end_of_epoch(A, &partition, 0).await;
        assert!(end != Ok(2), "A says that its epoch ends after a record that only it has");
    });
}

/// Java's consumer asks this before its first fetch.
#[test]
fn a_leader_that_is_left_alone_with_a_write_under_way_says_where_its_epoch_ends() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.pause(B);
        producer.enqueue(1).await;
        producer.work_for(ms(50)).await;
        sim.crash(B);
        sim.sleep(secs(10)).await;
        assert_eq!(sim.log_of(A, &partition).unwrap().end, 2);
        assert_eq!(sim.end_of_epoch(A, &partition, 0).await, Ok(1));
    });
}

#[test]
fn so_does_a_successor_that_is_alone_of_the_epoch_before() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.delay_jobs(A, JobKind::Wal, secs(1));
        producer.enqueue(1).await;
        producer.work_for(ms(50)).await;
        sim.crash(A);
        sim.sleep(secs(10)).await;
        assert_eq!(sim.log_of(B, &partition).unwrap().end, 2);
        assert_eq!(sim.end_of_epoch(B, &partition, 0).await, Ok(2));
    });
}

#[test]
fn no_client_may_write_to_delete_or_grow_the_topic_of_the_groups() {
    script(Setup::of(3), async |sim| {
        let bookmark = committed_once(sim).await;
        let partition = TopicPartition { topic: Topic::OF_GROUPS.into(), index: 0 };
        let (leader, refused) = (sim.leader_of(&partition).unwrap(), ResponseError::InvalidTopicException);

        // Otherwise the ledger would take a refusal for good for a broken promise.
        sim.waive(Topic::OF_GROUPS);
        assert_eq!(sim.producer(&partition).await.try_write_at(leader).await, Err(Trouble::Refused(refused)));
        assert_eq!(sim.delete_records(leader, &partition, 0).await, Err(Trouble::Refused(refused)));

        let delete = DeleteTopicsRequest::default().with_topic_names(vec![partition.topic_name()]);
        let answer = sim.connect(leader).call(&delete, 5, secs(2)).await.unwrap();
        assert_eq!(answer.responses[0].error_code, refused.code());

        let grown = CreatePartitionsTopic::default().with_name(partition.topic_name()).with_count(100);
        let grow = CreatePartitionsRequest::default().with_topics(vec![grown.with_assignments(None)]);
        let answer = sim.connect(leader).call(&grow, 3, secs(2)).await.unwrap();
        assert_eq!(answer.results[0].error_code, refused.code());

        let coordinator = &mut sim.connect(sim.coordinator(&bookmark).await);
        assert!(sim.committed(coordinator, &bookmark).await.unwrap().is_some());
    });
}

#[test]
fn a_broker_that_is_still_loading_its_groups_gives_no_list_of_them() {
    script(Setup::of(3), async |sim| {
        let bookmark = committed_once(sim).await;
        let coordinator = sim.coordinator(&bookmark).await;
        let list =
            async || sim.connect(coordinator).call(&ListGroupsRequest::default(), 4, FAILOVER).await.unwrap();
        assert_eq!(list().await.groups.len(), 1);

        // The commit cannot be replicated, so the coordinator drops its groups and waits to read them again.
        let followers = sim.all_but(&[coordinator]);
        followers.iter().for_each(|&follower| sim.hang_disk(follower, Drive::Logs));
        assert!(sim.commit(&mut sim.connect(coordinator), &bookmark).await.is_err());
        assert_eq!(list().await.error_code, ResponseError::CoordinatorLoadInProgress.code());
    });
}

#[test]
fn a_reassignment_is_listed_while_it_lasts() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B]).await;
        let request = ListPartitionReassignmentsRequest::default().with_topics(None);
        let list = async || sim.connect(A).call(&request, 0, secs(2)).await.unwrap().topics;
        sim.hang_disk(C, Drive::Logs);
        sim.reassign_at(A, &partition, Some(&[A, C])).await.unwrap();
        let listed = list().await.remove(0).partitions.remove(0);
        assert_eq!((listed.adding_replicas, listed.removing_replicas), (vec![C.0.into()], vec![B.0.into()]));

        sim.heal();
        sim.settle().await;
        assert!(list().await.is_empty());
    });
}

#[test]
fn a_drained_broker_that_was_forgotten_during_a_pause_starts_again_and_rejoins() {
    apart(async |sim| {
        written(sim, "t", &[A, B, C]).await;
        let run = sim.image().broker(A).unwrap().incarnation();
        sim.drain(A).await.unwrap();
        sim.sleep(secs(10)).await;
        sim.pause(A);
        sim.expect(secs(60), "it is forgotten", || sim.image().broker(A).is_none()).await;
        sim.resume(A);
        let has_rejoined = || sim.image().broker(A).is_some_and(|it| it.incarnation() != run && it.draining);
        sim.expect(FAILOVER, "it registers as a new broker, and stays drained", has_rejoined).await;
        sim.expect(secs(1), "it hears of that", || sim.image_of(A).is_some_and(|it| it.index > 0)).await;
        sim.cancel_drain(A).await.unwrap();
        assert!(!sim.image().broker(A).unwrap().draining);
    });
}

/// `journal/bugs/refused-write-takes-effect.md`. A sees the same in both runs, and must answer within 5 s.
#[test]
fn a_leader_cannot_tell_whether_a_write_that_it_refuses_will_take_effect() {
    for has_arrived in [false, true] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            sim.cut_one_way(&sim.all_but(&[A]), &[A]);
            if !has_arrived {
                sim.isolate(&[A]);
            }
            refusal(sim, &mut producer, A, secs(5)).await;
            sim.crash(A);
            let next_offset = sim.producer(&partition).await.write().await;
            assert_eq!(next_offset, 1 + i64::from(has_arrived));
        });
    }
}
