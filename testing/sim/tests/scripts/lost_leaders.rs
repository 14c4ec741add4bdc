//! A leader that its followers cannot work with is replaced, whatever is cut, and whatever the monitors say.

use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_sim::{Cut, Drive, HANG, JobKind, Producer, Setup, Sim, TopicPartition, ms, script, secs};

use crate::cast::*;

/// A batch of more than one packet.
async fn write_large(producer: &mut Producer) {
    producer.record_bytes = 4000;
    producer.enqueue(16).await;
    producer.flush().await;
}

/// Every replica leads a partition that the others follow, so each link has something to say both ways.
async fn busy(sim: &Sim, replicas: [BrokerId; 3]) -> (TopicPartition, Producer, Vec<shoal_sim::Task>) {
    let [a, b, c] = replicas;
    let (partition, producer) = written(sim, "t", &replicas).await;
    let others = [written(sim, "u", &[b, c, a]).await, written(sim, "v", &[c, a, b]).await];
    let loads = others.map(|(_, mut producer)| {
        sim.spawn(async move |sim| {
            loop {
                write_large(&mut producer).await;
                sim.sleep(ms(300)).await;
            }
        })
    });
    (partition, producer, loads.into())
}

async fn survive(
    sim: &Sim,
    replicas: [BrokerId; 3],
    cut: Cut,
    (from, to): (Vec<BrokerId>, Vec<BrokerId>),
    both_ways: bool,
) {
    let (_, mut producer, loads) = busy(sim, replicas).await;
    sim.filter(&from, &to, cut);
    if both_ways {
        sim.filter(&to, &from, cut);
    }
    let until = sim.now() + FOR_GOOD;
    while sim.now() < until {
        sim.within(
            FAILOVER,
            &format!("writes go on with {cut:?} cut from {from:?}"),
            write_large(&mut producer),
        )
        .await;
        sim.sleep(ms(500)).await;
    }
    loads.into_iter().for_each(|load| sim.cancel(load));
}

/// In each direction: around a leader without a vote, from everybody or only from its followers, and around a voter.
fn survive_every(cut: Cut) {
    for (is_outgoing, both_ways) in [(true, false), (false, false), (true, true)] {
        let sides =
            move |leader, others| if is_outgoing { (vec![leader], others) } else { (others, vec![leader]) };
        apart(async move |sim| survive(sim, [A, B, C], cut, sides(A, sim.all_but(&[A])), both_ways).await);
        apart(async move |sim| survive(sim, [A, B, C], cut, sides(A, vec![B, C]), both_ways).await);
        for is_controller in [false, true] {
            script(Setup::of(3), async move |sim| {
                let mut replicas = voters::<3>(sim).await;
                replicas.rotate_left(usize::from(!is_controller));
                survive(sim, replicas, cut, sides(replicas[0], replicas[1..].to_vec()), both_ways).await;
            });
        }
    }
}

#[test]
fn writes_go_on_when_only_tcp_is_cut() {
    survive_every(Cut::Tcp);
}

#[test]
fn writes_go_on_when_only_udp_is_cut() {
    survive_every(Cut::Udp);
}

#[test]
fn writes_go_on_when_only_large_packets_are_lost() {
    survive_every(Cut::LargePackets);
}

#[test]
fn writes_go_on_when_everything_is_cut() {
    survive_every(Cut::Everything);
}

#[test]
fn a_leader_that_crashes_while_no_monitor_can_see_is_replaced() {
    script(Setup::of(3), async |sim| {
        let [controller, leader, follower] = voters::<3>(sim).await;
        let (_, mut producer) = written(sim, "t", &[leader, follower, controller]).await;
        sim.filter(&sim.brokers(), &sim.brokers(), Cut::Udp);
        sim.sleep(secs(10)).await;
        sim.crash(leader);
        sim.within(FAILOVER, "writes resume", producer.write()).await;
    });
}

