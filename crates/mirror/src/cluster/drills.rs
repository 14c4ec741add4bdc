//! The topics of drills. Such a topic is no copy from its forced promotion until it has been copied again, and a cut covers that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use shoal_base::LeaderEpoch;
use shoal_cuts::{Objection, Verdict};
use shoal_metadata::{CopiesView, Mirror, Move};
use shoal_status::{MirroredTopic, Question};
use tokio::time::sleep;
use uuid::Uuid;

use super::{Cluster, Mirrored};
use crate::catalog::Selection;

/// So long a standby's mirror is given to copy a deleted topic again, or to show by a cut that it will not.
const MIRRORS_TURN_MS: i64 = 10_000;
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
pub(crate) const LACKS_A_TOPIC: &str =
    "the topic of a drill has been deleted, and no mirror has copied it again or taken a cut meanwhile";

/// The sources of the drills' topics that a standby lacks, each with the time at which that was first seen.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<String, i64>);

impl Absences {
    /// Objects unless the cut began after the deletions, since only then would its mirror have made those copies.
    /// Gives since when such a cut is awaited. The standby was read before `unix_ms`.
    fn judge(&mut self, lacking: BTreeSet<&String>, unix_ms: i64, verdict: &mut Verdict) -> Option<i64> {
        self.0 = lacking.into_iter().map(|it| (it.clone(), *self.0.get(it).unwrap_or(&unix_ms))).collect();
        let since = self.0.values().copied().max().filter(|&since| verdict.unix_ms <= Some(since))?;
        verdict.objections.push(Objection::Flaw(LACKS_A_TOPIC.into()));
        Some(since)
    }
}

/// A topic of a mirror's source that is itself a copy, or has been one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Relayed {
    /// The epoch that its promotion began, which is above all earlier ones.
    promoted_in: Option<LeaderEpoch>,
    /// It is a drill's, and the mirror also chooses topics that the source still follows.
    is_beside_copies: bool,
    /// When a drill promoted it.
    drilled_unix_ms: Option<i64>,
}

impl Relayed {
    /// Whether a copy whose last cut has this time stands for what the topic was before a drill.
    pub fn has_left(self, cut_unix_ms: Option<i64>) -> bool {
        cut_unix_ms.zip(self.drilled_unix_ms).is_some_and(|(cut, drilled)| cut <= drilled)
    }

    /// The first epoch of the batches that such a copy must not get. The topic had the `highest` before this was read.
    pub fn barred_epoch(self, highest: LeaderEpoch, cut_unix_ms: Option<i64>) -> Option<LeaderEpoch> {
        match self.promoted_in {
            // A drill may promote it before the next look.
            None => Some(highest.next()),
            promoted_in => promoted_in.filter(|_| self.is_beside_copies || self.has_left(cut_unix_ms)),
        }
    }
}

impl Mirrored {
    /// Whether it was promoted by force, and is not known to have been taken over.
    pub fn may_be_drilled(&self, copy: &MirroredTopic) -> bool {
        (copy.mirror.is_promoted && self.of(copy).is_sealed)
            && self.view.moves.get(&copy.mirror.source) != Some(&Move::TakenOver)
    }

    /// Such topics among the chosen ones, beside chosen ones of their source that are still mirrored.
    pub fn drilled<'a>(&'a self, selection: &'a Selection) -> impl Iterator<Item = &'a MirroredTopic> {
        let followed = self.followed_clusters(selection);
        self.topics.values().filter(move |it| {
            (self.may_be_drilled(it) && selection.has(&it.name))
                && followed.contains(Mirror::cluster_in(&it.mirror.source))
        })
    }

    /// The sources of such topics that have been deleted, and have no copy again. Their names are not known.
    fn deleted_drills(&self, selection: &Selection) -> BTreeSet<&String> {
        let followed = self.followed_clusters(selection);
        let copied = BTreeSet::from_iter(self.topics.values().map(|it| &it.mirror.source));
        let deleted = self.view.moves.iter().filter(|(_, it)| **it == Move::DeletedAfterForce).map(|it| it.0);
        deleted.filter(|it| followed.contains(Mirror::cluster_in(it)) && !copied.contains(it)).collect()
    }

    fn followed_clusters<'a>(&'a self, selection: &'a Selection) -> BTreeSet<&'a str> {
        self.unpromoted(selection).map(|it| Mirror::cluster_in(&it.mirror.source)).collect()
    }

