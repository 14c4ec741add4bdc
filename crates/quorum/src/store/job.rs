//! The blocking half of a write. Snapshots are packed here too, off the thread that runs elections.

use std::io;

use shoal_base::{ClusterId, Incarnation, Version, encode};
use shoal_disk::{Disk, File, Reserve, raise_format};

use super::sync_watermark::SyncWatermark;
use super::{IDENTITY, Identity, LOG, Origin, Step, frames, sync_watermark};
use crate::log::Position;
use crate::state::{State, pack};

#[derive(Debug)]
pub struct Job(pub(super) Box<Writes>);

#[derive(Debug)]
pub(super) struct Writes {
    /// A cluster version that the folder may not be marked with yet.
    pub new_version: Option<Version>,
    pub identity: Identity,
    pub identity_changed: bool,
    pub witnessed_changed: bool,
    pub log: Option<(Place, Step)>,
    /// For the sync watermark of that step.
    pub line: Vec<Incarnation>,
    pub may_be_a_clone: bool,
    pub shared: Option<ClusterId>,
    pub applied: Position,
    pub reserve: Reserve,
    /// What the reserve should hold afterwards.
    pub reserve_bytes: u64,
}

#[derive(Debug)]
pub(super) enum Place {
    At(u64),
    /// In a new file, after this snapshot.
    After(Box<State>),
}

#[derive(Debug)]
pub struct Done {
    pub(super) job: Job,
    /// The log file's new length, if it was written.
    pub(super) outcome: Result<Option<u64>, Failure>,
    /// What the reserve holds now.
    pub(super) reserved: u64,
}

#[derive(Debug)]
pub(super) enum Failure {
    /// There was no room, or no file could be opened. The same job may be run again.
    Full,
    Broken(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        let may_pass = shoal_disk::is_full(&error) || shoal_disk::is_out_of_files(&error);
        if may_pass { Self::Full } else { Self::Broken(error) }
    }
}

impl Job {
    pub fn run(self, disk: &dyn Disk) -> Done {
        let Writes { reserve, reserve_bytes, .. } = &*self.0;
        let found_no_room = |failure: &Failure| matches!(failure, Failure::Full);
        let outcome = reserve.make_room_for(disk, 0, found_no_room, || self.0.write(disk));
        let reserved = if outcome.is_ok() { reserve.top_up(disk, *reserve_bytes) } else { 0 };
        Done { outcome, reserved, job: self }
    }
}

impl Writes {
    fn write(&self, disk: &dyn Disk) -> Result<Option<u64>, Failure> {
        if let Some(version) = self.new_version {
            raise_format(disk, version)?;
        }
        let length = self
            .log
            .as_ref()
            .map(|(place, step)| self.write_with_sync_watermark(disk, place, step))
            .transpose()?;
        if self.witnessed_changed {
            sync_watermark::take_back(disk, self.identity.cluster, self.identity.witnessed);
        }
        if self.identity_changed || self.witnessed_changed {
            // Replacing the identity syncs the folder, and so makes the reserve's name durable too.
            _ = disk.open(Reserve::FILE);
            let mut bytes = Vec::new();
            frames::push(&mut bytes, &encode(&self.identity));
            self.reserve.open(disk, &draft_of(IDENTITY))?;
            replace(disk, IDENTITY, &bytes.repeat(2))?;
        }
        Ok(length)
    }

    fn write_with_sync_watermark(&self, disk: &dyn Disk, place: &Place, step: &Step) -> Result<u64, Failure> {
        let sync_watermark = SyncWatermark {
            line: self.line.clone(),
            hard_state: step.hard_state,
            log_end: step.run.end(),
            shared: self.shared,
            applied: self.applied,
            may_be_a_clone: self.may_be_a_clone,
        };
        sync_watermark::announce(
            disk,
            &sync_watermark,
            matches!(place, Place::At(_)).then_some(step.run.after),
        );
        self.write_log(disk, place, step).inspect(|_| sync_watermark::leave(disk, &sync_watermark))
    }

    fn write_log(&self, disk: &dyn Disk, place: &Place, step: &Step) -> Result<u64, Failure> {
        let mut bytes = Vec::new();
        match place {
            Place::At(position) => {
                let file = disk.open(LOG)?;
                frames::push(&mut bytes, &step.encode_for(&*file));
                file.write_at(*position, &bytes)?;
                file.sync().map_err(Failure::Broken)?;
                Ok(position + bytes.len() as u64)
            }
            Place::After(snapshot) => {
                frames::push(&mut bytes, &encode(&self.identity));
                frames::push(&mut bytes, &pack(snapshot));
                frames::push(&mut bytes, &step.encode_for(&*self.reserve.open(disk, &draft_of(LOG))?));
                replace(disk, LOG, &bytes)?;
                Ok(bytes.len() as u64)
            }
        }
    }
}

impl Step {
    pub(super) fn encode_for(&self, file: &dyn File) -> Vec<u8> {
        encode(&(self.hard_state, &self.run, Origin { birth: file.birth(), ..self.origin }))
    }
}

fn draft_of(name: &str) -> String {
    format!("{name}.new")
}

/// A power cut leaves the old file or the new one.
fn replace(disk: &dyn Disk, name: &str, bytes: &[u8]) -> Result<(), Failure> {
    let draft = draft_of(name);
    let file = disk.open(&draft)?;
    file.resize(0)?;
    file.write_at(0, bytes)?;
    file.sync().map_err(Failure::Broken)?;
    disk.rename(&draft, name)?;
    disk.sync_names().map_err(Failure::Broken)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_could_open_no_file_is_tried_again() {
        const EMFILE: i32 = 24;
        assert!(matches!(io::Error::from_raw_os_error(EMFILE).into(), Failure::Full));
    }
}
