//! Nothing holds a mirror up for a backup of its target. So the backup watches the [ties](super::ties) while it reads the ends,
//! and completes the transactions as a forced promotion would.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use shoal_base::Offset;
use shoal_metadata::CopyNote;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::tears::Tear;
use super::ties::{LINGERING, Owed, Tie, extend_to_records};
use crate::cluster::Cluster;
use crate::ends::Key;

const LOOKS_A_LINGERING: u32 = 20;

#[derive(Default)]
pub struct Watched {
    /// By the names of their notes.
    ties: BTreeMap<String, Vec<Tie>>,
    /// A marker may have been written meanwhile whose tie is not among those.
    has_gaps: bool,
}

impl Cluster {
    /// Gives the ties of all transactions that lacked some of their markers at any moment of the `work`.
    pub(crate) async fn watch_ties<T>(
        &self,
        mirrored: &BTreeSet<Uuid>,
        work: impl Future<Output = T>,
    ) -> Result<(T, Watched)> {
        let (mut watched, mut last_began) = (Watched::default(), Instant::now());
        let mut look = async || {
            let (began, notes) = (Instant::now(), self.notes().await?);
            let has = |name: &str| mirrored.iter().any(|&topic| notes.has(Some(topic), name));
            let is_late = std::mem::replace(&mut last_began, began).elapsed() >= LINGERING;
            watched.ties.extend(Tie::all_in(&notes));
            watched.has_gaps |= notes.are_kept && is_late
                || has(&Tear::Backlog.name())
                || has(CopyNote::SEALED) && !watched.ties.is_empty();
            anyhow::Ok(notes.are_kept)
        };
        if mirrored.is_empty() || !look().await? {
            return Ok((work.await, watched));
        }
        let is_done = Cell::new(false);
        let working = async { (work.await, is_done.set(true)).0 };
        let looking = async {
            loop {
                sleep(LINGERING / LOOKS_A_LINGERING).await;
                let is_last = is_done.get();
                look().await?;
                if is_last {
                    return anyhow::Ok(());
                }
            }
        };
        let (done, looked) = tokio::join!(working, looking);
        looked.map(|()| (done, watched))
    }

    /// The `ends` were read during the watch, and are moved past all records of the transactions that have a marker before them.
    /// Gives the markers that are lacking there, and whether each transaction is whole with those.
    pub(crate) async fn complete_ends(
        &self,
        Watched { ties, has_gaps }: Watched,
        mirrored: &BTreeSet<Uuid>,
        keys: &[Key],
        ends: &mut Vec<Offset>,
    ) -> Result<(Owed, bool)> {
        let (ties, places) = (
            Vec::from_iter(ties.into_values().flatten()),
            keys.iter().map(|it| (it.topic.source_id, it.index)),
        );
        let mut copied =
            HashMap::from_iter(places.clone().zip(ends.clone()).filter(|((id, _), _)| mirrored.contains(id)));
        extend_to_records(&ties, &mut copied);
        let wanted =
            Vec::from_iter(places.zip(&*ends).map(|(place, end)| *copied.get(&place).unwrap_or(end)));
        if wanted != *ends && self.ends(keys).await?.iter().zip(&wanted).any(|(now, wanted)| now < wanted) {
            return Ok((Owed::default(), false));
        }
        *ends = wanted;
        Ok((Owed::of(&ties, |place| copied.get(&place).copied()), !has_gaps))
    }
}
