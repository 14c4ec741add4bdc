//! Brokers with different counts of deciders. At version 11 a broker with one speaks as 0.4.0 does.

mod world;

use bytes::Bytes;
use rand::RngExt;
use shoal_base::{BrokerId, Decider, Lateness, PartitionId, TopicId, Version};
use shoal_metadata::{Issued, Partition, Record, Request};

use self::world::{PARTITIONS, World, leader_of, partition, partitions};
use crate::link::FrameReader;
use crate::message::Message;
use crate::{Claim, LinkId, Passage, Replicas};

/// Each pair of counts meets on some link.
const MIXES: [[usize; 3]; 8] =
    [[1, 1, 2], [2, 2, 4], [4, 4, 8], [8, 8, 16], [16, 16, 1], [1, 4, 16], [8, 2, 16], [8, 1, 2]];

fn every_world(seed: u64) -> impl Iterator<Item = World> {
    let of = move |version| MIXES.into_iter().map(move |counts| World::new(counts, version, seed));
    of(Version::V12).chain(of(Version::V11))
}

#[test]
fn a_decider_can_move_to_another_thread_and_holds_only_its_own_partitions() {
    for mut world in every_world(0) {
        for part in
            world.brokers.iter_mut().flat_map(|it| Decider::all(it.deciders.len()).zip(&mut it.deciders))
        {
            let (decider, replicas): (_, &mut Replicas) = (part.0, &mut part.1.replicas);
            let held = std::thread::scope(|it| {
                it.spawn(|| Vec::from_iter({ replicas }.logs().map(|it| it.0))).join()
            });
            let mut held = held.unwrap();
            held.sort_unstable();
            assert_eq!(held, Vec::from_iter(partitions().filter(|&id| decider.owns(id))));
        }
        assert_eq!((world.wires.len(), world.hangups), (6, 0));
    }
}

#[test]
fn in_any_order_a_write_is_committed_only_once_every_disk_has_it_and_all_are_acknowledged() {
    for (seed, mut world) in (0..4).flat_map(|seed| every_world(seed).map(move |it| (seed, it))) {
        for _ in 0..3000 {
            match world.rng.random_range(0..1000) {
                0..100 => {
                    let id = partition(world.rng.random_range(..PARTITIONS));
                    let bytes = [10, 300, 20_000][world.rng.random_range(..3usize)];
                    world.write(id, bytes);
                }
                // A new session makes its follower decline the points of the last.
                100..105 => {
                    let (at, id) =
                        (world.rng.random_range(..3usize), partition(world.rng.random_range(..PARTITIONS)));
                    world.brokers[at].of(id).replicas.reopen_session(id);
                }
                105 if seed % 2 == 1 => {
                    let link = world.wires.keys().map(|it| it.0).next();
                    link.into_iter().for_each(|link| world.cut(link));
                    world.wait(50);
                }
                _ => world.step(),
            }
        }
        (0..3).for_each(|at| (0..world.brokers[at].deciders.len()).for_each(|index| world.poll(at, index)));
        world.wait(100);
        assert_eq!((world.acknowledged.len(), world.hangups), (world.writes.len(), 0));
        // Whoever is owed credit would by now have taken its link for dead.
        world.wait(5000);
        assert_eq!(world.hangups, 0);
    }
}

#[test]
fn a_decider_that_stalls_holds_up_only_its_own_partitions() {
    for counts in MIXES {
        let mut world = World::new(counts, Version::V12, 0);
        let stalled = Decider::all(counts[2]).next_back().unwrap();
        world.brokers[2].deciders[stalled.index()].is_stalled = true;
        partitions().filter(|&id| leader_of(id) != 2).for_each(|id| world.write(id, 10));
        world.wait(20);
        world.acknowledged.sort_unstable();
        assert_eq!(
            world.acknowledged,
            Vec::from_iter(world.writes.iter().copied().filter(|&id| !stalled.owns(id)))
        );
    }
}

