//! The logs of which the metadata gives this broker no replica.
//!
//! One whose replica was removed may still be the best copy, if the others forget. So it is kept for a while, and reported
//! to any election meanwhile. Elections wait for that report until the metadata says that the log is gone. It goes
//! once an [inquiry](crate::inquiry) shows that the partition has its records, or what it lacks has been set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::{Moment, PartitionId, mark};
use shoal_storage::Certainty;

use crate::asks::{Asks, report_of};
use crate::context::Context;
use crate::fingerprints::Fingerprints;
use crate::inquiry::Inquiries;
use crate::message::{Answer, Question};
use crate::safekeeping::{is_of_another_topic, may_remove};

/// The log is kept this long in any case. After a blackout the other replicas only look alive, until they have
/// registered again or been fenced.
const KEEP_REMOVED: Duration = Duration::from_secs(10);

/// Of one leader at a time.
const MOST_ASKED: usize = 256;

struct Stray {
    since: Moment,
    /// Known once its last committed batch has been read.
    question: Option<Question>,
}

#[derive(Default)]
pub struct Strays {
    /// Logs that are still kept though their replica was removed, and when we learnt of that.
    removed_at: BTreeMap<PartitionId, Stray>,
    /// The partitions of which the metadata says that we may hold such a log.
    expected: BTreeSet<PartitionId>,
}

impl Strays {
    /// Removes such a log if its topic was deleted, or once it is set aside if the metadata has forgotten its partition. Any
    /// other waits to be compared.
    pub fn try_to_remove(&mut self, cx: &mut Context, id: PartitionId) -> bool {
        let (image, log) = (&cx.image, cx.log(id));
        let is_foreign = is_of_another_topic(image, id, log);
        let may_remove = if log.label().is_some_and(|label| image.has_deleted(id.topic, label.uuid)) {
            true
        } else if !is_foreign && image.partition(id).is_some() {
            self.removed_at.entry(id).or_insert(Stray { since: cx.now.at, question: None });
            false
        } else {
            mark!("replication: the metadata has forgotten a topic", if image.topic(id.topic).is_none());
            mark!("replication: a forgotten topic's id was given out again", if is_foreign);
            match log.label().filter(|_| cx.tiering.has_store() && log.start() > 0) {
                Some(label) => {
                    let (name, uuid) = (&label.name, label.uuid);
                    tracing::warn!(
                        "the cluster has forgotten {name}; if it was tiered, its objects stay in the folder {uuid}"
                    );
                    cx.disk.store.set_aside_even_if_empty(id, 0, Certainty::Committed)
                }
                None => cx.disk.store.set_aside(id, 0, Certainty::Committed),
            }
        };
        if may_remove {
            cx.disk.store.remove(id);
            self.removed_at.remove(&id);
        }
        may_remove
    }

    /// Notes the partitions whose elections expect a stray log here. There may be none, as on a new disk.
    pub fn note_expected(&mut self, cx: &Context, changed: impl Iterator<Item = PartitionId>) {
        let (me, image) = (cx.me.id, &cx.image);
        self.expected.extend(changed.filter(|&id| image.strays(id).any(|(holder, _)| holder == me)));
    }

    /// To be called about twice a second. Adds what to tell the controller.
    pub fn review(&mut self, cx: &mut Context, inquiries: &mut Inquiries, asks: &mut Asks) {
        self.inquire(cx, inquiries);
        let dropped = &mut asks.dropped;
        self.expected.retain(|&id| {
            let removal = cx.image.strays(id).find(|&(holder, _)| holder == cx.me.id);
            dropped.extend(removal.filter(|_| cx.disk.store.log(id).is_none()).map(|(_, epoch)| (id, epoch)));
            removal.is_some()
        });
        let report = |&id: &PartitionId| {
            let partition = cx.image.partition(id).filter(|it| it.leader.is_none())?;
            let log = cx.disk.store.log(id).filter(|log| !is_of_another_topic(&cx.image, id, log))?;
            Some(report_of(id, partition.epoch, log))
        };
        self.removed_at.keys().filter_map(report).for_each(|report| asks.report(cx, report));
    }

    /// The log has a replica again.
    pub fn forget(&mut self, id: PartitionId) {
        self.removed_at.remove(&id);
    }

    fn inquire(&mut self, cx: &mut Context, inquiries: &mut Inquiries) {
        let (image, mut due) = (&cx.image, BTreeMap::<_, Vec<_>>::new());
        for (&id, _) in self.removed_at.iter().filter(|(_, it)| cx.now.at - it.since >= KEEP_REMOVED) {
            if let Some(leader) = image.partition(id).and_then(|it| image.broker(it.leader?)) {
                due.entry(leader.registration.sender()).or_default().push(id);
            }
        }
        for (leader, ids) in due {
            let about = |id| Some((id, self.question_about(cx, id)?));
            let questions = Vec::from_iter(ids.into_iter().take(MOST_ASKED).filter_map(about));
            inquiries.ask(leader, questions);
        }
    }

    /// `None` while it loads.
    pub fn question_about(&mut self, cx: &mut Context, id: PartitionId) -> Option<Question> {
        let stray = self.removed_at.get_mut(&id)?;
        if stray.question.is_none() {
            let (last, committed) = (cx.log(id).epoch_entry_at(cx.log(id).end() - 1), cx.log(id).committed());
            let last_committed =
                Fingerprints::read(&mut cx.disk.store, id, committed - 1)?.first_in(committed - 1..committed);
            stray.question = Some(Question { last, last_committed });
        }
        stray.question
    }

    pub fn remove_on(&mut self, cx: &mut Context, id: PartitionId, answer: Answer) {
        let is_current = self.removed_at.get(&id).is_some_and(|it| it.question == Some(answer.to))
            && cx.image.partition(id).is_some_and(|it| it.epoch == answer.epoch);
        let Some(log) = cx.disk.store.log(id).filter(|_| is_current) else { return };
        let parting = log.parting_from(&answer.history);
        mark!("replication: a removed log has records that the leader lacks", if parting.earliest < log.end());
        if parting.earliest.min(log.committed()) <= answer.confirmed
            && may_remove(cx, id, parting, answer.has_other_batch)
        {
            cx.disk.store.remove(id);
            self.removed_at.remove(&id);
        }
    }
}
