//! Compares a follower's batches with ours one by one, for [matching](super::matching).

use shoal_base::{Offset, PartitionId};
use shoal_storage::Fingerprint;

use crate::context::Context;
use crate::fingerprints::Fingerprints;
use crate::message::{Position, Session};

/// A comparison of batches that is under way. The session carries none meanwhile.
pub struct Matching {
    pub session: Session,
    pub theirs: Position,
    /// Where it began, and how far the logs have been alike since.
    pub from: Offset,
    pub alike_until: Offset,
    /// `None` while the follower has yet to answer.
    pub shown: Option<Fingerprints>,
    /// A follower that does not show what it is asked for is not asked again.
    pub asked_from: Option<Offset>,
}

pub enum Finding {
    Alike,
    DifferFrom(Offset),
    NotShown,
    Loading,
}

impl Matching {
    pub fn go_on(&mut self, cx: &mut Context, id: PartitionId, counts: bool) -> Finding {
        loop {
            let (log, theirs) = (cx.log(id), self.theirs);
            let (start, committed) = (log.start().max(theirs.start), log.committed().min(theirs.committed));
            let next = self.alike_until.max(start);
            self.alike_until = next;
            if next >= theirs.end.min(log.end()) {
                return Finding::Alike;
            }
            let Some(shown) = self.shown.as_ref().filter(|it| (it.from..it.until).contains(&next)) else {
                return Finding::NotShown;
            };
            let Some(ours) = Fingerprints::read(&mut cx.disk.store, id, next) else {
                return Finding::Loading;
            };
            let until = ours.until.min(shown.until);
            self.asked_from = None;
            let differs = |its: &&Fingerprint| {
                // What we have compacted is committed, so a follower that counts has confirmed it.
                let is_unproven = !counts && its.base >= theirs.committed && ours.batches.is_some();
                ours.first_in(its.base..its.end).map_or(is_unproven, |it| it != **its)
            };
            let mut compared = shown.batches.iter().flatten().filter(|it| next < it.end && it.base < until);
            match compared.find(differs) {
                // Each was committed without the other, and they may have parted anywhere before.
                Some(first) if first.base < committed && start < self.from => {
                    (self.from, self.alike_until) = (0, 0)
                }
                Some(first) => return Finding::DifferFrom(first.base),
                None => self.alike_until = until,
            }
        }
    }
}
