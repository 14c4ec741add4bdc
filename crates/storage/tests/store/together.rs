//! What only several stores on one folder can get wrong. The tests of one store also run on several, as `stores`.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use shoal_base::{Batch, Date, LeaderEpoch, Moment, NewBatch, Now, Offset, PartitionId, Version};
use shoal_disk::{Disk, MemoryDisk};
use shoal_records::{BatchBuilder, Codec};
use shoal_storage::{Certainty, Done, Job, Lane, Limits, Store, Stores};

use crate::bundles::with_bundles;
use crate::compaction::{compacted, records};
use crate::folder::{DEALS, NAPS};
use crate::rig::{LANES, Rig, keep_all, partition};
use crate::{erasure, faults};

fn with_naps(test: impl FnOnce()) {
    DEALS.set(&[(3, 1), (2, 0), (4, 2), (3, 0), (2, 1)]);
    NAPS.set(true);
    test();
}

/// Store `n` has the logs `n`, `n + 3` and so on. The first is the keeper.
fn three_stores(version: Version) -> Rig {
    DEALS.set(&[(3, 0)]);
    let mut rig = Rig::at(version, keep_all());
    (1..3).for_each(|index| rig.lead(partition(index), keep_all()));
    rig.append(None);
    rig
}

fn batch(id: PartitionId, offset: Offset, size: usize) -> Batch {
    NewBatch::wrap(&vec![offset as u8 ^ id.index as u8; size], 1, 0, None).place(offset, LeaderEpoch(0))
}

fn append(rig: &mut Rig, id: PartitionId, size: usize) -> Batch {
    let batch = batch(id, rig.store.log(id).unwrap().end(), size);
    rig.store.append(rig.now, id, batch.clone());
    batch
}

fn step(rig: &mut Rig, lanes: &[Lane]) {
    rig.poll();
    for &lane in lanes {
        rig.run_one(lane);
        rig.report_one();
    }
}

#[test]
fn stores_that_are_long_without_a_turn_match_their_twin() {
    with_naps(faults::it_matches_its_twin_through_many_crashes_power_cuts_and_full_disks);
}

#[test]
fn so_they_do_with_bundles() {
    let test = faults::it_matches_its_twin_through_many_crashes_power_cuts_and_full_disks;
    with_bundles("logs that a checkpoint takes at once", || with_naps(test));
}

#[test]
fn and_they_erase_what_any_of_them_has_deleted() {
    with_naps(|| assert!(erasure::delete_in_every_way().contains("journalshared")));
}

#[test]
fn several_stores_sync_and_write_about_as_much_as_one() {
    let cost = |deals| {
        DEALS.set(deals);
        let disk = MemoryDisk::new();
        let mut rig = Rig::with(Store::recover(&disk).unwrap(), disk);
        rig.store.set_version(Version::V12);
        (0..1000).for_each(|index| rig.store.open(partition(index), Default::default()));
        for turn in 0..600 {
            (0..if turn < 400 { 200 } else { 0 })
                .for_each(|nth| _ = append(&mut rig, partition((turn * 200 + nth) * 7 % 1000), 1000));
            rig.tick(Duration::from_millis(100));
            (0..60).for_each(|_| step(&mut rig, &LANES));
        }
        [rig.disk.syncs() as f64, rig.disk.bytes_written() as f64]
    };
    let (one, four) = (cost(&[(1, 0)]), cost(&[(4, 0)]));
    eprintln!("syncs and bytes: {one:?} by one store, and {four:?} by four");
    assert!(four[0] < 1.05 * one[0] && four[1] < 1.05 * one[1]);
}

/// Gives the rig with the second store paused just before it would join a checkpoint, which holds the third's changes back.
fn before_the_last_joins(version: Version) -> Rig {
    let attempt = |steps| {
        let mut rig = three_stores(version);
        (0..5).for_each(|_| _ = rig.append(None));
        rig.tick(Duration::from_secs(10));
        (0..steps).for_each(|_| step(&mut rig, &LANES));
        rig.store.paused = Some(1);
        (0..30).for_each(|_| step(&mut rig, &LANES));
        append(&mut rig, partition(2), 50);
        (0..30).for_each(|_| step(&mut rig, &LANES));
        (rig.store.synced().lsns[2] < rig.store.written().lsns[2]).then_some(rig)
    };
    (0..30).find_map(attempt).expect("a checkpoint waits for every store")
}

#[test]
fn a_deletion_just_before_a_store_joins_a_checkpoint_is_still_erased_after_a_restart() {
    let mut rig = before_the_last_joins(Version::V12);
    append(&mut rig, partition(1), 50);
    rig.store.remove(partition(1));
    rig.store.paused = None;
    rig.settle();
    assert!(rig.after_power_cut(0).store.unerased_for().is_some());
}

