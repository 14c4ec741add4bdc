//! What an operator is told who has taken away a password or a right, while some brokers have not heard of that.

use std::collections::BTreeSet;

use shoal_base::BrokerId;
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Image, words};

use crate::failure::{Failure, Outcome};

/// The code and the message of each step that has succeeded.
#[derive(Clone, Default)]
pub(super) struct Success(i16, Option<StrBytes>);

impl Success {
    /// Clients show a message only with an error. But a broker that is merely dead must not make every such change fail, so
    /// there is an error only if records can still be had by the old rights. A fenced broker has none to give unless a
    /// partition's whole in-sync set is cut off with it, and then that has no leader on record.
    pub fn despite(image: &Image, unheard: &BTreeSet<BrokerId>) -> Self {
        if unheard.is_empty() {
            return Self::default();
        }
        let leaderless = image.partitions().filter(|(_, partition)| partition.leader.is_none());
        let mut last_holders = leaderless.flat_map(|(_, partition)| partition.in_sync());
        let may_serve = unheard.iter().any(|&id| image.is_live(id))
            || last_holders.any(|id| unheard.contains(&id) && !image.is_gone(id));
        let (code, risk) = match may_serve {
            true => (ErrorCode::NotEnoughReplicasAfterAppend.code(), "can still read and write there"),
            false => (0, "may still log in there, but can read and write no records"),
        };
        let brokers = words::brokers(&Vec::from_iter(unheard.iter().copied()));
        let message = format!(
            "The change is made, but {brokers} did not confirm it. Until a broker hears of it, and for two minutes at \
             most, whoever had the old password or right {risk}."
        );
        Self(code, Some(message.into()))
    }

    pub fn unless<T>(&self, outcome: &Result<T, Failure>) -> (i16, Option<StrBytes>) {
        if outcome.is_ok() { (self.0, self.1.clone()) } else { (outcome.code(), outcome.message()) }
    }
}
