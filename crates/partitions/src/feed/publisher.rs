//! The partitions' end of a feed: who subscribes to what, and what each has yet to be pushed.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::task::Poll;

use rustc_hash::FxHashMap;
use shoal_base::{Batches, Decider, LeaderEpoch, Now, Offset, PartitionId, Threshold, mark, threshold};
use shoal_replication::{Arrival, Claim, Isolation, Offsets, Passage, Peers, Pick, Read, Reader, Replicas};
use smallvec::SmallVec;

use super::{Asks, Pushes, Stream, Subscriber, Ticket, Tickets, UPDATE_BYTES, Update, View, WINDOW};
use crate::reads::examine;
use crate::{FetchPosition, Serving};

/// The consumers of a larger commit read it from the log.
const LARGEST_PUSH: Threshold<usize> = threshold!("partitions: bytes of one push", 4 << 20, 1024);
/// A ticket that is older counts as having arrived with the oldest that is kept.
const ARRIVALS_KEPT: Threshold<usize> = threshold!("partitions: arrivals kept for a subscriber", 1024, 1);

/// Most partitions have one, which then lies in the table itself.
type Subscriptions = FxHashMap<PartitionId, SmallVec<[Subscription; 1]>>;

pub(crate) struct Feed {
    decider: Decider,
    subscriptions: Subscriptions,
    /// By [`Subscriber`].
    channels: Vec<Channel>,
}

/// What concerns all of one subscriber's subscriptions.
#[derive(Default)]
struct Channel {
    /// When each last ticket was heard of, in order.
    arrivals: VecDeque<(Ticket, Arrival)>,
    /// The subscriptions that are [due](Subscription::is_due).
    due: Vec<Stream>,
    unacknowledged_bytes: usize,
}

struct Subscription {
    subscriber: Subscriber,
    isolation: Isolation,
    /// How many sessions need it. Without any it ends at the next push.
    sessions: usize,
    /// Some session may be served by a follower.
    may_follow: bool,
    /// The next push looks at it.
    is_due: bool,
    has_news: bool,
    /// Where the next batches begin. `None` stands for the log's end.
    pushed_until: Option<Offset>,
    /// Of the subscriber's view, if it has one: the leader's epoch, and whether this broker leads.
    role: Option<(LeaderEpoch, bool)>,
    passed: Tickets,
    peers: Peers,
    /// The passes that have been asked for and are pending, oldest first.
    wanted: Vec<(Ticket, Claim)>,
}

impl Channel {
    /// No earlier than the ticket's fetch arrived.
    fn arrival_of(&self, ticket: Ticket) -> Arrival {
        self.arrivals[self.arrivals.partition_point(|&(last, _)| last < ticket)].1
    }

    /// The last ticket whose fetch had arrived by then.
    fn ticket_by(&self, arrival: Arrival) -> Option<Ticket> {
        // Nearly always it is among the last few.
        self.arrivals.iter().rfind(|&&(_, heard)| heard <= arrival).map(|&(ticket, _)| ticket)
    }

    fn make_due(&mut self, id: PartitionId, subscription: &mut Subscription) {
        if !mem::replace(&mut subscription.is_due, true) {
            self.due.push((id, subscription.isolation));
        }
    }
}

impl Feed {
    pub fn new(decider: Decider) -> Self {
        Self { decider, subscriptions: Subscriptions::default(), channels: Vec::new() }
    }

    /// `is_news` unless only the read barrier has something to say.
    pub fn wake(&mut self, id: PartitionId, is_news: bool) {
        for subscription in self.subscriptions.get_mut(&id).into_iter().flatten() {
            if is_news || !subscription.wanted.is_empty() {
                subscription.has_news |= is_news;
                self.channels[subscription.subscriber].make_due(id, subscription);
            }
        }
    }
}

fn find(
    subscriptions: &mut Subscriptions,
    subscriber: Subscriber,
    (id, isolation): Stream,
) -> Option<&mut Subscription> {
    subscriptions.get_mut(&id)?.iter_mut().find(|it| (it.subscriber, it.isolation) == (subscriber, isolation))
}

/// Each of these is described with [`ReplicaHandle`](crate::ReplicaHandle)'s of the same name.
impl Feed {
    pub fn subscribe(&mut self, subscriber: Subscriber, at: FetchPosition, isolation: Isolation) {
        let Self { subscriptions, channels, .. } = self;
        channels.resize_with(channels.len().max(subscriber + 1), Channel::default);
        if find(subscriptions, subscriber, (at.id, isolation)).is_none() {
            subscriptions.entry(at.id).or_default().push(Subscription::new(subscriber, isolation));
        }
        let it = find(subscriptions, subscriber, (at.id, isolation)).expect("it was added");
        it.sessions += 1;
        it.may_follow |= at.may_follow;
        it.pushed_until = Some(it.pushed_until.map_or(at.offset, |until| until.min(at.offset)));
        it.has_news = true;
        channels[subscriber].make_due(at.id, it);
    }

