//! One cluster that follows another.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use shoal_base::Offset;
use shoal_metadata::CommitCopy;
use shoal_metadata::words::number;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::catalog::{Catalog, Outline};
use crate::cluster::Cluster;
use crate::commits::{self, Commit, Groups, end_in, ends_of, without_ends};
use crate::ends::Key;
use crate::flow::{Deletions, PATIENCE, Progress};
use crate::horizon::Horizon;
use crate::plan::{Options, Plan, Planner, Preview};
use crate::trailing::{Followed, Trailing};
use crate::whole::WholeFlow;

const BETWEEN_REPORTS: Duration = Duration::from_millis(500);
const BETWEEN_PLANS: Duration = Duration::from_secs(2);
const BETWEEN_COMMITS: Duration = Duration::from_secs(1);
/// A single copy waits so long for open transactions. Its commits are safe only if those end.
const TRANSACTIONS_END: Duration = Duration::from_secs(5);
/// A look at a large cluster is followed by a rest of so many times its length.
const REST: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(30);
const KEPT: &str = "records that the source has deleted stay here until a later run, since it has a new partition or a \
                    transaction without its markers";
const DOUBTED: &str =
    "a compacted topic may lack records, which fails a backup or a forced promotion; run this again";

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum News {
    /// It comes before anything is changed.
    Preview(Preview),
    Progress(Progress),
    /// Something that a person should know, once each time that it arises.
    Warning(String),
}

pub struct Mirror {
    pub(crate) source: Arc<Cluster>,
    pub(crate) target: Arc<Cluster>,
    pub(crate) planner: Planner,
    /// Of the cluster that answered the first look.
    source_id: Option<String>,
    /// Of the source, at the last look.
    outline: Outline,
    /// As the last look found them.
    orphans: BTreeSet<Uuid>,
}

impl Mirror {
    pub fn new(source: Arc<Cluster>, target: Arc<Cluster>, options: Options) -> Self {
        let mut planner = Planner::new(target.clone(), options);
        planner.copied_rules = source.copied_rules.clone();
        Self {
            source,
            planner,
            target,
            source_id: None,
            outline: Outline::default(),
            orphans: BTreeSet::new(),
        }
    }

    pub(crate) async fn look(&mut self) -> Result<(Catalog, Plan)> {
        let Options { selection, with_access, .. } = &self.planner.options;
        let catalog = self.source.catalog(selection, *with_access).await?;
        let own =
            self.target.needed("ask for its id", self.target.client.metadata(Some(&[])).await)?.cluster_id;
        ensure!(own.as_deref() != Some(&catalog.cluster), "--from and --bootstrap name the same cluster");
        ensure!(
            *self.source_id.get_or_insert_with(|| catalog.cluster.clone()) == catalog.cluster,
            "--from now names another cluster than it did, of which nothing is copied"
        );
        let plan = self.planner.plan(&catalog).await?;
        (self.outline, self.orphans) = (catalog.outline(), plan.orphans.clone());
        Ok((catalog, plan))
    }

    /// Changes nothing.
    pub async fn check(&mut self) -> Result<Preview> {
        Ok(self.first_look().await?.1.preview)
    }

    pub(crate) async fn first_look(&mut self) -> Result<(Catalog, Plan)> {
        let source = self.source.clone();
        let (looked, uncopied) = tokio::join!(self.look(), source.uncopied());
        let (catalog, mut plan) = looked?;
        self.planner.options.selection.check_names("the source", catalog.topics.keys())?;
        plan.preview.differences.extend(uncopied);
        Ok((catalog, plan))
    }

