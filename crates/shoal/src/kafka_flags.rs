//! The two of Kafka's flags that cannot be plain aliases: a topic has no flag here, and `--config` also names a file.

use std::ffi::OsString;

use shoal_metadata::{TopicConfig, tidy_config_name};

pub fn translate(typed: impl Iterator<Item = OsString>) -> Vec<OsString> {
    let mut typed = typed.peekable();
    let mut ours = Vec::from_iter(typed.by_ref().take(2));
    let names_a_topic = ours.get(1).is_some_and(|it| it == "topic" || it == "produce" || it == "consume");
    while let Some(word) = typed.next_if(|word| names_a_topic && word != "--") {
        let (text, next) = (word.to_str().unwrap_or_default(), typed.peek().and_then(|it| it.to_str()));
        match text.split_once('=').map_or((text, None), |(flag, value)| (flag, Some(value))) {
            ("--topic", topic) => ours.extend(topic.map(Into::into)),
            ("--config", value) if value.or(next).is_some_and(sets_a_topic_config) => {
                ours.extend(["--set"].into_iter().chain(value).map(Into::into));
            }
            _ => ours.push(word),
        }
    }
    ours.extend(typed);
    ours
}

fn sets_a_topic_config(text: &str) -> bool {
    let is_known = |name| TopicConfig::KEYS.iter().any(|key| key.name == tidy_config_name(name));
    text.split_once('=').is_some_and(|(name, _)| is_known(name))
}
