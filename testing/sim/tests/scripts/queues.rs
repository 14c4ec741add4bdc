//! Share groups: see `journal/share-groups.md`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use kafka_protocol::messages::{
    ApiVersionsRequest, DeleteGroupsRequest, DeleteShareGroupOffsetsRequest, GroupId,
    delete_share_group_offsets_request::DeleteShareGroupOffsetsRequestTopic,
};
use shoal_base::marks::times_reached;
use shoal_base::{BrokerId, Offset};
use shoal_sim::{
    Bookmark, Connection, Drive, Producer, ShareGroup, ShareSession, Sim, TopicPartition, Verdict, ms, secs,
};

use crate::cast::*;

pub struct Queue {
    pub group: Rc<ShareGroup>,
    pub partition: TopicPartition,
    pub producer: Producer,
    pub coordinator: BrokerId,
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

pub async fn queue(sim: &Sim, replicas: &[BrokerId]) -> Queue {
    let queue = unconfigured(sim, replicas).await;
    begin_at_the_earliest(sim, &queue.group).await;
    queue
}

/// They may take several fetches, each with a delivery's number.
pub async fn receive(sim: &Sim, session: &mut ShareSession, due: &[(Offset, i16)]) {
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

pub fn deliveries(offsets: Range<Offset>, number: i16) -> Vec<(Offset, i16)> {
    offsets.map(|offset| (offset, number)).collect()
}

pub async fn accept_all(session: &mut ShareSession) -> bool {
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
            assert_eq!(sim.share_offsets(&group.name).await[&partition], (10, rewritten));
            let mut session = sim.share_session(&group, "m", A);
            receive(sim, &mut session, &deliveries(10..10 + rewritten, 1)).await;
            assert_eq!(times_reached("shares: progress lies beyond the end of its log") > 0, rewritten < 5);
        });
    }
}

