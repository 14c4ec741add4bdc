//! Balancing by load: when to begin, and when to stop.
//!
//! Leaders report their partitions' traffic, and a cheap review compares each broker with its share. An episode of
//! balancing begins only when one broker has been hot in every review for a while, so a burst begins none. It
//! aims much closer than it takes to begin one, and plans on the average since the pressure began. An episode ends
//! when no move helps, or when the load has changed under it.

mod load_model;
mod pressure;
mod round;
mod samples;
mod veto;
mod weight;

use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, earliest, mark};
use shoal_metadata::{Broker, Image, Partition, ReassignmentRole, ReplicaState, Task, UsageReport};

use self::load_model::{BrokerLoad, LoadModel};
use self::pressure::Pressure;
use self::round::{Reach, Round};
pub use self::samples::Samples;
pub use self::veto::Veto;
use self::weight::Measure;
use super::Alarm;
use super::mover::Mover;
use crate::budget::{self, Reaction};
use crate::draft::Draft;
use crate::words;

/// Brokers report at their health checks, and so no more often than this.
const HEALTH_CHECK: Duration = Duration::from_millis(500);
/// Replicas wait while leaders' moves help, but only for this many periods. Leadership passes only between brokers
/// that share a partition, so in a large cluster it spreads too slowly from a whole neighbourhood of busy brokers.
const LEADERS_ONLY_PERIODS: u32 = 3;
/// An episode ends when this many periods have passed without a move. Clients batch differently after one.
const QUIET_PERIODS: u32 = 5;

/// What has been moved for its load in this term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoadMoves {
    pub leaders: usize,
    pub replicas: usize,
}

struct Episode {
    /// For the event that tells of its first move.
    reason: String,
    began: Moment,
    /// The load has changed since, so the averages mislead.
    is_outdated: bool,
    /// An imbalance of replicas alone is no reason to even out leaders.
    measures: &'static [Measure],
    next_round: Moment,
    /// When it last made a move, or saw one under way.
    busy_at: Option<Moment>,
    moves: LoadMoves,
}

#[derive(Default)]
pub struct LoadBalancer {
    /// Set by a report, so a cluster that sends none has no timer.
    review_at: Option<Moment>,
    /// What the last review found: whether the load is more than light, and how many brokers can take some.
    is_loaded: bool,
    takers: usize,
    pressure: Pressure,
    /// Since when a new broker has been filling.
    growing_since: Option<Moment>,
    episode: Option<Episode>,
    pub moves: LoadMoves,
}

