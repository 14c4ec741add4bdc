//! On a mirrored partition, every request for a group's offsets and every commit waits for a done cut that began after it came.
//!
//! A consumer that moves here may be quicker than its last commit at the source, and that cut has the commit. A group that
//! has moved may still write its output to the source, and that cut has the output. Without such a cut the client is told to
//! ask again. A transaction's offsets wait when they are sent, and again when it commits. See journal/mirror-terms.md.
//!
//! No clock orders a request and a cut. Before a mirror begins a cut it takes a [`Turnstile`] reading from every broker, and
//! it gives that back once the cut is done.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{Moment, Now, TopicId, mark};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::ApiKey;
use shoal_metadata::{CutId, Image, Operation, ResourceKind, Term, Topic};
use shoal_partitions::ReplicaHandle;
use shoal_status::Turnstile;

use crate::connections::Responder;
use crate::handler::{Call, Handler};
use crate::{Api, ConnectionId};

/// Less than clients wait for an answer.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// While no mirror is heard from, and for a list of all commits. A member's heartbeats wait behind the request.
const SHORT_WAIT: Duration = Duration::from_secs(3);
/// For so long after its last word a mirror counts as alive, and a refused group as waiting.
const REMEMBERED: Duration = Duration::from_secs(10);
/// What the waiting requests may take. Any more are told to ask again.
const MOST_MEMORY: usize = 16 << 20;
const MOST_GROUPS_TOLD: usize = 100;

/// How a request has fared here.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum CutWait {
    #[default]
    Unchecked,
    Over,
    /// No cut has come in time.
    InVain,
    /// This broker does not coordinate its group.
    Elsewhere,
}

impl Responder {
    /// Fails if the request has not had the cut that this group needs in one of these topics.
    pub fn check_cut<'a>(
        &self,
        image: &Image,
        group: &str,
        mut topics: impl Iterator<Item = &'a Topic>,
    ) -> Result<(), ErrorCode> {
        match self.cut_wait {
            CutWait::Over => Ok(()),
            _ if !topics.any(|topic| self.awaits_cuts(image, group, topic)) => Ok(()),
            CutWait::Elsewhere => Err(ErrorCode::NotCoordinator),
            CutWait::Unchecked | CutWait::InVain => Err(ErrorCode::CoordinatorLoadInProgress),
        }
    }

    /// One who has no right to either is refused at once.
    fn awaits_cuts(&self, image: &Image, group: &str, topic: &Topic) -> bool {
        let may = |kind, name| {
            [Operation::Describe, Operation::Read].iter().any(|&it| self.rights.may(image, it, kind, name))
        };
        awaits_cuts(image, group, topic)
            && may(ResourceKind::Group, group)
            && may(ResourceKind::Topic, &topic.name)
    }
}

pub(crate) struct MirroredOffsetWait {
    turnstile: Turnstile,
    /// For each term, its last done cut, and the reading from before that began.
    done: BTreeMap<Term, (u64, u64)>,
    mirror_is_alive_until: Moment,
    waiting: BTreeMap<ConnectionId, Waiting>,
    /// The groups that have lately waited in vain, and when.
    refused: BTreeMap<String, Moment>,
    due: Option<Moment>,
}

struct Waiting {
    handler: Box<dyn Handler>,
    to: Responder,
    topics: Vec<TopicId>,
    /// It only lists all commits of some groups, as monitors do. That is answered even without a cut.
    is_list: bool,
    groups: Vec<String>,
    since: Moment,
    /// The last reading that had been given out when it came.
    reading: u64,
}

/// Whether the group's offsets in this topic are the source's to decide.
pub(crate) fn awaits_cuts(image: &Image, group: &str, topic: &Topic) -> bool {
    topic.is_mirrored() && !image.copies.spare(group, topic.uuid)
}

fn is_any_sealed(image: &Image, topics: &[TopicId]) -> bool {
    let mut states = topics.iter().filter_map(|&id| image.copies.state(image.topic(id)?.uuid));
    states.any(|it| it.is_sealed)
}

impl MirroredOffsetWait {
    pub fn new(seed: u64) -> Self {
        let (done, mirror_is_alive_until, waiting, refused, due) = Default::default();
        Self {
            turnstile: Turnstile { run: seed, reading: 0 },
            done,
            mirror_is_alive_until,
            waiting,
            refused,
            due,
        }
    }

    /// A mirror is about to begin a cut.
    pub fn read_turnstile(&mut self, now: Moment) -> Turnstile {
        self.mirror_is_alive_until = now + REMEMBERED;
        self.turnstile.reading += 1;
        self.turnstile
    }

    pub fn handle_done_cut(&mut self, now: Moment, cut: CutId, before: Turnstile) {
        self.mirror_is_alive_until = now + REMEMBERED;
        if before.run == self.turnstile.run
            && before.reading <= self.turnstile.reading
            && !self.waiting.is_empty()
        {
            let known = self.done.entry(cut.term).or_default();
            *known = (cut.number, before.reading).max(*known);
            self.review_soon();
        }
    }

    /// Those that have lately waited in vain.
    pub fn refused_groups(&self, now: Moment) -> impl Iterator<Item = &String> {
        self.refused.iter().filter(move |(_, at)| now < **at + REMEMBERED).map(|(group, _)| group)
    }

    pub fn waiting_groups(&self) -> impl Iterator<Item = &String> {
        self.waiting.values().filter(|it| !it.is_list).flat_map(|it| &it.groups).take(MOST_GROUPS_TOLD)
    }

