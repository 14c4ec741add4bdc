//! Applying records as the log encodes them must do just what decoding and applying each does, whatever the bytes.

use std::num::NonZero;

use proptest::prelude::*;
use proptest::{collection, option, sample};
use shoal_base::{BrokerId, DiskId, LeaderEpoch, PartitionId, TopicId, decode, encode};
use shoal_metadata::{
    Delta, Image, Partition, PartitionEdit, ReassignmentRole, Record, Replica, ReplicaState,
};
use uuid::Uuid;

const HOLDER: BrokerId = BrokerId(1);

/// Of every length of encoding.
fn number() -> impl Strategy<Value = u32> {
    (any::<u32>(), 0..32).prop_map(|(bits, shift)| bits >> shift)
}

fn broker() -> impl Strategy<Value = BrokerId> {
    prop_oneof![-2..6, number().prop_map(u32::cast_signed)].prop_map(BrokerId)
}

fn partition() -> impl Strategy<Value = Partition> {
    let replica_state = sample::select(&[ReplicaState::Trusted, ReplicaState::Suspect, ReplicaState::Behind]);
    let reassignment_role =
        sample::select(&[ReassignmentRole::Staying, ReassignmentRole::Arriving, ReassignmentRole::Leaving]);
    let replica = (broker(), replica_state, reassignment_role, number()).prop_map(
        |(broker, replica_state, reassignment_role, disk)| Replica {
            broker,
            replica_state,
            reassignment_role,
            missing_disk: NonZero::new(disk).filter(|_| disk % 2 == 1).map(DiskId),
        },
    );
    (collection::vec(replica, 1..5), option::of(broker()), number(), number(), option::of(broker())).prop_map(
        |(replicas, leader, epoch, version, load_leader)| Partition {
            replicas: replicas.into(),
            leader,
            epoch: LeaderEpoch(epoch.cast_signed()),
            version,
            load_leader,
        },
    )
}

fn edit() -> impl Strategy<Value = PartitionEdit> {
    any::<u16>().prop_map(|bits| decode(&encode(&bits)).unwrap())
}

/// Some name a topic or a partition that does not exist.
fn records() -> impl Strategy<Value = Vec<Record>> {
    let topic = || prop_oneof![8 => Just(0), 1 => 1..3u32].prop_map(TopicId);
    let changed = (topic(), 0..80u32, partition()).prop_map(|(topic, index, partition)| {
        Record::PartitionChanged(PartitionId { topic, index }, partition)
    });
    let added = (topic(), collection::vec(partition(), 0..40))
        .prop_map(|(topic, partitions)| Record::PartitionsAdded(topic, partitions));
    let edited = (topic(), 0..80u32, collection::vec(edit(), 0..40))
        .prop_map(|(topic, index, edits)| Record::PartitionsEdited(PartitionId { topic, index }, edits));
    collection::vec(prop_oneof![20 => changed, 10 => edited, 1 => added], 0..40)
}

fn two_topics() -> Image {
    let mut image = Image::default();
    for (id, count) in [(0, 64), (1, 5)] {
        let (uuid, name) = (Uuid::from_u128(id.into()), id.to_string());
        image.apply(Record::TopicCreated { id: TopicId(id), uuid, name }, &mut Delta::default());
        let partitions = (0..count).map(|n| Partition::new([BrokerId(n % 3), BrokerId(n % 5 + 3)]));
        image.apply(Record::PartitionsAdded(TopicId(id), partitions.collect()), &mut Delta::default());
    }
    image
}

/// Returns the image, unless the bytes are no list of records.
fn apply_both_ways(before: &Image, entry: &[u8]) -> Option<Image> {
    let (mut image, mut delta) = (before.clone(), Delta::for_holder(HOLDER));
    let outcome = image.apply_encoded(entry, &mut delta);
    let records = decode::<Vec<Record>>(entry);
    assert_eq!(outcome.is_ok(), records.is_ok());

    let (mut expected, mut expected_delta) = (before.clone(), Delta::for_holder(HOLDER));
    records.ok()?.into_iter().for_each(|record| expected.apply(record, &mut expected_delta));
    assert_eq!(image, expected);
    assert_eq!(format!("{delta:?}"), format!("{expected_delta:?}"));
    Some(image)
}

