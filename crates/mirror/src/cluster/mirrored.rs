//! The topics that are mirrored into a cluster, and what their cuts vouch for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use shoal_base::Offset;
use shoal_cuts::{Candidate, Objection, Upstream, Verdict, judge};
use shoal_metadata::{Alarm, CopiesView, CopyNote, CopyView, Fact, Mirror, Move, Tenure, Term};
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
    /// For each source's cluster and each term, a copy with that term's latest done cut.
    elders: OnceLock<BTreeMap<(String, Term), Uuid>>,
}

impl Mirrored {
    pub(super) fn new(topics: BTreeMap<String, MirroredTopic>, mut view: CopiesView) -> Self {
        topics.values().for_each(|copy| _ = view.topics.entry(copy.id).or_default());
        Self { topics, view, elders: OnceLock::new() }
    }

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

    /// See [`Candidate::elder`].
    fn elder_of(&self, copy: &MirroredTopic) -> Option<&CopyView> {
        let cluster_of = |copy: &MirroredTopic| Mirror::cluster_in(&copy.mirror.source).to_owned();
        let elders = self.elders.get_or_init(|| {
            let mut done =
                Vec::from_iter(self.topics.values().filter_map(|it| Some((self.of(it).done?.id, it))));
            done.sort_by_key(|&(cut, _)| cut);
            done.into_iter().map(|(cut, it)| ((cluster_of(it), cut.term), it.id)).collect()
        });
        let mut siblings = elders.range((cluster_of(copy), Term(0))..=(cluster_of(copy), Term(u64::MAX)));
        let fits = |term| self.view.scopes.get(term).is_some_and(|it| it.has(&copy.name));
        siblings.rfind(|((_, term), _)| fits(term)).map(|(_, elder)| &self.view.topics[elder])
    }

    /// For a copy that has just been made, of a source without ACLs: a time at which an earlier cut shows that its topic did not exist.
    pub fn unborn_by_its_elder(&self, copy: &MirroredTopic) -> Option<i64> {
        let was_copied = self.view.moves.contains_key(&copy.mirror.source);
        let done =
            self.elder_of(copy).filter(|it| it.lost.is_none() && it.cut == it.done && !was_copied)?.done?;
        self.view.saw_all.contains(&done.id.term).then_some(done.unix_ms)
    }

    pub fn candidate<'a>(&'a self, copy: &'a MirroredTopic) -> Candidate<'a> {
        Candidate { name: &copy.name, view: self.of(copy), elder: self.elder_of(copy) }
    }

    /// Whether the topic has been promoted, and its source is in use again.
    pub fn is_called_off(&self, copy: &MirroredTopic) -> bool {
        copy.mirror.is_promoted && self.view.moves.get(&copy.mirror.source) == Some(&Move::CalledOff)
    }

    /// Whether the last cuts of these topics have different scopes.
    pub fn are_apart(&self, selection: &Selection) -> bool {
        let mut scopes =
            self.unpromoted(selection).filter_map(|it| self.view.scopes.get(&self.of(it).cut?.id.term));
        scopes.next().is_some_and(|first| scopes.any(|scope| scope != first))
    }

