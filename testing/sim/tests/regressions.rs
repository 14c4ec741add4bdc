//! Bugs that seeds have found, retold as scripts, since a seed's trace changes with the code.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{BrokerState, ReplicaState};
use shoal_sim::{
    Bookmark, Drive, Floating, Group, HANG, HookFault, JobKind, Protocol, Setup, Sim, TopicPartition,
    Trouble, Way, ms, script, script_from_nothing, secs,
};
use shoal_storage::Limits;

const A: BrokerId = BrokerId(0);
const B: BrokerId = BrokerId(1);
const C: BrokerId = BrokerId(2);

fn replica_state(sim: &Sim, partition: &TopicPartition, broker: BrokerId) -> Option<ReplicaState> {
    Some(sim.state_of(partition)?.replica(broker)?.replica_state)
}

fn files_ending(sim: &Sim, broker: BrokerId, ending: &str) -> Vec<(String, u64)> {
    sim.files(broker, Drive::Logs).into_iter().filter(|(name, _)| name.ends_with(ending)).collect()
}

async fn await_voters(sim: &Sim, count: usize) {
    let are_seated = || sim.voters().iter().filter(|&&it| sim.belief_of(it).is_trusted).count() == count;
    sim.expect(secs(60), "the voters are seated", are_seated).await;
}

/// Returns as soon as the new run is on record.
async fn restart(sim: &Sim, broker: BrokerId) {
    let run = || sim.image().broker(broker).map(|it| it.incarnation());
    let before = run();
    sim.crash(broker);
    sim.clear_memory(broker);
    sim.start(broker);
    sim.expect(secs(15), "it registers", || run() != before).await;
}

/// Of four brokers in three racks: the voter whose rack has another broker, and one that nobody can replace.
async fn voters_with_and_without_a_spare(sim: &Sim) -> (BrokerId, BrokerId) {
    await_voters(sim, 3).await;
    let (with, without): (Vec<_>, Vec<_>) =
        sim.voters().into_iter().partition(|&it| sim.rack_of(it).len() > 1);
    (with[0], without[0])
}

#[test]
fn a_deposed_leader_gives_no_latest_offset() {
    script(Setup::of(3), async |sim| {
        let partition = sim.create_partition("t", &[A, B, C]).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        sim.pause(A);
        sim.isolate(&[A]);
        producer.write().await;
        sim.resume(A);
        assert!(sim.latest_offset(&mut sim.connect(A), &partition).await.is_err());
    });
}

#[test]
fn a_leader_whose_only_follower_is_down_still_gives_the_latest_offset() {
    script(Setup::of(3), async |sim| {
        let partition = sim.create_partition("t", &[A, B]).await;
        sim.producer(&partition).await.write().await;
        sim.crash(B);
        sim.expect(secs(15), "A hears of the fence", || sim.image_of(A).is_some_and(|it| !it.is_live(B)))
            .await;
        assert_eq!(sim.latest_offset(&mut sim.connect(A), &partition).await, Ok(1));
    });
}

#[test]
fn a_retry_is_recognised_after_the_wall_clock_jumps() {
    script(Setup::of(3), async |sim| {
        let partition = sim.create_partition("t", &[A, B, C]).await;
        let mut producer = sim.producer(&partition).await;
        sim.settle().await;
        producer.write().await;
        sim.sleep(secs(2)).await;
        producer.request_timeout = ms(50);
        sim.pause_data(B);
        assert!(producer.try_write_at(A).await.is_err());
        sim.resume(B);
        let mut other = sim.producer(&partition).await;
        for days in [2, 4, 6] {
            sim.set_wall_clock_error(A, days * 24 * 60 * 60 * 1000);
            other.write().await;
            sim.sleep(secs(2)).await;
        }
        assert_eq!(producer.try_write_at(A).await, Ok(1));
    });
}

