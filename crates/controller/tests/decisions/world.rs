//! A controller, its image, and brokers that do as they are told. Every record is checked as it commits.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::time::{Duration, Instant};

use shoal_base::{
    BrokerId, DiskId, HealthReport, Incarnation, LeaderEpoch, Now, PartitionId, Sender, TopicId, Verdict,
    Versions,
};
use shoal_controller::Controller;
use shoal_metadata::{
    Admin, AgeClock, Delta, DiskMark, DiskUsage, Endpoint, Image, InSyncProposal, LogDisk, LogReport,
    NewPartitions, Partition, Record, RefusalKind, Registration, ReplicaState, Request, Topic, Usage,
    UsageReport,
};

/// The first partition of the first topic.
pub const P: PartitionId = PartitionId { topic: TopicId(0), index: 0 };

pub struct World {
    pub controller: Controller,
    pub image: Image,
    pub now: Now,
    pub commits: usize,
    pub leader_moves: usize,
    pub copies_begun: usize,
    /// The longest that `decide` has taken.
    pub slowest: Duration,
    /// The longest that it has taken over a usage report from every broker.
    pub reading_reports: Duration,
    /// The bytes of the partitions that are not empty.
    pub sizes: BTreeMap<PartitionId, u64>,
    /// Of the disks that are not all but endless.
    pub capacities: BTreeMap<BrokerId, u64>,
    /// The runs and the number of partitions that the controller has had reports of.
    reported: (u64, usize),
    incarnations: u64,
    pub age: AgeClock,
    /// Of the brokers that start from now on.
    pub versions: Versions,
}

pub fn ids(brokers: impl IntoIterator<Item = i32>) -> Vec<BrokerId> {
    brokers.into_iter().map(BrokerId).collect()
}

impl World {
    /// Broker `n` is in rack `n % racks`, and broker 0 is the controller.
    pub fn new(brokers: i32, racks: i32) -> Self {
        Self::with_racks((0..brokers).map(|id| id % racks))
    }

    pub fn with_racks(racks: impl IntoIterator<Item = i32>) -> Self {
        let (image, now, commits, leader_moves, copies_begun, slowest, incarnations) = Default::default();
        let (controller, reading_reports) =
            (Controller::new(BrokerId(0), 1, now, AgeClock::default()), Duration::ZERO);
        let mut world = Self {
            controller,
            image,
            now,
            commits,
            leader_moves,
            copies_begun,
            slowest,
            reading_reports,
            sizes: BTreeMap::new(),
            capacities: BTreeMap::new(),
            reported: (0, 0),
            incarnations,
            age: AgeClock::default(),
            versions: Versions::SUPPORTED,
        };
        world.image.version = Versions::SUPPORTED.oldest;
        (0..).zip(racks).for_each(|(id, rack)| world.queue_start(id, format!("rack{rack}")));
        world.commit();
        world
    }

    /// Three racks, with [`P`] on brokers 1, 2 and 3.
    pub fn with_one_partition(brokers: i32) -> Self {
        let mut world = Self::new(brokers, 3);
        world.create_as("t", NewPartitions::Assigned(vec![ids([1, 2, 3])])).unwrap();
        world
    }

    pub fn commit(&mut self) -> Vec<Result<(), RefusalKind>> {
        let mut replies = Vec::new();
        loop {
            let began = Instant::now();
            let decision = self.controller.decide(self.now, &self.image);
            self.slowest = self.slowest.max(began.elapsed());
            replies
                .extend(decision.replies.into_iter().map(|(_, reply)| reply.map_err(|refusal| refusal.kind)));
            if decision.records.is_empty() {
                assert!(
                    self.controller.deadline().is_none_or(|due| due > self.now.at),
                    "its driver would spin"
                );
                return replies;
            }
            self.commits += 1;
            self.image.index += 1;
            let is_forced = decision
                .records
                .iter()
                .any(|record| matches!(record, Record::LossRaised(alarm) if alarm.text.contains("override")));
            for record in decision.records {
                for (id, after) in &changes(&self.image, &record) {
                    let before = self.image.partition(*id).unwrap();
                    check_change(before, after, is_forced, self.now.unix_ms);
                    self.leader_moves += usize::from(before.leader != after.leader);
                    self.copies_begun += after.brokers().filter(|&id| before.replica(id).is_none()).count();
                }
                self.image.apply(record, &mut Delta::default());
                self.age.follow(self.now.at, &self.image);
            }
        }
    }

