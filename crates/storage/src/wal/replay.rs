//! Reads the WAL back, up to the first frame that is missing or not whole.
//!
//! What lies beyond must be erased, since its numbers will be used again. But it is also the evidence of a loss, and
//! may be the last copy of some records. So [`Replay::survey`] only looks, and [`Replay::finish`] erases only once
//! the loss is on record and the blocks are kept elsewhere.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use shoal_disk::{BLOCK, Blocks, Disk, File};

use super::commit_record::CommitRecords;
use super::reach::Reach;
use super::reader::Reader;
use super::shared::Replayed;
use super::{FILES, Mark, SharedFile, Wal};
use crate::limits::Limits;
use crate::lost::{self, LostFile};
use crate::segment::blames_the_file;
use crate::trouble::Trouble;

pub(crate) struct Replay<'a> {
    disk: &'a dyn Disk,
    files: [Reader; 2],
    /// The shared file that was last looked into.
    shared: Option<(SharedFile, Reader)>,
    reach: Option<Reach>,
    first: Mark,
    next: Mark,
    /// Where the frames of `first`'s file ended, once they have gone on in the other.
    left_at: Option<u64>,
    /// Its file, position and size.
    last_frame: Option<(Arc<dyn File>, u64, u64)>,
    length: u64,
    /// One of the two files has lost its end.
    is_cut: bool,
}

/// What lies beyond the last whole frame.
pub(crate) struct Remains {
    /// Why the store must have synced more than it has replayed, if it must.
    pub shortfall: Option<String>,
    /// Whether a frame is known to have followed. Its blocks may have lost the headers by which they are told from old ones.
    lacks_frame: bool,
    files: Vec<Leftovers>,
}

/// The blocks of one file that must not outlast the start.
struct Leftovers {
    name: String,
    /// Where the replayed frames end.
    from: u64,
    /// Those whose numbers will be used again.
    numbered: Vec<u64>,
    unreadable: Vec<u64>,
}

impl<'a> Replay<'a> {
    pub fn is_missing_from(names: &[String]) -> bool {
        FILES.iter().any(|file| names.iter().all(|name| name != file))
    }

    /// Creates the two files if they are missing.
    pub fn open(disk: &'a dyn Disk, first: Mark) -> io::Result<Self> {
        let reach = Reach::among(&disk.list()?);
        let files = [Reader::new(disk.open(FILES[0])?)?, Reader::new(disk.open(FILES[1])?)?];
        let is_cut = files.iter().any(|reader| reader.size == 0);
        let (shared, left_at, last_frame) = (None, None, None);
        Ok(Self { disk, files, shared, reach, first, next: first, left_at, last_frame, length: 0, is_cut })
    }

    /// Fails if the frame may lie in a place that cannot be read.
    pub fn next_frame(&mut self) -> io::Result<Option<Replayed>> {
        let next = self.next;
        let places = [(next, false), (next, true), (next.in_next_shared_file(), true)];
        let other_file = (next.file == self.first.file).then_some((next.in_other_file(), false));
        let mut not_found = Ok(None);
        for (mark, is_shared) in places.into_iter().chain(other_file) {
            let (reader, position) = match is_shared {
                true => (self.shared_reader(mark.shared.file)?, mark.shared.position),
                false => (Some(&mut self.files[mark.file]), mark.position),
            };
            let Some(reader) = reader else { continue };
            let found = reader.frame_at(position, mark.number).map_err(|error| not_found = Err(error));
            let Ok(Some((payload, size))) = found else { continue };
            let (file, ends_its_file) = (reader.file.clone(), position + size == reader.size);
            self.is_cut |= ends_its_file && !is_shared;
            self.last_frame = Some((file, position, size));
            self.left_at = self.left_at.or((mark.file != next.file).then_some(next.position));
            self.next = mark.after(size, is_shared);
            self.length += size;
            let entries =
                shoal_base::decode(&payload).map_err(|_| io::Error::other(crate::OtherVersion("journal")))?;
            return Ok(Some(Replayed {
                entries,
                len: payload.len(),
                shared_at: is_shared.then_some((mark.shared, size)),
            }));
        }
        not_found
    }

