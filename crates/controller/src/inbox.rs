//! What has piled up since the last decision, bounded.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Decider, Moment, Sender, Threshold, Verdict, earliest, mark, threshold};
use shoal_metadata::{Admin, FencingToken, Image, Refusal, Request};

use crate::admin::queue::{Asked, Queue};
use crate::in_sync;
use crate::registrations::Registrations;
use crate::routine::{ROUTINE_WAIT, RoutineProposals};

/// A controller that could not act on a verdict for longer may itself have been the one cut off.
const VERDICT_LIFE: Duration = Duration::from_millis(500);
const MOST_VERDICTS: usize = 1024;
/// Counted in partitions named. Beyond it requests are dropped, and their senders repeat them.
const MOST_REQUESTED: Threshold<usize> =
    threshold!("controller: partitions named by waiting requests", 1_000_000, 4);
/// So many of the last requests may have others of their senders follow them into a full inbox.
const LOOKED_BACK: usize = 64;
const MOST_ADMINS: usize = 250_000;
/// A backlog of costly admin requests is turned away after this long, when their senders have given up.
const LONGEST_BACKLOG: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Inbox {
    verdicts: VecDeque<(Moment, Verdict)>,
    requests: Vec<(Sender, Request)>,
    requested: usize,
    /// This many requests, from the oldest on, are known to be routine.
    routine: usize,
    /// When the oldest request has waited long enough.
    deadline: Option<Moment>,
    pub proposals: RoutineProposals,
    registrations: Registrations,
    admins: Queue,
    /// When the admin requests were first postponed, if some have waited ever since.
    backlog_since: Option<Moment>,
    postponed_until: Option<Moment>,
    turned_away: Vec<u64>,
}

impl Inbox {
    /// Whether there is something to decide now. Routine requests first wait a little for company.
    pub fn is_ripe(&mut self, now: Moment, image: &Image) -> bool {
        self.sort_requests(now, image);
        self.postponed_until.take_if(|until| *until <= now);
        self.routine < self.requests.len()
            || self.deadline().is_some_and(|deadline| deadline <= now)
            || !self.verdicts.is_empty()
            || !self.admins.is_empty() && self.postponed_until.is_none()
    }

