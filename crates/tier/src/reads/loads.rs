//! The loads that readers wait for, or soon will, and what becomes of their outcomes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Moment, Offset, PartitionId, earliest, mark};
use shoal_metadata::BadObject;
use shoal_storage::{AbortedBatches, History};

use super::MOST_LOADS;
use super::cache::{ByOffsets, Cache, Cached, Kind, Object};
use crate::job::{Outcome, Work};
use crate::lanes::{Lane, Lanes};
use crate::name::Name;
use crate::object::Block;

/// Beyond it a read fails, and its client asks again.
const MOST_QUEUED: usize = 4096;
/// For so long nobody asks again for what the store has failed to give.
const PAUSE: Duration = Duration::from_secs(1);

pub struct Load {
    pub id: PartitionId,
    pub folder: Arc<str>,
    pub offsets: Range<Offset>,
    pub what: What,
}

pub enum What {
    /// Objects for all before this offset were in the store when it was asked for. It may be for a search by time.
    Listing(Offset, Option<i64>, History),
    Index(Box<Name>),
    Blocks(Arc<Object>, Vec<Block>),
}

/// What a load has shown of the store's objects.
pub enum Finding {
    Bad(BadObject),
    /// These offsets were read, from an object that ends at the other.
    Sound(Range<Offset>, Offset),
    Traced(History),
}

#[derive(Clone, Copy)]
pub enum Progress {
    Loading { since: Moment, bytes: usize },
    Failed { at: Moment },
}

#[derive(Default)]
pub struct Loads {
    pub progress: ByOffsets<Progress>,
    /// Readers are served in the order in which they came.
    queue: VecDeque<Load>,
    /// `None` for one of a partition that has been forgotten.
    under_way: BTreeMap<u64, (usize, Option<Load>)>,
    bytes_under_way: usize,
    /// The partitions whose last load failed.
    pub failing: BTreeSet<PartitionId>,
    pub retry_at: Option<Moment>,
    pub findings: Vec<(PartitionId, Finding)>,
    pub woken: Vec<PartitionId>,
    pub bytes_read: u64,
}

impl Load {
    pub fn kind(&self) -> Kind {
        match self.what {
            What::Listing(..) => Kind::Listing,
            What::Index(_) => Kind::Index,
            What::Blocks(..) => Kind::Block,
        }
    }

    pub fn bytes(&self) -> usize {
        match &self.what {
            What::Blocks(_, blocks) => blocks.iter().map(|it| it.bytes as usize).sum(),
            _ => 0,
        }
    }

    fn work(&self) -> Work {
        match &self.what {
            What::Listing(before, time, history) => Work::List {
                history: history.clone(),
                after: self.offsets.start,
                before: *before,
                time: *time,
            },
            What::Index(name) => Work::Index(name.clone()),
            What::Blocks(object, blocks) => {
                Work::Blocks(object.name.into(), blocks.clone(), self.offsets.end)
            }
        }
    }
}

impl Loads {
    /// Returns whether there was room for it.
    pub fn ask(&mut self, now: Moment, load: Load) -> bool {
        let has_room = self.queue.len() < MOST_QUEUED;
        if has_room {
            let progress = Progress::Loading { since: now, bytes: load.bytes() };
            self.progress.insert(load.id, load.kind(), load.offsets.clone(), progress);
            self.queue.push_back(load);
        }
        has_room
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.under_way.is_empty()
    }

    /// Whether a load that nobody waits for yet would hold up none, and push out nothing that is wanted.
    pub fn have_room_to_spare(&self, cache: &Cache) -> bool {
        let queued = self.queue.iter().map(Load::bytes);
        self.queue.len() + self.under_way.len() < MOST_LOADS / (1 + cache.others) / 4 * 3
            && cache.wanted_bytes + self.bytes_under_way + queued.sum::<usize>() < cache.room_ahead()
    }

