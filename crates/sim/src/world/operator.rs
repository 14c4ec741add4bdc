//! The operator's commands to brokers that serve no cluster yet.

use std::time::Duration;

use shoal_node::ControlInput;
use shoal_node::quorum::{Step, next_step_of_init};

use super::machine::JOIN_LIST;
use super::network::broker_at;
use super::{Event, World};
use crate::ms;

pub(super) const FIRST_TRY: Duration = ms(1000);
const ASK_EVERY: Duration = ms(50);

impl World {
    /// `shoal init` is run once, and goes on until there is a cluster.
    pub(super) fn run_init(&mut self) {
        let seeds = Vec::from_iter(self.brokers().take(JOIN_LIST));
        let reports = Vec::from_iter(seeds.iter().filter_map(|&it| Some(self.process(it)?.control.report())));
        match next_step_of_init(&reports, reports.len() == seeds.len()) {
            Step::Done(_) => return,
            Step::Tell(run, what) => self.tell_control(broker_at(run.address), ControlInput::Operator(what)),
            Step::Wait(_) | Step::Refuse(_) => {}
        }
        self.after(ASK_EVERY, Event::Init);
    }
}
