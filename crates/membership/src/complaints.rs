//! Weighing what brokers say of a peer that keeps their writers waiting.
//!
//! Each broker measures that harm itself, and complains only once it is great enough. What is left for the voters is to
//! say who is to blame, and every voter keeps the same account so that a new controller has it at hand.
//!
//! - One broker's word is not enough, since the fault may be its own.
//! - A wait that the accused's own clients explain is not held against it. They would follow its partitions anywhere.
//! - When a whole rack is accused, or more brokers than may be out, the cause is a common one and nobody is blamed.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Complaint, Grievance, Incarnation, Lag, Moment, Sender, Verdict, mark};
use shoal_metadata::{Broker, Duty, Image};

use crate::timing::ms;

/// Complaints agree if they come this close together. Lost packets make each peer wait at a different moment.
const AGREE_WITHIN: Duration = ms(2000);
/// For how long an accusation stands.
const FRESH: Duration = ms(500);
/// A broker is demoted once it has been accused of slowness for this long. With the time that the harm takes to add
/// up to a first complaint, that clearly outlasts a stall of 2 s.
const STAYS_SLOW: Duration = ms(2500);
/// A spell of slowness ends after a gap this long.
const SPELL_ENDS: Duration = ms(5000);
/// Accusations that come this close together are of one trouble, which has not passed just because it pauses.
const RELAPSE_WITHIN: Duration = ms(8000);
const REPEAT: Duration = ms(100);

#[derive(Default)]
pub struct Complaints {
    cases: BTreeMap<BrokerId, Case>,
    /// When each broker last said that clients keep it busy, and for how much of a second.
    pleas: BTreeMap<BrokerId, (Moment, Duration)>,
    /// `None` while there is no case.
    review_at: Option<Moment>,
}

/// All that is known against one run of one broker.
#[derive(Default)]
struct Case {
    incarnation: Incarnation,
    /// The recent complaints, one of each kind from each peer.
    heard: Vec<(BrokerId, Moment, Complaint)>,
    /// When enough peers last agreed, with the median of their evidence.
    accused: Option<(Moment, Lag)>,
    /// The longest that this trouble has paused, only to come back.
    longest_pause: Duration,
    /// The first and the last time in this spell that they agreed on slowness, as opposed to one overdue answer.
    spell: Option<(Moment, Moment)>,
    /// The broker's probation counts from here.
    blamed_at: Moment,
}

impl Case {
    /// Returns whether enough peers now agree: two, and a third of those that can be expected to time the broker.
    fn hear(&mut self, now: Moment, from: BrokerId, complaint: Complaint) -> bool {
        let grievance = complaint.grievance;
        self.heard
            .retain(|&(peer, at, it)| now - at < AGREE_WITHIN && (peer, it.grievance) != (from, grievance));
        self.heard.push((from, now, complaint));
        let mut agreeing: Vec<_> =
            self.heard.iter().map(|&(.., it)| it).filter(|it| it.grievance == grievance).collect();
        let peers = agreeing.iter().map(|it| it.peers).min().unwrap_or(0);
        if agreeing.len() < peers.div_ceil(3).max(2) {
            return false;
        }
        agreeing.sort_unstable_by_key(|it| it.lag.took);
        if let Some((before, _)) = self.accused.replace((now, agreeing[agreeing.len() / 2].lag)) {
            let pause = now - before;
            self.longest_pause =
                if pause < RELAPSE_WITHIN { self.longest_pause.max(pause) } else { Duration::ZERO };
        }
        if grievance == Grievance::Slow {
            let going_on = self.spell.filter(|&(_, last)| now - last < SPELL_ENDS);
            self.spell = Some((going_on.map_or(now, |(first, _)| first), now));
        }
        true
    }

    fn is_accused_within(&self, now: Moment, time: Duration) -> bool {
        self.accused.is_some_and(|(at, _)| now - at < time)
    }

