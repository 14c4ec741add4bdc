use crate::world::{World, id, ms};

impl World {
    /// Tells whoever leads, as the controller would, until these are the voters.
    pub fn move_voters(&mut self, wanted: &[usize]) {
        let wanted: Vec<_> = wanted.iter().copied().map(id).collect();
        for _ in 0..50 {
            if let Some(leader) = self.leader() {
                let mut voters = self.quorum(leader).voters();
                voters.sort();
                if voters == wanted {
                    return self.settle();
                }
                self.with(leader, |process, _| process.quorum.want_voters(wanted.clone()));
            }
            self.run(ms(100));
        }
        panic!("the voters never became {wanted:?}");
    }
}

#[test]
fn voters_that_die_for_good_are_replaced_until_none_of_the_first_is_left() {
    let mut world = World::formed(1, 10, 5);
    let decision = world.commit(vec![]);
    for dead in 0..5 {
        world.cut_power(dead);
        world.move_voters(&Vec::from_iter(dead + 1..dead + 6));
    }
    (5..10).for_each(|n| world.cut_power(n));
    (5..10).for_each(|n| world.start(n));
    world.settle();
    assert!(world.has_applied(9, decision));
}

#[test]
fn one_voter_grows_to_five_and_shrinks_to_another_one() {
    let mut world = World::grown_from_one(5);
    world.move_voters(&[0, 1, 2, 3, 4]);
    world.move_voters(&[4]);
    world.commit(vec![]);
}

#[test]
fn a_newcomer_that_does_not_answer_is_not_seated_and_nobody_leaves_for_it() {
    let mut world = World::formed(1, 4, 3);
    world.crash(3);
    world.with(world.leader().unwrap(), |process, _| process.quorum.want_voters([0, 1, 3].map(id).into()));
    world.run(ms(5000));
    assert_eq!(world.quorum(0).voters(), [0, 1, 2].map(id));
}

#[test]
fn a_take_over_revives_a_cluster_whose_majority_is_gone_and_works_only_once() {
    let mut world = World::formed(1, 7, 5);
    let decision = world.commit(vec![]);
    world.settle();
    (0..3).for_each(|n| world.cut_power(n));
    world.run(ms(5000));
    let term = world.quorum(4).status(world.time()).term;
    let advice = world.quorum(4).waiting_for().unwrap();
    assert!(
        advice.contains("voters 0, 1, 2 to return") && advice.contains(&format!("--take-over {term},")),
        "{advice}"
    );

    world.machines[4].take_over = Some(term);
    world.start(4);
    world.settle();
    assert!(world.has_applied(6, decision));
    world.move_voters(&[4, 5, 6]);
    world.start(0);
    world.settle();

    world.isolate(&[4]);
    world.start(4);
    world.run(ms(10_000));
    assert_eq!(world.quorum(4).leading(), None);
}

#[test]
fn a_bare_majority_keeps_its_controller_while_the_dead_are_replaced() {
    for wanted in [[0, 1, 2, 4, 5].as_slice(), &[1, 2, 4, 5, 7], &[0, 1, 2, 3, 4, 5]] {
        let mut world = World::formed(1, 9, 5);
        [0, 3, 6].into_iter().for_each(|n| world.cut_power(n));
        world.run(ms(10_000));
        let elections = world.ledger.elections();
        world.move_voters(wanted);
        world.commit(vec![]);
        assert_eq!(world.ledger.elections(), elections);
    }
}

#[test]
fn a_newcomer_counts_in_full_even_if_no_leader_ever_reaches_it_as_a_voter() {
    let mut world = World::formed(1, 6, 5);
    let leader = world.leader().unwrap();
    world.cut_power((leader + 1) % 5);
    world.with(leader, |process, _| process.quorum.want_voters((0..6).map(id).collect()));
    world.until(ms(1000), |world| world.quorum(leader).voters().len() == 6);
    world.cut_power(leader);
    world.settle();
}

#[test]
fn a_second_process_with_a_voters_id_unseats_nobody() {
    for (size, seeds) in [(4, 3), (3, 1)] {
        for original in 0..seeds {
            let mut world = World::new(1, size, seeds);
            (0..seeds).for_each(|n| world.start(n));
            world.settle();
            if seeds == 1 {
                world.look_up(0, &[0, 1], &[]);
                world.start(1);
                world.settle();
            }
            world.machines[size - 1].twin_of = Some(original);
            world.machines[size - 1].join = vec![(original + 1) % (size - 1)];
            world.start(size - 1);
            for _ in 0..50 {
                world.commit(vec![]);
                world.run(ms(100));
            }
            assert_eq!(world.ledger.elections(), 1);
        }
    }
}

#[test]
fn a_live_voter_is_not_unseated_on_the_last_answers_of_the_dead() {
    for delay in (0..400).step_by(50) {
        let mut world = World::formed(delay, 5, 5);
        let leader = world.leader().unwrap();
        let others: Vec<_> = (0..5).filter(|&n| n != leader).collect();
        others[..2].iter().for_each(|&n| world.cut_power(n));
        world.run(ms(delay));
        let wanted = [leader, others[0], others[1], others[2]].map(id);
        world.with(leader, |process, _| process.quorum.want_voters(wanted.into()));
        world.run(ms(5000));
        assert_eq!(world.leader(), Some(leader), "three live voters of five have lost their controller");
    }
}
