//! Tells when a copy has all that its source had at some moment, with the marker of each transaction that had committed by then.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_base::Offset;
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::ends::{Key, Source};

/// Most transactions end within this, and their coordinators need not be asked.
const BRIEF: Duration = Duration::from_secs(1);

pub struct Horizon {
    pub since: Instant,
    /// The copy has yet to be stable up to these.
    stable: Vec<(Key, Offset)>,
    /// It need only reach these.
    reached: Vec<(Key, Offset)>,
}

impl Horizon {
    /// With the ends of all the source's partitions after that moment.
    pub fn at(ends: Vec<(Key, Offset)>) -> Self {
        Self { since: Instant::now(), stable: ends, reached: Vec::new() }
    }

    /// Ends that could be asked for only later.
    pub fn extend(&mut self, ends: impl IntoIterator<Item = (Key, Offset)>) {
        self.stable.extend(ends);
    }

    /// Any partition that is not there yet.
    pub fn awaited(&self) -> Option<&Key> {
        self.stable.iter().chain(&self.reached).map(|(key, _)| key).next()
    }

    pub async fn review(&mut self, source: &Cluster, copy: &Cluster, is_copied: impl Fn(&Key) -> bool) {
        for (ends, only_committed) in [(&mut self.stable, true), (&mut self.reached, false)] {
            ends.retain(|(key, _)| is_copied(key));
            if !ends.is_empty() {
                let mut told = copy.ends_now(&keys_of(ends), only_committed).await.into_iter();
                ends.retain(|&(_, end)| told.next().and_then(Result::ok) < Some(end));
            }
        }
        if !self.stable.is_empty() && self.since.elapsed() > BRIEF {
            self.excuse_open_transactions(source, copy).await;
        }
    }

    /// A producer with no commit under way has all its markers before any ends that are asked for later.
    async fn excuse_open_transactions(&mut self, source: &Cluster, copy: &Cluster) -> Option<()> {
        let keys = keys_of(&self.stable);
        let mut copied = self.stable.iter().zip(copy.ends_now(&keys, false).await);
        copied.all(|(&(_, end), copied)| copied.is_ok_and(|it| end <= it)).then_some(())?;
        let (open, mut producers) =
            (crate::at_once(&keys, |key| copy.open_transactions(key)).await, BTreeSet::new());
        for ((_, end), open) in self.stable.iter().zip(open) {
            producers.extend(open.ok()?.iter().filter(|it| it.offsets.start < *end).map(|it| it.producer.id));
        }
        (source.ask_coordinators(&producers).await.settled == producers).then_some(())?;
        let ends = source.all_ends_now(&keys).await?;
        self.reached.extend(ends);
        self.stable.clear();
        Some(())
    }
}

fn keys_of(ends: &[(Key, Offset)]) -> Vec<Key> {
    ends.iter().map(|(key, _)| key.clone()).collect()
}
