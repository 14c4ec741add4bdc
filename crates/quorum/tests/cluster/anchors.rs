//! Anchors that were set on false evidence cost time, and never a decision.

use shoal_metadata::{Duty, Record};

use crate::world::{World, address, id, ms};

#[test]
fn a_voter_that_was_taken_for_dead_decides_nothing_with_one_anchor() {
    let mut world = World::formed(1, 3, 3);
    let [leader, forgetful, outsider] = [0, 1, 2].map(|n| (world.leader().unwrap() + n) % 3);
    world.isolate(&[outsider]);
    world.commit(vec![Record::DutyChanged(id(outsider), Duty::Fenced)]);
    world.with(leader, |process, now| process.quorum.handle_knock_refused(now, address(outsider)));
    world.run(ms(500));
    assert_eq!(world.quorum(forgetful).status(world.time()).anchors.len(), 2);
    let copy = world.machines[forgetful].disk.copy();

    world.cuts.clear();
    world.isolate(&[leader]);
    world.run(ms(5000));
    assert_eq!(world.leader(), None);
    assert!(world.quorum(forgetful).waiting_for().unwrap().contains("the quorum has rested on voters"));

    // So there is nothing that the anchors could have forgotten.
    world.cuts.clear();
    world.isolate(&[outsider]);
    world.restart_with(forgetful, copy);
    world.until(ms(5000), |world| world.quorum(forgetful).is_trusted());
    world.cuts.clear();
    world.settle();
}

#[test]
fn no_change_of_voters_lifts_the_anchors_that_a_stopping_voter_leaves_behind() {
    let mut world = World::formed(1, 4, 3);
    let [leader, stopping, silent] = [0, 1, 2].map(|n| (world.leader().unwrap() + n) % 3);
    world.cut_power(silent);
    world.commit(vec![Record::DutyChanged(id(silent), Duty::Fenced)]);
    world.commit(vec![Record::DutyChanged(id(stopping), Duty::Stopped)]);
    world.run(ms(300));
    world.with(leader, |process, _| process.quorum.want_voters([leader, silent, 3].map(id).into()));
    world.run(ms(500));
    assert_eq!(world.quorum(leader).status(world.time()).anchors, [id(leader)]);

    world.start(stopping);
    world.settle();
}