    /// The successor has followed the log, so its clock runs on from the last reading there.
    pub fn replace_controller(&mut self) {
        (self.controller, self.reported) = (Controller::new(BrokerId(0), 2, self.now, self.age), (0, 0));
    }

    /// Every live broker reports its disk, and no traffic.
    pub fn report_disks(&mut self) {
        let live = self.image.brokers().filter(|broker| broker.is_live());
        let mut reports: BTreeMap<_, _> = live.map(|broker| (broker.id(), UsageReport::default())).collect();
        for (id, partition) in self.image.partitions() {
            let stored_bytes = self.sizes.get(&id).copied().unwrap_or(0);
            for broker in partition.in_sync() {
                let Some(report) = reports.get_mut(&broker) else { continue };
                report.disk.stored_bytes += stored_bytes;
                if partition.leader == Some(broker) {
                    report.partitions.push((id, Usage { stored_bytes, ..Usage::default() }));
                }
            }
        }
        for (id, report) in reports {
            let (stored_bytes, capacity) =
                (report.disk.stored_bytes, self.capacities.get(&id).unwrap_or(&(1 << 50)));
            let disk = DiskUsage { stored_bytes, free_bytes: capacity.saturating_sub(stored_bytes) };
            self.controller.handle_usage(
                self.now,
                &self.image,
                self.sender(id.0),
                &UsageReport { disk, ..report },
            );
        }
        self.note_reports();
    }

    pub fn note_reports(&mut self) {
        self.reported = (self.incarnations, self.image.partition_count());
    }

    pub fn wait(&mut self, millis: u64) {
        if self.reported != (self.incarnations, self.image.partition_count()) {
            self.report_disks();
        }
        let end = self.now.at + Duration::from_millis(millis);
        while let Some(due) = self.controller.deadline().filter(|&due| due <= end) {
            self.now.at = self.now.at.max(due);
            self.commit();
        }
        self.now.at = end;
    }

    /// Lets time pass while every live replica catches up within a quarter of a second.
    pub fn run(&mut self, seconds: u64) {
        for _ in 0..seconds * 4 {
            self.queue_catch_ups();
            self.commit();
            self.wait(250);
        }
    }

    /// Runs until the controller has nothing left to wait for, and says how long that took.
    pub fn run_to_rest(&mut self) -> u64 {
        let rested = (1..2000).find(|_| {
            self.run(1);
            self.controller.deadline().is_none()
        });
        rested.expect("repair comes to an end")
    }

    pub fn queue_catch_ups(&mut self) {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (id, partition) in self.image.partitions() {
            let mut doubted =
                partition.replicas.iter().filter(|replica| replica.replica_state != ReplicaState::Trusted);
            if let Some(leader) = partition.leader
                && doubted.any(|replica| self.image.is_live(replica.broker))
            {
                let live = partition.brokers().filter(|&broker| self.image.is_live(broker));
                batches.entry(leader.0).or_default().push(self.proposal(id, live));
            }
        }
        batches.into_iter().for_each(|(leader, batch)| self.queue(leader, Request::ChangeInSync(batch)));
        self.queue_verifications();
    }

    /// Every trusted replica whose word a move waits for has read its copy through.
    pub fn queue_verifications(&mut self) {
        for (id, partition) in self.image.clone().partitions().filter(|(_, it)| it.is_narrowing()) {
            let trusted = partition.replicas.iter().filter(|it| it.replica_state == ReplicaState::Trusted);
            for replica in trusted.filter(|it| partition.awaits_word_of(it.broker)) {
                self.queue(replica.broker.0, Request::ReportVerified(vec![(id, partition.version)]));
            }
        }
    }

    pub fn verify(&mut self) {
        self.queue_verifications();
        self.commit();
    }

    pub fn sender(&self, broker: i32) -> Sender {
        self.image.broker(BrokerId(broker)).unwrap().registration.sender()
    }

    pub fn queue(&mut self, from: i32, request: Request) {
        self.controller.handle_request(self.now, self.sender(from), request);
    }

    pub fn send(&mut self, from: i32, request: Request) {
        self.queue(from, request);
        self.commit();
    }

    pub fn queue_start(&mut self, id: i32, rack: String) {
        self.queue_run(id, rack, false);
    }

    /// A restart whose machine remembers that the disk has lost nothing.
    pub fn resume(&mut self, id: i32) {
        self.queue_run(id, self.image.broker(BrokerId(id)).unwrap().rack().to_owned(), true);
        self.commit();
    }

