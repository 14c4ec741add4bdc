//! A token bucket whose tokens are time.

use std::time::Duration;

use crate::Moment;

/// It gains a second's worth of tokens each second, and holds `SIZE_MS` of them when it is full, as it is at first. Its
/// user turns bytes or work into time at whatever rate is allowed. Taking never fails, but may leave a debt.
///
/// Only the time at which it will be full again is stored, so a bucket that nobody uses costs nothing. This is the
/// generic cell rate algorithm.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket<const SIZE_MS: u64> {
    /// Counted from [`Moment::START`], and finer than a moment.
    full_at: Duration,
}

impl<const SIZE_MS: u64> TokenBucket<SIZE_MS> {
    const SIZE: Duration = Duration::from_millis(SIZE_MS);

    pub fn empty(now: Moment) -> Self {
        Self { full_at: now - Moment::START + Self::SIZE }
    }

    pub fn take(&mut self, now: Moment, tokens: Duration) {
        self.full_at = self.full_at.max(now - Moment::START).saturating_add(tokens);
    }

    /// The same, but without going into debt.
    pub fn take_up_to(&mut self, now: Moment, tokens: Duration) {
        self.take(now, tokens.min(self.tokens(now)));
    }

    pub fn give_back(&mut self, tokens: Duration) {
        self.full_at = self.full_at.saturating_sub(tokens);
    }

    pub fn tokens(&self, now: Moment) -> Duration {
        Self::SIZE.saturating_sub(self.missing(now))
    }

    /// How long nothing may be taken for the bucket to be no worse than empty.
    pub fn debt(&self, now: Moment) -> Duration {
        self.missing(now).saturating_sub(Self::SIZE)
    }

    pub fn is_full(&self, now: Moment) -> bool {
        self.missing(now).is_zero()
    }

    fn missing(&self, now: Moment) -> Duration {
        self.full_at.saturating_sub(now - Moment::START)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_fills_only_to_its_size_and_remembers_any_debt() {
        let (ms, mut bucket) = (Duration::from_millis, TokenBucket::<100>::default());
        let now = Moment::START + ms(5000);
        assert_eq!(bucket.tokens(now), ms(100));
        bucket.take(now, ms(1_000_100));
        bucket.take_up_to(now, ms(7));
        assert_eq!((bucket.tokens(now), bucket.debt(now)), (ms(0), ms(1_000_000)));
        assert_eq!(bucket.tokens(now + ms(1_000_030)), ms(30));
        assert!(bucket.is_full(now + ms(1_000_100)));
    }
}
