//! Clients of transactions: a producer of either flow, and readers of what is committed.

mod coordinator;
mod operator;
mod producer;
mod reader;
mod writer;

pub(super) use coordinator::{Coordinator, GROUP};
pub use producer::{Flow, Position, TransactionalProducer};
pub use reader::CommittedReader;
pub use writer::{Habit, Work};
