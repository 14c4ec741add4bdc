//! Damage to synced bytes is found or harmless, and never served.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{LeaderEpoch, NewBatch, PartitionId};
use shoal_disk::Disk;
use shoal_storage::{Limits, Notice, Store};

use crate::faults::{for_seeds, scripted};
use crate::folder::Places;
use crate::rig::{P, PREAMBLE, Rig, keep_all, partition, stored};
use crate::twin::observe;

fn filled() -> (Rig, Vec<shoal_base::Batch>) {
    let mut rig = Rig::new(keep_all());
    rig.store.stamp(P, LeaderEpoch(3));
    let batches = rig.fill(60);
    rig.wait(5);
    (rig, batches)
}

#[test]
pub fn any_file_can_be_flipped_cut_or_lost() {
    for_seeds(1000, |seed| {
        let (mut rig, script) = scripted(seed, 1000, 0..0);
        rig.settle();
        let mut rng = SmallRng::seed_from_u64(seed);
        let files: Vec<_> = rig.disk.files().into_iter().filter(|&(_, size)| size > 0).collect();
        let (name, size) = &files[rng.random_range(0..files.len())];
        // Most of a WAL's block is padding, so aim at the start of one.
        let at = rng.random_range(0..*size);
        let at = if name.starts_with("journal") { at / 4096 * 4096 + at % 100 } else { at };
        match rng.random_range(0..4) {
            0 => rig.disk.truncate(name, at),
            1 => rig.disk.remove(name).and_then(|()| rig.disk.sync_names()).unwrap(),
            _ => rig.disk.flip_bit(name, at * 8 + rng.random_range(0..8)),
        }

        let mut after = rig.after_power_cut(seed);
        let seen = observe(&mut after);
        let is_damaged = |id| after.store.log(id).unwrap().is_damaged();
        let oldest = if name.starts_with("journal") { Places::default() } else { rig.store.synced() };
        let once_held = script.once_held(oldest, &seen, |id, held, seen| {
            held == seen || (is_damaged(id) && held.batches.starts_with(&seen.batches))
        });
        assert!(once_held, "{name}");

        let damaged: Vec<_> = seen.keys().copied().filter(|&id| is_damaged(id)).collect();
        assert!(
            damaged.is_empty()
                || name.ends_with(".log")
                || name.starts_with("journal")
                || name.starts_with("bundle")
        );
        damaged.iter().for_each(|&id| after.store.discard_damage(id));
        after.settle();
        let mut last = after.after_power_cut(seed);
        for id in damaged {
            last.store.open(id, keep_all());
            assert_eq!(last.read_all(id), seen[&id].batches);
            let log = last.store.log(id).unwrap();
            assert_eq!((log.stamp(), log.is_damaged()), (None, false));
        }
    });
}

#[test]
fn every_flipped_byte_of_a_segment_is_found_by_reading() {
    let (rig, batches) = filled();
    let (name, size) = rig.segment_files().remove(0);
    for at in PREAMBLE..size {
        let mut rig = rig.after_power_cut(0);
        rig.disk.flip_bit(&name, at * 8 + at % 8);
        let good = ((at - PREAMBLE) / stored(&batches[0])) as usize;
        assert_eq!(rig.read_all(P), batches[..good]);
        assert!(std::iter::from_fn(|| rig.next_notice()).any(|notice| notice == Notice::Damaged(P)));
        rig.store.discard_damage(P);
        assert_eq!((rig.log().end(), rig.log().stamp()), (good as i64, None));
    }
}

#[test]
fn damage_that_nobody_reads_is_found_by_the_scrub() {
    let (rig, batches) = filled();
    let mut rig = rig.after_power_cut(0);
    rig.store.open(P, keep_all());
    (0..60).for_each(|_| rig.wait(1));
    assert!(!rig.log().is_damaged());
    let (name, size) = rig.segment_files().remove(2);
    rig.disk.flip_bit(&name, size * 8 - 1);
    (0..30).for_each(|_| rig.wait(1));
    assert!(std::iter::from_fn(|| rig.next_notice()).any(|notice| notice == Notice::Damaged(P)));
    rig.store.discard_damage(P);
    assert_eq!(rig.read_all(P), batches[..(3 * (size - PREAMBLE) / stored(&batches[0])) as usize - 1]);
}

