//! Bugs that seeds have found, retold as scripts, since a seed's trace changes with the code.

use shoal_base::BrokerId;
use shoal_metadata::Standing;
use shoal_sim::{Drive, Setup, Sim, TopicPartition, Trouble, ms, script, secs};
use shoal_storage::Limits;

const A: BrokerId = BrokerId(0);
const B: BrokerId = BrokerId(1);
const C: BrokerId = BrokerId(2);

fn standing(sim: &Sim, partition: &TopicPartition, broker: BrokerId) -> Option<Standing> {
    Some(sim.state_of(partition)?.replica(broker)?.standing)
}

fn files_ending(sim: &Sim, broker: BrokerId, ending: &str) -> Vec<(String, u64)> {
    sim.files(broker, Drive::Logs).into_iter().filter(|(name, _)| name.ends_with(ending)).collect()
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
            standing(sim, &partition, B) == Some(Standing::Suspect) && sim.leader_of(&partition) == Some(A)
        })
        .await;
        sim.expect(secs(15), "B takes over", || sim.leader_of(&partition) == Some(B)).await;
        producer.flush().await;
    });
}

#[test]
fn a_journal_overwrite_that_finds_no_room_waits_for_some() {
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
            let stands = |broker, wanted| standing(sim, &partition, broker) == Some(wanted);
            sim.expect(secs(15), "B arrives", || stands(B, Standing::Trusted)).await;
            sim.crash(A);
            sim.expect(secs(15), "A is dropped", || stands(A, Standing::Behind)).await;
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
        let are_seated = || sim.voters().iter().filter(|&&it| sim.belief_of(it).is_trusted).count() == 3;
        sim.expect(secs(60), "three voters are seated", are_seated).await;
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
