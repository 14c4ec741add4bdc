//! Creating, growing and deleting topics.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::SmallRng;
use shoal_base::{BrokerId, LeaderEpoch, Threshold, TopicId, threshold};
use shoal_metadata::{
    Image, Mirror, NewPartitions, Partition, Record, RefusalKind, Task, Topic, TopicConfig,
    check_keys_exist_in,
};

use super::{Answer, check_assignment, find_topic, refuse};
use crate::draft::Draft;
use crate::layout::Layout;
use crate::{leadership, names, placement, tiers, words};

const EPOCHS: Threshold<i32> =
    threshold!("controller: leader epochs that a partition has left", i32::MAX, 1 << 20);
const VERSIONS: Threshold<u32> =
    threshold!("controller: changes before a partition's version wraps", u32::MAX, 2);

/// Every broker keeps all partitions' metadata in memory.
const MOST_PARTITIONS_IN_CLUSTER: usize = 1_000_000;
/// A copy takes memory even while it is empty, and this many take about 300 MB.
const MOST_COPIES_ON_A_BROKER: usize = 200_000;

struct Assignment {
    lists: Vec<Vec<BrokerId>>,
    by_hand: bool,
}

pub struct NewTopic {
    pub name: String,
    pub partitions: NewPartitions,
    pub config: BTreeMap<String, String>,
    pub mirror: Option<Mirror>,
}

pub fn create(draft: &mut Draft, layout: &mut Option<Layout>, rng: &mut SmallRng, topic: NewTopic) -> Answer {
    check_name(draft.image(), &topic.name)?;
    create_named(draft, layout, rng, topic).map(drop)
}

/// For a name that is free, and need not be one that a user could choose. Gives the topic's id.
pub fn create_named(
    draft: &mut Draft,
    layout: &mut Option<Layout>,
    rng: &mut SmallRng,
    topic: NewTopic,
) -> Answer<uuid::Uuid> {
    let NewTopic { name, partitions, config, mirror } = topic;
    let image = draft.image();
    let config = TopicConfig::parse(config)?;
    check_keys_exist_in(draft.image().version, &config.given)?;
    tiers::check_config(image, &name, &config)?;
    names::check_free(image, &name)?;
    let wants_default = matches!(partitions, NewPartitions::Placed { copies: None, .. });
    let default_copies = image.settings().default_copies_of(&name);
    let assignment = assign(image, layout, None, partitions, default_copies)?;

    let id = image.next_topic_id();
    if id == TopicId(u32::MAX) {
        return refuse(
            RefusalKind::InvalidRequest,
            "This cluster has used up its ids for topics.".to_owned(),
        );
    }
    let uuid = loop {
        let uuid = uuid::Builder::from_random_bytes(rng.random()).into_uuid();
        if image.topic_with_uuid(uuid).is_none() {
            break uuid;
        }
    };
    let size = words::count(assignment.lists.len(), "partition");
    let note =
        format!("topic {name} created with {size} of {}", words::count(assignment.lists[0].len(), "copy"));
    names::take(draft, &name);
    draft.push(Record::TopicCreated { id, uuid, name });
    if wants_default && assignment.lists[0].len() < default_copies {
        draft.push(Record::TopicBeganNarrow(id));
    }
    if let Some(mirror) = mirror {
        draft.note_used(LeaderEpoch(mirror.first_epoch.0 - 1));
        draft.push(Record::TopicMirrored(id, Box::new(mirror)));
    }
    let first_epoch = draft.image().first_epochs.of_new_partitions();
    if first_epoch > LeaderEpoch(0) {
        draft.push(Record::TopicBegan(id, first_epoch));
    }
    if !config.given.is_empty() {
        draft.push(Record::TopicConfigured(id, Box::new(config)));
    }
    add(draft, id, assignment);
    draft.note(note);
    Ok(uuid)
}

