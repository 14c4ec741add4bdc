//! Open-loop load for any Kafka-protocol cluster, with a check of every acknowledged record.
//!
//! Writes fall due on a schedule that ignores how the cluster is doing, and each wait is timed from then,
//! so a stall shows in every write that it held up. Readers tail the topics meanwhile. At the end every
//! partition is read again, and compared with what producers and readers were told.
//!
//! ```text
//! traffic -> producer -> (cluster) -> reader
//!               |                       |
//!               +--> history, tally <---+      run leads them through the phases, into a report
//! ```

mod audit;
mod clock;
mod context;
mod history;
mod plan;
mod producer;
mod reader;
mod record;
mod report;
mod run;
mod setup;
mod tally;
mod traffic;
mod waits;
mod workers;

pub use history::{Finding, Violation, Violations};
pub use plan::{Plan, Share, Stream};
pub use report::Report;
pub use run::{Phase, Progress, run};
pub use shoal_records::Codec;
pub use tally::Counts;
pub use waits::Waits;
