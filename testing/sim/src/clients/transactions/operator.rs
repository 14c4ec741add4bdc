//! The operator who chooses the outcome of transactions that are in doubt.

use kafka_protocol::messages::{DescribeTransactionsRequest, EndTxnRequest, ListTransactionsRequest};
use shoal_base::BrokerId;
use shoal_status::IN_DOUBT_TAG;
use tracing::info;

use crate::{Sim, secs};

impl Sim {
    /// Aborts whatever stays in doubt after a loss alarm. If no decision was really lost, that is the right outcome.
    pub async fn abort_what_is_in_doubt(&self) {
        let mut seen = Vec::new();
        loop {
            self.sleep(secs(5)).await;
            let mut in_doubt = Vec::new();
            for broker in self.brokers().into_iter().filter(|_| self.image().losses().raised > 0) {
                let aborts = self.aborts_for_doubts_at(broker).await.unwrap_or_default();
                in_doubt.extend(aborts.into_iter().map(|abort| (broker, abort)));
            }
            for (broker, abort) in in_doubt.iter().filter(|it| seen.contains(*it)) {
                info!("* what is in doubt of {} is aborted", abort.transactional_id.as_str());
                self.world().tally.add("operator: aborts a transaction that is in doubt", 1);
                _ = self.connect(*broker).call(abort, 3, secs(2)).await;
            }
            seen = in_doubt;
        }
    }

    async fn aborts_for_doubts_at(&self, broker: BrokerId) -> Option<Vec<EndTxnRequest>> {
        let list = ListTransactionsRequest::default()
            .with_state_filters(vec!["Ongoing".into()])
            .with_unknown_tagged_field(shoal_status::UNLISTED_TAG, Default::default());
        let mut connection = self.connect(broker);
        let listed = connection.call(&list, 0, secs(1)).await.ok()?.transaction_states;
        let ids = listed.into_iter().map(|it| it.transactional_id).collect();
        let describe = DescribeTransactionsRequest::default().with_transactional_ids(ids);
        let described = connection.call(&describe, 0, secs(1)).await.ok()?.transaction_states;
        let in_doubt =
            described.into_iter().filter(|it| it.unknown_tagged_fields.contains_key(&IN_DOUBT_TAG));
        let aborts = in_doubt.map(|it| {
            EndTxnRequest::default()
                .with_transactional_id(it.transactional_id)
                .with_producer_id(it.producer_id)
                .with_producer_epoch(it.producer_epoch)
                .with_unknown_tagged_field(IN_DOUBT_TAG, Default::default())
        });
        Some(aborts.collect())
    }
}
