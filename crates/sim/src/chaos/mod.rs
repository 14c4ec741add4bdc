//! A whole run from one number: a cluster, a load and a storm of faults, then healing and the audit.
//!
//! Each seed leaves out most kinds of fault and leans on a few, which reaches deeper than an even mix.
//! Some seeds then go on to a disaster, in which more disks forget than the promises allow for.

mod disaster;
mod hooks;
mod load;
mod mishaps;
mod nemesis;
mod outage;
mod rebalances;

use shoal_base::thresholds::{self, Lowered};
use shoal_storage::Limits;
use tracing::info;

use self::load::Load;
use self::nemesis::Nemesis;
use crate::check::TIME_TO_MEND;
use crate::dice::micros;
use crate::{Dice, Floating, Report, Setup, Sim, ms};

pub fn run(seed: u64, brokers: Option<usize>) -> Report {
    let drawn = draw_setup(seed);
    Sim::run(Setup { brokers: brokers.unwrap_or(drawn.brokers), ..drawn }, storm)
}

fn draw_setup(seed: u64) -> Setup {
    let dice = &mut Dice::new(seed);
    let brokers = match dice.between(0, 99) {
        0..3 => 1,
        3..7 => 2,
        7..57 => 3,
        57..72 => 4,
        72..84 => 5,
        84..94 => 6,
        _ => dice.between(7, 12) as usize,
    };
    Setup {
        largest_frame: shoal_node::LARGEST_FRAME,
        seed: dice.seed(),
        brokers,
        racks: dice.pick(&[1, 2, 3, 3, 3, 3, 3, 4]),
        network_delay: dice.span(micros(50), ms(5)),
        disk_delay: dice.span(micros(100), ms(20)),
        storage: match dice.between(0, 19) {
            0 => Limits::default(),
            1..10 => Limits::tiny(),
            _ => Limits::varied(|| dice.pick(&[1, 1, 2, 4, 8])),
        },
        lowered: draw_thresholds(dice),
        floating: dice.pick(&[None, None, None, None, Some(Floating::Hook), Some(Floating::Leased)]),
    }
}

/// Some seeds lower none, some a few and some nearly all, since one low threshold can hide what lies behind another.
fn draw_thresholds(dice: &mut Dice) -> Lowered {
    let share = dice.pick(&[0.0, 0.2, 0.5, 0.9]);
    let lower = |name| dice.chance(share).then(|| (name, dice.pick(&[1, 1, 1, 2, 3, 8])));
    thresholds::all().into_iter().filter_map(lower).collect()
}

async fn storm(sim: Sim) {
    info!("{:?}", sim.world().setup);
    let mut load = Load::draw(&sim);
    let mut nemesis = Nemesis::draw(&sim, load.least_copies());
    sim.brokers().into_iter().for_each(|broker| sim.start(broker));
    load.begin();
    // Most storms wait for records to lose. The rest catch the cluster while it is being founded.
    if sim.roll(|dice| dice.chance(0.9)) {
        sim.within(TIME_TO_MEND, "a new cluster takes a topic", load.has_begun()).await;
    }
    let hook_trouble = hooks::trouble(&sim);
    nemesis.rage().await;
    hook_trouble.into_iter().for_each(|task| sim.cancel(task));
    sim.heal();
    if sim.roll(|dice| dice.chance(0.1)) {
        outage::endure(&sim).await;
    }
    sim.within(TIME_TO_MEND, "after healing, every write that was sent is acknowledged", load.finish()).await;
    load.disperse().await;
    sim.audit().await;
    if sim.roll(|dice| dice.chance(0.2)) {
        disaster::strike(&sim).await;
    }
}
