//! The controller's decisions, as people read them.

use std::time::Duration;

use imbl::Vector;
use serde::{Deserialize, Serialize};

/// So many events of each kind are kept, so that a storm of one kind pushes out none of another.
const KEPT_OF_A_KIND: usize = 250;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub unix_ms: i64,
    /// What was decided, and on what evidence.
    pub text: String,
    pub kind: EventKind,
    /// From deciding until committing. A later record adds it, and only to trouble.
    pub took: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    Routine,
    /// It answers a failure, or risks a loss.
    Trouble,
    /// A broker has become the controller.
    Election,
    /// Trouble that may be repaired in a moment, and yet says that a disk is failing.
    Damage,
    /// Clients wait for a topic that does not exist. They choose the names, so these must push out no other events.
    MissingTopic,
}

impl Event {
    /// The text may quote users, who must not be able to begin a line of the log, or to steer a terminal.
    pub fn new(unix_ms: i64, text: String) -> Self {
        let text = text.replace(char::is_control, " ");
        Self { unix_ms, text, kind: EventKind::Routine, took: None }
    }

    pub fn of_trouble(unix_ms: i64, text: String) -> Self {
        Self { kind: EventKind::Trouble, ..Self::new(unix_ms, text) }
    }

    pub fn is_trouble(&self) -> bool {
        matches!(self.kind, EventKind::Trouble | EventKind::Damage)
    }
}

/// The newest events, oldest first, with their numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Events {
    kept: Vector<(u64, Event)>,
    pub last: u64,
}

impl Events {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, &Event)> {
        self.kept.iter().map(|(number, event)| (*number, event))
    }

    pub fn add(&mut self, event: Event) {
        let alike = self.kept.iter().enumerate().rev().filter(|(_, (_, kept))| kept.kind == event.kind);
        if let Some(oldest) = alike.map(|(place, _)| place).nth(KEPT_OF_A_KIND - 1) {
            self.kept.remove(oldest);
        }
        self.last = self.last.saturating_add(1);
        self.kept.push_back((self.last, event));
    }

    pub fn set_time_taken(&mut self, number: u64, took: Duration) {
        if let Ok(place) = self.kept.binary_search_by_key(&number, |(number, _)| *number) {
            self.kept[place].1.took = Some(took);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_of_lesser_events_does_not_push_out_an_election() {
        let mut events = Events::default();
        events.add(Event { kind: EventKind::Election, ..Event::new(0, String::new()) });
        for _ in 0..2 * KEPT_OF_A_KIND {
            events.add(Event::new(0, String::new()));
            events.add(Event::of_trouble(0, String::new()));
        }
        let numbers: Vec<_> = events.iter().map(|(number, _)| number).collect();
        let newest = events.last + 1 - 2 * KEPT_OF_A_KIND as u64..=events.last;
        assert_eq!(numbers, Vec::from_iter([1].into_iter().chain(newest)));
    }
}
