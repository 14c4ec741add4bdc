//! Share groups, as their members saw them. An acknowledgement that was sent may have taken effect, and a confirmed one has.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::Offset;

use crate::TopicPartition;
use crate::promise::broken;

/// One record, for one group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Job {
    pub group: Rc<str>,
    pub partition: TopicPartition,
    pub offset: Offset,
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "offset {} of {} in share group {}", self.offset, self.partition, self.group)
    }
}

/// By Kafka's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Gap,
    Accept,
    Release,
    Reject,
    Renew,
}

/// The broker made it at some time between the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub number: i16,
    pub asked: Duration,
    pub received: Duration,
}

#[derive(Default)]
struct History {
    deliveries: Vec<Delivery>,
    sent: Vec<Verdict>,
    /// The confirmed verdict that has settled it, on which delivery, and when that was known.
    settled: Option<(Verdict, Delivery, Duration)>,
    /// The last delivery whose release was confirmed, and when that was known.
    released: Option<(i16, Duration)>,
}

#[derive(Default)]
pub struct Queues {
    jobs: BTreeMap<Job, History>,
    /// By group: the fetches whose answers nobody saw. Each may have been a delivery of any record.
    unseen: BTreeMap<Rc<str>, i16>,
}

impl Queues {
    pub fn lose_answer(&mut self, group: &Rc<str>) {
        *self.unseen.entry(group.clone()).or_default() += 1;
    }

    pub fn deliver(&mut self, job: &Job, delivery: Delivery, limit: i16) {
        let history = self.jobs.entry(job.clone()).or_default();
        if !(1..=limit).contains(&delivery.number) {
            broken!(Queues, "{job} has delivery number {}, and the limit is {limit}", delivery.number);
        }
        if let Some((verdict, last, known)) = history.settled
            && (known < delivery.asked || last.number < delivery.number)
        {
            broken!(
                Queues,
                "{job} is delivered again ({delivery:?}), though {verdict:?} was confirmed at {known:?}"
            );
        }
        if history.released.is_some_and(|(number, known)| known < delivery.asked && delivery.number <= number)
        {
            broken!(
                Queues,
                "{job} has delivery number {} again, after its release was confirmed",
                delivery.number
            );
        }
        history.deliveries.push(delivery);
    }

    pub fn send(&mut self, job: &Job, verdict: Verdict) {
        self.jobs.entry(job.clone()).or_default().sent.push(verdict);
    }

    /// A verdict on this delivery was sent at the one time, and is confirmed at the other.
    pub fn confirm(&mut self, job: &Job, verdict: Verdict, own: Delivery, sent: Duration, now: Duration) {
        let history = self.jobs.get_mut(job).expect("it was sent");
        let is_later = |it: &&Delivery| own.received < it.asked || own.number < it.number;
        if let Some(other) = history.deliveries.iter().filter(is_later).find(|it| it.received < sent) {
            broken!(
                Queues,
                "two had a lock on {job}: {verdict:?} of {own:?} is confirmed, and was sent after {other:?}"
            );
        }
        match (verdict, history.settled) {
            (Verdict::Renew, _) => {}
            (Verdict::Release, _) => history.released = history.released.max(Some((own.number, now))),
            (_, Some((first, ..))) => {
                broken!(Queues, "{job} is settled twice, by {first:?} and by {verdict:?}")
            }
            (_, None) => history.settled = Some((verdict, own, now)),
        }
    }

    /// Those whose rejection was confirmed.
    pub fn rejected(&self, group: &str) -> Vec<Job> {
        let rejected = self.jobs.iter().filter(|(_, it)| matches!(it.settled, Some((Verdict::Reject, ..))));
        rejected.map(|(job, _)| job).filter(|job| *job.group == *group).cloned().collect()
    }

    /// The group has no lag, and a consumer still finds this record. `letters` are all its dead letters, if it has any such topic.
    pub fn check_done(&self, job: &Job, limit: i16, letters: Option<&BTreeSet<Job>>) {
        let (blank, unseen) = (History::default(), self.unseen.get(&job.group).copied().unwrap_or(0));
        let History { deliveries, sent, settled, .. } = self.jobs.get(job).unwrap_or(&blank);
        let is_exhausted = deliveries.iter().map(|it| it.number).max().unwrap_or(0) + unseen >= limit;
        let may_be_dead = is_exhausted || sent.contains(&Verdict::Reject);
        let has_letter = letters.map(|it| it.contains(job));
        if !sent.contains(&Verdict::Accept) && !has_letter.unwrap_or(may_be_dead) {
            broken!(
                Queues,
                "{job} was skipped: it had the deliveries {deliveries:?}, and the verdicts {sent:?}"
            );
        }
        match (settled.map(|it| it.0), has_letter) {
            (Some(Verdict::Reject), Some(false)) => {
                broken!(Queues, "{job} was rejected, and has no dead letter")
            }
            (Some(Verdict::Accept), Some(true)) => {
                broken!(Queues, "{job} was accepted, and has a dead letter")
            }
            (_, Some(true)) if !may_be_dead => broken!(Queues, "{job} has a dead letter for no reason"),
            _ => {}
        }
    }
}
