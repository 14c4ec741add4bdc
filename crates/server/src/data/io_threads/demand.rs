//! How many I/O threads a broker's load is worth. They come within a moment, and go one at a time.

use std::time::Duration;

use shoal_base::Moment;

const WINDOW: Duration = Duration::from_millis(50);
/// The data thread gives its sockets away when it uses this share of a core.
const BUSY: f64 = 0.8;
/// Or when more clients than this wait, since one turn would not serve them all.
const CROWD: usize = 64;
/// A thread's requests wait for all its other sockets, so another is added well before it is saturated.
const BUSY_THREAD: f64 = 0.6;
/// One goes once the others could long have done all its work within this share of their time.
const CALM: f64 = 0.4;
const CALM_FOR: Duration = Duration::from_secs(1);

/// CPU time so far. It does not grow while the process is paused, or waits for a core.
#[derive(Clone, Copy, Default)]
pub struct Cpu {
    pub data_thread: Duration,
    pub io_threads: Duration,
}

#[derive(Default)]
pub struct Demand {
    pub threads: usize,
    pub most: usize,
    read_at: Moment,
    reading: Cpu,
    needed_at: Moment,
}

impl Demand {
    pub fn up_to(most: usize) -> Self {
        Self { most, ..Self::default() }
    }

    /// Another thread, which has used so much CPU time, is the data thread from now on.
    pub fn change_data_thread(&mut self, cpu: Duration) {
        self.reading.data_thread = cpu;
    }

    pub fn review(&mut self, now: Moment, waiting_clients: usize, cpu: impl FnOnce() -> Cpu) {
        if self.most == 0 {
            return;
        }
        if waiting_clients > CROWD {
            (self.threads, self.needed_at) = (self.threads.max(1), now);
        }
        let elapsed = now - self.read_at;
        if elapsed < WINDOW {
            return;
        }
        let (before, reading) = (self.reading, cpu());
        (self.read_at, self.reading) = (now, reading);
        let data = (reading.data_thread - before.data_thread).div_duration_f64(elapsed);
        let io = (reading.io_threads - before.io_threads).div_duration_f64(elapsed);
        // With two, the data thread has no socket left to give.
        let is_short =
            self.threads < 2 && data >= BUSY || self.threads > 0 && io >= BUSY_THREAD * self.threads as f64;
        let could_spare = match self.threads {
            0 | 1 => data + io < 0.75 * BUSY,
            2 => data < CALM && io < CALM,
            threads => io < CALM * (threads - 1) as f64,
        };
        if is_short || !could_spare {
            (self.threads, self.needed_at) = (self.most.min(self.threads + usize::from(is_short)), now);
        } else if now - self.needed_at >= CALM_FOR {
            (self.threads, self.needed_at) = (self.threads.saturating_sub(1), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Broker(Demand, Moment, Cpu);

    impl Broker {
        /// The threads after so many windows, in which the sockets and all else take so many cores.
        fn after(&mut self, windows: u32, sockets: f64, deciding: f64) -> usize {
            let Self(demand, now, cpu) = self;
            for _ in 0..windows {
                let away = if demand.threads > 0 { sockets.min(demand.threads as f64) } else { 0.0 };
                let here = if demand.threads > 0 { deciding } else { (deciding + sockets).min(1.0) };
                *now = *now + WINDOW;
                cpu.data_thread += WINDOW.mul_f64(here);
                cpu.io_threads += WINDOW.mul_f64(away);
                demand.review(*now, 0, || *cpu);
            }
            demand.threads
        }
    }

    #[test]
    fn threads_come_with_the_load_and_go_with_it() {
        let mut broker = Broker(Demand::up_to(7), Moment::START, Cpu::default());
        assert_eq!(broker.after(100, 0.4, 0.3), 0);
        assert_eq!(broker.after(1, 0.55, 0.3), 1);
        assert_eq!(broker.after(100, 0.4, 0.3), 1, "a load near the limit does not flap");
        assert_eq!(broker.after(6, 2.5, 0.7), 5);
        assert_eq!(broker.after(6, 20.0, 1.0), 7);
        assert_eq!(broker.after(10, 0.0, 0.0), 7, "a pause takes none away");
        assert_eq!(broker.after(200, 0.2, 0.1), 0);
    }

    #[test]
    fn a_single_core_has_none() {
        assert_eq!(Broker::default().after(100, 3.0, 1.0), 0);
    }
}