    pub fn poll(&mut self, now: Moment, cache: &Cache, lanes: &mut Lanes) {
        if self.retry_at.take_if(|at| *at <= now).is_some() {
            self.progress.retain(|_, it| {
                let Progress::Failed { at } = *it else { return true };
                self.retry_at = earliest([self.retry_at, Some(at + PAUSE).filter(|&until| now < until)]);
                now < at + PAUSE
            });
        }
        while self.under_way.len() < MOST_LOADS / (1 + cache.others)
            && self.bytes_under_way < cache.room() / 2
            && let Some(load) = self.queue.pop_front()
        {
            self.bytes_under_way += load.bytes();
            let number = lanes.begin(now, Lane::Reads, &load.folder, load.work());
            self.under_way.insert(number, (load.bytes(), Some(load)));
        }
    }

    pub fn handle_done(&mut self, now: Moment, number: u64, outcome: Option<Outcome>, cache: &mut Cache) {
        let (bytes, load) = self.under_way.remove(&number).expect("the job is of this lane");
        self.bytes_under_way -= bytes;
        let Some(load) = load else { return };
        let (id, kind, offsets) = (load.id, load.kind(), load.offsets);
        self.progress.remove(id, kind, &offsets);
        self.woken.push(id);
        let Some(outcome) = outcome else {
            self.failing.insert(id);
            return self.fail(now, id, offsets);
        };
        self.failing.remove(&id);
        match (load.what, outcome) {
            (What::Listing(before, ..), Outcome::Listing(mut listing)) => {
                self.findings.extend(listing.traced.take().map(|it| (id, Finding::Traced(it))));
                let offsets = listing.after..listing.reach().min(before).max(listing.after + 1);
                cache.insert(now, id, offsets, Cached::Listing(listing.into()));
            }
            (What::Index(name), Outcome::Index(index)) => {
                let aborted = AbortedBatches::of(&index.aborted).into();
                let object = Object { name: *name, blocks: index.blocks, aborted };
                cache.insert(now, id, offsets, Cached::Index(object.into()));
            }
            (What::Blocks(object, blocks), Outcome::Blocks(read)) => {
                self.bytes_read += bytes as u64;
                let mut from = offsets.start;
                for (block, pieces) in blocks.iter().zip(read) {
                    let offsets = from..block.end.min(offsets.end);
                    from = offsets.end;
                    let Some(pieces) = pieces else {
                        self.note_bad(now, id, BadObject { offsets, is_missing: false }, cache);
                        continue;
                    };
                    self.findings.push((id, Finding::Sound(offsets.clone(), object.name.end)));
                    cache.insert(now, id, offsets, Cached::Block(pieces.into(), Arc::clone(&object.aborted)));
                }
            }
            (_, Outcome::Replaced) => cache.forget_names(id),
            (what, Outcome::Bad { is_missing }) => {
                let end = if let What::Blocks(object, _) = what { object.name.end } else { offsets.end };
                self.note_bad(now, id, BadObject { offsets: offsets.start..end, is_missing }, cache);
            }
            _ => unreachable!("a job's outcome is of its kind"),
        }
    }

    pub fn note_bad(&mut self, now: Moment, id: PartitionId, bad: BadObject, cache: &mut Cache) {
        cache.forget_names(id);
        mark!("tier: an object is missing", if bad.is_missing);
        mark!("tier: an object is corrupt", if !bad.is_missing);
        self.fail(now, id, bad.offsets.clone());
        self.findings.push((id, Finding::Bad(bad)));
    }

    fn fail(&mut self, now: Moment, id: PartitionId, offsets: Range<Offset>) {
        self.progress.insert(id, Kind::Block, offsets, Progress::Failed { at: now });
        self.retry_at.get_or_insert(now + PAUSE);
    }

    pub fn forget(&mut self, id: PartitionId) {
        self.progress.retain(|of, _| of != id);
        self.queue.retain(|load| load.id != id);
        self.under_way.values_mut().for_each(|(_, load)| _ = load.take_if(|it| it.id == id));
        self.failing.remove(&id);
        self.findings.retain(|(of, _)| *of != id);
    }
}
