//! One slow broker does not set everyone's wait, and nobody is blamed for what ails all.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{BrokerState, ReplicaState};
use shoal_sim::{
    BadLink, Drive, JobKind, NewTopic, Setup, Sim, Task, TopicPartition, Weather, ms, script, secs,
};
use shoal_storage::Limits;

use crate::cast::*;

/// Each partition is written to this often, however long earlier writes take.
const WRITE_EVERY: Duration = ms(25);
/// It has no vote in a cluster of nine.
pub const BYSTANDER: BrokerId = BrokerId(7);

#[derive(Clone, Copy, Debug)]
pub enum Illness {
    /// The process stops for the first time, and runs for the second.
    Stutter(u64, u64),
    /// Each job of its disks takes up to so many milliseconds more.
    Disk(u64),
    Delay(u64),
    Loss(f64),
    /// Bytes a second.
    Cap(u32),
}

impl Illness {
    /// Lasts until the task is cancelled and the cluster healed.
    pub fn befall(self, sim: &Sim, victim: BrokerId) -> Task {
        let well = BadLink::default();
        sim.spawn(async move |sim| match self {
            Self::Stutter(off, on) => sim.stutter(victim, ms(off), ms(on)).await,
            Self::Disk(more) => Drive::BOTH.iter().for_each(|&drive| sim.slow_disk(victim, drive, ms(more))),
            Self::Delay(delay) => sim.set_uplink(victim, BadLink { delay: ms(delay), ..well }),
            Self::Loss(loss) => sim.set_uplink(victim, BadLink { loss, ..well }),
            Self::Cap(rate) => sim.set_uplink(victim, BadLink { bytes_per_second: Some(rate), ..well }),
        })
    }
}

/// One write: its partition's place in [`Load::partitions`], when it was due, and how long it waited.
type Wait = (usize, Duration, Duration);

pub struct Load {
    pub partitions: Vec<TopicPartition>,
    waits: Rc<RefCell<Vec<Wait>>>,
    /// How many records each write has.
    pub records: Rc<Cell<u32>>,
    writers: Vec<Task>,
}

impl Load {
    /// Each broker leads two partitions, with a follower in each other rack.
    async fn everywhere(sim: &Sim) -> Self {
        let count = sim.brokers().len() as i32;
        let replicas = |first, steps: [i32; 3]| steps.map(|step| BrokerId((first + step) % count));
        let placements =
            (0..count).flat_map(|first| [replicas(first, [0, 1, 2]), replicas(first, [0, 4, 8])]);
        Self::on(sim, placements.collect()).await
    }

    async fn on(sim: &Sim, placements: Vec<[BrokerId; 3]>) -> Self {
        let mut partitions = Vec::new();
        for (place, replicas) in placements.into_iter().enumerate() {
            partitions.push(sim.create_partition(&format!("t{place}"), &replicas).await);
        }
        Self::of(sim, partitions).await
    }

    /// The controller places four partitions for each broker.
    pub async fn placed(sim: &Sim) -> Self {
        let partitions = 4 * sim.brokers().len() as i32;
        let topic = NewTopic { name: "placed".to_owned(), partitions, copies: 3, config: Vec::new() };
        Self::of(sim, sim.create_topic(&topic).await).await
    }

    async fn of(sim: &Sim, partitions: Vec<TopicPartition>) -> Self {
        let mut load = Self {
            partitions: Vec::new(),
            waits: Rc::default(),
            records: Rc::new(Cell::new(1)),
            writers: Vec::new(),
        };
        for (place, partition) in partitions.into_iter().enumerate() {
            let mut producer = sim.producer(&partition).await;
            let (waits, records) = (Rc::clone(&load.waits), Rc::clone(&load.records));
            load.partitions.push(partition);
            load.writers.push(sim.spawn(async move |sim| {
                let mut due = sim.now();
                loop {
                    sim.sleep(due.saturating_sub(sim.now())).await;
                    let writes =
                        1 + (sim.now().saturating_sub(due).as_micros() / WRITE_EVERY.as_micros()) as u32;
                    producer.enqueue(writes * records.get()).await;
                    producer.flush().await;
                    for _ in 0..writes {
                        waits.borrow_mut().push((place, due, sim.now().saturating_sub(due)));
                        due += WRITE_EVERY;
                    }
                }
            }));
        }
        sim.sleep(secs(5)).await;
        load
    }