pub fn grow(
    draft: &mut Draft,
    layout: &mut Option<Layout>,
    id: TopicId,
    total: u32,
    assigned: Option<Vec<Vec<BrokerId>>>,
) -> Answer {
    let topic = find_topic(draft.image(), id)?;
    let existing = topic.partitions.len() as u32;
    if total <= existing {
        let message = format!("{} already has {existing} partitions; ask for more than that.", topic.name);
        return refuse(RefusalKind::InvalidPartitions, message);
    }
    check_no_commit_awaits(draft.image())?;
    let (count, copies) = (total - existing, topic.partitions[0].destination().count());
    let partitions = match assigned {
        None => NewPartitions::Placed { count: Some(count), copies: Some(copies as u16) },
        Some(lists) if lists.len() == count as usize && lists[0].len() == copies => {
            NewPartitions::Assigned(lists)
        }
        Some(_) => {
            let message = format!("List {copies} brokers for each of the {count} new partitions.");
            return refuse(RefusalKind::InvalidAssignment, message);
        }
    };
    let assignment = assign(draft.image(), layout, Some(topic), partitions, copies)?;
    let note = format!("topic {} grew to {}", topic.name, words::count(total as usize, "partition"));
    add(draft, id, assignment);
    draft.note(note);
    Ok(())
}

pub fn delete(draft: &mut Draft, id: TopicId) -> Answer {
    let topic = find_topic(draft.image(), id)?.clone();
    super::cuts::void_last_cut_of(draft, &topic);
    super::cuts::remember_deletion(draft, &topic);
    let stage = super::mirrors::stage_of(draft.image(), &topic).cloned();
    [Some(topic), stage].iter().flatten().for_each(|topic| remove(draft, topic));
    Ok(())
}

pub fn remove(draft: &mut Draft, topic: &Topic) {
    tiers::delete_topic(draft, topic);
    draft.push(Record::TopicDeleted(topic.id));
    draft.note_used(topic.partitions.iter().map(|partition| partition.epoch).max().unwrap_or_default());
    names::hold(draft, topic);
    draft.note(format!("topic {} deleted", topic.name));
}

/// A new partition may get the id of a forgotten one, whose commits a coordinator drops only when it takes office.
fn check_no_commit_awaits(image: &Image) -> Answer {
    let mut shares = image.topic_named(Topic::OF_GROUPS).into_iter().flat_map(Topic::partitions);
    if image.losses().are_settings_in_doubt() && shares.any(|(_, share)| share.leader.is_none()) {
        let message = "New partitions could inherit the commits of forgotten ones until all of __consumer_offsets has \
                       leaders; see `shoal status`.";
        return refuse(RefusalKind::InvalidRequest, message);
    }
    Ok(())
}

/// Only a cluster that has lost decisions, or may have, gives a partition's id out twice.
fn disown_earlier_commits(draft: &mut Draft, first_added: shoal_base::PartitionId) {
    let image = draft.image();
    let shares = image.topic_named(Topic::OF_GROUPS).into_iter().flat_map(Topic::partitions);
    if (image.losses().raised > 0 || !image.unheard().is_empty())
        && let Some(epoch) = shares.map(|(_, share)| share.epoch).min()
    {
        draft.push(Record::CommitsCountFrom(first_added, epoch));
    }
}

fn check_name(image: &Image, name: &str) -> Answer {
    if !Topic::is_legal_name(name) {
        let message = format!(
            "A topic's name is 1 to {} ASCII letters, digits, '.', '_' and '-', and not \".\" or \"..\".",
            Topic::LONGEST_NAME
        );
        return refuse(RefusalKind::InvalidName, message);
    }
    if image.topic_named(name).is_some() {
        return refuse(RefusalKind::TopicExists, format!("Topic '{name}' already exists."));
    }
    Ok(())
}

