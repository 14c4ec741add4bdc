//! What a piece of work costs, measured so that a busy machine does not change the verdict.
//!
//! Time is the CPU time of the calling thread, which stands still while the thread waits for a processor.
//! Memory is counted at the allocator, and is the same in every run. libFuzzer's own limit on allocations needs a
//! sanitizer, and those need a nightly compiler. What zstd's C code allocates is not seen.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// An allocation that would take a thread beyond this fails, which ends the process before the machine suffers.
const MOST_BYTES: isize = 512 << 20;

/// libFuzzer clears this section before each input, and counts what is set in it afterwards as coverage.
#[cfg_attr(target_os = "linux", unsafe(link_section = "__libfuzzer_extra_counters"))]
#[used]
static MAGNITUDES: [[[AtomicU8; 16]; 2]; 256] =
    [const { [const { [const { AtomicU8::new(0) }; 16] }; 2] }; 256];

#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub cpu: Duration,
    /// The most bytes in use at once, beyond those in use at the start.
    pub memory: usize,
}

impl Cost {
    pub fn of(work: impl FnOnce()) -> Self {
        let (cpu_before, in_use_before) = (thread_cpu(), IN_USE.get());
        let outer_peak = PEAK.replace(in_use_before);
        work();
        let peak = PEAK.get();
        PEAK.set(peak.max(outer_peak));
        Self { cpu: thread_cpu() - cpu_before, memory: (peak - in_use_before) as usize }
    }

    /// Makes libFuzzer keep an input that takes an order of magnitude of time or memory that it has not yet seen for
    /// this `kind` of work. Coverage alone cannot lead it towards costly inputs, which run the same code as cheap ones.
    pub fn report(self, kind: u8) {
        let magnitudes =
            [self.cpu.as_millis() as usize, self.memory >> 20].map(|amount| (amount + 1).ilog2() as usize);
        for (counters, magnitude) in MAGNITUDES[usize::from(kind)].iter().zip(magnitudes) {
            counters[magnitude.min(counters.len() - 1)].store(1, Ordering::Relaxed);
        }
    }

    pub fn assert_within(self, limit: Self, what: &str) {
        assert!(self.cpu <= limit.cpu, "{what} took {:?}, and may take {:?}", self.cpu, limit.cpu);
        assert!(
            self.memory <= limit.memory,
            "{what} took {} bytes, and may take {}",
            self.memory,
            limit.memory
        );
    }
}

pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

thread_local! {
    /// It can be negative, since a thread may free what another allocated.
    static IN_USE: Cell<isize> = const { Cell::new(0) };
    static PEAK: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Returns whether there is room for it.
fn grow(bytes: isize) -> bool {
    let in_use = IN_USE.get().saturating_add(bytes);
    if in_use <= MOST_BYTES {
        IN_USE.set(in_use);
        PEAK.set(PEAK.get().max(in_use));
    }
    in_use <= MOST_BYTES
}

// SAFETY: every call either fails, or goes to the system allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller upholds the same contract.
        if grow(layout.size() as isize) { unsafe { System.alloc(layout) } } else { std::ptr::null_mut() }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if !grow(size as isize - layout.size() as isize) {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller upholds the same contract.
        unsafe { System.realloc(pointer, layout, size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        IN_USE.set(IN_USE.get() - layout.size() as isize);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::thread::sleep;

    use super::*;

    #[test]
    fn the_peak_counts_and_waiting_does_not() {
        let cost = Cost::of(|| {
            (0..3).for_each(|_| drop(black_box(vec![1u8; 1 << 20])));
            sleep(Duration::from_millis(500));
        });
        assert_eq!(cost.memory, 1 << 20);
        assert!(cost.cpu < Duration::from_millis(250));
    }
}
