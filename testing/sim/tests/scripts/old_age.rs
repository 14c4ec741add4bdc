//! Months of time, with every default wait as it is, and the counters that only age brings to their limits.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_sim::{Bookmark, Drive, NewTopic, Setup, Sim, TopicPartition, ms, script, secs};

use crate::cast::*;

const DAY: Duration = secs(86_400);
/// Two logs of two segments, each with its index, and a third segment while one rolls.
const MOST_SEGMENT_FILES: usize = 10;

/// Brokers then get a moment to notice.
async fn pass(sim: &Sim, time: Duration) {
    sim.settle().await;
    sim.skip(time);
    sim.sleep(secs(3)).await;
}

#[test]
fn half_a_year_of_use_leaves_a_week_of_records_and_moves_nothing_by_itself() {
    script(Setup::of(3), async |sim| {
        let everyone = sim.brokers();
        // The checks know only of a retention that is spelt out.
        let config = vec![("retention.ms", (7 * DAY).as_millis().to_string())];
        let topic = NewTopic { name: "t".into(), partitions: 1, copies: 3, config };
        let partition = sim.create_topic(&topic).await.remove(0);
        let bookmark = Bookmark { group: "g".into(), partition: partition.clone() };
        let mut steady = sim.producer(&partition).await;
        let (mut segments, mut other_files) = (Vec::new(), Vec::new());
        for round in 0..60 {
            steady.write().await;
            sim.producer(&partition).await.write().await;
            while sim.commit(&mut sim.connect(sim.coordinator(&bookmark).await), &bookmark).await.is_err() {
                sim.sleep(ms(100)).await;
            }
            // Broker 0 runs throughout.
            if round % 10 == 5 {
                let victim = everyone[1 + round / 10 % 2];
                sim.cut_power(victim);
                steady.write().await;
                sim.start(victim);
                sim.sleep(secs(20)).await;
            }
            sim.settle().await;
            let calm = || (sim.belief_of(everyone[0]).quorum.term, sim.state_of(&partition));
            let before = calm();
            pass(sim, 3 * DAY).await;
            assert_eq!(calm(), before);

            let mut coordinator = sim.connect(sim.coordinator(&bookmark).await);
            assert!(sim.committed(&mut coordinator, &bookmark).await.unwrap().is_some());
            // A pass of compaction has more files while it runs.
            sim.sleep(secs(4)).await;
            let names = sim.files(everyone[0], Drive::Logs).into_iter().map(|(name, _)| name);
            let (of_segments, others): (BTreeSet<_>, _) =
                names.partition(|name| name.ends_with(".log") || name.ends_with(".index"));
            assert!((1..=MOST_SEGMENT_FILES).contains(&of_segments.len()), "{of_segments:?}");
            segments.push(of_segments);
            other_files.push(others.len());
        }
        for &broker in &everyone {
            let log = sim.log_of(broker, &partition).unwrap();
            // Retention takes a segment of up to a week whole, and a round writes three records at most.
            assert!((4..=18).contains(&(log.end - log.start)), "{log:?}");
        }
        // The number of segments swings as they roll and expire, but none is left after three weeks.
        assert!(segments.iter().zip(&segments[7..]).all(|(then, now)| then.is_disjoint(now)), "{segments:?}");
        assert!(other_files[40..].iter().max() <= other_files[20..40].iter().max(), "{other_files:?}");
    });
}

#[test]
fn retries_are_recognised_while_a_producers_sequence_wraps() {
    for left in 0..4 {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            for _ in 0..3 {
                pass(sim, DAY).await;
            }
            producer.skip_to_sequence(i32::MAX - left);
            for count in [1, 2, 1, 2] {
                producer.enqueue(count).await;
            }
            // All four batches are committed, but their producer never hears so.
            producer.request_timeout = ms(1) / 10;
            while sim.log_of(A, &partition).unwrap().end < 7 {
                producer.work_for(ms(50)).await;
            }
            sim.consumer(&partition).read_to(7).await;
            sim.crash(A);
            producer.request_timeout = secs(1);
            assert_eq!(producer.write().await, 7);
        });
    }
}

/// A new leader purges nothing for its first ten minutes, which no test on real processes waits for.
#[test]
fn a_group_stays_deleted_whose_tombstone_was_purged_while_its_coordinator_was_away() {
    script(Setup::of(3), async |sim| {
        // A commit that came back would otherwise have expired, and take its group with it unseen.
        sim.configure_cluster(&[("offsets.retention.minutes", "100000".into())]).await;
        let (partition, _) = written(sim, "t", &sim.brokers()).await;
        let bookmark = Bookmark { group: "g".into(), partition };
        let home = TopicPartition { topic: "__consumer_offsets".into(), index: 3 };
        let connect = async || sim.connect(sim.coordinator(&bookmark).await);
        while sim.commit(&mut connect().await, &bookmark).await.is_err() {
            sim.sleep(ms(100)).await;
        }
        sim.settle().await;
        let absent = sim.leader_of(&home).unwrap();
        assert_eq!(sim.coordinator(&bookmark).await, absent);
        sim.terminate(absent);
        sim.sleep(FAILOVER).await;
        sim.delete_group(&mut connect().await, &bookmark).await.unwrap();
        // The segment is closed and compacted after a week, and the tombstone goes a day later.
        for days in [8, 2] {
            sim.sleep(secs(10)).await;
            sim.skip(days * DAY);
        }
        let is_purged = || sim.log_of(sim.leader_of(&home).unwrap(), &home).unwrap().purged > 0;
        sim.expect(FAILOVER, "the tombstone is purged", is_purged).await;

        sim.start(absent);
        sim.expect(secs(90), "it leads again", || sim.leader_of(&home) == Some(absent)).await;
        sim.sleep(secs(1)).await;
        assert_eq!(sim.committed(&mut sim.connect(absent), &bookmark).await, Ok(None));
    });
}
