//! A source removes tombstones before its copy has them.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_records::{Records, marker_of, retain};

use super::overtaken::{marker, record};
use super::*;

fn side(fails_every: Option<u32>, life: Duration) -> Arc<Memory> {
    Arc::new(Memory { fails_every, is_compacted: true, tombstone_life: Some(life), ..Memory::default() })
}

/// Gives a source whose keys 0 to 9 have values, and its copy.
async fn ten_keys(life: Duration) -> (Arc<Memory>, Arc<Memory>) {
    let (source, sink) = (side(None, life), side(None, life));
    (0..10).for_each(|key| source.log().append(record(key, Some(b""), None)));
    flow(&source, &sink, Some(10)).finish(drop).await.unwrap();
    (source, sink)
}

/// `12:t3-` is a tombstone of key 3 in a transaction, at offset 12.
fn shown(side: &Memory) -> String {
    let show = |batch: &Batch| {
        let (header, mut records) = (batch.header(), Records::of(batch).unwrap());
        let what = match (marker_of(batch), records.next_record().unwrap()) {
            (Some(marker), _) => if marker.commits { "commit" } else { "abort" }.into(),
            (_, Some(it)) => format!("{}{}", it.key.unwrap()[0], if it.value.is_some() { "" } else { "-" }),
            (_, None) => if header.is_control() { "marker" } else { "empty" }.into(),
        };
        format!(
            "{}:{}{what} ",
            header.base_offset(),
            if header.is_transactional() && !header.is_control() { "t" } else { "" }
        )
    };
    side.log().batches.iter().map(show).collect()
}

fn remove(side: &Memory, offsets: &[Offset]) {
    side.log().batches.retain(|it| !offsets.contains(&it.header().base_offset()));
}

#[tokio::test(start_paused = true)]
async fn a_copy_ends_with_the_keys_of_its_source_and_never_deletes_one_that_was_not() {
    let (mut made_up, mut stopped) = (0, 0);
    for seed in 0..3000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (source, sink, mut running) =
            (side(Some(211), Duration::ZERO), side(Some(199), Duration::ZERO), None);
        // Keys from 6 on are only ever replaced. One producer always finds room for its outcome.
        for _ in 0..80 {
            let (key, producer) = (rng.random_range(0..9), rng.random_bool(0.4).then_some(1));
            let value = (key >= 6 || rng.random()).then_some(&b""[..]);
            match rng.random_range(0..20) {
                0..11 => source.log().append(record(key, value, producer)),
                11..14 => source.log().append(marker(1, rng.random())),
                14..16 => source.log().compact(rng),
                16 => running = None,
                _ => {
                    running.get_or_insert_with(|| flow(&source, &sink, None));
                    sleep(rng.random_range(1..24) * TICK).await;
                }
            }
        }
        drop(running);
        source.log().append(marker(1, true));
        let end = source.log().bounds.end;
        let outcome = flow(&source, &sink, Some(end)).finish(drop).await;
        let logs = format!("in seed {seed}:\n{}\n{}", shown(&source), shown(&sink));
        if let Err(error) = outcome {
            assert!(error.to_string().contains(outcomes::NO_ROOM), "{error} {logs}");
            stopped += 1;
            // Compaction makes room as the source goes on.
            (0..20).for_each(|_| source.log().append(record(8, Some(b""), None)));
            source.log().compact(rng);
            let end = source.log().bounds.end;
            flow(&source, &sink, Some(end)).finish(drop).await.expect(&logs);
        }
        assert_eq!(sink.log().values(), source.log().values(), "{logs}");
        let (theirs, ours) = (source.log().committed().0, sink.log().committed().0);
        let deletes = |offset, key| ours.range(..offset).any(|(_, &it)| it == (key, true));
        assert!(
            ours.iter().all(|(&at, &(key, has_value))| has_value || key < 6 || !deletes(at, key)),
            "{logs}"
        );
        made_up += ours.iter().filter(|(offset, it)| !it.1 && !theirs.contains_key(offset)).count();
    }
    assert!(
        made_up > 50 * stopped.max(1),
        "{made_up} tombstones were made up, and {stopped} copies have stopped"
    );
}

#[tokio::test(start_paused = true)]
async fn tombstones_go_into_the_thinned_batch_that_had_them() {
    let (source, sink) = ten_keys(Duration::ZERO).await;
    let mut builder = BatchBuilder::default();
    [1, 20, 2, 3, 21, 4].iter().for_each(|&key| builder.push(7, Some(&[key]), (key >= 20).then_some(b"")));
    let whole = builder.finish(Codec::Zstd, None).place(10, LeaderEpoch(0));
    source.log().batches.push(retain(&whole, |it| it.value.is_some()).unwrap());
    source.log().bounds.end = 16;
    remove(&source, &[1, 2, 3, 4]);
    flow(&source, &sink, Some(16)).finish(drop).await.unwrap();
    assert_eq!(sink.log().values(), source.log().values());

    // The next flow knows that batch again.
    source.log().append(record(1, Some(b""), None));
    flow(&source, &sink, Some(17)).finish(drop).await.unwrap();
    assert_eq!(sink.log().values(), source.log().values());
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_that_goes_after_the_comparison_comes_at_its_own_offset() {
    let (source, sink) = ten_keys(Duration::from_hours(24)).await;
    source.log().append(record(1, None, None));
    (20..60).for_each(|key| source.log().append(record(key, Some(b""), None)));
    source.log().append(record(2, None, None));
    source.log().append(record(60, Some(b""), None));
    remove(&source, &[1, 2, 10]);
    let flow = flow(&source, &sink, Some(53));
    while sink.log().bounds.end == 10 {
        sleep(TICK).await;
    }
    remove(&source, &[51]);
    flow.finish(drop).await.unwrap();
    assert_eq!(sink.log().values(), source.log().values());
    assert_eq!(sink.log().committed().0[&51], (2, false));
}

#[tokio::test(start_paused = true)]
async fn a_value_that_the_source_has_given_up_gets_no_tombstone() {
    let (source, sink) = ten_keys(Duration::ZERO).await;
    source.log().batches[3] = NewBatch::empty().place(3, LeaderEpoch(0));
    (0..2).for_each(|_| source.log().append(record(20, Some(b""), None)));
    remove(&source, &[10]);
    flow(&source, &sink, Some(12)).finish(drop).await.unwrap();
    assert_eq!(sink.log().values().len(), 11);
}
