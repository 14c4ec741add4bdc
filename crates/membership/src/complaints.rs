//! Weighing what brokers say of a peer that is slower than their others.
//!
//! Every voter hears every complaint and keeps the same account, so a controller that is itself the slow one is
//! replaced by one that already holds the evidence. Three rules keep the cluster calm:
//!
//! - One broker's word is not enough, and a lagging broker's counts for nothing, since the fault may be its own.
//! - When more brokers are accused at once than may be out, the cause is a common one, and nobody is blamed.
//! - Slowness that appears just as another broker is relieved, and cured by it, has moved with the load.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Complaint, Grievance, Incarnation, Lag, Moment, Promptness, Sender, Work, mark};
use shoal_metadata::{Broker, Duty, Image};

use crate::Output;
use crate::timing::{is_due, ms};

/// Complaints of overdue answers agree if they come this close together.
const OVERDUE_AGREES: Duration = ms(150);
/// Slowness is counted in slots as long as the periods that brokers judge. The last 64 are remembered.
const SLOT: Duration = ms(500);
/// A broker lags once it was slow in 3 of the last 4 slots.
const LAGS: Bar = Bar { slow: 3, of_last: 4 };
/// It stays slow if it clears either of these: the first has outlasted a stall of 2 s, and the second finds stutters.
const STAYS_SLOW: [Bar; 2] = [Bar { slow: 8, of_last: 10 }, Bar { slow: 12, of_last: 64 }];
/// Where all brokers have slow moments, some have more by chance. So a bar is raised by the usual number of slow
/// slots, and by its square root times this and the square root of the bar's length.
const ALLOWANCE_FOR_CHANCE: f64 = 0.7;
/// A spell of slowness ends after a gap this long.
const SPELL_ENDS: Duration = ms(8000);

/// How long a lagging broker must draw no complaints. It doubles with each relapse.
const PROBATION: Duration = ms(1000);
const MOST_DOUBLINGS: u32 = 4;
const RELAPSES_FORGOTTEN: Duration = Duration::from_secs(30);

/// A spell that begins this soon after another broker's demotion may have come with its partitions.
const INHERITED_WITHIN: Duration = Duration::from_secs(5);
/// It may also be chance, so the benefit of the doubt ends.
const INHERITED_LASTS: Duration = Duration::from_secs(300);

/// A controller that lags gets this long to put that on record itself, before the other voters replace it.
const CONTROLLER_GRACE: Duration = ms(10);
const REPEAT: Duration = ms(100);

#[derive(Clone, Copy)]
struct Bar {
    slow: u32,
    of_last: u32,
}

#[derive(Default)]
pub struct Complaints {
    cases: BTreeMap<BrokerId, Case>,
    /// `None` while there is no case.
    review_at: Option<Moment>,
    /// Since when the controller has been overdue without recording it.
    controller_overdue_since: Option<Moment>,
}

/// All that is known against one run of one broker.
struct Case {
    incarnation: Incarnation,
    /// The last complaint of each kind from each peer.
    heard: Vec<(BrokerId, Moment, Complaint)>,
    /// When enough peers last agreed that it was overdue, and on anything, with the median of their evidence.
    overdue_at: Option<Moment>,
    agreed: Option<(Moment, Lag)>,
    /// A bit for each slot in which enough peers found it slow. The lowest bit is that of `slow_at`.
    slow_slots: u64,
    slow_at: Option<Moment>,
    spell_began: Moment,
    /// Since when the image has shown it lagging, and when it last stopped doing so.
    lagging_since: Option<Moment>,
    cleared_at: Option<Moment>,
    relapses: u32,
    is_demoted: bool,
    demoted_at: Option<Moment>,
}

impl Case {
    fn new(now: Moment, incarnation: Incarnation) -> Self {
        let (overdue_at, slow_at, lagging_since, cleared_at, demoted_at) = Default::default();
        Self {
            incarnation,
            heard: Vec::new(),
            overdue_at,
            agreed: None,
            slow_slots: 0,
            slow_at,
            spell_began: now,
            lagging_since,
            cleared_at,
            relapses: 0,
            is_demoted: false,
            demoted_at,
        }
    }

