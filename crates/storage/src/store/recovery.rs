//! Starting from whatever a crash, a power cut or a bad disk left.
//!
//! A start first looks, and changes nothing that shows a loss. It then records any loss, by giving up the disk's id, so
//! that it *counts as another disk*. It then keeps in [`lost`] files what it cannot use, and only then erases.
//!
//! | What is found | What is done |
//! |---|---|
//! | Bundles, segment files or ends that the checkpoint does not name, nor the WAL adopt | Removed: the WAL has their batches, or no log had yet |
//! | A last frame that is not whole and has no commit record, after a crash | Dropped as torn; its bytes are kept |
//! | Any other damage in the WAL, or a short or missing file of it | The store goes back to just before it, as another disk |
//! | A block of the WAL that cannot be read | Overwritten if it is unused; otherwise the store refuses to start |
//! | A sound frame or checkpoint that makes no sense | The store refuses to start: only a bug can write one |
//! | One bad or unreadable copy of the checkpoint | Repaired from the other |
//! | Two bad copies | The store starts empty, as another disk; it refuses to start if one could not be read |
//! | A short, missing or unreadable segment | The offsets that it lacks are marked damaged |
//! | A short, missing or unreadable shared file | The same, for each log, once something reads there |
//! | A short or missing bundle | The segments that have bytes in it are read through, and what they lack is marked damaged |
//! | Damage that the last run knew of at its last checkpoint | Read again, and marked if it is still there |

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use shoal_base::{Incarnation, Moment, Offset};
use shoal_disk::{Disk, Reserve};

use super::Store;
use super::common::{Common, KEEPER, Seat};
use super::logs::Logs;
use super::room::Measures;
use super::scrub::Scrub;
use super::setting_aside::Files;
use crate::background::{Background, Garbage};
use crate::bookmark::Bookmark;
use crate::bundle::{Bundle, Table, View};
use crate::change::Change;
use crate::checkpoint::Checkpoint;
use crate::identity::Identity;
use crate::limits::Limits;
use crate::log::Log;
use crate::lost::{self, LostFile};
use crate::seal::Preamble;
use crate::segment::{FileId, Scan, ScanError, Segment, blames_the_file};
use crate::set_aside::PARTIAL;
use crate::sync_watermark::SyncWatermark;
use crate::trouble::Trouble;
use crate::wal::{Mark, Replay, SharedFile, Wal};

/// How the segments' files differ from what the checkpoint says.
struct Measured {
    grown: Vec<Segment>,
    /// These lack some of what it names, or cannot be opened.
    short: Vec<FileId>,
    /// Of a file that cannot be opened. It may have grown, and a later start would cut its end off.
    unknown: Option<io::Error>,
}

/// The WAL still reaches back to the store's first frame, but a transfer in it rests on a checkpoint that is lost.
#[derive(Debug, thiserror::Error)]
#[error("the journal cannot be replayed without its checkpoint")]
struct NeedsCheckpoint;

impl Store {
    /// Blocks. All that the store then holds is durable. It reads the checkpoint and the WAL, and of
    /// each segment only its size.
    pub fn recover(disk: &dyn Disk) -> io::Result<Self> {
        Self::recover_with(disk, Limits::default())
    }

    pub fn recover_with(disk: &dyn Disk, limits: Limits) -> io::Result<Self> {
        let found = BTreeSet::from_iter(disk.list()?);
        let attempt = |replays| {
            Self::try_to_recover(disk, limits, replays).inspect_err(|_| {
                // The replay has written these from the WAL, and every further try would write them again.
                let made = disk.list().unwrap_or_default().into_iter().filter(|name| !found.contains(name));
                let segments =
                    made.filter(|name| FileId::number_in(name).is_some() || Bundle::parse(name).is_some());
                segments.for_each(|name| _ = disk.remove(&name));
            })
        };
        match attempt(true) {
            Err(error) if error.get_ref().is_some_and(|it| it.is::<NeedsCheckpoint>()) => attempt(false),
            outcome => outcome,
        }
    }

