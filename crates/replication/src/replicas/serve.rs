//! What clients can ask of the partitions that this broker leads.

use shoal_base::{BrokerId, LeaderEpoch, Marker, Moment, NewBatch, Now, Offset, PartitionId};
use shoal_metadata::{Broker, Image, Partition};
use shoal_storage::Log;

use super::Replicas;
use crate::context::Context;
use crate::leader::Leader;
use crate::notice::{Notice, Refusal, SequenceHint, Waiter, Writer};
use crate::role::Role;

pub struct Leading<'a> {
    pub epoch: LeaderEpoch,
    pub elected_at: Moment,
    pub epoch_start: Offset,
    pub high_watermark: Offset,
    /// The open transactions that begin before this keep an operator from freeing full disks. Only their coordinators can end them.
    pub obstructed_until: Offset,
    pub log: &'a Log,
}

impl Leading<'_> {
    /// Until then, the high watermark may be lower than one that the last leader gave out.
    pub fn is_settled(&self) -> bool {
        self.high_watermark >= self.epoch_start
    }
}

impl Replicas {
    pub fn image(&self) -> &Image {
        &self.cx.image
    }

    /// `None` until this run is registered, and once another has taken its id.
    pub fn own_registration(&self) -> Option<&Broker> {
        self.cx.image.broker(self.cx.me.id).filter(|broker| broker.incarnation() == self.cx.me.incarnation)
    }

    /// On `Ok`, exactly one [`Notice::Written`] follows, within a few seconds or the writer's time-out.
    pub fn append(
        &mut self,
        now: Now,
        id: PartitionId,
        batch: NewBatch,
        writer: impl Into<Writer>,
    ) -> Result<(), Refusal> {
        self.append_shown(now, id, batch, SequenceHint::None, writer.into())
    }

    /// As [`Self::append`], for a batch of which more is known than it says.
    pub fn append_shown(
        &mut self,
        now: Now,
        id: PartitionId,
        batch: NewBatch,
        shown: SequenceHint,
        writer: Writer,
    ) -> Result<(), Refusal> {
        let (leader, cx) = self.leader(now, id)?;
        leader.append(cx, batch, shown, writer)
    }

    /// As [`Self::append`]. Whether the log has the marker already is for the caller to find out.
    pub fn append_marker(
        &mut self,
        now: Now,
        id: PartitionId,
        marker: Marker,
        waiter: Waiter,
    ) -> Result<(), Refusal> {
        let (leader, cx) = self.leader(now, id)?;
        leader.append_marker(cx, marker, waiter)
    }

    /// On `Ok`, one [`Notice::Written`] follows, which says whether all that the log holds now has been acknowledged.
    pub fn await_log_end(&mut self, now: Now, id: PartitionId, waiter: Waiter) -> Result<(), Refusal> {
        let (leader, cx) = self.leader(now, id)?;
        leader.await_log_end(cx, waiter)
    }

    /// As [`Self::append`], for at least one batch of a mirror's. They keep their offsets, and the log must end at `log_end`.
    pub fn append_copies(
        &mut self,
        now: Now,
        id: PartitionId,
        log_end: Offset,
        batches: Vec<NewBatch>,
        writer: Writer,
    ) -> Result<(), Refusal> {
        let (leader, cx) = self.leader(now, id)?;
        leader.append_copies(cx, log_end, batches, writer)
    }