    /// Of the writes that were due in this time, to the partitions that are asked for, in rising order.
    fn waits(&self, time: Range<Duration>, is_asked_for: impl Fn(&TopicPartition) -> bool) -> Vec<Duration> {
        let asked_for: Vec<_> = self.partitions.iter().map(is_asked_for).collect();
        let all = self.waits.borrow();
        let waits = all.iter().filter(|(place, due, _)| asked_for[*place] && time.contains(due));
        let mut waits: Vec<_> = waits.map(|&(.., wait)| wait).collect();
        waits.sort_unstable();
        waits
    }

    pub fn longest(&self, time: Range<Duration>, is_asked_for: impl Fn(&TopicPartition) -> bool) -> Duration {
        *self.waits(time, is_asked_for).last().expect("there were writes")
    }

    pub fn p99(&self, time: Range<Duration>) -> Duration {
        let waits = self.waits(time, |_| true);
        waits[waits.len() * 99 / 100]
    }

    pub fn share_over(&self, time: Range<Duration>, wait: Duration) -> f64 {
        let waits = self.waits(time, |_| true);
        1.0 - waits.partition_point(|&it| it <= wait) as f64 / waits.len() as f64
    }

    /// The median of each second's 99th percentile.
    fn typical_p99(&self, from: Duration, seconds: u64) -> Duration {
        let p99 = |second| {
            let waits = self.waits(from + secs(second)..from + secs(second + 1), |_| true);
            waits[waits.len() * 99 / 100]
        };
        let mut p99s: Vec<_> = (0..seconds).map(p99).collect();
        p99s.sort_unstable();
        p99s[p99s.len() / 2]
    }

    pub fn stop(self, sim: &Sim) {
        self.writers.into_iter().for_each(|writer| sim.cancel(writer));
    }
}

pub fn nine() -> Setup {
    Setup { storage: Limits::default(), ..Setup::of(9) }
}

fn is_demoted(sim: &Sim, broker: BrokerId) -> bool {
    matches!(sim.image().broker_state(broker), Some(BrokerState::Slow(_)))
}

fn lags(sim: &Sim, broker: BrokerId) -> bool {
    sim.image().broker_state(broker).and_then(BrokerState::lag).is_some()
}

/// Counts every change of every partition's leader.
pub fn leaders_moved(sim: &Sim) -> i32 {
    sim.image().partitions().map(|(_, partition)| partition.epoch.0).sum()
}

pub fn leads_anything(sim: &Sim, broker: BrokerId) -> bool {
    sim.image().partitions().any(|(_, partition)| partition.leader == Some(broker))
}

/// Within `limit` the victims lead nothing, and from then on a typical second is much like one before they fell ill.
async fn is_routed_around(sim: &Sim, illness: Illness, victims: &[BrokerId], limit: Duration) {
    let load = Load::everywhere(sim).await;
    let (began, before) = (sim.now(), load.typical_p99(sim.now() - secs(4), 3));
    let faults: Vec<_> = victims.iter().map(|&victim| illness.befall(sim, victim)).collect();
    sim.expect_throughout(secs(3), "no leader moves for what may be a stall", || leaders_moved(sim) == 0)
        .await;
    let are_relieved = || victims.iter().all(|&victim| !leads_anything(sim, victim));
    sim.expect(limit - secs(3), "they lead nothing", are_relieved).await;
    let relieved = sim.now();
    sim.expect_throughout(secs(12), "they stay relieved", are_relieved).await;

    let (after, longest) =
        (load.typical_p99(relieved + secs(2), 8), load.longest(began..sim.now(), |_| true));
    let took = relieved - began;
    println!(
        "FIGURES {illness:?} {victims:?}: relieved in {took:.1?}, p99 {before:.1?} to {after:.1?}, longest {longest:.0?}"
    );
    assert!(after <= before * 3 / 2, "{illness:?}: from {before:?} to {after:?}");
    assert!(longest <= if matches!(illness, Illness::Cap(_)) { secs(8) } else { secs(1) }, "{longest:?}");
    assert!(sim.all_but(victims).into_iter().all(|other| !is_demoted(sim, other)));
    faults.into_iter().for_each(|fault| sim.cancel(fault));
    load.stop(sim);
}

