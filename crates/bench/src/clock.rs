//! A run's time: microseconds since its load began.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use crate::Plan;

/// A time since the load began, or a length of time.
pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;

pub fn micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

#[derive(Clone)]
pub struct Clock {
    start: Instant,
    /// Writes due in here are timed. None falls due after it.
    pub window: Range<Micros>,
    cut_short: Arc<AtomicBool>,
}

impl Clock {
    pub fn start(plan: &Plan) -> Self {
        let window = micros(plan.warm_up)..micros(plan.warm_up + plan.measure);
        Self { start: Instant::now(), window, cut_short: plan.cut_short.clone() }
    }

    /// Whether the load has ended by then.
    pub fn is_over(&self, time: Micros) -> bool {
        time >= self.window.end || self.cut_short.load(Ordering::Relaxed)
    }

    pub fn now(&self) -> Micros {
        micros(self.start.elapsed())
    }

    pub fn instant(&self, time: Micros) -> Instant {
        self.start + Duration::from_micros(time)
    }
}
