//! The logs of which the metadata gives this broker no replica.
//!
//! One whose replica was removed may still be the best copy, if the others forget. So it is kept for a while, and reported
//! to any election meanwhile. Elections wait for that report until the metadata says that the log is gone. It goes
//! once the leader's history shows that the partition has its records, or what it lacks has been set aside.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Now, Offset, PartitionId, Sender, mark};
use shoal_metadata::{Image, Request};
use shoal_storage::{Certainty, History, Reign};

use crate::Replicas;
use crate::review::report_of;
use crate::role::Role;
use crate::safekeeping::{is_of_another_topic, may_cut};

/// The log of a replica that was removed is kept this long, and then until it has been compared with a leader's.
/// After a blackout the other replicas only look alive, until they have registered again or been fenced.
const KEEP_REMOVED: Duration = Duration::from_secs(10);
/// Of one leader at a time.
const MOST_ASKED: usize = 256;

/// Between the holder of a removed replica's log and the partition's leader. They have no link, so the control planes carry it.
#[derive(Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// Each with the reign of the log's last record.
    Ask(Vec<(PartitionId, Option<Reign>)>),
    Answer(Vec<LeadersWord>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LeadersWord {
    id: PartitionId,
    epoch: LeaderEpoch,
    history: History,
    /// Every replica that could succeed the leader has its records up to here, or they are deleted.
    confirmed: Offset,
}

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
            self.removed_at.entry(id).or_insert(cx.now.at);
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

    /// To be called about twice a second. Returns what to ask of which leaders.
    pub fn inquiries(&self) -> impl Iterator<Item = (Sender, Inquiry)> + use<> {
        let (cx, mut asks) = (&self.cx, BTreeMap::<_, Vec<_>>::new());
        for &id in self.removed_at.keys().filter(|&&id| self.is_due(id)) {
            if let Some(leader) = cx.image.partition(id).and_then(|it| cx.image.broker(it.leader?)) {
                let (asked, log) = (asks.entry(leader.registration.sender()).or_default(), cx.log(id));
                asked.extend((asked.len() < MOST_ASKED).then(|| (id, log.reign_at(log.end() - 1))));
            }
        }
        asks.into_iter().map(|(leader, asked)| (leader, Inquiry::Ask(asked)))
    }

    /// Returns the answer, if it calls for one.
    pub fn handle_inquiry(&mut self, now: Now, inquiry: Inquiry) -> Option<Inquiry> {
        self.set_time(now);
        match inquiry {
            Inquiry::Ask(asked) => {
                let word = |(id, last)| {
                    let Some(Role::Leader(leader)) = self.roles.get(&id) else { return None };
                    let log = self.cx.log(id);
                    let confirmed = leader.acknowledged.max(log.start());
                    Some(LeadersWord { id, epoch: leader.epoch, history: log.history_for(last), confirmed })
                };
                Some(Inquiry::Answer(asked.into_iter().take(MOST_ASKED).filter_map(word).collect()))
            }
            Inquiry::Answer(words) => {
                words.into_iter().for_each(|word| self.remove_on(word));
                None
            }
        }
    }

    fn remove_on(&mut self, LeadersWord { id, epoch, history, confirmed }: LeadersWord) {
        if self.is_due(id) && self.cx.image.partition(id).is_some_and(|it| it.epoch == epoch) {
            let log = self.cx.log(id);
            let parting = log.parting_from(&history);
            mark!("replication: a removed log has records that the leader lacks", if parting.earliest < log.end());
            if parting.earliest.min(log.committed()) <= confirmed && may_cut(&mut self.cx, id, parting) {
                self.cx.store.remove(id);
                self.removed_at.remove(&id);
            }
        }
    }

    fn is_due(&self, id: PartitionId) -> bool {
        self.removed_at.get(&id).is_some_and(|&since| self.cx.now.at - since >= KEEP_REMOVED)
    }

    /// Notes the partitions whose elections expect a leftover here. There may be none, as on a new disk.
    pub(crate) fn note_expected_leftovers(
        &mut self,
        image: &Image,
        changed: impl Iterator<Item = PartitionId>,
    ) {
        let me = self.cx.me.id;
        self.expected_leftovers
            .extend(changed.filter(|&id| image.leftovers(id).any(|(holder, _)| holder == me)));
    }

    /// To be called about twice a second. Returns what to tell the controller.
    pub fn review_leftovers(&mut self, now: Now) -> Vec<Request> {
        self.set_time(now);
        let (cx, mut dropped) = (&self.cx, Vec::new());
        self.expected_leftovers.retain(|&id| {
            let removal = cx.image.leftovers(id).find(|&(holder, _)| holder == cx.me.id);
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
