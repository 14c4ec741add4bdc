//! What brokers say to each other about the log. Any of it may be lost, late, doubled or reordered.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_base::{Incarnation, Sender, or_default};
use shoal_metadata::Absence;

use crate::log::{Position, Run};
use crate::store::Past;

/// No honest term or index comes near this, and below it arithmetic cannot overflow.
pub const LARGEST_COUNT: u64 = 1 << 62;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) news: News,
    pub(crate) body: Body,
}

/// Rides on every message, so that whoever talks to anybody finds out what it has missed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct News {
    /// At least the term in which entry `applied` was committed.
    pub term: u64,
    pub applied: u64,
    /// Whether the sender would answer the pull of a broker that has no state at all.
    pub seeds: bool,
    /// The newest that the sender has seen, and how much longer it is good for.
    pub heartbeat: Option<(ControllerHeartbeat, Duration)>,
}

/// A controller's word that a majority still follows it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ControllerHeartbeat {
    pub controller: Sender,
    pub term: u64,
    pub count: u64,
}

/// `dialed` is echoed in answers, because an address on a join list need not be the advertised one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// Only the news.
    Beacon,
    /// Asks for a beacon.
    Call {
        dialed: SocketAddr,
        /// The newest entry that the sender has known to be committed, though it may hold none.
        #[serde(deserialize_with = "or_default")]
        witnessed: Position,
    },
    /// Answers a call: the sender knows of no cluster.
    Unfounded {
        dialed: SocketAddr,
        rack: String,
    },
    /// Answers a call: the sender belongs to another cluster.
    Foreign {
        dialed: SocketAddr,
    },
    /// Asks for what follows the sender's `applied`.
    Pull,
    Committed(Run),
    /// The index lets a broker that has come as far by another way leave it packed.
    Snapshot {
        index: u64,
        packed: Bytes,
    },
    Raft(RaftMessage),
    /// From the leader to a run that it wants as a voter.
    Invite {
        to: Incarnation,
    },
    /// Answers an invitation: the sender would be trusted.
    Ready,
    /// From the neighbour of the receiver's parent, which is passing an entry on to its own children.
    Nudge,
    /// From a voter that could win an election on its own word, and does not until it has an answer.
    RollCall {
        dialed: SocketAddr,
        by: Incarnation,
    },
    /// Answers a roll call, by its news.
    Present {
        dialed: SocketAddr,
        to: Incarnation,
        /// As in a call.
        #[serde(deserialize_with = "or_default")]
        witnessed: Position,
    },
    /// Answers a call: only these stand in the way of an election.
    Awaiting(Vec<Absence>),
    /// An operator's word, for the voter that has seen this absence.
    Excuse(Absence),
    /// From a broker that is about to take over.
    AskTail {
        log_end: Position,
    },
    /// Answers that, if the sender's log reaches further: the entries that it does not know to be committed.
    Tail(Run),
    /// Answers the call of a broker that knows of no cluster, with the sender's own join list.
    Founded {
        dialed: SocketAddr,
        join: BTreeSet<SocketAddr>,
        /// The sender's metadata has the caller's id at the caller's address.
        knows_caller: bool,
    },
    /// Answers the same call: the sender's join list names no other, so it takes nobody in.
    Alone {
        dialed: SocketAddr,
    },
}

/// A Raft message, with what it takes to count voters that may have forgotten.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftMessage {
    /// The run that this is meant for. What was true of one run's log need not be true of the next's.
    pub to: Option<Incarnation>,
    /// The sender's synced log holds the committed registration of its present run.
    pub trusted: bool,
    /// The sender began with an empty disk, and has not registered since.
    pub blank: bool,
    /// The sender would lead if asked.
    pub willing: bool,
    /// The sender's disk hangs or is full, so it can promise nothing.
    pub is_stuck: bool,
    pub term: u64,
    pub rpc: Rpc,
    #[serde(deserialize_with = "or_default")]
    pub past: Box<Past>,
    /// The absences that the sender sees while it seeks a leader, and whether it excuses each.
    pub missed: Vec<(Absence, bool)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rpc {
    Append {
        run: Run,
        commit: u64,
    },
    Appended {
        through: u64,
    },
    AppendRefused {
        after: u64,
        hint: Position,
    },
    Heartbeat {
        commit: u64,
        round: u64,
    },
    HeartbeatHeard {
        round: u64,
    },
    AskVote {
        trial: bool,
        log_end: Position,
    },
    Vote {
        trial: bool,
        granted: bool,
    },
    StandNow,
    /// Only the rest of the message, from a voter that has been seeking a leader for some time.
    Attend,
}

