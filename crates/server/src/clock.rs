//! The one place where a broker reads the time, or draws on the system's randomness.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use shoal_auth::Entropy;
use shoal_base::{Moment, Now};

/// Shared by all threads, so that their moments compare.
static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn moment() -> Moment {
    Moment::START + START.elapsed()
}

pub fn now() -> Now {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Now { at: moment(), unix_ms: since_1970.as_millis() as i64 }
}

pub fn entropy() -> Entropy {
    let mut entropy = Entropy([0; 32]);
    getrandom::fill(&mut entropy.0).expect("the system supplies randomness");
    entropy
}

pub fn random() -> u64 {
    getrandom::u64().expect("the system supplies randomness")
}
