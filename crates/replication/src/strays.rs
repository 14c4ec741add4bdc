//! The logs of which the metadata gives this broker no replica.
//!
//! One whose replica was removed may still be the best copy, if the others forget. So it is kept for a while, and reported
//! to any election meanwhile. Elections wait for that report until the metadata says that the log is gone. It goes
//! once an [inquiry](crate::inquiry) shows that the partition has its records, or what it lacks has been set aside.

use shoal_base::{Now, PartitionId, mark};
use shoal_metadata::{Image, Request};
use shoal_storage::Certainty;

use crate::Replicas;
use crate::inquiry::Stray;
use crate::review::report_of;
use crate::safekeeping::is_of_another_topic;

impl Replicas {
    /// Removes such a log if its topic was deleted, or once it is set aside if the metadata has forgotten its partition. Any
    /// other waits to be compared.
    pub(crate) fn try_to_remove(&mut self, id: PartitionId) -> bool {
        let cx = &mut self.cx;
        let (image, log) = (&cx.image, cx.log(id));
        let is_foreign = is_of_another_topic(image, id, log);
        let may_remove = if log.label().is_some_and(|label| image.has_deleted(id.topic, label.uuid)) {
            true
        } else if !is_foreign && image.partition(id).is_some() {
            self.removed_at.entry(id).or_insert(Stray::since(cx.now.at));
            false
        } else {
            mark!("replication: the metadata has forgotten a topic", if image.topic(id.topic).is_none());
            mark!("replication: a forgotten topic's id was given out again", if is_foreign);
            cx.store.set_aside(id, 0, Certainty::Committed)
        };
        if may_remove {
            cx.store.remove(id);
            self.removed_at.remove(&id);
        }
        may_remove
    }

    /// Notes the partitions whose elections expect a stray log here. There may be none, as on a new disk.
    pub(crate) fn note_expected_strays(&mut self, image: &Image, changed: impl Iterator<Item = PartitionId>) {
        let me = self.cx.me.id;
        self.expected_strays.extend(changed.filter(|&id| image.strays(id).any(|(holder, _)| holder == me)));
    }

    /// To be called about twice a second. Returns what to tell the controller.
    pub fn review_strays(&mut self, now: Now) -> Vec<Request> {
        self.set_time(now);
        self.inquire();
        let (cx, mut dropped) = (&self.cx, Vec::new());
        self.expected_strays.retain(|&id| {
            let removal = cx.image.strays(id).find(|&(holder, _)| holder == cx.me.id);
            dropped.extend(removal.filter(|_| cx.store.log(id).is_none()).map(|(_, epoch)| (id, epoch)));
            removal.is_some()
        });
        let report = |&id: &PartitionId| {
            let partition = cx.image.partition(id).filter(|it| it.leader.is_none())?;
            let log = cx.store.log(id).filter(|log| !is_of_another_topic(&cx.image, id, log))?;
            Some(report_of(id, partition.epoch, log))
        };
        let reports = Vec::from_iter(self.removed_at.keys().filter_map(report));
        let dropped = (!dropped.is_empty()).then_some(Request::ReportDropped(dropped));
        dropped.into_iter().chain((!reports.is_empty()).then_some(Request::ReportLogs(reports))).collect()
    }
}
