//! Notices the topics that clients keep asking for in vain. Such a client often says nothing, and just waits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::Request;

/// The names that are watched at once. The one that was asked for longest ago makes room.
const MOST_NAMES: usize = 64;
/// A program that looks for a topic and then creates it is done sooner.
const PATIENCE: Duration = Duration::from_secs(10);
const FEWEST_ASKS: u32 = 3;
/// A report may be lost, so it is repeated. The controller ignores what it has lately noted.
const REPEATED_AFTER: Duration = Duration::from_mins(5);
const BETWEEN_REPORTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct MissingTopics {
    watched: VecDeque<Wanted>,
    quiet_until: Moment,
    pub unsent: Option<Request>,
}

struct Wanted {
    name: Arc<str>,
    asks: u32,
    due: Moment,
}

impl MissingTopics {
    /// So many of one request's names are noted, so that a long list costs little and cannot push its own names out.
    pub const MOST_AT_ONCE: usize = MOST_NAMES / 4;

    pub fn note(&mut self, now: Moment, name: &Arc<str>) {
        let known =
            self.watched.iter().position(|it| it.name == *name).and_then(|at| self.watched.remove(at));
        let mut wanted = known.unwrap_or_else(|| Wanted { name: name.clone(), asks: 0, due: now + PATIENCE });
        wanted.asks = wanted.asks.saturating_add(1);
        if wanted.asks >= FEWEST_ASKS && now >= wanted.due.max(self.quiet_until) {
            (wanted.due, self.quiet_until) = (now + REPEATED_AFTER, now + BETWEEN_REPORTS);
            self.unsent = Some(Request::ReportMissingTopic(name.to_string()));
        }
        self.watched.push_front(wanted);
        self.watched.truncate(MOST_NAMES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_that_keeps_coming_is_reported_and_seldom() {
        let (mut missing, mut reports) = (MissingTopics::default(), Vec::new());
        for second in 0..400 {
            for name in ["trips".to_owned(), format!("once-{second}")] {
                missing.note(Moment::START + Duration::from_secs(second), &name.into());
                reports.extend(missing.unsent.take().map(|report| (second, report)));
            }
        }
        assert_eq!(reports, [10, 310].map(|second| (second, Request::ReportMissingTopic("trips".into()))));
        assert_eq!(missing.watched.len(), MOST_NAMES);
    }
}
