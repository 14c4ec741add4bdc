//! A whole run from one number: a cluster, a load and a storm of faults, then healing and the audit.
//!
//! Each seed leaves out most kinds of fault and leans on a few, which reaches deeper than an even mix.
//! Some seeds then go on to a disaster, in which more disks forget than the promises allow for. Some have disks
//! that their load can fill, and a few are about nothing else. Some have transactions or mirrors beside their load.
//! A few more only give up records of a compacted partition, or only offer more than narrow links can carry.

mod absence;
mod addresses;
mod bad_start;
mod billing;
pub mod calm;
mod copied_folders;
mod crowding;
mod disaster;
mod drained;
mod endings;
mod extras;
mod forced_alone;
mod holes;
mod late_mount;
mod load;
mod lone_voter;
mod lost_batches;
mod mirrored;
mod mishaps;
mod nemesis;
mod outage;
pub mod overload;
mod plan;
mod queues;
mod rebalances;
mod rot;
mod second_lives;
mod settings;
mod take_over;
mod tiers;
pub(crate) mod upgrade;

use shoal_base::Versions;
use shoal_base::thresholds::{self, Lowered};
use shoal_metadata::QuotaKey;
use shoal_storage::Limits;
use tracing::info;

use self::extras::Opening;
use self::load::Load;
use self::nemesis::Nemesis;
use self::plan::{Plan, Story};
use crate::check::TIME_TO_REPAIR;
use crate::dice::micros;
use crate::{Deciders, Dice, Floating, Report, Setup, Sim, ms, secs};

pub fn run(seed: u64, brokers: Option<usize>) -> Report {
    let drawn = draw_setup(seed);
    let setup = Setup { brokers: brokers.unwrap_or(drawn.brokers), ..drawn };
    let plan = Plan::draw(seed);
    match plan.story {
        Story::Storm => Sim::run(setup, async move |sim| storm(sim, plan).await),
        Story::Crowding => Sim::run(crowding::adapt(setup), crowding::story),
        Story::Overload => Sim::run(overload::adapt(setup), overload::story),
        Story::Holes => Sim::run(Setup { brokers: setup.brokers.clamp(3, 4), ..setup }, holes::story),
    }
}

/// Few of the other seeds have both a tiered topic and a disaster.
pub fn run_disaster(seed: u64, brokers: Option<usize>) -> Report {
    let drawn = draw_setup(seed);
    let brokers = brokers.unwrap_or(drawn.brokers);
    Sim::run(Setup { brokers, has_object_store: true, versions: Versions::SUPPORTED, ..drawn }, async |sim| {
        sim.brokers().into_iter().for_each(|broker| sim.start(broker));
        sim.settle().await;
        sim.expect(TIME_TO_REPAIR, "the store is marked", || sim.image().tiers.store.is_some()).await;
        disaster::strike(&sim).await;
        tiers::delete_after_disaster(&sim, "precious").await;
    })
}

pub fn has_transactions(seed: u64) -> bool {
    let plan = Plan::draw(seed);
    plan.has_transactions && plan.story == Story::Storm
}

pub fn has_queues(seed: u64) -> bool {
    let plan = Plan::draw(seed);
    plan.has_queues && plan.story == Story::Storm
}

fn draw_setup(seed: u64) -> Setup {
    let (dice, Plan { has_object_store, versions, .. }) = (&mut Dice::new(seed), Plan::draw(seed));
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
        has_logins: dice.chance(0.4),
        strangers_addresses: 2,
        has_object_store,
        versions,
        io_threads: dice.pick(&[None, None, None, Some(1), Some(2)]),
        io_delay: dice.pick(&[ms(0), ms(1), ms(5), ms(20)]),
        deciders: dice.pick(&[&[1][..], &[2], &[1, 2, 4], &[1, 2, 4, 8, 16]]),
        place_of_deciders: dice.pick(&[Deciders::AtHome, Deciders::Away, Deciders::Wandering]),
        decider_delay: dice.pick(&[ms(0), ms(1), ms(5), ms(20)]),
        costly_requests: 0.02,
        trips_to_connect: dice.pick(&[3, 5]),
        input_cost: micros(dice.pick(&[0, 0, 20, 200])),
    }
}