    fn try_to_recover(disk: &dyn Disk, limits: Limits, replays: bool) -> io::Result<Self> {
        let (checkpoint, first_copy) = Checkpoint::recover(disk)?;
        let has_checkpoint = checkpoint.is_some();
        let Checkpoint {
            number,
            replay_from,
            next_file,
            producer_budget,
            uptime_ms,
            logs,
            further_damage,
            provenances,
            unerased_since_ms,
            transactions,
            tier_starts,
            fingerprints,
            untiered_starts,
            skips,
            seal_keys,
            bundled,
        } = checkpoint.unwrap_or(Checkpoint::NONE);
        let restore = |(id, saved)| {
            let mut log = Box::new(Log::restore(saved));
            log.restore_keys(&seal_keys);
            (id, log)
        };
        let logs = Logs::from_iter(logs.into_iter().map(restore));
        let first_bundle = bundled.bundles().last().map_or(Bundle::default(), |last| last.next());
        let table = Table::restore(bundled, &names_of(logs.values().flat_map(|log| log.segments())));
        let (wal, measures) = (Wal::new(limits, Mark::FIRST, [0; 2], false, 0), Measures::of(disk)?);
        let seat = Seat::new(Common::new(wal, table.clone(), measures, Files::among(&disk.list()?)), KEEPER);
        let background = Background::new(first_copy, Reserve::default(), limits.last_resort());
        let mut store = Self { logs, ..Self::empty(limits, seat, background) };
        store.timekeeper.resume_from(uptime_ms);
        (store.checkpoints.begun, store.producers.limit) = (number, producer_budget);
        store.erasures.next_since_ms = unerased_since_ms;
        store.sharing.begin_at(replay_from.shared_file());
        store.upkeep.skip_files(next_file);
        store.upkeep.note_format(shoal_disk::format_among(&disk.list()?).unwrap_or(0));
        store.bundling.load = table.load();
        store.seat.lock().measures.bundled_bytes = store.bundling.room_needed();
        store.background.begin_bundles_at(first_bundle);
        let disk = &View { disk, table: &table };
        let with_gaps = BTreeSet::from_iter(disk.with_gaps()?);
        store.recount_tails();
        store.recount_producers();
        store.producers.most_saved = store.producers.used.total();
        let provenances = provenances.into_iter().map(|(id, it)| (id, Change::Provenance(it.into())));
        for (id, change) in
            provenances.chain(tier_starts.into_iter().map(|(id, it)| (id, Change::TierStart(it))))
        {
            store.logs.get_mut(&id).into_iter().for_each(|log| _ = log.apply(&change));
        }
        for (id, transactions) in transactions {
            store.logs.entry(id).and_modify(|log| log.set_transactions(transactions));
        }
        for (id, skips) in skips {
            store.logs.entry(id).and_modify(|log| _ = log.apply(&Change::Skips(skips)));
        }
        for (id, start) in untiered_starts {
            store.logs.entry(id).and_modify(|log| log.logged_untiered_start = Some(start));
        }
        for (id, flushed) in fingerprints {
            store.logs.entry(id).and_modify(|log| log.tail.restore_fingerprints(flushed));
        }

        let was_used = has_checkpoint || Identity::read(disk)?.disk.is_some();
        let has_lost_wal = was_used && Replay::is_missing_from(&disk.list()?);
        if has_lost_wal {
            // Opening the WAL makes its files anew, and so takes this evidence away.
            Identity::disown_disk(disk)?;
        }
        let mut replay = Replay::open(disk, replay_from)?;
        let mut frame = if replays { replay.next_frame()? } else { None };
        let known = has_checkpoint || frame.is_some();
        let mut strays = store.find_strays(disk, known)?;
        let Measured { grown, mut short, unknown } = measure(disk, store.segments())?;
        // Freeing blocks would take most of a start, so it is done later.
        store.remove_when_synced(grown.iter().map(|segment| Garbage::End(segment.file, segment.size)));
        let mut adopted = Vec::new();
        while let Some(written) = frame {
            for (id, change) in &written.entries {
                if !store.log(*id).unwrap_or(&Log::default()).admits(change) {
                    return Err(match has_checkpoint || change.adopted().is_none() {
                        true => io::Error::other(format!("the journal contradicts itself about log {id}")),
                        false => io::Error::other(NeedsCheckpoint),
                    });
                }
                if let Some(transferred) = change.adopted() {
                    adopted.extend_from_slice(&transferred.segments);
                    transferred.segments.iter().for_each(|it| store.upkeep.skip_files(it.file.number));
                }
                store.timekeeper.resume_from(change.uptime_ms());
                let useless = store.apply(*id, change);
                store.remove_when_synced(useless);
            }
            let written = written.into_written(&store.limits);
            written.extent().into_iter().for_each(|it| store.seat.lock().note_shared_file(it));
            store.note_written(&written);
            store.flush_now(disk)?;
            frame = replay.next_frame()?;
        }
        store.logs.values_mut().for_each(|log| log.infer_basis());
        let adopted_names = names_of(adopted.iter());
        strays.retain(|name| !adopted_names.contains(name));
        short.extend(measure(disk, adopted.iter())?.short);
        let mut remains = replay.survey()?;
        if has_lost_wal {
            remains.shortfall = Some("a file of the journal is missing".to_owned());
        } else if !known && !strays.is_empty() {
            remains.shortfall = Some("no checkpoint is left".to_owned());
        }
        if let Some(shortfall) = &remains.shortfall {
            tracing::error!(
                "{shortfall}: synced changes are lost here, and must come back from other replicas"
            );
            Identity::disown_disk(disk)?;
            unknown.map_or(Ok(()), Err)?;
            if !has_checkpoint {
                Checkpoint::keep_damaged_copies(disk)?;
            }
            keep_unnamed(disk, &strays, &grown)?;
            remains.forget_files(&strays);
        } else {
            store.remove_when_synced(strays.into_iter().map(Garbage::File));
        }
        let mut wal = replay.finish(remains, limits)?;
        wal.reserve = store.background.reserve().clone();
        store.meet(|state| state.wal = wal);
        for file in disk.list()?.iter().filter_map(|name| SharedFile::parse(name)) {
            let size = disk.open_existing(&file.name()).and_then(|file| file.size());
            let size = size.or_else(|it| if blames_the_file(&it) { Ok(0) } else { Err(it) })?;
            store.seat.lock().note_shared_file((file, size));
            store.sweep.touched = true;
        }

        let mut suspected: Vec<_> = store.logs.values_mut().filter_map(|log| log.take_suspicion()).collect();
        suspected.extend(further_damage.iter().filter_map(|(id, from)| store.logs.get(id)?.place_of(*from)));
        for (file, from) in suspected.into_iter().chain(short.into_iter().map(|file| (file, Offset::MAX))) {
            store.inspect(disk, file, from)?;
        }
        let gapped =
            store.segments().filter(|it| !with_gaps.is_empty() && with_gaps.contains(&it.file.log_name()));
        for segment in Vec::from_iter(gapped.copied()) {
            store.inspect_whole(disk, segment)?;
        }
        store.scrub = Scrub::after(Duration::from_millis(store.timekeeper.uptime_ms()), Bookmark::read(disk));
        store.note_free_bytes(Some(disk.free_bytes()?));
        Ok(store)
    }

