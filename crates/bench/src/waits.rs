//! Percentiles that keep their histogram, since those of several shares or seconds cannot be had from theirs.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::tally::Histogram;

#[derive(Debug, Serialize, Deserialize)]
pub struct Waits {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// Pairs of microseconds and count.
    histogram: Vec<(u64, u64)>,
}

impl Waits {
    pub(crate) fn of(histogram: &Histogram) -> Self {
        let ms = |quantile| histogram.value_at_quantile(quantile) as f64 / 1e3;
        let buckets = histogram.iter_recorded();
        Self {
            count: histogram.len(),
            p50_ms: ms(0.5),
            p99_ms: ms(0.99),
            p999_ms: ms(0.999),
            max_ms: ms(1.0),
            histogram: buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect(),
        }
    }

    pub(crate) fn together<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut all = Histogram::new(3).expect("a histogram takes up to 5 digits");
        for &(wait, count) in parts.into_iter().flat_map(|part| &part.histogram) {
            all.record_n(wait, count).unwrap_or_else(|_| all.saturating_record_n(wait, count));
        }
        Self::of(&all)
    }
}

/// Four columns: p50, p99, p99.9 and the longest.
impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(f, "{p50_ms:>10.1}{p99_ms:>10.1}{p999_ms:>10.1}{max_ms:>10.1}")
    }
}
