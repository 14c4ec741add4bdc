//! What a member asks of a leader, and what it is told.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Account, Batch, Offset, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::Caller;
use shoal_partitions::ConnectionId;
use uuid::Uuid;

use super::Acknowledgement;

/// A partition as a client names it. A session keeps it though this broker has yet to hear of it.
pub type Named = (Uuid, i32);

pub struct Request {
    pub connection: ConnectionId,
    pub account: Account,
    /// `None` is one whom no ACL binds.
    pub caller: Option<Caller>,
    pub group: String,
    pub member: String,
    pub step: SessionStep,
    pub added: Vec<Named>,
    pub forgotten: Vec<Named>,
    /// In rising order, unless they are refused already.
    pub acknowledgements: BTreeMap<Named, Result<Vec<Acknowledgement>, ErrorCode>>,
    pub fetch: Option<Fetch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionStep {
    Open,
    /// With the epoch that follows the last request's.
    Continue(i32),
    Close,
}

#[derive(Clone, Copy)]
pub struct Fetch {
    pub max_wait: Duration,
    /// With none it only waits.
    pub max_records: u64,
    /// Otherwise the batch that reaches that number is handed out whole.
    pub is_exact: bool,
    /// A first batch may be larger.
    pub max_bytes: usize,
}

pub struct Answer {
    /// How long its locks last, and the renewed ones.
    pub lock: Duration,
    pub parts: BTreeMap<Named, Part>,
}

#[derive(Default)]
pub struct Part {
    pub id: Option<PartitionId>,
    /// Acknowledgements that fail may yet take effect.
    pub acknowledge_error: Option<ErrorCode>,
    pub error: Option<ErrorCode>,
    pub delivery: Delivery,
}

#[derive(Default)]
pub struct Delivery {
    /// They may have other records too.
    pub batches: Vec<Batch>,
    /// In order, each with the number of this delivery.
    pub locked: Vec<(Range<Offset>, u16)>,
}
