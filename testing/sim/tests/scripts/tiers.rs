//! Tiered topics: what outlasts which loss, and what the object store costs.

use shoal_base::{BrokerId, Offset};
use shoal_metadata::{BrokerState, Request, Tier, TierRequest};
use shoal_sim::{Drive, Producer, Setup, Sim, StoreWeather, TopicPartition, ms, script, secs};

use crate::cast::*;
use crate::restores::back_up;

pub const JOBS: &str = "tier: jobs";
const CHECKED: &str = "clients: look-ups by time checked";
pub const TIERED: [(&str, &str); 3] =
    [("remote.storage.enable", "true"), ("local.retention.ms", "0"), ("retention.ms", "-1")];

pub fn with_store(brokers: usize) -> Setup {
    Setup { has_object_store: true, ..Setup::of(brokers) }
}

pub async fn tiered(sim: &Sim, replicas: &[BrokerId]) -> (TopicPartition, Producer) {
    sim.expect(secs(5), "the store is marked", || sim.image().tiers.store.is_some()).await;
    let partition = sim.create_partition_with("t", replicas, &TIERED).await;
    let producer = sim.producer(&partition).await;
    (partition, producer)
}

/// A leader that loses these still uploads, but none of its uploads is recorded.
pub fn is_tier_proposal(request: &Request) -> bool {
    matches!(request, Request::Tiering(TierRequest::MoveWithEpochs(_)))
}

pub fn tier_of(sim: &Sim) -> Tier {
    let image = sim.image();
    image
        .topic_named("t")
        .and_then(|it| image.tiers.of_topic(it.id).next())
        .map_or_else(Tier::default, |it| it.1)
}

pub async fn write_and_trim(sim: &Sim, partition: &TopicPartition, producer: &mut Producer, end: Offset) {
    while producer.write().await + 1 < end {}
    await_trimming(sim, partition, end).await;
}

pub async fn await_trimming(sim: &Sim, partition: &TopicPartition, end: Offset) {
    let holders = Vec::from_iter(sim.state_of(partition).unwrap().brokers());
    let is_trimmed = |&it: &BrokerId| sim.log_of(it, partition).is_some_and(|log| log.start == end);
    sim.expect(secs(30), "the local copies go", || holders.iter().all(is_trimmed)).await;
}

/// The upload looks for rivals in good time. Only the job that follows its announcement is delayed, by up to so long.
async fn write_with_a_late_put(sim: &Sim, producer: &mut Producer, delay: std::time::Duration) {
    sim.lose_requests(A, |it| matches!(it, Request::Tiering(TierRequest::Announce(_))));
    producer.write().await;
    sim.sleep(secs(3)).await;
    sim.set_store_weather(StoreWeather { delay, ..StoreWeather::default() });
    sim.lose_requests(A, |_| false);
    sim.sleep(ms(2100)).await;
    sim.heal_store();
}

pub async fn lose_every_log(sim: &Sim, partition: &TopicPartition) {
    [A, B, C].into_iter().for_each(|it| sim.wipe(it, &[Drive::Logs]));
    sim.heal();
    sim.sleep(secs(8)).await;
    while sim.force_leader(partition).await.is_err() {
        sim.sleep(ms(500)).await;
    }
    sim.settle().await;
}

#[test]
fn uploaded_records_outlast_every_disk_and_their_offsets_are_not_used_again() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        write_and_trim(sim, &partition, &mut producer, 30).await;
        sim.within(secs(5), "all is read", sim.consumer(&partition).read_to(30)).await;
        let before = sim.fetch_remote_batches(&partition).await;
        sim.waive("t");
        lose_every_log(sim, &partition).await;
        sim.scribble(&partition, 1).await;
        assert_eq!(sim.log_of(A, &partition).map(|log| log.end), Some(31));
        assert_eq!(sim.within(secs(5), "a replay", sim.fetch_remote_batches(&partition)).await[..30], before);
    });
}

