//! A setting is changed while some broker cannot hear of it. That broker removes nothing by the old one.

use shoal_base::BrokerId;
use shoal_sim::{Bookmark, Drive, Setup, Sim, TopicPartition, ms, script, secs};

use crate::cast::*;

fn start(sim: &Sim, broker: BrokerId, partition: &TopicPartition) -> i64 {
    sim.log_of(broker, partition).unwrap().start
}

fn setting(name: &'static str, value: &str) -> [(&'static str, String); 1] {
    [(name, value.to_owned())]
}

/// Its follower had been fenced, so it waits for nobody when it thaws.
#[test]
fn a_deposed_leader_deletes_nothing_by_a_retention_that_was_lengthened_while_it_was_frozen() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B], &[("retention.ms", "20000")]).await;
        sim.producer(&partition).await.write().await;
        sim.pause(B);
        sim.expect(secs(5), "B is fenced", || !sim.image_of(A).unwrap().is_live(B)).await;
        sim.pause(A);
        sim.isolate(&[A]);
        sim.resume(B);
        sim.expect(secs(5), "B leads", || sim.leader_of(&partition) == Some(B)).await;
        sim.configure_topic("t", &setting("retention.ms", "-1")).await;
        sim.sleep(secs(20)).await;
        sim.resume(A);
        sim.sleep(secs(2)).await;
        sim.heal();
        sim.settle().await;
        assert_eq!([A, B].map(|replica| start(sim, replica, &partition)), [0, 0]);
    });
}

/// The replicas hear each other, so the leader is confirmed and goes on taking writes.
#[test]
fn replicas_that_are_cut_off_together_delete_nothing_and_catch_up_on_what_is_still_to_go() {
    for (limit, value) in [("retention.ms", "8000"), ("retention.bytes", "1")] {
        apart(async move |sim| {
            let mut partitions = Vec::new();
            for topic in ["lengthened", "unchanged"] {
                let partition = sim
                    .create_partition_with(topic, &[A, B], &[(limit, value), ("segment.bytes", "1024")])
                    .await;
                partitions.push((sim.producer(&partition).await, partition));
            }
            sim.sleep(ms(100)).await;
            sim.isolate(&[A, B]);
            sim.configure_topic("lengthened", &setting(limit, "-1")).await;
            // Segments go whole, so each batch fills one.
            for offset in [0, 100] {
                for (producer, _) in &mut partitions {
                    producer.enqueue(100).await;
                    assert_eq!(producer.try_write_at(A).await, Ok(offset));
                }
            }
            sim.sleep(FOR_GOOD).await;
            sim.heal();
            sim.sleep(secs(10)).await;
            assert_eq!([A, B].map(|replica| start(sim, replica, &partitions[0].1)), [0, 0]);
            assert!([A, B].iter().all(|&replica| start(sim, replica, &partitions[1].1) > 0));
        });
    }
}

/// The last step shows that they would have gone by the old default.
#[test]
fn nor_by_a_default_that_was_lengthened_meanwhile() {
    apart(async |sim| {
        sim.configure_cluster(&setting("log.retention.ms", "8000")).await;
        let partition = sim.create_partition_with("t", &[A, B], &[]).await;
        sim.producer(&partition).await.write().await;
        sim.isolate(&[A, B]);
        sim.configure_cluster(&setting("log.retention.ms", "-1")).await;
        sim.sleep(FOR_GOOD).await;
        sim.heal();
        sim.sleep(secs(10)).await;
        assert_eq!([A, B].map(|replica| start(sim, replica, &partition)), [0, 0]);
        sim.configure_cluster(&setting("log.retention.ms", "8000")).await;
        sim.expect(secs(5), "the record goes", || [A, B].iter().all(|&it| start(sim, it, &partition) > 0))
            .await;
    });
}

/// Each replica compacts by itself. The follower leads in the end, so that the audit reads from it.
#[test]
fn a_follower_compacts_nothing_that_was_written_after_the_topic_ceased_to_be_compacted() {
    apart(async |sim| {
        let config = [("cleanup.policy", "compact"), ("segment.ms", "200")];
        let partition = sim.create_partition_with("t", &[A, B, C], &config).await;
        let mut producer = sim.producer(&partition).await;
        sim.sleep(ms(100)).await;
        sim.delay_metadata(C, secs(4));
        sim.configure_topic("t", &setting("cleanup.policy", "delete")).await;
        sim.sleep(ms(10)).await;
        producer.enqueue(60).await;
        producer.flush().await;
        assert!(sim.image_of(C).unwrap().topic_named("t").unwrap().config.retention.compact);
        sim.sleep(secs(4)).await;
        sim.heal();
        sim.settle().await;
        sim.reassign(&partition, Some(&[C, A, B])).await.unwrap();
        _ = sim.elect_preferred_leaders().await;
        sim.expect(FAILOVER, "C leads", || sim.leader_of(&partition) == Some(C)).await;
    });
}

