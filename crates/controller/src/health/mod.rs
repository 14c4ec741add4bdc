//! The policy for brokers that are up, but ill. It reads their [`HealthReport`]s, and nothing else judges them.
//!
//! | Evidence | For | Unless | The broker |
//! |---|---|---|---|
//! | Its peers wait for one answer | 80 ms | machines have lately had hiccups | *lags*: it leaves the ISRs that can spare it |
//! | The same, or its late answers add up | 500 ms | a rack, or too many, are late too | lags |
//! | Its answers stay late | 2.5 s | its load would make any broker slow | is *demoted*: its leaderships move too |
//! | They take 250 ms, after pauses that led up to it | 3 s in all | the same, or the others are not prompt | is demoted |
//! | They queue, as those to it do | 1.25 s | the same | is demoted |
//! | Its own work is late | 3 to 5 s | that of most voters is too | is demoted, or fenced if it answers no client |
//! | It acknowledges no write | 8 s | its followers are as ill | gives way to them (`resignation`) |
//! | Its followers have no link to it | 4 s | no other leader would have one | gives way to them |
//!
//! Neither a stall nor the backlog behind it demotes anybody for lateness (`respite`). The first five are only for speed, and draw on the [`budget`]. A lagging or demoted broker stays live, and each
//! partition does without it if it can. So no number of demotions takes a partition's last leader or its second copy.

mod duties;
mod evidence;
mod respite;

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::failover::{LONG_WAIT, SLOW, STAYS_SLOW};
use shoal_base::{
    BrokerId, HealthReport, Lag, Moment, PartitionId, Sender, Stall, Verdict, Work, long_pause, mark,
};
use shoal_metadata::{Broker, BrokerState, Budget, Image};

pub use self::duties::{can_elect_another, make_way_for_restarted, must_make_way};
use self::evidence::{Evidence, FRESH, LATELY};
use self::respite::Respite;
use crate::brokers;
use crate::budget::{self, Reaction};
use crate::draft::Draft;
use crate::resignation::Resignations;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A queue on a link is no stall, so it need only outlast a short burst, and be this long.
const STAYS_QUEUED: Duration = Duration::from_millis(1250);
const LONG_QUEUE: Duration = Duration::from_millis(500);
/// The longer each answer takes, the fewer there are, and the later they add up to a report of slowness. So the time before that
/// counts too, if the trouble has had no break for this long.
const STAYS_TROUBLED: Duration = LONG_WAIT;
/// We must have seen a stall last this long, and a broker is on time once it has reported none for as long.
const STAYS_STALLED: Duration = LONG_WAIT;

pub struct Health {
    evidence: BTreeMap<BrokerId, Evidence>,
    voters: Vec<BrokerId>,
    /// For every broker, since any may have to feed the one that has stalled.
    respite: Respite,
    /// `None` while all is well.
    review_at: Option<Moment>,
    leaders_reviewed_at: Moment,
}

