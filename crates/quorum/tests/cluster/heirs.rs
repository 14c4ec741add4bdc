
/// Seed 5010288 at 88dcde9e. There the log came from a backup, and here the runs die before anybody has heard them.
#[test]
fn late_messages_of_runs_that_the_log_does_not_know_do_not_pass_for_a_blackout() {
    let (mut world, voters) = formed::<3>();
    let beacons = voters.map(|n| {
        world.cut_power(n);
        world.held.extend((0..3).map(|to| ((n, to), Vec::new())));
        world.start(n);
        world.run(ms(700));
        world.cut_power(n);
        let sent = std::mem::take(&mut world.held).into_values().flatten();
        let beacon = sent.min_by_key(|it| if let Event::Message(.., bytes) = it { bytes.len() } else { usize::MAX });
        world.start(n);
        world.settle();
        (n, beacon.unwrap())
    });
    let deposed = world.leader().unwrap();
    world.isolate(&[deposed]);
    world.until(ms(10_000), |world| world.leader().is_some_and(|it| it != deposed));
    world.cuts.clear();
    world.settle();
    let leader = world.leader().unwrap();
    for (n, beacon) in beacons.into_iter().filter(|it| it.0 != leader) {
        world.held.insert((n, leader), vec![beacon]);
        world.release(n, leader);
    }
    for _ in 0..300 {
        world.run(ms(1));
        assert!(world.leader() == Some(leader) && !world.quorum(leader).may_have_gone_back());
    }
}