#[test]
fn a_group_takes_5000_members_and_a_partition_lends_no_more_locks_than_its_limit() {
    apart(async |sim| {
        let Queue { group, mut producer, .. } = queue(sim, &[A, B, C]).await;
        let configs = [
            ("share.partition.max.record.locks", "100".into()),
            ("share.session.timeout.ms", "3600000".into()),
        ];
        sim.configure_group(&group.name, &configs).await;
        sim.share_heartbeat(&group, "m", 0).await.unwrap();
        for number in 1..=5000 {
            assert_eq!(sim.share_heartbeat(&group, &format!("m{number}"), 0).await.is_some(), number < 5000);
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

/// As franz-go, a member fetches ahead, and releases all that it holds when it ends. It ends after so many jobs, or at the bad
/// one. Returns the jobs that it has done in all its lives.
async fn restart_until_drained(
    sim: &Sim,
    group: &Rc<ShareGroup>,
    jobs_a_life: usize,
    bad: Offset,
) -> BTreeSet<Offset> {
    let mut done = BTreeSet::new();
    for life in 0.. {
        let (mut session, mut ahead, before) =
            (sim.share_session(group, &format!("m{life}"), A), Vec::new(), done.len());
        ahead.extend(session.fetch().await.unwrap());
        if ahead.is_empty() {
            break;
        }
        'life: while !ahead.is_empty() {
            let polled = std::mem::replace(&mut ahead, session.fetch().await.unwrap());
            for (offset, _) in polled {
                if offset == bad || done.len() == before + jobs_a_life {
                    break 'life;
                }
                done.insert(offset);
            }
            session.judge(|it| done.contains(&it).then_some(Verdict::Accept));
            if ahead.is_empty() {
                ahead = session.fetch().await.unwrap();
            }
        }
        session.judge(|it| Some(if done.contains(&it) { Verdict::Accept } else { Verdict::Release }));
        session.acknowledge(true).await.unwrap();
    }
    done
}

#[test]
fn no_job_is_given_up_for_a_bad_neighbour_or_for_clean_restarts() {
    for (jobs_a_life, bad) in [(300, 10), (20, -1)] {
        apart(async move |sim| {
            let Queue { group, mut producer, .. } = queue(sim, &[A, B, C]).await;
            producer.enqueue(290).await;
            producer.flush().await;
            let done = restart_until_drained(sim, &group, jobs_a_life, bad).await;
            assert_eq!(Vec::from_iter((0..300).filter(|it| *it != bad && !done.contains(it))), [0; 0]);
        });
    }
}

#[test]
fn what_members_have_twice_abandoned_comes_from_one_leader_at_a_time() {
    apart(async |sim| {
        let Queue { group, partition, .. } = queue(sim, &[A, B, C]).await;
        let reading = |partitions| {
            Rc::new(ShareGroup { name: group.name.clone(), partitions, mischief: 0.0.into(), ..*group })
        };
        let other = written(sim, "u", &[B, C, A]).await.0;
        sim.share_heartbeat(&reading(vec![partition, other.clone()]), "m", 0).await.unwrap();
        let sessions =
            || (sim.share_session(&group, "m", A), sim.share_session(&reading(vec![other.clone()]), "m", B));
        for number in [1, 2] {
            let (mut at_a, mut at_b) = sessions();
            receive(sim, &mut at_a, &deliveries(0..10, number)).await;
            receive(sim, &mut at_b, &[(0, number)]).await;
            for mut session in [at_a, at_b] {
                session.judge(|_| Some(Verdict::Release));
                session.acknowledge(true).await.unwrap();
            }
        }
        let (mut at_a, mut at_b) = sessions();
        receive(sim, &mut at_a, &deliveries(0..10, 3)).await;
        assert_eq!(at_b.fetch().await, Ok(Vec::new()));
        assert!(accept_all(&mut at_a).await);
        sim.within(secs(1), "the other follows", receive(sim, &mut at_b, &[(0, 3)])).await;
    });
}

#[test]
fn a_member_holds_one_last_delivery_whichever_leaders_it_reads_from() {
    apart(async |sim| {
        let Queue { group, .. } = queue(sim, &[A, B, C]).await;
        sim.configure_group(&group.name, &[("share.delivery.count.limit", "2".into())]).await;
        let reading = |partitions| {
            let (name, mischief) = (group.name.clone(), 0.0.into());
            Rc::new(ShareGroup { name, partitions, mischief, most_deliveries: 2, ..*group })
        };
        let other = written(sim, "u", &[B, C, A]).await.0;
        sim.share_heartbeat(&reading(vec![group.partitions[0].clone(), other.clone()]), "m", 0)
            .await
            .unwrap();
        let (mut at_a, mut at_b) =
            (sim.share_session(&group, "m", A), sim.share_session(&reading(vec![other]), "m", B));
        receive(sim, &mut at_a, &deliveries(0..10, 1)).await;
        receive(sim, &mut at_b, &[(0, 1)]).await;
        at_a.judge(|offset| Some(if offset == 0 { Verdict::Release } else { Verdict::Accept }));
        at_b.judge(|_| Some(Verdict::Release));
        at_b.acknowledge(false).await.unwrap();
        receive(sim, &mut at_a, &[(0, 2)]).await;
        for _ in 0..20 {
            assert_eq!(at_b.fetch().await, Ok(Vec::new()));
        }
        assert!(accept_all(&mut at_a).await);
        sim.within(secs(1), "the other follows", receive(sim, &mut at_b, &[(0, 2)])).await;
    });
}

#[test]
fn a_limit_that_changes_under_a_delivery_gives_up_nothing_early() {
    apart(async |sim| {
        let Queue { group, .. } = queue(sim, &[A, B, C]).await;
        let set_limit = async |it: &str| {
            sim.configure_group_at(B, &group.name, &[("share.delivery.count.limit", it.into())]).await
        };
        let mut session = sim.share_session(&group, "m", A);
        for number in [1, 2] {
            session.judge(|_| Some(Verdict::Release));
            session.is_exact = true;
            receive(sim, &mut session, &deliveries(0..10, number)).await;
        }
        set_limit("2").await;
        sim.sleep(ms(500)).await;
        session.judge(|_| Some(Verdict::Release));
        assert_eq!(session.fetch().await, Ok(vec![(0, 3)]));
        sim.delay_metadata(A, secs(1));
        set_limit("25").await;
        session.judge(|_| Some(Verdict::Release));
        session.acknowledge(false).await.unwrap();
        sim.sleep(secs(5)).await;
        receive(sim, &mut session, &[(0, 4)]).await;
    });
}

/// What is sent over it arrives after its client has closed it.
async fn given_up(sim: &Sim, at: BrokerId) -> Connection {
    let mut connection = sim.connect(at);
    connection.call(&ApiVersionsRequest::default(), 0, secs(2)).await.unwrap();
    connection.give_up();
    connection
}

#[test]
fn a_late_reset_or_deletion_undoes_neither_a_reset_nor_work() {
    for (late, is_work) in ["reset", "forget", "delete"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        apart(async move |sim| {
            let Queue { group, partition, coordinator, .. } = queue(sim, &[A, B, C]).await;
            let mut connection = given_up(sim, coordinator).await;
            if is_work {
                let mut session = sim.share_session(&group, "m", A);
                session.is_exact = true;
                receive(sim, &mut session, &deliveries(0..3, 1)).await;
                assert!(accept_all(&mut session).await);
            }
            sim.share_heartbeat(&group, "m", -1).await.unwrap();
            if !is_work {
                sim.reset_share_group(&group.name, &partition, 3).await.unwrap();
            }
            let (name, topic) = (GroupId(group.name.to_string().into()), partition.topic_name());
            let topics = vec![DeleteShareGroupOffsetsRequestTopic::default().with_topic_name(topic)];
            match late {
                "reset" => connection.send(&Sim::share_reset(&group.name, &partition, 10), 0),
                "delete" => connection.send(&DeleteGroupsRequest::default().with_groups_names(vec![name]), 2),
                _ => connection.send(
                    &DeleteShareGroupOffsetsRequest::default().with_group_id(name).with_topics(topics),
                    0,
                ),
            }
            sim.sleep(secs(3)).await;
            assert_eq!(sim.share_offsets(&group.name).await.get(&partition), Some(&(3, 7)), "a late {late}");
        });
    }
}

#[test]
fn a_late_reset_does_not_bring_back_a_deleted_group() {
    apart(async |sim| {
        let Queue { group, partition, coordinator, .. } = queue(sim, &[A, B, C]).await;
        let mut connection = given_up(sim, coordinator).await;
        sim.share_heartbeat(&group, "m", -1).await.unwrap();
        sim.delete_share_group(&group.name).await.unwrap();
        connection.send(&Sim::share_reset(&group.name, &partition, 10), 0);
        sim.sleep(secs(3)).await;
        assert!(sim.share_offsets(&group.name).await.is_empty());
    });
}

/// A group without members, at the end of its partition.
async fn stopped(sim: &Sim) -> Queue {
    let queue = queue(sim, &[A, B, C]).await;
    sim.share_heartbeat(&queue.group, "m", -1).await.unwrap();
    sim.reset_share_group(&queue.group.name, &queue.partition, 10).await.unwrap();
    queue
}

#[test]
fn the_lag_counts_a_partition_that_was_added_since_the_members_left() {
    apart(async |sim| {
        let Queue { group, partition, .. } = stopped(sim).await;
        sim.grow_topic("t", 2, false).await.unwrap();
        let added = TopicPartition { index: 1, ..partition };
        sim.producer(&added).await.write().await;
        assert_eq!(sim.share_offsets(&group.name).await.get(&added), Some(&(0, 1)));
    });
}

#[test]
fn a_deposed_leader_tells_no_lag() {
    apart(async |sim| {
        let Queue { group, partition, mut producer, coordinator } = stopped(sim).await;
        [A, coordinator].into_iter().for_each(|it| sim.delay_metadata(it, secs(60)));
        sim.pause(A);
        sim.cut(&[A], &sim.all_but(&[A, coordinator]));
        let leader = || sim.image_of(B).and_then(|it| leader_in(&it, &partition));
        sim.expect(FAILOVER, "another leads", || leader().is_some_and(|it| it != A)).await;
        sim.sleep(ms(500)).await;
        producer.try_write_at(leader().unwrap()).await.unwrap();
        sim.resume(A);
        let (_, lag) = sim.share_offsets(&group.name).await[&partition];
        assert!([-1, 1].contains(&lag), "a record waits, and the lag is {lag}");
        sim.heal();
    });
}

#[test]
fn a_reset_at_a_coordinator_that_lacks_the_newest_leader_is_not_cut_back() {
    apart(async |sim| {
        let Queue { group, partition, mut producer, coordinator } = stopped(sim).await;
        sim.delay_metadata(coordinator, secs(3));
        sim.crash(A);
        let leader = || sim.image_of(B).and_then(|it| leader_in(&it, &partition));
        sim.expect(FAILOVER, "another leads", || leader().is_some_and(|it| it != A)).await;
        sim.sleep(ms(200)).await;
        producer.try_write_at(leader().unwrap()).await.unwrap();
        sim.spawn(async move |sim| {
            sim.sleep(ms(500)).await;
            sim.delay_metadata(coordinator, ms(0));
        });
        sim.reset_share_group(&group.name, &partition, 11).await.unwrap();
        sim.sleep(secs(5)).await;
        assert_eq!(sim.share_offsets(&group.name).await[&partition], (11, 0));
        sim.start(A);
    });
}

#[test]
fn the_lag_is_known_across_a_cut_link() {
    apart(async |sim| {
        let Queue { group, partition, coordinator, .. } = stopped(sim).await;
        sim.cut(&[A], &[coordinator]);
        sim.sleep(secs(1)).await;
        assert_eq!(sim.share_offsets(&group.name).await[&partition], (10, 0));
        sim.heal();
    });
}
