//! What the failure detector tells the controller.

use crate::{BrokerId, Incarnation};

/// A majority of the monitors finds these brokers dead or unreachable. It is repeated until the metadata shows that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub brokers: Vec<(BrokerId, Incarnation)>,
    pub evidence: String,
}
