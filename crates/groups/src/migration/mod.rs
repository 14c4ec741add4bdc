//! A running group changes its protocol, one member at a time. See `journal/group-migration.md`.
//!
//! The first member of the consumer protocol makes a classic group a consumer group, which goes on serving its classic
//! members. When only those are left, it becomes a classic group again. Either step is taken only while no partition is moving.
//!
//! Each step writes the members anew, then the group's kind, and then erases the old records. So a coordinator that finds
//! members of both kinds keeps those of the kind on record.

#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;

use crate::last_change::LastChange;
use crate::silence::Session;
use crate::{Client, Partitions};

/// A classic member on its way from one kind of group to the other.
pub struct Migrant {
    pub id: String,
    pub instance: Option<String>,
    pub client: Client,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    pub protocols: Vec<(String, Bytes)>,
    pub assigned: Partitions,
    pub session: Session,
    pub fence: LastChange,
}
