//! Disk work that no writer waits for: filling segments, taking checkpoints, and removing files.
//!
//! It goes out in short rounds, one at a time, so that a checkpoint's many syncs never keep batches
//! waiting in memory for long. A round that finds no room comes back, and goes on where it stopped.
//!
//! No step can be skipped, since a checkpoint would then free the WAL that has the only copy of its batches. So one
//! that the disk goes on refusing for another reason is a failed write. The next start puts those batches in new files.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_base::{Moment, PartitionId, Threshold, threshold};
use shoal_disk::{Disk, Reserve, is_full};

use crate::bookmark::Bookmark;
use crate::bundle::{self, Bundle, Unbundling, View};
use crate::checkpoint::{self, Checkpoint};
use crate::segment::{FileId, Holes, Piece, Segment, Slices, WriteBack, blames_the_file};
use crate::sync_watermark::SyncWatermark;
use crate::trouble::Trouble;
use crate::wal::{Border, SharedFile, Wipe};

const CHECKPOINT_STEPS_A_ROUND: Threshold<usize> =
    threshold!("storage: steps of a checkpoint in a round", 16, 1);
/// A checkpoint with more files, as after an erasure among many logs, syncs some at once. That delays writers more.
const MOST_SYNCED_SINGLY: Threshold<usize> =
    threshold!("storage: files that a checkpoint syncs one by one", 4096, 2);
const SYNCED_TOGETHER: usize = 32;
const RETRY: Duration = Duration::from_millis(500);
/// So many rounds in a row may fail with an error that blames a file, which takes ten seconds.
const MOST_REFUSALS: u32 = 20;

pub(crate) enum Garbage {
    Segment(FileId),
    /// Any other file, by its name.
    File(String),
    /// What a closed segment's file holds beyond this size.
    End(FileId, u64),
    /// What some segments' batches take in this shared file. Recovery must no longer replay that.
    SharedBatches(Arc<Holes>, SharedFile),
}

impl Garbage {
    pub fn of(segment: &Segment) -> Self {
        Self::Segment(segment.file)
    }

    pub fn partition(&self) -> Option<PartitionId> {
        match self {
            Self::Segment(file) | Self::End(file, _) => Some(file.partition),
            Self::File(_) | Self::SharedBatches(..) => None,
        }
    }
}

enum Step {
    Write(Piece),
    Bundle(Bundle, Vec<Piece>),
    Remove(Garbage),
    /// An empty file, which can wait for the next start if there is no room for it.
    Create(String),
    /// Cuts a file to this size.
    Shrink(&'static str, u64),
    Wipe(Wipe),
    Sync(Vec<String>),
    SyncNames,
    Bookmark(Bookmark),
    /// A checkpoint may hold frames that found no room, and writes are then acknowledged on it.
    SyncWatermark(SyncWatermark, u64),
    /// Holds each store's logs until they are encoded, and then the copies that are still to be written.
    Save {
        logs: Vec<Checkpoint>,
        bytes: Vec<u8>,
        copies: Vec<usize>,
        /// Whether zeros follow it, over all that earlier ones have left.
        is_padded: bool,
        /// It has ended the bundles before this one, and once it is encoded, names these.
        before: Bundle,
        named: BTreeSet<Bundle>,
    },
}

/// What the keeper needs in order to save a checkpoint.
pub(crate) struct Gathered {
    /// Of each store. The first also says what is true of the whole folder.
    pub logs: Vec<Checkpoint>,
    pub unsynced: BTreeSet<String>,
    pub border: Border,
    /// It has ended the bundles before this one.
    pub bundle: Bundle,
}

#[derive(Default)]
pub(crate) struct Background {
    /// The next round.
    steps: VecDeque<Step>,
    /// What is left of the checkpoint in progress.
    checkpoint: VecDeque<Step>,
    /// Files written since the last checkpoint began.
    unsynced: BTreeSet<String>,
    /// The same, of the segments that pieces went to directly, by their numbers.
    written: FxHashSet<u64>,
    /// The next pieces go to this one, and whether any of this store's has.
    bundle: (Bundle, bool),
    /// How many rounds have begun, and the number of the last that did all its steps.
    rounds: u64,
    last_whole_round: u64,
    unbundling: Option<Unbundling>,
    /// The newest, until a round takes it.
    bookmark: Option<Bookmark>,
    /// Which copy of the checkpoint to overwrite first.
    first_copy: usize,
    in_flight: bool,
    retry_at: Option<Moment>,
    refusals: u32,
    reserve: Reserve,
    /// The part of the reserve that segments must leave.
    last_resort: u64,
}

impl Background {
    pub fn new(first_copy: usize, reserve: Reserve, last_resort: u64) -> Self {
        Self { first_copy, reserve, last_resort, ..Self::default() }
    }

