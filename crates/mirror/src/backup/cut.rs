//! A *cut*: ends and commits at which every transaction is whole or absent, along with the offsets that it commits.
//!
//! They are read while no commit is decided and none has a marker under way. So each committed transaction lies wholly
//! before those ends, and no other has a commit marker there.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use kafka_protocol::ResponseError::UnsupportedVersion;
use kafka_protocol::messages::ListTransactionsRequest;
use shoal_base::{Offset, decode};
use shoal_client::{BrokerId, Error, Target, check};
use shoal_status::{Standstill, Standstills};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::commits::{Ends, Groups, end_in, ends_of, find};
use crate::ends::Key;

/// Markers that take longer wait for a partition, and nobody's commit should wait with them.
const MARKERS_WITHIN: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(2);

pub struct Cut {
    pub groups: Groups,
    pub ends: Vec<Offset>,
    /// Otherwise commits went on meanwhile, or some coordinator could not tell.
    pub is_whole: bool,
}

impl Cluster {
    pub(super) async fn cut(&self, keys: &[Key]) -> Result<Cut> {
        let brokers = self.needed("list the brokers", self.client.metadata(Some(&[])).await)?.brokers;
        let brokers = Vec::from_iter(brokers.iter().map(|broker| broker.node_id));
        let mirrored = self.mirrors_if_any().await?.into_iter().filter(|it| !it.mirror.is_promoted);
        let mirrored = BTreeSet::from_iter(mirrored.map(|it| it.name));
        let mirrored = Vec::from_iter(keys.iter().filter(|key| mirrored.contains(&key.topic.text)).cloned());
        // A first reading makes the connections, and waits out a failover, before anybody has to wait for us.
        let (first, _) = self.read_cut(keys).await?;
        // A standby may lack the output of the newest commits.
        let safe = if mirrored.is_empty() { Groups::new() } else { self.safe_groups().await? };
        let read = async {
            let give_up = Instant::now() + MARKERS_WITHIN;
            let mut before = self.pause(&brokers, Standstill::LONGEST).await?;
            while before.is_none() && Instant::now() < give_up {
                sleep(BETWEEN_LOOKS).await;
                before = self.pause(&brokers, Standstill::LONGEST).await?;
            }
            anyhow::Ok((before, self.read_cut(keys).await?))
        };
        let (read, after) = (read.await, self.pause(&brokers, Duration::ZERO).await?);
        let (before, (mut groups, ends)) = read?;
        let starts = ends_of(&mirrored, self.locate_all(&mirrored).await?.iter().map(|it| it.bounds.start));
        let is_whole = before.is_some() && before == after;
        take_back(&mut groups, &first, &safe, &starts);
        Ok(Cut { groups, ends, is_whole })
    }

    /// Commits come first, so that what a group has read, and what it has made of that, lies before the ends.
    async fn read_cut(&self, keys: &[Key]) -> Result<(Groups, Vec<Offset>)> {
        Ok((self.groups().await?, self.ends(keys).await?))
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

/// As a forced promotion would, in the partitions whose `starts` are given. The `first` were read before the `safe`.
fn take_back(groups: &mut Groups, first: &Groups, safe: &Groups, starts: &Ends) {
    for (name, group) in groups {
        for (topic, commits) in &mut group.commits {
            for (&index, commit) in commits {
                let Some(start) = end_in(starts, topic, index) else { continue };
                let safe = find(safe, name, topic, index);
                // A group that runs here, and awaits no output from the source, has only gone on meanwhile.
                let first = find(first, name, topic, index).unwrap_or(commit).offset;
                if !commit.is_copied && safe.is_none_or(|it| !it.is_copied && first <= it.offset) {
                    continue;
                }
                let offset = safe.map_or(start, |it| it.offset.max(start));
                if offset < commit.offset {
                    (commit.offset, commit.note) =
                        (offset, safe.map(|it| it.note.clone()).unwrap_or_default());
                }
            }
        }
    }
}