/// Whether ten runs of so many seconds find damage in the last sealed segment, which nobody reads.
fn short_runs_find_damage(limits: Limits, seconds: u64) -> bool {
    let (mut rig, _) = filled();
    let (name, size) = rig.segment_files().remove(3);
    rig.disk.flip_bit(&name, size * 4);
    (0..10).any(|_| {
        let disk = rig.disk.copy();
        rig = Rig::with(Store::recover_with(&disk, limits).unwrap(), disk);
        rig.lead(P, keep_all());
        (0..seconds).for_each(|_| rig.wait(1));
        rig.log().is_damaged()
    })
}

#[test]
fn a_broker_that_restarts_every_half_hour_is_scrubbed() {
    assert!(short_runs_find_damage(Limits::default(), 1800));
}

#[test]
fn so_is_one_whose_runs_are_shorter_than_a_pass() {
    assert!(short_runs_find_damage(Limits::tiny(), 60));
    assert!(short_runs_find_damage(Limits::tiny(), 12), "each run has read the same");
}

#[test]
fn and_one_whose_runs_are_shorter_than_the_first_pause() {
    let (mut rig, _) = filled();
    let (name, size) = rig.segment_files().remove(3);
    rig.disk.flip_bit(&name, size * 4);
    let is_found = (0..10).any(|_| {
        let disk = rig.disk.copy();
        rig = Rig::with(Store::recover(&disk).unwrap(), disk);
        rig.lead(P, keep_all());
        for _ in 0..60 {
            // As a broker's soundings do.
            rig.store.touch(P);
            rig.wait(1);
        }
        rig.log().is_damaged()
    });
    assert!(is_found);
}

/// The last run has got anywhere among three logs, and one of them may be gone.
#[test]
fn a_pass_that_begins_where_the_last_run_stopped_still_reads_everything() {
    for (seconds, removes) in (8..30).flat_map(|seconds| [(seconds, false), (seconds, true)]) {
        let mut rig = Rig::new(keep_all());
        let logs = [0, 1, 2].map(partition);
        for (id, offset) in logs.into_iter().flat_map(|id| (0..40).map(move |offset| (id, offset))) {
            rig.store.open(id, keep_all());
            rig.store.append(
                rig.now,
                id,
                NewBatch::wrap(&[7; 100], 1, 0, None).place(offset, LeaderEpoch(0)),
            );
            rig.settle();
        }
        (0..seconds).for_each(|_| rig.wait(1));
        let mut rig = Rig::on(rig.disk.copy());
        logs.into_iter().for_each(|id| rig.store.open(id, keep_all()));
        if removes {
            rig.store.remove(logs[1]);
        }
        rig.settle();
        let files = rig.segment_files();
        files.iter().for_each(|(name, _)| rig.disk.flip_bit(name, 800));
        (0..60).for_each(|_| rig.wait(1));
        let found = logs.iter().filter_map(|&id| rig.store.log(id)).flat_map(|log| log.damage());
        assert_eq!(found.count(), files.len(), "{seconds} {removes}");
    }
}

#[test]
fn a_restart_still_knows_all_the_damage_that_reads_have_found() {
    let (mut rig, _) = filled();
    for (name, size) in rig.segment_files().into_iter().take(3) {
        rig.disk.flip_bit(&name, size * 4);
    }
    (0..60).for_each(|from| _ = rig.ask(|store| store.read(P, from, 60, 1)));
    let known = Vec::from_iter(rig.log().damage());
    assert_eq!(known.len(), 3);
    rig.wait(2);
    assert_eq!(Vec::from_iter(rig.after_power_cut(0).log().damage()), known);
}

/// Beside [`P`], which has damage that nobody reads, are logs that grow faster than the scrub reads.
fn scrub_finds_damage_beside(busy: &[PartitionId], are_read: bool) -> bool {
    let (rig, _) = filled();
    let mut rig = rig.after_power_cut(0);
    rig.store.open(P, keep_all());
    let (name, size) = rig.segment_files().remove(2);
    rig.disk.flip_bit(&name, size * 8 - 1);
    busy.iter().for_each(|&id| rig.lead(id, keep_all()));
    for step in 0..600 {
        for &id in busy.iter().filter(|_| !are_read || step < 20) {
            for _ in 0..10 {
                let offset = rig.store.log(id).unwrap().end();
                let batch = NewBatch::wrap(&[7; 100], 1, rig.now.unix_ms, None).place(offset, LeaderEpoch(0));
                rig.store.append(rig.now, id, batch);
            }
            rig.settle();
        }
        busy.iter().filter(|_| are_read).for_each(|&id| _ = rig.read_all(id));
        rig.tick(Duration::from_millis(250));
        rig.settle();
        if rig.log().is_damaged() {
            return true;
        }
    }
    false
}

