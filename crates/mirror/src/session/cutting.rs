//! Carries out the [steps of a cut](shoal_cuts::Step).

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail};
use shoal_base::Offset;
use shoal_client::{BrokerId, Edge};
use shoal_cuts::{Answer, Awaited, Compaction, End, Place, Step, Survey};
use shoal_metadata::{Fact, Purpose};
use tokio::time::{Instant, sleep};

use super::intake::place_of;
use super::{BETWEEN_PLANS, Session};
use crate::catalog::Topic;
use crate::cluster::{Arrived, Coordinators};
use crate::commits::{self, Groups, ends_of};
use crate::ends::{Key, Outcome, Sink};
use crate::flow::PATIENCE;
use crate::mirror::first_and_count;

/// A cut that waits looks again after a tenth of the time that it has taken so far, within these.
const PAUSES: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(250)];
/// A round that has waited for this long is copying a backlog.
const BACKLOG: Duration = Duration::from_secs(5);
const BACKOFF: Duration = Duration::from_millis(200);
/// Each trim of a partition is a decision of the target's controller.
const BETWEEN_TRIMS: Duration = Duration::from_secs(10);
pub(super) const UNANSWERED: &str = "a request of the cut is not answered";
const VOID: &str =
    "the source keeps deleting or compacting records before they are copied, or its leaders keep changing";

/// What the cuts of one term remember.
#[derive(Default)]
pub(crate) struct Cutting {
    coordinators: Coordinators,
    trimmed: Option<Instant>,
    /// The source's, as the last cut has read them.
    pub groups: Groups,
}

struct Attempt {
    began: Instant,
    /// When the source's topics were last listed.
    listed: Instant,
    arrived: Arrived,
    /// Of the plan that has copied its configs.
    serial: u64,
    /// The source's, as they were last read.
    ends: BTreeMap<Place, Offset>,
    /// Once the commits have been read, when to look whether any has gone back.
    rewinds_due: Option<Instant>,
}

impl Attempt {
    async fn pause(&self) {
        sleep((self.began.elapsed() / 10).clamp(PAUSES[0], PAUSES[1])).await;
    }
}

impl Session {
    /// One attempt. It gives `false` if that was void.
    pub(crate) async fn take_cut(&self, cutting: &mut Cutting) -> Result<bool> {
        let (began, arrived) = (Instant::now(), self.target.arrivals().await);
        let mut attempt =
            Attempt { began, listed: began, arrived, serial: 0, ends: BTreeMap::new(), rewinds_due: None };
        let outcome = self.take_steps(&mut attempt, cutting).await;
        if !matches!(outcome, Ok(true)) && attempt.rewinds_due.is_some() {
            self.copy_rewinds(cutting).await;
        }
        outcome
    }

