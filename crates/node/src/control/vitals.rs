//! Whether this broker gets its work done. One whose gossip is lively may be useless to its clients, and only it
//! can tell the controller so.
//!
//! The control thread asks the data thread for a health check twice a second. The answer says how the data disk
//! does, and the time that it takes says how the data thread does.

use std::time::Duration;

use shoal_base::{HealthReport, JobTimer, Moment, PeerHealth, RoundTrip, Stall, Work};
use shoal_metadata::BrokerState;
use shoal_status::Load;
use shoal_storage::Health;

const WHEN_WELL: Duration = Duration::from_millis(500);
const WHEN_STALLED: Duration = Duration::from_millis(100);
const REPORT_EVERY: Duration = Duration::from_millis(200);
/// On a congested network every broker has a queue. The controller remembers that for 2 s.
const REPORT_A_QUEUE_EVERY: Duration = Duration::from_millis(600);
/// A peer's word that it has newer metadata is believed for this long, since the peer may be from a history
/// that an operator has overridden. The monitors repeat their word far more often to a broker that stalls.
const HEARSAY_LASTS: Duration = Duration::from_secs(4);

pub struct Vitals {
    /// The next health check is timed from here, so that a thread that runs only in snatches cannot answer two in one.
    answered_at: Moment,
    health_checks: JobTimer,
    /// As of the last health check.
    data_disk: Option<Stall>,
    missing_metadata: Option<MissingMetadata>,
    reports: u64,
    /// When the last report was made, if it told of trouble in this broker itself.
    trouble_reported_at: Option<Moment>,
    queue_reported_at: Option<Moment>,
    /// The data plane answers its first health check once it has recovered its logs.
    pub has_started: bool,
    pub disk_full: bool,
    pub load: Load,
    pub round_trip: RoundTrip,
    /// When it was last on record as slower than its peers, if it has served ever since.
    pub lagged_at: Option<Moment>,
}

/// An entry of the metadata log that a peer has applied, and this broker has not.
struct MissingMetadata {
    index: u64,
    since: Moment,
    /// When a peer last said that it is ahead.
    confirmed: Moment,
}

impl Default for Vitals {
    fn default() -> Self {
        Self {
            answered_at: Moment::START,
            health_checks: JobTimer::new(Work::DataThread),
            data_disk: None,
            missing_metadata: None,
            reports: 0,
            trouble_reported_at: None,
            queue_reported_at: None,
            has_started: false,
            disk_full: false,
            load: Load::default(),
            round_trip: RoundTrip::default(),
            lagged_at: None,
        }
    }
}

impl Vitals {
    pub fn handle_health_check(&mut self, now: Moment, health: &Health, load: Load) {
        let asked_at = self.health_checks.busy_since().expect("only a health check is answered");
        self.health_checks.end(now, asked_at);
        self.answered_at = now;
        if !std::mem::replace(&mut self.has_started, true) {
            // Recovering the logs may take long, and says nothing of how the thread will do.
            self.health_checks.forgive();
        }
        self.data_disk = health.stall;
        self.disk_full = health.full;
        self.load = load;
    }

    /// The control thread itself took this long over a turn, in which it could neither ask nor hear the answer.
    pub fn excuse_turn(&mut self, took: Duration) {
        self.health_checks.excuse(took.saturating_sub(WHEN_STALLED));
    }

    /// What the metadata says of this run.
    pub fn note_broker_state(&mut self, now: Moment, broker_state: Option<BrokerState>) {
        if broker_state != Some(BrokerState::Serving) {
            self.lagged_at = broker_state.and_then(BrokerState::lag).map(|_| now);
        }
    }

    /// A peer has applied the metadata log up to `index`.
    pub fn handle_newer_index(&mut self, now: Moment, index: u64) {
        let missing =
            self.missing_metadata.get_or_insert(MissingMetadata { index, since: now, confirmed: now });
        missing.confirmed = now;
    }