#[test]
fn a_checkpoint_holds_no_change_of_a_version_with_which_the_folder_is_not_marked() {
    let mut rig = before_the_last_joins(Version::V11);
    rig.store.set_version(Version::V12);
    append(&mut rig, partition(1), 50);
    rig.store.paused = None;
    (0..50).for_each(|_| step(&mut rig, &[Lane::Background]));
    let after = rig.after_power_cut(0);
    let is_marked = shoal_disk::format_among(&after.disk.list().unwrap()) == Some(Version::V12.0.into());
    assert!(is_marked || after.store.log(partition(1)).is_none());
    rig.settle();
    assert_eq!(rig.after_power_cut(0).store.log(partition(1)).unwrap().end(), 1);
}

#[test]
fn an_erasure_ends_only_once_every_store_has_copied_its_segments() {
    let mut rig = three_stores(Version::V12);
    rig.store.set_erasure_deadline(Duration::from_secs(15));
    for _ in 0..100 {
        append(&mut rig, partition(1), 2000);
        rig.settle();
    }
    rig.wait(5);
    rig.store.remove(partition(0));
    while rig.store.unerased_for().is_some() {
        rig.tick(Duration::from_millis(100));
        step(&mut rig, &LANES);
    }
    let pointing = rig.segment_files().into_iter().filter(|(_, size)| *size < 2000);
    assert_eq!(pointing.count(), 0);
}

#[test]
fn stores_set_records_aside_one_after_the_other() {
    let mut rig = three_stores(Version::V12);
    let logs = [1, 2].map(|index| {
        (partition(index), Vec::from_iter((0..40).map(|_| append(&mut rig, partition(index), 100))))
    });
    rig.wait(5);
    logs.iter().for_each(|(id, _)| assert!(!rig.store.of(*id).set_aside(*id, 0, Certainty::Committed)));
    rig.settle();
    let kept = rig.store.set_aside_files().map(|name| {
        let file = rig.disk.open_existing(&name.to_string()).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        bytes
    });
    let (mut kept, mut written) =
        (Vec::from_iter(kept), logs.map(|(_, all)| Vec::from_iter(all.iter().flat_map(|it| it.to_vec()))));
    kept.sort();
    written.sort();
    assert!(kept == written);
}

#[test]
fn stores_compact_one_log_at_a_time_and_each_gets_its_turn() {
    let mut rig = three_stores(Version::V12);
    let ids = [3, 4, 5].map(partition);
    for id in ids {
        rig.lead(id, compacted());
        for offset in 0..100 {
            let mut builder = BatchBuilder::default();
            builder.push(0, Some(&[offset as u8 % 5]), Some(&[1]));
            rig.store.append(rig.now, id, builder.finish(Codec::None, None).place(offset, LeaderEpoch(0)));
        }
        rig.store.commit(id, Offset::MAX);
    }
    rig.wait(20);
    assert_eq!(ids.map(|id| records(&rig.read_all(id)).len()), [5; 3]);
}

#[test]
fn a_flush_while_a_round_runs_stays_in_memory_until_its_own_round_has_run() {
    let mut rig = three_stores(Version::V12);
    let (id, mut written) = (partition(1), Vec::new());
    written.extend((0..20).map(|_| append(&mut rig, id, 100)));
    while rig.jobs_in(Lane::Background) == 0 {
        step(&mut rig, &[Lane::Wal]);
    }
    // A transfer begins with a flush, and this one is too large to linger.
    written.extend((0..20).map(|_| append(&mut rig, id, 100)));
    let now = rig.now.at;
    rig.store.of(id).begin_receiving(now, id, 0);
    rig.run_one(Lane::Background);
    rig.report_one();
    rig.poll();
    let last = rig.store.read(id, 39, 40, 1000);
    assert_eq!(last, shoal_storage::Lookup::Found(written[39..].to_vec()));
}

enum Mail {
    Turn,
    Done(Done),
    Stop,
}

/// Each lane and each store has a thread. Time passes with the stores' turns.
struct Threads {
    disk: MemoryDisk,
    stores: Vec<Sender<Mail>>,
    /// Its lock keeps the writes in their order.
    wal: Mutex<Sender<Option<(usize, Job)>>>,
    background: Sender<Option<(usize, Job)>>,
    milliseconds: AtomicU64,
    /// Of each log, the end that has been reported synced.
    synced: Vec<AtomicI64>,
}

const THREADS: usize = 4;
const LOGS: usize = 12;
const BATCHES: Offset = 150;

fn size_at(offset: Offset) -> usize {
    if offset % 7 == 0 { 3000 } else { 60 }
}

impl Threads {
    fn now(&self) -> Now {
        let ms = self.milliseconds.fetch_add(1, SeqCst);
        Now { at: Moment::START + Duration::from_millis(ms), unix_ms: ms as i64 }
    }

