//! Balancing by load, with its real thresholds.

use std::thread::sleep;
use std::time::Duration;

use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::{AlterPartitionReassignmentsRequest, TopicName};
use shoal_bench::{Codec, Stream};
use shoal_client::Target;

use crate::rig::{Cluster, Load, Setup, wait_for, with_cluster};

/// The story ends its load sooner, but the disks have room for this.
const LONGEST_LOAD: Duration = Duration::from_secs(400);

/// Three partitions take 2 MB a second each, and their readers as much again.
fn freight() -> Stream {
    Stream {
        name: "load".into(),
        topics: 1,
        partitions: 3,
        producers: 3,
        rate: 300.0,
        value_bytes: 15_000..=25_000,
        keys: 100_000,
        zipf: 0.0,
        linger: Duration::ZERO,
        batch_bytes: 64 << 10,
        compression: Codec::None,
    }
}

/// Makes broker 0 the preferred leader of every partition.
fn assign_in_order(cluster: &Cluster, topic: TopicName) {
    let order = Some(Vec::from_iter((0..3).map(Into::into)));
    let assign =
        |index| ReassignablePartition::default().with_partition_index(index).with_replicas(order.clone());
    let topic = ReassignableTopic::default().with_name(topic).with_partitions((0..3).map(assign).collect());
    let request = AlterPartitionReassignmentsRequest::default().with_topics(vec![topic]);
    cluster.block_on(cluster.client_of(0).call_once(Target::Any, &request)).unwrap();
}

fn is_even(cluster: &Cluster) -> bool {
    let mut leaders = Vec::from_iter(cluster.leaders().into_values().map(|(leader, _)| leader));
    leaders.sort_unstable();
    leaders == [0, 1, 2]
}

#[test]
fn a_broker_that_leads_all_the_traffic_is_relieved_and_a_new_controller_keeps_it_so() {
    with_cluster(Setup { disk_bytes: 3 << 30, ..Setup::of(3) }, |cluster| {
        let load = Load::of(cluster, freight(), LONGEST_LOAD, Duration::from_secs(1));
        let topic = wait_for("the topic is known", || cluster.view_of(0)?.name);
        assign_in_order(cluster, topic);
        wait_for("one broker leads everything", || (cluster.led_by(0).len() == 3).then_some(()));

        wait_for("each broker leads one partition", || is_even(cluster).then_some(()));
        let controller = cluster.controller();
        cluster.await_count(&[controller], "shoal_load_moved_leaders_total");
        let events = cluster.run(0, "events");
        assert!(events.contains("broker 0 serves") && events.contains("load is being moved"), "{events}");
        wait_for("status shows traffic at every broker", || {
            let loads: serde_json::Value =
                serde_json::from_str(&cluster.run(0, "status --load --json")).ok()?;
            (0..3).all(|broker| loads[broker]["per_second"]["records_in"].as_u64() > Some(0)).then_some(())
        });

        cluster.cut_power(&[controller]);
        cluster.start(&[controller]);
        cluster.await_healthy();
        wait_for("each broker leads one partition again", || is_even(cluster).then_some(()));
        // Longer than it takes leadership to go back to a preferred replica.
        sleep(Duration::from_secs(5));
        assert!(is_even(cluster));
        let assigned = cluster.view_of(0).unwrap().partitions;
        assert!(assigned.iter().all(|partition| partition.replica_nodes.iter().map(|id| id.0).eq(0..3)));
        load.finish();
    });
}
