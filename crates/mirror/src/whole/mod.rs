//! A flow into a cluster that may be promoted at any moment, and must then have each transaction whole or not at all.
//!
//! Nothing in a log names a transaction's other partitions. But its records all lie before any ends that are asked for after
//! one of its markers was read. So markers are [held](gate), and each *round* asks for the ends, waits until all partitions have
//! been read that far, and writes in an [order] in which no marker precedes a record of its transaction. Those with several
//! markers are [noted](ties) first, and a forced promotion [completes](completing) them.
//!
//! A backlog that is too long for this is written as it comes, after the target has noted that. So is a commit of which
//! the source cannot tell whether it has all its markers, if the target keeps notes. These are [tears].

mod completing;
mod gate;
mod order;
mod passing;
mod queue;
mod tears;
#[cfg(test)]
mod tests;
mod ties;
mod unchecked;
mod watching;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use shoal_base::Offset;
use shoal_metadata::CopyNote;
use tokio::time::{Instant, sleep, sleep_until};
use uuid::Uuid;

use self::gate::Gate;
use self::order::{Order, order};
use self::passing::Doubt;
use self::queue::Queue;
use self::tears::{Tear, Torn};
pub(crate) use self::ties::Owed;
use self::ties::{LINGERING, Tie, place_of};
use self::unchecked::Unchecked;
use crate::catalog::{Outline, Selection};
use crate::cluster::Cluster;
use crate::ends::Key;
use crate::flow::{Deletions, Flow, PATIENCE, Progress};
use crate::horizon::Horizon;
use crate::mirror::first_and_count;
use crate::verify::audit;

const TICK: Duration = Duration::from_millis(10);
/// Each may cost a look at every partition, and an entry in the target's metadata.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
const BACKOFF: Duration = Duration::from_millis(200);
/// A failover on either side is over by then.
const LASTING: Duration = Duration::from_secs(10);
/// A backlog has ended once the copy is no further behind.
const CAUGHT_UP: Duration = Duration::from_secs(1);
const TIES_A_NOTE: usize = 100;
const UNNOTED: &str = "a commit waits for its producer's next transaction to end, since the source cannot tell them apart; \
                       see `shoal raise-version` here";
const AWAITED: &str = "no transaction is committed here until its copy has caught up";

pub struct WholeFlow {
    source: Arc<Cluster>,
    gate: Arc<Gate>,
    pub flow: Flow,
    /// The copies whose topics are gone from the source. What was made of their records still comes.
    pub orphans: RefCell<BTreeSet<Uuid>>,
    /// In order.
    keys: RefCell<Vec<Key>>,
    /// If the keys follow the source: the topics that are meant, and those of them that were known then.
    known: RefCell<Option<(Selection, Outline)>>,
    noted: RefCell<Noted>,
    trouble: RefCell<Option<Trouble>>,
    /// A commit waits only because the target cannot note a doubt.
    lacks_notes: Cell<bool>,
}

/// The notes that are ours to remove.
#[derive(Default)]
struct Noted {
    /// Those that earlier mirrors have left are among them.
    is_read: bool,
    /// Each with when its markers were first seen to have all been written.
    ties: BTreeMap<String, (Vec<Tie>, Option<Instant>)>,
    torn: BTreeMap<Tear, Torn>,
    unchecked: Vec<Key>,
}

struct Trouble {
    since: Instant,
    keys: Vec<Key>,
    words: String,
}

impl WholeFlow {
    /// Markers are written only while [`Self::run`] or [`Self::catch_up`] is awaited.
    pub fn start(source: Arc<Cluster>, target: Arc<Cluster>) -> Self {
        let (orphans, keys, known, noted, trouble, lacks_notes) = Default::default();
        let gate = Arc::new(Gate::new(source.clone(), target));
        let flow = Flow::start(source.clone(), gate.clone());
        Self { flow, orphans, source, gate, keys, known, noted, trouble, lacks_notes }
    }

