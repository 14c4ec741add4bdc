//! Producers that offer far more than the links or the followers' disks can carry.
//!
//! Nothing is broken, so nothing is excused: most of the limit is acknowledged, no write is refused, no leader moves, and a
//! light writer never waits for 5 s.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_storage::Limits;
use tracing::info;

use crate::dice::micros;
use crate::promise::broken;
use crate::{BadLink, Dice, Producer, Setup, Sim, Task, TopicPartition, ms, secs};

const LASTS: Duration = secs(20);
/// The throughput is not judged before then.
const SETTLES_IN: Duration = secs(4);
const LEAST_SHARE: f64 = 0.8;
const LONGEST_LIGHT_WAIT: Duration = secs(5);
/// As stock clients have it.
const REQUEST_TIMEOUT: Duration = secs(30);

/// Producers that write to one partition without a pause, and what has become of their writes.
pub struct Writers {
    tasks: Vec<Task>,
    write_bytes: u64,
    acknowledged: Rc<Cell<u64>>,
    longest_wait: Rc<Cell<Duration>>,
}

impl Writers {
    pub fn acknowledged_bytes(&self) -> u64 {
        self.acknowledged.get() * self.write_bytes
    }

    pub fn longest_wait(&self) -> Duration {
        self.longest_wait.get()
    }

    pub fn stop(self, sim: &Sim) {
        self.tasks.into_iter().for_each(|task| sim.cancel(task));
    }
}

impl Sim {
    /// Each has one write of so many bytes in flight, and then pauses.
    pub async fn writers(
        &self,
        partition: &TopicPartition,
        count: usize,
        write_bytes: u64,
        pause: Duration,
    ) -> Writers {
        let (acknowledged, longest_wait) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(Duration::ZERO)));
        let mut producers = Vec::new();
        for _ in 0..count {
            producers.push(self.producer(partition).await);
        }
        let spawn = |mut producer: Producer| {
            let (acknowledged, longest_wait) = (Rc::clone(&acknowledged), Rc::clone(&longest_wait));
            self.spawn(async move |sim| {
                (producer.least_record_bytes, producer.record_bytes) = (write_bytes, write_bytes + 1);
                producer.request_timeout = REQUEST_TIMEOUT;
                loop {
                    let sent = sim.now();
                    producer.write().await;
                    acknowledged.update(|count| count + 1);
                    longest_wait.update(|longest| longest.max(sim.now() - sent));
                    sim.sleep(pause).await;
                }
            })
        };
        Writers { tasks: producers.into_iter().map(spawn).collect(), write_bytes, acknowledged, longest_wait }
    }

    /// Each of the lists has a partition whose producers keep `offered` bytes in flight, and one with a light writer.
    /// The cluster must acknowledge about `limit` bytes a second.
    pub async fn endure_overload(
        &self,
        placements: &[Vec<BrokerId>],
        offered: u64,
        write_bytes: u64,
        limit: u64,
    ) {
        let mut partitions = Vec::new();
        for (number, replicas) in placements.iter().enumerate() {
            for kind in ["heavy", "light"] {
                partitions.push(self.create_partition(&format!("{kind}{number}"), replicas).await);
            }
        }
        self.settle().await;
        let epochs = || Vec::from_iter(partitions.iter().map(|it| self.state_of(it).map(|it| it.epoch)));
        let refusals = || self.world().tally.get("clients: writes refused");
        let (mut light, mut heavy) = (Vec::new(), Vec::new());
        for pair in partitions.chunks(2) {
            light.push(self.writers(&pair[1], 1, 100, ms(200)).await);
        }
        self.sleep(secs(1)).await;
        let (epochs_before, refusals_before, count) =
            (epochs(), refusals(), (offered / write_bytes) as usize);
        for pair in partitions.chunks(2) {
            heavy.push(self.writers(&pair[0], count, write_bytes, ms(0)).await);
        }
        let acknowledged = || heavy.iter().map(Writers::acknowledged_bytes).sum::<u64>();
        self.sleep(SETTLES_IN).await;
        let before = acknowledged();
        self.sleep(LASTS).await;

        let share = (acknowledged() - before) as f64 / (limit * LASTS.as_secs()) as f64;
        let (refused, have_moved) = (refusals() - refusals_before, epochs() != epochs_before);
        let wait = light.iter().map(Writers::longest_wait).max().unwrap_or_default();
        let is_served =
            light.iter().all(|it| it.acknowledged.get() >= LASTS.as_secs() / LONGEST_LIGHT_WAIT.as_secs());
        let figures = format!("{share:.2} of the limit, {refused} refusals, light waits of {wait:?}");
        info!("FIGURES {figures}");
        if share < LEAST_SHARE || refused > 0 || have_moved || wait >= LONGEST_LIGHT_WAIT || !is_served {
            broken!(
                Progress,
                "overload feeds itself: {figures}{}",
                if have_moved { ", and leaders moved" } else { "" }
            );
        }
        heavy.into_iter().chain(light).for_each(|writers| writers.stop(self));
    }
}

/// The machines are quick, and the limits their usual ones. The deciders stay as they were drawn.
pub fn adapt(drawn: Setup) -> Setup {
    let Setup { seed, deciders, place_of_deciders, decider_delay, io_threads, versions, .. } = drawn;
    let usual = Setup { storage: Limits::default(), disk_delay: micros(500), ..Setup::of(3) };
    Setup { seed, deciders, place_of_deciders, decider_delay, io_threads, versions, ..usual }
}

pub async fn story(sim: Sim) {
    info!("{:?}", sim.world().setup);
    sim.heal();
    sim.settle().await;
    let dice = &mut Dice::new(sim.roll(Dice::seed));
    let (rate, queue) = (dice.scale(1 << 20, 3 << 20), dice.pick(&[ms(20), ms(100), ms(400)]));
    let link = BadLink {
        delay: dice.span(ms(1), ms(20)),
        bytes_per_second: Some(rate as u32),
        queue: Some(queue),
        loss: 0.0,
    };
    sim.brokers().into_iter().for_each(|broker| sim.set_uplink(broker, link));
    let rotated = |by| Vec::from_iter(sim.brokers().into_iter().cycle().skip(by).take(3));
    let placements = Vec::from_iter((0..dice.pick(&[1, 3])).map(rotated));
    let limit = placements.len() as u64 * rate / 2;
    sim.endure_overload(&placements, 4 * rate, dice.scale(rate / 40, rate / 8), limit).await;
    sim.heal();
    sim.audit().await;
}