    /// `None` if the record is right as it is.
    fn judge(&mut self, now: Moment, broker: &Broker, has_common_cause: bool) -> Option<Verdict> {
        let (who, duty) = (broker.registration.sender(), broker.health.duty);
        let accusation = self.accused.filter(|&(at, _)| now - at < FRESH);
        // A broker that was accused a moment before the others gets its copies back. One that was demoted stays out.
        let Some((at, lag)) = accusation.filter(|_| !has_common_cause || duty.is_demoted()) else {
            let probation = broker.health.probation().max(2 * self.longest_pause);
            let is_cured = duty.lag().is_some() && now - self.blamed_at >= probation;
            return is_cured.then_some(Verdict::Prompt(who));
        };
        self.blamed_at = at;
        let stays_slow =
            self.spell.is_some_and(|(first, last)| last - first >= STAYS_SLOW && now - last < FRESH);
        match duty {
            Duty::Serving => Some(Verdict::Lagging(who, lag)),
            // A leader goes by the record when it asks whether a drought is its own fault.
            Duty::Lagging(known) if lag.is_alone() && !known.is_alone() => Some(Verdict::Lagging(who, lag)),
            Duty::Lagging(_) if stays_slow => Some(Verdict::Slow(who, lag)),
            _ => None,
        }
    }
}

impl Complaints {
    /// A broker that is out on record needs a case even if nobody complains, so that its probation can end.
    pub fn handle_image(&mut self, now: Moment, image: &Image) {
        self.cases.retain(|&id, case| image.is_current(id, case.incarnation));
        self.pleas.retain(|_, &mut (at, _)| now - at < AGREE_WITHIN);
        for broker in image.brokers().filter(|broker| broker.health.duty.lag().is_some()) {
            self.case(now, broker);
        }
    }

    pub fn hear(&mut self, now: Moment, image: &Image, from: Sender, complaints: &[Complaint]) {
        if !image.is_live(from.id) || !image.settings().sideline_slow_brokers {
            return;
        }
        for &complaint in complaints {
            let accused = image.broker(complaint.about);
            if let Some(accused) =
                accused.filter(|it| it.incarnation() == complaint.incarnation && it.is_live())
                && !self.is_explained(now, &complaint)
                && self.case(now, accused).hear(now, from.id, complaint)
                && accused.health.duty == Duty::Serving
            {
                self.review_at = Some(now);
            }
        }
    }

    pub fn hear_plea(&mut self, now: Moment, image: &Image, from: Sender, time: Duration) {
        if image.is_current(from.id, from.incarnation) {
            self.pleas.insert(from.id, (now, time));
        }
    }

    /// A plea counts processor time, and a machine that is short of cores takes longer than that.
    fn is_explained(&self, now: Moment, complaint: &Complaint) -> bool {
        let plea = self.pleas.get(&complaint.about);
        plea.is_some_and(|&(at, time)| now - at < AGREE_WITHIN && complaint.lag.took / 2 <= time)
    }

    fn case(&mut self, now: Moment, broker: &Broker) -> &mut Case {
        self.review_at.get_or_insert(now + REPEAT);
        let incarnation = broker.incarnation();
        let new = || Case { incarnation, blamed_at: now, ..Case::default() };
        self.cases.entry(broker.id()).or_insert_with(new)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.review_at
    }

    /// Returns the findings that the image does not show yet.
    pub fn poll(&mut self, now: Moment, image: &Image) -> Vec<Verdict> {
        if self.review_at.take_if(|at| *at <= now).is_none() {
            return Vec::new();
        }
        let is_out = |id| image.duty(id).and_then(Duty::lag).is_some();
        self.cases.retain(|&id, case| {
            is_out(id) || case.heard.last().is_some_and(|&(_, at, _)| now - at < RELAPSE_WITHIN)
        });
        self.review_at = (!self.cases.is_empty()).then_some(now + REPEAT);

        let accused = self.cases.iter().filter(|(_, case)| case.is_accused_within(now, 2 * FRESH));
        let accused: Vec<_> = accused.map(|(&id, _)| id).filter(|&id| image.is_live(id)).collect();
        let are_too_many = accused.len() > image.most_sidelined();
        mark!("membership: too many brokers are slow to blame any", if are_too_many);
        let is_rack_accused = |rack| {
            let members = || image.brokers().filter(|it| it.is_live() && it.rack() == rack);
            accused.len() > 1 && members().count() > 1 && members().all(|it| accused.contains(&it.id()))
        };
        let judge = |(&id, case): (&BrokerId, &mut Case)| {
            let broker = image.broker(id)?;
            case.judge(now, broker, are_too_many || is_rack_accused(broker.rack()))
        };
        self.cases.iter_mut().filter_map(judge).collect()
    }
}