#[test]
fn metadata_whose_sync_failed_is_stored_again_at_the_next_start() {
    script(Setup::of(1), async |sim| {
        sim.fail_syncs(A, Drive::Metadata);
        sim.timeout(ms(100), sim.create_partition("doomed", &[A])).await;
        assert!(!sim.is_up(A));
        sim.heal();
        sim.create_partition("t", &[A]).await;
        sim.cut_power(A);
    });
}

#[test]
fn a_damaged_leader_yields_to_a_suspect_that_it_cannot_feed() {
    script(Setup::of(3), async |sim| {
        let partition = sim.create_partition("t", &[A, B]).await;
        let mut producer = sim.producer(&partition).await;
        sim.settle().await;
        producer.write().await;
        // Only A gets these, and they are enough to reach a segment.
        sim.pause_data(B);
        (producer.record_bytes, producer.request_timeout) = (2000, secs(2));
        for _ in 0..5 {
            producer.enqueue(10).await;
        }
        producer.work_for(ms(200)).await;
        sim.crash(B);
        sim.sleep(secs(1)).await;
        let mut other = sim.producer(&sim.create_partition("filler", &[A, C]).await).await;
        for _ in 0..30 {
            other.write().await;
        }
        sim.sleep(secs(3)).await;
        sim.crash(A);
        let (segment, size) = files_ending(sim, A, ".log").swap_remove(0);
        sim.flip_bit(A, Drive::Logs, &segment, 8 * (size - 1));
        sim.heal();
        sim.expect(secs(15), "A wins by its longer log", || {
            replica_state(sim, &partition, B) == Some(ReplicaState::Suspect)
                && sim.leader_of(&partition) == Some(A)
        })
        .await;
        sim.expect(secs(15), "B takes over", || sim.leader_of(&partition) == Some(B)).await;
        producer.flush().await;
    });
}

#[test]
fn a_wal_overwrite_that_finds_no_room_waits_for_some() {
    script(Setup { storage: Limits::default(), ..Setup::of(3) }, async |sim| {
        let partition = sim.create_partition("t", &[A, B, C]).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        sim.truncate_file(C, Drive::Logs, "journal-0", 0);
        sim.fill_disk_despite_reserve(C, Drive::Logs, 0);
        producer.write().await;
        sim.sleep(secs(2)).await;
        assert!(sim.is_up(C));
    });
}

#[test]
fn a_leader_cut_off_from_the_controller_alone_can_still_drop_it_as_a_follower() {
    script(Setup::of(3), async |sim| {
        let controller = sim.controller().unwrap();
        let others = sim.all_but(&[controller]);
        let partition = sim.create_partition("t", &[others[0], others[1], controller]).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        sim.cut(&[controller], &[others[0]]);
        sim.within(secs(15), "a write is acknowledged", producer.write()).await;
    });
}

#[test]
fn a_new_leader_whose_disk_hangs_refuses_a_retry_promptly() {
    script(Setup::of(3), async |sim| {
        let partition = sim.create_partition("t", &[A, B, C]).await;
        let mut producer = sim.producer(&partition).await;
        sim.settle().await;
        // B and C get the write, and A dies before it can tell them that it is committed.
        sim.hang_disk(A, Drive::Logs);
        producer.request_timeout = ms(50);
        assert!(producer.try_write_at(A).await.is_err());
        [B, C].into_iter().for_each(|broker| sim.pause_data(broker));
        sim.crash(A);
        sim.expect(secs(15), "A is replaced", || sim.leader_of(&partition) != Some(A)).await;
        let leader = sim.leader_of(&partition).unwrap();
        sim.hang_disk(leader, Drive::Logs);
        [B, C].into_iter().for_each(|broker| sim.resume(broker));
        sim.sleep(ms(50)).await;
        // With no controller left, nobody fences the new leader.
        sim.hang_disk(leader, Drive::Metadata);
        producer.request_timeout = secs(10);
        assert!(matches!(producer.try_write_at(leader).await, Err(Trouble::Refused(_))));
    });
}

