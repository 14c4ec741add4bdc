//! What decoding a hostile frame costs in memory, measured at the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use bytes::{BufMut, Bytes, BytesMut};
use shoal_kafka_codec::messages::fetch_request::{FetchPartition, FetchTopic};
use shoal_kafka_codec::messages::sync_group_request::SyncGroupRequestAssignment;
use shoal_kafka_codec::messages::{FetchRequest, MetadataRequest, SyncGroupRequest};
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

/// A Metadata v9 request for topics that each take the bytes of `element`.
fn topics(count: usize, element: &[u8]) -> Bytes {
    let mut body = BytesMut::new();
    let length = count + 1;
    [0, 7, 14].into_iter().for_each(|shift| body.put_u8((length >> shift) as u8 | 0x80));
    body.put_u8((length >> 21) as u8);
    body.put_slice(&element.repeat(count));
    body.put_bytes(0, 4);
    body.freeze()
}

#[test]
fn no_array_of_tiny_elements_takes_much_memory() {
    let (empty_name, with_a_tag) = ([1, 0].as_slice(), [1, 1, 0, 0].as_slice());
    for element in [empty_name, with_a_tag] {
        for count in [1000, 100_000, 500_000, 4_000_000] {
            let body = topics(count, element);
            let bare = allocated_by(|| MetadataRequest::decode(&mut body.clone(), 9));
            for density in [Density::Usual, Density::High] {
                let budgeted =
                    allocated_by(|| decode::<MetadataRequest>(body.clone(), 9, usize::MAX, density));
                println!("a frame of {} bytes takes {bare} bare, and {budgeted} on a budget", body.len());
                assert!(budgeted <= (body.len() * 64 + (512 << 10)).min(100 << 20));
            }
        }
    }
}

#[test]
fn an_array_of_two_billion_takes_nothing() {
    let body = Bytes::from_static(&[0x7f, 0xff, 0xff, 0xff, 0, 0]);
    for density in [Density::Usual, Density::High] {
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
