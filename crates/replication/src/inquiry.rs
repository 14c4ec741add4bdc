//! The log of a removed replica is compared with its leader's before it goes, as a follower's is before it is cut.
//!
//! The two brokers may have no link, so the control planes carry this. The holder asks until it has its answer.

use std::collections::BTreeMap;

use shoal_base::{PartitionId, Sender, TransactionMessage};
use shoal_storage::Fingerprint;

use crate::context::Context;
use crate::fingerprints::Fingerprints;
use crate::message::{Answer, Inquiry, Question};
use crate::notice::Output;
use crate::role::{Role, Roles};

#[derive(Default)]
pub struct Inquiries {
    /// The last question about each log of ours that waits for a read.
    loading: BTreeMap<PartitionId, (Sender, Question)>,
    questions: BTreeMap<Sender, Vec<(PartitionId, Question)>>,
    answers: BTreeMap<Sender, Vec<(PartitionId, Answer)>>,
    pub of_transactions: BTreeMap<Sender, Vec<TransactionMessage>>,
    /// How many of those have gone by way of a third broker.
    pub detours: usize,
}

impl Inquiries {
    pub fn flush(&mut self, outputs: &mut Vec<Output>) {
        while let Some((to, questions)) = self.questions.pop_first() {
            outputs.push(Output::Inquiry(to, Inquiry::Ask(questions)));
        }
        while let Some((to, messages)) = self.of_transactions.pop_first() {
            outputs.push(Output::Inquiry(to, Inquiry::OfTransactions(messages)));
        }
        while let Some((to, answers)) = self.answers.pop_first() {
            outputs.push(Output::Inquiry(to, Inquiry::Answer(answers)));
        }
    }

    pub fn ask(&mut self, leader: Sender, questions: Vec<(PartitionId, Question)>) {
        self.questions.extend((!questions.is_empty()).then_some((leader, questions)));
    }

    /// A read of this log has ended.
    pub fn handle_loaded(&mut self, cx: &mut Context, roles: &Roles, id: PartitionId) {
        if let Some((from, question)) = self.loading.remove(&id) {
            self.answer(cx, roles, from, id, question);
        }
    }

    pub fn answer(&mut self, cx: &mut Context, roles: &Roles, asker: Sender, id: PartitionId, to: Question) {
        let Some(Role::Leader(leader)) = roles.get(&id) else { return };
        let differs = |its: Fingerprint| {
            Some(
                Fingerprints::read(&mut cx.disk.store, id, its.base)?
                    .first_in(its.base..its.end)
                    .is_some_and(|ours| ours != its),
            )
        };
        let Some(has_other_batch) = to.last_committed.map_or(Some(false), differs) else {
            self.loading.insert(id, (asker, to));
            return;
        };
        let (history, confirmed) =
            (cx.log(id).history_for(to.last), leader.acknowledged().max(cx.log(id).start()));
        let answer = Answer { to, epoch: leader.epoch, history, confirmed, has_other_batch };
        self.answers.entry(asker).or_default().push((id, answer));
    }
}