#[test]
fn an_upload_of_records_that_were_lost_is_never_served() {
    for forgets_its_history in [false, true] {
        apart_on(with_store(8), async move |sim| {
            let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
            sim.lose_requests(A, is_tier_proposal);
            while producer.write().await < 4 {}
            sim.expect(secs(5), "they are uploaded", || !sim.objects().is_empty()).await;
            sim.sleep(secs(5)).await;
            assert_eq!(sim.log_of(A, &partition).unwrap().start, 0, "nothing goes before it is on record");
            let (lost_epoch, lost) = (sim.state_of(&partition).unwrap().epoch, sim.objects());

            sim.waive("t");
            sim.lose_requests(A, |_| false);
            lose_every_log(sim, &partition).await;
            sim.scribble(&partition, 20).await;
            await_trimming(sim, &partition, 20).await;
            if forgets_its_history {
                lose_every_log(sim, &partition).await;
            } else {
                sim.objects()
                    .iter()
                    .filter(|it| !lost.contains(it))
                    .for_each(|it| sim.harm_object(it, |_| None));
                assert!(sim.timeout(secs(3), sim.fetch_remote_batches(&partition)).await.is_none());
                sim.heal_store();
            }
            let served = sim.within(secs(5), "a replay", sim.fetch_remote_batches(&partition)).await;
            assert!(served.len() == 1 && served[0].header().leader_epoch() > lost_epoch);
        });
    }
}

/// Seed 160006705 of 757a416d.
#[test]
fn an_object_is_found_behind_a_page_of_uploads_that_were_lost() {
    let lowered = [("tier: bytes of an object", 1), ("tier: names in a page", 1)].into();
    apart_on(Setup { lowered, ..with_store(8) }, async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        sim.lose_requests(A, is_tier_proposal);
        (producer.record_bytes, producer.least_record_bytes) = (300, 300);
        while producer.write().await < 80 {}
        sim.expect(secs(15), "they are uploaded", || sim.objects().len() >= 80).await;

        sim.waive("t");
        sim.lose_requests(A, |_| false);
        lose_every_log(sim, &partition).await;
        sim.scribble(&partition, 100).await;
        await_trimming(sim, &partition, 100).await;
        let served = sim.within(secs(5), "a replay", sim.fetch_remote_batches(&partition)).await;
        assert_eq!(Vec::from_iter(served.iter().map(|it| it.header().end_offset())), [100]);
    });
}

/// By the old metadata C is out of sync, and by now its log is empty.
#[test]
fn a_trimmed_log_speaks_for_the_uploads_that_old_metadata_does_not_know() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        write_and_trim(sim, &partition, &mut producer, 5).await;
        drop_follower(sim, &partition, C).await;
        let backups = back_up(sim);
        sim.start(C);
        sim.reassign_at(A, &partition, Some(&[C, BrokerId(4)])).await.unwrap();
        sim.expect(FAILOVER, "it has moved", || !sim.state_of(&partition).unwrap().is_moving()).await;
        [A, B].into_iter().for_each(|broker| sim.crash(broker));
        write_and_trim(sim, &partition, &mut producer, 10).await;

        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups);
        sim.heal();
        sim.sleep(secs(8)).await;
        sim.force_leaders().await;
        sim.settle().await;
        let served = sim.within(secs(10), "a replay", sim.fetch_remote_batches(&partition)).await;
        assert_eq!(served.last().map(|it| it.header().end_offset()), Some(10));
    });
}

