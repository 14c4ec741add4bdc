//! The WAL's face for a thread that has no store.

use std::sync::Arc;
use std::{io, mem};

use shoal_base::{Moment, Now, Version, earliest};
use shoal_disk::Disk;

use super::common::{Common, KEEPER, State, Stores};
use super::news::News;
use super::{Health, Store};
use crate::identity::Identity;
use crate::job::{Done, Job, Lane, Work};
use crate::trouble::Trouble;

/// It does what the methods of [`Store`] with the same names do, for the changes that the stores have handed in.
/// Whoever takes its writes, they must reach their lane in the order in which they were handed out.
#[derive(Clone)]
pub struct SharedWal(Arc<Common>);

impl Store {
    pub fn shared_wal(&self) -> SharedWal {
        SharedWal(Arc::clone(&self.seat.common))
    }
}

impl SharedWal {
    pub fn wants_sync(&self) -> bool {
        let state = self.0.lock();
        state.failed.is_none() && state.wal.has_frame_to_write()
    }

    pub fn next_sync(&self, now: Now) -> Option<Job> {
        self.0.lock().next_sync(now.at)
    }

    /// Only for jobs of [`Lane::Wal`]. Returns the stores that must have a turn.
    pub fn handle_done(&self, now: Now, Done(job): Done) -> Stores {
        let mut state = self.0.lock();
        state.finish_write(now.at, job);
        mem::take(&mut state.to_wake)
    }

    pub fn bearable_backlog(&self) -> usize {
        self.0.lock().wal.bearable_backlog()
    }

    pub fn useful_room(&self) -> usize {
        self.0.lock().wal.useful_room()
    }

    /// Whether the disk is full or congested is as of the last turn of any store.
    pub fn health(&self, now: Now) -> Health {
        let state = self.0.lock();
        state.health(now.at, state.alarms.is_full, state.alarms.is_congested)
    }

    pub fn frames(&self) -> u64 {
        self.0.lock().wal.frames()
    }

    pub fn note_stop(&self, disk: &dyn Disk) -> io::Result<()> {
        let state = self.0.lock();
        state.wal.note_reach(disk)?;
        // Until a run has registered, its folder may have to go back to a release that knows no seals.
        let run = state.sync_watermark.run().filter(|_| state.wal.version() >= Version::V11);
        run.map_or(Ok(()), |run| Identity::seal(disk, run, state.wal.frames()))
    }
}

impl State {
    pub(super) fn health(&self, now: Moment, full: bool, congested: bool) -> Health {
        let (stall, overwhelmed) = (self.timers.stall(now, full), self.timers.overwhelmed && congested);
        Health { stall, full, failed: self.failed.clone(), congested, overwhelmed }
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        earliest([self.timers.deadline(), self.wal.deadline().filter(|_| self.failed.is_none())])
    }

    pub(super) fn next_sync(&mut self, now: Moment) -> Option<Job> {
        if self.failed.is_some() {
            return None;
        }
        let write = self.wal.poll(now, &self.sync_watermark)?;
        // A queued write is timed from the end of the one before it, so that a backlog does not pass for a slow disk.
        if !write.is_queued() {
            self.timers.begin(Lane::Wal, now);
        }
        Some(Job { work: Work::Wal(write), began: now, bundled: self.bundled.clone() })
    }

    pub(super) fn finish_write(&mut self, now: Moment, mut job: Job) {
        job.began = self.wal.busy_since().expect("only a write that was handed out comes back");
        self.timers.end(now, &job);
        let Work::Wal(write) = job.work else { panic!("only the store that made a job takes it back") };
        self.measures.note(write.report.free_bytes, write.report.reserve_bytes);
        let outcome = self.wal.handle_done(now, *write);
        self.wal.busy_since().into_iter().for_each(|since| self.timers.begin(Lane::Wal, since));
        // A checkpoint may have become due, or possible.
        self.to_wake.add(KEEPER);
        match outcome {
            Ok(parts) => {
                parts
                    .first()
                    .and_then(|part| part.extent())
                    .into_iter()
                    .for_each(|it| self.note_shared_file(it));
                parts.into_iter().for_each(|part| self.post(part.store(), News::Stored(part)));
            }
            Err(trouble) => self.note_trouble(trouble),
        }
    }

    pub(super) fn note_trouble(&mut self, trouble: Trouble) {
        match trouble {
            Trouble::Fatal(error) => self.note_failure(&error),
            Trouble::Passing(error) if !self.alarms.is_full => {
                tracing::warn!("the disk takes no writes: {error}")
            }
            Trouble::Passing(_) => {}
        }
    }
}
