//! Telling one failure as a short story: how a script begins and ends, and what it can look at.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{Image, Partition};
use tracing::Level;

use crate::promise::broken;
use crate::{Report, Setup, Sim, TopicPartition, ms, secs, traced};

/// A script that waits for what never comes ends here.
const LONGEST_STORY: Duration = secs(600);

/// Runs a story on a cluster that has formed, then heals it and reads everything again. Every check of
/// the seeded runs applies. A test that fails shows the whole trace.
pub fn script(setup: Setup, story: impl AsyncFnOnce(&Sim) + 'static) -> Report {
    script_from_nothing(setup, async |sim| {
        sim.heal();
        sim.settle().await;
        story(sim).await;
    })
}

/// As [`script`], but no broker has been started.
pub fn script_from_nothing(setup: Setup, story: impl AsyncFnOnce(&Sim) + 'static) -> Report {
    let main = async |sim: Sim| {
        let mut story = pin!(story(&sim));
        let running_time = || {
            let world = sim.world();
            world.now - world.skipped
        };
        while sim.timeout(LONGEST_STORY - running_time(), &mut story).await.is_none() {
            if running_time() >= LONGEST_STORY {
                broken!(Progress, "not within {LONGEST_STORY:?}: the script ends");
            }
        }
        sim.grow_disks();
        sim.heal();
        sim.audit().await;
    };
    traced(Level::DEBUG, || Sim::run(Setup { seed: setup.seed ^ reshuffle(), ..with_deciders(setup) }, main))
}

/// `DECIDERS=1` runs a script that was written for one decider with several, which wander.
fn with_deciders(setup: Setup) -> Setup {
    match std::env::var_os("DECIDERS").filter(|_| setup.deciders == [1]) {
        Some(_) => Setup { deciders: &[1, 2, 4, 8], place_of_deciders: crate::Deciders::Wandering, ..setup },
        None => setup,
    }
}

/// Any change to the brokers may deal a script other dice. `RESHUFFLE=N` does that now, to show whether it leans on them.
fn reshuffle() -> u64 {
    std::env::var("RESHUFFLE").map_or(0, |number| number.parse::<u64>().expect("RESHUFFLE is a number") << 32)
}

