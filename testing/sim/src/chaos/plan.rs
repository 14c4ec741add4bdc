//! What a seed has. Each feature is drawn by itself, so that any two can meet.

use shoal_base::Versions;

use crate::Dice;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Story {
    Storm,
    Crowding,
    Holes,
    Overload,
}

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub story: Story,
    pub has_object_store: bool,
    /// Of the binaries that it begins with.
    pub versions: Versions,
    /// The rest are for a storm. This one makes a run several times slower, by its coordinators' partitions.
    pub has_transactions: bool,
    pub has_mirror: bool,
    pub has_queues: bool,
    pub has_upgrade: bool,
    /// After the storm, for an upgrade after which the cluster raises itself.
    pub has_full_stop: bool,
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        let dice = &mut Dice::new(!seed);
        let story = match dice.between(0, 199) {
            0..17 => Story::Crowding,
            17..22 => Story::Holes,
            22..25 => Story::Overload,
            _ => Story::Storm,
        };
        let versions = match dice.between(0, 4) {
            0 => Versions::LAST_RELEASE,
            1 => Versions::OF_VERSION_11,
            _ => Versions::SUPPORTED,
        };
        let [has_object_store, has_transactions, has_mirror, wants_upgrade, has_full_stop, has_queues] =
            [0.33, 0.1, 0.12, 0.6, 0.08, 0.1].map(|share| dice.chance(share));
        let has_upgrade = wants_upgrade && versions != Versions::SUPPORTED;
        Self {
            story,
            has_object_store,
            versions,
            has_transactions,
            has_mirror,
            has_queues,
            has_upgrade,
            has_full_stop,
        }
    }
}
