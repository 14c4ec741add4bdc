//! Whose logs a folder holds, and which disk it is.
//!
//! The logs may outlive the metadata beside them, or be mounted in another place, so the folder says this
//! itself. Each fact is the name of an empty file: it cannot be torn, needs no room on a full disk, and an
//! operator can read it with `ls`.

use std::io;
use std::num::NonZeroU32;
use std::str::FromStr;

use shoal_base::{BrokerId, ClusterId, DiskId, Incarnation};
use shoal_disk::Disk;

use crate::trouble::Trouble;

const BROKER: &str = "id.broker.";
const CLUSTER: &str = "id.cluster.";
const DISK: &str = "id.disk.";
const RUN: &str = "id.run.";
const STOPPED: &str = "id.stopped.";
const SHORT_OF: &str = "id.was-short-of.";

/// Each is `None` in a folder that has not been used yet.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub broker: Option<BrokerId>,
    pub cluster: Option<ClusterId>,
    pub disk: Option<DiskId>,
}

impl Identity {
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let names = disk.list()?;
        Ok(Self {
            broker: find(&names, BROKER).map(BrokerId),
            cluster: find(&names, CLUSTER).map(ClusterId),
            disk: find(&names, DISK).map(DiskId),
        })
    }

    /// Marks the folder as this broker's, and returns its disk id, which is drawn from `random` if it has none.
    /// It must follow recovery, which takes the id from a disk that has lost something.
    pub fn claim(disk: &dyn Disk, broker: BrokerId, random: u64) -> io::Result<DiskId> {
        let found = Self::read(disk)?;
        let id = found.disk.unwrap_or(DiskId(NonZeroU32::new(random as u32).unwrap_or(NonZeroU32::MIN)));
        for name in [format!("{BROKER}{broker}"), format!("{DISK}{}", id.0)] {
            disk.open(&name).map(drop).map_err(Trouble::Passing).or_else(Trouble::unless_full)?;
        }
        disk.sync_names()?;
        // No lock reaches another machine that has mounted the same folder. Of two such brokers, the later sees both names.
        let is_anothers =
            |name: &&String| name.strip_prefix(BROKER).is_some_and(|it| it != broker.to_string());
        match disk.list()?.iter().find(is_anothers) {
            Some(name) => {
                Err(io::Error::other(format!("another broker has claimed this folder too, with {name}")))
            }
            None => Ok(id),
        }
    }

    /// For a disk that is known to have lost what it had synced. From now on it counts as another disk.
    pub(crate) fn disown_disk(disk: &dyn Disk) -> io::Result<()> {
        for name in disk.list()?.iter().filter(|name| name.starts_with(DISK)) {
            disk.remove(name)?;
        }
        disk.sync_names()
    }

    /// Files that were copied over the folder may have left the names of several, and then none counts.
    pub(crate) fn last_run(disk: &dyn Disk) -> io::Result<Option<Incarnation>> {
        let found = names_with(disk, RUN)?;
        Ok(find(&found, RUN).filter(|_| found.len() == 1).map(Incarnation))
    }

    /// Puts the name of this run on the disk, in one step if it had `last`. A full disk may be left without one.
    pub(crate) fn replace_run(
        disk: &dyn Disk,
        last: Option<Incarnation>,
        run: Incarnation,
    ) -> io::Result<()> {
        let name = format!("{RUN}{}", run.0);
        let named = match last {
            Some(last) => disk.rename(&format!("{RUN}{}", last.0), &name),
            None => disk.open(&name).map(drop),
        };
        named.map_err(Trouble::Passing).or_else(Trouble::unless_full)?;
        keep_only(disk, RUN, &name)
    }

    /// The last write of a clean stop. A copy of the folder that has it, and so many frames, has all that this run has synced.
    pub(crate) fn seal(disk: &dyn Disk, run: Incarnation, frames: u64) -> io::Result<()> {
        let name = format!("{STOPPED}{}.{frames}", run.0);
        disk.open(&name).map(drop).map_err(Trouble::Passing).or_else(Trouble::unless_full)?;
        keep_only(disk, STOPPED, &name)
    }

    /// The runs whose seals a folder with so many frames bears out.
    pub fn sealed_by(disk: &dyn Disk, frames: u64) -> io::Result<Vec<Incarnation>> {
        let read = |name: &String| {
            let (run, synced) = name.strip_prefix(STOPPED)?.split_once('.')?;
            (synced.parse::<u64>().ok()? <= frames).then_some(Incarnation(run.parse().ok()?))
        };
        Ok(disk.list()?.iter().filter_map(read).collect())
    }

    /// The last count of frames that the disk was found to be short of, among those that it has reached again.
    pub fn overtaken(disk: &dyn Disk, frames: u64) -> io::Result<Option<u64>> {
        let noted = disk.list()?.into_iter().filter_map(|name| name.strip_prefix(SHORT_OF)?.parse().ok());
        Ok(noted.filter(|&count| count <= frames).max())
    }

    /// A disk that has no room even for a name gives up its id instead, which casts more doubt and not less.
    pub(crate) fn note_short_of(disk: &dyn Disk, frames: u64) -> Result<(), Trouble> {
        match disk.open(&format!("{SHORT_OF}{frames}")) {
            Ok(_) => disk.sync_names().map_err(Trouble::Fatal),
            Err(error) if shoal_disk::is_full(&error) => Self::disown_disk(disk).map_err(Trouble::Fatal),
            Err(error) => Err(Trouble::Passing(error)),
        }
    }

    pub(crate) fn cluster_file(cluster: ClusterId) -> String {
        format!("{CLUSTER}{cluster}")
    }
}

fn find<T: FromStr>(names: &[String], prefix: &str) -> Option<T> {
    names.iter().find_map(|name| name.strip_prefix(prefix)?.parse().ok())
}

fn names_with(disk: &dyn Disk, prefix: &str) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.starts_with(prefix)).collect())
}

fn keep_only(disk: &dyn Disk, prefix: &str, kept: &str) -> io::Result<()> {
    names_with(disk, prefix)?.iter().filter(|name| *name != kept).try_for_each(|name| disk.remove(name))?;
    disk.sync_names()
}
