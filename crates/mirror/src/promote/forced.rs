//! Carries out the [steps of a forced promotion](ForcedStep), for when the source is gone.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shoal_base::{LeaderEpoch, Offset, ProducerEpoch};
use shoal_cuts::{Forced, ForcedStep, Verdict, settle};
use shoal_metadata::{Fact, Purpose};
use tokio::time::{Instant, sleep};

use crate::catalog::Selection;
use crate::cluster::{Cluster, Mirrored, Staged, objections};
use crate::ends::{Batches, Key, Piece, Sink, Source};
use crate::flow::{PATIENCE, stand_in};
use crate::session::PARTITIONS_A_MOVE;

const BACKOFF: Duration = Duration::from_millis(200);

pub struct Force<'a> {
    pub selection: &'a Selection,
    /// It goes on without a valid cut, or with a flaw.
    pub accepts_loss: bool,
}

pub struct Promoted {
    pub topics: Vec<String>,
    /// The chosen topics that had been promoted before. Nothing below is said of them.
    pub earlier: Vec<String>,
    /// They hold all that the source had confirmed by then. `None` without a valid cut, and then the groups are at their logs' starts.
    pub unix_ms: Option<i64>,
    /// Their last cuts are of mirrors that chose different topics, and each vouches only for its own.
    pub are_apart: bool,
    /// The loss that was accepted.
    pub loss: Option<String>,
}

/// What had not been copied is given up. No topic takes writes until `confirm` has agreed that its consumers were started anew.
pub async fn promote_by_force(
    target: &Arc<Cluster>,
    Force { selection, accepts_loss }: Force<'_>,
    confirm: impl Fn(&str) -> Result<()>,
) -> Result<Promoted> {
    let mut mirrored = target.mirrored().await?;
    let chosen = Vec::from_iter(mirrored.topics.values().filter(|it| selection.has(&it.name)));
    selection.check_names("the mirror", chosen.iter().map(|it| &it.name))?;
    ensure!(!chosen.is_empty(), "no topic is mirrored here");
    let promoted = |verdict: Verdict, mirrored: &Mirrored| {
        let (topics, earlier) = mirrored.promoted_together(selection);
        Promoted {
            topics: topics.into_iter().map(|it| it.name.clone()).collect(),
            earlier: earlier.into_iter().map(|it| it.name.clone()).collect(),
            loss: (!verdict.objections.is_empty()).then(|| objections(&verdict)),
            unix_ms: verdict.unix_ms,
            are_apart: mirrored.are_apart(selection),
        }
    };
    if mirrored.unpromoted(selection).next().is_none() {
        // An earlier run may have been interrupted before it told the outcome.
        return Ok(promoted(mirrored.forced_verdict(selection), &mirrored));
    }

    let (mut forced, mut target, mut keys) = (Forced::new(accepts_loss), target.clone(), Vec::new());
    let mut holes = BTreeMap::new();
    loop {
        match forced.step() {
            ForcedStep::Judge => {
                forced.handle_verdict(mirrored.forced_verdict(selection));
                continue;
            }
            ForcedStep::Seal => {
                (target, mirrored, keys) = seal(&target, selection).await?;
                holes = note_holes(&target, &mut mirrored, &keys).await?;
            }
            ForcedStep::Drain => drain(&target, &mirrored, &keys, &holes).await.context("run this again")?,
            ForcedStep::RewindGroups => target.rewind_groups(&keys).await?,
            ForcedStep::AwaitNewConsumers => {
                let ends = target.ends(&keys).await?;
                target.await_new_consumers(&keys, &ends, &confirm).await?;
            }
            ForcedStep::Promote => {
                let renewed = target.topics_to_renew(&keys, selection).await?;
                let copies = Vec::from_iter(mirrored.unpromoted(selection).map(|copy| (copy, 0)));
                target.promote_copies(&copies, &keys, |copy| renewed.contains(&copy.name)).await?;
                target.end_term().await;
            }
            ForcedStep::Done(verdict) => return Ok(promoted(verdict, &mirrored)),
            ForcedStep::Refuse(verdict) => {
                let loss = match verdict.unix_ms {
                    Some(_) => "to promote them as they are",
                    None => "to promote what is here, with every group at its logs' starts",
                };
                bail!(
                    "nothing was promoted: {}. Leave those topics out with --exclude, or add --accept-loss {loss}",
                    objections(&verdict)
                )
            }
        }
        forced.handle_done();
    }
}

