//! The operator's commands to brokers that serve no cluster yet.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_node::ControlInput;
use shoal_node::quorum::{Copies, Report, Step, next_step_of_adopt, next_step_of_init};

use super::machine::JOIN_LIST;
use super::network::broker_at;
use super::{Event, World};
use crate::ms;

pub(super) const FIRST_TRY: Duration = ms(1000);
const ASK_EVERY: Duration = ms(50);

impl World {
    /// `shoal init` is run once, and goes on until there is a cluster.
    pub(super) fn run_init(&mut self) {
        if !self.take_step(&Vec::from_iter(self.brokers().take(JOIN_LIST)), next_step_of_init) {
            self.after(ASK_EVERY, Event::Init);
        }
    }

    /// One round of `shoal adopt`. Returns whether it has ended.
    pub fn adopt(&mut self, copies: Copies) -> bool {
        self.take_step(&Vec::from_iter(self.brokers()), |reports, all| {
            next_step_of_adopt(reports, all, copies)
        })
    }

    fn take_step(&mut self, brokers: &[BrokerId], next_step: impl Fn(&[Report], bool) -> Step) -> bool {
        let reports =
            Vec::from_iter(brokers.iter().filter_map(|&it| Some(self.process(it)?.control.report())));
        match next_step(&reports, reports.len() == brokers.len()) {
            Step::Done(_) => return true,
            Step::Tell(run, what) => self.tell_control(broker_at(run.address), ControlInput::Operator(what)),
            Step::Wait(Some(why)) | Step::Refuse(why) => tracing::debug!("the operator is told: {why}"),
            Step::Wait(None) => {}
        }
        false
    }
}
