//! When the threads that help the data thread go: its I/O threads, or those of the deciders.
//!
//! Hand-overs add up to half to the work. So what the threads take does not tell whether one could do without them, and those
//! that a burst has brought would stay for ever. They are sent away on trial, and a trial that fails is not soon repeated.
//! See journal/dismissing-helpers.md.

use std::time::Duration;

use shoal_base::Moment;

/// Helpers go on trial once they and the data thread together take fewer cores than this.
const MAY_FIT: f64 = 1.2;
/// The trial has failed if they are needed again so soon.
const TRIAL: Duration = Duration::from_millis(500);
/// The next one waits until they take under this share of what they took before it,
const LIGHTER: f64 = 0.85;
/// or else for this long, which doubles with each failure in a row. A failure delays writes for about a tenth of a second.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Dismissal {
    /// When they went, if they have not been back since, and the cores that all took before.
    trial: Option<(Moment, f64)>,
    /// The same, of the last trial, if that failed.
    failure: Option<(Moment, f64)>,
    pause: Duration,
}

impl Dismissal {
    /// Whether they go now. All together have taken so many cores, and one thread is known to manage less than `fits`.
    pub fn review(&mut self, now: Moment, cores: f64, fits: f64) -> bool {
        let is_hopeless = |(at, took): (Moment, f64)| now - at < self.pause && cores >= took * LIGHTER;
        let may_try = cores < MAY_FIT && !self.failure.is_some_and(is_hopeless);
        self.trial = (may_try && cores >= fits).then_some((now, cores));
        may_try || cores < fits
    }

    /// To be called whenever they are needed.
    pub fn note_need(&mut self, now: Moment) {
        if let Some(trial @ (began, _)) = self.trial.take() {
            (self.failure, self.pause) = match now - began < TRIAL {
                true => (Some(trial), (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE)),
                false => (None, Duration::ZERO),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment::START + Duration::from_millis(ms)
    }

    #[test]
    fn a_load_that_needs_its_helpers_loses_them_ever_more_rarely() {
        let mut dismissal = Dismissal::default();
        let trials = (0..2000).filter(|second| {
            let do_they_go = dismissal.review(at(second * 1000), 1.1, 0.8);
            dismissal.note_need(at(second * 1000 + 100));
            do_they_go
        });
        assert_eq!(Vec::from_iter(trials), [0, 15, 45, 105, 225, 465, 945, 1545]);
    }

    #[test]
    fn only_a_lighter_load_gets_a_trial_soon_after_a_failure() {
        let mut dismissal = Dismissal::default();
        assert!(!dismissal.review(at(0), 1.3, 0.8));
        assert!(dismissal.review(at(0), 1.1, 0.8));
        dismissal.note_need(at(100));
        assert!(!dismissal.review(at(1000), 1.0, 0.8));
        assert!(dismissal.review(at(2000), 0.9, 0.8));
        dismissal.note_need(at(5000));
        assert!(dismissal.review(at(6000), 1.1, 0.8), "a later burst is no failure");
    }
}