#[test]
fn objects_that_old_metadata_does_not_know_are_found_again() {
    for known in [0, 10] {
        script(with_store(3), async move |sim| {
            let (partition, mut producer) = tiered(sim, &sim.brokers()).await;
            if known > 0 {
                write_and_trim(sim, &partition, &mut producer, known).await;
            }
            sim.settle().await;
            let backups = back_up(sim);
            write_and_trim(sim, &partition, &mut producer, 30).await;
            sim.allow_alarms();
            sim.brokers().into_iter().for_each(|it| sim.cut_power(it));
            sim.restore_all_metadata(&backups);
            sim.heal();
            sim.expect(secs(60), "the tier is whole again", || tier_of(sim).end == 30).await;
            sim.sleep(secs(5)).await;
            assert_eq!(tier_of(sim).start, 0);
            sim.within(secs(5), "all is read", sim.consumer(&partition).read_to(30)).await;
        });
    }
}

#[test]
fn a_trimmed_log_of_a_replica_that_old_metadata_never_knew_raises_an_alarm() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A]).await;
        write_and_trim(sim, &partition, &mut producer, 5).await;
        let backups = back_up(sim);
        sim.reassign(&partition, Some(&[B])).await.unwrap();
        sim.expect(FAILOVER, "it has moved", || sim.leader_of(&partition) == Some(B)).await;
        sim.crash(A);
        write_and_trim(sim, &partition, &mut producer, 10).await;
        sim.sleep(secs(2)).await;

        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups);
        sim.all_but(&[B]).into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(secs(5)).await;
        sim.start(B);
        sim.expect(FOR_GOOD, "an alarm is raised", || sim.image().losses().open() > 0).await;
    });
}

/// Seed 180000589 of 85e01652.
#[test]
fn a_deposed_leader_whose_uncommitted_tail_is_trimmed_raises_no_alarm() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        producer.write().await;
        sim.cut(&[A], &[B, C]);
        assert!(producer.try_write_at(A).await.is_err());
        assert_eq!(producer.write().await, 2);
        sim.expect(FOR_GOOD, "B trims", || sim.log_of(B, &partition).unwrap().start == 3).await;
        sim.crash(A);
        sim.leave_room(A, 0);
        sim.start(A);
        sim.expect(FAILOVER, "A is full", || sim.image().broker_state(A) == Some(BrokerState::Full)).await;
        sim.repair(&[A], &[B, C]);
        sim.expect(FOR_GOOD, "A trims", || sim.log_of(A, &partition).unwrap().start > 0).await;
        sim.grow_disks();
        await_trimming(sim, &partition, 3).await;
    });
}

/// The disks let go only of the older half of an object, and another leader has written the newer.
#[test]
fn an_object_that_is_found_again_in_part_costs_no_local_record() {
    script(with_store(3), async |sim| {
        let (partition, mut producer) = tiered(sim, &sim.brokers()).await;
        let set = async |name, value: &str| sim.configure_topic("t", &[(name, value.to_owned())]).await;
        set("remote.log.copy.disable", "true").await;
        set("local.retention.ms", "60000").await;
        while producer.write().await < 4 {}
        sim.sleep(secs(70)).await;
        sim.crash(sim.leader_of(&partition).unwrap());
        sim.heal();
        while producer.write().await < 9 {}
        sim.settle().await;
        let backups = back_up(sim);
        set("remote.log.copy.disable", "false").await;
        await_trimming(sim, &partition, 5).await;
        sim.sleep(secs(1)).await;

        blackout(sim);
        sim.restore_all_metadata(&backups);
        sim.heal();
        sim.expect(FOR_GOOD, "the object is found", || tier_of(sim).end == 5).await;
        sim.expect_throughout(secs(5), "nothing is set aside", || sim.image().losses().open() == 0).await;
        sim.within(secs(5), "all is read", sim.consumer(&partition).read_to(10)).await;
    });
}

