//! Drives a [`Writer`] as `shoal mirror` does, with a pause wherever that waits for an answer.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shoal_base::{Offset, mark};
use shoal_cuts::{
    Answer, Compaction, Copy, End, Outline, Piece, Place, Rivals, Route, Sighting, Sightings, Step, Survey,
    Tails, Upstream, Writer,
};
use shoal_metadata::{Alarm, Purpose, Term};
use uuid::Uuid;

use super::log::{Kind, Log, Outcomes, Record};
use super::site::{COMPACTED, Partition, Request, Topic};
use super::{Actor, Shared, World, pause};
use crate::ms;
use crate::promise::broken;

const WEIGHTS: &[u64] = &[0, 10, 60, 60, 60, 60, 60, 60];
/// What a step counts as for [`Rivals`].
const STEP_MS: u64 = 5;

/// One process.
#[derive(Clone)]
pub struct Mirror {
    world: Shared,
    site: usize,
    session: Rc<RefCell<Option<Rc<Session>>>>,
}

/// What it knows in one term.
pub struct Session {
    world: Shared,
    /// The target. The source is the one before it.
    site: usize,
    term: Term,
    pub writer: RefCell<Writer>,
    /// By the ids of their topics at the source.
    copies: RefCell<BTreeMap<Uuid, Uuid>>,
    /// The ends of the partitions that are attached, each with its copy's id.
    attached: RefCell<BTreeMap<Place, (Uuid, Offset)>>,
    /// Plans are made one at a time.
    is_planning: std::cell::Cell<bool>,
    has_cut: std::cell::Cell<bool>,
    /// The rights are the topics that are hidden.
    sightings: RefCell<Sightings<BTreeSet<Uuid>>>,
}

impl Mirror {
    pub fn new(world: &Shared, site: usize) -> Self {
        Self { world: world.clone(), site, session: Rc::default() }
    }

    pub fn start(world: &Shared, site: usize) -> Vec<Actor> {
        let mirror = Self::new(world, site);
        mirror.helpers().into_iter().chain([Actor::new(WEIGHTS, mirror.follow())]).collect()
    }

    /// Two lanes, the drain, and the plans between the cuts.
    pub fn helpers(&self) -> Vec<Actor> {
        let help = |role| {
            let mirror = self.clone();
            Actor::new(if role == 3 { &[0, 3] } else { WEIGHTS }, async move {
                loop {
                    pause().await;
                    let Some(session) = mirror.session.borrow().clone() else { continue };
                    _ = match role {
                        0 | 1 => session.copy_piece(role).await,
                        2 => session.drain_piece().await,
                        _ => session.send(Request::Beat).await.and(session.plan().await.map(drop)),
                    };
                }
            })
        };
        (0..4).map(help).collect()
    }

    pub async fn take_term(&self, purpose: Purpose) -> Option<Rc<Session>> {
        let (world, site) = (self.world.clone(), self.site);
        let term = world.get().sites[site].take_term(purpose)?;
        let writer =
            Writer::new(term, Default::default(), Vec::new(), BTreeSet::new(), BTreeMap::new()).into();
        let (copies, attached, is_planning, has_cut, sightings) = Default::default();
        let session =
            Rc::new(Session { world, site, term, writer, copies, attached, is_planning, has_cut, sightings });
        let outline = session.plan().await?.outline;
        let (copies, places) = (session.copies_now(&outline), places_of(&outline));
        let moved = session.moved();
        let ends = session.read_each(places, |log| log.end).await.unwrap_or_default();
        session.writer.replace(Writer::new(term, Default::default(), copies, moved, ends));
        self.session.replace(Some(session.clone()));
        Some(session)
    }

    async fn follow(self) {
        loop {
            if let Some(session) = self.take_term(Purpose::Mirror).await {
                while !session.is_displaced() {
                    session.take_cut().await;
                }
            }
            let mut rivals = Rivals::default();
            loop {
                pause().await;
                let World { now, sites, .. } = &*self.world.get();
                let terms = sites[self.site].tenure.map(|tenure| (sites[self.site].term, tenure));
                if rivals.have_left(ms(*now as u64 * STEP_MS), terms.into_iter().collect()) {
                    break;
                }
            }
        }
    }
}

fn places_of(outline: &Outline) -> Vec<Place> {
    outline.iter().flat_map(|(&topic, &count)| (0..count).map(move |index| Place { topic, index })).collect()
}

impl Session {
    pub fn is_displaced(&self) -> bool {
        let site = &self.world.get().sites[self.site];
        site.term != self.term || site.tenure.is_none()
    }