#[test]
fn a_broker_that_stays_slow_in_any_way_is_routed_around() {
    use Illness::{Cap, Delay, Disk, Loss, Stutter};
    for illness in [Stutter(100, 50), Disk(100), Delay(50), Loss(0.05), Cap(12_000)] {
        script(nine(), async move |sim| is_routed_around(sim, illness, &[BYSTANDER], secs(8)).await);
    }
}

#[test]
fn so_is_one_that_stutters_rarely() {
    script(nine(), async |sim| {
        is_routed_around(sim, Illness::Stutter(150, 1800), &[BYSTANDER], secs(25)).await
    });
}

#[test]
fn one_that_costs_writers_only_a_few_milliseconds_is_left_alone() {
    for illness in [Illness::Stutter(40, 400), Illness::Disk(15), Illness::Delay(8)] {
        script(nine(), async move |sim| {
            let load = Load::everywhere(sim).await;
            let fault = illness.befall(sim, BYSTANDER);
            sim.expect_throughout(secs(15), "it never lags", || !lags(sim, BYSTANDER)).await;
            sim.cancel(fault);
            load.stop(sim);
        });
    }
}

#[test]
fn so_are_two_at_once() {
    let rack_mates = [BrokerId(4), BYSTANDER];
    script(nine(), async move |sim| {
        is_routed_around(sim, Illness::Stutter(100, 50), &rack_mates, secs(8)).await
    });
}

#[test]
fn a_partition_that_has_both_of_two_slow_brokers_gets_a_new_copy() {
    script(nine(), async |sim| {
        let topic = NewTopic { name: "placed".to_owned(), partitions: 27, copies: 3, config: Vec::new() };
        let load = Load::of(sim, sim.create_topic(&topic).await).await;
        let before = load.typical_p99(sim.now() - secs(4), 3);
        let victims: Vec<_> = sim.state_of(&load.partitions[0]).unwrap().brokers().take(2).collect();
        let faults: Vec<_> = victims.iter().map(|&it| Illness::Stutter(100, 50).befall(sim, it)).collect();
        let are_out =
            || sim.image().partitions().all(|(_, it)| it.in_sync().all(|id| !victims.contains(&id)));
        sim.expect(secs(10), "they are in no ISR", are_out).await;
        sim.sleep(secs(6)).await;
        assert!(load.typical_p99(sim.now() - secs(5), 4) <= before * 3 / 2);
        faults.into_iter().for_each(|fault| sim.cancel(fault));
        load.stop(sim);
    });
}

#[test]
fn so_is_a_slow_controller_which_also_loses_its_office() {
    for (brokers, illness) in [
        (9, Illness::Stutter(100, 50)),
        (9, Illness::Delay(50)),
        (9, Illness::Cap(12_000)),
        (3, Illness::Disk(100)),
    ] {
        script(Setup { brokers, ..nine() }, async move |sim| {
            let controller = sim.controller().unwrap();
            is_routed_around(sim, illness, &[controller], secs(8)).await;
            assert_ne!(sim.controller(), Some(controller));
        });
    }
}