/// Some seeds lower none, some a few and some nearly all, since one low threshold can hide what lies behind another.
fn draw_thresholds(dice: &mut Dice) -> Lowered {
    let share = dice.pick(&[0.0, 0.2, 0.5, 0.9]);
    // No log of a seed is long enough for a transfer otherwise.
    let share_of = |name| match name {
        "replication: bytes of a range" => 0.75,
        // Nor is an internal topic compacted.
        "coordinator: bytes of a segment" => 0.75,
        // Nor has a tier more objects than one page names.
        "tier: bytes of an object" | "tier: names in a page" => 0.75,
        // Only what the control planes carry can be made late.
        "replication: bytes on a link that a message about a transaction follows" => 0.6,
        _ => share,
    };
    let lower = |name| dice.chance(share_of(name)).then(|| (name, dice.pick(&[1, 1, 1, 2, 3, 8])));
    thresholds::all().into_iter().filter_map(lower).collect()
}

/// The storm then meets brokers that have run for months, or whose milliseconds are about to outgrow 31 or 32 bits.
async fn grow_old(sim: &Sim) {
    sim.settle().await;
    let age = sim.roll(|dice| {
        let months = dice.between(1 << 31, 1 << 35);
        ms(dice.pick(&[1 << 31, 1 << 32, months]) - dice.between(0, 30_000))
    });
    sim.skip(age);
}

async fn storm(sim: Sim, plan: Plan) {
    info!("{plan:?} {:?}", sim.world().setup);
    let mut load = Load::draw(&sim);
    let mut nemesis = Nemesis::draw(&sim, load.min_copies());
    if sim.roll(|dice| dice.chance(0.15)) {
        sim.brokers()
            .into_iter()
            .for_each(|it| sim.leave_room(it, sim.roll(|dice| dice.scale(64 << 10, 1 << 20))));
    }
    if sim.roll(|dice| dice.chance(0.6)) {
        sim.keep_sync_watermarks_of_logs();
    }
    sim.brokers().into_iter().for_each(|broker| sim.start(broker));
    if sim.roll(|dice| dice.chance(0.1)) {
        grow_old(&sim).await;
    }
    if sim.brokers().len() >= 3 && load.min_copies() > 1 && sim.roll(|dice| dice.chance(0.06)) {
        nemesis.bring_back(sim.copy_disks_as_only_voter(sim.any_broker()).await);
    }
    load.begin();
    // Most storms wait for records to lose. The rest catch the cluster while it is being founded.
    if sim.roll(|dice| dice.chance(0.9)) {
        sim.within(TIME_TO_REPAIR, "a new cluster takes a topic", load.has_begun()).await;
        // Where a disk forgets as well, what only a broker that was given up held is lost.
        if !nemesis.makes_disks_forget() && sim.roll(|dice| dice.chance(0.4)) {
            sim.go_unattended().await;
        }
    }
    let opening = Opening::begin(&sim, plan);
    opening.wait(&sim).await;
    rage_and_heal(&sim, &mut nemesis, plan).await;
    sim.spawn(async |sim| lift_quotas(&sim).await);
    if plan.has_full_stop {
        upgrade::by_full_stop(&sim).await;
    }
    if sim.roll(|dice| dice.chance(0.1)) {
        outage::endure(&sim).await;
    } else if sim.roll(|dice| dice.chance(0.12)) {
        absence::endure(&sim).await;
    }
    sim.within(TIME_TO_REPAIR, "after healing, every write that was sent is acknowledged", load.finish())
        .await;
    load.disperse().await;
    let mut extras = opening.into_extras();
    extras.pause().await;
    sim.audit().await;
    extras.work_through(&sim, endings::tell_one(&sim)).await;
    tiers::wind_up(&sim).await;
}

async fn rage_and_heal(sim: &Sim, nemesis: &mut Nemesis, plan: Plan) {
    let mut beside = addresses::trouble(sim);
    beside.extend(tiers::trouble(sim));
    beside.extend(plan.has_upgrade.then(|| {
        sim.spawn(async |sim| {
            sim.sleep(sim.roll(|dice| dice.span(ms(50), secs(4)))).await;
            upgrade::complete(&sim).await;
        })
    }));
    nemesis.rage().await;
    beside.into_iter().for_each(|task| sim.cancel(task));
    sim.grow_disks();
    sim.heal();
}

/// Those that a storm has left behind, and any that a delayed request imposes later.
async fn lift_quotas(sim: &Sim) {
    loop {
        for (entity, _) in sim.image().quotas().iter() {
            for key in QuotaKey::ALL {
                sim.set_quota_of(entity, key.name(), None).await;
            }
        }
        sim.sleep(secs(1)).await;
    }
}
