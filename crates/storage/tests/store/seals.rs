//! No batch that is hidden in a record passes for a stored one, in segments with keyed seals and in older ones.

use shoal_base::{Batch, LeaderEpoch, NewBatch, Offset, Retention, Version, crc32c};
use shoal_disk::Disk;
use shoal_storage::lost;

use crate::repairing::{pass_a_patch, restarted, unreadable};
use crate::rig::{P, PREAMBLE, Rig, SEAL, keep_all, stored};

const EIO: i32 = 5;
const OLD_SEAL: u64 = 4;
const HEADER: u64 = 61;
/// Of a batch of [`Rig::append`] in an older segment. Every second one has a point in the index.
const OLD_ENTRY: u64 = OLD_SEAL + HEADER + 100;

fn one_segment(version: Version) -> Rig {
    Rig::at(version, Retention { segment_bytes: 1 << 30, ..keep_all() })
}

fn old_segment(batches: usize) -> (Rig, String, Vec<Batch>) {
    let mut rig = one_segment(Version::V11);
    let batches = rig.fill(batches);
    rig.wait(5);
    (restarted(&rig), rig.segment_files().remove(0).0, batches)
}

fn bytes_of(rig: &Rig, name: &str) -> Vec<u8> {
    let file = rig.disk.open_existing(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

fn overwrite(rig: &Rig, name: &str, position: u64, bytes: &[u8]) {
    let file = rig.disk.open_existing(name).unwrap();
    file.write_at(position, bytes).and_then(|()| file.sync()).unwrap();
}

fn append(rig: &mut Rig, records: &[u8]) -> Batch {
    let batch = NewBatch::wrap(records, 1, 0, None).place(rig.log().end(), LeaderEpoch(0));
    rig.store.append(rig.now, P, batch.clone());
    rig.settle();
    batch
}

fn forged() -> Batch {
    NewBatch::wrap(b"forged", 1, 0, None).place(1, LeaderEpoch(0))
}

/// A segment whose first batch holds these bytes, and then a batch for offset 1.
fn hiding(version: Version, seal: &[u8]) -> (Rig, String, Vec<Batch>) {
    let mut rig = one_segment(version);
    let mut batches = vec![append(&mut rig, &[seal, &forged()].concat())];
    batches.extend(rig.fill(60));
    rig.wait(5);
    (restarted(&rig), rig.segment_files().remove(0).0, batches)
}

/// For the value of the first batch of the first file.
fn old_seal() -> [u8; 4] {
    (crc32c(&forged()[..21]) ^ (OLD_SEAL + HEADER) as u32 ^ 1u32.reverse_bits()).to_le_bytes()
}

#[test]
fn segments_get_keys_only_from_version_12_and_each_its_own() {
    let preambles = |rig: &Rig| {
        let files = rig.segment_files().into_iter().map(|(name, _)| bytes_of(rig, &name));
        Vec::from_iter(files.filter(|it| it.starts_with(b"SEAL")).map(|it| it[..PREAMBLE as usize].to_vec()))
    };
    let mut rig = Rig::at(Version::V11, keep_all());
    let mut batches = rig.fill(60);
    rig.wait(5);
    assert!(preambles(&rig).is_empty());
    rig.store.set_version(Version::V12);
    batches.extend(rig.fill(60));
    let keyed = preambles(&rig).len();
    assert!(keyed > 2);

    // A start goes by the folder's mark, since it writes segments before it knows the version.
    let mut rig = restarted(&rig);
    batches.extend(rig.fill(60));
    rig.wait(5);
    let mut all = preambles(&rig);
    all.sort();
    all.dedup();
    assert!(all.len() > keyed + 2 && all.len() == preambles(&rig).len());
    assert_eq!(restarted(&rig).read_all(P), batches);
}

/// [`unreadable`] fails on any batch but the one that was appended.
#[test]
fn a_batch_that_a_writer_has_sealed_is_not_found_in_an_older_segment() {
    for (damage, lost) in [(&b"="[..], 0..1), (&[b'='; 21], 0..2), (&[0; 40], 0..2)] {
        let (mut rig, name, batches) = hiding(Version::V11, &old_seal());
        overwrite(&rig, &name, OLD_SEAL, damage);
        assert_eq!(unreadable(&mut rig, &batches), Vec::from_iter(lost));
    }
}

#[test]
fn nor_is_the_copy_of_a_keyed_entry() {
    // With the key and the offset of the real one, but in another place.
    let mut source = one_segment(Version::V12);
    let first = append(&mut source, b"first");
    append(&mut source, b"forged");
    source.fill(60);
    source.wait(5);
    let entry = &bytes_of(&source, &source.segment_files()[0].0)[(PREAMBLE + stored(&first)) as usize..];
    assert!(entry[SEAL as usize..].starts_with(&forged()));

    let (mut rig, name, batches) = hiding(Version::V12, &entry[..SEAL as usize]);
    overwrite(&rig, &name, PREAMBLE, &[b'='; 40]);
    assert_eq!(unreadable(&mut rig, &batches), [0]);
}

#[test]
fn in_an_older_segment_any_one_wrong_byte_costs_only_its_own_batch() {
    let (rig, name, batches) = old_segment(30);
    for at in 0..4 * OLD_ENTRY {
        let (mut rig, byte) = (restarted(&rig), bytes_of(&rig, &name)[at as usize]);
        overwrite(&rig, &name, at, &[byte ^ (at % 255 + 1) as u8]);
        assert_eq!(unreadable(&mut rig, &batches), [(at / OLD_ENTRY) as Offset]);
    }
}

#[test]
fn wider_damage_there_costs_the_batches_up_to_the_next_point_of_the_index() {
    let (rig, name, batches) = old_segment(100);
    let mut zeroed = restarted(&rig);
    overwrite(&zeroed, &name, 10 * OLD_ENTRY, &[0; 100]);
    assert_eq!(unreadable(&mut zeroed, &batches), [10, 11]);

    let mut refusing = restarted(&rig);
    refusing.disk.fail_reads(&name, 4096..8192, EIO);
    assert_eq!(unreadable(&mut refusing, &batches), Vec::from_iter(24..50));

    let mut without_index = restarted(&rig);
    without_index.disk.remove(&name.replace(".log", ".index")).unwrap();
    overwrite(&without_index, &name, 10 * OLD_ENTRY, &[0; 100]);
    let lost = unreadable(&mut without_index, &batches);
    assert!(lost.len() > 50 && lost[0] == 10);
}

/// Release 0.4.0 wrote no point behind a hole.
#[test]
fn a_hole_in_an_older_segment_costs_only_its_own_offsets() {
    for has_index in [true, false] {
        let (mut one, name, batches) = old_segment(30);
        let mut other = restarted(&one);
        [&one, &other].into_iter().for_each(|rig| overwrite(rig, &name, 4 * OLD_ENTRY + 99, b"="));
        overwrite(&one, &name, 20 * OLD_ENTRY + 99, b"=");
        assert_eq!(unreadable(&mut one, &batches), [4, 20]);
        for _ in 0..10 {
            one.store.step_over(one.now.at, P, std::slice::from_ref(&(4..5)), false);
            pass_a_patch(&mut other, &mut one);
            one.wait(1);
        }
        let mut one = restarted(&one);
        let indexes = one.disk.files().into_iter().filter(|(name, _)| name.ends_with(".index") && !has_index);
        indexes.for_each(|(name, _)| one.disk.remove(&name).unwrap());
        assert_eq!(unreadable(&mut one, &batches), [4]);
    }
}

/// A few bytes of pointers stand for many records.
#[test]
fn the_batches_of_pointers_that_a_scan_has_passed_are_kept() {
    let mut rig = one_segment(Version::V11);
    let batches = Vec::from_iter((0..30).map(|it| append(&mut rig, &[it; 4000])));
    rig.wait(5);
    let (mut rig, name) = (restarted(&rig), rig.segment_files().remove(0).0);
    // The first batch is in the segment itself.
    overwrite(&rig, &name, OLD_SEAL + batches[0].len() as u64, &[b'='; 30]);
    assert_eq!(unreadable(&mut rig, &batches), [1, 2, 3, 4]);

    rig.store.step_over(rig.now.at, P, std::slice::from_ref(&(1..5)), true);
    rig.wait(5);
    let (kept, _) = rig.disk.files().into_iter().find(|(name, _)| name.ends_with(".damaged")).unwrap();
    let found = lost::records_in(&kept, &bytes_of(&rig, &kept)).batches;
    assert!(found.iter().map(|it| &it.batch).eq(&batches[2..5]));
}

/// The offsets of the batches that are verified, and of the others.
fn salvaged(name: &str, bytes: &[u8]) -> (Vec<Offset>, Vec<Offset>) {
    let found = lost::records_in(name, bytes).batches;
    let offsets = |is_verified| {
        let some = found.iter().filter(move |it| it.is_verified == is_verified);
        some.map(|it| it.batch.header().base_offset()).collect()
    };
    (offsets(true), offsets(false))
}

#[test]
fn behind_damage_in_a_lost_file_only_a_keyed_seal_verifies_a_batch() {
    for (version, seal, header) in [(Version::V11, OLD_SEAL, OLD_SEAL), (Version::V12, SEAL, PREAMBLE + SEAL)]
    {
        let (rig, name, _) = hiding(version, &[&old_seal()[..], &[0; 4]].concat()[..seal as usize]);
        let mut bytes = bytes_of(&rig, &name);
        let (all, none) = salvaged("renamed.lost", &bytes);
        assert!(all.len() > 50 && all.iter().copied().eq(0..all.len() as Offset) && none.is_empty());
        assert!(!lost::records_in("renamed.lost", &bytes).has_damage);

        bytes[header as usize + 8..][..12].fill(b'=');
        let rest = all[1..].to_vec();
        let expected =
            if version == Version::V12 { (rest, vec![1]) } else { (vec![], [vec![1], rest].concat()) };
        assert_eq!(salvaged("renamed.lost", &bytes), expected);
        assert!(lost::records_in("renamed.lost", &bytes).has_damage);
    }
}

#[test]
fn the_lost_end_of_a_segment_has_its_key_and_position() {
    let mut rig = one_segment(Version::V12);
    rig.fill(30);
    rig.wait(5);
    let (name, named) = rig.segment_files().remove(0);
    while rig.segment_files()[0].1 < named + 1000 {
        rig.append(None);
    }
    let disk = rig.disk.copy();
    ["journal-0", "journal-1"].into_iter().for_each(|name| disk.remove(name).unwrap());
    let (after, piece) = (Rig::on(disk), format!("{name}.end.lost"));
    let mut bytes = bytes_of(&after, &piece);
    let (verified, unverified) = salvaged(&piece, &bytes);
    assert!(verified.len() > 3 && unverified.is_empty());
    bytes[PREAMBLE as usize..][..30].fill(0);
    assert_eq!(salvaged(&piece, &bytes), (verified[1..].to_vec(), vec![]));
}
