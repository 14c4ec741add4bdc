//! How the [`Tiering`](crate::Tiering)s of one broker's deciders act as one.
//!
//! Only the first does what is of no partition: the marker, the ownership records, timelines and deleted topics. It alone reports the
//! broker's trouble, which is that of any decider.

use std::collections::BTreeMap;

use shoal_base::{Decider, Sharers};
use shoal_metadata::{Image, Lineage, StoreTrouble};

/// A broker has one, of which each decider gets a clone.
#[derive(Clone, Default)]
pub struct Budgets {
    pub(crate) reads: Sharers,
    pub(crate) uploads: Sharers,
}

/// From one decider to all, in order.
#[derive(Clone)]
pub enum Word {
    /// The ownership records show that the brokers share the store, by metadata of this lineage.
    Shared(Option<Lineage>),
    /// What the jobs of the decider with this index have met.
    Trouble(usize, Option<StoreTrouble>),
}

pub struct Colleagues {
    pub me: Decider,
    pub budgets: Budgets,
    shared_in: Option<Lineage>,
    troubles: BTreeMap<usize, StoreTrouble>,
    pub words: Vec<Word>,
}

impl Colleagues {
    pub fn new(me: Decider, budgets: Budgets) -> Self {
        Self { me, budgets, shared_in: None, troubles: BTreeMap::new(), words: Vec::new() }
    }

    pub fn hear(&mut self, word: Word) {
        match word {
            Word::Shared(lineage) if !self.me.is_first() => self.shared_in = lineage,
            Word::Shared(_) => {}
            Word::Trouble(of, Some(trouble)) => _ = self.troubles.insert(of, trouble),
            Word::Trouble(of, None) => _ = self.troubles.remove(&of),
        }
    }

    /// For the first decider.
    pub fn note_ownership_records(&mut self, image: &Image, is_shared: bool) {
        let lineage = is_shared.then(|| image.lineage());
        if std::mem::replace(&mut self.shared_in, lineage) != lineage && self.me.count() > 1 {
            self.words.push(Word::Shared(lineage));
        }
    }

    /// A word may be older than the image.
    pub fn is_shared(&self, image: &Image) -> bool {
        self.shared_in == Some(image.lineage())
    }

    /// The gravest of the first decider's own, and the others'.
    pub fn gravest(&self, own: Option<StoreTrouble>) -> Option<StoreTrouble> {
        own.iter().chain(self.troubles.values()).min_by_key(|&it| *it != StoreTrouble::OtherStore).cloned()
    }
}
