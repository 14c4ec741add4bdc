//! Tells a proxy whether the cluster has fenced a broker, so that the proxy needs no failure detector of its own.
//!
//! A proxy that cuts off a healthy broker makes producers send again, and so makes duplicates for those without
//! idempotence. A broker therefore answers only while its metadata is likely to be current.

use std::time::Duration;

use hyper::StatusCode;
use shoal_base::BrokerId;
use shoal_metadata::BrokerState;
use shoal_status::Sample;

/// How old a sample may be. Each of the proxy's clients waits this much longer.
pub const FRESH_FOR: Duration = Duration::from_millis(50);

pub const OUT_OF_DATE: (StatusCode, &str) =
    (StatusCode::SERVICE_UNAVAILABLE, "this broker's metadata may be out of date; ask another");

/// The broker that a path of the form `/brokers/ID/verdict` asks about.
pub fn subject(path: &str) -> Option<BrokerId> {
    path.strip_prefix("/brokers/")?.strip_suffix("/verdict")?.parse().ok().map(BrokerId)
}

pub fn answer(sample: &Sample, subject: BrokerId) -> (StatusCode, &'static str) {
    if !sample.is_informed() {
        return OUT_OF_DATE;
    }
    match sample.image.broker(subject).map(|broker| broker.health.broker_state) {
        Some(BrokerState::Fenced) => (StatusCode::GONE, "fenced"),
        Some(_) => (StatusCode::OK, "not fenced"),
        None => (StatusCode::NOT_FOUND, "the cluster has no such broker"),
    }
}
