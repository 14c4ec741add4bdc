//! Which of a source's producers may have a commit marker under way.
//!
//! Such a producer has a transaction open in some partition, and its coordinator does not say that this is undecided. So a
//! coordinator that is silent, or hides a producer from this user, holds up only the producers that have something open.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::join_all;
use kafka_protocol::messages::ListTransactionsRequest;
use shoal_client::{BrokerId, Edge, Target};
use shoal_metadata::MIRROR_TAG;
use shoal_status::UNLISTED_TAG;
use tokio::time::timeout;

use super::Cluster;
use crate::ends::Key;

/// A round with a silent broker ends, and another begins with the brokers that are left.
const ASKING: Duration = Duration::from_secs(2);

/// What earlier rounds have learnt. With it a round's question takes one round trip, so more producers are still throughout.
#[derive(Default)]
pub(crate) struct Coordinators {
    /// The partitions that have had an open transaction.
    transactional: BTreeSet<Key>,
}

impl Cluster {
    /// Of those that write to these partitions.
    pub(crate) async fn committing(&self, keys: &[Key], known: &mut Coordinators) -> Result<BTreeSet<i64>> {
        let brokers = self.brokers();
        let (suspects, others): (Vec<_>, Vec<_>) =
            keys.iter().cloned().partition(|it| known.transactional.contains(it));
        let asking = async { if suspects.is_empty() { None } else { Some(self.undecided(&brokers).await) } };
        let (open, unstable, undecided) =
            tokio::join!(self.open_producers(&suspects), self.unstable(&others), asking);
        let (mut open, unstable) = (open?, unstable?);
        open.extend(self.open_producers(&unstable).await?);
        known.transactional.extend(unstable);
        let Undecided { producers, hides_commits } = match undecided {
            _ if open.is_empty() => return Ok(open),
            Some(undecided) => undecided,
            None => self.undecided(&brokers).await,
        };
        if hides_commits && self.has_stood_still(&brokers).await? {
            return Ok(BTreeSet::new());
        }
        Ok(&open - &producers)
    }

    /// Those with an open transaction.
    async fn unstable(&self, keys: &[Key]) -> Result<Vec<Key>> {
        let (stable, ends) =
            tokio::join!(self.offsets(keys, Edge::End, true), self.offsets(keys, Edge::End, false));
        let mut unstable = Vec::new();
        for (key, (stable, end)) in keys.iter().zip(stable.into_iter().zip(ends)) {
            let is_open = stable.and_then(|stable| Ok(stable.0 < end?.0));
            unstable.extend(is_open.map_err(|words| anyhow!("{key}: {words}"))?.then(|| key.clone()));
        }
        Ok(unstable)
    }

    async fn open_producers(&self, keys: &[Key]) -> Result<BTreeSet<i64>> {
        let mut producers = BTreeSet::new();
        for (key, open) in keys.iter().zip(self.describe_open(keys).await) {
            producers
                .extend(open.map_err(|words| anyhow!("{key}: {words}"))?.iter().map(|it| it.producer.id));
        }
        Ok(producers)
    }

    async fn undecided(&self, brokers: &[BrokerId]) -> Undecided {
        let request = ListTransactionsRequest::default()
            .with_state_filters(["Ongoing", "PrepareAbort", "PrepareCommit"].map(Into::into).into())
            .with_unknown_tagged_field(MIRROR_TAG, Default::default())
            .with_unknown_tagged_field(UNLISTED_TAG, Default::default());
        let calls =
            brokers.iter().map(|&it| timeout(ASKING, self.client.call_once(Target::Broker(it), &request)));
        let (mut undecided, mut committing) = (Undecided::default(), BTreeSet::new());
        for response in join_all(calls).await {
            // It may have succeeded a coordinator that still says what it knew.
            let Some(response) = response.ok().and_then(Result::ok).filter(|it| it.error_code == 0) else {
                return Undecided::default();
            };
            let tags = &response.unknown_tagged_fields;
            let hides_commits = tags.contains_key(&UNLISTED_TAG) && !tags.contains_key(&MIRROR_TAG);
            undecided.hides_commits |= hides_commits;
            for it in response.transaction_states.iter().filter(|_| !hides_commits) {
                let is_committing = it.transaction_state.as_str() == "PrepareCommit";
                if is_committing { &mut committing } else { &mut undecided.producers }
                    .insert(it.producer_id.0);
            }
        }
        Undecided { producers: &undecided.producers - &committing, ..undecided }
    }
}

#[derive(Default)]
struct Undecided {
    /// They have no commit marker under way.
    producers: BTreeSet<i64>,
    /// Release 0.3.0 tells only of a producer's latest transaction, which may begin before the last has all its markers.
    hides_commits: bool,
}
