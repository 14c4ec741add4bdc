//! What several clients' replays of one log cost in reads of the disk and in memory.

use std::time::Duration;

use shoal_base::{Batch, Offset, Retention};
use shoal_storage::{Lookup, Pick, Query, Reader};

use crate::rig::{P, Rig, keep_all};

/// The buffer of the tiny limits holds about 100 of the rig's batches at first, and 1,600 at most.
const BATCHES: usize = 6000;
const FETCH_BYTES: usize = 1000;
/// A replay then takes longer than a load is remembered, so the next repeats none.
const BETWEEN_FETCHES: Duration = Duration::from_millis(1);

fn filled() -> (Rig, Vec<Batch>) {
    let mut rig = Rig::new(Retention { segment_bytes: 1 << 20, ..keep_all() });
    let batches = rig.fill(BATCHES);
    rig.commit_all();
    rig.wait(5);
    (rig, batches)
}

fn query(client: usize, from: usize) -> Query {
    let (reader, pick) = (Reader::Client(client as u64), Pick::Bytes(FETCH_BYTES));
    Query { reader, id: P, offsets: from as Offset..Offset::MAX, pick }
}

/// Each client reads the whole log, and begins when the first is so many batches ahead. Returns how often the log was
/// read from the disk.
fn replay(rig: &mut Rig, batches: &[Batch], gaps: &[usize]) -> f64 {
    let (before, mut places) = (rig.disk.bytes_read(), vec![0; gaps.len()]);
    while places.iter().any(|&place| place < BATCHES) {
        rig.tick(BETWEEN_FETCHES);
        for (client, &gap) in gaps.iter().enumerate() {
            let from = places[client];
            if from < BATCHES && gap <= places[0] {
                let span = rig.ask(|store| store.look_up(&query(client, from))).unwrap();
                let got = Vec::from_iter(span.into_batches());
                assert_eq!(got, batches[from..][..got.len().max(1)]);
                places[client] += got.len();
            }
        }
    }
    (rig.disk.bytes_read() - before) as f64 / rig.log().bytes() as f64
}

#[test]
fn clients_that_trail_each_other_share_their_loads() {
    let (mut rig, batches) = filled();
    let alone = replay(&mut rig, &batches, &[0]);
    rig.wait(2);
    let together = replay(&mut rig, &batches, &[0, 200, 400, 600]);
    assert!(together < 1.5 * alone, "{together} against {alone}");
}

/// So many batches at the log's end can be had without a load.
fn batches_in_memory(rig: &mut Rig) -> usize {
    let is_at_hand = |from: &usize| matches!(rig.store.look_up(&query(9, *from)), Lookup::Found(_));
    let count = (0..BATCHES).filter(is_at_hand).count();
    rig.store.forget_reader(Reader::Client(9));
    count
}

#[test]
fn only_repeated_loads_take_more_memory_and_never_more_than_the_limit() {
    let (mut rig, batches) = filled();
    replay(&mut rig, &batches, &[0, 1000, 2000, 3000, 4000]);
    let crowded = batches_in_memory(&mut rig);
    assert!((500..1700).contains(&crowded), "{crowded}");
    (0..3).for_each(|_| _ = replay(&mut rig, &batches, &[0]));
    let alone = batches_in_memory(&mut rig);
    assert!(alone < 120, "{alone}");
}
