//! The log of a removed replica is compared with its leader's before it goes, as a follower's is before it is cut.
//!
//! The two brokers may have no link, so the control planes carry this. The holder asks until it has its answer.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Moment, Now, Offset, PartitionId, Sender, TransactionMessage, mark};
use shoal_storage::{Fingerprint, History, Reign};

use crate::Replicas;
use crate::fingerprints::Fingerprints;
use crate::notice::Output;
use crate::role::Role;
use crate::safekeeping::may_remove;

/// The log is kept this long in any case. After a blackout the other replicas only look alive, until they have
/// registered again or been fenced.
const KEEP_REMOVED: Duration = Duration::from_secs(10);
/// Of one leader at a time.
const MOST_ASKED: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub enum Inquiry {
    Ask(Vec<(PartitionId, Question)>),
    Answer(Vec<(PartitionId, Answer)>),
    /// Since version 10. See [`crate::transaction_messages`].
    OfTransactions(Vec<TransactionMessage>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    last: Option<Reign>,
    last_committed: Option<Fingerprint>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    to: Question,
    epoch: LeaderEpoch,
    history: History,
    /// Every replica that could succeed the leader has its records up to here, or they are deleted.
    confirmed: Offset,
    /// The leader has another batch in the place of the one that it was shown.
    has_other_batch: bool,
}

pub(crate) struct Stray {
    since: Moment,
    /// Known once its last committed batch has been read.
    question: Option<Question>,
}

#[derive(Default)]
pub(crate) struct Inquiries {
    /// The last question about each log of ours that waits for a read.
    loading: BTreeMap<PartitionId, (Sender, Question)>,
    questions: BTreeMap<Sender, Vec<(PartitionId, Question)>>,
    answers: BTreeMap<Sender, Vec<(PartitionId, Answer)>>,
    pub of_transactions: BTreeMap<Sender, Vec<TransactionMessage>>,
}

impl Stray {
    pub fn since(since: Moment) -> Self {
        Self { since, question: None }
    }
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
}

impl Replicas {
    pub(crate) fn inquire(&mut self) {
        let (image, mut due) = (&self.cx.image, BTreeMap::<_, Vec<_>>::new());
        for (&id, _) in self.removed_at.iter().filter(|(_, it)| self.cx.now.at - it.since >= KEEP_REMOVED) {
            if let Some(leader) = image.partition(id).and_then(|it| image.broker(it.leader?)) {
                due.entry(leader.registration.sender()).or_default().push(id);
            }
        }
        for (leader, ids) in due {
            let about = |id| Some((id, self.question_about(id)?));
            let questions = Vec::from_iter(ids.into_iter().take(MOST_ASKED).filter_map(about));
            self.inquiries.questions.extend((!questions.is_empty()).then_some((leader, questions)));
        }
    }

    pub fn handle_inquiry(&mut self, now: Now, from: Sender, inquiry: Inquiry) {
        self.set_time(now);
        match inquiry {
            Inquiry::Ask(questions) => questions.into_iter().for_each(|(id, it)| self.answer(from, id, it)),
            Inquiry::OfTransactions(messages) => {
                self.transaction_messages.extend(messages.into_iter().map(|it| (from.id, it)))
            }
            Inquiry::Answer(answers) => answers.into_iter().for_each(|(id, it)| self.remove_on(id, it)),
        }
    }

    /// A read of this log has ended.
    pub(crate) fn go_on_inquiring(&mut self, id: PartitionId) {
        self.question_about(id);
        if let Some((from, question)) = self.inquiries.loading.remove(&id) {
            self.answer(from, id, question);
        }
    }

    /// `None` while it loads.
    fn question_about(&mut self, id: PartitionId) -> Option<Question> {
        let (cx, stray) = (&mut self.cx, self.removed_at.get_mut(&id)?);
        if stray.question.is_none() {
            let (last, committed) = (cx.log(id).reign_at(cx.log(id).end() - 1), cx.log(id).committed());
            let last_committed =
                Fingerprints::read(cx, id, committed - 1)?.first_in(committed - 1..committed);
            stray.question = Some(Question { last, last_committed });
        }
        stray.question
    }

    fn answer(&mut self, asker: Sender, id: PartitionId, to: Question) {
        let Some(Role::Leader(leader)) = self.roles.get(&id) else { return };
        let cx = &mut self.cx;
        let differs = |its: Fingerprint| {
            Some(
                Fingerprints::read(cx, id, its.base)?
                    .first_in(its.base..its.end)
                    .is_some_and(|ours| ours != its),
            )
        };
        let Some(has_other_batch) = to.last_committed.map_or(Some(false), differs) else {
            self.inquiries.loading.insert(id, (asker, to));
            return;
        };
        let (history, confirmed) =
            (cx.log(id).history_for(to.last), leader.acknowledged.max(cx.log(id).start()));
        let answer = Answer { to, epoch: leader.epoch, history, confirmed, has_other_batch };
        self.inquiries.answers.entry(asker).or_default().push((id, answer));
    }

    fn remove_on(&mut self, id: PartitionId, answer: Answer) {
        let is_current = self.removed_at.get(&id).is_some_and(|it| it.question == Some(answer.to))
            && self.cx.image.partition(id).is_some_and(|it| it.epoch == answer.epoch);
        let Some(log) = self.cx.store.log(id).filter(|_| is_current) else { return };
        let parting = log.parting_from(&answer.history);
        mark!("replication: a removed log has records that the leader lacks", if parting.earliest < log.end());
        if parting.earliest.min(log.committed()) <= answer.confirmed
            && may_remove(&mut self.cx, id, parting, answer.has_other_batch)
        {
            self.cx.store.remove(id);
            self.removed_at.remove(&id);
        }
    }
}
