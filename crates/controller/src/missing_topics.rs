//! The event that names a topic for which clients wait in vain. Clients choose the names, so the events are rationed.

use shoal_metadata::{Event, EventKind, Record};

use crate::draft::Draft;

const HOUR_MS: u64 = 3_600_000;
const MOST_IN_AN_HOUR: usize = 20;

pub fn hear(draft: &mut Draft, name: &str) {
    let text = format!(
        "clients keep asking for topic {name}, which does not exist; create it, or set auto.create.topics.enable=true"
    );
    let event = Event { kind: EventKind::MissingTopic, ..Event::new(draft.now.unix_ms, text) };
    let is_recent = |it: &&Event| it.kind == event.kind && it.unix_ms.abs_diff(event.unix_ms) < HOUR_MS;
    let recent = Vec::from_iter(draft.image().events().filter(is_recent).map(|it| &it.text));
    if draft.image().topic_named(name).is_none()
        && recent.len() < MOST_IN_AN_HOUR
        && !recent.contains(&&event.text)
    {
        draft.push(Record::Noted(event));
    }
}
