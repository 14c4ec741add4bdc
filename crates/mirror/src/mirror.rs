//! One cluster that follows another.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use shoal_cuts::Rivals;
use shoal_metadata::words::number;
use shoal_metadata::{Purpose, Tenure, Term};
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use crate::catalog::Catalog;
use crate::closing::Closing;
use crate::cluster::Cluster;
use crate::flow::Progress;
use crate::plan::{Options, Plan, Planner, Preview};
use crate::session::{Cutting, DISPLACED, Session};

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
const LOOK_AT_GROUPS: Duration = Duration::from_secs(10);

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
        Self { source, planner: Planner::new(target.clone(), options), target, source_id: None }
    }

    /// The same mirror, with another handle of its target.
    pub(crate) fn writing_to(&self, target: Arc<Cluster>) -> Self {
        Self {
            source_id: self.source_id.clone(),
            ..Self::new(self.source.clone(), target, self.planner.options.clone())
        }
    }

    pub(crate) async fn look(&mut self) -> Result<(Catalog, Plan)> {
        let Options { selection, with_access, .. } = &self.planner.options;
        let mut catalog = self.source.standing_catalog(selection, *with_access).await?;
        // After the epochs, so that those of a topic that is still mirrored are from before any promotion.
        catalog.relayed = self.source.relayed(selection).await?;
        let own =
            self.target.needed("ask for its id", self.target.client.metadata(Some(&[])).await)?.cluster_id;
        ensure!(own.as_deref() != Some(&catalog.cluster), "--from and --bootstrap name the same cluster");
        ensure!(
            *self.source_id.get_or_insert_with(|| catalog.cluster.clone()) == catalog.cluster,
            "--from now names another cluster than it did, of which nothing is copied"
        );
        let mut plan = self.planner.plan(&catalog).await?;
        let (closing, known) = (
            Closing { source: &self.source, target: &self.target, may_stay_open: false },
            catalog.closures.len(),
        );
        closing.add_closures_at_kafka(&plan.target, &mut catalog).await?;
        if catalog.closures.len() > known {
            plan = self.planner.plan(&catalog).await?;
        }
        if plan.preview.new_topics > 0 && self.source.discount_moves(&mut catalog).await {
            plan = self.planner.plan(&catalog).await?;
        }
        let copies = plan.held().map(|(copy, ..)| copy.name.clone());
        self.source.refuse_hidden(copies.filter(|name| !catalog.topics.contains_key(name))).await?;
        Ok((catalog, plan))
    }

    /// Changes nothing.
    pub async fn check(&mut self) -> Result<Preview> {
        Ok(self.first_look().await?.1.preview)
    }

    pub(crate) async fn first_look(&mut self) -> Result<(Catalog, Plan)> {
        let source = self.source.clone();
        let (target, selection) = (self.target.clone(), self.planner.options.selection.clone());
        // The cuts tell of groups that cannot be read.
        let unfit = timeout(LOOK_AT_GROUPS, source.unfit_groups(&target, &selection));
        let (looked, uncopied, unfit) = tokio::join!(self.look(), source.uncopied(), unfit);
        let (catalog, mut plan) = looked?;
        // A named topic may have been deleted there since it was copied.
        let copied = plan.target.topics.values().filter(|it| catalog.is_origin_of(it)).map(|it| &it.name);
        selection.check_names("the source", catalog.topics.keys().chain(copied))?;
        let of_groups = unfit.into_iter().flatten().flatten().chain(self.target.released_groups().await?);
        plan.preview.differences.extend(uncopied.into_iter().chain(of_groups));
        Ok((catalog, plan))
    }

    /// Copies what the source has now, and ends once a cut has all that.
    pub async fn copy_once(&mut self, report: impl FnMut(News)) -> Result<()> {
        let report = RefCell::new(report);
        let (report, (_, plan)) = (|news| report.borrow_mut()(news), self.first_look().await?);
        report(News::Preview(plan.preview.clone()));
        plan.preview.refuse_obstacles()?;
        self.source.upstream(&self.planner.options.selection).await?;
        let session = Session::begin(self, &plan, Purpose::Mirror).await?;
        let copying = session.run(async {
            session.last_plan().preview.refuse_obstacles()?;
            session.catch_up(&mut Cutting::default()).await?;
            session.audit().await
        });
        let flaws = session.reporting(&report, copying).await;
        session.target.end_term().await;
        let flaws = flaws?;
        ensure!(flaws.is_empty(), "the copy is not whole: {}", flaws.join("; "));
        Ok(())
    }

    /// Ends once every topic has been promoted. From its first term on, no failure ends it.
    pub async fn follow(&mut self, report: impl FnMut(News)) -> Result<()> {
        let report = RefCell::new(report);
        let (report, (_, plan)) = (|news| report.borrow_mut()(news), self.first_look().await?);
        report(News::Preview(plan.preview.clone()));
        // One topic that has been made anew must not keep a standby from starting again.
        if !plan.is_resumed {
            plan.preview.refuse_obstacles()?;
        }
        if plan.preview.topics > 0 && plan.preview.topics == plan.preview.promoted_topics {
            return Ok(());
        }
        let followed = Followed { target: self.target.clone(), copies: RefCell::default() };
        followed.update(&plan);
        let watching = async {
            while !followed.are_promoted().await {
                sleep(BETWEEN_LOOKS).await;
            }
        };
        tokio::select! {
            () = watching => Ok(()),
            outcome = self.take_terms(plan, &followed, &report) => outcome,
        }
    }

    /// Follows the source in one term after another.
    async fn take_terms(&self, plan: Plan, followed: &Followed, report: &impl Fn(News)) -> Result<()> {
        let told = plan.preview.obstacles.iter().chain(&plan.preview.differences).cloned().collect();
        // A mirror that starts takes the place of another at once, since that one has most likely been killed.
        let is_mirror = |_, purpose| purpose == Purpose::Mirror;
        let (mut first_plan, mut warnings) = (Some(plan), Warnings::default());
        loop {
            let session = match first_plan.take() {
                Some(plan) => match Session::begin_after(self, &plan, Purpose::Mirror, is_mirror).await {
                    Err(error) if followed.holders().await?.is_empty() => return Err(error),
                    session => session,
                },
                None => {
                    let silent = followed.await_rivals().await;
                    let looked = self.writing_to(self.target.clone()).look().await;
                    // The source may be back, with topics and rights that a promoted cluster must not get.
                    if followed.are_promoted().await {
                        return Ok(());
                    }
                    looked.iter().for_each(|(_, plan)| followed.update(plan));
                    // A promotion may have begun since the wait ended.
                    let is_silent = |term, _| silent.contains_key(&term);
                    async { Session::begin_after(self, &looked?.1, Purpose::Mirror, is_silent).await }.await
                }
            };
            let failure = match session {
                Ok(session) => {
                    warnings = Warnings::default();
                    let report = |news| {
                        followed.update(&session.last_plan());
                        report(news);
                    };
                    followed.update(&session.last_plan());
                    _ = session.run(async { Ok(session.follow(&told, &report).await) }).await;
                    session.target.end_term().await;
                    format!(
                        "{DISPLACED}; this mirror goes on once that has ended or has been silent for {:?}",
                        Rivals::SILENCE
                    )
                }
                Err(error) => format!("{error:#}"),
            };
            warnings.replace([failure], report);
            sleep(BETWEEN_LOOKS).await;
        }
    }
}

