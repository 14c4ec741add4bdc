//! The waits of a failover that depend on each other, in one table, with the order that they must keep.
//!
//! All follow from two promises: a stall of [`STALL`] moves no leader, and a partition has a new leader within [`NEW_LEADER`]. No wait
//! can cost a right answer. The short waits for a rack and for a machine are cluster settings. See journal/failover-waits.md.
//!
//! A slow network adds its [`RoundTrip`](crate::RoundTrip) to each wait for a peer, and [`NEW_LEADER`] holds up to
//! [`SLOW_NETWORK`]. See journal/slow-networks.md.

use std::time::Duration;

const fn after(earlier: Duration, millis: u64) -> Duration {
    earlier.saturating_add(Duration::from_millis(millis))
}

/// A process, a disk or one machine may stand still for this long at no cost but the wait.
pub const STALL: Duration = Duration::from_secs(2);
/// A disk job that took this long was no mere stall.
pub const LONG_JOB: Duration = after(STALL, 250);
/// Before a machine is fenced whose kernel answers nobody. A kernel that thaws answers at once, so it needs little margin.
pub const DARK_MACHINE: Duration = after(STALL, 300);
/// The upper limit of `follower.lag.max.ms`, after which a leader drops a follower by itself.
pub const MOST_FOLLOWER_LAG: Duration = after(STALL, 500);
/// Before a broker that keeps writers waiting is demoted. The harm takes some time on top of this to add up to a first report.
pub const STAYS_SLOW: Duration = after(STALL, 500);
/// Before waiting writes are failed.
pub const WRITE_TIMEOUT: Duration = after(STALL, 800);
/// Before a request that waits at the read barrier is refused.
pub const READ_BARRIER_TIMEOUT: Duration = after(STALL, 800);
/// A peer that has been silent for this long is out of touch. A follower then serves no reads, and a broker that has only such peers is cut off.
pub const OUT_OF_TOUCH: Duration = after(STALL, 800);
/// Before any silent broker is fenced, or one whose work hangs is demoted. A process that wakes may first have much to do.
pub const LONG_WAIT: Duration = after(STALL, 1000);
/// Before the clients of a stuck data thread are hung up on. A health check is asked for within half a second of a client's request.
pub const HANG_UP_AFTER: Duration = after(LONG_WAIT, 500);
/// Before a leader that reaches no follower resigns, or a quiet link is redialled.
pub const UNREACHABLE: Duration = after(LONG_WAIT, 1000);
/// A starved monitor has no clock to go by but the other voters' answers. This much silence by that clock is proof enough.
pub const LONG_WAIT_IF_STARVED: Duration = after(LONG_WAIT, 2000);
/// Even an idle leader has dropped a follower that it can spare by then, unless its requests do not reach the controller.
pub const TIME_TO_DROP: Duration = after(UNREACHABLE, 1000);
/// Voters replace a controller that has fenced nobody this long after they found a broker dead.
pub const FENCE_OVERDUE: Duration = LONG_WAIT.saturating_mul(2);
pub const NEW_LEADER: Duration = Duration::from_secs(15);
/// Before a follower that is out of reach is dropped although the topic's minimum needs it.
pub const LOST_FOR_GOOD: Duration = after(NEW_LEADER, 1000);

/// A follower this far behind does not keep up. A leader also allows this long for dropping one.
pub const SLOW: Duration = Duration::from_millis(250);

/// A shorter silence is a hiccup. A longer one leaves a backlog, and begins a broker's probation anew.
pub const STALL_OF_NOTE: Duration = Duration::from_millis(500);

/// The longest usual round trip at which the promises of time hold.
pub const SLOW_NETWORK: Duration = Duration::from_secs(1);
/// The most that spikes add to a wait.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);
/// One for TCP, two for the proofs of the secret, and two more with TLS.
pub const TRIPS_TO_CONNECT: u32 = 5;
/// Between attempts to connect. It is less than the kernel's first retry, so that they take the place of its back-off.
pub const CONNECT_AGAIN: Duration = Duration::from_millis(500);
/// For one attempt. A broker that has just started has measured nothing, so this and the next suit every network.
pub const CONNECT_TIMEOUT: Duration = after(LONGEST_ROUND_TRIP, 1000);
/// For each stage of a handshake, which takes two round trips at most.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Before a connection for control messages is broken whose bytes no kernel acknowledges.
pub const CONTROL_UNACKNOWLEDGED: Duration = Duration::from_millis(1500);
/// The same for a link, which is dearer to set up again.
pub const LINK_UNACKNOWLEDGED: Duration = after(STALL, 1000);
/// Of a controller, before the first voter stands.
pub const CONTROLLER_SILENCE: Duration = Duration::from_secs(1);
/// A controller that too few have answered for this long sends no more heartbeats, so that they can elect another.
pub const CONTROLLER_IGNORED: Duration = after(CONTROLLER_SILENCE, 500);
/// They may merely be slow, so it steps down only just before they would have done so (Raft's check-quorum).
pub const CONTROLLER_ABANDONED: Duration = after(CONTROLLER_IGNORED, 800);

