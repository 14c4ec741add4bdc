//! Requests that change something. An attempt without a clear answer may have taken effect, so a repeat must not reach
//! what was made since, and a refusal of the repeat does not show that nothing was done.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use kafka_protocol::ResponseError;
use kafka_protocol::protocol::Request;
use shoal_status::DID_NOTHING;

use crate::{Client, Error, Result, Target};

impl Client {
    /// As [`Self::call`], for a change whose repeat undoes nothing. A refusal that follows an attempt without a clear answer becomes [`Error::Unsure`].
    ///
    /// The protocol calls an unknown topic retriable, but whoever decides about a change has the last word on that.
    pub(crate) async fn change<R: Request, T>(
        &self,
        target: Target<'_>,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
    ) -> Result<T> {
        let is_unsure = AtomicBool::new(false);
        let may_repeat = |error: &Error, was_sent| {
            let may_repeat = error.is_retriable() && !names_no_topic(error);
            is_unsure.fetch_or(may_repeat && was_sent && may_have_taken_effect(error), Relaxed);
            may_repeat
        };
        self.call_while(target, request, read, may_repeat).await.map_err(|error| match error {
            Error::Refused { .. } if is_unsure.load(Relaxed) => Error::Unsure(error.into()),
            _ => error,
        })
    }

    /// For a change whose repeat could undo a later one, or delete what has taken its subject's name. It is repeated only
    /// while it is known to have done nothing. An attempt without a clear answer gives [`Error::Unsure`].
    pub async fn change_at_most_once<R: Request, T>(
        &self,
        target: Target<'_>,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
    ) -> Result<T> {
        let is_unsure = AtomicBool::new(false);
        let may_repeat = |error: &Error, was_sent| {
            is_unsure.store(was_sent && may_have_taken_effect(error), Relaxed);
            error.is_retriable() && !is_unsure.load(Relaxed)
        };
        self.call_while(target, request, read, may_repeat)
            .await
            .map_err(|error| if is_unsure.load(Relaxed) { Error::Unsure(error.into()) } else { error })
    }
}

/// For the error of a request that was sent.
fn may_have_taken_effect(error: &Error) -> bool {
    use ResponseError::{CoordinatorLoadInProgress, NotController, ThrottlingQuotaExceeded};
    match error {
        Error::Refused {
            code: CoordinatorLoadInProgress | NotController | ThrottlingQuotaExceeded, ..
        } => false,
        Error::Refused { message: Some(message), .. } if message.contains(DID_NOTHING) => false,
        _ => error.is_retriable() && !names_no_topic(error),
    }
}

fn names_no_topic(error: &Error) -> bool {
    matches!(error.code(), Some(ResponseError::UnknownTopicOrPartition | ResponseError::UnknownTopicId))
}