#[test]
fn a_write_is_refused_promptly_though_its_follower_keeps_restarting() {
    script(Setup::of(3), async |sim| {
        let partition = sim.create_partition("t", &[A, B]).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        sim.cut(&[A], &[B]);
        let restarts = sim.spawn(async |sim| {
            loop {
                sim.sleep(secs(2)).await;
                sim.crash(B);
                sim.start(B);
            }
        });
        producer.request_timeout = secs(10);
        assert!(matches!(producer.try_write_at(A).await, Err(Trouble::Refused(_))));
        sim.cancel(restarts);
    });
}

#[test]
fn an_idle_leader_whose_disk_hangs_is_replaced() {
    script(Setup::of(3), async |sim| {
        let partition = sim.create_partition("t", &[A, B, C]).await;
        sim.sleep(secs(1)).await;
        sim.hang_disk(A, Drive::Logs);
        sim.expect(secs(15), "A is replaced", || sim.leader_of(&partition) != Some(A)).await;
    });
}

#[test]
fn an_idle_leader_that_reaches_no_follower_is_replaced() {
    script(Setup::of(5), async |sim| {
        let partition = sim.create_partition("t", &[A, B, C]).await;
        sim.sleep(secs(1)).await;
        sim.cut(&[A], &[B, C]);
        sim.expect(secs(15), "A is replaced", || sim.leader_of(&partition) != Some(A)).await;
    });
}

#[test]
fn a_single_copy_that_fell_behind_its_arrival_survives_a_cancelled_move() {
    for destination in [None, Some([BrokerId(3)])] {
        script(Setup::of(5), async move |sim| {
            let partition = sim.create_partition("t", &[A]).await;
            let mut producer = sim.producer(&partition).await;
            producer.write().await;
            sim.pause_data(C);
            sim.reassign_at(B, &partition, Some(&[B, C, A])).await.unwrap();
            let stands = |broker, wanted| replica_state(sim, &partition, broker) == Some(wanted);
            sim.expect(secs(15), "B arrives", || stands(B, ReplicaState::Trusted)).await;
            sim.crash(A);
            sim.expect(secs(15), "A is dropped", || stands(A, ReplicaState::Behind)).await;
            producer.write().await;
            sim.pause_data(BrokerId(3));
            sim.reassign_at(B, &partition, destination.as_ref().map(|it| &it[..])).await.unwrap();
            sim.crash(B);
            sim.heal();
            assert_eq!(sim.within(secs(30), "a write is acknowledged", producer.write()).await, 2);
            let is_over = || sim.state_of(&partition).is_some_and(|it| !it.is_moving());
            sim.expect(secs(30), "the move ends", is_over).await;
        });
    }
}

/// A dead voter leaves before its successor comes, so for a moment there are two. One of them may store the entry
/// that adds the third and never learn that it committed. It must not then win an election among the two.
#[test]
fn a_voter_that_missed_the_growth_from_two_to_three_cannot_win_with_a_wiped_one() {
    script(Setup { racks: 1, ..Setup::of(4) }, async |sim| {
        await_voters(sim, 3).await;
        let controller = sim.controller().unwrap();
        let others: Vec<_> = sim.voters().into_iter().filter(|&it| it != controller).collect();
        let (dead, unaware, newcomer) = (others[0], others[1], sim.all_but(&sim.voters())[0]);
        sim.crash(dead);
        sim.slow_disk(unaware, Drive::Metadata, ms(20));
        sim.expect(secs(60), "the newcomer has a seat", || sim.voters().contains(&newcomer)).await;
        sim.fill_disk_despite_reserve(unaware, Drive::Metadata, 0);
        sim.timeout(secs(1), sim.create_partition("decided-by-two", &[controller, newcomer])).await;

        sim.cut_power(unaware);
        sim.repair_disk(unaware, Drive::Metadata);
        sim.cut_power(newcomer);
        sim.wipe(controller, &[Drive::Metadata]);
        sim.start(controller);
        sim.start(unaware);
        sim.sleep(secs(10)).await;
    });
}

