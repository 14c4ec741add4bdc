//! One simulated file: what readers see, what the device holds, and the changes in between.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;

const PAGE: usize = 4096;
/// A power cut tears a write between sectors.
const SECTOR: usize = 512;

/// Copies share their pages, and pages of zeros take no memory. Bytes past `size` are zero.
#[derive(Clone, Default)]
pub(super) struct Contents {
    pages: Vec<Option<Arc<[u8; PAGE]>>>,
    size: usize,
    /// The pages that were punched out, and so take no room on the disk.
    holes: BTreeSet<usize>,
}

impl Contents {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn used_bytes(&self) -> usize {
        self.size.saturating_sub(self.holes.len() * PAGE)
    }

    pub fn read(&self, mut at: usize, mut into: &mut [u8]) {
        while !into.is_empty() {
            let (piece, rest) = into.split_at_mut(into.len().min(PAGE - at % PAGE));
            match &self.pages[at / PAGE] {
                Some(page) => piece.copy_from_slice(&page[at % PAGE..][..piece.len()]),
                None => piece.fill(0),
            }
            (at, into) = (at + piece.len(), rest);
        }
    }

    fn write(&mut self, mut at: usize, mut bytes: &[u8]) {
        self.resize(self.size.max(at + bytes.len()));
        while !bytes.is_empty() {
            let (piece, rest) = bytes.split_at(bytes.len().min(PAGE - at % PAGE));
            self.holes.remove(&(at / PAGE));
            let page = &mut self.pages[at / PAGE];
            if page.is_some() || piece != &[0; PAGE][..piece.len()] {
                let page = Arc::make_mut(page.get_or_insert_with(|| Arc::new([0; PAGE])));
                page[at % PAGE..][..piece.len()].copy_from_slice(piece);
            }
            (at, bytes) = (at + piece.len(), rest);
        }
    }

    fn resize(&mut self, size: usize) {
        self.pages.resize(size.div_ceil(PAGE), None);
        self.holes.split_off(&self.pages.len());
        if size < self.size
            && let Some(Some(page)) = self.pages.get_mut(size / PAGE)
        {
            Arc::make_mut(page)[size % PAGE..].fill(0);
        }
        self.size = size;
    }

    fn apply(&mut self, change: &Change) {
        match change {
            Change::Write { at, bytes } => self.write(*at, bytes),
            Change::Resize(size) => self.resize(*size),
            Change::Punch(bytes) => {
                for page in bytes.start / PAGE..self.pages.len().min(bytes.end / PAGE) {
                    self.pages[page] = None;
                    self.holes.insert(page);
                }
            }
        }
    }
}

#[derive(Clone)]
pub(super) enum Change {
    Write { at: usize, bytes: Arc<[u8]> },
    Resize(usize),
    Punch(Range<usize>),
}

#[derive(Clone, Default)]
pub(super) struct Inode {
    pub visible: Contents,
    durable: Contents,
    unsynced: Vec<Change>,
    /// Bytes that the device has in place of those that readers still get from the cache.
    pub under_cache: Vec<(usize, u8)>,
}

impl Inode {
    pub fn change(&mut self, change: Change) {
        self.visible.apply(&change);
        self.unsynced.push(change);
    }

    /// Changes the device itself, behind its user's back.
    pub fn damage(&mut self, change: &Change) {
        self.sync();
        self.visible.apply(change);
        self.durable.apply(change);
    }

    pub fn drop_cached(&mut self, bytes: Range<usize>) {
        for (at, byte) in Vec::from_iter(self.under_cache.extract_if(.., |it| bytes.contains(&it.0))) {
            self.damage(&Change::Write { at, bytes: [byte].into() });
        }
    }

    pub fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|change| self.durable.apply(&change));
    }

    /// As Linux does: the writes stay readable, but no later sync will store them.
    pub fn fail_sync(&mut self) {
        self.unsynced.clear();
    }

    /// Keeps, drops or tears each unsynced change, and counts those that did not survive whole.
    pub fn cut_power(&mut self, rng: &mut impl RngExt) -> usize {
        let mut lost = 0;
        for change in self.unsynced.drain(..) {
            match (rng.random_range(0..3), &change) {
                (0, _) => {
                    self.durable.apply(&change);
                    continue;
                }
                (1, Change::Write { at, bytes }) => {
                    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - at % SECTOR));
                    let mut at = *at;
                    for sector in [first].into_iter().chain(rest.chunks(SECTOR)) {
                        if rng.random_ratio(3, 4) {
                            self.durable.write(at, sector);
                        }
                        at += sector.len();
                    }
                }
                _ => {}
            }
            lost += 1;
        }
        self.visible = self.durable.clone();
        self.drop_cached(0..self.visible.size());
        lost
    }
}
