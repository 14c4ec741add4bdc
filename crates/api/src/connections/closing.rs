//! The one way in which a connection ends. Its reason chooses how, and is counted.

use super::{Connection, ConnectionId, Connections};
use crate::Output;

/// Declares each reason with its label in the metrics.
macro_rules! reasons {
    ($($(#[$doc:meta])* $reason:ident = $label:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Reason {
            $($(#[$doc])* $reason,)*
        }

        const LABELS: &[&str] = &[$($label),*];
    };
}

reasons! {
    /// The client has closed it, or the scheduler has: for a malformed request, or to make room.
    Gone = "gone",
    /// A stranger asks for more than a login.
    NotLoggedIn = "not_logged_in",
    LoginFailed = "login_failed",
    LoginTimedOut = "login_timed_out",
    /// This broker may not know the user's password or the token's key yet. Clients retry after a close, and not after an error.
    LoginUndecided = "login_undecided",
    /// The user's password was changed or deleted, or its token's key was withdrawn.
    CredentialRevoked = "credential_revoked",
    TokenExpired = "token_expired",
    /// No controller has confirmed users and ACLs for too long.
    RightsUnconfirmed = "rights_unconfirmed",
    /// This broker has no metadata that it can vouch for, so the client should ask another.
    StaleMetadata = "stale_metadata",
    /// This broker is cut off from the cluster.
    CutOff = "cut_off",
    /// The same at a connection's start. It is reset, since KafkaJS tries its next seed only if the connection fails.
    CutOffAtStart = "cut_off_at_start",
    /// The client meant to reach another broker.
    Misrouted = "misrouted",
    /// The client may have given its request up. If it has not, it asks again over a new connection.
    LateRequest = "late_request",
    /// The client's producer has gone on over a newer connection.
    ProducerMoved = "producer_moved",
    /// The client may be waiting for a coordinator that is gone, and looks for one only when a connection closes.
    CoordinatorLost = "coordinator_lost",
    /// The client would leave records out of its retry after an error. See [`crate::data::SplitSends`].
    SplitSend = "split_send",
    /// The client would take an error for an empty list.
    ErrorOverlooked = "error_overlooked",
    /// The client would leave a broker out of a list, and fetches metadata after a close.
    BrokerOverlooked = "broker_overlooked",
    /// A write that wants no answer has failed. The connection is drained, since more such writes may have arrived.
    UnacknowledgedWriteFailed = "unacknowledged_write_failed",
    /// More batches were refused than can be remembered.
    TooManyRefusals = "too_many_refusals",
    /// The request would cost too much to refuse part by part.
    RequestTooLarge = "request_too_large",
    /// The response cannot be encoded, or is too long to follow a probe.
    Unanswerable = "unanswerable",
    AuditLogFull = "audit_log_full",
    /// A leader to which this broker had passed its requests on has hung up.
    LeaderHungUp = "leader_hung_up",
    /// The client may still fetch at its former gateway, and ends that after a close.
    GatewayChanged = "gateway_changed",
}

impl Reason {
    /// Nothing is wrong with the client or its settings, and it should ask again over a new connection.
    fn invites_retry(self) -> bool {
        use Reason::*;
        match self {
            LoginUndecided | RightsUnconfirmed | StaleMetadata | CutOff | CutOffAtStart | Misrouted
            | LateRequest | ProducerMoved | CoordinatorLost | SplitSend | ErrorOverlooked
            | BrokerOverlooked | AuditLogFull | LeaderHungUp => true,
            // KafkaJS drops a broker only after an orderly close.
            GatewayChanged => false,
            Gone
            | NotLoggedIn
            | LoginFailed
            | LoginTimedOut
            | CredentialRevoked
            | TokenExpired
            | UnacknowledgedWriteFailed
            | TooManyRefusals
            | RequestTooLarge
            | Unanswerable => false,
        }
    }
}

/// How many connections have ended since the broker started, for each reason.
#[derive(Default)]
pub(crate) struct Closed([u64; LABELS.len()]);

impl Closed {
    pub fn by_reason(&self) -> Vec<(&'static str, u64)> {
        LABELS.iter().copied().zip(self.0).collect()
    }
}

impl Connection {
    /// A reset drops what the client has yet to read, so it never follows an answer other than the versions.
    fn retries_only_if_reset(&self) -> bool {
        let greetings = u64::from(self.greetings);
        // After two resets franz-go greets in a version that names no software.
        self.answered < greetings
            || self.answered == greetings && self.profile.may_blame_settings_for_first_close()
    }
}

impl Connections {
    /// Its unanswered requests get no answer, unless the reason has it drained.
    pub fn close(&mut self, id: ConnectionId, reason: Reason) {
        let Some(connection) = self.open.get_mut(&id) else { return };
        let resets =
            reason == Reason::CutOffAtStart || reason.invites_retry() && connection.retries_only_if_reset();
        match reason {
            Reason::UnacknowledgedWriteFailed => {
                connection.is_draining = true;
                return self.outputs.push(Output::Dismiss(id));
            }
            Reason::Gone => {}
            _ if resets => self.outputs.extend([Output::ResetOnClose(id), Output::Close(id)]),
            _ => self.outputs.push(Output::Close(id)),
        }
        let reason = if connection.is_draining { Reason::UnacknowledgedWriteFailed } else { reason };
        if reason != Reason::Gone {
            tracing::debug!(client = %connection.origin.address, "closing a connection: {reason:?}");
        }
        self.closed.0[reason as usize] += u64::from(!id.is_tunnel());
        self.take_delayed(id);
        self.timers.cancel_all(id);
        self.throttles.release(id);
        self.open.remove(&id);
        self.has_changed = true;
        self.ended.push(id);
    }

    /// A connection that has ended, and that the parts with an index of connections have yet to forget.
    pub fn next_ended(&mut self) -> Option<ConnectionId> {
        self.ended.pop()
    }
}
