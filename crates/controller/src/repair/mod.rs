//! Self-repair: a survey compares the image with how it should be, and takes a bounded step towards that.
//!
//! There is no plan to keep or to hand on. A survey follows every change, and every wait that runs out; a
//! cluster at rest has none.

mod balance;
mod leaders;
mod load;
mod mover;

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Threshold, earliest, threshold};
use shoal_metadata::{Broker, Duty, Image, Record};

use self::leaders::Homecoming;
use self::load::LoadBalancer;
pub use self::load::LoadMoves;
use self::mover::Mover;
use crate::draft::Draft;
use crate::history::History;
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
    homecoming: Homecoming,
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

    fn is_steady(&mut self, draft: &Draft, broker: &Broker) -> bool {
        broker.duty == Duty::Serving
            && !broker.draining
            && broker.lagging.is_none()
            && self.has_passed(draft.history.unchanged_since(broker.id()) + STEADY_AFTER.get())
    }

    fn is_demoted_for(&mut self, draft: &Draft, broker: &Broker, wait: Duration) -> bool {
        broker.duty.is_demoted() && self.has_passed(draft.history.unchanged_since(broker.id()) + wait)
    }

    fn is_down_for(&mut self, draft: &Draft, broker: &Broker, wait: Duration) -> bool {
        !broker.is_live() && self.has_passed(draft.history.unchanged_since(broker.id()) + wait)
    }
}

impl Repair {
    pub fn new(now: Moment) -> Self {
        let (homecoming, load, told_lost, told_empty) = Default::default();
        let due = Some(now + PAUSE);
        Self {
            due,
            pause: PAUSE,
            giving_way_since: None,
            homecoming,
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

    pub fn review_load(&mut self, now: Moment, image: &Image, history: &History) {
        if self.load.review(now, image, history) {
            self.wake(now);
        }
    }

    pub fn survey(&mut self, draft: &mut Draft) {
        self.giving_way_since = None;
        let now = draft.now();
        let mut alarm = Alarm { now, next: None };
        self.move_copies(draft, &mut alarm);
        self.homecoming.step(draft, &mut alarm);
        self.dismiss_drained(draft, &mut alarm);

        let partitions = draft.image().partition_count();
        self.pause = PAUSE + PAUSE_PER_PARTITION * partitions as u32;
        self.due = alarm.next.map(|next| next.max(now + self.pause));
    }

    fn move_copies(&mut self, draft: &mut Draft, alarm: &mut Alarm) {
        let image = draft.image().clone();
        let wait = image.settings().rebuild_after;
        let lost = image.brokers().filter(|broker| !broker.draining);
        let lost =
            lost.filter(|it| alarm.is_down_for(draft, it, wait) || alarm.is_demoted_for(draft, it, wait));
        let lost: BTreeSet<_> = lost.map(Broker::id).collect();
        let news: Vec<_> = lost.difference(&self.told_lost).copied().collect();
        if !news.is_empty() {
            let state = if news.iter().any(|&id| image.is_live(id)) { "out of service" } else { "down" };
            let (news, wait) = (words::brokers(&news), wait.as_secs());
            draft.note_trouble(format!(
                "{news} {state} for over {wait} s; copies are rebuilt wherever racks allow"
            ));
        }

        let mut mover = Mover::new(&image, |broker| alarm.is_steady(draft, broker));
        mover.evacuate(draft, &lost);
        mover.relieve(draft);
        mover.widen_groups_topic(draft);
        let mut veto = self.load.step(draft, &mut mover, alarm);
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
        self.copies_moved += mover.begun();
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
            if alarm.is_down_for(draft, broker, FORGET_AFTER.get()) {
                draft.push(Record::BrokerRemoved(id));
                draft.note(format!("broker {id} removed: it is drained and down"));
            } else if broker.is_live() && !self.told_empty.contains(&id) {
                draft.note(format!("broker {id} is drained, and can be stopped for good"));
            }
        }
        self.told_empty = empty;
    }
}