async fn stall_for_two_seconds(sim: &Sim, load: &Load, victim: BrokerId) {
    let (began, is_controller) = (sim.now(), sim.controller() == Some(victim));
    sim.pause(victim);
    let is_done_without =
        |it| sim.leader_of(it) == Some(victim) || sim.state_of(it).unwrap().in_sync().all(|id| id != victim);
    // Only a second of silence is worth an election.
    let limit = if is_controller { ms(1100) } else { ms(600) };
    sim.expect(limit, "the partitions that it follows do without it", || {
        load.partitions.iter().all(is_done_without)
    })
    .await;
    sim.sleep(began + secs(2) - sim.now()).await;
    sim.resume(victim);
    sim.sleep(secs(5)).await;
    let longest = load.longest(began - ms(100)..sim.now(), |it| sim.leader_of(it) != Some(victim));
    println!("FIGURES stall of {victim}: {longest:.2?}");
    // After a second the producer times out, and may then ask the stalled broker who leads for half a second more.
    let limit = if is_controller { limit + ms(500) } else { limit };
    assert!(longest <= limit, "{longest:?} for b{victim}");
    assert_eq!(leaders_moved(sim), 0);
    assert!(load.partitions.iter().all(|it| sim.state_of(it).unwrap().in_sync().count() == 3));
}

#[test]
fn a_stall_moves_no_leader_and_the_partitions_that_it_follows_soon_do_without_it() {
    script(nine(), async |sim| {
        let [controller, voter, ..] = voters::<5>(sim).await;
        let load = Load::everywhere(sim).await;
        for victim in [BYSTANDER, voter, controller] {
            stall_for_two_seconds(sim, &load, victim).await;
        }
        load.stop(sim);
    });
}

#[test]
fn nor_does_it_when_there_is_a_single_partition() {
    script(Setup::of(3), async |sim| {
        let [controller, voter, leader] = voters(sim).await;
        let load = Load::on(sim, vec![[leader, voter, controller]]).await;
        for victim in [voter, controller] {
            stall_for_two_seconds(sim, &load, victim).await;
        }
        load.stop(sim);
    });
}

#[test]
fn stalls_of_two_seconds_do_not_add_up_to_slowness() {
    script(nine(), async |sim| {
        let load = Load::everywhere(sim).await;
        let fault = Illness::Stutter(2000, 300).befall(sim, BYSTANDER);
        sim.expect_throughout(secs(40), "no leader moves", || leaders_moved(sim) == 0).await;
        sim.cancel(fault);
        load.stop(sim);
    });
}

#[test]
fn a_topic_that_needs_three_copies_keeps_a_lagging_one() {
    script(nine(), async |sim| {
        let load = Load::everywhere(sim).await;
        let strict = load.partitions[10].clone();
        assert_eq!(replica_state(sim, &strict, BYSTANDER), ReplicaState::Trusted);
        sim.configure_topic(&strict.topic, &[("min.insync.replicas", "3".into())]).await;
        sim.pause(BYSTANDER);
        let is_kept = || replica_state(sim, &strict, BYSTANDER) == ReplicaState::Trusted;
        sim.expect_throughout(secs(1), "it stays in that ISR", is_kept).await;
        assert!(lags(sim, BYSTANDER));
        load.stop(sim);
    });
}

#[test]
fn a_slow_broker_is_taken_back_at_once_when_a_rack_is_lost() {
    for illness in [Illness::Stutter(100, 50), Illness::Delay(150)] {
        script(nine(), async move |sim| {
            let load = Load::everywhere(sim).await;
            let fault = illness.befall(sim, BYSTANDER);
            sim.expect(secs(8), "it is demoted", || is_demoted(sim, BYSTANDER)).await;
            sim.sleep(secs(2)).await;
            let began = sim.now();
            sim.rack_of(BrokerId(0)).into_iter().for_each(|broker| sim.cut_power(broker));
            let live_isr = |it| sim.state_of(it).unwrap().in_sync().filter(|&id| sim.is_up(id)).count();
            sim.expect(secs(2), "every ISR has two live members", || {
                load.partitions.iter().all(|it| live_isr(it) == 2)
            })
            .await;
            let took = sim.now() - began;
            sim.sleep(secs(12)).await;
            let longest = load.longest(began..began + secs(8), |_| true);
            println!("FIGURES rack lost with {illness:?}: writable in {took:.0?}, longest {longest:.0?}");
            assert!(longest <= secs(3), "{longest:?}");
            sim.cancel(fault);
            load.stop(sim);
        });
    }
}

