//! No operator is answered from the past. Each config of a topic is a register: once a change of it is acknowledged,
//! no value may be seen that only earlier requests have asked for. This believes only what the operator sent and heard.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::TopicId;

/// `None` stands for the default.
type Value = Option<String>;

struct Change {
    value: Value,
    sent: Duration,
    /// When, and of which topic of that name. One that was not acknowledged may take effect at any time.
    acknowledged: Option<(Duration, TopicId)>,
}

/// By the names of the topic and the config.
#[derive(Default)]
pub struct Registers(BTreeMap<(String, String), Vec<Change>>);

impl Registers {
    /// Returns the change's number.
    pub fn send(&mut self, now: Duration, topic: &str, name: &str, value: Value) -> usize {
        let changes = self.0.entry((topic.into(), name.into())).or_default();
        changes.push(Change { value, sent: now, acknowledged: None });
        changes.len() - 1
    }

    pub fn acknowledge(&mut self, now: Duration, (topic, id): (&str, TopicId), name: &str, number: usize) {
        let changes = self.0.get_mut(&(topic.into(), name.into())).expect("it was sent");
        changes[number].acknowledged = Some((now, id));
    }

    /// Whether the value had been replaced before `asked`.
    pub fn is_past(&self, asked: Duration, (topic, id): (&str, TopicId), name: &str, value: &Value) -> bool {
        let changes = self.0.get(&(topic.into(), name.into())).map_or(&[][..], Vec::as_slice);
        let done = changes.iter().filter(|it| it.acknowledged.is_some_and(|(at, of)| at < asked && of == id));
        done.map(|change| change.sent).max().is_some_and(|newest| {
            let mut for_it = changes.iter().filter(|change| change.value == *value);
            for_it.all(|change| change.acknowledged.is_some_and(|(at, _)| at < newest))
        })
    }
}
