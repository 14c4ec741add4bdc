//! The stories with which a seed may end, once its storm has been audited.

use super::{
    bad_start, copied_folders, disaster, drained, forced_alone, late_mount, rot, second_lives, take_over,
};
use crate::Sim;

pub async fn tell_one(sim: &Sim) {
    let percent = sim.roll(|dice| dice.between(0, 99));
    if percent < 25 {
        return disaster::strike(sim).await;
    }
    if sim.world().checks.is_unattended {
        sim.configure_cluster(&[("auto.gone.after.ms", "-1".to_owned())]).await;
    }
    match percent {
        25..33 => late_mount::strike(sim).await,
        33..43 => take_over::strike(sim).await,
        43..52 => rot::strike(sim).await,
        52..62 => bad_start::strike(sim).await,
        62..66 => disaster::strand_a_copy(sim).await,
        66..72 => copied_folders::strike(sim).await,
        72..77 => drained::strike(sim).await,
        77..91 => second_lives::strike(sim).await,
        91..96 => forced_alone::strike(sim).await,
        _ => {}
    }
}
