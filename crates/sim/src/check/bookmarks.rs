//! Groups' committed offsets. A partition has one rightful committer at a time, and every attempt commits a higher
//! offset than all before it.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::Offset;

use crate::Bookmark;
use crate::promise::broken;

#[derive(Default)]
pub struct Bookmarks(BTreeMap<Bookmark, History>);

#[derive(Default)]
struct History {
    /// Offsets begin at 1.
    last_sent: Offset,
    /// The highest that was acknowledged or read.
    known: Option<Offset>,
    /// Those that got no answer. Like any request, one may still be on its way, and overwrite a later one.
    unanswered: BTreeSet<Offset>,
}

impl Bookmarks {
    pub fn all(&self) -> Vec<Bookmark> {
        self.0.keys().cloned().collect()
    }

    /// Returns the offset to commit.
    pub fn send(&mut self, bookmark: &Bookmark) -> Offset {
        let history = self.0.entry(bookmark.clone()).or_default();
        history.last_sent += 1;
        history.unanswered.insert(history.last_sent);
        history.last_sent
    }

    /// A commit that was refused may have taken effect, but not after any that was sent later.
    pub fn answer(&mut self, bookmark: &Bookmark, offset: Offset, is_acknowledged: bool) {
        let history = self.0.entry(bookmark.clone()).or_default();
        history.unanswered.remove(&offset);
        history.known = history.known.max(is_acknowledged.then_some(offset));
    }

    pub fn known(&self, bookmark: &Bookmark) -> Option<Offset> {
        self.0.get(bookmark)?.known
    }

    /// `before` was known when the question was asked.
    pub fn read(&mut self, bookmark: &Bookmark, before: Option<Offset>, offset: Option<Offset>) {
        let history = self.0.entry(bookmark.clone()).or_default();
        if offset > Some(history.last_sent) {
            broken!(Commits, "{bookmark} is at {offset:?}, which nobody committed");
        }
        if offset < before && offset.is_none_or(|offset| !history.unanswered.contains(&offset)) {
            broken!(Commits, "{bookmark} has gone back from {before:?} to {offset:?}");
        }
        history.known = history.known.max(offset);
    }
}
