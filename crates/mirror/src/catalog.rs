//! All that a cluster has besides its records. A backup stores it as JSON, so fields may be added, but not renamed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_auth::Credential;
use shoal_metadata::{Alarm, Closure, CutScope, Promotions};
use shoal_status::MirroredTopic;
use uuid::Uuid;

use crate::cluster::Relayed;
use crate::ends::{Key, Name};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub cluster: String,
    pub brokers: usize,
    /// Without the brokers' own.
    pub topics: BTreeMap<String, Topic>,
    /// `None` if it was not asked for.
    pub access: Option<Access>,
    /// The backup that it is being restored from.
    #[serde(skip)]
    pub backup: Option<String>,
    /// Of a mirror's source, as it was once all else had been read.
    #[serde(skip)]
    pub alarm: Alarm,
    /// Likewise, of its topics that are not simply open. Kafka tells none.
    #[serde(skip)]
    pub closures: BTreeMap<Uuid, Closure>,
    /// Likewise, of its topics that are copies, or have been.
    #[serde(skip)]
    pub(crate) relayed: BTreeMap<Uuid, Relayed>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Topic {
    pub id: Uuid,
    pub partitions: i32,
    pub copies: usize,
    /// The highest of its leader epochs.
    pub epoch: i32,
    /// The effective value of each.
    pub configs: BTreeMap<String, String>,
    /// Those that are the topic's own, and not a default.
    pub given: BTreeSet<String>,
    /// The defaults in which the brokers of its replicas differ.
    #[serde(skip)]
    pub disputed: BTreeSet<String>,
}

/// How many partitions each topic has.
#[derive(Clone, Default)]
pub struct Outline(pub BTreeMap<Uuid, i32>);

impl Outline {
    pub fn has_all_of(&self, other: &Self) -> bool {
        other.0.iter().all(|(id, partitions)| self.0.get(id) >= Some(partitions))
    }
}

impl Catalog {
    pub fn outline(&self) -> Outline {
        Outline(self.topics.values().map(|it| (it.id, it.partitions)).collect())
    }

    /// Names a config of these topics, or a right that may concern them, that is not as it was.
    pub(crate) fn change_since(&self, before: &Self, topics: &BTreeSet<&str>) -> Option<String> {
        for &name in topics {
            let Some((was, is)) = before.topics.get(name).zip(self.topics.get(name)) else { continue };
            if let Some((config, _)) = is.configs.iter().find(|it| was.configs.get(it.0) != Some(it.1)) {
                return Some(format!("{config} of {name}"));
            }
        }
        let (was, is) = before.access.as_ref().zip(self.access.as_ref())?;
        let matters = |acl: &&Acl| !acl.is_about_topics() || topics.iter().any(|it| acl.covers(it));
        let acl = was.acls.symmetric_difference(&is.acls).find(matters);
        let user = was.users.keys().chain(is.users.keys()).find(|&it| was.users.get(it) != is.users.get(it));
        acl.map(|acl| format!("the ACL {acl}")).or(user.map(|user| format!("the user {user:?}")))
    }

    /// What a copy of this topic remembers of where it came from.
    pub fn source_of(&self, topic: &Topic) -> String {
        let backup = self.backup.as_ref().map(|name| format!("@{name}")).unwrap_or_default();
        format!("{}/{}{backup}", self.cluster, topic.id.simple())
    }

    /// Whether it is a copy of any topic that this cluster has had.
    pub fn is_origin_of(&self, copy: &MirroredTopic) -> bool {
        copy.mirror.source.starts_with(&format!("{}/", self.cluster))
    }

    /// By a mirror, or from any backup.
    pub fn is_copied_as(&self, topic: &Topic, copy: &MirroredTopic) -> bool {
        copy.mirror.source.starts_with(&format!("{}/{}", self.cluster, topic.id.simple()))
    }
}

pub fn promotions(copies: &BTreeMap<String, MirroredTopic>) -> Promotions {
    Promotions::of(copies.values().map(|it| (it.id, &it.mirror)))
}

/// The backup that it came from. A restore of release 0.3.0 did not note that.
pub fn backup_of(copy: &MirroredTopic) -> Option<&str> {
    copy.mirror.backup()
}

/// How long a tombstone outlives the values that it deletes, in a topic of these configs. `None` unless it is compacted.
pub fn tombstone_life(configs: &BTreeMap<String, String>) -> Option<Duration> {
    let life = configs.get("delete.retention.ms").and_then(|ms| ms.parse().ok());
    configs.get("cleanup.policy")?.contains("compact").then(|| Duration::from_millis(life.unwrap_or(0)))
}

impl Topic {
    pub fn is_compacted(&self) -> bool {
        tombstone_life(&self.configs).is_some()
    }

    /// Whether a tombstone may come and go in so long.
    pub fn may_purge_within(&self, time: Duration) -> bool {
        tombstone_life(&self.configs).is_some_and(|life| life <= time)
    }