/// It hears of no controller, but the voters hear it. No other partition changes, so it never seems to be behind.
#[test]
fn a_leader_that_gets_no_metadata_and_reaches_no_follower_still_resigns() {
    script(Setup::of(8), async |sim| {
        sim.expect(secs(60), "five voters are seated", || sim.voters().len() == 5).await;
        let replicas = sim.all_but(&sim.voters());
        let partition = sim.create_partition("t", &replicas).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        sim.delay_metadata(replicas[0], secs(60));
        sim.cut(&replicas[..1], &replicas[1..]);
        sim.within(secs(15), "another leader takes a write", producer.write()).await;
    });
}

/// A alone has the last records, and cannot read them for the others, who stay suspect for as long as it leads.
#[test]
fn a_demoted_leader_that_made_way_is_not_elected_again_for_its_longer_log() {
    for way in Way::BOTH {
        // The second report that could elect another may be prompt, or come after the wait for a third has ended.
        for delay in [Duration::ZERO, ms(1500)] {
            script(Setup::of(8), async move |sim| {
                way.prepare(sim).await;
                await_voters(sim, 5).await;
                let replicas = sim.all_but(&sim.voters());
                let (leader, followers) = (replicas[0], &replicas[1..]);
                let partition = sim.create_partition("t", &replicas).await;
                let mut producer = sim.producer(&partition).await;
                sim.settle().await;
                producer.write().await;
                followers.iter().for_each(|&follower| sim.pause_data(follower));
                (producer.record_bytes, producer.request_timeout) = (2000, secs(2));
                for _ in 0..5 {
                    producer.enqueue(10).await;
                }
                producer.work_for(ms(200)).await;
                let killed = sim.image().broker(leader).unwrap().incarnation();
                replicas.iter().for_each(|&broker| sim.crash(broker));
                sim.delay_jobs(leader, JobKind::Reads, HANG);
                replicas.iter().for_each(|&broker| sim.start(broker));
                let leads_suspects = || {
                    sim.leader_of(&partition) == Some(leader)
                        && sim.image().broker(leader).unwrap().incarnation() != killed
                        && followers
                            .iter()
                            .all(|&it| replica_state(sim, &partition, it) == Some(ReplicaState::Suspect))
                };
                sim.expect(secs(5), "it wins by its longer log", leads_suspects).await;

                sim.expect(secs(10), "it makes way", || sim.leader_of(&partition).is_none()).await;
                sim.pause_data(followers[1]);
                sim.sleep(delay).await;
                sim.resume(followers[1]);
                sim.within(secs(5), "the others take the writes", producer.flush()).await;
            });
        }
    }
}

/// The voter is replaced only if it has been away for long, and its own return is what lets the controller decide that.
#[test]
fn a_voter_that_returns_to_a_bare_majority_is_not_replaced_for_having_been_away() {
    for is_rebooted in [true, false] {
        let lowered = [("controller: time before a voter is replaced", 1)].into();
        script(Setup { lowered, ..Setup::of(4) }, async move |sim| {
            let (returning, silent) = voters_with_and_without_a_spare(sim).await;
            sim.cut_power(silent);
            sim.sleep(secs(5)).await;
            let voters = sim.voters();
            for away in (300..=1000).step_by(100) {
                sim.terminate(returning);
                sim.expect(secs(5), "it exits", || !sim.is_up(returning)).await;
                if is_rebooted {
                    sim.clear_memory(returning);
                }
                sim.sleep(ms(away)).await;
                sim.start(returning);
                sim.expect_throughout(secs(3), "the voters stay", || sim.voters() == voters).await;
            }
        });
    }
}