    /// Returns whether enough peers now agree: two, and a third of those that can be expected to time the broker.
    fn hear(&mut self, now: Moment, from: BrokerId, complaint: Complaint) -> bool {
        let grievance = complaint.grievance;
        self.heard.retain(|&(peer, at, it)| now - at < SLOT && (peer, it.grievance) != (from, grievance));
        self.heard.push((from, now, complaint));
        let agrees = |&&(_, at, it): &&(_, Moment, Complaint)| {
            it.grievance == grievance && (grievance == Grievance::Slow || now - at < OVERDUE_AGREES)
        };
        let mut agreeing: Vec<_> = self.heard.iter().filter(agrees).map(|&(.., it)| it).collect();
        let peers = agreeing.iter().map(|it| it.peers).min().unwrap_or(0);
        if agreeing.len() < peers.div_ceil(3).max(2) {
            return false;
        }
        agreeing.sort_unstable_by_key(|it| it.lag.took);
        self.agreed = Some((now, agreeing[agreeing.len() / 2].lag));
        match grievance {
            Grievance::Overdue => self.overdue_at = Some(now),
            Grievance::Slow => {
                if is_due(self.slow_at, SPELL_ENDS, now) {
                    self.spell_began = now;
                }
                (self.slow_slots, self.slow_at) = (self.slots(now) | 1, Some(now));
            }
        }
        true
    }

    /// The slow slots, with the present one as the lowest bit.
    fn slots(&self, now: Moment) -> u64 {
        let number = |at: Moment| (at - Moment::START).as_millis() / SLOT.as_millis();
        self.slow_at.map_or(0, |at| self.slow_slots.unbounded_shl((number(now) - number(at)).min(64) as u32))
    }

    fn slow_in_last(&self, now: Moment, slots: u32) -> u32 {
        (self.slots(now) << (u64::BITS - slots)).count_ones()
    }

    fn is_accused_within(&self, now: Moment, time: Duration) -> bool {
        self.agreed.is_some_and(|(at, _)| now - at < time)
    }

    fn follow_record(&mut self, now: Moment, broker: &Broker) {
        match (self.lagging_since, broker.lagging) {
            (None, Some(_)) => {
                let is_relapse = !is_due(self.cleared_at, RELAPSES_FORGOTTEN, now);
                self.relapses = if is_relapse { MOST_DOUBLINGS.min(self.relapses + 1) } else { 0 };
                self.lagging_since = Some(now);
            }
            (Some(_), None) => (self.lagging_since, self.cleared_at) = (None, Some(now)),
            _ => {}
        }
        let was_demoted =
            std::mem::replace(&mut self.is_demoted, broker.duty == Duty::Demoted(Work::Answering));
        if self.is_demoted && !was_demoted {
            self.demoted_at = Some(now);
        } else if was_demoted && !self.is_demoted {
            self.slow_slots = 0;
        }
    }

    fn has_served_probation(&self, now: Moment) -> bool {
        let probation = PROBATION * (1 << self.relapses);
        self.lagging_since.is_some_and(|since| now - since >= probation)
            && !self.is_accused_within(now, probation)
    }

    fn can_be_forgotten(&self, now: Moment) -> bool {
        self.lagging_since.is_none()
            && !self.is_demoted
            && self.slots(now) == 0
            && self.heard.last().is_none_or(|&(_, at, _)| now - at >= 2 * SLOT)
            && is_due(self.cleared_at, RELAPSES_FORGOTTEN, now)
            && is_due(self.demoted_at, INHERITED_LASTS, now)
    }
}

impl Complaints {
    pub fn handle_image(&mut self, now: Moment, image: &Image) {
        self.cases.retain(|&id, case| image.is_current(id, case.incarnation));
        for broker in image.brokers() {
            if broker.lagging.is_some() || self.cases.contains_key(&broker.id()) {
                self.case(now, broker.id(), broker.incarnation()).follow_record(now, broker);
                self.review_at = Some(now);
            }
        }
    }

    pub fn hear(&mut self, now: Moment, image: &Image, from: Sender, complaints: &[Complaint]) {
        let is_credible = image.broker(from.id).is_some_and(|it| it.is_live() && !it.is_sidelined());
        for &complaint in complaints.iter().filter(|_| is_credible && image.settings().sideline_slow_brokers)
        {
            let Some(accused) = image.broker(complaint.about) else { continue };
            if accused.incarnation() == complaint.incarnation && accused.is_live() {
                let is_agreed =
                    self.case(now, accused.id(), complaint.incarnation).hear(now, from.id, complaint);
                let is_news = is_agreed && accused.lagging.is_none();
                self.review_at = Some(if is_news { now } else { self.review_at.unwrap_or(now + REPEAT) });
            }
        }
    }

    fn case(&mut self, now: Moment, id: BrokerId, incarnation: Incarnation) -> &mut Case {
        self.cases.entry(id).or_insert_with(|| Case::new(now, incarnation))
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.review_at
    }

