//! What an operator reads in each kind of trouble. `UPDATE_EXPECT=1` writes down what is printed now.

use expect_test::expect;
use shoal_base::{BrokerId, Incarnation, PartitionId, TopicId, Version, Versions};
use shoal_metadata::{
    BrokerState, Delta, Endpoint, Partition, ReassignmentRole, Record, Registration, ReplicaState,
    TopicConfig, Unreadable, VoterStatus,
};
use shoal_status::{Health, Sample};

use super::describe;

/// Broker `n` is in rack `n % 3`, and partition `n` on it and the next two.
fn cluster(brokers: i32) -> Sample {
    let mut sample = Sample { me: BrokerId(0), registered: true, ..Sample::default() };
    sample.quorum.controller = Some(BrokerId(0));
    sample.quorum.voters = (0..3).map(|id| VoterStatus { id: BrokerId(id), log_end: None }).collect();
    let register = |id| {
        Record::BrokerRegistered(Box::new(Registration {
            id: BrokerId(id),
            incarnation: Incarnation(1),
            rack: format!("rack{}", id % 3),
            floating_ip: None,
            client_endpoint: Endpoint { host: format!("host{id}"), port: 9092 },
            peer_address: ([10, 0, 0, 1], 9093).into(),
            disk: None,
        }))
    };
    let partition = |first| Partition::new((first..first + 3).map(|id| BrokerId(id % brokers)));
    let topic = [
        Record::TopicCreated { id: TopicId(0), uuid: uuid::Uuid::nil(), name: "orders".into() },
        Record::PartitionsAdded(TopicId(0), (0..brokers).map(partition).collect()),
    ];
    apply(&mut sample, (0..brokers).map(register).chain(topic));
    sample
}

fn apply(sample: &mut Sample, records: impl IntoIterator<Item = Record>) {
    records.into_iter().for_each(|record| sample.image.apply(record, &mut Delta::default()));
}

fn edit(sample: &mut Sample, change: impl Fn(PartitionId, &mut Partition)) {
    for (id, mut partition) in Vec::from_iter(sample.image.partitions().map(|(id, it)| (id, it.clone()))) {
        change(id, &mut partition);
        apply(sample, [Record::PartitionChanged(id, partition)]);
    }
}

fn take_down(sample: &mut Sample, brokers: impl IntoIterator<Item = i32>, broker_state: BrokerState) {
    apply(sample, brokers.into_iter().map(|id| Record::HealthChanged(BrokerId(id), broker_state.into())));
    let image = sample.image.clone();
    edit(sample, |_, it| {
        it.leader = it.replicas.iter().map(|copy| copy.broker).find(|&id| image.is_live(id))
    });
}

fn shown(sample: &Sample) -> String {
    console::strip_ansi_codes(&describe(&sample.status(), false)).into_owned()
}

#[test]
fn an_upgrade_names_the_brokers_that_it_awaits_and_then_its_last_step() {
    let mut sample = cluster(3);
    sample.image.index = 1;
    let mut after_upgrade_of = |id| {
        let versions = Versions { oldest: Version(9), newest: Version(10) };
        apply(&mut sample, [Record::VersionsReported(BrokerId(id), versions)]);
        super::version(&sample.status()).unwrap()
    };
    assert_eq!(after_upgrade_of(0), "9; 10 awaits an upgrade of brokers 1, 2");
    assert_eq!(after_upgrade_of(1), "9; 10 awaits an upgrade of broker 2");
    assert_eq!(after_upgrade_of(2), "9; every broker is ready for `shoal raise-version 10`");
}

