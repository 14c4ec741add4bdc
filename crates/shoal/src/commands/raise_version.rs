//! `shoal raise-version`: the last step of an upgrade.

use anyhow::Result;
use shoal_base::Version;

use crate::connect::Connect;
use crate::print;

#[derive(clap::Args)]
#[command(
    after_help = "Every broker must support the version. This cannot be undone: older binaries are refused from then on."
)]
pub struct Args {
    /// The new cluster version; `shoal status` shows the highest that all brokers support
    version: u8,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { version, connect }: Args) -> Result<()> {
    connect.run(async |client| {
        client.raise_feature(Version::FEATURE, version.into()).await?;
        print::line(format!("The cluster version is {version}."))
    })
}