    pub fn unsubscribe(&mut self, subscriber: Subscriber, id: PartitionId, isolation: Isolation) {
        let Self { subscriptions, channels, .. } = self;
        let it = find(subscriptions, subscriber, (id, isolation)).expect("its session has subscribed");
        it.sessions -= 1;
        if it.sessions == 0 {
            channels[subscriber].make_due(id, it);
        }
    }

    pub fn handle_asks(&mut self, now: Now, subscriber: Subscriber, asks: Asks, replicas: &mut Replicas) {
        let Self { decider, subscriptions, channels } = self;
        channels.resize_with(channels.len().max(subscriber + 1), Channel::default);
        let channel = &mut channels[subscriber];
        channel.unacknowledged_bytes -= asks.received_bytes[decider.index()];
        if channel.arrivals.back().is_none_or(|&(last, _)| last < asks.last_ticket) {
            channel.arrivals.drain(..(channel.arrivals.len() + 1).saturating_sub(ARRIVALS_KEPT.get()));
            channel.arrivals.push_back((asks.last_ticket, replicas.note_arrival()));
        }
        replicas.ask_peers(asks.peers, channel.arrival_of(asks.last_ticket));
        for (stream @ (id, _), ticket, claim) in asks.passes {
            // Without a view, the end of the views is on its way to the subscriber, and answers this.
            let Some(it) = find(subscriptions, subscriber, stream).filter(|it| it.role.is_some()) else {
                continue;
            };
            it.wanted.push((ticket, claim));
            let passage = replicas.pass_barrier(now, id, channel.arrival_of(ticket), claim);
            if !matches!(passage, Passage::Pending { .. }) {
                channel.make_due(id, it);
            }
        }
        asks.served.into_iter().for_each(|(id, bytes)| replicas.count_read(id, bytes));
    }

    pub fn take_pushes(&mut self, now: Now, subscriber: Subscriber, replicas: &mut Replicas) -> Pushes {
        let Self { decider, subscriptions, channels } = self;
        let mut pushes = Pushes { feed: decider.index(), ..Pushes::default() };
        let Some(channel) = channels.get_mut(subscriber).filter(|it| !it.due.is_empty()) else {
            return pushes;
        };
        let Some(room) = WINDOW.get().checked_sub(channel.unacknowledged_bytes) else {
            mark!("partitions: pushes wait for a slow subscriber");
            return pushes;
        };
        let mut due = mem::take(&mut channel.due);
        pushes.updates.reserve(due.len());
        for stream @ (id, _) in due.drain(..) {
            let it = find(subscriptions, subscriber, stream).expect("only a push ends a subscription");
            it.push(now, id, channel, room.saturating_sub(pushes.bytes), replicas, &mut pushes);
            if it.sessions == 0
                && let Some(all) = subscriptions.get_mut(&id)
            {
                all.retain(|it| it.sessions > 0 || it.is_due);
                if all.is_empty() {
                    subscriptions.remove(&id);
                }
            }
        }
        channel.due = due;
        channel.unacknowledged_bytes += pushes.bytes;
        pushes
    }

    pub fn push_to_all(&mut self, now: Now, replicas: &mut Replicas, all: &mut Vec<(Subscriber, Pushes)>) {
        let pushes = (0..self.channels.len()).map(|it| (it, self.take_pushes(now, it, replicas)));
        all.extend(pushes.filter(|(_, pushes)| !pushes.is_empty()));
    }
}

impl Subscription {
    fn new(subscriber: Subscriber, isolation: Isolation) -> Self {
        Self {
            subscriber,
            isolation,
            sessions: 0,
            may_follow: false,
            is_due: false,
            has_news: false,
            pushed_until: None,
            role: None,
            passed: Tickets::default(),
            peers: Peers::default(),
            wanted: Vec::new(),
        }
    }

