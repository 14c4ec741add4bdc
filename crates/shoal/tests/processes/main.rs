//! The `shoal` binary as its users meet it: real processes, sockets and disks, and unmodified Kafka clients.
//!
//! `cargo xtask fetch` gets the clients and tools. After that, `cargo test --test processes` will do.

mod bad_frames;
mod bad_starts;
mod bench;
mod browser;
mod certificates;
mod clients;
mod commands;
mod commits;
mod configs;
mod connect;
mod costs;
mod demo;
mod differential;
mod documents;
mod fences;
mod foreign;
mod forgery;
mod group;
mod harness;
mod hostile;
mod http;
mod java;
mod kcat;
mod listeners;
mod liveness;
mod logins;
mod lost_answers;
mod mirror;
mod missing_metadata;
mod quotas;
mod retention;
#[path = "../../../bucket/tests/s3/mod.rs"]
mod s3;
mod settings;
mod sockets;
mod streams;
mod tiered;
mod tiered_speed;
mod tls;
mod tools;
mod topics;
mod transactions;
mod transcripts;
mod up;
mod upgrade;
mod watching;