impl Body {
    pub(crate) fn entries(&self) -> Option<&Run> {
        match self {
            Self::Committed(run) | Self::Tail(run) => Some(run),
            Self::Raft(RaftMessage { rpc: Rpc::Append { run, .. }, .. }) => Some(run),
            _ => None,
        }
    }
}

impl Message {
    /// Whether its sender has any metadata, and so knows a cluster version.
    pub fn is_informed(&self) -> bool {
        self.news.applied > 0
    }

    pub(crate) fn is_plausible(&self) -> bool {
        let fits = |run: &Run, term| run.after.index < LARGEST_COUNT && run.is_possible_in(term);
        let body = match &self.body {
            Body::Committed(run) | Body::Tail(run) => fits(run, self.news.term),
            Body::Raft(RaftMessage { term, rpc, .. }) => {
                (1..LARGEST_COUNT).contains(term)
                    && match rpc {
                        Rpc::Append { run, .. } => fits(run, *term),
                        Rpc::AppendRefused { hint, .. } => hint.index < LARGEST_COUNT,
                        _ => true,
                    }
            }
            Body::Call { witnessed, .. } | Body::Present { witnessed, .. } => witnessed.index < LARGEST_COUNT,
            _ => true,
        };
        body && self.news.term < LARGEST_COUNT && self.news.applied < LARGEST_COUNT
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{BrokerId, ClusterId, Moment, Now};
    use shoal_disk::MemoryDisk;

    use super::*;
    use crate::log::Entry;
    use crate::state::{State, VoterAddress, pack};
    use crate::{Config, Output, Quorum};

    #[test]
    fn an_entry_that_cannot_be_read_is_refused_and_stops_no_broker() {
        let run = |id: u8| Sender {
            id: BrokerId(id.into()),
            incarnation: Incarnation(1),
            address: ([10, 0, 0, id], 9093).into(),
        };
        let (me, peer, cluster) = (run(1), run(2), ClusterId::default());
        let (rack, join, pinned) = (String::new(), vec![peer.address], Some(cluster));
        let config = Config {
            me,
            rack,
            join,
            pinned,
            logs_of: None,
            take_over: None,
            version: Default::default(),
            seed: 0,
        };
        let (disk, now) = (MemoryDisk::new(), Now { at: Moment::START, unix_ms: 0 });
        let mut quorum = Quorum::recover(config, &disk, now).unwrap();
        let mut tell = |body| {
            let (message, mut out) =
                (Message { news: News { term: 1, ..News::default() }, body }, Vec::new());
            quorum.handle_message(now, peer, Some(cluster), message);
            quorum.poll(now, &mut out);
            for output in out {
                match output {
                    Output::Disk(job) => quorum.handle_done(now, job.run(&disk)),
                    Output::Fatal(why) => panic!("{why}"),
                    Output::Send { .. } | Output::Knock(_) => {}
                }
            }
            quorum.image().index
        };
        let state = State::founded(cluster, vec![VoterAddress { id: peer.id, address: peer.address }]);
        let entry =
            |data| Body::Committed(Run { after: state.position(), entries: vec![Entry { term: 1, data }] });
        tell(Body::Beacon);
        assert_eq!(tell(Body::Snapshot { index: 1, packed: pack(&state) }), 1);
        let (records, count, unknown_kind) = (0_u8, 1_u8, 127_u8);
        for data in [pack(&[records, count, unknown_kind]), pack(&unknown_kind), Bytes::from_static(b"noise")]
        {
            assert_eq!(tell(entry(data)), 1);
        }
        assert_eq!(tell(entry(Bytes::new())), 2);
    }
}
