//! Two histories that a write in one round cannot tell apart, and a write in two rounds can. See `journal/one-round.md`.
//!
//! In both, leader A syncs offset 1 and crashes. In the *loss* its followers had confirmed that record, and their machines
//! are put back with their memory. In the *ordinary* one it never reached them, and nothing else fails.

#[allow(dead_code, unused_imports)]
#[path = "scripts/cast.rs"]
mod cast;

use std::cell::Cell;
use std::rc::Rc;

use cast::*;
use shoal_base::{BrokerId, Offset};
use shoal_sim::{Cut, Sim, ms, secs};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Outcome {
    /// The high watermark and the end that A finds on its disk.
    disk: (Offset, Offset),
    files: u32,
    alarms: u32,
}

/// The followers that are not named are out of sync when offset 1 is written.
async fn story(sim: &Sim, followers: &[BrokerId], is_loss: bool) -> Outcome {
    let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
    if !followers.contains(&C) {
        drop_follower(sim, &partition, C).await;
    }
    let snapshots = Vec::from_iter(followers.iter().map(|&it| sim.copy_disks(it)));
    sim.waive_all();
    if is_loss {
        assert_eq!(producer.write().await, 1);
        sim.crash(A);
        // A witness that had pinged them since the snapshot would otherwise give them away.
        sim.filter(&sim.voters(), followers, Cut::Udp);
        snapshots.iter().for_each(|it| sim.revert(it));
    } else {
        sim.cut(&[A], followers);
        producer.request_timeout = ms(20);
        producer.try_write_at(A).await.unwrap_err();
        sim.crash(A);
    }
    sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
    if !followers.contains(&C) {
        sim.start(C);
    }
    let mut other = sim.producer(&partition).await;
    assert_eq!(sim.within(FAILOVER, "writes resume", other.write()).await, 1);
    sim.cut(&[A], &[B, C]);
    sim.start(A);
    sim.expect(FAILOVER, "A is back", || sim.log_of(A, &partition).is_some()).await;
    let log = sim.log_of(A, &partition).unwrap();
    sim.heal();
    sim.sleep(secs(10)).await;
    let files = sim.image().broker(A).unwrap().set_aside.clone();
    Outcome {
        disk: (log.committed, log.end),
        files: files.committed_files + files.unconfirmed_files,
        alarms: sim.image().losses().open() as u32,
    }
}

fn outcome(takes_one_round: bool, followers: &'static [BrokerId], is_loss: bool) -> Outcome {
    let outcome = Rc::new(Cell::default());
    let noted = outcome.clone();
    apart(async move |sim| {
        if takes_one_round {
            sim.take_one_round().await;
        }
        noted.set(story(sim, followers, is_loss).await);
    });
    outcome.get()
}

const UNSEEN: Outcome = Outcome { disk: (1, 2), files: 0, alarms: 0 };

#[test]
fn two_rounds_keep_the_record_and_raise_an_alarm_only_for_the_loss() {
    for followers in [&[B][..], &[B, C]] {
        assert_eq!(outcome(false, followers, true), Outcome { disk: (2, 2), files: 1, alarms: 1 });
        assert_eq!(outcome(false, followers, false), UNSEEN);
    }
}

#[test]
fn one_round_leaves_the_same_disk_in_both_and_destroys_the_record_unseen() {
    for followers in [&[B][..], &[B, C]] {
        assert_eq!([true, false].map(|is_loss| outcome(true, followers, is_loss)), [UNSEEN; 2]);
    }
}
