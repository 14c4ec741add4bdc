//! An allocator that gives a thread back the blocks that it freed last, which are still in its cache.
//!
//! mimalloc hands out every free block of a page before it uses one again. With requests of many sizes, that goes
//! round megabytes, and most allocations miss the cache. See journal/less-for-each-message.md.
//!
//! An I/O thread allocates what the data thread frees. So threads pass whole magazines of blocks through a depot (Bonwick
//! and Adams, 2001). No block is touched on that way, where a linked list would fetch each from the other core's cache.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

/// It covers a turn's frame for a link, and a block of LZ4.
const LARGEST: usize = 64 << 10;
const ALIGN: usize = 8;
const CLASSES: usize = 44;
const MAGAZINE: usize = 16;
/// By a thread, of each class. Both limits together make 1.8 MB at most.
const MOST_KEPT: usize = 2 * MAGAZINE;
const KEPT_BYTES: usize = 64 << 10;
/// Of each class that fills magazines, which makes 2.2 MB at most.
const DEPOT_BYTES: usize = 128 << 10;
const DEPOT_BLOCKS: usize = 512;

pub struct Recycling<A>(pub A);

struct Kept {
    /// Zero on a thread that keeps nothing.
    most: Cell<u8>,
    counts: [Cell<u8>; CLASSES],
    blocks: [[Cell<*mut u8>; MOST_KEPT]; CLASSES],
}

struct Depot {
    /// It changes only under the lock, and spares taking that in vain.
    count: AtomicUsize,
    blocks: Mutex<[*mut u8; DEPOT_BLOCKS]>,
}

// SAFETY: nothing else refers to a free block, so any thread may take it.
unsafe impl Sync for Depot {}

static DEPOTS: [Depot; CLASSES] =
    [const { Depot { count: AtomicUsize::new(0), blocks: Mutex::new([ptr::null_mut(); DEPOT_BLOCKS]) } };
        CLASSES];

thread_local! {
    static KEPT: Kept = const {
        Kept {
            most: Cell::new(0),
            counts: [const { Cell::new(0) }; CLASSES],
            blocks: [const { [const { Cell::new(ptr::null_mut()) }; MOST_KEPT] }; CLASSES],
        }
    };
}

/// Only for a thread that lasts as long as its process, since what it keeps is never freed.
pub fn begin_on_this_thread() {
    KEPT.with(|kept| kept.most.set(MOST_KEPT as u8));
}

impl Kept {
    #[inline]
    fn take(&self, class: usize) -> Option<*mut u8> {
        let count = &self.counts[class];
        if count.get() == 0 && self.most.get() > 0 {
            self.refill(class);
        }
        count.set(count.get().checked_sub(1)?);
        Some(self.blocks[class][usize::from(count.get())].get())
    }

    /// Returns whether it had room.
    #[inline]
    fn put(&self, class: usize, size: usize, block: *mut u8) -> bool {
        let count = &self.counts[class];
        if usize::from(count.get()) == MOST_KEPT {
            self.hand_in(class, size);
        }
        let has_room = count.get() < self.most.get() && usize::from(count.get()) * size < KEPT_BYTES;
        if has_room {
            self.blocks[class][usize::from(count.replace(count.get() + 1))].set(block);
        }
        has_room
    }

    /// Neither this nor the next waits for a depot, whose holder may have lost its core.
    #[cold]
    fn refill(&self, class: usize) {
        let Depot { count, blocks } = &DEPOTS[class];
        if count.load(Ordering::Relaxed) > 0
            && let Ok(blocks) = blocks.try_lock()
            && let Some(left) = count.load(Ordering::Relaxed).checked_sub(MAGAZINE)
        {
            self.blocks[class]
                .iter()
                .zip(&blocks[left..][..MAGAZINE])
                .for_each(|(ours, &block)| ours.set(block));
            count.store(left, Ordering::Relaxed);
            self.counts[class].set(MAGAZINE as u8);
        }
    }

    #[cold]
    fn hand_in(&self, class: usize, size: usize) {
        let Depot { count, blocks } = &DEPOTS[class];
        let most = DEPOT_BLOCKS.min(DEPOT_BYTES / size);
        let place = || Some(count.load(Ordering::Relaxed)).filter(|count| count + MAGAZINE <= most);
        if place().is_some()
            && let Ok(mut blocks) = blocks.try_lock()
            && let Some(place) = place()
        {
            blocks[place..]
                .iter_mut()
                .zip(&self.blocks[class][MAGAZINE..])
                .for_each(|(to, ours)| *to = ours.get());
            count.store(place + MAGAZINE, Ordering::Relaxed);
            self.counts[class].set(MAGAZINE as u8);
        }
    }
}

