//! A last delivery goes only to a member that holds nothing else: see `journal/last-deliveries.md`.

use std::rc::Rc;

use shoal_base::BrokerId;
use shoal_sim::{Producer, ShareGroup, ShareSession, Sim, Verdict, ms, secs};

use crate::cast::*;
use crate::queues::{Queue, accept_all, deliveries, queue, receive};

const JOINS: &str = "a last delivery joins records that its member still holds";

/// One member of two leaders. It holds a record of B's, and has released A's first, whose next delivery is its last.
struct Busy {
    group: Rc<ShareGroup>,
    at_a: ShareSession,
    at_b: ShareSession,
    to_b: Producer,
    coordinator: BrokerId,
}

async fn busy(sim: &Sim) -> Busy {
    let Queue { group, coordinator, .. } = queue(sim, &[A, B, C]).await;
    sim.configure_group(&group.name, &[("share.delivery.count.limit", "2".into())]).await;
    let reading = |partitions| {
        let (name, mischief) = (group.name.clone(), 0.0.into());
        Rc::new(ShareGroup { name, partitions, mischief, most_deliveries: 2, ..*group })
    };
    let (other, to_b) = written(sim, "u", &[B, C, A]).await;
    sim.share_heartbeat(&reading(vec![group.partitions[0].clone(), other.clone()]), "m", 0).await.unwrap();
    let (mut at_a, mut at_b) =
        (sim.share_session(&group, "m", A), sim.share_session(&reading(vec![other]), "m", B));
    receive(sim, &mut at_a, &deliveries(0..10, 1)).await;
    receive(sim, &mut at_b, &[(0, 1)]).await;
    at_a.judge(|offset| Some(if offset == 0 { Verdict::Release } else { Verdict::Accept }));
    at_a.acknowledge(false).await.unwrap();
    Busy { group, at_a, at_b, to_b, coordinator }
}

async fn gets_nothing(session: &mut ShareSession, why: &str) {
    for _ in 0..6 {
        assert_eq!(session.fetch().await.unwrap(), [], "{why}");
    }
}

#[test]
fn last_delivery_follows_another_bad_job() {
    apart(async |sim| {
        let Queue { group, .. } = queue(sim, &[A, B, C]).await;
        sim.configure_group(&group.name, &[("share.delivery.count.limit", "2".into())]).await;
        let mut session = sim.share_session(&group, "m", A);
        receive(sim, &mut session, &deliveries(0..10, 1)).await;
        session.judge(|offset| (offset == 0).then_some(Verdict::Release));
        gets_nothing(&mut session, JOINS).await;
        assert!(accept_all(&mut session).await);
        sim.within(secs(1), "it follows", receive(sim, &mut session, &[(0, 2)])).await;
    });
}

#[test]
fn a_busy_member_is_drained_for_it_and_gets_nothing_of_other_leaders_beside_it() {
    apart(async |sim| {
        let Busy { mut at_a, mut at_b, mut to_b, .. } = busy(sim).await;
        gets_nothing(&mut at_a, JOINS).await;
        to_b.write().await;
        at_b.judge(|_| Some(Verdict::Accept));
        gets_nothing(&mut at_b, "a member that is always busy would never get it").await;
        sim.within(secs(1), "it follows", receive(sim, &mut at_a, &[(0, 2)])).await;
        gets_nothing(&mut at_b, "another record joins a last delivery").await;
        assert!(accept_all(&mut at_a).await);
        sim.within(secs(1), "the member goes on", receive(sim, &mut at_b, &[(1, 1)])).await;
    });
}

#[test]
fn it_goes_on_as_soon_as_another_member_has_taken_that() {
    apart(async |sim| {
        let Busy { group, mut at_a, mut at_b, mut to_b, .. } = busy(sim).await;
        gets_nothing(&mut at_a, JOINS).await;
        to_b.write().await;
        let mut idle = sim.share_session(&group, "idle", A);
        receive(sim, &mut idle, &[(0, 2)]).await;
        sim.within(secs(1), "the member goes on", receive(sim, &mut at_b, &[(1, 1)])).await;
    });
}

#[test]
fn a_member_that_renews_a_lock_passes_it_by_and_gets_the_records_behind_it() {
    apart(async |sim| {
        let Busy { group, mut at_a, mut at_b, .. } = busy(sim).await;
        at_b.judge(|_| Some(Verdict::Renew));
        at_b.acknowledge(false).await.unwrap();
        sim.producer(&group.partitions[0]).await.write().await;
        sim.within(secs(1), "a slow record holds up no other", receive(sim, &mut at_a, &[(10, 1)])).await;
        assert!(accept_all(&mut at_a).await && accept_all(&mut at_b).await);
        sim.within(secs(1), "it follows", receive(sim, &mut at_a, &[(0, 2)])).await;
    });
}

#[test]
fn a_new_coordinator_allows_none_until_it_has_heard_of_all_locks() {
    apart(async |sim| {
        let Busy { mut at_a, mut at_b, coordinator, .. } = busy(sim).await;
        sim.crash(coordinator);
        sim.sleep(ms(2000)).await;
        gets_nothing(&mut at_a, JOINS).await;
        assert!(accept_all(&mut at_b).await);
        sim.within(secs(1), "it follows", receive(sim, &mut at_a, &[(0, 2)])).await;
        sim.start(coordinator);
    });
}

/// `journal/bugs/last-delivery-follows-a-lost-lock.md`
#[test]
#[should_panic(expected = "a last delivery joins a record that its member has never answered for")]
fn last_delivery_follows_a_lost_lock() {
    apart(async |sim| {
        let Busy { mut at_a, at_b: _still_at_work, .. } = busy(sim).await;
        sim.sleep(secs(31)).await;
        gets_nothing(&mut at_a, "a last delivery joins a record that its member has never answered for")
            .await;
    });
}
