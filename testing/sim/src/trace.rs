//! A run in words: the simulator's remarks and the brokers' own logs, under simulated time.

use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use shoal_base::BrokerId;
use tracing::Level;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

thread_local! {
    static STAMP: Cell<Stamp> = const { Cell::new(Stamp { at: Duration::ZERO, broker: None }) };
}

/// When this thread's run is, and whose code is running.
#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    pub at: Duration,
    pub broker: Option<BrokerId>,
}

impl Stamp {
    pub fn current() -> Self {
        STAMP.get()
    }

    pub fn set(self) {
        STAMP.set(self);
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let who = self.broker.map(|broker| format!("b{broker}")).unwrap_or_default();
        write!(f, "{:10.6} {who:<3}", self.at.as_secs_f64())
    }
}

struct SimulatedTime;

impl FormatTime for SimulatedTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{}", Stamp::current())
    }
}

/// Prints what happens inside `run`. `INFO` has faults and decisions, and `DEBUG` adds what clients see.
pub fn traced<T>(level: Level, run: impl FnOnce() -> T) -> T {
    let printer = tracing_subscriber::fmt().with_max_level(level).with_timer(SimulatedTime);
    let printer = printer.with_level(false).with_target(false).with_ansi(false).with_test_writer();
    tracing::subscriber::with_default(printer.finish(), run)
}
