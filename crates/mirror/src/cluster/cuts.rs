//! Recording a cut at a target, and what may be done under it. A cut takes these calls in this order:
//! [`Cluster::arrivals`] before its time is noted, then `record_cut`, `write_commits`, `finish_cut` and `raise_starts_under`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use shoal_client::{BrokerId, Target};
use shoal_metadata::{Cut, CutId, Purpose, Step};
use shoal_status::{Arrivals, Question, Turnstile};
use tokio::time::timeout;

use super::Cluster;
use crate::commits::{self, Groups, without_ends};
use crate::ends::Key;

/// A silent broker must not hold up the others' groups.
const ASKING: Duration = Duration::from_secs(1);

/// Which requests had come to each broker before a cut began.
#[derive(Clone, Debug, Default)]
pub(crate) struct Arrived {
    turnstiles: BTreeMap<BrokerId, Turnstile>,
}

impl Cluster {
    pub(crate) async fn arrivals(&self) -> Arrived {
        let told = self.ask_each_broker::<Arrivals>(|_| Some(Question::BeginCut)).await;
        let turnstiles = told.iter().map(|(broker, it)| (*broker, it.turnstile)).collect();
        Arrived { turnstiles }
    }

    /// The groups that have lately waited in vain for a cut. No broker is asked unless some topic is mirrored.
    pub async fn waiting_groups(&self) -> BTreeSet<String> {
        let mirrors = timeout(ASKING, self.mirrors_if_any()).await;
        if !matches!(mirrors, Ok(Ok(all)) if all.iter().any(|it| !it.mirror.is_promoted)) {
            return BTreeSet::new();
        }
        let told = self.ask_each_broker::<Vec<String>>(|_| Some(Question::WaitingGroups)).await;
        told.into_iter().flat_map(|(_, groups)| groups).collect()
    }

    /// `serial` is that of the stamp under which the cut's configs were copied.
    pub(crate) async fn record_cut(&self, cut: &Cut, serial: u64) -> Result<()> {
        self.needed("record a cut", self.step(Step::RecordCut { cut: cut.clone(), serial }).await)
    }

    /// Gives these partitions the commits of the `source`. It leaves alone those of groups that have moved or are released.
    ///
    /// `gone` is given the groups as they are here, and tells which of their commits the source has deleted.
    pub(crate) async fn write_commits(
        &self,
        cut: CutId,
        source: &Groups,
        keys: &[Key],
        gone: impl AsyncFnOnce(&Groups) -> Groups,
    ) -> Result<()> {
        // After this no late commit of an earlier cut is taken, so the list stays true.
        ensure!(self.have_coordinators_heard().await, "a coordinator of groups has not heard of the cut");
        let present = self.groups().await?;
        self.commit_under(cut.into(), &commits::lacking(source, &present, &without_ends(keys))).await?;
        self.commit_under(cut.into(), &gone(&present).await).await
    }

    /// The cut counts from now on, and the requests that had `arrived` before it go on.
    pub(crate) async fn finish_cut(&self, cut: CutId, arrived: &Arrived) -> Result<()> {
        self.needed("finish a cut", self.step(Step::FinishCut(cut.number)).await)?;
        // A backup's cut is older than any request, so those wait for the promotion.
        if self.held.as_ref().is_some_and(|it| it.purpose != Purpose::Restore) {
            let tell = |broker| Some(Question::CutDone { cut, before: *arrived.turnstiles.get(&broker)? });
            self.ask_each_broker::<()>(tell).await;
        }
        Ok(())
    }

    async fn ask_each_broker<T: DeserializeOwned>(
        &self,
        question: impl Fn(BrokerId) -> Option<Question>,
    ) -> Vec<(BrokerId, T)> {
        let brokers = self.client.metadata(Some(&[])).await.map(|it| it.brokers).unwrap_or_default();
        let questions =
            Vec::from_iter(brokers.iter().filter_map(|it| Some((it.node_id, question(it.node_id)?))));
        let calls = questions.into_iter().map(|(broker, question)| async move {
            Some((
                broker,
                timeout(ASKING, self.client.ask_once(Target::Broker(broker), &question)).await.ok()?.ok()?,
            ))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}