impl Health {
    pub fn new(now: Moment) -> Self {
        Self {
            evidence: BTreeMap::new(),
            voters: Vec::new(),
            respite: Respite::default(),
            review_at: Some(now),
            leaders_reviewed_at: now,
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.review_at
    }

    /// Returns whether the report is the newest of a live broker.
    pub fn hear(
        &mut self,
        now: Moment,
        image: &Image,
        voters: &[BrokerId],
        from: Sender,
        report: &HealthReport,
    ) -> bool {
        let live = |id, run| image.broker(id).filter(|it| it.incarnation() == run && it.is_live());
        if !live(from.id, from.incarnation).is_some_and(|sender| self.on(now, sender).hear_own(now, report)) {
            return false;
        }
        for &word in &report.peers.late {
            if let Some(peer) = live(word.id, word.incarnation) {
                self.on(now, peer).hear_peer(now, from.id, report.peers.timed, word);
            }
        }
        if let Some(stall) = report.stall.filter(|it| it.work.holds_up_writes()) {
            self.hear_of_stall(
                from.id,
                Moment::START + (now - Moment::START).saturating_sub(stall.oldest_job),
                stall.oldest_job,
            );
        }
        voters.clone_into(&mut self.voters);
        self.review_at = Some(now);
        true
    }

    pub fn hear_of_stall(&mut self, id: BrokerId, began: Moment, lasted: Duration) {
        if let Some(evidence) = self.evidence.get_mut(&id) {
            evidence.respite.hear(began, lasted, true);
            self.respite.hear(began, lasted, false);
        }
    }

    fn on(&mut self, now: Moment, broker: &Broker) -> &mut Evidence {
        if self.evidence.get(&broker.id()).is_none_or(|it| it.incarnation != broker.incarnation()) {
            let mut evidence = Evidence::default();
            evidence.incarnation = broker.incarnation();
            // What our predecessor knew is gone, so the probation begins anew.
            evidence.blamed.note(now, broker.health.broker_state.lag().map(drop));
            self.evidence.insert(broker.id(), evidence);
        }
        let evidence = self.evidence.get_mut(&broker.id()).expect("it was just added");
        evidence.updated_at = now;
        evidence
    }

    /// Returns the brokers that were fenced or demoted. `is_swamped` tells whether a broker has far more than its share
    /// of the load.
    pub fn review(
        &mut self,
        draft: &mut Draft,
        is_swamped: impl Fn(&Draft, BrokerId) -> bool,
    ) -> Vec<BrokerId> {
        let (now, image) = (draft.now(), draft.image().clone());
        if self.review_at.take_if(|at| *at <= now).is_none() {
            return Vec::new();
        }
        for broker in image.brokers().filter(|broker| broker.health.broker_state.lag().is_some()) {
            self.on(now, broker);
        }
        self.evidence.retain(|&id, it| {
            it.weigh(now);
            image.is_current(id, it.incarnation)
                && image.is_live(id)
                && it.matters(now, image.settings().calm_for)
        });
        self.review_at = (!self.evidence.is_empty()).then_some(now + REVIEW_EVERY);

        let (stuck, mut demoted) = self.judge_stalls(draft);
        demoted.extend(self.judge_lateness(draft, is_swamped));
        let mut condemned = brokers::fence(draft, &stuck);
        duties::relieve(draft, &demoted);
        condemned.append(&mut demoted);
        condemned
    }

    /// Goes by what brokers say of their own work. Returns whom to fence, and who was demoted.
    fn judge_stalls(&self, draft: &mut Draft) -> (Vec<Verdict>, Vec<BrokerId>) {
        let (mut stuck, mut demoted) = (Vec::new(), Vec::new());
        for (&id, evidence) in &self.evidence {
            let Some((stall, seen_for)) = evidence.stall(draft.now()) else { continue };
            let mut fence = |why: &str| {
                stuck.push(Verdict { brokers: vec![(id, evidence.incarnation)], evidence: why.to_owned() })
            };
            if stall.work == Work::Address && stall.is_total() {
                fence("its floating address has been gone for 3 s");
            } else if !stall.is_serious() || seen_for < STAYS_STALLED || self.is_common(draft, id, stall) {
            } else if stall.is_total() && id != draft.history.me {
                fence("its data thread has been stuck for 3 s");
            } else if draft
                .image()
                .broker_state(id)
                .is_some_and(|broker_state| broker_state.can_be_demoted_for(stall.work))
            {
                duties::demote_for_stall(draft, id, stall);
                demoted.push(id);
            }
        }
        (stuck, demoted)
    }

    /// The other voters stand for the cluster, since they span its racks and do every kind of work.
    fn is_common(&self, draft: &Draft, id: BrokerId, stall: Stall) -> bool {
        // A shortage of CPU explains no late syncs of another's disk. Nor does a short stall explain a job that has hung
        // for several times as long, and that of a demoted voter has been found to be its own.
        let explains = |other: Stall| {
            (other.work, stall.work) != (Work::DataThread, Work::Wal) && stall.oldest_job < other.lasted * 3
        };
        let is_late = |voter: &BrokerId| {
            !matches!(draft.image().broker_state(*voter), Some(BrokerState::Demoted(_)))
                && self.recent_stall(draft.now(), *voter).is_some_and(explains)
        };
        let others = self.voters.iter().copied().filter(|&voter| voter != id && draft.image().is_live(voter));
        let is_common = 2 * others.clone().filter(is_late).count() >= others.count()
            && !(stall.work == Work::Wal && self.are_followers_on_time(draft, id));
        mark!("controller: a stall that most voters share demotes nobody", if is_common);
        is_common
    }

    /// They sync the same writes as their leader, so shared storage would make them late too.
    fn are_followers_on_time(&self, draft: &Draft, leader: BrokerId) -> bool {
        let led = draft.image().partitions().filter(|(_, partition)| partition.leader == Some(leader));
        let mut followers = led.flat_map(|(_, it)| it.in_sync()).filter(|&it| it != leader).peekable();
        followers.peek().is_some()
            && followers.all(|it| draft.is_serving(it) && self.recent_stall(draft.now(), it).is_none())
    }

    fn recent_stall(&self, now: Moment, id: BrokerId) -> Option<Stall> {
        self.evidence.get(&id)?.earlier_stall.within(now, STAYS_STALLED)
    }

    /// Goes by what brokers say of their peers. Returns who was demoted.
    fn judge_lateness(
        &mut self,
        draft: &mut Draft,
        is_swamped: impl Fn(&Draft, BrokerId) -> bool,
    ) -> Vec<BrokerId> {
        let (now, image) = (draft.now(), draft.image().clone());
        let those = |are: &dyn Fn(&Evidence) -> bool| {
            Vec::from_iter(self.evidence.iter().filter(|(_, it)| are(it)).map(|(&id, _)| id))
        };
        let late = those(&|it| it.late.within(now, 2 * FRESH).is_some());
        let late_or_paused =
            those(&|it| it.late.within(now, LATELY).or(it.paused.within(now, FRESH)).is_some());
        let queued = those(&|it| it.has_queue.within(now, LATELY).is_some());
        let reacts = image.settings().sideline_slow_brokers;
        let is_pause_enough = self.is_pause_enough(draft);
        let tolerated = image.settings().tolerated_wait;
        let is_long = |lag: Lag| lag.took >= long_pause(tolerated) && lag.others_took <= tolerated;
        let mut demoted = Vec::new();
        for (&id, evidence) in &mut self.evidence {
            let broker = image.broker(id).expect("evidence is of live brokers");
            let broker_state = broker.health.broker_state;
            let pause = evidence
                .paused
                .within(now, FRESH)
                .filter(|_| reacts && !has_common_cause(&image, &late_or_paused, broker));
            // A broker that was late a moment before the others gets its copies back. One that was demoted stays out.
            let blame = evidence.late.within(now, FRESH).filter(|_| reacts);
            let blame =
                blame.filter(|_| broker_state.is_demoted() || !has_common_cause(&image, &late, broker));
            if blame.is_some() {
                evidence.blame();
            }
            match (broker_state, blame, pause) {
                (BrokerState::Serving, Some(lag), _) => duties::sideline(draft, id, lag),
                // A controller reads of its own pause only when that is over.
                (BrokerState::Serving, None, Some(lag))
                    if is_pause_enough && is_long(lag) && id != draft.history.me =>
                {
                    mark!("controller: a pause is taken for a stall");
                    duties::sideline(draft, id, lag)
                }
                (BrokerState::Lagging(_), Some(lag), _) => {
                    let has_narrow_link = lag.took >= LONG_QUEUE
                        && lag.is_alone()
                        && evidence.troubled_for(now) >= Some(STAYS_QUEUED)
                        && queued.contains(&id)
                        && !has_common_cause(&image, &queued, broker);
                    let crawls = lag.took >= SLOW
                        && is_long(lag)
                        && evidence.slow_for(now).is_some()
                        && evidence.troubled_for(now) >= Some(STAYS_TROUBLED);
                    let is_slow = has_narrow_link || crawls || evidence.slow_for(now) >= Some(STAYS_SLOW);
                    let has_respite = evidence.respite.lasts(now) || self.respite.lasts(now);
                    mark!("controller: slowness after a stall demotes nobody", if is_slow && has_respite);
                    if is_slow
                        && !has_respite
                        && duties::would_demotion_help(draft, id)
                        && !is_swamped(draft, id)
                        && budget::spend(draft, Reaction::Demotion { is_controller: id == draft.history.me })
                    {
                        mark!("controller: a broker is demoted for being slower than its peers");
                        draft.set_broker_state(
                            id,
                            BrokerState::Slow(lag),
                            format!("too slow at answering its peers ({lag})"),
                        );
                        demoted.push(id);
                    }
                }
                (BrokerState::Lagging(_) | BrokerState::Slow(_), None, None) => {
                    let probation = broker.health.probation().max(2 * evidence.longest_gap);
                    if evidence.blamed.within(now, probation).is_none() && evidence.stall(now).is_none() {
                        duties::readmit(draft, id);
                    }
                }
                _ => {}
            }
        }
        demoted
    }

    /// A stall looks like a hiccup until it has outlasted one. So a pause draws a reaction only where hiccups are rare, and
    /// most of the budget is kept for surer evidence.
    fn is_pause_enough(&self, draft: &Draft) -> bool {
        let (now, image) = (draft.now(), draft.image());
        let hiccups =
            self.evidence.values().filter_map(|it| it.hiccup.within(now, image.settings().calm_for));
        draft.age() >= image.settings().calm_for
            && 10 * hiccups.count() < image.brokers().count()
            && image.budget().spent < Budget::WHOLE / 3
    }

    /// Replaces the leaders that cannot get writes acknowledged. Returns the copies that have long been cut off from theirs.
    pub fn review_leaders(
        &mut self,
        draft: &mut Draft,
        resignations: &mut Resignations,
    ) -> Vec<(PartitionId, BrokerId)> {
        // Either may pass over every partition.
        if draft.now() - self.leaders_reviewed_at < REVIEW_EVERY {
            return Vec::new();
        }
        self.leaders_reviewed_at = draft.now();
        self.replace_failing_leaders(draft, resignations);
        resignations.replace_lost_leaders(draft)
    }

    /// Whether its own batches queue, so that it would lead no better.
    fn is_full(&self, now: Moment, id: BrokerId) -> bool {
        self.evidence.get(&id).is_some_and(|it| it.has_queue.within(now, LATELY).is_some())
    }

    /// A leader that acknowledges no write gives way where that would help, even if it could not be demoted.
    fn replace_failing_leaders(&self, draft: &mut Draft, resignations: &mut Resignations) {
        let now = draft.now();
        let is_at_fault = |it: &Evidence| {
            it.stall(now).is_some_and(|(stall, _)| stall.work.holds_up_writes())
                || it.late.within(now, LATELY).is_some_and(|lag| lag.is_alone())
        };
        let failing =
            self.evidence.iter().filter(|(_, it)| it.fails_writes.within(now, LATELY) == Some(true));
        let mut led =
            BTreeMap::from_iter(failing.filter(|(_, it)| is_at_fault(it)).map(|(&id, _)| (id, Vec::new())));
        if led.is_empty() {
            return;
        }
        for (id, partition) in draft.image().partitions() {
            let is_no_obstacle = |broker| {
                Some(broker) == partition.leader
                    || draft.is_demoted(broker)
                    || self.recent_stall(now, broker).is_none() && !self.is_full(now, broker)
            };
            if let Some(led) = partition.leader.and_then(|leader| led.get_mut(&leader))
                && partition.in_sync().all(is_no_obstacle)
            {
                led.push((id, partition.epoch));
            }
        }
        led.into_iter().for_each(|(leader, led)| resignations.hear(draft, leader, &led));
    }
}

/// Whether more brokers are late than may be out, or all of this one's rack.
fn has_common_cause(image: &Image, late: &[BrokerId], broker: &Broker) -> bool {
    let are_too_many = late.len() > image.most_sidelined();
    mark!("controller: too many brokers are slow to blame any", if are_too_many);
    let rack = || image.brokers().filter(|it| it.is_live() && it.rack() == broker.rack());
    are_too_many || rack().count() > 1 && rack().all(|it| late.contains(&it.id()))
}
