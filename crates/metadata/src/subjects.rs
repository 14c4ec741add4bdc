//! What each admin request decides, and which decisions it would undo. See [`Fences`](crate::Fences).
//!
//! Requests whose order makes no difference have no subject in common, so that they cost each other nothing.

use crc_fast::CrcAlgorithm::Crc64Nvme;
use serde::Serialize;
use shoal_base::{BrokerId, PartitionId, TopicId, encode};

use crate::{
    Acl, AclFilter, Admin, Author, ConfigKey, ConfigKind, Copying, Fenced, FencingToken, Image, MirrorChange,
    NameFilter, Operation, QuotaEntity, QuotaKey, Settings, SubjectId, TopicConfig,
};

/// Their hashes are on record, so new kinds go at the end.
#[derive(Serialize)]
pub(crate) enum Subject<'a> {
    Setting(&'a str),
    Config(TopicId, &'a str),
    CreatedTopic(&'a str),
    DeletedTopic(&'a str),
    Replicas(PartitionId),
    Draining(BrokerId),
    User(&'a str),
    Quota(&'a QuotaEntity, QuotaKey),
    CreatedAcl(&'a Acl),
    /// `None` stands for any. It also fences the ACLs that were not there to be deleted.
    DeletedAcls {
        principal: Option<&'a str>,
        name: Option<&'a str>,
        operation: Option<Operation>,
    },
    /// Besides its `Config`, if a list was set and not merely edited.
    WholeList(TopicId, &'a str),
    Maintenance(BrokerId),
    ConfigOfGroup(&'a str, &'a str),
    /// This and the next two fence only [plans](crate::Plan).
    AnySetting,
    /// Of this topic, or of any.
    AnyConfig(Option<TopicId>),
    AnyAcl,
    ReleaseOfGroup(&'a str),
    /// Of the topic with this UUID.
    Closure(u128),
}

impl Subject<'_> {
    pub(crate) fn id(self) -> SubjectId {
        SubjectId(crc_fast::checksum(Crc64Nvme, &encode(&self)))
    }
}

/// Of a topic, or with `None` of the cluster.
pub fn subject_of_config(topic: Option<TopicId>, key: &str) -> SubjectId {
    topic.map_or(Subject::Setting(key), |topic| Subject::Config(topic, key)).id()
}

#[derive(Default)]
pub struct Subjects {
    pub decided: Vec<SubjectId>,
    undone: Vec<SubjectId>,
    /// The creation of its topic.
    creation: Option<SubjectId>,
    /// The deletion of an earlier topic, for which it may have been meant.
    namesake: Option<SubjectId>,
}

impl Subjects {
    /// Each kind of request is named, so that a new one must choose its rule.
    pub fn of(image: &Image, admin: &Admin) -> Self {
        use Subject::*;
        let admin = admin.bare();
        let topic_name = topic_of(admin).and_then(|id| image.topic(id)).map(|topic| topic.name.as_str());
        let deletion = topic_name.map(|name| DeletedTopic(name).id());
        let namesake =
            deletion.filter(|_| topic_name.is_some_and(|it| image.deleted_names().may_have_been_used(it)));
        let subjects = match admin {
            Admin::ConfigureCluster { changes, replace } => Self::overwritten(
                keys(Settings::KEYS, |name| *replace || changes.contains_key(name)).map(Setting),
            ),
            Admin::ConfigureTopic { topic, changes, replace } => {
                let named = || keys(TopicConfig::KEYS, |name| *replace || changes.contains_key(name));
                let lists = named().filter(|name| is_list(name)).map(|name| WholeList(*topic, name));
                Self::overwritten(named().map(|name| Config(*topic, name)).chain(lists))
            }
            Admin::EditTopicLists { topic, changes, edits } => {
                let named =
                    keys(TopicConfig::KEYS, |name| changes.contains_key(name) || edits.contains_key(name));
                Self::overwritten(named.map(|name| Config(*topic, name)))
            }
            Admin::ConfigureGroup { group, changes, replace } => {
                let named = keys(crate::GroupConfig::KEYS, |name| *replace || changes.contains_key(name));
                Self::overwritten(named.map(|name| ConfigOfGroup(group, name)))
            }
            Admin::Reassign { partition, .. } => Self::overwritten([Replicas(*partition)]),
            Admin::Drain { broker, .. } => Self::overwritten([Draining(*broker)]),
            Admin::Maintenance { broker, .. } => Self::overwritten([Maintenance(*broker)]),
            Admin::SetCredential { user, .. } => Self::overwritten([User(user)]),
            Admin::ChangeQuotas { entity, changes } => {
                Self::overwritten(changes.keys().map(|&key| Quota(entity, key)))
            }
            Admin::CreateTopic { name, .. } => Self::opposed(CreatedTopic(name), [DeletedTopic(name).id()]),
            Admin::Mirror(change) if let MirrorChange::Create { name, .. } = &**change => {
                Self::opposed(CreatedTopic(name), [DeletedTopic(name).id()])
            }
            Admin::DeleteTopic(_) => Self { decided: Vec::from_iter(deletion), ..Self::default() },
            Admin::CreateAcl(acl) => Self::opposed(CreatedAcl(acl), deletions_that_cover(acl)),
            Admin::DeleteAcls(filter) => {
                let doomed = image.access().acls().filter(|acl| filter.matches(acl));
                Self::opposed(deletion_by(filter), doomed.map(|acl| CreatedAcl(&acl).id()))
            }
            Admin::Copying(change) => match &**change {
                Copying::Release { group, .. } => Self::overwritten([ReleaseOfGroup(group)]),
                Copying::Close { topics, .. } => {
                    Self::overwritten(topics.iter().map(|it| Closure(it.as_u128())))
                }
                // These count only in their term, or note a fact.
                Copying::TakeTerm { .. }
                | Copying::InTerm(..)
                | Copying::NoteLimit { .. }
                | Copying::CallOff { .. } => Self::default(),
            },
            Admin::Mirror(_) => Self::default(),
            // These only go forward, in a topic whose creation fences them.
            Admin::AddPartitions { .. } | Admin::DeleteRecords { .. } | Admin::ElectUnvouched(..) => {
                Self::default()
            }
            // These only go forward too, or name the state that they are meant for.
            Admin::AcknowledgeLosses(_)
            | Admin::RaiseVersion(_)
            | Admin::RetireAddress(_)
            | Admin::Gone { .. }
            | Admin::ClaimStore { .. } => Self::default(),
            // These decide nothing that the controller would not by itself.
            Admin::ElectPreferred(_) | Admin::Rehearse(_) => Self::default(),
            Admin::Stamped(..) | Admin::Warranted(..) | Admin::Planned(..) => unreachable!("it is bare"),
        };
        Self { creation: topic_name.map(|name| CreatedTopic(name).id()), namesake, ..subjects }
    }

    /// `None` unless another connection has decided any of them since the request's client was last present.
    /// It takes the request for a grave one.
    pub fn fence(&self, image: &Image, fencing_token: &FencingToken, admin: &Admin) -> Option<Fenced> {
        let decided_at = |subject| image.fences.against(fencing_token.author, subject);
        let latest =
            |other: &Option<SubjectId>| self.undone.iter().chain(other).copied().map(decided_at).max();
        let index = latest(&self.creation).filter(|&index| index > fencing_token.present_at)?;
        Some(Fenced { admin: admin.clone(), index, grave_index: latest(&self.namesake).unwrap_or(0) })
    }

    /// Whether another connection's decision after this index has set all that the change would set. Just before that decision,
    /// the change would have made no difference to anybody.
    pub fn are_overwritten(image: &Image, admin: &Admin, author: Author, after: u64) -> bool {
        let sets_values = matches!(
            admin.bare(),
            Admin::ConfigureCluster { .. }
                | Admin::ConfigureTopic { .. }
                | Admin::ConfigureGroup { .. }
                | Admin::ChangeQuotas { .. }
        );
        let mut indexes =
            Self::of(image, admin).decided.into_iter().map(|it| image.fences.known_against(author, it));
        sets_values && indexes.next().is_some_and(|first| first > after && indexes.all(|it| it == first))
    }

    fn overwritten<'a>(subjects: impl IntoIterator<Item = Subject<'a>>) -> Self {
        let decided = Vec::from_iter(subjects.into_iter().map(Subject::id));
        Self { undone: decided.clone(), decided, ..Self::default() }
    }

    fn opposed(decided: Subject, undone: impl IntoIterator<Item = SubjectId>) -> Self {
        Self { decided: vec![decided.id()], undone: Vec::from_iter(undone), ..Self::default() }
    }
}

/// Clients name a topic, so this may be a newer one than was meant.
fn topic_of(admin: &Admin) -> Option<TopicId> {
    match admin {
        Admin::DeleteTopic(topic)
        | Admin::AddPartitions { topic, .. }
        | Admin::ConfigureTopic { topic, .. }
        | Admin::EditTopicLists { topic, .. } => Some(*topic),
        Admin::DeleteRecords { partition, .. }
        | Admin::Reassign { partition, .. }
        | Admin::ElectUnvouched(partition, _) => Some(partition.topic),
        _ => None,
    }
}

fn keys<T>(all: &[ConfigKey<T>], is_changed: impl Fn(&str) -> bool) -> impl Iterator<Item = &'static str> {
    all.iter().map(|key| key.name).filter(move |name| is_changed(name))
}

fn is_list(name: &str) -> bool {
    TopicConfig::KEYS.iter().any(|key| key.name == name && matches!(key.kind, ConfigKind::List))
}

fn deletion_by(filter: &AclFilter) -> Subject<'_> {
    let name = filter.name.as_deref().filter(|_| filter.name_filter != NameFilter::Bearing);
    Subject::DeletedAcls { principal: filter.principal.as_deref(), name, operation: filter.operation }
}

/// A filter may have named each of the three fields, or left it open.
fn deletions_that_cover(acl: &Acl) -> impl Iterator<Item = SubjectId> {
    (0..8).map(|named| {
        let principal = (named & 1 != 0).then_some(acl.principal.as_str());
        let name = (named & 2 != 0).then_some(acl.name.as_str());
        Subject::DeletedAcls { principal, name, operation: (named & 4 != 0).then_some(acl.rule.operation) }
            .id()
    })
}
