//! `shoal losses`: what the cluster may have lost, and the records that brokers have set aside.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use shoal_base::{Batch, BatchHeader, PartitionId};
use shoal_metadata::words::count;
use shoal_records::Records;
use shoal_status::{Losses, Question};
use shoal_storage::lost;

use super::Family;
use crate::print::{RecordFormat, Table};

pub type Args = Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show the open alarms, and which brokers have set records aside [default]
    List,
    /// End the open alarms, so that the cluster can be called healthy again; no file is removed
    Acknowledge,
    /// Print the records of `set-aside.*` and `*.lost` files from a broker's logs folder; this needs no cluster
    Read {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Print each record's key, and this character, before its value
        #[arg(short = 's', long, value_name = "CHAR")]
        key_separator: Option<char>,
        /// Of a `journal*.lost` file, which mixes all logs, print only this one; "unknown" is for damaged frames
        #[arg(long, value_name = "LOG")]
        log: Option<String>,
    },
}

pub fn run(Family { action, format, connect }: Args) -> Result<()> {
    if let Some(Action::Read { files, key_separator, log }) = action {
        let format = RecordFormat { key_separator, format };
        return files.iter().try_for_each(|it| {
            read(it, log.as_deref(), format).with_context(|| format!("in {}", it.display()))
        });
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

fn read(path: &Path, log: Option<&str>, format: RecordFormat) -> Result<()> {
    match path.file_name().and_then(|name| name.to_str()).filter(|name| name.ends_with(lost::ENDING)) {
        Some(name) => read_lost(lost::records_in(name, &std::fs::read(path)?), log, format),
        None => read_set_aside(path, format),
    }
}

fn read_lost(
    found: Vec<(Option<PartitionId>, Batch)>,
    log: Option<&str>,
    format: RecordFormat,
) -> Result<()> {
    let name = |id: &Option<PartitionId>| id.map_or("unknown".to_owned(), |id| id.to_string());
    if log.is_none() && found.iter().any(|(id, _)| id.is_some()) {
        let logs = Vec::from_iter(BTreeSet::from_iter(found.iter().map(|(id, _)| name(id))));
        eprintln!("These are the records of the logs {}. --log prints those of one.", logs.join(", "));
    }
    let mut out = BufWriter::new(io::stdout());
    for (_, batch) in found.iter().filter(|(id, _)| log.is_none_or(|log| log == name(id))) {
        print(&mut out, batch, format)?;
    }
    Ok(out.flush()?)
}

fn print(out: &mut impl Write, batch: &Batch, format: RecordFormat) -> Result<()> {
    let mut records = Records::of(batch)?;
    while let Some(record) = records.next_record()?.filter(|_| !batch.header().is_control()) {
        format.write(out, None, record)?;
    }
    Ok(())
}

/// Holds one batch in memory at a time, since a file may be as large as a partition.
fn read_set_aside(path: &Path, format: RecordFormat) -> Result<()> {
    let (mut file, mut out) = (BufReader::new(File::open(path)?), BufWriter::new(io::stdout()));
    while !file.fill_buf()?.is_empty() {
        let mut bytes = vec![0; BatchHeader::SIZE];
        file.read_exact(&mut bytes)?;
        let rest = BatchHeader::read(&bytes)?.size() - bytes.len();
        file.by_ref().take(rest as u64).read_to_end(&mut bytes)?;
        print(&mut out, &Batch::copy_from(&bytes)?, format)?;
    }
    Ok(out.flush()?)
}
