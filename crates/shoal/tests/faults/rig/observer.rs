//! Watches the cluster as a client could, and waits for it.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kafka_protocol::messages::metadata_response::{MetadataResponsePartition, MetadataResponseTopic};
use kafka_protocol::messages::*;
use shoal_client::{Client, Config, Target};

use super::cluster::{client_address, note};
use super::{Broker, Cluster, load};
use crate::limits::EVENTUALLY;

const LOOK_EVERY: Duration = Duration::from_millis(50);

pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look() {
            note(format_args!("{what}"));
            return found;
        }
        assert!(start.elapsed() < EVENTUALLY, "it never came true that {what}");
        sleep(LOOK_EVERY);
    }
}

impl Cluster {
    /// A client that knows only this broker to begin with, and never tries twice.
    pub fn client_of(&self, broker: Broker) -> Client {
        let (request_timeout, patience) = (Duration::from_secs(2), Duration::ZERO);
        Client::new(Config { request_timeout, patience, ..Config::new(vec![client_address(broker)]) })
    }

    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    /// The load's topic as this broker sees it, if it answers.
    pub fn view_of(&self, broker: Broker) -> Option<MetadataResponseTopic> {
        let topics = self.block_on(self.client_of(broker).metadata(None)).ok()?.topics;
        topics.into_iter().find(|topic| topic.name.as_ref().is_some_and(|name| name.starts_with(load::TOPIC)))
    }

    /// Each partition's leader and epoch.
    pub fn leaders(&self) -> BTreeMap<i32, (Broker, i32)> {
        let view =
            wait_for("a broker names the leaders", || self.running().iter().find_map(|&id| self.view_of(id)));
        view.partitions.iter().map(|it| (it.partition_index, (it.leader_id.0, it.leader_epoch))).collect()
    }

    pub fn led_by(&self, broker: Broker) -> Vec<i32> {
        self.leaders()
            .into_iter()
            .filter(|(_, (leader, _))| *leader == broker)
            .map(|(index, _)| index)
            .collect()
    }

    pub fn controller(&self) -> Broker {
        let ask = |&id: &Broker| self.block_on(self.client_of(id).quorum_leader()).ok().map(|id| id.0);
        let running = self.running();
        wait_for("there is a controller", || running.iter().filter_map(ask).find(|id| running.contains(id)))
    }

    pub fn not_the_controller(&self) -> Broker {
        self.all_but(&[self.controller()])[0]
    }

    /// Waits until there are so many voters, all of them running.
    pub fn await_voters(&self, count: usize) -> Vec<Broker> {
        let log = describe_quorum_request::TopicData::default()
            .with_topic_name(TopicName("__cluster_metadata".into()))
            .with_partitions(vec![Default::default()]);
        let (request, running) = (DescribeQuorumRequest::default().with_topics(vec![log]), self.running());
        wait_for(&format!("{count} running brokers are the voters"), || {
            let answer = self.block_on(self.client_of(running[0]).call_once(Target::Any, &request)).ok()?;
            let voters = &answer.topics.first()?.partitions.first()?.current_voters;
            let voters: Vec<_> = voters.iter().map(|voter| voter.replica_id.0).collect();
            (voters.len() == count && voters.iter().all(|id| running.contains(id))).then_some(voters)
        })
    }

    /// Does the harm, after which every partition must have a leader among the other brokers within the
    /// limit, and then take writes.
    pub fn assert_failover(
        &mut self,
        victims: &[Broker],
        limit: Duration,
        harm: impl FnOnce(&mut Self, &[Broker]),
    ) {
        assert!(self.leaders().values().any(|(leader, _)| victims.contains(leader)), "they lead nothing");
        let (others, start) = (self.all_but(victims), Instant::now());
        harm(self, victims);
        self.await_each_partition(others[0], "others lead", |partition| {
            others.contains(&partition.leader_id.0)
        });
        assert!(start.elapsed() <= limit, "{victims:?} led for {:?} more, not {limit:?}", start.elapsed());
        self.await_writes(others[0]);
    }

    /// Every running broker sees three running copies of each partition in sync, under the leader that it
    /// should have, and each takes writes.
    pub fn await_whole(&mut self) {
        self.await_members();
        let running = self.running();
        for &witness in &running {
            self.await_each_partition(witness, "all is whole", |partition| {
                let (copies, in_sync) = (&partition.replica_nodes, &partition.isr_nodes);
                (copies.len(), in_sync.len(), partition.leader_id) == (3, 3, copies[0])
                    && in_sync.iter().all(|id| running.contains(&id.0))
            });
        }
        self.await_writes(running[0]);
    }

    /// Every partition commits a record that it had not.
    pub fn await_writes(&self, witness: Broker) {
        let ends = || -> Option<Vec<i64>> {
            let (view, client) = (self.view_of(witness)?, self.client_of(witness));
            let end = |index| self.block_on(client.end_offset(view.name.as_ref()?, index)).ok();
            (0..view.partitions.len() as i32).map(end).collect()
        };
        let before = wait_for("every partition tells its end", ends);
        wait_for("every partition takes writes", || {
            ends()?.iter().zip(&before).all(|(now, before)| now > before).then_some(())
        });
    }

    pub fn await_each_partition(
        &self,
        witness: Broker,
        what: &str,
        is_so: impl Fn(&MetadataResponsePartition) -> bool,
    ) {
        let look = || self.view_of(witness)?.partitions.iter().all(&is_so).then_some(());
        wait_for(&format!("broker {witness} sees that {what}"), look);
    }

    pub fn await_members(&mut self) {
        let running = self.running();
        wait_for("every broker lists those that run", || {
            self.assert_none_exited();
            let lists_all = |&id: &Broker| {
                let answer = self.block_on(self.client_of(id).metadata(Some(&[])));
                answer.is_ok_and(|answer| {
                    answer.brokers.iter().map(|it| it.node_id.0).eq(running.iter().copied())
                })
            };
            running.iter().all(lists_all).then_some(())
        });
    }
}
