//! What a run can find broken. Each finding is a panic that begins with the name of the promise.

#[derive(Clone, Copy, Debug)]
pub(crate) enum Promise {
    /// An acknowledged write stays readable at its offset (promises 1 and 5).
    Durability,
    /// Offsets are dense, and what was read never changes (promise 2).
    Offsets,
    /// A producer's records are there once each, and in order.
    Idempotence,
    /// Nothing that was deleted returns, and what has expired goes.
    Deletion,
    /// A group's committed offset never goes back, and an acknowledged one is never lost.
    Commits,
    /// `read_committed` gives nothing of a transaction that is open or aborted.
    AbortedRead,
    /// All of a committed transaction is served, by every replica.
    Atomicity,
    /// A group's offset agrees with the output of its transactions, so each input counts once.
    ExactlyOnce,
    /// No transaction holds up readers for good.
    StuckReaders,
    /// A share group skips no record, never delivers one again whose acknowledgement it has confirmed, and gives each one holder.
    Queues,
    /// A request that its client has given up undoes no later change.
    LateRequests,
    /// A partition has one owner in a group, and a member that keeps its time-outs keeps its place.
    OneOwner,
    /// One broker takes the writes of an epoch (promise 3).
    OneLeader,
    /// Every broker applies a prefix of one order (promise 4).
    OneOrder,
    /// A new leader within 15 s (promise 4).
    NewLeader,
    /// Refusals are prompt and retriable (promise 4).
    Refusal,
    /// A connection's answers come in the order of its requests.
    AnswerOrder,
    /// Tenants that flood a broker keep no other waiting for long.
    Fairness,
    /// Nobody gets anything done, or is charged for anything, without the right to it.
    Rights,
    /// Beyond the promises, no broker destroys the last copy of a record, and alarms tell the truth.
    NoSilentLoss,
    /// A cluster deletes only the objects that are provably its own.
    Ownership,
    /// A broker is advertised only once its floating address leads to it, and in a calm cluster each address
    /// has one holder: its owner, or an address holder while the owner is down.
    Addresses,
    /// No later change makes a partition depend on a broker in maintenance.
    LeaveToStop,
    /// Once the faults end, the cluster repairs itself and takes writes.
    Progress,
    /// A broker starts, and neither spins nor exits unasked.
    Survival,
}

macro_rules! broken {
    ($promise:ident, $($how:tt)*) => {
        panic!("{:?}: {}", $crate::promise::Promise::$promise, format_args!($($how)*))
    };
}
pub(crate) use broken;
