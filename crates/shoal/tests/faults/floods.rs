//! Far more producer ids than the brokers have memory for.

use bytes::Bytes;
use kafka_protocol::ResponseError;

use crate::rig::{Broker, Cluster, Probe, Setup, flood, idempotent_batch, under_load, wait_for};

const BUDGET: u64 = 1 << 20;
const PARTITIONS: i64 = 8;
/// Remembering them in every partition would take thirteen times the budget.
const FLOOD: i64 = 15_000;
const STEADY: i64 = 1;
const BRIEF: i64 = 2;
/// The watched partition's preferred leader.
const LEADER: Broker = 1;

/// A producer's last batch, and the offset at which it was acknowledged.
struct Written(Bytes, i64);

#[test]
fn a_flood_of_producer_ids_stays_within_the_budget_and_no_retry_is_stored_twice() {
    under_load(Setup::of(3), |cluster| {
        let operate = |words: &[&str]| assert!(cluster.shoal(0, words).status.success(), "{words:?}");
        operate(&["settings", "set", &format!("producer.state.max.bytes={BUDGET}")]);
        operate(&["topic", "create", "others", "--partitions", &(PARTITIONS - 1).to_string()]);
        let mut probe = Probe::of_new_topic(cluster, "watched", &[LEADER, 0, 2]);
        let mut write = |producer, sequence| {
            let batch = idempotent_batch(producer, sequence);
            let offset = wait_for("it is written", || probe.write_batch(cluster, batch.clone()).ok());
            Written(batch, offset)
        };
        let steady = (0..20).map(|sequence| write(STEADY, sequence)).last().unwrap();
        let brief = write(BRIEF, 0);

        for topic in ["watched", "others"] {
            cluster.block_on(flood(&cluster.patient_client(), topic, 100..100 + FLOOD, 0));
        }
        for broker in cluster.everyone() {
            assert_within_budget(cluster, broker);
        }
        assert_retries_are_safe(cluster, &probe, &steady, &brief);
        cluster.await_status(0, &["Degraded", "refusing some writes after evicting producers"]);
        wait_for("it is counted", || {
            cluster.metric(LEADER, "shoal_refused_after_eviction_total").filter(|&it| it > 0.0)
        });
        cluster.await_alert("ShoalProducersRefused");
        cluster.await_ready();

        // A replica that is built after the batches were deleted learns of them only from its leader.
        let end = probe.await_acknowledgement(cluster);
        probe.delete_records(cluster, end);
        cluster.kill(&[LEADER]);
        cluster.disk(LEADER).wipe();
        cluster.start(&[LEADER]);
        cluster.await_healthy();
        cluster.await_ready();
        let mut probe = assert_retries_are_safe(cluster, &probe, &steady, &brief);

        // An evicted producer that has nothing to retry only shows that this batch is its earliest.
        let next = idempotent_batch(BRIEF, 1);
        assert_eq!(probe.write_batch(cluster, next.clone()), Err(ResponseError::RequestTimedOut));
        let offset = probe.write_batch(cluster, next.clone());
        assert!(offset.is_ok(), "{offset:?}");
        assert_eq!(probe.write_batch(cluster, next), offset);
    });
}

fn assert_within_budget(cluster: &Cluster, broker: Broker) {
    wait_for("it has evicted most of the flood", || {
        let evicted = cluster.metric(broker, "shoal_evicted_producers_total")?;
        (evicted > (PARTITIONS * FLOOD) as f64 * 0.9).then_some(())
    });
    assert!(cluster.metric(broker, "shoal_producer_state_bytes").unwrap() <= BUDGET as f64);
}

fn assert_retries_are_safe(cluster: &Cluster, watched: &Probe, steady: &Written, brief: &Written) -> Probe {
    let mut probe = watched.at(cluster, LEADER);
    let before = probe.await_acknowledgement(cluster);
    assert_eq!(probe.write_batch(cluster, steady.0.clone()), Ok(steady.1));
    assert_eq!(probe.write_batch(cluster, brief.0.clone()), Err(ResponseError::UnknownServerError));
    assert_eq!(probe.write(cluster), Ok(before + 1), "neither was stored again");
    probe
}
