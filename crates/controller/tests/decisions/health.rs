//! The record of a broker's health, the waits that count from it, and the budget.

use std::time::Duration;

use shoal_base::{BrokerId, HealthReport, Lag, LatePeer, Lateness, PeerHealth};
use shoal_metadata::{BrokerHealth, BrokerState, Fitness};

use crate::traffic::Traffic;
use crate::world::{P, World};

const LAG: Lag = Lag { took: Duration::from_millis(100), others_took: Duration::from_millis(2) };

impl World {
    /// Two of its peers report it four times a second, for so long.
    fn find(&mut self, broker: i32, lateness: Lateness, millis: u64) {
        let who = self.sender(broker);
        let late = vec![LatePeer { id: who.id, incarnation: who.incarnation, lateness, lag: LAG }];
        let report = HealthReport {
            peers: PeerHealth { timed: 6, late, ..PeerHealth::default() },
            ..HealthReport::default()
        };
        for round in 0..=millis / 250 {
            if round > 0 {
                self.queue_catch_ups();
                self.wait(250);
            }
            [2, 4].into_iter().for_each(|step| self.report_health((broker + step) % 9, &report));
        }
    }

    fn find_slow(&mut self, broker: i32) {
        self.find(broker, Lateness::Slow, 2500);
    }

    fn await_probation(&mut self, broker: i32) {
        while self.health(broker).broker_state != BrokerState::Serving {
            self.wait(10);
        }
    }

    fn health(&self, broker: i32) -> &BrokerHealth {
        &self.image.broker(BrokerId(broker)).unwrap().health
    }

    fn leads(&self, broker: i32) -> usize {
        self.image.partitions().filter(|(_, it)| it.leader == Some(BrokerId(broker))).count()
    }

    fn holds(&self, broker: i32) -> usize {
        self.image.partitions().filter(|(_, it)| it.replica(BrokerId(broker)).is_some()).count()
    }

    /// A new controller takes office every 20 s.
    fn run_with_elections(&mut self, seconds: u64) {
        for _ in 0..seconds / 20 {
            self.replace_controller();
            self.run(20);
        }
    }
}

fn nine() -> World {
    let mut world = World::new(9, 3);
    world.create(1, 27);
    world.run_to_rest();
    world
}

#[test]
fn the_wait_before_a_rebuild_outlasts_controllers_and_no_wall_clock_shortens_it() {
    let mut world = nine();
    world.fence([4]);
    world.now.unix_ms += 7 * 24 * 3_600_000;
    world.run_with_elections(280);
    assert_eq!(world.holds(4), 9);
    world.run_with_elections(40);
    assert_eq!(world.holds(4), 0);
}

#[test]
fn a_broker_that_was_well_only_once_relieved_is_tried_once_and_then_left_out_for_long() {
    let mut world = nine();
    for kept_out in [40, 2560] {
        world.find_slow(4);
        world.await_probation(4);
        world.run_with_elections(kept_out);
        assert_eq!(world.leads(4), 0);
        world.run_with_elections(20);
        assert_eq!(world.leads(4), 3);
    }
    world.run(600);
    world.find_slow(4);
    assert_eq!(world.health(4).lapses, 1, "ten good minutes forgive it");
    world.restart([4]);
    assert_eq!(world.image.broker(BrokerId(4)).unwrap().fitness(), Fitness::Fit);
}

#[test]
fn one_that_is_held_down_is_not_demoted_again() {
    let mut world = nine();
    world.find_slow(4);
    world.await_probation(4);
    world.run(10);
    world.find_slow(4);
    assert_eq!(world.health(4).broker_state, BrokerState::Lagging(LAG));
}

#[test]
fn one_that_was_emptied_is_not_soon_filled_again() {
    let mut world = nine();
    world.find_slow(4);
    world.find(4, Lateness::Slow, 320_000);
    world.await_probation(4);
    world.run(600);
    assert_eq!(world.holds(4), 0);
    world.run(100);
    assert!(world.holds(4) > 0);
}

#[test]
fn a_new_topic_gives_a_lagging_broker_nothing_that_another_can_take() {
    let mut world = nine();
    world.find(4, Lateness::Overdue, 0);
    world.create(1, 27);
    assert_eq!((world.leads(4), world.holds(4)), (3, 9));
}

#[test]
fn a_spent_budget_pauses_reactions_for_speed_but_no_failover() {
    let mut world = nine();
    let lags = (0..100).take_while(|turn| {
        world.find(turn % 9, Lateness::Overdue, 0);
        let lagged = world.health(turn % 9).broker_state != BrokerState::Serving;
        world.await_probation(turn % 9);
        lagged
    });
    assert_eq!(lags.count(), 24);
    assert!(world.last_event().ends_with("is spent, so they pause"), "{}", world.last_event());

    world.fence([5]);
    assert_eq!(world.leads(5), 0);
    world.run_with_elections(280);
    world.find_slow(4);
    assert_eq!(world.health(4).broker_state, BrokerState::Serving);
    world.run_with_elections(40);
    world.find_slow(4);
    assert_eq!(world.leads(4), 0);
}

#[test]
fn pauses_that_turn_out_to_be_stalls_draw_on_a_third_of_the_budget() {
    let mut world = nine();
    world.run(world.image.settings().calm_for.as_secs());
    // Broker 0 is the controller, whose own pause draws no reaction.
    let early_lags = (1..9).cycle().take(100).take_while(|&broker| {
        world.find(broker, Lateness::Paused, 0);
        let lagged = world.health(broker).broker_state != BrokerState::Serving;
        world.find(broker, Lateness::Overdue, 0);
        assert_eq!(world.health(broker).broker_state, BrokerState::Lagging(LAG));
        world.await_probation(broker);
        lagged
    });
    assert_eq!(early_lags.count(), 9);
}

#[test]
fn a_broker_that_one_partition_swamps_is_not_demoted() {
    for (rate, is_demoted) in [(100.0, true), (100_000.0, false)] {
        let mut world = nine();
        let mut traffic = Traffic::none(1);
        traffic.rates.insert(P, rate);
        traffic.run(&mut world, 4);
        let leader = world.p().leader.unwrap().0;
        world.find_slow(leader);
        assert_eq!(world.health(leader).broker_state.is_demoted(), is_demoted);
    }
}