/// Four voters have no anchors, so of the three that answer none could restart.
#[test]
fn a_change_of_voters_is_finished_before_a_stopping_voter_exits() {
    for stopping in 0..3 {
        script(Setup::of(4), async move |sim| {
            let (leaver, silent) = voters_with_and_without_a_spare(sim).await;
            let stopping = sim.all_but(&[silent])[stopping];
            sim.cut_power(silent);
            sim.sleep(secs(15)).await;
            sim.drain_at(leaver, leaver).await.unwrap();
            sim.expect(secs(5), "the newcomer has a seat", || sim.voters().len() == 4).await;
            sim.terminate(stopping);
            sim.expect(secs(5), "it exits", || !sim.is_up(stopping)).await;
            sim.clear_memory(stopping);
            sim.start(stopping);
            sim.expect_progress().await;
        });
    }
}

/// It was the simulator that was wrong: it took such a cluster for whole, and then demanded that it survive a loss.
#[test]
fn a_cluster_has_not_settled_while_a_voter_is_suspect() {
    script(Setup::of(3), async |sim| {
        let controller = sim.controller().unwrap();
        let voter = sim.all_but(&[controller])[0];
        // The other voter tells it of its registration, but only the controller's word ends the suspicion.
        sim.cut_one_way(&[controller], &[voter]);
        restart(sim, voter).await;
        sim.sleep(ms(550)).await;
        assert!(!sim.belief_of(voter).is_trusted);
        sim.heal();
        sim.settle().await;
        sim.crash(controller);
        sim.expect_progress().await;
    });
}

/// The check was wrong here too. It asked whose `add` had come last, though both draw the address to one machine.
#[test]
fn an_add_that_outlives_its_run_may_end_after_that_of_the_next() {
    script(Setup { floating: Some(Floating::Hook), ..Setup::of(3) }, async |sim| {
        let owner = sim.all_but(&[sim.controller().unwrap()])[0];
        for round in 0..300 {
            restart(sim, owner).await;
            // It repeats its `add` half a second after the first, which ended just before it was admitted.
            sim.sleep(ms(495 + round % 5)).await;
        }
    });
}

/// A full or demoted broker has its address still, so its request to return says nothing of that.
#[test]
fn a_request_to_return_from_before_a_fence_admits_no_broker_that_has_lost_its_address() {
    // Chance decides which messages outlast a cut.
    for seed in 0..10 {
        script(Setup { seed, floating: Some(Floating::Hook), ..Setup::of(3) }, async |sim| {
            let owner = sim.all_but(&[sim.controller().unwrap()])[0];
            let broker_state = || sim.image().broker(owner).unwrap().health.broker_state;
            let mut producer = sim.producer(&sim.create_partition("t", &[A, B, C]).await).await;
            sim.fill_disk(owner, Drive::Logs, 0);
            producer.write().await;
            sim.expect(secs(15), "it is full", || broker_state() == BrokerState::Full).await;
            sim.cut_one_way(&[owner], &sim.all_but(&[owner]));
            sim.repair_disk(owner, Drive::Logs);
            sim.delay_metadata(owner, secs(2));
            sim.expect(secs(15), "it is fenced", || broker_state() == BrokerState::Fenced).await;
            sim.sleep(ms(1500)).await;
            sim.delay_metadata(owner, Duration::ZERO);
            sim.set_hook_fault(owner, Some(HookFault::Slow(secs(5))));
            sim.repair(&[owner], &sim.all_but(&[owner]));
            sim.expect(secs(30), "it is back", || broker_state() == BrokerState::Serving).await;
        });
    }
}

