//! Threads that own the sockets of a busy broker, so that its data thread only decides.
//!
//! Each has its own event loop. It reads, parses and checks writes and fetches, seals and opens the frames of links, and writes
//! what it is given. It decides nothing. At any other request, an error or a hang-up it stops, and the data thread recalls
//! the connection. So the rules for those are written once, and always see the socket itself.
//!
//! A hand-over costs a wake-up and some delay, so a broker with time to spare keeps its sockets, and has none of these threads.
//! See journal/io-threads.md.

mod demand;
mod messages;
mod thread;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{io, mem};

use shoal_base::Moment;
use shoal_node::ConnectionId;
use shoal_node::clients::{self, Threads};

use self::demand::{Cpu, Demand};
pub use self::messages::{LinkOrder, Orders, Reports};
pub use self::thread::IoThread;
use super::connection::Connection;
use crate::clock;
use crate::events::Mailbox;
use crate::health_check::HealthCheck;
use crate::mail::DataMail;

/// Beyond this, the data thread is the limit.
pub const MOST_THREADS: usize = 8;
/// A write passes an I/O thread ten times, so those let work gather for only this share of the data thread's time.
const PACE_SHARE: u32 = 8;
/// They may take all of it up to here, since a shorter sleep costs more than it gathers.
const SHORT_PACE: Duration = Duration::from_micros(150);
/// On two cores the one I/O thread is full long before the data thread is, so that keeps one client in so many.
const STAYING_ON_TWO_CORES: u64 = 6;

/// A turn that writes so many replies of this size keeps other brokers' questions waiting for milliseconds, and with them
/// their fetches. The brokers then take turns, and none of them looks busy. So for a while it counts as a crowd.
const LARGE_REPLIES: usize = 3;
const LARGE_REPLY: usize = 512 << 10;
const CROWDED_FOR: Duration = Duration::from_millis(200);
/// Long writes take turns at so many threads. [`Demand`] adds none for them, unless several come in one turn.
const THREADS_FOR_LONG_WRITES: usize = 4;

/// The data thread's end.
pub struct IoThreads {
    demand: Demand,
    crowded_until: Moment,
    long_writes: usize,
    /// Each with this turn's orders.
    threads: Vec<(Mailbox<Orders>, Orders)>,
    /// Where they report. Without it they are not set running, and a test takes their turns.
    data_thread: Option<Mailbox<DataMail>>,
    pub new: Vec<IoThread>,
    cpu_nanos: Arc<AtomicU64>,
}

impl IoThreads {
    pub fn for_spare_cores(data_thread: Mailbox<DataMail>) -> Self {
        let spare = std::thread::available_parallelism().map_or(0, |cores| cores.get() - 1);
        Self { data_thread: Some(data_thread), ..Self::up_to(spare.min(MOST_THREADS)) }
    }

    pub fn up_to(most: usize) -> Self {
        Self {
            demand: Demand::up_to(most),
            crowded_until: Moment::START,
            long_writes: 0,
            threads: Vec::new(),
            data_thread: None,
            new: Vec::new(),
            cpu_nanos: Arc::default(),
        }
    }

    /// To be called once a turn, and always by the same thread, whose CPU time it reads.
    pub fn review(&mut self, now: Moment, waiting_clients: usize) {
        let waiting_clients = if now < self.crowded_until { usize::MAX } else { waiting_clients };
        self.demand.review(now, waiting_clients, || Cpu {
            data_thread: clock::thread_cpu(),
            io_threads: Duration::from_nanos(self.cpu_nanos.load(Ordering::Relaxed)),
        });
        self.demand.threads = self.make(self.demand.threads);
    }

    pub fn are_employed(&self) -> bool {
        self.demand.threads > 0
    }

    /// The links too.
    pub fn have_all_sockets(&self) -> bool {
        self.demand.threads > 1
    }

    /// With the size of each reply of one turn.
    pub fn note_replies(&mut self, now: Moment, sizes: impl Iterator<Item = usize>) {
        if sizes.filter(|&bytes| bytes >= LARGE_REPLY).count() >= LARGE_REPLIES {
            self.crowded_until = now + CROWDED_FOR;
        }
    }

    #[cfg(test)]
    pub fn employ(&mut self, threads: usize) {
        self.demand.threads = self.make(threads);
    }

    /// Returns how many of them there are, since the system may refuse one.
    fn make(&mut self, wanted: usize) -> usize {
        while self.threads.len() < wanted.min(self.demand.most)
            && let Ok(mailbox) = self.start_one()
        {
            self.threads.push((mailbox, Orders::default()));
        }
        wanted.min(self.threads.len())
    }

