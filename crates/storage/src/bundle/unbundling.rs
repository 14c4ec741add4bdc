//! Moves pieces from bundles to their own files, a few files at a time.
//!
//! A segment's extent leaves the table only once its own file is synced and has a durable name. So no checkpoint waits for this
//! work, and a crash at any point leaves the bytes where the last checkpoint says. An index is not synced, since to lose its
//! points only makes a few reads scan further.
//!
//! A file whose write or sync fails is never written again. Its bytes stay in their bundles, and its segment is copied to another.
//! Only if this run has written to it directly does the broker end, since the failure may hide the loss of those writes.

use std::io;
use std::ops::Bound;
use std::time::Duration;

use shoal_base::mark;
use shoal_disk::{Disk, Reserve};

use super::{Bundle, Extent, Table};
use crate::segment::{FileId, Slices, WriteBack, blames_the_file};
use crate::trouble::Trouble;

/// In haste, the device is given so much at once.
const SLICE: usize = 1 << 20;

/// One round through all files, in the order of their names.
#[derive(Clone)]
pub(crate) struct Unbundling {
    /// It takes the files with an extent in an earlier bundle, and then all extents of those.
    pub before: Bundle,
    /// The last file that it has dealt with.
    after: String,
    /// How much its next step takes on.
    pub files: usize,
    pub bytes: u64,
    /// It then takes no turns at the device, and does not wait for one file after another.
    pub is_in_haste: bool,
    pub is_finished: bool,
    /// The segments of which its last step could not read some bytes, or write them.
    pub stranded: Vec<String>,
}

impl Unbundling {
    pub fn new(before: Bundle) -> Self {
        Self {
            before,
            after: String::new(),
            files: 0,
            bytes: 0,
            is_in_haste: false,
            is_finished: false,
            stranded: Vec::new(),
        }
    }

    /// After a failure it can be repeated. It leaves `keep` bytes of the reserve.
    pub fn step(
        &mut self,
        disk: &dyn Disk,
        table: &Table,
        reserve: &Reserve,
        keep: u64,
    ) -> Result<(), Trouble> {
        let (next, is_last) = self.next_files(table);
        let (mut moved, mut buffer, mut reserve) = (Vec::new(), Vec::new(), reserve.for_many_writes());
        let slices = Slices::of(SLICE, Duration::ZERO);
        let when = if self.is_in_haste { WriteBack::InSlices(&slices) } else { WriteBack::InTurns };
        for (name, extents) in &next {
            if table.lock().unwritable.contains(name) {
                self.stranded.push(name.clone());
                continue;
            }
            let copy = || copy(disk, name, extents, &mut buffer, when);
            match reserve.make_room_for(disk, keep, Trouble::is_lack_of_room, copy) {
                Ok(copied) => moved.push((name, extents, copied)),
                Err(Trouble::Passing(error)) if !blames_the_file(&error) => {
                    return Err(Trouble::Passing(error));
                }
                Err(_) if FileId::is_of_index(name) => moved.push((name, extents, Vec::new())),
                Err(Trouble::Passing(error)) => self.give_up(table, name, &error),
                Err(Trouble::Fatal(error)) => self.bear_failure(table, &[name], error)?,
            }
        }
        // A failed sync does not say which of its files has failed, so the inherited ones share none with the others.
        let mut segments: [Vec<_>; 2] = Default::default();
        for &(name, ..) in moved.iter().filter(|(.., copied)| !copied.is_empty()) {
            mark!("storage: a file is unbundled");
            let file = disk.open_existing(name).map_err(Trouble::Passing)?;
            // Otherwise whoever closes an index would wait for that.
            if FileId::is_of_index(name) {
                file.begin_writing_back();
            } else {
                segments[usize::from(table.lock().inherited.contains(name))].push((name, file));
            }
        }
        let most_together = if self.is_in_haste { usize::MAX } else { 1 };
        for group in segments.iter().flat_map(|it| it.chunks(most_together)) {
            let (names, files): (Vec<_>, Vec<_>) = group.iter().cloned().unzip();
            if let Err(error) = disk.sync_together(&files) {
                self.bear_failure(table, &names, error)?;
                moved.retain(|(name, ..)| !names.contains(name));
            }
        }
        if !moved.is_empty() {
            disk.sync_names().map_err(Trouble::Fatal)?;
        }
        for (name, extents, copied) in moved {
            let gone = if FileId::is_of_index(name) { extents } else { &copied };
            table.lock().remove(name, |it| gone.contains(it));
            self.stranded.extend((gone.len() < extents.len()).then(|| name.clone()));
        }
        if let Some((name, _)) = next.into_iter().next_back() {
            self.after = name;
        }
        self.is_finished = is_last;
        Ok(())
    }

