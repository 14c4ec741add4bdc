//! The clients that some seeds have beside their load: those of transactions, mirrors and share groups.
//!
//! They work through the storm and through the story that ends the seed.

use std::cell::Cell;
use std::rc::Rc;

use super::billing::Billing;
use super::mirrored::Mirroring;
use super::plan::Plan;
use super::queues::Queues;
use crate::check::TIME_TO_REPAIR;
use crate::{Sim, Task};

#[derive(Default)]
pub struct Extras {
    billing: Option<Billing>,
    mirroring: Option<Mirroring>,
    /// They end with the storm.
    queues: Option<Queues>,
}

pub struct Opening {
    task: Task,
    extras: Rc<Cell<Extras>>,
}

impl Opening {
    pub fn begin(sim: &Sim, plan: Plan) -> Self {
        let extras = Rc::<Cell<Extras>>::default();
        let opened = extras.clone();
        let task = sim.spawn(async move |sim| {
            let mirroring = if plan.has_mirror { Some(Mirroring::begin(&sim).await) } else { None };
            let billing = if plan.has_transactions { Some(Billing::begin(&sim, "").await) } else { None };
            let outputs = billing.as_ref().map_or(&[][..], Billing::outputs);
            let queues = if plan.has_queues { Some(Queues::begin(&sim, outputs).await) } else { None };
            opened.set(Extras { billing, mirroring, queues });
        });
        Self { task, extras }
    }

    pub fn is_over(&self, sim: &Sim) -> bool {
        !sim.is_running(&self.task)
    }

    /// For a cluster that is well.
    pub async fn wait(&self, sim: &Sim) {
        sim.expect(TIME_TO_REPAIR, "the topics of mirrors and transactions are made", || self.is_over(sim))
            .await;
    }

    pub fn into_extras(self) -> Extras {
        self.extras.take()
    }
}

impl Extras {
    /// For a cluster that has been healed after its storm.
    pub async fn pause(&mut self) {
        if let Some(billing) = &mut self.billing {
            billing.finish().await;
        }
        if let Some(queues) = self.queues.take() {
            queues.finish().await;
        }
        if let Some(mirroring) = self.mirroring.as_mut().filter(|it| !it.outlasts_the_storm()) {
            mirroring.finish().await;
        }
    }

    pub async fn work_through(mut self, sim: &Sim, story: impl Future<Output = ()>) {
        self.billing.iter_mut().for_each(Billing::resume);
        story.await;
        if self.billing.is_none() && self.mirroring.is_none() {
            return;
        }
        sim.heal();
        if sim.world().checks.excuses.has_waived_all {
            sim.within(4 * TIME_TO_REPAIR, "every partition gets a leader", sim.force_leaders_and_settle())
                .await;
        }
        if let Some(mirroring) = &mut self.mirroring {
            mirroring.finish().await;
        }
        if let Some(billing) = self.billing {
            let operator = billing.give_up_expired_objects();
            if sim.roll(|dice| dice.chance(0.25)) {
                super::lost_batches::strike(sim, &billing.any_output()).await;
            }
            billing.finish_for_good().await;
            sim.cancel(operator);
        }
        sim.world().audit_alarms();
    }
}
