//! A follower's side of a transfer: it puts the ranges in order, and adopts their segments while its session lasts.

use std::collections::BTreeMap;

use bytes::Bytes;
use shoal_base::BrokerId;
use shoal_base::{Now, Offset, PartitionId, Sender, mark};
use shoal_storage::ReceivedRange;

use crate::Replicas;
use crate::context::Context;
use crate::message::{Message, RangeHead, Session, Transfer, TransferAnswer};
use crate::role::Role;

/// More than any leader has in flight.
const MOST_EARLY_BYTES: usize = 256 << 20;
const MOST_EARLY_RANGES: usize = 1 << 14;

pub struct Receiver {
    leader: Sender,
    session: Session,
    number: u64,
    /// Where the next range begins.
    next: Offset,
    /// Those that have overtaken it on other connections, by their beginnings.
    early: BTreeMap<Offset, (RangeHead, Bytes)>,
    early_bytes: usize,
    high_watermark: Offset,
    told_written: Option<Offset>,
}

impl Receiver {
    fn answer(&self, cx: &mut Context, answer: TransferAnswer) {
        cx.links
            .send(self.leader.id, &Message::Transfer(self.session, self.number, Transfer::Answer(answer)));
    }
}

/// An arriving replica leaves the last room to new writes.
fn spare_bytes(cx: &Context, id: PartitionId) -> u64 {
    if cx.is_arriving(id) { cx.room_for_writes } else { 0 }
}

impl Replicas {
    fn is_following(&self, leader: BrokerId, session: Session) -> bool {
        matches!(self.roles.get(&session.partition), Some(Role::Follower(it)) if it.is_in(leader, session) && it.has_begun())
    }

    pub(super) fn begin_receiving(&mut self, from: BrokerId, session: Session, number: u64) {
        let (id, is_following) = (session.partition, self.is_following(from, session));
        let Some(leader) = self.cx.links.peer(from).map(|peer| peer.who).filter(|_| is_following) else {
            return;
        };
        let (cx, (early, early_bytes, high_watermark, told_written)) = (&mut self.cx, Default::default());
        let receiver = Receiver {
            leader,
            session,
            number,
            next: cx.log(id).end(),
            early,
            early_bytes,
            high_watermark,
            told_written,
        };
        self.catch_up.receivers.insert(id, receiver);
        cx.store.begin_receiving(cx.now.at, id, spare_bytes(cx, id));
        self.go_on_receiving(id);
    }

    /// From a connection that another broker has dialled for its transfers.
    pub fn handle_bulk_frame(&mut self, now: Now, frame: Bytes) {
        self.set_time(now);
        let Ok((head, batches)) = postcard::take_from_bytes::<RangeHead>(&frame) else { return };
        let (id, batches) = (head.partition, frame.slice_ref(batches));
        let is_for = |it: &Receiver| {
            (head.runs, head.transfer) == ((it.leader.incarnation, self.cx.me.incarnation), it.number)
                && self.is_following(it.leader.id, it.session)
        };
        if !self.catch_up.receivers.get(&id).is_some_and(is_for) {
            return;
        }
        let (cx, Some(receiver)) = (&mut self.cx, self.catch_up.receivers.get_mut(&id)) else { return };
        mark!("replication: a range overtakes another", if head.offsets.start > receiver.next);
        receiver.early_bytes += batches.len();
        if !(receiver.next..=head.offsets.end).contains(&head.offsets.start)
            || receiver.early_bytes > MOST_EARLY_BYTES
            || receiver.early.len() >= MOST_EARLY_RANGES
        {
            return cx.store.stop_receiving(id);
        }
        receiver.early.insert(head.offsets.start, (head, batches));
        while let Some((head, batches)) = receiver.early.remove(&receiver.next) {
            let RangeHead { offsets, high_watermark, age_ms, basis, ends_segment, .. } = head;
            (receiver.next, receiver.high_watermark) = (offsets.end, high_watermark);
            receiver.early_bytes -= batches.len();
            if offsets.start < basis.whole_from() {
                cx.store.rest_on(id, basis);
            }
            let arrived = cx.store.timekeeper().time(now).earlier_by(age_ms);
            let range = ReceivedRange { batches, until: offsets.end, high_watermark, arrived, ends_segment };
            cx.store.receive(id, range, spare_bytes(cx, id));
        }
    }

    /// Tells the leader what the store has done.
    pub(crate) fn go_on_receiving(&mut self, id: PartitionId) {
        let Some(&Receiver { leader, session, number, .. }) = self.catch_up.receivers.get(&id) else {
            return;
        };
        let Some(written) =
            self.cx.store.received_until(id).filter(|_| self.is_following(leader.id, session))
        else {
            return self.end_receiving(session, number);
        };
        let (Some(receiver), Some(Role::Follower(follower))) =
            (self.catch_up.receivers.get_mut(&id), self.roles.get_mut(&id))
        else {
            return;
        };
        let cx = &mut self.cx;
        if receiver.told_written.replace(written) != Some(written) {
            receiver.answer(cx, TransferAnswer::Written(written));
        }
        if let Some(until) = cx.store.adopt_segments(id) {
            receiver.answer(cx, TransferAnswer::Adopted { until, end: cx.log(id).end() });
            follower.handle_adoption(cx, receiver.high_watermark);
        }
    }

    pub(super) fn end_receiving(&mut self, session: Session, number: u64) {
        let id = session.partition;
        if self.catch_up.receivers.get(&id).is_some_and(|it| (it.session, it.number) == (session, number))
            && let Some(receiver) = self.catch_up.receivers.remove(&id)
        {
            self.cx.store.stop_receiving(id);
            receiver.answer(&mut self.cx, TransferAnswer::Ended);
        }
    }

    pub(super) fn review_receivers(&mut self) {
        let ended =
            self.catch_up.receivers.values().filter(|it| !self.is_following(it.leader.id, it.session));
        for (session, number) in Vec::from_iter(ended.map(|it| (it.session, it.number))) {
            self.end_receiving(session, number);
        }
    }
}
