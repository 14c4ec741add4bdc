//! Subscriptions by regular expression. Topic ids only grow, so each topic is tried once for each pattern.

use std::collections::{BTreeMap, BTreeSet};

use regex_lite::{Regex, RegexBuilder};
use shoal_base::TopicId;
use shoal_metadata::Image;

use crate::Refusal;
use crate::limits::{LONGEST_PATTERN, MOST_PATTERNS};

/// Matching takes time in proportion to this and to the name's length, whatever the pattern.
const COMPILED_BYTES: usize = 64 << 10;

#[derive(Default)]
struct Matches {
    topics: Vec<TopicId>,
    untried: TopicId,
}

#[derive(Default)]
pub struct Patterns(BTreeMap<String, Matches>);

impl Patterns {
    pub fn check(&self, pattern: &str) -> Result<(), Refusal> {
        match self.0.contains_key(pattern) {
            true => Ok(()),
            false if self.0.len() >= MOST_PATTERNS => Err(Refusal::Full),
            false => compile(pattern).map(drop).ok_or(Refusal::InvalidPattern),
        }
    }

    /// Keeps just these patterns, and tries them on the topics that are new to them.
    pub fn update(&mut self, image: &Image, in_use: BTreeSet<&str>) {
        self.0.retain(|pattern, _| in_use.contains(pattern.as_str()));
        for pattern in in_use {
            let matches = self.0.entry(pattern.to_owned()).or_default();
            let untried = std::mem::replace(&mut matches.untried, image.next_topic_id());
            matches.topics.retain(|&id| image.topic(id).is_some());
            if untried < matches.untried
                && let Some(regex) = compile(pattern)
            {
                let new = image.topics().filter(|topic| topic.id >= untried && regex.is_match(&topic.name));
                matches.topics.extend(new.map(|topic| topic.id));
            }
        }
    }

    pub fn matches(&self, pattern: &str) -> &[TopicId] {
        self.0.get(pattern).map_or(&[], |matches| &matches.topics)
    }
}

/// It must match a whole name.
fn compile(pattern: &str) -> Option<Regex> {
    let build = |pattern: &str| RegexBuilder::new(pattern).size_limit(COMPILED_BYTES).build().ok();
    // Alone first, or `a)(b` would pass.
    (pattern.len() <= LONGEST_PATTERN).then(|| build(pattern))??;
    build(&format!("^(?:{pattern})$"))
}
