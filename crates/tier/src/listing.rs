//! One page of a partition's names, and which of them counts for an offset.
//!
//! Several may hold it: a deposed leader's upload may have arrived, and one that failed is made again. They differ only if
//! the one is garbled, or is of records that the partition has since lost. Either way the right one was begun later.

use shoal_base::{Offset, Threshold, mark, threshold};
use shoal_storage::{History, Log};

use crate::name::Name;

pub const PAGE: Threshold<usize> = threshold!("tier: names in a page", 256, 32);

#[derive(Debug)]
pub struct Listing {
    /// It has the first objects that end after this offset, in the order of their ends.
    pub after: Offset,
    pub objects: Vec<Listed>,
    pub is_whole: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Listed {
    pub name: Name,
    /// Whether its size is what its name says.
    pub has_its_size: bool,
    /// Whether it is of the log's history, and begins behind the last such object. Only these fill a page, since any number
    /// of others may sort before the object that replaces them.
    pub is_next: bool,
}

/// An object, as far as it is of the log's history.
#[derive(Clone, Copy, Debug)]
pub struct Holder {
    pub object: Listed,
    pub until: Offset,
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

    pub fn push(&mut self, history: &History, name: Name, bytes: u64) {
        let is_next = name.last.is_none_or(|last| name.base < history.agrees_until(last, name.end))
            && self.chain().next_back().is_none_or(|it| it.name.end <= name.base);
        let has_its_size = name.bytes.checked_add(name.index_bytes.into()) == Some(bytes);
        self.objects.push(Listed { name, has_its_size, is_next });
    }

    pub fn holder_of(&self, log: &Log, offset: Offset) -> Option<Holder> {
        let until = |name: Name| name.last.map_or(name.end, |last| log.agrees_until(last, name.end));
        let holders = self.having(offset).map(|&object| Holder { object, until: until(object.name) });
        mark!("tier: two objects hold one offset", if self.having(offset).count() > 1);
        holders.filter(|it| offset < it.until).max_by_key(|it| it.object.name.upload)
    }

    /// Of any history.
    pub fn having(&self, offset: Offset) -> impl Iterator<Item = &Listed> {
        let later = &self.objects[self.objects.partition_point(|it| it.name.end <= offset)..];
        later.iter().filter(move |it| it.name.base <= offset)
    }

    /// The next offset at which the objects that hold it are not the same.
    pub fn next_boundary(&self, offset: Offset) -> Offset {
        let boundaries = self.objects.iter().flat_map(|it| [it.name.base, it.name.end]);
        boundaries.filter(|&it| offset < it).min().unwrap_or(Offset::MAX)
    }
}
