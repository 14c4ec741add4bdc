//! Runs a model to its bounds, or to its first broken promise, and says what was found.

use std::fmt;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// What a breadth-first search found.
pub struct Verdict {
    pub states: usize,
    pub depth: usize,
    /// The promise that was broken, and the steps that break it.
    pub broken: Option<(&'static str, Vec<String>)>,
}

impl Verdict {
    /// With one thread, the counter-example is a shortest one and the counts repeat exactly.
    pub(crate) fn of<M>(model: M, threads: usize) -> Self
    where
        M: Model + Send + Sync + 'static,
        M::State: Clone + Hash + PartialEq + Send + Sync,
        M::Action: Clone + PartialEq + fmt::Debug,
    {
        let search = model.checker().threads(threads).finish_when(HasDiscoveries::Any).spawn_bfs().join();
        let broken =
            search.discoveries().into_iter().min_by_key(|(promise, _)| *promise).map(|(promise, path)| {
                (promise, path.into_actions().iter().map(|step| format!("{step:?}")).collect())
            });
        Self { states: search.unique_state_count(), depth: search.max_depth(), broken }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((promise, steps)) = &self.broken else {
            return write!(f, "holds in all {} states, to depth {}", self.states, self.depth);
        };
        write!(f, "breaks \"{promise}\" in {} steps, after {} states", steps.len(), self.states)?;
        steps.iter().try_for_each(|step| write!(f, "\n    {step}"))
    }
}
