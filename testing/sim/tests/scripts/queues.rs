//! Share groups: see `journal/share-groups.md`.

use std::ops::Range;
use std::rc::Rc;

use shoal_base::marks::times_reached;
use shoal_base::{BrokerId, Offset};
use shoal_sim::{
    Bookmark, Drive, Producer, ShareGroup, ShareSession, Sim, TopicPartition, Verdict, ms, secs,
};

use crate::cast::*;

struct Queue {
    group: Rc<ShareGroup>,
    partition: TopicPartition,
    producer: Producer,
    coordinator: BrokerId,
}

/// Ten records, and a group with a member that has yet to fetch. Its coordinator is none of A, B and C.
async fn unconfigured(sim: &Sim, replicas: &[BrokerId]) -> Queue {
    let (partition, mut producer) = written(sim, "t", replicas).await;
    producer.enqueue(9).await;
    producer.flush().await;
    for name in (0..).map(|number| Rc::<str>::from(format!("g{number}"))) {
        let coordinator =
            sim.coordinator(&Bookmark { group: name.clone(), partition: partition.clone() }).await;
        if ![A, B, C].contains(&coordinator) {
            let (partitions, mischief) = (vec![partition.clone()], 0.0.into());
            let group = Rc::new(ShareGroup {
                name,
                partitions,
                lock: secs(30),
                most_deliveries: 5,
                reads_committed: false,
                mischief,
            });
            sim.share_heartbeat(&group, "m", 0).await.unwrap();
            return Queue { group, partition, producer, coordinator };
        }
    }
    unreachable!("there are more names")
}

async fn begin_at_the_earliest(sim: &Sim, group: &ShareGroup) {
    sim.configure_group(&group.name, &[("share.auto.offset.reset", "earliest".into())]).await;
}

async fn queue(sim: &Sim, replicas: &[BrokerId]) -> Queue {
    let queue = unconfigured(sim, replicas).await;
    begin_at_the_earliest(sim, &queue.group).await;
    queue
}

/// They may take several fetches, each with a delivery's number.
async fn receive(sim: &Sim, session: &mut ShareSession, due: &[(Offset, i16)]) {
    let mut records = Vec::new();
    let fetching = async {
        while records.len() < due.len() {
            session.max_records = (due.len() - records.len()) as i32;
            match session.fetch().await {
                Ok(more) => records.extend(more),
                Err(_) => sim.sleep(ms(50)).await,
            }
        }
    };
    sim.within(FAILOVER, "records come", fetching).await;
    assert_eq!(records, due);
}

fn deliveries(offsets: Range<Offset>, number: i16) -> Vec<(Offset, i16)> {
    offsets.map(|offset| (offset, number)).collect()
}

async fn accept_all(session: &mut ShareSession) -> bool {
    session.judge(|_| Some(Verdict::Accept));
    session.acknowledge(false).await.is_ok()
}

#[test]
fn a_lock_lasts_as_long_as_it_is_said_to_and_no_longer() {
    apart(async |sim| {
        let Queue { group, .. } = queue(sim, &[A, B, C]).await;
        let [mut first, mut second] = ["first", "second"].map(|it| sim.share_session(&group, it, A));
        receive(sim, &mut first, &deliveries(0..10, 1)).await;
        let locked = sim.now();
        sim.sleep(secs(20)).await;
        first.judge(|offset| (offset >= 5).then_some(Verdict::Renew));
        first.acknowledge(false).await.unwrap();
        receive(sim, &mut second, &deliveries(0..5, 2)).await;
        assert!((ms(29_900)..ms(30_200)).contains(&(sim.now() - locked)));
        assert!(!accept_all(&mut first).await && accept_all(&mut second).await);
    });
}

#[test]
fn a_stale_leader_confirms_nothing_and_hands_out_nothing() {
    apart(async |sim| {
        let Queue { group, partition, .. } = queue(sim, &[A, B, C]).await;
        let mut stale = sim.share_session(&group, "stale", A);
        stale.is_exact = true;
        receive(sim, &mut stale, &deliveries(0..5, 1)).await;
        sim.delay_metadata(A, secs(60));
        sim.pause(A);
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition).is_some_and(|it| it != A)).await;
        sim.cut(&[A], &[B, C]);
        let mut fresh = sim.share_session(&group, "fresh", sim.leader_of(&partition).unwrap());
        receive(sim, &mut fresh, &deliveries(0..10, 1)).await;
        assert!(accept_all(&mut fresh).await);
        stale.judge(|_| Some(Verdict::Accept));
        sim.spawn(async |sim| {
            sim.sleep(ms(100)).await;
            sim.resume(A);
        });
        assert!(stale.fetch().await.is_err());
        sim.heal();
    });
}

