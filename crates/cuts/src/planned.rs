//! A planned promotion, which leaves nothing behind at the source.
//!
//! The source is closed only once it is seen to be unused, so that no running client fails for a promotion that cannot
//! succeed. The cut that counts is taken after the closing.

use shoal_base::mark;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PlannedStep {
    /// Take one cut, drain the stages as far as it permits, and raise the starts.
    TakeCut,
    /// Find out whether the source is still in use or has more than the copies, and whether any stage still holds a batch.
    /// [Hand over](Planned::handle_look) the first such objection.
    Look,
    Close,
    /// Undo the closing.
    Reopen,
    Promote,
    Done,
    Refuse(String),
}

pub struct Planned {
    step: PlannedStep,
    is_closed: bool,
    /// It ends the promotion once the source is open again.
    refusal: Option<String>,
}

impl Default for Planned {
    fn default() -> Self {
        Self { step: PlannedStep::TakeCut, is_closed: false, refusal: None }
    }
}

impl Planned {
    pub fn step(&self) -> PlannedStep {
        self.step.clone()
    }

    /// An objection is waited out for as long as the operator `has_patience`.
    pub fn handle_look(&mut self, objection: Option<String>, has_patience: bool) {
        assert_eq!(self.step, PlannedStep::Look);
        match objection {
            None if self.is_closed => self.step = PlannedStep::Promote,
            None => self.step = PlannedStep::Close,
            Some(objection) => {
                self.refusal = (!has_patience).then_some(objection);
                self.start_over();
            }
        }
    }

    /// A step before the promotion itself has failed.
    pub fn handle_failure(&mut self, words: String) {
        assert!(matches!(self.step, PlannedStep::TakeCut | PlannedStep::Look | PlannedStep::Close));
        self.is_closed |= self.step == PlannedStep::Close;
        self.refusal = Some(words);
        self.start_over();
    }

    /// Any other step has succeeded.
    pub fn handle_done(&mut self) {
        match self.step {
            PlannedStep::TakeCut => self.step = PlannedStep::Look,
            PlannedStep::Close => (self.step, self.is_closed) = (PlannedStep::TakeCut, true),
            PlannedStep::Reopen => {
                mark!("cuts: a planned promotion opens its source again");
                self.is_closed = false;
                self.start_over();
            }
            PlannedStep::Promote => self.step = PlannedStep::Done,
            ref step => panic!("{step:?} takes another answer, or none"),
        }
    }

    fn start_over(&mut self) {
        self.step = match &self.refusal {
            _ if self.is_closed => PlannedStep::Reopen,
            Some(words) => PlannedStep::Refuse(words.clone()),
            None => PlannedStep::TakeCut,
        };
    }
}
