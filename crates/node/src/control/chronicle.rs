//! What only the controller's own process can add to the cluster's events: that it took office, and how long
//! its answers to trouble took to commit. It also logs each event, once, when it has committed.
//!
//! These footnotes ride with the next decision, so that a failover never waits behind one.

use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now};
use shoal_metadata::{Event, EventKind, Image, Record};

/// How long a footnote waits for a decision before it is committed alone.
const RIDE_WITHIN: Duration = Duration::from_secs(1);

pub struct Chronicle {
    footnotes: Vec<Record>,
    due: Option<Moment>,
    /// When the entry in flight was decided, and the number of the last event before it.
    in_flight: Option<(Moment, u64)>,
}

impl Chronicle {
    pub fn new(me: BrokerId, term: u64, now: Now) -> Self {
        let text = format!("broker {me} became controller, for term {term}");
        let elected = Event { kind: EventKind::Election, ..Event::new(now.unix_ms, text) };
        Self { footnotes: vec![Record::Noted(elected)], due: Some(now.at + RIDE_WITHIN), in_flight: None }
    }

    /// To be called when nothing is in flight any more.
    pub fn handle_commit(&mut self, now: Moment, image: &Image) {
        let Some((decided, before)) = self.in_flight.take() else { return };
        let took = now - decided;
        for (number, event) in image.numbered_events().filter(|&(number, _)| number > before) {
            if event.is_trouble() {
                tracing::warn!(event = number, ?took, "{}", event.text);
                self.footnotes.push(Record::EventTimed(number, took));
                self.due.get_or_insert(now + RIDE_WITHIN);
            } else {
                tracing::info!(event = number, "{}", event.text);
            }
        }
    }

    /// What to propose, if anything, given what was decided.
    pub fn annotate(&mut self, now: Moment, image: &Image, mut records: Vec<Record>) -> Vec<Record> {
        if !records.is_empty() || self.due.is_some_and(|due| due <= now) {
            records.splice(..0, self.footnotes.drain(..));
            self.due = None;
            self.in_flight = Some((now, image.last_event()));
        }
        records
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }
}