    /// To be called with each new image too.
    pub fn review_soon(&mut self) {
        self.due = self.waiting.values().next().map(|it| it.since);
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.remove(&connection);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    /// The mirror's word counts only once this broker's metadata shows that the cut is done, and has named the topic.
    fn is_satisfied(&self, image: &Image, waiting: &Waiting) -> bool {
        let awaited = |it: &&Topic| waiting.groups.iter().any(|group| awaits_cuts(image, group, it));
        waiting.topics.iter().filter_map(|&id| image.topic(id)).filter(awaited).all(|topic| {
            let done = image.copies.state(topic.uuid).and_then(|state| image.copies.done_of(state));
            done.is_some_and(|done| {
                let told = self.done.get(&done.id.term);
                told.is_some_and(|&(number, reading)| number <= done.id.number && waiting.reading < reading)
            })
        })
    }

    fn patience_of(&self, waiting: &Waiting) -> Moment {
        let short = waiting.since + SHORT_WAIT;
        match waiting.is_list {
            true => short.min(self.mirror_is_alive_until),
            false => self.mirror_is_alive_until.clamp(short, waiting.since + LONGEST_WAIT),
        }
    }

    fn note_refusal(&mut self, now: Moment, waiting: &Waiting) {
        mark!("api: a group waits in vain for a cut", if !waiting.is_list);
        self.refused.retain(|_, at| now < *at + REMEMBERED);
        let room = MOST_GROUPS_TOLD.saturating_sub(self.refused.len());
        let groups = waiting.groups.iter().filter(|_| !waiting.is_list).take(room);
        self.refused.extend(groups.map(|group| (group.clone(), now)));
    }
}

impl Api {
    /// Gives the request back unless it must wait.
    pub(crate) fn await_cut(
        &mut self,
        now: Moment,
        image: &Image,
        handler: Box<dyn Handler>,
        mut to: Responder,
    ) -> Option<(Box<dyn Handler>, Responder)> {
        if to.cut_wait != CutWait::Unchecked {
            return Some((handler, to));
        }
        let (mut topics, mut groups, mut is_list) = (Vec::new(), Vec::<String>::new(), true);
        let mut visit = |group: &str, name: Option<&str>| {
            let named = name.and_then(|name| image.topic_named(name));
            let committed = name.is_none().then(|| self.groups.coordinator.topics_of(image, group));
            let all =
                named.into_iter().chain(committed.into_iter().flatten().filter_map(|id| image.topic(id)));
            for topic in all.filter(|it| to.awaits_cuts(image, group, it)) {
                is_list &= name.is_none();
                topics.push(topic.id);
                if groups.last().is_none_or(|last| last != group) {
                    groups.push(group.to_owned());
                }
            }
        };
        handler.name_offsets(&mut visit);
        let transaction = handler.committed_transaction();
        if let Some((id, producer)) = transaction {
            let offsets = self.transactions.coordinator.mirrored_offsets(image, id, producer);
            offsets
                .filter_map(|(group, id)| Some((group, image.topic(id)?)))
                .for_each(|(group, topic)| visit(group, Some(&topic.name)));
        }
        // Another broker refuses it at once, so that the client finds its coordinator.
        let coordinates = |group: &String| {
            shoal_groups::home_of(image, group).and_then(|home| image.partition(home)?.leader)
                == Some(self.me)
        };
        if topics.is_empty() {
            return Some((handler, to));
        }
        let arrivals = &self.arrivals;
        let is_full =
            arrivals.waiting.values().map(|it| it.to.memory).sum::<usize>() + to.memory > MOST_MEMORY;
        if is_full || transaction.is_none() && !groups.iter().any(coordinates) {
            to.cut_wait = if is_full { CutWait::InVain } else { CutWait::Elsewhere };
            return Some((handler, to));
        }
        topics.sort_unstable();
        topics.dedup();
        let (connection, reading) = (to.connection, arrivals.turnstile.reading);
        let waiting = Waiting { handler, to, topics, is_list, groups, since: now, reading };
        self.arrivals.waiting.insert(connection, waiting);
        self.arrivals.review_soon();
        None
    }

    pub(crate) fn poll_arrivals(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        if self.arrivals.due.take_if(|due| *due <= now.at).is_none() {
            return;
        }
        for (connection, mut waiting) in std::mem::take(&mut self.arrivals.waiting) {
            let until = self.arrivals.patience_of(&waiting);
            waiting.to.cut_wait = if self.arrivals.is_satisfied(replicas.image(), &waiting) {
                CutWait::Over
            } else if waiting.to.header.key != ApiKey::OffsetFetch
                && is_any_sealed(replicas.image(), &waiting.topics)
            {
                CutWait::InVain
            } else if until <= now.at {
                self.arrivals.note_refusal(now.at, &waiting);
                CutWait::InVain
            } else {
                self.arrivals.due = shoal_base::earliest([self.arrivals.due, Some(until)]);
                self.arrivals.waiting.insert(connection, waiting);
                continue;
            };
            if let Some(fence) = self.connections.fence(connection) {
                // Otherwise whatever has touched the offset meanwhile would seem to have overtaken the commit. The end of a
                // transaction keeps its place, since one that its client has given up must not end the next.
                if waiting.handler.committed_transaction().is_none() {
                    fence.arrive_anew(self.groups.coordinator.tick());
                }
                self.groups.sender = fence.sender(connection);
                self.run(waiting.handler, Call { now, replicas, to: waiting.to });
            }
        }
        if self.arrivals.waiting.is_empty() {
            self.arrivals.done.clear();
        }
    }
}