fn assign(
    image: &Image,
    layout: &mut Option<Layout>,
    growing: Option<&Topic>,
    partitions: NewPartitions,
    default_copies: usize,
) -> Answer<Assignment> {
    match partitions {
        NewPartitions::Placed { count, copies } => {
            let count = count.unwrap_or(image.settings().default_partitions);
            check_count(image, growing, count as usize)?;
            let copies = choose_copies(image, copies, default_copies)?;
            let mut placed = layout.take().unwrap_or_else(|| Layout::of(image));
            let lists = placement::place(&mut placed, growing, count, copies);
            check_room(&placed, &lists)?;
            *layout = Some(placed);
            Ok(Assignment { lists, by_hand: false })
        }
        NewPartitions::Assigned(lists) => {
            check_count(image, growing, lists.len())?;
            for brokers in &lists {
                check_assignment(image, brokers)?;
                if brokers.len() != lists[0].len() {
                    return refuse(
                        RefusalKind::InvalidAssignment,
                        "List as many brokers for every partition.",
                    );
                }
                if !brokers.iter().any(|&broker| image.is_live(broker)) {
                    return refuse(RefusalKind::InvalidAssignment, "List a live broker for every partition.");
                }
            }
            let mut placed = layout.take().unwrap_or_else(|| Layout::of(image));
            for brokers in &lists {
                placed.add(&placed.seats(brokers.iter().copied()));
            }
            check_room(&placed, &lists)?;
            *layout = Some(placed);
            Ok(Assignment { lists, by_hand: true })
        }
    }
}

fn check_count(image: &Image, growing: Option<&Topic>, new: usize) -> Answer {
    let invalid = |message| refuse(RefusalKind::InvalidPartitions, message);
    if new == 0 || new + growing.map_or(0, |topic| topic.partitions.len()) > Topic::MOST_PARTITIONS as usize {
        return invalid(format!("A topic has from 1 to {} partitions.", Topic::MOST_PARTITIONS));
    }
    if new + image.partition_count() > MOST_PARTITIONS_IN_CLUSTER {
        return invalid(format!(
            "A cluster has at most {MOST_PARTITIONS_IN_CLUSTER} partitions; delete a topic."
        ));
    }
    Ok(())
}

/// The layout already holds the new partitions, whose brokers `lists` names.
fn check_room(layout: &Layout, lists: &[Vec<BrokerId>]) -> Answer {
    let mut overfull = layout.hosts.iter().filter(|host| host.copies as usize > MOST_COPIES_ON_A_BROKER);
    let Some(host) = overfull.find(|host| lists.iter().any(|brokers| brokers.contains(&host.id))) else {
        return Ok(());
    };
    let message = format!(
        "Broker {} would hold more than {MOST_COPIES_ON_A_BROKER} replicas; add brokers, or delete a topic.",
        host.id
    );
    refuse(RefusalKind::InvalidPartitions, message)
}

/// Brokers that are down count, so that a topic made during an outage is whole after it.
fn choose_copies(image: &Image, asked: Option<u16>, default: usize) -> Answer<usize> {
    let hosts = || image.brokers().filter(|broker| !broker.draining);
    if !hosts().any(|broker| broker.may(Task::StoreWrites)) {
        return refuse(
            RefusalKind::InvalidCopies,
            "No broker can take new partitions; add one, or free a disk.",
        );
    }
    let most = hosts().take(Topic::MOST_COPIES).count();
    let copies = asked.map_or(most.min(default), usize::from);
    if !(1..=most).contains(&copies) {
        let message =
            format!("The replication factor must be from 1 to {most} in this cluster, not {copies}.");
        return refuse(RefusalKind::InvalidCopies, message);
    }
    Ok(copies)
}

fn add(draft: &mut Draft, id: TopicId, assignment: Assignment) {
    let first = draft.image().topic(id).map_or(0, |topic| topic.partitions.len() as u32);
    let settled = |(index, brokers)| {
        let (epoch, version) = (LeaderEpoch(i32::MAX - EPOCHS.get()), u32::MAX - VERSIONS.get());
        let epoch = epoch.max(draft.image().first_epochs.of_new_partitions());
        let mut partition = Partition { epoch, version, ..Partition::new(brokers) };
        leadership::settle(draft, shoal_base::PartitionId { topic: id, index }, &mut partition);
        partition
    };
    let partitions: Vec<_> = (first..).zip(assignment.lists).map(settled).collect();
    let added = first..first + partitions.len() as u32;
    draft.push(Record::PartitionsAdded(id, partitions));
    disown_earlier_commits(draft, shoal_base::PartitionId { topic: id, index: first });
    if assignment.by_hand {
        draft.push(Record::PartitionsPinned(id, added));
    }
}