    pub fn leading(&self, id: PartitionId) -> Result<Leading<'_>, Refusal> {
        match self.roles.get(&id) {
            Some(Role::Leader(leader)) if self.contact.may_lead(&self.cx, id) => {
                let log = self.cx.log(id);
                let (epoch, epoch_start) = (leader.epoch, leader.epoch_start);
                Ok(Leading {
                    epoch,
                    epoch_start,
                    elected_at: leader.elected_at,
                    obstructed_until: leader.obstructed_until,
                    high_watermark: log.committed(),
                    log,
                })
            }
            _ => Err(why_not_leading(&self.cx.image, id)),
        }
    }

    /// Until then an earlier leader may still serve what we have deleted, and no client is to be told that it is gone.
    pub fn predecessors_serve_until(&self, id: PartitionId) -> Moment {
        match self.roles.get(&id) {
            Some(Role::Leader(leader)) => leader.predecessors_serve_until(&self.cx),
            _ => Moment::START,
        }
    }

    /// Where the log starts, once no other leader, earlier or later, can serve a record from before there.
    pub fn settled_start(&self, now: Now, id: PartitionId) -> Option<Offset> {
        let Some(Role::Leader(leader)) = self.roles.get(&id) else { return None };
        leader.settled_start(&self.cx, self.cx.log(id), now.at)
    }

    /// Where to send a client, by the newest word that we have. Never a broker that would refuse it.
    pub fn leader_of(&self, id: PartitionId) -> Option<(BrokerId, LeaderEpoch)> {
        let (leader, epoch) = match self.roles.get(&id) {
            Some(&Role::Superseded { epoch, leader, .. }) => (leader?, epoch),
            _ => self
                .cx
                .image
                .partition(id)
                .and_then(|partition| Some((partition.leader?, partition.epoch)))?,
        };
        (leader != self.cx.me.id || self.leading(id).is_ok()).then_some((leader, epoch))
    }

    pub fn log(&self, id: PartitionId) -> Option<&Log> {
        self.roles.contains_key(&id).then(|| self.cx.log(id))
    }

    /// Whether every change to every log has reached the disk.
    pub fn is_synced(&self) -> bool {
        self.cx.disk.store.synced() == self.cx.disk.store.written()
    }

    pub fn logs(&self) -> impl Iterator<Item = (PartitionId, &Log)> {
        self.roles.keys().map(|&id| (id, self.cx.log(id)))
    }

    /// Whether this broker hears neither a controller nor any peer, so that its metadata would mislead.
    pub fn is_cut_off(&self) -> bool {
        self.contact.is_cut_off
    }

    /// The peers that may have gone on without this broker, and without those that it still hears.
    pub fn beyond_a_cut(&self) -> &[BrokerId] {
        &self.contact.beyond_a_cut
    }

    /// Whether its leader on record is on our side of a cut, and cannot serve it without a replica beyond that.
    pub fn is_led_in_vain(&self, partition: &Partition) -> bool {
        partition.leader.is_some_and(|it| self.is_on_our_side(it)) && self.contact.is_split(partition)
    }

    /// If so, no controller beyond a cut can give it another leader.
    pub fn is_wholly_on_our_side(&self, partition: &Partition) -> bool {
        partition.leader.is_some() && partition.in_sync().all(|it| self.is_on_our_side(it))
    }

    fn is_on_our_side(&self, broker: BrokerId) -> bool {
        broker == self.cx.me.id
            || self.cx.broker.links.is_up(broker) && !self.beyond_a_cut().contains(&broker)
    }

    /// Whether every peer has fallen silent for longer than a rack takes to be fenced. If it is our rack,
    /// other brokers know the new leaders already.
    pub fn may_be_replaced(&self) -> bool {
        self.contact.peers_just_fell_silent
    }

    /// Whether we should have a link to that broker, and have none.
    pub fn lacks_link_to(&self, broker: BrokerId) -> bool {
        self.cx.broker.links.is_down(broker)
    }

    /// Of another broker. Once peers have fallen silent and no controller fences them, only those that are heard are known to be up.
    pub fn may_be_down_unfenced(&self, broker: BrokerId) -> bool {
        let lost = &self.contact.lost_peers;
        !lost.is_empty() && (lost.contains(&broker) || !self.cx.broker.links.is_up(broker))
    }

    /// Those that [`Self::next_notice`] is about to give.
    pub fn coming_notices(&self) -> impl Iterator<Item = &Notice> {
        self.cx.notices.iter()
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        self.cx.notices.pop_front()
    }

    fn leader(&mut self, now: Now, id: PartitionId) -> Result<(&mut Leader, &mut Context), Refusal> {
        self.set_time(now);
        match self.roles.get_mut(&id) {
            Some(Role::Leader(leader)) if self.contact.may_lead(&self.cx, id) => Ok((leader, &mut self.cx)),
            _ => Err(why_not_leading(&self.cx.image, id)),
        }
    }
}

fn why_not_leading(image: &Image, id: PartitionId) -> Refusal {
    image.partition(id).map_or(Refusal::UnknownPartition, |_| Refusal::NotLeader)
}
