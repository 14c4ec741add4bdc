//! `shoal losses read`: prints the records of files that have left their logs. What it prints is often written again, so it
//! first goes through the files for the outcomes of their transactions.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use shoal_base::{Batch, BatchHeader, PartitionId};
use shoal_metadata::words::count;
use shoal_records::Records;
use shoal_storage::lost;

use super::outcomes::{Origin, Outcomes};
use crate::print::RecordFormat;

/// What to print beside the verified records that were committed.
pub struct Also {
    pub uncommitted: bool,
    pub unverified: bool,
}

pub fn run(files: &[PathBuf], log: Option<&str>, also: Also, format: RecordFormat) -> Result<()> {
    let Also { uncommitted, unverified } = also;
    let (mut outcomes, mut logs) = (Outcomes::default(), BTreeSet::new());
    for path in files {
        ensure!(
            path.is_file() || !path.exists(),
            "{} is read twice, so it must be a plain file",
            path.display()
        );
    }
    // The second pass meets the same error, once it has printed what lies before it.
    _ = visit_all(files, unverified, |origin, batch| {
        logs.insert(origin.log);
        outcomes.note(origin, batch);
        Ok(())
    });
    if log.is_none() && logs.iter().any(Option::is_some) {
        let logs = Vec::from_iter(logs.into_iter().map(name_of)).join(", ");
        eprintln!("These are the records of the logs {logs}. --log prints those of one.");
    }
    let (mut outcomes, mut out) = (outcomes.of_each_batch(), BufWriter::new(io::stdout()));
    let (mut aborted, mut undecided) = (0, 0);
    let passed = visit_all(files, unverified, |origin, batch| {
        let header = batch.header();
        if header.is_control() {
            return Ok(());
        }
        let is_committed =
            if header.transactional_producer().is_some() { outcomes.next().flatten() } else { Some(true) };
        match is_committed {
            _ if log.is_some_and(|log| log != name_of(origin.log)) => {}
            Some(false) if !uncommitted => aborted += header.record_count() as usize,
            None if !uncommitted => undecided += header.record_count() as usize,
            _ => {
                let mut records = Records::of(batch)?;
                while let Some(record) = records.next_record()? {
                    format.write(&mut out, None, record)?;
                }
            }
        }
        Ok(())
    })?;
    out.flush()?;
    for (records, which) in
        [(aborted, "were aborted"), (undecided, "do not end in these files, and may have committed")]
    {
        if records > 0 {
            eprintln!(
                "Left out {} of transactions that {which}. --uncommitted prints all.",
                count(records, "record")
            );
        }
    }
    passed.damaged.iter().for_each(|path| eprintln!("Passed over damage in {}.", path.display()));
    ensure!(
        passed.unverified == 0,
        "left out {} behind damage, which may be only part of another record's value; --unverified prints all",
        count(passed.unverified, "record")
    );
    Ok(())
}

/// What a visit has passed over.
#[derive(Default)]
struct Passed<'a> {
    damaged: Vec<&'a Path>,
    /// In records.
    unverified: usize,
}

fn name_of(log: Option<PartitionId>) -> String {
    log.map_or("unknown".to_owned(), |id| id.to_string())
}

fn visit_all<'a>(
    files: &'a [PathBuf],
    takes_unverified: bool,
    mut look: impl FnMut(Origin<'a>, &Batch) -> Result<()>,
) -> Result<Passed<'a>> {
    let mut passed = Passed::default();
    for path in files {
        visit(path, takes_unverified, &mut passed, &mut look)
            .with_context(|| format!("in {}", path.display()))?;
    }
    Ok(passed)
}

/// Of a file that was set aside it holds one batch in memory at a time, since that may be as large as a partition.
fn visit<'a>(
    path: &'a Path,
    takes_unverified: bool,
    passed: &mut Passed<'a>,
    look: &mut impl FnMut(Origin<'a>, &Batch) -> Result<()>,
) -> Result<()> {
    let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let mut origin = Origin { log: None, partition: partition_in(name), is_next_in_log: false };
    if name.ends_with(lost::ENDING) || name.ends_with(lost::ENDING_OF_DAMAGED) {
        let salvage = lost::records_in(name, &std::fs::read(path)?);
        passed.damaged.extend(salvage.has_damage.then_some(path));
        for lost::Found { log, batch, is_verified } in salvage.batches {
            if is_verified || takes_unverified {
                look(Origin { log, ..origin }, &batch)?;
            } else if !batch.header().is_control() {
                passed.unverified += batch.header().record_count() as usize;
            }
        }
        return Ok(());
    }
    let mut file = BufReader::new(File::open(path)?);
    while !file.fill_buf()?.is_empty() {
        let mut bytes = vec![0; BatchHeader::SIZE];
        file.read_exact(&mut bytes)?;
        let rest = BatchHeader::read(&bytes)?.size() - bytes.len();
        file.by_ref().take(rest as u64).read_to_end(&mut bytes)?;
        look(origin, &Batch::copy_from(&bytes)?)?;
        origin.is_next_in_log = true;
    }
    Ok(())
}

/// The `orders-0` of `set-aside.7.orders-0.100-250.committed`.
fn partition_in(name: &str) -> Option<&str> {
    name.strip_prefix("set-aside.")?.split_once('.')?.1.rsplitn(3, '.').nth(2)
}
