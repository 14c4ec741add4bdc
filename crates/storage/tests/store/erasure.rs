//! What is deleted leaves every file by the deadline, and nothing else does.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{LeaderEpoch, Offset, PartitionId, Retention};
use shoal_disk::Disk;
use shoal_records::{BatchBuilder, Codec, Records};

use crate::compaction::compacted;
use crate::faults::for_seeds;
use crate::rig::{LANES, P, Rig, keep_all, partition};

const DEADLINE_S: u64 = 15;
const KEPT: PartitionId = partition(1);
const COMPACTED: PartitionId = partition(2);
const LOGS: [PartitionId; 3] = [P, KEPT, COMPACTED];
const TAG: &[u8] = b"<record>";

fn open(mut rig: Rig) -> Rig {
    let long = Retention { segment_bytes: 8000, ..keep_all() };
    LOGS.into_iter().for_each(|id| rig.lead(id, if id == COMPACTED { compacted() } else { long }));
    rig.store.set_erasure_deadline(Duration::from_secs(DEADLINE_S));
    rig
}

/// Each value is a tag and a number of its own.
fn append(rig: &mut Rig, rng: &mut SmallRng, id: PartitionId) {
    let mut builder = BatchBuilder::default();
    for _ in 0..1 << rng.random_range(0..5) {
        builder.push(0, Some(&[rng.random_range(0..30)]), Some(&[TAG, &rng.random::<[u8; 8]>()].concat()));
    }
    let end = rig.store.log(id).unwrap().end();
    rig.store.append(rig.now, id, builder.finish(Codec::None, None).place(end, LeaderEpoch(0)));
}

fn served(rig: &mut Rig) -> BTreeSet<Vec<u8>> {
    let mut values = BTreeSet::new();
    for id in LOGS {
        for batch in rig.read_all(id) {
            let (start, mut records) = (rig.store.log(id).unwrap().start(), Records::of(&batch).unwrap());
            while let Some(record) = records.next_record().unwrap() {
                values.extend(record.value.filter(|_| record.offset >= start).map(Vec::from));
            }
        }
        assert!(!rig.store.log(id).unwrap().is_damaged());
    }
    values
}

/// The files with values that are not served. One that a block's header cuts in two is passed over.
fn files_with_deleted(rig: &mut Rig) -> Vec<String> {
    let (served, mut files) = (served(rig), rig.disk.files());
    files.retain(|(name, size)| {
        let mut bytes = vec![0; *size as usize];
        rig.disk.open(name).unwrap().read_at(0, &mut bytes).unwrap();
        let mut values = bytes.chunks(shoal_disk::BLOCK).flat_map(|block| block.windows(2 * TAG.len()));
        !name.ends_with(".lost") && values.any(|it| it.starts_with(TAG) && !served.contains(it))
    });
    files.into_iter().map(|(name, _)| name).collect()
}

fn filled(rng: &mut SmallRng) -> Rig {
    let mut rig = open(Rig::new(keep_all()));
    for _ in 0..20 {
        [P, KEPT].into_iter().for_each(|id| append(&mut rig, rng, id));
        rig.settle();
    }
    LOGS.into_iter().for_each(|id| rig.store.commit(id, Offset::MAX));
    rig.wait(5);
    rig
}

/// Returns the kinds of files that held deleted records before the deadline.
pub fn delete_in_every_way() -> BTreeSet<String> {
    let mut kinds = BTreeSet::new();
    for seed in 0..150 {
        let (mut rng, mut rig) = (SmallRng::seed_from_u64(seed), open(Rig::new(keep_all())));
        for _ in 0..20 << (seed % 7) {
            let id = LOGS[rng.random_range(0..3)];
            let committed = rig.store.log(id).unwrap().committed();
            match rng.random_range(0..200) {
                0..40 => append(&mut rig, &mut rng, id),
                40..50 => rig.store.commit(id, Offset::MAX),
                50..55 => rig.store.raise_start(P, rng.random_range(0..=rig.log().committed())),
                55 => rig.store.truncate(id, committed),
                56 => {
                    rig.store.remove(P);
                    rig = open(rig);
                }
                57 => rig = open(rig.after_power_cut(rng.random())),
                58..62 => rig.tick(Duration::from_secs(1)),
                62..100 => rig.poll(),
                100..160 => rig.run_one(LANES[rng.random_range(0..3)]),
                _ => rig.report_one(),
            }
        }
        kinds.extend(
            files_with_deleted(&mut rig).iter().map(|name| name.replace(|it: char| !it.is_alphabetic(), "")),
        );
        // A pass that ends meanwhile has a deadline of its own.
        rig.store.open(COMPACTED, keep_all());
        let before = served(&mut rig);
        rig.wait(DEADLINE_S);
        assert_eq!(files_with_deleted(&mut rig), [""; 0], "seed {seed}");
        assert_eq!(rig.store.unerased_for(), None);
        assert_eq!(served(&mut open(rig.after_power_cut(seed))), before);
    }
    kinds
}