/// Only two replicas hold the newest writes. One of them forgets, and the other loses power.
#[test]
fn nothing_is_lost_when_a_disk_rolls_back_while_a_slow_broker_is_out() {
    for (forgets, loses_power) in [(A, B), (B, A)] {
        apart(async move |sim| {
            let load = Load::on(sim, vec![[A, B, C]]).await;
            let partition = load.partitions[0].clone();
            let backup = sim.copy_disks(forgets);
            Illness::Disk(200).befall(sim, C);
            let is_out = || lags(sim, C) && replica_state(sim, &partition, C) == ReplicaState::Behind;
            sim.expect(secs(2), "the slow one is out", is_out).await;
            sim.sleep(secs(1)).await;
            sim.restore(&backup, Drive::BOTH);
            sim.cut_power(loses_power);
            sim.start(forgets);
            sim.sleep(secs(8)).await;
            sim.start(loses_power);
            let mut producer = sim.producer(&partition).await;
            sim.within(FAILOVER, "writes resume", producer.write()).await;
            load.stop(sim);
        });
    }
}

#[test]
fn leadership_returns_once_it_is_well_and_later_after_a_relapse() {
    script(Setup { brokers: 3, ..nine() }, async |sim| {
        let [.., victim] = voters::<3>(sim).await;
        let others = sim.all_but(&[victim]);
        let load = Load::on(sim, vec![[victim, others[0], others[1]]]).await;
        let mut waits = Vec::new();
        for _ in 0..2 {
            Illness::Delay(60).befall(sim, victim);
            sim.sleep(secs(40)).await;
            assert!(is_demoted(sim, victim));
            sim.heal();
            let healed = sim.now();
            sim.expect(secs(100), "it leads again", || leads_anything(sim, victim)).await;
            waits.push(sim.now() - healed);
        }
        assert!(waits[0] < secs(25) && waits[1] > 2 * waits[0], "{waits:?}");
        load.stop(sim);
    });
}

#[test]
fn a_partition_that_makes_any_leader_slow_moves_once_and_no_more() {
    script(nine(), async |sim| {
        let load = Load::everywhere(sim).await;
        let hot = load.partitions[2 * BYSTANDER.0 as usize].clone();
        let (until, mut leaders) = (sim.now() + secs(40), Vec::new());
        while sim.now() < until {
            let leader = sim.leader_of(&hot).unwrap();
            leaders.push(leader);
            sim.timeout(ms(200), sim.stutter(leader, ms(110), ms(90))).await;
            sim.resume(leader);
        }
        leaders.dedup();
        assert_eq!(leaders.len(), 2, "{leaders:?}");
        load.stop(sim);
    });
}

#[test]
fn no_leader_moves_when_none_is_slow_or_all_are() {
    use Illness::{Cap, Delay, Disk, Loss, Stutter};
    let illnesses = [
        None,
        None,
        Some(Stutter(60, 200)),
        Some(Disk(40)),
        Some(Delay(20)),
        Some(Loss(0.02)),
        Some(Cap(20_000)),
    ];
    for (seed, illness) in illnesses.into_iter().cycle().take(14).enumerate() {
        let (brokers, disk_delay) = ([9, 3, 6][seed % 3], ms(1 + 5 * (seed as u64 % 4)));
        script(Setup { seed: seed as u64, brokers, disk_delay, ..nine() }, async move |sim| {
            let load = Load::everywhere(sim).await;
            let mut faults = Vec::new();
            for broker in sim.brokers() {
                faults.extend(illness.map(|illness| illness.befall(sim, broker)));
                sim.sleep(ms(70)).await;
            }
            sim.set_weather(Weather { straggling: 0.001, straggle: ms(30), ..Weather::default() });
            for burst in [1, 6, 1, 1].into_iter().cycle().take(12) {
                load.records.set(burst);
                sim.sleep(secs(2)).await;
            }
            println!("FIGURES all of {brokers} with {illness:?}: lagged {} times", times_lagged(sim));
            assert_eq!(leaders_moved(sim), 0, "seed {seed}, {illness:?}");
            faults.into_iter().for_each(|fault| sim.cancel(fault));
            load.stop(sim);
        });
    }
}

