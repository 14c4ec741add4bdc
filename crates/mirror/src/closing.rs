//! A source that is a Shoal is *closed* before a promotion, so that it acknowledges nothing that would be left behind.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::future::join_all;
use kafka_protocol::ResponseError::{ClusterAuthorizationFailed, InvalidRequest};
use shoal_client::{BrokerId, Error, Target};
use shoal_metadata::CopyNote;
use shoal_status::Question;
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
        let has_heard = async |broker| {
            let answer = self.client.ask_once(Target::Broker(BrokerId(broker)), &Question::IsCurrent).await;
            matches!(answer, Ok(true)).then_some(broker)
        };
        let ask = |keys: Vec<Key>| async move {
            let located = self.locate(&keys).await;
            let leaders = BTreeSet::from_iter(located.iter().flatten().map(|it| it.server));
            let heard = join_all(leaders.into_iter().map(has_heard)).await;
            let checked = located.into_iter().map(|it| match heard.contains(&Some(it?.server)) {
                true => Ok(()),
                false => Err("its leader has not heard that it is closed".into()),
            });
            checked.collect()
        };
        self.insist(keys, ask).await.map(|_| None)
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
