//! Writes to every partition of a topic under many producer ids, to measure what that costs the brokers.
//!
//! `cargo run --release --example flood -- HOST:PORT TOPIC PRODUCERS BATCHES`

#[path = "../tests/faults/rig/flood.rs"]
mod flood;

use anyhow::{Result, bail};
use shoal_client::{Client, Config};

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [bootstrap, topic, producers, batches] = &arguments[..] else {
        bail!("give HOST:PORT, a topic, the number of producers, and the batches that each is to write")
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = Client::new(Config::new(vec![bootstrap.clone()]));
    for sequence in 0..batches.parse()? {
        runtime.block_on(flood::flood(&client, topic, 0..producers.parse()?, sequence));
    }
    Ok(())
}