#[test]
fn a_leader_whose_wal_hangs_while_no_monitor_can_see_is_replaced() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.filter(&sim.brokers(), &sim.brokers(), Cut::Udp);
        sim.sleep(secs(5)).await;
        sim.delay_jobs(A, JobKind::Wal, HANG);
        sim.within(FAILOVER, "writes resume", producer.write()).await;
    });
}

/// The monitors excuse it and its links answer, so only its own word can move it.
#[test]
fn a_leader_whose_wal_hangs_while_those_of_the_voters_crawl_resigns() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        written(sim, "u", &sim.voters()).await;
        sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
        sim.voters().into_iter().for_each(|voter| sim.delay_jobs(voter, JobKind::Wal, ms(2500)));
        sim.sleep(secs(10)).await;
        sim.delay_jobs(A, JobKind::Wal, HANG);
        sim.within(FAILOVER, "writes resume", producer.write()).await;
    });
}

/// Its followers hear it well, and each new link lets a write through.
#[test]
fn a_leader_whose_links_hang_again_and_again_resigns() {
    for seed in 0..4 {
        apart_on(Setup { seed, ..Setup::of(8) }, async |sim| {
            let (partition, mut producer, mut loads) = busy(sim, [A, B, C]).await;
            sim.filter(&[B, C], &[A], Cut::LargePackets);
            loads.push(sim.spawn(async move |_| {
                loop {
                    producer.write().await;
                }
            }));
            sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition).is_some_and(|it| it != A))
                .await;
            loads.into_iter().for_each(|load| sim.cancel(load));
        });
    }
}

#[test]
fn where_all_three_must_be_in_sync_the_replica_that_reaches_both_others_leads() {
    for is_c_cut_from_both in [false, true] {
        apart(async move |sim| {
            let partition = sim.create_partition_with("t", &[A, B, C], &[("min.insync.replicas", "3")]).await;
            let mut producer = sim.producer(&partition).await;
            producer.write().await;
            if is_c_cut_from_both {
                sim.cut(&[A, B], &[C]);
                sim.expect_throughout(FOR_GOOD, "no move would help", || {
                    sim.leader_of(&partition) == Some(A)
                })
                .await;
                let is_shown = || replica_state(sim, &partition, C) == ReplicaState::Behind;
                sim.expect(secs(5), "the metadata shows why writes stop", is_shown).await;
                sim.heal();
                sim.within(FAILOVER, "writes resume", producer.write()).await;
            } else {
                sim.cut(&[A], &[C]);
                sim.within(FAILOVER, "writes resume", producer.write()).await;
            }
        });
    }
}

#[test]
fn a_leader_that_can_drop_a_lost_follower_but_not_say_so_is_replaced() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        let lost = sim.all_but(&[A, B]);
        sim.filter(&[A], &lost, Cut::Tcp);
        sim.within(FAILOVER, "writes resume", producer.write()).await;
    });
}

#[test]
fn a_leader_that_has_lost_one_follower_drops_it_and_stays() {
    for is_idle in [false, true] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            sim.cut(&[A], &[C]);
            if !is_idle {
                sim.within(FAILOVER, "writes resume", producer.write()).await;
            }
            sim.expect_throughout(FOR_GOOD, "A leads", || sim.leader_of(&partition) == Some(A)).await;
            assert_eq!(replica_state(sim, &partition, C), ReplicaState::Behind);
        });
    }
}

#[test]
fn a_copy_that_arrives_does_not_keep_a_leader_that_has_lost_its_followers() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        for _ in 0..20 {
            write_large(&mut producer).await;
        }
        sim.configure_cluster(&[("rebuild.bytes.per.second", 1024.to_string())]).await;
        sim.reassign(&partition, Some(&[A, B, BrokerId(0)])).await.unwrap();
        sim.sleep(secs(1)).await;
        sim.cut(&[A], &[B, C]);
        sim.within(FAILOVER, "writes resume", producer.write()).await;
        assert!(sim.state_of(&partition).unwrap().is_moving());
        sim.reassign(&partition, None).await.unwrap();
    });
}

