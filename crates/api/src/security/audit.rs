//! The audit log: lines of the broker's own log that say who asked for a change, how that ended, and who was denied what.
//! Whatever a client has chosen is quoted and escaped.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shoal_base::{Moment, PartitionId, TopicId};
use shoal_metadata::{
    Acl, AclFilter, Admin, Caller, CopyNote, Copying, Image, ListEdit, MirrorChange, NameFilter, Operation,
    ResourceKind, Step,
};

use super::AuditProgress;
use crate::failure::Failure;

const WINDOW: Duration = Duration::from_secs(60);
/// Of one user, in one window. The rest are counted.
const MOST_DENIALS_TOLD: usize = 20;
const LONGEST_NAME: usize = 256;

pub(crate) fn note(Caller { principal, host }: &Caller, what: impl Display) {
    tracing::info!(target: AuditProgress::TARGET, "audit: {principal:?} at {host} {what}");
}

/// Clients retry what they are denied, and one request can name thousands of topics.
pub(crate) struct Denials(Mutex<Window>, Arc<AuditProgress>);

#[derive(Default)]
struct Window {
    ends: Option<Moment>,
    users: BTreeMap<String, Denied>,
}

#[derive(Default)]
struct Denied {
    told: BTreeSet<String>,
    untold: u64,
}

impl Denials {
    pub fn new(progress: Arc<AuditProgress>) -> Self {
        Self(Mutex::default(), progress)
    }

    pub fn note(&self, caller: &Caller, operation: Operation, kind: ResourceKind, name: &str) {
        let mut window = self.0.lock().expect("nobody panics with the lock");
        let denied = window.users.entry(caller.principal.clone()).or_default();
        if denied.told.len() < MOST_DENIALS_TOLD
            && let name = &name[..name.floor_char_boundary(LONGEST_NAME)]
            && let what = format!("is denied {operation:?} on {kind:?} {name:?}")
            && !denied.told.contains(&what)
        {
            note(caller, &what);
            denied.told.insert(what);
        } else {
            denied.untold += 1;
        }
    }

    /// Returns when to call it again at the latest.
    pub fn poll(&self, now: Moment) -> Option<Moment> {
        if self.1.is_full() {
            // The window stays open, so denials are only counted.
            return None;
        }
        let mut window = self.0.lock().expect("nobody panics with the lock");
        if !window.users.is_empty() && *window.ends.get_or_insert(now + WINDOW) <= now {
            for (principal, Denied { untold, .. }) in std::mem::take(&mut *window).users {
                if untold > 0 {
                    tracing::info!(target: AuditProgress::TARGET, "audit: {principal:?} was denied {untold} more times in the last minute");
                }
            }
        }
        window.ends
    }
}

/// A mirror notes these all the time.
pub(crate) fn is_part_of_a_write(admin: &Admin) -> bool {
    let recurs = |note: &CopyNote| {
        [CopyNote::TIES, CopyNote::GUESSED, CopyNote::COMPACTABLE].iter().any(|it| note.name.starts_with(it))
    };
    match admin {
        Admin::Mirror(change) => matches!(&**change, MirrorChange::Note(notes) if notes.iter().all(recurs)),
        Admin::Copying(change) => match &**change {
            Copying::InTerm(_, Step::Note { facts, .. }) => facts.is_empty(),
            change => matches!(change, Copying::InTerm(_, Step::RecordCut { .. } | Step::FinishCut(_))),
        },
        // It trims a stage.
        Admin::Warranted(warrant, _) => warrant.cut.is_none(),
        _ => false,
    }
}

