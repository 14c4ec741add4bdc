//! The waits that more than one part must agree on. The short waits for a rack and for a machine are cluster settings.

use std::time::Duration;

use shoal_base::Moment;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How often a witness pings each other voter, and one broker of each rack.
pub const BEAT: Duration = ms(20);

/// A stall must clearly outlast 2 s before it costs a broker its leadership.
pub const LONG_WAIT: Duration = ms(3000);

/// A starved witness has no clock to go by but the other voters' answers. This much silence by that clock is proof enough
/// however starved it is, and the latest word of another witness counts for [`LATE_WORD_LASTS`].
pub const LONG_WAIT_IF_STARVED: Duration = ms(5000);
pub const LATE_WORD_LASTS: Duration = ms(4000);

/// Fewer ignored knocks than this could be packet loss in front of a stalled process.
pub const KNOCKS_TO_BE_SURE: u32 = 6;

/// A broker that has been silent for this long begins its probation anew.
pub const STALL_OF_NOTE: Duration = ms(500);

/// A restarted broker's registration does all that a fence would, so it gets time for one.
pub const TIME_TO_REGISTER: Duration = ms(1500);

/// Whether something last done at `last`, if ever, may be done again.
pub fn is_due(last: Option<Moment>, gap: Duration, now: Moment) -> bool {
    last.is_none_or(|last| now - last >= gap)
}
