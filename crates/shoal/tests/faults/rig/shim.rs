//! Faults that the kernel cannot aim at one process: a wrong wall clock, and delays in one kind of disk work.
//!
//! `shim.c` is preloaded into each broker and does the harm. The faults belong to the machine, so they outlast
//! a restart of its broker.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use super::cluster::note;
use super::{Broker, Cluster, system};

// These are the positions of the fields of `orders` in `shim.c`.
const CLOCK_SHIFT_S: u64 = 0;
const DELAY_US: u64 = 8;
const CALLS: u64 = 16;
const THREAD: u64 = 24;
const CALLS_DELAYED: u64 = 40;
const WAL_BYTES_A_SECOND: u64 = 48;

/// A delay that lasts until it is lifted.
pub const HANG: Duration = Duration::from_secs(86_400);

/// The write-ahead log syncs as it writes, so its syncs count as writes.
#[derive(Clone, Copy, Debug)]
pub enum DiskCalls {
    Reads = 1,
    Writes = 2,
    Syncs = 4,
    All = 7,
}

/// It lies outside the tests' own folders, since their names have colons, at which `LD_PRELOAD` is split.
static LIBRARY: LazyLock<PathBuf> = LazyLock::new(|| {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/faults/rig/shim.c");
    let library = Path::new(env!("CARGO_TARGET_TMPDIR")).join("shim.so");
    // Another run of the tests may be using the library, so it is replaced in one step.
    let draft = library.with_extension(std::process::id().to_string());
    system::run("cc -shared -fPIC -O1 -o", [&draft, &source]);
    std::fs::rename(&draft, &library).unwrap();
    library
});

pub(super) struct Shim {
    orders_path: PathBuf,
    orders: File,
}

impl Shim {
    pub fn new(orders_path: PathBuf) -> Self {
        let orders = File::create_new(&orders_path).unwrap();
        orders.set_len(WAL_BYTES_A_SECOND + 8).unwrap();
        Self { orders_path, orders }
    }

    pub fn preload(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &*LIBRARY).env("DISK_SHIM_ORDERS", &self.orders_path);
    }

    fn set(&self, field: u64, value: i64) {
        self.orders.write_all_at(&value.to_ne_bytes(), field).unwrap();
    }
}

impl Cluster {
    /// Puts the broker's wall clock this many seconds ahead of the true time, or behind it.
    pub fn shift_clock(&self, broker: Broker, seconds: i64) {
        note(format_args!("shift the clock of {broker} by {seconds} s"));
        self.shim(broker).set(CLOCK_SHIFT_S, seconds);
    }

    /// Delays each such call by the threads of that name (`journal`, `background`, `read` or `metadata`), or by
    /// all threads if none is named. This replaces the broker's last delay.
    pub fn delay_disk(&self, broker: Broker, thread: Option<&str>, calls: DiskCalls, delay: Duration) {
        note(format_args!("delay {calls:?} of {thread:?} on {broker} by {delay:?}"));
        let shim = self.shim(broker);
        let name = thread.unwrap_or_default().as_bytes();
        let mut padded = [0; 16];
        padded[..name.len()].copy_from_slice(name);
        shim.orders.write_all_at(&padded, THREAD).unwrap();
        shim.set(CALLS, calls as i64);
        shim.set(DELAY_US, delay.as_micros() as i64);
    }

    pub fn lift_disk_delay(&self, broker: Broker) {
        note(format_args!("lift the disk delay of {broker}"));
        self.shim(broker).set(DELAY_US, 0);
    }

    /// Unlike a delay, this bounds how much the broker can take.
    pub fn limit_wal(&self, broker: Broker, bytes_a_second: Option<i64>) {
        note(format_args!("limit the journal of {broker} to {bytes_a_second:?} bytes a second"));
        self.shim(broker).set(WAL_BYTES_A_SECOND, bytes_a_second.unwrap_or(0));
    }

    /// Counts the calls that have been delayed, so that a test can tell that its fault took hold.
    pub fn disk_calls_delayed(&self, broker: Broker) -> i64 {
        let mut count = [0; 8];
        self.shim(broker).orders.read_exact_at(&mut count, CALLS_DELAYED).unwrap();
        i64::from_ne_bytes(count)
    }
}
