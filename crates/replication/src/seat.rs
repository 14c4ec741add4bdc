//! The little that a broker's deciders hold in common. All else reaches them through the [switchboard](crate::switchboard).

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shoal_base::{BrokerId, Decider, Moment, Sharers};

use crate::barrier::Arrival;
use crate::catch_up::pace::Pace;
use crate::link::delivery::Deliveries;

/// One decider's place in its broker, from [`Switchboard::seat`](crate::Switchboard::seat).
#[derive(Clone)]
pub struct Seat {
    pub(crate) decider: Decider,
    pub(crate) common: Arc<Common>,
}

pub(crate) struct Common {
    pub rounds: Rounds,
    pub deliveries: Deliveries,
    pub pace: Arc<Mutex<Pace>>,
    /// Uploads have their own, so that no rebuild starves them until the disk is full.
    pub upload_pace: Arc<Mutex<Pace>>,
    partners: Mutex<Arc<[BrokerId]>>,
    /// Those that feed a follower which is behind.
    pub feeders: Sharers,
    pub tier_budgets: shoal_tier::Budgets,
}

impl Common {
    pub fn new(deciders: usize) -> Self {
        let shared = |pace: Pace| Arc::new(Mutex::new(pace.shared_by(deciders)));
        Self {
            rounds: Rounds::default(),
            deliveries: Deliveries::default(),
            pace: shared(Pace::default()),
            upload_pace: shared(Pace::for_uploads()),
            partners: Mutex::default(),
            feeders: Sharers::default(),
            tier_budgets: shoal_tier::Budgets::default(),
        }
    }

    /// The brokers that hold copies of any decider's partitions, in order.
    pub fn partners(&self) -> Arc<[BrokerId]> {
        Arc::clone(&self.partners.lock().expect("no decider has panicked"))
    }

    pub fn set_partners(&self, partners: Arc<[BrokerId]>) {
        *self.partners.lock().expect("no decider has panicked") = partners;
    }
}

impl Seat {
    /// When a timer of this period is next due. Several deciders keep step, so that they share their wake-ups and packets.
    pub(crate) fn next_beat(&self, now: Moment, period: Duration) -> Moment {
        let past = (now - Moment::START).as_micros() % period.as_micros();
        let past = if self.decider.count() == 1 { 0 } else { past as u64 };
        now + (period - Duration::from_micros(past))
    }
}

/// Numbers the moments at which a broker came to need word that its metadata is not out of date. See [`crate::barrier`].
///
/// All its deciders count together. So whatever any of them begins with this number or a later one begins after that moment.
#[derive(Clone, Default)]
pub struct Rounds(Arc<AtomicU64>);

impl Rounds {
    /// To be called when a request arrives.
    pub fn note_arrival(&self) -> Arrival {
        Arrival(self.next())
    }

    pub(crate) fn next(&self) -> u64 {
        self.0.fetch_add(1, Ordering::SeqCst) + 1
    }

    pub(crate) fn last(&self) -> u64 {
        self.0.load(Ordering::SeqCst)
    }
}

/// What the deciders must know of one link as a whole. Neither figure protects data, so either may be a little old.
#[derive(Default)]
pub struct Gauges {
    heard_at_micros: AtomicU64,
    in_flight: AtomicU64,
}

impl Gauges {
    pub fn note_heard(&self, now: Moment) {
        self.heard_at_micros.store((now - Moment::START).as_micros() as u64, Ordering::Relaxed);
    }

    /// When anything last arrived, for any decider.
    pub fn heard_at(&self) -> Moment {
        Moment::START + Duration::from_micros(self.heard_at_micros.load(Ordering::Relaxed))
    }

    /// One decider's bytes in flight have changed. Returns those of all the others.
    pub fn exchange_in_flight(&self, before: u64, now: u64) -> u64 {
        let all = match now.wrapping_sub(before) {
            0 => self.in_flight.load(Ordering::Relaxed),
            change => self.in_flight.fetch_add(change, Ordering::Relaxed),
        };
        all - before
    }
}