    pub fn keys(&self, name: &str, copy_id: Uuid) -> impl Iterator<Item = Key> + use<> {
        Name { text: name.to_owned(), source_id: self.id, copy_id }.keys(self.partitions)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Access {
    /// Whether it knows who its clients are. Otherwise all else is empty.
    pub is_enforced: bool,
    pub acls: BTreeSet<Acl>,
    /// A user has no credentials here if the cluster does not give them out, as Kafka never does.
    pub users: BTreeMap<String, Vec<Credential>>,
}

/// In Kafka's numbers, since the source may have kinds that Shoal does not know.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Acl {
    pub principal: String,
    pub kind: i8,
    pub name: String,
    pub pattern: i8,
    pub operation: i8,
    pub permission: i8,
    pub host: String,
}

impl Acl {
    const TOPIC: i8 = 2;
    const DENY: i8 = 2;
    const PREFIXED: i8 = 4;

    pub fn is_about_topics(&self) -> bool {
        self.kind == Self::TOPIC
    }

    pub fn covers(&self, name: &str) -> bool {
        if self.pattern == Self::PREFIXED {
            name.starts_with(&self.name)
        } else {
            self.name == "*" || self.name == name
        }
    }

    /// Whether both may apply to one user and one resource. Anyone may belong to a principal that is no user.
    pub fn may_meet(&self, other: &Self) -> bool {
        let is_many = |it: &Self| it.principal == "User:*" || !it.principal.starts_with("User:");
        self.kind == other.kind
            && (self.covers(&other.name) || other.covers(&self.name))
            && (self.principal == other.principal || is_many(self) || is_many(other))
    }

    pub fn denies(&self) -> bool {
        self.permission == Self::DENY
    }
}

impl fmt::Display for Acl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn word(known: Option<impl fmt::Debug>, number: i8) -> String {
            known.map_or(number.to_string(), |it| format!("{it:?}"))
        }
        let Self { principal, name, host, .. } = self;
        let operation = word(shoal_metadata::Operation::numbered(self.operation), self.operation);
        let kind = word(shoal_metadata::ResourceKind::numbered(self.kind), self.kind);
        let (may, star) = (if self.denies() { "may not" } else { "may" }, self.pattern == Self::PREFIXED);
        write!(
            f,
            "{principal:?} {may} {operation} {kind} {name:?}{} from {host:?}",
            if star { "*" } else { "" }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Quota {
    /// Each kind, with a name or with none for the default.
    pub entity: BTreeMap<String, Option<String>>,
    pub values: BTreeMap<String, f64>,
}

/// Topics by name, or by a prefix followed by `*`.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// If empty, all.
    pub included: Vec<String>,
    pub excluded: Vec<String>,
}

impl Selection {
    pub fn is_everything(&self) -> bool {
        self.included.is_empty() && self.excluded.is_empty()
    }

    pub fn has(&self, topic: &str) -> bool {
        CutScope::chooses(&self.included, &self.excluded, topic)
    }

    /// One that is mistyped lets a topic be copied that was to stay out. It is no error, since the topic may come later.
    pub(crate) fn idle_exclusions(&self, topics: &[&str]) -> impl Iterator<Item = String> {
        let idle = self.excluded.iter().filter(|name| !topics.iter().any(|it| CutScope::fits(name, it)));
        idle.map(|name| format!("--exclude {name:?} names no topic, and so leaves none out"))
    }

    /// A name that is mistyped must not pass for a topic that was copied.
    pub(crate) fn check_names<'a>(
        &self,
        place: &str,
        topics: impl Iterator<Item = &'a String> + Clone,
    ) -> anyhow::Result<()> {
        match self.names_without(topics).next() {
            Some(name) => {
                anyhow::bail!(
                    "{place} has no topic {name:?}; a topic is named in full, or by a prefix and *, and a dot is only a dot"
                )
            }
            None => Ok(()),
        }
    }

    /// Its names and prefixes that none of these topics has.
    pub(crate) fn names_without<'a>(
        &self,
        topics: impl Iterator<Item = &'a String> + Clone,
    ) -> impl Iterator<Item = &String> {
        let is_lacking = move |name: &&String| !topics.clone().any(|it| CutScope::fits(name, it));
        self.included.iter().filter(|name| self.has(name.trim())).filter(is_lacking)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn catalog(retention: &str, writable: &[&str]) -> Catalog {
        let configs = [("retention.ms".into(), retention.into())].into();
        let topic = Topic { configs, ..Topic::default() };
        let allow = |&name: &&str| Acl {
            principal: "User:a".into(),
            kind: Acl::TOPIC,
            name: name.into(),
            pattern: 3,
            operation: 4,
            permission: 3,
            host: "*".into(),
        };
        let access = Some(Access { acls: writable.iter().map(allow).collect(), ..Access::default() });
        Catalog { topics: [("t".into(), topic)].into(), access, ..Catalog::default() }
    }

    #[test]
    fn only_changes_that_concern_the_topics_are_named() {
        let change = |now: Catalog, topic| now.change_since(&catalog("1", &["t"]), &[topic].into());
        assert_eq!(change(catalog("2", &["t"]), "t").unwrap(), "retention.ms of t");
        assert!(change(catalog("1", &[]), "t").unwrap().starts_with("the ACL"));
        assert_eq!(change(catalog("1", &["t", "u"]), "t"), None);
        assert_eq!(change(catalog("2", &[]), "u"), None);
    }
}
