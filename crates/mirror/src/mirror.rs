//! One cluster that follows another.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use shoal_base::Offset;
use shoal_metadata::words::{count, number};
use tokio::time::{Instant, sleep};

use crate::catalog::{Catalog, Selection};
use crate::cluster::Cluster;
use crate::commits::{self, Ends};
use crate::ends::{Key, Name};
use crate::flow::{Flow, Progress};
use crate::plan::{Options, Plan, Planner, Preview};
use crate::trailing::Trailing;

const BETWEEN_REPORTS: Duration = Duration::from_millis(500);
const BETWEEN_PLANS: Duration = Duration::from_secs(2);
const BETWEEN_COMMITS: Duration = Duration::from_secs(1);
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

#[derive(Clone, Debug, Serialize)]
pub struct TopicStatus {
    pub name: String,
    pub source: String,
    pub is_promoted: bool,
    pub partitions: i32,
    /// In offsets. It is known only if the source was asked, and still has the topic.
    pub lag: Option<i64>,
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
        Self { source, planner: Planner::new(target.clone(), options), target, source_id: None }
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
        let source = self.source.clone();
        let ((catalog, plan), groups) = tokio::try_join!(self.first_look(), source.groups())?;
        report(News::Preview(plan.preview.clone()));
        let keys = self.planner.carry_out_whole(&catalog, plan).await?.mirrored();
        self.catch_up(&keys, |progress| report(News::Progress(progress))).await?;
        let lacking = commits::lacking(&groups, &self.target.groups().await?, &without_ends(&keys));
        self.target
            .commit(&lacking, true)
            .await?
            .iter()
            .for_each(|group| report(News::Warning(has_members_here(group))));
        Ok(())
    }

    /// Gives the ends that the source had when it began.
    pub(crate) async fn catch_up(&self, keys: &[Key], report: impl FnMut(Progress)) -> Result<Vec<Offset>> {
        let ends = self.source.ends(keys).await?;
        let flow = Flow::start(self.source.clone(), self.target.clone());
        flow.copy(keys.iter().cloned().zip(ends.iter().copied().map(Some)));
        flow.finish(report).await.map(|()| ends)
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
        let (flow, mirrored) = (Flow::start(source.clone(), target.clone()), RefCell::new(Vec::new()));

        let mut planned = Ok(self.planner.carry_out(&catalog, plan).await?);
        // Only the target is asked, since the source may be gone for good.
        let is_over = async || {
            let (keys, copies): (Vec<Key>, _) = (mirrored.borrow().clone(), target.mirrors());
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
                        mirrored.replace(keys.clone());
                        flow.copy(keys.into_iter().map(|key| (key, None)));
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
            let (mut told, mut pace, mut trailing) =
                (BTreeSet::new(), Pace::new(BETWEEN_COMMITS), Trailing::default());
            loop {
                pace.rest().await;
                let keys = mirrored.borrow().clone();
                let warnings = trailing.copy(&source, &target, &keys).await;
                warn(&mut told, warnings.unwrap_or_else(|error| vec![format!("{error:#}")]));
            }
        };
        let reporting = async {
            loop {
                sleep(BETWEEN_REPORTS).await;
                report.borrow_mut()(News::Progress(flow.progress()));
            }
        };
        tokio::select! {
            () = planning => Ok(()),
            () = watching => Ok(()),
            never = committing => never,
            never = reporting => never,
        }
    }
}

/// The topics that mirrors have made, whether or not one is running.
pub async fn status(
    source: Option<&Cluster>,
    target: &Cluster,
    selection: &Selection,
) -> Result<Vec<TopicStatus>> {
    let (ours, mirrors) = (target.catalog(selection, false).await?, target.mirrors().await?);
    let theirs = match source {
        Some(source) => source.catalog(selection, false).await?,
        None => Catalog::default(),
    };
    let (mut topics, mut keys, mut copied_keys) = (BTreeMap::new(), Vec::new(), Vec::new());
    for (name, copy) in mirrors {
        let Some(&crate::catalog::Topic { partitions, .. }) = ours.topics.get(&name) else { continue };
        let original = theirs.topics.get(&name).filter(|it| theirs.is_copied_as(it, &copy));
        let original = original.filter(|_| !copy.mirror.is_promoted);
        for key in original.iter().flat_map(|it| it.keys(&name, copy.id)) {
            copied_keys.extend((key.index < partitions).then(|| key.clone()));
            keys.push(key);
        }
        let (source, is_promoted, lag) = (copy.mirror.source, copy.mirror.is_promoted, original.map(|_| 0));
        topics.insert(name.clone(), TopicStatus { name, source, is_promoted, partitions, lag });
    }
    if let Some(source) = source {
        let copied = BTreeMap::from_iter(copied_keys.iter().zip(target.ends(&copied_keys).await?));
        for (key, located) in keys.iter().zip(source.locate_all(&keys).await?) {
            let lag = located.bounds.end - copied.get(key).map_or(0, |&end| end).max(located.bounds.start);
            topics.entry(key.topic.text.clone()).and_modify(|it| it.lag = it.lag.map(|sum| sum + lag.max(0)));
        }
    }
    Ok(topics.into_values().collect())
}

/// While a topic is mirrored, a consumer may be ahead of its end. It waits there.
pub(crate) fn without_ends(keys: &[Key]) -> Ends {
    ends_of(keys, std::iter::repeat(Offset::MAX))
}

pub(crate) fn ends_of(keys: &[Key], ends: impl IntoIterator<Item = Offset>) -> Ends {
    let mut all = Ends::new();
    for (Key { topic, index }, end) in keys.iter().zip(ends) {
        let Name { text, .. } = &**topic;
        all.entry(text.clone()).or_default().insert(*index, end);
    }
    all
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