/// The topic that is left alone shows that the old settings would have been acted on.
#[test]
fn replicas_that_are_cut_off_together_go_by_no_old_compaction_lag_or_life_of_tombstones() {
    for name in ["min.compaction.lag.ms", "delete.retention.ms"] {
        apart(async move |sim| {
            let mut partitions = Vec::new();
            for topic in ["lengthened", "unchanged"] {
                let mut config = vec![("cleanup.policy", "compact"), ("segment.ms", "200"), (name, "10000")];
                config.extend((name != "delete.retention.ms").then_some(("delete.retention.ms", "100")));
                let partition = sim.create_partition_with(topic, &[A, B], &config).await;
                let mut producer = sim.producer(&partition).await;
                producer.tombstone_share = 0.5;
                producer.enqueue(60).await;
                producer.flush().await;
                partitions.push(partition);
            }
            sim.sleep(secs(4)).await;
            sim.isolate(&[A, B]);
            sim.configure_topic("lengthened", &setting(name, "3600000")).await;
            sim.sleep(FOR_GOOD).await;
            sim.heal();
            sim.sleep(secs(10)).await;
            let purged = |at: usize| [A, B].map(|it| sim.log_of(it, &partitions[at]).unwrap().purged > 0);
            assert_eq!([purged(0), purged(1)], [[false; 2], [true; 2]], "{name}");
        });
    }
}

#[test]
fn a_coordinator_that_is_cut_off_with_its_followers_expires_no_offsets() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A]).await;
        sim.configure_cluster(&setting("offsets.retention.minutes", "1")).await;
        sim.coordinator(&Bookmark { group: "any".into(), partition: partition.clone() }).await;
        sim.settle().await;
        // A name of one letter belongs to the partition of its code, modulo 50.
        let (image, voters) = (sim.image(), sim.voters());
        let mut homes = image.topic_named("__consumer_offsets").unwrap().partitions();
        let (id, home) = homes.find(|(_, it)| it.brokers().any(|it| !voters.contains(&it))).unwrap();
        let bookmark = Bookmark { group: char::from(50 + id.index as u8).to_string().into(), partition };
        let coordinator = home.leader.unwrap();
        let offset = sim.commit(&mut sim.connect(coordinator), &bookmark).await.unwrap();

        sim.isolate(&Vec::from_iter(home.brokers()));
        sim.configure_cluster(&setting("offsets.retention.minutes", "60")).await;
        sim.sleep(secs(90)).await;
        assert_eq!(sim.committed(&mut sim.connect(coordinator), &bookmark).await, Ok(Some(offset)));
    });
}

/// By its own metadata the change would change nothing, so it needs no entry.
#[test]
fn a_deposed_controller_does_not_say_that_a_setting_is_in_force() {
    script(Setup::of(5), async |sim| {
        let [old, ..] = voters::<5>(sim).await;
        sim.create_partition_with("t", &[old], &[("retention.ms", "-1")]).await;
        // Until it has nothing else to propose.
        sim.sleep(secs(10)).await;
        sim.pause(old);
        sim.isolate(&[old]);
        sim.configure_topic("t", &setting("retention.ms", "60000")).await;
        sim.resume(old);
        assert_eq!(sim.belief_of(old).quorum.controller, Some(old));
        assert!(sim.configure_at(old, Some("t"), &[("retention.ms", Some("-1".to_owned()))]).await.is_err());
    });
}

/// Deleting may be the only thing that can make room for that entry.
#[test]
fn records_expire_while_the_voters_have_no_room_for_an_entry() {
    script(Setup::of(3), async |sim| {
        let all = voters::<3>(sim).await;
        let partition = sim.create_partition_with("t", &all, &[("retention.ms", "8000")]).await;
        sim.producer(&partition).await.write().await;
        all.iter().for_each(|&voter| sim.fill_disk_despite_reserve(voter, Drive::Metadata, 0));
        assert!(!try_create(sim, all[0], "stuck", secs(3)).await);
        assert_eq!(start(sim, all[0], &partition), 0);
        sim.expect(secs(7), "it expires", || start(sim, all[0], &partition) == 1).await;
    });
}

/// The leader was sent a compacted log in which the first epoch seems to end early. The audit would find a false alarm.
#[test]
fn a_leader_with_gaps_from_an_earlier_policy_is_not_taken_to_have_lost_records() {
    apart(async |sim| {
        let config = [("cleanup.policy", "compact"), ("segment.ms", "200")];
        let partition = sim.create_partition_with("t", &[A, B, C], &config).await;
        let mut producer = sim.producer(&partition).await;
        for _ in 0..10 {
            producer.write().await;
        }
        sim.sleep(secs(2)).await;
        drop_follower(sim, &partition, C).await;
        // A producer's last batches of an epoch are kept for its retries, until later epochs take their place.
        for _ in 0..12 {
            let leader = sim.leader_of(&partition).unwrap();
            sim.crash(leader);
            sim.start(leader);
            for _ in 0..20 {
                producer.write().await;
            }
            sim.sleep(secs(3)).await;
        }

        sim.configure_topic("t", &setting("cleanup.policy", "delete")).await;
        sim.wipe(A, &[Drive::Logs]);
        sim.start(A);
        sim.sleep(secs(1)).await;
        while sim.leader_of(&partition) != Some(A) {
            _ = sim.elect_preferred_leaders().await;
            sim.sleep(ms(100)).await;
        }
        sim.start(C);
        sim.sleep(secs(5)).await;
    });
}