#[test]
fn a_lost_rack_among_three_hundred_brokers() {
    let mut sample = cluster(300);
    take_down(&mut sample, (1..300).step_by(3), BrokerState::Fenced);
    expect![[r#"
        Degraded. Every partition takes writes, but with less to spare.

        - All of rack1 (brokers 1, 4, 7, 10, 13, 16 and 94 more) is dead.
          Start what is down, and it catches up by itself. After 300 s its copies are rebuilt wherever racks allow.
        - No voter can be spared, and broker 1 may only be cut off.
          Restart no other broker meanwhile: that can stop writes, and a power cut would leave no controller until `shoal gone`. If it is dead, set silent.voter.wait.ms=0.
        - A copy is missing from all 300 partitions.
          No acknowledged write is lost, but another failure could stop writes there.

        cluster     -, as broker 0 sees it
        controller  broker 0
        voters      0, 1, 2
        partitions  300 in 1 topic, 300 short of a copy

        RACK   BROKERS  LEADERS  COPIES  STATE
        rack0      100      100     300  100 up
        rack1      100        0     300  100 dead
        rack2      100      200     300  100 up"#]].assert_eq(&shown(&sample));
}

#[test]
fn partitions_that_refuse_writes() {
    let mut sample = cluster(6);
    take_down(&mut sample, [3, 4], BrokerState::Fenced);
    take_down(&mut sample, [1], BrokerState::Full);
    apply(&mut sample, [Record::DrainingChanged(BrokerId(4), true)]);
    edit(&mut sample, |id, partition| {
        if id.index == 3 {
            (partition.leader, partition.replicas[2].replica_state) = (None, ReplicaState::Suspect);
        }
    });
    expect![[r#"
        Failing. Writes are refused on 3 of 6 partitions.

        - Restarted copies wait for brokers 3, 4, which may hold more.
          Bring back what is missing, or go on without it: `shoal gone 3 4`. That loses any acknowledged write that the other disks have forgotten, as after a return to a snapshot.
        - No leader for 1 partition; orders-3 is waiting for broker 3 and broker 4 to return: broker 5 has restarted or found damage, and may lack writes.
          They can be neither written nor read meanwhile.
        - Too few copies with disk space to take writes on 1 partition.
          Delete a topic, shorten retention or grow the disks. The first two work with no byte free.
        - Too few copies in sync to take writes on 1 partition.
          Bring back a broker that holds a copy. Until it has caught up, reads too may stop short of the end.
        - Brokers 3, 4 are dead.
          Start what is down, and it catches up by itself. After 300 s its copies are rebuilt wherever racks allow.
        - Broker 1 is out of disk space.
          Free some space or shorten retention; service resumes by itself.
        - Broker 5 is catching up.
          A copy cannot catch up while its partition has no leader.
        - A copy is missing from 3 of 6 partitions.
          No acknowledged write is lost, but another failure could stop writes there.
        - Broker 4 is being drained.
          `shoal drain ID` shows how far it has come.

        cluster     -, as broker 0 sees it
        controller  broker 0
        voters      0, 1, 2
        partitions  6 in 1 topic, 1 offline, 2 read-only, 3 short of a copy

        BROKER  RACK   STATE        ADDRESS     LEADERS  COPIES  NOTES
             0  rack0  up           host0:9092        1       3  controller
             3  rack0  dead         host3:9092        0       3
             1  rack1  full         host1:9092        1       3  voter
             4  rack1  dead         host4:9092        0       3  draining
             2  rack2  up           host2:9092        1       3  voter
             5  rack2  catching up  host5:9092        2       3"#]].assert_eq(&shown(&sample));
}

#[test]
fn a_dead_voter_whose_process_has_exited_and_a_copy_that_nobody_has_vouched_for() {
    let mut sample = cluster(3);
    take_down(&mut sample, [2], BrokerState::Fenced);
    sample.quorum.anchors = vec![BrokerId(0), BrokerId(1)];
    edit(&mut sample, |id, partition| {
        if id.index == 0 {
            partition.replicas[1].replica_state = ReplicaState::Suspect;
        }
    });
    expect![[r#"
        Failing. Writes may be refused on 1 of 3 partitions.

        - Writes depend on a restarted or damaged copy on 1 partition.
          They wait while it catches up. A damaged copy takes writes, and is mended from any copy that is up.
        - Broker 2 is dead.
          Start what is down, and it catches up by itself. After 300 s its copies are rebuilt wherever racks allow.
        - Broker 1 is catching up.
          There is nothing to do.
        - A copy is missing from 2 of 3 partitions.
          No acknowledged write is lost, but another failure could stop writes there."#]].assert_eq(shown(&sample).split_once("\n\ncluster").unwrap().0);
}

#[test]
fn a_damaged_copy_is_named_and_takes_writes() {
    let mut sample = cluster(3);
    take_down(&mut sample, [2], BrokerState::Stopped);
    let damaged = PartitionId { topic: TopicId(0), index: 0 };
    edit(&mut sample, |id, partition| {
        if id == damaged {
            partition.replicas[1].replica_state = ReplicaState::Suspect;
        }
    });
    let found = Unreadable { copies: 1, caught_up: vec![damaged], lost: Vec::new() };
    apply(&mut sample, [Record::UnreadableChanged(BrokerId(1), found.into())]);
    expect![[r#"
        Degraded. Every partition takes writes, but some copies are damaged.

        - Damage in 1 partition log on broker 1.
          It mends itself, given another copy that is up and room for one segment. The broker's log names the files."#]].assert_eq(shown(&sample).split_once("\n- Broker 2").unwrap().0);
}

#[test]
fn a_minimum_above_the_count_of_copies_asks_for_all_of_them() {
    let [all, more] = ["3", "4"].map(|minimum| {
        let mut sample = cluster(3);
        let config = TopicConfig::parse([("min.insync.replicas".into(), minimum.into())].into()).unwrap();
        apply(&mut sample, [Record::TopicConfigured(TopicId(0), Box::new(config))]);
        shown(&sample)
    });
    assert!(more == all && all.starts_with("Healthy.") && all.contains("even in a plain restart"), "{more}");
}

#[test]
fn no_controller() {
    let mut sample = cluster(3);
    (sample.quorum.controller, sample.waiting) = (None, Some("waiting for voters 1, 2 to return".into()));
    expect![[r#"
        Failing. Broker 0 reaches no controller. Only partitions whose in-sync copies are all up take writes.

        - It is waiting for voters 1, 2 to return.
          If other brokers say the same, start those that are missing.

        cluster     -, as broker 0 sees it
        controller  none, so the rest is only what was last known
        voters      0, 1, 2
        partitions  3 in 1 topic

        BROKER  RACK   STATE  ADDRESS     LEADERS  COPIES  NOTES
             0  rack0  up     host0:9092        1       3  voter
             1  rack1  up     host1:9092        1       3  voter
             2  rack2  up     host2:9092        1       3  voter"#]]
    .assert_eq(&shown(&sample));
}

#[test]
fn what_only_the_answering_broker_knows_takes_healthy_back() {
    let judged = |harm: fn(&mut Sample)| {
        let mut sample = cluster(3);
        harm(&mut sample);
        (sample.status().health, sample.unready(&sample.status()).is_none())
    };
    assert_eq!(judged(|_| ()), (Health::Healthy, true));
    assert_eq!(judged(|it| it.cannot_commit = true), (Health::Failing, false));
    assert_eq!(judged(|it| it.load.refuses_overdue_writes = true).0, Health::Failing);
    assert_eq!(judged(|it| it.load.cannot_read_groups = true), (Health::Failing, true));
    assert_eq!(judged(|it| it.load.cannot_read_transactions = true), (Health::Failing, true));
    assert_eq!(judged(|it| it.quorum.voters.truncate(1)).0, Health::Degraded);
}

#[test]
fn a_broker_is_not_ready_while_a_copy_that_is_to_leave_it_is_behind() {
    for (role, is_ready) in [(ReassignmentRole::Leaving, false), (ReassignmentRole::Arriving, true)] {
        let mut sample = cluster(3);
        edit(&mut sample, |_, it| {
            let ours = it.replicas.iter_mut().find(|copy| copy.broker == BrokerId(0)).unwrap();
            (ours.reassignment_role, ours.replica_state) = (role, ReplicaState::Behind);
        });
        assert_eq!(sample.unready(&sample.status()).is_none(), is_ready);
    }
}