impl Sim {
    /// `None` if the limit came first.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut limit) = (pin!(work), pin!(self.sleep(limit)));
        poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Ready(outcome) => Poll::Ready(Some(outcome)),
            Poll::Pending => limit.as_mut().poll(context).map(|()| None),
        })
        .await
    }

    /// Fails the run if the work takes longer.
    pub async fn within<T>(&self, limit: Duration, what: &str, work: impl Future<Output = T>) -> T {
        self.timeout(limit, work).await.unwrap_or_else(|| broken!(Progress, "not within {limit:?}: {what}"))
    }

    /// Fails the run unless this comes true in time. It is asked every millisecond.
    pub async fn expect(&self, limit: Duration, what: &str, mut is_so: impl FnMut() -> bool) {
        self.within(limit, what, async {
            while !is_so() {
                self.sleep(ms(1)).await;
            }
        })
        .await;
    }

    /// Fails the run unless this stays true for so long. It is asked every millisecond.
    pub async fn expect_throughout(&self, time: Duration, what: &str, mut is_so: impl FnMut() -> bool) {
        let until = self.now() + time;
        while self.now() < until {
            assert!(is_so(), "no longer so, with {:?} to go: {what}", until - self.now());
            self.sleep(ms(1)).await;
        }
    }

    /// An operator has accepted that the topic may lose writes, so nothing more is promised about it.
    pub fn waive(&self, topic: &str) {
        let checks = &mut self.world().checks;
        checks.ledger.close(topic);
        checks.excuses.waive_topic(topic);
    }

    /// The story has given a reason for a loss alarm about its topics, though every promise about records still holds.
    pub fn allow_alarms(&self) {
        let checks = &mut self.world().checks;
        checks.ledger.terms.topics().for_each(|topic| checks.excuses.allow_alarms_about(topic));
    }

    /// Topics that are made later are not waived.
    pub fn waive_all(&self) {
        let topics: Vec<_> = self.world().checks.ledger.terms.topics().cloned().collect();
        topics.iter().for_each(|topic| self.waive(topic));
        let checks = &mut self.world().checks;
        (checks.excuses.has_waived_all, checks.transactions.is_waived) = (true, true);
    }

    /// Every disk that held the last decisions is gone, so the cluster may decide otherwise.
    pub fn waive_lost_decisions(&self) {
        let checks = &mut self.world().checks;
        checks.order.begin_anew();
        checks.excuses.has_lost_decisions = true;
    }

    pub fn brokers(&self) -> Vec<BrokerId> {
        self.world().brokers().collect()
    }

    pub fn any_broker(&self) -> BrokerId {
        let brokers = self.brokers();
        self.roll(|dice| dice.pick(&brokers))
    }

    pub fn all_but(&self, brokers: &[BrokerId]) -> Vec<BrokerId> {
        self.world().brokers().filter(|broker| !brokers.contains(broker)).collect()
    }

    /// The broker and those that share its rack.
    pub fn rack_of(&self, broker: BrokerId) -> Vec<BrokerId> {
        let world = self.world();
        world.brokers().filter(|&other| world.rack_of(other) == world.rack_of(broker)).collect()
    }

    pub fn is_up(&self, broker: BrokerId) -> bool {
        self.world().process(broker).is_some()
    }

    pub fn voters(&self) -> Vec<BrokerId> {
        self.world().voters()
    }

    /// Of those that take themselves for it, the one of the newest term.
    pub fn controller(&self) -> Option<BrokerId> {
        let world = self.world();
        let statuses =
            world.brokers().filter_map(|broker| Some((broker, world.process(broker)?.control.status())));
        let claims = statuses.filter(|(broker, status)| status.controller == Some(*broker));
        claims.max_by_key(|(_, status)| status.term).map(|(broker, _)| broker)
    }

    /// The newest metadata that any broker has applied.
    pub fn image(&self) -> Image {
        self.world().checks.order.newest.clone()
    }

    /// The metadata by which this broker leads and follows. `None` while it is down.
    pub fn image_of(&self, broker: BrokerId) -> Option<Image> {
        Some(self.world().process(broker)?.data.replicas().image().clone())
    }

    /// What the broker has carried since it started, as of a second or two ago.
    pub fn traffic_of(&self, broker: BrokerId) -> shoal_node::Traffic {
        self.load_of(broker).traffic
    }

    /// As of its last health check.
    pub fn load_of(&self, broker: BrokerId) -> shoal_node::Load {
        let world = self.world();
        let process = world.process(broker).expect("the broker runs");
        process.control.sample(shoal_base::Moment::START).load
    }

    /// In the newest metadata.
    pub fn state_of(&self, partition: &TopicPartition) -> Option<Partition> {
        let world = self.world();
        world.checks.order.newest.partition(world.id_of(partition)?).cloned()
    }

    pub fn leader_of(&self, partition: &TopicPartition) -> Option<BrokerId> {
        self.state_of(partition)?.leader
    }

    /// Of every topic that was created, and that nobody has asked to delete. Those that were waived are left out.
    pub fn partitions(&self) -> Vec<TopicPartition> {
        let checks = &self.world().checks;
        let of_topic = |name: &std::rc::Rc<str>| {
            let Some(topic) = checks.order.newest.topic_named(name) else {
                broken!(OneOrder, "topic {name} was created, and is gone")
            };
            let name = name.clone();
            (0..topic.partitions.len() as i32).map(move |index| TopicPartition { topic: name.clone(), index })
        };
        checks.ledger.open_topics().flat_map(of_topic).filter(|it| !checks.ledger.is_closed(it)).collect()
    }
}
