//! The disk as it would be if every piece lay in its own file.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use shoal_base::mark;
use shoal_disk::{Disk, File, Turn};

use super::{Bundle, Extent, Table};
use crate::segment::blames_the_file;

pub(crate) struct View<'a> {
    pub disk: &'a dyn Disk,
    pub table: &'a Table,
}

/// A file, or the error of the operating system with which the disk has refused it. One that is missing has no bytes.
type Opened = Result<Option<Arc<dyn File>>, i32>;

/// It holds all its files open, so it stays whole while they are unbundled and removed.
struct Scattered {
    extents: Vec<Extent>,
    own: Opened,
    bundles: BTreeMap<Bundle, Opened>,
    /// All share one device, and its turns.
    any: Arc<dyn File>,
}

impl View<'_> {
    /// Fails only if the process is at fault.
    fn try_to_open(&self, name: &str) -> io::Result<Opened> {
        match self.disk.open_existing(name) {
            Ok(file) => Ok(Ok(Some(file))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Ok(None)),
            Err(error) => error.raw_os_error().filter(|_| blames_the_file(&error)).map(Err).ok_or(error),
        }
    }

    /// For a start: the files of which some bytes are missing, in their own file or in a bundle, although later ones may be there.
    pub fn with_gaps(&self) -> io::Result<Vec<String>> {
        let size_of = |name: &str| match self.try_to_open(name)? {
            Ok(Some(file)) => file.size().or_else(|it| if blames_the_file(&it) { Ok(0) } else { Err(it) }),
            _ => Ok(0),
        };
        let (files, bundles) = {
            let contents = self.table.lock();
            (contents.files.clone(), Vec::from_iter(contents.bundles.keys().copied()))
        };
        let sizes = bundles.into_iter().map(|it| Ok((it, size_of(&it.name())?)));
        let (sizes, mut found) = (sizes.collect::<io::Result<BTreeMap<_, _>>>()?, Vec::new());
        for (name, extents) in files {
            let own_until = extents
                .windows(2)
                .rfind(|it| it[0].end() < it[1].position)
                .map_or(extents[0], |it| it[1])
                .position;
            if extents.iter().any(|it| it.end_in_bundle() > sizes[&it.bundle])
                || own_until > 0 && size_of(&name)? < own_until
            {
                found.push(name);
            }
        }
        Ok(found)
    }
}

impl Disk for View<'_> {
    fn open_existing(&self, name: &str) -> io::Result<Arc<dyn File>> {
        loop {
            let extents = self.table.extents_of(name);
            if extents.is_empty() {
                return self.disk.open_existing(name);
            }
            let mut bundles = BTreeMap::new();
            for same in extents.chunk_by(|a, b| a.bundle == b.bundle) {
                bundles.insert(same[0].bundle, self.try_to_open(&same[0].bundle.name())?);
            }
            // It may have been unbundled since, and a bundle removed.
            if bundles.values().any(|it| matches!(it, Ok(None))) && self.table.extents_of(name) != extents {
                continue;
            }
            let own = self.try_to_open(name)?;
            let all = || bundles.values().chain([&own]);
            let Some(any) = all().find_map(|it| it.clone().ok()?) else {
                let refusal = all().find_map(|it| it.as_ref().err());
                return Err(
                    refusal.map_or(ErrorKind::NotFound.into(), |&code| io::Error::from_raw_os_error(code))
                );
            };
            return Ok(Arc::new(Scattered { extents, own, bundles, any }));
        }
    }

    /// Only to write: it has no byte that lies in a bundle.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.table.lock().remove(name, |_| true);
        self.disk.remove(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        assert!(self.table.extents_of(from).is_empty(), "no segment of a log is renamed");
        self.disk.rename(from, to)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn for_writers(&self, bytes: usize, sync: &mut dyn FnMut()) {
        self.disk.for_writers(bytes, sync);
    }

    fn sync_watermark(&self) -> Vec<u8> {
        self.disk.sync_watermark()
    }

    fn leave_sync_watermark(&self, bytes: &[u8]) {
        self.disk.leave_sync_watermark(bytes);
    }

    fn discard_sync_watermark(&self) {
        self.disk.discard_sync_watermark();
    }
}