    /// Of a write or a sync of these files.
    fn bear_failure(&mut self, table: &Table, names: &[&String], error: io::Error) -> Result<(), Trouble> {
        if let Some(name) = names.iter().find(|&&it| !table.lock().inherited.contains(it)) {
            return Err(Trouble::Fatal(io::Error::new(
                error.kind(),
                format!("{name} cannot be written: {error}"),
            )));
        }
        names.iter().for_each(|name| self.give_up(table, name, &error));
        Ok(())
    }

    fn give_up(&mut self, table: &Table, name: &str, error: &io::Error) {
        tracing::error!("{name} cannot be written, so its segment is to get another file: {error}");
        let mut contents = table.lock();
        // Another store may have removed it meanwhile.
        if contents.files.contains_key(name) {
            contents.unwritable.insert(name.to_owned());
        }
        self.stranded.push(name.to_owned());
    }

    /// Also gives whether no further one is left.
    fn next_files(&self, table: &Table) -> (Vec<(String, Vec<Extent>)>, bool) {
        let contents = table.lock();
        let later = contents.files.range::<str, _>((Bound::Excluded(self.after.as_str()), Bound::Unbounded));
        let (mut next, mut bytes) = (Vec::new(), 0);
        for (name, extents) in later.filter(|(_, extents)| extents[0].bundle < self.before) {
            if next.len() >= self.files || bytes >= self.bytes {
                return (next, false);
            }
            bytes += extents.iter().map(|it| u64::from(it.len)).sum::<u64>();
            next.push((name.clone(), extents.clone()));
        }
        (next, true)
    }
}

/// Gives the extents that it has copied. One that cannot be read may yet be the last copy of its batches, so it stays where it
/// is, until a repair replaces its segment.
fn copy(
    disk: &dyn Disk,
    name: &str,
    extents: &[Extent],
    bytes: &mut Vec<u8>,
    when: WriteBack<'_>,
) -> Result<Vec<Extent>, Trouble> {
    let mut sources = Vec::new();
    for &extent in extents {
        match disk.open_existing(&extent.bundle.name()) {
            Ok(bundle) => {
                bundle.stop_reading_ahead();
                bundle.expect_read(extent.at..extent.end_in_bundle());
                sources.push((extent, bundle));
            }
            Err(error) if blames_the_file(&error) => {}
            Err(error) => return Err(Trouble::Passing(error)),
        }
    }
    let mut copied: Vec<Extent> = Vec::new();
    bytes.clear();
    for (extent, bundle) in sources {
        let at = bytes.len();
        bytes.resize(at + extent.len as usize, 0);
        match bundle.read_at(extent.at, &mut bytes[at..]) {
            Ok(()) => copied.push(extent),
            Err(error) if blames_the_file(&error) => bytes.truncate(at),
            Err(error) => return Err(Trouble::Passing(error)),
        }
    }
    let mut rest = &bytes[..];
    for adjoining in copied.chunk_by(|a, b| a.end() == b.position) {
        let (start, end) = (adjoining[0].position, adjoining[adjoining.len() - 1].end());
        let part = rest.split_off(..(end - start) as usize).expect("each has been read");
        when.write(&*disk.open(name).map_err(Trouble::Passing)?, start, part)?;
    }
    Ok(copied)
}
