//! Failures to write back files that were closed before their sync.
//!
//! Linux keeps such a failure only while the file's inode is in memory, which nothing but an open file ensures. So a file
//! with unsynced writes is written back before it is closed, and a failure is kept here for every later sync of it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Condvar, Mutex, MutexGuard};

#[derive(Default)]
pub struct Closings {
    state: Mutex<State>,
    one_has_ended: Condvar,
}

/// Files are known by their inodes' numbers, which a renaming keeps.
#[derive(Default)]
struct State {
    under_way: Vec<u64>,
    failed: BTreeMap<u64, io::Error>,
}

impl Closings {
    pub fn write_back(&self, inode: u64, write_back: impl FnOnce() -> io::Result<()>) {
        self.state().under_way.push(inode);
        let outcome = write_back();
        let mut state = self.state();
        state.failed.extend(outcome.err().map(|error| (inode, error)));
        let own = state.under_way.iter().position(|&it| it == inode).expect("it was just added");
        state.under_way.swap_remove(own);
        self.one_has_ended.notify_all();
    }

    /// To follow a sync that succeeded. A closing that is under way may have been told the failure in its place.
    pub fn check(&self, inode: impl FnOnce() -> io::Result<u64>) -> io::Result<()> {
        if matches!(&*self.state(), State { under_way, failed } if under_way.is_empty() && failed.is_empty())
        {
            return Ok(());
        }
        let inode = inode()?;
        let state = self.one_has_ended.wait_while(self.state(), |state| state.under_way.contains(&inode));
        match state.expect("nothing panics under this lock").failed.get(&inode) {
            Some(error) => Err(io::Error::other(format!("an earlier write never reached the disk: {error}"))),
            None => Ok(()),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}
