//! A source that is a Shoal is *closed* before a promotion, so that it acknowledges nothing that would be left behind.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use kafka_protocol::ResponseError::{ClusterAuthorizationFailed, InvalidRequest};
use shoal_client::{BrokerId, Error, Target};
use shoal_metadata::CopyNote;
use shoal_status::Question;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::catalog::Selection;
use crate::cluster::Cluster;
use crate::ends::{Key, Source};

pub(crate) const REOPENED: &str = "reopened";

impl Cluster {
    /// These partitions' topics then refuse writes and commits. Gives the reason if they cannot be made to.
    pub(crate) async fn close(&self, keys: &[Key]) -> Result<Option<&'static str>> {
        match self.send_notes(marks(keys.iter().map(|key| key.topic.source_id), true)).await {
            Err(Error::Unsupported(_)) => return Ok(Some("it is no Shoal")),
            Err(error) if error.code() == Some(InvalidRequest) => {
                return Ok(Some("it lacks cluster version 11"));
            }
            Err(error) if error.code() == Some(ClusterAuthorizationFailed) => {
                return Ok(Some("this user lacks Alter on that cluster"));
            }
            outcome => self.needed("close the topics", outcome)?,
        }
        let ask = |keys: Vec<Key>| async move {
            let located = self.locate(&keys).await;
            let heard = self.current_among(located.iter().flatten().map(|it| it.server).collect()).await;
            let checked = located.into_iter().map(|it| match heard.contains(&it?.server) {
                true => Ok(()),
                false => Err("its leader has not heard that it is closed".into()),
            });
            checked.collect()
        };
        self.insist(keys, ask).await?;
        let give_up = Instant::now() + self.client.config().patience;
        while !self.have_coordinators_heard().await {
            ensure!(
                Instant::now() < give_up,
                "a coordinator of groups has not heard that the topics are closed"
            );
            sleep(10 * self.client.config().retry_backoff).await;
        }
        Ok(None)
    }

    /// The first list may be an old one, so a broker that has heard must give the same. Whoever is elected later has heard too.
    pub(crate) async fn have_coordinators_heard(&self) -> bool {
        let named_by = async |target| -> Option<BTreeSet<i32>> {
            self.client.ask_once(target, &Question::Coordinators).await.ok()
        };
        let Some(coordinators) = named_by(Target::Any).await else { return false };
        let Some(&first) = coordinators.first() else { return true };
        self.current_among(coordinators.clone()).await == coordinators
            && named_by(Target::Broker(BrokerId(first))).await == Some(coordinators)
    }

    /// Those whose metadata has every decision so far.
    pub(crate) async fn current_among(&self, brokers: BTreeSet<i32>) -> BTreeSet<i32> {
        let ask = async |broker| {
            let answer = self.client.ask_once(Target::Broker(BrokerId(broker)), &Question::IsCurrent).await;
            matches!(answer, Ok(true)).then_some(broker)
        };
        join_all(brokers.into_iter().filter(|&it| it >= 0).map(ask)).await.into_iter().flatten().collect()
    }

    pub(crate) async fn open(&self, topics: impl Iterator<Item = Uuid>) -> Result<()> {
        self.needed("open the topics again", self.send_notes(marks(topics, false)).await)
    }

    /// Lets the topics that a promotion elsewhere has closed take writes and commits again. Gives their names.
    pub async fn reopen(&self, selection: &Selection) -> Result<Vec<String>> {
        let (mut topics, notes) = (self.catalog(selection, false).await?.topics, self.notes().await?);
        selection.check_names(self.role(), topics.keys())?;
        topics.retain(|_, topic| notes.has(Some(topic.id), CopyNote::CLOSED));
        self.note(topics.values().map(|it| CopyNote::mark(it.id, REOPENED, true))).await?;
        self.open(topics.values().map(|it| it.id)).await?;
        Ok(topics.into_keys().collect())
    }
}

fn marks(topics: impl Iterator<Item = Uuid>, is_closed: bool) -> impl Iterator<Item = CopyNote> {
    BTreeSet::from_iter(topics)
        .into_iter()
        .map(move |topic| CopyNote::mark(topic, CopyNote::CLOSED, is_closed))
}
