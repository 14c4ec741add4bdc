//! One term of a mirror, of `--once` or of a planned promotion. It drives a [`Writer`], which makes the decisions.
//!
//! A flow fills the copies and their stages (`intake`), the stages are drained (`drain`), and cuts are taken (`cutting`).

mod cutting;
mod drain;
mod following;
mod intake;
mod rewinds;
mod youth;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use shoal_cuts::{Copy, Place, Writer};
use shoal_metadata::{CutScope, Fact, Purpose, Term};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

pub(crate) use self::cutting::Cutting;
pub(crate) use self::drain::PARTITIONS_A_MOVE;
pub(crate) use self::intake::{Intake, LOST, MADE_UP};
use self::intake::{flaw_of, place_of};
use crate::catalog::{Outline, Selection};
use crate::cluster::{Cluster, Staged};
use crate::ends::{Key, Sink};
use crate::flow::{Flow, LASTING, Progress};
use crate::mirror::Mirror;
use crate::plan::Plan;
use crate::verify::{Audit, LostMarkers, audit};

/// A rival takes over after five times as long.
const BETWEEN_BEATS: Duration = Duration::from_secs(2);
const BETWEEN_PLANS: Duration = Duration::from_secs(2);
pub(crate) const DISPLACED: &str = "another mirror, restore or promotion has taken these topics over";

pub(crate) struct Session {
    purpose: Purpose,
    source: Arc<Cluster>,
    /// It writes under the term.
    pub target: Arc<Cluster>,
    selection: Selection,
    /// Plans are made one at a time, so a later one has a higher serial and newer configs.
    planning: Mutex<(Mirror, youth::Sightings)>,
    /// The last, and when it was made.
    plan: RefCell<(Rc<Plan>, Instant)>,
    /// The source's topics that have their copies.
    outline: RefCell<Outline>,
    /// Also of the copies whose topics are gone from the source.
    keys: RefCell<BTreeMap<Place, Key>>,
    intake: Arc<Intake>,
    flow: Flow,
    /// Since when each has failed, and how it last did.
    failed_drains: RefCell<BTreeMap<Key, (Instant, String)>>,
    failed_cut: RefCell<Option<String>>,
    /// The partitions that may have missed a tombstone, and have yet to be compared with the source.
    unaudited: RefCell<BTreeSet<Key>>,
    lost_markers: Mutex<LostMarkers>,
}

impl Session {
    /// Takes a term for the copies that the plan has found, and makes those that are lacking. Records flow from then on.
    pub async fn begin(mirror: &Mirror, plan: &Plan, purpose: Purpose) -> Result<Self> {
        Self::begin_after(mirror, plan, purpose, |_, _| true).await
    }

    /// Likewise, but it ends only those terms that `may_end` allows.
    pub async fn begin_after(
        mirror: &Mirror,
        plan: &Plan,
        purpose: Purpose,
        may_end: impl Fn(Term, Purpose) -> bool,
    ) -> Result<Self> {
        let target = mirror
            .target
            .take_term_from(purpose, &Vec::from_iter(plan.held().map(|it| it.0.id)), may_end)
            .await?;
        let (source, selection) = (mirror.source.clone(), mirror.planner.options.selection.clone());
        let mut planning = mirror.writing_to(target.clone());
        let mut sightings = youth::Sightings::default();
        let planned = async {
            target.note_facts(flaws_of_earlier_releases(plan)).await?;
            planning.follow_topics(&mut sightings).await
        };
        let plan = match planned.await {
            Ok(plan) => plan,
            Err(error) => {
                target.end_term().await;
                return Err(error);
            }
        };

        // A partition whose end is not told only loses its first copy's way past the stage.
        let keys = plan.mirrored();
        let ends = keys.iter().zip(source.ends_now(&keys, false).await);
        let ends = ends.filter_map(|(key, end)| Some((place_of(key), end.ok()?))).collect();
        let scope = CutScope { included: selection.included.clone(), excluded: selection.excluded.clone() };
        let writer = Writer::new(target.term(), scope, copies_of(&plan), promoted_of(&plan), ends);
        let intake = Intake::new(Staged::new(target.clone(), &plan.target), writer);
        let (outline, keys, failed_drains, failed_cut) = Default::default();
        let session = Self {
            flow: Flow::start(source.clone(), intake.clone()),
            lost_markers: Mutex::default(),
            // An earlier mirror may have ended before it had compared them.
            unaudited: BTreeSet::from_iter(plan.compacted()).into(),
            plan: (Rc::default(), Instant::now()).into(),
            planning: (planning, sightings).into(),
            purpose,
            source,
            target,
            selection,
            outline,
            keys,
            intake,
            failed_drains,
            failed_cut,
        };
        session.adopt(plan).await;
        Ok(session)
    }

