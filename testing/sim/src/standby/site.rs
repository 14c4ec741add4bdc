//! A cluster in the model, and the rules by which a standby's brokers take a mirror's requests.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{Offset, mark};
use shoal_cuts::{Candidate, Promoted, Verdict, is_to_be_copied, judge};
use shoal_metadata::{Alarm, CopyView, Cut, CutHead, CutId, Move, Purpose, Tenure, Term};
use uuid::Uuid;

use super::log::{Log, Record};
use super::{Shared, World, pause};
use crate::promise::broken;

pub const INPUT: u8 = 0;
pub const PLAIN: u8 = 1;
pub const COMPACTED: u8 = 2;
/// These are never deleted at the source.
pub const FIRST_TOPICS: u8 = 5;

/// A topic's name, and an index.
pub type Partition = (u8, usize);

#[derive(Clone, Default)]
pub struct Topic {
    pub id: Uuid,
    pub logs: Vec<Log>,
    /// Of a copy: the id of its topic at the site before.
    pub source: Uuid,
    /// Empty until it has a stage.
    pub stages: Vec<Log>,
    pub view: CopyView,
}

#[derive(Clone, Default)]
pub struct Site {
    pub topics: BTreeMap<u8, Topic>,
    /// When each group's commit was made at the source.
    pub commits: BTreeMap<i64, i64>,
    pub compacts: bool,
    /// Of the source: the topics that the mirror may not describe, and its open loss alarm.
    pub hidden: BTreeSet<Uuid>,
    pub alarm: Alarm,

    /// By their ids at the site before, the topics that have been promoted alone, each with what its deletion will leave.
    pub promoted: BTreeMap<Uuid, Move>,
    pub moves: BTreeMap<Uuid, Move>,
    pub term: Term,
    pub tenure: Option<Tenure>,
    pub is_sealed: bool,
    pub is_promoted: bool,
    /// When a group that has moved here made its commit, while that waits for a cut and once it is confirmed.
    pub waiting_commit: Option<i64>,
    pub own_commit: Option<i64>,

    /// Only for the checks: the source's starts at the last cut,
    pub source_starts: BTreeMap<Partition, Offset>,
    /// and the time at the source of the latest deletion or replacement that has been repeated here.
    pub repeated: i64,
    /// After a forced promotion, the time that it has named.
    pub forced: Option<Option<i64>>,
}

#[derive(Clone, Debug)]
pub enum Request {
    Beat,
    /// Makes or grows a copy.
    Follow {
        name: u8,
        source: Uuid,
        partitions: usize,
    },
    Configure {
        serial: u64,
        compacts: bool,
    },
    MakeStage(Uuid),
    NoteUnborn(Uuid, i64),
    Write {
        copy: Uuid,
        index: usize,
        is_staged: bool,
        log_end: Offset,
        records: Vec<Record>,
    },
    TrimStage {
        copy: Uuid,
        index: usize,
        start: Offset,
    },
    RecordCut(Cut, BTreeMap<Partition, Offset>),
    Commit {
        cut: CutId,
        group: i64,
        made: i64,
    },
    /// With the commit that was waiting before the cut began.
    FinishCut(CutId, Option<i64>),
    RaiseStart {
        cut: CutId,
        copy: Uuid,
        index: usize,
        start: Offset,
    },
}

impl Topic {
    pub fn at_source(name: u8) -> Self {
        Self { id: Uuid::from_u128(name.into()), logs: vec![Log::default()], ..Self::default() }
    }

    /// The copy's records, and then those that only its stage has.
    pub fn whole(&self, index: usize) -> impl Iterator<Item = &Record> {
        let staged = self.stages.get(index).map_or(&[][..], |stage| stage.from(self.logs[index].end));
        self.logs[index].records.iter().chain(staged)
    }
}

impl Site {
    pub fn source() -> Self {
        let topics = (0..FIRST_TOPICS).map(|name| (name, Topic::at_source(name))).collect();
        Self { topics, compacts: true, ..Self::default() }
    }

    pub fn partitions(&self) -> impl Iterator<Item = Partition> {
        self.topics.iter().flat_map(|(&name, topic)| (0..topic.logs.len()).map(move |index| (name, index)))
    }

    pub fn log(&self, (name, index): Partition) -> Option<&Log> {
        self.topics.get(&name)?.logs.get(index)
    }

