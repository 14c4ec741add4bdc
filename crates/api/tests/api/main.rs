//! Kafka's requests against real replication and storage, in memory. Requests are encoded, and responses
//! decoded, by the `kafka-protocol` library, so it checks everything that Shoal writes by hand.

mod admin;
mod audit;
mod closing;
mod cluster;
mod compression;
mod costs;
mod deciders;
mod fetch;
mod forgotten;
mod gateway;
mod groups;
mod late_changes;
mod limits;
mod locked;
mod login;
mod markers;
mod metadata;
mod mirrored;
mod nudge;
mod offsets;
mod produce;
mod racks;
mod replay;
mod requests;
mod retries;
mod rights;
mod samples;
mod split_sends;
mod standby;
mod transaction_coordinator;
mod versions;
