//! Subscriptions by regular expression. Topic ids only grow, so each topic is tried once for each pattern.
//!
//! A pattern runs as a deterministic automaton whose states are built when a name first leads to them. The
//! patterns that people write visit few states, and then cost one step for each byte of a name. One that is made
//! to visit ever new states fills its cache instead, and must wait for the next heartbeat to go on.

use std::collections::{BTreeMap, BTreeSet};

use regex_automata::hybrid::dfa::{self, DFA};
use regex_automata::nfa::thompson;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind};
use shoal_base::TopicId;
use shoal_metadata::Image;

use super::dialect::translate;
use crate::Refusal;
use crate::limits::{LONGEST_PATTERN, MOST_PATTERNS};

const COMPILED_BYTES: usize = 64 << 10;
/// It holds the states that the longest name can visit in the largest pattern, so every try gets somewhere.
const CACHE_BYTES: usize = 2 << 20;
/// The tries of one update. A name counts once more for each [`BYTES_IN_A_TRY`].
const MOST_TRIES: usize = 1 << 20;
const BYTES_IN_A_TRY: usize = 16;

#[derive(Clone, Default)]
struct Matches {
    topics: Vec<TopicId>,
    untried: TopicId,
}

#[derive(Clone, Default)]
pub struct Patterns(BTreeMap<String, Matches>);

impl Patterns {
    pub fn check(&self, pattern: &str) -> Result<(), Refusal> {
        match self.0.contains_key(pattern) {
            true => Ok(()),
            false if self.0.len() >= MOST_PATTERNS => Err(Refusal::Full),
            false => compile(pattern).map(drop).ok_or(Refusal::InvalidPattern),
        }
    }

    pub fn keep_only(&mut self, in_use: &BTreeSet<&str>) {
        self.0.retain(|pattern, _| in_use.contains(pattern.as_str()));
    }

    /// Keeps just these patterns, and tries them on the topics that are new to them. It stops when its tries are spent, or at
    /// the first pattern that fills its cache. Gives the number of tries.
    pub fn update(&mut self, image: &Image, in_use: BTreeSet<&str>) -> usize {
        self.keep_only(&in_use);
        let mut tries = 0;
        for pattern in in_use {
            let matches = self.0.entry(pattern.to_owned()).or_default();
            matches.topics.retain(|&id| image.topic(id).is_some());
            if tries < MOST_TRIES {
                matches.try_new_topics(pattern, image, &mut tries);
            }
            matches.topics.shrink_to_fit();
        }
        tries
    }

    /// Whether every pattern has been tried on every topic.
    pub fn is_complete(&self, image: &Image) -> bool {
        self.0.values().all(|matches| matches.untried >= image.next_topic_id())
    }

    pub fn forget_matches(&mut self) {
        self.0.values_mut().for_each(|matches| *matches = Matches::default());
    }

    /// Of the matches. Members count the patterns.
    pub fn bytes(&self) -> usize {
        self.0.values().map(|matches| size_of_val(&matches.topics[..])).sum()
    }

    /// The first topic on which it has yet to be tried.
    pub fn untried(&self, pattern: &str) -> TopicId {
        self.0.get(pattern).map(|matches| matches.untried).unwrap_or_default()
    }

    pub fn matches(&self, pattern: &str) -> &[TopicId] {
        self.0.get(pattern).map_or(&[], |matches| &matches.topics)
    }
}

impl Matches {
    fn try_new_topics(&mut self, pattern: &str, image: &Image, tries: &mut usize) {
        if self.untried < image.next_topic_id()
            && let Some(automaton) = compile(pattern)
        {
            let mut cache = automaton.create_cache();
            for topic in image.topics().filter(|topic| topic.id >= self.untried) {
                let found = matches_whole(&automaton, &mut cache, topic.name.as_bytes());
                let Some(is_match) = found.filter(|_| *tries < MOST_TRIES) else {
                    (self.untried, *tries) = (topic.id, MOST_TRIES);
                    return;
                };
                *tries += 1 + topic.name.len() / BYTES_IN_A_TRY;
                if is_match {
                    self.topics.push(topic.id);
                }
            }
        }
        self.untried = image.next_topic_id();
    }
}

/// One pattern for names of any kind, such as transactional ids. The pattern itself must be in ASCII.
pub struct NamePattern(DFA, dfa::Cache);

impl NamePattern {
    pub fn new(pattern: &str) -> Option<Self> {
        let automaton = compile(pattern).filter(|_| pattern.is_ascii())?;
        let cache = automaton.create_cache();
        Some(Self(automaton, cache))
    }

    /// `None` once the pattern has visited too many states.
    pub fn matches(&mut self, name: &str) -> Option<bool> {
        // To such a pattern all other characters are alike, and each must count as one.
        let name = Vec::from_iter(name.chars().map(|it| if it.is_ascii() { it as u8 } else { u8::MAX }));
        matches_whole(&self.0, &mut self.1, &name)
    }
}