#[test]
fn nor_when_more_are_slow_than_may_be_out() {
    script(nine(), async |sim| {
        let load = Load::everywhere(sim).await;
        sim.rack_of(BYSTANDER).into_iter().for_each(|broker| _ = Illness::Delay(60).befall(sim, broker));
        sim.expect_throughout(secs(15), "no leader moves", || leaders_moved(sim) == 0).await;
        load.stop(sim);
    });
}

#[test]
fn nor_when_they_are_in_different_racks() {
    script(nine(), async |sim| {
        let load = Load::placed(sim).await;
        [3, 4, 5].into_iter().for_each(|broker| _ = Illness::Delay(60).befall(sim, BrokerId(broker)));
        sim.expect_throughout(secs(12), "no leader moves", || leaders_moved(sim) == 0).await;
        load.stop(sim);
    });
}

#[test]
fn nor_when_a_whole_rack_is_slow_that_could_be_out() {
    script(Setup { brokers: 6, ..nine() }, async |sim| {
        let load =
            Load::on(sim, [[0, 1, 2], [1, 3, 5], [3, 4, 2], [4, 0, 5]].map(|it| it.map(BrokerId)).into())
                .await;
        let everywhere = Load::placed(sim).await;
        sim.rack_of(BrokerId(2)).into_iter().for_each(|broker| _ = Illness::Delay(80).befall(sim, broker));
        sim.expect_throughout(secs(12), "no leader moves", || leaders_moved(sim) == 0).await;
        assert!(sim.image().partitions().all(|(_, it)| it.in_sync().count() == 3));
        [load, everywhere].into_iter().for_each(|load| load.stop(sim));
    });
}

/// Only the leader sends the follower anything, and the other follower has more peers than it would time by itself.
#[test]
fn a_slow_follower_of_one_leader_is_found_too() {
    script(nine(), async |sim| {
        let placements = [[0, 1, 7], [1, 2, 3], [1, 4, 5]];
        let load = Load::on(sim, placements.map(|it| it.map(BrokerId)).into()).await;
        Illness::Disk(200).befall(sim, BYSTANDER);
        sim.expect(secs(5), "it lags", || lags(sim, BYSTANDER)).await;
        load.stop(sim);
    });
}

/// Round trips are long, and a lost packet costs a multiple of them, as on a saturated network.
#[test]
fn when_everybody_is_slow_a_copy_is_lost_only_if_leaders_are_told_to_be_impatient() {
    let short_percent = ["2300", "250"].map(|patience| {
        let share = Rc::new(Cell::new(0));
        let seen = Rc::clone(&share);
        script(Setup { brokers: 6, ..nine() }, async move |sim| {
            sim.configure_cluster(&[("follower.lag.max.ms", patience.into())]).await;
            let load = Load::placed(sim).await;
            let link = BadLink { delay: ms(14), loss: 0.03, ..BadLink::default() };
            sim.brokers().into_iter().for_each(|broker| sim.set_uplink(broker, link));
            let (began, mut short) = (sim.now(), 0);
            for _ in 0..100 {
                sim.sleep(ms(200)).await;
                short += sim.image().partitions().filter(|(_, it)| it.in_sync().count() < 3).count();
            }
            let waits = load.waits(began..sim.now() - secs(2), |_| true);
            let (p99, short) = (waits[waits.len() * 99 / 100], short / load.partitions.len());
            println!("FIGURES leaders wait {patience} ms: {short}% of partitions short, p99 {p99:.0?}");
            seen.set(short);
            load.stop(sim);
        });
        share.get()
    });
    assert!(short_percent[0] == 0 && short_percent[1] > 0, "{short_percent:?}");
}