#[test]
fn an_idle_leader_that_is_cut_off_while_a_follower_restarts_is_replaced() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        drop_follower(sim, &partition, C).await;
        sim.cut(&[A], &[B, C]);
        sim.start(C);
        sim.sleep(secs(15)).await;
        sim.within(secs(2), "writes are taken", producer.write()).await;
    });
}

#[test]
fn a_leader_that_never_reached_its_restarted_followers_makes_way_for_them() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        // The election itself trusts logs that equal the winner's, so these differ in what they know to be committed.
        committed_unbeknown(sim, &partition, &mut producer, &[B, C]).await;
        sim.sleep(ms(100)).await;
        write_after_a_blackout_that_cuts_a_off(sim, &partition, producer).await;
    });
}

/// `journal/bugs/cut-off-leader-with-a-longer-log-is-elected-again.md`
#[test]
#[should_panic(expected = "writes resume")]
fn a_cut_off_leader_makes_way_after_a_blackout_though_its_log_is_longer() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A], &[B, C]);
        producer.enqueue(1).await;
        producer.work_for(ms(50)).await;
        write_after_a_blackout_that_cuts_a_off(sim, &partition, producer).await;
    });
}

#[test]
fn but_it_is_not_elected_again_and_again() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A], &[B, C]);
        producer.enqueue(1).await;
        producer.work_for(ms(50)).await;
        cut_a_off_in_a_blackout(sim, &partition).await;
        let version = || sim.state_of(&partition).unwrap().version;
        let before = version();
        sim.sleep(secs(30)).await;
        assert!(version() - before <= 6, "the partition changed {} times", version() - before);
        sim.repair(&[A], &[B, C]);
        sim.within(FAILOVER, "writes resume", producer.write()).await;
    });
}

async fn write_after_a_blackout_that_cuts_a_off(
    sim: &Sim,
    partition: &TopicPartition,
    mut producer: Producer,
) {
    cut_a_off_in_a_blackout(sim, partition).await;
    sim.within(FAILOVER, "writes resume", producer.write()).await;
}

async fn cut_a_off_in_a_blackout(sim: &Sim, partition: &TopicPartition) {
    blackout(sim);
    sim.cut(&[A], &[B, C]);
    sim.brokers().into_iter().for_each(|broker| sim.start(broker));
    let is_alone =
        || replica_state(sim, partition, B) == ReplicaState::Suspect && sim.leader_of(partition) == Some(A);
    sim.expect(FAILOVER, "A is elected, and has vouched for nobody", is_alone).await;
}

/// One of them has an old disk, and the only other copy is the leader's.
#[test]
fn the_word_of_one_restarted_follower_does_not_make_it_the_leader() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let backup = sim.copy_disks(B);
        producer.write().await;
        drop_follower(sim, &partition, C).await;
        sim.cut(&[A], &[B]);
        sim.restore(&backup, shoal_sim::Drive::BOTH);
        sim.start(B);
        sim.expect_throughout(FOR_GOOD, "A leads", || sim.leader_of(&partition) == Some(A)).await;
    });
}

#[test]
fn a_blind_monitor_does_not_keep_a_dead_broker_from_being_fenced() {
    apart(async |sim| {
        let [controller, blind, others @ ..] = voters::<5>(sim).await;
        written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A], &[controller]);
        sim.cut(&[blind], &others);
        sim.sleep(secs(6)).await;
        assert!(sim.image().is_live(A));
        sim.cut_power(A);
        sim.expect(secs(5), "A is fenced", || !sim.image().is_live(A)).await;
    });
}

