//! Keeps the age of open transactions across a leap of the date, which all wall clocks can make together.
//!
//! A record says by the date when its transaction began. A coordinator that sees the date leap writes those records anew,
//! with the next that it writes. So all are true by the date of the log's last batch, and a new coordinator
//! goes on from that by running time. See `journal/bugs/leap-of-the-clocks-aborts-transactions.md`.

use shoal_base::{Date, mark};

use super::{Shard, World};

impl Shard {
    pub(super) fn date_by_log(&self, world: &World) -> i64 {
        let time = world.replicas.timekeeper().time(world.now);
        match self.written_unix_ms.zip(world.replicas.last_arrival(self.term.id)) {
            Some((written, arrived)) => written.saturating_add(time.since(arrived).as_millis() as i64),
            None => time.unix_ms,
        }
    }

    pub(super) fn follow_leap(&mut self, world: &World) {
        let (now, unix_ms, (dated_ms, dated_at)) = (world.now.at, world.unix_ms(), self.dated);
        let expected_ms = dated_ms.saturating_add((now - dated_at).as_millis() as i64);
        let is_about_to_write = !self.unsaved.is_empty() || self.turn.records.bytes() > 0;
        if !is_about_to_write || unix_ms.abs_diff(expected_ms) <= Date::TOLERANCE_MS {
            return;
        }
        self.dated = (unix_ms, now);
        for name in self.open.keys() {
            let entry = self.entries.get_mut(name).expect("an open transaction does not expire");
            if entry.spot_check.is_none() && entry.state.loss.is_none() {
                mark!("transactions: an open transaction is dated anew");
                entry.state.redate(unix_ms, entry.lapses - now);
                self.unsaved.insert(name.clone());
            }
        }
    }
}
