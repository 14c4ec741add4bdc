//! What decoding a hostile frame costs in memory, measured at the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use bytes::{BufMut, Bytes, BytesMut};
use shoal_kafka_codec::messages::fetch_request::{FetchPartition, FetchTopic};
use shoal_kafka_codec::messages::sync_group_request::SyncGroupRequestAssignment;
use shoal_kafka_codec::messages::{
    AlterPartitionReassignmentsRequest, DescribeConfigsRequest, FetchRequest, MetadataRequest,
    ShareAcknowledgeRequest, SyncGroupRequest,
};
use shoal_kafka_codec::{Decodable, Density, Encodable, decode};

struct Counting;

thread_local!(static ALLOCATED: Cell<usize> = const { Cell::new(0) });

// SAFETY: every call goes to the system allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get() + layout.size());
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn allocated_by<T>(work: impl FnOnce() -> T) -> usize {
    let before = ALLOCATED.get();
    work();
    ALLOCATED.get() - before
}

/// A request with one long list, whose entries each take the bytes of `element`.
fn list(head: &[u8], count: usize, element: &[u8]) -> Bytes {
    let mut body = BytesMut::from(head);
    let length = count + 1;
    [0, 7, 14].into_iter().for_each(|shift| body.put_u8((length >> shift) as u8 | 0x80));
    body.put_u8((length >> 21) as u8);
    body.put_slice(&element.repeat(count));
    body.put_bytes(0, 4);
    body.freeze()
}

/// Of entries that are `fields` and then no tag, or an empty one. The shortest list must decode, so that these are the right bytes.
fn assert_bounded<T: Decodable>(version: i16, density: Density, head: &[u8], fields: &[u8]) {
    for tags in [[0].as_slice(), &[1, 0, 0]] {
        for count in [100, 1000, 100_000, 500_000, 4_000_000] {
            let body = list(head, count, &[fields, tags].concat());
            let mut decodes = false;
            let taken =
                allocated_by(|| decodes = decode::<T>(body.clone(), version, usize::MAX, density).is_ok());
            let what = format!("{} of {} bytes takes {taken}", std::any::type_name::<T>(), body.len());
            assert!(taken <= (body.len() * 64 + (512 << 10)).min(100 << 20), "{what}");
            assert!(decodes || count > 100, "{what}");
        }
    }
}

#[test]
fn no_array_of_tiny_elements_takes_much_memory() {
    assert_bounded::<MetadataRequest>(9, Density::Usual, &[], &[1]);
    assert_bounded::<DescribeConfigsRequest>(4, Density::High, &[], &[2, 1, 0]);
    assert_bounded::<AlterPartitionReassignmentsRequest>(0, Density::High, &[0; 4], &[1, 1]);
    assert_bounded::<AlterPartitionReassignmentsRequest>(
        0,
        Density::High,
        &[0, 0, 0, 0, 2, 1],
        &[0, 0, 0, 0, 0],
    );
    // The partitions of one topic, which are the smallest entries that either request of a share group has.
    let head = [&[1, 1, 0, 0, 0, 0, 2][..], &[0; 16]].concat();
    assert_bounded::<ShareAcknowledgeRequest>(1, Density::Highest, &head, &[0, 0, 0, 0, 1]);
}

#[test]
fn a_description_of_many_topics_with_short_names_fits_the_budget() {
    let body = list(&[], 100_000, b"\x02\x04abc\0\0");
    assert!(decode::<DescribeConfigsRequest>(body, 4, usize::MAX, Density::High).is_ok());
}

#[test]
fn an_array_of_two_billion_takes_nothing() {
    let body = Bytes::from_static(&[0x7f, 0xff, 0xff, 0xff, 0, 0]);
    for density in [Density::Usual, Density::High, Density::Highest] {
        assert!(
            allocated_by(|| decode::<MetadataRequest>(body.clone(), 1, usize::MAX, density).err().unwrap())
                < 64 << 10
        );
    }
}

#[test]
fn large_honest_requests_fit_the_budget() {
    fn round_trip<T: Encodable + Decodable + PartialEq>(request: T, version: i16) {
        let mut body = BytesMut::new();
        request.encode(&mut body, version).unwrap();
        assert!(decode::<T>(body.freeze(), version, usize::MAX, Density::Usual).unwrap().message == request);
    }
    let topic = FetchTopic::default().with_partitions(vec![FetchPartition::default(); 70_000]);
    round_trip(FetchRequest::default().with_topics(vec![topic]), 17);
    let assignment = SyncGroupRequestAssignment::default()
        .with_member_id("m".repeat(30_000).into())
        .with_assignment(vec![7; 4 << 20].into());
    for version in [3, 5] {
        round_trip(SyncGroupRequest::default().with_assignments(vec![assignment.clone()]), version);
    }
}