#[test]
fn a_voter_of_a_bare_majority_whose_wal_hangs_gives_up_its_partitions() {
    for is_controller in [false, true] {
        script(Setup::of(5), async move |sim| {
            let [controller, other, follower, dead @ ..] = voters::<5>(sim).await;
            let replicas =
                if is_controller { [controller, other, follower] } else { [other, follower, controller] };
            let (_, mut producer) = written(sim, "t", &replicas).await;
            dead.into_iter().for_each(|voter| sim.crash(voter));
            sim.sleep(secs(5)).await;
            sim.delay_jobs(replicas[0], JobKind::Wal, HANG);
            sim.within(FAILOVER, "writes resume", producer.write()).await;
        });
    }
}

#[test]
fn a_follower_that_catches_up_and_dies_while_there_is_no_controller_stops_no_write() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A], &[C]);
        sim.within(FAILOVER, "writes resume", producer.write()).await;
        assert_eq!(replica_state(sim, &partition, C), ReplicaState::Behind);
        sim.sleep(secs(1)).await;
        sim.voters().into_iter().for_each(|voter| sim.crash(voter));
        sim.sleep(secs(6)).await;
        sim.repair(&[A], &[C]);
        sim.sleep(secs(8)).await;
        assert_eq!(sim.log_of(C, &partition).unwrap().end, 2);
        sim.crash(C);
        sim.within(secs(1), "writes go on", producer.write()).await;
    });
}

/// An open fault: see `journal/bugs/proposed-without-controller.md`.
#[test]
#[should_panic(expected = "the in-sync set goes on without the proposed follower")]
fn a_follower_that_is_proposed_as_the_controller_is_lost_stops_no_write() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        drop_follower(sim, &partition, C).await;
        sim.cut(&[A], &[C]);
        sim.start(C);
        sim.sleep(secs(2)).await;
        sim.filter(&[A], &sim.voters(), Cut::Tcp);
        sim.repair(&[A], &[C]);
        sim.sleep(secs(3)).await;
        sim.voters().into_iter().chain([C]).for_each(|broker| sim.crash(broker));
        sim.within(FAILOVER, "the in-sync set goes on without the proposed follower", producer.write()).await;
    });
}

/// Seed 78067319 of eaaf552. Each link works for a moment, and then hangs in one direction, while the other goes on talking.
#[test]
fn a_leader_is_replaced_whose_links_hang_now_one_way_and_now_the_other() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B]).await;
        let (other, _) = written(sim, "u", &[B, A]).await;
        let epochs = || [&partition, &other].map(|it| sim.state_of(it).unwrap().epoch);
        let first = epochs();
        let loads = [partition.clone(), other.clone()].map(|partition| {
            sim.spawn(async move |sim| {
                let mut producer = sim.producer(&partition).await;
                loop {
                    producer.write().await;
                    sim.sleep(ms(50)).await;
                }
            })
        });
        let ways = [(A, B, partition.clone()), (B, A, other.clone())];
        let trouble = sim.spawn(async move |sim| {
            for (from, to, partition) in ways.iter().cycle() {
                sim.filter(&[*from], &[*to], Cut::LargePackets);
                let mut producer = sim.producer(partition).await;
                (producer.least_record_bytes, producer.record_bytes) = (2000, 2000);
                producer.enqueue(1).await;
                producer.work_for(ms(10)).await;
                // The kernel gives the link up after 3 s.
                sim.sleep(ms(2995)).await;
                sim.repair(&[A], &[B]);
                sim.sleep(ms(400)).await;
            }
        });
        sim.expect(FAILOVER, "a leader is replaced", || epochs() != first).await;
        loads.into_iter().chain([trouble]).for_each(|task| sim.cancel(task));
    });
}

