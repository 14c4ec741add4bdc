//! What a transaction's coordinator and the leaders of its partitions say to each other.
//!
//! Any message may be lost, repeated or late, and either side may have been deposed. Whoever waits asks again. The
//! transactions of one transactional id are numbered, and a leader remembers the number of each producer's last marker. It
//! ignores a marker, and refuses a permit, whose number is no higher. `testing/model/src/transactions.rs` checks these rules.

use serde::{Deserialize, Serialize};

use crate::{LeaderEpoch, Offset, PartitionId, TopicId};

/// The partitions of the coordinators' topic. A transactional producer's id modulo this is its coordinator's partition.
pub const TRANSACTION_PARTITIONS: u32 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerEpoch {
    pub id: i64,
    pub epoch: i16,
}

impl ProducerEpoch {
    /// The partition of the coordinators' topic that knows of this producer, if any does.
    pub fn home(self) -> u32 {
        self.id.rem_euclid(TRANSACTION_PARTITIONS.into()) as u32
    }
}

impl ProducerEpoch {
    /// Stands for every producer, in the abort marker that a mirror writes where its source has deleted records. No coordinator
    /// gives this id out, so to a consumer the marker is an abort that ends nothing. It needs cluster version 12.
    pub const ALL: Self = Self { id: i64::MAX, epoch: 0 };
}

/// The end of a transaction. It is sent only once the decision is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    /// Its epoch is that of the transaction, or one higher to fence that.
    pub producer: ProducerEpoch,
    /// Counts from 1.
    pub number: u64,
    pub commits: bool,
    /// For tools to show. It is negative in a [reminder](Self::reminder), and in a marker that a leader has made up.
    pub coordinator_epoch: i32,
}

impl Marker {
    /// Of an abort that the partition has confirmed before. Only a forced leader acts on it. Since cluster version 13.
    pub fn reminder(producer: ProducerEpoch, number: u64) -> Self {
        Self { producer, number, commits: false, coordinator_epoch: -1 }
    }

