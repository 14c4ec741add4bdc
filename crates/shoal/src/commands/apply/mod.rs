//! `shoal export`, `shoal diff` and `shoal apply`: topics, configs, ACLs and quotas in a file.

mod changes;
mod file;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use shoal_client::Client;
use shoal_metadata::words::count;

use self::changes::Change;
use self::file::{Declared, Parts};
use crate::connect::Connect;
use crate::{Exit, print};

pub const RULES: &str = "A part that the file leaves out is left alone. One that it has is whole: other configs get their \
                         defaults, and other ACLs and quotas are removed. No topic is ever deleted.";

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Args)]
pub struct DiffArgs {
    /// As `shoal export` prints it
    file: PathBuf,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Args)]
pub struct ApplyArgs {
    #[command(flatten)]
    diff: DiffArgs,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

pub fn export(ExportArgs { connect }: ExportArgs) -> Result<()> {
    connect.run(async |client| {
        print::line(toml::to_string(&Declared::of(&client, Parts::ALL).await?)?.trim_end())
    })
}

pub fn diff(DiffArgs { file, connect }: DiffArgs) -> Result<()> {
    let wanted = read(&file)?;
    connect.run(async |client| match show_changes(&client, &wanted).await?.is_empty() {
        true => Ok(()),
        false => Err(Exit(3).into()),
    })
}

pub fn apply(ApplyArgs { diff: DiffArgs { file, connect }, yes }: ApplyArgs) -> Result<()> {
    let wanted = read(&file)?;
    connect.run(async |client| {
        let changes = show_changes(&client, &wanted).await?;
        if changes.is_empty() {
            return Ok(());
        }
        changes.iter().try_for_each(Change::confirm_slips)?;
        if !yes {
            print::confirm("yes")?;
        }
        for (made, change) in changes.iter().enumerate() {
            let failure = || format!("the first {} got through, and the next failed", count(made, "change"));
            change.make(&client).await.with_context(failure)?;
        }
        print::line(format!("Made {}.", count(changes.len(), "change")))
    })
}

fn read(file: &Path) -> Result<Declared> {
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    Declared::parse(&text).with_context(|| file.display().to_string())
}

async fn show_changes(client: &Client, wanted: &Declared) -> Result<Vec<Change>> {
    let present = Declared::of(client, wanted.parts()).await?;
    let changes = changes::between(&present, wanted)?;
    let is_listed = |name| wanted.topics.as_ref().is_some_and(|it| it.contains_key(name));
    let unlisted =
        Vec::from_iter(present.topics.iter().flat_map(|it| it.keys()).filter(|name| !is_listed(*name)));
    if !unlisted.is_empty() {
        eprintln!("These topics are not in the file, and stay: {}.", print::list(unlisted));
    }
    changes.iter().try_for_each(print::line)?;
    if changes.is_empty() {
        print::line("The cluster is as the file says.")?;
    }
    Ok(changes)
}
