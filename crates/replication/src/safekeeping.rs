//! The last look before records leave this replica's log, other than by retention or compaction.
//!
//! While every leader is vouched for by the one before, whatever a follower must drop was never committed.
//! That chain can break: more disks forget than we allow for, an operator forces a leader, or the metadata is
//! rolled back. This replica may then hold the last copy. So each function here returns `true` only if the
//! records are known to be dispensable, or have been set aside. Otherwise it starts setting them aside, and
//! its caller is run again when that is done.

use std::time::Duration;

use shoal_base::{LeaderEpoch, Now, Offset, PartitionId, mark};
use shoal_metadata::{Image, Lineage, Request, SetAside};
use shoal_storage::{Certainty, Log};

use crate::Replicas;
use crate::context::Context;
use crate::role::Role;

/// The log of a replica that was removed is kept this long, and then for as long as its partition has no leader.
/// After a blackout the other replicas only look alive, until they have registered again or been fenced.
const KEEP_REMOVED: Duration = Duration::from_secs(10);

/// For records from `from` on, where the leader has others or none. Before `comparable_from` it may only seem so.
pub fn may_cut(cx: &mut Context, id: PartitionId, from: Offset, comparable_from: Offset) -> bool {
    let log = cx.log(id);
    let doubtful_from = doubtful_from(&cx.image, id, log);
    let lacking_from = doubtful_from.map_or(comparable_from, |it| it.min(comparable_from)).max(from);
    match (certainty(log, lacking_from), doubtful_from) {
        (Certainty::Committed, _) => {
            mark!("replication: a leader lacks records that its follower knows to be committed");
            cx.store.set_aside(id, from, Certainty::Committed)
        }
        (_, Some(_)) => {
            mark!("replication: a follower cuts its log after an election among restarted replicas");
            cx.store.set_aside(id, from, Certainty::Unconfirmed)
        }
        (_, None) => true,
    }
}

/// For records from `from` on, which the leader is believed to hold or to have deleted. Nobody has compared them.
pub fn may_discard(cx: &mut Context, id: PartitionId, from: Offset) -> bool {
    let log = cx.log(id);
    let Some(from) = doubtful_from(&cx.image, id, log).map(|doubtful| doubtful.max(from)) else {
        return true;
    };
    mark!("replication: records that nobody has compared are set aside", if from.max(log.start()) < log.end());
    cx.store.set_aside(id, from, certainty(log, from))
}

fn may_discard_removed(cx: &mut Context, id: PartitionId) -> bool {
    let log = cx.log(id);
    let of_removed = |it: &Lineage| it.doubtful_in_removed(cx.me.id, log.agreed_epoch(), log.committed());
    may_discard(cx, id, cx.image.lineage(id).and_then(of_removed).unwrap_or(0))
}

/// Raises the log's start, but not over records that a later leader's offsets may not stand for. Those are
/// dealt with when the two logs are compared.
pub fn delete_before(cx: &mut Context, id: PartitionId, start: Offset) {
    let doubtful_from = doubtful_from(&cx.image, id, cx.log(id));
    cx.store.raise_start(id, doubtful_from.map_or(start, |doubtful| doubtful.min(start)));
}

/// The leader has all that the log holds, so no earlier election casts doubt on it any more.
pub fn note_match(cx: &mut Context, id: PartitionId, epoch: LeaderEpoch) {
    if doubtful_from(&cx.image, id, cx.log(id)).is_some() {
        cx.store.note_match(id, epoch);
    }
}

/// Whether metadata that had forgotten this log's topic has given the topic's id to a new one.
pub fn is_of_another_topic(image: &Image, id: PartitionId, log: &Log) -> bool {
    log.label().zip(image.topic(id.topic)).is_some_and(|(label, topic)| label.uuid != topic.uuid)
}

/// The offset from which today's leader may lack committed records that this log holds.
fn doubtful_from(image: &Image, id: PartitionId, log: &Log) -> Option<Offset> {
    let agreed = log.agreed_epoch();
    // Only metadata that was rolled back can be behind the log.
    if agreed > Some(image.partition(id)?.epoch) {
        return Some(0);
    }
    image.lineage(id)?.doubtful_from(agreed)
}

fn certainty(log: &Log, from: Offset) -> Certainty {
    if from.max(log.start()) < log.committed() { Certainty::Committed } else { Certainty::Unconfirmed }
}

impl Replicas {
    /// Removes a log of which the metadata gives us no replica, if it may go yet. That the metadata says nothing
    /// of it is not enough: it must say that the topic was deleted, or that our replica was removed.
    pub(crate) fn try_to_remove(&mut self, id: PartitionId) -> bool {
        let cx = &mut self.cx;
        let (image, log) = (&cx.image, cx.log(id));
        let is_foreign = is_of_another_topic(image, id, log);
        let was_removed = |lineage: &Lineage| lineage.has_removed(cx.me.id, log.agreed_epoch());
        let may_remove = if log.label().is_some_and(|label| image.has_deleted(id.topic, label.uuid)) {
            true
        } else if !is_foreign && image.lineage(id).is_some_and(was_removed) {
            let since = *self.removed_at.entry(id).or_insert(cx.now.at);
            let has_leader = image.partition(id).is_some_and(|partition| partition.leader.is_some());
            cx.now.at - since >= KEEP_REMOVED && has_leader && may_discard_removed(cx, id)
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

    /// To be called about twice a second.
    pub fn review_removed(&mut self, now: Now) {
        self.set_time(now);
        for id in self.removed_at.keys().copied().collect::<Vec<_>>() {
            self.try_to_remove(id);
        }
    }

    pub(crate) fn handle_set_aside(&mut self, id: PartitionId) {
        match self.roles.get_mut(&id) {
            Some(Role::Follower(follower)) if follower.is_setting_aside() => {
                follower.open_session(&mut self.cx)
            }
            Some(_) => {}
            None => {
                let image = self.cx.image.clone();
                self.assume_role(&image, id);
                if self.roles.contains_key(&id) {
                    self.find_partners(&image);
                    self.retry_early_follows();
                }
            }
        }
    }

    /// What to tell the controller, if the metadata does not show the files that we have set aside.
    pub fn unreported_set_aside(&self) -> Option<Request> {
        let of = |certainty| self.cx.store.set_aside_files().filter(move |file| file.certainty == certainty);
        let files = SetAside {
            committed_files: of(Certainty::Committed).count() as u32,
            unconfirmed_files: of(Certainty::Unconfirmed).count() as u32,
            newest_committed: of(Certainty::Committed)
                .max_by_key(|file| file.number)
                .map(ToString::to_string),
        };
        (self.own_registration()?.set_aside != files).then_some(Request::ReportSetAside(files))
    }
}