    /// Gives the copies the source's topics, configs and rights.
    pub async fn plan(&self) -> Result<Rc<Plan>> {
        let (planning, sightings) = &mut *self.planning.lock().await;
        let plan = self.adopt(planning.follow_topics(sightings).await?).await;
        let unread = self.intake.writer().unread();
        for (topic, index) in unread {
            let name = plan.target.topics.values().find(|it| it.id == topic).map_or("", |it| &it.name);
            let words = format!(
                "the source deleted {name} before its last records were copied, so transactions may be here in part: delete that copy"
            );
            self.target.note_facts(vec![Fact::Flaw { topic, index, words: Some(words) }]).await?;
            self.intake.writer().handle_noted(topic);
        }
        Ok(plan)
    }

    /// Configs, rights and new topics do not wait for a cut that is stuck.
    async fn plan_if_due(&self) -> Result<()> {
        let is_due = self.plan.borrow().1.elapsed() >= BETWEEN_PLANS;
        if is_due { self.plan().await.map(drop) } else { Ok(()) }
    }

    pub fn last_plan(&self) -> Rc<Plan> {
        self.plan.borrow().0.clone()
    }

    async fn adopt(&self, plan: Plan) -> Rc<Plan> {
        let plan = Rc::new(plan);
        self.intake.staged.learn(&plan.target);
        self.intake.barred_epochs().extend(plan.barred_epochs());
        for (key, end) in self.flow.source_ends() {
            self.intake.tell(&key, |writer, place| writer.handle_source_end(place, end));
        }
        self.intake.writer().handle_plan(copies_of(&plan), promoted_of(&plan));
        self.intake.writer().handle_young(plan.young.iter().copied());
        self.keys.replace(plan.held_keys().into_iter().map(|key| (place_of(&key), key)).collect());
        let topics = plan.copies.values().map(|(topic, _)| topic).chain(plan.moves.deleted.values());
        self.outline.replace(Outline(topics.map(|it| (it.id, it.partitions)).collect()));
        self.flow.copy(plan.mirrored().into_iter().map(|key| (key, None)));
        self.plan.replace((plan.clone(), Instant::now()));
        // No flow attaches a copy whose topic is gone, but its stage is still drained.
        let is_orphan = |place: &Place| !plan.outline.0.contains_key(&place.topic);
        let orphans = Vec::from_iter(self.intake.writer().unattached().filter(is_orphan));
        if !orphans.is_empty() {
            self.intake.tails(&Vec::from_iter(orphans.into_iter().filter_map(|it| self.key_of(it)))).await;
        }
        plan
    }

    fn key_of(&self, place: Place) -> Option<Key> {
        self.keys.borrow().get(&place).cloned()
    }

