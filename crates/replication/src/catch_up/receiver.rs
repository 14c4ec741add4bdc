//! A follower's side of a transfer: it puts the ranges in order, and adopts their segments while its session lasts.

use std::collections::BTreeMap;

use bytes::Bytes;
use shoal_base::{BrokerId, Offset, PartitionId, Sender, mark};
use shoal_storage::ReceivedRange;

use super::sounding;
use crate::context::Context;
use crate::message::{Message, RangeHead, Session, Transfer, TransferAnswer};
use crate::role::{Role, Roles};

/// More than any leader has in flight.
const MOST_EARLY_BYTES: usize = 256 << 20;
const MOST_EARLY_RANGES: usize = 1 << 14;

struct Receiver {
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
        cx.broker
            .links
            .send(self.leader.id, &Message::Transfer(self.session, self.number, Transfer::Answer(answer)));
    }
}

/// An arriving replica leaves the last room to new writes.
fn spare_bytes(cx: &Context, id: PartitionId) -> u64 {
    if cx.is_arriving(id) { cx.disk.room_for_writes } else { 0 }
}

#[derive(Default)]
pub struct Receivers(BTreeMap<PartitionId, Receiver>);

impl Receivers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        roles: &mut Roles,
        from: BrokerId,
        session: Session,
        number: u64,
    ) {
        let (id, is_following) = (session.partition, is_following(roles, from, session));
        let Some(leader) = cx.broker.links.peer(from).map(|peer| peer.who).filter(|_| is_following) else {
            return;
        };
        let (early, early_bytes, high_watermark, told_written) = Default::default();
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
        self.0.insert(id, receiver);
        cx.disk.store.begin_receiving(cx.now.at, id, spare_bytes(cx, id));
        self.go_on(cx, roles, id);
    }

    /// From a connection that another broker has dialled for its transfers.
    pub fn handle_frame(&mut self, cx: &mut Context, roles: &Roles, frame: Bytes) {
        let Ok((head, batches)) = postcard::take_from_bytes::<RangeHead>(&frame) else { return };
        if head.transfer == sounding::NUMBER {
            return sounding::answer(cx, &head);
        }
        let (id, batches) = (head.partition, frame.slice_ref(batches));
        let is_for = |it: &Receiver| {
            (head.runs, head.transfer) == ((it.leader.incarnation, cx.me.incarnation), it.number)
                && is_following(roles, it.leader.id, it.session)
        };
        if !self.0.get(&id).is_some_and(is_for) {
            return;
        }
        let Some(receiver) = self.0.get_mut(&id) else { return };
        mark!("replication: a range overtakes another", if head.offsets.start > receiver.next);
        receiver.early_bytes += batches.len();
        if !(receiver.next..=head.offsets.end).contains(&head.offsets.start)
            || receiver.early_bytes > MOST_EARLY_BYTES
            || receiver.early.len() >= MOST_EARLY_RANGES
        {
            return cx.disk.store.stop_receiving(id);
        }
        receiver.early.insert(head.offsets.start, (head, batches));
        while let Some((head, batches)) = receiver.early.remove(&receiver.next) {
            let RangeHead { offsets, high_watermark, age_ms, basis, ends_segment, .. } = head;
            (receiver.next, receiver.high_watermark) = (offsets.end, high_watermark);
            receiver.early_bytes -= batches.len();
            if offsets.start < basis.whole_from() {
                cx.disk.store.rest_on(id, basis);
            }
            let arrived = cx.disk.store.timekeeper().time(cx.now).earlier_by(age_ms);
            let range = ReceivedRange { batches, until: offsets.end, high_watermark, arrived, ends_segment };
            cx.disk.store.receive(id, range, spare_bytes(cx, id));
        }
    }

    /// Tells the leader what the store has done.
    pub fn go_on(&mut self, cx: &mut Context, roles: &mut Roles, id: PartitionId) {
        let Some(&Receiver { leader, session, number, .. }) = self.0.get(&id) else {
            return;
        };
        let Some(written) =
            cx.disk.store.received_until(id).filter(|_| is_following(roles, leader.id, session))
        else {
            return self.end(cx, session, number);
        };
        let (Some(receiver), Some(Role::Follower(follower))) = (self.0.get_mut(&id), roles.get_mut(&id))
        else {
            return;
        };
        if receiver.told_written.replace(written) != Some(written) {
            receiver.answer(cx, TransferAnswer::Written(written));
        }
        if let Some(until) = cx.disk.store.adopt_segments(id) {
            receiver.answer(cx, TransferAnswer::Adopted { until, end: cx.log(id).end() });
            follower.handle_adoption(cx, receiver.high_watermark);
        }
    }

    pub fn end(&mut self, cx: &mut Context, session: Session, number: u64) {
        let id = session.partition;
        if self.0.get(&id).is_some_and(|it| (it.session, it.number) == (session, number))
            && let Some(receiver) = self.0.remove(&id)
        {
            cx.disk.store.stop_receiving(id);
            receiver.answer(cx, TransferAnswer::Ended);
        }
    }

    pub fn review(&mut self, cx: &mut Context, roles: &Roles) {
        let ended = self.0.values().filter(|it| !is_following(roles, it.leader.id, it.session));
        for (session, number) in Vec::from_iter(ended.map(|it| (it.session, it.number))) {
            self.end(cx, session, number);
        }
    }
}

fn is_following(roles: &Roles, leader: BrokerId, session: Session) -> bool {
    matches!(roles.get(&session.partition), Some(Role::Follower(it)) if it.is_in(leader, session) && it.has_begun())
}
