//! The topics that are mirrored into a cluster, and what their cuts vouch for.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use shoal_base::Offset;
use shoal_cuts::{Candidate, Upstream, Verdict, judge};
use shoal_metadata::{CopiesView, CopyNote, CopyView, Fact, Tenure, Term};
use shoal_status::{MirroredTopic, Question};
use uuid::Uuid;

use super::Cluster;
use crate::catalog::Selection;
use crate::ends::Key;

#[derive(Default)]
pub(crate) struct Mirrored {
    /// By name, and also those that have been promoted.
    pub topics: BTreeMap<String, MirroredTopic>,
    /// It has each of those.
    pub view: CopiesView,
}

impl Mirrored {
    pub fn of(&self, copy: &MirroredTopic) -> &CopyView {
        &self.view.topics[&copy.id]
    }

    pub fn unpromoted<'a>(&'a self, selection: &'a Selection) -> impl Iterator<Item = &'a MirroredTopic> {
        self.topics.values().filter(|it| !it.mirror.is_promoted && selection.has(&it.name))
    }

    /// The terms that hold any of these copies.
    pub fn holders(&self, copies: &BTreeSet<Uuid>) -> BTreeMap<Term, Tenure> {
        let terms = copies.iter().filter_map(|copy| self.view.topics.get(copy)?.term);
        terms.filter_map(|term| Some((term, *self.view.terms.get(&term)?))).collect()
    }

    /// See [`Candidate::elder`]. Only a copy without a done cut of its own has one.
    pub fn elder_of(&self, copy: &MirroredTopic) -> Option<&CopyView> {
        let cluster_of = |copy: &MirroredTopic| copy.mirror.source.split('/').next().map(str::to_owned);
        let would_name_it = |view: &&CopyView| {
            view.done
                .and_then(|done| self.view.scopes.get(&done.id.term))
                .is_some_and(|it| it.has(&copy.name))
        };
        self.of(copy).done.is_none().then_some(())?;
        let siblings =
            self.topics.values().filter(|it| cluster_of(it) == cluster_of(copy)).map(|it| self.of(it));
        siblings.filter(would_name_it).max_by_key(|view| view.done.map(|done| done.id))
    }

    /// Whether the last cuts of these topics have different scopes.
    pub fn are_apart(&self, selection: &Selection) -> bool {
        let mut scopes =
            self.unpromoted(selection).filter_map(|it| self.view.scopes.get(&self.of(it).cut?.id.term));
        scopes.next().is_some_and(|first| scopes.any(|scope| scope != first))
    }

    /// What a forced promotion of these would hold.
    pub fn verdict<'a>(&'a self, copies: impl IntoIterator<Item = &'a MirroredTopic>) -> Verdict {
        let candidate = |copy: &'a MirroredTopic| Candidate {
            name: &copy.name,
            view: self.of(copy),
            elder: self.elder_of(copy),
        };
        judge(copies.into_iter().map(candidate))
    }
}

pub(crate) fn objections(verdict: &Verdict) -> String {
    let shown = Vec::from_iter(verdict.objections.iter().take(3).map(ToString::to_string));
    crate::first_and_count(&shown.join("; "), 1 + verdict.objections.len() - shown.len())
}

impl Cluster {
    /// It fails below cluster version 12.
    pub(crate) async fn mirrored(&self) -> Result<Mirrored> {
        // In this order a topic that is listed as mirrored was so when its cut was read.
        let (mut view, topics) = (self.copies().await?, self.mirrors().await?);
        topics.values().for_each(|copy| _ = view.topics.entry(copy.id).or_default());
        Ok(Mirrored { topics, view })
    }

    /// Of a source. It is empty unless some of these topics are mirrored into it, and then fails unless they have a valid cut.
    pub(crate) async fn upstream(&self, selection: &Selection) -> Result<Upstream> {
        if self.mirrors_if_any().await?.iter().all(|it| it.mirror.is_promoted || !selection.has(&it.name)) {
            return Ok(Upstream::default());
        }
        let mirrored = self.mirrored().await.context("the source is a standby")?;
        let verdict = mirrored.verdict(mirrored.unpromoted(selection));
        if !verdict.objections.is_empty() {
            bail!("the source is a standby, where {}", objections(&verdict));
        }
        let parts = mirrored.unpromoted(selection).map(|copy| (copy.id, mirrored.of(copy).part.clone()));
        Ok(Upstream { unix_ms: verdict.unix_ms, parts: parts.collect() })
    }

    /// Of a source: the names of the topics that may keep records for a group which their configs would let go.
    pub(crate) async fn holding_topics(&self) -> Result<BTreeSet<String>> {
        let (what, mut mirrors) = ("ask about the promoted topics", self.mirrors_if_any().await?);
        if mirrors.iter().any(|it| it.mirror.is_promoted) {
            let view: Option<CopiesView> = self.needed(what, self.ask_if_known(&Question::Copies).await)?;
            let notes: Vec<CopyNote> = match view {
                None => self.needed(what, self.ask_if_known(&Question::CopyNotes).await)?,
                Some(_) => Vec::new(),
            };
            let views = view.unwrap_or_default().topics.into_iter();
            let renewed = views.filter(|(_, it)| it.renewed_unix_ms.is_some()).map(|(id, _)| id);
            let noted = notes.iter().filter(|it| it.name == CopyNote::UNREAD).filter_map(|it| it.topic);
            let renewed = BTreeSet::from_iter(renewed.chain(noted));
            mirrors.retain(|it| !it.mirror.is_promoted || renewed.contains(&it.id));
        }
        Ok(mirrors.into_iter().map(|it| it.name).collect())
    }

    /// Each of these partitions has been compared with its source.
    pub(crate) async fn note_flaws(&self, keys: &[Key], flaws: &BTreeMap<Key, String>) -> Result<()> {
        let noted = self.copies().await?.topics;
        let changed = keys.iter().filter_map(|key| {
            let (topic, index, words) = (key.topic.copy_id, key.index as u32, flaws.get(key));
            (noted.get(&topic)?.flaws.get(&index) != words).then(|| Fact::Flaw {
                topic,
                index,
                words: words.cloned(),
            })
        });
        self.note_facts(changed.collect()).await
    }

    /// Where the source's records end in these promoted partitions.
    pub(crate) async fn ends_at_promotion(&self, keys: &[Key]) -> Result<Vec<Offset>> {
        let mirrored = self.mirrored().await?;
        for key in keys {
            mirrored.topics.get(&key.topic.text).with_context(|| format!("{key} has just been deleted"))?;
        }
        // Release 0.3.0 did not note them. The logs tell them too, until retention has passed those offsets.
        let copy_of = |key: &Key| &mirrored.topics[&key.topic.text];
        let told = self.ends_of_epochs(keys, |key| copy_of(key).mirror.first_epoch.0 - 1).await?;
        let noted = |key: &Key| mirrored.of(copy_of(key)).ends.get(key.index as usize).copied();
        Ok(keys.iter().zip(told).map(|(key, told)| noted(key).unwrap_or(told)).collect())
    }
}