/// Seed 160055053 of 8960b1b6. A has let records expire that it never uploaded, so its objects count fewer bytes before them.
#[test]
fn an_object_of_a_deposed_leader_does_not_expire_early_in_the_place_of_a_missing_one() {
    let lowered = [("tier: bytes of an object", 1)].into();
    apart_on(Setup { lowered, ..with_store(8) }, async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        let set = async |name, value: &str| {
            sim.configure_topic("t", &[(name, value.to_owned())]).await;
            sim.sleep(secs(5)).await;
        };
        sim.lose_requests(A, is_tier_proposal);
        set("remote.log.copy.disable", "true").await;
        set("segment.bytes", "1024").await;
        (producer.record_bytes, producer.least_record_bytes) = (1100, 1100);
        while producer.write().await < 19 {}
        set("retention.bytes", "5000").await;
        set("remote.log.copy.disable", "false").await;
        let first_kept = 20 - sim.objects().len() as Offset;
        assert!((1..20).contains(&first_kept));
        let stand_in = sim.objects().remove(0);

        set("retention.bytes", "-1").await;
        sim.crash(A);
        sim.lose_requests(A, |_| false);
        sim.heal();
        await_trimming(sim, &partition, 20).await;
        let (offsets, _) = stand_in.rsplit_once('.').unwrap();
        let replaced = sim.objects().into_iter().find(|it| it.starts_with(offsets) && *it != stand_in);
        sim.harm_object(&replaced.unwrap(), |_| None);
        set("retention.bytes", &((20 - first_kept) * 1100).to_string()).await;
        assert_eq!(tier_of(sim).start, first_kept);
    });
}

#[test]
fn a_lone_leader_that_is_reverted_with_its_memory_uses_no_uploaded_offset_again() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A]).await;
        write_and_trim(sim, &partition, &mut producer, 5).await;
        let snapshot = sim.copy_disks(A);
        write_and_trim(sim, &partition, &mut producer, 10).await;
        let before = sim.fetch_remote_batches(&partition).await;
        sim.waive("t");
        sim.revert(&snapshot);
        sim.sleep(secs(8)).await;
        _ = sim.force_leader(&partition).await;
        sim.settle().await;
        sim.scribble(&partition, 1).await;
        assert_eq!(sim.log_of(A, &partition).map(|log| log.end), Some(11));
        assert_eq!(sim.within(secs(5), "a replay", sim.fetch_remote_batches(&partition)).await[..10], before);
    });
}

#[test]
fn a_topic_that_had_deleted_records_is_tiered_from_its_start() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        while producer.write().await < 19 {}
        sim.delete_records(A, &partition, 7).await.unwrap();
        sim.configure_topic("t", &TIERED.map(|(name, value)| (name, value.to_owned()))).await;
        await_trimming(sim, &partition, 20).await;
        assert_eq!((tier_of(sim).offsets(), sim.earliest_offset(A, &partition).await.unwrap()), (7..20, 7));
        sim.within(secs(5), "the rest is read", sim.consumer(&partition).read_to(20)).await;
    });
}

#[test]
fn a_store_that_is_away_or_wrong_or_garbles_costs_only_cold_reads_and_room() {
    let well = StoreWeather::default();
    for weather in [
        StoreWeather { failing: 1.0, ..well },
        StoreWeather { garbling: 1.0, ..well },
        StoreWeather { delay: secs(3600), ..well },
        well,
    ] {
        apart_on(with_store(8), async move |sim| {
            let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
            write_and_trim(sim, &partition, &mut producer, 10).await;
            let (before, events) = (sim.state_of(&partition), sim.image().last_event());
            sim.set_store_weather(weather);
            sim.mislead(if weather == well { &[A] } else { &[] });
            for _ in 0..60 {
                sim.within(ms(20), "a write", producer.write()).await;
                sim.sleep(secs(1)).await;
            }
            assert_eq!((sim.state_of(&partition), sim.image().last_event()), (before, events));
            assert_eq!((sim.log_of(A, &partition).unwrap().start, tier_of(sim).end), (10, 10));
            let store = sim.status_at(B).await.unwrap().object_store.unwrap();
            assert_eq!((store.brokers_failing, store.bad_objects.len()), (vec![A.0], 0));

            sim.delete_records(A, &partition, 15).await.unwrap();
            assert_eq!(sim.earliest_offset(A, &partition).await.unwrap(), 15);
            sim.heal_store();
            // The jobs that hang go with their broker.
            sim.crash(A);
            sim.start(A);
            await_trimming(sim, &partition, 70).await;
            sim.within(secs(10), "the rest is read", sim.consumer(&partition).read_to(70)).await;
        });
    }
}

