//! Making, growing and promoting the topics that are [copies of another cluster's](shoal_metadata::Mirror).

use rand::rngs::SmallRng;
use shoal_base::{LeaderEpoch, TopicId, mark};
use shoal_metadata::{
    CopyNote, Image, Mirror, MirrorChange, NewPartitions, Partition, Record, RefusalKind, Topic,
};
use uuid::Uuid;

use super::topics::{self, NewTopic};
use super::{Answer, refuse};
use crate::draft::Draft;
use crate::layout::Layout;

/// The elections that the source may hold before the copy's epochs must rise again.
const MARGIN: u32 = 100_000;
/// A source that has come further would leave this cluster too few epochs.
const HIGHEST_SOURCE_EPOCH: LeaderEpoch = LeaderEpoch(3 << 29);
const LONGEST_SOURCE: usize = 256;

pub fn change(
    draft: &mut Draft,
    layout: &mut Option<Layout>,
    rng: &mut SmallRng,
    change: MirrorChange,
) -> Answer {
    Mirror::check_exists_in(draft.image().version)?;
    match change {
        MirrorChange::Create { name, source, source_epoch, partitions, copies, config } => {
            if source.len() > LONGEST_SOURCE {
                return refuse(RefusalKind::InvalidRequest, "The name of the source is too long.");
            }
            let first_epoch = epoch_above(draft, source_epoch)?;
            let partitions = NewPartitions::Placed { count: Some(partitions), copies };
            let mirror = Some(Mirror { source, first_epoch, is_promoted: false });
            topics::create(draft, layout, rng, NewTopic { name, partitions, config, mirror })?;
        }
        MirrorChange::Follow { topic, source_epoch, partitions } => {
            let (id, existing, mirror) = find(draft.image(), topic)?;
            if mirror.is_promoted {
                return refuse(RefusalKind::InvalidRequest, "The topic has been promoted.");
            }
            let first_epoch = epoch_above(draft, source_epoch)?;
            if existing < partitions {
                topics::grow(draft, layout, id, partitions, None)?;
            }
            if mirror.first_epoch <= source_epoch {
                mark!("controller: a source's epochs have reached its mirror's");
                begin_epoch(draft, id, Mirror { first_epoch, ..mirror });
            }
        }
        MirrorChange::Promote { topic, source_epoch } => {
            let (id, _, mirror) = find(draft.image(), topic)?;
            if !mirror.is_promoted {
                let first_epoch = epoch_above(draft, source_epoch)?;
                if draft.image().copy_note(topic, CopyNote::UNREAD).is_some() {
                    let text = Some(draft.unix_ms().to_string());
                    note(draft, CopyNote { topic: Some(topic), name: CopyNote::UNREAD.into(), text });
                }
                begin_epoch(draft, id, Mirror { first_epoch, is_promoted: true, ..mirror });
                let name = &draft.image().topic(id).expect("it was just found").name;
                draft.note(format!("topic {name} is promoted, and takes writes"));
            }
        }
        MirrorChange::Note(mut notes) => {
            notes.retain(|it| it.topic.is_none_or(|topic| draft.image().topic_with_uuid(topic).is_some()));
            notes.into_iter().for_each(|it| note(draft, it));
        }
    }
    Ok(())
}

/// A topic that it closes begins new epochs, in which no leader tells an end before the writes under way are settled.
fn note(draft: &mut Draft, note: CopyNote) {
    let closed = note.topic.filter(|_| note.name == CopyNote::CLOSED && note.text.is_some());
    let closed = closed.and_then(|it| draft.image().topic_with_uuid(it)).filter(|it| !it.is_closed).cloned();
    draft.push(Record::CopyNoted(note.into()));
    for (partition, before) in closed.iter().flat_map(Topic::partitions) {
        draft.change(partition, before, Partition { epoch: before.epoch.next(), ..before.clone() });
    }
}

/// Partitions that the source lacks would put keys in other places than it does.
pub fn refuse_growth(image: &Image, id: TopicId) -> Answer {
    match image.topic(id).filter(|topic| topic.is_mirrored()) {
        Some(Topic { name, .. }) => refuse(
            RefusalKind::InvalidRequest,
            format!("{name} is mirrored, and grows when its source does."),
        ),
        None => Ok(()),
    }
}

fn find(image: &Image, uuid: Uuid) -> Answer<(TopicId, u32, Mirror)> {
    match image.topic_with_uuid(uuid) {
        Some(Topic { id, partitions, mirror: Some(mirror), .. }) => {
            Ok((*id, partitions.len() as u32, Mirror::clone(mirror)))
        }
        Some(topic) => refuse(RefusalKind::InvalidRequest, format!("{} is no mirror's copy.", topic.name)),
        None => refuse(RefusalKind::UnknownTopic, "The topic does not exist."),
    }
}

/// The date counts too, since a source that is a Shoal may have caught up with it unseen.
fn epoch_above(draft: &Draft, source_epoch: LeaderEpoch) -> Answer<LeaderEpoch> {
    if source_epoch > HIGHEST_SOURCE_EPOCH {
        let message = format!("The source's leader epoch {source_epoch} is above {HIGHEST_SOURCE_EPOCH}.");
        return refuse(RefusalKind::InvalidRequest, message);
    }
    Ok(source_epoch.leap(MARGIN, draft.unix_ms()))
}

/// Every partition begins one and the same new epoch, under the leader that it has.
fn begin_epoch(draft: &mut Draft, id: TopicId, mut mirror: Mirror) {
    let topic = draft.image().topic(id).expect("it was just found").clone();
    let epochs = topic.partitions.iter().map(|partition| partition.epoch.next());
    mirror.first_epoch = epochs.fold(mirror.first_epoch, LeaderEpoch::max);
    for (partition, before) in topic.partitions() {
        draft.change(partition, before, Partition { epoch: mirror.first_epoch, ..before.clone() });
    }
    // Partitions that are added later begin there too.
    draft.note_used(LeaderEpoch(mirror.first_epoch.0 - 1));
    draft.push(Record::TopicMirrored(id, Box::new(mirror)));
}
