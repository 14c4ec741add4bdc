//! Each test runs in a process of its own.
//!
//! A fork locks the memory of the whole process, and the rig forks to start a broker. In one process for all, that stops
//! the routers and the loads of every other test, for as long as the thread that forks has to wait for a core.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::Command;
use std::sync::{Mutex, RwLock, RwLockWriteGuard};
use std::time::Duration;
use std::{env, thread};

use super::cluster::test_folder;

const IS_OWN: &str = "FAULT_TEST_HAS_OWN_PROCESS";

/// A test may tell several stories, and its process tells them all.
static STARTED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// Every test's process runs under this lock, which most of them share.
static MACHINE: RwLock<()> = RwLock::new(());

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Company {
    AnyStories,
    /// Only for a story whose limit times other people's programs. Brokers must keep their promises on a busy machine.
    NoOtherStory,
}

/// Tells the story if this is the process of the test with this name, and else runs that test in a new one.
pub(super) fn tell(name: &str, company: Company, story: impl FnOnce()) {
    if env::var_os(IS_OWN).is_some() {
        return story();
    }
    if !STARTED.lock().unwrap().insert(name.to_owned()) {
        return;
    }
    let path = test_folder().with_extension("log");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let log = File::create(&path).unwrap();
    let mut test = Command::new("/proc/self/exe");
    test.args(["--exact", name, "--include-ignored", "--nocapture", "--quiet"]).env(IS_OWN, "");
    test.stdout(log.try_clone().unwrap()).stderr(log);
    let status = {
        let _shared = (company == Company::AnyStories).then(|| MACHINE.read().unwrap());
        let _alone = (company == Company::NoOtherStory).then(await_empty_machine);
        test.status()
    };
    let status = status.unwrap();
    let output = String::from_utf8_lossy(&fs::read(path).unwrap()).into_owned();
    print!("{output}");
    assert!(status.success() && output.contains(" 1 passed;"), "the test's own process ended with {status}");
}

/// It does not stand in line, since that would keep the remaining stories from starting.
fn await_empty_machine() -> RwLockWriteGuard<'static, ()> {
    loop {
        if let Ok(alone) = MACHINE.try_write() {
            return alone;
        }
        thread::sleep(Duration::from_millis(100));
    }
}