#[test]
fn a_new_copy_begins_at_the_local_start_and_nobody_asks_the_store() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        write_and_trim(sim, &partition, &mut producer, 200).await;
        sim.sleep(secs(5)).await;
        let (jobs, index) = (sim.tally_of(JOBS), sim.image().index);
        sim.sleep(secs(120)).await;
        assert_eq!(sim.tally_of(JOBS), jobs, "an idle cluster leaves the store alone");
        assert!(sim.image().index <= index + 1);
        assert!(sim.tally_of("tier: steps of the scrub") <= 2, "the scrub takes days");

        let calls = sim.tally_of("tier: roll calls");
        sim.wipe(A, Drive::BOTH);
        sim.start(A);
        sim.sleep(secs(2)).await;
        sim.settle().await;
        assert_eq!(sim.log_of(A, &partition).unwrap().start, 200);
        assert_eq!(sim.tally_of(JOBS), jobs + 1, "the new broker looks for the marker");
        assert_ne!(sim.leader_of(&partition), Some(A));
        sim.sleep(secs(60)).await;
        assert_eq!(sim.leader_of(&partition), Some(A));
        let calls = sim.tally_of("tier: roll calls") - calls;
        assert!(
            (4..=5).contains(&calls),
            "three sponsors write, and it looks once or twice, but there were {calls}"
        );
        assert_eq!(sim.tally_of(JOBS), jobs + 2, "its first time as the leader begins with a survey");
    });
}

#[test]
fn objects_age_through_changes_of_leader_and_not_by_the_wall_clocks() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        sim.configure_topic("t", &[("retention.ms", "120000".to_owned())]).await;
        let began = sim.now();
        write_and_trim(sim, &partition, &mut producer, 10).await;
        sim.brokers().into_iter().for_each(|it| sim.set_wall_clock_error(it, 86_400_000));
        while !sim.objects().is_empty() {
            assert!(sim.now() < began + secs(150), "they are kept too long");
            let leader = sim.leader_of(&partition).unwrap();
            sim.terminate(leader);
            sim.expect(secs(10), "it stops", || !sim.is_up(leader)).await;
            sim.start(leader);
            sim.settle().await;
            sim.sleep(secs(8)).await;
        }
        assert!(sim.now() > began + secs(120));
    });
}

#[test]
fn a_deleted_topic_is_emptied_again_after_a_late_upload() {
    let lowered = [("tier: seconds until a deleted topic is emptied again", 8)].into();
    apart_on(Setup { lowered, ..with_store(8) }, async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        write_and_trim(sim, &partition, &mut producer, 10).await;
        write_with_a_late_put(sim, &mut producer, secs(150)).await;
        sim.delete_topic("t").await;
        sim.expect(secs(2), "its objects go", || sim.objects().is_empty()).await;
        sim.expect(secs(150), "the upload arrives", || !sim.objects().is_empty()).await;
        sim.expect(secs(170), "the topic is forgotten", || sim.image().tiers.deleted_topics.is_empty()).await;
        assert_eq!(sim.objects(), [""; 0]);
    });
}

/// `journal/bugs/upload-outlasts-its-topic.md`. It takes no fault.
#[test]
fn an_upload_that_is_under_way_goes_with_its_topic() {
    for seed in 0..100 {
        let lowered = [("tier: bytes of an object", 1)].into();
        script(Setup { seed, lowered, ..with_store(3) }, async move |sim| {
            let (partition, mut producer) = tiered(sim, &sim.brokers()).await;
            producer.record_bytes = 300;
            write_and_trim(sim, &partition, &mut producer, 5).await;
            sim.configure_cluster(&[("erasure.deadline.ms", "60000".to_owned())]).await;
            for _ in 0..5 * seed {
                producer.write().await;
            }
            sim.delete_topic("t").await;
            sim.sleep(secs(1)).await;
            sim.expect(secs(90), "its objects go", || sim.objects().is_empty()).await;
        });
    }
}

