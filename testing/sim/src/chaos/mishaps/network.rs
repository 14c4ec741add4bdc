//! Faults of the network.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_base::failover::SLOW_NETWORK;

use super::Blow;
use crate::{BadLink, Cut, Weather, ms, secs};

impl Blow {
    pub(super) async fn slow_link(&mut self) {
        let (delay, loss) = (self.dice.span(ms(5), ms(100)), self.dice.pick(&[0.0, 0.0, 0.03]));
        self.sim.set_uplink(self.victim, BadLink { delay, loss, ..BadLink::default() });
        self.hold().await;
        self.sim.set_uplink(self.victim, BadLink::default());
    }

    /// Round trips between all brokers, up to the longest at which the promises of time hold.
    pub(super) async fn slow_network(&mut self) {
        self.sim.set_round_trip(self.dice.span(ms(50), SLOW_NETWORK));
        self.hold().await;
        self.sim.set_round_trip(Duration::ZERO);
    }

    /// The uplinks of one broker, or of all, carry about as much as a seed's load.
    pub(super) async fn congest(&mut self) {
        let (rate, queue) = (self.dice.scale(50_000, 2_000_000) as u32, self.dice.span(ms(10), ms(400)));
        let link = BadLink { bytes_per_second: Some(rate), queue: Some(queue), ..BadLink::default() };
        let brokers = if self.dice.chance(0.5) { self.sim.brokers() } else { vec![self.victim] };
        brokers.iter().for_each(|&broker| self.sim.set_uplink(broker, link));
        self.hold().await;
        brokers.iter().for_each(|&broker| self.sim.set_uplink(broker, BadLink::default()));
    }

    pub(super) async fn isolate(&mut self) {
        self.part(&[self.victim], &self.sim.all_but(&[self.victim])).await;
    }

    pub(super) async fn cut_pair(&mut self) {
        self.part(&[self.victim], &[self.sim.any_broker()]).await;
    }

    pub(super) async fn cut_racks(&mut self) {
        let rack = self.sim.rack_of(self.victim);
        let other = if self.dice.chance(0.5) {
            self.sim.all_but(&rack)
        } else {
            self.sim.rack_of(self.sim.any_broker())
        };
        self.part(&rack, &other).await;
    }

    pub(super) async fn split(&mut self) {
        let side = self.some_brokers();
        self.part(&side, &self.sim.all_but(&side)).await;
    }

    pub(super) async fn strand_leader(&mut self) {
        let image = self.sim.image();
        let led =
            image.partitions().filter_map(|(_, it)| Some((it.leader?, it.brokers().collect::<Vec<_>>())));
        if let Some((leader, replicas)) = self.dice.pick_any(led) {
            self.part(&[leader], &replicas).await;
        }
    }

    pub(super) async fn cut_one_way(&mut self) {
        let others = if self.dice.chance(0.5) { self.sim.brokers() } else { self.some_brokers() };
        let sides = self.dice.several(2, vec![vec![self.victim], others]);
        self.sim.cut_one_way(&sides[0], &sides[1]);
        self.hold().await;
        self.sim.repair(&sides[0], &sides[1]);
    }

    /// Around the victim, between it and some or all of the replicas that it leads, or everywhere.
    pub(super) async fn firewall(&mut self) {
        let cut =
            self.dice.pick(&[Cut::Everything, Cut::Tcp, Cut::Udp, Cut::LargePackets, Cut::LargePackets]);
        let (image, all) = (self.sim.image(), self.sim.brokers());
        let led = self.dice.pick_any(image.partitions().filter(|(_, it)| it.leader == Some(self.victim)));
        let followers =
            Vec::from_iter(led.iter().flat_map(|(_, it)| it.brokers()).filter(|&it| it != self.victim));
        let sides = match self.dice.between(0, 4) {
            0 | 1 if cut == Cut::Udp => vec![all.clone(), all],
            0 => vec![vec![self.victim], Vec::from_iter(self.dice.pick_any(followers))],
            1 => vec![vec![self.victim], followers],
            2 => vec![vec![self.victim], self.some_brokers()],
            _ => vec![vec![self.victim], all],
        };
        let sides = self.dice.several(2, sides);
        self.sim.filter(&sides[0], &sides[1], cut);
        if self.dice.chance(0.4) {
            self.sim.filter(&sides[1], &sides[0], cut);
        }
        self.hold().await;
        self.sim.repair(&sides[0], &sides[1]);
    }

    fn some_brokers(&mut self) -> Vec<BrokerId> {
        let all = self.sim.brokers();
        let count = self.dice.between(1, all.len().div_ceil(2) as u64);
        self.dice.several(count as usize, all)
    }

    async fn part(&self, one: &[BrokerId], other: &[BrokerId]) {
        self.sim.cut(one, other);
        self.hold().await;
        self.sim.repair(one, other);
    }

    pub(super) async fn reset_connections(&mut self) {
        self.sim.reset_connections(self.victim, self.dice.pick(&[0.3, 1.0]));
        self.count();
    }

    pub(super) async fn bad_weather(&mut self) {
        let dice = &mut self.dice;
        self.sim.set_weather(Weather {
            loss: dice.pick(&[0.0, 0.01, 0.05, 0.2, 0.5]),
            duplication: dice.pick(&[0.0, 0.05, 0.5]),
            straggling: dice.pick(&[0.0, 0.01, 0.1, 0.5]),
            straggle: dice.span(ms(5), secs(5)),
            latency: dice.pick(&[ms(0), ms(0), ms(10), ms(40), ms(150)]),
        });
        self.hold().await;
        self.sim.set_weather(Weather::default());
    }

    pub(super) async fn withhold_from_a_leader(&mut self) {
        let (image, controller) = (self.sim.image(), self.sim.controller());
        let led = self.dice.pick_any(image.partitions().filter(|(_, it)| it.leader != controller));
        self.victim = led.and_then(|(_, it)| it.leader).unwrap_or(self.victim);
        self.withhold_metadata().await;
    }

    /// Then the victim's followers restart, which it would have to hear of in order to go on leading.
    pub(super) async fn withhold_metadata(&mut self) {
        let image = self.sim.image();
        let led = self.dice.pick_any(image.partitions().filter(|(_, it)| it.leader == Some(self.victim)));
        self.sim.delay_metadata(self.victim, secs(30));
        for follower in led.iter().flat_map(|(_, it)| it.brokers()).filter(|&it| it != self.victim) {
            self.sim.crash(follower);
            self.sim.start(follower);
            self.sim.sleep(self.dice.span(ms(1), secs(1))).await;
        }
        self.hold().await;
        self.sim.delay_metadata(self.victim, Duration::ZERO);
    }

    pub(super) async fn delay_metadata(&mut self) {
        self.sim.delay_metadata(self.victim, self.dice.span(ms(50), secs(6)));
        self.hold().await;
        self.sim.delay_metadata(self.victim, Duration::ZERO);
    }
}