    /// Blocks. Returns the earlier runs of which the machine's memory shows that the disk has all that they synced.
    pub fn begin_run(&mut self, disk: &dyn Disk, run: Incarnation) -> io::Result<Vec<Incarnation>> {
        let is_sound = !self.logs.values().any(|log| log.is_damaged());
        let (sync_watermark, earlier) = SyncWatermark::begin(disk, run, self.frames(), is_sound)?;
        let mut state = self.seat.lock();
        (state.sync_watermark, state.earlier_runs) = (sync_watermark, earlier.clone());
        Ok(earlier)
    }

    /// Whether [`Self::begin_run`] has named it.
    pub fn follows_run(&self, run: Incarnation) -> bool {
        self.seat.lock().earlier_runs.contains(&run)
    }

    /// Blocks. It is for a clean stop, after which damage to the last write cannot pass for a write that was torn.
    pub fn note_stop(&self, disk: &dyn Disk) -> io::Result<()> {
        self.shared_wal().note_stop(disk)
    }

    /// Finds the segments that no log names. If the state is not `known`, they may be all that is left of it, and so
    /// may the shared files.
    fn find_strays(&mut self, disk: &dyn Disk, known: bool) -> io::Result<Vec<String>> {
        let named = names_of(self.segments());
        let mut strays = Vec::new();
        for name in disk.list()?.into_iter().filter(|name| !named.contains(name)) {
            if name == PARTIAL {
                disk.remove(&name)?;
            } else if let Some(number) = FileId::number_in(&name) {
                self.upkeep.skip_files(number);
                strays.push(name);
            } else if let Some(bundle) = Bundle::parse(&name).filter(|&it| !self.bundled.has(it)) {
                self.background.begin_bundles_at(self.background.current_bundle().max(bundle.next()));
                strays.push(name);
            } else if !known && SharedFile::parse(&name).is_some() {
                strays.push(name);
            }
        }
        disk.sync_names()?;
        Ok(strays)
    }

