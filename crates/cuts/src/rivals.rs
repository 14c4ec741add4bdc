//! When a mirror that has lost its term takes a new one. Two mirrors of the same topics must not take turns.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::mark;
use shoal_metadata::{Tenure, Term};

/// The commands that hold our topics now.
#[derive(Default)]
pub struct Rivals {
    /// Their terms when any last changed, and the time of that.
    heard: Option<(BTreeMap<Term, Tenure>, Duration)>,
}

impl Rivals {
    /// A command that holds a term changes its [`Tenure`] more often than this.
    pub const SILENCE: Duration = Duration::from_secs(10);

    /// Takes the terms that hold any of our topics, and the time since any fixed moment. Gives whether to take a new term.
    pub fn have_left(&mut self, now: Duration, terms: BTreeMap<Term, Tenure>) -> bool {
        match &self.heard {
            _ if terms.is_empty() => true,
            Some((before, since)) if *before == terms => {
                mark!("cuts: a silent mirror is replaced", if now - *since >= Self::SILENCE);
                now - *since >= Self::SILENCE
            }
            _ => {
                self.heard = Some((terms, now));
                false
            }
        }
    }
}
