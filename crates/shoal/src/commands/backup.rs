//! `shoal backup` and `shoal restore`: a whole cluster into an object store while it runs, and out of it into a new one.

use std::fs::DirBuilder;
use std::num::NonZero;
use std::os::unix::fs::DirBuilderExt;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use shoal_metadata::words::count;
use shoal_mirror::{Cluster, News, Reach, Store, Summary, Wanted};

use super::copying::{Meter, Restarted, Scope, size};
use crate::connect::Connect;
use crate::print::{Format, Table};

pub const EXAMPLES: &str = "\
Every hour:    shoal backup --to s3://bucket/production --keep 48
What there is: shoal backup list --to s3://bucket/production
Into a new cluster: shoal restore --from s3://bucket/production";

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(subcommand)]
    action: Option<Action>,
    /// A folder, or s3://, gs:// or az:// with a bucket and a prefix
    #[arg(long, global = true, alias = "from", env = "SHOAL_BACKUPS", value_name = "URL")]
    to: Option<String>,
    // Gains a backup that shares no object with an earlier one; no gain was measured. It is off because it copies every
    // record again. Give it after the cluster has lost records, or an object was damaged. See journal/backup.md.
    /// Copy everything, and not only what the last backup lacks
    #[arg(long)]
    full: bool,
    // Gains a bound on what the store holds; no gain was measured. It is off because it deletes backups. Give it wherever
    // backups are made by the clock. See journal/backup.md.
    /// Afterwards, delete all but so many of the newest backups
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZero<usize>>,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the backups in the store. It needs no cluster
    List,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// What `shoal backup` was given as --to
    #[arg(long, env = "SHOAL_BACKUPS", value_name = "URL")]
    from: String,
    /// Its name or number [default: the newest]
    #[arg(long, value_name = "NAME")]
    backup: Option<String>,
    // Gains the records of a backup that 0.4.0 made of a standby in doubt; no gain was measured. It is off because a transaction
    // may be there in part. Give it if no other backup will do. See journal/backups-of-standbys.md.
    /// Take a backup even if its standby could not vouch that every transaction is whole
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    restarted: Restarted,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    copies: super::copying::Copies,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: Connect,
}

pub fn back_up(BackupArgs { action, to, full, keep, scope, format, connect }: BackupArgs) -> Result<()> {
    let to = to.context("name a folder or a bucket with --to")?;
    let (store, to) = (Store::open(&to)?, to.trim());
    if let Some(Action::List) = action {
        return connect.run_unchecked(async |_| format.show(&store.list().await?, |all| list(all)));
    }
    connect.run_in_parallel(async |client| {
        // A backup holds every record, and the users' credentials.
        if let Some(folder) = to.strip_prefix("file://").or(Some(to).filter(|to| !to.contains("://"))) {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder)
                .with_context(|| format!("cannot make {folder}"))?;
        }
        let (source, mut meter) = (Cluster::target(client.config().clone()), Meter::new(format));
        let summary =
            store.back_up(source, &scope.options(None), full, |news: News| meter.tell(&news)).await?;
        meter.end(&summary, |it| format!("Backup {} holds {}.", it.name, contents(it)))?;
        ensure!(
            !summary.may_be_torn,
            "backup {} is not whole, so no older one was deleted; see docs/guides/backup.md",
            summary.name
        );
        match keep {
            Some(keep) => {
                format.done(format!("Deleted {}.", count(store.prune(keep.get()).await?, "older backup")))
            }
            None => Ok(()),
        }
    })
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    let RestoreArgs { from, backup, accept_loss, restarted, scope, copies, format, connect } = args;
    let store = Store::open(&from)?;
    connect.run_in_parallel(async |client| {
        let (target, mut meter) = (Cluster::target(client.config().clone()), Meter::new(format));
        let wanted = Wanted { name: backup.as_deref().map(str::trim), accepts_loss: accept_loss };
        let (options, confirm) = (scope.options(copies.copies), |demand: &str| restarted.confirm(demand));
        let summary = store.restore(wanted, target, options, confirm, |news: News| meter.tell(&news)).await?;
        meter.end(&summary, |it| {
            let mut table = Table::new(&["topic", ">partition", ">start", ">end"]);
            for Reach { topic, partition, start, end } in &it.partitions {
                table.row(&[topic, partition, start, end]);
            }
            format!(
                "Restored backup {} of {}, with {}.\n{}",
                it.name,
                date(it.began_unix_ms),
                contents(it),
                table.or("")
            )
        })
    })
}

fn list(summaries: &[Summary]) -> String {
    let mut table = Table::new(&["backup", "began", ">partitions", ">groups", ">size", "transactions"]);
    for it in summaries {
        let transactions = if it.may_be_torn || it.is_doubted { "may be torn" } else { "whole" };
        table.row(&[
            &it.name,
            &date(it.began_unix_ms),
            &it.partitions.len(),
            &it.groups,
            &size(it.bytes),
            &transactions,
        ]);
    }
    table.or("There is no backup there.")
}

fn contents(summary: &Summary) -> String {
    let cut =
        summary.cut_unix_ms.map(|it| format!(", and all that its standby's source had by {}", date(it)));
    format!(
        "{} in {}{}",
        size(summary.bytes),
        count(summary.partitions.len(), "partition"),
        cut.unwrap_or_default()
    )
}

fn date(unix_ms: i64) -> String {
    format!("{:.0}", Timestamp::from_millisecond(unix_ms).unwrap_or_default())
}