fn file_of(opened: &Opened) -> io::Result<Option<&dyn File>> {
    opened.as_ref().map(Option::as_deref).map_err(|&code| io::Error::from_raw_os_error(code))
}

impl Scattered {
    /// Where these bytes lie, in order.
    fn parts(&self, Range { mut start, end }: Range<u64>) -> impl Iterator<Item = (&Opened, Range<u64>)> {
        let mut next = self.extents.partition_point(|it| it.end() <= start);
        std::iter::from_fn(move || {
            let from = Some(start).filter(|&from| from < end)?;
            Some(match self.extents.get(next) {
                Some(extent) if extent.position <= from => {
                    (start, next) = (end.min(extent.end()), next + 1);
                    let at = extent.at + (from - extent.position);
                    (&self.bundles[&extent.bundle], at..at + (start - from))
                }
                later => {
                    start = later.map_or(end, |it| it.position.min(end));
                    (&self.own, from..start)
                }
            })
        })
    }

    fn for_each_part(&self, bytes: Range<u64>, hint: impl Fn(&dyn File, Range<u64>)) {
        for (opened, part) in self.parts(bytes) {
            opened.iter().flatten().for_each(|file| hint(&**file, part.clone()));
        }
    }
}

impl File for Scattered {
    fn size(&self) -> io::Result<u64> {
        let own = file_of(&self.own)?.map_or(Ok(0), File::size)?;
        Ok(self.extents.last().map_or(0, |last| last.end()).max(own))
    }

    /// What a short or missing file lacks reads as zeros. No seal fits those, and the batches round them stay readable.
    fn read_at(&self, position: u64, mut into: &mut [u8]) -> io::Result<()> {
        mark!("storage: a segment is read from bundles");
        for (opened, part) in self.parts(position..position + into.len() as u64) {
            let into = into.split_off_mut(..(part.end - part.start) as usize).expect("the parts add up");
            let Some(file) = file_of(opened)? else {
                into.fill(0);
                continue;
            };
            match file.read_at(part.start, into) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                    let (there, lacking) =
                        into.split_at_mut(into.len().min(file.size()?.saturating_sub(part.start) as usize));
                    lacking.fill(0);
                    if !there.is_empty() {
                        file.read_at(part.start, there)?;
                    }
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// What bundles hold beyond the size stays. It is only ever asked of a closed segment, which no read passes the end of.
    fn resize(&self, size: u64) -> io::Result<()> {
        file_of(&self.own)?.map_or(Ok(()), |own| own.resize(size))
    }

    fn take_turn(&self, wanted: usize) -> Turn<'_> {
        self.any.take_turn(wanted)
    }

    fn has_writers(&self) -> bool {
        self.any.has_writers()
    }

    fn stop_reading_ahead(&self) {
        self.bundles
            .values()
            .chain([&self.own])
            .flatten()
            .flatten()
            .for_each(|file| file.stop_reading_ahead());
    }

    fn expect_read(&self, bytes: Range<u64>) {
        self.for_each_part(bytes, |file, part| file.expect_read(part));
    }

    fn drop_cached(&self, bytes: Range<u64>) {
        self.for_each_part(bytes, |file, part| file.drop_cached(part));
    }

    fn birth(&self) -> Option<u64> {
        None
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        unreachable!("a segment is opened anew to be written")
    }

    fn sync(&self) -> io::Result<()> {
        unreachable!("each of its files is synced by its own name")
    }

    fn allocate(&self, _: Range<u64>) -> io::Result<()> {
        unreachable!("no segment takes room ahead")
    }

    fn punch_hole(&self, _: Range<u64>) -> io::Result<()> {
        unreachable!("only shared files get holes")
    }
}
