//! A consumer group of real clients that reads the load's topic. `members.py` holds its checks.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::slice;
use std::time::Instant;

use shoal_client::{Edge, Group};
use shoal_local_cluster::Process;

use super::cluster::{client_address, note, test_folder};
use super::{Broker, Cluster, wait_for};
use crate::foreign;
use crate::limits::EVENTUALLY;

const GROUP: &str = "dispatch";

pub struct Members {
    process: Process,
    topic: String,
    /// The program keeps as many members as this file says.
    count_path: PathBuf,
    count: usize,
}

impl Members {
    /// The protocol is `classic` or `consumer`.
    pub fn start(cluster: &Cluster, protocol: &str, count: usize) -> Self {
        let topic =
            wait_for("the topic is known", || cluster.view_of(cluster.running()[0])?.name).to_string();
        let bootstrap: Vec<_> = cluster.everyone().into_iter().map(client_address).collect();
        let count_path = test_folder().join("members");
        let mut python = Command::new("python3");
        python.arg(foreign::source("clients/python/members.py"));
        python.args([&bootstrap.join(","), &topic, GROUP, protocol]).arg(&count_path);
        python.env("PYTHONPATH", foreign::fetched("python-client"));
        let process = Process::start(&mut python, test_folder().join("members.log")).unwrap();
        let mut members = Self { process, topic, count_path, count };
        members.resize(count);
        members
    }

    /// Returns at once, so the rebalance is still to come.
    pub fn resize(&mut self, count: usize) {
        note(format_args!("the group is to have {count} members"));
        self.count = count;
        fs::write(&self.count_path, count.to_string()).unwrap();
    }

    pub fn coordinator(&self, cluster: &Cluster) -> Broker {
        wait_for("the group has a coordinator", || describe(cluster, cluster.running()[0])).coordinator
    }

    /// Waits until the group is stable with all its members, and has committed all that was written before now.
    pub fn await_progress(&mut self, cluster: &Cluster, witness: Broker) {
        let ends = wait_for("every partition tells its end", || {
            let client = cluster.client_of(witness);
            let topics = cluster.block_on(client.metadata(Some(slice::from_ref(&self.topic)))).ok()?.topics;
            let ends = cluster.block_on(client.offsets(&topics, Edge::End));
            ends.into_values().next().filter(|ends| ends.len() == topics[0].partitions.len())
        });
        wait_for("the group is stable, and has committed that far", || {
            assert_eq!(self.process.exit_status(), None, "{}", self.process.output());
            let group = describe(cluster, witness)?;
            let has_passed = |(partition, end): (&i32, &i64)| {
                group.positions.iter().any(|it| it.partition == *partition && it.committed >= *end)
            };
            let is_stable = group.state == "Stable" && group.members.len() == self.count;
            (is_stable && ends.iter().all(has_passed)).then_some(())
        });
    }

    /// Lets all the members leave, and fails if any of their checks did.
    pub fn finish(mut self) {
        self.resize(0);
        let status = self.process.await_exit(Instant::now() + EVENTUALLY);
        assert!(status.is_some_and(|status| status.success()), "{status:?}: {}", self.process.output());
    }
}

fn describe(cluster: &Cluster, witness: Broker) -> Option<Group> {
    cluster.block_on(cluster.client_of(witness).groups(Some(GROUP))).ok()?.found.pop()
}
