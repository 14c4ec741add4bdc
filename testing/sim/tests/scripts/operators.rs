//! An operator asks a broker that is behind, or a request is held up on its way. Nothing is answered or done from the past.

use kafka_protocol::messages::DescribeConfigsRequest;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use shoal_base::BrokerId;
use shoal_sim::{Bookmark, Sim, Trouble, ms, secs};
use shoal_status::Health;

use crate::cast::*;

async fn set_retention(sim: &Sim, at: BrokerId, value: &str) -> Result<(), Trouble> {
    sim.configure_at(at, Some("t"), &[("retention.ms", Some(value.to_owned()))]).await
}

fn retention(sim: &Sim) -> String {
    sim.image().topic_named("t").unwrap().config.given["retention.ms"].clone()
}

#[test]
fn a_broker_whose_metadata_is_late_does_not_say_healthy() {
    apart(async |sim| {
        written(sim, "t", &[B, C]).await;
        assert_eq!(sim.status_at(A).await.unwrap().health, Health::Healthy);
        sim.delay_metadata(A, secs(4));
        sim.terminate(C);
        sim.expect(secs(1), "C has stopped", || !sim.image().is_live(C)).await;
        assert!(sim.image_of(A).unwrap().is_live(C) && sim.belief_of(A).quorum.controller.is_some());

        let status = sim.status_at(A).await.unwrap();
        assert_eq!((status.health, status.controller), (Health::Failing, None));
        assert!(sim.status_at(B).await.unwrap().controller.is_some());
    });
}

#[test]
fn a_request_whose_client_gave_up_while_its_broker_was_frozen_is_dropped() {
    apart(async |sim| {
        sim.create_partition_with("t", &[B, C], &[("retention.ms", "-1")]).await;
        sim.sleep(ms(100)).await;
        sim.pause(A);
        assert!(set_retention(sim, A, "1000").await.is_err());
        sim.resume(A);
        sim.expect_throughout(FOR_GOOD, "the retention stays", || retention(sim) == "-1").await;
    });
}

/// Its client may have committed more since, over another connection.
#[test]
fn so_is_a_commit_of_offsets() {
    apart(async move |sim| {
        let (partition, _) = written(sim, "t", &[B, C]).await;
        let bookmark = Bookmark { group: "g".into(), partition };
        let coordinator = sim.coordinator(&bookmark).await;
        let mut connection = sim.connect(coordinator);
        let confirmed = sim.commit(&mut connection, &bookmark).await.unwrap();
        sim.pause(coordinator);
        let given_up = bookmark.clone();
        let task = sim.spawn(async move |sim| _ = sim.commit(&mut connection, &given_up).await);
        sim.sleep(ms(20)).await;
        sim.cancel(task);
        sim.sleep(ms(20)).await;
        sim.resume(coordinator);
        sim.sleep(secs(1)).await;
        let found = sim.committed(&mut sim.connect(coordinator), &bookmark).await;
        assert_eq!(found, Ok(Some(confirmed)), "a commit that was given up has been carried out");
    });
}

/// The network has kept the commit since before the later one was sent, and delivers the close a moment after it.
#[test]
fn so_is_a_commit_that_arrives_ahead_of_its_close() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[B, C]).await;
        let bookmark = Bookmark { group: "g".into(), partition };
        let coordinator = sim.coordinator(&bookmark).await;
        let mut connection = sim.connect(coordinator);
        sim.commit(&mut connection, &bookmark).await.unwrap();
        sim.commit_late(connection, &bookmark, secs(1));
        let confirmed = sim.commit(&mut sim.connect(coordinator), &bookmark).await.unwrap();
        sim.sleep(secs(2)).await;
        let found = sim.committed(&mut sim.connect(coordinator), &bookmark).await;
        assert_eq!(found, Ok(Some(confirmed)), "a commit that was given up has been carried out");
    });
}