fn matches_whole(automaton: &DFA, cache: &mut dfa::Cache, name: &[u8]) -> Option<bool> {
    let longest = automaton.try_search_fwd(cache, &Input::new(name).anchored(Anchored::Yes)).ok()?;
    Some(longest.is_some_and(|end| end.offset() == name.len()))
}

/// A search with the automaton finds the longest match, and fails rather than clear its cache.
fn compile(pattern: &str) -> Option<DFA> {
    if pattern.len() > LONGEST_PATTERN {
        return None;
    }
    let search = dfa::Config::new()
        .match_kind(MatchKind::All)
        .cache_capacity(CACHE_BYTES)
        .minimum_cache_clear_count(Some(0));
    // Topics' names are ASCII.
    dfa::Builder::new()
        .syntax(syntax::Config::new().unicode(false).utf8(false))
        .thompson(thompson::Config::new().utf8(false).nfa_size_limit(Some(COMPILED_BYTES)))
        .configure(search)
        .build(&translate(pattern))
        .ok()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use shoal_metadata::{Delta, Record};
    use uuid::Uuid;

    use super::*;

    fn image_with(names: impl IntoIterator<Item = String>) -> Image {
        let mut image = Image::default();
        for (id, name) in (0..).zip(names) {
            let created = Record::TopicCreated { id: TopicId(id), uuid: Uuid::from_u128(id.into()), name };
            image.apply(created, &mut Delta::default());
        }
        image
    }

    /// How many updates it takes, and how many topics match.
    fn try_on(image: &Image, pattern: &str) -> (usize, usize) {
        let mut patterns = Patterns::default();
        patterns.check(pattern).unwrap();
        let updates = (1..=image.topics().count()).find(|_| {
            patterns.update(image, [pattern].into());
            patterns.is_complete(image)
        });
        (updates.expect("every update gets somewhere"), patterns.matches(pattern).len())
    }

    #[test]
    fn a_pattern_must_match_a_whole_name() {
        for (pattern, name, matches) in [
            ("a|ab", "ab", 1),
            ("a.*?", "abc", 1),
            (r"^(?i)TRIPS-\d+$", "trips-17", 1),
            (r"(^trips.*)|(^bills\b.*)", "bills.eu", 1),
            ("[a-z0-9._-]{1,249}", "trips-17", 1),
            (&"trips|".repeat(170), "trips", 1),
            ("trips", "trips-17", 0),
            ("trips", "air-trips", 0),
        ] {
            assert_eq!(try_on(&image_with([name.to_owned()]), pattern), (1, matches), "{pattern} on {name}");
        }
    }

    #[test]
    fn a_pattern_means_what_it_does_to_kafka() {
        for (pattern, matching, other) in [
            (r"\Qapp.\E.*", "app.1", "app-1"),
            (r"a\Q.", "a.", "ab"),
            (r"app[\w-.]+", "app-1.a", "app"),
            (r"[\d-a]+", "1-a", "b"),
            (r"a\056b", "a.b", "a-b"),
            (r"b{,2}|a{2}|c{1,}", "aa", "b"),
            (r"[a&&b]", "a", "c"),
            (r"[a[b]c]?", "bc", "b"),
            (r"[]a-c-]+", "b-", "d"),
            (r"[^[:digit:]\x2d-\x{2e}é]\.", "a.", "-."),
            (r"\<?a", "a", "b"),
        ] {
            let matches = [matching, other].map(|name| try_on(&image_with([name.to_owned()]), pattern).1);
            assert_eq!(matches, [1, 0], "{pattern}");
        }
        for malformed in ["[a", "[a-", "a\\", r"\1", r"\x", r"\xé", r"\x{", "[z-a]", "(a"] {
            assert_eq!(Patterns::default().check(malformed), Err(Refusal::InvalidPattern), "{malformed}");
        }
    }

    #[test]
    fn a_long_list_of_words_is_tried_on_forty_thousand_topics_at_once() {
        let names =
            (0..40_000).map(|number| format!("region{}.depot{}.trips-{number}", number % 50, number % 31));
        let words = Vec::from_iter((0..50).map(|number| format!(r".*region{number}\..*")));
        assert_eq!(try_on(&image_with(names), &words.join("|")), (1, 40_000));
    }

    #[test]
    fn sixty_patterns_that_a_client_has_joined_are_one() {
        let patterns =
            Vec::from_iter((0..60).map(|number| format!(r"(^freight\.region{number}\.invoices-.*)")));
        let names = (50..70).map(|number| format!("freight.region{number}.invoices-eu"));
        assert_eq!(try_on(&image_with(names), &patterns.join("|")), (1, 10));
    }

    #[test]
    fn a_pattern_that_visits_ever_new_states_is_tried_a_few_topics_at_a_time() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut name = || String::from_iter((0..249).map(|_| if rng.random() { 'a' } else { 'b' }));
        let image = image_with((0..200).map(|_| name()));
        let (updates, matches) = try_on(&image, "(.?){300}|.*a.{200}");
        assert!(updates > 10, "{updates} updates");
        assert_eq!(matches, 200);
    }
}