    pub fn log_mut(&mut self, (name, index): Partition) -> Option<&mut Log> {
        self.topics.get_mut(&name)?.logs.get_mut(index)
    }

    pub fn with_id(&self, id: Uuid) -> Option<(u8, &Topic)> {
        self.topics.iter().find(|(_, topic)| topic.id == id).map(|(&name, topic)| (name, topic))
    }

    /// Every mirror in the model chooses all topics.
    pub fn candidate<'a>(&'a self, topic: &'a Topic) -> Candidate<'a> {
        let elder = self.topics.values().map(|it| &it.view).max_by_key(|it| it.done.map(|done| done.id));
        Candidate { name: "a topic", view: &topic.view, elder }
    }

    pub fn verdict(&self) -> Verdict {
        judge(self.topics.values().map(|it| self.candidate(it)))
    }

    /// The source's topics that no mirror copies any more.
    pub fn moved(&self) -> BTreeSet<Uuid> {
        let others = Promoted::of(self.promoted.len(), self.topics.len());
        let deleted = self.moves.iter().filter(|&(_, &it)| !is_to_be_copied(Some(it), others));
        deleted.chain(&self.promoted).map(|(&source, _)| source).collect()
    }

    pub fn take_term(&mut self, purpose: Purpose) -> Option<Term> {
        (!self.is_sealed && !self.is_promoted).then_some(())?;
        self.term = self.term.next();
        self.tenure = Some(Tenure { purpose, serial: 0, noted: 0, cut: None, done: None });
        Some(self.term)
    }

    pub fn delete_copy(&mut self, name: u8) {
        let cut = self.topics.remove(&name).and_then(|it| it.view.cut);
        for topic in self.topics.values_mut().filter(|it| cut.is_some() && it.view.cut == cut) {
            topic.view.state.lost = Some(name.to_string());
        }
    }
}

impl World {
    /// `None` if it has failed, or its answer is lost. It may also arrive much later, for the first time or again.
    pub fn send(&mut self, site: usize, term: Term, request: Request) -> Option<()> {
        let [is_lost, is_unanswered] = [(); 2].map(|()| self.dice.between(1, 2000) <= self.losses);
        self.late.extend((is_lost || self.dice.chance(0.05)).then(|| (site, term, request.clone())));
        (!is_lost).then(|| self.receive(site, term, request))?.filter(|()| !is_unanswered)
    }

    fn receive(&mut self, site: usize, term: Term, request: Request) -> Option<()> {
        let (site, id) = (&mut self.sites[site], Uuid::from_u128(u128::from(self.dice.seed()) << 8));
        let tenure = site.tenure.as_mut().filter(|_| term == site.term)?;
        let (topics, last) = (&mut site.topics, tenure.cut.map(|it| it.id));
        fn find(topics: &mut BTreeMap<u8, Topic>, id: Uuid) -> Option<(&u8, &mut Topic)> {
            topics.iter_mut().find(|(_, topic)| topic.id == id)
        }
        match request {
            Request::Beat => tenure.noted += 1,
            Request::Follow { name, source, partitions } => {
                let topic = topics.entry(name).or_insert(Topic { id, source, ..Topic::default() });
                (topic.source == source).then_some(())?;
                topic.logs.resize_with(partitions.max(topic.logs.len()), Log::default);
                topic.stages.resize_with(topic.logs.len() * topic.stages.len().min(1), Log::default);
            }
            Request::Configure { serial, compacts } => {
                (tenure.serial <= serial).then_some(())?;
                (tenure.serial, site.compacts) = (serial, compacts);
            }
            Request::NoteUnborn(copy, unix_ms) => find(topics, copy)?.1.view.unborn_unix_ms = Some(unix_ms),
            Request::MakeStage(copy) => {
                let topic = find(topics, copy)?.1;
                topic.stages.resize_with(topic.logs.len(), Log::default);
            }
            Request::Write { copy, index, is_staged, log_end, records } => {
                let topic = find(topics, copy)?.1;
                let logs = if is_staged { &mut topic.stages } else { &mut topic.logs };
                logs.get_mut(index).filter(|log| log.end == log_end)?.append(&records);
            }
            Request::TrimStage { copy, index, start } => find(topics, copy)?.1.stages[index].trim(start),
            Request::RecordCut(cut, starts) => {
                let all_exist = cut.parts.iter().all(|it| find(topics, it.topic).is_some());
                (all_exist && last < Some(cut.id)).then_some(())?;
                (tenure.cut, site.source_starts) =
                    (Some(CutHead { id: cut.id, unix_ms: cut.unix_ms }), starts);
                for part in cut.parts {
                    let view = &mut find(topics, part.topic)?.1.view;
                    (view.cut, view.part, view.state.lost) = (tenure.cut, part, None);
                }
            }
            Request::Commit { cut, group, made } => {
                _ = site.commits.insert(group, (last? == cut).then_some(made)?)
            }
            Request::FinishCut(cut, waiting) => {
                tenure.done = Some(tenure.cut.filter(|it| it.id == cut)?);
                let named = topics.values_mut().filter(|it| it.view.cut == tenure.cut);
                named.for_each(|topic| topic.view.done = tenure.cut);
                site.own_commit = site.waiting_commit.take_if(|it| Some(*it) == waiting).or(site.own_commit);
            }
            Request::RaiseStart { cut, copy, index, start } => {
                let (&name, topic) = find(topics, copy).filter(|_| last == Some(cut))?;
                let gone = topic.logs[index].records.iter().take_while(|it| it.offset < start);
                let deleted = gone.map(|it| self.history.deleted[&((name, index), it.offset)]);
                site.repeated = deleted.fold(site.repeated, i64::max);
                topic.logs[index].trim(start);
            }
        }
        Some(())
    }

