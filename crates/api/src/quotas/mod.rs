//! Kafka's client quotas: the two APIs that show and change them, and the throttles that enforce them.

mod alter;
mod describe;
mod line;
mod throttles;

pub(crate) use alter::outcome_for;
pub(crate) use throttles::{Limits, Throttle, Throttles};

const USER: &str = "user";
const CLIENT_ID: &str = "client-id";
/// Kafka's third type of entity, which only a limit on new connections can be set for.
const IP: &str = "ip";
