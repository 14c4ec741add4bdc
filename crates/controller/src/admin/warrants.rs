//! Which admin requests may still be obeyed.
//!
//! A request can be held up anywhere on its way here, while its client gives up, asks elsewhere and changes its mind. So
//! a warrant runs out, and until then it is a fencing token: a request is not obeyed after one that was issued later
//! and that it would undo. Whatever a client sends after it has given up is issued later, unless the first request was held
//! at its broker for want of an echo. Names are then looked up late too, so such a request may undo anything at all.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, PartitionId, TopicId};
use shoal_metadata::{
    Admin, ConfigKey, Image, QuotaEntity, RefusalKind, ResourceKind, Settings, TopicConfig, Warrant,
};

use super::{Answer, refuse};

/// No longer than a broker waits for the answer, so nothing is decided after a client was told of that time-out.
const LIFE: Duration = Duration::from_secs(8);

/// What a request decides about. Requests whose order makes no difference have none in common.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Setting(&'static str),
    Config(TopicId, &'static str),
    CreatedTopic(String),
    DeletedTopic(String),
    Replicas(PartitionId),
    Draining(BrokerId),
    User(String),
    Quota(QuotaEntity),
    /// By principal. `None` stands for any.
    Granted(Option<String>),
    Revoked(Option<String>),
}

pub struct Warrants {
    /// The latest warrant that was obeyed for each subject, in this period of [`LIFE`] and in the one before.
    obeyed: [BTreeMap<Subject, Moment>; 2],
    /// When each warrant was issued that was obeyed in those periods, and had not been held.
    issued: [BTreeSet<Moment>; 2],
    period_began: Moment,
    /// What was obeyed before this is not known.
    term_began: Moment,
}

impl Warrants {
    pub fn new(now: Moment) -> Self {
        Self { obeyed: Default::default(), issued: Default::default(), period_began: now, term_began: now }
    }

    /// `image` is the committed one, so that a request which takes its own caller's right away is still obeyed whole.
    pub fn check(&mut self, now: Moment, image: &Image, warrant: &Warrant, admin: &Admin) -> Answer {
        self.advance(now);
        let issued = warrant.issued.at;
        if now - issued >= LIFE {
            return refuse(
                RefusalKind::NoController,
                "The request took too long to reach the controller; try again.",
            );
        }
        match warrant.caller.as_ref().and_then(|caller| caller.lacks_right(image, admin)) {
            Some(ResourceKind::Topic) => {
                return refuse(RefusalKind::ForbiddenOnTopic, "The right has been taken away.");
            }
            Some(_) => return refuse(RefusalKind::ForbiddenOnCluster, "The right has been taken away."),
            None => {}
        }
        let (decides, mut undoes) = subjects(image, admin);
        // Its broker may have looked the name up long after the echo, and found a topic that its client never knew.
        let topic = topic_of(admin).and_then(|id| image.topic(id));
        undoes.extend(topic.map(|topic| Subject::CreatedTopic(topic.name.clone())));
        let came_while_held = |at: Moment| at < issued && issued - at < warrant.issued.held_for;
        let is_later = |subject| {
            let mut latest = self.obeyed.iter().filter_map(|period| period.get(subject));
            latest.any(|&at| at > issued || came_while_held(at))
        };
        let mut others = self.issued.iter().filter_map(|period| period.range(..issued).next_back());
        let is_forgotten = came_while_held(self.term_began) || warrant.issued.held_for >= LIFE;
        let may_be_overtaken = is_forgotten || others.any(|&at| came_while_held(at));
        if undoes.iter().any(is_later) || may_be_overtaken && !is_harmless_when_late(admin) {
            return refuse(
                RefusalKind::NoController,
                "A later request may have overtaken this one, which did nothing; try again.",
            );
        }
        // Requests that were held together do not overtake each other, unless they have a subject in common.
        self.issued[0].extend(warrant.issued.held_for.is_zero().then_some(issued));
        for subject in decides {
            let latest = self.obeyed[0].entry(subject).or_insert(issued);
            *latest = issued.max(*latest);
        }
        Ok(())
    }

