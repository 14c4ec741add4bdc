//! What the runtime asks of a state machine.

use shoal_base::{LeaderEpoch, Moment, Now, PartitionId};
use shoal_partitions::{Owner, ReplicaHandle};

use crate::Unwritten;

/// The asker's own name for a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// A time in which we lead a partition of the topic.
#[derive(Clone, Copy)]
pub struct Term {
    pub id: PartitionId,
    pub epoch: LeaderEpoch,
}

/// What a shard has decided since the last poll.
pub struct Turn<Output> {
    pub records: Unwritten,
    /// They are released once those records, and all before them, are committed.
    pub outputs: Vec<Output>,
}

impl<Output> Default for Turn<Output> {
    fn default() -> Self {
        Self { records: Unwritten::default(), outputs: Vec::new() }
    }
}

/// The state of one partition, from one reading of its log until the first doubt.
pub trait Shard: Sized {
    /// What all the shards of a broker share.
    type Shared;
    type Output;

    const TOPIC: &'static str;
    /// Of its appends and confirmations.
    const OWNER: Owner;

    /// An empty one, whose log is read from then on.
    fn new(shared: &mut Self::Shared, now: Moment, term: Term) -> Self;

    /// Fails on a record that this version cannot read. Skipping it could bring back an older value.
    fn restore(&mut self, written_in: LeaderEpoch, key: &[u8], value: Option<&[u8]>) -> Option<()>;

    /// The date by which the records that follow were written.
    fn restore_date(&mut self, _unix_ms: i64) {}

    /// All of the log is committed, and has been restored.
    fn resume(&mut self, shared: &mut Self::Shared, now: Now, replicas: &ReplicaHandle);

    /// Does what is due, just before its turn is written. Until it has been resumed it may only refuse.
    fn poll(&mut self, shared: &mut Self::Shared, now: Now, replicas: &ReplicaHandle, is_resumed: bool);

    fn deadline(&self) -> Option<Moment>;

    fn turn(&mut self) -> &mut Turn<Self::Output>;

    /// Outputs come back in their order, once they are known to be true.
    fn release(
        &mut self,
        shared: &mut Self::Shared,
        now: Now,
        replicas: &ReplicaHandle,
        output: Self::Output,
    );

    /// What it has written may or may not take effect. It must refuse all who wait, here or for an `unreleased` output.
    fn abandon(self, shared: &mut Self::Shared, was_resumed: bool, unreleased: Vec<Self::Output>);
}
