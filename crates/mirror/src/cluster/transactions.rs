//! What a source's coordinators of transactions tell.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use kafka_protocol::messages::ListTransactionsRequest;
use shoal_client::Target;
use shoal_metadata::MIRROR_TAG;
use shoal_status::UNLISTED_TAG;
use tokio::time::timeout;

use super::Cluster;

/// A silent broker must not hold up the others' producers.
const ASKING: Duration = Duration::from_secs(2);

/// Of some producers. The others are committing, or their coordinators are silent.
#[derive(Default)]
pub(crate) struct Told {
    /// They have no commit marker under way.
    pub settled: BTreeSet<i64>,
    /// The cluster is well, and cannot tell: it is of release 0.3.0, or a standby, or a Kafka that hides their ids from this user.
    pub unknowable: BTreeSet<i64>,
}

impl Cluster {
    pub(crate) async fn ask_coordinators(&self, producers: &BTreeSet<i64>) -> Told {
        if producers.is_empty() {
            return Told::default();
        }
        let brokers = self.client.metadata(Some(&[])).await.map(|it| it.brokers).unwrap_or_default();
        let request = ListTransactionsRequest::default()
            .with_producer_id_filters(producers.iter().map(|&it| it.into()).collect())
            .with_unknown_tagged_field(MIRROR_TAG, Default::default())
            .with_unknown_tagged_field(UNLISTED_TAG, Default::default());
        let calls = brokers
            .iter()
            .map(|it| timeout(ASKING, self.client.call_once(Target::Broker(it.node_id), &request)));
        let [mut listed, mut committing, mut unknowable] = [const { BTreeSet::new() }; 3];
        let (mut answers, mut unlisted_shards) = (0, u64::MAX);
        for response in join_all(calls).await.into_iter().flatten().flatten().filter(|it| it.error_code == 0)
        {
            // Release 0.3.0 tells only of the latest transaction, which may begin before the last has all its markers.
            let tags = &response.unknown_tagged_fields;
            let hides_commits = tags.contains_key(&UNLISTED_TAG) && !tags.contains_key(&MIRROR_TAG);
            let unlisted = tags.get(&UNLISTED_TAG).and_then(|it| it.first_chunk().copied());
            unlisted_shards &= unlisted.map_or(0, u64::from_be_bytes);
            answers += 1;
            for it in &response.transaction_states {
                let state = it.transaction_state.as_str();
                listed.insert(it.producer_id.0);
                if state == "PrepareCommit" {
                    committing.insert(it.producer_id.0);
                } else if hides_commits && ["Ongoing", "PrepareAbort"].contains(&state) {
                    unknowable.insert(it.producer_id.0);
                }
            }
        }
        if answers == brokers.len() && unlisted_shards == 0 {
            unknowable.extend(producers - &listed);
        }
        let others = producers - &committing;
        Told { settled: &(&listed & &others) - &unknowable, unknowable: &unknowable & &others }
    }
}
