//! The other network namespaces of this machine: those of its processes, and those that `ip netns` or a container runtime has named.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

pub struct Namespaces {
    home: File,
    home_id: (u64, u64),
    may_leave: bool,
}

impl Namespaces {
    pub fn open(may_leave: bool) -> io::Result<Self> {
        let home = File::open("/proc/self/ns/net")?;
        let metadata = home.metadata()?;
        Ok(Self { home, home_id: (metadata.dev(), metadata.ino()), may_leave })
    }

    /// One file for each.
    pub fn others(&self) -> Vec<PathBuf> {
        let entries = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        let of_processes = entries("/proc").map(|process| process.join("ns/net"));
        let mut found = BTreeMap::new();
        for path in entries("/run/netns").chain(of_processes).filter(|_| self.may_leave) {
            // Every namespace's file is on one device. A name whose mount this process cannot see is an ordinary file.
            let id = fs::metadata(&path).ok().map(|it| (it.dev(), it.ino()));
            if let Some(id) = id.filter(|&id| id.0 == self.home_id.0 && id != self.home_id) {
                found.entry(id).or_insert(path);
            }
        }
        found.into_values().collect()
    }

    /// Runs `work` with this thread in that namespace.
    pub fn inside<T>(&self, namespace: &Path, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let enter = |file: &File| move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network));
        enter(&File::open(namespace)?)?;
        let outcome = work();
        enter(&self.home).expect("a thread that could leave its namespace can return to it");
        outcome
    }
}