    /// Gives each of so many stores the steps for its logs, and the first all the rest.
    pub fn deal(mut self, count: usize, owner: &dyn Fn(PartitionId) -> usize) -> Vec<Self> {
        assert!(!self.in_flight && self.checkpoint.is_empty(), "the work is dealt before it begins");
        let steps = mem::take(&mut self.steps);
        let another = |_| Self {
            bundle: self.bundle,
            retry_at: self.retry_at,
            ..Self::new(self.first_copy, self.reserve.clone(), self.last_resort)
        };
        let mut all = Vec::from_iter((1..count).map(another));
        all.insert(0, self);
        for step in steps {
            let partition = match step {
                Step::Bundle(_, pieces) => {
                    pieces.into_iter().for_each(|piece| all[owner(piece.file.partition)].bundle(piece));
                    continue;
                }
                Step::Write(ref piece) => Some(piece.file.partition),
                Step::Remove(ref garbage) => garbage.partition(),
                _ => None,
            };
            all[partition.map_or(0, owner)].steps.push_back(step);
        }
        all
    }

    /// Once [`Self::has_done`] this round, all steps so far are done.
    pub fn last_round_needed(&self) -> u64 {
        self.rounds + u64::from(!self.steps.is_empty())
    }

    pub fn has_done(&self, round: u64) -> bool {
        round <= self.last_whole_round
    }

    pub fn reserve(&self) -> &Reserve {
        &self.reserve
    }

    pub fn is_in_flight(&self) -> bool {
        self.in_flight
    }

    /// Whether every piece handed in so far can be read.
    pub fn is_caught_up(&self) -> bool {
        !self.in_flight && self.retry_at.is_none() && self.steps.is_empty()
    }

    pub fn has_checkpoint_steps(&self) -> bool {
        !self.checkpoint.is_empty()
    }

    /// Whether the last round found no room.
    pub fn is_stuck(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.retry_at.filter(|_| !self.in_flight)
    }

    pub fn write(&mut self, piece: Piece) {
        if self.written.insert(piece.file.number) {
            self.unsynced.insert(piece.file.log_name());
        }
        if piece.wants_index_synced() {
            self.unsynced.insert(piece.file.index_name());
        }
        self.steps.push_back(Step::Write(piece));
    }

    /// Whether the next checkpoint syncs this segment anyway.
    pub fn has_written(&self, file: FileId) -> bool {
        self.written.contains(&file.number)
    }

    pub fn current_bundle(&self) -> Bundle {
        self.bundle.0
    }

    /// All earlier numbers may be in use.
    pub fn begin_bundles_at(&mut self, first: Bundle) {
        self.bundle = (first, false);
    }

