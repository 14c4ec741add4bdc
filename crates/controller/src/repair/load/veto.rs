//! Keeping the balance by count from undoing the balance by load.

use shoal_base::PartitionId;
use shoal_metadata::Partition;

use super::load_model::{LoadModel, TOLERANCE};
use super::samples::Samples;
use super::weight::{Measure, Weight};
use crate::layout::HostIndex;
use crate::repair::mover::Mover;

/// A new broker needs its share of the minor partitions too, even if a few major ones came first. The episode that
/// follows evens out the rest.
const TOLERANCE_WHILE_GROWING: f32 = 0.3;

pub enum Veto<'a> {
    /// Balancing by load is turned off.
    Off,
    /// The load is not known yet, so nothing may move.
    All,
    /// The load is light now, but may come back to the partitions that were placed for it.
    Light,
    Loaded {
        samples: &'a Samples,
        load_model: LoadModel,
        is_growing: bool,
    },
}

impl Veto<'_> {
    /// Whether a replica may go from one seat to another. If so, the move is counted as made.
    pub fn lets_replica_move(
        &mut self,
        mover: &Mover,
        id: PartitionId,
        partition: &Partition,
        from: HostIndex,
        to: HostIndex,
    ) -> bool {
        let (giver, taker) = (&mover.layout.hosts[from], &mover.layout.hosts[to]);
        // A new broker gets replicas even if all that it could take were once placed for their load.
        let is_spared = partition.load_leader.is_some() && 2 * taker.copies >= giver.copies;
        let leads = partition.preferred().broker == giver.id;
        self.lets(id, is_spared, from, to, |weight| if leads { weight } else { weight.of_replica() })
    }

    /// The same for a change of the preferred leader.
    pub fn lets_leader_move(
        &mut self,
        id: PartitionId,
        partition: &Partition,
        from: HostIndex,
        to: HostIndex,
    ) -> bool {
        self.lets(id, partition.load_leader.is_some(), from, to, Weight::of_leader)
    }

    fn lets(
        &mut self,
        id: PartitionId,
        is_spared: bool,
        from: HostIndex,
        to: HostIndex,
        part: impl Fn(Weight) -> Weight,
    ) -> bool {
        match self {
            Self::Off => true,
            Self::All => false,
            Self::Light => !is_spared,
            Self::Loaded { samples, load_model, is_growing } => {
                let shift = (from, to, part(samples.average(id)));
                // A major partition moves only if that helps the load too, or each balance would keep
                // making work for the other.
                let helps = || {
                    load_model.calls_for_move(from, to, &Measure::ALL, TOLERANCE)
                        && load_model.gain([shift, (from, to, Weight::default())], 0.0).is_some()
                };
                let tolerance = if *is_growing { TOLERANCE_WHILE_GROWING } else { TOLERANCE / 2.0 };
                let is_harmless =
                    load_model.is_minor(samples.average(id)) && load_model.has_room(shift, tolerance);
                let is_allowed =
                    !is_spared && load_model.broker_loads[to].can_take && (is_harmless || helps());
                if is_allowed {
                    load_model.apply(shift);
                }
                is_allowed
            }
        }
    }
}
