//! Moves pieces from bundles to their own files, a few files at a time.
//!
//! An extent leaves the table only once its own file is synced and has a durable name. So no checkpoint waits for this work,
//! and a crash at any point leaves the bytes where the last checkpoint says.

use std::ops::Bound;

use shoal_base::mark;
use shoal_disk::{Disk, Reserve};

use super::{Bundle, Extent, Table};
use crate::segment::{FileId, WriteBack, blames_the_file};
use crate::trouble::Trouble;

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
    pub is_finished: bool,
    /// The segments of which its last step could not read some bytes.
    pub unreadable: Vec<String>,
}

impl Unbundling {
    pub fn new(before: Bundle) -> Self {
        Self { before, after: String::new(), files: 0, bytes: 0, is_finished: false, unreadable: Vec::new() }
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
        for (name, extents) in &next {
            let copy = || copy(disk, name, extents, &mut buffer);
            match reserve.make_room_for(disk, keep, Trouble::is_lack_of_room, copy) {
                Ok(copied) => moved.push((name, extents, copied)),
                Err(Trouble::Passing(error)) if blames_the_file(&error) => {
                    tracing::warn!("{name} cannot be written, and its bytes stay in their bundles: {error}");
                }
                Err(trouble) => return Err(trouble),
            }
        }
        for (name, ..) in moved.iter().filter(|(.., copied)| !copied.is_empty()) {
            mark!("storage: a file is unbundled");
            disk.open_existing(name).map_err(Trouble::Passing)?.sync().map_err(Trouble::Fatal)?;
        }
        if !moved.is_empty() {
            disk.sync_names().map_err(Trouble::Fatal)?;
        }
        for (name, extents, copied) in moved {
            // To lose points of an index only makes a few reads scan further.
            let gone = if FileId::is_of_index(name) { extents } else { &copied };
            table.lock().remove(name, |it| gone.contains(it));
            self.unreadable.extend((gone.len() < extents.len()).then(|| name.clone()));
        }
        if let Some((name, _)) = next.into_iter().next_back() {
            self.after = name;
        }
        self.is_finished = is_last;
        Ok(())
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
        WriteBack::InTurns.write(&*disk.open(name).map_err(Trouble::Passing)?, start, part)?;
    }
    Ok(copied)
}
