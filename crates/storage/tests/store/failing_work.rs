//! Any one call of a pass, a repair or a setting aside may fail. The store then goes on, or is started again with its page
//! cache as it was. A power cut after that costs nothing.

use shoal_base::Offset;
use shoal_disk::Disk;
use shoal_storage::{Certainty, lost};

use crate::compaction::{compacted, put, records, table};
use crate::faults::{EIO, ENOSPC};
use crate::repairing::{pass_a_patch, twins, unreadable};
use crate::rig::{P, Rig, keep_all};

/// Gives the store as `work` leaves it, after a failure at each of its calls and a power cut. `work` is done twice.
fn after_each_failure(begin: impl Fn() -> Rig, mut work: impl FnMut(&mut Rig), check: impl Fn(Rig, String)) {
    let mut counted = begin();
    let before = counted.disk.calls();
    work(&mut counted);
    for (call, error) in (before..counted.disk.calls()).flat_map(|call| [(call, EIO), (call, ENOSPC)]) {
        let mut rig = begin();
        rig.disk.set_error_number(Some(error));
        rig.disk.fail_calls(call..call + 1);
        work(&mut rig);
        rig.disk.fail_calls(0..0);
        if rig.store.health(rig.now).failed.is_some() {
            let now = rig.now;
            rig = Rig::on(rig.disk.copy());
            rig.now = now;
        }
        work(&mut rig);
        check(rig.after_power_cut(call), format!("call {call} fails with {error}"));
    }
}

#[test]
fn in_a_pass() {
    let write = |rig: &mut Rig| {
        let pairs = (0..60).map(|n| (n % 7, (n % 5 > 0).then_some(n)));
        Vec::from_iter(pairs.flat_map(|pair| put(rig, &[pair], shoal_records::Codec::None, None)))
    };
    let written = write(&mut Rig::new(compacted()));
    let begin = || {
        let mut rig = Rig::new(compacted());
        write(&mut rig);
        rig.settle();
        rig
    };
    let work = |rig: &mut Rig| {
        rig.lead(P, compacted());
        rig.commit_all();
        rig.wait(20);
    };
    after_each_failure(begin, work, |mut rig, how| {
        let kept = records(&rig.read_all(P));
        assert!(table(&kept) == table(&written) && kept.len() < written.len(), "{how}");
    });
}

#[test]
fn in_a_repair() {
    let (_, mut other, batches) = twins();
    let begin = || {
        let (mut rig, ..) = twins();
        rig.disk.flip_bit(&rig.segment_files()[0].0, 800);
        assert_eq!(unreadable(&mut rig, &batches), [0]);
        rig
    };
    let work = |rig: &mut Rig| {
        rig.store.open(P, keep_all());
        for _ in 0..4 {
            _ = rig.store.read(P, 0, Offset::MAX, 1);
            pass_a_patch(&mut other, rig);
            rig.wait(1);
        }
    };
    after_each_failure(begin, work, |mut rig, how| assert_eq!(rig.read_all(P), batches, "{how}"));
}

#[test]
fn in_setting_aside() {
    let batches = twins().2;
    let work = |rig: &mut Rig| {
        rig.store.open(P, keep_all());
        for _ in 0..4 {
            if rig.store.set_aside(P, 7, Certainty::Committed) {
                rig.store.truncate(P, 7);
            }
            rig.wait(1);
        }
    };
    after_each_failure(
        || twins().0,
        work,
        |mut rig, how| {
            assert_eq!(rig.read_all(P), batches[..7], "{how}");
            let name = rig.store.set_aside_files().last().unwrap().to_string();
            let file = rig.disk.open_existing(&name).unwrap();
            let mut bytes = vec![0; file.size().unwrap() as usize];
            file.read_at(0, &mut bytes).unwrap();
            let kept = lost::records_in(&name, &bytes).batches.into_iter().map(|it| it.batch);
            assert!(kept.eq(batches[7..].iter().cloned()), "{how}");
        },
    );
}
