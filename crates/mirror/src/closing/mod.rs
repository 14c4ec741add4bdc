//! A source is *closed* before a promotion, so that it acknowledges nothing that would be left behind.
//!
//! A Shoal then refuses writes and commits. [Kafka](kafka) refuses only writes.

mod kafka;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kafka_protocol::ResponseError::{ClusterAuthorizationFailed, InvalidRequest};
use shoal_client::Error;
use shoal_metadata::Closure;
use shoal_status::Question;
use uuid::Uuid;

pub(crate) use self::kafka::leave_out_closing;
use crate::catalog::{Catalog, Selection};
use crate::cluster::Cluster;
use crate::ends::{Key, Name};

const LEFT_BEHIND: &str = "What a client still writes or commits there stays behind: take its rights away, and then run \
                           `shoal mirror verify`";

pub(crate) struct Closing<'a> {
    pub source: &'a Cluster,
    /// It remembers the configs that Kafka's topics had.
    pub target: &'a Cluster,
    /// The operator accepts a source that cannot be closed.
    pub may_stay_open: bool,
}

impl Closing<'_> {
    /// Closes these partitions' topics. If they cannot be, and may stay open, it gives a warning that says so.
    pub async fn close(&self, keys: &[Key]) -> Result<Option<String>> {
        let Some(why) = self.try_to_close(keys).await? else { return Ok(None) };
        ensure!(
            self.may_stay_open,
            "the source cannot be closed, since {why}. What a forgotten client wrote there would stay behind; \
             add --leave-source-open to accept that"
        );
        Ok(Some(cannot_close(why)))
    }

    /// Gives the reason if they cannot be closed.
    async fn try_to_close(&self, keys: &[Key]) -> Result<Option<&'static str>> {
        let (source, topics) = (self.source, topics_of(keys));
        if source.is_kafka().await {
            return Ok(
                (!self.close_kafka(&topics).await?).then_some("this user lacks AlterConfigs on its topics")
            );
        }
        match source.set_closure(ids_of(&topics), Closure::Closed).await {
            Err(error) if why_not(&error).is_some() => return Ok(why_not(&error)),
            outcome => source.needed("close the topics", outcome)?,
        }
        source.await_leaders(keys).await?;
        source.await_coordinators("the topics are closed").await.map(|()| None)
    }

    /// Undoes a closing, also one that has failed.
    pub async fn open(&self, keys: &[Key]) -> Result<()> {
        let (source, topics) = (self.source, topics_of(keys));
        if source.is_kafka().await {
            return self.open_kafka(&topics).await;
        }
        match source.set_closure(ids_of(&topics), Closure::Open).await {
            Err(error) if why_not(&error).is_some() => Ok(()),
            outcome => source.needed("open the topics again", outcome),
        }
    }

    /// Of those that are not simply open, by their ids at the source.
    pub async fn closures(&self, keys: &[Key]) -> Result<BTreeMap<Uuid, Closure>> {
        match self.source.is_kafka().await {
            true => self.closures_at_kafka(&topics_of(keys)).await,
            false => self.source.closures().await,
        }
    }
}

impl Cluster {
    /// Lets the topics that a promotion elsewhere has closed take writes and commits again. Gives their names.
    ///
    /// Kafka's get back the configs that their copies at the `target` remember.
    ///
    /// The target notes that their moves are called off, and so are those of deleted topics that the selection names in full.
    pub async fn reopen(&self, target: &Self, selection: &Selection) -> Result<Vec<String>> {
        let catalog = self.catalog(selection, false).await?;
        selection.check_names(self.role(), catalog.topics.keys())?;
        let opened = self.open_closed(target, &catalog).await?;
        if !std::ptr::eq(self, target) {
            let (mirrors, named) = (target.mirrors().await?, selection.included.iter().map(|it| it.trim()));
            let is_gone = |name: &&str| !mirrors.contains_key(*name);
            let names = opened.iter().map(String::as_str).chain(named.filter(is_gone));
            let sources = names.filter_map(|name| Some(catalog.source_of(catalog.topics.get(name)?)));
            target.call_off(sources.collect(), true).await?;
        }
        Ok(opened)
    }

    async fn open_closed(&self, target: &Self, catalog: &Catalog) -> Result<Vec<String>> {
        if !self.is_kafka().await {
            let (mut topics, closures) = (catalog.topics.clone(), self.closures().await?);
            topics.retain(|_, topic| closures.get(&topic.id) == Some(&Closure::Closed));
            let opened = self.set_closure(topics.values().map(|it| it.id).collect(), Closure::Reopened).await;
            return self.needed("open the topics again", opened).map(|()| topics.into_keys().collect());
        }
        ensure!(
            !target.is_kafka().await,
            "name Kafka with --from, and the cluster that has its copies with --bootstrap"
        );
        let (mirrors, copies) = (target.mirrors().await?, target.copies().await?.topics);
        let name_of = |(name, topic): (&String, _)| {
            let copy = mirrors.get(name).filter(|copy| catalog.is_copied_as(topic, copy));
            Name { text: name.clone(), source_id: topic.id, copy_id: copy.map_or(Uuid::max(), |it| it.id) }
        };
        let (all, closing) = (
            Vec::from_iter(catalog.topics.iter().map(name_of)),
            Closing { source: self, target, may_stay_open: false },
        );
        let closures = closing.closures_at_kafka(&Vec::from_iter(&all)).await?;
        let closed =
            Vec::from_iter(all.iter().filter(|it| closures.get(&it.source_id) == Some(&Closure::Closed)));
        for Name { text, copy_id, .. } in &closed {
            ensure!(
                copies.get(copy_id).is_some_and(|it| it.source_limit.is_some()),
                "no copy here remembers the configs of {text}; set its compression.type and max.message.bytes at Kafka, or add --exclude {text}"
            );
        }
        closing.open_kafka(&closed).await?;
        Ok(closed.iter().map(|it| it.text.clone()).collect())
    }

    pub(crate) async fn is_kafka(&self) -> bool {
        matches!(self.client.ask::<Vec<i32>>(&Question::Coordinators).await, Err(Error::Unsupported(_)))
    }
}

pub(crate) fn cannot_close(why: &str) -> String {
    format!("the source cannot be closed, since {why}. {LEFT_BEHIND}")
}

/// If the error says that no Shoal's topic can be closed by this user.
fn why_not(error: &Error) -> Option<&'static str> {
    match error.code()? {
        InvalidRequest => Some("it lacks cluster version 11"),
        ClusterAuthorizationFailed => Some("this user lacks Alter on that cluster"),
        _ => None,
    }
}

fn topics_of(keys: &[Key]) -> Vec<&Name> {
    BTreeSet::from_iter(keys.iter().map(|key| &*key.topic)).into_iter().collect()
}

fn ids_of(topics: &[&Name]) -> BTreeSet<Uuid> {
    topics.iter().map(|it| it.source_id).collect()
}