    /// A round's pieces share one write. They may pass others on the way, since no two are of the same bytes.
    pub fn bundle(&mut self, piece: Piece) {
        let (current, was_used) = (self.bundle.0, mem::replace(&mut self.bundle.1, true));
        if !was_used {
            self.unsynced.insert(current.name());
        }
        match self.steps.iter_mut().rev().find(|step| !matches!(step, Step::Write(_))) {
            Some(Step::Bundle(bundle, pieces)) if *bundle == current => pieces.push(piece),
            _ => self.steps.push_back(Step::Bundle(current, vec![piece])),
        }
    }

    /// The next round does it last, and no other step waits for its success.
    pub fn unbundle(&mut self, step: Unbundling) {
        self.unbundling = Some(step);
    }

    pub fn create(&mut self, name: String) {
        self.steps.extend([Step::Create(name), Step::SyncNames]);
    }

    pub fn save_bookmark(&mut self, bookmark: Bookmark) {
        self.bookmark = Some(bookmark);
    }

    /// For a segment that was written by other means.
    pub fn sync_with_checkpoint(&mut self, file: FileId) {
        self.unsynced.extend([file.log_name(), file.index_name()]);
    }

    /// These go ahead of all else, which may be waiting for the room, and the last goes first. Each call passes over every
    /// step that waits, so a log's segments must come in one.
    pub fn remove(&mut self, garbage: impl IntoIterator<Item = Garbage>) {
        let mut segments = BTreeSet::new();
        for file in garbage {
            if let Garbage::Segment(file) = file {
                segments.insert(file);
            }
            self.steps.push_front(Step::Remove(file));
        }
        if !segments.is_empty() {
            self.steps.retain(|step| !matches!(step, Step::Write(piece) if segments.contains(&piece.file)));
            for step in &mut self.steps {
                if let Step::Bundle(_, pieces) = step {
                    pieces.retain(|piece| !segments.contains(&piece.file));
                }
            }
        }
    }

    /// Gives the files that the checkpoint must sync, and whether the current bundle is among them. It must name no piece
    /// that has not been handed in by now.
    pub fn join_checkpoint(&mut self) -> (BTreeSet<String>, bool) {
        self.written.clear();
        (mem::take(&mut self.unsynced), self.bundle.1)
    }

    /// The other stores must have written all the pieces that it names.
    pub fn begin_checkpoint(
        &mut self,
        Gathered { logs, unsynced, border, bundle }: Gathered,
        sync_watermark: SyncWatermark,
    ) {
        let sync_watermark = Step::SyncWatermark(sync_watermark, border.replay_from.frames_before());
        let (copies, is_padded) = (vec![1 - self.first_copy, self.first_copy], border.wipes.is_some());
        let save =
            Step::Save { logs, bytes: Vec::new(), copies, is_padded, before: bundle, named: BTreeSet::new() };
        let together = if unsynced.len() > MOST_SYNCED_SINGLY.get() { SYNCED_TOGETHER } else { 1 };
        let unsynced = Vec::from_iter(unsynced);
        let syncs = unsynced.chunks(together).map(|names| Step::Sync(names.to_vec()));
        self.checkpoint = syncs.chain([Step::SyncNames, save, sync_watermark]).collect();
        self.checkpoint.extend(border.wipes.into_iter().flatten().map(Step::Wipe));
        self.checkpoint.extend(border.kept_bytes.map(|size| Step::Shrink(border.freed, size)));
    }

    /// Gives the next round a few more steps of the checkpoint.
    pub fn advance_checkpoint(&mut self) {
        self.steps.extend(self.checkpoint.drain(..self.checkpoint.len().min(CHECKPOINT_STEPS_A_ROUND.get())));
    }

