//! The metadata keeps only so many fences. A late request must not pass because the one that bars it has been forgotten.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{ApiVersionsRequest, DeleteTopicsRequest, TopicName};
use shoal_base::BrokerId;
use shoal_metadata::{EntityName, QuotaEntity, QuotaKey};
use shoal_sim::{Connection, Setup, Sim, ms, secs};

use crate::cast::*;

/// Of subjects, at least. Twice as many push any fence out.
const KEPT: usize = 8;

fn with_few_fences(story: impl AsyncFnOnce(&Sim) + 'static) {
    apart_on(Setup { lowered: [("metadata: subjects that are fenced", 1)].into(), ..Setup::of(8) }, story);
}

fn client(name: &str) -> QuotaEntity {
    QuotaEntity { user: EntityName::Absent, client_id: EntityName::Named(name.to_owned()) }
}

/// Has one connection at this broker decide so many other subjects, all in one request.
async fn decide_others(sim: &Sim, at: BrokerId, count: usize) {
    let unset = |n| Sim::quota_request(&client(&format!("{:?}.{n}", sim.now())), "producer_byte_rate", None);
    let request = unset(0).with_entries((0..count).flat_map(|n| unset(n).entries).collect());
    let answer = shake_hands(sim, at).await.call(&request, 1, secs(3)).await.unwrap();
    assert!(answer.entries.iter().all(|entry| entry.error_code == 0), "{answer:?}");
}

async fn shake_hands(sim: &Sim, at: BrokerId) -> Connection {
    let mut connection = sim.connect(at);
    connection.call(&ApiVersionsRequest::default(), 0, secs(2)).await.unwrap();
    connection
}

async fn delete_over(sim: &Sim, connection: &mut Connection) -> i16 {
    sim.waive("t");
    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![TopicName("t".into())]);
    connection.call(&deletion, 5, secs(3)).await.unwrap().responses[0].error_code
}

/// Seed 140039270 of e89a9c4e. The socket stays open, as at a proxy. The fence of the new topic's creation is forgotten
/// too, or only that of the old one's deletion.
#[test]
fn a_late_deletion_does_not_take_a_new_topic_however_much_was_decided_since() {
    for (before_creation, after_creation) in [(2 * KEPT, 1), (1, 2 * KEPT)] {
        with_few_fences(async move |sim| {
            sim.create_partition("t", &[B, C]).await;
            let mut late = shake_hands(sim, A).await;
            sim.sleep(secs(2)).await;
            sim.delete_topic("t").await;
            decide_others(sim, B, before_creation).await;
            while sim.create_again(B, "t", 3).await.is_err() {}
            decide_others(sim, B, after_creation).await;
            assert_eq!(delete_over(sim, &mut late).await, ResponseError::NotController.code());
            let mut again = shake_hands(sim, A).await;
            assert_eq!(delete_over(sim, &mut again).await, 0, "a client that asks again means the new topic");
        });
    }
}

#[test]
fn an_old_connection_deletes_a_topic_whose_name_is_new_at_the_first_try() {
    with_few_fences(async |sim| {
        let mut old = shake_hands(sim, A).await;
        sim.sleep(secs(2)).await;
        sim.create_partition("t", &[B, C]).await;
        decide_others(sim, B, 2 * KEPT).await;
        assert_eq!(delete_over(sim, &mut old).await, 0);
    });
}

/// Its client has closed the connection, and no broker could have known beforehand that the fence would be forgotten.
#[test]
fn a_request_that_is_held_up_on_its_way_to_the_controller_does_not_undo_a_forgotten_one() {
    with_few_fences(async |sim| {
        let (controller, key) = (sim.controller().unwrap(), QuotaKey::ProducerByteRate);
        let rate = || sim.image().quotas().rates(&client("c"))[key as usize];
        let mut late = shake_hands(sim, A).await;
        // A gets its read index after 150 ms. By then, what it sends the controller takes three seconds.
        sim.delay_metadata(A, ms(150));
        late.send(&Sim::quota_request(&client("c"), key.name(), Some(1)), 1);
        sim.sleep(ms(145)).await;
        sim.delay_metadata(controller, secs(3));
        sim.sleep(ms(60)).await;
        sim.delay_metadata(controller, ms(0));
        late.give_up();
        sim.sleep(secs(1)).await;
        assert_eq!(rate(), None, "it is still on its way");

        let removal = Sim::quota_request(&client("c"), key.name(), None);
        assert_eq!(sim.connect(B).call(&removal, 1, secs(1)).await.unwrap().entries[0].error_code, 0);
        decide_others(sim, B, 2 * KEPT).await;
        sim.expect_throughout(FOR_GOOD, "the quota stays removed", || rate().is_none()).await;
    });
}

#[test]
fn a_request_is_not_refused_for_the_fences_that_it_pushes_out_itself() {
    with_few_fences(async |sim| {
        for at in [A, B] {
            decide_others(sim, at, 10 * KEPT).await;
        }
    });
}