    /// These partitions and no others, for ever. They were chosen among those of the `outline`.
    pub fn follow(&self, keys: &[Key], selection: &Selection, outline: &Outline) {
        self.known.replace(Some((selection.clone(), outline.clone())));
        self.copy(keys, std::iter::repeat(None));
    }

    fn copy(&self, keys: &[Key], goals: impl Iterator<Item = Option<Offset>>) {
        assert!(keys.is_sorted());
        self.flow.copy(keys.iter().cloned().zip(goals));
        self.gate.held().queues.retain(|key, _| keys.binary_search(key).is_ok());
        self.keys.replace(keys.to_vec());
    }

    /// Copies at least up to these ends, and further if a transaction that has a marker before them needs that.
    /// It then repeats the `deletions`, whose horizon must lie before them.
    pub async fn catch_up(
        &self,
        keys: &[Key],
        deletions: &Deletions,
        ends: &[Offset],
        mut report: impl FnMut(Progress),
    ) -> Result<()> {
        self.copy(keys, ends.iter().copied().map(Some));
        let copying = async {
            self.flow.reach_goals(&mut report).await?;
            let mut left = self.held_ends();
            if !left.is_empty() {
                self.copy(keys, std::iter::repeat(None));
            }
            let (mut least, mut since) = (Offset::MAX, Instant::now());
            while let Some((first, _)) = left.first() {
                if since.elapsed() > PATIENCE {
                    let (keys, words) = match self.trouble.take() {
                        Some(Trouble { keys, words, .. }) => (keys, words),
                        None if self.lacks_notes.get() => (vec![first.clone()], UNNOTED.into()),
                        None => (
                            vec![first.clone()],
                            "a transaction lacks some of its markers at the source".into(),
                        ),
                    };
                    bail!(
                        "cannot copy {}: {words}",
                        first_and_count(keys.first().unwrap_or(first), keys.len())
                    );
                }
                sleep(TICK).await;
                let held = self.gate.held();
                let lag = |(key, end): &(Key, Offset)| end - held.queues.get(key).map_or(0, |it| it.written);
                left.retain(|it| lag(it) > 0);
                let lag = left.iter().map(lag).fold(0, Offset::saturating_add);
                if lag < least {
                    (least, since) = (lag, Instant::now());
                }
            }
            // Open transactions may keep it from ever being shown whole.
            while !self.noted.borrow().is_whole() && since.elapsed() < LASTING {
                self.copy(keys, std::iter::repeat(None));
                sleep(BETWEEN_ROUNDS).await;
            }
            Ok(())
        };
        tokio::select! {
            copied = copying => copied?,
            never = self.run() => match never {},
        }
        self.copy(keys, ends.iter().copied().map(Some));
        self.flow.repeat(deletions);
        self.flow.finish(report).await?;
        let mut finished = self.take_finished_ties();
        let last = self.noted.borrow().ties.values().filter_map(|&(_, since)| since).max();
        if let Some(last) = last {
            sleep_until(last + LINGERING).await;
            finished.extend(self.take_finished_ties());
        }
        self.gate.target.note_if_kept(finished).await
    }

    /// Gives whether these have any doubt that would pass, and the topics that are mirrored into the source.
    pub async fn look_for_doubts(&self, keys: &[Key]) -> Result<(bool, BTreeSet<Uuid>)> {
        let mirrored = self.gate.inherit_flaws(keys).await?;
        let (Gate { passing, target, .. }, topics) = (&*self.gate, copies_of(keys));
        let with_orphans = &topics | &self.orphans.borrow();
        let holes = passing.words(target, &[Doubt::Hole], &with_orphans).await?;
        let inherited = passing.words(target, &Doubt::INHERITED, &topics).await?;
        Ok((!holes.is_empty() || !inherited.is_empty() || self.may_lack_successors(keys).await?, mirrored))
    }

    /// Whether any of these may lack the records for which the source has compacted others.
    pub async fn may_lack_successors(&self, keys: &[Key]) -> Result<bool> {
        let Gate { passing, target, .. } = &*self.gate;
        Ok(!passing.words(target, &[Doubt::Replaced], &copies_of(keys)).await?.is_empty())
    }

