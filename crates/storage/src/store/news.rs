//! What the stores of a folder tell each other. Each reads its news in the order of their posting, and a store that tells
//! itself something acts on it at once. So a lone store waits for nothing.

use std::collections::BTreeSet;
use std::mem;

use shoal_base::{Moment, Now};

use super::Store;
use super::common::KEEPER;
use crate::bundle::Bundle;
use crate::checkpoint::Checkpoint;
use crate::segment::FileId;
use crate::wal::{Border, SharedFile, Written};

pub(super) enum News {
    /// From the WAL, of one of this store's parts.
    Stored(Written),

    /// To the keeper: a checkpoint after the one of this number is needed by then.
    WantsCheckpoint { after: u64, by: Moment },
    /// To all: a checkpoint is due, so flush most of your tails.
    Drain,
    /// To the keeper.
    Drained,
    /// To all: take your logs as they are now.
    Join { erases: bool },
    /// To all: everybody has joined. Later pieces go to this bundle, and point into no earlier shared file.
    Joined { bundle: Bundle, open_from: SharedFile },
    /// To the keeper, just before that.
    Border(Border),
    /// To the keeper: a store's logs. Their pieces are written, to these files.
    Logs(Box<Checkpoint>, BTreeSet<String>),
    /// To all: the checkpoint is durable.
    Saved,

    /// To the keeper: the uptime at a deletion that is to be erased, and whether one may have left room to gain in the WAL.
    Deleted { since_ms: Option<u64>, frees_wal: bool },
    /// To all: an erasure has begun, and takes on the shared files before this one.
    Erase { shared_before: SharedFile },
    /// To all: copy your segments for it.
    Copy,
    /// To the keeper, with a segment that could not be.
    Copied { left: Option<FileId> },

    /// To all: bytes of the segments with these numbers could not be read from their bundles, or written to their own files.
    Stranded(Vec<u64>),
    /// To those whose segments keep a shared file that is mostly waste.
    Sweep,
}

impl Store {
    /// Learns what the WAL and the folder's other stores have done. To be called at the start of each turn, since only
    /// this and [`Self::handle_done`] raise [`Self::synced`].
    pub fn catch_up(&mut self, now: Now) {
        let index = self.seat.index;
        let inbox = self.meet(|state| mem::take(&mut state.members[index].inbox));
        inbox.into_iter().for_each(|news| self.read_news(now.at, news));
        self.keep_total_budget(false);
    }

    pub(super) fn tell(&mut self, now: Moment, to: usize, news: News) {
        match to == self.seat.index {
            true => self.read_news(now, news),
            false => self.meet(|state| state.post(to, news)),
        }
    }

    pub(super) fn tell_keeper(&mut self, now: Moment, news: News) {
        self.tell(now, KEEPER, news);
    }

    pub(super) fn tell_all(&mut self, now: Moment, news: impl Fn() -> News) {
        let index = self.seat.index;
        self.meet(|state| state.post_to_all_but(index, &news));
        self.read_news(now, news());
    }

    pub(super) fn read_news(&mut self, now: Moment, news: News) {
        match news {
            News::Stored(written) => {
                self.note_written(&written);
                self.wal.note_stored(written);
            }
            News::WantsCheckpoint { after, by } if after == self.checkpoints.begun => {
                self.hasten_checkpoint(by)
            }
            News::WantsCheckpoint { .. } => {}
            News::Drain => self.begin_draining(),
            News::Drained => self.note_drained_store(),
            News::Join { erases } => self.join_checkpoint(now, erases),
            News::Joined { bundle, open_from } => self.pass_border(bundle, open_from),
            News::Border(border) => self.note_border(border),
            News::Logs(logs, unsynced) => self.note_saved_logs(*logs, unsynced),
            News::Saved => self.finish_checkpoint(),
            News::Deleted { since_ms, frees_wal } => {
                since_ms.into_iter().for_each(|since_ms| self.note_deletion_at(since_ms));
                self.room.has_deleted |= frees_wal;
            }
            News::Erase { shared_before } => self.join_erasure(shared_before),
            News::Copy => self.begin_copying(),
            News::Copied { left } => self.note_copied_store(left),
            News::Stranded(numbers) => {
                let ours = self.segments().filter(|it| numbers.contains(&it.file.number));
                for segment in Vec::from_iter(ours.copied()) {
                    self.verify_segment(segment);
                    self.sweep.stranded.insert(segment.file);
                }
            }
            News::Sweep => self.sweep.touched = true,
        }
    }

    /// What the keeper has yet to hear. It must not hear of a deletion before the WAL has it.
    pub(super) fn take_deletions(&mut self) -> Option<News> {
        if self.seat.is_keeper() {
            return None;
        }
        let (since_ms, frees_wal) = (self.erasures.take_untold(), mem::take(&mut self.room.has_deleted));
        (since_ms.is_some() || frees_wal).then_some(News::Deleted { since_ms, frees_wal })
    }
}
