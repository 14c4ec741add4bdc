//! Reads of records that only the store has. A reader needs a page of names, an object's index, and then its blocks.
//!
//! Each takes a request, and so tens of milliseconds. A reader that keeps going is therefore read ahead of, by four times
//! what it has had lately. Its loads have their own memory, and take none from writers or the disk.

mod cache;
mod loads;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Batches, Moment, Offset, PartitionId, Recent, earliest, mark};
use shoal_metadata::BadObject;
use shoal_storage::{AbortedBatches, Log, Pick, Query, Reader, Span};

use self::cache::{Cache, Cached, Kind, Object, SMALLEST};
pub use self::loads::Finding;
use self::loads::{Load, Loads, Progress, What};
use crate::job::Outcome;
use crate::lanes::Lanes;
use crate::leading::Led;
use crate::listing::Listing;
use crate::name::Name;

pub const MOST_LOADS: usize = 64;
const GROWTH: usize = 4;
/// What a reader has had fades over this time, so that a slow one sets off no burst of loads.
const RECENT: Duration = Duration::from_millis(500);
/// Readers share the room for reading ahead evenly.
const FEWEST_SHARES: usize = 3;
const LOADS_IN_A_WINDOW: usize = 4;
/// Of the cache: the most that one load brings.
const LOAD_SHARE: usize = 64;
const MOST_STEPS_AHEAD: usize = 192;
const MOST_STREAMS: usize = 8192;
const STREAM_LINGERS: Duration = Duration::from_secs(10);
/// A fetch holds its other partitions back for a load, so one that has taken this long is no longer waited for.
const OVERDUE: Duration = Duration::from_secs(2);

pub enum Remote {
    /// With the aborted transactions among its batches.
    Found(Span, Arc<AbortedBatches>),
    /// What was asked for can only be local.
    Passed,
    /// The partition will be [woken](crate::Output::Readable).
    Loading,
    /// For now, or until somebody puts an object back.
    Unavailable,
}

type Search = (PartitionId, u64, i64, Offset);

#[derive(Default)]
pub struct Reads {
    cache: Cache,
    pub loads: Loads,
    streams: BTreeMap<(PartitionId, Reader), Stream>,
    /// By its time and its first offset, how far each search has come, and whether it has bisected.
    searches: Recent<Search, (Offset, bool), 1024>,
    /// Likewise, how far the names have been gone through for the greatest timestamp before a time, and the best so far.
    floors: Recent<Search, (Offset, Option<i64>), 1024>,
    /// Counts the partitions that were forgotten, and with them every search.
    forgotten: u64,
}

struct Stream {
    next: Offset,
    bytes: usize,
    used: Moment,
}

/// One partition, for the length of one call.
pub struct Place<'a> {
    pub now: Moment,
    pub id: PartitionId,
    pub led: &'a Led,
    pub log: &'a Log,
}

/// What is known of an offset.
enum Step {
    Block(Range<Offset>, Arc<[Batches]>, Arc<AbortedBatches>),
    /// Nothing before this is as late as the time that is sought.
    Skip(Offset),
    /// With the end of what is coming, and its size if that is known.
    Coming {
        since: Moment,
        until: Option<Offset>,
        bytes: usize,
    },
    Needs(Load, usize),
    Failed,
}

impl Reads {
    pub fn look_up(&mut self, place: &Place<'_>, query: &Query) -> Remote {
        let (time, max_bytes) = query.pick.time_and_bytes();
        let search = time.map(|time| (place.id, self.forgotten, time, query.offsets.start));
        let known = search.and_then(|it| self.searches.get(&it).copied());
        let (mut from, mut has_bisected) = known.unwrap_or((query.offsets.start, false));
        let answer = loop {
            if from >= place.log.start().min(query.offsets.end) {
                break Remote::Passed;
            }
            match self.step(place, from, time, max_bytes) {
                Step::Skip(until) => from = until,
                Step::Block(offsets, pieces, aborted) => {
                    match span_of(&pieces, from..query.offsets.end, query.pick) {
                        span if span.pieces.is_empty() && offsets.end <= query.offsets.end => {
                            from = offsets.end
                        }
                        span => {
                            if time.is_none() && !span.pieces.is_empty() {
                                self.follow(place, query.reader, from, &span, offsets.end, max_bytes);
                            }
                            break Remote::Found(span, aborted);
                        }
                    }
                }
                Step::Coming { since, .. } => break self.waiting(place, since),
                Step::Failed => break Remote::Unavailable,
                Step::Needs(mut load, _) => {
                    if let What::Listing(_, bisects_for, _) = &mut load.what {
                        (*bisects_for, has_bisected) = (time.filter(|_| !has_bisected), true);
                    }
                    break self.ask(place, load);
                }
            }
        };
        search.into_iter().for_each(|it| self.searches.insert(it, (from, has_bisected)));
        answer
    }