#[test]
fn a_look_up_by_time_takes_few_requests_however_many_objects_there_are() {
    let lowered = [("tier: bytes of an object", 1), ("tier: names in a page", 1)].into();
    script(Setup { lowered, ..with_store(3) }, async |sim| {
        let (partition, mut producer) = tiered(sim, &sim.brokers()).await;
        producer.record_bytes = 300;
        write_and_trim(sim, &partition, &mut producer, 1500).await;
        assert!(sim.objects().len() > 500);
        for offset in [1490, 700, 3] {
            let (jobs, checked) = (sim.tally_of(JOBS), sim.tally_of(CHECKED));
            sim.look_up_time_of(BrokerId(0), &partition, offset).await;
            assert!(sim.tally_of(JOBS) <= jobs + 5 && sim.tally_of(CHECKED) == checked + 1, "{offset}");
        }
        sim.within(secs(15), "a replay of small objects", sim.consumer(&partition).read_to(1500)).await;
    });
}

/// Seed 180039433 of 6d6a9fe8.
#[test]
fn a_trimmed_partition_expires_at_once_however_many_objects_it_has() {
    let lowered = [("tier: bytes of an object", 1), ("tier: names in a page", 1)].into();
    script(Setup { lowered, ..with_store(3) }, async |sim| {
        let (partition, mut producer) = tiered(sim, &sim.brokers()).await;
        (producer.record_bytes, producer.least_record_bytes) = (300, 300);
        write_and_trim(sim, &partition, &mut producer, 600).await;
        sim.configure_topic("t", &[("retention.ms", "1000".to_owned())]).await;
        sim.expect(secs(5), "the start passes them", || tier_of(sim).start == 600).await;
        sim.expect(secs(5), "they are deleted", || sim.objects().is_empty()).await;
    });
}

#[test]
fn a_backlog_is_uploaded_slowly_only_beside_writers() {
    let lowered = [("replication: least rate of catching up", 1), ("tier: bytes of an object", 1)].into();
    apart_on(Setup { lowered, ..with_store(8) }, async |sim| {
        let (_, mut producer) = tiered(sim, &[A, B, C]).await;
        sim.configure_topic("t", &[("remote.log.copy.disable", "true".to_owned())]).await;
        (producer.record_bytes, producer.least_record_bytes) = (10_000, 10_000);
        while producer.write().await < 199 {}
        (producer.record_bytes, producer.least_record_bytes) = (100, 100);
        while let offset @ ..299 = producer.write().await {
            if offset == 220 {
                sim.configure_topic("t", &[("remote.log.copy.disable", "false".to_owned())]).await;
            }
            sim.sleep(ms(50)).await;
        }
        assert!((10..100).contains(&tier_of(sim).end), "{:?}", tier_of(sim));
        sim.expect(secs(8), "the rest is uploaded", || tier_of(sim).end == 300).await;
    });
}

fn bad_offsets(sim: &Sim) -> Vec<std::ops::Range<Offset>> {
    sim.image().tiers.bad_objects.values().flatten().map(|it| it.offsets.clone()).collect()
}

