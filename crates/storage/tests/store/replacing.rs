//! An outdated log takes its leader's holes, and loses nothing on the way.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{Batch, Incarnation, Moment, Retention};
use shoal_disk::Disk;
use shoal_records::Codec;
use shoal_storage::Generation;

use crate::compaction::{compacted, put, records, table};
use crate::rig::{LANES, P, Rig, keep_all};

fn outdate(follower: &mut Rig, leader: &mut Rig) {
    leader.store.begin_generation(P, Generation::begun(Incarnation(1), Moment::START, &[]));
    follower.store.stop_leading(P);
    follower.store.compare_generations(P, leader.log().provenance(), true);
}

/// Calls `meanwhile` after each job.
fn replace(follower: &mut Rig, leader: &mut Rig, mut meanwhile: impl FnMut(&Rig, &mut Rig)) {
    for step in 0..10_000 {
        if let Some(offsets) = follower.store.go_on_replacing(follower.now.at, P) {
            let patch = leader.ask(|store| store.patch(P, offsets.clone())).unwrap();
            follower.store.replace(follower.now.at, P, &patch);
        }
        if !follower.log().is_outdated() {
            return follower.settle();
        }
        follower.tick(std::time::Duration::from_millis(10));
        follower.poll();
        follower.run_one(LANES[step % 3]);
        follower.report_one();
        meanwhile(follower, leader);
    }
    panic!("it stays outdated");
}

fn set_aside(rig: &Rig) -> Vec<Batch> {
    let mut batches = Vec::new();
    for name in rig.store.set_aside_files() {
        let file = rig.disk.open_existing(&name.to_string()).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        let mut bytes = Bytes::from(bytes);
        while !bytes.is_empty() {
            batches.push(Batch::split_from(&mut bytes).unwrap());
        }
    }
    batches
}

/// Either log may be compacted and purged further than the other, and the leader's goes on being so.
#[test]
fn whenever_the_power_fails_no_record_is_destroyed_and_no_deleted_key_is_back() {
    for seed in 0..24 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut rigs = [Rig::new(compacted()), Rig::new(compacted())];
        for value in 0..60 {
            let pairs = [(); 2].map(|()| (rng.random_range(0..30), rng.random_bool(0.7).then_some(value)));
            for rig in &mut rigs {
                put(rig, &pairs, Codec::None, None);
                rig.commit_all();
                rig.wait(if rng.random_bool(0.03) { 60 } else { 0 });
            }
        }
        let [follower, leader] = &mut rigs;
        let before = records(&follower.read_all(P));
        outdate(follower, leader);
        replace(follower, leader, |follower, leader| {
            leader.wait(if rng.random_bool(0.01) { 60 } else { 0 });
            let mut restarted = follower.after_power_cut(seed);
            let held = records(&restarted.read_all(P));
            assert_eq!(table(&held), table(&before), "seed {seed}");
            let kept = BTreeSet::from_iter(held.into_iter().chain(records(&set_aside(&restarted))));
            assert!(before.iter().all(|record| kept.contains(record)), "seed {seed}");
        });
        let mut restarted = follower.after_power_cut(seed);
        assert_eq!(restarted.log().generation(), leader.log().generation());
        assert_eq!(restarted.read_all(P), follower.read_all(P), "seed {seed}");
    }
}

#[test]
fn it_takes_the_room_of_a_few_segments_and_sets_nothing_aside_that_the_leader_has() {
    let mut rigs = [(); 2].map(|()| Rig::new(Retention { compact: true, segment_bytes: 8000, ..keep_all() }));
    for rig in &mut rigs {
        rig.fill(3000);
        rig.commit_all();
        rig.wait(60);
    }
    let [follower, leader] = &mut rigs;
    let used = |rig: &Rig| rig.segment_files().iter().map(|(_, size)| size).sum::<u64>();
    let before = used(follower);
    outdate(follower, leader);
    assert!(follower.log().is_outdated());
    replace(follower, leader, |follower, _| assert!(used(follower) < before + before / 10));
    assert_eq!(follower.read_all(P), leader.read_all(P));
    assert_eq!(set_aside(follower), []);
}