    /// The greatest timestamp of an object, among those that have nothing as late as this. It takes only their names.
    pub fn max_timestamp_before(&mut self, place: &Place<'_>, time: i64) -> Result<Option<i64>, Remote> {
        let key = (place.id, self.forgotten, time, place.log.kept_from());
        let (mut from, mut best) = self.floors.get(&key).copied().unwrap_or((key.3, None));
        while from < place.log.start()
            && let Some((offsets, Cached::Listing(page))) =
                self.cache.get(place.now, place.id, Kind::Listing, from)
        {
            let times = page.chain().filter(|it| from < it.until).map(|it| it.name.vintage.timestamp);
            (from, best) = (offsets.end, times.filter(|&it| it < time).max().max(best));
        }
        self.floors.insert(key, (from, best));
        if from >= place.log.start() {
            return Ok(best);
        }
        let has_failed = matches!(self.progress(place.id, Kind::Block, from), Some(Step::Failed));
        Err(match self.step_to_listing(place, from) {
            Step::Coming { since, .. } => self.waiting(place, since),
            Step::Needs(load, _) if !has_failed => self.ask(place, load),
            _ => Remote::Unavailable,
        })
    }

    fn ask(&mut self, place: &Place<'_>, load: Load) -> Remote {
        if self.loads.ask(place.now, load) { self.waiting(place, place.now) } else { Remote::Unavailable }
    }

    fn waiting(&self, place: &Place<'_>, since: Moment) -> Remote {
        let is_hopeful = place.now < since + OVERDUE && !self.loads.failing.contains(&place.id);
        mark!("tier: a read does not wait for a store that is away", if !is_hopeful);
        if is_hopeful { Remote::Loading } else { Remote::Unavailable }
    }

    /// Begins what a look-up is about to need, unless the store has enough to do. Returns whether that is here or on its way.
    pub fn load_ahead(&mut self, place: &Place<'_>, query: &Query) -> bool {
        let has_room = self.loads.have_room_to_spare(&self.cache);
        match query.pick {
            Pick::AsLateAs(_) => has_room && !matches!(self.look_up(place, query), Remote::Unavailable),
            Pick::Bytes(bytes) => match self.step(place, query.offsets.start, None, bytes) {
                Step::Needs(load, _) => has_room && self.loads.ask(place.now, load),
                step => !matches!(step, Step::Failed),
            },
        }
    }

    /// The cache must not speak for an object that has since gone bad.
    pub fn handle_scrubbed(&mut self, id: PartitionId, finding: Finding) {
        if matches!(finding, Finding::Bad(_)) {
            self.cache.forget(id);
        }
        self.loads.findings.push((id, finding));
    }

    /// Reads again what was missing or corrupt.
    pub fn test(&mut self, place: &Place<'_>, offset: Offset) {
        match self.step(place, offset, None, 0) {
            Step::Needs(load, _) => _ = self.loads.ask(place.now, load),
            Step::Block(offsets, ..) => {
                self.loads.findings.push((place.id, Finding::Sound(offsets.clone(), offsets.end)))
            }
            _ => {}
        }
    }

    fn step(&mut self, place: &Place<'_>, offset: Offset, time: Option<i64>, load_bytes: usize) -> Step {
        let &Place { now, id, .. } = place;
        if let Some((offsets, Cached::Block(pieces, aborted))) = self.cache.get(now, id, Kind::Block, offset)
        {
            return Step::Block(offsets, pieces, aborted);
        }
        if let Some(step) = self.progress(id, Kind::Block, offset) {
            return step;
        }
        if let Some((offsets, Cached::Index(object))) = self.cache.get(now, id, Kind::Index, offset) {
            return self.step_in_object(place, object, offsets, offset, time, load_bytes);
        }
        if let Some(step) = self.progress(id, Kind::Index, offset) {
            return step;
        }
        if let Some((offsets, Cached::Listing(listing))) = self.cache.get(now, id, Kind::Listing, offset) {
            return self.step_in_listing(place, &listing, offset..offsets.end, time);
        }
        if let Some(until) = time.and_then(|time| self.bisected_until(place, offset, time)) {
            return Step::Skip(until);
        }
        self.step_to_listing(place, offset)
    }