    /// It takes the mirror's term away, and from then on no promotion of the other topics speaks for it.
    fn promote_one(&mut self, index: usize) -> Option<()> {
        let site = Some(&mut self.sites[index]).filter(|it| !it.is_sealed && !it.is_promoted)?;
        let name = self.dice.pick_any(site.topics.keys().copied().filter(|&it| it > COMPACTED))?;
        let deletion = self.dice.pick(&[Move::DeletedAfterForce, Move::DeletedAfterForce, Move::Deleted]);
        site.promoted.insert(site.topics.remove(&name)?.source, deletion);
        site.tenure = None;
        self.history.left_out_until.insert((index, name), i64::MAX);
        Some(())
    }

    fn delete_promoted(&mut self, index: usize) -> Option<()> {
        let (source, deletion) = self.sites[index].promoted.pop_first()?;
        self.sites[index].moves.insert(source, deletion);
        let (name, _) = self.sites[index - 1].with_id(source).filter(|_| deletion != Move::Deleted)?;
        self.history.left_out_until.insert((index, name), self.now).map(drop)
    }

    fn compact_copy(&mut self, site: usize) -> Option<()> {
        // The checks go by the source's history, and a promoted standby has begun its own.
        (!self.sites[1].is_promoted).then_some(())?;
        let (source_compacts, site) = (self.sites[0].compacts, &mut self.sites[site]);
        let topic = site.topics.get_mut(&COMPACTED).filter(|_| site.compacts)?;
        let before = *topic.view.part.allowance.as_ref()?.ends.first()?;
        for successor in topic.logs[0].compact(before, false) {
            mark!("standby: a copy is compacted");
            site.repeated = site.repeated.max(successor.written);
            if !source_compacts && successor.written > self.history.compacted_until {
                broken!(Deletion, "a standby compacts what its source keeps");
            }
        }
        Some(())
    }
}

/// What a standby does by itself, and what its operator does.
pub async fn run(world: Shared, site: usize, is_last: bool) {
    loop {
        pause().await;
        let world = &mut *world.get();
        match world.dice.between(0, 299) {
            0..150 => _ = world.compact_copy(site),
            297 if is_last && world.losses > 0 => _ = world.promote_one(site),
            285..297 if !world.sites[site].promoted.is_empty() => _ = world.delete_promoted(site),
            150..299 if !world.late.is_empty() => {
                let at = world.dice.between(0, world.late.len() as u64 - 1) as usize;
                let (site, term, request) = world.late.swap_remove(at);
                world.receive(site, term, request);
            }
            299 if world.losses > 0 && world.dice.chance(0.3) => {
                let name = world.dice.pick_any(world.sites[site].topics.keys().copied());
                name.into_iter().for_each(|name| world.sites[site].delete_copy(name));
            }
            _ => {}
        }
    }
}
