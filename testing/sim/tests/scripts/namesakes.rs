//! A topic is deleted, and its name is used again, while some broker has not heard of it.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::DeleteRecordsRequest;
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use shoal_base::{BrokerId, TopicId};
use shoal_groups::home_of;
use shoal_sim::{Bookmark, Sim, Trouble, ms, secs};

use crate::cast::*;

const HELD: Result<(), Trouble> = Err(Trouble::Refused(ResponseError::LeaderNotAvailable));

/// Returns a bookmark in it, and its id.
async fn old_topic(sim: &Sim, replicas: &[BrokerId]) -> (Bookmark, TopicId) {
    let (partition, _) = written(sim, "t", replicas).await;
    (Bookmark { group: "g".into(), partition }, sim.image().topic_named("t").unwrap().id)
}

async fn delete(sim: &Sim) {
    while sim.image().topic_named("t").is_some() {
        sim.delete_topic("t").await;
    }
}

fn goes_by(sim: &Sim, broker: BrokerId, topic: TopicId) -> bool {
    sim.image_of(broker).unwrap().topic(topic).is_some()
}

#[test]
fn a_cluster_that_is_well_gives_the_name_out_again_at_once() {
    apart(async |sim| {
        let (bookmark, _) = old_topic(sim, &[A, B, C]).await;
        sim.coordinator(&bookmark).await;
        for _ in 0..5 {
            delete(sim).await;
            assert_eq!(sim.within(ms(300), "it is created", sim.create_again(A, "t", 3)).await, Ok(()));
        }
    });
}

#[test]
fn a_name_is_held_while_all_replicas_of_its_topic_are_cut_off_together() {
    apart(async |sim| {
        let (bookmark, old) = old_topic(sim, &[A, B, C]).await;
        sim.isolate(&[A, B, C]);
        delete(sim).await;
        sim.sleep(FOR_GOOD).await;
        assert!(goes_by(sim, A, old));
        let created = sim.create_again(BrokerId(0), "t", 3).await;
        if created.is_ok() {
            sim.ask_by_reused_name(A, old, &bookmark).await;
        }
        assert_eq!(created, HELD);

        sim.heal();
        sim.settle().await;
        assert_eq!(sim.create_again(BrokerId(0), "t", 3).await, Ok(()));
    });
}

#[test]
fn one_follower_that_knows_frees_the_name_and_stops_its_leader() {
    apart(async |sim| {
        let (bookmark, old) = old_topic(sim, &[A, B, C]).await;
        written(sim, "other", &[C, B, A]).await;
        sim.delay_metadata(A, secs(60));
        delete(sim).await;
        assert_eq!(sim.create_again(BrokerId(0), "t", 3).await, Ok(()));
        sim.ask_by_reused_name(A, old, &bookmark).await;
        assert!(goes_by(sim, A, old));
    });
}

#[test]
fn a_name_is_held_while_a_coordinator_may_take_it_for_the_old_topic() {
    apart(async |sim| {
        let (mut bookmark, old) = old_topic(sim, &[B, C]).await;
        sim.coordinator(&bookmark).await;
        sim.settle().await;
        let image = sim.image();
        let is_at_a =
            |group: &String| image.partition(home_of(&image, group).unwrap()).unwrap().leader == Some(A);
        bookmark.group = (0..).map(|number| format!("g{number}")).find(is_at_a).unwrap().into();
        sim.delay_metadata(A, secs(60));
        delete(sim).await;
        // The wait ends by itself, once A has been demoted for its late metadata.
        let create = async { while sim.create_again(BrokerId(0), "t", 3).await.is_err() {} };
        sim.within(FAILOVER, "it is created", create).await;
        sim.ask_by_reused_name(A, old, &bookmark).await;
        assert!(goes_by(sim, A, old));
    });
}

#[test]
fn an_operator_may_take_a_name_that_is_held_and_that_raises_an_alarm() {
    apart(async |sim| {
        old_topic(sim, &[A]).await;
        sim.crash(A);
        delete(sim).await;
        assert_eq!(sim.create_again(B, "t", 3).await, HELD);
        sim.waive("t");
        sim.configure_cluster(&[("unclean.topic.recreation.enable", true.to_string())]).await;
        assert_eq!(sim.create_again(B, "t", 3).await, Ok(()));
        assert_eq!(sim.image().losses().open(), 1);
    });
}

#[test]
fn a_broker_that_was_drained_and_removed_holds_no_name_if_it_had_stopped() {
    apart(async |sim| {
        old_topic(sim, &[A]).await;
        sim.terminate(A);
        sim.expect(FAILOVER, "it exits", || !sim.is_up(A)).await;
        delete_and_drain(sim).await;
        assert_eq!(sim.create_again(B, "t", 3).await, Ok(()));
    });
}

#[test]
fn a_broker_that_was_drained_behind_a_cut_still_holds_a_name() {
    apart(async |sim| {
        let (_, old) = old_topic(sim, &[A]).await;
        sim.isolate(&[A]);
        delete_and_drain(sim).await;
        assert!(goes_by(sim, A, old));
        assert_eq!(sim.create_again(B, "t", 3).await, HELD);
    });
}

async fn delete_and_drain(sim: &Sim) {
    delete(sim).await;
    while sim.drain(A).await.is_err() {}
    sim.expect(secs(120), "it is forgotten", || sim.image().broker(A).is_none()).await;
}

/// Nor may it delete only up to its own end, and say that it has deleted all.
#[test]
fn a_deposed_leader_does_not_judge_the_offset_of_a_deletion() {
    for before in [2, -1] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            written(sim, "other", &[A, BrokerId(0)]).await;
            sim.delay_metadata(A, secs(60));
            sim.cut(&[A], &[B, C]);
            producer.write().await;
            assert_eq!(producer.write().await, 2);
            assert_eq!(leader_in(&sim.image_of(A).unwrap(), &partition), Some(A), "A has not heard");
            let wanted = DeleteRecordsPartition::default().with_offset(before);
            let topic =
                DeleteRecordsTopic::default().with_name(partition.topic_name()).with_partitions(vec![wanted]);
            let request = DeleteRecordsRequest::default().with_topics(vec![topic]);
            let answer = sim.connect(A).call(&request, 2, secs(30)).await.unwrap();
            assert_eq!(answer.topics[0].partitions[0].error_code, ResponseError::RequestTimedOut.code());
        });
    }
}
