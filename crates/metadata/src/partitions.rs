//! A topic's partitions, in pages that images share for as long as they do not change.

use std::fmt;
use std::ops::Index;
use std::sync::Arc;

use imbl::Vector;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use shoal_base::BrokerId;

use crate::packed::Packed;
use crate::page::{PAGE, Page};
use crate::{Partition, PartitionEdit};

#[derive(Clone, Default)]
pub struct Partitions {
    /// All but the last are full.
    pages: Vector<Arc<Page>>,
    len: usize,
}

impl Partitions {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, index: usize) -> Option<&Partition> {
        self.pages.get(index / PAGE)?.get(index % PAGE)
    }

    pub fn front(&self) -> Option<&Partition> {
        self.get(0)
    }

    /// Leaves every page decoded. Work that every broker does uses [`Self::peek_at_each`] or [`Self::held_by`].
    pub fn iter(&self) -> impl Iterator<Item = &Partition> {
        self.pages.iter().flat_map(|page| page.decoded())
    }

    pub fn peek_at_each(&self, mut look: impl FnMut(u32, &Partition)) {
        for (first, page) in (0..).step_by(PAGE).zip(&self.pages) {
            (first..).zip(&*page.peek()).for_each(|(index, partition)| look(index, partition));
        }
    }

    /// The indexes of those that the broker has a replica of.
    pub fn held_by(&self, broker: BrokerId) -> Vec<u32> {
        let mut held = Vec::new();
        for (first, page) in (0..).step_by(PAGE).zip(&self.pages) {
            let slots = page.held_by(broker);
            held.extend((0..PAGE as u32).filter(|slot| (slots >> slot) % 2 == 1).map(|slot| first + slot));
        }
        held
    }

    pub(crate) fn get_mut(&mut self, index: usize) -> Option<&mut Partition> {
        Arc::make_mut(self.pages.get_mut(index / PAGE)?).get_mut(index % PAGE)
    }

    pub(crate) fn extend(&mut self, added: impl IntoIterator<Item = Partition>) {
        let unfilled = if self.len.is_multiple_of(PAGE) { None } else { self.pages.pop_back() };
        let mut filling = unfilled.map_or_else(Vec::new, |page| page.peek().into_owned());
        for partition in added {
            self.len += 1;
            filling.push(partition);
            if filling.len() == PAGE {
                self.pages.push_back(Page::of(&filling).into());
                filling.clear();
            }
        }
        if !filling.is_empty() {
            self.pages.push_back(Page::of(&filling).into());
        }
    }

    /// Takes changes to one page, in any order. Tells `note` of each, and whether `holder` has a replica or had one.
    pub(crate) fn change_page(
        &mut self,
        changes: &[(u32, Packed)],
        holder: Option<BrokerId>,
        note: impl FnMut(u32, bool),
    ) {
        if let Some(page) = self.pages.get_mut(changes[0].0 as usize / PAGE) {
            *page = page.changed(changes, holder, note).into();
        }
    }

    /// Takes one edit for each partition from `first` on. Tells `note` of each change, and whether `holder` has a replica.
    pub(crate) fn edit(
        &mut self,
        first: usize,
        edits: &[PartitionEdit],
        holder: Option<BrokerId>,
        mut note: impl FnMut(u32, bool),
    ) {
        let (mut from, end) = (first, self.len.min(first + edits.len()));
        while from < end {
            let (page, to) = (&mut self.pages[from / PAGE], end.min((from + 1).next_multiple_of(PAGE)));
            *page = page.edited(from % PAGE, &edits[from - first..to - first]).into();
            let held = holder.map_or(0, |holder| page.held_by(holder));
            for index in (from..to).filter(|index| !edits[index - first].is_none()) {
                note(index as u32, (held >> (index % PAGE)) % 2 == 1);
            }
            from = to;
        }
    }
}

impl Index<usize> for Partitions {
    type Output = Partition;

    fn index(&self, index: usize) -> &Partition {
        self.get(index).expect("the topic has this partition")
    }
}

impl PartialEq for Partitions {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.pages.iter().zip(&other.pages).all(|(a, b)| a.peek() == b.peek())
    }
}

impl Eq for Partitions {}

impl fmt::Debug for Partitions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

/// As a plain list.
impl Serialize for Partitions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len))?;
        for page in &self.pages {
            page.peek().iter().try_for_each(|partition| list.serialize_element(partition))?;
        }
        list.end()
    }
}

impl<'de> Deserialize<'de> for Partitions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> de::Visitor<'de> for Partitions {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of partitions")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        let mut failure = None;
        self.extend(std::iter::from_fn(|| list.next_element().map_err(|it| failure = Some(it)).ok()?));
        failure.map_or(Ok(self), Err)
    }
}