    fn start_one(&mut self) -> io::Result<Mailbox<Orders>> {
        let thread = IoThread::new()?;
        let (mailbox, cpu_nanos) = (thread.mailbox(), Arc::clone(&self.cpu_nanos));
        if let Some(back) = self.data_thread.clone() {
            let run =
                move || thread.run(cpu_nanos, |reports| back.send(DataMail::Reports(Box::new(reports))));
            std::thread::Builder::new().name("sockets".into()).spawn(run)?;
        } else {
            self.new.push(thread);
        }
        Ok(mailbox)
    }

    /// With a single thread, the links are the data thread's share of the work.
    pub fn place_of_link(&self, number: u64) -> Option<usize> {
        (self.demand.threads > 1).then(|| number as usize % self.demand.threads)
    }

    pub fn order_link(&mut self, thread: usize, order: LinkOrder) {
        self.threads[thread].1.links.push(order);
    }

    pub fn pass(&mut self, health_check: &HealthCheck) {
        self.threads.iter_mut().for_each(|(_, orders)| orders.health_check = Some(health_check.clone()));
    }

    /// Sends this turn's orders, and returns to how many threads. `pace` is the data thread's own.
    pub fn send(&mut self, pace: Duration) -> usize {
        let mut sent = 0;
        for (mailbox, Orders { clients, links, health_check, .. }) in &mut self.threads {
            if !clients.is_empty() || !links.is_empty() || health_check.is_some() {
                sent += usize::from(!clients.is_empty() || !links.is_empty());
                mailbox.send(Orders {
                    clients: clients.take(),
                    links: mem::take(links),
                    pace: pace_of_helpers(pace),
                    health_check: health_check.take(),
                });
            }
        }
        sent
    }
}

impl Threads<Connection> for IoThreads {
    fn place_of(&self, id: ConnectionId) -> Option<usize> {
        let stays = self.demand.most == 1 && id.0.is_multiple_of(STAYING_ON_TWO_CORES);
        (self.demand.threads > 0 && !stays).then(|| jump_hash(id.0, self.demand.threads))
    }

    fn place_of_long_write(&mut self) -> Option<usize> {
        let thread = self.long_writes % THREADS_FOR_LONG_WRITES.min(self.demand.most).max(1);
        self.long_writes += 1;
        self.make(thread + 1).checked_sub(1)
    }

    fn orders(&mut self, thread: usize) -> &mut clients::Orders<Connection> {
        &mut self.threads[thread].1.clients
    }
}

/// For how long other threads may let work gather, while the data thread does for so long.
pub fn pace_of_helpers(pace: Duration) -> Duration {
    pace.min(SHORT_PACE).max(pace / PACE_SHARE)
}

/// Lamping and Veach's consistent hash: one more place takes its share from each of the others, and nothing else moves.
fn jump_hash(key: u64, places: usize) -> usize {
    let (mut state, mut place, mut next) = (key.wrapping_mul(0x9e37_79b9_7f4a_7c15), 0, 0);
    while next < places {
        place = next;
        state = state.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        next = ((((place + 1) as u64) << 31) / ((state >> 33) + 1)) as usize;
    }
    place
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_several_large_replies_in_a_turn_bring_a_thread() {
        let after = |sizes: &[usize]| {
            let mut threads = IoThreads::up_to(1);
            for now in (0..20).map(|turn| Moment::START + CROWDED_FOR / 2 * turn) {
                threads.review(now, 0);
                threads.note_replies(now, sizes.iter().copied());
            }
            threads.demand.threads
        };
        assert_eq!((after(&[50 << 20, 100, 100, 100]), after(&[1 << 20; 4])), (0, 1));
    }

    #[test]
    fn long_writes_take_turns_at_the_spare_cores() {
        let places = |spare| {
            let mut threads = IoThreads::up_to(spare);
            [(); 5].map(|()| threads.place_of_long_write())
        };
        assert_eq!(places(0), [None; 5]);
        assert_eq!(places(1), [0; 5].map(Some));
        assert_eq!(places(8), [0, 1, 2, 3, 0].map(Some));
    }

    #[test]
    fn a_further_thread_takes_an_even_share_and_no_other_connection_moves() {
        for places in 2..=MOST_THREADS {
            let moved = (0..8000).filter(|&key| jump_hash(key, places) != jump_hash(key, places - 1));
            assert!(moved.clone().all(|key| jump_hash(key, places) == places - 1));
            assert!((7200..8800).contains(&(moved.count() * places)), "{places}");
        }
    }
}
