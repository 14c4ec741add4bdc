//! What a controller knows of time. The waits that matter are on record, and count by the cluster's age.

use std::time::Duration;

use shoal_base::{BrokerId, Moment};
use shoal_metadata::{AgeClock, Broker, Image};

use crate::owed_compactions::OwedCompactions;

/// Long enough for every broker to have either registered again or been fenced.
const BLACKOUT_LASTS: Duration = Duration::from_secs(10);

pub struct History {
    pub me: BrokerId,
    pub term_began: Moment,
    pub clock: AgeClock,
    pub owed_compactions: OwedCompactions,
    /// As the quorum last told them. They are not in the image.
    pub voters: Vec<BrokerId>,
    /// A controller that is elected before it has registered its restart has come out of a blackout.
    blackout_ended: Option<Moment>,
}

impl History {
    pub fn new(me: BrokerId, term_began: Moment, clock: AgeClock) -> Self {
        Self {
            me,
            term_began,
            clock,
            owed_compactions: OwedCompactions::default(),
            voters: Vec::new(),
            blackout_ended: None,
        }
    }

    /// A controller may take office before it has applied its predecessor's last records.
    pub fn catch_up(&mut self, now: Moment, image: &Image) {
        if self.clock.age(now) < image.age() {
            self.clock = AgeClock::new(now, image);
        }
    }

    pub fn note_own_restart(&mut self, now: Moment) {
        self.blackout_ended = Some(now);
    }

    /// When the broker's health will have been what it is for this long.
    pub fn unchanged_for(&self, broker: &Broker, wait: Duration) -> Moment {
        self.clock.when(broker.health.since.saturating_add(wait))
    }

    /// Whether brokers that the image calls live have likely been down, and may never be back.
    pub fn is_after_blackout(&self, now: Moment) -> bool {
        self.blackout_ended.is_some_and(|at| now - at < BLACKOUT_LASTS)
    }
}