#[test]
fn the_scrub_gets_past_a_log_that_grows_faster_than_it_reads() {
    assert!(scrub_finds_damage_beside(&[partition(1), partition(2)], false));
}

#[test]
fn and_goes_on_while_other_readers_push_its_loads_out() {
    assert!(scrub_finds_damage_beside(&[partition(1), partition(2)], true));
}

#[test]
fn a_short_segment_is_found_at_start_before_any_read() {
    let (rig, batches) = filled();
    rig.disk.truncate(&rig.segment_files()[0].0, PREAMBLE + 3 * stored(&batches[0]) + 70);
    let mut rig = rig.after_power_cut(0);
    assert_eq!(rig.next_notice(), Some(Notice::Damaged(P)));
    rig.store.discard_damage(P);
    assert_eq!(rig.read_all(P), batches[..3]);
}

#[test]
fn frames_beyond_wal_damage_never_come_back() {
    let mut rig = Rig::new(keep_all());
    let batches = rig.fill(3);
    rig.disk.flip_bit("journal-0", (4096 + 50) * 8);
    let mut rig = rig.after_power_cut(0);
    assert_eq!(rig.read_all(P), batches[..1]);
    rig.append(None);
    assert_eq!(rig.after_power_cut(0).read_all(P), batches[..2]);
}

#[test]
fn without_any_checkpoint_the_store_starts_empty_and_sets_its_segments_aside() {
    let (rig, _) = filled();
    rig.disk.flip_bit("checkpoint-0", 99);
    rig.disk.flip_bit("checkpoint-1", 99);
    let after = rig.after_power_cut(0);
    assert_eq!(after.store.partitions().count(), 0);
    let set_aside = after.disk.files().iter().filter(|(name, _)| name.ends_with(".log.lost")).count();
    assert_eq!(set_aside, rig.segment_files().len());
}

#[test]
fn the_scrub_ends_within_its_period_however_much_is_stored_and_not_long_before() {
    for batches in [1500, 6000] {
        let mut rig = Rig::new(keep_all());
        rig.fill(batches);
        rig.wait(5);
        let (name, size) =
            rig.segment_files().into_iter().max_by_key(|(name, _)| (name.len(), name.clone())).unwrap();
        rig.disk.flip_bit(&name, size * 4);
        rig.store.set_scrub_period(std::time::Duration::from_secs(60));
        let found_after = (1..600).find(|_| {
            rig.wait(1);
            rig.log().is_damaged()
        });
        assert!((45..=60).contains(&found_after.unwrap()), "{found_after:?} s for {batches} batches");
    }
}

#[test]
fn a_shorter_period_shortens_the_scrubs_pause_that_is_under_way() {
    let mut rig = Rig::new(keep_all());
    rig.fill(100);
    rig.wait(1);
    let (name, size) = rig.segment_files().into_iter().next().unwrap();
    rig.disk.flip_bit(&name, size * 4);
    rig.store.set_scrub_period(std::time::Duration::from_secs(4));
    (0..4).for_each(|_| rig.wait(1));
    assert!(rig.log().is_damaged());
}

/// `journal/bugs/scrub-and-move-read-only-the-cache.md`
#[test]
fn the_scrub_and_a_verification_find_damage_under_the_page_cache() {
    for (is_scrubbed, is_shared) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut rig = Rig::new(keep_all());
        for offset in 0..60 {
            let batch = shoal_base::NewBatch::wrap(&vec![7; if is_shared { 3000 } else { 100 }], 1, 0, None);
            rig.store.append(rig.now, P, batch.place(offset, shoal_base::LeaderEpoch(0)));
            rig.settle();
        }
        rig.wait(5);
        let kind = if is_shared { "shared" } else { ".log" };
        let (name, _) = rig.disk.files().into_iter().find(|(name, _)| name.contains(kind)).unwrap();
        rig.disk.flip_bit_under_cache(&name, 8 * 1000);
        assert_eq!(rig.read_all(P).len(), 60);
        match is_scrubbed {
            true => rig.store.set_scrub_period(std::time::Duration::from_secs(4)),
            false => rig.store.verify(P),
        }
        (0..if is_scrubbed { 5 } else { 1 }).for_each(|_| rig.wait(1));
        assert!(rig.log().is_damaged(), "{is_scrubbed} {is_shared}");
    }
}
