//! A share group's dead letters: see `journal/owed-letters.md`.

use kafka_protocol::ResponseError::NonEmptyGroup;
use shoal_base::{BrokerId, Offset};
use shoal_sim::{ShareGroup, ShareSession, Sim, TopicPartition, Verdict, ms, secs};

use crate::cast::*;
use crate::queues::{Queue, deliveries, queue, receive};

async fn want_letters(sim: &Sim, group: &ShareGroup) {
    let configs = [
        ("errors.deadletterqueue.topic.name", "dlq".into()),
        ("errors.deadletterqueue.copy.record.enable", "true".into()),
    ];
    sim.configure_group_at(B, &group.name, &configs).await;
}

async fn holding_all(sim: &Sim, group: &std::rc::Rc<ShareGroup>) -> ShareSession {
    let mut session = sim.share_session(group, "m", A);
    receive(sim, &mut session, &deliveries(0..10, 1)).await;
    session
}

async fn reject_all(session: &mut ShareSession) {
    session.judge(|_| Some(Verdict::Reject));
    session.acknowledge(false).await.unwrap();
}

/// Waits for all ten, and returns the offsets of those that have a copy.
async fn await_letters(sim: &Sim, topic: &TopicPartition) -> Vec<Offset> {
    let reading = async {
        while sim.dead_letters(topic).await.len() < 10 {
            sim.sleep(ms(200)).await;
        }
    };
    sim.within(FOR_GOOD, "all dead letters are written", reading).await;
    sim.dead_letters(topic).await.into_iter().filter(|it| it.1.has_copy).map(|it| it.0.offset).collect()
}

#[test]
fn letters_are_written_without_members_and_no_reset_or_deletion_drops_them() {
    for loses_leader in [true, false] {
        apart(async move |sim| {
            let Queue { group, partition, coordinator, .. } = queue(sim, &[A, B, C]).await;
            want_letters(sim, &group).await;
            reject_all(&mut holding_all(sim, &group).await).await;
            sim.share_heartbeat(&group, "m", -1).await.unwrap();
            let lost = if loses_leader { A } else { coordinator };
            sim.crash(lost);
            assert_eq!(sim.delete_share_group(&group.name).await, Err(NonEmptyGroup));
            assert_eq!(sim.reset_share_group(&group.name, &partition, 9).await, Err(NonEmptyGroup));
            sim.reset_share_group(&group.name, &partition, 10).await.unwrap();
            let letters = sim.create_topic_for_letters("dlq", &[B, C]).await;
            assert_eq!(await_letters(sim, &letters).await.len(), 10);
            sim.sleep(secs(5)).await;
            sim.delete_share_group(&group.name).await.unwrap();
            sim.start(lost);
        });
    }
}

#[test]
fn a_leader_that_lacks_the_newest_configs_drops_no_letter() {
    apart(async |sim| {
        let Queue { group, .. } = queue(sim, &[A, B, C]).await;
        let letters = sim.create_topic_for_letters("dlq", &[B, C]).await;
        let mut session = holding_all(sim, &group).await;
        sim.delay_metadata(A, secs(1));
        want_letters(sim, &group).await;
        assert_eq!(sim.image_of(A).unwrap().group_config(&group.name).dead_letter_topic, None);
        reject_all(&mut session).await;
        await_letters(sim, &letters).await;
    });
}

#[test]
fn letters_pass_any_one_cut_link_of_their_leader() {
    for cut in ["letters", "coordinator", "controller"] {
        apart(async move |sim| {
            let Queue { group, coordinator, .. } = queue(sim, &[A, B]).await;
            let letters = sim.create_topic_for_letters("dlq", &[C, B]).await;
            want_letters(sim, &group).await;
            let mut session = holding_all(sim, &group).await;
            let other: BrokerId = match cut {
                "letters" => C,
                "coordinator" => coordinator,
                _ => sim.controller().unwrap(),
            };
            sim.cut(&[A], &[other]);
            reject_all(&mut session).await;
            await_letters(sim, &letters).await;
            sim.heal();
        });
    }
}

#[test]
fn a_letter_copies_no_deleted_record() {
    apart(async |sim| {
        let Queue { group, partition, .. } = queue(sim, &[A, B, C]).await;
        let letters = sim.create_topic_for_letters("dlq", &[B, C]).await;
        want_letters(sim, &group).await;
        let mut session = holding_all(sim, &group).await;
        sim.delete_records(A, &partition, 5).await.unwrap();
        reject_all(&mut session).await;
        assert_eq!(await_letters(sim, &letters).await, [5, 6, 7, 8, 9]);
    });
}

#[test]
fn a_letter_has_the_clusters_date() {
    for kind in ["CreateTime", "LogAppendTime"] {
        apart(async move |sim| {
            let Queue { group, .. } = queue(sim, &[A, B, C]).await;
            let letters = sim.create_topic_for_letters("dlq", &[B, C]).await;
            sim.configure_topic("dlq", &[("message.timestamp.type", kind.into())]).await;
            want_letters(sim, &group).await;
            let mut session = holding_all(sim, &group).await;
            sim.set_wall_clock_error(A, 365 * 86_400_000);
            sim.sleep(secs(5)).await;
            reject_all(&mut session).await;
            await_letters(sim, &letters).await;
            let written = sim.scan(&group.partitions[0]).await[0].header().max_timestamp();
            assert!(sim.dead_letters(&letters).await.values().all(|it| it.unix_ms - written < 60_000));
            sim.set_wall_clock_error(A, 0);
        });
    }
}