    fn step_to_listing(&mut self, place: &Place<'_>, offset: Offset) -> Step {
        match self.progress(place.id, Kind::Listing, offset) {
            Some(Step::Coming { since, .. }) => Step::Coming { since, until: None, bytes: 0 },
            _ => Step::Needs(
                place.load(
                    offset..offset + 1,
                    What::Listing(place.log.start(), None, place.led.history(place.log)),
                ),
                0,
            ),
        }
    }

    fn progress(&mut self, id: PartitionId, kind: Kind, offset: Offset) -> Option<Step> {
        self.loads.progress.find(id, kind, offset).map(|(offsets, progress)| match *progress {
            Progress::Loading { since, bytes } => Step::Coming { since, until: Some(offsets.end), bytes },
            Progress::Failed { .. } => Step::Failed,
        })
    }

    /// A bisection brings a page from further on.
    fn bisected_until(&mut self, place: &Place<'_>, offset: Offset, time: i64) -> Option<Offset> {
        let skip = |listing: &Arc<Listing>| early_until(listing, listing.after + 1, time);
        self.cache.listings_of(place.id).filter_map(skip).filter(|&until| offset < until).max()
    }

    fn step_in_listing(
        &mut self,
        place: &Place<'_>,
        listing: &Listing,
        offsets: Range<Offset>,
        time: Option<i64>,
    ) -> Step {
        let offset = offsets.start;
        if let Some(until) =
            time.and_then(|time| early_until(listing, offsets.end, time)).filter(|&it| offset < it)
        {
            return Step::Skip(until);
        }
        let (end, is_missing) = match listing.source_of(offset) {
            Some(holder) if Some(holder.name.vintage.timestamp) < time => {
                return Step::Skip(holder.until);
            }
            Some(holder) if holder.has_its_size => {
                let name = holder.name;
                return Step::Needs(
                    place.load(offset..holder.until, What::Index(name.into())),
                    name.bytes as usize,
                );
            }
            Some(holder) => (holder.until, false),
            None => (listing.next_held(offset).min(offsets.end), true),
        };
        self.loads.note_bad(
            place.now,
            place.id,
            BadObject { offsets: offset..end, is_missing },
            &mut self.cache,
        );
        Step::Failed
    }

    fn step_in_object(
        &mut self,
        place: &Place<'_>,
        object: Arc<Object>,
        held: Range<Offset>,
        offset: Offset,
        time: Option<i64>,
        load_bytes: usize,
    ) -> Step {
        let first = object.blocks.partition_point(|it| it.end <= offset);
        if Some(object.blocks[first].max_timestamp) < time {
            return Step::Skip(object.blocks[first].end.min(held.end));
        }
        let from = object.blocks[..first].last().map_or(held.start, |it| it.end.max(held.start));
        // The offset may lie near the first block's end, so that does not count.
        let (mut blocks, mut bytes) = (vec![object.blocks[first]], 0);
        for &block in &object.blocks[first + 1..] {
            let begins = blocks[blocks.len() - 1].end;
            if bytes >= load_bytes.min(self.cache.room() / LOAD_SHARE)
                || begins >= held.end
                || self.cache.get(place.now, place.id, Kind::Block, begins).is_some()
                || self.progress(place.id, Kind::Block, begins).is_some()
            {
                break;
            }
            bytes += block.bytes as usize;
            blocks.push(block);
        }
        let load = place.load(from..blocks[blocks.len() - 1].end.min(held.end), What::Blocks(object, blocks));
        let bytes = load.bytes();
        Step::Needs(load, bytes)
    }

