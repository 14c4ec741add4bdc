//! Making, growing and promoting the topics that are [copies of another cluster's](shoal_metadata::Mirror).

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use shoal_base::{LeaderEpoch, TopicId, mark};
use shoal_metadata::{
    Admin, CopyNote, CopyRecord, Image, Mirror, MirrorChange, Move, NewPartitions, Partition, Record,
    RefusalKind, Term, Topic,
};
use uuid::Uuid;

use super::topics::{self, NewTopic};
use super::{Answer, refuse, terms};
use crate::draft::Draft;
use crate::layout::Layout;

/// The elections that the source may hold before the copy's epochs must rise again.
const MARGIN: u32 = 100_000;
/// A source that has come further would leave this cluster too few epochs.
const HIGHEST_SOURCE_EPOCH: LeaderEpoch = LeaderEpoch(3 << 29);
const LONGEST_SOURCE: usize = 256;

/// Only a command from before cluster version 12 has no `term`.
pub fn change(
    draft: &mut Draft,
    layout: &mut Option<Layout>,
    rng: &mut SmallRng,
    term: Option<Term>,
    change: MirrorChange,
) -> Answer {
    match change {
        MirrorChange::Create { name, source, source_epoch, partitions, copies, config } => {
            if source.len() > LONGEST_SOURCE {
                return refuse(RefusalKind::InvalidRequest, "The name of the source is too long.");
            }
            let earlier = draft.image().copies.moves.get(&source).copied();
            // Only a mirror of 0.5.0 asks for such a topic, and it takes no cut while that is refused.
            let is_promoted = matches!(earlier, Some(Move::Deleted | Move::DeletedAfterClosing));
            let first_epoch = epoch_above(draft, source_epoch)?;
            let partitions = NewPartitions::Placed { count: Some(partitions), copies };
            let mirror = Some(Mirror { source: source.clone(), first_epoch, is_promoted });
            topics::create(draft, layout, rng, NewTopic { name: name.clone(), partitions, config, mirror })?;
            let made = draft.image().topic_named(&name).expect("it was just made").uuid;
            terms::edit(draft, made, |state| state.term = term.filter(|_| !is_promoted));
            if is_promoted {
                draft.note(format!(
                    "topic {name} is back without its records, since its mirror is of an earlier release"
                ));
            } else if earlier == Some(Move::TakenOver) {
                terms::push(draft, CopyRecord::Move(source, Some(Move::DeletedAfterForce)));
            }
        }
        MirrorChange::Follow { topic, source_epoch, partitions } => {
            let (id, existing, mirror) = find(draft.image(), topic)?;
            if mirror.is_promoted {
                return refuse(RefusalKind::InvalidRequest, "The topic has been promoted.");
            }
            let first_epoch = epoch_above(draft, source_epoch)?;
            if existing < partitions {
                grow_with_stage(draft, layout, id, partitions)?;
            }
            if mirror.first_epoch <= source_epoch {
                mark!("controller: a source's epochs have reached its mirror's");
                begin_epoch(draft, id, Mirror { first_epoch, ..mirror });
            }
        }
        MirrorChange::Promote { topic, source_epoch } => {
            let (id, _, mirror) = find(draft.image(), topic)?;
            if !mirror.is_promoted {
                promote(draft, id, source_epoch)?;
                if draft.image().copies.has_old_note(topic, CopyNote::UNREAD) {
                    let text = Some(draft.unix_ms().to_string());
                    note(draft, CopyNote { topic: Some(topic), name: CopyNote::UNREAD.into(), text });
                }
            }
        }
        MirrorChange::Note(mut notes) => {
            notes.retain(|it| it.topic.is_none_or(|topic| draft.image().topic_with_uuid(topic).is_some()));
            notes.into_iter().for_each(|it| note(draft, it));
        }
    }
    Ok(())
}

fn note(draft: &mut Draft, note: CopyNote) {
    let before = note.topic.and_then(|it| draft.image().topic_with_uuid(it)).cloned();
    draft.push(Record::CopyNoted(note.into()));
    before.iter().for_each(|before| settle_if_closed(draft, before));
}

/// A topic that has just been closed begins new epochs, in which no leader tells an end before the writes under way are settled.
pub fn settle_if_closed(draft: &mut Draft, before: &Topic) {
    if !before.is_closed && draft.image().topic(before.id).is_some_and(|it| it.is_closed) {
        for (partition, before) in before.partitions() {
            draft.change(partition, before, Partition { epoch: before.epoch.next(), ..before.clone() });
        }
    }
}

pub fn promote(draft: &mut Draft, id: TopicId, source_epoch: LeaderEpoch) -> Answer {
    let topic = draft.image().topic(id).expect("it was just found");
    let (name, mirror) = (topic.name.clone(), *topic.mirror.clone().expect("it is mirrored"));
    let first_epoch = epoch_above(draft, source_epoch)?;
    begin_epoch(draft, id, Mirror { first_epoch, is_promoted: true, ..mirror });
    draft.note(format!("topic {name} is promoted, and takes writes"));
    Ok(())
}

pub fn stage_of<'a>(image: &'a Image, copy: &Topic) -> Option<&'a Topic> {
    image.topic_with_uuid(image.copies.state(copy.uuid)?.stage?)
}

/// Gives its id. It has the copy's replication factor, and keeps every record on its disks until the mirror deletes it.
pub fn make_stage(
    draft: &mut Draft,
    layout: &mut Option<Layout>,
    rng: &mut SmallRng,
    copy: &Topic,
) -> Answer<Uuid> {
    let copies = Some(copy.partitions[0].destination().count() as u16);
    let partitions = NewPartitions::Placed { count: Some(copy.partitions.len() as u32), copies };
    let plain = [("cleanup.policy", "delete"), ("remote.storage.enable", "false")];
    let mut config = BTreeMap::from(plain.map(|(name, value)| (name.to_owned(), value.to_owned())));
    config
        .extend(copy.config.given.get_key_value("min.insync.replicas").map(|(a, b)| (a.clone(), b.clone())));
    let (name, mirror) = (Topic::stage_name(&copy.name), copy.mirror.as_deref().cloned());
    topics::create_named(draft, layout, rng, NewTopic { name, partitions, config, mirror })
}

/// Either both grow or neither does.
fn grow_with_stage(draft: &mut Draft, layout: &mut Option<Layout>, id: TopicId, total: u32) -> Answer {
    let stage = draft.image().topic(id).and_then(|copy| stage_of(draft.image(), copy)).map(|it| it.id);
    let grow = |draft: &mut Draft, layout: &mut Option<Layout>| {
        [id].into_iter().chain(stage).try_for_each(|id| topics::grow(draft, layout, id, total, None))
    };
    if stage.is_some() {
        draft.rehearse(|draft| grow(draft, &mut None))?;
    }
    grow(draft, layout)
}

pub fn refuse_change_of_stage(image: &Image, admin: &Admin) -> Answer {
    let (Admin::DeleteTopic(id)
    | Admin::ConfigureTopic { topic: id, .. }
    | Admin::EditTopicLists { topic: id, .. }) = admin
    else {
        return Ok(());
    };
    match image.topic(*id).filter(|it| it.is_stage()) {
        Some(Topic { name, .. }) => refuse(
            RefusalKind::InvalidRequest,
            format!("{name} belongs to the mirror, and goes with its copy."),
        ),
        None => Ok(()),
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
pub fn begin_epoch(draft: &mut Draft, id: TopicId, mut mirror: Mirror) {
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
