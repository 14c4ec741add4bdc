//! One page of a partition's names, and which of them counts for an offset.
//!
//! Several may hold it: a deposed leader's upload may have arrived, and one that failed is made again. They differ only if
//! the one is garbled, and then readers go on to the other, or if it is of records that the partition has since lost.
//! So an object counts only as far as it is known to be of the log's history, which the metadata keeps too.
//!
//! A partition that lost every disk before cluster version 12 knows only its last epoch entry from then. The earlier ones are traced
//! back through the objects. One of version 11 names the epoch entries before it, and an older one's name tells how the object before it ended.

use std::io;

use rustc_hash::FxHashMap;
use shoal_base::{Offset, Threshold, mark, threshold};
use shoal_storage::{EpochEntry, History};

use crate::name::Name;

pub const PAGE: Threshold<usize> = threshold!("tier: names in a page", 256, 32);

/// So many of an epoch entry's first objects are tried for one with a sound index.
const MOST_WITNESSES: usize = 4;

/// What an object says of the epoch entries before it.
pub enum Past {
    Told(History),
    Untold,
    Unreadable,
}

#[derive(Debug, Default)]
pub struct Listing {
    /// It has the first objects that end after this offset, in the order of their ends.
    pub after: Offset,
    pub objects: Vec<Listed>,
    pub is_whole: bool,
    /// The log's history, if the objects have added to it.
    pub traced: Option<History>,
    /// Those that were found to have records before their base, as release 0.3.0 uploaded them.
    pub overhanging: Vec<Name>,
    /// Of a gap: the uploads of this timeline that cannot be read.
    pub garbled: Vec<Name>,
    /// Those that this broker has found corrupt.
    pub suspects: Vec<Name>,
    /// Of a sweep: whether the cluster may write the objects again that the start has cut.
    pub is_erasable: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Listed {
    pub name: Name,
    /// How far it is of the log's history.
    pub until: Offset,
    /// Whether its size is what its name says.
    pub has_its_size: bool,
    /// Whether its timeline is [unknown](shoal_metadata::Relation::Unknown). It then counts only where no other object does.
    pub is_unknown: bool,
    /// Whether it is of the log's history, and begins behind the last such object. Only these fill a page, since any number
    /// of others may sort before the object that replaces them.
    pub is_next: bool,
}

impl Listing {
    /// It answers for the offsets from `after` up to here. Near its end, a larger object may be on the next page.
    pub fn reach(&self) -> Offset {
        match self.chain().nth(self.chain().count() / 2) {
            Some(middle) if !self.is_whole => middle.name.end,
            _ => Offset::MAX,
        }
    }

    /// The objects that [follow one another](Listed::is_next).
    pub fn chain(&self) -> impl DoubleEndedIterator<Item = &Listed> {
        self.objects.iter().filter(|it| it.is_next)
    }

    /// Whether it will do for a page of so many names.
    pub fn is_enough_for(&self, names: usize) -> bool {
        self.is_whole || self.chain().count() > names / 2
    }

    /// Returns whether it [is the next](Listed::is_next).
    pub fn push(&mut self, history: &History, name: Name, has_its_size: bool, is_unknown: bool) -> bool {
        let until = name.agrees_until(history);
        mark!("tier: an object holds records that its partition has lost", if until < name.end && history.remembers_before(name.end));
        let is_next = name.base < until && self.chain().next_back().is_none_or(|it| it.name.end <= name.base);
        self.objects.push(Listed { name, until, has_its_size, is_unknown, is_next });
        is_next
    }

