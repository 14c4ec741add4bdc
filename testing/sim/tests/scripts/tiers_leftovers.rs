//! Objects that were never recorded, beside a log that has forgotten its history or a store that has lost the right ones.

use std::cell::Cell;
use std::rc::Rc;

use shoal_base::{Offset, Versions};
use shoal_sim::{Setup, Sim, TopicPartition, secs};

use crate::cast::*;
use crate::tiers::{
    JOBS, await_trimming, is_tier_proposal, lose_every_log, tier_of, tiered, with_store, write_and_trim,
};

fn with_small_objects() -> Setup {
    Setup { lowered: [("tier: bytes of an object", 1), ("tier: names in a page", 1)].into(), ..with_store(8) }
}

/// Each record is an object that is not recorded, and an override gives them all up.
async fn give_up(sim: &Sim, records: Offset) -> TopicPartition {
    let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
    sim.lose_requests(A, is_tier_proposal);
    (producer.record_bytes, producer.least_record_bytes) = (300, 300);
    while producer.write().await + 1 < records {}
    sim.expect(secs(15), "they are uploaded", || sim.objects().len() == records as usize).await;
    sim.waive("t");
    sim.lose_requests(A, |_| false);
    lose_every_log(sim, &partition).await;
    partition
}

/// Returns the key of an object with one batch.
async fn upload_until(sim: &Sim, partition: &TopicPartition, end: Offset) -> String {
    let before = sim.objects();
    sim.scribble(partition, (end - tier_of(sim).end) as usize).await;
    await_trimming(sim, partition, end).await;
    sim.objects().into_iter().find(|it| !before.contains(it)).unwrap()
}

/// The ends of the batches, or `None` if the reader is stopped.
async fn replay(sim: &Sim, partition: &TopicPartition) -> Option<Vec<Offset>> {
    let served = sim.timeout(secs(8), sim.fetch_remote_batches(partition)).await?;
    Some(served.iter().map(|it| it.header().end_offset()).collect())
}

async fn change_leader(sim: &Sim, partition: &TopicPartition) {
    sim.crash(sim.leader_of(partition).unwrap());
    sim.heal();
    sim.sleep(secs(3)).await;
    sim.settle().await;
}

#[test]
fn a_log_without_its_history_passes_over_pages_of_records_that_were_given_up() {
    apart_on(with_small_objects(), async |sim| {
        let partition = give_up(sim, 80).await;
        upload_until(sim, &partition, 100).await;
        change_leader(sim, &partition).await;
        upload_until(sim, &partition, 110).await;
        lose_every_log(sim, &partition).await;
        assert_eq!(replay(sim, &partition).await, Some(vec![100, 110]));
    });
}

#[test]
fn a_log_without_its_history_serves_nothing_that_was_given_up_for_a_missing_object() {
    for end in [5, 20] {
        apart_on(with_small_objects(), async move |sim| {
            let partition = give_up(sim, 5).await;
            let right = upload_until(sim, &partition, end).await;
            change_leader(sim, &partition).await;
            upload_until(sim, &partition, 30).await;
            lose_every_log(sim, &partition).await;
            sim.harm_object(&right, |_| None);
            assert_eq!(replay(sim, &partition).await, None);
            assert_eq!(sim.image().tiers.bad_objects.get_min().unwrap().1[0].offsets, 0..end);
            sim.heal_store();
            assert_eq!(replay(sim, &partition).await, Some(vec![end, 30]));
        });
    }
}

#[test]
fn a_log_without_its_history_finds_the_objects_of_all_earlier_leaders() {
    apart_on(with_small_objects(), async |sim| {
        let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
        (producer.record_bytes, producer.least_record_bytes) = (300, 300);
        for end in [1, 50, 51, 53, 120] {
            write_and_trim(sim, &partition, &mut producer, end).await;
            change_leader(sim, &partition).await;
        }
        let before = sim.fetch_remote_batches(&partition).await;
        sim.waive("t");
        lose_every_log(sim, &partition).await;
        assert_eq!(sim.within(secs(8), "a replay", sim.fetch_remote_batches(&partition)).await, before);

        // Within one leader's records, a missing object hides no other.
        change_leader(sim, &partition).await;
        sim.harm_object(&sim.objects()[80], |_| None);
        assert_eq!(replay(sim, &partition).await, None);
        assert_eq!(sim.image().tiers.bad_objects.get_min().unwrap().1[0].offsets, 80..81);
    });
}