    fn queue_run(&mut self, id: i32, rack: String, is_verified_restart: bool) {
        self.incarnations += 1;
        let registration = Registration {
            id: BrokerId(id),
            incarnation: Incarnation(self.incarnations),
            rack,
            floating_ip: None,
            client_endpoint: Endpoint { host: "localhost".to_owned(), port: 9092 },
            peer_address: ([127, 0, 0, 1], 9093).into(),
            disk: Some(LogDisk::new(DiskMark { id: DiskId(NonZero::<u32>::MIN), birth: None, frames: 0 })),
        };
        let replaces = self.image.broker(BrokerId(id)).map(|broker| broker.incarnation());
        self.controller.handle_request(
            self.now,
            registration.sender(),
            Request::Register {
                registration,
                replaces,
                versions: self.versions,
                listeners: Default::default(),
                is_verified_restart,
            },
        );
    }

    pub fn restart(&mut self, brokers: impl IntoIterator<Item = i32>) {
        for id in brokers {
            if id == 0 {
                self.controller.handle_own_restart(self.now);
            }
            self.queue_start(id, self.image.broker(BrokerId(id)).unwrap().rack().to_owned());
        }
        self.commit();
    }

    /// Brokers 0 to 2 pass for the voters.
    pub fn report_health(&mut self, from: i32, report: &HealthReport) {
        self.controller.handle_health(self.now, &self.image, &ids(0..3), self.sender(from), report);
        self.commit();
    }

    pub fn queue_verdict(&mut self, brokers: impl IntoIterator<Item = i32>) {
        let brokers = brokers.into_iter().map(|id| (BrokerId(id), self.sender(id).incarnation)).collect();
        self.controller
            .handle_verdict(self.now, Verdict { brokers, evidence: "silent to 3 witnesses".to_owned() });
    }

    pub fn fence(&mut self, brokers: impl IntoIterator<Item = i32>) {
        self.queue_verdict(brokers);
        self.commit();
    }

    pub fn proposal(
        &self,
        partition: PartitionId,
        members: impl IntoIterator<Item = BrokerId>,
    ) -> InSyncProposal {
        let members = members.into_iter().map(|id| (id, self.sender(id.0).incarnation)).collect();
        InSyncProposal { partition, version: self.image.partition(partition).unwrap().version, members }
    }

    pub fn propose(&mut self, from: i32, members: impl IntoIterator<Item = i32>) {
        self.send(from, Request::ChangeInSync(vec![self.proposal(P, ids(members))]));
        self.wait(20);
    }

    pub fn report(&mut self, from: i32, stamp: i32, end: i64) {
        let report = LogReport {
            partition: P,
            epoch: self.p().epoch,
            stamp: Some(LeaderEpoch(stamp)),
            start: 0,
            promised: 0,
            committed: 0,
            end,
            committed_within: None,
            last_epoch: None,
            tier_start: 0,
            was_trusted: false,
        };
        self.send(from, Request::ReportLogs(vec![report]));
    }

    pub fn admin(&mut self, admin: Admin) -> Result<(), RefusalKind> {
        self.controller.handle_admin(0, admin);
        let [reply] = self.commit()[..] else { panic!("one request has one reply") };
        reply
    }

    pub fn create_as(&mut self, name: &str, partitions: NewPartitions) -> Result<(), RefusalKind> {
        self.admin(Admin::CreateTopic { name: name.to_owned(), partitions, config: BTreeMap::new() })
    }

    pub fn create(&mut self, topics: u32, partitions: u32) {
        for _ in 0..topics {
            let name = format!("topic{}", self.image.next_topic_id());
            self.create_as(&name, NewPartitions::Placed { count: Some(partitions), copies: None }).unwrap();
        }
    }

    pub fn set(&mut self, name: &str, value: &str) {
        let changes = [(name.to_owned(), Some(value.to_owned()))].into();
        self.admin(Admin::ConfigureCluster { changes, replace: false }).unwrap();
    }

    pub fn p(&self) -> &Partition {
        self.image.partition(P).unwrap()
    }

    /// [`P`]'s replicas: `*` leads, `?` is suspect, `-` is behind, `+` arrives and `>` leaves.
    pub fn show(&self) -> String {
        let shown = self.p().replicas.iter().map(|replica| {
            let lead = if self.p().leader == Some(replica.broker) { "*" } else { "" };
            let (replica_state, reassignment_role) = (
                ["", "?", "-"][replica.replica_state as usize],
                ["", "+", ">"][replica.reassignment_role as usize],
            );
            format!("{}{lead}{replica_state}{reassignment_role}", replica.broker)
        });
        shown.collect::<Vec<_>>().join(" ")
    }