    fn wake(&self, stores: Stores) {
        stores.iter().for_each(|store| _ = self.stores[store].send(Mail::Turn));
    }

    /// It appends whenever all that it has written is synced, and has a turn only when it is woken or has a deadline.
    fn run_store(&self, index: usize, mut store: Store, mail: &Receiver<Mail>) {
        let ids = Vec::from_iter((index..LOGS).step_by(THREADS).map(|index| partition(index as u32)));
        ids.iter().for_each(|&id| store.open(id, keep_all()));
        store.set_erasure_deadline(Duration::from_secs(3));
        let (mut end, mut jobs) = (0, Vec::new());
        loop {
            let now = self.now();
            store.set_date(Date::by_own_clock(now));
            store.catch_up(now);
            if store.synced() == store.written() {
                ids.iter().for_each(|id| self.synced[id.index as usize].store(end, SeqCst));
                for &id in ids.iter().filter(|_| end < BATCHES) {
                    store.append(now, id, batch(id, end, size_at(end)));
                    store.raise_start(id, end / 40 * 20);
                }
                end = BATCHES.min(end + 1);
            }
            store.poll(now, &mut jobs);
            jobs.drain(..).for_each(|job| _ = self.background.send(Some((index, job))));
            let wal = self.wal.lock().unwrap();
            store.next_sync(now).into_iter().for_each(|job| _ = wal.send(Some((index, job))));
            drop(wal);
            self.wake(store.take_wakes());
            match self.next_mail(mail, store.deadline()) {
                Mail::Turn => {}
                Mail::Done(done) => store.handle_done(self.now(), done),
                Mail::Stop => return,
            }
        }
    }

    /// Time also passes while a store waits for its deadline.
    fn next_mail(&self, mail: &Receiver<Mail>, deadline: Option<Moment>) -> Mail {
        let Some(deadline) = deadline else { return mail.recv().unwrap() };
        while self.now().at < deadline {
            if let Ok(mail) = mail.recv_timeout(Duration::from_millis(1)) {
                return mail;
            }
        }
        mail.try_recv().unwrap_or(Mail::Turn)
    }

    fn check_after_power_cut(&self, seed: u64) -> bool {
        let synced = Vec::from_iter(self.synced.iter().map(|end| end.load(SeqCst)));
        let disk = self.disk.copy();
        disk.cut_power(seed);
        let mut rig = Rig::on(disk);
        for (id, &synced) in (0..).map(partition).zip(&synced) {
            let offsets = rig.store.log(id).map_or(0..0, |log| log.start()..log.end());
            assert!(synced <= offsets.end && offsets.start <= offsets.end / 2, "{id} has {offsets:?}");
            assert!(rig.read_all(id) == Vec::from_iter(offsets.map(|at| batch(id, at, size_at(at)))));
        }
        synced.iter().all(|&end| end == BATCHES)
    }
}

/// The simulator takes each turn whole. Here the stores also meet between any two of their locks.
#[test]
fn stores_on_threads_of_their_own_keep_what_they_have_reported_synced() {
    let disk = MemoryDisk::new();
    let mut store = Store::recover_with(&disk, Limits::tiny()).unwrap();
    store.sync_on_demand();
    store.set_version(Version::V12);
    let (shared_wal, stores) = (store.shared_wal(), store.split(THREADS, |id| id.index as usize % THREADS));
    let (senders, mailboxes): (_, Vec<_>) = (0..THREADS).map(|_| mpsc::channel()).unzip();
    let ((wal, writes), (background, others)) = (mpsc::channel(), mpsc::channel());
    let synced = Vec::from_iter((0..LOGS).map(|_| AtomicI64::new(0)));
    let milliseconds = AtomicU64::new(0);
    let all = &Threads { disk, stores: senders, wal: Mutex::new(wal), background, milliseconds, synced };
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for (index, (store, mail)) in stores.into_iter().zip(mailboxes).enumerate() {
            threads.push(scope.spawn(move || all.run_store(index, store, &mail)));
        }
        threads.push(scope.spawn(move || {
            while let Ok(Some((_, job))) = writes.recv() {
                all.wake(shared_wal.handle_done(all.now(), job.run(&all.disk)));
            }
        }));
        threads.push(scope.spawn(move || {
            while let Ok(Some((store, job))) = others.recv() {
                _ = all.stores[store].send(Mail::Done(job.run(&all.disk)));
            }
        }));
        let has_panicked = || threads.iter().any(|thread| thread.is_finished());
        let check = || (0..100_000).any(|seed| has_panicked() || all.check_after_power_cut(seed));
        let has_ended = catch_unwind(AssertUnwindSafe(check));
        all.stores.iter().for_each(|store| _ = store.send(Mail::Stop));
        _ = (all.wal.lock().unwrap().send(None), all.background.send(None));
        assert!(has_ended.unwrap(), "the stores wait for each other");
    });
}