#[test]
fn a_deposed_leader_serves_no_read_until_its_successors_own_decider_has_answered() {
    for (mut world, id) in
        [0, 3, 6, 9, 12].into_iter().flat_map(|at| every_world(0).map(move |it| (it, partition(at))))
    {
        let before = world.image.partition(id).unwrap().clone();
        let (leader, epoch, version) = (Some(BrokerId(1)), before.epoch.next(), before.version + 1);
        world.commit(&[1], [Record::PartitionChanged(id, Partition { leader, epoch, version, ..before })]);
        world.brokers[1].of(id).is_stalled = true;
        let arrival = world.brokers[0].switchboard.rounds().note_arrival();
        let read = |world: &mut World, id: PartitionId| {
            let passage =
                world.brokers[0].of(id).replicas.pass_barrier(world.now, id, arrival, Claim::Absence);
            world.poll(0, Decider::index_of(id, world.brokers[0].deciders.len()));
            passage
        };
        partitions().for_each(|id| _ = read(&mut world, id));
        world.settle();
        assert!(matches!(read(&mut world, id), Passage::Pending { .. }));
        world.brokers[1].of(id).is_stalled = false;
        world.settle();
        assert_eq!(read(&mut world, id), Passage::Failed);
        assert!(partitions().all(|other| other == id || read(&mut world, other) == Passage::Passed));
    }
}

#[test]
fn a_broker_has_one_question_before_the_controller_and_every_decider_gets_the_answer() {
    let mut world = World::new([8, 1, 1], Version::V12, 0);
    let mut arrivals = Vec::new();
    for index in 0..8 {
        arrivals.push(world.brokers[0].switchboard.rounds().note_arrival());
        world.brokers[0].deciders[index].replicas.ask_for_read_index(arrivals[index]);
        world.poll(0, index);
        world.settle();
    }
    for answered in [1, 8] {
        let [Request::UrgentReadIndex(round)] = std::mem::take(&mut world.brokers[0].asked)[..] else {
            panic!("not one")
        };
        world.tell(0, |it, _| it.handle_read_index(round, 1, Issued::default()));
        world.settle();
        let passed = world.brokers[0].deciders.iter().zip(&arrivals);
        assert_eq!(passed.filter(|(it, at)| it.replicas.read_index_for(**at).is_some()).count(), answered);
    }
}

#[test]
fn what_all_deciders_ask_of_the_controller_in_one_turn_is_one_request() {
    let mut world = World::new([8, 1, 1], Version::V12, 0);
    let leaderless = Vec::from_iter(partitions().map(|id| {
        let before = world.image.partition(id).unwrap().clone();
        Record::PartitionChanged(id, Partition { leader: None, epoch: before.epoch.next(), ..before })
    }));
    world.commit(&[0, 1, 2], leaderless);
    world.wait(100);
    assert_eq!(world.brokers[0].asked.len(), 1);
    assert!(format!("{:?}", world.brokers[0].asked).matches("partition:").count() == PARTITIONS as usize);
}

#[test]
fn an_idle_broker_sends_no_more_frames_for_having_several_deciders() {
    let frames = |counts, version| {
        let mut world = World::new(counts, version, 0);
        world.sent.clear();
        for _ in 0..40 {
            (0..3).for_each(|at| _ = world.check_health(at));
            world.wait(500);
        }
        world.sent.len()
    };
    let alone = frames([1; 3], Version::V12);
    assert!((24..=60).contains(&alone), "{alone}");
    assert_eq!([frames([16, 4, 1], Version::V12), frames([16, 4, 1], Version::V11)], [alone; 2]);
}

#[test]
fn a_peer_that_keeps_only_a_later_decider_waiting_is_reported_and_its_link_stays() {
    let mut world = World::new([8, 8, 8], Version::V12, 0);
    let id = partitions().find(|&id| leader_of(id) == 0 && Decider::index_of(id, 8) > 0).unwrap();
    world.brokers[1].of(id).disk_hangs = true;
    world.write(id, 10);
    // Another decider's traffic shows that the peer is there.
    let other =
        partitions().find(|&it| leader_of(it) == 0 && Decider::index_of(it, 8) != Decider::index_of(id, 8));
    for _ in 0..100 {
        world.write(other.unwrap(), 10);
        world.wait(50);
    }
    let late = Vec::from_iter(world.brokers[0].findings.iter().flat_map(|it| &it.late));
    assert!(
        late.iter().any(|it| it.lateness == Lateness::Overdue) && late.iter().all(|it| it.id == BrokerId(1))
    );
    assert!(late.len() <= 55, "{} findings in five seconds", late.len());
    assert_eq!(world.hangups, 0);
}

