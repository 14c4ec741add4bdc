//! A consumer that moves here may be quicker than its last commit. So while a mirror copies a topic's commits, a request for
//! them waits until it has copied all that the source had when the request came.
//!
//! Nobody waits for a mirror that has fallen silent, since it or its source may be gone for good. Such a consumer gets its safe commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::{Moment, Now, TopicId};
use shoal_groups::Viewer;
use shoal_kafka_codec::messages::OffsetFetchRequest;
use shoal_metadata::{Image, MIRROR_TAG, Topic};
use shoal_partitions::ReplicaHandle;
use uuid::Uuid;

use super::offset_fetch;
use crate::connections::Responder;
use crate::handler::Call;
use crate::{Api, ConnectionId};

/// Less than clients wait for an answer.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// What the waiting requests may take. Any more are answered at once.
const MOST_MEMORY: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Arrivals {
    followed: BTreeMap<TopicId, Followed>,
    waiting: BTreeMap<ConnectionId, Waiting>,
    due: Option<Moment>,
}

#[derive(Default)]
struct Followed {
    as_of: Moment,
    until: Moment,
}

struct Waiting {
    request: Box<OffsetFetchRequest>,
    to: Responder,
    topics: Vec<TopicId>,
    since: Moment,
}

impl Arrivals {
    pub fn note_copied(
        &mut self,
        now: Moment,
        image: &Image,
        topics: &[Uuid],
        as_of: Moment,
        again_within_ms: u32,
    ) {
        for topic in topics.iter().filter_map(|&it| image.topic_with_uuid(it)).filter(|it| it.is_mirrored()) {
            let followed = self.followed.entry(topic.id).or_default();
            // One from the future is an earlier run's.
            followed.as_of = followed.as_of.max(if as_of <= now { as_of } else { Moment::START });
            followed.until = now + Duration::from_millis(again_within_ms.into());
        }
        self.review_soon();
    }

    pub fn handle_image(&mut self, image: &Image) {
        self.followed.retain(|&id, _| image.topic(id).is_some_and(Topic::is_mirrored));
        self.review_soon();
    }

    fn review_soon(&mut self) {
        self.due = self.waiting.values().next().map(|it| it.since);
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.remove(&connection);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    fn viewer(&self, topics: &[TopicId], since: Moment) -> Option<Viewer> {
        let live = topics.iter().filter(|id| self.followed.get(id).is_some_and(|it| since <= it.as_of));
        Some(Viewer::Consumer(BTreeSet::from_iter(live.copied()).into()))
    }

    /// `None` if there is nothing to wait for.
    fn waits_until(&self, now: Moment, topics: &[TopicId], since: Moment) -> Option<Moment> {
        let behind = topics.iter().filter_map(|id| self.followed.get(id)).filter(|it| it.as_of < since);
        behind.map(|it| it.until.min(since + LONGEST_WAIT)).max().filter(|&until| now < until)
    }
}

impl Api {
    pub(super) fn fetch_offsets_once_copied(&mut self, request: Box<OffsetFetchRequest>, call: Call<'_>) {
        if let Some(tag) = request.unknown_tagged_fields.get(&MIRROR_TAG) {
            let viewer = (tag[..] == [1]).then_some(Viewer::Tool);
            return offset_fetch::answer(*request, viewer, self, call);
        }
        let image = call.replicas.image();
        let (arrivals, since) = (&mut self.arrivals, call.now.at);
        let of_many = request.groups.iter().flat_map(|it| it.topics.iter().flatten()).map(|it| &it.name);
        let names = request.topics.iter().flatten().map(|it| &it.name).chain(of_many);
        let mut topics = Vec::from_iter(names.filter_map(|name| Some(image.topic_named(name)?.id)));
        if !arrivals.followed.is_empty() {
            // Monitors ask for all commits of every group, so that waits only if it would not get the newest otherwise.
            let whole = request.groups.iter().filter(|it| it.topics.is_none()).map(|it| &it.group_id);
            let only = (request.groups.is_empty() && request.topics.is_none()).then_some(&request.group_id);
            let whole = BTreeSet::from_iter(whole.chain(only)).into_iter();
            topics.extend(BTreeSet::from_iter(
                whole.flat_map(|it| self.groups.coordinator.unsafe_topics(image, it)),
            ));
        }
        if arrivals.waits_until(since, &topics, since).is_some()
            && arrivals.waiting.values().map(|it| it.to.memory).sum::<usize>() + call.to.memory <= MOST_MEMORY
        {
            arrivals.waiting.insert(call.to.connection, Waiting { request, to: call.to, topics, since });
            return arrivals.review_soon();
        }
        let viewer = arrivals.viewer(&topics, since);
        offset_fetch::answer(*request, viewer, self, call);
    }

    pub(crate) fn poll_arrivals(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        if self.arrivals.due.take_if(|due| *due <= now.at).is_none() {
            return;
        }
        for (connection, waiting) in std::mem::take(&mut self.arrivals.waiting) {
            let until = self.arrivals.waits_until(now.at, &waiting.topics, waiting.since);
            if until.is_some() {
                self.arrivals.due = shoal_base::earliest([self.arrivals.due, until]);
                self.arrivals.waiting.insert(connection, waiting);
            } else if let Some(fence) = self.connections.fence(connection) {
                self.groups.sender = fence.sender(connection);
                let viewer = self.arrivals.viewer(&waiting.topics, waiting.since);
                offset_fetch::answer(*waiting.request, viewer, self, Call { now, replicas, to: waiting.to });
            }
        }
    }
}