    /// Moves the registrations and in-sync proposals that can wait out of the way, and drops proposals that are out of date.
    fn sort_requests(&mut self, now: Moment, image: &Image) {
        for (from, mut request) in self.requests.split_off(self.routine) {
            if Registrations::can_wait(image, from, &request) {
                self.registrations.add(now, image, from, request);
                continue;
            }
            if let Request::ChangeInSync(proposals) = &mut request {
                proposals.retain(|proposal| in_sync::subject(image, from, proposal).is_some());
                let routine = proposals.extract_if(.., |proposal| proposal.is_routine(image));
                routine.for_each(|proposal| self.proposals.add(now, from, proposal));
                if proposals.is_empty() {
                    continue;
                }
            }
            self.routine += usize::from(self.routine == self.requests.len() && request.is_routine(image));
            self.requests.push((from, request));
        }
        if self.requests.is_empty() {
            (self.requested, self.deadline) = (0, None);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.deadline,
            self.proposals.deadline(),
            self.registrations.deadline(),
            self.postponed_until,
        ])
    }

    pub fn add_verdict(&mut self, now: Moment, verdict: Verdict) {
        if self.verdicts.len() == MOST_VERDICTS {
            self.verdicts.pop_front();
        }
        self.verdicts.push_back((now, verdict));
    }

    pub fn take_verdicts(&mut self, now: Moment) -> Vec<Verdict> {
        self.verdicts.drain(..).filter(|&(at, _)| now - at <= VERDICT_LIFE).map(|(_, it)| it).collect()
    }

    pub fn add_request(&mut self, now: Moment, from: Sender, request: Request) {
        mark!("controller: a request finds the inbox full", if self.requested >= MOST_REQUESTED.get());
        if self.requested >= MOST_REQUESTED.get() && !self.completes_another(from, &request) {
            return;
        }
        self.requested += 1 + match &request {
            Request::ChangeInSync(proposals) => proposals.len(),
            Request::Resign(led) | Request::RenewEpochs(led) => led.len(),
            Request::RaiseFloors(deleted) => deleted.len(),
            Request::ReportDropped(dropped) => dropped.len(),
            Request::ReportLogsAndEpochs(reports) => reports.len(),
            Request::ReportLogsAndDeletions { logs, skips } => logs.len() + skips.len(),
            Request::RecordPromises(promises) => promises.len(),
            Request::ReportLogs(reports) => reports.len(),
            Request::ReportDamage(damaged) | Request::ReportRepaired(damaged) => damaged.len(),
            Request::ReportOwedCompactions(owed) => owed.len(),
            Request::GiveUp(lost) => lost.len(),
            Request::ReportVerified(verified) => verified.len(),
            Request::ReportDeletions(report) => report.topics.len(),
            Request::RecallConfigs(recalled) => recalled.given.len(),
            Request::ReleaseIps(removed) => removed.len(),
            Request::Register { .. }
            | Request::Claim(_)
            | Request::ReportHook { .. }
            | Request::ReportMissingTopic(_)
            | Request::ReportRefusals { .. }
            | Request::Return
            | Request::DiskFull
            | Request::HandOver
            | Request::ReadIndex(_)
            | Request::UrgentReadIndex(_)
            | Request::ReportClock(_)
            | Request::ReportHealth(_)
            | Request::Tiering(_)
            | Request::ReportFrames(_)
            | Request::ReportCrampedLog(_)
            | Request::ReportUnreadable { .. }
            | Request::ReportSetAside(_) => 0,
        };
        self.deadline.get_or_insert(now + ROUTINE_WAIT);
        self.requests.push((from, request));
    }

    /// Each of a broker's deciders asks for its own partitions, and they repeat that in step. If only the first of those requests
    /// found room, it would always be the same one.
    fn completes_another(&self, from: Sender, request: &Request) -> bool {
        let is_alike =
            |it: &&(Sender, Request)| it.0 == from && mem::discriminant(&it.1) == mem::discriminant(request);
        let last = self.requests.iter().rev().take(LOOKED_BACK);
        self.requested < Decider::MAX_COUNT * MOST_REQUESTED.get().max(LOOKED_BACK)
            && (1..Decider::MAX_COUNT).contains(&last.filter(is_alike).count())
    }

    /// A wish to return that was made before a verdict must not undo it.
    pub fn forget_returns(&mut self, condemned: &[BrokerId]) {
        self.requests.retain(|(from, request)| !(request.is_return() && condemned.contains(&from.id)));
    }

    pub fn take_requests(&mut self, now: Moment) -> Vec<(Sender, Request)> {
        (self.requested, self.routine, self.deadline) = (0, 0, None);
        let mut requests = self.registrations.take(now);
        requests.append(&mut self.requests);
        requests
    }

    pub fn add_admin(&mut self, token: u64, admin: Admin, fencing_token: Option<FencingToken>) {
        self.admins.push((token, admin, fencing_token));
        if self.admins.len() > MOST_ADMINS {
            let shed = self.admins.shed_one().filter(|_| self.turned_away.len() < MOST_ADMINS);
            self.turned_away.extend(shed);
        }
    }

    pub fn next_admin(&mut self, now: Moment, image: &Image) -> Option<Asked> {
        if self.postponed_until.is_some_and(|until| until > now) {
            return None;
        }
        if self.admins.len() <= 1 {
            self.backlog_since = None;
        }
        self.admins.pop(image)
    }

    /// Leaves the thread to gossip and Raft for a while, if more admin requests are waiting.
    pub fn postpone_admins(&mut self, now: Moment, rest: Duration) {
        if self.admins.is_empty() {
            return;
        }
        if now - *self.backlog_since.get_or_insert(now) < LONGEST_BACKLOG {
            self.postponed_until = Some(now + rest);
        } else {
            self.backlog_since = None;
            self.turned_away.extend(self.admins.shed_line());
        }
    }

    pub fn take_turned_away(&mut self) -> Vec<(u64, Result<(), Refusal>)> {
        let busy = || Refusal::untried("The controller is too busy");
        self.turned_away.drain(..).map(|token| (token, Err(busy()))).collect()
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{Incarnation, PartitionId, TopicId};

    use super::*;

    #[test]
    fn a_full_inbox_takes_the_requests_of_a_brokers_other_deciders_and_no_others() {
        let sender = |id| Sender {
            id: BrokerId(id),
            incarnation: Incarnation(1),
            address: ([127, 0, 0, 1], 1).into(),
        };
        let report = |count| Request::ReportDamage(vec![PartitionId { topic: TopicId(0), index: 0 }; count]);
        let mut inbox = Inbox::default();
        inbox.add_request(Moment::START, sender(0), report(MOST_REQUESTED.get()));
        inbox.add_request(Moment::START, sender(1), report(1));
        inbox.add_request(Moment::START, sender(0), Request::HandOver);
        assert_eq!(inbox.requests.len(), 1);
        (0..100).for_each(|_| inbox.add_request(Moment::START, sender(0), report(1)));
        assert_eq!(inbox.requests.len(), Decider::MAX_COUNT);
    }
}
