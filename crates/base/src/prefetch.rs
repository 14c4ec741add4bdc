//! A hint to the processor that some memory will soon be used.

/// Starts to bring these addresses into the cache, and does not wait for them. They need not be valid.
#[inline]
pub fn prefetch(from: *const u8, bytes: usize) {
    const CACHE_LINE: usize = 64;
    (0..bytes).step_by(CACHE_LINE).for_each(|at| prefetch_line(from.wrapping_add(at)));
    prefetch_line(from.wrapping_add(bytes.saturating_sub(1)));
}

/// For a buffer that grows by a few hundred bytes at a time, into memory that is cold or in another core's cache.
#[inline]
pub fn prefetch_room(buffer: &Vec<u8>) {
    const AHEAD: usize = 1024;
    if buffer.capacity() - buffer.len() > AHEAD {
        prefetch(buffer.as_ptr_range().end.wrapping_add(AHEAD), 384);
    }
}

#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// As for a write, which most of them get. A line that was fetched for reading must be asked for again.
#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const u8) {
    // SAFETY: a prefetch neither faults nor changes memory.
    unsafe { std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags)) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}
