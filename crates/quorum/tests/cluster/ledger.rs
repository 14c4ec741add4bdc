//! The one order. Every test decision names the decision before it, so any fork shows.

use std::collections::BTreeMap;

use shoal_base::{BrokerId, ClusterId, Sender};
use shoal_metadata::{Event, Image, Record};

#[derive(Default)]
pub struct Ledger {
    /// A cluster whose folder a test has brought in, and whose history is its own.
    pub foreign: Option<ClusterId>,
    /// The test has made the voters forget decisions, so an alarm may say so.
    pub may_have_gone_back: bool,
    /// Each applied decision, by the one that it follows.
    successors: BTreeMap<i64, i64>,
    images: BTreeMap<u64, Image>,
    leaders: BTreeMap<u64, Sender>,
}

/// Zero if there has been none.
pub fn last_decision(image: &Image) -> i64 {
    decisions(image).next().map_or(0, |event| event.unix_ms)
}

/// Newest first. The quorum adds events of its own, which are all alarms.
fn decisions(image: &Image) -> impl Iterator<Item = &Event> {
    image.events().rev().filter(|event| {
        !["took over", "from backups", "has gone back"].iter().any(|it| event.text.contains(it))
    })
}

pub fn decision(name: i64, image: &Image) -> Record {
    Record::Noted(Event::new(name, last_decision(image).to_string()))
}

impl Ledger {
    pub fn check_image(&mut self, broker: BrokerId, image: &Image) {
        if self.foreign == Some(image.cluster) {
            return;
        }
        let is_alarmed = image.events().any(|event| event.text.contains("has gone back"));
        assert!(!is_alarmed || self.may_have_gone_back, "broker {broker} has a false alarm");
        let first = self.images.entry(image.index).or_insert_with(|| image.clone());
        assert!(first == image, "broker {broker} has another image at index {}", image.index);
        for event in decisions(image) {
            let parent = event.text.parse().unwrap();
            if let Some(known) = self.successors.insert(parent, event.unix_ms) {
                assert_eq!(known, event.unix_ms, "broker {broker} forked after decision {parent}");
                break;
            }
        }
    }

    pub fn check_leader(&mut self, term: u64, leader: Sender) {
        assert_eq!(*self.leaders.entry(term).or_insert(leader), leader, "two leaders in term {term}");
    }

    pub fn newest_index(&self) -> u64 {
        self.images.last_key_value().map_or(0, |(index, _)| *index)
    }

    pub fn elections(&self) -> usize {
        self.leaders.len()
    }
}
