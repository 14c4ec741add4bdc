//! The last look before records leave this replica's log, other than by retention or compaction.
//!
//! While every leader is vouched for by the one before, whatever a follower must drop was never committed.
//! That chain can break: more disks forget than we allow for, an operator forces a leader, or the metadata is
//! rolled back. This replica may then hold the last copy. So [`may_cut`] returns `true` only if the
//! records are known to be dispensable, or have been set aside. Otherwise it starts setting them aside, and
//! its caller is run again when that is done.

use shoal_base::{LeaderEpoch, Offset, PartitionId, mark};
use shoal_metadata::{Image, Topic};
use shoal_storage::{Certainty, Log, Parting};

use crate::context::Context;

/// For the records from where the log parts from the leader's.
pub fn may_cut(cx: &mut Context, id: PartitionId, parting: Parting) -> bool {
    match (is_loss(cx, id, parting), doubted_from(cx, id)) {
        _ if lacks_uploads(cx, id, parting) => {
            cx.disk.store.set_aside_even_if_empty(id, parting.earliest, Certainty::Committed)
        }
        (true, _) => {
            mark!("replication: a leader lacks records that its follower knows to be committed");
            cx.disk.store.set_aside(id, parting.earliest, Certainty::Committed)
        }
        (_, Some(_)) => {
            mark!("replication: a follower cuts its log after an election among restarted replicas");
            cx.disk.store.set_aside(id, parting.earliest, Certainty::Unconfirmed)
        }
        (_, None) => true,
    }
}

/// For a replica that is about to lead after lost decisions or an override.
///
/// A leader that has been deposed unawares lacks its successor's markers, so a batch of a producer's next transaction joins the
/// one that it still has open. Nothing in the batch shows that, and the earlier commit would take it along. So a log that may
/// hold such a batch is cut before it. This replica has had no part in acknowledging anything from there on.
pub fn may_lead(cx: &mut Context, id: PartitionId) -> bool {
    let (log, history) = (cx.log(id), cx.image.election_history(id));
    let agreed = log.agreed_epoch();
    let Some(history) = history.filter(|it| it.may_have_changed_after(agreed)) else { return true };
    // A mirror writes its source's markers in their places.
    let is_mirrored = cx.image.topic(id.topic).is_some_and(Topic::is_mirrored);
    let Some(from) = log.first_unsettled_in_transaction().filter(|_| !is_mirrored) else { return true };
    let writer = log.epoch_entry_at(from).and_then(|it| it.writer);
    let may_have_written = history.given_up_from(agreed).is_some()
        || writer.is_none_or(|it| it == cx.me.incarnation || cx.disk.store.follows_run(it));
    // A trusted follower's high watermark lags, and consumers may have read what lies beyond it.
    if !may_have_written {
        return true;
    }
    let is_kept = cx.disk.store.set_aside(id, from, Certainty::Unconfirmed);
    if is_kept {
        cx.disk.store.truncate(id, from);
    }
    is_kept
}

/// For the whole log of a removed replica. If a reverted machine may have written its offsets again, the epoch entries do not show
/// where the logs part.
pub fn may_remove(cx: &mut Context, id: PartitionId, parting: Parting, has_other_batch: bool) -> bool {
    let is_unexplained = match is_loss(cx, id, parting) {
        true => doubted_from(cx, id).is_none(),
        false => has_other_batch,
    };
    may_cut(cx, id, if is_unexplained { Parting { earliest: 0, latest: 0 } } else { parting })
}

/// Whether the leader lacks committed records. Where it does not know its own history, only the election history can clear them.
fn is_loss(cx: &Context, id: PartitionId, Parting { earliest, latest }: Parting) -> bool {
    let lacking_from = doubted_from(cx, id).map_or(latest, |from| from.clamp(earliest, latest));
    lacking_from.max(cx.log(id).start()) < cx.log(id).committed()
}

/// Whether the leader is known to lack records that this log has trimmed, and that are now only in the object store.
fn lacks_uploads(cx: &Context, id: PartitionId, parting: Parting) -> bool {
    let (log, tier) = (cx.log(id), cx.image.tiers.get(id).unwrap_or_default());
    // A full follower deletes as far as its leader, uncommitted tail and all, before it is compared.
    let is_known = cx.image.partition(id).is_some_and(|it| it.replica(cx.me.id).is_some())
        || cx.image.strays(id).any(|(holder, _)| holder == cx.me.id);
    let floors = cx.image.topic(id.topic).into_iter().flat_map(|it| it.floors_of(id.index));
    let is_explained = is_known && log.start() <= floors.map(|it| it.offset).fold(tier.end, Offset::max);
    cx.image.is_tiered(id.topic)
        && log.last_epoch().is_some()
        && parting.latest.max(tier.start) < log.start()
        && !is_explained
}

/// Raises the log's start, but not over records that a later leader's offsets may not stand for. Those are
/// dealt with when the two logs are compared.
pub fn delete_before(cx: &mut Context, id: PartitionId, start: Offset) {
    let start = doubted_from(cx, id).map_or(start, |from| from.min(start));
    raise_start(cx, id, start);
}

/// The epoch entries of deleted records stay for as long as some log may have to be compared with them.
pub fn raise_start(cx: &mut Context, id: PartitionId, start: Offset) {
    cx.disk.store.raise_start(id, start);
    cx.disk.store.forget_old_epoch_entries(id, || cx.image.may_forget_history(id));
}

/// The leader has all that the log holds, so no earlier election casts doubt on it any more.
pub fn note_match(cx: &mut Context, id: PartitionId, epoch: LeaderEpoch) {
    if doubted_from(cx, id).is_some() {
        cx.disk.store.note_match(id, epoch);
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