/// Gives the cluster under a new term, its copies as no mirror will change them any more, and all their partitions.
async fn seal(target: &Cluster, selection: &Selection) -> Result<(Arc<Cluster>, Mirrored, Vec<Key>)> {
    loop {
        let before = target.mirrored().await?;
        let ids = Vec::from_iter(before.unpromoted(selection).map(|it| it.id));
        let target = target.take_term(Purpose::ForcedPromotion, &ids).await?;
        let (mirrored, catalog) = (target.mirrored().await?, target.catalog(selection, false).await?);
        // A mirror may have made another copy until then.
        if !mirrored.unpromoted(selection).map(|it| it.id).eq(ids) {
            continue;
        }
        let mut keys = Vec::new();
        for copy in mirrored.unpromoted(selection) {
            let topic = catalog
                .topics
                .get(&copy.name)
                .with_context(|| format!("{} has just been deleted", copy.name))?;
            keys.extend(topic.keys(&copy.name, copy.id));
        }
        let staged = Staged::new(target.clone(), &mirrored);
        let stages = keys.iter().filter_map(|key| staged.stage_of(key));
        target.seal_copies(&Vec::from_iter(keys.iter().cloned().chain(stages))).await?;
        return Ok((target, mirrored, keys));
    }
}

type Holes = BTreeMap<Key, Range<Offset>>;

/// A copy that has lost what its stage goes on from has no valid cut. The flaw outlasts the hole, for a second run.
async fn note_holes(target: &Arc<Cluster>, mirrored: &mut Mirrored, keys: &[Key]) -> Result<Holes> {
    let holes = Staged::new(target.clone(), mirrored).holes(keys).await?;
    let flaws = holes.iter().map(|(key, hole)| {
        let words = format!(
            "this cluster has lost the records of {key} from offset {} until {}",
            hole.start, hole.end
        );
        let view = mirrored.view.topics.get_mut(&key.topic.copy_id).expect("each copy has a view");
        view.state.lost = Some(key.topic.text.clone());
        Fact::Flaw { topic: key.topic.copy_id, index: key.index as u32, words: Some(words) }
    });
    target.note_facts(flaws.collect()).await.map(|()| holes)
}

/// The outcomes of the transactions that are open at a hole may lie in it, so those are aborted, and the log goes on after it.
async fn bridge(target: &Cluster, key: &Key, hole: &Range<Offset>) -> Result<()> {
    let ask = |keys: Vec<Key>| async move {
        let bridging = async {
            let from = target.ends_now(&keys, false).await.remove(0)?;
            if from >= hole.end {
                return Ok(());
            }
            let batches =
                [stand_in(ProducerEpoch::ALL, false, hole.end - 1, LeaderEpoch(0))].into_iter().collect();
            target.write(&[Piece { key: key.clone(), from, batches, is_thinned: false }]).await.remove(0)
        };
        vec![bridging.await]
    };
    target.insist(std::slice::from_ref(key), ask).await.map(drop)
}

async fn drain(target: &Arc<Cluster>, mirrored: &Mirrored, keys: &[Key], holes: &Holes) -> Result<()> {
    crate::at_once(holes, |(key, hole)| bridge(target, key, hole))
        .await
        .into_iter()
        .collect::<Result<()>>()?;
    let staged = &Staged::new(target.clone(), mirrored);
    let keys = Vec::from_iter(keys.iter().filter(|key| staged.stage_of(key).is_some()).cloned());
    let goals = target.insist(&keys, |keys| async move { staged.locate(&keys).await }).await?;
    let goals = BTreeMap::from_iter(keys.iter().zip(goals.iter().map(|it| it.bounds.end)));
    let admit = |key: &Key, batches: Batches| {
        let cut = &mirrored.view.topics[&key.topic.copy_id].part;
        batches.split().map(|batch| settle(batch, Some(cut), key.index)).collect()
    };
    let drain_some = async |keys: &[Key]| {
        let (mut left, mut moved) = (Vec::<(Key, Offset)>::new(), Instant::now());
        loop {
            if left.is_empty() {
                _ = target.refresh(&Vec::from_iter(keys.iter().filter_map(|it| staged.stage_of(it)))).await;
                left = keys
                    .iter()
                    .cloned()
                    .zip(target.ends(keys).await?)
                    .filter(|(key, end)| *end < goals[key])
                    .collect();
            }
            let Some((first, _)) = left.first().cloned() else { return Ok(()) };
            let (outcomes, mut trouble) =
                (staged.drain(&left, admit).await, (first, "its stage gives no record".into()));
            for ((key, from), outcome) in std::mem::take(&mut left).into_iter().zip(outcomes) {
                match outcome {
                    Ok(end) => {
                        moved = if from < end { Instant::now() } else { moved };
                        left.extend((end < goals[&key]).then_some((key, end)));
                    }
                    Err(words) => (trouble, ()) = ((key, words), sleep(BACKOFF / keys.len() as u32).await),
                }
            }
            ensure!(
                moved.elapsed() < PATIENCE,
                "cannot move the staged records of {}: {}",
                trouble.0,
                trouble.1
            );
        }
    };
    crate::at_once(keys.chunks(PARTITIONS_A_MOVE), drain_some).await.into_iter().collect()
}
