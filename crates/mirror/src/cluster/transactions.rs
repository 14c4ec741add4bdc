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

impl Cluster {
    /// Those of them that are known to have no commit marker under way. Kafka tells only of the ids that the user may describe.
    pub(crate) async fn settled_producers(&self, producers: &BTreeSet<i64>) -> BTreeSet<i64> {
        if producers.is_empty() {
            return BTreeSet::new();
        }
        let brokers = self.client.metadata(Some(&[])).await.map(|it| it.brokers).unwrap_or_default();
        let request = ListTransactionsRequest::default()
            .with_producer_id_filters(producers.iter().map(|&it| it.into()).collect())
            .with_unknown_tagged_field(MIRROR_TAG, Default::default())
            .with_unknown_tagged_field(UNLISTED_TAG, Default::default());
        let calls = brokers
            .iter()
            .map(|it| timeout(ASKING, self.client.call_once(Target::Broker(it.node_id), &request)));
        let (mut listed, mut committing) = (BTreeSet::new(), BTreeSet::new());
        for response in join_all(calls).await.into_iter().flatten().flatten().filter(|it| it.error_code == 0)
        {
            // Release 0.3.0 tells only of the latest transaction, which may begin before the last has all its markers.
            let tags = &response.unknown_tagged_fields;
            let hides_commits = tags.contains_key(&UNLISTED_TAG) && !tags.contains_key(&MIRROR_TAG);
            for it in &response.transaction_states {
                let state = it.transaction_state.as_str();
                listed.insert(it.producer_id.0);
                if state == "PrepareCommit" || hides_commits && ["Ongoing", "PrepareAbort"].contains(&state) {
                    committing.insert(it.producer_id.0);
                }
            }
        }
        &(&listed & producers) - &committing
    }
}
