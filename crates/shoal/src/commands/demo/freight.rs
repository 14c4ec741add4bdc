//! The demo's traffic: a freight network's three kinds of record.

use std::time::Duration;

use shoal_bench::{Codec, Stream};

/// `rate` is in records a second, of all kinds together.
pub fn streams(rate: f64) -> Vec<Stream> {
    let telemetry = Stream {
        name: "telemetry".to_owned(),
        topics: 3,
        partitions: 36,
        producers: 30,
        rate: rate * 0.87,
        value_bytes: 120..=360,
        keys: 200_000,
        zipf: 0.9,
        linger: Duration::from_millis(5),
        batch_bytes: 16 << 10,
        compression: Codec::None,
    };
    let customs = Stream {
        name: "customs".to_owned(),
        topics: 1,
        producers: 8,
        rate: rate * 0.10,
        value_bytes: 600..=3_000,
        keys: 20_000,
        zipf: 1.1,
        compression: Codec::Lz4,
        ..telemetry.clone()
    };
    let billing = Stream {
        name: "billing".to_owned(),
        topics: 1,
        producers: 4,
        rate: rate * 0.03,
        value_bytes: 300..=900,
        keys: 5_000,
        zipf: 1.2,
        linger: Duration::ZERO,
        ..telemetry.clone()
    };
    vec![telemetry, customs, billing]
}