    /// Adds to the history what the objects prove. If they do, the page is made again, of at most so many that count.
    pub fn trace(
        self,
        history: &History,
        most: usize,
        past_of: impl Fn(&Name) -> io::Result<Past>,
    ) -> io::Result<Self> {
        let (mut history, mut has_grown) = (history.clone(), false);
        for name in self.first_of_each_epoch_entry() {
            if history.remembers_before(name.base) || name.agrees_until(&history) <= name.base {
                continue;
            }
            let of_epoch_entry =
                self.objects.iter().filter(|it| it.has_its_size && name.shares_past_with(&it.name));
            let mut pasts = of_epoch_entry.take(MOST_WITNESSES).map(|it| past_of(&it.name));
            has_grown |= match pasts.find(|it| !matches!(it, Ok(Past::Unreadable))).transpose()? {
                Some(Past::Told(past)) if past.remembers_before(name.base) => history.recall_all(&past),
                Some(_) => self.epoch_entry_before(&name).is_some_and(|it| history.recall(it, name.base)),
                None => false,
            };
        }
        if !has_grown {
            return Ok(self);
        }
        let (mut page, mut rest) = (Self { after: self.after, ..Self::default() }, self.objects.iter());
        let mut counted = 0;
        while counted < most
            && let Some(it) = rest.next()
        {
            counted += usize::from(page.push(&history, it.name, it.has_its_size, it.is_unknown));
        }
        Ok(Self { is_whole: self.is_whole && rest.len() == 0, traced: Some(history), ..page })
    }

    /// By the names alone. If objects of two histories ended alike, nothing tells which of them it followed.
    fn epoch_entry_before(&self, name: &Name) -> Option<EpochEntry> {
        let before = self.having(name.base - 1).filter(|it| name.counts_on_from(&it.name));
        let mut epoch_entries = before.map(|it| it.name.last);
        epoch_entries.next().filter(|&first| epoch_entries.all(|it| it == first))?
    }

    /// Those that may follow an object of another epoch entry, from the latest to the earliest.
    fn first_of_each_epoch_entry(&self) -> Vec<Name> {
        let mut first_ends = FxHashMap::default();
        let is_first =
            |it: &Name| it.base < *first_ends.entry(it.last).or_insert(it.end) && self.after < it.base;
        let mut names = Vec::from_iter(self.objects.iter().map(|it| it.name).filter(is_first));
        names.sort_by_key(|it| -it.base);
        names
    }

    pub fn holder_of(&self, offset: Offset) -> Option<Listed> {
        mark!("tier: two objects hold one offset", if self.having(offset).count() > 1);
        self.having(offset)
            .filter(|it| offset < it.until)
            .max_by_key(|it| (!it.is_unknown, it.name.rank()))
            .copied()
    }

    /// Like [`Self::holder_of`], but an object that is known to be bad gives way to another, unless only that one's timeline is unknown.
    pub fn source_of(&self, offset: Offset) -> Option<Listed> {
        let is_fit = |it: &&Listed| offset < it.until && it.has_its_size && !self.suspects.contains(&it.name);
        let holder = self.holder_of(offset)?;
        let twins = self.having(offset).filter(|it| it.is_unknown == holder.is_unknown);
        Some(twins.filter(is_fit).max_by_key(|it| it.name.rank()).map_or(holder, |it| *it))
    }

    /// Of any history.
    pub fn having(&self, offset: Offset) -> impl Iterator<Item = &Listed> {
        let later = &self.objects[self.objects.partition_point(|it| it.name.end <= offset)..];
        later.iter().filter(move |it| it.name.base <= offset)
    }

    /// Those of the log's history that have records on both sides of this start, or that a later erasure has repeated.
    pub fn cut_by(&self, start: Offset) -> impl Iterator<Item = Name> {
        let is_repeated = move |name: &Name| {
            self.having(start).any(|it| it.name.is_form_of(name) && name.rewrite < it.name.rewrite)
        };
        let is_cut = move |name: &Name| name.base < start || self.overhanging.contains(name);
        self.having(start)
            .filter(move |it| (is_cut(&it.name) || is_repeated(&it.name)) && it.until == it.name.end)
            .map(|it| it.name)
    }

    /// For an offset without a holder.
    pub fn next_held(&self, offset: Offset) -> Offset {
        let later = self.objects.iter().filter(|it| (offset + 1..it.until).contains(&it.name.base));
        later.map(|it| it.name.base).min().unwrap_or(Offset::MAX)
    }

    /// The next offset at which the objects that hold it are not the same.
    pub fn next_boundary(&self, offset: Offset) -> Offset {
        let boundaries = self.objects.iter().flat_map(|it| [it.name.base, it.name.end]);
        boundaries.filter(|&it| offset < it).min().unwrap_or(Offset::MAX)
    }
}
