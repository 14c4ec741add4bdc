//! The last look before records leave this replica's log, other than by retention or compaction.
//!
//! While every leader is vouched for by the one before, whatever a follower must drop was never committed.
//! That chain can break: more disks forget than we allow for, an operator forces a leader, or the metadata is
//! rolled back. This replica may then hold the last copy. So [`may_cut`] returns `true` only if the
//! records are known to be dispensable, or have been set aside. Otherwise it starts setting them aside, and
//! its caller is run again when that is done.

use shoal_base::{LeaderEpoch, Offset, PartitionId, mark};
use shoal_metadata::{Image, Request, SetAside};
use shoal_storage::{Certainty, Log, Parting};

use crate::Replicas;
use crate::context::Context;
use crate::role::Role;

/// For the records from where the log parts from the leader's. The caller may have a reason of its own to keep them.
pub fn may_cut(cx: &mut Context, id: PartitionId, parting: Parting, reason: Option<Certainty>) -> bool {
    match (is_loss(cx, id, parting), doubted_from(cx, id)) {
        (true, _) => {
            mark!("replication: a leader lacks records that its follower knows to be committed");
            cx.store.set_aside(id, parting.earliest, Certainty::Committed)
        }
        _ if may_be_loss(cx, id, parting) => {
            mark!("replication: an election has done without records that may have been acknowledged");
            cx.store.set_aside(id, parting.earliest, Certainty::Uncertain)
        }
        (_, Some(_)) => {
            mark!("replication: a follower cuts its log after an election among restarted replicas");
            cx.store.set_aside(id, parting.earliest, reason.unwrap_or(Certainty::Unconfirmed))
        }
        (_, None) => reason.is_none_or(|reason| cx.store.set_aside(id, parting.earliest, reason)),
    }
}

/// For the whole log of a removed replica. If a reverted machine may have written its offsets again, the reigns do not show
/// where the logs part. The leader of the time must have the log as far as it is `paired`.
pub fn may_remove(
    cx: &mut Context,
    id: PartitionId,
    parting: Parting,
    has_other_batch: bool,
    paired: Offset,
) -> bool {
    let is_unexplained = match is_loss(cx, id, parting) {
        true => doubted_from(cx, id).is_none(),
        // A later leader may rightly lack those, and have another batch in their place.
        false if lacking_from(cx, id, parting) < paired => {
            return cx.store.set_aside(id, 0, Certainty::Uncertain);
        }
        false => has_other_batch,
    };
    let parting = if is_unexplained { Parting { earliest: 0, latest: 0, ..parting } } else { parting };
    let reason = match lacking_from(cx, id, parting) {
        from if from < paired => Some(Certainty::Uncertain),
        from => (from < cx.log(id).acknowledged_within()).then_some(Certainty::Unconfirmed),
    };
    may_cut(cx, id, parting, reason)
}

/// Whether the leader lacks committed records.
fn is_loss(cx: &Context, id: PartitionId, parting: Parting) -> bool {
    lacking_from(cx, id, parting) < cx.log(id).committed()
}

/// Whether it lacks records of which this log [cannot tell](crate::pair), and that no earlier leader had given up.
fn may_be_loss(cx: &Context, id: PartitionId, parting: Parting) -> bool {
    let (log, election_history) = (cx.log(id), cx.image.election_history(id));
    lacking_from(cx, id, parting) < log.acknowledged_within()
        && (parting.is_epoch_reused
            || log.agreed_epoch() > cx.image.partition(id).map(|it| it.epoch)
            || election_history
                .is_some_and(|it| it.may_have_outvoted(log.agreed_epoch(), (log.stamp(), log.end()))))
}

/// Where the leader does not know its own history, only the election history can clear a record.
fn lacking_from(cx: &Context, id: PartitionId, Parting { earliest, latest, .. }: Parting) -> Offset {
    doubted_from(cx, id).map_or(latest, |from| from.clamp(earliest, latest)).max(cx.log(id).start())
}

/// Raises the log's start, but not over records that a later leader's offsets may not stand for. Those are
/// dealt with when the two logs are compared.
pub fn delete_before(cx: &mut Context, id: PartitionId, start: Offset) {
    let start = doubted_from(cx, id).map_or(start, |from| from.min(start));
    cx.store.raise_start(id, start);
}

/// The leader has all that the log holds, so no earlier election casts doubt on it any more.
pub fn note_match(cx: &mut Context, id: PartitionId, epoch: LeaderEpoch) {
    if doubted_from(cx, id).is_some() {
        cx.store.note_match(id, epoch);
    }
}

/// Whether metadata that had forgotten this log's topic has given the topic's id to a new one.
pub fn is_of_another_topic(image: &Image, id: PartitionId, log: &Log) -> bool {
    log.label().zip(image.topic(id.topic)).is_some_and(|(label, topic)| label.uuid != topic.uuid)
}

/// From where on today's leader may lack committed records of this log, as far as the metadata can tell.
fn doubted_from(cx: &Context, id: PartitionId) -> Option<Offset> {
    let agreed = cx.log(id).agreed_epoch();
    // Only metadata that was rolled back can be behind the log.
    if agreed > Some(cx.image.partition(id)?.epoch) {
        return Some(0);
    }
    cx.image.election_history(id)?.doubted_from(agreed)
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
        let all = || self.cx.store.set_aside_files();
        let alarming = || all().filter(|file| file.certainty != Certainty::Unconfirmed);
        let files = SetAside {
            committed_files: alarming().count() as u32,
            unconfirmed_files: (all().count() - alarming().count()) as u32,
            newest_committed: alarming().max_by_key(|file| file.number).map(ToString::to_string),
        };
        (self.own_registration()?.set_aside != files).then_some(Request::ReportSetAside(files))
    }
}
