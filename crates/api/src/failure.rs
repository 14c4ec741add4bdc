//! Shoal's refusals in Kafka's words.

use std::borrow::Cow;

use shoal_base::BatchError;
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::RefusalKind;
use shoal_partitions::{Refusal, Rejection};
use shoal_records::RecordError;

/// Why one part of a request failed.
#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub code: ErrorCode,
    /// Without one, clients show the code's own text.
    pub message: Option<Cow<'static, str>>,
}

impl Failure {
    pub fn new(code: ErrorCode, message: impl Into<Cow<'static, str>>) -> Self {
        Self { code, message: Some(message.into()) }
    }

    /// Nothing was stored, and the client should try again. Every client retries this error.
    pub fn overloaded(message: &'static str) -> Self {
        Self::new(ErrorCode::RequestTimedOut, message)
    }
}

/// The two fields in which most responses tell an outcome.
pub(crate) trait Outcome {
    fn code(&self) -> i16;
    fn message(&self) -> Option<StrBytes>;
}

impl<T> Outcome for Result<T, Failure> {
    fn code(&self) -> i16 {
        self.as_ref().err().map_or(0, |failure| failure.code.code())
    }

    fn message(&self) -> Option<StrBytes> {
        Some(self.as_ref().err()?.message.as_ref()?.to_string().into())
    }
}

impl From<ErrorCode> for Failure {
    fn from(code: ErrorCode) -> Self {
        Self { code, message: None }
    }
}

impl From<Rejection> for Failure {
    fn from(Rejection { code, message }: Rejection) -> Self {
        Self { code, message: message.map(Cow::Borrowed) }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Rejection::from(refusal).into()
    }
}

impl From<RecordError> for Failure {
    fn from(error: RecordError) -> Self {
        let code = match error {
            // This may be the network's doing, so the client is invited to send the batch again.
            RecordError::Batch(BatchError::Checksum) => ErrorCode::CorruptMessage,
            RecordError::TooLarge | RecordError::TooSlow => ErrorCode::MessageTooLarge,
            _ => ErrorCode::InvalidRecord,
        };
        Self::new(code, error.to_string())
    }
}

impl From<shoal_metadata::Refusal> for Failure {
    fn from(refusal: shoal_metadata::Refusal) -> Self {
        let code = match refusal.kind {
            // NOT_CONTROLLER would promise that nothing happened.
            RefusalKind::NoController => ErrorCode::RequestTimedOut,
            // It does promise that, and most clients send the request again by themselves.
            RefusalKind::Fenced => ErrorCode::NotController,
            RefusalKind::Displaced => ErrorCode::PolicyViolation,
            RefusalKind::TopicExists => ErrorCode::TopicAlreadyExists,
            // Applications take TOPIC_ALREADY_EXISTS for success. On this one they try again.
            RefusalKind::NameHeld => ErrorCode::LeaderNotAvailable,
            RefusalKind::UnknownTopic => ErrorCode::UnknownTopicOrPartition,
            RefusalKind::UnknownUser => ErrorCode::ResourceNotFound,
            RefusalKind::UnknownBroker => ErrorCode::BrokerIdNotRegistered,
            RefusalKind::ForbiddenOnTopic => ErrorCode::TopicAuthorizationFailed,
            RefusalKind::ForbiddenOnCluster => ErrorCode::ClusterAuthorizationFailed,
            RefusalKind::InvalidName => ErrorCode::InvalidTopicException,
            RefusalKind::InvalidPartitions => ErrorCode::InvalidPartitions,
            RefusalKind::InvalidCopies => ErrorCode::InvalidReplicationFactor,
            RefusalKind::InvalidAssignment => ErrorCode::InvalidReplicaAssignment,
            RefusalKind::InvalidConfig => ErrorCode::InvalidConfig,
            RefusalKind::InvalidRequest => ErrorCode::InvalidRequest,
            RefusalKind::InvalidVersion => ErrorCode::InvalidUpdateVersion,
            RefusalKind::NoReassignment => ErrorCode::NoReassignmentInProgress,
            RefusalKind::ElectionNotNeeded => ErrorCode::ElectionNotNeeded,
            RefusalKind::PreferredUnavailable => ErrorCode::PreferredLeaderNotAvailable,
        };
        Self::new(code, refusal.message)
    }
}