/// What follows "asks to".
pub(crate) fn describe(image: &Image, admin: &Admin) -> String {
    let topic =
        |id: &TopicId| image.topic(*id).map_or("a deleted topic".into(), |it| format!("topic {:?}", it.name));
    let named = |uuid| image.topic_with_uuid(uuid).map_or("a deleted topic".into(), |it| topic(&it.id));
    let partition = |id: &PartitionId| format!("partition {} of {}", id.index, topic(&id.topic));
    let settings = |changes: &BTreeMap<String, Option<String>>, replace: bool| {
        let changes = changes.iter().map(|(name, value)| match value {
            Some(value) => format!("{name:?}={value:?}"),
            None => format!("{name:?} unset"),
        });
        Vec::from_iter(changes.chain(replace.then(|| "all others unset".into()))).join(", ")
    };
    match admin {
        Admin::CreateTopic { name, config, .. } => {
            let settings = config.iter().map(|(name, value)| format!(", with {name:?}={value:?}"));
            format!("create topic {name:?}{}", String::from_iter(settings))
        }
        Admin::DeleteTopic(id) => format!("delete {}", topic(id)),
        Admin::AddPartitions { topic: id, total, .. } => format!("grow {} to {total} partitions", topic(id)),
        Admin::ConfigureTopic { topic: id, changes, replace } => {
            format!("configure {} with {}", topic(id), settings(changes, *replace))
        }
        Admin::EditTopicLists { topic: id, changes, edits } => {
            let edits = edits.iter().map(|(name, edit)| match edit {
                ListEdit::Append(items) => format!("{items:?} added to {name:?}"),
                ListEdit::Subtract(items) => format!("{items:?} taken from {name:?}"),
            });
            let all = edits.chain((!changes.is_empty()).then(|| settings(changes, false)));
            format!("configure {} with {}", topic(id), Vec::from_iter(all).join(", "))
        }
        Admin::ConfigureGroup { group, changes, replace } => {
            format!("configure group {group:?} with {}", settings(changes, *replace))
        }
        Admin::ConfigureCluster { changes, replace } => {
            format!("configure the cluster with {}", settings(changes, *replace))
        }
        Admin::DeleteRecords { partition: id, floor, .. } => {
            format!("delete the records before {} in {}", floor.offset, partition(id))
        }
        Admin::Reassign { partition: id, replicas: Some(to) } => {
            format!("move {} to {}", partition(id), shoal_metadata::words::brokers(to))
        }
        Admin::Reassign { partition: id, replicas: None } => format!("stop moving {}", partition(id)),
        Admin::ElectPreferred(id) => format!("elect the preferred leader of {}", partition(id)),
        Admin::ElectUnvouched(id, _) => format!("force a leader on {}", partition(id)),
        Admin::Drain { broker, cancel: false } => format!("drain broker {broker}"),
        Admin::Drain { broker, cancel: true } => format!("stop draining broker {broker}"),
        Admin::Gone { broker, .. } => format!("go on without broker {broker}"),
        Admin::Rehearse(admin) => format!("only check whether it could {}", describe(image, admin)),
        Admin::SetCredential { user, hash, credential } => {
            let verb = if credential.is_some() { "set" } else { "delete" };
            format!("{verb} the {} password of {user:?}", hash.mechanism())
        }
        Admin::CreateAcl(acl) => granting(acl),
        Admin::DeleteAcls(filter) => removing(filter),
        Admin::ChangeQuotas { entity, changes } => {
            let rates = changes.iter().map(|(key, rate)| match rate {
                Some(rate) => format!("a {} of {rate}", key.name()),
                None => format!("no {}", key.name()),
            });
            format!("give {entity} {}", Vec::from_iter(rates).join(" and "))
        }
        Admin::AcknowledgeLosses(through) => format!("acknowledge loss alarms up to number {through}"),
        Admin::Maintenance { broker, begins: true } => format!("start the maintenance of broker {broker}"),
        Admin::Maintenance { broker, begins: false } => format!("end the maintenance of broker {broker}"),
        Admin::ClaimStore { .. } => "claim the object store".to_owned(),
        Admin::RetireAddress(ip) => format!("retire the address {ip}"),
        Admin::Mirror(change) => match &**change {
            MirrorChange::Create { name, source, .. } => format!("mirror topic {name:?} from {source:?}"),
            MirrorChange::Follow { topic, .. } => format!("keep {} like its source", named(*topic)),
            MirrorChange::Note(_) => "note what has been copied".into(),
            MirrorChange::Promote { topic, .. } => format!("promote {}", named(*topic)),
        },
        Admin::Copying(change) => match &**change {
            Copying::TakeTerm { term, purpose, topics } => {
                format!("take {} copies over in term {term}, for a {purpose:?}", topics.len())
            }
            Copying::InTerm(_, Step::Promote(promotion)) => format!("promote {}", named(promotion.topic)),
            Copying::InTerm(_, Step::ConfirmRestart { topic, .. }) => {
                format!("confirm that the consumers of {} were started anew", named(*topic))
            }
            Copying::InTerm(_, Step::Seal(topics)) => format!("seal {} copies", topics.len()),
            Copying::InTerm(_, Step::MakeStage(topic)) => format!("make a stage for {}", named(*topic)),
            Copying::InTerm(term, Step::End) => format!("end term {term}"),
            Copying::InTerm(..) | Copying::NoteLimit { .. } => "note what has been copied".into(),
            Copying::Close { topics, closure } => {
                format!(
                    "mark as {closure:?} {}",
                    Vec::from_iter(topics.iter().map(|&it| named(it))).join(", ")
                )
            }
            Copying::CallOff { sources, is_called_off } => {
                format!(
                    "{} the move of {} topics",
                    if *is_called_off { "call off" } else { "resume" },
                    sources.len()
                )
            }
            Copying::Release { group, is_released: true } => {
                format!("release group {group:?} from the mirror")
            }
            Copying::Release { group, is_released: false } => {
                format!("have group {group:?} wait for the mirror")
            }
        },
        Admin::Stamped(_, admin) | Admin::Warranted(_, admin) | Admin::Planned(_, admin) => {
            describe(image, admin)
        }
        Admin::RaiseVersion(version) => format!("raise the cluster version to {version}"),
    }
}

