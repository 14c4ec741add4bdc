//! What a gateway and a leader say about one *tunnel*, which stands for a client's connection. Since cluster version 13.
//!
//! Any message may be lost, repeated or late. A leader begins the requests of a tunnel in the order of their numbers, and each once.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BrokerId, PartitionId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TunnelMessage {
    ToLeader(ToTunnel),
    ToGateway(FromTunnel),
    /// Of no tunnel: the receiver was shown as its gateway to the client at this address, whose id has this checksum.
    Shown(IpAddr, u32),
    /// The clients whose id has this checksum are sent to this broker, and may have another for their gateway that still serves.
    Contested(u32, BrokerId),
    /// The client at this address, whose id has this checksum, has begun as only KafkaJS does.
    OfKafkaJs(IpAddr, u32),
    /// A client of Java whose id has this checksum has just been made.
    Started(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToTunnel {
    /// `at` is in microseconds of the gateway's clock. The gateway uses no tunnel whose opening took longer than its patience.
    Open {
        client: TunnelClient,
        at: i64,
        patience_us: i64,
    },
    /// `pass` is that of [`FromTunnel::Opened`], so a late opening lets no late request in.
    Ask {
        pass: u64,
        number: u64,
        request: TunnelRequest,
        at: i64,
    },
    /// The fetch of this number is to wait for no more records.
    Hurry(u64),
    /// Answers [`FromTunnel::Probe`].
    Present,
    Close,
    /// Answers [`FromTunnel::Late`]: the tunnel was still open at this time.
    Wanted {
        number: u64,
        at: i64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromTunnel {
    Opened {
        pass: u64,
    },
    /// Kafka's response, with its header.
    Answer {
        number: u64,
        frame: Bytes,
    },
    /// Is the client still there?
    Probe,
    /// No request from the number `begun` on was begun, or will be. It is `None` if the leader no longer knows.
    Closed {
        begun: Option<u64>,
    },
    /// The leader would have closed the client's own connection.
    HungUp,
    /// The write of this number was long on its way. Is it still wanted?
    Late(u64),
    /// A write waits for a follower that makes progress, or has done so until now.
    Held,
}

/// What the gateway knows of its client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TunnelClient {
    pub address: SocketAddr,
    pub user: Option<String>,
    pub client_id: Vec<u8>,
    pub has_asked_for_versions: bool,
    /// The gateway's index of the metadata when the client connected.
    pub index_at_opening: u64,
    /// When that was, in microseconds of the gateway's clock.
    pub opened: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TunnelRequest {
    Write(TunnelWrite),
    /// Any other request of Kafka's, with its header.
    Frame(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TunnelWrite {
    pub version: i16,
    pub timeout_ms: u32,
    pub transactional_id: Option<String>,
    pub batches: Vec<TunnelBatch>,
    /// Transactional batches of this tunnel whose request the gateway has since failed for good.
    pub failed: Vec<(PartitionId, crate::Sequence)>,
}

/// A batch whose records the gateway has checked, with what it has found. So no leader decompresses it on its data thread.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TunnelBatch {
    pub id: PartitionId,
    pub bytes: Bytes,
    /// What its client sent, if it has been recompressed.
    pub as_sent: Option<Bytes>,
    pub has_outgrown: bool,
    pub all_keyed: bool,
    pub timestamps: (i64, i64),
    pub first_record: u32,
    pub plain_bytes: u32,
    pub largest_inflated: u32,
    pub rewinding: Rewinding,
}

/// What the gateway knows of a client that may have taken its sequence back. These are the leader's hints of the same names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rewinding {
    None,
    SequenceReset { is_first: bool },
    MayOvertake { is_wide: bool },
    Abandoned,
    LostCount,
}
