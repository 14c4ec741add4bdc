//! Self-repair: a survey compares the image with how it should be, and takes a bounded step towards that.
//!
//! There is no plan to keep or to hand on. A survey follows every change, and every wait that runs out; a
//! cluster at rest has none.

mod balance;
mod forecast;
mod leaders;
mod load;
mod mover;
mod recall;
mod room;

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, PartitionId, Sender, Threshold, earliest, threshold};
use shoal_metadata::{Broker, BrokerHealth, BrokerState, Image, Record, Task, UsageReport};

use self::leaders::PreferredElection;
use self::load::LoadBalancer;
pub use self::load::{LoadMoves, Samples};
use self::mover::Mover;
use self::recall::Recall;
pub use self::room::Room;
use crate::draft::Draft;
use crate::words;

/// The pause between surveys grows with their cost, so that they take a small share of the controller's time.
const PAUSE: Duration = Duration::from_millis(250);
const PAUSE_PER_PARTITION: Duration = Duration::from_micros(5);
/// A survey gives way to a verdict in steps, and not for ever: a rack may stay silent to the controller alone.
const GIVE_WAY: Duration = Duration::from_millis(50);
const LONGEST_GIVING_WAY: Duration = Duration::from_secs(2);
/// How long a broker must have served before it is given anything.
const STEADY_AFTER: Threshold<Duration> = threshold!(
    "controller: time before a broker is steady",
    Duration::from_secs(3),
    Duration::from_millis(300)
);
/// How long a drained broker must have been down to be forgotten. A mere restart leaves it draining.
const FORGET_AFTER: Threshold<Duration> = threshold!(
    "controller: time before a drained broker is forgotten",
    Duration::from_secs(30),
    Duration::from_millis(300)
);

pub struct Repair {
    due: Option<Moment>,
    pause: Duration,
    giving_way_since: Option<Moment>,
    preferred_election: PreferredElection,
    recall: Recall,
    pub samples: Samples,
    pub load: LoadBalancer,
    /// What events have already told, so that each repair is told of once as it begins and once as it ends.
    told_lost: BTreeSet<BrokerId>,
    told_empty: BTreeSet<BrokerId>,
    copies_moved: usize,
}

/// Tells whether waits are over, and remembers when the next one will be.
struct Alarm {
    now: Moment,
    next: Option<Moment>,
}

impl Alarm {
    fn has_passed(&mut self, at: Moment) -> bool {
        if self.now < at {
            self.next = earliest([self.next, Some(at)]);
        }
        self.now >= at
    }

    /// Whether the broker's health has been what it is for this long.
    fn has_lasted(&mut self, draft: &Draft, broker: &Broker, wait: Duration) -> bool {
        self.has_passed(draft.history.unchanged_for(broker, wait))
    }

    /// A new controller waits too, since after a blackout the brokers on record only look well.
    fn is_steady(&mut self, draft: &Draft, broker: &Broker, task: Task) -> bool {
        broker.may(task)
            && self.has_lasted(draft, broker, STEADY_AFTER.get())
            && self.has_passed(draft.history.term_began + STEADY_AFTER.get())
    }
}