/// The later request changes nothing, so no entry tells of it.
#[test]
fn a_request_that_is_held_up_on_its_way_to_the_controller_does_not_undo_a_later_one() {
    apart(async |sim| {
        sim.create_partition_with("t", &[B, C], &[("retention.ms", "-1")]).await;
        sim.sleep(ms(100)).await;
        let controller = sim.controller().unwrap();
        // A gets its read index after 150 ms. By then, what it sends the controller takes three seconds.
        sim.delay_metadata(A, ms(150));
        sim.spawn(async |sim| _ = set_retention(&sim, A, "1000").await);
        sim.sleep(ms(145)).await;
        sim.delay_metadata(controller, secs(3));
        sim.sleep(ms(60)).await;
        sim.delay_metadata(controller, ms(0));
        sim.sleep(secs(2)).await;
        assert_eq!(retention(sim), "-1", "it is still on its way");

        set_retention(sim, B, "-1").await.unwrap();
        assert_eq!(sim.controller(), Some(controller));
        sim.expect_throughout(FOR_GOOD, "the retention stays", || retention(sim) == "-1").await;
    });
}

/// To its broker, a client whose close is lost looks like one that still waits.
#[test]
fn nor_does_one_that_is_held_at_a_broker_which_is_cut_off() {
    apart(async |sim| {
        sim.create_partition_with("t", &[B, C], &[("retention.ms", "-1")]).await;
        sim.sleep(secs(3)).await;
        let others = sim.all_but(&[A]);
        sim.cut(&[A], &others);
        sim.spawn(async |sim| _ = set_retention(&sim, A, "1000").await);
        sim.sleep(ms(1100)).await;
        set_retention(sim, B, "-1").await.unwrap();
        sim.repair(&[A], &others);
        sim.expect_throughout(FOR_GOOD, "the retention stays", || retention(sim) == "-1").await;
    });
}

#[test]
fn a_broker_that_has_not_heard_of_a_topic_does_not_say_that_there_is_none() {
    apart(async |sim| {
        sim.delay_metadata(A, ms(500));
        sim.create_partition_with("t", &[B, C], &[("retention.ms", "-1")]).await;
        assert!(sim.image_of(A).unwrap().topic_named("t").is_none());
        set_retention(sim, A, "600000").await.unwrap();
        assert_eq!(retention(sim), "600000");
    });
}

/// `None` if the broker gives no answer.
async fn described_retention(sim: &Sim, at: BrokerId) -> Option<String> {
    let topic = DescribeConfigsResource::default().with_resource_type(2).with_resource_name("t".into());
    let topic = topic.with_configuration_keys(Some(vec!["retention.ms".into()]));
    let request = DescribeConfigsRequest::default().with_resources(vec![topic]);
    let answer = sim.connect(at).call(&request, 4, secs(3)).await.ok()?;
    Some(answer.results[0].configs.first()?.value.as_deref()?.to_owned())
}

#[test]
fn a_broker_whose_metadata_is_late_describes_no_old_config() {
    apart(async |sim| {
        sim.create_partition_with("t", &[B, C], &[("retention.ms", "-1")]).await;
        assert_eq!(described_retention(sim, A).await.as_deref(), Some("-1"));
        sim.delay_metadata(A, secs(4));
        set_retention(sim, B, "600000").await.unwrap();
        assert_eq!(described_retention(sim, A).await, None);
    });
}

#[test]
fn a_broker_that_reaches_no_controller_describes_no_old_config() {
    apart(async |sim| {
        sim.create_partition_with("t", &[A, B], &[("retention.ms", "-1")]).await;
        sim.sleep(ms(100)).await;
        sim.isolate(&[A, B]);
        sim.sleep(secs(10)).await;
        set_retention(sim, C, "600000").await.unwrap();
        assert_ne!(described_retention(sim, A).await.as_deref(), Some("-1"), "an old config is described");
    });
}
