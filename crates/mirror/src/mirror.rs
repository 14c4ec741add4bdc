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
use shoal_metadata::words::{count, number};
use tokio::time::{Instant, sleep};

use crate::catalog::{Catalog, Outline};
use crate::cluster::Cluster;
use crate::commits::{self, Commit, Groups, end_in, ends_of, without_ends};
use crate::ends::Key;
use crate::flow::Progress;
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
}

impl Mirror {
    pub fn new(source: Arc<Cluster>, target: Arc<Cluster>, options: Options) -> Self {
        let mut planner = Planner::new(target.clone(), options);
        planner.copied_rules = source.copied_rules.clone();
        Self { source, planner, target, source_id: None }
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
        Ok((catalog, plan))
    }

    /// Changes nothing.
    pub async fn check(&mut self) -> Result<Preview> {
        Ok(self.first_look().await?.1.preview)
    }

    pub(crate) async fn first_look(&mut self) -> Result<(Catalog, Plan)> {
        let source = self.source.clone();
        let (looked, quotas) = tokio::join!(self.look(), source.quotas());
        let (catalog, mut plan) = looked?;
        self.planner.options.selection.check_names("the source", catalog.topics.keys())?;
        let quotas = match quotas.map(|quotas| quotas.len()) {
            Ok(0) => None,
            Ok(quotas) => Some(format!("{}: not copied; see `shoal quota set`", count(quotas, "quota"))),
            Err(error) => {
                Some(format!("quotas: not copied, and the source does not tell of its own ({error})"))
            }
        };
        plan.preview.differences.extend(quotas);
        Ok((catalog, plan))
    }

    /// Copies what the source has now, and ends.
    pub async fn copy_once(&mut self, mut report: impl FnMut(News)) -> Result<()> {
        let (source, target) = (self.source.clone(), self.target.clone());
        // Commits come first, so that all that was written before them is copied.
        let groups = source.groups().await?;
        let (catalog, plan) = self.first_look().await?;
        report(News::Preview(plan.preview.clone()));
        let mut doubted = BTreeSet::from_iter(plan.compacted());
        let plan = self.planner.carry_out_whole(&catalog, plan).await?;
        let keys = plan.mirrored();
        let are_safe = groups.is_empty() || self.await_open_transactions(&keys).await?;
        let (_, flow) = self.catch_up(&keys, |progress| report(News::Progress(progress))).await?;

        let present = target.groups().await?;
        let starts = ends_of(&keys, flow.flow.standings().values().map(|it| it.start));
        let spared = if plan.remembers { &Groups::new() } else { &present };
        let wanted = commits::select(
            &commits::wanted(&groups, spared, &without_ends(&keys)),
            |_, topic, index, it| {
                let (safe, start) = (are_safe.then_some(it.offset), end_in(&starts, topic, index)?);
                Some(Commit { how: Some(CommitCopy::Newest { safe, start }), ..it.clone() })
            },
        );
        let mut left =
            Vec::from_iter(target.commit(&wanted, true).await?.iter().map(|it| has_members_here(it)));
        target.commit(&source.deleted_commits(&groups, &present, &keys).await, true).await?;
        left.extend(flow.audit(&mut doubted).await?);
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
        report: impl FnMut(Progress),
    ) -> Result<(Vec<Offset>, WholeFlow)> {
        let starts = Vec::from_iter(self.source.locate_all(keys).await?.iter().map(|it| it.bounds.start));
        let ends = self.source.ends(keys).await?;
        let flow = WholeFlow::start(self.source.clone(), self.target.clone());
        flow.catch_up(keys, &starts, &ends, report).await.map(|()| (ends, flow))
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
                            outline: Outline(
                                plan.copies.values().map(|(it, _)| (it.id, it.partitions)).collect(),
                            ),
                            keeps_both: plan.remembers,
                        });
                        flow.follow(&keys, &selection, &plan.outline);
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
                    Ok((catalog, plan)) => self.planner.carry_out(&catalog, plan).await,
                    Err(error) => Err(error),
                };
            }
        };
        let committing = async {
            let (mut told, mut pace) = (BTreeSet::new(), Pace::new(BETWEEN_COMMITS));
            let mut trailing = Trailing::new(&source, &target, &selection, &flow.flow);
            loop {
                let followed = followed.borrow().clone();
                warn(
                    &mut told,
                    trailing.copy(&followed).await.unwrap_or_else(|error| vec![format!("{error:#}")]),
                );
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
