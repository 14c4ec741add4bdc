//! `shoal store`: the timelines of the object store, and the claim that lets the cluster delete the objects of earlier ones.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use shoal_client::Client;
use shoal_metadata::Relation;
use shoal_status::{ObjectStore, Question, TimelineStatus};
use tokio::time::{Instant, sleep};

use super::status::best_informed;
use crate::print::{self, Table};

/// For brokers that have just started to find a controller, and each other's ownership records in the store.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);
/// For them to say where their store is. A claim that came sooner would fail.
const TIME_TO_REPORT: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show where the store is, and which of its timelines this cluster owns (the default)
    Show,
    /// Let this cluster delete the objects of earlier timelines, and record a store that has moved
    Claim {
        // Gains erasure without an operator after a blackout. It is off because a clone that runs the same script
        // deletes its original's objects. Give it only where no clone can run it. See journal/timelines.md.
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    connect.run(async |client| match action.unwrap_or(Action::Show) {
        Action::Show => format.show(&look(&client).await?, describe),
        Action::Claim { yes } => {
            let (store, claim) = await_claimable(&client).await?;
            format.done(format!(
                "{}\n\nThis cluster will delete the objects of every timeline that is not a clone's, as its own topics and \
                 retention say.\nIf another copy of this cluster needs them, as production does during a drill, it loses records.",
                describe(&store)
            ))?;
            if !yes {
                print::confirm("claim")?;
            }
            carry_out(&client, &claim).await?;
            format.done(match (store.other_location, store.location) {
                (Some(new), Some(old)) if store.awaits_set_aside => format!(
                    "The store is claimed. {new} has every recorded object. Keep {old} until you have copied all of it: it has objects that were yet to be set aside, and no record lists those."
                ),
                (Some(new), Some(old)) => {
                    format!("The store is claimed. {new} has every recorded object, and this cluster no longer needs {old}. Nothing in a folder set-aside there was checked.")
                }
                (new, old) => format!("The store is claimed. It has not moved, and is {}.", old.or(new).unwrap_or_default()),
            })
        }
    })
}

pub async fn claim_unasked(client: &Client) -> Result<()> {
    let (store, claim) = await_claimable(client).await?;
    if store.needs_claim() { carry_out(client, &claim).await } else { Ok(()) }
}

async fn look(client: &Client) -> Result<ObjectStore> {
    let give_up = Instant::now() + OPEN_TIMEOUT;
    loop {
        match best_informed(client).await {
            Ok(status) if status.is_current() => {
                return status
                    .object_store
                    .context("no broker has reached an object store; see --object-store");
            }
            status if give_up < Instant::now() => bail!("broker {} has no controller", status?.seen_by),
            _ => sleep(LOOK_EVERY).await,
        }
    }
}

async fn await_claimable(client: &Client) -> Result<(ObjectStore, Question)> {
    look(client).await?;
    sleep(TIME_TO_REPORT).await;
    let give_up = Instant::now() + OPEN_TIMEOUT;
    loop {
        let store = look(client).await?;
        ensure!(
            store.current_timeline().is_some(),
            "a claim needs cluster version 12; see `shoal raise-version`"
        );
        if let Some(claim) = store.claim() {
            return Ok((store, claim));
        }
        ensure!(
            Instant::now() < give_up,
            "nothing was changed: the brokers cannot write to the store; see `shoal status`"
        );
        sleep(LOOK_EVERY).await;
    }
}

/// A claim goes on without this command, and ends by itself if the store fails.
async fn carry_out(client: &Client, claim: &Question) -> Result<()> {
    client.ask::<()>(claim).await?;
    loop {
        let store = look(client).await.context("the claim may still be under way")?;
        if !store.is_being_claimed {
            let is_undone = store.needs_claim().then(|| "the cluster has changed meanwhile".to_owned());
            return store
                .claim_failure
                .or(is_undone)
                .map_or(Ok(()), |why| bail!("the store was not claimed: {why}"));
        }
        sleep(LOOK_EVERY).await;
    }
}

fn describe(store: &ObjectStore) -> String {
    let mut table = Table::new(&["timeline", "began", "relation", "objects"]);
    for timeline in &store.timelines {
        let relation = match timeline.relation {
            _ if timeline.is_legacy() => "before cluster version 12",
            Relation::Current => "current",
            Relation::Ancestor => "ancestor",
            Relation::Unknown => "unknown: a drill, or a forgotten past",
            Relation::Clone => "clone",
        };
        let began = timeline.began_unix_ms.and_then(|it| Timestamp::from_millisecond(it).ok());
        let began = began.map_or("-".to_owned(), |it| format!("{it:.0}"));
        table.row(&[&timeline.id, &began, &relation, &fate_of_objects(timeline)]);
    }
    let mut lines = Vec::from_iter(store.location.iter().map(|it| format!("The store on record is {it}.")));
    lines.extend(store.other_location.iter().map(|it| format!("Some or all brokers have {it} instead.")));
    lines.extend(store.is_being_claimed.then(|| "A claim is under way.".to_owned()));
    lines.push(table.or("The store has no timelines before cluster version 12."));
    lines.join("\n")
}

fn fate_of_objects(timeline: &TimelineStatus) -> &'static str {
    match timeline {
        it if it.is_owned => "owned",
        it if it.has_due_objects => "unclaimed, and some are due to go",
        it if it.is_unclaimed() => "unclaimed",
        _ => "ignored",
    }
}