    pub fn last_event(&self) -> &str {
        &self.image.events().next_back().unwrap().text
    }

    pub fn rack(&self, broker: BrokerId) -> &str {
        self.image.broker(broker).unwrap().rack()
    }

    pub fn racks_of(&self, partition: &Partition) -> usize {
        partition.brokers().map(|broker| self.rack(broker)).collect::<BTreeSet<_>>().len()
    }

    pub fn copies(&self) -> Spread {
        self.spread(self.image.partitions().flat_map(|(_, partition)| partition.brokers()))
    }

    pub fn leaders(&self) -> Spread {
        self.spread(self.image.partitions().filter_map(|(_, partition)| partition.leader))
    }

    pub fn peers(&self) -> Spread {
        let pairs = self.image.partitions().flat_map(|(_, partition)| {
            partition
                .brokers()
                .flat_map(|a| partition.brokers().filter(move |&b| a != b).map(move |b| (a, b)))
        });
        self.spread(pairs.collect::<BTreeSet<_>>().into_iter().map(|(broker, _)| broker))
    }

    /// For each topic, its followers on brokers that lead none of it. A client would need a new connection for each.
    pub fn strange_followers(&self) -> Vec<usize> {
        let of_topic = |topic: &Topic| {
            let leaders = BTreeSet::from_iter(topic.partitions.iter().filter_map(|it| it.leader));
            topic.partitions.iter().flat_map(|it| it.brokers()).filter(|it| !leaders.contains(it)).count()
        };
        self.image.topics().map(of_topic).collect()
    }

    /// How often each live broker that is not draining is named.
    pub fn spread(&self, named: impl Iterator<Item = BrokerId>) -> Spread {
        let hosts = self.image.brokers().filter(|broker| broker.is_live() && !broker.draining);
        let mut counts: BTreeMap<_, _> = hosts.map(|broker| (broker.id(), 0)).collect();
        named.for_each(|broker| _ = counts.entry(broker).and_modify(|count| *count += 1));
        Spread { least: *counts.values().min().unwrap(), most: *counts.values().max().unwrap() }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Spread {
    pub least: u32,
    pub most: u32,
}

impl Spread {
    pub fn gap(&self) -> u32 {
        self.most - self.least
    }
}

fn check_change(before: &Partition, after: &Partition, is_forced: bool, unix_ms: i64) {
    const FORCED_EPOCH_STEP: i32 = 10_000;
    assert_eq!(after.version, before.version + 1);
    let removed = before.brokers().any(|broker| after.replica(broker).is_none());
    if before.leader != after.leader || removed {
        let winner = after.leader.and_then(|leader| before.replica(leader));
        let by_date = LeaderEpoch::at_date(unix_ms);
        let expected = match winner.is_some_and(|it| it.replica_state != ReplicaState::Trusted) {
            _ if is_forced => before.epoch.max(by_date).0 + FORCED_EPOCH_STEP,
            true if by_date.0 > 0 && before.epoch.0 >= by_date.0 + 1000 => {
                (by_date.0..).step_by(10_000).find(|&it| it > before.epoch.0).unwrap()
            }
            true => by_date.0.max(before.epoch.0 + 1),
            false => before.epoch.0 + 1,
        };
        assert_eq!(after.epoch.0, expected, "{before:?} to {after:?}");
    }
    assert!(after.epoch >= before.epoch);
    assert_eq!(after.brokers().collect::<BTreeSet<_>>().len(), after.replicas.len());
    assert!(after.in_sync().count() >= after.lowest_min_isr(), "{before:?} to {after:?}");
    assert!(
        after
            .leader
            .is_none_or(|leader| after.replica(leader).unwrap().replica_state == ReplicaState::Trusted)
    );
}

/// The partitions that a record changes, as they will be.
pub fn changes(image: &Image, record: &Record) -> Vec<(PartitionId, Partition)> {
    match record {
        Record::PartitionChanged(id, after) => vec![(*id, after.clone())],
        Record::PartitionsEdited(first, edits) => {
            let ids = (first.index..).map(|index| PartitionId { index, ..*first });
            let edited = ids.zip(edits).filter(|(_, edit)| !edit.is_none()).map(|(id, edit)| {
                let mut partition = image.partition(id).unwrap().clone();
                edit.apply(&mut partition);
                (id, partition)
            });
            edited.collect()
        }
        _ => Vec::new(),
    }
}
