//! Random events in random batches, against a ghost of who really holds the acknowledged writes.

use std::collections::BTreeMap;

use proptest::prelude::*;
use shoal_base::{BrokerId, LeaderEpoch, PartitionId};
use shoal_metadata::{Admin, LogReport, Partition, ReplicaState, Request};

use crate::world::{P, World, ids};

const BROKERS: i32 = 7;
const PARTITIONS: u32 = 6;

#[derive(Clone, Debug)]
enum Event {
    Fence(Vec<i32>),
    Restart(i32),
    Wipe(i32),
    Ask(i32, Request),
    Propose(PartitionId, Vec<i32>),
    Resign(PartitionId),
    Report(i32),
    Admin(Admin),
    Write,
    Wait(u64),
    NewTerm,
}

fn event() -> impl Strategy<Value = Event> {
    let broker = || 0..BROKERS;
    let brokers = |sizes| prop::sample::subsequence(Vec::from_iter(broker()), sizes).prop_shuffle();
    let partition = || (0..PARTITIONS).prop_map(|index| PartitionId { index, ..P });
    let request =
        prop::sample::select(vec![Request::Return, Request::Return, Request::DiskFull, Request::HandOver]);
    let admin = prop_oneof![
        (partition(), prop::option::of(brokers(2..5).prop_map(ids)))
            .prop_map(|(partition, replicas)| Admin::Reassign { partition, replicas }),
        partition().prop_map(Admin::ElectPreferred),
        (broker(), any::<bool>()).prop_map(|(id, cancel)| Admin::Drain { broker: BrokerId(id), cancel }),
    ];
    prop_oneof![
        2 => brokers(1..4).prop_map(Event::Fence),
        3 => broker().prop_map(Event::Restart),
        2 => broker().prop_map(Event::Wipe),
        3 => (broker(), request).prop_map(|(id, request)| Event::Ask(id, request)),
        1 => (broker(), partition()).prop_map(|(id, damaged)| Event::Ask(id, Request::ReportDamage(vec![damaged]))),
        6 => (partition(), brokers(3..8)).prop_map(|(id, members)| Event::Propose(id, members)),
        1 => partition().prop_map(Event::Resign),
        5 => broker().prop_map(Event::Report),
        3 => admin.prop_map(Event::Admin),
        4 => Just(Event::Write),
        2 => (0..8000u64).prop_map(Event::Wait),
        1 => Just(Event::NewTerm),
    ]
}

struct Chaos {
    world: World,
    /// How many of each partition's acknowledged writes each broker holds.
    held: BTreeMap<(PartitionId, BrokerId), i64>,
    acknowledged: BTreeMap<PartitionId, i64>,
}

impl Chaos {
    fn holds_all(&self, id: PartitionId, broker: BrokerId) -> bool {
        self.held.get(&(id, broker)).unwrap_or(&0) == self.acknowledged.get(&id).unwrap_or(&0)
    }

    fn exists(&self, broker: i32) -> bool {
        self.world.image.broker(BrokerId(broker)).is_some()
    }

    fn partition(&self, id: PartitionId) -> Partition {
        self.world.image.partition(id).unwrap().clone()
    }

