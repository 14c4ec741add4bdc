//! Some partitions that stay as the log encodes them until somebody reads them.
//!
//! A rack's loss changes every partition, and a broker holds few of them. So it only notes the edits beside the bytes,
//! which it shares with the older images, and decodes only the partitions that it is asked about.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use shoal_base::{BrokerId, decode, decode_next, encode_onto};

use crate::edit::EditSum;
use crate::packed::Packed;
use crate::{Partition, PartitionEdit};

/// One bit for each partition of a page.
pub type Slots = u32;
pub const PAGE: usize = Slots::BITS as usize;

/// It has at least one of its two forms.
#[derive(Clone, Default)]
pub struct Page {
    /// Gone once the decoded form has been changed, as a controller's draft does.
    encoded: Option<Arc<Encoded>>,
    /// Since it was encoded.
    edits: [EditSum; PAGE],
    decoded: OnceLock<Vec<Partition>>,
    /// The first that were asked for, with their slots. In a large cluster a broker seldom holds more of one page.
    singles: [OnceLock<(usize, Box<Partition>)>; 3],
}

struct Encoded {
    bytes: Box<[u8]>,
    len: usize,
    /// Of the first broker that was asked about, which is the one that has this image.
    held: OnceLock<(BrokerId, Slots)>,
}

impl Page {
    pub fn of(partitions: &[Partition]) -> Self {
        Self::new(pack(partitions), partitions.len())
    }

    fn new(bytes: Box<[u8]>, len: usize) -> Self {
        Self { encoded: Some(Arc::new(Encoded { bytes, len, held: OnceLock::new() })), ..Self::default() }
    }

    fn packed(&self) -> Cow<'_, [u8]> {
        match &self.encoded {
            Some(encoded) if self.edits == [EditSum::default(); PAGE] => Cow::Borrowed(&encoded.bytes),
            _ => Cow::Owned(pack(&self.peek()).into()),
        }
    }

    /// Decodes before it takes the lock, so that neither of a broker's threads waits while the other does.
    pub fn decoded(&self) -> &[Partition] {
        match self.peek() {
            Cow::Borrowed(decoded) => decoded,
            Cow::Owned(decoded) => self.decoded.get_or_init(|| decoded),
        }
    }

    /// The same, but does not keep what it decodes.
    pub fn peek(&self) -> Cow<'_, [Partition]> {
        if let Some(decoded) = self.decoded.get() {
            return Cow::Borrowed(decoded);
        }
        let encoded = self.encoded.as_ref().expect("a page has one of its forms");
        let mut rest = &encoded.bytes[..];
        let next = |edits: &EditSum| {
            let mut partition = decode_next(&mut rest).expect("a page holds only what decodes");
            edits.apply(&mut partition);
            partition
        };
        self.edits[..encoded.len].iter().map(next).collect()
    }

    pub fn get(&self, slot: usize) -> Option<&Partition> {
        if let (None, Some(encoded)) = (self.decoded.get(), &self.encoded) {
            for single in &self.singles {
                if single.get().is_none() {
                    let packed = split(&encoded.bytes, None).nth(slot)?;
                    let mut partition = decode(packed.bytes).expect("a page holds only what decodes");
                    self.edits[slot].apply(&mut partition);
                    single.get_or_init(|| (slot, Box::new(partition)));
                }
                if let Some(single) = single.get().filter(|it| it.0 == slot) {
                    return Some(&single.1);
                }
            }
        }
        self.decoded().get(slot)
    }

    pub fn get_mut(&mut self, slot: usize) -> Option<&mut Partition> {
        if self.encoded.is_some() {
            self.decoded();
            *self = Self { decoded: std::mem::take(&mut self.decoded), ..Self::default() };
        }
        self.decoded.get_mut()?.get_mut(slot)
    }

    /// Those that the broker has a replica of.
    pub fn held_by(&self, broker: BrokerId) -> Slots {
        let Some(encoded) = &self.encoded else {
            return slots(self.decoded().iter().map(|it| it.replica(broker).is_some()));
        };
        if let Some(&(_, held)) = encoded.held.get().filter(|(asked, _)| *asked == broker) {
            return held;
        }
        let held = slots(split(&encoded.bytes, Some(broker)).map(|it| it.is_held));
        encoded.held.get_or_init(|| (broker, held));
        held
    }

    /// Takes one edit for each slot from `first` on.
    pub fn edited(&self, first: usize, edits: &[PartitionEdit]) -> Self {
        let mut page = match self.encoded.is_none() || self.edits.iter().any(|it| it.is_full()) {
            true => Self::of(&self.peek()),
            false => Self { encoded: self.encoded.clone(), edits: self.edits, ..Self::default() },
        };
        page.singles = self.singles.clone();
        for (sum, &edit) in page.edits[first..].iter_mut().zip(edits).filter(|(_, edit)| !edit.is_none()) {
            sum.add(edit);
        }
        for (slot, partition) in page.singles.iter_mut().filter_map(OnceLock::get_mut) {
            if let Some(edit) = slot.checked_sub(first).and_then(|at| edits.get(at)) {
                edit.apply(partition);
            }
        }
        page
    }

    /// Takes changes in any order. Tells `note` of each, and whether `holder` has a replica or had one.
    pub fn changed(
        &self,
        changes: &[(u32, Packed)],
        holder: Option<BrokerId>,
        mut note: impl FnMut(u32, bool),
    ) -> Self {
        let (before, mut slots) = (self.packed(), [None; PAGE]);
        slots.iter_mut().zip(split(&before, holder)).for_each(|(slot, partition)| *slot = Some(partition));
        for &(index, changed) in changes {
            if let Some(partition) = &mut slots[index as usize % PAGE] {
                note(index, partition.is_held || changed.is_held);
                *partition = changed;
            }
        }
        Self::new(
            slots.map(|slot| slot.unwrap_or_default().bytes).concat().into(),
            slots.iter().flatten().count(),
        )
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

fn slots(flags: impl Iterator<Item = bool>) -> Slots {
    flags.enumerate().map(|(slot, flag)| Slots::from(flag) << slot).sum()
}
