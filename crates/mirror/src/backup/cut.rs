//! A *cut*: ends and commits at which every transaction is whole or absent, along with the offsets that it commits.
//!
//! They are read while no commit is decided and none has a marker under way. So each committed transaction lies wholly
//! before those ends, and no other has a commit marker there. Those that a mirror copies go by [its cut](super::standby).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use kafka_protocol::ResponseError::UnsupportedVersion;
use kafka_protocol::messages::ListTransactionsRequest;
use shoal_base::{Offset, decode};
use shoal_client::{BrokerId, Error, Target, check};
use shoal_status::{Standstill, Standstills};
use tokio::time::{Instant, sleep};

use super::absent::Absent;
use crate::cluster::Cluster;
use crate::commits::Groups;
use crate::ends::Key;

/// Markers that take longer wait for a partition, and nobody's commit should wait with them.
const MARKERS_WITHIN: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(2);

pub struct Cut {
    pub groups: Groups,
    pub ends: BTreeMap<Key, Offset>,
    /// Otherwise commits went on meanwhile, or some coordinator could not tell.
    pub is_whole: bool,
}

impl Cluster {
    pub(super) async fn cut(&self, keys: &[Key], absent: &mut Absent) -> Result<Cut> {
        let brokers = self.needed("list the brokers", self.client.metadata(Some(&[])).await)?.brokers;
        let brokers = Vec::from_iter(brokers.iter().map(|broker| broker.node_id));
        // A first reading makes the connections, and waits out a failover, before anybody has to wait for us.
        self.read_cut(keys, absent).await?;
        let read = async {
            let before = self.await_standstill(&brokers).await?;
            anyhow::Ok((before, self.read_cut(keys, absent).await?))
        };
        let (read, after) = (read.await, self.pause(&brokers, Duration::ZERO).await);
        let (after, (before, (groups, ends))) = (after?, read?);
        Ok(Cut { groups, ends, is_whole: before.is_some() && before == after })
    }

    /// Whether, at some moment of this call, no commit had a marker under way.
    pub(crate) async fn has_stood_still(&self, brokers: &[BrokerId]) -> Result<bool> {
        let standstill = self.await_standstill(brokers).await;
        self.pause(brokers, Duration::ZERO).await.and(standstill).map(|it| it.is_some())
    }

    /// The commits stay paused.
    async fn await_standstill(
        &self,
        brokers: &[BrokerId],
    ) -> Result<Option<BTreeSet<(Standstill, BrokerId)>>> {
        let give_up = Instant::now() + MARKERS_WITHIN;
        loop {
            let standstill = self.pause(brokers, Standstill::LONGEST).await?;
            if standstill.is_some() || give_up <= Instant::now() {
                return Ok(standstill);
            }
            sleep(BETWEEN_LOOKS).await;
        }
    }

    /// Commits come first, so that what a group has read, and what it has made of that, lies before the ends.
    async fn read_cut(&self, keys: &[Key], absent: &mut Absent) -> Result<(Groups, BTreeMap<Key, Offset>)> {
        Ok((self.groups().await?, self.ends_of_present(keys, absent).await?))
    }

    /// `None` unless every shard of transactions stands still.
    async fn pause(
        &self,
        brokers: &[BrokerId],
        length: Duration,
    ) -> Result<Option<BTreeSet<(Standstill, BrokerId)>>> {
        let tag = (length.as_millis() as u32).to_be_bytes().to_vec().into();
        let request = ListTransactionsRequest::default().with_unknown_tagged_field(Standstill::TAG, tag);
        let calls = brokers.iter().map(|&broker| self.client.call_once(Target::Broker(broker), &request));
        let (mut all, mut expected) = (BTreeSet::new(), None);
        for (&broker, response) in brokers.iter().zip(join_all(calls).await) {
            let told = match response.and_then(|it| check(it.error_code, None).map(|()| it)) {
                // Its cluster version has no transactions.
                Err(Error::Unsupported(_)) => Some(Standstills::default()),
                Err(error) if error.code() == Some(UnsupportedVersion) => Some(Standstills::default()),
                Err(error) if error.is_retriable() => None,
                response => {
                    let what = "pause the commits of transactions, which takes Alter on the cluster";
                    let tags = self.needed(what, response)?.unknown_tagged_fields;
                    tags.get(&Standstill::TAG).and_then(|told| decode(told).ok())
                }
            };
            if let Some(Standstills { shards, here }) = told {
                expected = expected.max(Some(shards));
                all.extend(here.into_iter().map(|standstill| (standstill, broker)));
            }
        }
        let shards = BTreeSet::from_iter(all.iter().map(|(standstill, _)| standstill.shard));
        Ok((expected == Some(shards.len())).then_some(all))
    }
}