impl LoadBalancer {
    pub fn handle_report(&mut self, now: Moment, image: &Image, report: &UsageReport) {
        if image.settings().balance_load {
            let periods = if report.has_traffic() { 1 } else { UsageReport::IDLE_PERIODS };
            self.review_at = earliest([self.review_at, Some(now + UsageReport::period(image) * periods)]);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.review_at
    }

    pub fn postpone_review(&mut self, until: Moment) {
        self.review_at = self.review_at.map(|at| at.max(until));
    }

    /// Looks at the latest reports, if that is due. Returns whether a survey is needed.
    pub fn review(&mut self, now: Moment, image: &Image, samples: &mut Samples) -> bool {
        if self.review_at.take_if(|at| *at <= now).is_none() {
            return false;
        }
        let load_model = LoadModel::new(now, image, samples, |sample| sample.latest);
        self.is_loaded = !load_model.is_light();
        self.growing_since.take_if(|_| !self.is_loaded);
        let takers = load_model.broker_loads.iter().filter(|broker_load| broker_load.can_take).count();
        let has_new_takers = mem::replace(&mut self.takers, takers) < takers;
        if has_new_takers {
            self.pressure.accept_nothing();
        }

        let is_new = self.pressure.observe(now, &load_model);
        if let Some(episode) = &mut self.episode {
            episode.is_outdated |= self.pressure.has_shifted(now, episode.began);
            return false;
        }
        if is_new {
            samples.restart_averages();
        }
        self.episode = self.begin_episode(now, &load_model);
        self.episode.is_some() || has_new_takers && self.is_loaded
    }

    fn begin_episode(&self, now: Moment, load_model: &LoadModel) -> Option<Episode> {
        let has_grown = self.growing_since.is_some_and(|since| now - since >= self.pressure.patience());
        let (reason, for_leaders) = match self.pressure.worst(now, load_model) {
            Some((broker_load, measure)) => {
                let finding = measure.describe(broker_load.load[measure], broker_load.share[measure]);
                (format!("broker {} {finding}", broker_load.id), measure.is_of_leaders())
            }
            None if has_grown => ("brokers were added, and traffic is still uneven".to_owned(), true),
            None => return None,
        };
        Some(Episode {
            reason,
            began: now,
            is_outdated: false,
            measures: if for_leaders { &Measure::ALL } else { Measure::OF_REPLICAS },
            next_round: now,
            busy_at: None,
            moves: LoadMoves::default(),
        })
    }

    /// The balance by count is filling a new broker. It knows nothing of traffic, so an episode follows.
    pub fn note_growth(&mut self, now: Moment) {
        self.growing_since.get_or_insert(now);
    }

    /// Takes the episode's next step, if one is due. Returns the judge of what the balance by count may do.
    pub(super) fn step<'a>(
        &mut self,
        draft: &mut Draft,
        mover: &mut Mover,
        samples: &'a Samples,
        alarm: &mut Alarm,
    ) -> Veto<'a> {
        let (now, image) = (draft.now(), draft.image().clone());
        if !image.settings().balance_load {
            *self = Self { moves: self.moves, ..Self::default() };
            for (id, partition) in image.partitions().filter(|(_, partition)| partition.load_leader.is_some())
            {
                draft.change(id, partition, Partition { load_leader: None, ..partition.clone() });
            }
            return Veto::Off;
        }
        if !self.is_loaded && self.episode.is_none() {
            // A new controller must not take a cluster for idle because it has heard nothing yet.
            let informed_at = draft.history.term_began + UsageReport::period(&image).max(HEALTH_CHECK) * 4;
            let was_balanced = || image.partitions().any(|(_, partition)| partition.load_leader.is_some());
            let must_wait = now < informed_at && was_balanced() && !alarm.has_passed(informed_at);
            return if must_wait { Veto::All } else { Veto::Light };
        }
        let mut load_model = LoadModel::new(now, &image, samples, |sample| sample.average);
        for (broker_load, broker) in load_model.broker_loads.iter_mut().zip(image.brokers()) {
            broker_load.serves &= alarm.is_steady(draft, broker, Task::FillGap);
            broker_load.can_take &= broker_load.serves;
        }
        if let Some(episode) = self.episode.take_if(|episode| alarm.has_passed(episode.next_round)) {
            self.episode = self.play_round(episode, draft, mover, samples, &mut load_model);
            self.episode.iter().for_each(|episode| _ = alarm.has_passed(episode.next_round));
        }
        Veto::Loaded { samples, load_model, is_growing: self.growing_since.is_some() }
    }

    /// Returns the episode unless it is over.
    fn play_round(
        &mut self,
        mut episode: Episode,
        draft: &mut Draft,
        mover: &mut Mover,
        samples: &Samples,
        load_model: &mut LoadModel,
    ) -> Option<Episode> {
        let (now, image) = (draft.now(), draft.image().clone());
        let (settings, period) = (image.settings(), UsageReport::period(&image));
        let is_hot_as_leader =
            |broker_load: &BrokerLoad| broker_load.pressure(None).is_some_and(Measure::is_of_leaders);
        if self.growing_since.is_some() || load_model.broker_loads.iter().any(is_hot_as_leader) {
            episode.measures = &Measure::ALL;
        }
        let measures = if settings.balance_leaders { episode.measures } else { Measure::OF_REPLICAS };
        let must_yield = is_restoring_copies(&image);
        if episode.moves == LoadMoves::default() && image.budget().is_paused && self.growing_since.is_none() {
            self.pressure.restart();
            return None;
        }
        let mut moves = LoadMoves::default();
        for reach in [Reach::Major, Reach::MinorToo] {
            // Minor partitions are the last resort, so they wait until the major ones have arrived.
            let is_early = reach == Reach::MinorToo && (moves != LoadMoves::default() || !mover.is_idle());
            if episode.is_outdated || is_early {
                break;
            }
            let mut round = Round::new(&image, samples, load_model, mover, reach);
            if measures.contains(&Measure::Requests) {
                moves.leaders = round.move_leaders(draft);
            }
            let leaders_had_their_turn =
                moves.leaders == 0 || now - episode.began > period * LEADERS_ONLY_PERIODS;
            if leaders_had_their_turn && settings.balance_copies && !must_yield {
                moves.replicas = round.move_replicas(draft, mover, measures);
            }
        }

        if moves != LoadMoves::default() {
            if episode.moves == LoadMoves::default() {
                draft.note(format!("{}; load is being moved", episode.reason));
                self.pressure.grow_patient();
                // Only making the moves shows that there are any, so an episode that empties the budget is the last.
                _ = self.growing_since.is_some() || budget::spend(draft, Reaction::Rebalance);
            }
            for total in [&mut episode.moves, &mut self.moves] {
                total.leaders += moves.leaders;
                total.replicas += moves.replicas;
            }
        }
        if moves.leaders > 0 || !mover.is_idle() {
            episode.busy_at = Some(now);
        }
        if !episode.is_outdated && episode.busy_at.is_some_and(|at| now - at < period * QUIET_PERIODS) {
            return Some(Episode { next_round: now + period, ..episode });
        }

        if episode.moves != LoadMoves::default() {
            mark!("controller: balancing by load comes to an end");
            draft.note(summary(&episode, load_model));
        }
        // What could not be moved only because the cluster is still settling must be tried again.
        if !episode.is_outdated && !must_yield && !is_settling(&image, load_model) {
            self.pressure.accept(now, load_model);
        }
        self.pressure.restart();
        self.growing_since = None;
        None
    }
}

