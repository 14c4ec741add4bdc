//! Taking a term at a target, and the calls that only its holder may make.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail, ensure};
use kafka_protocol::ResponseError::{InvalidRequest, PolicyViolation};
use shoal_client::Error;
use shoal_metadata::{
    ClosedLimit, Closure, CopiesView, CopyNote, Copying, Fact, MirrorChange, Promotions, Purpose, Stamp,
    Step, Term,
};
use shoal_status::Question;
use tokio::sync::Mutex;
use uuid::Uuid;

use super::Cluster;
use crate::session::DISPLACED;

/// With the longest words they take about 1 MB.
const FACTS_A_REQUEST: usize = 250;
/// Each fails only if another command takes a term between a look and the request.
const ATTEMPTS_AT_A_TERM: usize = 20;

/// The term that a [`Cluster`] writes under. It never changes, so nothing that was prepared in one term is sent in another.
pub(super) struct Held {
    term: Term,
    pub purpose: Purpose,
    /// Of the last stamp.
    serial: AtomicU64,
    /// Of the last note. The lock keeps notes in the order of their serials.
    noted: Mutex<u64>,
}

impl Cluster {
    /// With every change that has been made so far.
    pub(crate) async fn copies(&self) -> Result<CopiesView> {
        match self.client.ask(&Question::Copies).await {
            Err(Error::Unsupported(_)) => {
                bail!("--bootstrap must name a cluster of Shoal, as only that keeps offsets")
            }
            Err(error) if error.code() == Some(InvalidRequest) => {
                bail!(
                    "{} needs cluster version 12; upgrade its brokers, and run `shoal raise-version`",
                    self.role
                )
            }
            outcome => self.needed("read the state of the copies", outcome),
        }
    }

    /// Gives this cluster as the only writer of these copies, and of those that it makes. Any earlier writer of one is displaced.
    pub(crate) async fn take_term(&self, purpose: Purpose, topics: &[Uuid]) -> Result<Arc<Self>> {
        self.take_term_from(purpose, topics, |_, _| true).await
    }

    /// Likewise, but it fails rather than end a term that `may_end` does not allow. No term can come between that check and ours.
    pub(crate) async fn take_term_from(
        &self,
        purpose: Purpose,
        topics: &[Uuid],
        may_end: impl Fn(Term, Purpose) -> bool,
    ) -> Result<Arc<Self>> {
        let mut view = self.copies().await?;
        for _ in 0..ATTEMPTS_AT_A_TERM {
            let mut holders =
                topics.iter().filter_map(|it| view.terms.get_key_value(&view.topics.get(it)?.term?));
            ensure!(holders.all(|(&term, tenure)| may_end(term, tenure.purpose)), DISPLACED);
            let term = view.last_term.next();
            let outcome = self.copying(Copying::TakeTerm { term, purpose, topics: topics.to_vec() }).await;
            if outcome.as_ref().is_err_and(|error| error.code() == Some(PolicyViolation)) {
                view = self.copies().await?;
                if term <= view.last_term {
                    continue;
                }
            }
            self.needed("take the topics over", outcome)?;
            let held = Held { term, purpose, serial: 0.into(), noted: 0.into() };
            let writer = Self::with(self.client.clone(), self.role, Some(held));
            writer.refresh_all().await;
            return Ok(writer);
        }
        bail!("other mirrors or restores keep taking topics over at {}", self.role)
    }

    /// No cluster gives out the default, so it refuses whatever is sent without a term.
    pub(crate) fn term(&self) -> Term {
        self.held.as_ref().map(|it| it.term).unwrap_or_default()
    }

    /// The view must have been read after the term was taken.
    pub(crate) fn is_displaced(&self, view: &CopiesView) -> bool {
        !view.terms.contains_key(&self.term())
    }

    /// For all steps of one plan. Once the controller has taken one of them, it refuses those of earlier plans.
    pub(crate) fn stamp(&self, promotions: Promotions) -> Stamp {
        let serial = self.held.as_ref().map_or(0, |it| it.serial.fetch_add(1, Relaxed) + 1);
        Stamp { term: self.term(), serial, promotions }
    }

    /// Makes a copy, or has one follow its source.
    pub(crate) async fn plan_copy(&self, change: MirrorChange, stamp: Stamp) -> shoal_client::Result<()> {
        self.client.ask(&Question::Mirror { change, stamp: Some(stamp) }).await
    }