fn granting(Acl { kind, name, prefixed, principal, rule }: &Acl) -> String {
    let (verb, how) = (if rule.allow { "allow" } else { "deny" }, if *prefixed { " prefix" } else { "" });
    format!("{verb} {principal:?} at host {:?} {:?} on {kind:?}{how} {name:?}", rule.host, rule.operation)
}

fn removing(filter: &AclFilter) -> String {
    let (pattern, relation) = match filter.name_filter {
        NameFilter::Written { prefixed } => (prefixed, "with the name"),
        NameFilter::Bearing => (None, "bearing on"),
    };
    let conditions = [
        filter.allow.map(|allow| if allow { " that allow" } else { " that deny" }.into()),
        filter.principal.as_ref().map(|principal| format!(" of {principal:?}")),
        filter.host.as_ref().map(|host| format!(" at host {host:?}")),
        filter.operation.map(|operation| format!(" for {operation:?}")),
        filter.kind.map(|kind| format!(" on a {kind:?}")),
        filter.name.as_ref().map(|name| format!(" {relation} {name:?}")),
        pattern.map(|prefixed| if prefixed { " as a prefix" } else { " as a whole name" }.into()),
    ];
    format!("remove all ACLs{}", Vec::from_iter(conditions.into_iter().flatten()).join(","))
}

/// The steps are numbered from 1.
pub(crate) fn sum_up(outcomes: &[Result<(), Failure>]) -> String {
    let failures =
        (1..).zip(outcomes).filter_map(|(step, it)| Some(format!("({step}) {:?}", it.as_ref().err()?.code)));
    match Vec::from_iter(failures) {
        failures if failures.is_empty() => "done".into(),
        failures if failures.len() == outcomes.len() => failures.join("; "),
        failures => format!("done, but for {}", failures.join("; ")),
    }
}

#[cfg(test)]
mod tests {
    use shoal_metadata::Rule;

    use super::*;

    #[test]
    fn acls_are_told_in_words_and_their_names_stay_on_one_line() {
        let rule = Rule { host: "*".into(), operation: Operation::Write, allow: true };
        let acl = Acl {
            kind: ResourceKind::Topic,
            name: "in\n".into(),
            prefixed: true,
            principal: "User:ann".into(),
            rule,
        };
        assert_eq!(granting(&acl), r#"allow "User:ann" at host "*" Write on Topic prefix "in\n""#);
        let filter = AclFilter {
            kind: Some(acl.kind),
            name: Some(acl.name),
            name_filter: NameFilter::Written { prefixed: Some(true) },
            principal: Some(acl.principal),
            host: None,
            operation: None,
            allow: Some(false),
        };
        assert_eq!(
            removing(&filter),
            r#"remove all ACLs that deny, of "User:ann", on a Topic, with the name "in\n", as a prefix"#
        );
    }
}
