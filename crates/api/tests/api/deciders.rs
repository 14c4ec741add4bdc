//! The order between the front and a decider that has a thread of its own. Here each test takes that thread's turns itself.

use shoal_kafka_codec::messages::ProduceRequest;
use shoal_metadata::{Delta, EntityName, QuotaEntity, Record};
use shoal_partitions::{Deciding, Notice};

use crate::cluster::{Broker, Client, Cluster, frame_of, partition};
use crate::produce::outcomes;
use crate::requests::{produce, small};

fn with_decider_away(broker: usize) -> (Cluster, Deciding) {
    let mut cluster = Cluster::new(1);
    let partitions = &mut cluster.brokers[broker].replicas.0;
    partitions.set_away(cluster.now, true);
    let deciding = partitions.deciding().remove(0);
    cluster.settle();
    (cluster, deciding)
}

/// The decider has no turn.
fn let_in_a_write(cluster: &mut Cluster, client: Client) {
    let request = shoal_api::Request::parse(frame_of(&produce(&[(0, &small())]), 9)).unwrap();
    let Broker { api, replicas, .. } = &mut cluster.brokers[client.broker];
    assert!(api.delay(cluster.now.at, client.id, &request, replicas.handle()).is_zero());
    api.handle_request(cluster.now, client.id, request, replicas.handle());
    replicas.0.send_orders();
}

fn end_of_log(cluster: &mut Cluster) -> i64 {
    let partitions = &mut cluster.brokers[0].replicas.0;
    let end = partitions.log(partition(0)).unwrap().end();
    partitions.give_back();
    end
}

/// The decider has no turn.
fn elect(cluster: &mut Cluster, broker: usize, leader: i32) {
    let (election, mut delta) = (cluster.election(0, leader), Delta::default());
    cluster.image.apply(election, &mut delta);
    cluster.image.index += 1;
    cluster.brokers[broker].replicas.0.handle_image(cluster.now, cluster.image.clone(), &delta);
}

#[test]
fn a_write_is_appended_under_the_image_that_let_it_in() {
    let (mut cluster, _) = with_decider_away(0);
    let client = cluster.connect(0);
    let_in_a_write(&mut cluster, client);
    assert_eq!(end_of_log(&mut cluster), 0, "a question leaves the write to the decider's thread");
    elect(&mut cluster, 0, 1);
    assert_eq!(end_of_log(&mut cluster), 1);
}

#[test]
fn the_front_hears_of_an_election_together_with_its_image() {
    let (mut cluster, _) = with_decider_away(1);
    elect(&mut cluster, 1, 1);
    let (now, handle) = (cluster.now, cluster.brokers[1].replicas.handle());
    assert!(handle.leading(partition(0)).is_ok());
    assert!(std::iter::from_fn(|| handle.next_notice(now)).any(|it| it == Notice::Elected(partition(0))));
}

#[test]
fn a_thread_that_has_lost_its_decider_is_woken_when_that_is_given_back() {
    let (mut cluster, mut deciding) = with_decider_away(0);
    let (now, client) = (cluster.now, cluster.connect(0));
    let_in_a_write(&mut cluster, client);
    assert!(!deciding.take_turn(|| now, || true).has_reported, "it was put down before its turn ended");
    assert_eq!(end_of_log(&mut cluster), 1);
    assert!(deciding.is_woken());
    assert!(deciding.take_turn(|| now, || false).has_reported);
    assert!(!deciding.is_woken());

    cluster.brokers[0].replicas.0.first();
    assert_eq!(deciding.take_turn(|| now, || false).deadline, None, "the front has it");
    cluster.brokers[0].replicas.0.give_back();
    assert!(deciding.is_woken());
    cluster.settle();
    assert_eq!(outcomes(&cluster.receive::<ProduceRequest>(client, 9).unwrap()), [(0, 0)]);
}

#[test]
fn a_write_is_charged_in_advance_and_refunded_if_nothing_is_stored() {
    for (broker, is_charged) in [(0, true), (2, false)] {
        let (mut cluster, _) = with_decider_away(broker);
        let anyone = QuotaEntity { user: EntityName::Default, client_id: EntityName::Absent };
        cluster.commit([Record::QuotasChanged(Box::new(anyone), [std::num::NonZero::new(20), None])]);
        let client = cluster.connect(broker);
        let_in_a_write(&mut cluster, client);
        let is_in_debt = |cluster: &mut Cluster| {
            let write = produce(&[(0, &small())]).with_acks(0);
            let (other, request) =
                (cluster.connect(broker), shoal_api::Request::parse(frame_of(&write, 9)).unwrap());
            let Broker { api, replicas, .. } = &mut cluster.brokers[broker];
            let is_held = !api.delay(cluster.now.at, other.id, &request, replicas.handle()).is_zero();
            cluster.hang_up(other);
            is_held
        };
        assert!(is_in_debt(&mut cluster));
        cluster.settle();
        assert!(cluster.frame(client).is_some());
        assert_eq!(is_in_debt(&mut cluster), is_charged);
    }
}
