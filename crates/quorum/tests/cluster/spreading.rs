//! Times here are simulated: a message takes 0.5 to 1.5 ms whatever its size, and a sync 2 to 6 ms.

use std::time::Duration;

use shoal_base::{PartitionId, TopicId};
use shoal_metadata::{BrokerState, Partition, Record};

use crate::world::{World, id, ms};

fn fence(brokers: &[usize]) -> Vec<Record> {
    brokers.iter().map(|n| Record::HealthChanged(id(*n), BrokerState::Fenced.into())).collect()
}

#[track_caller]
fn time_to_reach_all(world: &mut World, decision: i64, limit: Duration) -> Duration {
    world.until(limit, |world| {
        let is_paused = |n: usize| world.machines[n].paused_until > world.now;
        world.running().all(|(n, _)| is_paused(n) || world.has_applied(n, decision))
    })
}

#[test]
fn the_entry_that_fences_the_controllers_rack_waits_for_no_timeout() {
    for size in [9, 300, 1000] {
        let mut world = World::formed(1, size, 5);
        let old = world.leader().unwrap();
        let rack: Vec<_> = (0..size).filter(|n| n % 3 == old % 3).collect();
        rack.iter().for_each(|n| world.cut_power(*n));
        (0..5).for_each(|n| world.report_lost(n, old, ms(0)));
        world.until(ms(100), |world| world.leader().is_some());
        let decision = world.commit(fence(&rack));
        // The shortest timeout in spreading is 25 ms.
        println!("{size} brokers: {:?} after the commit", time_to_reach_all(&mut world, decision, ms(20)));
        assert!(world.is_settled());
    }
}

#[test]
fn the_entry_that_fences_any_rack_needs_no_new_connection() {
    for lost in 0..3 {
        let mut world = World::formed(1, 120, 5);
        let take_connections = |world: &mut World| {
            Vec::from_iter(world.machines.iter_mut().map(|it| std::mem::take(&mut it.sent_to)))
        };
        take_connections(&mut world);
        world.run(ms(30_000));
        let old = world.leader().unwrap();
        let (rack, survivors): (Vec<_>, Vec<_>) = (0..120).partition(|n| n % 3 == lost);
        rack.iter().for_each(|n| world.cut_power(*n));
        let tell_of_the_controller = |world: &mut World, whom: &[usize]| {
            whom.iter().filter(|_| rack.contains(&old)).for_each(|n| world.report_lost(*n, old, ms(0)));
        };
        tell_of_the_controller(&mut world, &[0, 1, 2, 3, 4]);
        world.until(ms(100), |world| world.leader().is_some());
        let open = take_connections(&mut world);

        let decision = world.commit(fence(&rack));
        tell_of_the_controller(&mut world, &survivors);
        time_to_reach_all(&mut world, decision, ms(20));
        for (n, used) in take_connections(&mut world).iter().enumerate() {
            assert_eq!(used.difference(&open[n]).next(), None, "from broker {n}");
        }
    }
}

#[test]
fn a_stalled_relay_delays_its_subtree_only_briefly() {
    let mut world = World::formed(1, 300, 5);
    let voter = (world.leader().unwrap() + 1) % 5;
    for stalled in [voter, 7, 20] {
        world.machines[stalled].paused_until = world.now + ms(2000);
    }
    let decision = world.commit(vec![]);
    println!("{:?} after the commit", time_to_reach_all(&mut world, decision, ms(200)));
}

#[test]
fn a_large_entry_costs_the_leader_a_few_compressed_copies() {
    let mut world = World::formed(1, 60, 5);
    let partition = |n: usize| Partition::new([n * 7, n * 11 + 1, n * 13 + 2].map(|n| id(n % 300)));
    let change =
        |n| Record::PartitionChanged(PartitionId { topic: TopicId(0), index: n as u32 }, partition(n));
    let records: Vec<_> = (0..40_000).map(change).collect();
    let plain = shoal_base::encode(&records).len();
    let leader = world.leader().unwrap();
    let sent = |world: &World| {
        (world.machines[leader].sent_bytes, world.machines.iter().map(|it| it.sent_bytes).sum())
    };
    let before: (usize, usize) = sent(&world);
    let decision = world.commit(records);
    time_to_reach_all(&mut world, decision, ms(20));
    let (by_leader, by_all) = (sent(&world).0 - before.0, sent(&world).1 - before.1);
    println!("{plain} bytes plain, {} a broker, {by_leader} from the leader", by_all / 59);
    assert!(by_all / 59 < plain / 2 && by_leader < 13 * by_all / 59);
}

#[test]
fn an_idle_broker_sends_a_few_messages_a_second() {
    let mut world = World::formed(1, 300, 5);
    world.run(ms(2000));
    world.machines.iter_mut().for_each(|machine| machine.sent_messages = 0);
    world.run(ms(60_000));
    let rates: Vec<_> = world.machines.iter().map(|machine| machine.sent_messages as f64 / 60.0).collect();
    let mean = rates.iter().sum::<f64>() / 300.0;
    println!("{mean:.1} a second on average, {:.0} from the leader", rates[world.leader().unwrap()]);
    assert!(mean < 4.0);
}

#[test]
fn a_fenced_broker_keeps_up() {
    let mut world = World::formed(1, 9, 3);
    world.isolate(&[8]);
    world.commit(fence(&[8]));
    world.run(ms(100));
    world.cuts.clear();
    world.settle();
    let decision = world.commit(vec![]);
    time_to_reach_all(&mut world, decision, ms(1000));
}

#[test]
fn gossip_prompts_a_pull() {
    let mut world = World::formed(1, 9, 3);
    world.isolate(&[8]);
    let decision = world.commit(vec![]);
    world.run(ms(20));
    world.cuts.clear();
    let (index, at) = (world.ledger.newest_index(), world.machines[7].process.as_ref().unwrap().me);
    world.with(8, |process, now| process.quorum.handle_newer_index(now, index, at));
    time_to_reach_all(&mut world, decision, ms(100));
}

#[test]
fn brokers_that_are_cut_off_together_soon_name_no_controller() {
    let mut world = World::formed(1, 30, 5);
    let leader = world.leader().unwrap();
    let minority: Vec<_> = (0..30).filter(|n| n % 3 == leader % 3).collect();
    world.isolate(&minority);
    let has_controller = |world: &World, n| world.quorum(n).status(world.time()).controller.is_some();
    world.until(ms(4000), |world| (0..30).all(|n| has_controller(world, n) != minority.contains(&n)));
    world.run(ms(20_000));
    assert!((0..30).all(|n| has_controller(&world, n) != minority.contains(&n)));
    world.cuts.clear();
    world.until(ms(1000), World::is_settled);
}