    /// The chosen topics that a forced promotion speaks for, and those that had been promoted before it. An interrupted run
    /// has promoted some of the former, and those are sealed, and have one of their cuts.
    pub fn promoted_together<'a>(
        &'a self,
        selection: &Selection,
    ) -> (Vec<&'a MirroredTopic>, Vec<&'a MirroredTopic>) {
        let chosen = self.topics.values().filter(|it| selection.has(&it.name));
        let cut_of = |copy: &MirroredTopic| self.of(copy).done.map(|it| it.id);
        let cuts = BTreeSet::from_iter(self.unpromoted(selection).map(cut_of));
        let chosen_cuts = BTreeSet::from_iter(chosen.clone().filter(|it| self.of(it).is_sealed).map(cut_of));
        // Its mirror has gone on without it, up to the cut of a later promotion.
        let is_passed = |it: &MirroredTopic| {
            let latest = self.elder_of(it).and_then(|elder| elder.done).map(|it| it.id);
            cut_of(it).is_some() && cut_of(it) < latest && chosen_cuts.contains(&latest)
        };
        let is_of_it = |it: &&MirroredTopic| {
            self.of(it).is_sealed && if cuts.is_empty() { !is_passed(it) } else { cuts.contains(&cut_of(it)) }
        };
        chosen.partition(|it| !it.mirror.is_promoted || is_of_it(it))
    }

    /// What a forced promotion of the chosen topics holds.
    pub fn forced_verdict(&self, selection: &Selection) -> Verdict {
        self.verdict_of_choice(self.promoted_together(selection).0, selection)
    }

    /// What a backup or a mirror may claim of the chosen topics that exist. [`Cluster::standing`] heeds the deleted ones too.
    pub(super) fn standing_verdict(&self, selection: &Selection) -> Verdict {
        let mut verdict = self.verdict_of_choice(self.unpromoted(selection).collect(), selection);
        let drilled = self.drilled(selection).filter(|it| !self.is_called_off(it));
        verdict.objections.extend(drilled.map(|it| Objection::Flaw(drilled_in_words(&it.name))));
        verdict
    }

    /// A chosen topic whose move was called off lacks what its source has taken since, whatever the cuts of the `copies` say.
    fn verdict_of_choice(&self, copies: Vec<&MirroredTopic>, selection: &Selection) -> Verdict {
        let mut verdict = self.verdict(copies);
        let stale = self.topics.values().filter(|it| selection.has(&it.name) && self.is_called_off(it));
        verdict.objections.extend(stale.map(|it| Objection::Flaw(called_off(&it.name))));
        verdict
    }

    /// What a forced promotion of these would hold.
    pub fn verdict<'a>(&'a self, copies: impl IntoIterator<Item = &'a MirroredTopic>) -> Verdict {
        judge(copies.into_iter().map(|copy| self.candidate(copy)))
    }
}

/// Of a topic whose move [has been called off](Mirrored::is_called_off).
pub(crate) fn called_off(name: &str) -> String {
    format!(
        "{name} was promoted and then reopened at the source, so it gets none of the source's new records: delete it here to have it copied again"
    )
}

pub(crate) fn drilled_in_words(name: &str) -> String {
    format!(
        "{name} was promoted by force, so it gets none of the source's new records: delete it here to have it copied again, or leave it out with --exclude"
    )
}

pub(crate) fn objections(verdict: &Verdict) -> String {
    let shown = Vec::from_iter(verdict.objections.iter().take(3).map(ToString::to_string));
    crate::first_and_count(&shown.join("; "), 1 + verdict.objections.len() - shown.len())
}

impl Cluster {
    /// It fails below cluster version 12.
    pub(crate) async fn mirrored(&self) -> Result<Mirrored> {
        // In this order a topic that is listed as mirrored was so when its cut was read.
        let view = self.copies().await?;
        Ok(Mirrored::new(self.mirrors().await?, view))
    }

    /// Of a source. Kafka has none.
    pub(crate) async fn alarm(&self) -> Result<Alarm> {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Status {
            losses: Losses,
        }
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Losses {
            alarms: Vec<String>,
        }
        let what = "ask for loss alarms";
        if let Some(alarm) = self.needed(what, self.ask_if_known(&Question::Alarm).await)? {
            return Ok(alarm);
        }
        // Earlier releases tell only in their status, whose other parts differ.
        let status: Status = self.needed(what, self.ask_if_known(&Question::Status).await)?;
        Ok(Alarm::gravest(&status.losses.alarms))
    }

    /// Of a source: its topics that are copies, each with [the time](CopyView::unborn_unix_ms) at which its origin did not exist.
    pub(crate) async fn origins(&self) -> Result<BTreeMap<Uuid, Option<i64>>> {
        if self.mirrors_if_any().await?.is_empty() {
            return Ok(BTreeMap::new());
        }
        let mirrored = self.mirrored().await?;
        Ok(mirrored.topics.values().map(|it| (it.id, mirrored.of(it).unborn_unix_ms)).collect())
    }

