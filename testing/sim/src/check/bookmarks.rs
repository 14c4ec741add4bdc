//! Groups' committed offsets. A partition has one rightful committer at a time, and every attempt commits a higher
//! offset than all before it.

use std::collections::BTreeMap;

use shoal_base::Offset;

use super::ledger::Ledger;
use crate::Bookmark;
use crate::promise::broken;

#[derive(Default)]
pub struct Bookmarks(BTreeMap<Bookmark, History>);

#[derive(Default)]
struct History {
    /// Offsets begin at 1.
    last_sent: Offset,
    /// When each was sent.
    sent_ms: BTreeMap<Offset, i64>,
    /// The highest that was acknowledged or read.
    known: Option<Offset>,
    /// When a member last sent a request that showed it to be in the group. Nothing expires while a group has members.
    attended_ms: i64,
    /// The highest that may have expired before that.
    expired: Option<Offset>,
    /// The group's deletion has been asked for, and then acknowledged.
    is_doomed: bool,
    is_buried: bool,
}

impl History {
    fn may_have_expired(&self, offset: Offset, bookmark: &Bookmark, ledger: &Ledger) -> bool {
        Some(offset) <= self.expired
            || ledger.may_forget_commit(&bookmark.partition, self.sent_ms[&offset].max(self.attended_ms))
    }
}

impl Bookmarks {
    pub fn all(&self) -> Vec<Bookmark> {
        self.0.keys().cloned().collect()
    }

    /// Returns the offset to commit.
    pub fn send(&mut self, bookmark: &Bookmark, unix_ms: i64) -> Offset {
        let history = self.0.entry(bookmark.clone()).or_default();
        history.last_sent += 1;
        history.sent_ms.insert(history.last_sent, unix_ms);
        history.last_sent
    }

    /// A commit that was refused or given up may have taken effect too, but not after any that was sent later.
    pub fn acknowledge(&mut self, bookmark: &Bookmark, offset: Offset) {
        let history = self.0.entry(bookmark.clone()).or_default();
        history.known = history.known.max(Some(offset));
    }

    /// The coordinator has just accepted a member's request, which was sent at that time.
    pub fn attend(&mut self, group: &str, sent_ms: i64, ledger: &Ledger) {
        for (bookmark, history) in self.0.iter_mut().filter(|(bookmark, _)| *bookmark.group == *group) {
            let fresh = history.expired.unwrap_or(0) + 1..=history.last_sent;
            let expired =
                fresh.take_while(|&offset| history.may_have_expired(offset, bookmark, ledger)).last();
            history.expired = history.expired.max(expired);
            history.attended_ms = history.attended_ms.max(sent_ms);
        }
    }

    pub fn doom(&mut self, bookmark: &Bookmark) {
        self.0.entry(bookmark.clone()).or_default().is_doomed = true;
    }

    pub fn bury(&mut self, bookmark: &Bookmark) {
        self.0.entry(bookmark.clone()).or_default().is_buried = true;
    }

    pub fn known(&self, bookmark: &Bookmark) -> Option<Offset> {
        self.0.get(bookmark)?.known
    }

    /// `before` was known when the question was asked.
    pub fn read(
        &mut self,
        bookmark: &Bookmark,
        before: Option<Offset>,
        offset: Option<Offset>,
        ledger: &Ledger,
    ) {
        let history = self.0.entry(bookmark.clone()).or_default();
        if offset > Some(history.last_sent) {
            broken!(Commits, "{bookmark} is at {offset:?}, which nobody committed");
        }
        if offset.is_some() && history.is_buried {
            broken!(Deletion, "{bookmark} is at {offset:?}, although the group was deleted");
        }
        let may_have_expired = |known| history.may_have_expired(known, bookmark, ledger);
        let is_excused = offset.is_none() && (history.is_doomed || before.is_some_and(may_have_expired));
        if offset < before && !is_excused {
            broken!(Commits, "{bookmark} has gone back from {before:?} to {offset:?}");
        }
        history.known = history.known.max(offset);
    }
}