    async fn send(&self, request: Request) -> Option<()> {
        pause().await;
        let outcome = self.world.get().send(self.site, self.term, request);
        pause().await;
        outcome
    }

    fn at_source(&self, place: Place) -> Option<Partition> {
        Some((self.world.get().sites[self.site - 1].with_id(place.topic)?.0, place.index as usize))
    }

    fn copy_of(&self, place: Place) -> Option<(Uuid, usize)> {
        Some((*self.copies.borrow().get(&place.topic)?, place.index as usize))
    }

    fn look_at<T>(&self, copy: Uuid, look: impl FnOnce(&Topic) -> T) -> Option<T> {
        Some(look(self.world.get().sites[self.site].with_id(copy)?.1))
    }

    fn outline(&self) -> Outline {
        let source = &self.world.get().sites[self.site - 1];
        let visible = source.topics.values().filter(|it| !source.hidden.contains(&it.id));
        visible.map(|it| (it.id, it.logs.len() as i32)).collect()
    }

    fn moved(&self) -> BTreeSet<Uuid> {
        self.world.get().sites[self.site].moved()
    }

    /// One whose topic the source did not list goes by its own id.
    fn copies_now(&self, outline: &Outline) -> Vec<Copy> {
        let site = &self.world.get().sites[self.site];
        let copies = site.topics.values().map(|it| Copy {
            id: it.id,
            source: if outline.contains_key(&it.source) { it.source } else { it.id },
            partitions: it.logs.len() as i32,
            has_stage: !it.stages.is_empty(),
            cut: it.view.cut.map(|_| it.view.part.clone()),
            done_unix_ms: it.view.done.map(|it| it.unix_ms),
            is_vouched_for: site.candidate(it).is_vouched_for(),
        });
        let copies = Vec::from_iter(copies);
        self.copies.replace(copies.iter().map(|it| (it.source, it.id)).collect());
        copies
    }

    /// `None` for a standby without a valid cut.
    fn upstream(&self) -> Option<Upstream> {
        let source = &self.world.get().sites[self.site - 1];
        if self.site == 1 || source.is_promoted {
            return Some(Upstream { alarm: source.alarm, ..Upstream::default() });
        }
        let parts = source.topics.values().map(|it| (it.id, it.view.part.clone())).collect();
        Some(Upstream { unix_ms: Some(source.verdict().unix_ms?), parts, ..Upstream::default() })
    }

    async fn plan(&self) -> Option<Survey> {
        while self.is_planning.replace(true) {
            pause().await;
        }
        let survey = self.copy_configs().await;
        if let Some(Survey { outline, .. }) = &survey {
            self.writer.borrow_mut().handle_plan(self.copies_now(outline), self.moved());
        }
        let unread = self.writer.borrow().unread();
        for copy in unread.into_keys() {
            // As the flaw advises.
            let name = self.world.get().sites[self.site].with_id(copy).map(|it| it.0);
            name.into_iter().for_each(|name| self.world.get().sites[self.site].delete_copy(name));
            self.writer.borrow_mut().handle_noted(copy);
        }
        self.is_planning.set(false);
        survey
    }

    async fn copy_configs(&self) -> Option<Survey> {
        let (outline, serial) = (self.outline(), self.world.get().now as u64);
        let compacts = self.world.get().sites[self.site - 1].compacts;
        pause().await;
        let rights = Some(self.world.get().sites[self.site - 1].hidden.clone());
        let sighting = Sighting { unix_ms: serial as i64, topics: outline.keys().copied().collect(), rights };
        let young =
            self.sightings.borrow_mut().handle(sighting, |it, a, b| a.contains(&it) == b.contains(&it));
        let (mut compacted, moved) = (BTreeMap::new(), self.moved());
        for (&source, &partitions) in outline.iter().filter(|(it, _)| !moved.contains(it)) {
            let (name, _) = self.at_source(Place { topic: source, index: 0 })?;
            let present =
                self.world.get().sites[self.site].topics.get(&name).map(|it| (it.source, it.logs.len()));
            if present.is_some_and(|it| it.0 != source) {
                // As the mirror's warning advises.
                self.world.get().sites[self.site].delete_copy(name);
            }
            if present != Some((source, partitions as usize)) {
                self.send(Request::Follow { name, source, partitions: partitions as usize }).await?;
            }
            if let Some(&unix_ms) = young.get(&source).filter(|_| present.is_none()) {
                self.note_unborn(name, source, unix_ms).await?;
            }
            let configs = Compaction { lag_ms: 0, tombstone_life_ms: 0 };
            compacted.extend((name == COMPACTED && compacts).then_some((source, configs)));
        }
        self.send(Request::Configure { serial, compacts }).await?;
        Some(Survey { outline, compacted, upstream: Upstream::default() })
    }