/// `journal/bugs/lost-object-is-called-healthy.md`
#[test]
fn a_bad_object_that_nobody_reads_is_found_within_a_period_although_leaders_change() {
    for (at, is_missing) in [(0, true), (1, false), (2, true)] {
        apart_on(with_store(8), async move |sim| {
            let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
            sim.configure_cluster(&[("scrub.period.ms", "120000".to_owned())]).await;
            for end in [10, 20, 30] {
                write_and_trim(sim, &partition, &mut producer, end).await;
            }
            sim.expect_throughout(secs(130), "no alarm is false", || bad_offsets(sim).is_empty()).await;
            sim.harm_object(&sim.objects()[at], |it| {
                (!is_missing).then(|| [&[!it[0]], &it[1..]].concat().into())
            });
            let harmed = sim.now();
            while bad_offsets(sim).is_empty() {
                assert!(sim.now() < harmed + secs(130), "nobody has missed the object");
                let leader = sim.leader_of(&partition).unwrap();
                sim.terminate(leader);
                sim.expect(secs(10), "it stops", || !sim.is_up(leader)).await;
                sim.start(leader);
                sim.settle().await;
                sim.sleep(secs(20)).await;
            }
            sim.heal_store();
            sim.expect(secs(20), "the alarm ends", || bad_offsets(sim).is_empty()).await;
        });
    }
}

/// `journal/bugs/object-alarm-outlasts-short-epochs.md`
#[test]
fn the_alarm_for_an_object_that_is_put_back_ends_although_no_epoch_lasts_long() {
    apart_on(with_store(8), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        write_and_trim(sim, &partition, &mut producer, 10).await;
        sim.harm_object(&sim.objects()[0], |_| None);
        sim.timeout(secs(5), sim.fetch_remote_batches_from(&partition, 0)).await;
        sim.expect(secs(5), "there is an alarm", || !bad_offsets(sim).is_empty()).await;
        for (turn, replicas) in [[B, A, C], [A, B, C]].iter().cycle().take(6).enumerate() {
            sim.reassign(&partition, Some(replicas)).await.unwrap();
            _ = sim.elect_preferred_leaders().await;
            sim.expect(secs(1), "the leader changes", || sim.leader_of(&partition) == Some(replicas[0]))
                .await;
            if turn == 0 {
                sim.heal_store();
            }
            sim.sleep(secs(4)).await;
        }
        assert_eq!(bad_offsets(sim), []);
    });
}

/// Its only replica has a hundred records, and so has the store.
async fn uploaded_and_local(sim: &Sim) -> TopicPartition {
    let (partition, mut producer) = tiered(sim, &[A]).await;
    let configs =
        [("local.retention.ms", "-2"), ("segment.ms", "5000"), ("unclean.record.skip.enable", "true")];
    sim.configure_topic("t", &configs.map(|(key, value)| (key, value.to_owned()))).await;
    producer.record_bytes = 100;
    while producer.write().await < 99 {}
    sim.expect(secs(20), "all is uploaded", || tier_of(sim).end == 100).await;
    partition
}

/// `journal/bugs/uploaded-records-are-given-up.md`
#[test]
fn damage_to_the_only_local_copy_of_uploaded_records_costs_none_of_them() {
    apart_on(with_store(8), async |sim| {
        let partition = uploaded_and_local(sim).await;
        sim.set_store_weather(StoreWeather { failing: 1.0, ..StoreWeather::default() });
        crate::damage::flip(sim, A, 1000);
        sim.sleep(secs(120)).await;
        assert_eq!(sim.image().losses().raised, 0);
        assert!(!sim.damage_of(A, &partition).is_empty());
        assert_eq!(
            sim.log_of(A, &partition).unwrap().start,
            0,
            "nothing goes until its object has been read"
        );
        sim.heal_store();
        sim.expect(secs(30), "the damage goes", || sim.damage_of(A, &partition).is_empty()).await;
        sim.within(secs(10), "all is read", sim.consumer(&partition).read_to(100)).await;
        assert_eq!(sim.image().losses().raised, 0);
    });
}

