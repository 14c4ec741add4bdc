//! `shoal demo`: nine brokers take freight traffic, lose the controller's rack, and get it back.

mod freight;
mod ticker;

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use shoal_bench::{Plan, Report};
use shoal_local_cluster::{Interrupt, Layout, LocalCluster, View, private_address};

use self::ticker::Ticker;

const BROKERS: u16 = 9;
const RACKS: u16 = 3;
/// The promise: a partition has a new leader within this.
const FAILOVER: Duration = Duration::from_secs(15);
const CATCH_UP: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Records a second
    #[arg(long, default_value_t = 5_000.0)]
    rate: f64,
    /// How long to measure; the rack is down for the middle third
    #[arg(long, default_value_t = 30)]
    seconds: u32,
}

pub fn run(args: Args) -> Result<()> {
    let interrupt = Interrupt::catch()?;
    let mut folder = tempfile::Builder::new().prefix("shoal-demo-").tempdir()?;
    let layout = Layout {
        program: std::env::current_exe()?,
        folder: folder.path().to_owned(),
        brokers: BROKERS,
        racks: RACKS,
        first_address: private_address(BROKERS),
    };
    let outcome = perform(&args, layout, &interrupt);
    shoal_disk::remove_sync_watermarks_under(folder.path());
    ensure!(!interrupt.happened(), "interrupted");
    // An error may point to a broker's log.
    folder.disable_cleanup(outcome.is_err());
    outcome
}

fn perform(args: &Args, layout: Layout, interrupt: &Interrupt) -> Result<()> {
    println!("Starting {BROKERS} brokers in {RACKS} racks, each a process with its own folder.");
    let started = Instant::now();
    let mut cluster = LocalCluster::start(layout)?;
    let (took, controller) = (started.elapsed(), cluster.controller()?);
    println!("They found each other in {took:.1?}, and chose broker {controller} as controller.");
    // The first three are in different racks, and the controller's is the one that will die.
    let dashboard =
        cluster.layout().http_address((controller + 1) % RACKS).expect("the first three serve HTTP");
    println!("Watch it at http://{dashboard}");

    let plan = Plan {
        warm_up: Duration::from_secs(3),
        measure: Duration::from_secs(args.seconds.into()),
        threads: 2.try_into()?,
        keep_topics: true,
        ..Plan::new(cluster.layout().bootstrap(), freight::streams(args.rate))
    };
    println!("Streaming truck telemetry, customs events and billing records: {} a second.", args.rate);
    println!("Each is acknowledged only once it is synced to disk in at least two racks.\n");
    let report = thread::scope(|scope| {
        let (clock, times) = mpsc::channel();
        let load = scope.spawn(|| load(&plan, interrupt, clock));
        lose_a_rack(&mut cluster, &plan, times)?;
        load.join().expect("the load does not panic")
    })?;
    cluster.check_alive()?;
    println!();
    super::bench::conclude(&report)
}

/// Tells `clock` how long it has run, and stops if nobody listens.
fn load(plan: &Plan, interrupt: &Interrupt, clock: mpsc::Sender<Duration>) -> Result<Report> {
    let mut ticker = Ticker::default();
    shoal_bench::run(plan, |progress| {
        ensure!(!interrupt.happened(), "interrupted");
        ticker.show(progress);
        Ok(clock.send(progress.elapsed)?)
    })
}

/// Returns when the load has ended.
fn lose_a_rack(cluster: &mut LocalCluster, plan: &Plan, times: Receiver<Duration>) -> Result<()> {
    let reaches_third =
        |third| times.iter().any(|elapsed| elapsed >= plan.warm_up + plan.measure * third / 3);
    if !reaches_third(1) {
        return Ok(());
    }
    let controller = cluster.controller()?;
    let (rack, victims) = (cluster.layout().rack(controller), cluster.layout().rack_mates(controller));
    let orphans =
        cluster.view(controller)?.leaders().flatten().filter(|leader| victims.contains(leader)).count();
    println!(">>>> Killing {rack}: brokers {victims:?}, the controller among them.");
    let killed = Instant::now();
    cluster.kill(&victims);
    cluster.await_all("new leaders", FAILOVER, |view| view.is_led_without(&victims))?;
    let (took, controller) = (killed.elapsed(), cluster.controller()?);
    println!(
        ">>>> After {took:.2?} broker {controller} is controller, and {orphans} partitions have new leaders."
    );

    if !reaches_third(2) {
        return Ok(());
    }
    println!(">>>> Starting {rack} again, with the same command lines.");
    let revived = Instant::now();
    cluster.revive(&victims)?;
    cluster.await_all("every copy in sync", CATCH_UP, View::is_in_sync)?;
    println!(
        ">>>> After {:.2?} it has caught up, and every partition has three copies again.",
        revived.elapsed()
    );
    times.iter().for_each(drop);
    Ok(())
}