#[test]
fn deciders_share_a_links_window_and_one_alone_has_all_of_it() {
    let megabytes_in_flight = |count, ids: &[PartitionId]| {
        let mut world = World::new([count, 2, 1], Version::V12, 0);
        world.brokers[1].deciders.iter_mut().for_each(|it| it.is_stalled = true);
        for &id in ids.iter().cycle().take(64) {
            world.write(id, 1 << 20);
            world.settle();
        }
        world.sent.iter().filter(|it| (it.0, it.1) == (0, 1)).map(|it| it.2.len()).sum::<usize>() >> 20
    };
    let led = Vec::from_iter(partitions().filter(|&id| leader_of(id) == 0));
    let window = megabytes_in_flight(1, &led);
    assert_eq!(megabytes_in_flight(8, &led[..1]), window);
    assert!(window < 20 && (window..=2 * window).contains(&megabytes_in_flight(8, &led)));
}

#[test]
fn every_deciders_last_words_leave_before_a_link_ends() {
    let mut world = World::new([8, 8, 1], Version::V12, 0);
    world.commit(&[1], [Record::TopicDeleted(TopicId(0))]);
    world.settle();
    assert!(world.wires.keys().all(|&(_, to)| to != 1));
    assert!(partitions().all(|id| world.brokers[0].of(id).replicas.leading(id).is_err()));
}

#[test]
fn one_report_of_usage_has_every_deciders_partitions() {
    let mut world = World::new([8, 1, 1], Version::V12, 0);
    let mut reports = Vec::new();
    for _ in 0..2 {
        partitions().for_each(|id| world.write(id, 1000));
        world.wait(2100);
        reports = Vec::from_iter((0..2).map(|at| world.check_health(at).usage.unwrap()));
    }
    assert_eq!(reports[0].partitions.len(), PARTITIONS as usize / 3);
    assert_eq!(reports[0].disk.stored_bytes, reports[1].disk.stored_bytes);
}

#[test]
fn below_version_12_frames_have_only_what_the_last_release_reads() {
    let mut world = World::new([16, 4, 1], Version::V11, 0);
    partitions().for_each(|id| world.write(id, 10));
    world.wait(300);
    assert_eq!(world.acknowledged.len(), PARTITIONS as usize);
    for mut frame in world.sent.into_iter().map(|it| FrameReader::new(it.2)) {
        while let Some(message) = frame.message().unwrap() {
            assert!(!matches!(message, Message::HelloFromDeciders(..) | Message::FellowSynced { .. }));
            _ = matches!(message, Message::Append { .. }).then(|| frame.batch().unwrap());
        }
    }
}

/// The first question on a new link, on each of its four groups. Peers depend on which group is whose.
#[test]
fn a_links_first_frames_have_their_golden_bytes() {
    let mut world = World::new([2, 4, 1], Version::V12, 0);
    let first = world.sent.iter().find(|it| (it.0, it.1) == (0, 1)).unwrap();
    assert_eq!(&first.2[first.2.len() - 3..], b"\0\x07\x02");
    world.sent.clear();
    let arrival = world.brokers[0].switchboard.rounds().note_arrival();
    for (index, part) in world.brokers[0].deciders.iter_mut().enumerate() {
        let id = partitions().find(|&id| Decider::index_of(id, 2) == index).unwrap();
        part.replicas.ask_peers(part.replicas.peers_of(id), arrival);
    }
    (0..2).for_each(|index| world.poll(0, index));
    world.settle();
    let question = |group| [group, 0, 0, 0, 3, 9, 1, 1];
    assert_eq!(world.sent[0], (0, 1, [0, 2, 1, 3].map(question).concat().into()));
}

#[test]
fn a_bad_frame_ends_its_link_for_every_decider_and_loses_nothing() {
    let sections: [&[u8]; 3] = [b"\x40\0\0\0\0", b"\x01\0\0\0\x09x", b"\x01\0\0\0\x02\x05\x7f"];
    let plain: [&[u8]; 4] = [b"\x05\x7f", b"\x06\x7f", b"\x0a\0\0\0\0", b"\x03\0"];
    for (version, bad) in
        sections.map(|it| (Version::V12, it)).into_iter().chain(plain.map(|it| (Version::V11, it)))
    {
        let mut world = World::new([4, 8, 1], version, 0);
        partitions().for_each(|id| world.write(id, 10));
        let link =
            world.wires.iter().find(|(key, wire)| (key.1, wire.0) == (0, 1)).map_or(LinkId(0), |it| it.0.0);
        world.tell(0, |it, now| it.handle_frame(now, link, Bytes::from(bad)));
        world.wait(200);
        assert_eq!((world.hangups, world.acknowledged.len()), (1, PARTITIONS as usize), "{bad:?}");
    }
}