    /// Every round measures the free space, and `even_if_empty` asks for one that does nothing else.
    pub fn poll(&mut self, now: Moment, even_if_empty: bool) -> Option<Box<Round>> {
        if self.in_flight || self.retry_at.is_some_and(|at| now < at) {
            return None;
        }
        self.steps.extend(self.bookmark.take().map(Step::Bookmark));
        self.in_flight =
            even_if_empty || self.is_stuck() || !self.steps.is_empty() || self.unbundling.is_some();
        self.rounds += u64::from(self.in_flight);
        let steps = mem::take(&mut self.steps);
        self.in_flight.then(|| {
            Box::new(Round {
                began: now,
                slices: None,
                steps,
                unbundling: self.unbundling.take().map(|step| (step, false)),
                unneeded: Vec::new(),
                bundled: bundle::Load::default(),
                reserve: self.reserve.clone(),
                last_resort: self.last_resort,
                reserve_bytes: None,
                free_bytes: None,
                trouble: None,
            })
        })
    }

    pub fn handle_done(&mut self, now: Moment, round: Round) -> Result<(), Trouble> {
        self.in_flight = false;
        let handed_in_meanwhile = mem::replace(&mut self.steps, round.steps);
        self.steps.extend(handed_in_meanwhile);
        let is_refused = matches!(&round.trouble, Some(Trouble::Passing(error)) if blames_the_file(error));
        self.refusals = if is_refused { self.refusals + 1 } else { 0 };
        let trouble = match round.trouble {
            Some(Trouble::Passing(error)) if self.refusals > MOST_REFUSALS => {
                let files = self.steps.front().map(Step::files).unwrap_or_default();
                Some(Trouble::Fatal(io::Error::other(format!("{files} cannot be written: {error}"))))
            }
            trouble => trouble,
        };
        self.retry_at = matches!(trouble, Some(Trouble::Passing(_))).then_some(now + RETRY);
        if trouble.is_none() {
            self.last_whole_round = self.rounds;
        }
        trouble.map_or(Ok(()), Err)
    }
}

pub(crate) struct Round {
    pub began: Moment,
    /// How much it gives the device at once. Without it, that is left to the next checkpoint.
    pub slices: Option<Slices>,
    /// Those not done yet.
    steps: VecDeque<Step>,
    /// With whether it went well.
    pub unbundling: Option<(Unbundling, bool)>,
    /// The bundles that its checkpoint has freed, and what is left in the others.
    pub unneeded: Vec<Bundle>,
    pub bundled: bundle::Load,
    reserve: Reserve,
    last_resort: u64,
    /// What the reserve should hold, and once the round has run, what it does.
    pub reserve_bytes: Option<u64>,
    pub free_bytes: Option<u64>,
    trouble: Option<Trouble>,
}

impl Round {
    pub fn run(&mut self, disk: &View<'_>) {
        let (mut buffer, slices) = (Vec::new(), self.slices.take());
        let when = slices.as_ref().map_or(WriteBack::Later, WriteBack::InSlices);
        let mut reserve = self.reserve.for_many_writes();
        while let Some(step) = self.steps.front_mut() {
            let keep = if matches!(step, Step::Write(_) | Step::Bundle(..)) { self.last_resort } else { 0 };
            let run = || step.run(disk, &mut buffer, when);
            self.trouble = reserve.make_room_for(disk, keep, Trouble::is_lack_of_room, run).err();
            if self.trouble.is_some() {
                break;
            }
            if let Some(Step::Save { before, named, .. }) = self.steps.pop_front() {
                self.unneeded = disk.table.take_unneeded(before, &named);
            }
        }
        if let Some((step, went_well)) = self.unbundling.as_mut().filter(|_| self.trouble.is_none()) {
            match step.step(disk.disk, disk.table, &self.reserve, self.last_resort) {
                Ok(()) => *went_well = true,
                Err(Trouble::Passing(error)) => tracing::debug!("bundles cannot be emptied for now: {error}"),
                Err(fatal) => self.trouble = Some(fatal),
            }
        }
        self.bundled = disk.table.load();
        self.reserve_bytes = self.reserve_bytes.map(|wanted| self.reserve.top_up(disk, wanted));
        self.free_bytes = disk.free_bytes().ok();
    }
}

impl Step {
    /// What it works on, for an operator.
    fn files(&self) -> String {
        match self {
            Self::Write(piece) => format!("{} or its index", piece.file.log_name()),
            Self::Bundle(bundle, _) => bundle.name(),
            Self::Create(name) => name.clone(),
            Self::Sync(names) => names.join(" or "),
            Self::Shrink(name, _) | Self::Wipe(Wipe { name, .. }) => (*name).to_owned(),
            Self::Save { .. } => "the checkpoint".to_owned(),
            Self::Remove(_) | Self::SyncNames | Self::Bookmark(_) | Self::SyncWatermark(..) => {
                "the folder".to_owned()
            }
        }
    }