#[test]
pub fn every_kind_of_deletion_leaves_every_file_of_a_store_that_falls_idle() {
    let kinds = delete_in_every_way();
    assert_eq!(
        kinds.len(),
        4 + usize::from(crate::bundles::ARE_FORCED.get()),
        "segments, checkpoints, shared files and the journal had some: {kinds:?}"
    );
}

#[test]
pub fn the_deadline_is_met_though_power_fails_at_any_disk_call() {
    for_seeds(2, |seed| {
        for call in 0.. {
            let mut rig = filled(&mut SmallRng::seed_from_u64(seed));
            rig.store.raise_start(P, 33);
            rig.settle();
            let (before, stop) = (served(&mut rig), rig.disk.calls() + call);
            rig.disk.fail_calls(stop..u64::MAX);
            rig.wait(DEADLINE_S);
            let has_failed = rig.disk.calls() > stop;
            rig.disk.fail_calls(0..0);
            let mut after = open(rig.after_power_cut(call));
            after.wait(DEADLINE_S);
            assert_eq!(
                (files_with_deleted(&mut after), served(&mut after)),
                (Vec::new(), before),
                "call {call}"
            );
            if !has_failed {
                break;
            }
        }
    });
}

#[test]
fn an_erasure_waits_in_proportion_to_its_cost_and_is_done_once() {
    let mut rng = SmallRng::seed_from_u64(0);
    let mut rig = filled(&mut rng);
    rig.store.set_erasure_deadline(Duration::from_hours(1));
    (0..4000).for_each(|_| append(&mut rig, &mut rng, KEPT));
    rig.store.raise_start(P, 33);
    rig.wait(DEADLINE_S);
    assert!(!files_with_deleted(&mut rig).is_empty());
    rig.wait(200);
    assert!(files_with_deleted(&mut rig).is_empty());
    assert_eq!(rig.after_power_cut(0).store.unerased_for(), None);
}

#[test]
fn erasures_do_not_cut_a_log_into_ever_more_segments() {
    let (mut rng, mut rig) = (SmallRng::seed_from_u64(0), open(Rig::new(keep_all())));
    rig.store.open(KEPT, Retention { segment_bytes: 1 << 20, ..keep_all() });
    for _ in 0..20 {
        for id in [KEPT; 10].into_iter().chain([P]) {
            append(&mut rig, &mut rng, id);
            rig.settle();
        }
        rig.store.raise_start(P, Offset::MAX);
        rig.wait(DEADLINE_S);
    }
    assert_eq!(rig.segment_files().len(), 1);
}

#[test]
fn a_store_whose_wal_is_wiped_still_notices_the_loss_of_its_checkpoint() {
    let (mut rng, mut rig) = (SmallRng::seed_from_u64(0), open(Rig::new(keep_all())));
    rig.append(None);
    append(&mut rig, &mut rng, KEPT);
    rig.store.remove(KEPT);
    rig.wait(DEADLINE_S);
    assert_eq!((rig.store.unerased_for(), rig.segment_files()), (None, Vec::new()));
    ["checkpoint-0", "checkpoint-1"].into_iter().for_each(|name| rig.disk.flip_bit(name, 100));
    let after = rig.after_power_cut(0);
    assert!(after.disk.files().iter().any(|(name, _)| name == "checkpoint-0.lost"));
}

#[test]
fn a_new_copy_erases_the_deleted_records_of_its_first_batch() {
    let (mut rig, mut builder) = (open(Rig::new(keep_all())), BatchBuilder::default());
    (0..5_u64).for_each(|number| builder.push(0, None, Some(&[TAG, &number.to_be_bytes()].concat())));
    rig.store.restart_at(P, 12, Default::default());
    rig.store.append(rig.now, P, builder.finish(Codec::None, None).place(10, LeaderEpoch(0)));
    rig.store.commit(P, 15);
    rig.wait(DEADLINE_S);
    assert_eq!(files_with_deleted(&mut rig), [""; 0]);
    assert_eq!(served(&mut rig).len(), 3);
}

/// `journal/bugs/hung-log-keeps-a-deleted-batch.md`
#[test]
fn an_erasure_that_begins_while_the_wal_hangs_covers_what_has_no_frame_yet() {
    let mut rig = open(Rig::new(keep_all()));
    rig.settle();
    for offset in 0..5 {
        let mut builder = BatchBuilder::default();
        builder.push(0, None, Some(&TAG.repeat(300)));
        rig.store.append(rig.now, P, builder.finish(Codec::None, None).place(offset, LeaderEpoch(0)));
        rig.poll();
    }
    rig.store.raise_start(P, 5);
    for _ in 0..10 {
        rig.tick(Duration::from_secs(1));
        rig.poll();
    }
    rig.wait(DEADLINE_S);
    assert_eq!((files_with_deleted(&mut rig), rig.store.unerased_for()), (Vec::new(), None));
}
