//! The time after a stall, in which slowness demotes nobody.
//!
//! A broker that wakes has all that waited for it to do, and its peers have as much to send it. Meanwhile it looks just like one
//! with a narrow link or a slow disk. How long that lasts depends on its spare capacity, which nobody knows.

use std::time::Duration;

use shoal_base::Moment;
use shoal_base::failover::{LONG_WAIT, SLOW, STALL_OF_NOTE};

/// A backlog lasts no more than so many times its stall, where up to four fifths of the capacity are in use.
const TIMES_THE_STALL: u32 = 5;
/// A stall this long always earns its respite. Shorter ones that keep coming back are slowness.
const LONG_STALL: Duration = Duration::from_millis(1500);
/// So that slowness which has outlasted a respite is acted on before the next.
const BETWEEN_RESPITES: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Respite {
    /// When the stall began that has last earned one, and when that ends.
    last: Option<(Moment, Moment)>,
}

impl Respite {
    /// The stall may still be going on, and may have been told of before.
    pub fn hear(&mut self, began: Moment, lasted: Duration, is_own: bool) {
        // What has hung for longer gets its broker demoted or fenced, and leaves the others no backlog.
        let lasted = if is_own { lasted } else { lasted.min(LONG_WAIT) };
        let until = began + lasted + TIMES_THE_STALL * lasted.min(LONG_WAIT);
        let is_earned = self.last.is_none_or(|(last_began, ends)| {
            let is_same = began < last_began + SLOW;
            is_same || began >= ends + BETWEEN_RESPITES || is_own && lasted >= LONG_STALL
        });
        if lasted >= STALL_OF_NOTE && is_earned && self.last.is_none_or(|(_, ends)| ends < until) {
            self.last = Some((began, until));
        }
    }

    pub fn lasts(&self, now: Moment) -> bool {
        self.last.is_some_and(|(_, ends)| now < ends)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_hangs_for_good_earns_the_other_brokers_18_s() {
        let mut respite = Respite::default();
        let shielded = (1..100).map(Duration::from_secs).filter(|&lasted| {
            respite.hear(Moment::START, lasted, false);
            respite.lasts(Moment::START + lasted)
        });
        assert_eq!(shielded.last(), Some(Duration::from_secs(17)));
    }
}
