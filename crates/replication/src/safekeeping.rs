//! The last look before records leave this replica's log, other than by retention or compaction.
//!
//! While every leader is vouched for by the one before, whatever a follower must drop was never committed.
//! That chain can break: more disks forget than we allow for, an operator forces a leader, or the metadata is
//! rolled back. This replica may then hold the last copy. So each function here returns `true` only if the
//! records are known to be dispensable, or have been set aside. Otherwise it starts setting them aside, and
//! its caller is run again when that is done.

use shoal_base::{LeaderEpoch, Offset, PartitionId, mark};
use shoal_metadata::{Doubt, Image, Past, Request, SetAside};
use shoal_storage::{Certainty, Log};

use crate::Replicas;
use crate::context::Context;
use crate::role::Role;

/// For records from `from` on, where the leader has others or none. Before `comparable_from` it may only seem so.
pub fn may_cut(cx: &mut Context, id: PartitionId, from: Offset, comparable_from: Offset) -> bool {
    match (is_loss(cx, id, from, comparable_from), doubt(cx, id)) {
        (true, _) => {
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

/// Whether a cut at `from` takes committed records for good. Compaction may have let those replace earlier ones.
pub fn is_loss(cx: &Context, id: PartitionId, from: Offset, comparable_from: Offset) -> bool {
    certainty(cx.log(id), lacking_from(cx, id, from, comparable_from)) == Certainty::Committed
}

/// For the whole log, which the leader is believed to hold or to have deleted. Nobody has compared them.
pub fn may_discard(cx: &mut Context, id: PartitionId) -> bool {
    may_discard_lacking(cx, id, Offset::MAX)
}

/// For the whole log. The leader has deleted what lies before `start`, and has other records from there on.
pub fn may_restart(cx: &mut Context, id: PartitionId, start: Offset, comparable_from: Offset) -> bool {
    may_discard_lacking(cx, id, lacking_from(cx, id, start, comparable_from))
        && may_cut(cx, id, start, comparable_from)
}

/// Records are set aside only once, so the file's name must tell of those that the leader is known to lack as well.
fn may_discard_lacking(cx: &mut Context, id: PartitionId, lacking_from: Offset) -> bool {
    let (log, Some(Doubt { from, loss_from, is_pending })) = (cx.log(id), doubt(cx, id)) else { return true };
    if from.max(log.start()) >= log.end() {
        return true;
    }
    mark!("replication: records that nobody has compared are set aside", if !is_pending);
    !is_pending && cx.store.set_aside(id, from, certainty(log, loss_from.min(lacking_from)))
}

/// Where the leader surely lacks our records, if its log seems to differ from `from` on.
fn lacking_from(cx: &Context, id: PartitionId, from: Offset, comparable_from: Offset) -> Offset {
    doubt(cx, id).map_or(comparable_from, |it| it.loss_from.min(comparable_from)).max(from)
}

/// Raises the log's start, but not over records that a later leader's offsets may not stand for. Those are
/// dealt with when the two logs are compared.
pub fn delete_before(cx: &mut Context, id: PartitionId, start: Offset) {
    let start = doubt(cx, id).map_or(start, |doubt| doubt.from.min(start));
    cx.store.raise_start(id, start);
}

/// The leader has all that the log holds, so no earlier election casts doubt on it any more.
pub fn note_match(cx: &mut Context, id: PartitionId, epoch: LeaderEpoch) {
    if doubt(cx, id).is_some() {
        cx.store.note_match(id, epoch);
    }
}

/// Whether metadata that had forgotten this log's topic has given the topic's id to a new one.
pub fn is_of_another_topic(image: &Image, id: PartitionId, log: &Log) -> bool {
    log.label().zip(image.topic(id.topic)).is_some_and(|(label, topic)| label.uuid != topic.uuid)
}

/// The committed records of this log that today's leader may lack.
fn doubt(cx: &Context, id: PartitionId) -> Option<Doubt> {
    let log = cx.log(id);
    // Only metadata that was rolled back can be behind the log.
    if log.agreed_epoch() > Some(cx.image.partition(id)?.epoch) {
        return Some(Doubt::from(0));
    }
    cx.image.lineage(id)?.doubt(cx.me.id, &PastOf(log))
}

pub struct PastOf<'a>(pub &'a Log);

impl Past for PastOf<'_> {
    fn agreed_epoch(&self) -> Option<LeaderEpoch> {
        self.0.agreed_epoch()
    }

    fn end_of_epoch(&self, epoch: LeaderEpoch) -> Option<(LeaderEpoch, Offset)> {
        self.0.end_of_past_epoch(epoch)
    }
}

fn certainty(log: &Log, from: Offset) -> Certainty {
    if from.max(log.start()) < log.committed() { Certainty::Committed } else { Certainty::Unconfirmed }
}

impl Replicas {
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
