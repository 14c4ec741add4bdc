//! `shoal up`: a whole cluster on this machine, each broker a process of its own.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use shoal_local_cluster::{Interrupt, Layout, LocalCluster, Locks};

use crate::print;

#[derive(clap::Args)]
pub struct Args {
    /// How many brokers to run
    #[arg(long, default_value_t = 3)]
    brokers: u16,
    /// How many racks to spread them over
    #[arg(long, default_value_t = 3)]
    racks: u16,
    /// Where the brokers keep their data, from one run to the next
    #[arg(long, value_name = "DIR", default_value = "shoal-data")]
    data_dir: PathBuf,
    /// The first broker's address; each broker takes two ports, counting up from here
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9092")]
    listen: SocketAddr,
    /// Where tiered topics keep their old records: a folder, or a URL as for `shoal broker`
    #[arg(long, value_name = "URL")]
    object_store: Option<String>,
}

pub fn run(Args { brokers, racks, data_dir, listen, object_store }: Args) -> Result<()> {
    let program = std::env::current_exe()?;
    let layout = Layout { program, folder: data_dir, brokers, racks, first_address: listen };
    let environment = Vec::from_iter(object_store.iter().map(|url| ("SHOAL_OBJECT_STORE", url.into())));
    let mut cluster = LocalCluster::start_locked(layout, Locks { environment, ..Locks::default() })?;
    if object_store.is_some() {
        cluster.await_object_store()?;
        // Nobody is expected to clone a cluster that runs on one machine.
        if let Err(why) = cluster.ask(async |client| super::store::claim_unasked(&client).await) {
            println!("Old objects will not be deleted: {why:#}");
        }
    }
    let interrupt = Interrupt::catch()?;
    introduce(cluster.layout())?;
    while !interrupt.happened() {
        // The others go on: killing a broker is a fair thing to try.
        if let Err(news) = cluster.check_alive() {
            println!("{news}");
        }
        sleep(Duration::from_millis(100));
    }
    println!("\nStopping. The data stays in {}.", cluster.layout().folder.display());
    cluster.stop();
    Ok(())
}

fn introduce(layout: &Layout) -> anyhow::Result<()> {
    print::line(format!("{:<8}{:<8}{:<24}log", "broker", "rack", "address"))?;
    for broker in 0..layout.brokers {
        let (rack, address, log) = (layout.rack(broker), layout.address(broker), layout.log(broker));
        print::line(format!("{broker:<8}{rack:<8}{address:<24}{}", log.display()))?;
    }
    let bootstrap = layout.bootstrap().join(",");
    print::line(format!("\nThe cluster is up. Connect any Kafka client to {bootstrap}, or try"))?;
    print::line(format!("  shoal status --bootstrap {}", layout.address(0)))?;
    print::line(format!(
        "  shoal bench --bootstrap {} --copies {}",
        layout.address(0),
        layout.brokers.min(3)
    ))?;
    let dashboard = layout.http_address(0).expect("the first broker serves HTTP");
    print::line(format!("Its dashboard is at http://{dashboard}. Ctrl-C stops it."))
}
