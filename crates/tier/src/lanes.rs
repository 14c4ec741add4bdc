//! The jobs that are under way, and what their outcomes say about the store.
//!
//! Each kind of job has a lane with its own back-off, since a store may refuse one kind and serve the others. Most lanes of
//! an idle broker ask nothing, so a failure is forgotten once nothing has been tried for a while.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Moment, earliest, mark};
use shoal_metadata::StoreTrouble;

use crate::access::Access;
use crate::job::{Failure, Job, Outcome, Work};

const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
const OVERDUE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Uploads,
    Reads,
    /// Listing and deleting for retention.
    Sweeps,
    /// The marker, and deleted topics.
    Upkeep,
    OwnershipRecords,
    Timelines,
    Scrubs,
}

#[derive(Default)]
pub struct Lanes {
    pub access: Arc<Access>,
    pub jobs: Vec<Job>,
    handed_out: u64,
    /// By their numbers, so the oldest is the first.
    under_way: BTreeMap<u64, (Lane, Moment)>,
    failing: [Option<Failing>; 7],
    pub failures: u64,
}

struct Failing {
    trouble: StoreTrouble,
    in_a_row: u32,
    last: Moment,
}

impl Lanes {
    pub fn next_number(&self) -> u64 {
        self.handed_out + 1
    }

    /// Returns the job's number.
    pub fn begin(&mut self, now: Moment, lane: Lane, folder: &Arc<str>, work: Work) -> u64 {
        self.handed_out += 1;
        let (number, access, folder) = (self.handed_out, Arc::clone(&self.access), Arc::clone(folder));
        self.under_way.insert(number, (lane, now));
        self.jobs.push(Job { number, access, folder, work });
        number
    }

    pub fn count(&self, lane: Lane) -> usize {
        self.under_way.values().filter(|it| it.0 == lane).count()
    }

    /// How many jobs the lane may have under way. After a failure it pauses, and then tries one.
    pub fn width(&self, now: Moment, lane: Lane, most: usize) -> usize {
        self.failing[lane as usize].as_ref().map_or(most, |it| usize::from(it.pauses_until() <= now))
    }

    pub fn has_room(&self, now: Moment, lane: Lane, most: usize) -> bool {
        self.count(lane) < self.width(now, lane, most)
    }

    pub fn finish(&mut self, now: Moment, number: u64, outcome: &Result<Outcome, Failure>) -> Lane {
        let (lane, _) = self.under_way.remove(&number).expect("each job is done once");
        let failing = &mut self.failing[lane as usize];
        match outcome {
            // It has not tried what may be failing.
            Ok(Outcome::Unannounced(..)) => {}
            Ok(_) => *failing = None,
            Err(failure) => {
                mark!("tier: a job fails");
                self.failures += 1;
                let in_a_row = failing.as_ref().map_or(1, |it| it.in_a_row.saturating_add(1));
                *failing = Some(Failing { trouble: failure.trouble(), in_a_row, last: now });
            }
        }
        lane
    }

    /// One failure is no news, since stores fail now and then.
    pub fn trouble(&mut self, now: Moment) -> Option<StoreTrouble> {
        for failing in &mut self.failing {
            failing.take_if(|it| it.last + FORGOTTEN_AFTER <= now);
        }
        let is_news = |it: &&Failing| it.in_a_row > 1 || it.trouble == StoreTrouble::OtherStore;
        let failed = self.failing.iter().flatten().find(is_news).map(|it| it.trouble.clone());
        let is_overdue = self.overdue_at().is_some_and(|at| at <= now);
        failed.or_else(|| {
            is_overdue.then(|| StoreTrouble::Away(format!("a request has taken over {OVERDUE:?}")))
        })
    }

    fn overdue_at(&self) -> Option<Moment> {
        self.under_way.values().next().map(|&(_, began)| began + OVERDUE)
    }

    pub fn deadline(&self, now: Moment) -> Option<Moment> {
        let of_failures =
            self.failing.iter().flatten().flat_map(|it| [it.pauses_until(), it.last + FORGOTTEN_AFTER]);
        earliest([of_failures.filter(|&at| now < at).min(), self.overdue_at().filter(|&at| now < at)])
    }
}

impl Failing {
    fn pauses_until(&self) -> Moment {
        self.last + (FIRST_PAUSE * (1 << (self.in_a_row - 1).min(16))).min(LONGEST_PAUSE)
    }
}