    /// Adds an update, unless the subscriber's view is still good. Its records take no more than `room`.
    fn push(
        &mut self,
        now: Now,
        id: PartitionId,
        channel: &Channel,
        room: usize,
        replicas: &mut Replicas,
        pushes: &mut Pushes,
    ) {
        let (is_news, passed_before) = (mem::take(&mut self.has_news), self.passed);
        self.is_due = false;
        let view = self.view(now, id, channel, replicas);
        let (offsets, pieces) = match view {
            Some(view) if !is_news && view.passed == passed_before => return,
            Some(view) => self.new_batches(id, view, room, replicas),
            None => {
                (self.pushed_until, self.passed, self.wanted) = Default::default();
                if self.role.take().is_none() {
                    return;
                }
                mark!("partitions: a subscriber's view is withdrawn", if self.sessions > 0);
                (0..0, Vec::new())
            }
        };
        pushes.bytes += UPDATE_BYTES + pieces.iter().map(|piece| piece.len()).sum::<usize>();
        pushes.updates.push(Update {
            stream: (id, self.isolation),
            view,
            is_news,
            offsets,
            pieces: pieces.len(),
        });
        pushes.pieces.extend(pieces);
    }

    /// `None` unless the replica would serve every consumer whose records are intact, and has the role that the subscriber knows.
    fn view(
        &mut self,
        now: Now,
        id: PartitionId,
        channel: &Channel,
        replicas: &mut Replicas,
    ) -> Option<View> {
        // A skip hides batches that may have been pushed already.
        let log = replicas.log(id).filter(|_| self.sessions > 0 && !replicas.has_skips(id))?;
        let intact_from = log.clean_before().max(Offsets::of(log).start);
        let at = FetchPosition { id, offset: intact_from, epoch: -1, may_follow: self.may_follow };
        let extent = examine(now, replicas, at).ok()?;
        let role @ (epoch, _) = match extent.serving {
            Serving::AsLeader { is_settled: true, must_compact_first: false, .. } => {
                (replicas.leading(id).ok()?.epoch, true)
            }
            Serving::AsLeader { .. } => return None,
            Serving::AsFollower { .. } => (replicas.image().partition(id)?.epoch, false),
        };
        // Another leader's log may have other batches at the same offsets.
        if self.role.is_some_and(|known| known != role) {
            return None;
        }
        // A pass is asked for when the peers' answers have not been enough, which may be because they are others now.
        if self.role.is_none() || !self.wanted.is_empty() {
            self.peers = replicas.peers_of(id);
        }
        self.review_passes(now, id, channel, replicas)?;
        self.role = Some(role);
        Some(View {
            epoch,
            extent,
            intact_from,
            is_shared: self.sessions > 1,
            passed: self.passed,
            peers: self.peers,
        })
    }

    /// `None` if the barrier has failed.
    fn review_passes(
        &mut self,
        now: Now,
        id: PartitionId,
        channel: &Channel,
        replicas: &mut Replicas,
    ) -> Option<()> {
        // The fetches that this view wakes would otherwise have to ask, and wait for the answer.
        let is_any_waiting =
            channel.arrivals.back().is_some_and(|&(last, _)| !self.passed.covers(last, Claim::Absence));
        if is_any_waiting
            && let Some(ticket) = replicas.last_passed(id).and_then(|arrival| channel.ticket_by(arrival))
        {
            self.passed.raise(ticket, Claim::Absence);
        }
        let (mut is_pending, mut has_failed) = ([false; 2], false);
        self.wanted.retain(|&(ticket, claim)| {
            if !self.passed.covers(ticket, claim) && !is_pending[claim as usize] {
                match replicas.pass_barrier(now, id, channel.arrival_of(ticket), claim) {
                    Passage::Passed => self.passed.raise(ticket, claim),
                    Passage::Pending { .. } => is_pending[claim as usize] = true,
                    Passage::Failed => has_failed = true,
                }
            }
            !self.passed.covers(ticket, claim)
        });
        (!has_failed).then_some(())
    }

    /// All that the subscriber lacks up to the view's end, or else nothing.
    fn new_batches(
        &mut self,
        id: PartitionId,
        view: View,
        room: usize,
        replicas: &mut Replicas,
    ) -> (Range<Offset>, Vec<Batches>) {
        let (end, isolation) = (view.extent.offsets.end_for(self.isolation), self.isolation);
        let from = self.pushed_until.replace(end).unwrap_or(end).max(view.intact_from);
        if from < end && room > 0 && replicas.log(id).is_some_and(|log| log.is_in_memory(from)) {
            let pick = Pick::Bytes(room.min(LARGEST_PUSH.get()));
            // Batches without records need the bookmarks, which stay with the log.
            if let Ok(Poll::Ready(span)) =
                replicas.peek(Read { reader: Reader::Broker, id, from, isolation, pick })
                && span.pieces.last().is_some_and(|last| last.end_offset() == end)
                && span.pieces.iter().all(Batches::has_records)
            {
                return (from..end, span.pieces);
            }
        }
        mark!("partitions: a commit is not pushed", if from < end);
        (end..end, Vec::new())
    }
}