    /// The copy has all that its source had after a [look](Self::look_for_doubts) that began at `looked`. And it has
    /// repeated the deletions that had overtaken it by `overtaken`.
    pub async fn settle_doubts(&self, keys: &[Key], looked: Instant, overtaken: Instant) -> Result<()> {
        let (Gate { passing, target, .. }, topics) = (&*self.gate, copies_of(keys));
        // An orphan keeps these, since it gets nothing that would mend it.
        for doubt in Doubt::INHERITED.into_iter().chain([Doubt::Replaced]) {
            passing.settle(target, doubt, &topics, looked).await?;
        }
        let with_orphans = &topics | &self.orphans.borrow();
        passing.settle(target, Doubt::Hole, &with_orphans, overtaken).await
    }

    /// Compares these with their source, and those that [may have missed a tombstone](Flow::take_doubts). Gives their flaws,
    /// and the source's own. Those that must be compared again stay `doubted`.
    pub async fn audit(&self, doubted: &mut BTreeSet<Key>) -> Result<Vec<String>> {
        doubted
            .extend(self.flow.take_doubts().into_iter().chain(self.noted.borrow_mut().unchecked.drain(..)));
        doubted.retain(|key| self.has(key));
        let all = copies_of(&self.keys.borrow());
        let inherited = self.gate.passing.words(&self.gate.target, &Doubt::INHERITED, &all).await?;
        if doubted.is_empty() {
            return Ok(inherited.into_iter().collect());
        }
        let (target, keys) = (&self.gate.target, Vec::from_iter(doubted.iter().cloned()));
        let compared = Vec::from_iter(keys.iter().cloned().zip(target.ends(&keys).await?));
        let flaws = audit(&self.source, target, &keys).await?;
        *doubted = self.gate.unchecked.settle(target, &compared).await?;
        Ok(flaws.into_values().chain(inherited).collect())
    }

    /// Those of an [audit](Self::audit)'s findings that say only that the source has gone by Kafka's clocks.
    pub async fn inherited_guesses(&self) -> Result<BTreeSet<String>> {
        let all = copies_of(&self.keys.borrow());
        self.gate.passing.words(&self.gate.target, &[Doubt::InheritedGuess], &all).await
    }

    pub fn progress(&self) -> Progress {
        let mut progress = self.flow.progress();
        for key in self.holding().iter().filter(|_| self.lacks_notes.get()) {
            progress.troubles.entry(UNNOTED.into()).or_default().push(key.to_string());
        }
        let held = self.gate.held();
        progress.lag += held.queues.values().map(|it| (it.tail.bounds.end - it.written) as u64).sum::<u64>();
        if let Some(Trouble { since, keys, words }) = &*self.trouble.borrow()
            && since.elapsed() > LASTING
            && !keys.is_empty()
        {
            progress
                .troubles
                .entry(words.clone())
                .or_insert_with(|| keys.iter().map(Key::to_string).collect());
        }
        progress
    }

    pub async fn run(&self) -> Infallible {
        while let Err(error) = self.adopt_notes().await {
            self.suffer(self.holding(), format!("{error:#}")).await;
        }
        let (mut doubted, mut unknowable) = Default::default();
        loop {
            if self.holding().is_empty() && self.noted.borrow().is_whole() {
                self.note(self.take_finished_ties()).await;
            } else {
                doubted = self.round(&doubted, &mut unknowable).await;
            }
            sleep(BETWEEN_ROUNDS).await;
        }
    }

