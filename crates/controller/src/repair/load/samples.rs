//! What the leaders have reported in this term.
//!
//! Traffic is kept by partition and not by broker. A broker's load is worked out from the image, so it is right
//! as soon as a move is decided, and no move is made twice because reports lag behind.

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Incarnation, Moment, PartitionId, Sender, TopicId};
use shoal_metadata::{Broker, DiskUsage, Image, Usage, UsageReport};

use super::weight::{Measure, Weight};

/// An average forgets what is older than about this many reports.
const LONGEST_AVERAGE: u32 = 60;
/// A broker that has missed this many reports takes no part in balancing.
const MISSED_REPORTS: u32 = 3;
/// No log or disk comes near these, and below them no sum of sizes can overflow.
const LARGEST_LOG: u64 = 1 << 45;
const LARGEST_DISK: u64 = 1 << 60;

#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub latest: Weight,
    pub average: Weight,
    /// The bytes of the log, once a leader has reported them.
    pub size: Option<u64>,
    /// The reports in the average.
    count: u32,
    /// The value of [`Samples::restarts`] when the average began.
    restarts: u32,
}

struct Reporter {
    incarnation: Incarnation,
    believed_until: Moment,
    disk: DiskUsage,
    /// Its disk as it was when that was last news.
    noted: DiskUsage,
    stalled: bool,
}

#[derive(Default)]
pub struct Samples {
    /// By partition index.
    topics: FxHashMap<TopicId, Vec<Sample>>,
    reporters: FxHashMap<BrokerId, Reporter>,
    restarts: u32,
}

impl Samples {
    /// Returns whether the report tells something new about the room for moves.
    pub fn add(&mut self, now: Moment, image: &Image, from: Sender, report: &UsageReport) -> bool {
        if report.disk.stored_bytes > LARGEST_DISK {
            return false;
        }
        let earlier = self.reporters.get(&from.id).filter(|it| it.incarnation == from.incarnation);
        let noted = earlier.map(|it| it.noted).filter(|noted| noted.is_near(report.disk));
        let mut is_news = noted.is_none();
        let periods = MISSED_REPORTS + if report.has_traffic() { 0 } else { 2 * UsageReport::IDLE_PERIODS };
        let reporter = Reporter {
            incarnation: from.incarnation,
            believed_until: now + UsageReport::period(image).max(super::HEALTH_CHECK) * periods,
            disk: report.disk,
            noted: noted.unwrap_or(report.disk),
            stalled: report.stalled,
        };
        self.reporters.insert(from.id, reporter);
        for &(id, usage) in &report.partitions {
            if image.partition(id).is_some_and(|partition| partition.leader == Some(from.id)) {
                is_news |= self.size(id).is_none();
                self.add_sample(id, usage);
            }
        }
        is_news
    }

    fn add_sample(&mut self, id: PartitionId, usage: Usage) {
        let (latest, size) = (Weight::of(usage), Some(usage.stored_bytes.min(LARGEST_LOG)));
        let samples = self.topics.entry(id.topic).or_default();
        samples.resize(samples.len().max(id.index as usize + 1), Sample::default());
        let sample = &mut samples[id.index as usize];
        let count = if sample.restarts == self.restarts { LONGEST_AVERAGE.min(sample.count + 1) } else { 1 };
        let average = Weight::from_fn(|measure| match measure {
            Measure::StoredBytes => latest[measure],
            _ => sample.average[measure] + (latest[measure] - sample.average[measure]) / count as f32,
        });
        *sample = Sample { latest, average, size, count, restarts: self.restarts };
    }

    /// Each average begins again with its partition's next report.
    pub fn restart_averages(&mut self) {
        self.restarts += 1;
    }

    /// By partition index. Those beyond its end have not been reported.
    pub fn of_topic(&self, topic: TopicId) -> &[Sample] {
        self.topics.get(&topic).map_or(&[], Vec::as_slice)
    }

    pub fn average(&self, id: PartitionId) -> Weight {
        self.of_topic(id.topic).get(id.index as usize).map(|sample| sample.average).unwrap_or_default()
    }

    pub fn size(&self, id: PartitionId) -> Option<u64> {
        self.of_topic(id.topic).get(id.index as usize)?.size
    }

    /// As the broker's present run last reported it.
    pub fn disk(&self, broker: &Broker) -> Option<DiskUsage> {
        self.reporters.get(&broker.id()).filter(|it| it.incarnation == broker.incarnation()).map(|it| it.disk)
    }

    /// The free space on a broker's disk. `None` unless it has lately reported that it keeps up with its work.
    pub fn room_if_well(&self, now: Moment, broker: &Broker) -> Option<u64> {
        let reporter = self.reporters.get(&broker.id())?;
        let is_current = reporter.incarnation == broker.incarnation() && now < reporter.believed_until;
        (is_current && !reporter.stalled).then_some(reporter.disk.free_bytes)
    }

    pub fn prune(&mut self, image: &Image) {
        self.topics.retain(|&id, _| image.topic(id).is_some());
        self.reporters.retain(|&id, _| image.broker(id).is_some());
    }
}