#[test]
fn the_operator_says_what_wait_is_harm() {
    for (tolerated_ms, illness, is_harm) in
        [(10, Illness::Stutter(30, 100), true), (200, Illness::Stutter(100, 50), false)]
    {
        script(nine(), async move |sim| {
            sim.configure_cluster(&[("slow.broker.wait.ms", tolerated_ms.to_string())]).await;
            let load = Load::everywhere(sim).await;
            let fault = illness.befall(sim, BYSTANDER);
            sim.sleep(secs(20)).await;
            assert_eq!((lags(sim, BYSTANDER), is_demoted(sim, BYSTANDER)), (is_harm, is_harm));
            sim.cancel(fault);
            load.stop(sim);
        });
    }
}

#[test]
fn a_blip_of_slowness_moves_no_leader() {
    script(nine(), async |sim| {
        let load = Load::everywhere(sim).await;
        Illness::Disk(200).befall(sim, BYSTANDER);
        sim.sleep(ms(2500)).await;
        assert!(lags(sim, BYSTANDER));
        Drive::BOTH.iter().for_each(|&drive| sim.repair_disk(BYSTANDER, drive));
        sim.expect(secs(4), "it is back", || !lags(sim, BYSTANDER)).await;
        assert_eq!(leaders_moved(sim), 0);
        load.stop(sim);
    });
}

/// How often any broker has been found to lag.
pub fn times_lagged(sim: &Sim) -> usize {
    sim.image().events().filter(|it| it.text.contains(" lags: ")).count()
}

#[test]
fn one_that_stalls_every_few_seconds_stays_out_until_that_stops() {
    for illness in [Illness::Stutter(2000, 3000), Illness::Stutter(700, 6000)] {
        script(nine(), async move |sim| {
            let load = Load::everywhere(sim).await;
            let (began, fault) = (sim.now(), illness.befall(sim, BYSTANDER));
            sim.sleep(secs(60)).await;
            let longest =
                load.longest(began + secs(10)..sim.now(), |it| sim.leader_of(it) != Some(BYSTANDER));
            println!("FIGURES {illness:?}: lagged {} times, longest {longest:.0?}", times_lagged(sim));
            assert_eq!((times_lagged(sim), leaders_moved(sim)), (2, 0));
            sim.cancel(fault);
            sim.resume(BYSTANDER);
            sim.expect(secs(17), "it is back", || !lags(sim, BYSTANDER)).await;
            load.stop(sim);
        });
    }
}

/// Were it to lag, it would leave the ISRs of all the leaders that it does reach.
#[test]
fn one_that_only_two_of_many_peers_wait_for_is_not_blamed() {
    script(Setup { brokers: 18, ..nine() }, async |sim| {
        let load = Load::placed(sim).await;
        let followed = load.partitions.iter().map(|it| sim.state_of(it).unwrap());
        let leaders = followed.filter(|it| it.replica(BYSTANDER).is_some()).filter_map(|it| it.leader);
        let leaders: BTreeSet<_> = leaders.filter(|&it| it != BYSTANDER).collect();
        sim.cut(&[BYSTANDER], &Vec::from_iter(leaders.into_iter().take(2)));
        sim.sleep(secs(4)).await;
        assert_eq!(times_lagged(sim), 0);
        load.stop(sim);
    });
}

/// Simulated disks have no limit of throughput, so its WAL is slowed for just as long as it takes in old records.
#[test]
fn one_whose_disk_is_busy_with_catching_up_is_not_blamed() {
    script(Setup { brokers: 3, ..nine() }, async |sim| {
        let [one, other, victim] = voters(sim).await;
        let load = Load::on(sim, vec![[one, other, victim], [other, one, victim]]).await;
        sim.crash(victim);
        for partition in &load.partitions {
            let mut producer = sim.producer(partition).await;
            producer.record_bytes = 30_000;
            for _ in 0..80 {
                producer.enqueue(100).await;
                producer.flush().await;
            }
        }
        sim.start(victim);
        sim.delay_jobs(victim, JobKind::Wal, ms(45));
        let is_back =
            || load.partitions.iter().any(|it| replica_state(sim, it, victim) == ReplicaState::Trusted);
        sim.expect(secs(30), "it has caught up", is_back).await;
        assert_eq!(times_lagged(sim), 0);
        load.stop(sim);
    });
}