    async fn note_unborn(&self, name: u8, source: Uuid, unix_ms: i64) -> Option<()> {
        let copy = self.world.get().sites[self.site].topics.get(&name)?.id;
        // A standby's new topic may be the copy of an old one.
        let origin = self.world.get().sites[self.site - 1].topics.get(&name)?.view.unborn_unix_ms;
        let Some(origin) = origin.or((self.site == 1).then_some(unix_ms)) else { return Some(()) };
        self.writer.borrow_mut().handle_young([source]);
        self.send(Request::NoteUnborn(copy, unix_ms.min(origin))).await
    }

    /// Of a cut that was begun at that time, and is done.
    fn check_against_alarms(&self, began: i64, vouched: i64, had_cut: bool) {
        let World { history, now, .. } = &*self.world.get();
        let open = history.alarms.iter().find(|(times, _)| times.contains(&began) && times.contains(now));
        let Some(&(_, alarm)) = open.filter(|_| self.site == 1) else { return };
        if had_cut && vouched >= began {
            broken!(Durability, "a cut vouches for a source that has a loss alarm");
        } else if alarm == Alarm::Decisions && self.writer.borrow().due_starts().is_some() {
            broken!(Deletion, "a standby repeats the deletions of a source that has lost decisions");
        }
    }

    /// Each in a request of its own, in any order.
    async fn read_each<T>(&self, places: Vec<Place>, read: fn(&Log) -> T) -> Option<BTreeMap<Place, T>> {
        let (places, mut found) = (self.world.get().dice.several(places.len(), places), BTreeMap::new());
        for place in places {
            pause().await;
            let partition = self.at_source(place)?;
            found.insert(place, read(self.world.get().sites[self.site - 1].log(partition)?));
        }
        Some(found)
    }

    pub async fn take_cut(&self) -> Option<()> {
        pause().await;
        let now = self.world.get().now;
        let waiting = self.world.get().sites[self.site].waiting_commit;
        let (mut commits, mut starts) = (BTreeMap::new(), BTreeMap::new());
        self.writer.borrow_mut().begin_cut(now);
        while !self.is_displaced() {
            pause().await;
            let step = self.writer.borrow().step();
            if let Step::Done { unix_ms } = step {
                self.check_against_alarms(now, unix_ms, self.has_cut.replace(true));
                mark!("standby: a cut is done");
                mark!("standby: a standby's standby has a cut", if self.site == 2);
                return self.delete().await;
            }
            let is_read = matches!(
                step,
                Step::ReadStarts(_) | Step::ReadEnds(_) | Step::ReadLogEnds(_) | Step::AskCoordinators(_)
            );
            let answer = async {
                Some(match step {
                    Step::CopyConfigs => {
                        Answer::Survey(Survey { upstream: self.upstream()?, ..self.plan().await? })
                    }
                    Step::ReadCommits => {
                        commits = self.world.get().sites[self.site - 1].commits.clone();
                        Answer::Done
                    }
                    Step::ReadStarts(places) => {
                        let read = self.read_each(places, |log| log.start).await?;
                        starts = read
                            .iter()
                            .filter_map(|(&place, &start)| Some((self.at_source(place)?, start)))
                            .collect();
                        Answer::Starts(read)
                    }
                    Step::ReadEnds(places) | Step::ReadLogEnds(places) => {
                        Answer::Ends(self.read_each(places, |log| End { offset: log.end, epoch: 0 }).await?)
                    }
                    Step::AskCoordinators(places) => self.ask_coordinators(places).await?,
                    Step::ListPartitions => Answer::Outline(self.outline()),
                    Step::LookAtCopies => {
                        self.writer.borrow_mut().handle_deletions(&self.outline());
                        Answer::Joined(self.attached.borrow().keys().map(|&place| (place, 0)).collect())
                    }
                    Step::RecordCut(cut) => {
                        if self.site == 2 {
                            starts = self.world.get().sites[1].source_starts.clone();
                        }
                        self.send(Request::RecordCut(cut, starts.clone())).await.map(|()| Answer::Done)?
                    }
                    Step::WriteCommits(cut, _) => {
                        for (&group, &made) in &commits {
                            self.send(Request::Commit { cut, group, made }).await?;
                        }
                        Answer::Done
                    }
                    Step::FinishCut(cut) => {
                        self.send(Request::FinishCut(cut, waiting)).await.map(|()| Answer::Done)?
                    }
                    Step::Done { .. } | Step::BeginAgain => return None,
                })
            };
            match answer.await {
                Some(answer) => self.writer.borrow_mut().handle(answer),
                None => {
                    (is_read && self.writer.borrow_mut().handle_deletions(&self.outline())).then_some(())?
                }
            }
        }
        None
    }

