//! A coordinator's log has lost the end of a transaction, whose marker only one of its two partitions has.

use shoal_base::Marker;
use shoal_metadata::Event;
use shoal_replication::Waiter;

use super::*;

/// The first partition has these outcomes, of the open transaction and of those after it.
fn after_losing(outcomes: &[bool]) -> (Cluster, Producer) {
    let mut cluster = cluster();
    let mut producer = Producer::new(&mut cluster, Explicit);
    [0, 1].into_iter().for_each(|index| producer.write(&mut cluster, index).unwrap());
    for (number, &commits) in (1..).zip(outcomes) {
        let marker = Marker { producer: producer.me, number, commits, coordinator_epoch: 0 };
        cluster.brokers[0].replicas.append_marker(cluster.now, partition(0), marker, Waiter::NOBODY).unwrap();
    }
    cluster.commit([Record::LossRaised(Event::of_trouble(0, "records are given up".into()))]);
    cluster.hand_over(cluster.home(), Some(1));
    (cluster, producer)
}

fn readable_in_the_end(cluster: &mut Cluster) -> [(i32, bool); 2] {
    (0..15).for_each(|_| cluster.wait(1000));
    [0, 1].map(|index| cluster.readable(index))
}

#[test]
fn the_other_partition_gets_the_same_outcome_and_the_id_can_be_used_again() {
    for commits in [true, false] {
        let (mut cluster, _) = after_losing(&[commits]);
        assert_eq!(readable_in_the_end(&mut cluster), [(commits.into(), false); 2]);
        let mut next = Producer::new(&mut cluster, Explicit);
        next.write(&mut cluster, 0).unwrap();
        next.end(&mut cluster, true).unwrap();
        assert_eq!(cluster.readable(0), (i32::from(commits) + 1, false));
    }
}

#[test]
fn an_id_can_be_used_again_however_many_of_its_decisions_are_lost() {
    let (mut cluster, _) = after_losing(&[false; 5]);
    assert_eq!(Producer::new(&mut cluster, Explicit).write(&mut cluster, 0), Ok(()));
}

#[test]
fn an_alarm_about_something_else_disturbs_no_transaction() {
    let (mut cluster, mut producer) = after_losing(&[]);
    producer.end(&mut cluster, true).unwrap();
    assert_eq!(readable_in_the_end(&mut cluster), [(1, false); 2]);
}

/// `journal/bugs/given-up-transaction-state.md`
#[test]
#[should_panic(expected = "a transaction whose decision was lost has ended in part")]
fn a_lost_commit_is_found_behind_a_later_marker() {
    let readable = readable_in_the_end(&mut after_losing(&[true, false]).0);
    assert!(readable == [(1, false); 2], "a transaction whose decision was lost has ended in part");
}