/// Only this leader has trouble with the follower, so no record keeps that one out.
#[test]
fn a_follower_whose_link_keeps_failing_is_taken_back_ever_later() {
    script(nine(), async |sim| {
        sim.configure_cluster(&[("follower.lag.max.ms", "250".into())]).await;
        let load = Load::on(sim, vec![[A, B, C]]).await;
        let began = sim.now();
        while sim.now() < began + secs(60) {
            sim.cut(&[A], &[C]);
            sim.sleep(ms(400)).await;
            sim.repair(&[A], &[C]);
            sim.sleep(ms(400)).await;
        }
        let waits = load.waits(began..sim.now() - secs(3), |_| true);
        let p90 = waits[waits.len() * 9 / 10];
        assert!(p90 < ms(40), "{p90:?}");
        load.stop(sim);
    });
}

/// The machines then get so busy that it is no longer slow by the standard of the others.
#[test]
fn a_slow_broker_stays_ready_while_it_rejoins() {
    for (victim, slow_for) in [(BrokerId(1), secs(2)), (BrokerId(2), secs(5))] {
        script(Setup { brokers: 3, ..nine() }, async move |sim| {
            let load = Load::placed(sim).await;
            let fault = Illness::Delay(100).befall(sim, victim);
            let are_ready = || sim.brokers().into_iter().all(|broker| sim.unready(broker).is_none());
            sim.expect_throughout(slow_for, "all are ready", are_ready).await;
            assert!(lags(sim, victim));
            sim.brokers().into_iter().for_each(|broker| sim.slow_disk(broker, Drive::Logs, ms(60)));
            sim.expect_throughout(secs(10), "all are ready", are_ready).await;
            assert!(!lags(sim, victim));
            sim.cancel(fault);
            load.stop(sim);
        });
    }
}

#[test]
fn no_broker_leaves_an_isr_while_the_links_of_a_slow_one_are_made_anew() {
    for seed in 0..3 {
        script(Setup { brokers: 3, seed, ..nine() }, async move |sim| {
            let (load, victim) = (Load::placed(sim).await, BrokerId(seed as i32));
            sim.brokers().into_iter().for_each(|broker| sim.slow_disk(broker, Drive::Logs, ms(60)));
            sim.sleep(secs(2)).await;
            let fault = Illness::Delay(100).befall(sim, victim);
            sim.sleep(secs(1)).await;
            sim.reset_connections(victim, 1.0);
            let are_ready = || sim.brokers().into_iter().all(|broker| sim.unready(broker).is_none());
            sim.expect_throughout(secs(3), "all are ready", are_ready).await;
            sim.cancel(fault);
            load.stop(sim);
        });
    }
}

#[test]
fn nor_while_those_of_a_much_slower_one_are() {
    (0..16).for_each(renew_the_links_of_a_much_slower_broker);
}

fn renew_the_links_of_a_much_slower_broker(seed: u64) {
    script(Setup { brokers: 3, seed, ..nine() }, async move |sim| {
        let (load, victim) = (Load::placed(sim).await, BrokerId(1));
        sim.brokers().into_iter().for_each(|broker| sim.slow_disk(broker, Drive::Logs, ms(60)));
        sim.sleep(secs(2)).await;
        let fault = Illness::Delay(500).befall(sim, victim);
        let are_ready = || sim.brokers().into_iter().all(|broker| sim.unready(broker).is_none());
        for _ in 0..3 {
            sim.sleep(secs(1)).await;
            sim.reset_connections(victim, 1.0);
            sim.expect_throughout(secs(5), "slowness fails the readiness of no broker", are_ready).await;
        }
        sim.cancel(fault);
        load.stop(sim);
    });
}