    /// Takes and gives the [doubted](Order::doubted) producers, and keeps since when each has been `unknowable`.
    async fn round(&self, doubted: &BTreeSet<i64>, unknowable: &mut BTreeMap<i64, Instant>) -> BTreeSet<i64> {
        self.gate.held().round += 1;
        let told = self.source.ask_coordinators(doubted).await;
        let since = |id| unknowable.get(&id).copied().unwrap_or_else(Instant::now);
        *unknowable = told.unknowable.iter().map(|&id| (id, since(id))).collect();
        let is_overdue = |since: &Instant| since.elapsed() > LASTING;
        let is_due = unknowable.values().any(is_overdue);
        let are_kept = if is_due { self.gate.target.notes().await.ok().map(|it| it.are_kept) } else { None };
        self.lacks_notes.set(are_kept == Some(false));
        let overdue = unknowable.extract_if(.., |_, since| are_kept == Some(true) && is_overdue(since));
        let overdue = overdue.map(|(id, _)| id).collect();
        // Their commits wait no longer.
        if let notes @ [_, ..] = &self.tear_topics_of(Tear::Unsure, &overdue)[..] {
            self.note(notes.to_vec()).await;
        }
        let settled = &told.settled | &overdue;
        let ends = self.source_ends().await;
        let planned = self.await_reading(ends.clone(), false).await.then(|| {
            let held = self.gate.held();
            order(&held.queues, held.round, &settled)
        });
        let Some(Order { steps, ties, doubted, guessed }) = planned.flatten() else {
            self.copy_backlog().await;
            return BTreeSet::new();
        };
        let mut notes = self.take_finished_ties();
        notes.extend(self.tear_topics_of(Tear::Guessed, &guessed));
        for ties in ties.chunks(TIES_A_NOTE) {
            let name =
                format!("{}{:016x}", CopyNote::TIES, getrandom::u64().expect("the system has randomness"));
            let text = serde_json::to_string(ties).expect("our own types always encode");
            self.noted.borrow_mut().ties.insert(name.clone(), (ties.to_vec(), None));
            notes.push(CopyNote { topic: None, name, text: Some(text) });
        }
        self.note(notes).await;
        for step in steps {
            if !self.write(&step).await {
                break;
            }
        }
        self.review_torn(ends).await;
        doubted
    }

    /// Gives the notes by which these producers' topics count as torn, until what they have open has ended.
    fn tear_topics_of(&self, tear: Tear, producers: &BTreeSet<i64>) -> Vec<CopyNote> {
        if producers.is_empty() {
            return Vec::new();
        }
        let is_touched = |queue: &Queue| {
            let committed = queue.commits().map(|it| it.marker.producer.id);
            committed.chain(queue.open.keys().copied()).any(|id| producers.contains(&id))
        };
        let topics = BTreeSet::from_iter(
            self.gate.held().queues.iter().filter(|(_, it)| is_touched(it)).map(|(key, _)| key.topic.copy_id),
        );
        self.noted.borrow_mut().tear(tear, &topics)
    }

    /// Of every partition that the source had when this was called.
    async fn source_ends(&self) -> Vec<(Key, Offset)> {
        let mut first = None;
        while let Some((selection, _)) = self.known.clone().into_inner() {
            match self.source.outline(&selection).await {
                Ok(now) => {
                    let first: &mut Outline = first.get_or_insert_with(|| now.clone());
                    first.0.retain(|topic, _| now.0.contains_key(topic));
                    if self.known.borrow().as_ref().is_some_and(|(_, known)| known.has_all_of(first)) {
                        break;
                    }
                    self.suffer(self.holding(), "its transactions wait for new topics to be copied".into())
                        .await;
                }
                Err(error) => self.suffer(self.holding(), format!("{error:#}")).await,
            }
        }
        let (mut keys, mut ends) = (self.keys.borrow().clone(), Vec::new());
        loop {
            let mut told = self.source.ends_now(&keys, false).await.into_iter();
            keys.retain(|key| match told.next() {
                Some(Ok(end)) => {
                    ends.push((key.clone(), end));
                    false
                }
                _ => self.has(key),
            });
            if keys.is_empty() {
                return ends;
            }
            self.suffer(keys.clone(), AWAITED.into()).await;
        }
    }