    /// Keeps a long WAL from filling memory. On a full disk there is no such choice.
    fn flush_now(&mut self, disk: &View<'_>) -> io::Result<()> {
        if self.background.is_caught_up() {
            self.flush_if_crowded();
            while !self.tails.planned.is_empty() {
                self.go_on_flushing();
            }
        }
        if let Some(mut round) = self.background.poll(Moment::START, false) {
            self.tails.note_departure();
            round.run(disk);
            self.finish_round(Moment::START, *round).or_else(Trouble::unless_full)?;
            self.evict(Moment::START + self.limits.linger);
        }
        Ok(())
    }

    /// Reads the batch at this offset, or the segment's end. A short file is no damage if the WAL has since
    /// dropped all that it lacks.
    fn inspect(&mut self, disk: &dyn Disk, file: FileId, from: Offset) -> io::Result<()> {
        let segments = self.logs.get(&file.partition).map_or(&[][..], |log| log.segments());
        let Some(&segment) = segments.iter().find(|segment| segment.file == file) else { return Ok(()) };
        let scanned = Scan::new(disk, segment, from, i64::MIN).and_then(|mut scan| {
            while scan.next()?.is_some() && scan.offset() <= from {}
            Ok(())
        });
        match scanned {
            Ok(()) => {}
            Err(ScanError::Damaged(flaw)) => self.note_damage(file, flaw),
            Err(ScanError::Passing(error)) => return Err(error),
        }
        Ok(())
    }

    fn inspect_whole(&mut self, disk: &dyn Disk, segment: Segment) -> io::Result<()> {
        let mut flaws = Vec::new();
        let mut note = |error| match error {
            ScanError::Damaged(flaw) => {
                flaws.push(flaw);
                Ok(())
            }
            ScanError::Passing(error) => Err(error),
        };
        match Scan::new(disk, segment, segment.base, i64::MIN) {
            Err(error) => note(error)?,
            Ok(mut scan) => {
                while let Some(outcome) = scan.next().transpose() {
                    outcome.map(drop).or_else(&mut note)?;
                }
            }
        }
        flaws.into_iter().for_each(|flaw| self.note_damage(segment.file, flaw));
        Ok(())
    }
}

fn measure<'a>(disk: &dyn Disk, segments: impl Iterator<Item = &'a Segment>) -> io::Result<Measured> {
    let (mut grown, mut short, mut unknown) = (Vec::new(), Vec::new(), None);
    for segment in segments {
        match disk.open_existing(&segment.file.log_name()).and_then(|file| file.size()) {
            Ok(size) if size > segment.size => grown.push(*segment),
            Ok(size) if size == segment.size => {}
            Err(error) if !blames_the_file(&error) => return Err(error),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                let name = segment.file.log_name();
                let why = format!(
                    "{name} may hold the last copy of some records, and cannot be opened ({error}); if that \
                         lasts, move the file out of the folder"
                );
                unknown = Some(io::Error::new(error.kind(), why));
                short.push(segment.file);
            }
            _ => short.push(segment.file),
        }
    }
    Ok(Measured { grown, short, unknown })
}

fn names_of<'a>(segments: impl Iterator<Item = &'a Segment>) -> BTreeSet<String> {
    segments.flat_map(|segment| [segment.file.log_name(), segment.file.index_name()]).collect()
}

/// Keeps what was written to segments after the checkpoint, when the WAL may no longer have its batches.
fn keep_unnamed(disk: &dyn Disk, strays: &[String], grown: &[Segment]) -> io::Result<()> {
    for name in strays {
        if name.ends_with(".index") || name.ends_with(".keys") {
            disk.remove(name)?
        } else {
            lost::keep_whole(disk, name)?
        }
    }
    for segment in grown {
        let name = segment.file.log_name();
        let (file, mut end) = (disk.open_existing(&name)?, LostFile::new(disk, true));
        let rest = segment.size..file.size()?;
        let preamble = segment.file.key.map(|key| Preamble { key, position: rest.start }.to_bytes());
        let copied = end.append(&preamble.unwrap_or_default()).and_then(|()| end.copy(&*file, rest));
        end.finish(copied, &lost::free_name(disk, &format!("{name}.end"))?)?;
        // A start that has to be tried again, as for lack of room, must not keep it again.
        file.resize(segment.size)?;
    }
    disk.sync_names()
}