/// The check took a thread for spinning that read a long log in small pieces.
#[test]
fn a_coordinator_may_take_thousands_of_turns_to_load() {
    let lowered = [("coordinator: bytes loaded in a poll", 1)].into();
    script(Setup { lowered, storage: Limits::default(), ..Setup::of(3) }, async |sim| {
        let bookmark = Bookmark { group: "g".into(), partition: sim.create_partition("t", &[A]).await };
        let coordinator = sim.coordinator(&bookmark).await;
        let mut connection = sim.connect(coordinator);
        for _ in 0..5000 {
            _ = sim.commit(&mut connection, &bookmark).await;
        }
        sim.crash(coordinator);
        sim.sleep(secs(2)).await;
    });
}

/// Replicas tell where their logs part by epochs, so two leaders must never have had the same.
#[test]
fn a_forced_leader_gets_no_epoch_that_forgotten_metadata_gave_to_another() {
    for elections in 1..4 {
        script(Setup::of(8), async move |sim| {
            await_voters(sim, 5).await;
            let replicas = sim.all_but(&sim.voters());
            let (forced, absent) = (replicas[0], &replicas[1..]);
            let partition = sim.create_partition("t", &replicas).await;
            let mut producer = sim.producer(&partition).await;
            producer.write().await;
            sim.sleep(secs(1)).await;
            let backups = Vec::from_iter(sim.brokers().into_iter().map(|broker| sim.copy_disks(broker)));
            sim.crash(forced);
            sim.expect(secs(15), "it is replaced", || sim.leader_of(&partition) != Some(forced)).await;
            for _ in 0..elections {
                restart(sim, sim.leader_of(&partition).unwrap()).await;
                sim.sleep(secs(1)).await;
            }
            producer.write().await;
            sim.sleep(secs(1)).await;

            sim.waive_all();
            sim.restore_all_metadata(&backups);
            sim.all_but(absent).into_iter().for_each(|broker| sim.start(broker));
            sim.sleep(secs(10)).await;
            while sim.force_leaders().await {
                sim.sleep(secs(1)).await;
            }
            // New records take the offsets of those that only the last absent one holds.
            sim.wipe(absent[0], &[Drive::Logs]);
            sim.start(absent[0]);
            sim.sleep(secs(5)).await;
            sim.scribble(&partition, 5).await;
            sim.heal();
            sim.settle().await;
            let is_kept = || sim.image().losses().texts().any(|alarm| alarm.contains("set them aside"));
            sim.expect(secs(5), "what the forced leader lacks is set aside", is_kept).await;
        });
    }
}

/// A checkpoint wrote segments while the WAL's first frame found no room. With neither a frame nor a checkpoint
/// beside them, recovery took them for the remains of a store that had lost both, and a single copy raised an alarm.
#[test]
fn a_new_disk_that_fills_before_its_first_frame_has_lost_nothing() {
    script(Setup { disk_delay: ms(20), ..Setup::of(1) }, async |sim| {
        sim.delay_jobs(A, JobKind::Wal, ms(200));
        let partition = sim.create_partition("t", &[A]).await;
        let mut producer = sim.producer(&partition).await;
        (producer.record_bytes, producer.request_timeout) = (2000, ms(20));
        producer.enqueue(20).await;
        assert!(producer.try_write_at(A).await.is_err());
        assert_eq!(sim.log_of(A, &partition).unwrap().end, 20);
        sim.fill_disk(A, Drive::Logs, 4);
        sim.sleep(secs(1)).await;
        sim.crash(A);
    });
}

