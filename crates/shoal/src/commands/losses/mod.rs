//! `shoal losses`: what the cluster may have lost, and the records that brokers have set aside.

mod outcomes;
mod read;

use std::path::PathBuf;

use anyhow::{Result, bail};
use shoal_metadata::words::count;
use shoal_status::{Losses, Question};

use super::Family;
use crate::print::{RecordFormat, Table};

pub type Args = Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show the open alarms, and which brokers have set records aside [default]
    List,
    /// End the open alarms, so that the cluster can be called healthy again; no file is removed
    Acknowledge,
    /// Print the records of `set-aside.*`, `*.lost` and `*.damaged` files from a broker's logs folder; this needs no cluster
    Read {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Print each record's key, and this character, before its value
        #[arg(short = 's', long, value_name = "CHAR")]
        key_separator: Option<char>,
        /// Of a `journal*.lost` file, which mixes all logs, print only this one; "unknown" is for damaged frames
        #[arg(long, value_name = "LOG")]
        log: Option<String>,
        /// Also print the records of transactions that were aborted, or whose end is not in these files
        #[arg(long)]
        uncommitted: bool,
        // Gains the records behind damage that no seal vouches for. It is off because a record's value can look like such
        // records. Give it when nothing else has them, and check what it prints. See journal/keyed-seals.md.
        /// Also print the batches behind damage that may be only the value of another record
        #[arg(long)]
        unverified: bool,
    },
}

pub fn run(Family { action, format, connect }: Args) -> Result<()> {
    if let Some(Action::Read { files, key_separator, log, uncommitted, unverified }) = action {
        let format = RecordFormat { key_separator, format };
        return read::run(&files, log.as_deref(), read::Also { uncommitted, unverified }, format);
    }
    connect.run(async |client| {
        let status = super::status::best_informed(&client).await?;
        let losses = &status.losses;
        if !status.is_current() {
            format.show(losses, describe)?;
            bail!("no controller confirms this, so it is only what was last known; see `shoal status`");
        }
        if let Some(Action::Acknowledge) = action {
            client.ask::<()>(&Question::AcknowledgeLosses { through: losses.raised }).await?;
            return format.done(format!("{}\n\nAcknowledged.", describe(losses)));
        }
        format.show(losses, describe)
    })
}

fn describe(Losses { open, alarms, set_aside, .. }: &Losses) -> String {
    let mut lines = vec![match open {
        0 => "No loss alarm is open.".to_owned(),
        _ => format!("{}:", count(*open as usize, "open loss alarm")),
    }];
    let untold = (*open as usize).saturating_sub(alarms.len());
    lines.extend(
        (untold > 0).then(|| format!("- {}, which are no longer kept", count(untold, "older alarm"))),
    );
    lines.extend(alarms.iter().map(|alarm| format!("- {alarm}")));
    if !set_aside.is_empty() {
        let mut table = Table::new(&[">broker", ">committed", ">unconfirmed"]);
        set_aside.iter().for_each(|it| table.row(&[&it.broker, &it.committed_files, &it.unconfirmed_files]));
        lines.push(format!("\nFiles of records that were set aside, in each broker's logs folder:\n{table}"));
    }
    lines.join("\n")
}
