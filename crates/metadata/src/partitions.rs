//! A topic's partitions, in pages that stay as the log encodes them until somebody reads them.
//!
//! A rack's loss changes every partition, and a broker holds few of them. So it applies a change by copying its bytes
//! into the page, and decodes only the pages that it is asked about. Those bytes take a quarter of the memory.

use std::borrow::Cow;
use std::fmt;
use std::ops::Index;
use std::sync::{Arc, OnceLock};

use imbl::Vector;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use shoal_base::{BrokerId, decode_next, encode_onto};

use crate::Partition;
use crate::packed::Packed;

pub(crate) const PAGE: usize = 32;

#[derive(Clone, Default)]
pub struct Partitions {
    /// All but the last are full.
    pages: Vector<Arc<Page>>,
    len: usize,
}

/// It has at least one of its two forms.
#[derive(Clone)]
struct Page {
    /// Gone once the decoded form has been edited, as a controller's draft does.
    packed: Option<Box<[u8]>>,
    decoded: OnceLock<Vec<Partition>>,
}

impl Page {
    fn new(packed: Box<[u8]>) -> Arc<Self> {
        Arc::new(Self { packed: Some(packed), decoded: OnceLock::new() })
    }

    fn packed(&self) -> Cow<'_, [u8]> {
        self.packed.as_deref().map_or_else(|| Cow::Owned(pack(self.decoded()).into()), Cow::Borrowed)
    }

    /// Decodes before it takes the lock, so that neither of a broker's threads waits while the other does.
    fn decoded(&self) -> &[Partition] {
        match self.peek() {
            Cow::Borrowed(decoded) => decoded,
            Cow::Owned(decoded) => self.decoded.get_or_init(|| decoded),
        }
    }

    /// The same, but does not keep what it decodes.
    fn peek(&self) -> Cow<'_, [Partition]> {
        if let Some(decoded) = self.decoded.get() {
            return Cow::Borrowed(decoded);
        }
        let mut rest = self.packed.as_deref().expect("a page has one of its forms");
        let mut decoded = Vec::with_capacity(PAGE);
        while !rest.is_empty() {
            decoded.push(decode_next(&mut rest).expect("a page holds only what decodes"));
        }
        decoded.shrink_to_fit();
        Cow::Owned(decoded)
    }
}

fn pack(partitions: &[Partition]) -> Box<[u8]> {
    let mut bytes = Vec::with_capacity(PAGE * size_of::<Partition>());
    partitions.iter().for_each(|partition| encode_onto(&mut bytes, partition));
    bytes[..].into()
}

fn split(mut page: &[u8], holder: Option<BrokerId>) -> impl Iterator<Item = Packed<'_>> {
    std::iter::from_fn(move || {
        (!page.is_empty()).then(|| Packed::take(&mut page, holder).expect("a page holds only partitions"))
    })
}

impl Partitions {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, index: usize) -> Option<&Partition> {
        self.pages.get(index / PAGE)?.decoded().get(index % PAGE)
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
            let page = page.packed();
            let partitions = (first..).zip(split(&page, Some(broker)));
            held.extend(partitions.filter(|(_, partition)| partition.is_held).map(|(index, _)| index));
        }
        held
    }

    pub(crate) fn get_mut(&mut self, index: usize) -> Option<&mut Partition> {
        let page = Arc::make_mut(self.pages.get_mut(index / PAGE)?);
        page.decoded();
        page.packed = None;
        page.decoded.get_mut()?.get_mut(index % PAGE)
    }

    pub(crate) fn extend(&mut self, added: impl IntoIterator<Item = Partition>) {
        let unfilled = if self.len.is_multiple_of(PAGE) { None } else { self.pages.pop_back() };
        let mut filling = unfilled.map_or_else(Vec::new, |page| page.peek().into_owned());
        for partition in added {
            self.len += 1;
            filling.push(partition);
            if filling.len() == PAGE {
                self.pages.push_back(Page::new(pack(&filling)));
                filling.clear();
            }
        }
        if !filling.is_empty() {
            self.pages.push_back(Page::new(pack(&filling)));
        }
    }

    /// Takes changes to one page, in any order. Tells `note` of each, and whether `holder` has a replica or had one.
    pub(crate) fn change_page(
        &mut self,
        changes: &[(u32, Packed)],
        holder: Option<BrokerId>,
        mut note: impl FnMut(u32, bool),
    ) {
        let Some(page) = self.pages.get_mut(changes[0].0 as usize / PAGE) else { return };
        let (before, mut slots) = (page.packed(), [None; PAGE]);
        slots.iter_mut().zip(split(&before, holder)).for_each(|(slot, partition)| *slot = Some(partition));
        for &(index, changed) in changes {
            if let Some(partition) = &mut slots[index as usize % PAGE] {
                note(index, partition.is_held || changed.is_held);
                *partition = changed;
            }
        }
        *page = Page::new(slots.map(|slot| slot.unwrap_or_default().bytes).concat().into());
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
