//! Doubts that pass once a copy has caught up with a later moment. The target notes each before the records that bring it, in
//! case the source is lost until then.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shoal_metadata::CopyNote;
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::Instant;
use uuid::Uuid;

use crate::cluster::{Cluster, DOUBTS, TEARS};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// See [`Flow::overtaking_deletions`](crate::flow::Flow::overtaking_deletions).
    Hole,
    /// The copy has passed a gap of compaction, and may not yet have what has replaced those records.
    Replaced,
    /// The source is a standby, and has a flaw or a doubt of its own.
    Inherited,
    /// Likewise, but the doubt is only whether its transactions are whole.
    InheritedTear,
    /// Likewise, but they are unless Kafka's clocks disagree.
    InheritedGuess,
}

/// By topic. Each has its words, and when it last had cause, unless an earlier mirror has left it.
type Noted = BTreeMap<(Doubt, Uuid), (String, Option<Instant>)>;

#[derive(Default)]
pub struct Passing(Mutex<Option<Noted>>);

impl Passing {
    pub async fn note(&self, target: &Cluster, doubt: Doubt, found: BTreeMap<Uuid, String>) -> Result<()> {
        if found.is_empty() {
            return Ok(());
        }
        let mut noted = self.noted(target).await?;
        let new = found
            .iter()
            .filter(|&(&topic, words)| noted.get(&(doubt, topic)).is_none_or(|it| it.0 != *words));
        let new = Vec::from_iter(new.map(|(&topic, words)| doubt.note_on(topic, Some(words.clone()))));
        target.note_if_kept(new).await?;
        noted.extend(found.into_iter().map(|(topic, words)| ((doubt, topic), (words, Some(Instant::now())))));
        Ok(())
    }

    /// Removes those of these topics that have had no cause `since`.
    pub async fn settle(
        &self,
        target: &Cluster,
        doubt: Doubt,
        topics: &BTreeSet<Uuid>,
        since: Instant,
    ) -> Result<()> {
        let mut noted = self.noted(target).await?;
        let mut topics = topics.clone();
        topics.retain(|&topic| noted.get(&(doubt, topic)).is_some_and(|it| it.1 < Some(since)));
        // If the answer is lost, a new cause must note them again.
        noted.extend(topics.iter().map(|&topic| ((doubt, topic), Default::default())));
        target.note_if_kept(topics.iter().map(|&topic| doubt.note_on(topic, None)).collect()).await?;
        noted.retain(|(kind, topic), _| *kind != doubt || !topics.contains(topic));
        Ok(())
    }

    pub async fn words(
        &self,
        target: &Cluster,
        doubts: &[Doubt],
        topics: &BTreeSet<Uuid>,
    ) -> Result<BTreeSet<String>> {
        let noted = self.noted(target).await?;
        let meant =
            noted.iter().filter(|((doubt, topic), _)| doubts.contains(doubt) && topics.contains(topic));
        Ok(meant.map(|(_, (words, _))| words.clone()).collect())
    }

    async fn noted(&self, target: &Cluster) -> Result<MappedMutexGuard<'_, Noted>> {
        let mut noted = self.0.lock().await;
        if noted.is_none() {
            let (notes, mut left) = (target.notes().await?, Noted::new());
            for topic in target.standby_topics().await? {
                for doubt in [Doubt::Hole, Doubt::Replaced].into_iter().chain(Doubt::INHERITED) {
                    if let Some((_, words)) =
                        notes.under(Some(topic), &doubt.note_on(topic, None).name).next()
                    {
                        left.insert((doubt, topic), (words.to_owned(), None));
                    }
                }
            }
            *noted = Some(left);
        }
        Ok(MutexGuard::map(noted, Option::get_or_insert_default))
    }
}

impl Doubt {
    pub const INHERITED: [Self; 3] = [Self::Inherited, Self::InheritedTear, Self::InheritedGuess];

    fn note_on(self, topic: Uuid, text: Option<String>) -> CopyNote {
        let name = match self {
            Self::Hole => format!("{DOUBTS}hole"),
            Self::Replaced => format!("{DOUBTS}replaced"),
            Self::Inherited => format!("{DOUBTS}inherited"),
            Self::InheritedTear => format!("{DOUBTS}{TEARS}/inherited"),
            Self::InheritedGuess => format!("{}/inherited", CopyNote::GUESSED),
        };
        CopyNote { topic: Some(topic), name, text }
    }
}