    async fn ask_coordinators(&self, places: Vec<Place>) -> Option<Answer> {
        let [mut open, mut undecided, mut committing] = [const { BTreeSet::new() }; 3];
        // The coordinators answer before, among or after the leaders.
        let questions = Vec::from_iter(places.into_iter().map(Some).chain([None]).filter(|_| self.site == 1));
        let questions = self.world.get().dice.several(questions.len(), questions);
        for question in questions {
            pause().await;
            match question.map(|place| self.at_source(place)) {
                Some(partition) => open.extend(self.world.get().open_in(partition?)),
                None => (committing, undecided) = self.world.get().told(),
            }
        }
        Some(Answer::Committing(&(&open - &undecided) | &committing, self.upstream()?))
    }

    async fn delete(&self) -> Option<()> {
        let due = self.writer.borrow().due_starts();
        for (cut, (place, start)) in due.into_iter().flat_map(|(cut, it)| std::iter::repeat(cut).zip(it)) {
            let (copy, index) = self.copy_of(place)?;
            self.send(Request::RaiseStart { cut, copy, index, start }).await?;
            self.if_still(place, copy, |writer| writer.handle_start(place, start));
        }
        let trims = self.writer.borrow().due_trims();
        for (place, start) in trims {
            let (copy, index) = self.copy_of(place)?;
            self.send(Request::TrimStage { copy, index, start }).await?;
            self.if_still(place, copy, |writer| writer.handle_trimmed(place, start));
        }
        Some(())
    }

    /// An answer about a copy that has been replaced meanwhile is dropped.
    fn if_still<T>(&self, place: Place, copy: Uuid, tell: impl FnOnce(&mut Writer) -> T) -> Option<T> {
        (self.copy_of(place)?.0 == copy).then(|| tell(&mut self.writer.borrow_mut()))
    }

    async fn attach(&self, place: Place, copy: Uuid) -> Option<()> {
        let index = place.index as usize;
        let stage =
            self.look_at(copy, |it| it.stages.get(index).map_or((0, 0), |log| (log.start, log.end)))?;
        pause().await;
        let (copy_start, copy_end) = self.look_at(copy, |it| (it.logs[index].start, it.logs[index].end))?;
        pause().await;
        let tails = Tails { copy_start, copy_end, stage_start: stage.0, stage_end: stage.1 };
        self.if_still(place, copy, |writer| writer.handle_attached(place, tails))?;
        self.attached.borrow_mut().insert(place, (copy, tails.end()));
        Some(())
    }

    /// One round of one of two lanes.
    async fn copy_piece(&self, lane: u8) -> Option<()> {
        self.attached.borrow_mut().retain(|&place, it| self.copy_of(place).is_some_and(|now| now.0 == it.0));
        let unattached = BTreeSet::from_iter(self.writer.borrow().unattached());
        self.attached.borrow_mut().retain(|place, _| !unattached.contains(place));
        let is_behind = |place: &Place| match self.attached.borrow().get(place) {
            Some(&(_, end)) => self.at_source(*place).is_some_and(|partition| {
                self.world.get().sites[self.site - 1].log(partition).is_some_and(|log| end < log.end)
            }),
            None => self
                .copy_of(*place)
                .is_some_and(|(copy, index)| self.look_at(copy, |it| index < it.logs.len()) == Some(true)),
        };
        let all = places_of(&self.outline()).into_iter().chain(unattached);
        let ours = all
            .filter(|it| (it.topic.as_u128() >> 8).wrapping_add(it.topic.as_u128()) % 2 == u128::from(lane));
        let behind = Vec::from_iter(ours.filter(is_behind));
        let place = self.world.get().dice.pick_any(behind)?;
        let (copy, index) = self.copy_of(place)?;
        let Some((_, from)) = self.attached.borrow().get(&place).copied() else {
            return self.attach(place, copy).await;
        };
        let (records, has_gap) = self.read_piece(self.at_source(place)?, copy, from)?;
        let (end, entries) =
            (records[records.len() - 1].offset + 1, records.iter().filter_map(Record::entry).collect());
        pause().await;
        let writing = async {
            let route =
                self.if_still(place, copy, |it| it.route(Piece { place, from, has_gap, entries }))??;
            let log_end = if let Route::Stage { log_end } = route { log_end } else { from };
            if route == (Route::Stage { log_end: 0 }) {
                self.send(Request::MakeStage(copy)).await?;
            }
            self.send(Request::Write { copy, index, is_staged: route != Route::Copy, log_end, records })
                .await?;
            self.if_still(place, copy, |writer| writer.handle_stored(place, route, end))
        };
        match writing.await {
            Some(()) => self.attached.borrow_mut().insert(place, (copy, end)).map(drop),
            None => self.attached.borrow_mut().remove(&place).map(drop),
        }
    }

