//! A folder names its format in an empty file, which cannot be torn and needs no room on a full disk. From 9 on, a format
//! is the highest cluster version whose bytes the folder may hold.

use std::io;

use shoal_base::Version;

use crate::Disk;

const PREFIX: &str = "format.";

/// Of a folder that has these files.
pub fn format_among(names: &[String]) -> Option<u32> {
    names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).max()
}

/// To be called before the first byte of this version is stored. From then on older binaries refuse the folder.
pub fn raise_format(disk: &dyn Disk, to: Version) -> io::Result<()> {
    let name = format!("{PREFIX}{to}");
    match format_among(&disk.list()?) {
        Some(found) if found < to.0.into() => disk.rename(&format!("{PREFIX}{found}"), &name)?,
        // The run that raised it may have died before its sync.
        Some(_) => {}
        None => _ = disk.open(&name)?,
    }
    disk.sync_names()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn a_power_cut_leaves_the_old_format_or_the_new_and_nothing_lowers_it() {
        for (calls, seed) in (0..4).flat_map(|calls| (0..16).map(move |seed| (calls, seed))) {
            let disk = MemoryDisk::default();
            raise_format(&disk, Version(8)).unwrap();
            disk.fail_calls(disk.calls() + calls..u64::MAX);
            let is_raised = raise_format(&disk, Version(10)).is_ok();
            disk.fail_calls(0..0);
            disk.cut_power(seed);
            let names = disk.list().unwrap();
            assert!(names == ["format.10"] || !is_raised && names == ["format.8"], "{names:?}");

            [10, 9].into_iter().for_each(|to| raise_format(&disk, Version(to)).unwrap());
            assert_eq!(disk.list().unwrap(), ["format.10"]);
        }
    }
}