    /// Returns whether the data plane is due for a health check. `applied` is this broker's index in the metadata log.
    pub fn poll(&mut self, now: Moment, applied: u64) -> bool {
        self.missing_metadata.take_if(|it| it.index <= applied || now - it.confirmed > HEARSAY_LASTS);
        let due =
            self.health_checks.busy_since().is_none() && (!self.has_started || now >= self.deadline(now));
        if due {
            self.health_checks.begin(now);
        }
        due
    }

    /// A report is made for each finding about peers, and for this broker's own trouble as it begins, lasts and ends.
    pub fn report(
        &mut self,
        now: Moment,
        stall: Option<Stall>,
        peers: PeerHealth,
    ) -> Option<Box<HealthReport>> {
        let (kept_busy, fails_writes) = (self.load.kept_busy, self.load.has_long_write_stall);
        let report = HealthReport { serial: self.reports, stall, kept_busy, fails_writes, peers };
        let is_due = match self.trouble_reported_at {
            Some(at) => now - at >= REPORT_EVERY || !report.has_own_trouble(),
            None => report.has_own_trouble(),
        };
        let PeerHealth { late, lost, are_most_queued, .. } = &report.peers;
        let is_queue_due =
            *are_most_queued && (self.queue_reported_at.is_none_or(|at| now - at >= REPORT_A_QUEUE_EVERY));
        (is_due || is_queue_due || !late.is_empty() || !lost.is_empty()).then(|| {
            self.queue_reported_at = report.peers.are_most_queued.then_some(now).or(self.queue_reported_at);
            self.reports += 1;
            self.trouble_reported_at = report.has_own_trouble().then_some(now);
            Box::new(report)
        })
    }

    /// The worst stall of the whole broker, given the age of the job that its metadata disk is running.
    pub fn stall(&self, now: Moment, metadata_job: Duration) -> Option<Stall> {
        let data_thread = self.data_thread_stall(now);
        if data_thread.is_some_and(Stall::is_total) {
            return data_thread;
        }
        // A slow data thread also hears late of what its disk has done, and the disk is not to blame for that.
        let is_disks_own = |disk: &Stall| data_thread.is_none_or(|thread| disk.lasted > 2 * thread.lasted);
        let metadata_disk = Stall::of_job(Work::MetadataDisk, metadata_job);
        Stall::worst([
            data_thread,
            self.data_disk.filter(is_disks_own),
            metadata_disk,
            self.metadata_stall(now),
        ])
    }

    pub fn data_thread_stall(&self, now: Moment) -> Option<Stall> {
        self.health_checks.stall(now)
    }

    pub fn metadata_stall(&self, now: Moment) -> Option<Stall> {
        let lacked_for = now - self.missing_metadata.as_ref()?.since;
        Stall::of_job(Work::Metadata, lacked_for.saturating_sub(self.round_trip.with_connecting()))
    }

    /// For how long a health check has gone unanswered. Recovering the logs may take any time, and does not count.
    pub fn silent_for(&self, now: Moment) -> Duration {
        self.health_checks
            .busy_since()
            .filter(|_| self.has_started)
            .map_or(Duration::ZERO, |asked_at| now - asked_at)
    }

    pub fn deadline(&self, now: Moment) -> Moment {
        if self.health_checks.busy_since().is_some() {
            now + WHEN_STALLED
        } else if self.data_disk.is_some() || self.health_checks.needs_probe() {
            self.answered_at + WHEN_STALLED
        } else {
            self.answered_at + WHEN_WELL
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::BrokerId;

    use super::*;

    #[test]
    fn a_queue_is_reported_less_often_than_a_lost_peer() {
        for (lost, expected) in [(vec![], 5), (vec![BrokerId(1)], 30)] {
            let (mut vitals, peers) =
                (Vitals::default(), PeerHealth { are_most_queued: true, lost, ..PeerHealth::default() });
            let moments = (0..30).map(|tenths| Moment::START + Duration::from_millis(100 * tenths));
            assert_eq!(moments.filter_map(|now| vitals.report(now, None, peers.clone())).count(), expected);
        }
    }
}