    /// As a flow prepares it, and with whether the source lacked any of its offsets.
    fn read_piece(&self, partition: Partition, copy: Uuid, from: Offset) -> Option<(Vec<Record>, bool)> {
        let World { dice, sites, history, .. } = &mut *self.world.get();
        let (source, ours) = (sites[self.site - 1].log(partition)?, sites[self.site].with_id(copy)?.1);
        let ours = || ours.whole(partition.1).filter(|it| it.offset < from);
        let mut records = Vec::from_iter(source.from(from).iter().copied().take(dice.between(1, 8) as usize));
        if records.is_empty() {
            records.push(Record::made_up(source.end - 1, Kind::Filler, 0));
        }
        let is_free = |offset: &Offset| records.iter().all(|it| it.offset != *offset);
        let free = Vec::from_iter((from..records[records.len() - 1].offset).filter(is_free));
        let has_gap = !free.is_empty() || records.iter().any(|it| it.written == 0);
        if from < source.start && !Outcomes::of(ours()).open.is_empty() {
            mark!("standby: a hole is met amid a transaction");
            records.retain(|it| it.offset > from);
            records.insert(0, Record::made_up(from, Kind::AbortAll, 0));
        } else if partition.0 == COMPACTED {
            let Outcomes { committed, open } = Outcomes::of(&source.records);
            let undecided = open.values().flatten().filter(|it| it.offset < from);
            let theirs = BTreeSet::from_iter(committed.iter().chain(undecided).map(|it| it.key));
            // A value whose marker lies beyond the gap counts too.
            let is_committed =
                |it: &&Record| it.work.is_some_and(|work| history.works[work].committed.is_some());
            let values = ours().filter(is_committed).filter(|it| !it.is_tombstone);
            let mut live = BTreeMap::from_iter(values.map(|it| (it.key, it.offset)));
            for tombstone in Outcomes::of(ours()).committed.iter().filter(|it| it.is_tombstone) {
                live.retain(|&key, &mut offset| key != tombstone.key || tombstone.offset < offset);
            }
            // A key whose tombstone only lacks its marker may need no other, and has left no offset free.
            let open = Vec::from_iter(Outcomes::of(ours()).open.into_values().flatten());
            let mut missed = Vec::from_iter(live.keys().filter(|key| !theirs.contains(key)));
            missed.sort_by_key(|&key| {
                open.iter().any(|it| it.is_tombstone && it.key == *key && live[key] < it.offset)
            });
            let missed = free.iter().zip(missed);
            records.extend(missed.map(|(&offset, &key)| Record::made_up(offset, Kind::Plain, key)));
            records.sort_by_key(|it| it.offset);
        }
        Some((records, has_gap))
    }

    async fn drain_piece(&self) -> Option<()> {
        let drainable = Vec::from_iter(self.writer.borrow().drainable());
        let (place, log_end) = self.world.get().dice.pick_any(drainable)?;
        let ((copy, index), most) = (self.copy_of(place)?, self.world.get().dice.between(1, 20) as usize);
        let draining = async {
            let read = |it: &Topic| it.stages[index].from(log_end).iter().copied().take(most).collect();
            let mut records: Vec<Record> = self.look_at(copy, read)?;
            (!records.is_empty()).then_some(())?;
            pause().await;
            records.truncate(
                self.if_still(place, copy, |it| it.admit(place, records.iter().map(Record::entry)))?,
            );
            let Some(end) = records.last().map(|it| it.offset + 1) else { return Some(log_end) };
            self.send(Request::Write { copy, index, is_staged: false, log_end, records }).await.map(|()| end)
        };
        let end = draining.await.or_else(|| self.look_at(copy, |it| it.logs[index].end))?;
        self.if_still(place, copy, |writer| writer.handle_stored(place, Route::Copy, end))
    }
}
