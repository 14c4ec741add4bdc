//! How what a cluster has differs from what a file declares, in an operator's words. `steps` decides how to get there.

use std::fmt::{self, Display};

use anyhow::{Result, ensure};
use shoal_metadata::words::count;

use super::file::{Configs, Declared, Topic};
use crate::commands::acl::Binding;
use crate::commands::quota::Quota;
use crate::commands::settings::{Assignment, confirmed};
use crate::print::visible;

pub enum Change {
    /// Of a topic, or else of the cluster. They are made together, since one may be valid only with another.
    Configs(Option<String>, Vec<ConfigChange>),
    Create(String, Topic),
    Grow {
        topic: String,
        from: u32,
        to: u32,
    },
    Resize {
        topic: String,
        from: u16,
        to: u16,
    },
    AddAcl(Binding),
    RemoveAcl(Binding),
    SetQuota(Quota),
    RemoveQuota(Quota),
}

pub struct ConfigChange {
    pub name: String,
    from: Option<String>,
    pub to: Option<Assignment>,
}

pub fn between(present: &Declared, wanted: &Declared) -> Result<Vec<Change>> {
    let mut changes = Vec::new();
    if let Some((present, wanted)) = present.settings.as_ref().zip(wanted.settings.as_ref()) {
        changes.extend(of_configs(None, present, wanted));
    }
    for (name, wanted) in wanted.topics.iter().flatten() {
        let Some(present) = present.topics.as_ref().and_then(|it| it.get(name)) else {
            changes.push(Change::Create(name.clone(), wanted.clone()));
            continue;
        };
        changes.extend(of_configs(Some(name), &present.configs, &wanted.configs));
        let (from, to) = (present.partitions, wanted.partitions);
        ensure!(from <= to, "{name} has {from} partitions, and a topic cannot lose any; nothing was changed");
        changes.extend((from < to).then(|| Change::Grow { topic: name.clone(), from, to }));
        let (from, to) = (present.replication_factor, wanted.replication_factor);
        changes.extend((from != to).then(|| Change::Resize { topic: name.clone(), from, to }));
    }
    if let Some((present, wanted)) = present.quotas.as_ref().zip(wanted.quotas.as_ref()) {
        changes.extend(wanted.iter().filter(|it| !present.contains(it)).cloned().map(Change::SetQuota));
        let dropped = present.iter().filter(|old| wanted.iter().all(|new| new.entity() != old.entity()));
        changes.extend(dropped.cloned().map(Change::RemoveQuota));
    }
    ensure!(
        present.acls.is_some() || wanted.acls.as_ref().is_none_or(|it| it.is_empty()),
        "the file has ACLs, and they would bind nobody in a cluster without logins; nothing was changed"
    );
    if let Some((present, wanted)) = present.acls.as_ref().zip(wanted.acls.as_ref()) {
        // Each new deny comes before any new allow, and each old deny stays until the old allows are gone.
        let (allows, denies): (Vec<_>, Vec<_>) =
            wanted.difference(present).cloned().partition(|it| it.allowed);
        changes.extend(denies.into_iter().chain(allows).map(Change::AddAcl));
        let (allows, denies): (Vec<_>, Vec<_>) =
            present.difference(wanted).cloned().partition(|it| it.allowed);
        changes.extend(allows.into_iter().chain(denies).map(Change::RemoveAcl));
    }
    Ok(changes)
}

fn of_configs(
    topic: Option<&String>,
    Configs(present): &Configs,
    Configs(wanted): &Configs,
) -> Option<Change> {
    let names = wanted.keys().chain(present.keys().filter(|name| !wanted.contains_key(*name)));
    let changes = Vec::from_iter(names.filter_map(|name| {
        let (from, to) = (present.get(name).map(|it| it.value.clone()), wanted.get(name).cloned());
        (from.as_ref() != to.as_ref().map(|it| &it.value)).then(|| ConfigChange {
            name: name.clone(),
            from,
            to,
        })
    }));
    (!changes.is_empty()).then(|| Change::Configs(topic.cloned(), changes))
}

impl Change {
    pub fn confirm_slips(&self) -> Result<()> {
        let assignments = match self {
            Self::Configs(_, changes) => changes.iter().filter_map(|it| it.to.clone()).collect(),
            Self::Create(_, topic) => topic.configs.0.values().cloned().collect(),
            _ => Vec::new(),
        };
        confirmed(assignments).map(drop)
    }
}

impl Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line = match self {
            Self::Configs(topic, changes) => {
                let each = changes.iter().map(|ConfigChange { name, from, to }| {
                    let to = to.as_ref().map_or("the default", |it| &it.value);
                    format!("{name} from {} to {to}", from.as_deref().unwrap_or("the default"))
                });
                let subject = topic.as_ref().map_or("settings".into(), |it| format!("topic {it}"));
                format!("~ {subject}: {}", Vec::from_iter(each).join("; "))
            }
            Self::Create(name, Topic { partitions, replication_factor, configs }) => {
                let configs =
                    String::from_iter(configs.0.iter().map(|(name, it)| format!(", {name}={}", it.value)));
                let partitions = count(*partitions as usize, "partition");
                format!("+ topic {name}: {partitions}, replication factor {replication_factor}{configs}")
            }
            Self::Grow { topic, from, to } => {
                format!("~ topic {topic}: partitions from {from} to {to}, so keys map to other partitions")
            }
            Self::Resize { topic, from, to } => {
                format!("~ topic {topic}: replication factor from {from} to {to}")
            }
            Self::AddAcl(acl) => format!("+ ACL: {acl}"),
            Self::RemoveAcl(acl) => format!("- ACL: {acl}"),
            Self::SetQuota(quota) => format!("+ quota: {quota}"),
            Self::RemoveQuota(quota) => format!("- quota: {quota}"),
        };
        f.write_str(&visible(line))
    }
}
