//! A deposed leader may hold records that its successor has deleted, and must not serve them.
//!
//! To [confirm](super::confirm) the leadership for every read would cost each a round trip. So one confirmation, or one
//! committed write, covers the reads that arrive within [`TERM`] of its beginning. In return a successor tells nobody
//! of a deletion until every such lease has run out. This alone in replication rests on clocks: a machine's two clocks
//! must not both stand still, or both run at under half the rate of another's.

use std::time::Duration;

use shoal_base::{LeaderEpoch, Moment, Now, mark};

use super::Leader;
use crate::context::Context;
use crate::notice::Notice;
use crate::patience::GIVE_UP;

const TERM: Duration = Duration::from_millis(500);
const OUTLIVED_AFTER: Duration = TERM.saturating_mul(2);
/// By so much the wall clock may gain on the monotonic one before all leases end.
const MOST_GAIN_MS: i64 = 250;

/// A monotonic clock does not count the time for which its machine was suspended. The wall clock may show it.
#[derive(Default)]
pub struct Suspensions {
    /// The least by which the wall clock has been ahead since the last one.
    ahead_ms: i64,
    last_ended: Moment,
}

impl Suspensions {
    pub fn look(&mut self, now: Now) {
        let ahead_ms = now.unix_ms.saturating_sub((now.at - Moment::START).as_millis() as i64);
        if ahead_ms.saturating_sub(self.ahead_ms) > MOST_GAIN_MS {
            *self = Self { ahead_ms, last_ended: now.at };
        }
        self.ahead_ms = self.ahead_ms.min(ahead_ms);
    }
}

/// Whether a read may be answered from a leader's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lease {
    Held,
    /// A [`Notice::Readable`] follows if it is renewed. After this moment the reader should look for another leader.
    Renewing {
        until: Moment,
    },
    Lost,
}

#[derive(Default)]
pub(super) struct Renewals {
    /// No later epoch had begun by then.
    confirmed_as_of: Option<Moment>,
    /// The round that is under way, and when it began.
    pub asked: Option<(u64, Moment)>,
}

impl Leader {
    /// For a read that arrived then. It has the lease renewed if need be.
    pub fn lease(&mut self, cx: &mut Context, arrived: Moment) -> Lease {
        self.renewals.confirmed_as_of.take_if(|as_of| *as_of < cx.suspensions.last_ended);
        let covers = |it: &Renewals| it.confirmed_as_of.is_some_and(|as_of| arrived < as_of + TERM);
        if !covers(&self.renewals) && self.renewals.asked.is_none() {
            mark!("replication: a read waits for its leader's lease");
            self.renewals.asked = Some((self.begin_round(cx), cx.now.at));
            self.finish_confirmations(cx);
            if self.renewals.asked.is_some() {
                self.watch(cx);
            }
        }
        match self.renewals.asked.map(|(_, since)| since + GIVE_UP) {
            _ if covers(&self.renewals) => Lease::Held,
            Some(until) if cx.now.at < until => Lease::Renewing { until },
            _ => Lease::Lost,
        }
    }

    /// Is held only once a round that began no earlier than the question has confirmed us.
    pub fn fresh_lease(&mut self, cx: &mut Context, arrived: Moment) -> Lease {
        self.lease(cx, arrived + (TERM - Duration::from_micros(1)))
    }

    /// Until then an earlier leader may still serve what we have deleted.
    pub fn predecessors_serve_until(&self) -> Moment {
        if self.epoch == LeaderEpoch(0) { Moment::START } else { self.elected_at + OUTLIVED_AFTER }
    }

    pub(super) fn extend_lease(&mut self, as_of: Moment) {
        self.renewals.confirmed_as_of = self.renewals.confirmed_as_of.max(Some(as_of));
    }

    pub(super) fn finish_renewal(&mut self, cx: &mut Context, confirmed_round: u64) {
        if let Some((_, since)) = self.renewals.asked.take_if(|(round, _)| *round <= confirmed_round) {
            self.extend_lease(since);
            cx.notices.push_back(Notice::Readable(self.id));
        }
    }
}