/// The copies that a mirror has last followed. Only the target is asked about them, since the source may be gone for good.
struct Followed {
    target: Arc<Cluster>,
    copies: RefCell<BTreeSet<Uuid>>,
}

impl Followed {
    fn update(&self, plan: &Plan) {
        let mirrored = plan.copies.values().filter(|(_, copy)| !copy.mirror.is_promoted);
        let copies = BTreeSet::from_iter(mirrored.map(|(_, copy)| copy.id));
        if !copies.is_empty() {
            self.copies.replace(copies);
        }
    }

    async fn are_promoted(&self) -> bool {
        let (all, ours) = (self.target.mirrors().await.unwrap_or_default(), self.copies.borrow());
        let promoted = all.values().filter(|it| it.mirror.is_promoted && ours.contains(&it.id));
        !ours.is_empty() && promoted.count() == ours.len()
    }

    async fn holders(&self) -> Result<BTreeMap<Term, Tenure>> {
        Ok(self.target.mirrored().await?.holders(&self.copies.borrow()))
    }

    /// Gives the terms of those that have fallen silent.
    async fn await_rivals(&self) -> BTreeMap<Term, Tenure> {
        let (began, mut rivals) = (Instant::now(), Rivals::default());
        loop {
            match self.holders().await {
                Ok(terms) if rivals.have_left(began.elapsed(), terms.clone()) => return terms,
                _ => sleep(BETWEEN_LOOKS / 2).await,
            }
        }
    }
}

/// Those that hold now. Each is told once, when it arises.
#[derive(Default)]
pub(crate) struct Warnings(pub BTreeSet<String>);

impl Warnings {
    pub fn replace(&mut self, warnings: impl IntoIterator<Item = String>, report: &impl Fn(News)) {
        let before = std::mem::replace(&mut self.0, warnings.into_iter().collect());
        self.0.difference(&before).for_each(|warning| report(News::Warning(warning.clone())));
    }
}

/// "orders-7", "orders-7 and 2 more".
pub fn first_and_count(first: &impl Display, all: usize) -> String {
    if all > 1 { format!("{first} and {} more", number(all - 1)) } else { first.to_string() }
}