    /// Of one that a coordinator has sent.
    pub fn is_reminder(self) -> bool {
        self.coordinator_epoch < 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionMessage {
    /// To the coordinator. `serial` is the asker's own name for the question.
    Ask {
        serial: u64,
        producer: ProducerEpoch,
        partition: PartitionId,
        about: About,
    },
    Answer {
        serial: u64,
        partition: PartitionId,
        ruling: Ruling,
    },
    /// To the partition's leader, which appends in order those that it lacks. All are of one transactional id.
    Mark {
        partition: PartitionId,
        markers: Vec<Marker>,
    },
    /// The markers up to this, the last of a `Mark`, are committed. A broker that cannot say so says nothing.
    Marked {
        partition: PartitionId,
        marker: Marker,
    },
    /// From a group's coordinator, about a commit that may lie beyond the log. Since cluster version 11.
    AskEnd {
        serial: u64,
        partition: PartitionId,
    },
    End {
        serial: u64,
        partition: PartitionId,
        end: Offset,
    },
    /// Since version 11: from a new coordinator to the partition's leader.
    Query(Query),
    /// A broker that cannot be sure says nothing.
    Reply {
        query: Query,
        is_open: bool,
    },
    /// Since version 11: from a new coordinator whose log may have lost decisions.
    AskLastMarker(Query),
    /// The producer's, if the partition remembers one. It `commits` only if that is certain.
    LastMarker {
        query: Query,
        marker: Option<Marker>,
    },
    /// Since version 12: from a coordinator whose log has lost records, to the leader of these partitions in these epochs.
    AskTraces {
        producer: i64,
        /// The last transaction whose outcome is on record.
        after: u64,
        partitions: Vec<(PartitionId, LeaderEpoch)>,
    },
    /// It leaves out the partitions of which it cannot tell yet.
    Traces {
        producer: i64,
        after: u64,
        partitions: Vec<(PartitionId, Traces)>,
    },
    /// Since version 12: to the leader of a partition of either coordinator's topic, from a broker that has just lost it.
    AskList {
        serial: u64,
        partition: PartitionId,
    },
    /// Its groups or transactional ids, each with its coordinator's summary. `None` if they cannot be listed now.
    List {
        serial: u64,
        entries: Option<Vec<u8>>,
    },
    /// Since version 12: a message of `shoal-shares`. Any other broker than `to` passes it on.
    Share {
        from: crate::BrokerId,
        to: crate::BrokerId,
        body: Vec<u8>,
    },
    /// Since version 13: between a gateway and a leader, with the gateway's number for the tunnel. It is passed on likewise.
    Tunnel {
        from: crate::BrokerId,
        to: crate::BrokerId,
        tunnel: u64,
        said: Box<crate::TunnelMessage>,
    },
}

/// What one partition has of a producer's transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traces {
    pub open: Vec<OpenPart>,
    /// Those after the number that was asked about.
    pub markers: Vec<FoundMarker>,
    /// The partition may have had more such markers, and deleted or forgotten them.
    pub may_lack_markers: bool,
}

/// The part of a transaction that waits in one partition for its marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OpenPart {
    /// They do not say their transaction's number. It is above that of the last marker here, unless that is forgotten.
    Batches {
        epoch: i16,
        last_number: Option<u64>,
    },
    Offsets {
        number: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundMarker {
    pub marker: Marker,
    /// Its transaction's batches were seen to have an earlier epoch.
    pub has_raised_epoch: bool,
}

/// Whether an earlier coordinator has let a transaction into a partition without writing that down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub partition: PartitionId,
    pub producer: ProducerEpoch,
    pub number: u64,
    pub coordinator_epoch: LeaderEpoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum About {
    /// Before a transaction's first append, if its producer adds partitions itself. It names the transactional id.
    /// About the coordinator's own partition, it says only that the id's producer has asked for its coordinator.
    Verify(String),
    /// Likewise, if the write adds the partition (KIP-890).
    Add(String),
    /// The transaction has been open for long.
    Overdue,
    /// In place of `Verify` or `Add`, before a group's offsets in mirrored topics are kept. Those need a cut, which needs cluster version 12.
    MirroredOffsets { id: String, adds: bool, group: String, topics: Vec<TopicId> },
    /// As `Overdue`, but it keeps a full disk from being freed, and is to time out now. Since cluster version 13.
    Obstructs,
}

impl About {
    /// Until the raise, [`Self::Obstructs`] is sent as offsets of no topic, which 0.5.0 refuses and no client can cause.
    pub fn obstructs(version: crate::Version) -> Self {
        match version >= crate::Version::V13 {
            true => Self::Obstructs,
            false => Self::MirroredOffsets {
                id: String::new(),
                adds: true,
                group: String::new(),
                topics: Vec::new(),
            },
        }
    }

    pub fn is_obstruction(&self) -> bool {
        matches!(self, Self::Obstructs)
            || matches!(self, Self::MirroredOffsets { topics, .. } if topics.is_empty())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    /// Append, after those of the `earlier` markers that the log lacks.
    Permit { number: u64, earlier: Vec<Marker> },
    /// To `Overdue`: a marker will come.
    Pending,
    /// No open transaction has the partition. To `Overdue`: no marker will ever come, so abort.
    NotOpen,
    /// The producer has another epoch by now.
    Fenced,
    /// The transactional id has another producer, or none.
    UnknownProducer,
    /// The transaction, or its coordinator, has no room for more.
    Full,
    /// Ask again, perhaps of another broker.
    Unavailable,
    /// A permit for offsets, whose group's partition the producer has added to this transaction exactly once. Since cluster
    /// version 13.
    PermitOfOneAddition { number: u64, earlier: Vec<Marker> },
    /// The same if the transaction began at another coordinator, so that nobody knows how often. Since cluster version 13.
    PermitOfUncountedAdditions { number: u64, earlier: Vec<Marker> },
}