    fn shared_reader(&mut self, file: SharedFile) -> io::Result<Option<&mut Reader>> {
        if self.shared.as_ref().is_none_or(|(open, _)| *open != file) {
            match self.disk.open_existing(&file.name()) {
                Ok(opened) => self.shared = Some((file, Reader::new(opened)?)),
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        Ok(self.shared.as_mut().map(|(_, reader)| reader))
    }

    /// Where the replayed frames end in one of the two files.
    fn end_in(&self, file: usize) -> u64 {
        if file == self.next.file { self.next.position } else { self.left_at.unwrap_or(0) }
    }

    /// To be called after the last frame. It changes nothing.
    pub fn survey(&mut self) -> io::Result<Remains> {
        let Mark { file, shared, number, .. } = self.next;
        let mut rests = Vec::from([1 - file, file].map(|file| (FILES[file].to_owned(), self.end_in(file))));
        let mut later = Vec::from_iter(self.disk.list()?.iter().filter_map(|name| SharedFile::parse(name)));
        later.retain(|&file| file >= shared.file);
        later.sort_unstable();
        rests
            .extend(later.iter().map(|&it| (it.name(), if it == shared.file { shared.position } else { 0 })));

        let (mut files, mut highest, mut last_error) = (Vec::new(), 0, None);
        let mut may_hide_frame = false;
        for (name, from) in rests {
            let mut reader = Reader::new(self.disk.open_existing(&name)?)?;
            let (mut numbered, mut unreadable) = (Vec::new(), Vec::new());
            // Frames lie one behind the other, so a further one in this file begins no later than here.
            let mut next_by = from;
            for at in (from..reader.size).step_by(BLOCK) {
                match reader.header_at(at) {
                    Ok(Some(header)) if header.number >= number => {
                        highest = highest.max(header.number);
                        next_by = next_by.max(at + header.frame_size());
                        numbered.push(at);
                    }
                    Ok(_) => {}
                    Err(error) => {
                        may_hide_frame |= at <= next_by;
                        unreadable.push(at);
                        last_error = Some(error);
                    }
                }
            }
            // Room is found before a frame is written, so not even a torn one ends its file.
            self.is_cut |=
                FILES.contains(&&*name) && numbered.last().is_some_and(|at| at + BLOCK as u64 == reader.size);
            files.push(Leftovers { name, from, numbered, unreadable });
        }

        let (mut known_synced, mut may_know_more) = (None, false);
        for word in CommitRecords::read(self.disk).into_iter().chain([Reach::hinted(self.disk)]) {
            match word {
                Ok(reach) => known_synced = known_synced.max(reach),
                Err(error) if blames_the_file(&error) => may_know_more = true,
                Err(error) => return Err(error),
            }
        }
        let lacks_frame = highest >= number || known_synced.max(self.reach) >= Some(Reach(number));
        let shortfall = match self.reach {
            _ if highest > number => Some(format!("frame {number} of the journal is damaged or missing")),
            Some(Reach(last)) if last >= number => Some(format!("the journal ends before frame {last}")),
            _ if known_synced >= Some(Reach(number)) => {
                Some(format!("frame {number} of the journal was synced, and is gone"))
            }
            _ if may_know_more && highest == number => {
                Some(format!("frame {number} of the journal is not whole, and its receipt cannot be read"))
            }
            Some(_) if self.is_cut => Some("a file of the journal has been cut short".to_owned()),
            _ => None,
        };
        // Behind a loss, any block may hold records. A frame that is not whole is the last, if no other can have followed it.
        let is_torn = files.iter().any(|file| !file.numbered.is_empty());
        match last_error.filter(|_| shortfall.is_some() || is_torn && may_hide_frame) {
            Some(error) => Err(error),
            None => Ok(Remains { lacks_frame: lacks_frame && shortfall.is_some(), shortfall, files }),
        }
    }

    /// Makes what was replayed durable, and all that lies beyond it impossible to replay. If the remains show a
    /// shortfall, the disk must have been disowned.
    pub fn finish(mut self, remains: Remains, limits: Limits) -> io::Result<Wal> {
        // A killed process may have left its last frame in the page cache only. If that frame's sync had
        // failed, another sync would store nothing, so it is written again.
        if let Some((file, position, size)) = self.last_frame.take() {
            let mut blocks = Blocks::zeroed(size as usize);
            file.read_at(position, &mut blocks)?;
            file.write_through(position, &blocks)?;
        }
        remains.keep(self.disk)?;
        if remains.shortfall.is_some() {
            Reach::remove_hint(self.disk)?;
            CommitRecords::remove(self.disk)?;
            Reach::replace(self.disk, self.reach.take(), None)?;
        }
        remains.erase(self.disk)?;
        let are_prepared = self.prepare(0)? && self.prepare(1)?;
        let reach = (are_prepared || self.reach.is_some()).then_some(Reach(self.next.number - 1));
        Reach::replace(self.disk, self.reach, reach)?;
        let prepared = self.files.map(|reader| reader.size);
        Ok(Wal::new(limits, self.next, prepared, self.left_at.is_none(), self.length))
    }

    /// Makes sure of a block behind the file's frames, unless there is no room. A last block that is there already
    /// is written again, since the sync that was to store it may have failed.
    fn prepare(&mut self, file: usize) -> io::Result<bool> {
        let (end, reader) = (self.end_in(file), &mut self.files[file]);
        let last = reader.size.saturating_sub(BLOCK as u64).max(end.min(reader.size));
        match reader.file.write_through(last, &Blocks::zeroed(BLOCK)) {
            Ok(()) => reader.size = last + BLOCK as u64,
            Err(error) => return Trouble::of_write(error).unless_full().map(|()| false),
        }
        Ok(true)
    }
}

impl Leftovers {
    /// Frames lie one behind the other, so whatever lies before a numbered block is of a lost frame too, and the block
    /// behind the last may be. That one may also be old, and is kept all the same.
    fn blocks_in_doubt(&self, disk: &dyn Disk) -> io::Result<Vec<u64>> {
        let (mut reader, mut blocks) = (Reader::new(disk.open_existing(&self.name)?)?, Vec::new());
        let last = self.numbered.last().map_or(self.from, |at| at + BLOCK as u64);
        for at in (self.from..=last).step_by(BLOCK) {
            blocks.extend(reader.read(at, BLOCK as u64)?.filter(|block| *block != [0; BLOCK]).map(|_| at));
        }
        Ok(blocks)
    }
}

impl Remains {
    /// These files have been kept whole, under other names.
    pub fn forget_files(&mut self, names: &[String]) {
        self.files.retain(|file| !names.contains(&file.name));
    }

    /// Without a shortfall there is at most one frame, which a power cut has most likely torn. It is kept if there is
    /// room, until the next such frame takes its place.
    fn keep(&self, disk: &dyn Disk) -> io::Result<()> {
        let to_keep = |file: &Leftovers| match self.lacks_frame {
            true => file.blocks_in_doubt(disk),
            false => Ok(file.numbered.clone()),
        };
        let blocks = self.files.iter().map(to_keep).collect::<io::Result<Vec<_>>>()?;
        if blocks.iter().all(Vec::is_empty) {
            return Ok(());
        }
        let is_loss = self.shortfall.is_some();
        let name = if is_loss { lost::free_name(disk, lost::FRAMES)? } else { lost::TORN_FRAME.to_owned() };
        let mut kept = LostFile::new(disk, is_loss);
        let copied = self.files.iter().zip(blocks).try_for_each(|(file, blocks)| {
            let from = disk.open_existing(&file.name)?;
            let runs = blocks.chunk_by(|one, next| one + BLOCK as u64 == *next);
            runs.into_iter()
                .try_for_each(|run| kept.copy(&*from, run[0]..run[0] + (run.len() * BLOCK) as u64))
        });
        match kept.finish(copied, &name) {
            Ok(()) if is_loss => tracing::error!("the frames that cannot be replayed are kept in {name}"),
            Ok(()) => {
                tracing::warn!("the journal's last frame is not whole, as after a power cut: see {name}")
            }
            Err(error) if is_loss || !shoal_disk::is_full(&error) => return Err(error),
            Err(_) => tracing::warn!("the journal's last frame is not whole, as after a power cut"),
        }
        Ok(())
    }

    fn erase(&self, disk: &dyn Disk) -> io::Result<()> {
        for Leftovers { name, numbered, unreadable, .. } in &self.files {
            let file = disk.open_existing(name)?;
            if !unreadable.is_empty() {
                tracing::error!(
                    "{} unused blocks of {name} cannot be read, and are overwritten",
                    unreadable.len()
                );
            }
            numbered.iter().chain(unreadable).try_for_each(|&at| file.write_at(at, &[0; BLOCK]))?;
            if file.size()? > 0 {
                file.sync()?;
            }
        }
        Ok(())
    }
}
