//! Damaged, full, failing and misplaced folders.

use shoal_base::{ClusterId, crc32c};
use shoal_disk::{Disk, MemoryDisk};
use shoal_quorum::StartError;

use crate::chaos::ballast;
use crate::world::{World, ms};

fn size_of(disk: &MemoryDisk, name: &str) -> u64 {
    disk.files().into_iter().find(|(it, _)| it == name).map_or(0, |(_, size)| size)
}

#[test]
fn damage_anywhere_in_a_voters_files_is_repaired_from_peers() {
    let mut world = World::formed(1, 3, 3);
    let decision = world.commit(vec![]);
    world.settle();
    let sound = world.machines[1].disk.copy();
    for (name, size) in sound.files() {
        for (position, flip) in
            (0..size).step_by(3).flat_map(|position| [(position, true), (position, false)])
        {
            let disk = sound.copy();
            if flip {
                disk.flip_bit(&name, position * 8 + position % 8)
            } else {
                disk.truncate(&name, position)
            }
            world.restart_with(1, disk);
            assert_eq!(world.quorum(1).cluster(), world.quorum(0).cluster());
            world.settle();
            assert!(world.has_applied(1, decision));
        }
    }
}

#[test]
fn the_only_voter_cuts_a_torn_tail_but_refuses_to_pass_over_damage() {
    let mut world = World::formed(1, 1, 0);
    let kept = world.commit(vec![]);
    let before_last = size_of(&world.machines[0].disk, "log");
    world.commit(vec![]);
    let (torn, damaged) = (world.machines[0].disk.copy(), world.machines[0].disk.copy());

    damaged.flip_bit("log", (before_last - 1) * 8);
    world.machines[0].disk = damaged;
    assert!(matches!(world.try_start(0), Err(StartError::Damaged { .. })));

    torn.truncate("log", before_last + 20);
    world.ledger = Default::default();
    world.restart_with(0, torn);
    world.settle();
    assert!(world.has_applied(0, kept));
}

/// A run that is killed between renaming a new log and syncing the folder leaves a name that a power cut may undo.
#[test]
fn a_start_makes_the_name_of_the_log_that_it_found_durable() {
    let mut world = World::formed(1, 3, 3);
    world.settle();
    let disk = world.machines[1].disk.copy();
    disk.rename("log", "log.new").unwrap();
    disk.sync_names().unwrap();
    disk.rename("log.new", "log").unwrap();
    world.restart_with(1, disk.clone());
    for seed in 0..20 {
        let left = disk.copy();
        left.cut_power(seed);
        assert_eq!(size_of(&left, "log"), size_of(&disk, "log"));
    }
}

#[test]
fn a_folder_of_another_broker_or_format_or_pinned_cluster_is_refused() {
    let mut world = World::formed(1, 4, 3);
    world.machines[0].disk = world.machines[3].disk.copy();
    assert!(matches!(world.try_start(0), Err(StartError::OtherBroker { .. })));

    world.machines[1].pinned = Some(ClusterId::default());
    assert!(matches!(world.try_start(1), Err(StartError::OtherCluster { .. })));

    world.machines[2].disk.open("log").unwrap().write_at(0, &empty_frame(2)).unwrap();
    assert!(matches!(world.try_start(2), Err(StartError::TooNew(2))));
}

fn empty_frame(version: u32) -> Vec<u8> {
    let mut header = [version, 0, crc32c(&[])].map(u32::to_le_bytes).concat();
    header.extend(crc32c(&header).to_le_bytes());
    header
}

#[test]
fn a_sound_frame_that_does_not_decode_is_not_taken_for_damage() {
    let mut world = World::formed(1, 3, 3);
    let sound = world.machines[2].disk.copy();
    // Where the identity, the snapshot and the next step would be.
    for position in [0, size_of(&sound, "identity") / 2, size_of(&sound, "log")] {
        let (disk, mut identity) = (sound.copy(), vec![0; size_of(&sound, "identity") as usize / 2]);
        disk.open("identity").unwrap().read_at(0, &mut identity).unwrap();
        let log = disk.open("log").unwrap();
        if position == identity.len() as u64 {
            log.write_at(0, &identity).unwrap();
        }
        log.write_at(position, &empty_frame(1)).unwrap();
        let before = disk.files();
        world.machines[2].disk = disk.clone();
        assert!(matches!(world.try_start(2), Err(StartError::Undecodable)), "{position}");
        assert_eq!(disk.files(), before);
    }
}

#[test]
fn a_folder_of_another_cluster_stops_its_broker_and_nobody_else() {
    for stray in 0..4 {
        let mut other = World::formed(2, 4, 3);
        let mut world = World::formed(1, 4, 3);
        let (ours, was_leader) = (world.quorum(0).cluster(), world.leader() == Some(stray));
        world.ledger.foreign = other.quorum(0).cluster();
        world.restart_with(stray, other.machines.swap_remove(stray).disk);
        world.until(ms(1000), |world| world.machines[stray].process.is_none());
        assert!(world.machines[stray].last_words.as_ref().unwrap().contains("belongs to cluster"));
        world.settle();
        assert_eq!(world.running().count(), 3);
        // The ledger overlooks the other cluster's images, so it would not notice a convert.
        assert!(world.running().all(|(_, it)| it.quorum.cluster() == ours));
        assert_eq!(world.ledger.elections(), 1 + usize::from(was_leader));
        world.commit(vec![]);
    }
}

#[test]
fn a_full_disk_promises_nothing_until_there_is_room_again() {
    let mut world = World::formed(1, 3, 3);
    let leader = world.leader().unwrap();
    let full = world.machines[(leader + 1) % 3].disk.clone();
    world.crash((leader + 2) % 3);
    full.fill_despite_reserve(0);
    let ballast = ballast(&mut world);
    let decision = world.decide(leader, vec![ballast]);
    world.run(ms(3000));
    assert!(!world.has_applied(leader, decision));
    full.set_capacity(None);
    world.until(ms(1000), |world| world.has_applied(leader, decision));
}

#[test]
fn voters_with_no_free_byte_go_on_deciding_through_many_rewrites_of_their_logs() {
    let mut world = World::formed(1, 3, 3);
    for _ in 0..100 {
        world.machines.iter().for_each(|it| it.disk.set_capacity(Some(it.disk.used_bytes())));
        let ballast = ballast(&mut world);
        world.commit(vec![ballast]);
    }
    world.settle();
}

#[test]
fn a_failed_sync_stops_the_broker() {
    let mut world = World::formed(1, 3, 3);
    let follower = (world.leader().unwrap() + 1) % 3;
    world.machines[follower].disk.fail_syncs(true);
    world.commit(vec![]);
    world.run(ms(100));
    assert!(world.machines[follower].last_words.as_ref().unwrap().contains("disk failed"));
}

#[test]
fn a_voters_log_stays_short_and_other_brokers_keep_none() {
    let mut world = World::formed(1, 4, 3);
    let calls = world.machines[3].disk.calls();
    for _ in 0..40 {
        let ballast = ballast(&mut world);
        world.commit(vec![ballast]);
    }
    world.settle();
    assert!(size_of(&world.machines[0].disk, "log") < 4 << 20);
    assert_eq!(world.machines[3].disk.calls(), calls);
}