    /// Copies what the source has now, and ends.
    pub async fn copy_once(&mut self, mut report: impl FnMut(News)) -> Result<()> {
        let (source, target) = (self.source.clone(), self.target.clone());
        // Commits come first, so that all that was written before them is copied.
        let (mirrored, groups) = (source.standby_topics().await?, source.groups().await?);
        let (catalog, plan) = self.first_look().await?;
        report(News::Preview(plan.preview.clone()));
        let mut doubted = BTreeSet::from_iter(plan.compacted());
        let plan = self.planner.carry_out_whole(&catalog, plan).await?;
        let keys = plan.mirrored();
        let (deletions, mut safe) = (source.deletions(&keys).await?, groups.clone());
        source.fallback(&keys, &mirrored).await?.take_back(&mut safe, &groups);
        let compacted = plan.compacted();
        let compactable = Vec::from_iter(compacted.iter().cloned().zip(source.ends(&compacted).await?));
        let compactable = source.allowance(&compactable).await?;
        let are_safe = groups.is_empty() || self.await_open_transactions(&keys).await?;
        let (_, flow) = self.catch_up(&keys, |progress| report(News::Progress(progress))).await?;
        if deletions.go_beyond(&flow.flow.repeated_deletions()) {
            report(News::Warning(KEPT.into()));
        }
        if flow.may_lack_successors(&keys).await? {
            report(News::Warning(DOUBTED.into()));
        }

        let present = target.groups().await?;
        let starts = ends_of(&keys, flow.flow.standings().values().map(|it| it.start));
        let spared = if plan.remembers { &Groups::new() } else { &present };
        let wanted = commits::select(
            &commits::wanted(&groups, spared, &without_ends(&keys)),
            |name, topic, index, it| {
                let safe = commits::find(&safe, name, topic, index).filter(|_| are_safe).map(|it| it.offset);
                let start = end_in(&starts, topic, index)?;
                Some(Commit { how: Some(CommitCopy::Newest { safe, start }), ..it.clone() })
            },
        );
        let mut left =
            Vec::from_iter(target.commit(&wanted, true).await?.iter().map(|it| has_members_here(it)));
        target.commit(&source.deleted_commits(&groups, &present, &keys).await, true).await?;
        if are_safe && !compactable.is_empty() && !self.has_grown().await? {
            target.allow_compaction(&compactable).await?;
        }
        let (flaws, guesses) = (flow.audit(&mut doubted).await?, flow.inherited_guesses().await?);
        left.extend(flaws.into_iter().filter(|it| !guesses.contains(it)));
        guesses.into_iter().map(News::Warning).for_each(report);
        ensure!(left.is_empty(), "the copy is not whole: {}", left.join("; "));
        Ok(())
    }

    /// Whether the source has the markers of all transactions that have committed so far.
    async fn await_open_transactions(&self, keys: &[Key]) -> Result<bool> {
        let mut horizon = Horizon::at(keys.iter().cloned().zip(self.source.ends(keys).await?).collect());
        loop {
            horizon.review(&self.source, &self.source, |_| true).await;
            if horizon.awaited().is_none() || horizon.since.elapsed() > TRANSACTIONS_END {
                return Ok(horizon.awaited().is_none());
            }
            sleep(BETWEEN_REPORTS).await;
        }
    }

    /// Gives the ends that the source had when it began, and the flow, which has stopped.
    pub(crate) async fn catch_up(
        &self,
        keys: &[Key],
        mut report: impl FnMut(Progress),
    ) -> Result<(Vec<Offset>, WholeFlow)> {
        let (flow, mut first_end) = (WholeFlow::start(self.source.clone(), self.target.clone()), None);
        flow.orphans.replace(self.orphans.clone());
        let mut may_repeat = true;
        loop {
            let (began, seen) = (Instant::now(), self.source.deletions(keys).await?);
            let is_needed =
                flow.look_for_doubts(keys).await?.0 || seen.go_beyond(&self.target.deletions(keys).await?);
            let (ends, are_all) =
                if is_needed { self.ends_of_all(keys).await? } else { (self.source.ends(keys).await?, true) };
            let deletions = if are_all { &seen } else { &Deletions::default() };
            flow.catch_up(keys, deletions, &ends, &mut report).await?;
            let overtaking = flow.flow.overtaking_deletions();
            if !overtaking.go_beyond(&seen) && !overtaking.go_beyond(&flow.flow.repeated_deletions()) {
                if are_all {
                    flow.settle_doubts(keys, began, Instant::now()).await?;
                    // Only a pass that begins after a gap was read settles its doubt.
                    if std::mem::take(&mut may_repeat) && flow.may_lack_successors(keys).await? {
                        continue;
                    }
                }
                return Ok((ends, flow));
            }
            ensure!(
                first_end.get_or_insert_with(Instant::now).elapsed() < PATIENCE && !self.has_grown().await?,
                "the source has deleted records before they were copied, and the copy may lack what was made of them; run this again"
            );
        }
    }

    /// The source's ends, and whether all that it has taken so far lies before them, with its markers.
    async fn ends_of_all(&self, keys: &[Key]) -> Result<(Vec<Offset>, bool)> {
        let (source, has_grown) = (&self.source, self.has_grown().await?);
        let (has_markers, ends) = (self.await_open_transactions(keys).await?, source.ends(keys).await?);
        // The last may have come just now.
        let has_markers = has_markers
            || source.last_stable_offsets(keys).await? == ends && source.ends(keys).await? == ends;
        Ok((ends, has_markers && !has_grown))
    }

    async fn has_grown(&self) -> Result<bool> {
        Ok(!self.outline.has_all_of(&self.source.outline(&self.planner.options.selection).await?))
    }