/// Each new coordinator gives every member a whole session, so a dead one kept its partitions for as long as the
/// load kept moving its group.
#[test]
fn a_dead_member_is_expelled_in_time_although_its_coordinator_is_pressed() {
    let lowered = [
        ("controller: requests a second that press a broker", 1),
        ("metadata: time between usage reports", 1),
    ];
    script(Setup { lowered: lowered.into(), ..Setup::of(3) }, async |sim| {
        let partitions = [sim.create_partition("t", &[A, B, C]).await];
        let bookmark = |group: &str| Bookmark { group: group.into(), partition: partitions[0].clone() };
        let (name, protocol) = ("members".into(), Protocol::Consumer);
        let group =
            Group { name, protocol, partitions: partitions.clone().into(), rebalance_timeout: secs(4) };
        let (mut dead, mut survivor) = (sim.member(&group, None), sim.member(&group, None));
        while dead.poll().await.is_err() || dead.owned().is_empty() {
            sim.sleep(ms(100)).await;
        }
        let (died, coordinator) = (sim.now(), sim.coordinator(&bookmark("members")).await);
        let epochs = || Vec::from_iter(sim.image().partitions().map(|(_, partition)| partition.epoch));
        let (before, mut committers) = (epochs(), Vec::new());
        for busy in (0..18).map(|number| bookmark(&format!("g{number}"))) {
            if sim.coordinator(&busy).await == coordinator {
                committers.push(sim.spawn(async move |sim| {
                    loop {
                        _ = sim.commit(&mut sim.connect(sim.coordinator(&busy).await), &busy).await;
                        sim.sleep(ms(100)).await;
                    }
                }));
            }
        }
        assert!(committers.len() >= 4);
        while survivor.owned().is_empty() {
            assert!(sim.now() - died < secs(47), "a session lasts 45 s");
            _ = survivor.poll().await;
            sim.sleep(ms(500)).await;
        }
        assert_eq!(epochs()[1..], before[1..], "no group has changed its coordinator");
        committers.into_iter().for_each(|committer| sim.cancel(committer));
    });
}

/// A compaction then called for a checkpoint that could not begin, and the data thread spun until it could.
#[test]
fn nothing_is_compacted_on_a_new_disk_before_its_first_wal_write() {
    script_from_nothing(Setup::of(3), async |sim| {
        sim.delay_jobs(C, JobKind::Wal, secs(8));
        sim.brokers().into_iter().for_each(|broker| sim.start(broker));
        let config = [("cleanup.policy", "compact"), ("segment.ms", "200")];
        let mut producer = sim.producer(&sim.create_partition_with("t", &[A, B, C], &config).await).await;
        while sim.now() < secs(7) {
            producer.write().await;
            sim.sleep(ms(50)).await;
            assert_eq!(files_ending(sim, C, ".log"), []);
        }
    });
}

/// A witness whose own work is late accuses nobody, since the cause may be common. A lost address is no such cause.
#[test]
fn a_voter_that_has_lost_its_address_still_finds_another_too_slow() {
    script(Setup { floating: Some(Floating::Hook), ..Setup::of(3) }, async |sim| {
        let others = sim.all_but(&[sim.controller().unwrap()]);
        let (slow, witness) = (others[0], others[1]);
        let mut producer = sim.producer(&sim.create_partition("t", &[A, B, C]).await).await;
        sim.delay_jobs(slow, JobKind::Wal, HANG);
        sim.set_interface(witness, false);
        let writing = sim.spawn(async move |_| _ = producer.write().await);
        let is_demoted = || sim.image().broker_state(slow).is_some_and(BrokerState::is_demoted);
        sim.expect(secs(4), "it is demoted as soon as ever", is_demoted).await;
        sim.cancel(writing);
    });
}

/// Such a voter listens before it stands. It did not if only its log said that it was alone, and it stopped too soon
/// when it heard of a later term or another controller.
#[test]
fn a_voter_whose_old_disk_says_that_it_is_alone_does_not_stand_against_a_controller() {
    for can_catch_up in [true, false] {
        script(Setup::of(3), async move |sim| {
            let backup = sim.copy_disks_as_only_voter(A).await;
            sim.restore(&backup, Drive::BOTH);
            sim.expect(secs(5), "another is elected", || sim.controller().is_some()).await;
            match can_catch_up {
                true => sim.delay_metadata(A, ms(300)),
                false => sim.cut_one_way(&[A], &[B, C]),
            }
            sim.start(A);
            sim.expect_throughout(secs(6), "it does not stand", || sim.controller() != Some(A)).await;
        });
    }
}