    /// Takes note of what a reader has been given from a block, and reads ahead of it.
    fn follow(
        &mut self,
        place: &Place<'_>,
        reader: Reader,
        from: Offset,
        span: &Span,
        block_end: Offset,
        max_bytes: usize,
    ) {
        let (key, next) = ((place.id, reader), span.offsets().end);
        // A fetch that had no room for what it found asks for the same again.
        let earlier =
            self.streams.get(&key).filter(|it| (from..=block_end).contains(&it.next)).map_or(0, |it| {
                (it.bytes as f64 * RECENT.div_duration_f64(RECENT + (place.now - it.used))) as usize
            });
        if self.streams.len() < MOST_STREAMS || self.streams.contains_key(&key) {
            let bytes = earlier + span.pieces.iter().map(|it| it.len()).sum::<usize>().max(SMALLEST);
            self.streams.insert(key, Stream { next, bytes, used: place.now });
        }
        if next < block_end {
            return;
        }
        self.cache.note_passed(place.id, from..next);
        if next >= place.log.start() {
            self.streams.remove(&key);
        }
        let window = (GROWTH * earlier).min(self.cache.room_ahead() / self.streams.len().max(FEWEST_SHARES));
        let (mut offset, mut ahead) = (next, 0);
        for _ in 0..MOST_STEPS_AHEAD {
            if ahead >= window || offset >= place.log.start() {
                break;
            }
            let (until, bytes) =
                match self.step(place, offset, None, max_bytes.max(window / LOADS_IN_A_WINDOW)) {
                    Step::Block(offsets, pieces, _) => (offsets.end, pieces.iter().map(|it| it.len()).sum()),
                    Step::Coming { until: Some(until), bytes, .. } => (until, bytes),
                    Step::Needs(load, bytes) if self.loads.have_room_to_spare(&self.cache) => {
                        mark!("tier: a reader is read ahead of");
                        let (kind, until) = (load.kind(), load.offsets.end);
                        self.loads.ask(place.now, load);
                        if kind == Kind::Listing {
                            return;
                        }
                        (until, bytes)
                    }
                    _ => return,
                };
            (offset, ahead) = (until, ahead + bytes.max(SMALLEST));
        }
        // Otherwise no block could be asked for while the next object's index is on its way.
        if window > 0
            && let Some((Range { end, .. }, _)) = self.cache.get(place.now, place.id, Kind::Index, offset - 1)
            && end < place.log.start()
            && let Step::Needs(load, _) = self.step(place, end, None, 0)
            && load.kind() != Kind::Block
            && self.loads.have_room_to_spare(&self.cache)
        {
            self.loads.ask(place.now, load);
        }
    }

    pub fn handle_done(&mut self, now: Moment, number: u64, outcome: Option<Outcome>) {
        self.loads.handle_done(now, number, outcome, &mut self.cache);
    }

    /// `sharers` hears whether this decider reads, and says how many do then.
    pub fn share(&mut self, sharers: impl FnOnce(bool) -> usize) {
        self.cache.others = sharers(self.cache.expire_at.is_some() || !self.loads.is_idle()) - 1;
    }

    pub fn poll(&mut self, now: Moment, lanes: &mut Lanes) {
        self.loads.poll(now, &self.cache, lanes);
        if self.cache.expire_at.is_some_and(|at| at <= now) {
            self.cache.expire(now);
            self.streams.retain(|_, stream| now < stream.used + STREAM_LINGERS);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.cache.expire_at, self.loads.retry_at])
    }

    /// What was read ahead of it no longer keeps others from being read ahead of.
    pub fn forget_reader(&mut self, reader: Reader) {
        for ((id, _), stream) in self.streams.extract_if(.., |key, _| key.1 == reader) {
            self.cache.note_passed(id, stream.next - 1..Offset::MAX);
        }
    }

    /// For a partition that is led no longer. Its history may be another by the next time.
    pub fn forget(&mut self, id: PartitionId) {
        self.cache.forget(id);
        self.loads.forget(id);
        self.forgotten += 1;
    }
}

impl Place<'_> {
    fn load(&self, offsets: Range<Offset>, what: What) -> Load {
        Load { id: self.id, folder: Arc::clone(&self.led.folder), offsets, what }
    }
}

/// How far the page shows that no record is as late as this, by its objects that begin before `reach`.
fn early_until(listing: &Listing, reach: Offset, time: i64) -> Option<Offset> {
    let counts = |name: &Name| {
        (listing.after..reach).contains(&name.base)
            && listing.holder_of(name.base).is_some_and(|it| it.name == *name)
    };
    let mut names = listing.objects.iter().map(|it| &it.name);
    names.rfind(|name| name.max_timestamp_before < time && counts(name)).map(|name| name.base)
}

fn span_of(pieces: &[Batches], offsets: Range<Offset>, pick: Pick) -> Span {
    let later = pieces[pieces.partition_point(|it| it.end_offset() <= offsets.start)..].iter().cloned();
    match pick {
        Pick::Bytes(_) => Span::of(later, offsets, pick),
        Pick::AsLateAs(_) => {
            let from = offsets.start;
            let batches = later.flat_map(Batches::split).filter(|it| from < it.header().end_offset());
            Span::of(batches.map(Batches::from), offsets, pick)
        }
    }
}