#[test]
fn a_lone_restarted_follower_is_due_to_lead_only_once_its_useless_leader_has_ended() {
    apart(async |sim| {
        sim.configure_cluster(&[("auto.gone.after.ms", "3000".to_owned())]).await;
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.delay_metadata(A, secs(30));
        sim.cut_power(B);
        sim.start(B);
        sim.sleep(secs(17)).await;
        assert_eq!(sim.leader_of(&partition), Some(A));
        sim.crash(A);
        sim.expect(secs(5), "B leads", || sim.leader_of(&partition) == Some(B)).await;
        sim.heal();
        assert_eq!(producer.write().await, 1);
    });
}

/// A's link to B carries small writes, and the large records that A lacks of another topic. Counts the stalls of 80 s.
#[test]
fn a_copy_that_cannot_catch_up_never_holds_up_the_small_writes_on_its_link() {
    apart(async |sim| {
        let (_, mut small) = written(sim, "t", &[A, B]).await;
        let (behind, mut large) = written(sim, "large", &[B, C, A]).await;
        sim.filter(&[B, C], &[A], Cut::LargePackets);
        write_large(&mut large).await;
        small.record_bytes = 20;
        let (began, mut stalls) = (sim.now(), 0);
        while sim.now() < began + secs(100) {
            let at = sim.now();
            sim.within(FAILOVER, "a small write ends", small.write()).await;
            stalls += usize::from(at > began + secs(20) && sim.now() > at + secs(1));
            sim.sleep(ms(50)).await;
        }
        assert!(stalls == 0, "small writes stood {stalls} times");
        sim.heal();
        let has_caught_up = || sim.state_of(&behind).is_some_and(|it| it.in_sync().count() == 3);
        sim.expect(FOR_GOOD, "the copy catches up once large packets pass", has_caught_up).await;
    });
}

#[test]
fn a_leader_that_never_reached_the_equal_logs_of_its_election_makes_way_for_them() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        blackout(sim);
        sim.cut(&[A], &[B, C]);
        sim.brokers().into_iter().for_each(|broker| sim.start(broker));
        sim.within(FAILOVER, "writes resume", producer.write()).await;
    });
}

#[test]
fn a_demoted_leader_makes_way_for_a_lone_restarted_follower() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B]).await;
        sim.crash(B);
        sim.hang_disk(A, Drive::Logs);
        sim.cut(&[A], &[B]);
        sim.start(B);
        let what = "the restarted replica leads in place of a useless leader";
        sim.expect(secs(14), what, || sim.leader_of(&partition) == Some(B)).await;
    });
}

#[test]
fn a_leader_whose_disk_crawls_is_demoted_beside_slow_voters_if_its_followers_are_on_time() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        written(sim, "u", &sim.voters()).await;
        sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
        sim.voters().into_iter().for_each(|voter| sim.delay_jobs(voter, JobKind::Wal, ms(2500)));
        sim.sleep(secs(10)).await;
        sim.delay_jobs(A, JobKind::Wal, ms(2500));
        producer.enqueue(1).await;
        let what = "a leader whose disk crawls is replaced beside voters whose disks do";
        sim.expect(FAILOVER, what, || sim.leader_of(&partition) != Some(A)).await;
    });
}

#[test]
fn a_lone_follower_on_an_old_disk_never_succeeds_a_demoted_leader() {
    apart(async |sim| {
        sim.configure_cluster(&[("auto.gone.after.ms", "0".to_owned())]).await;
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let backups = crate::restores::back_up(sim);
        assert_eq!(producer.write().await, 1);
        sim.cut_power(B);
        sim.restore(&backups[B.0 as usize], &[Drive::Logs]);
        sim.hang_disk(A, Drive::Logs);
        sim.lose_requests(A, |it| matches!(it, shoal_metadata::Request::ReportLogsAndDeletions { .. }));
        sim.cut(&[A], &[B]);
        sim.start(B);
        sim.expect_throughout(FOR_GOOD, "B does not lead", || sim.leader_of(&partition) != Some(B)).await;
        sim.lose_requests(A, |_| false);
        sim.expect(FAILOVER, "A leads again", || sim.leader_of(&partition) == Some(A)).await;
    });
}
