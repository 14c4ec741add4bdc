//! A forced promotion, for when the source is gone. A second run after an interruption takes the same steps, and writes the
//! same bytes.

use shoal_base::mark;
use shoal_metadata::CopyView;

/// A copy, as the target has it.
pub struct Candidate<'a> {
    pub name: &'a str,
    pub view: &'a CopyView,
    /// The copy of the same source with the latest done cut whose patterns fit this one's name.
    pub elder: Option<&'a CopyView>,
}

impl Candidate<'_> {
    /// The copy by whose done cut this one is judged, and the time for which that vouches.
    ///
    /// A topic that is proved to be younger than a cut had confirmed nothing before it. That a cut lacks it proves nothing.
    fn vouched(&self) -> Option<(&CopyView, i64)> {
        if let Some(done) = self.view.done {
            return Some((self.view, done.unix_ms));
        }
        let (elder, unborn_unix_ms) = self.elder.zip(self.view.unborn_unix_ms)?;
        mark!("cuts: a topic is younger than the last cut");
        Some((elder, elder.done?.unix_ms.min(unborn_unix_ms)))
    }

    /// Whether a forced promotion could take it without an objection, so that no uncovered marker may enter it.
    pub fn is_vouched_for(&self) -> bool {
        self.vouched().is_some()
    }
}

/// What some copies hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// They hold all that the source had confirmed by then. `None` without a valid cut.
    pub unix_ms: Option<i64>,
    pub objections: Vec<Objection>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Objection {
    #[error("no cut of {0} is done, so its first copy may be incomplete")]
    NoCut(String),
    #[error("{0} was deleted here or given a leader by force after the last cut, which rests on its records")]
    LostCopy(String),
    #[error("{0}")]
    Flaw(String),
}

pub fn judge<'a>(copies: impl IntoIterator<Item = Candidate<'a>>) -> Verdict {
    let (mut times, mut objections) = (Vec::new(), Vec::new());
    for candidate in copies {
        let (Candidate { name, view, .. }, vouched) = (&candidate, candidate.vouched());
        match (vouched, view.lost.as_ref().or(vouched.and_then(|(named, _)| named.lost.as_ref()))) {
            (_, Some(lost)) => objections.push(Objection::LostCopy(lost.clone())),
            (None, _) => objections.push(Objection::NoCut(name.to_string())),
            (Some((_, unix_ms)), None) => times.push(unix_ms),
        }
        objections.extend(view.flaws.values().cloned().map(Objection::Flaw));
        objections.extend(view.damaged.iter().map(|index| {
            Objection::Flaw(format!(
                "this cluster has lost records of {name}-{index}: delete the copy, and mirror the topic again"
            ))
        }));
    }
    objections.sort();
    objections.dedup();
    let has_cut = objections.iter().all(|it| matches!(it, Objection::Flaw(_)));
    Verdict { unix_ms: times.into_iter().min().filter(|_| has_cut), objections }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ForcedStep {
    /// Read the copies, and [hand over](Forced::handle_verdict) what [`judge`] makes of them.
    Judge,
    /// Take a term and seal the topics, so that no later cut or term can come.
    Seal,
    /// Move all that the stages hold into the copies, [with aborts](crate::settle) for the markers that the last cut does not cover.
    Drain,
    /// Take every group to its logs' starts.
    RewindGroups,
    /// Evict the groups' members, and have the operator confirm that consumers were started anew.
    AwaitNewConsumers,
    Promote,
    Done(Verdict),
    Refuse(Verdict),
}

pub struct Forced {
    accepts_loss: bool,
    step: ForcedStep,
    is_sealed: bool,
    verdict: Verdict,
}

impl Forced {
    pub fn new(accepts_loss: bool) -> Self {
        Self { accepts_loss, step: ForcedStep::Judge, is_sealed: false, verdict: Verdict::default() }
    }

    pub fn step(&self) -> ForcedStep {
        self.step.clone()
    }

    /// The first verdict spares a refused promotion the seal. Only the second is final, since a mirror may run until the seal.
    pub fn handle_verdict(&mut self, verdict: Verdict) {
        assert_eq!(self.step, ForcedStep::Judge);
        self.step = if !verdict.objections.is_empty() && !self.accepts_loss {
            mark!("cuts: a forced promotion refuses");
            ForcedStep::Refuse(verdict.clone())
        } else if self.is_sealed {
            ForcedStep::Drain
        } else {
            ForcedStep::Seal
        };
        self.verdict = verdict;
    }

    /// Any other step has succeeded.
    pub fn handle_done(&mut self) {
        self.step = match &self.step {
            ForcedStep::Seal => {
                self.is_sealed = true;
                ForcedStep::Judge
            }
            // No commit can be trusted to have its output here.
            ForcedStep::Drain if self.verdict.unix_ms.is_none() => ForcedStep::RewindGroups,
            ForcedStep::Drain | ForcedStep::RewindGroups => ForcedStep::AwaitNewConsumers,
            ForcedStep::AwaitNewConsumers => ForcedStep::Promote,
            ForcedStep::Promote => ForcedStep::Done(self.verdict.clone()),
            step => panic!("{step:?} takes another answer, or none"),
        };
    }
}