/// Whether the latest reports show the broker with over twice its share of some traffic, and noticeably so.
pub fn is_swamped(now: Moment, image: &Image, samples: &Samples, id: BrokerId) -> bool {
    let load_model = LoadModel::new(now, image, samples, |sample| sample.latest);
    load_model.broker_loads.iter().any(|broker_load| broker_load.id == id && broker_load.is_swamped())
}

/// Whether a live broker is catching up, or a lost one's replicas are being rebuilt. Both need the same bandwidth
/// as a move, and matter more.
fn is_restoring_copies(image: &Image) -> bool {
    image.partitions().any(|(_, partition)| {
        let mut lagging =
            partition.replicas.iter().filter(|replica| replica.replica_state != ReplicaState::Trusted);
        lagging.any(|replica| match replica.reassignment_role {
            ReassignmentRole::Staying => {
                image.broker(replica.broker).is_some_and(|broker| broker.may(Task::StayInSync))
            }
            ReassignmentRole::Leaving => true,
            ReassignmentRole::Arriving => false,
        })
    })
}

/// Whether a broker has only just returned, or a leadership is about to go back to its preferred replica.
fn is_settling(image: &Image, load_model: &LoadModel) -> bool {
    let is_in_service = |broker: &Broker| broker.may(Task::FillGap);
    let is_awaited = |partition: &Partition| {
        let preferred = partition.preferred().broker;
        partition.leader != Some(preferred) && image.broker(preferred).is_some_and(is_in_service)
    };
    image
        .brokers()
        .zip(&load_model.broker_loads)
        .any(|(broker, broker_load)| is_in_service(broker) && !broker_load.serves)
        || image.settings().balance_leaders && image.partitions().any(|(_, partition)| is_awaited(partition))
}

fn summary(episode: &Episode, load_model: &LoadModel) -> String {
    let (leaders, copies) =
        (words::count(episode.moves.leaders, "leader"), words::count(episode.moves.replicas, "copy"));
    let moved = format!("moved {leaders} and {copies} for their load");
    if episode.is_outdated {
        return format!("{moved}, and stopped because the load has changed");
    }
    let open = load_model.broker_loads.iter().filter(|broker_load| broker_load.serves);
    let ratios = open.map(|broker_load| {
        broker_load.load[Measure::Requests] / broker_load.share[Measure::Requests].max(1.0)
    });
    let percent = (100.0 * ratios.fold(0.0, f32::max)).round();
    format!("{moved}; the busiest broker serves {percent}% of its share of requests")
}
