//! How far the driver has come with writing the audit log. The broker's threads never wait for that, but changes do.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

/// While more waits to be written, nothing is done that would add to it.
const MOST_WAITING_BYTES: u64 = 16 << 20;

/// In bytes. A driver that writes each line at once need tell it nothing.
#[derive(Debug, Default)]
pub struct AuditProgress {
    queued: AtomicU64,
    written: AtomicU64,
    is_failing: AtomicBool,
}

impl AuditProgress {
    /// Of the events that make the audit log.
    pub const TARGET: &str = "audit";
    /// How long a change waits for its line, how often it looks, and why it is then refused.
    pub(crate) const PATIENCE: Duration = Duration::from_secs(5);
    pub(crate) const LOOK_AGAIN: Duration = Duration::from_millis(1);
    pub(crate) const UNREAD: &str = "Nothing reads this broker's audit log";

    /// To be called before the event returns.
    pub fn note_queued(&self, bytes: usize) {
        self.queued.fetch_add(bytes as u64, SeqCst);
    }

    /// Zero stands for an error, after which the driver tries again.
    pub fn note_written(&self, bytes: usize) {
        self.written.fetch_add(bytes as u64, SeqCst);
        self.is_failing.store(bytes == 0, SeqCst);
    }

    pub(crate) fn end(&self) -> u64 {
        self.queued.load(SeqCst)
    }

    /// Whether a change must wait, whose line ended there. None does for a log that fails, since a full disk may need a deletion.
    pub(crate) fn holds_back(&self, end: u64) -> bool {
        self.written.load(SeqCst) < end && !self.is_failing.load(SeqCst)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.end().saturating_sub(self.written.load(SeqCst)) > MOST_WAITING_BYTES
    }
}
