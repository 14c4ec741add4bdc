//! Both disks keep one contract, and the simulated one's faults do what they say.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use shoal_disk::{BLOCK, Blocks, Disk, File, FolderDisk, MemoryDisk, is_full};

fn contents(disk: &dyn Disk, name: &str) -> Vec<u8> {
    let file = disk.open_existing(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

fn holding(bytes: &[u8]) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let file = disk.open("a").unwrap();
    file.write_at(0, bytes).unwrap();
    file.sync().unwrap();
    disk.sync_names().unwrap();
    disk
}

#[test]
fn both_disks_keep_the_contract() {
    let folder = tempfile::tempdir().unwrap();
    let real = FolderDisk::new(folder.path().join("made/here")).unwrap();
    for disk in [&real as &dyn Disk, &MemoryDisk::new()] {
        assert_eq!(disk.open_existing("a").err().unwrap().kind(), ErrorKind::NotFound);
        let (a, b) = (disk.open("a").unwrap(), disk.open("b").unwrap());
        a.write_at(2, b"xyz").unwrap();
        a.resize(3).unwrap();
        a.resize(4).unwrap();
        assert!(a.read_at(1, &mut [0; 4]).is_err());
        let mut onto = b"held".to_vec();
        a.read_in_turns(1, 2, &mut onto).unwrap();
        assert_eq!(onto, b"held\0x");
        assert_eq!(a.read_in_turns(1, 4, &mut onto).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        let mut blocks = Blocks::zeroed(1);
        blocks[0] = 7;
        b.write_through(BLOCK as u64, &blocks).unwrap();
        assert_eq!(contents(disk, "b")[BLOCK..], *blocks);

        disk.rename("a", "b").unwrap();
        disk.sync_names().unwrap();
        assert_eq!(disk.list().unwrap(), ["b"]);
        assert_eq!(contents(disk, "b"), b"\0\0x\0");
        assert_eq!(b.size().unwrap(), 2 * BLOCK as u64);
        disk.remove("b").unwrap();
        assert_eq!(disk.open("b").unwrap().size().unwrap(), 0);
        assert!(disk.free_bytes().unwrap() > 0);
    }
}

struct Counted(AtomicUsize, bool);

#[rustfmt::skip]
impl File for Counted {
    fn sync(&self) -> io::Result<()> {
        self.0.fetch_add(1, Relaxed);
        // So that every thread gets a file.
        std::thread::sleep(std::time::Duration::from_millis(1));
        if self.1 { Err(ErrorKind::Other.into()) } else { Ok(()) }
    }
    fn size(&self) -> io::Result<u64> { unreachable!() }
    fn birth(&self) -> Option<u64> { unreachable!() }
    fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> { unreachable!() }
    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> { unreachable!() }
    fn resize(&self, _: u64) -> io::Result<()> { unreachable!() }
    fn allocate(&self, _: std::ops::Range<u64>) -> io::Result<()> { unreachable!() }
    fn punch_hole(&self, _: Range<u64>) -> io::Result<()> { unreachable!() }
}

#[test]
fn files_that_are_synced_together_are_synced_once_each_and_any_failure_is_told() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FolderDisk::new(folder.path()).unwrap();
    for failing in 0..=20 {
        let counted = Vec::from_iter((0..20).map(|n| Arc::new(Counted(0.into(), n == failing))));
        let files = Vec::from_iter(counted.iter().map(|it| it.clone() as Arc<dyn File>));
        assert_eq!(disk.sync_together(&files).is_ok(), failing == 20);
        assert!(failing < 20 || counted.iter().all(|it| it.0.load(Relaxed) == 1));
    }
}

#[test]
fn a_power_cut_keeps_drops_or_tears_only_what_is_unsynced() {
    let disk = holding(&[1; 1536]);
    disk.open("a").unwrap().write_at(512, &[2; 1024]).unwrap();
    disk.rename("a", "b").unwrap();
    let outcomes: BTreeSet<_> = (0..200)
        .map(|seed| {
            let disk = disk.copy();
            disk.cut_power(seed);
            let name = disk.list().unwrap().concat();
            let bytes = contents(&disk, &name);
            assert_eq!(bytes[..512], [1; 512]);
            (name, bytes[512], bytes[1024])
        })
        .collect();
    assert_eq!(outcomes.len(), 8);
}

#[test]
fn a_second_sync_does_not_save_what_a_failed_one_lost() {
    let disk = holding(b"old");
    let file = disk.open("a").unwrap();
    file.write_at(0, b"new").unwrap();
    disk.fail_syncs(true);
    assert!(file.sync().is_err());
    disk.fail_syncs(false);
    file.sync().unwrap();
    assert_eq!(contents(&disk, "a"), b"new");
    disk.cut_power(0);
    assert_eq!(contents(&disk, "a"), b"old");
}

#[test]
fn a_full_disk_still_takes_overwrites() {
    let disk = holding(b"abcd");
    disk.set_capacity(Some(5));
    let file = disk.open("a").unwrap();
    assert!(is_full(&file.write_at(4, b"ef").unwrap_err()));
    file.write_at(0, b"A").unwrap();
    assert_eq!(contents(&disk, "a"), b"Abcde");
}

#[test]
fn damage_outlasts_a_power_cut_and_spares_copies() {
    let disk = holding(b"abcd");
    let copy = disk.copy();
    disk.flip_bit("a", 5);
    disk.truncate("a", 2);
    disk.cut_power(0);
    assert_eq!((contents(&disk, "a"), contents(&copy, "a")), (b"Ab".to_vec(), b"abcd".to_vec()));
}

#[test]
fn a_folder_that_takes_our_folders_path_is_left_alone() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("logs");
    let ours = FolderDisk::new(&path).unwrap();
    std::fs::rename(&path, parent.path().join("hidden")).unwrap();
    let theirs = FolderDisk::new(&path).unwrap();
    ["a", "b", "c"].iter().for_each(|name| theirs.open(name).unwrap().write_at(0, b"theirs").unwrap());

    assert!(ours.list().unwrap().is_empty() && ours.open_existing("a").is_err());
    ours.open("a").unwrap().write_at(0, b"ours").unwrap();
    ours.rename("a", "b").unwrap();
    assert!(ours.remove("c").is_err());
    assert_eq!(ours.list().unwrap(), ["b"]);
    assert!(["a", "b", "c"].iter().all(|name| contents(&theirs, name) == b"theirs"));
}
