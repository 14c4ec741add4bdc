//! Transactions as an operator sees them.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError::{ConcurrentTransactions, TransactionalIdNotFound};
use kafka_protocol::messages::describe_transactions_response::TransactionState;
use kafka_protocol::messages::{
    BrokerId, DescribeTransactionsRequest, EndTxnRequest, FindCoordinatorRequest, InitProducerIdRequest,
    ListTransactionsRequest, TransactionalId,
};
use serde::Serialize;
use shoal_status::{IN_DOUBT_TAG, UNLISTED_TAG};
use tokio::task::JoinSet;

use crate::groups::found_coordinator;
use crate::{Client, Result, Target, check};

/// Among the kinds of FindCoordinator's keys.
const TRANSACTION_KEY: i8 = 1;
/// The states in which a transaction holds readers up.
const UNFINISHED: [&str; 3] = ["Ongoing", "PrepareCommit", "PrepareAbort"];
const DESCRIBED_AT_ONCE: usize = 1000;

#[derive(Debug)]
pub struct Transactions {
    /// The oldest first.
    pub found: Vec<Transaction>,
    /// Whether every coordinator has answered.
    pub is_complete: bool,
}

/// A transactional id, and its last transaction.
#[derive(Debug, Serialize)]
pub struct Transaction {
    pub transactional_id: String,
    pub state: String,
    pub coordinator: i32,
    pub producer_id: i64,
    pub producer_epoch: i16,
    pub timeout_ms: i32,
    pub began_unix_ms: Option<i64>,
    /// Those of an open transaction, or those that have yet to confirm its marker.
    pub partitions: BTreeMap<String, Vec<i32>>,
    /// Why its outcome is not known, if its coordinator has lost that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
}

impl Transaction {
    fn of(coordinator: BrokerId, state: TransactionState) -> Self {
        let doubt = state.unknown_tagged_fields.get(&IN_DOUBT_TAG);
        Self {
            doubt: doubt.map(|why| String::from_utf8_lossy(why).into_owned()),
            transactional_id: state.transactional_id.to_string(),
            state: state.transaction_state.to_string(),
            coordinator: coordinator.0,
            producer_id: state.producer_id.0,
            producer_epoch: state.producer_epoch,
            timeout_ms: state.transaction_timeout_ms,
            began_unix_ms: Some(state.transaction_start_time_ms).filter(|&ms| ms >= 0),
            partitions: state.topics.into_iter().map(|it| (it.topic.to_string(), it.partitions)).collect(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.state == UNFINISHED[0]
    }

    pub fn is_unfinished(&self) -> bool {
        UNFINISHED.contains(&self.state.as_str())
    }
}

impl Client {
    /// The unfinished ones that the caller may describe, or also the ids that are `idle`.
    pub async fn transactions(&self, idle: bool) -> Result<Transactions> {
        let mut calls = JoinSet::new();
        for broker in self.metadata(Some(&[])).await?.brokers {
            let client = self.clone();
            calls.spawn(async move { client.transactions_at(broker.node_id, idle).await });
        }
        let (mut found, mut unlisted) = (Vec::new(), u64::MAX);
        for answer in calls.join_all().await {
            match answer {
                Ok((there, unlisted_there)) => {
                    unlisted &= unlisted_there;
                    found.extend(there);
                }
                Err(error) if error.is_retriable() => {}
                Err(error) => return Err(error),
            }
        }
        found.retain(|it| idle || it.is_unfinished());
        found.sort_by(|a, b| {
            (a.began_unix_ms, &a.transactional_id).cmp(&(b.began_unix_ms, &b.transactional_id))
        });
        Ok(Transactions { found, is_complete: unlisted == 0 })
    }

    /// Also gives what the list does not cover: see [`UNLISTED_TAG`].
    async fn transactions_at(&self, broker: BrokerId, idle: bool) -> Result<(Vec<Transaction>, u64)> {
        let states = UNFINISHED.into_iter().filter(|_| !idle).map(Into::into).collect();
        let request = ListTransactionsRequest::default()
            .with_state_filters(states)
            .with_unknown_tagged_field(UNLISTED_TAG, Default::default());
        let listed = self.call_once(Target::Broker(broker), &request).await?;
        check(listed.error_code, None)?;
        let mut found = Vec::new();
        for some in listed.transaction_states.chunks(DESCRIBED_AT_ONCE) {
            found.extend(
                self.describe_transactions(
                    broker,
                    some.iter().map(|it| it.transactional_id.clone()).collect(),
                )
                .await?,
            );
        }
        Ok((found, crate::groups::unlisted(&listed.unknown_tagged_fields)))
    }

    pub async fn transaction(&self, id: &str) -> Result<Option<Transaction>> {
        let coordinator = self.transaction_coordinator(id).await?;
        Ok(self.describe_transactions(coordinator, vec![transactional_id(id)]).await?.pop())
    }

    /// Leaves out those that are not known.
    async fn describe_transactions(
        &self,
        broker: BrokerId,
        ids: Vec<TransactionalId>,
    ) -> Result<Vec<Transaction>> {
        let request = DescribeTransactionsRequest::default().with_transactional_ids(ids);
        self.call(Target::Broker(broker), &request, |response| {
            let known = response
                .transaction_states
                .into_iter()
                .filter(|it| it.error_code != TransactionalIdNotFound.code());
            known.map(|it| check(it.error_code, None).map(|()| Transaction::of(broker, it))).collect()
        })
        .await
    }

    /// Aborts what its producer has open, and fences that producer. Gives whether every partition has confirmed its markers.
    pub async fn fence_producer(&self, of: &Transaction) -> Result<bool> {
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(transactional_id(&of.transactional_id)))
            .with_transaction_timeout_ms(1);
        self.change_at_most_once(
            Target::Broker(BrokerId(of.coordinator)),
            &request,
            |response| match response.error_code {
                code if code == ConcurrentTransactions.code() => Ok(false),
                code => check(code, None).map(|()| true),
            },
        )
        .await
    }

    /// Chooses the outcome of what is [in doubt](Transaction::doubt), and fences its producer.
    pub async fn resolve_transaction(&self, of: &Transaction, commits: &[(String, i32)]) -> Result<()> {
        let named = serde_json::to_vec(commits).expect("names and numbers encode");
        let request = EndTxnRequest::default()
            .with_transactional_id(transactional_id(&of.transactional_id))
            .with_producer_id(of.producer_id.into())
            .with_producer_epoch(of.producer_epoch)
            .with_committed(!commits.is_empty())
            .with_unknown_tagged_field(IN_DOUBT_TAG, named.into());
        let coordinator = Target::Broker(BrokerId(of.coordinator));
        self.change_at_most_once(coordinator, &request, |response| check(response.error_code, None)).await
    }

    async fn transaction_coordinator(&self, id: &str) -> Result<BrokerId> {
        let request = FindCoordinatorRequest::default()
            .with_key_type(TRANSACTION_KEY)
            .with_coordinator_keys(vec![transactional_id(id).0]);
        self.call(Target::Any, &request, found_coordinator).await
    }
}

fn transactional_id(id: &str) -> TransactionalId {
    TransactionalId(id.to_owned().into())
}