/// The class and the layout of the block that stands for this one. Sizes go in steps of 16 bytes, and from 128 on in
/// four steps to each doubling. So do mimalloc's, and nothing more is wasted.
#[inline]
fn class_of(layout: Layout) -> Option<(usize, Layout)> {
    if layout.size() > LARGEST || layout.align() > ALIGN {
        return None;
    }
    let last_byte = layout.size() - 1;
    let shift = (last_byte | 64).ilog2() as usize - 2;
    let steps = last_byte >> shift;
    Some((4 * (shift - 4) + steps, Layout::from_size_align((steps + 1) << shift, ALIGN).ok()?))
}

// SAFETY: a block of a class is always got from and given back to `A` with that class's layout, which is at least as large
// and as aligned as the one asked for, and as a pointer. While it is kept, nothing else refers to it.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let kept = class.and_then(|(class, _)| KEPT.with(|kept| kept.take(class)));
        // SAFETY: as above.
        kept.unwrap_or_else(|| unsafe { self.0.alloc(class.map_or(layout, |(_, rounded)| rounded)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout);
        if !class.is_some_and(|(class, rounded)| KEPT.with(|kept| kept.put(class, rounded.size(), block))) {
            // SAFETY: as above.
            unsafe { self.0.dealloc(block, class.map_or(layout, |(_, rounded)| rounded)) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(class_of(layout).map_or(layout, |(_, rounded)| rounded)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: as above, and the caller promises that the new size makes a layout.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(new_size, layout.align());
            match (class_of(layout), class_of(wanted)) {
                (None, None) => self.0.realloc(block, layout, new_size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::collections::BTreeSet;
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    fn bytes(size: usize) -> Layout {
        Layout::array::<u8>(size).unwrap()
    }

    #[test]
    fn each_class_has_one_size_that_holds_all_of_its_blocks() {
        let mut classes = Vec::from_iter((1..=LARGEST).map(|size| class_of(bytes(size)).unwrap()));
        assert!(classes.iter().zip(1..).all(|((_, rounded), size)| rounded.size() >= size));
        classes.dedup();
        assert!(classes.iter().map(|&(class, _)| class).eq(0..CLASSES));
    }

    #[test]
    fn a_block_keeps_its_bytes_through_every_size_and_is_the_next_to_be_used_once_freed() {
        begin_on_this_thread();
        let allocator = Recycling(System);
        // SAFETY: each block is used within its size, and freed once with its layout.
        unsafe {
            let (mut block, mut size) = (allocator.alloc_zeroed(bytes(1)), 1);
            for next in [9, 17, 300, LARGEST, LARGEST + 1, 9000, 100] {
                block.write_bytes(next as u8, size);
                block = allocator.realloc(block, bytes(size), next);
                assert!(std::slice::from_raw_parts(block, size.min(next)).iter().all(|&it| it == next as u8));
                size = next;
            }
            allocator.dealloc(block, bytes(size));
            assert_eq!(allocator.alloc(bytes(110)), block);
            allocator.dealloc(block, bytes(110));
        }
    }

    #[test]
    fn blocks_that_one_thread_frees_return_to_the_one_that_allocates_and_none_is_given_out_twice() {
        let (allocator, layout) = (Recycling(System), bytes(700));
        let (there, arrivals) = mpsc::sync_channel::<Vec<usize>>(0);
        let mut given = BTreeSet::new();
        thread::scope(|scope| {
            scope.spawn(|| {
                begin_on_this_thread();
                for address in arrivals.into_iter().flatten() {
                    // SAFETY: it is freed once, with its layout.
                    unsafe { allocator.dealloc(ptr::with_exposed_provenance_mut(address), layout) }
                }
            });
            begin_on_this_thread();
            for _ in 0..1000 {
                // SAFETY: the layout is not empty.
                let blocks =
                    Vec::from_iter((0..50).map(|_| unsafe { allocator.alloc(layout) }.expose_provenance()));
                assert_eq!(BTreeSet::from_iter(&blocks).len(), blocks.len());
                given.extend(blocks.iter().copied());
                // Once the second has been taken, the first has been freed.
                [blocks, Vec::new()].into_iter().for_each(|blocks| there.send(blocks).unwrap());
            }
            drop(there);
        });
        assert!(given.len() <= 50 + 2 * MOST_KEPT, "{}", given.len());
        assert!(DEPOTS[class_of(layout).unwrap().0].count.load(Ordering::Relaxed) > 0);
    }
}