    fn run(&mut self, disk: &View<'_>, buffer: &mut Vec<u8>, when: WriteBack<'_>) -> Result<(), Trouble> {
        let unless_gone = |error: io::Error| match error.kind() {
            ErrorKind::NotFound => Ok(()),
            _ => Err(Trouble::Passing(error)),
        };
        // A file that is corrupt must not keep all other work waiting for its removal.
        let unless_corrupt = |error: io::Error| {
            if error.kind() != ErrorKind::NotFound && blames_the_file(&error) {
                tracing::error!("a file that is no longer needed cannot be removed, and stays: {error}");
                return Ok(());
            }
            unless_gone(error)
        };
        match self {
            Self::Write(piece) => piece.write(disk, buffer, when),
            Self::Bundle(bundle, pieces) => bundle::write(disk, *bundle, pieces, buffer, when),
            Self::Remove(Garbage::File(name)) => disk.remove(name).or_else(unless_corrupt),
            Self::Remove(Garbage::End(file, size)) => disk
                .open_existing(&file.log_name())
                .and_then(|file| file.resize(*size))
                .or_else(unless_corrupt),
            Self::Remove(Garbage::SharedBatches(holes, file)) => {
                holes.make_in(disk, *file);
                Ok(())
            }
            Self::Remove(Garbage::Segment(file)) => {
                disk.remove(&file.index_name()).or_else(unless_corrupt)?;
                disk.remove(&file.log_name()).or_else(unless_corrupt)
            }
            Self::Create(name) => match disk.open(name) {
                Err(error) if !is_full(&error) => Err(Trouble::Passing(error)),
                _ => Ok(()),
            },
            Self::Shrink(name, size) => {
                let file = disk.open_existing(name).map_err(Trouble::Passing)?;
                file.resize(*size).map_err(Trouble::Passing)?;
                file.sync().map_err(Trouble::Fatal)
            }
            Self::Wipe(wipe) => wipe.run(disk),
            Self::Sync(names) => {
                let mut files = Vec::new();
                for name in names {
                    disk.disk.open_existing(name).map(|file| files.push(file)).or_else(unless_gone)?;
                }
                disk.disk.sync_together(&files).map_err(Trouble::Fatal)
            }
            Self::SyncNames => disk.sync_names().map_err(Trouble::Fatal),
            Self::Bookmark(bookmark) => {
                bookmark.write(disk);
                Ok(())
            }
            Self::SyncWatermark(sync_watermark, frames) => {
                sync_watermark.note(disk, *frames);
                Ok(())
            }
            Self::Save { logs, bytes, copies, is_padded, before, named } => {
                let mut logs = logs.drain(..);
                if let Some(mut checkpoint) = logs.next() {
                    logs.for_each(|more| checkpoint.absorb(more));
                    checkpoint.bundled = disk.table.save(*before);
                    *named = checkpoint.bundled.bundles();
                    *bytes = checkpoint.encode();
                }
                while let Some(&copy) = copies.last() {
                    if *is_padded {
                        checkpoint::pad_for_copy(disk, copy, bytes).map_err(Trouble::Passing)?;
                    }
                    checkpoint::write_copy(disk, copy, bytes, when)?;
                    copies.pop();
                }
                Ok(())
            }
        }
    }
}
