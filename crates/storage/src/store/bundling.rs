//! Which pieces go to a [bundle](crate::bundle), and when they are moved out again.
//!
//! A checkpoint syncs a bounded number of files, however many logs were written. Unbundling takes a small share of the disk
//! while little is bundled, and more as the limits come near. Only beyond them does each piece go to its own file again, which
//! holds writers back.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_base::{Moment, Threshold, mark, threshold};
use shoal_disk::BLOCK;

use super::Store;
use super::news::News;
use crate::bundle::{Bundle, Load, Unbundling};
use crate::segment::{FileId, Piece};

/// So many files are written directly between two checkpoints, so a broker with few busy logs has no bundles.
const FEW_FILES: Threshold<usize> = threshold!("storage: files that are written without a bundle", 32, 0);
/// Large pieces may make them so many times as many.
const WITH_LARGE_PIECES: usize = 16;
/// A read may open each. Unbundling begins at a quarter of this.
const MOST_BUNDLES: Threshold<usize> = threshold!("storage: bundles in use", 128, 8);
const FILES_A_STEP: Threshold<usize> = threshold!("storage: files that one step unbundles", 8, 1);
const BYTES_A_STEP: u64 = 4 << 20;
const LONGEST_REST: Duration = Duration::from_millis(200);
/// After a step that found no room.
const AFTER_FAILURE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Bundling {
    /// As of the last round.
    pub load: Load,
    /// Unless a round has its next step.
    unbundling: Option<Unbundling>,
    is_in_flight: bool,
    rest_until: Option<Moment>,
    /// The last round through all files took those of the bundles before this one.
    tried_before: Bundle,
    /// An erasure needs such a round.
    wanted_before: Bundle,
}

impl Bundling {
    pub fn deadline(&self) -> Option<Moment> {
        self.rest_until
    }

    /// What unbundling all would take, before it frees anything.
    pub fn room_needed(&self) -> u64 {
        self.load.bytes + self.load.files * BLOCK as u64
    }

    /// Asks that the bundles before this one be emptied. Once that has been tried, gives whether they are.
    pub fn empty_before(&mut self, bundle: Bundle) -> Option<bool> {
        let are_empty = self.load.oldest.is_none_or(|oldest| oldest >= bundle);
        self.wanted_before = self.wanted_before.max(bundle);
        (are_empty || self.tried_before >= bundle).then_some(are_empty)
    }
}

impl Store {
    /// How far the bundles have come towards the nearer of their limits, in percent.
    fn bundled_percent(&self) -> u64 {
        let Load { bytes, bundles, .. } = self.bundling.load;
        let most = (self.count_of_logs() * self.limits.bundled_of_a_log).min(self.limits.bundled);
        // As a disk fills, its bundles are emptied, since a deletion frees nothing in them.
        let most = most.min(self.room.measures.free_bytes / 16).max(1);
        (100 * bytes / most).max(100 * bundles as u64 / MOST_BUNDLES.get() as u64)
    }

    pub(super) fn hand_in(&mut self, piece: Piece) {
        let is_large = piece.len as u64 >= self.limits.large_piece;
        let most_files = FEW_FILES.get() * if is_large { WITH_LARGE_PIECES } else { 1 };
        let (is_new, files) = (!self.background.has_written(piece.file), &self.seat.common.files_written);
        // Until all stores have joined a checkpoint, it is not known whether that ends the current bundle.
        let may_bundle = piece.file.key.is_some() && !self.checkpoints.awaits_border();
        if may_bundle && is_new && files.load(Relaxed) >= most_files {
            if self.bundled_percent() < 100 && !self.is_full() {
                return self.background.bundle(piece);
            }
            mark!("storage: the bundles take no more");
        }
        if is_new {
            files.fetch_add(1, Relaxed);
        }
        self.background.write(piece);
    }

    /// Gives the next round a step of unbundling, if one is due. The keeper does it for all stores' files.
    pub(super) fn advance_unbundling(&mut self, now: Moment) {
        if !self.seat.is_keeper() {
            return;
        }
        let (percent, current) = (self.bundled_percent(), self.background.current_bundle());
        let bundling = &mut self.bundling;
        bundling.rest_until.take_if(|until| *until <= now);
        let Some(oldest) =
            bundling.load.oldest.filter(|_| bundling.rest_until.is_none() && !bundling.is_in_flight)
        else {
            return;
        };
        let is_wanted = oldest.max(bundling.tried_before) < bundling.wanted_before;
        if bundling.unbundling.is_none()
            && (is_wanted || percent >= 25 && oldest.max(bundling.tried_before) < current)
        {
            bundling.unbundling = Some(Unbundling::new(current));
        }
        if let Some(mut step) = bundling.unbundling.take() {
            step.is_in_haste = percent >= 50;
            step.files = FILES_A_STEP.get() * if step.is_in_haste { 8 } else { 1 };
            step.bytes = BYTES_A_STEP * if percent >= 75 { 4 } else { 1 };
            bundling.is_in_flight = true;
            self.background.unbundle(step);
        }
    }

    /// After a round that took this long. It gives back the step that it had, and whether that went well.
    pub(super) fn review_unbundling(
        &mut self,
        now: Moment,
        took: Duration,
        step: Option<(Unbundling, bool)>,
    ) {
        let percent = self.bundled_percent();
        let Some((mut step, went_well)) = step else { return };
        // No reader may come there for days, and until a repair the bundle keeps other logs' deleted records.
        if !step.stranded.is_empty() {
            let numbers = Vec::from_iter(step.stranded.drain(..).filter_map(|name| FileId::number_in(&name)));
            self.tell_all(now, || News::Stranded(numbers.clone()));
        }
        let bundling = &mut self.bundling;
        bundling.is_in_flight = false;
        let rest = match percent {
            _ if !went_well => AFTER_FAILURE,
            ..50 => (4 * took).min(LONGEST_REST),
            50..75 => took.min(LONGEST_REST),
            _ => Duration::ZERO,
        };
        bundling.rest_until = Some(now + rest);
        if step.is_finished {
            bundling.tried_before = step.before;
            self.sweep.touched |= self.erasures.is_running();
            // Only a checkpoint frees the bundles.
            self.hasten_checkpoint(now + self.limits.checkpoint_delay);
        } else {
            bundling.unbundling = Some(step);
        }
    }
}