    /// False if they cannot all be held. Of a `backlog`, it writes what is held meanwhile.
    async fn await_reading(&self, mut ends: Vec<(Key, Offset)>, is_backlog: bool) -> bool {
        loop {
            if is_backlog {
                self.write_unguarded().await;
            }
            {
                let queues = &self.gate.held().queues;
                ends.retain(|(key, end)| {
                    self.has(key) && queues.get(key).map_or(0, |it| it.tail.bounds.end) < *end
                });
                if ends.is_empty() {
                    self.trouble.take();
                    return true;
                }
                if !is_backlog && ends.iter().any(|(key, _)| queues.get(key).is_some_and(|it| it.wants_room))
                {
                    return false;
                }
            }
            self.tell(ends.iter().map(|(key, _)| key.clone()).collect(), AWAITED.into());
            sleep(TICK).await;
        }
    }

    async fn copy_backlog(&self) {
        loop {
            let (ends, began) = (self.source_ends().await, Instant::now());
            self.await_reading(ends, true).await;
            if began.elapsed() < CAUGHT_UP {
                return self.gate.held().unguarded.clear();
            }
        }
    }

    async fn write_unguarded(&self) {
        let ends = self.held_ends();
        let new =
            &BTreeSet::from_iter(ends.iter().map(|(key, _)| key.topic.copy_id)) - &self.gate.held().unguarded;
        let notes = self.noted.borrow_mut().tear(Tear::Backlog, &new);
        self.note(notes).await;
        self.gate.held().unguarded.extend(new);
        self.write(&ends).await;
    }

    /// No backlog has been copied since the source had these ends.
    async fn review_torn(&self, ends: Vec<(Key, Offset)>) {
        for tear in Tear::ALL {
            let torn =
                self.noted.borrow_mut().torn.get_mut(&tear).map(|it| (it.topics.clone(), it.whole_at.take()));
            let Some((topics, horizon)) = torn else { continue };
            let (mut horizon, ends) = horizon.unwrap_or_else(|| (Horizon::at(ends.clone()), ends.clone()));
            horizon.review(&self.source, &self.gate.target, |key| self.has(key)).await;
            let is_held_up = horizon.awaited().is_some() && horizon.since.elapsed() > CAUGHT_UP;
            let is_only_unsure = tear == Tear::Backlog && is_held_up && self.has_unknowable_at(&ends).await;
            if is_only_unsure {
                let notes = self.noted.borrow_mut().tear(Tear::Unsure, &topics);
                self.note(notes).await;
            }
            if horizon.awaited().is_none() || is_only_unsure {
                self.note(topics.into_iter().map(|topic| tear.note_on(topic, false)).collect()).await;
                self.noted.borrow_mut().torn.remove(&tear);
            } else {
                self.noted.borrow_mut().torn.insert(tear, Torn { topics, whole_at: Some((horizon, ends)) });
            }
        }
    }

    /// Whether the copy has reached these ends, with an open transaction before them of which the source cannot tell.
    async fn has_unknowable_at(&self, ends: &[(Key, Offset)]) -> bool {
        let mut producers = BTreeSet::new();
        for (key, end) in ends.iter().filter(|(key, _)| self.has(key)) {
            let held = self.gate.held();
            let Some(queue) = held.queues.get(key).filter(|it| *end <= it.written) else { return false };
            producers
                .extend(queue.open.values().filter(|it| it.offsets.start < *end).map(|it| it.producer.id));
        }
        !self.source.ask_coordinators(&producers).await.unknowable.is_empty()
    }

    /// False if some partition has been given up, or must begin again.
    async fn write(&self, goals: &[(Key, Offset)]) -> bool {
        let is_left = |(key, goal): &(Key, _)| {
            self.gate.held().queues.get(key).is_some_and(|it| it.holds_before(*goal))
        };
        let mut has_failed = false;
        while goals.iter().any(is_left) {
            let (keys, mut words): (Vec<_>, Vec<_>) = self.gate.write_held(goals).await.into_iter().unzip();
            let Some(words) = words.pop() else { continue };
            // Another mirror may just have been quicker.
            if std::mem::replace(&mut has_failed, true) {
                self.suffer(keys.clone(), words).await;
            }
            self.flow.attach_again(&self.gate.review(&keys).await);
        }
        self.trouble.take();
        let held = self.gate.held();
        goals.iter().all(|(key, goal)| held.queues.get(key).is_some_and(|it| *goal <= it.tail.bounds.end))
    }