    fn start(&mut self, broker: i32) {
        self.world.queue_start(broker, format!("rack{}", broker % 3));
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Fence(mut dead) => {
                dead.retain(|&broker| self.exists(broker));
                self.world.queue_verdict(dead);
            }
            Event::Restart(broker) => self.start(broker),
            Event::Wipe(broker) => self.wipe(broker),
            Event::Ask(broker, request) if self.exists(broker) => self.world.queue(broker, request),
            Event::Report(broker) if self.exists(broker) => self.report(broker),
            Event::Ask(..) | Event::Report(_) => {}
            Event::Propose(id, wanted) => {
                let partition = self.partition(id);
                let Some(leader) = partition.leader else { return };
                let members = Vec::from_iter(partition.brokers().filter(|broker| wanted.contains(&broker.0)));
                let end = self.acknowledged.get(&id).copied().unwrap_or(0);
                self.held.extend(members.iter().map(|&member| ((id, member), end)));
                self.world.queue(leader.0, Request::ChangeInSync(vec![self.world.proposal(id, members)]));
            }
            Event::Resign(id) => {
                let partition = self.partition(id);
                let Some(leader) = partition.leader else { return };
                for _ in 0..2 {
                    self.world.send(leader.0, Request::Resign(vec![(id, partition.epoch)]));
                    self.world.wait(600);
                }
            }
            Event::Admin(admin) => self.world.controller.handle_admin(0, admin),
            Event::Write => self.write(),
            Event::Wait(millis) => self.world.wait(millis),
            Event::NewTerm => self.world.replace_controller(),
        }
    }

    /// One forgetful disk at a time: every other in-sync copy must be whole.
    fn wipe(&mut self, broker: i32) {
        self.flush();
        let partitions = || self.world.image.partitions();
        if partitions().all(|(id, partition)| partition.in_sync().all(|member| self.holds_all(id, member))) {
            self.held.retain(|(_, holder), _| holder.0 != broker);
            self.start(broker);
            self.flush();
        }
    }

    fn report(&mut self, broker: i32) {
        let reports = self.world.image.partitions().map(|(id, partition)| {
            let end = self.held.get(&(id, BrokerId(broker))).copied().unwrap_or(0);
            LogReport {
                partition: id,
                epoch: partition.epoch,
                stamp: Some(LeaderEpoch(0)),
                start: 0,
                promised: 0,
                committed: 0,
                end,
                committed_within: None,
                last_epoch: None,
                tier_start: 0,
                was_trusted: false,
            }
        });
        self.world.queue(broker, Request::ReportLogs(reports.collect()));
    }

    /// A leader acknowledges what its whole in-sync set holds, with no proposal undecided.
    fn write(&mut self) {
        self.flush();
        for (id, partition) in
            self.world.image.partitions().filter(|(_, partition)| partition.leader.is_some())
        {
            let end = self.acknowledged.entry(id).or_default();
            *end += 1;
            self.held.extend(partition.in_sync().map(|member| ((id, member), *end)));
        }
    }

    fn flush(&mut self) {
        self.world.commit();
        self.world.wait(20);
        let image = &self.world.image;
        for (id, partition) in image.partitions() {
            assert!(partition.brokers().all(|broker| image.broker(broker).is_some()));
            assert!(partition.in_sync().filter(|&member| !self.holds_all(id, member)).count() <= 1);
            let trusted =
                || partition.replicas.iter().filter(|replica| replica.replica_state == ReplicaState::Trusted);
            assert!(trusted().all(|replica| self.holds_all(id, replica.broker)), "{id} lost a write");
            match partition.leader {
                Some(leader) => assert!(image.is_live(leader)),
                None => assert!(!trusted().any(|replica| image.is_live(replica.broker))),
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_history_loses_a_write_and_every_history_heals(
        batches in prop::collection::vec(prop::collection::vec(event(), 1..5), 1..60),
    ) {
        let mut chaos = Chaos { world: World::new(BROKERS, 3), held: [].into(), acknowledged: [].into() };
        chaos.world.create(1, PARTITIONS);
        chaos.world.set("rebuild.after.ms", "5000");
        for batch in batches {
            batch.into_iter().for_each(|event| chaos.happen(event));
            chaos.flush();
        }

        for broker in 0..BROKERS {
            chaos.start(broker);
            chaos.happen(Event::Admin(Admin::Drain { broker: BrokerId(broker), cancel: true }));
        }
        chaos.flush();
        (0..BROKERS).for_each(|broker| chaos.report(broker));
        chaos.flush();
        chaos.world.run_to_rest();
        for (_, partition) in chaos.world.image.partitions() {
            prop_assert!(!partition.is_moving() && partition.in_sync().count() == partition.replicas.len());
            prop_assert_eq!(partition.leader, partition.brokers().next());
        }
    }
}