    /// Of a source. It has no cut unless some of these topics are mirrored into it, and then fails unless they have a valid one.
    pub(crate) async fn upstream(&self, selection: &Selection) -> Result<Upstream> {
        let (mirrors, alarm) = tokio::try_join!(self.mirrors_if_any(), self.alarm())?;
        if mirrors.iter().all(|it| it.mirror.is_promoted || !selection.has(&it.name)) {
            return Ok(Upstream { alarm, ..Upstream::default() });
        }
        let (mirrored, verdict) = self.standing(selection).await.context("the source is a standby")?;
        if !verdict.objections.is_empty() {
            bail!("the source is a standby, where {}", objections(&verdict));
        }
        let parts = mirrored.unpromoted(selection).map(|copy| (copy.id, mirrored.of(copy).part.clone()));
        Ok(Upstream { unix_ms: verdict.unix_ms, parts: parts.collect(), alarm })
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

#[cfg(test)]
mod tests {
    use shoal_metadata::{CopyState, CutHead, CutId};

    use super::*;

    impl Mirrored {
        /// Topics of one source, each with whether it was promoted by force. Their cut has this time.
        pub fn with(topics: &[(&str, bool)], unix_ms: i64) -> Self {
            let mut mirrored = Self::default();
            for (id, &(name, is_promoted)) in (1..).map(Uuid::from_u128).zip(topics) {
                let mirror =
                    Mirror { source: format!("far/{name}"), first_epoch: Default::default(), is_promoted };
                let done = Some(CutHead { id: CutId { term: Term(1), number: 1 }, unix_ms });
                let state = CopyState { is_sealed: is_promoted, ..CopyState::default() };
                mirrored.topics.insert(name.into(), MirroredTopic { name: name.into(), id, mirror });
                mirrored.view.topics.insert(id, CopyView { done, state, ..CopyView::default() });
            }
            mirrored
        }
    }

    /// `journal/bugs/backup-amid-a-drill-passes-for-whole.md`
    #[test]
    fn no_backup_or_further_standby_vouches_for_the_topic_of_a_drill() {
        let (mut mirrored, all) = (Mirrored::with(&[("t", false), ("u", true)], 5), Selection::default());
        assert_eq!(mirrored.standing_verdict(&all).objections, [Objection::Flaw(drilled_in_words("u"))]);
        for apart in ["t", "u"] {
            assert_eq!(
                mirrored.drilled(&Selection { included: vec![apart.into()], ..all.clone() }).count(),
                0
            );
        }
        mirrored.view.moves.insert("far/u".into(), Move::TakenOver);
        assert_eq!(mirrored.standing_verdict(&all).objections, []);
    }

    /// `journal/bugs/reopened-topic-passes-for-copied.md`
    #[test]
    fn a_forced_promotion_does_not_speak_for_an_earlier_one_and_objects_if_that_was_called_off() {
        let mut mirrored = Mirrored::default();
        for (id, name, is_promoted) in [(1, "t", true), (2, "u", false)] {
            let (id, mirror) = (
                Uuid::from_u128(id),
                Mirror { source: name.into(), first_epoch: Default::default(), is_promoted },
            );
            let done = Some(CutHead { id: CutId { term: Term(1), number: 1 }, unix_ms: 5 });
            mirrored.topics.insert(name.into(), MirroredTopic { name: name.into(), id, mirror });
            mirrored.view.topics.insert(id, CopyView { done, ..CopyView::default() });
        }
        let all = Selection::default();
        assert_eq!(
            mirrored.promoted_together(&all),
            (vec![&mirrored.topics["u"]], vec![&mirrored.topics["t"]])
        );
        assert_eq!(mirrored.forced_verdict(&all).objections, []);
        mirrored.view.moves.insert("t".into(), Move::CalledOff);
        assert_eq!(mirrored.forced_verdict(&all).objections, [Objection::Flaw(called_off("t"))]);
        // `journal/bugs/standbys-backup-vouches-for-a-reopened-topic.md`
        assert_eq!(mirrored.standing_verdict(&all), mirrored.forced_verdict(&all));
    }

    /// `journal/bugs/repeated-promotion-objects-to-an-old-deletion.md`
    #[test]
    fn a_repeated_promotion_speaks_only_for_the_last_of_those_that_it_chooses() {
        let mut mirrored = Mirrored::default();
        for (term, name) in [(1, "early"), (2, "late")] {
            let (id, source) = (Uuid::from_u128(term.into()), format!("far/{name}"));
            let mirror = Mirror { source, first_epoch: Default::default(), is_promoted: true };
            let done = Some(CutHead { id: CutId { term: Term(term), number: 1 }, unix_ms: term as i64 });
            let state = CopyState { is_sealed: true, ..CopyState::default() };
            mirrored.topics.insert(name.into(), MirroredTopic { name: name.into(), id, mirror });
            mirrored.view.topics.insert(id, CopyView { done, state, ..CopyView::default() });
            mirrored.view.scopes.insert(Term(term), Default::default());
        }
        assert_eq!(mirrored.forced_verdict(&Selection::default()).unix_ms, Some(2));
        let early = Selection { included: vec!["early".into()], ..Selection::default() };
        assert_eq!(mirrored.forced_verdict(&early).unix_ms, Some(1));
    }
}