/// A has let records expire that it never uploaded, so its objects count fewer bytes before them.
#[test]
fn objects_of_a_deposed_leader_do_not_expire_early_in_the_place_of_many_missing_ones() {
    for kept in [5, 70] {
        apart_on(with_small_objects(), async move |sim| {
            let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
            let set = async |name, value: &str| {
                sim.configure_topic("t", &[(name, value.to_owned())]).await;
                sim.sleep(secs(8)).await;
            };
            sim.lose_requests(A, is_tier_proposal);
            set("remote.log.copy.disable", "true").await;
            set("segment.bytes", "1024").await;
            (producer.record_bytes, producer.least_record_bytes) = (1100, 1100);
            while producer.write().await < 99 {}
            set("retention.bytes", &(kept * 1100).to_string()).await;
            set("remote.log.copy.disable", "false").await;
            let stand_ins = sim.objects();
            let first_kept = 100 - stand_ins.len() as Offset;
            assert!((1..98).contains(&first_kept));

            set("retention.bytes", "-1").await;
            sim.crash(A);
            sim.lose_requests(A, |_| false);
            sim.heal();
            await_trimming(sim, &partition, 100).await;
            let batches = sim.fetch_remote_batches(&partition).await;
            let recorded = sim.objects().into_iter().filter(|it| !stand_ins.contains(it));
            recorded.skip(first_kept as usize).for_each(|it| sim.harm_object(&it, |_| None));
            for start in [first_kept + 1, 98] {
                let bytes: usize = batches[start as usize..].iter().map(|it| it.len()).sum();
                set("retention.bytes", &bytes.to_string()).await;
                assert_eq!(tier_of(sim).start, start);
            }
            let jobs = sim.tally_of(JOBS);
            sim.sleep(secs(30)).await;
            assert_eq!(sim.tally_of(JOBS), jobs, "nothing is counted again");
        });
    }
}

/// Three leaders upload one object each.
fn lose_every_log_and_object(lost: Offset, versions: Versions, may_miss_from: &'static [Offset]) -> Offset {
    let missing_from = Rc::new(Cell::new(0));
    let seen = Rc::clone(&missing_from);
    apart_on(Setup { versions, ..with_small_objects() }, async move |sim| {
        let (partition, _) = tiered(sim, &[A, B, C]).await;
        sim.waive("t");
        let mut keys = Vec::new();
        for end in [10, 20, 30] {
            keys.push(upload_until(sim, &partition, end).await);
            change_leader(sim, &partition).await;
        }
        lose_every_log(sim, &partition).await;
        sim.harm_object(&keys[lost as usize], |_| None);
        assert_eq!(replay(sim, &partition).await, None);
        let missing = sim.image().tiers.bad_objects.get_min().unwrap().1[0].offsets.clone();
        assert!(
            may_miss_from.contains(&missing.start) && missing.end == 10 * lost + 10,
            "{missing:?} are called missing"
        );
        seen.set(missing.start);
    });
    missing_from.get()
}

#[test]
fn a_log_without_its_history_finds_the_objects_before_a_lost_one() {
    [Versions::OF_VERSION_11, Versions::SUPPORTED]
        .into_iter()
        .for_each(|it| _ = lose_every_log_and_object(1, it, &[10]));
}

#[test]
fn a_log_without_its_history_finds_the_objects_before_a_lost_last_one() {
    lose_every_log_and_object(2, Versions::SUPPORTED, &[20]);
}

/// `journal/bugs/history-lost-before-version-12.md`
#[test]
#[should_panic(expected = "the objects before it are called missing")]
fn before_version_12_too_a_log_without_its_history_finds_the_objects_before_a_lost_last_one() {
    let missing_from = lose_every_log_and_object(2, Versions::OF_VERSION_11, &[0, 20]);
    assert_eq!(missing_from, 20, "the objects before it are called missing");
}

/// `journal/bugs/late-garbled-upload-hides-its-sound-twin.md`. The harm is to a batch, to the index, or to the size.
#[test]
fn a_garbled_upload_that_lands_late_hides_no_sound_one() {
    for harm in 0..3 {
        apart_on(with_store(8), async move |sim| {
            let (partition, mut producer) = tiered(sim, &[A, B, C]).await;
            sim.lose_requests(A, is_tier_proposal);
            while producer.write().await < 4 {}
            sim.expect(secs(5), "they are uploaded", || !sim.objects().is_empty()).await;
            let earlier = sim.objects();
            sim.crash(A);
            sim.lose_requests(A, |_| false);
            sim.heal();
            await_trimming(sim, &partition, 5).await;
            let later = sim.objects().into_iter().find(|it| !earlier.contains(it)).unwrap();
            sim.harm_object(&later, |it| {
                let mut bytes = it.to_vec();
                match harm {
                    0 => bytes[30] ^= 1,
                    1 => *bytes.last_mut().unwrap() ^= 1,
                    _ => bytes.push(0),
                }
                Some(bytes.into())
            });
            assert_eq!(replay(sim, &partition).await.map(|it| it.len()), Some(5));
            change_leader(sim, &partition).await;
            sim.configure_cluster(&[("scrub.period.ms", "20000".to_owned())]).await;
            sim.sleep(secs(45)).await;
            assert!(sim.image().events().all(|it| !it.text.contains("corrupt")), "an alarm was raised");
        });
    }
}
