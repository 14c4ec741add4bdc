//! Transactions at a standby that have offsets of a mirrored topic.

use super::*;
use crate::mirrored::{TERM, edit_state, mirrored, term_of_topic};
use crate::standby::{begin_cut, finish_cut, promote, record_cut};

fn cut(cluster: &mut Cluster, number: u64) {
    let before = begin_cut(cluster);
    record_cut(cluster, number);
    finish_cut(cluster, before);
}

/// The transaction has offset 7, and a cut has confirmed that.
fn with_offsets(test: impl Fn(&mut Cluster, Producer)) {
    in_both_flows(|cluster, producer| {
        cluster.commit([mirrored(false)]);
        term_of_topic(cluster, TERM);
        if producer.flow == Explicit {
            assert_eq!(cluster.ask(0, 3, &producer.adding_offsets()).error_code, 0);
        }
        let connection = cluster.greet(0);
        cluster.send(connection, producer.version(), &producer.committing(7));
        cut(cluster, 1);
        let response = cluster.receive::<TxnOffsetCommitRequest>(connection, producer.version()).unwrap();
        assert_eq!(outcome(response.topics[0].partitions[0].error_code), Ok(()));
        test(cluster, producer);
    });
}

fn ended(cluster: &mut Cluster, producer: Producer, connection: Client) -> Option<Outcome> {
    cluster.receive::<EndTxnRequest>(connection, producer.version()).map(|it| outcome(it.error_code))
}

/// `journal/bugs/output-after-a-transactions-offsets-is-lost.md`
#[test]
fn a_commit_waits_for_a_cut_of_its_own_and_the_next_transaction_does_not() {
    with_offsets(|cluster, mut producer| {
        let connection = cluster.connect(0);
        assert_eq!(producer.send_end(cluster, connection, true), None);
        cut(cluster, 2);
        assert_eq!(ended(cluster, producer, connection), Some(Ok(())));
        assert_eq!(producer.end(cluster, true), Ok(()), "a repeat is answered at once");
        assert_eq!(cluster.ask(0, 3, &producer.adding_offsets()).error_code, 0);
        assert_eq!(producer.end(cluster, true), Ok(()));
    });
}

#[test]
fn a_later_coordinator_makes_the_commit_wait_too_but_no_abort() {
    with_offsets(|cluster, mut producer| {
        cluster.hand_over(cluster.home(), Some(1));
        let connection = cluster.connect(1);
        assert_eq!(producer.send_end(cluster, connection, true), None);
        cluster.wait(3100);
        assert_eq!(ended(cluster, producer, connection), Some(Err(CoordinatorLoadInProgress)));
        assert_eq!(producer.end(cluster, false), Ok(()));
    });
}

#[test]
fn a_commit_goes_in_after_a_promotion_unless_that_was_forced() {
    for (reused, told, offset) in [(vec![], Ok(()), 7), (vec![9], Err(ProducerFenced), -1)] {
        with_offsets(|cluster, mut producer| {
            edit_state(cluster, |it| it.reused = reused.clone());
            promote(cluster, 0);
            assert_eq!(producer.end(cluster, true), told);
            Producer::new(cluster, producer.flow);
            assert_eq!(cluster.stable_offset(), Ok(offset));
        });
    }
}