    /// At the controller this gives the findings that the image does not show yet. At another voter it calls for an
    /// election if the controller is overdue. `may_blame` is false for a broker that another rule is dealing with.
    pub fn poll(
        &mut self,
        now: Moment,
        image: &Image,
        (me, controller): (BrokerId, Option<BrokerId>),
        may_blame: impl Fn(BrokerId, Promptness) -> bool,
    ) -> Option<Output> {
        self.review_at.take_if(|at| *at <= now)?;
        self.cases.retain(|_, case| !case.can_be_forgotten(now));
        self.review_at = (!self.cases.is_empty()).then_some(now + REPEAT);

        let accused =
            self.cases.iter().filter(|&(&id, it)| image.is_live(id) && it.is_accused_within(now, 2 * SLOT));
        let is_common_cause = accused.count() > image.most_sidelined();
        mark!("membership: too many brokers are slow to blame any", if is_common_cause);
        let judge = |(&id, case): (&BrokerId, &Case)| {
            let broker = image.broker(id)?;
            let finding = self.judge(now, image, broker, case)?;
            let stands = finding == Promptness::Prompt || !is_common_cause && may_blame(id, finding);
            stands.then(|| (broker.registration.sender(), finding))
        };
        let findings: Vec<_> = self.cases.iter().filter_map(judge).collect();
        if controller == Some(me) {
            return (!findings.is_empty()).then_some(Output::Promptness(findings));
        }

        let lags =
            |id| findings.iter().any(|&(it, found)| it.id == id && matches!(found, Promptness::Lagging(_)));
        let Some(controller) = controller.filter(|&id| lags(id) && image.can_sideline(id)) else {
            self.controller_overdue_since = None;
            return None;
        };
        let replace_at = *self.controller_overdue_since.get_or_insert(now) + CONTROLLER_GRACE;
        if now < replace_at {
            self.review_at = Some(replace_at);
            return None;
        }
        mark!("membership: a controller that lags is replaced");
        Some(Output::Lost(controller))
    }

    /// `None` if the record is right as it is.
    fn judge(&self, now: Moment, image: &Image, broker: &Broker, case: &Case) -> Option<Promptness> {
        if case.has_served_probation(now) {
            return Some(Promptness::Prompt);
        }
        let (_, lag) = case.agreed.filter(|_| broker.is_live())?;
        let is_slow_now = !is_due(case.slow_at, SLOT, now);
        let stays_slow =
            is_slow_now && STAYS_SLOW.into_iter().any(|bar| self.stands_out(now, image, case, bar));
        if stays_slow
            && broker.duty == Duty::Serving
            && broker.lagging.is_some()
            && !self.has_inherited(now, case)
        {
            return Some(Promptness::StaysSlow { lag, lasted: now - case.spell_began });
        }
        let lags = stays_slow
            || is_slow_now && self.stands_out(now, image, case, LAGS)
            || !is_due(case.overdue_at, OVERDUE_AGREES, now);
        (lags && broker.lagging.is_none()).then_some(Promptness::Lagging(lag))
    }

    /// Whether it was slow far more often than is usual here. The worst few brokers do not set that standard.
    fn stands_out(&self, now: Moment, image: &Image, case: &Case, bar: Bar) -> bool {
        let mut counts: Vec<_> = self.cases.values().map(|it| it.slow_in_last(now, bar.of_last)).collect();
        counts.sort_unstable();
        let (live, worst) = (image.brokers().filter(|it| it.is_live()).count(), image.most_sidelined());
        let usual = f64::from(counts.iter().rev().skip(worst).sum::<u32>()) / (live - worst) as f64;
        let by_chance = usual + ALLOWANCE_FOR_CHANCE * (usual * f64::from(bar.of_last)).sqrt();
        case.slow_in_last(now, bar.of_last) >= bar.slow + by_chance as u32
    }

    /// Whether it turned slow on taking over from a broker that has been well since it was relieved.
    fn has_inherited(&self, now: Moment, heir: &Case) -> bool {
        let was_cured_by_relief = |other: &Case| {
            let is_in_time = |at| at <= heir.spell_began && heir.spell_began - at < INHERITED_WITHIN;
            other.demoted_at.is_some_and(|at| is_in_time(at) && now - at < INHERITED_LASTS)
                && !other.is_accused_within(now, 2 * SLOT)
        };
        self.cases.values().any(was_cured_by_relief)
    }
}