    pub(crate) async fn note_facts(&self, facts: Vec<Fact>) -> Result<()> {
        for facts in facts.chunks(FACTS_A_REQUEST) {
            self.needed("note what has been copied", self.send_facts(facts).await)?;
        }
        Ok(())
    }

    /// Shows a displaced mirror that this one is alive, while it takes no cut.
    pub(crate) async fn beat(&self) -> Result<()> {
        self.needed("keep the term", self.send_facts(&[]).await)
    }

    async fn send_facts(&self, facts: &[Fact]) -> shoal_client::Result<()> {
        let mut noted = self.held.as_ref().expect("only a writer notes").noted.lock().await;
        *noted += 1;
        self.step(Step::Note { serial: *noted, facts: facts.to_vec() }).await
    }

    /// It is no error if the copy has one.
    pub(crate) async fn make_stage(&self, copy: Uuid) -> Result<()> {
        self.needed("make a stage for a topic's transactions", self.step(Step::MakeStage(copy)).await)
    }

    /// Lets a displaced mirror go on at once. A term that is not ended does no harm.
    pub(crate) async fn end_term(&self) {
        _ = self.step(Step::End).await;
    }

    /// Of topics at a source that is a Shoal. Before cluster version 11 it fails with `InvalidRequest`.
    pub(crate) async fn set_closure(
        &self,
        topics: BTreeSet<Uuid>,
        closure: Closure,
    ) -> shoal_client::Result<()> {
        match self.copying(Copying::Close { topics: topics.iter().copied().collect(), closure }).await {
            Err(error) if error.code() == Some(InvalidRequest) => {}
            outcome => return outcome,
        }
        let marks = topics.into_iter().flat_map(|topic| {
            let reopened =
                (closure == Closure::Reopened).then(|| CopyNote::mark(topic, CopyNote::REOPENED, true));
            reopened.into_iter().chain([CopyNote::mark(topic, CopyNote::CLOSED, closure == Closure::Closed)])
        });
        for marks in Vec::from_iter(marks).chunks(8 * FACTS_A_REQUEST) {
            self.client
                .ask::<()>(&Question::Mirror { change: MirrorChange::Note(marks.to_vec()), stamp: None })
                .await?;
        }
        Ok(())
    }

    /// Of the topics at a source that are not open. Kafka has none, and nor has a Shoal before cluster version 11.
    pub(crate) async fn closures(&self) -> Result<std::collections::BTreeMap<Uuid, Closure>> {
        let view: Option<CopiesView> =
            self.needed("ask what is closed", self.ask_if_known(&Question::Copies).await)?;
        if let Some(view) = view {
            let all = view.topics.into_iter().map(|(id, it)| (id, it.closure));
            return Ok(all.filter(|(_, closure)| *closure != Closure::Open).collect());
        }
        let notes: Vec<CopyNote> =
            self.needed("ask what is closed", self.ask_if_known(&Question::CopyNotes).await)?;
        let marked = |name, closure| {
            notes.iter().filter(move |it| it.name == name).filter_map(move |it| Some((it.topic?, closure)))
        };
        Ok(marked(CopyNote::REOPENED, Closure::Reopened)
            .chain(marked(CopyNote::CLOSED, Closure::Closed))
            .collect())
    }

    /// Notes on a copy, promoted or not, that its topic at Kafka is closed. It needs no term.
    pub(crate) async fn note_source_limit(&self, topic: Uuid, limit: Option<ClosedLimit>) -> Result<()> {
        self.needed("note how the source is closed", self.copying(Copying::NoteLimit { topic, limit }).await)
    }

    /// See [`Copying::CallOff`]. It needs no term, and does nothing before cluster version 13.
    pub(crate) async fn call_off(&self, sources: Vec<String>, is_called_off: bool) -> Result<()> {
        if sources.is_empty() || !self.copies().await?.has_version_13() {
            return Ok(());
        }
        self.needed("note what is reopened", self.copying(Copying::CallOff { sources, is_called_off }).await)
    }

    /// See [`Copying::Release`].
    pub async fn release_group(&self, group: &str, is_released: bool) -> Result<()> {
        self.copies().await?;
        self.needed(
            "release the group",
            self.copying(Copying::Release { group: group.into(), is_released }).await,
        )
    }

    pub(super) async fn step(&self, step: Step) -> shoal_client::Result<()> {
        self.copying(Copying::InTerm(self.term(), step)).await
    }

    async fn copying(&self, change: Copying) -> shoal_client::Result<()> {
        self.client.ask(&Question::Copying { change }).await
    }
}
