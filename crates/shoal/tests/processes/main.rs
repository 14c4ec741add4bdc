//! The `shoal` binary as its users meet it: real processes, sockets and disks, and unmodified Kafka clients.
//!
//! `cargo xtask test` fetches kcat and the Java client. After that, `cargo test --test processes` will do.

mod bad_frames;
mod bad_starts;
mod bench;
mod certificates;
mod demo;
mod harness;
mod java;
mod kcat;
mod tls;
mod topics;
mod up;