    async fn note(&self, notes: Vec<CopyNote>) {
        while let Err(error) = self.gate.target.note_if_kept(notes.clone()).await {
            self.suffer(self.holding(), format!("{error:#}")).await;
        }
        self.trouble.take();
    }

    /// Takes over those of an earlier mirror of the same topics.
    async fn adopt_notes(&self) -> Result<()> {
        let (notes, mirrors) = (self.gate.target.notes().await?, self.gate.target.mirrors().await?);
        let ours = copies_of(&self.keys.borrow());
        let mirrored =
            BTreeSet::from_iter(mirrors.values().filter(|it| !it.mirror.is_promoted).map(|it| it.id));
        let (anothers, mut noted) = (&mirrored - &ours, self.noted.borrow_mut());
        let is_ours =
            |ties: &[Tie]| ties.iter().flat_map(|it| &it.parts).all(|it| !anothers.contains(&it.place.0));
        let ties = Tie::all_in(&notes).filter(|(_, ties)| is_ours(ties));
        noted.ties.extend(ties.map(|(name, ties)| (name, (ties, None))));
        for tear in Tear::ALL {
            noted.tear(tear, &ours.iter().copied().filter(|&it| notes.has(Some(it), &tear.name())).collect());
        }
        noted.unchecked =
            self.keys.borrow().iter().filter(|key| unchecked::is_noted(&notes, key)).cloned().collect();
        noted.is_read = true;
        Ok(())
    }

    /// The removals of the notes whose markers have all been written, and which have [lingered](LINGERING).
    fn take_finished_ties(&self) -> Vec<CopyNote> {
        let (mut noted, keys, held) = (self.noted.borrow_mut(), self.keys.borrow(), self.gate.held());
        let written = |key| (place_of(key), held.queues.get(key).map_or(0, |it| it.written));
        let written =
            HashMap::<_, _>::from_iter(keys.iter().take_while(|_| !noted.ties.is_empty()).map(written));
        let finished = noted.ties.extract_if(.., |_, (ties, since)| {
            let mut parts = ties.iter().flat_map(|it| &it.parts);
            parts.all(|it| written.get(&it.place).is_none_or(|&end| it.marker < end))
                && since.get_or_insert_with(Instant::now).elapsed() >= LINGERING
        });
        finished.map(|(name, _)| CopyNote { topic: None, name, text: None }).collect()
    }

    fn has(&self, key: &Key) -> bool {
        self.keys.borrow().binary_search(key).is_ok()
    }

    /// How far the partitions that hold any batch have been read.
    fn held_ends(&self) -> Vec<(Key, Offset)> {
        let queues = &self.gate.held().queues;
        queues
            .iter()
            .filter(|(_, it)| !it.is_empty())
            .map(|(key, it)| (key.clone(), it.tail.bounds.end))
            .collect()
    }

    fn holding(&self) -> Vec<Key> {
        self.held_ends().into_iter().map(|(key, _)| key).collect()
    }

    fn tell(&self, keys: Vec<Key>, words: String) {
        let since = self.trouble.take().map_or_else(Instant::now, |it| it.since);
        self.trouble.replace(Some(Trouble { since, keys, words }));
    }

    async fn suffer(&self, keys: Vec<Key>, words: String) {
        self.tell(keys, words);
        sleep(BACKOFF).await;
    }
}

impl Noted {
    fn is_whole(&self) -> bool {
        self.is_read && self.torn.is_empty()
    }

    /// Gives the notes that say so.
    fn tear(&mut self, tear: Tear, topics: &BTreeSet<Uuid>) -> Vec<CopyNote> {
        if !topics.is_empty() {
            let torn = self.torn.entry(tear).or_default();
            torn.topics.extend(topics);
            torn.whole_at = None;
        }
        topics.iter().map(|&topic| tear.note_on(topic, true)).collect()
    }
}

fn copies_of(keys: &[Key]) -> BTreeSet<Uuid> {
    keys.iter().map(|key| key.topic.copy_id).collect()
}
