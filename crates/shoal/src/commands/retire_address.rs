//! `shoal retire-address`: makes the cluster let go of the floating address of a broker that is down.

use std::net::IpAddr;

use anyhow::Result;
use shoal_status::Question;

use crate::connect::Connect;
use crate::print;

#[derive(clap::Args)]
#[command(
    after_help = "Its broker must be down. Take the address out of the clients' bootstrap lists first, \
                        since nobody will answer there."
)]
pub struct Args {
    /// The address that a broker was given with --floating-ip
    ip: IpAddr,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { ip, connect }: Args) -> Result<()> {
    connect.run(async |client| {
        client.ask::<()>(&Question::RetireAddress { ip }).await?;
        print::line(format!("{ip} is retired. Its heir lets go of it, and another broker may be given it."))
    })
}
