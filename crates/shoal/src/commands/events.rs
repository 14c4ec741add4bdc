//! `shoal events`: the controller's decisions in order, each with its evidence.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use console::style;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use shoal_status::{Happening, Question};

use crate::connect::Connect;
use crate::print::Format;

#[derive(clap::Args)]
pub struct Args {
    /// How many to show, of the 500 that the cluster keeps
    #[arg(short = 'n', long, value_name = "COUNT", default_value_t = 30)]
    last: usize,
    /// Go on showing new ones
    #[arg(short, long)]
    follow: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { last, follow, format, connect }: Args) -> Result<()> {
    connect.run(async |client| {
        let mut events: Vec<Happening> = client.ask(&Question::Events { after: 0 }).await?;
        let (mut after, mut skipped) = (0, events.len().saturating_sub(last));
        loop {
            after = events.last().map_or(after, |event| event.number);
            for event in &events[std::mem::take(&mut skipped)..] {
                writeln!(io::stdout(), "{}", format.render(event, describe)?)?;
            }
            if !follow {
                return Ok(());
            }
            // Lets us go on through other brokers, should those of --bootstrap die.
            client.metadata(Some(&[])).await?;
            tokio::time::sleep(Duration::from_secs(1)).await;
            events = client.ask(&Question::Events { after }).await?;
        }
    })
}

fn describe(event: &Happening) -> String {
    let time =
        Timestamp::from_millisecond(event.unix_ms).unwrap_or_default().to_zoned_datetime(TimeZone::system());
    let took = event.took_ms.map(|ms| format!("; committed in {ms:.1} ms")).unwrap_or_default();
    let text = format!("{}{took}", event.text);
    let text = if event.trouble { style(format!("! {text}")).red() } else { style(format!("  {text}")) };
    format!("{} {text}", style(time.strftime("%F %T%.3f")).dim())
}