    /// Ends once every topic has been promoted. From its first copy on, no failure ends it.
    pub async fn follow(&mut self, report: impl FnMut(News)) -> Result<()> {
        let report = RefCell::new(report);
        let (catalog, plan) = self.first_look().await?;
        report.borrow_mut()(News::Preview(plan.preview.clone()));
        // One topic that has been made anew must not keep a standby from starting again.
        if !plan.is_resumed {
            plan.preview.refuse_obstacles()?;
        }
        let warn = |told: &mut BTreeSet<String>, warnings: Vec<String>| {
            let before = std::mem::replace(told, BTreeSet::from_iter(warnings));
            told.difference(&before).for_each(|warning| report.borrow_mut()(News::Warning(warning.clone())));
        };
        let warnings_of = |plan: &Plan| [&plan.preview.obstacles[..], &plan.preview.differences].concat();
        let mut told = BTreeSet::from_iter(warnings_of(&plan));
        let (source, target) = (self.source.clone(), self.target.clone());
        let (flow, followed) =
            (WholeFlow::start(source.clone(), target.clone()), RefCell::<Followed>::default());
        // An earlier run may have ended with doubts.
        let (mut doubted, selection) =
            (BTreeSet::from_iter(plan.compacted()), self.planner.options.selection.clone());

        let mut planned = Ok(self.planner.carry_out(&catalog, plan).await?);
        // Only the target is asked, since the source may be gone for good.
        let is_over = async || {
            let (keys, copies): (Vec<Key>, _) = (followed.borrow().keys.clone(), target.mirrors());
            let copies = copies.await.unwrap_or_default();
            let is_promoted = |key: &Key| copies.get(&key.topic.text).is_some_and(|it| it.mirror.is_promoted);
            !keys.is_empty() && keys.iter().all(is_promoted)
        };
        let watching = async {
            let mut pace = Pace::new(BETWEEN_PLANS);
            while !is_over().await {
                pace.rest().await;
            }
        };
        let planning = async {
            let mut pace = Pace::new(BETWEEN_PLANS);
            loop {
                match &planned {
                    Ok(Plan { preview, .. })
                        if preview.topics > 0 && preview.topics == preview.promoted_topics =>
                    {
                        return;
                    }
                    Ok(plan) => {
                        let keys = plan.mirrored();
                        followed.replace(Followed {
                            keys: keys.clone(),
                            compacted: plan.compacted(),
                            outline: Outline(
                                plan.copies.values().map(|(it, _)| (it.id, it.partitions)).collect(),
                            ),
                            keeps_both: plan.remembers,
                        });
                        flow.follow(&keys, &selection, &plan.outline);
                        flow.orphans.replace(plan.orphans.clone());
                        warn(&mut told, warnings_of(plan));
                    }
                    Err(error) => {
                        let warnings = told.iter().cloned().chain([format!("{error:#}")]).collect();
                        warn(&mut told, warnings);
                    }
                }
                pace.rest().await;
                planned = match self.look().await {
                    Ok(_) if is_over().await => return,
                    Ok((catalog, mut plan)) => match plan.drop_stale_rules(&source).await {
                        Ok(()) => self.planner.carry_out(&catalog, plan).await,
                        Err(error) => Err(error),
                    },
                    Err(error) => Err(error),
                };
            }
        };
        let committing = async {
            let (mut told, mut pace) = (BTreeSet::new(), Pace::new(BETWEEN_COMMITS));
            let mut trailing = Trailing::new(&source, &target, &selection, &flow);
            loop {
                let followed = followed.borrow().clone();
                warn(&mut told, trailing.look(&followed).await);
                pace.rest().await;
            }
        };
        let auditing = async {
            let (mut told, mut pace) = (BTreeSet::new(), Pace::new(BETWEEN_PLANS));
            loop {
                pace.rest().await;
                let flaws = flow.audit(&mut doubted).await;
                warn(&mut told, flaws.unwrap_or_else(|error| vec![format!("{error:#}")]));
            }
        };
        let reporting = async {
            loop {
                sleep(BETWEEN_REPORTS).await;
                report.borrow_mut()(News::Progress(flow.progress()));
            }
        };
        tokio::select! {
            biased;
            () = planning => Ok(()),
            () = watching => Ok(()),
            never = flow.run() => match never {},
            never = committing => never,
            never = auditing => never,
            never = reporting => never,
        }
    }
}

pub(crate) fn has_members_here(group: &str) -> String {
    format!(
        "group {group:?} has members here, so the commits that it still makes at the source are not copied"
    )
}

/// Keeps the looks at a large cluster from being a load on it. One that was slow only for a failure does not count.
struct Pace {
    least_rest: Duration,
    began: Instant,
    /// How long the last looks took.
    took: [Duration; 8],
}

impl Pace {
    fn new(least_rest: Duration) -> Self {
        Self { least_rest, began: Instant::now(), took: Default::default() }
    }

    async fn rest(&mut self) {
        self.took.rotate_left(1);
        self.took[0] = self.began.elapsed();
        let quickest = self.took.into_iter().min().unwrap_or_default();
        sleep((REST * quickest).clamp(self.least_rest, LONGEST_REST)).await;
        self.began = Instant::now();
    }
}

/// "orders-7", "orders-7 and 2 more".
pub fn first_and_count(first: &impl Display, all: usize) -> String {
    if all > 1 { format!("{first} and {} more", number(all - 1)) } else { first.to_string() }
}
