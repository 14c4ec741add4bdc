//! Requests that change something. An attempt without a clear answer may have taken effect, so a repeat must not reach
//! what was made since, and a refusal of the repeat does not show that nothing was done.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use kafka_protocol::ResponseError;
use kafka_protocol::protocol::Request;

use crate::{Client, Error, Result, Target};

impl Client {
    /// As [`Self::call`]. A refusal that follows an attempt without a clear answer becomes [`Error::Unsure`].
    ///
    /// The protocol calls an unknown topic retriable, but whoever decides about a change has the last word on that.
    pub async fn change<R: Request, T>(
        &self,
        target: Target<'_>,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
    ) -> Result<T> {
        let is_unsure = AtomicBool::new(false);
        let may_repeat = |error: &Error| {
            let may_repeat = error.is_retriable() && !names_no_topic(error);
            is_unsure.fetch_or(may_repeat && may_have_taken_effect(error), Relaxed);
            may_repeat
        };
        self.call_while(target, request, read, may_repeat).await.map_err(|error| match error {
            Error::Refused { .. } if is_unsure.load(Relaxed) => Error::Unsure(error.into()),
            _ => error,
        })
    }

    /// For a deletion that can only name its subject, whose name may be taken again at any time.
    pub(crate) async fn change_at_most_once<R: Request, T>(
        &self,
        target: Target<'_>,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
    ) -> Result<T> {
        let may_repeat = |error: &Error| error.is_retriable() && !may_have_taken_effect(error);
        self.call_while(target, request, read, may_repeat)
            .await
            .map_err(|error| if may_have_taken_effect(&error) { Error::Unsure(error.into()) } else { error })
    }
}

fn may_have_taken_effect(error: &Error) -> bool {
    let was_not_tried = matches!(error, Error::Unreachable { .. } | Error::NoRoute)
        || error.code() == Some(ResponseError::CoordinatorLoadInProgress);
    error.is_retriable() && !was_not_tried
}

fn names_no_topic(error: &Error) -> bool {
    matches!(error.code(), Some(ResponseError::UnknownTopicOrPartition | ResponseError::UnknownTopicId))
}