proptest! {
    #[test]
    fn encoded_records_do_what_decoded_ones_do(edits in records(), entries in collection::vec(records(), 1..4)) {
        let mut image = two_topics();
        edits.into_iter().for_each(|record| image.apply(record, &mut Delta::default()));
        for entry in entries {
            let (before, bytes_before) = (image.clone(), encode(&image));
            image = apply_both_ways(&before, &encode(&entry)).unwrap();
            assert_eq!(encode(&before), bytes_before, "another thread may still read the old image");
        }
    }

    #[test]
    fn every_way_to_read_a_topic_agrees_with_a_plain_list(entry in records()) {
        let mut image = two_topics();
        let mut list = Vec::from_iter(image.topic(TopicId(0)).unwrap().partitions.iter().cloned());
        image.apply_encoded(&encode(&entry), &mut Delta::default()).unwrap();
        for record in entry {
            match record {
                Record::PartitionsAdded(TopicId(0), added) => list.extend(added),
                Record::PartitionChanged(PartitionId { topic: TopicId(0), index }, changed) => {
                    list.get_mut(index as usize).into_iter().for_each(|it| *it = changed.clone());
                }
                Record::PartitionsEdited(PartitionId { topic: TopicId(0), index }, edits) => {
                    list.iter_mut().skip(index as usize).zip(edits).for_each(|(it, edit)| edit.apply(it));
                }
                _ => {}
            }
        }

        let partitions = &image.topic(TopicId(0)).unwrap().partitions;
        let held = (0..).zip(&list).filter(|(_, it)| it.replica(HOLDER).is_some()).map(|(index, _)| index);
        assert_eq!(partitions.held_by(HOLDER), Vec::from_iter(held));
        let mut seen = Vec::new();
        partitions.peek_at_each(|index, partition| seen.push((index, partition.clone())));
        assert_eq!(seen, Vec::from_iter((0..).zip(list.clone())));
        assert_eq!(encode(partitions), encode(&list));
        assert_eq!(decode::<Image>(&encode(&image)).unwrap(), image);
        assert!([7, 40, 7, 31].into_iter().chain(0..=list.len()).all(|at| partitions.get(at) == list.get(at)));
        assert!(partitions.iter().eq(&list));
    }

    #[test]
    fn an_edit_is_found_just_if_one_says_the_whole_change(before in partition(), edit in edit(), other in broker()) {
        prop_assume!(!edit.is_none() && before.load_leader != Some(other));
        let (mut after, mut again) = (before.clone(), before.clone());
        edit.apply(&mut after);
        PartitionEdit::between(&before, &after).unwrap().apply(&mut again);
        assert_eq!(again, after);
        assert_eq!(PartitionEdit::between(&before, &Partition { load_leader: Some(other), ..after }), None);
    }
}

#[test]
fn edits_add_up_however_many_they_are() {
    let (id, mut image) = (PartitionId { topic: TopicId(0), index: 7 }, two_topics());
    let mut expected = image.partition(id).unwrap().clone();
    for turn in 0..1000 {
        let before = expected.clone();
        expected.leader = before.brokers().nth(turn % 3);
        (expected.epoch, expected.version) = (before.epoch.next(), before.version + 1);
        let edit = PartitionEdit::between(&before, &expected).unwrap();
        image.apply(Record::PartitionsEdited(id, vec![edit]), &mut Delta::default());
        assert_eq!(image.partition(id), Some(&expected));
    }
}

/// A page is decoded long after it was applied, when it is too late to refuse the entry.
#[test]
fn no_altered_byte_gets_into_a_page_unless_it_decodes() {
    let mut changed = Partition::new([HOLDER, BrokerId(i32::MAX)]);
    changed.replicas[0].missing_disk = NonZero::new(1).map(DiskId);
    let id = PartitionId { topic: TopicId(0), index: 7 };
    let entry = encode(&vec![Record::PartitionChanged(id, changed); 2]);
    let image = two_topics();
    for at in 0..entry.len() {
        assert!(apply_both_ways(&image, &entry[..at]).is_none());
        for byte in 0..=u8::MAX {
            let mut altered = entry.clone();
            altered[at] = byte;
            apply_both_ways(&image, &altered);
        }
    }
}

#[test]
fn a_record_pins_only_partitions_that_exist() {
    let (id, mut image) = (TopicId(0), Image::default());
    let records = [
        Record::TopicCreated { id, uuid: Uuid::nil(), name: "t".into() },
        Record::PartitionsAdded(id, vec![Partition::new([HOLDER])]),
        Record::PartitionsPinned(id, 0..1_000_000),
    ];
    records.into_iter().for_each(|record| image.apply(record, &mut Delta::default()));
    assert!(encode(&image).len() < 1000);
}
