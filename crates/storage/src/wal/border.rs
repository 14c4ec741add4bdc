//! The one place in the WAL at which a checkpoint holds the logs of all stores.
//!
//! Each store *joins* the checkpoint in a turn of its own. What it hands in after that is held back until the last has joined.
//! So every store's changes before its joining lie before the *border*, and all later ones behind it.

use std::mem;

use shoal_base::mark;
use shoal_disk::BLOCK;

use super::payload::Part;
use super::writer::Cut;
use super::{FILES, Mark, Tally, Wal, Wipe};

pub(super) struct Joining {
    wipes: bool,
    shrinks: bool,
    pub has_joined: Vec<bool>,
    pub held: Vec<Part>,
}

pub(crate) struct Border {
    /// Where a replay goes on from the checkpoint.
    pub replay_from: Mark,
    pub covered: Tally,
    /// The file that the checkpoint frees. It may be wiped, or cut to this size, only once the checkpoint is saved,
    /// and before the next one begins to use it again.
    pub freed: &'static str,
    pub wipes: Option<Vec<Wipe>>,
    pub kept_bytes: Option<u64>,
}

impl Wal {
    pub fn begin_checkpoint(&mut self, wipes: bool, shrinks: bool) {
        let joining =
            Joining { wipes, shrinks, has_joined: vec![false; self.weights.len()], held: Vec::new() };
        assert!(self.joining.replace(joining).is_none(), "one checkpoint runs at a time");
    }

    /// The store has handed in all that its saved logs will hold. The last to do so gets the border.
    pub fn join_checkpoint(&mut self, store: usize) -> Option<Border> {
        let joining = self.joining.as_mut().expect("a checkpoint has begun");
        assert!(!mem::replace(&mut joining.has_joined[store], true), "a store joins once");
        let Joining { wipes, shrinks, held, .. } =
            self.joining.take_if(|it| !it.has_joined.contains(&false))?;
        self.close_frame();
        if mem::take(&mut self.other_is_free) {
            mark!("storage: the WAL wraps");
            self.next = self.next.in_other_file();
        }
        self.length = 0;
        let border = Border {
            replay_from: self.next,
            covered: self.written,
            freed: FILES[1 - self.next.file],
            wipes: wipes.then(|| self.wipe_other_file()),
            kept_bytes: shrinks.then(|| self.shrink_other_file()),
        };
        held.into_iter().for_each(|part| self.gather(part));
        Some(border)
    }

    /// The checkpoint holds every change up to `covered`, even those that found no room here.
    pub fn finish_checkpoint(&mut self, covered: Tally) {
        assert!(covered <= self.framed, "a checkpoint holds only the changes that were made before it began");
        self.other_is_free = true;
        if let Some(size) = self.shrinking.take() {
            let other = 1 - self.next.file;
            self.prepared[other] = size;
            self.cuts[other] = Cut { count: self.cuts[other].count + 1, size };
        }
        self.synced = self.synced.max(covered);
        self.drop_overtaken_frames();
    }

    fn shrink_other_file(&mut self) -> u64 {
        let kept = (self.limits.last_resort() / 2).next_multiple_of(BLOCK as u64);
        *self.shrinking.insert(self.prepared[1 - self.next.file].min(kept))
    }

    fn wipe_other_file(&mut self) -> Vec<Wipe> {
        let (other, last_frame) = (1 - self.next.file, self.next.frames_before());
        let end = mem::take(&mut self.used[other]).min(self.prepared[other]).next_multiple_of(BLOCK as u64);
        let step = self.limits.wal_growth.next_multiple_of(BLOCK as u64);
        let wipe = move |from| Wipe { name: FILES[other], blocks: from..end.min(from + step), last_frame };
        (0..end).step_by(step as usize).map(wipe).collect()
    }
}
