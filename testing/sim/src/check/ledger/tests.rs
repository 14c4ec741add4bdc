//! The ledger can fail.

use shoal_records::{BatchBuilder, Codec};

use super::*;

const BY: Attempt = Attempt { broker: BrokerId(0), is_only: true };

fn partition() -> TopicPartition {
    TopicPartition { topic: "t".into(), index: 0 }
}

fn record(writer: u32, number: u32) -> RecordId {
    RecordId { writer, number }
}

/// Two writers have sent two records each.
fn ledger() -> Ledger {
    let mut ledger = Ledger::default();
    for writer in 0..2 {
        ledger.add_writer(writer.into());
        (0..2).for_each(|number| _ = ledger.add_record(&partition(), record(writer, number), 3));
    }
    ledger
}

fn read(ledger: &mut Ledger, position: Offset, offset: Offset, id: RecordId) {
    let mut builder = BatchBuilder::default();
    builder.push(0, Some(&id.key()), Some(&id.value(3)));
    ledger.read(&partition(), position, &builder.finish(Codec::None, None).place(offset, LeaderEpoch(0)));
}

#[test]
#[should_panic(expected = "Durability")]
fn a_lost_write_is_caught() {
    let mut ledger = ledger();
    ledger.acknowledge(&partition(), record(0, 0), 1, 0, BY);
    read(&mut ledger, 0, 0, record(1, 0));
}

#[test]
#[should_panic(expected = "Offsets")]
fn a_changed_read_is_caught() {
    let mut ledger = ledger();
    read(&mut ledger, 0, 0, record(0, 0));
    read(&mut ledger, 0, 0, record(1, 0));
}

#[test]
#[should_panic(expected = "Offsets")]
fn a_gap_is_caught() {
    read(&mut ledger(), 0, 1, record(0, 0));
}

#[test]
#[should_panic(expected = "Idempotence")]
fn a_duplicate_is_caught() {
    let mut ledger = ledger();
    read(&mut ledger, 0, 0, record(0, 0));
    read(&mut ledger, 1, 1, record(0, 0));
}

#[test]
#[should_panic(expected = "Idempotence")]
fn a_swap_is_caught() {
    let mut ledger = ledger();
    read(&mut ledger, 0, 0, record(0, 1));
    read(&mut ledger, 1, 1, record(0, 0));
}

#[test]
fn a_value_whose_tombstone_is_purged_is_excused_only_by_a_record_that_no_reader_can_miss() {
    let (mut ledger, key) = (Ledger::default(), record(0, 0).key());
    let deletion = (1..).find(|&number| record(0, number).key() == key).unwrap();
    ledger.add_writer(0);
    (0..deletion).for_each(|number| _ = ledger.add_record(&partition(), record(0, number), 3));
    ledger.add_tombstone(&partition(), record(0, deletion));
    ledger.acknowledge(&partition(), record(0, 0), deletion + 1, 0, BY);
    let batch = |&offset: &Offset| {
        let mut builder = BatchBuilder::default();
        builder.push(0, Some(&key), Some(b"value"));
        builder.finish(Codec::None, None).place(offset, LeaderEpoch(0))
    };
    let (tombstone, purged) = (Offset::from(deletion), Offset::from(deletion) + 2);
    let is_caught = |held: &[Offset]| {
        let holds = || held.iter().map(batch).collect();
        ledger.value_without_tombstone(&partition(), &batch(&0), purged, holds).is_some()
    };
    assert!(is_caught(&[0]) && is_caught(&[0, tombstone, purged]) && is_caught(&[0, purged - 1, purged]));
    assert!(!is_caught(&[0, purged]));
}
