//! Changing a topic's configs and the cluster's settings.

use std::collections::BTreeMap;

use shoal_base::TopicId;
use shoal_metadata::{Record, Settings, TopicConfig};

use super::{Answer, find_topic};
use crate::draft::Draft;

type Given = BTreeMap<String, String>;
type Changes = BTreeMap<String, Option<String>>;

pub fn topic(draft: &mut Draft, id: TopicId, changes: Changes, replace: bool) -> Answer {
    let topic = find_topic(draft.image(), id)?;
    let config = TopicConfig::parse(merge(&topic.config.given, changes, replace))?;
    if config != topic.config {
        let note = format!("topic {} now has {}", topic.name, in_words(&config.given));
        draft.push(Record::TopicConfigured(id, Box::new(config)));
        draft.note(note);
    }
    Ok(())
}

pub fn cluster(draft: &mut Draft, changes: Changes, replace: bool) -> Answer {
    let settings = Settings::parse(merge(&draft.image().settings().given, changes, replace))?;
    if settings != *draft.image().settings() {
        let note = format!("the cluster now has {}", in_words(&settings.given));
        draft.push(Record::SettingsChanged(Box::new(settings)));
        draft.note(note);
    }
    Ok(())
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
