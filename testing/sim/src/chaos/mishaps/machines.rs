//! Faults of processes, power and clocks.

use shoal_base::BrokerId;

use super::Blow;
use crate::{Starvation, ms, secs};

impl Blow {
    pub(super) async fn crash(&mut self) {
        self.sim.crash(self.victim);
        self.hold().await;
        self.sim.start(self.victim);
    }

    pub(super) async fn terminate(&mut self) {
        self.sim.terminate(self.victim);
        self.hold().await;
        while self.sim.world().process(self.victim).is_some_and(|process| process.terminating) {
            self.sim.sleep(ms(50)).await;
        }
        self.sim.start(self.victim);
    }

    pub(super) async fn power_cut(&mut self) {
        self.darken(vec![self.victim]).await;
    }

    pub(super) async fn rack_power_cut(&mut self) {
        self.darken(self.sim.rack_of(self.victim)).await;
    }

    pub(super) async fn blackout(&mut self) {
        self.lasts = self.lasts.min(secs(1));
        self.darken(self.sim.brokers()).await;
    }

    /// Machines come back in any order, and not together.
    async fn darken(&mut self, brokers: Vec<BrokerId>) {
        brokers.iter().for_each(|&broker| self.sim.cut_power(broker));
        self.hold().await;
        for broker in self.dice.several(brokers.len(), brokers) {
            self.sim.start(broker);
            self.sim.sleep(self.dice.span(ms(1), secs(1))).await;
        }
    }

    pub(super) async fn interrupt_start(&mut self) {
        self.sim.crash(self.victim);
        self.sim.start_partly(self.victim, self.dice.scale(1, 128));
        self.power_cut().await;
    }

    /// In the two entries that lift the anchors, or just before or after them.
    pub(super) async fn lose_an_anchor(&mut self) {
        let sim = self.sim.clone();
        let voters = sim.voters();
        let away = self.dice.several(voters.len().saturating_sub(1) / 2, voters);
        let Some(&returning) = away.first() else { return };
        away.iter().for_each(|&voter| sim.crash(voter));
        let anchors = || sim.controller().map(|it| sim.belief_of(it).quorum.anchors).unwrap_or_default();
        sim.timeout(secs(4), sim.expect(secs(5), "anchors are set", || !anchors().is_empty())).await;
        sim.sleep(self.dice.span(ms(1), ms(200))).await;
        sim.start(returning);
        let is_back = || sim.is_up(returning) && sim.belief_of(returning).is_trusted;
        sim.timeout(secs(4), sim.expect(secs(5), "it is back", is_back)).await;
        if let Some(anchor) = self.dice.pick_any(anchors()) {
            sim.sleep(self.dice.span(ms(1) / 50, ms(20))).await;
            self.darken(vec![anchor]).await;
        }
        away.into_iter().for_each(|voter| sim.start(voter));
    }

    pub(super) async fn pause(&mut self) {
        self.sim.pause(self.victim);
        self.hold().await;
        self.sim.resume(self.victim);
    }

    pub(super) async fn pause_data(&mut self) {
        self.sim.pause_data(self.victim);
        self.hold().await;
        self.sim.resume(self.victim);
    }

    pub(super) async fn stutter(&mut self) {
        let (paused, running) = (self.dice.span(ms(20), ms(300)), self.dice.span(ms(50), ms(500)));
        self.count();
        self.sim.timeout(self.lasts, self.sim.stutter(self.victim, paused, running)).await;
        self.sim.resume(self.victim);
    }

    pub(super) async fn starve(&mut self) {
        let starved = match self.sim.controller() {
            Some(controller) if self.dice.chance(0.5) => vec![controller],
            _ => self.sim.voters(),
        };
        let starvation =
            Starvation { wait: self.dice.span(ms(5), ms(500)), per_kilobyte: self.dice.span(ms(1), ms(500)) };
        starved.iter().for_each(|&voter| self.sim.starve(voter, Some(starvation)));
        self.hold().await;
        starved.iter().for_each(|&voter| self.sim.starve(voter, None));
    }

    pub(super) async fn freeze(&mut self) {
        self.sim.pause(self.victim);
        self.isolate().await;
        self.sim.resume(self.victim);
    }

    pub(super) async fn skew_clock(&mut self) {
        self.sim.set_clock_rate(self.victim, self.dice.between(80, 125));
        self.count();
    }

    pub(super) async fn jump_clock(&mut self) {
        self.jump_clocks(&[self.victim]).await;
    }

    /// As when their one time server is wrong.
    pub(super) async fn jump_all_clocks(&mut self) {
        self.jump_clocks(&self.sim.brokers()).await;
    }

    async fn jump_clocks(&mut self, brokers: &[BrokerId]) {
        let least_ms = self.dice.pick(&[100, 86_400_000]);
        let error_ms = self.dice.scale(least_ms, 30 * 86_400_000) as i64 * self.dice.pick(&[-1, 1]);
        brokers.iter().for_each(|&broker| self.sim.set_wall_clock_error(broker, error_ms));
        self.hold().await;
        if self.dice.chance(0.3) {
            brokers.iter().for_each(|&broker| self.sim.set_wall_clock_error(broker, 0));
        }
    }
}
