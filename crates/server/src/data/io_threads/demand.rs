//! How many I/O threads a broker's load is worth. They come within a moment, and go more slowly.

use std::mem;
use std::time::Duration;

use shoal_base::Moment;

use crate::data::dismissal::Dismissal;

const WINDOW: Duration = Duration::from_millis(50);
/// The data thread gives its sockets away when it uses this share of a core.
const BUSY: f64 = 0.9;
/// Or when more clients than this wait, since one turn would not serve them all.
const CROWD: usize = 64;
/// A thread's requests wait for all its other sockets, so another is added well before it is saturated.
const BUSY_THREAD: f64 = 0.6;
/// One goes once the others could have done all its work within this share of their time.
const CALM: f64 = 0.4;
/// All go once they and the data thread together take less than this, and sooner [on trial](Dismissal).
const FITS_ONE_THREAD: f64 = 0.8;
/// Both go by the mean over this time for each thread, since every load has busy moments.
const CALM_FOR: Duration = Duration::from_millis(200);

/// CPU time so far. It does not grow while the process is paused, or waits for a core.
#[derive(Clone, Copy, Default)]
pub struct Cpu {
    pub data_thread: Duration,
    pub io_threads: Duration,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    at: Moment,
    cpu: Cpu,
}

impl Reading {
    /// How many cores the data thread and the I/O threads have used.
    fn since(self, before: Self) -> (f64, f64) {
        let cores = |cpu: Duration| cpu.div_duration_f64(self.at - before.at);
        (
            cores(self.cpu.data_thread - before.cpu.data_thread),
            cores(self.cpu.io_threads - before.cpu.io_threads),
        )
    }
}

#[derive(Default)]
pub struct Demand {
    pub threads: usize,
    pub most: usize,
    window: Reading,
    /// In this window.
    fewest_waiting: usize,
    /// From when the last thread came, or it was last asked whether one can go.
    long_window: Reading,
    dismissal: Dismissal,
}

impl Demand {
    pub fn up_to(most: usize) -> Self {
        Self { most, ..Self::default() }
    }

    pub fn review(&mut self, now: Moment, waiting_clients: usize, cpu: impl FnOnce() -> Cpu) {
        if waiting_clients > CROWD {
            self.threads = self.threads.max(1).min(self.most);
            self.dismissal.note_need(now);
        }
        self.fewest_waiting = self.fewest_waiting.min(waiting_clients);
        if self.most == 0 || now - self.window.at < WINDOW {
            return;
        }
        let reading = Reading { at: now, cpu: cpu() };
        let (data, io) = reading.since(mem::replace(&mut self.window, reading));
        let is_crowded = mem::replace(&mut self.fewest_waiting, usize::MAX) > CROWD;
        let is_short = match self.threads {
            0 => data >= BUSY,
            1 => data >= BUSY || io >= BUSY_THREAD,
            // The data thread has no socket left to give.
            threads => io >= BUSY_THREAD * threads as f64,
        };
        if is_short || is_crowded {
            self.dismissal.note_need(now);
            (self.threads, self.long_window) = (self.most.min(self.threads + usize::from(is_short)), reading);
        } else if now - self.long_window.at >= CALM_FOR * self.threads as u32 {
            let (data, io) = reading.since(mem::replace(&mut self.long_window, reading));
            self.threads = match self.threads {
                1.. if self.dismissal.review(now, data + io, FITS_ONE_THREAD) => 0,
                threads @ 3.. if io < CALM * (threads - 1) as f64 => threads - 1,
                threads => threads,
            };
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
        assert_eq!(broker.after(1, 0.65, 0.3), 1);
        let without = (0..100).filter(|_| broker.after(1, 0.58, 0.35) == 0).count();
        assert_eq!(
            (without, broker.0.threads),
            (1, 1),
            "a load at the limit has one trial, and does not flap"
        );
        assert_eq!(broker.after(6, 2.5, 0.7), 5);
        assert_eq!(broker.after(6, 20.0, 1.0), 7);
        assert_eq!(broker.after(10, 0.0, 0.0), 7, "a pause takes none away");
        assert_eq!(broker.after(200, 0.2, 0.1), 0);
    }

    #[test]
    fn busy_moments_of_a_moderate_load_keep_no_thread() {
        let mut broker = Broker(Demand::up_to(7), Moment::START, Cpu::default());
        assert_eq!(broker.after(2, 0.5, 1.0), 2);
        for _ in 0..5 {
            broker.after(4, 0.2, 0.45);
            broker.after(1, 0.35, 0.5);
        }
        assert_eq!(broker.0.threads, 0);
    }

    #[test]
    fn a_thread_that_is_kept_busy_only_by_its_hand_overs_goes() {
        let mut broker = Broker(Demand::up_to(7), Moment::START, Cpu::default());
        assert_eq!(broker.after(1, 0.5, 0.5), 1);
        for _ in 0..100 {
            let dearer = if broker.0.threads > 0 { 1.4 } else { 1.0 };
            broker.after(1, 0.3 * dearer, 0.4 * dearer);
        }
        assert_eq!(broker.0.threads, 0);
    }

    #[test]
    fn a_crowd_brings_a_thread_at_once_and_keeps_it_only_while_it_lasts() {
        let mut demand = Demand::up_to(7);
        let mut turn = |number, waiting| {
            demand.review(Moment::START + WINDOW / 10 * number, waiting, Cpu::default);
            demand.threads
        };
        assert!((0..100).all(|number| turn(number, 2 * CROWD) == 1));
        assert!((100..160).any(|number| turn(number, 0) == 0));
    }

    #[test]
    fn a_single_core_has_none() {
        assert_eq!(Broker::default().after(100, 3.0, 1.0), 0);
    }
}
