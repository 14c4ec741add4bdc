//! The jobs that are of no partition: marking the store as the cluster's, deleting the objects of deleted topics, and
//! finding those of topics that are not tiered. Only metadata that was rolled back can have such a topic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Moment, PartitionId, Threshold, TopicId, mark, threshold};
use shoal_metadata::{Image, StoreId, TierProposal, TierRequest, Tiers};
use uuid::Uuid;

use crate::deletion::Emptied;
use crate::job::{Outcome, Work};
use crate::lanes::{Lane, Lanes};
use crate::name::topic_folder;

pub const MOST_JOBS: usize = 1;
/// A leader that has missed a topic's deletion may still be uploading, so the folder is emptied again after so long.
pub const SECOND_PASS_S: Threshold<u64> =
    threshold!("tier: seconds until a deleted topic is emptied again", 600, 20);
/// Until then it is also emptied three times within each `erasure.deadline.ms`, but with at least this in between.
const SHORTEST_REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Upkeep {
    /// The marker that this run has written or seen.
    found: Option<StoreId>,
    /// Only the controller's broker empties topics, and a new one begins again.
    emptying: BTreeMap<Uuid, Pass>,
    /// Those with objects that it may not delete, and the generation of access that has found so. Their passes do not count.
    held: BTreeMap<Uuid, u64>,
    /// The topic that had the last turn, and where it goes on if that turn does.
    emptied: Option<(Uuid, Option<Emptied>)>,
    /// The topics that were not tiered in this run's first metadata. It looks at each one's folder once, if it is the controller.
    untiered: Option<Vec<TopicId>>,
    /// Those that have objects, until the metadata shows the alarm.
    forgotten: Vec<TopicId>,
    under_way: Option<Task>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    First,
    /// The first that is due from `last_from` on is the last.
    Later {
        at: Moment,
        last_from: Moment,
    },
    /// A pass has left objects.
    Held,
    Over,
}

enum Task {
    Marker(StoreId),
    Empty(Uuid),
    Peek(TopicId),
}

impl Upkeep {
    /// `own` is the marker that this run would give an unmarked store.
    pub fn poll(&mut self, now: Moment, image: &Image, own: StoreId, is_controller: bool, lanes: &mut Lanes) {
        let deleted = &image.tiers.deleted_topics;
        self.emptying.retain(|uuid, _| is_controller && deleted.contains(uuid));
        deleted
            .iter()
            .filter(|_| is_controller)
            .for_each(|&it| _ = self.emptying.entry(it).or_insert(Pass::First));
        self.held.retain(|uuid, &mut generation| match self.emptying.get_mut(uuid) {
            Some(pass @ Pass::Held) if generation < lanes.access.generation => {
                *pass = Pass::First;
                false
            }
            pass => pass.is_some(),
        });
        let untiered = self.untiered.get_or_insert_with(|| {
            image.topics().filter(|it| !it.config.tiering.is_enabled).map(|it| it.id).collect()
        });
        self.forgotten.retain(|&id| Tiers::alarm_for_objects_of(image, id).is_some());
        let store = image.tiers.store.unwrap_or(own);
        if !lanes.has_room(now, Lane::Upkeep, MOST_JOBS) {
            return;
        }
        let is_due = |pass| pass == Pass::First || matches!(pass, Pass::Later { at, .. } if at <= now);
        let due = || self.emptying.iter().filter(|&(_, &pass)| is_due(pass)).map(|(&uuid, _)| uuid);
        // A topic whose objects cannot be deleted holds up no other.
        let has_turn = |uuid: &Uuid| {
            self.emptied.as_ref().is_none_or(|(last, key)| last < uuid || last == uuid && key.is_some())
        };
        let next = due().find(has_turn).or_else(|| due().next());
        if self.found != Some(store) {
            let work = if image.tiers.store.is_some() { Work::FindMarker } else { Work::PutMarker };
            lanes.begin(now, Lane::Upkeep, &Arc::default(), work);
            self.under_way = Some(Task::Marker(store));
        } else if let Some(uuid) = next {
            let after = self.emptied.take().filter(|it| it.0 == uuid).and_then(|it| it.1).unwrap_or_default();
            lanes.begin(now, Lane::Upkeep, &topic_folder(image.cluster, uuid).into(), Work::Empty(after));
            self.under_way = Some(Task::Empty(uuid));
        } else if is_controller
            && let Some(topic) = std::iter::from_fn(|| untiered.pop()).find_map(|id| image.topic(id))
        {
            lanes.begin(now, Lane::Upkeep, &topic_folder(image.cluster, topic.uuid).into(), Work::Peek);
            self.under_way = Some(Task::Peek(topic.id));
        }
    }

    pub fn handle_done(&mut self, now: Moment, image: &Image, outcome: Option<Outcome>, held: Option<u64>) {
        let task = self.under_way.take().expect("the lane has one job");
        if let (Task::Empty(uuid), Some(generation)) = (&task, held) {
            self.held.entry(*uuid).or_insert(generation);
        }
        match (task, outcome) {
            (Task::Empty(uuid), Some(Outcome::Finished)) if self.held.contains_key(&uuid) => {
                self.emptying.entry(uuid).and_modify(|it| *it = Pass::Held);
            }
            (Task::Marker(store), Some(_)) => self.found = Some(store),
            (Task::Empty(uuid), Some(Outcome::Finished)) => {
                mark!("tier: a deleted topic's objects are deleted");
                let next = now + (image.settings().erasure_deadline / 3).max(SHORTEST_REST);
                let later = |last_from| Pass::Later { at: next.min(last_from), last_from };
                self.emptying.entry(uuid).and_modify(|pass| {
                    *pass = match *pass {
                        Pass::First => later(now + Duration::from_secs(SECOND_PASS_S.get())),
                        Pass::Later { at, last_from } if at < last_from => later(last_from),
                        _ => Pass::Over,
                    }
                });
            }
            (Task::Empty(uuid), Some(Outcome::Emptied(part))) => self.emptied = Some((uuid, Some(part))),
            (Task::Empty(uuid), None) => self.emptied = Some((uuid, None)),
            (Task::Peek(id), Some(Outcome::Lacking(_))) => self.forgotten.push(id),
            (Task::Peek(id), None) => self.untiered.get_or_insert_default().push(id),
            _ => {}
        }
    }

    /// Until the metadata shows them.
    pub fn requests(&self, image: &Image) -> impl Iterator<Item = TierRequest> {
        let emptied = self.emptying.iter().filter(|&(_, &pass)| pass == Pass::Over);
        let marked = self.found.filter(|_| image.tiers.store.is_none()).map(TierRequest::MarkStore);
        let forgotten =
            self.forgotten.iter().map(|&topic| TierProposal::of_untiered(PartitionId { topic, index: 0 }));
        let forgotten = (!self.forgotten.is_empty()).then(|| TierRequest::Move(forgotten.collect()));
        marked.into_iter().chain(forgotten).chain(emptied.map(|(&uuid, _)| TierRequest::ReportEmptied(uuid)))
    }

    pub fn deadline(&self, now: Moment) -> Option<Moment> {
        let later_passes = self
            .emptying
            .values()
            .filter_map(|it| if let Pass::Later { at, .. } = *it { Some(at) } else { None });
        later_passes.filter(|&at| now < at).min()
    }
}
