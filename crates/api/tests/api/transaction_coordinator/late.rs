//! A request whose client has closed its socket spoils no transaction, though the close never arrives.

use super::*;
use crate::groups::commit;

fn send_late<R: shoal_kafka_codec::Request>(cluster: &mut Cluster, over: Client, version: i16, request: &R) {
    cluster.gone.push(over.id);
    cluster.send(over, version, request);
    cluster.wait(1000);
}

#[test]
fn late_offsets_undo_no_later_ones_of_their_transaction() {
    in_both_flows(|cluster, mut producer| {
        let left = cluster.connect(0);
        producer.commit_offset(cluster, 3).unwrap();
        cluster.send(left, producer.version(), &producer.committing(2));
        cluster.wait(1000);
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(3));
    });
}

#[test]
fn a_late_plain_commit_or_deletion_drops_no_offsets_of_a_transaction() {
    in_both_flows(|cluster, mut producer| {
        let [committer, deleter] = [0, 0].map(|broker| cluster.connect(broker));
        cluster.ask(0, 9, &commit(&[(0, 0)]));
        producer.commit_offset(cluster, 1).unwrap();
        send_late(cluster, committer, 9, &commit(&[(0, 0)]));
        send_late(
            cluster,
            deleter,
            2,
            &DeleteGroupsRequest::default().with_groups_names(vec![GroupId(GROUP.into())]),
        );
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(1));
    });
}

#[test]
fn the_offsets_of_an_aborted_transaction_do_not_join_the_next() {
    for (version, is_closed) in [(1, true), (3, true), (3, false)] {
        let cluster = &mut cluster();
        let (mut producer, left) = (Producer::new(cluster, Explicit), cluster.connect(0));
        cluster.send(left, 0, &ApiVersionsRequest::default());
        cluster.ask(0, 3, &producer.adding_offsets());
        producer.end(cluster, false).unwrap();
        cluster.ask(0, 3, &producer.adding_offsets());
        cluster.gone.extend(is_closed.then_some(left.id));
        cluster.send(left, version, &producer.committing(50));
        cluster.wait(1000);
        producer.end(cluster, true).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(-1));
    }
}

#[test]
fn a_late_start_fences_nobody() {
    let cluster = &mut cluster();
    let left = cluster.connect(0);
    cluster.send(left, 0, &ApiVersionsRequest::default());
    let mut producer = Producer::new(cluster, Implicit);
    producer.write(cluster, 0).unwrap();
    send_late(cluster, left, 5, &init(None));
    assert_eq!(producer.end(cluster, true), Ok(()));
}

#[test]
fn kafkajs_commits_over_a_connection_that_is_older_than_its_coordinator_unless_it_has_closed_that() {
    for is_closed in [false, true] {
        let cluster = &mut cluster();
        let (mut producer, old) = (Producer::new(cluster, Explicit), cluster.connect(1));
        cluster.send(old, 0, &ApiVersionsRequest::default());
        producer.write(cluster, 0).unwrap();
        cluster.hand_over(cluster.home(), Some(1));
        let end = EndTxnRequest::default().with_transactional_id(id()).with_committed(true);
        cluster.gone.extend(is_closed.then_some(old.id));
        cluster.send(
            old,
            1,
            &end.with_producer_id(producer.me.id.into()).with_producer_epoch(producer.me.epoch),
        );
        cluster.wait(1000);
        assert_eq!(cluster.readable(0), (i32::from(!is_closed), is_closed));
    }
}