    fn relayed(&self, selection: &Selection) -> BTreeMap<Uuid, Relayed> {
        let ids_in = |selection| BTreeSet::from_iter(self.drilled(selection).map(|it| it.id));
        let all = Selection::default();
        let (beside_chosen, drilled) = (ids_in(selection), ids_in(&all));
        let relayed = self.topics.values().map(|it| {
            let promoted_in = it.mirror.is_promoted.then_some(it.mirror.first_epoch);
            let drilled_unix_ms = self.of(it).promoted_unix_ms.filter(|_| drilled.contains(&it.id));
            (
                it.id,
                Relayed { promoted_in, is_beside_copies: beside_chosen.contains(&it.id), drilled_unix_ms },
            )
        });
        relayed.collect()
    }
}

impl Cluster {
    /// Of a standby: its copies, and what a backup or a mirror of the chosen ones may claim of their source.
    pub(crate) async fn standing(&self, selection: &Selection) -> Result<(Mirrored, Verdict)> {
        let mut awaited = None;
        loop {
            let mirrored = self.mirrored().await?;
            let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
            let (mut verdict, lacking) =
                (mirrored.standing_verdict(selection), mirrored.deleted_drills(selection));
            let since = self.absences.lock().expect("nobody panics with the lock").judge(
                lacking,
                unix_ms,
                &mut verdict,
            );
            awaited = awaited.or(since);
            if verdict.objections.is_empty() || awaited.is_none_or(|it| it + MIRRORS_TURN_MS < unix_ms) {
                return Ok((mirrored, verdict));
            }
            sleep(BETWEEN_LOOKS).await;
        }
    }

    /// Of a source, by the ids of its topics. One that is being deleted may be missing.
    pub(crate) async fn relayed(&self, selection: &Selection) -> Result<BTreeMap<Uuid, Relayed>> {
        // In this order the seal of a topic that is listed as promoted is seen.
        let mut topics = self.mirrors_if_any().await?;
        let view: Option<CopiesView> = match topics.iter().any(|it| it.mirror.is_promoted) {
            true => {
                self.needed("ask about the promoted topics", self.ask_if_known(&Question::Copies).await)?
            }
            false => None,
        };
        topics.retain(|it| view.as_ref().is_none_or(|view| view.topics.contains_key(&it.id)));
        let topics = topics.into_iter().map(|it| (it.name.clone(), it)).collect();
        Ok(Mirrored::new(topics, view.unwrap_or_default()).relayed(selection))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn only(name: &str) -> Selection {
        Selection { included: vec![name.into()], ..Selection::default() }
    }

    /// `journal/bugs/first-backup-after-a-drill-passes-for-whole.md`
    #[test]
    fn only_a_cut_after_its_deletion_vouches_for_a_standby_without_a_drills_topic() {
        let (mut absences, all) = (Absences::default(), Selection::default());
        let mut objects = |topics: &[_], cut, now| {
            let mut mirrored = Mirrored::with(topics, cut);
            mirrored.view.moves.insert("far/u".into(), Move::DeletedAfterForce);
            let mut verdict = mirrored.standing_verdict(&all);
            absences.judge(mirrored.deleted_drills(&all), now, &mut verdict);
            !verdict.objections.is_empty()
        };
        let (without, with) = ([("t", false)], [("t", false), ("u", false)]);
        assert!(objects(&without, 5, 10) && objects(&without, 9, 20));
        assert!(!objects(&without, 11, 30), "the source no longer has it");
        assert!(!objects(&with, 11, 40));
        assert!(objects(&without, 45, 50), "a second drill needs a cut of its own");
    }

    /// `journal/bugs/next-standby-keeps-the-records-of-a-drill.md`
    #[test]
    fn a_further_standby_is_barred_from_what_a_drill_writes() {
        let (all, u) = (Selection::default(), Uuid::from_u128(2));
        let barred = |it: &Mirrored, selection, cut| {
            it.relayed(selection)[&u].barred_epoch(LeaderEpoch(20), cut).map(|it| it.0)
        };
        let (mut mirrored, apart) = (Mirrored::with(&[("t", false), ("u", true)], 5), only("u"));
        mirrored.view.topics.get_mut(&u).unwrap().state.promoted_unix_ms = Some(7);
        mirrored.topics.get_mut("u").unwrap().mirror.first_epoch = LeaderEpoch(15);
        assert_eq!(barred(&Mirrored::with(&[("t", false), ("u", false)], 5), &apart, None), Some(21));
        assert_eq!(barred(&mirrored, &all, None), Some(15));
        assert_eq!(
            [Some(5), None, Some(9)].map(|cut| barred(&mirrored, &apart, cut)),
            [Some(15), None, None]
        );
        mirrored.view.moves.insert("far/u".into(), Move::TakenOver);
        assert_eq!(barred(&mirrored, &all, Some(5)), None);
    }
}