    async fn take_steps(&self, attempt: &mut Attempt, cutting: &mut Cutting) -> Result<bool> {
        self.intake.writer().begin_cut(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64);
        loop {
            let step = self.intake.writer().step();
            let is_read = match step {
                Step::Done { .. } => return self.intake.settle_made_up(&attempt.ends).await.map(|()| true),
                Step::BeginAgain => return Ok(false),
                Step::ReadStarts(_) | Step::ReadEnds(_) | Step::ReadLogEnds(_) | Step::AskCoordinators(_) => {
                    true
                }
                _ => false,
            };
            match self.take_step(step, attempt, cutting).await {
                Ok(answer) => self.intake.writer().handle(answer),
                Err(_) if is_read && self.leave_out_deleted().await? => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn take_step(&self, step: Step, attempt: &mut Attempt, cutting: &mut Cutting) -> Result<Answer> {
        let (source, target) = (&*self.source, &*self.target);
        Ok(match step {
            Step::CopyConfigs => {
                // It comes before the commits, so that those are at least as new as its cut.
                let upstream = source.upstream(&self.selection).await?;
                let plan = self.plan().await?;
                plan.preview.refuse_obstacles()?;
                attempt.serial = plan.stamp.serial;
                let compacted = plan.copies.values().filter_map(|(it, _)| Some((it.id, compaction_of(it)?)));
                Answer::Survey(Survey {
                    outline: plan.outline.0.clone(),
                    compacted: compacted.collect(),
                    upstream,
                })
            }
            Step::ReadCommits => {
                cutting.groups = source.groups().await?;
                attempt.rewinds_due = Some(Self::first_look_for_rewinds());
                Answer::Done
            }
            Step::ReadStarts(places) => {
                let starts = self
                    .read_edges(&places, async |keys| source.offsets(keys, Edge::Start, false).await)
                    .await?;
                Answer::Starts(starts.into_iter().map(|(place, start)| (place, start.offset)).collect())
            }
            Step::ReadEnds(places) => Answer::Ends(
                self.read_edges(&places, async |keys| source.offsets(keys, Edge::End, false).await).await?,
            ),
            Step::ReadLogEnds(places) => {
                let ends = self.read_edges(&places, async |keys| source.log_ends_now(keys).await).await?;
                attempt.ends.extend(ends.iter().map(|(&place, end)| (place, end.offset)));
                Answer::Ends(ends)
            }
            Step::AskCoordinators(places) => {
                // A pause within a round would only keep producers from being still.
                if self.intake.writer().awaited().is_some() && attempt.ends.is_empty() {
                    attempt.pause().await;
                }
                let keys = self.keys_of(&places)?;
                let (upstream, committing) = tokio::try_join!(
                    source.upstream(&self.selection),
                    source.committing(&keys, &mut cutting.coordinators)
                )?;
                Answer::Committing(committing, upstream)
            }
            Step::ListPartitions => {
                let outline = source.outline(&self.selection).await?;
                if !self.outline.borrow().has_all_of(&outline) {
                    self.plan().await?.preview.refuse_obstacles()?;
                }
                attempt.listed = Instant::now();
                Answer::Outline(outline.0)
            }
            Step::LookAtCopies => {
                if self.intake.writer().awaited().is_some() {
                    attempt.pause().await;
                    self.look_for_rewinds(
                        cutting,
                        attempt.rewinds_due.as_mut().expect("they are read first"),
                    )
                    .await;
                }
                if attempt.listed.elapsed() > (attempt.began.elapsed() / 4).clamp(PAUSES[1], BETWEEN_PLANS) {
                    _ = self.leave_out_deleted().await;
                    attempt.listed = Instant::now();
                }
                Answer::Joined(self.flow.joined().map(|(key, epoch)| (place_of(&key), epoch)).collect())
            }
            Step::RecordCut(cut) => {
                target.record_cut(&cut, attempt.serial).await?;
                let plan = self.last_plan();
                if plan.saw_all && !plan.target.view.saw_all.contains(&target.term()) {
                    target.note_facts(vec![Fact::SawAll]).await?;
                }
                Answer::Done
            }
            Step::WriteCommits(cut, places) => {
                self.intake.has_more.notify_one();
                // A commit beyond the end would skip what is written after the promotion.
                let end_of =
                    |it| if self.purpose == Purpose::Promotion { attempt.ends[it] } else { Offset::MAX };
                let (keys, ends): (Vec<_>, Vec<_>) =
                    places.iter().filter_map(|place| Some((self.key_of(*place)?, end_of(place)))).unzip();
                let wanted = commits::wanted(&cutting.groups, &Groups::new(), &ends_of(&keys, ends));
                let gone =
                    async |present: &Groups| source.deleted_commits(&cutting.groups, present, &keys).await;
                target.write_commits(cut, &wanted, &keys, gone).await.map(|()| Answer::Done)?
            }
            Step::FinishCut(cut) => target.finish_cut(cut, &attempt.arrived).await.map(|()| Answer::Done)?,
            Step::Done { .. } | Step::BeginAgain => unreachable!("the cut has ended"),
        })
    }

    /// Gives whether the source has deleted any of the cut's topics.
    async fn leave_out_deleted(&self) -> Result<bool> {
        let outline = self.source.outline(&self.selection).await?;
        Ok(self.intake.writer().handle_deletions(&outline.0))
    }

    fn keys_of(&self, places: &[Place]) -> Result<Vec<Key>> {
        places.iter().map(|&it| self.key_of(it).context("a topic has just been deleted")).collect()
    }

    /// In one round trip, by the leaders that the last list of partitions has named.
    async fn read_edges(
        &self,
        places: &[Place],
        read: impl AsyncFnOnce(&[Key]) -> Vec<Outcome<(Offset, BrokerId, i32)>>,
    ) -> Result<BTreeMap<Place, End>> {
        let keys = self.keys_of(places)?;
        let read = keys.iter().zip(read(&keys).await).map(|(key, read)| {
            let (offset, _, epoch) = read.map_err(|words| anyhow!("{key}: {words}"))?;
            Ok((place_of(key), End { offset, epoch }))
        });
        read.collect()
    }

    /// Repeats the deletions that the last done cut permits, and now and then trims the stages.
    pub(crate) async fn delete(&self, cutting: &mut Cutting) -> Result<()> {
        let with_keys = |due: BTreeMap<_, _>| {
            Vec::from_iter(due.into_iter().filter_map(|(it, at)| Some((self.key_of(it)?, at))))
        };
        let (due, mut failure) = (self.intake.writer().due_starts(), Ok(()));
        let mut settle =
            |key: &Key, outcome: Outcome<()>, news: &dyn Fn(&mut shoal_cuts::Writer, Place)| match outcome {
                Ok(()) => _ = self.intake.tell(key, news),
                Err(words) => failure = Err(anyhow!("cannot delete records of {key}: {words}")),
            };
        if let Some((cut, starts)) = due.filter(|(_, starts)| !starts.is_empty()) {
            let starts = with_keys(starts);
            for ((key, start), outcome) in
                starts.iter().zip(self.target.raise_starts_under(cut, &starts).await)
            {
                settle(key, outcome, &|writer, place| writer.handle_start(place, *start));
            }
        }
        let trims = with_keys(self.intake.writer().due_trims());
        if !trims.is_empty() && cutting.trimmed.is_none_or(|it| it.elapsed() > BETWEEN_TRIMS) {
            cutting.trimmed = Some(Instant::now());
            let stage =
                |(key, start): &(Key, _)| (self.intake.staged.stage_of(key).expect("it has batches"), *start);
            let outcomes = self.target.raise_starts(&Vec::from_iter(trims.iter().map(stage))).await;
            for ((key, start), outcome) in trims.iter().zip(outcomes) {
                settle(key, outcome, &|writer, place| writer.handle_trimmed(place, *start));
            }
        }
        failure
    }

    /// Takes a cut, drains the stages as far as that permits, and repeats its deletions. It gives up once nothing moves.
    pub(crate) async fn catch_up(&self, cutting: &mut Cutting) -> Result<()> {
        let catching_up = async {
            loop {
                match self.take_cut(cutting).await {
                    Ok(true) => break,
                    outcome => self.note_failed_cut(outcome.err()),
                }
                sleep(BACKOFF).await;
            }
            self.failed_cut.take();
            let staged = BTreeMap::from_iter(self.intake.writer().undrained());
            while self.intake.writer().drainable().any(|(place, end)| staged.get(&place) > Some(&end)) {
                sleep(PAUSES[0]).await;
            }
            loop {
                cutting.trimmed = None;
                match self.delete(cutting).await {
                    Ok(()) => return,
                    Err(error) => self.note_failed_cut(Some(error)),
                }
                sleep(BACKOFF).await;
            }
        };
        let planning = async {
            loop {
                sleep(BETWEEN_PLANS).await;
                _ = self.plan_if_due().await;
            }
        };
        tokio::select! {
            () = catching_up => Ok(()),
            never = planning => never,
            () = self.await_standstill() => bail!("{}", self.obstacle()),
        }
    }

    /// New records of a busy source are no progress, since they bring no cut nearer.
    async fn await_standstill(&self) {
        let (mut moved, mut last, mut shrinking_since) = (Instant::now(), (0, 0), None);
        while moved.elapsed() < PATIENCE {
            sleep(BACKOFF).await;
            let (shortfall, probed) = (self.intake.writer().shortfall(), self.flow.probed());
            let since = *shrinking_since.get_or_insert_with(Instant::now);
            if shortfall > last.0 || shortfall == 0 {
                shrinking_since = None;
            } else if shortfall < last.0 && since.elapsed() > BACKLOG || probed > last.1 {
                moved = Instant::now();
            }
            last = (shortfall, probed);
        }
    }

    pub(super) fn note_failed_cut(&self, error: Option<anyhow::Error>) {
        self.failed_cut.replace(Some(error.map_or(VOID.into(), |error| format!("{error:#}"))));
    }

    /// Why no cut is done, or a stage is not drained.
    pub(super) fn obstacle(&self) -> String {
        if let Some((words, keys)) = self.progress().troubles.pop_first() {
            return format!("cannot copy {}: {words}", first_and_count(&keys[0], keys.len()));
        }
        let awaited = self.intake.writer().awaited();
        match (awaited, self.failed_cut.borrow().clone()) {
            (Some(Awaited::Producer(id)), _) => format!(
                "producer {id} has been committing in every round. Run the mirror nearer to the source, give its user Describe on \
                 every transactional id, or abort the producer's transaction if that hangs"
            ),
            (Some(Awaited::Copy(place)), _) if let Some(key) = self.key_of(place) => {
                format!(
                    "the copy of {key} is behind, or the source has records there that it does not serve yet"
                )
            }
            (_, Some(words)) => words,
            (_, None) => UNANSWERED.into(),
        }
    }
}

fn compaction_of(topic: &Topic) -> Option<Compaction> {
    let ms = |config| topic.configs.get(config).and_then(|it| it.parse().ok()).unwrap_or(0);
    let (lag_ms, tombstone_life_ms) = (ms("min.compaction.lag.ms"), ms("delete.retention.ms"));
    topic.is_compacted().then_some(Compaction { lag_ms, tombstone_life_ms })
}