/// The moment at which so many round trips of a slow network have followed this wait.
const fn and_trips(wait: Duration, trips: u32) -> Duration {
    wait.saturating_add(SLOW_NETWORK.saturating_mul(trips))
}

/// A trial, a ballot, and the winner's first entry.
const TRIPS_TO_ELECT: u32 = 3;
/// The fence is committed, and goes down the tree. Followers then open their sessions, and a write takes two more.
const TRIPS_TO_FENCE: u32 = 5;

macro_rules! assert_order {
    ($($earlier:expr => $later:expr, $reason:literal;)*) => {
        $(const _: () = assert!($earlier.as_millis() < $later.as_millis(), $reason);)*
    };
}

assert_order! {
    STALL => LONG_JOB, "repeated stalls must not add up";
    STALL => DARK_MACHINE, "a machine that freezes must keep its leaders";
    STALL => STAYS_SLOW, "a stall must demote nobody";
    STALL => OUT_OF_TOUCH, "a stall must not send a follower's consumers away";
    STALL => MOST_FOLLOWER_LAG, "a stall need not cost a copy";
    DARK_MACHINE => LONG_WAIT, "a kernel's silence is the stronger evidence";
    DARK_MACHINE.saturating_add(SLOW) => WRITE_TIMEOUT, "the fence must release the writes that wait for a dead machine";
    DARK_MACHINE.saturating_add(SLOW) => READ_BARRIER_TIMEOUT, "the fence must release the reads that wait for a dead machine";
    MOST_FOLLOWER_LAG.saturating_add(SLOW) => WRITE_TIMEOUT, "a late follower must be dropped before a write fails for it";
    OUT_OF_TOUCH => LONG_WAIT, "a leader that is cut off must turn clients away by the time that it has a successor";
    LONG_WAIT => HANG_UP_AFTER, "clients that are hung up on must find new leaders";
    LONG_WAIT => UNREACHABLE, "a leader must not resign for followers that are about to be fenced";
    LONG_WAIT => LONG_WAIT_IF_STARVED, "a starved witness must be the slower one";
    UNREACHABLE => TIME_TO_DROP, "a leader must have had its chance to drop a follower";
    LONG_WAIT_IF_STARVED.saturating_add(FENCE_OVERDUE) => NEW_LEADER, "a second controller must have time to fence";
    SLOW_NETWORK => LONGEST_ROUND_TRIP, "a slow network has spikes too";
    LONGEST_ROUND_TRIP => CONNECT_TIMEOUT, "an attempt to connect must be able to succeed";
    LONGEST_ROUND_TRIP.saturating_mul(2) => HANDSHAKE_TIMEOUT, "a handshake must be able to succeed";
    and_trips(STALL, 2) => HANDSHAKE_TIMEOUT, "a handshake must outlast a stall";
    SLOW_NETWORK => CONTROL_UNACKNOWLEDGED, "a connection must work before its round trip has been measured";
    STALL => LINK_UNACKNOWLEDGED, "a link must outlast a machine's freeze";
    LINK_UNACKNOWLEDGED => UNREACHABLE, "a broken link must be redialled before a leader resigns for it";
    CONTROLLER_SILENCE => CONTROLLER_IGNORED, "a controller must not give up on voters that still wait for it";
    CONTROLLER_ABANDONED => CONTROLLER_IGNORED.saturating_add(CONTROLLER_SILENCE), "a controller must step down before it is replaced";
    and_trips(LONG_WAIT.saturating_add(LONGEST_ROUND_TRIP), TRIPS_TO_ELECT + TRIPS_TO_FENCE) => NEW_LEADER, "a slow network must leave time to elect and to fence";
    and_trips(CONNECT_AGAIN, TRIPS_TO_CONNECT + TRIPS_TO_ELECT + TRIPS_TO_FENCE) => NEW_LEADER, "after a cut it must leave time to connect as well";
    NEW_LEADER => LOST_FOR_GOOD, "a leader that reaches the follower must have been given the partition first";
}
