//! Passes inputs to [tiered storage](shoal_tier), and keeps each log in step with its tier.

use shoal_base::{Now, PartitionId};
use shoal_metadata::{Partition, Request};
use shoal_tier::{self as tier, Counts, Done, Shortfall};

use super::Replicas;
use crate::catch_up::pace::Hurry;
use crate::notice::{Notice, Output};
use crate::role::Role;
use crate::switchboard::post::Order;

impl Replicas {
    /// From now on, jobs for the object store are among the outputs.
    pub fn use_object_store(&mut self, location: String) {
        self.cx.tiering.use_store(location);
    }

    pub fn handle_object_store(&mut self, now: Now, done: Done) {
        self.set_time(now);
        self.cx.tiering.handle_done(now, &self.cx.image, &self.cx.disk.store, done);
    }

    pub fn tiering_counts(&self) -> Counts {
        self.cx.tiering.counts()
    }

    /// Tells the log how far it is uploaded. Returns `false` while a log that is to lead must first set records aside.
    pub(super) fn meet_tier(&mut self, id: PartitionId, partition: &Partition) -> bool {
        let cx = &mut self.cx;
        let tier = cx.image.tiers.get(id);
        let remote = cx.image.is_tiered(id.topic).then(|| tier.unwrap_or_default().offsets());
        if remote.is_some() != cx.log(id).remote().is_some() {
            cx.expiries.call_off(id);
        }
        let untiered_start = tier.and_then(|it| it.untiered_start());
        if cx.disk.store.set_remote(id, remote)
            | untiered_start.is_some_and(|it| cx.disk.store.learn_untiered_start(id, it))
        {
            cx.notices.push_back(Notice::Readable(id));
        }
        let leads = partition.leader == Some(cx.me.id);
        let shortfall = leads.then(|| Shortfall::of(cx.log(id), &cx.image.tiers, id)).flatten();
        match (shortfall, self.roles.get(&id)) {
            (Some(shortfall), None) => return shortfall.make_up(&mut cx.disk.store, id),
            // It has forgotten records that it had uploaded itself.
            (Some(_), Some(Role::Leader(_))) if !cx.broker.is_reverted => cx.note_reverted(id),
            _ => {}
        }
        true
    }

    pub(super) fn poll_tiering(&mut self, outputs: &mut Vec<Output>) {
        let cx = &mut self.cx;
        cx.broker.upload_pace.advance(cx.now.at, u64::MAX);
        cx.tiering.hold_uploads_until(cx.broker.upload_pace.deadline());
        cx.tiering.poll(cx.now, &cx.image, &mut cx.disk.store, |output| match output {
            tier::Output::Job(job) => outputs.push(Output::ObjectStore(job)),
            tier::Output::Ask(request) => outputs.push(Output::Ask(Request::Tiering(request))),
            tier::Output::Word(word) => outputs.push(Order::OfTiering(word).into()),
            tier::Output::Gathered(bytes) => cx.broker.upload_pace.charge(Hurry::Paced, bytes),
            tier::Output::Readable(id) => cx.notices.push_back(Notice::Readable(id)),
        });
        if cx.tiering.awaits_confirmation() && !cx.expiries.is_time_in_question() {
            self.confirm_time(self.cx.now);
        }
    }
}