#[test]
fn locks_outlast_the_coordinator_and_what_it_has_confirmed_outlasts_the_leader_too() {
    apart(async |sim| {
        let Queue { group, partition, coordinator, .. } = queue(sim, &[A, B, C]).await;
        let mut session = sim.share_session(&group, "m", A);
        receive(sim, &mut session, &deliveries(0..10, 1)).await;
        sim.crash(coordinator);
        session.judge(|offset| [Some(Verdict::Accept), Some(Verdict::Release), None][offset as usize % 3]);
        sim.within(secs(2), "the next coordinator confirms", session.acknowledge(false)).await.unwrap();
        sim.start(coordinator);
        sim.crash(A);
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition).is_some_and(|it| it != A)).await;
        let mut session = sim.share_session(&group, "m", sim.leader_of(&partition).unwrap());
        receive(sim, &mut session, &[(1, 2), (2, 1), (4, 2), (5, 1), (7, 2), (8, 1)]).await;
        sim.start(A);
    });
}

#[test]
fn without_a_coordinator_nothing_is_confirmed_and_no_delivery_is_spent() {
    apart(async |sim| {
        let Queue { group, .. } = queue(sim, &[A]).await;
        let mut session = sim.share_session(&group, "m", A);
        session.is_exact = true;
        receive(sim, &mut session, &deliveries(0..5, 1)).await;
        let others = sim.all_but(&[A]);
        others.iter().for_each(|&it| sim.pause_disk(it, Drive::Logs, secs(7)));
        session.judge(|_| Some(Verdict::Accept));
        assert!(session.fetch().await.is_err());
        assert!(times_reached("shares: a request gives up waiting for its coordinator") > 0);
        receive(sim, &mut session, &deliveries(5..10, 1)).await;
    });
}

#[test]
fn a_reset_ends_the_tenure_of_a_leader_that_has_not_heard_of_it() {
    apart(async |sim| {
        let Queue { group, partition, .. } = queue(sim, &[A, B, C]).await;
        let mut lingering = sim.share_session(&group, "m", A);
        receive(sim, &mut lingering, &deliveries(0..10, 1)).await;
        assert!(sim.reset_share_group(&group.name, &partition, 3).await.is_err(), "it has a member");
        sim.share_heartbeat(&group, "m", -1).await.unwrap();
        sim.reset_share_group(&group.name, &partition, 3).await.unwrap();
        assert!(!accept_all(&mut lingering).await);
        assert_eq!(times_reached("shares: a leader is fenced"), 1);
        assert_eq!(sim.share_offsets(&group.name).await[&partition], (3, 7));
        sim.share_heartbeat(&group, "n", 0).await.unwrap();
        receive(sim, &mut sim.share_session(&group, "n", A), &deliveries(3..10, 1)).await;
    });
}

#[test]
fn a_leader_that_lacks_the_newest_configs_chooses_no_start() {
    apart(async |sim| {
        let Queue { group, .. } = unconfigured(sim, &[A, B, C]).await;
        sim.delay_metadata(A, secs(1));
        begin_at_the_earliest(sim, &group).await;
        assert_eq!(sim.image_of(A).unwrap().configured_groups().count(), 0);
        receive(sim, &mut sim.share_session(&group, "m", A), &deliveries(0..10, 1)).await;
    });
}

#[test]
fn new_records_at_the_offsets_of_lost_ones_are_not_skipped() {
    for rewritten in [2, 8] {
        apart(async move |sim| {
            let Queue { group, partition, mut producer, .. } = queue(sim, &[A]).await;
            let backup = sim.copy_disks(A);
            for _ in 0..5 {
                producer.write().await;
            }
            let mut session = sim.share_session(&group, "m", A);
            receive(sim, &mut session, &deliveries(0..15, 1)).await;
            assert!(accept_all(&mut session).await);
            sim.waive("t");
            sim.cut_power(A);
            sim.restore(&backup, &[Drive::Logs]);
            sim.start(A);
            sim.sleep(secs(5)).await;
            sim.force_leaders().await;
            let mut producer = sim.producer(&partition).await;
            for offset in 10..10 + rewritten {
                assert_eq!(producer.write().await, offset);
            }
            let mut session = sim.share_session(&group, "m", A);
            receive(sim, &mut session, &deliveries(10..10 + rewritten, 1)).await;
            assert_eq!(times_reached("shares: progress lies beyond the end of its log") > 0, rewritten < 5);
        });
    }
}

#[test]
fn a_group_takes_a_thousand_members_and_a_partition_lends_no_more_locks_than_its_limit() {
    apart(async |sim| {
        let Queue { group, mut producer, .. } = queue(sim, &[A, B, C]).await;
        let configs = [
            ("share.partition.max.record.locks", "100".into()),
            ("share.session.timeout.ms", "3600000".into()),
        ];
        sim.configure_group(&group.name, &configs).await;
        sim.share_heartbeat(&group, "m", 0).await.unwrap();
        for number in 1..=1000 {
            assert_eq!(sim.share_heartbeat(&group, &format!("m{number}"), 0).await.is_some(), number < 1000);
        }
        producer.enqueue(200).await;
        producer.flush().await;
        let mut session = sim.share_session(&group, "m", A);
        receive(sim, &mut session, &deliveries(0..100, 1)).await;
        assert_eq!(session.fetch().await, Ok(Vec::new()));
        // The oldest record holds up no other.
        session.judge(|offset| (offset >= 90).then_some(Verdict::Accept));
        receive(sim, &mut session, &deliveries(100..110, 1)).await;
    });
}
