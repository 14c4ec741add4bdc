//! The order in which one entry's decisions are made.

use std::collections::BTreeMap;

use shoal_base::{BrokerId, Now, Sender};
use shoal_metadata::{Admin, DeletionReport, Image, LogReport, Request};

use crate::admin::{self, Desk, EFFORT_A_DECISION, check_fencing_token};
use crate::draft::{Draft, RECORDS_WORTH_A_COMMIT};
use crate::{
    Controller, Decision, Parts, brokers, budget, clocks, disks, election_histories, floors, in_sync,
    leadership, losses, missing_topics, names, reassignment,
};

impl Controller {
    /// To be called whenever a proposal is possible, with an image that holds every earlier decision.
    pub fn decide(&mut self, now: Now, image: &Image) -> Decision {
        if !self.parts.has_work(now, image) {
            self.parts.repair.review_load(now.at, image);
            return Decision::default();
        }
        self.history.catch_up(now.at, image);
        let (parts, mut draft) = (&mut self.parts, Draft::new(now, image, &self.history));

        // Writers are waiting for such an entry, so it carries nothing else.
        if parts.take_out_brokers(now, &mut draft) {
            return Decision { records: draft.into_records(), ..Decision::default() };
        }
        parts.hear_brokers(now, &mut draft);
        // A survey takes longer than a rack's fence, and no election or registration is to wait for it.
        let has_registered =
            || draft.image().brokers().any(|it| !image.is_current(it.id(), it.incarnation()));
        if draft.has_new_leaders() || draft.len() > 0 && has_registered() {
            parts.repair.give_way(now.at);
        }
        let answers = parts.answer_admins(now, image, &mut draft);
        for (from, proposal) in parts.inbox.proposals.take(now.at, image) {
            in_sync::change(&mut draft, from, &proposal);
        }
        parts.keep_house(now, &mut draft);
        Decision { records: draft.into_records(), ..answers }
    }
}

impl Parts {
    fn has_work(&mut self, now: Now, image: &Image) -> bool {
        let is_due = self.repair.is_due(now.at)
            || self.floating.is_due(now.at)
            || self.health.deadline().is_some_and(|at| at <= now.at)
            || self.frames.deadline().is_some_and(|at| at <= now.at)
            || self.witnesses.deadline().is_some_and(|at| at <= now.at)
            || self.tiers.deadline().is_some_and(|at| at <= now.at)
            || self.creations.deadline().is_some_and(|at| at <= now.at)
            || self.refill_at.is_some_and(|at| at <= now.at);
        self.inbox.is_ripe(now.at, image) || is_due
    }

    /// Fences and sidelines brokers. Returns whether anything was decided.
    fn take_out_brokers(&mut self, now: Now, draft: &mut Draft) -> bool {
        let verdicts = self.inbox.take_verdicts(now.at);
        let mut condemned = brokers::fence(draft, &verdicts);
        let is_swamped = |draft: &Draft, id| self.repair.is_swamped(now.at, draft.image(), id);
        condemned.extend(self.health.review(draft, is_swamped));
        if draft.len() == 0 {
            return false;
        }
        self.floating.settle(draft);
        self.frames.record(draft);
        self.inbox.forget_returns(&condemned);
        self.repair.wake(now.at);
        true
    }

    /// Acts on what brokers have asked and reported, and holds the elections that follow.
    fn hear_brokers(&mut self, now: Now, draft: &mut Draft) {
        self.witnesses.review(draft);
        let mut requests = self.inbox.take_requests(now.at);
        self.frames.record_before(draft, &requests);
        self.floating.hear(draft, &mut requests);
        brokers::change_duties(draft, &requests);
        self.timelines.review(draft, &mut self.rng);
        clocks::record(draft, &requests);
        let mut deletions = Vec::new();
        for (from, request) in requests {
            if draft.image().is_current(from.id, from.incarnation) {
                self.hear(draft, from, request, &mut deletions);
            }
        }
        for (id, follower) in self.health.review_leaders(draft, &mut self.resignations) {
            self.repair.handle_cut_off(now.at, id, follower);
        }
        self.reports.hold_elections(draft, &self.resignations, &self.witnesses);
        names::hear(draft, &deletions);
        self.creations.review(now.at, draft.image());
    }

