//! An allocator that gives a thread back the small blocks that it freed last, which are still in its cache.
//!
//! mimalloc hands out every free block of a page before it uses one again. With requests of many sizes, that goes
//! round megabytes, and most allocations miss the cache. See journal/less-for-each-message.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

const LARGEST: usize = 2048;
const ALIGN: usize = 8;
const CLASSES: usize = 24;
/// Of each class, which makes 420 KB in all at most.
const MOST_KEPT: usize = 32;

pub struct Recycling<A>(pub A);

/// Each block begins with the address of the next.
struct FreeList {
    first: Cell<*mut u8>,
    room: Cell<usize>,
}

thread_local! {
    static FREE: [FreeList; CLASSES] =
        const { [const { FreeList { first: Cell::new(ptr::null_mut()), room: Cell::new(0) } }; CLASSES] };
}

/// Only for a thread that lasts as long as its process, since what it keeps is never freed.
pub fn begin_on_this_thread() {
    FREE.with(|lists| lists.iter().for_each(|list| list.room.set(MOST_KEPT)));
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
// and as aligned as the one asked for, and as a pointer. While it is on a list, nothing else refers to it.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        FREE.with(|lists| unsafe {
            let Some((class, rounded)) = class_of(layout) else { return self.0.alloc(layout) };
            let FreeList { first, room } = &lists[class];
            if first.get().is_null() {
                return self.0.alloc(rounded);
            }
            room.set(room.get() + 1);
            first.replace(first.get().cast::<*mut u8>().read())
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        FREE.with(|lists| unsafe {
            let Some((class, rounded)) = class_of(layout) else { return self.0.dealloc(block, layout) };
            let FreeList { first, room } = &lists[class];
            if room.get() == 0 {
                return self.0.dealloc(block, rounded);
            }
            room.set(room.get() - 1);
            block.cast::<*mut u8>().write(first.replace(block));
        })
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
}
