//! Changing the configs of topics and groups, and the cluster's settings.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{BrokerId, TopicId, Version};
use shoal_metadata::{
    Author, Caller, ConfigKind, GroupConfig, ListEdit, RecalledConfigs, Record, RefusalKind, Settings,
    TopicConfig, TopicDefault, check_keys_exist_in, subject_of_config,
};

use super::{Answer, find_topic, refuse};
use crate::draft::Draft;
use crate::tiers;

type Given = BTreeMap<String, String>;
type Changes = BTreeMap<String, Option<String>>;

pub fn topic(draft: &mut Draft, id: TopicId, changes: Changes, replace: bool) -> Answer {
    let topic = find_topic(draft.image(), id)?;
    let config = TopicConfig::parse(merge(&topic.config.given, changes, replace))?;
    check_keys_exist_in(draft.image().version, &config.given)?;
    tiers::check_config(draft.image(), &topic.name, &config)?;
    if config.given != topic.config.given {
        let note = format!("topic {} now has {}", topic.name, in_words(&config.given));
        draft.push(Record::TopicConfigured(id, Box::new(config)));
        draft.note(note);
    }
    Ok(())
}

pub fn topic_lists(
    draft: &mut Draft,
    id: TopicId,
    mut changes: Changes,
    edits: BTreeMap<String, ListEdit>,
) -> Answer {
    let before = find_topic(draft.image(), id)?;
    for (name, edit) in edits {
        let Some(key) = TopicConfig::KEYS.iter().find(|key| key.name == name && key.kind == ConfigKind::List)
        else {
            return refuse(RefusalKind::InvalidConfig, format!("{name:.100} is not a list."));
        };
        let inherited = draft.image().settings().inherited_by(&before.name, key).unwrap_or(key.default);
        let list = edited(before.config.given.get(&name).map_or(inherited, String::as_str), &edit);
        changes.insert(name, Some(list));
    }
    topic(draft, id, changes, false)
}

fn edited(list: &str, edit: &ListEdit) -> String {
    fn items(list: &str) -> impl Iterator<Item = &str> {
        list.split(',').map(str::trim).filter(|item| !item.is_empty())
    }
    let (ListEdit::Append(named) | ListEdit::Subtract(named)) = edit;
    let mentioned = BTreeSet::from_iter(items(named));
    let kept = items(list).filter(|item| !mentioned.contains(item));
    let added = items(named).filter(|_| matches!(edit, ListEdit::Append(_)));
    Vec::from_iter(kept.chain(added)).join(",")
}

pub fn cluster(draft: &mut Draft, changes: Changes, replace: bool) -> Answer {
    let settings = Settings::parse(merge(&draft.image().settings().given, changes, replace))?;
    check_keys_exist_in(draft.image().version, &settings.given)?;
    tiers::check_defaults(draft.image(), &settings)?;
    if settings != *draft.image().settings() {
        let note = format!("the cluster now has {}", in_words(&settings.given));
        draft.push(Record::SettingsChanged(Box::new(settings)));
        draft.note(note);
    }
    Ok(())
}

/// As Kafka does. Many programs write "no limit" as zero, and here it would empty every topic that has no retention of its own.
pub fn refuse_zero_retention(before: &Settings, changes: &Changes) -> Answer {
    let is_new_zero = |name| {
        let value = changes.get(name).and_then(Option::as_ref);
        value != before.given.get(name) && value.is_some_and(|it| it.trim().parse() == Ok(0_u64))
    };
    match TopicDefault::ALL.iter().find(|it| it.config.name == "retention.ms" && is_new_zero(it.name)) {
        Some(TopicDefault { name, .. }) => refuse(
            RefusalKind::InvalidConfig,
            format!(
                "{name}=0 would empty every topic that has no retention.ms of its own; give -1 for no limit."
            ),
        ),
        None => Ok(()),
    }
}

pub fn group(
    draft: &mut Draft,
    name: String,
    changes: Changes,
    replace: bool,
    caller: Option<&Caller>,
) -> Answer {
    let (before, version) = (draft.image().group_config(&name), draft.image().version);
    let setter = |key: &str| match replace || changes.contains_key(key) {
        true => caller.filter(|_| version >= Version::V13),
        false => before.setters.get(key),
    };
    let setters = GroupConfig::COPYING.map(|key| Some((key.to_owned(), setter(key)?.clone())));
    let mut config = GroupConfig::parse(merge(&before.given, changes, replace))?;
    config.setters =
        setters.into_iter().flatten().filter(|(key, _)| config.given.contains_key(key)).collect();
    check_keys_exist_in(version, &config.given)?;
    if config != *before {
        let note = format!("group {name:?} now has {}", in_words(&config.given));
        config.into_records(&name).for_each(|record| draft.push(record));
        draft.note(note);
    }
    Ok(())
}

/// Puts back what a lost history had decided, but for each key that has been decided since.
pub fn recall(
    draft: &mut Draft,
    witness: BrokerId,
    RecalledConfigs { shared_until, given }: RecalledConfigs,
) {
    let image = draft.image().clone();
    for (uuid, then) in given.into_iter().filter(|_| image.losses().are_settings_in_doubt()) {
        let (id, now) = match uuid.map(|uuid| image.topic_with_uuid(uuid)) {
            None => (None, &image.settings().given),
            Some(Some(topic)) => (Some(topic.id), &topic.config.given),
            Some(None) => continue,
        };
        let subject = |key: &String| subject_of_config(id, key);
        let is_lost = |key: &&String| {
            then.get(*key) != now.get(*key)
                && image.fences.against(Author::BROKERS, subject(key)) <= shared_until
        };
        let keys = then.keys().chain(now.keys()).filter(is_lost);
        let changes = Changes::from_iter(keys.map(|key| (key.clone(), then.get(key).cloned())));
        let subjects = Vec::from_iter(changes.keys().map(subject));
        let answer = match id {
            _ if changes.is_empty() => continue,
            Some(id) => topic(draft, id, changes, false),
            None => cluster(draft, changes, false),
        };
        if answer.is_ok() {
            draft.push(Record::Decided { index: image.index + 1, author: Author::WITNESSES, subjects });
            draft.note(format!("that is a lost decision, which broker {witness} remembered"));
        }
    }
}

fn merge(before: &Given, changes: Changes, replace: bool) -> Given {
    let mut given = if replace { Given::new() } else { before.clone() };
    for (name, value) in changes {
        match value {
            Some(value) => given.insert(name, value),
            None => given.remove(&name),
        };
    }
    given
}

fn in_words(given: &Given) -> String {
    if given.is_empty() {
        return "only defaults".to_owned();
    }
    given.iter().map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>().join(", ")
}
