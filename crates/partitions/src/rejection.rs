//! A partition's refusals, with the codes by which clients tell whether to retry.

use shoal_kafka_codec::ErrorCode;
use shoal_replication::Refusal;

pub const EVICTED_MESSAGE: &str = "This batch may or may not have been stored: the broker no longer knows \
    what this producer wrote. It was evicted (see producer.state.max.bytes), or its last records were deleted.";
/// On the wire, this is all that tells a young gap from an overload, which often causes one.
pub const GAP_MESSAGE: &str = "An earlier batch is missing. Send that again first.";

/// Why a batch was not stored.
#[derive(Clone, Copy, Debug)]
pub struct Rejection {
    pub code: ErrorCode,
    /// Without one, clients show the code's own text.
    pub message: Option<&'static str>,
}

impl Rejection {
    /// An earlier batch is missing, and may yet come. Every client retries this error.
    pub const YOUNG_GAP: Self = Self::new(ErrorCode::RequestTimedOut, GAP_MESSAGE);
    /// Every client retries this error too, and knows that nothing was stored.
    pub(crate) const MAY_BE_ABORTED: Self = Self::new(
        ErrorCode::NotEnoughReplicas,
        "This batch may be a late one of the transaction that was aborted. Send it again.",
    );
    /// On this one, clients abort.
    pub(crate) const MAY_FOLLOW_ABORTED: Self = Self::new(
        ErrorCode::UnknownProducerId,
        "The batch before this one may be a late one of an aborted transaction. Abort this one, and do it again.",
    );
    /// The connection is closed in place of an answer.
    pub(crate) const LEFT_CONNECTION: Self =
        Self::new(ErrorCode::NetworkException, "its producer has gone on over a newer connection");

    pub(crate) const fn new(code: ErrorCode, message: &'static str) -> Self {
        Self { code, message: Some(message) }
    }
}

impl From<ErrorCode> for Rejection {
    fn from(code: ErrorCode) -> Self {
        Self { code, message: None }
    }
}

pub fn code_of(refusal: Refusal) -> ErrorCode {
    match refusal {
        Refusal::UnknownPartition => ErrorCode::UnknownTopicOrPartition,
        Refusal::NotLeader => ErrorCode::NotLeaderOrFollower,
        Refusal::TooFewReplicas | Refusal::Overtaking => ErrorCode::NotEnoughReplicas,
        Refusal::TooFewReplicasAfterAppend => ErrorCode::NotEnoughReplicasAfterAppend,
        Refusal::Overdue => ErrorCode::RequestTimedOut,
        Refusal::DiskTrouble | Refusal::StoreTrouble => ErrorCode::KafkaStorageError,
        Refusal::OutOfOrderSequence => ErrorCode::OutOfOrderSequenceNumber,
        // On this one, clients abort and take a new epoch.
        Refusal::ReusedSequence => ErrorCode::UnknownProducerId,
        Refusal::OutsideTransaction => ErrorCode::InvalidTxnState,
        Refusal::EndsElsewhere => ErrorCode::OffsetOutOfRange,
        Refusal::StaleProducerEpoch => ErrorCode::InvalidProducerEpoch,
        // Told UNKNOWN_PRODUCER_ID or OUT_OF_ORDER_SEQUENCE_NUMBER, Java's producer renumbers the batch and
        // sends it again, and so stores it twice without a word. This error reaches the application.
        Refusal::Unknowable { .. } | Refusal::Renumbered => ErrorCode::UnknownServerError,
    }
}

impl From<Refusal> for Rejection {
    fn from(refusal: Refusal) -> Self {
        let message = match refusal {
            Refusal::Unknowable { .. } => Some(EVICTED_MESSAGE),
            Refusal::Renumbered => Some(
                "A record of this batch is stored already, under the producer's last epoch. The batch was not stored again.",
            ),
            Refusal::ReusedSequence => {
                Some("An earlier batch had this sequence. Abort the transaction, and do it again.")
            }
            Refusal::EndsElsewhere => Some("The log does not end where this copy begins."),
            Refusal::Overdue => {
                Some("The replicas are overloaded or cut off, and do not confirm writes in time.")
            }
            _ => None,
        };
        Self { code: code_of(refusal), message }
    }
}
