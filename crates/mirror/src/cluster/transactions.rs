//! Which of a source's producers may have a commit marker under way.
//!
//! Its coordinator says so. One that no coordinator tells of, as Kafka hides those that the user may not describe, counts while it
//! has a transaction open. A leader takes a transaction for ended before its marker is replicated, so leaders alone cannot tell.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::future::join_all;
use kafka_protocol::ResponseError::UnsupportedVersion;
use kafka_protocol::messages::ListTransactionsRequest;
use shoal_client::{BrokerId, Edge, Error, Target, check};
use shoal_metadata::MIRROR_TAG;
use shoal_status::UNLISTED_TAG;
use tokio::time::{Instant, timeout};

use super::Cluster;
use crate::ends::Key;

/// A cut with a silent broker ends, and another begins with the brokers that are left.
const ASKING: Duration = Duration::from_secs(2);
/// A partition's leader tells of all its producers, which may be thousands. So one that has no transactions any more is not asked.
const REMEMBERED: Duration = Duration::from_secs(10);

/// What earlier rounds have learnt. With it a round's question takes one round trip, so more producers are still throughout.
#[derive(Default)]
pub(crate) struct Coordinators {
    /// The partitions that have lately had an open transaction, each with when that was last seen.
    transactional: BTreeMap<Key, Instant>,
}

impl Cluster {
    /// Of those that write to these partitions.
    pub(crate) async fn committing(&self, keys: &[Key], known: &mut Coordinators) -> Result<BTreeSet<i64>> {
        let brokers = self.brokers();
        known.transactional.retain(|_, seen| seen.elapsed() < REMEMBERED);
        let (suspects, others): (Vec<_>, Vec<_>) =
            keys.iter().cloned().partition(|it| known.transactional.contains_key(it));
        let (open, unstable, told) = tokio::join!(
            self.open_producers(&suspects),
            self.unstable(&others),
            self.ask_coordinators(&brokers)
        );
        let (mut open, unstable, Told { committing, undecided, hides_commits }) = (open?, unstable?, told?);
        open.extend(self.open_producers(&unstable).await?);
        known.transactional.extend(open.keys().chain(&unstable).map(|key| (key.clone(), Instant::now())));
        let open = BTreeSet::from_iter(open.into_values().flatten());
        if !hides_commits {
            return Ok(&(&open - &undecided) | &committing);
        }
        let busy = &(&open | &undecided) | &committing;
        Ok(if busy.is_empty() || self.has_stood_still(&brokers).await? { BTreeSet::new() } else { busy })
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

    /// Of the partitions that have any.
    async fn open_producers(&self, keys: &[Key]) -> Result<BTreeMap<Key, Vec<i64>>> {
        let mut producers = BTreeMap::new();
        for (key, open) in keys.iter().zip(self.describe_open(keys).await) {
            let open = Vec::from_iter(
                open.map_err(|words| anyhow!("{key}: {words}"))?.iter().map(|it| it.producer.id),
            );
            producers.extend((!open.is_empty()).then(|| (key.clone(), open)));
        }
        Ok(producers)
    }

    /// It fails unless all of them answer.
    async fn ask_coordinators(&self, brokers: &[BrokerId]) -> Result<Told> {
        const BUSY: [&str; 3] = ["Ongoing", "PrepareAbort", "PrepareCommit"];
        // Shoal's producer may be in any state while its last commit has markers under way.
        let states = if self.is_kafka().await { BUSY.map(Into::into).into() } else { Vec::new() };
        let request = ListTransactionsRequest::default()
            .with_state_filters(states)
            .with_unknown_tagged_field(MIRROR_TAG, Default::default())
            .with_unknown_tagged_field(UNLISTED_TAG, Default::default());
        let calls =
            brokers.iter().map(|&it| timeout(ASKING, self.client.call_once(Target::Broker(it), &request)));
        let (mut told, mut unlisted_shards) = (Told::default(), u64::MAX);
        for response in join_all(calls).await {
            let response = match response
                .unwrap_or(Err(Error::TimedOut))
                .and_then(|it| check(it.error_code, None).map(|()| it))
            {
                // Its cluster version has no transactions.
                Err(Error::Unsupported(_)) => return Ok(Told::default()),
                Err(error) if error.code() == Some(UnsupportedVersion) => return Ok(Told::default()),
                response => self.needed("ask who is committing", response)?,
            };
            let tags = &response.unknown_tagged_fields;
            told.hides_commits |= tags.contains_key(&UNLISTED_TAG) && !tags.contains_key(&MIRROR_TAG);
            unlisted_shards &= tags
                .get(&UNLISTED_TAG)
                .and_then(|it| it.first_chunk().copied())
                .map_or(0, u64::from_be_bytes);
            for it in
                response.transaction_states.iter().filter(|it| BUSY.contains(&it.transaction_state.as_str()))
            {
                let is_committing = it.transaction_state.as_str() == "PrepareCommit";
                if is_committing { &mut told.committing } else { &mut told.undecided }
                    .insert(it.producer_id.0);
            }
        }
        ensure!(
            unlisted_shards == 0,
            "cannot ask who is committing: {} lacks a coordinator of transactions",
            self.role()
        );
        Ok(told)
    }
}

#[derive(Default)]
struct Told {
    committing: BTreeSet<i64>,
    /// They have a transaction, and no commit marker under way.
    undecided: BTreeSet<i64>,
    /// Release 0.3.0 tells only of a producer's latest transaction, which may begin before the last has all its markers.
    hides_commits: bool,
}