/// It once stood after a second of silence. Broker 3 has no seat, and has restarted, so it knows of nothing newer.
#[test]
fn a_voter_whose_old_disk_says_that_it_is_alone_waits_for_everybody_that_it_knows() {
    for hears_a_bystander in [false, true] {
        script(Setup::of(4), async move |sim| {
            let backup = sim.copy_disks_as_only_voter(B).await;
            let bystander = sim.all_but(&sim.voters())[0];
            sim.create_partition("t", &[A, B, C]).await;

            sim.isolate(&if hears_a_bystander { vec![B, bystander] } else { vec![B] });
            sim.restore(&backup, Drive::BOTH);
            sim.crash(bystander);
            [B, bystander].into_iter().for_each(|it| sim.start(it));
            sim.sleep(secs(30)).await;
            assert!(sim.image_of(B).unwrap().brokers().next().is_none(), "it has registered with itself");
        });
    }
}

/// Then no disk of a cluster with several founders says that its broker is the only voter, unless the others are drained.
#[test]
fn founders_that_are_slow_to_register_leave_no_lone_voter() {
    let lowered = [("controller: time before a voter is replaced", 1)].into();
    script_from_nothing(Setup { lowered, floating: Some(Floating::Hook), ..Setup::of(3) }, async |sim| {
        sim.heal();
        [B, C].into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Slow(secs(3)))));
        sim.expect_throughout(secs(10), "it is not the only voter", || sim.voters() != [A]).await;
    });
}

/// The lowest round holds a single batch, and once never grew.
#[test]
fn a_follower_catches_up_with_a_few_producers_in_the_smallest_rounds() {
    script(Setup { lowered: [("replication: bytes of a round", 1)].into(), ..Setup::of(3) }, async |sim| {
        let partition = sim.create_partition("t", &[A, B, C]).await;
        let writers = [(); 4].map(|()| {
            let partition = partition.clone();
            sim.spawn(async move |sim| {
                let mut producer = sim.producer(&partition).await;
                loop {
                    producer.write().await;
                }
            })
        });
        sim.crash(C);
        sim.sleep(secs(1)).await;
        sim.start(C);
        let is_back = || replica_state(sim, &partition, C) == Some(ReplicaState::Trusted);
        sim.expect(secs(10), "it catches up", is_back).await;
        writers.into_iter().for_each(|writer| sim.cancel(writer));
    });
}

/// Heartbeats that had long been on their way kept a voter loyal to a controller that had stood down, against that very voter.
#[test]
fn late_heartbeats_of_a_former_controller_do_not_keep_it_from_being_elected_again() {
    script(Setup::of(3), async |sim| {
        let controller = sim.controller().unwrap();
        let others = sim.all_but(&[controller]);
        sim.delay_metadata(others[0], secs(15));
        sim.sleep(secs(14)).await;
        sim.delay_metadata(others[0], Duration::ZERO);
        sim.sleep(secs(2)).await;
        sim.cut_power(others[1]);
        sim.isolate(&[controller]);
        sim.expect(secs(5), "it stands down", || sim.controller().is_none()).await;
        sim.repair(&[controller], &others);
        sim.expect(secs(3), "it is elected again", || sim.controller().is_some()).await;
    });
}

/// The quorum depends on its anchors until they are lifted, so an outage that began any sooner demanded too much.
#[test]
fn a_cluster_that_has_settled_can_spare_a_former_anchor() {
    script(Setup::of(3), async |sim| {
        let others = sim.all_but(&[sim.controller().unwrap()]);
        sim.crash(others[0]);
        sim.sleep(secs(3)).await;
        sim.delay_jobs(others[1], JobKind::Metadata, ms(100));
        sim.start(others[0]);
        sim.settle().await;
        sim.crash(others[1]);
        sim.expect_throughout(secs(5), "there is a controller", || sim.controller().is_some()).await;
    });
}
