//! `shoal export`, `shoal diff` and `shoal apply`: topics, configs, ACLs and quotas in a file.

mod changes;
mod file;
mod steps;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use shoal_client::{Client, Tags};
use shoal_metadata::words::count;
use shoal_metadata::{Author, PLAN_TAG, Plan};
use shoal_status::Parts;

use self::changes::Change;
use self::file::Declared;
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
        print::line(toml::to_string(&Declared::of(&client, Parts::ALL).await?.0)?.trim_end())
    })
}

pub fn diff(DiffArgs { file, connect }: DiffArgs) -> Result<()> {
    let wanted = read(&file)?;
    connect.run(async |client| {
        match show_changes(&Declared::of(&client, wanted.parts()).await?.0, &wanted)?.is_empty() {
            true => Ok(()),
            false => Err(Exit(3).into()),
        }
    })
}

pub fn apply(ApplyArgs { diff: DiffArgs { file, connect }, yes }: ApplyArgs) -> Result<()> {
    let wanted = read(&file)?;
    connect.run(async |client| {
        let (present, _) = Declared::of(&client, wanted.parts()).await?;
        let changes = show_changes(&present, &wanted)?;
        if changes.is_empty() {
            return Ok(());
        }
        changes.iter().try_for_each(Change::confirm_slips)?;
        let rehearsal = async {
            for step in &steps::of(&changes, &present, &wanted)? {
                steps::rehearse(&client, step).await?;
            }
            anyhow::Ok(())
        };
        rehearsal.await.context("nothing was changed")?;
        if !yes {
            print::confirm("yes")?;
        }
        carry_out(&client, &changes, &wanted).await?;
        print::line(format!("Made {}.", count(changes.len(), "change")))
    })
}

/// The operator has agreed to just these changes, which may have been shown long ago.
async fn carry_out(client: &Client, agreed: &[Change], wanted: &Declared) -> Result<()> {
    let (present, index) = Declared::of(client, wanted.parts()).await?;
    let changes = changes::between(&present, wanted)?;
    ensure!(
        changes.iter().map(Change::to_string).eq(agreed.iter().map(Change::to_string)),
        "nothing was changed: somebody else has changed the cluster meanwhile; run this again"
    );
    let author = Author(getrandom::u64()?);
    let tags = Tags::from_iter(index.map(|index| (PLAN_TAG, Plan { index, author }.to_bytes().into())));
    let steps = steps::of(&changes, &present, wanted)?;
    for (made, step) in steps.iter().enumerate() {
        let failure = || {
            format!(
                "{made} of {} got through, and `shoal diff` shows the rest",
                count(steps.len(), "request")
            )
        };
        steps::make(client, step, tags.clone()).await.with_context(failure)?;
    }
    Ok(())
}

fn read(file: &Path) -> Result<Declared> {
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    Declared::parse(&text).with_context(|| file.display().to_string())
}

fn show_changes(present: &Declared, wanted: &Declared) -> Result<Vec<Change>> {
    let changes = changes::between(present, wanted)?;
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
