//! From cluster version 12 on, the story's mirrors write under terms and record cuts. Now and then they repeat a request that a
//! later one has made stale, and the brokers must refuse it.

use shoal_metadata::{
    Copies, Copying, Cut, CutId, CutPart, Mirror, MirrorChange, Promotion, Promotions, Purpose, Stamp, Step,
    Term, Warrant,
};
use uuid::Uuid;

use super::{Story, TOPIC};
use crate::clients::{Route, Trouble};
use crate::promise::broken;
use crate::{Sim, ms, secs};

/// A second copy, which a cut names and an operator then deletes.
const PASSING: &str = "mirrored-for-a-while";

pub fn has_terms(sim: &Sim) -> bool {
    sim.image().version >= Copies::SINCE
}

fn copies(sim: &Sim) -> Vec<Uuid> {
    let image = sim.image();
    let topics = [TOPIC, PASSING].into_iter().filter_map(|name| image.topic_named(name));
    topics.filter(|topic| topic.is_mirrored()).map(|topic| topic.uuid).collect()
}

pub async fn take_term(sim: &Sim, purpose: Purpose) -> Result<Term, Trouble> {
    let term = sim.image().copies.last_term.next();
    sim.copying(Copying::TakeTerm { term, purpose, topics: copies(sim) }).await.map(|()| term)
}

/// The request was sent after another, which had made it stale, was acknowledged.
fn expect_refusal(sim: &Sim, what: &str, outcome: Result<(), Trouble>) {
    if outcome.is_ok() && !sim.world().checks.excuses.has_lost_decisions {
        broken!(LateRequests, "{what} is taken");
    }
}

impl Story {
    pub(super) fn stamp(&self, sim: &Sim) -> Option<Stamp> {
        self.serial.set(self.serial.get() + 1);
        let image = sim.image();
        let promotions =
            Promotions::of(image.topics().filter_map(|it| Some((it.uuid, it.mirror.as_deref()?))));
        Some(Stamp { term: self.terms.borrow().last().copied()?, serial: self.serial.get(), promotions })
    }

    pub(super) async fn keep_terms(&self, sim: &Sim) {
        let dice = &mut sim.dice();
        let (has_group, mut has_passing) = (dice.chance(0.5), dice.chance(0.4));
        while !self.is_promotion_asked.get() {
            if has_terms(sim)
                && let Ok(term) = take_term(sim, Purpose::Mirror).await
            {
                self.terms.borrow_mut().push(term);
                let passing = std::mem::take(&mut has_passing);
                _ = self.hold(sim, term, has_group, passing).await;
            }
            sim.sleep(dice.up_to(secs(1))).await;
        }
    }

    async fn hold(&self, sim: &Sim, term: Term, has_group: bool, has_passing: bool) -> Result<(), Trouble> {
        let (dice, step) = (&mut sim.dice(), async |step| sim.copying(Copying::InTerm(term, step)).await);
        let topic = sim.image().topic_named(TOPIC).expect("it has been created").uuid;
        let again =
            sim.copying(Copying::TakeTerm { term, purpose: Purpose::Mirror, topics: vec![topic] }).await;
        expect_refusal(sim, "a term that has been given out", again);
        let ended = self.terms.borrow().iter().rev().nth(1).copied();
        if let Some(ended) = ended {
            let note = Copying::InTerm(ended, Step::Note { serial: u64::MAX, facts: Vec::new() });
            expect_refusal(sim, "a request of an ended term", sim.copying(note).await);
        }
        if has_passing {
            self.create_once(sim, PASSING, 1).await?;
        }
        for number in 1..=dice.scale(1, 12) {
            let stale = self.stamp(sim).filter(|it| it.term == term);
            let parts =
                copies(sim).into_iter().map(|topic| CutPart { topic, ..CutPart::default() }).collect();
            let cut = Cut { id: CutId { term, number }, unix_ms: 0, scope: Default::default(), parts };
            let record = |cut: &Cut| Step::RecordCut { cut: cut.clone(), serial: self.serial.get() + 1 };
            step(record(&cut)).await?;
            if let Some(stale) = stale.filter(|_| dice.chance(0.3)) {
                let follow =
                    MirrorChange::Follow { topic, source_epoch: self.source_epoch.get(), partitions: 1 };
                expect_refusal(
                    sim,
                    "a change from before a cut",
                    sim.change_mirror(follow, Some(stale)).await,
                );
            }
            if number > 1 && dice.chance(0.3) {
                let earlier = Cut { id: CutId { term, number: number - 1 }, ..cut };
                expect_refusal(sim, "an earlier cut", step(record(&earlier)).await);
            }
            if has_group
                && sim.copy_commit(&self.partition, Warrant { term, cut: Some(number) }).await.is_ok()
            {
                let earlier = Warrant { term, cut: Some(number - 1) };
                expect_refusal(
                    sim,
                    "a commit of an earlier cut",
                    sim.copy_commit(&self.partition, earlier).await,
                );
            }
            step(Step::FinishCut(number)).await?;
            if sim.id_of_topic(PASSING).is_some() {
                sim.delete_topic(PASSING).await;
            }
            sim.sleep(dice.up_to(ms(600))).await;
        }
        // No cut begins after this question.
        if has_group && sim.ask_copied_commit(&self.partition).await.is_ok() && !self.is_promotion_asked.get()
        {
            broken!(Commits, "a group is given its commit in a mirrored topic without a cut");
        }
        Ok(())
    }

    /// After a forced promotion, a consumer that had read further at the source commits its old place.
    pub(super) async fn commit_in_the_lost_history(&self, sim: &Sim) {
        let topic = sim.image().topic_named(TOPIC).expect("it has been created").uuid;
        let end = sim.image().copies.state(topic).and_then(|it| it.reused.first().copied());
        let epoch = self.mirror(sim).first_epoch.0 - 1;
        if let Some(end) = end.filter(|_| epoch > Mirror::COPIED_COMMIT) {
            let outcome = sim.commit_as_moved(&self.partition, end + 1, epoch).await;
            expect_refusal(sim, "a commit from before a forced promotion", outcome);
        }
    }

    /// One attempt, by force or as planned.
    pub(super) async fn promote_in_a_term(
        &self,
        sim: &Sim,
        topic: Uuid,
        purpose: Purpose,
    ) -> Result<(), Trouble> {
        let (term, is_forced) = (take_term(sim, purpose).await?, purpose == Purpose::ForcedPromotion);
        let step = async |step| sim.copying(Copying::InTerm(term, step)).await;
        let mut ends = vec![0; sim.image().topic_with_uuid(topic).expect("it stays").partitions.len()];
        ends[0] = Route::new(sim, &self.partition).connection().await.end_of(&self.partition, false).await?;
        if is_forced {
            step(Step::Seal(vec![topic])).await?;
            step(Step::ConfirmRestart { topic, ends: ends.clone() }).await?;
        }
        let source_epoch = self.source_epoch.get();
        step(Step::Promote(Promotion { topic, source_epoch, ends, renews_retention: false })).await
    }
}
