//! A start on a harmed folder may itself fail, in any way and any number of times. What it keeps in the end is the same.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::BrokerId;
use shoal_disk::{BLOCK, Disk, MemoryDisk};
use shoal_storage::{Identity, Limits, Store, lost};

use crate::faults::{EIO, ENOSPC, for_seeds, scripted};
use crate::rig::Rig;
use crate::twin::{State, observe};

#[derive(Debug, PartialEq)]
struct Outcome {
    logs: State,
    is_disowned: bool,
    /// The batches in `.lost` files.
    kept: BTreeSet<Vec<u8>>,
}

fn harmed(seed: u64) -> MemoryDisk {
    let (mut rng, (rig, _)) =
        (SmallRng::seed_from_u64(seed), scripted(seed, 500 + seed as usize % 400, 0..0));
    let disk = rig.disk.copy();
    Identity::claim(&disk, BrokerId(1), 1).unwrap();
    let files = Vec::from_iter(disk.files().into_iter().filter(|it| it.0.starts_with("journal-")));
    let (name, size) = &files[rng.random_range(0..files.len())];
    match seed % 4 {
        0 => disk.truncate(name, rng.random_range(0..=*size)),
        1 => disk.remove(name).and_then(|()| disk.sync_names()).unwrap(),
        2 => files.iter().filter(|it| it.1 > 0).for_each(|(name, _)| disk.flip_bit(name, 8 * 150)),
        _ => {
            let copies = disk.files().into_iter().filter(|it| it.0.starts_with("checkpoint") && it.1 > 0);
            copies.for_each(|(name, _)| disk.flip_bit(&name, 1));
        }
    }
    disk
}

fn lost_files(disk: &MemoryDisk) -> impl Iterator<Item = (String, u64)> {
    disk.files().into_iter().filter(|(name, _)| name.ends_with(lost::ENDING))
}

fn outcome_of_a_start(disk: MemoryDisk) -> Outcome {
    let mut rig = Rig::on(disk);
    rig.wait(5);
    let kept = lost_files(&rig.disk).flat_map(|(name, size)| {
        let mut bytes = vec![0; size as usize];
        rig.disk.open_existing(&name).unwrap().read_at(0, &mut bytes).unwrap();
        lost::records_in(&name, &bytes).batches.into_iter().map(|it| it.batch.to_vec())
    });
    let (kept, is_disowned) = (kept.collect(), Identity::read(&rig.disk).unwrap().disk.is_none());
    Outcome { logs: observe(&mut rig), is_disowned, kept }
}

fn assert_no_worse(found: Outcome, undisturbed: &Outcome, how: &str) {
    assert!(found.logs == undisturbed.logs, "{how}: the logs differ");
    assert!(found.is_disowned >= undisturbed.is_disowned, "{how}: the loss is not known");
    // A frame that is taken for torn is kept only if there is room.
    assert!(
        !undisturbed.is_disowned || found.kept.is_superset(&undisturbed.kept),
        "{how}: records are not kept"
    );
}

#[test]
fn any_call_of_a_start_may_fail_once_or_for_good() {
    for_seeds(12, |seed| {
        let harmed = harmed(seed);
        harmed.cut_power(seed);
        let counted = harmed.copy();
        let (undisturbed, before) = (outcome_of_a_start(harmed.copy()), counted.calls());
        Store::recover_with(&counted, Limits::tiny()).unwrap();
        for call in before..counted.calls() {
            let once = [None, Some(EIO), Some(ENOSPC)].map(|error| (call + 1, error, call % 2 == 0));
            for (until, error, cuts_power) in
                once.into_iter().chain([false, true].map(|it| (u64::MAX, None, it)))
            {
                let disk = harmed.copy();
                disk.set_error_number(error);
                disk.fail_calls(call..until);
                _ = Store::recover_with(&disk, Limits::tiny());
                disk.fail_calls(0..0);
                if cuts_power {
                    disk.cut_power(call);
                }
                assert_no_worse(
                    outcome_of_a_start(disk),
                    &undisturbed,
                    &format!("calls {call}..{until}, {error:?}"),
                );
            }
        }
    });
}

#[test]
fn what_a_start_has_kept_outlasts_a_power_cut() {
    for_seeds(40, |seed| {
        let disk = harmed(seed);
        Store::recover_with(&disk, Limits::tiny()).unwrap();
        let undisturbed = outcome_of_a_start(disk.copy());
        disk.cut_power(seed);
        assert_no_worse(outcome_of_a_start(disk), &undisturbed, "after a power cut");
    });
}

#[test]
fn starts_that_wait_for_room_keep_nothing_twice() {
    for_seeds(100, |seed| {
        let (disk, roomy) = (harmed(seed), harmed(seed));
        let undisturbed = outcome_of_a_start(roomy.clone());
        disk.fill_despite_reserve(0);
        let mut capacity = disk.used_bytes();
        while let Err(error) = Store::recover_with(&disk, Limits::tiny()) {
            assert!(shoal_disk::is_full(&error), "{error}");
            capacity += BLOCK as u64 / 4;
            disk.set_capacity(Some(capacity));
        }
        let bytes_kept = |disk| lost_files(disk).map(|(_, size)| size).sum::<u64>();
        assert!(bytes_kept(&disk) <= bytes_kept(&roomy), "each try takes more room");
        disk.set_capacity(None);
        assert_no_worse(outcome_of_a_start(disk), &undisturbed, "short of room");
    });
}
