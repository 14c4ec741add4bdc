//! What the kernel knows of this process and its disk.

use std::fs;
use std::path::Path;

pub struct Disk {
    pub size_bytes: u64,
    pub available_bytes: u64,
}

pub fn disk(folder: &Path) -> Option<Disk> {
    let stat = rustix::fs::statvfs(folder).ok()?;
    Some(Disk { size_bytes: stat.f_blocks * stat.f_frsize, available_bytes: stat.f_bavail * stat.f_frsize })
}

pub struct Process {
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
}

/// `None` where there is no /proc.
pub fn process() -> Option<Process> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    // The second field is the program's name, which may hold spaces. Numbers are those of proc(5).
    let rest: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| rest.get(number - 3)?.parse::<u64>().ok();
    Some(Process {
        cpu_seconds: (field(14)? + field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64,
        resident_bytes: field(24)? * rustix::param::page_size() as u64,
    })
}
