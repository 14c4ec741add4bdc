//! How much work an admin request is, known before it is done.
//!
//! The controller shares its thread with gossip and Raft. The records that a request makes say little about its
//! work: a rehearsal makes none, and one record can place 200,000 partitions.

use std::time::Duration;

use shoal_metadata::{Admin, Copying, Image, MirrorChange, NewPartitions, Step, Topic};

/// The unit is a look at one partition or ACL. A decision takes no further request once it has made this much.
pub const EFFORT_A_DECISION: usize = 400_000;
/// What it counts for to choose the brokers of a new partition.
const PLACING: usize = 8;
/// What any request counts for.
const LEAST: usize = 4;

/// `has_layout` says that the cluster's copies need not be counted before more are placed.
pub fn effort(image: &Image, admin: &Admin, has_layout: bool) -> usize {
    let placing = |count: usize| {
        let counting =
            if has_layout { 0 } else { image.partition_count() + image.brokers().count().pow(2) / 16 };
        counting + PLACING * count.min(Topic::MOST_PARTITIONS as usize)
    };
    let partitions_of = |topic| image.topic_with_uuid(topic).map_or(0, |topic| topic.partitions.len());
    LEAST
        + match admin.bare() {
            Admin::CreateTopic { partitions: NewPartitions::Placed { count, .. }, .. } => {
                placing(count.unwrap_or(image.settings().default_partitions) as usize)
            }
            Admin::CreateTopic { partitions: NewPartitions::Assigned(lists), .. } => placing(lists.len()),
            Admin::AddPartitions { total, .. } => placing(*total as usize),
            Admin::Mirror(change) => match **change {
                MirrorChange::Create { partitions, .. } | MirrorChange::Follow { partitions, .. } => {
                    placing(partitions as usize)
                }
                MirrorChange::Note(ref notes) => notes.len(),
                MirrorChange::Promote { topic, .. } => PLACING * partitions_of(topic),
            },
            Admin::Copying(change) => match &**change {
                Copying::TakeTerm { topics, .. } | Copying::Close { topics, .. } => {
                    topics.iter().map(|&it| PLACING * partitions_of(it)).sum()
                }
                Copying::InTerm(_, Step::MakeStage(topic)) => placing(partitions_of(*topic)),
                Copying::InTerm(_, Step::Promote(it)) => PLACING * partitions_of(it.topic),
                Copying::InTerm(_, Step::RecordCut { cut, .. }) => cut.parts.len(),
                Copying::InTerm(_, Step::Note { facts, .. }) => facts.len(),
                _ => 0,
            },
            Admin::Drain { .. } | Admin::Maintenance { .. } => image.partition_count(),
            Admin::DeleteAcls(_) => 2 * image.access().acls().count(),
            Admin::Rehearse(admin) => of_rehearsal(image, admin),
            _ => 0,
        }
}

pub fn of_rehearsal(image: &Image, admin: &Admin) -> usize {
    2 * image.brokers().count() + effort(image, admin, false)
}

/// How long further requests wait after this much effort. It is about twice what the effort takes.
pub fn rest_after(effort: usize) -> Duration {
    Duration::from_micros(effort as u64 / 4)
}
