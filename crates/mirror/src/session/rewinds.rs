//! A group that the source has set back is set back here at once, and need not wait for a cut.
//!
//! A later commit needs its output, which only a cut vouches for. An earlier one needs nothing, and without it a forced promotion
//! would skip the work that was to be done again.

use std::time::Duration;

use anyhow::Result;
use shoal_metadata::Warrant;
use tokio::time::{Instant, timeout};

use super::{Cutting, Session};
use crate::commits::{self, without_ends};

/// The cut goes on after so long, and a later call tries again.
const PATIENCE: Duration = Duration::from_secs(5);
const BETWEEN_READINGS: Duration = Duration::from_secs(1);

impl Session {
    /// For a cut that waits. It reads the source's groups again now and then, and keeps the earlier of each two commits.
    pub(super) async fn look_for_rewinds(&self, cutting: &mut Cutting, due: &mut Instant) {
        let began = Instant::now();
        if began < *due {
            return;
        }
        if let Ok(Ok(later)) = timeout(PATIENCE, self.source.groups()).await {
            for (name, group) in commits::rewound(&later, &cutting.groups) {
                for (topic, commits) in group.commits {
                    cutting
                        .groups
                        .entry(name.clone())
                        .or_default()
                        .commits
                        .entry(topic)
                        .or_default()
                        .extend(commits);
                }
            }
        }
        self.copy_rewinds(cutting).await;
        *due = Instant::now() + BETWEEN_READINGS.max(4 * began.elapsed());
    }

    /// When the first such look is due, for a cut that has just read the commits.
    pub(super) fn first_look_for_rewinds() -> Instant {
        Instant::now() + BETWEEN_READINGS
    }

    /// The cut's groups must have been read since the last cut's commits were written.
    pub(super) async fn copy_rewinds(&self, cutting: &Cutting) {
        if let Ok(Err(error)) = timeout(PATIENCE, self.write_rewinds(cutting)).await {
            self.note_failed_cut(Some(error));
        }
    }

    async fn write_rewinds(&self, cutting: &Cutting) -> Result<()> {
        let (target, term) = (&self.target, self.target.term());
        let (view, present) = tokio::try_join!(target.copies(), target.groups())?;
        let cut = view.terms.get(&term).and_then(|it| it.cut).map_or(0, |it| it.id.number);
        let mut keys = self.last_plan().mirrored();
        keys.retain(|key| match view.topics.get(&key.topic.copy_id) {
            Some(copy) if cut > 0 => copy.named_since.is_some(),
            copy => copy.is_some() && view.has_version_13(),
        });
        let wanted = commits::wanted(&cutting.groups, &present, &without_ends(&keys));
        let rewound = commits::rewound(&wanted, &present);
        target.commit_under(Warrant { term, cut: Some(cut) }, &rewound).await
    }
}