    /// A topic that is created on first use has no warrant, and is as new as any other.
    pub fn note_unasked(&mut self, now: Moment, image: &Image, admin: &Admin) {
        if matches!(admin, Admin::CreateTopic { .. }) {
            self.advance(now);
            self.obeyed[0].extend(subjects(image, admin).0.into_iter().map(|subject| (subject, now)));
        }
    }

    fn advance(&mut self, now: Moment) {
        if now - self.period_began > LIFE {
            (self.obeyed, self.period_began) = ([BTreeMap::new(), mem::take(&mut self.obeyed[0])], now);
            self.issued = [BTreeSet::new(), mem::take(&mut self.issued[0])];
        }
    }
}

/// These take nothing away, so they may wait through an election, or beside other requests.
fn is_harmless_when_late(admin: &Admin) -> bool {
    matches!(admin, Admin::CreateTopic { .. } | Admin::ElectPreferred(_) | Admin::Rehearse(_))
}

/// The topic from which it may take something away.
fn topic_of(admin: &Admin) -> Option<TopicId> {
    match admin {
        Admin::DeleteTopic(topic)
        | Admin::AddPartitions { topic, .. }
        | Admin::ConfigureTopic { topic, .. }
        | Admin::EditTopicLists { topic, .. } => Some(*topic),
        Admin::DeleteRecords { partition, .. } | Admin::Reassign { partition, .. } => Some(partition.topic),
        _ => None,
    }
}

/// What it decides about, and which decisions it would undo.
fn subjects(image: &Image, admin: &Admin) -> (Vec<Subject>, Vec<Subject>) {
    use Subject::*;
    let both = |subjects: Vec<Subject>| (subjects.clone(), subjects);
    match admin {
        Admin::ConfigureCluster { changes, replace } => {
            both(keys(Settings::KEYS, |name| *replace || changes.contains_key(name)).map(Setting).collect())
        }
        Admin::ConfigureTopic { topic, changes, replace } => {
            let named = keys(TopicConfig::KEYS, |name| *replace || changes.contains_key(name));
            both(named.map(|name| Config(*topic, name)).collect())
        }
        Admin::EditTopicLists { topic, changes, edits } => {
            let named =
                keys(TopicConfig::KEYS, |name| changes.contains_key(name) || edits.contains_key(name));
            both(named.map(|name| Config(*topic, name)).collect())
        }
        Admin::Reassign { partition, .. } => both(vec![Replicas(*partition)]),
        Admin::Drain { broker, .. } => both(vec![Draining(*broker)]),
        Admin::SetCredential { user, .. } => both(vec![User(user.clone())]),
        Admin::ChangeQuotas { entity, .. } => both(vec![Quota(entity.clone())]),
        Admin::CreateTopic { name, .. } => {
            let created = image.topic_named(name).is_none().then(|| CreatedTopic(name.clone()));
            (Vec::from_iter(created), vec![DeletedTopic(name.clone())])
        }
        Admin::DeleteTopic(id) => {
            (Vec::from_iter(image.topic(*id).map(|it| DeletedTopic(it.name.clone()))), vec![])
        }
        Admin::CreateAcl(acl) => {
            let principal = || Some(acl.principal.clone());
            (vec![Granted(principal()), Granted(None)], vec![Revoked(principal()), Revoked(None)])
        }
        Admin::DeleteAcls(filter) => {
            (vec![Revoked(filter.principal.clone())], vec![Granted(filter.principal.clone())])
        }
        _ => Default::default(),
    }
}

fn keys<T>(all: &[ConfigKey<T>], is_changed: impl Fn(&str) -> bool) -> impl Iterator<Item = &'static str> {
    all.iter().map(|key| key.name).filter(move |name| is_changed(name))
}