    /// Does the work while it drains the stages and keeps the term. It fails once the term is lost.
    pub async fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = self.keep_term() => Err(anyhow!(DISPLACED)),
            never = self.keep_draining() => match never {},
        }
    }

    async fn keep_term(&self) {
        let (term, mut before) = (self.target.term(), None);
        loop {
            sleep(BETWEEN_BEATS).await;
            let plan = self.last_plan();
            let Ok(view) = self.target.copies().await else { continue };
            // Another command may also have made a copy first.
            let holder = |id: Uuid| view.topics.get(&id).filter(|it| it.ends.is_empty()).map(|it| it.term);
            if self.target.is_displaced(&view)
                || plan.held().any(|it| holder(it.0.id).is_some_and(|it| it != Some(term)))
            {
                return;
            }
            if before.replace(view.terms[&term]) == before {
                _ = self.target.beat().await;
            }
        }
    }

    /// Any of these whose stage holds a batch that its copy lacks.
    pub fn undrained<'a>(&self, keys: &'a [Key]) -> Option<&'a Key> {
        let staged = BTreeMap::from_iter(self.intake.writer().undrained());
        keys.iter().find(|key| staged.contains_key(&place_of(key)))
    }

    /// Compares with the source the partitions that may have missed a tombstone or a marker. Gives their flaws, which the target notes.
    pub async fn audit(&self) -> Result<Vec<String>> {
        self.unaudited.borrow_mut().extend(self.flow.take_doubts());
        self.unaudited.borrow_mut().retain(|key| self.key_of(place_of(key)).as_ref() == Some(key));
        let mirrored = self.last_plan().mirrored();
        let mut all = self.lost_markers.lock().await.search(&self.source, &self.target, &mirrored).await?;
        // A comparison that finds nothing removes a partition's flaw, and must not remove that of a made-up tombstone.
        let made_up = self.intake.made_up.lock().await.clone();
        let is_due = |key: &&Key| !all.contains_key(key) && !made_up.contains_key(key);
        let keys = Vec::from_iter(self.unaudited.borrow().iter().filter(is_due).cloned());
        let audited = audit(&self.source, &self.target, &keys).await;
        let made_up = self.intake.made_up.lock().await;
        let meanwhile = keys.iter().filter(|key| made_up.contains_key(key));
        self.target.note_facts(meanwhile.map(|key| flaw_of(key, true)).collect()).await?;
        drop(made_up);
        let Audit { flaws, postponed } = audited?;
        self.unaudited.borrow_mut().retain(|key| keys.binary_search(key).is_err() || postponed.contains(key));
        all.extend(flaws);
        ensure!(
            postponed.is_empty() || !all.is_empty(),
            "the copy of {} is behind, and cannot be compared yet",
            postponed[0]
        );
        Ok(all.into_values().collect())
    }

    fn note_drain(&self, key: Key, trouble: Option<String>) {
        let mut failed = self.failed_drains.borrow_mut();
        let since = failed.remove(&key).map_or_else(Instant::now, |(since, _)| since);
        failed.extend(trouble.map(|words| (key, (since, words))));
    }

    pub fn progress(&self) -> Progress {
        let mut progress = self.flow.progress();
        progress.lag += self.intake.writer().staged_offsets();
        self.failed_drains.borrow_mut().retain(|key, _| self.key_of(place_of(key)).as_ref() == Some(key));
        for (key, (_, words)) in
            self.failed_drains.borrow().iter().filter(|(_, it)| it.0.elapsed() >= LASTING)
        {
            progress.troubles.entry(words.clone()).or_default().push(key.to_string());
        }
        progress
    }
}

/// They made up no tombstones, so no cut vouches for their compacted copies until an [audit](Session::audit) has removed these.
fn flaws_of_earlier_releases(plan: &Plan) -> Vec<Fact> {
    let keys = plan.keys(|topic, copy| {
        let view = plan.target.of(copy);
        topic.is_compacted()
            && !copy.mirror.is_promoted
            && view.cut.is_none()
            && view.term.is_none()
            && view.flaws.is_empty()
    });
    let flaws = keys.iter().map(|key| {
        let words = format!("{key} may keep deleted keys, until the mirror has compared it with its source");
        Fact::Flaw { topic: key.topic.copy_id, index: key.index as u32, words: Some(words) }
    });
    flaws.collect()
}

fn copies_of(plan: &Plan) -> Vec<Copy> {
    let copies = plan.held().map(|(copy, source, partitions)| {
        let (view, is_vouched_for) = (plan.target.of(copy), plan.target.candidate(copy).is_vouched_for());
        let done_unix_ms = view.done.map(|it| it.unix_ms);
        let cut = view.cut.map(|_| view.part.clone());
        Copy {
            id: copy.id,
            source,
            partitions,
            has_stage: view.stage.is_some(),
            cut,
            done_unix_ms,
            is_vouched_for,
        }
    });
    copies.collect()
}

fn promoted_of(plan: &Plan) -> BTreeSet<Uuid> {
    let promoted = plan.copies.values().filter(|(_, copy)| copy.mirror.is_promoted).map(|(topic, _)| topic);
    promoted.chain(plan.moves.deleted.values()).map(|topic| topic.id).collect()
}
