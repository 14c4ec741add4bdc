//! How far each copy is, whether or not a mirror runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::Serialize;
use shoal_cuts::{Objection, Writer};
use shoal_status::MirroredTopic;
use uuid::Uuid;

use crate::catalog::Selection;
use crate::closing::Closing;
use crate::cluster::{Cluster, Mirrored, Staged, called_off};
use crate::ends::Bounds;
use crate::flow::rehearsal::stops;
use crate::plan::{Moves, alarm_in_words};
use crate::session::{Intake, LOST, MADE_UP};

/// A group that has moved waits for each cut, and that is no trouble while cuts come.
const LATE_CUT: Duration = Duration::from_secs(5);
const OVERDUE_CUT: Duration = Duration::from_secs(30);

pub struct Status {
    pub topics: Vec<TopicStatus>,
    /// The groups that wait for a cut which does not come.
    pub waiting_groups: Vec<String>,
    /// A sentence for each group of the source that no mirror copies, if the source was asked.
    pub uncopied_groups: Vec<String>,
    /// What needs an operator, and is about no single topic.
    pub troubles: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct TopicStatus {
    pub name: String,
    pub source: String,
    pub has_copy: bool,
    pub is_promoted: bool,
    pub partitions: i32,
    /// In offsets. It is known only if the source was asked, and still has the topic.
    pub lag: Option<i64>,
    /// A forced promotion would have all that the source had confirmed by then. `None` without a valid cut.
    pub cut_unix_ms: Option<i64>,
    /// What no mirror will mend by itself.
    pub troubles: Vec<String>,
}

/// The topics that mirrors have made, and those of the source that they have not.
pub async fn status(
    source: Option<&Cluster>,
    target: &Arc<Cluster>,
    selection: &Selection,
) -> Result<Status> {
    let topics = status_of_topics(source, target, selection).await?;
    let due = (SystemTime::UNIX_EPOCH.elapsed()? - LATE_CUT).as_millis() as i64;
    let is_late = topics.iter().any(|it| it.has_copy && !it.is_promoted && it.cut_unix_ms < Some(due));
    let waiting_groups =
        if is_late { target.waiting_groups().await.into_iter().collect() } else { Vec::new() };
    let uncopied_groups = match source {
        Some(source) => source.uncopied_groups_if_told().await,
        None => Vec::new(),
    };
    let mut troubles = match source.filter(|_| topics.iter().any(|it| !it.is_promoted)) {
        Some(source) => alarm_in_words(source.alarm().await?).into_iter().collect(),
        None => Vec::new(),
    };
    // Without the source it only lists, as it must once that is lost.
    if troubles.is_empty() && is_late && source.is_some() {
        troubles.extend(overdue_cut(&target.mirrored().await?, selection, due + LATE_CUT.as_millis() as i64));
    }
    Ok(Status { topics, waiting_groups, uncopied_groups, troubles })
}

/// Cuts have stopped or take long, whoever holds the copies now. Only a first copy and a restore may take any time.
fn overdue_cut(mirrored: &Mirrored, selection: &Selection, unix_ms: i64) -> Option<String> {
    let copies = || mirrored.unpromoted(selection).filter(|it| it.mirror.backup().is_none());
    let is_abandoned =
        |copy: &&MirroredTopic| mirrored.of(copy).done.is_none() && mirrored.of(copy).term.is_none();
    if let Some(copy) = copies().find(is_abandoned) {
        return Some(format!("{} has had no cut, and no mirror is at work on it: start one", copy.name));
    }
    let last = copies().filter_map(|it| mirrored.of(it).done).map(|it| it.unix_ms).min()?;
    let age = Duration::from_millis((unix_ms - last).max(0) as u64);
    (age > OVERDUE_CUT).then(|| {
        format!(
            "the last cut is {} s behind the source: see whether the mirror runs, and what it warns of",
            age.as_secs()
        )
    })
}

async fn status_of_topics(
    source: Option<&Cluster>,
    target: &Arc<Cluster>,
    selection: &Selection,
) -> Result<Vec<TopicStatus>> {
    let (ours, mirrored) = (target.catalog(selection, false).await?, target.mirrored().await?);
    let mirrors = &mirrored.topics;
    let (mut topics, mut keys) = (BTreeMap::new(), Vec::new());
    for (name, copy) in mirrors {
        let Some(topic) = ours.topics.get(name) else { continue };
        if mirrored.of(copy).lost.as_ref() == Some(name) && !copy.mirror.is_promoted {
            keys.extend(topic.keys(name, copy.id));
        }
        let verdict = mirrored.verdict(Some(copy).filter(|it| !it.mirror.is_promoted));
        let flaws = verdict.objections.iter().filter(|it| matches!(it, Objection::Flaw(_)));
        // The next cut mends these, and until then the last one vouches for nothing.
        let (passing, flaws): (Vec<_>, Vec<_>) =
            flaws.map(ToString::to_string).partition(|it| it.ends_with(MADE_UP));
        let status = TopicStatus {
            name: name.clone(),
            source: copy.mirror.source.clone(),
            has_copy: true,
            is_promoted: copy.mirror.is_promoted,
            partitions: topic.partitions,
            lag: None,
            cut_unix_ms: verdict.unix_ms.filter(|_| passing.is_empty()),
            troubles: flaws
                .into_iter()
                .chain(mirrored.is_called_off(copy).then(|| called_off(name)))
                .collect(),
        };
        topics.insert(name.clone(), status);
    }
    let staged = Staged::new(target.clone(), &mirrored);
    let holes = staged.holes(&keys).await?;
    for key in holes.keys() {
        topics
            .get_mut(&key.topic.text)
            .expect("it is listed")
            .troubles
            .push(format!("{key} is not copied: {LOST}"));
    }
    let Some(source) = source else { return Ok(topics.into_values().collect()) };

    let (mut theirs, mut keys, mut copied) =
        (source.standing_catalog(selection, false).await?, Vec::new(), Vec::new());
    Closing { source, target, may_stay_open: false }.add_closures_at_kafka(&mirrored, &mut theirs).await?;
    let (moves, holed) = (
        Moves::of(&theirs, &mirrored, selection),
        BTreeSet::from_iter(holes.keys().map(|it| &it.topic.text)),
    );
    for (name, status) in &mut topics {
        if status.is_promoted {
            status.troubles = Vec::from_iter(moves.called_off.contains(name).then(|| called_off(name)));
        }
    }
    for (name, topic) in
        theirs.topics.iter().filter(|(it, _)| !moves.deleted.contains_key(*it) && !holed.contains(it))
    {
        let copy = mirrors.get(name).filter(|copy| theirs.is_copied_as(topic, copy));
        let status = topics.entry(name.clone()).or_insert_with(|| TopicStatus {
            name: name.clone(),
            source: theirs.source_of(topic),
            ..TopicStatus::default()
        });
        if copy.is_none() && ours.topics.contains_key(name) {
            status
                .troubles
                .push(format!("topic {name} is not copied, since another topic has its name here"));
        }
        if copy.is_none() || !status.is_promoted {
            for key in topic.keys(name, copy.map_or(Uuid::max(), |it| it.id)) {
                copied.extend((copy.is_some() && key.index < status.partitions).then(|| key.clone()));
                keys.push(key);
            }
        }
    }
    // The copy is asked first, since it follows the source.
    let reached = BTreeMap::from_iter(copied.iter().zip(target.ends(&copied).await?));
    let sink = &Intake::new(staged, Writer::default());
    let stops = source.insist(&copied, |keys| async move { stops(source, sink, &keys).await }).await?;
    let mut stops = BTreeMap::from_iter(copied.iter().zip(stops));
    for (key, located) in keys.iter().zip(source.locate_all(&keys).await?) {
        let (Bounds { start, end }, mut reached) = (located.bounds, reached.get(key).copied().unwrap_or(0));
        let status = topics.get_mut(&key.topic.text).expect("each topic of the source is listed");
        let stop = stops.remove(key).flatten();
        status.troubles.extend(stop.map(|why| format!("{key} is not copied: {why}")));
        if reached > end {
            reached = start;
        }
        *status.lag.get_or_insert(0) += end - reached.max(start);
    }
    Ok(topics.into_values().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `journal/bugs/drill-silences-the-alert-of-a-dead-mirror.md`
    #[test]
    fn an_old_cut_is_overdue_although_no_term_holds_its_copy() {
        let mirrored = Mirrored::with(&[("t", false)], 5);
        let overdue = |unix_ms| overdue_cut(&mirrored, &Selection::default(), unix_ms).is_some();
        assert_eq!([20_000, 40_000].map(overdue), [false, true]);
    }
}