    fn hear(
        &mut self,
        draft: &mut Draft,
        from: Sender,
        request: Request,
        deletions: &mut Vec<(BrokerId, DeletionReport)>,
    ) {
        match request {
            Request::ChangeInSync(proposals) => {
                proposals.iter().for_each(|proposal| in_sync::change(draft, from, proposal))
            }
            Request::Resign(led) => self.resignations.hear(draft, from.id, &led),
            Request::RenewEpochs(led) => leadership::renew_epochs(draft, from.id, &led),
            Request::RaiseFloors(deleted) => floors::hear(draft, from.id, &deleted),
            Request::ReportFrames(frames) => self.frames.hear(draft, from, frames),

            Request::ReportDropped(dropped) => election_histories::hear_dropped(draft, from.id, &dropped),
            Request::ReportLogs(reports) => self.reports.hear(draft, from, &reports),
            Request::ReportLogsAndEpochs(reports) => {
                let whole =
                    reports.into_iter().map(|(report, last_epoch)| LogReport { last_epoch, ..report });
                self.reports.hear(draft, from, &Vec::from_iter(whole))
            }
            Request::ReportLogsAndDeletions { logs, skips } => {
                election_histories::recall_skips(draft, &skips);
                let whole = logs.into_iter().map(|(report, last_epoch, tier_start)| LogReport {
                    last_epoch,
                    tier_start,
                    ..report
                });
                self.reports.hear(draft, from, &Vec::from_iter(whole))
            }
            Request::RecordPromises(promises) => {
                election_histories::record_promises(draft, from.id, &promises)
            }
            Request::ReportRepaired(repaired) => disks::hear_repaired(draft, from.id, repaired),
            Request::ReportDamage(damaged) => {
                in_sync::distrust(draft, &self.reports, &mut self.distrusted, from.id, &damaged)
            }
            Request::ReportVerified(verified) => reassignment::hear_verified(draft, from.id, &verified),
            Request::GiveUp(lost) => losses::give_up(draft, from.id, lost),
            Request::ReportUnreadable { found, as_of } => self.unreadable.hear(draft, from, found, as_of),
            Request::ReportDeletions(report) => deletions.push((from.id, report)),
            Request::RecallConfigs(recalled) => admin::recall_configs(draft, from.id, recalled),
            Request::ReportMissingTopic(name) => missing_topics::hear(draft, &name),
            Request::ReportSetAside(files) => losses::hear_set_aside(draft, from.id, files),
            Request::ReportCrampedLog(log) => brokers::note_cramped_log(draft, from.id, log),
            Request::ReportRefusals(refusals) => brokers::note_refusals(draft, from.id, refusals),
            Request::ReportClock(_)
            | Request::ReportHealth(_)
            | Request::ReportOwedCompactions(_)
            | Request::Tiering(_)
            | Request::Register { .. }
            | Request::Claim(_)
            | Request::ReleaseIps(_)
            | Request::ReportHook { .. }
            | Request::ReadIndex(_)
            | Request::UrgentReadIndex(_)
            | Request::Return
            | Request::DiskFull
            | Request::HandOver => {}
        }
    }

    /// Takes as many admin requests as fit the entry. The decision has their answers, and no records.
    fn answer_admins(&mut self, now: Now, image: &Image, draft: &mut Draft) -> Decision {
        let (mut replies, mut deleted_acls, mut reassigned) = (Vec::new(), BTreeMap::new(), Vec::new());
        let mut desk = Desk::new(&self.reports, &self.repair.samples, &mut self.rng);
        while draft.len() < RECORDS_WORTH_A_COMMIT.get()
            && desk.effort < EFFORT_A_DECISION
            && let Some((token, admin, fencing_token)) =
                self.creations.next_admin(now.at, draft.image(), &mut self.inbox)
        {
            let admitted = fencing_token
                .as_ref()
                .map_or(Ok(()), |fencing_token| check_fencing_token(now.at, image, fencing_token, &admin))
                .and_then(|()| self.size_limit.admit(now.at, draft.image(), &admin));
            let moved = if let Admin::Reassign { partition, .. } = admin { Some(partition) } else { None };
            let answer = admitted.and_then(|()| desk.decide(draft, admin, fencing_token.as_ref()));
            reassigned.extend(moved.filter(|_| answer.is_ok()));
            replies.push((token, answer));
            if !desk.deleted_acls.is_empty() {
                deleted_acls.insert(token, std::mem::take(&mut desk.deleted_acls));
            }
        }
        if desk.effort >= EFFORT_A_DECISION {
            self.inbox.postpone_admins(now.at, admin::rest_after(desk.effort));
        }
        replies.extend(self.inbox.take_turned_away());
        desk.close(draft);
        reassigned.into_iter().for_each(|id| self.repair.handle_reassigned(id));

        Decision { replies, deleted_acls, ..Decision::default() }
    }

    /// What nobody has asked for: repairs, balance, and the records that follow from all the others.
    fn keep_house(&mut self, now: Now, draft: &mut Draft) {
        if self.repair.is_due(now.at) {
            if let Some(note) = self.voters_note.take() {
                draft.note(note);
            }
            self.reports.prune(draft.image());
            self.distrusted.prune(draft.image());
            self.repair.survey(draft);
        }
        self.floating.settle(draft);
        self.repair.review_load(now.at, draft.image());
        if draft.len() > 0 {
            self.repair.wake(now.at);
        }
        self.frames.record(draft);
        self.tiers.record(draft);
        self.timelines.review(draft, &mut self.rng);
        self.refill_at = budget::refill(draft);
    }
}