impl Repair {
    pub fn new(now: Moment) -> Self {
        let (preferred_election, recall, samples, load, told_lost, told_empty) = Default::default();
        let due = Some(now + PAUSE);
        Self {
            due,
            pause: PAUSE,
            giving_way_since: None,
            preferred_election,
            recall,
            samples,
            load,
            told_lost,
            told_empty,
            copies_moved: 0,
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.due, self.load.deadline()])
    }

    pub fn is_due(&self, now: Moment) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    /// Something has changed.
    pub fn wake(&mut self, now: Moment) {
        self.due = earliest([self.due, Some(now + self.pause)]);
    }

    pub fn give_way(&mut self, now: Moment) {
        // Nothing urgent follows from a review of the load, so it can wait for as long as it takes.
        self.load.postpone_review(now + GIVE_WAY);
        if self.is_due(now) && now - *self.giving_way_since.get_or_insert(now) < LONGEST_GIVING_WAY {
            self.due = Some(now + GIVE_WAY);
        }
    }

    pub fn handle_usage(&mut self, now: Moment, image: &Image, from: Sender, report: &UsageReport) {
        if image.is_current(from.id, from.incarnation) {
            self.load.handle_report(now, image, report);
            if self.samples.add(now, image, from, report) {
                self.wake(now);
            }
        }
    }

    /// The broker has long failed to reach this partition's leader.
    pub fn handle_cut_off(&mut self, now: Moment, id: PartitionId, broker: BrokerId) {
        self.recall.handle_cut_off(now, id, broker);
        self.wake(now);
    }

    pub fn handle_reassigned(&mut self, id: PartitionId) {
        self.recall.handle_reassigned(id);
    }

    pub fn is_swamped(&self, now: Moment, image: &Image, id: BrokerId) -> bool {
        load::is_swamped(now, image, &self.samples, id)
    }

    pub fn review_load(&mut self, now: Moment, image: &Image) {
        if self.load.review(now, image, &mut self.samples) {
            self.wake(now);
        }
    }

    pub fn survey(&mut self, draft: &mut Draft) {
        self.giving_way_since = None;
        let now = draft.now();
        let mut alarm = Alarm { now, next: None };
        end_hold_downs(draft, &mut alarm);
        self.move_copies(draft, &mut alarm);
        leaders::leave_maintenance(draft);
        self.preferred_election.step(draft, &mut alarm);
        self.dismiss_drained(draft, &mut alarm);

        let partitions = draft.image().partition_count();
        self.pause = PAUSE + PAUSE_PER_PARTITION * partitions as u32;
        self.due = alarm.next.map(|next| next.max(now + self.pause));
    }

    fn move_copies(&mut self, draft: &mut Draft, alarm: &mut Alarm) {
        let image = draft.image().clone();
        let wait = image.settings().rebuild_after;
        // One that lags, and is still held down after a demotion, is not demoted again.
        let is_out = |it: &Broker| match it.health.broker_state {
            BrokerState::Lagging(_) => !it.health.hold_down.is_zero(),
            broker_state => !broker_state.is_live() || broker_state.is_demoted(),
        };
        let out = image.brokers().filter(|broker| !broker.draining && is_out(broker));
        let lost = out.filter(|broker| alarm.has_lasted(draft, broker, wait));
        let lost: BTreeSet<_> = lost.map(Broker::id).collect();
        let news: Vec<_> = lost.difference(&self.told_lost).copied().collect();
        if !news.is_empty() {
            let state = if news.iter().any(|&id| image.is_live(id)) { "out of service" } else { "down" };
            let (news, wait) = (words::brokers(&news), wait.as_secs());
            draft.note_trouble(format!(
                "{news} {state} for over {wait} s; copies are rebuilt wherever racks allow"
            ));
        }

        self.samples.prune(&image);
        let mut mover = Mover::new(&image, Room::of(&image, &self.samples), |broker| {
            alarm.is_steady(draft, broker, Task::FillGap)
        });
        mover.shunned = self.recall.shunned(draft.now());
        mover.evacuate(draft, &lost);
        mover.make_way_for_maintenance(draft);
        mover.relieve(draft);
        mover.widen_narrow_topics(draft);
        let called_off = self.recall.step(draft, &mut mover, &lost);
        mover.leave_out_the_held_down();
        let mut veto = self.load.step(draft, &mut mover, &self.samples, alarm);
        let (forced, has_newcomer) = (mover.begun(), mover.has_newcomer());
        if image.settings().balance_copies {
            balance::step(&mut mover, draft, &mut veto);
        }
        if mover.begun() > forced {
            if has_newcomer {
                self.load.note_growth(draft.now());
            }
            if self.copies_moved == 0 {
                draft.note("copies are uneven over brokers or racks, and are being moved".to_owned());
            }
        }
        forecast::review(draft, &mover);
        self.copies_moved = (self.copies_moved + mover.begun()).saturating_sub(called_off);
        if self.copies_moved > 0 && mover.is_idle() {
            draft
                .note(format!("finished moving {}", words::count(mem::take(&mut self.copies_moved), "copy")));
        }
        self.told_lost = lost;
    }

    fn dismiss_drained(&mut self, draft: &mut Draft, alarm: &mut Alarm) {
        let image = draft.image().clone();
        let mut empty: BTreeSet<_> =
            image.brokers().filter(|broker| broker.draining).map(Broker::id).collect();
        if !empty.is_empty() {
            image
                .partitions()
                .flat_map(|(_, partition)| partition.brokers())
                .for_each(|id| _ = empty.remove(&id));
        }
        for broker in image.brokers().filter(|broker| empty.contains(&broker.id())) {
            let id = broker.id();
            if !broker.is_live() && alarm.has_lasted(draft, broker, FORGET_AFTER.get()) {
                draft.push(Record::BrokerRemoved(id));
                draft.push(Record::DiskDrained(id, broker.registration.disk_id()));
                crate::names::excuse_removed(draft, broker);
                draft.note(format!("broker {id} removed: it is drained and down"));
            } else if broker.is_live() && !self.told_empty.contains(&id) {
                draft.note(format!("broker {id} is drained, and can be stopped for good"));
            }
        }
        self.told_empty = empty;
    }
}

fn end_hold_downs(draft: &mut Draft, alarm: &mut Alarm) {
    let image = draft.image().clone();
    for broker in image.brokers().filter(|broker| broker.health.broker_state == BrokerState::Serving) {
        let wait = broker.health.hold_down;
        if !wait.is_zero() && alarm.has_lasted(draft, broker, wait) {
            draft
                .set_health(broker.id(), BrokerHealth { hold_down: Duration::ZERO, ..broker.health.clone() });
        }
    }
}
