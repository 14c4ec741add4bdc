//! A deposed leader may hold records that its successor has deleted, and must not serve them.
//!
//! No clock can tell it that it still leads, since a machine may be stopped together with all its clocks. So its lease
//! covers only the reads that arrived before it was renewed: by a [confirmation](super::confirm), or by a write that
//! was then committed. One renewal serves all the reads that wait, and a consumer that waits for a write needs none.

use std::time::Duration;

use shoal_base::{Moment, mark};

use super::Leader;
use crate::context::Context;
use crate::notice::Notice;
use crate::patience::GIVE_UP;

/// The time that an earlier leader has to send what it has gathered for reads that arrived while it led.
const OUTLIVED_AFTER: Duration = Duration::from_secs(1);

/// A read's place among this broker's rounds. Whatever has this number or a later one began after it arrived.
#[derive(Clone, Copy, Debug)]
pub struct Arrival(pub(crate) u64);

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
    /// No later epoch had begun by this round.
    confirmed_round: u64,
    /// The round that is under way, and when it began.
    pub asked: Option<(u64, Moment)>,
    /// The controller answered the last one before the followers did, so the next does not wait for them.
    pub was_echoed: bool,
}

impl Leader {
    /// It has the lease renewed if need be.
    pub fn lease(&mut self, cx: &mut Context, arrival: Arrival) -> Lease {
        let has_no_successor = !self.followers.iter().any(|follower| follower.counts());
        if has_no_successor || arrival.0 <= self.renewals.confirmed_round {
            return Lease::Held;
        }
        let since = self.renewals.asked.map_or_else(|| self.begin_renewal(cx), |(_, since)| since);
        let until = since + GIVE_UP;
        if cx.now.at < until { Lease::Renewing { until } } else { Lease::Lost }
    }

    /// Until then an earlier leader may still serve what we have deleted.
    pub fn predecessors_serve_until(&self, cx: &Context) -> Moment {
        let is_first = self.epoch == cx.image.first_epochs.of(self.id.topic);
        if is_first { Moment::START } else { self.elected_at + OUTLIVED_AFTER }
    }

    fn begin_renewal(&mut self, cx: &mut Context) -> Moment {
        mark!("replication: a read waits for its leader's lease");
        self.renewals.asked = Some((self.begin_round(cx), cx.now.at));
        self.watch(cx);
        cx.now.at
    }

    pub(super) fn extend_lease(&mut self, round: u64) {
        self.renewals.confirmed_round = self.renewals.confirmed_round.max(round);
    }

    /// `checked` is the last round that all followers who count have answered.
    pub(super) fn finish_renewal(&mut self, cx: &mut Context, checked: u64) {
        if let Some((round, _)) = self.renewals.asked.take_if(|(round, _)| *round <= checked.max(cx.echoed)) {
            self.renewals.was_echoed = checked < round;
            self.extend_lease(round);
            cx.notices.push_back(Notice::Readable(self.id));
        }
    }
}
