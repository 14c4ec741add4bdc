//! The waits that more than one part must agree on. Those that other crates depend on are in [`shoal_base::failover`].

use std::time::Duration;

use shoal_base::Moment;
pub use shoal_base::failover::{
    DARK_MACHINE, FENCE_OVERDUE, LONG_WAIT, LONG_WAIT_IF_STARVED, STALL, STALL_OF_NOTE,
};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How often a monitor pings each other voter, and one broker of each rack.
pub const BEAT: Duration = ms(20);

/// For how long the latest word of another monitor counts with a starved one.
pub const LATE_WORD_LASTS: Duration = ms(4000);

/// Fewer ignored knocks than this could be packet loss in front of a stalled process.
pub const KNOCKS_TO_BE_SURE: u32 = 6;

/// A restarted broker's registration does all that a fence would, so it gets time for one.
pub const TIME_TO_REGISTER: Duration = ms(1500);

/// Whether something last done at `last`, if ever, may be done again.
pub fn is_due(last: Option<Moment>, gap: Duration, now: Moment) -> bool {
    last.is_none_or(|last| now - last >= gap)
}
