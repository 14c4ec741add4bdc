//! One page of a partition's names, and which of them counts for an offset.
//!
//! Several may hold it: a deposed leader's upload may have arrived, and one that failed is made again. They differ only if
//! the one is garbled, or is of records that the partition has since lost. Either way the right one was begun later.

use shoal_base::{Offset, Threshold, mark, threshold};
use shoal_storage::Log;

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
        match self.objects.get(self.objects.len() / 2) {
            Some(middle) if !self.is_whole => middle.name.end,
            _ => Offset::MAX,
        }
    }

    pub fn holder_of(&self, log: &Log, offset: Offset) -> Option<Holder> {
        let holders =
            self.having(offset).map(|&object| Holder { object, until: fits_until(log, &object.name) });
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

/// Two logs agree as far as both have the records of one reign. A log that does not remember so far back cannot object.
fn fits_until(log: &Log, name: &Name) -> Offset {
    match name.last {
        Some(last) if name.end > log.end() || log.reign_at(name.end - 1).is_some() => {
            log.end_of_reign(last).map_or(0, |end| end.min(name.end))
        }
        _ => name.end,
    }
}
