//! The writes that wait for one quota. They go in the order in which they came, so that each waits for one write of
//! every other connection at most, and a client that shares a quota with greedy ones does not time out.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::Moment;

/// A write asks again this often, since the quota may be raised, and those before it may hang up.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

/// By ticket, which grow.
#[derive(Default)]
pub(super) struct Line(BTreeMap<u64, Waiting>);

/// What a write asks of its quota, in time at the quota's rate.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub price: Duration,
    /// It goes in once the debt is no more than this.
    pub credit: Duration,
}

struct Waiting {
    claim: Claim,
    /// One that has not asked again by then is held up by something else, and must not hold up the rest.
    counts_until: Moment,
}

impl Line {
    /// How long the write must wait before it asks again. It keeps its place until it [leaves](Self::leave).
    pub fn wait(
        &mut self,
        now: Moment,
        ticket: u64,
        claim: Claim,
        debt: Duration,
        tokens: Duration,
    ) -> Duration {
        let (mut owed, mut credit) = (debt, claim.credit);
        for (_, earlier) in self.0.range(..ticket).filter(|(_, earlier)| now <= earlier.counts_until) {
            if owed >= tokens + credit + LOOK_AGAIN {
                break;
            }
            (owed, credit) = (owed + earlier.claim.price, credit.min(earlier.claim.credit));
        }
        let wait = owed.saturating_sub(tokens + credit).min(LOOK_AGAIN);
        self.0.insert(ticket, Waiting { claim, counts_until: now + wait + LOOK_AGAIN });
        wait
    }

    pub fn leave(&mut self, ticket: u64) {
        self.0.remove(&ticket);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_ms(line: &mut Line, at: u64, ticket: u64, credit: u64, debt: u64) -> u128 {
        let ms = Duration::from_millis;
        let claim = Claim { price: ms(50), credit: ms(credit) };
        line.wait(Moment::START + ms(at), ticket, claim, ms(debt), ms(0)).as_millis()
    }

    #[test]
    fn nobody_overtakes_by_having_more_credit() {
        let line = &mut Line::default();
        assert_eq!([wait_ms(line, 0, 1, 0, 100), wait_ms(line, 0, 2, 15_000, 100)], [100, 150]);
        assert_eq!([wait_ms(line, 100, 2, 15_000, 0), wait_ms(line, 100, 1, 0, 0)], [50, 0]);
    }

    #[test]
    fn one_that_is_stuck_holds_up_nobody_for_long() {
        let line = &mut Line::default();
        assert_eq!([wait_ms(line, 0, 1, 0, 100), wait_ms(line, 400, 2, 0, 0)], [100, 0]);
    }
}
