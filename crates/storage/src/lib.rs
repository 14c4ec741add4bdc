//! Many partition logs that share one sync.
//!
//! A change takes effect in memory and enters the *WAL*, a write-ahead log whose one sync commits
//! every partition. Batches wait in their log's *tail*, which also serves followers and tailing readers,
//! until there are enough to be worth writing to a *segment*. Now and then a *checkpoint* syncs the
//! segments and records the state of every log, which frees the WAL before it for reuse. When
//! large batches come fast, their part of the WAL is kept as *shared files*, and segments point into it.
//!
//! Small pieces of many segments first share a *bundle*, so that a checkpoint syncs few files however many logs there are.
//!
//! Recovery is the last checkpoint plus a prefix of the WAL. That is always a state that the store
//! once had, because bytes that a checkpoint names are never overwritten: segments only grow, and a
//! truncation hides their end and starts another.
//!
//! A log that is far behind another is continued by a *transfer*, whose batches go straight to segments.
//!
//! Offsets that cannot be read are *damaged*. All others are served, and the segment is *repaired* with a peer's batches.
//!
//! Records that must leave their log, but may exist nowhere else, are first *set aside* in a file of their own.
//!
//! A folder's logs can be [split](Store::split) among several stores, for as many threads. These share the WAL and the checkpoints.
//!
//! [`Store`] never touches the disk after recovery. It hands out [`Job`]s, and hears how they went.

mod background;
mod bookmark;
mod bundle;
mod change;
mod checkpoint;
mod compaction;
mod identity;
mod job;
mod limits;
mod log;
pub mod lost;
mod probe;
mod reads;
mod repair;
mod replace;
mod seal;
mod segment;
mod set_aside;
mod store;
mod sync_watermark;
mod transfer;
mod trouble;
mod wal;

pub use identity::Identity;
pub use job::{Done, Job, Lane};
pub use limits::Limits;
pub use log::{
    Aborted, AbortedBatches, Age, Cutoffs, EpochEntry, Expiry, Fingerprint, FirstChecksum, Generation,
    History, Label, LastMarker, Log, OpenTransaction, Original, Parting, PastProducers, Provenance,
    SequenceCheck, SharedTransactions, Transactions, Vintage,
};
pub use reads::Reader;
pub use repair::Patch;
pub use set_aside::{Certainty, SetAsideFile};
pub use store::{
    Health, Lookup, Notice, Pick, PlannedRange, ProducerUsage, Query, SharedWal, Span, Store, Stores,
    Unfitting,
};
pub use transfer::{LoadedRange, ReceivedRange};
pub use trouble::OtherVersion;
pub use wal::Lsn;