#[test]
fn local_copies_stay_while_their_object_is_known_to_be_bad() {
    apart_on(with_store(8), async |sim| {
        let partition = uploaded_and_local(sim).await;
        sim.configure_cluster(&[("scrub.period.ms", "20000".to_owned())]).await;
        sim.harm_object(&sim.objects()[0], |_| None);
        sim.expect(secs(25), "it is missed", || !bad_offsets(sim).is_empty()).await;
        sim.configure_topic("t", &[("local.retention.ms", "0".to_owned())]).await;
        sim.expect_throughout(secs(30), "they stay", || sim.log_of(A, &partition).unwrap().start == 0).await;
        sim.heal_store();
        await_trimming(sim, &partition, 100).await;
    });
}

/// `journal/bugs/upload-lands-behind-its-deletion.md`
#[test]
fn an_upload_that_lands_behind_its_deletion_goes_although_the_partition_is_idle() {
    for is_deposed in [false, true] {
        let lowered = [("tier: seconds until a deleted topic is emptied again", 8)].into();
        apart_on(Setup { lowered, ..with_store(8) }, async move |sim| {
            let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
            write_and_trim(sim, &partition, &mut producer, 10).await;
            write_with_a_late_put(sim, &mut producer, secs(60)).await;
            sim.delete_records(A, &partition, 11).await.unwrap();
            if is_deposed {
                sim.crash(A);
                sim.start(A);
            }
            sim.sleep(secs(if is_deposed { 300 } else { 125 })).await;
            assert_eq!(sim.objects(), [""; 0]);
        });
    }
}

async fn tier_while_the_store_is_away(sim: &Sim) -> TopicPartition {
    let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
    while producer.write().await < 19 {}
    sim.delete_records(A, &partition, 10).await.unwrap();
    sim.sleep(secs(5)).await;
    sim.set_store_weather(StoreWeather { failing: 1.0, ..StoreWeather::default() });
    sim.configure_topic("t", &TIERED.map(|(key, value)| (key, value.to_owned()))).await;
    sim.sleep(secs(5)).await;
    partition
}

/// `journal/bugs/tiering-begins-while-the-store-is-away.md`
#[test]
fn a_topic_that_is_tiered_while_the_store_is_away_keeps_its_start_and_its_retention() {
    apart_on(with_store(8), async |sim| {
        let partition = tier_while_the_store_is_away(sim).await;
        assert_eq!(sim.earliest_offset(A, &partition).await.unwrap(), 10);
        sim.configure_topic("t", &[("retention.ms", "1000".to_owned())]).await;
        await_trimming(sim, &partition, 20).await;
    });
}

fn expect_start_of_newly_tiered_topic_at(leader: BrokerId) {
    apart_on(with_store(8), async move |sim| {
        let partition = tier_while_the_store_is_away(sim).await;
        sim.cut_power(A);
        if leader == A {
            sim.start(A);
        }
        sim.sleep(secs(90)).await;
        assert_eq!(sim.leader_of(&partition), Some(leader));
        let start = sim.earliest_offset(leader, &partition).await;
        assert_eq!(start.ok(), Some(10), "the start waits for the store");
        sim.heal_store();
    });
}

#[test]
fn the_next_leader_of_a_newly_tiered_topic_needs_no_store() {
    expect_start_of_newly_tiered_topic_at(B);
}

#[test]
fn a_restarted_leader_of_a_newly_tiered_topic_needs_no_store() {
    expect_start_of_newly_tiered_topic_at(A);
}

#[test]
fn a_late_replica_of_a_newly_tiered_topic_needs_no_store() {
    apart_on(with_store(8), async move |sim| {
        let partition = tier_while_the_store_is_away(sim).await;
        sim.wipe(B, &[Drive::Logs]);
        sim.start(B);
        sim.sleep(secs(60)).await;
        sim.cut_power(A);
        sim.sleep(secs(30)).await;
        assert_eq!(sim.leader_of(&partition), Some(B));
        assert_eq!(sim.earliest_offset(B, &partition).await.ok(), Some(10), "the start waits for the store");
        sim.heal_store();
    });
}
