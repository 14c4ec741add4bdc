//! `shoal transaction`: what is open, and so holds up consumers that read only what is committed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use shoal_client::{Client, Error, Transaction};

use crate::print::{self, Table};

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show the transactions that hold readers up, the oldest first (the default)
    List {
        /// Also show the transactional ids that have nothing open
        #[arg(long)]
        all: bool,
    },
    /// Show a transactional id's producer, and the partitions of its transaction
    Describe { transactional_id: String },
    /// Abort an open transaction now, and fence its producer, which must then be started again
    Abort { transactional_id: String },
    /// Choose the outcome of a transaction that is in doubt, because its coordinator has lost the decision
    Resolve {
        transactional_id: String,
        /// What becomes of the records and offsets for which no marker was found
        outcome: Outcome,
        /// Commit it only in these, and abort it in the others; or `all`. Needed if it is open in several, since
        /// those may hold different transactions
        #[arg(long = "in", value_name = "TOPIC-PARTITION,...", value_delimiter = ',')]
        only: Vec<String>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Outcome {
    Commit,
    Abort,
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    connect.run(async |client| match action.unwrap_or(Action::List { all: false }) {
        Action::List { all } => {
            let transactions = match client.transactions(all).await {
                Err(Error::Unsupported(_)) => anyhow::bail!("this cluster has no transactions yet; see `shoal raise-version`"),
                listed => listed?,
            };
            format.show(&transactions.found, |found| list(found, all))?;
            ensure!(
                transactions.is_complete,
                "some transactions cannot be seen, because their coordinator is down or has just moved; try again, or see `shoal status`"
            );
            Ok(())
        }
        Action::Describe { transactional_id } => format.show(&find(&client, &transactional_id).await?, describe),
        Action::Abort { transactional_id } => {
            let transaction = find(&client, &transactional_id).await?;
            ensure!(transaction.is_open(), "{transactional_id} has no open transaction: it is {}", transaction.state);
            ensure!(transaction.doubt.is_none(), "{transactional_id} may have committed; see `shoal transaction describe {transactional_id}`");
            let until = match client.fence_producer(&transaction).await? {
                true => "",
                false => " Some partitions will hold readers up until they take writes again; see `shoal status`.",
            };
            format.done(format!("The producer of {transactional_id} is fenced, and what it had open is aborted.{until}"))
        }
        Action::Resolve { transactional_id, outcome, only } => {
            let transaction = find(&client, &transactional_id).await?;
            ensure!(transaction.doubt.is_some(), "{transactional_id} is not in doubt: it is {}", transaction.state);
            ensure!(outcome == Outcome::Commit || only.is_empty(), "--in goes with commit, which aborts the others");
            let commits = if outcome == Outcome::Commit { chosen(&transaction, &only)? } else { Vec::new() };
            client.resolve_transaction(&transaction, &commits).await?;
            let outcome = match commits.as_slice() {
                [] => "aborted".to_owned(),
                some => format!("committed only in {}", print::list(some.iter().map(name))),
            };
            format.done(format!("What was in doubt of {transactional_id} is {outcome}, and its producer is fenced."))
        }
    })
}

fn name((topic, index): &(String, i32)) -> String {
    format!("{topic}-{index}")
}

/// The partitions in which to commit. A producer may begin its next transaction before the last one has its markers, so one
/// word for several partitions could commit what nobody had.
fn chosen(transaction: &Transaction, typed: &[String]) -> Result<Vec<(String, i32)>> {
    let open = transaction
        .partitions
        .iter()
        .flat_map(|(topic, all)| all.iter().map(|&index| (topic.clone(), index)));
    let open = Vec::from_iter(open);
    let names = print::list(open.iter().map(name));
    ensure!(
        !open.is_empty(),
        "no partition has said yet that it is open there; see `shoal transaction describe`"
    );
    ensure!(
        open.len() == 1 || !typed.is_empty(),
        "it is open in {names}, which may hold different transactions; say which to commit with --in, or give --in all"
    );
    if typed.is_empty() || typed == ["all"] {
        return Ok(open);
    }
    let find = |typed: &String| open.iter().find(|it| name(it) == typed.trim()).cloned();
    typed
        .iter()
        .map(|it| find(it).with_context(|| format!("it is open in {names}, and not in {it}")))
        .collect()
}

async fn find(client: &Client, id: &str) -> Result<Transaction> {
    client
        .transaction(id)
        .await?
        .with_context(|| format!("there is no transactional id {id}; see `shoal transaction list --all`"))
}

fn seconds(ms: i64) -> String {
    format!("{:.1} s", Duration::from_millis(ms.max(0).cast_unsigned()).as_secs_f64())
}

fn age(transaction: &Transaction) -> String {
    let began = transaction.began_unix_ms.filter(|_| transaction.is_unfinished());
    print::list(began.map(|began| seconds(Timestamp::now().as_millisecond() - began)))
}

fn list(transactions: &[Transaction], all: bool) -> String {
    let mut table = Table::new(&["transactional id", "state", ">age", ">timeout", "topics"]);
    for it in transactions {
        table.row(&[
            &it.transactional_id,
            &if it.doubt.is_some() { "InDoubt" } else { &it.state },
            &age(it),
            &print::list(it.is_unfinished().then(|| seconds(it.timeout_ms.into()))),
            &print::list(it.partitions.keys()),
        ]);
    }
    table.or(if all {
        "There is no transactional id that you may describe."
    } else {
        "No transaction that you may describe is open."
    })
}

fn describe(transaction: &Transaction) -> String {
    let Transaction { transactional_id, state, coordinator, producer_id, producer_epoch, timeout_ms, .. } =
        transaction;
    let heading = if transaction.is_open() { "partitions" } else { "partitions without the marker" };
    let mut table = Table::new(&["topic", heading]);
    transaction.partitions.iter().for_each(|(topic, indexes)| table.row(&[topic, &print::list(indexes)]));
    let doubt = transaction.doubt.as_ref().map_or(String::new(), |why| {
        format!(
            "\n\nIts coordinator has lost the decision, and {why}. To go on without knowing, compare the application's records, and give `shoal transaction resolve {transactional_id} commit` or `abort`."
        )
    });
    format!(
        "{transactional_id}: {state}, age {}, timeout {}, producer {producer_id} in epoch {producer_epoch}, coordinated by broker {coordinator}{doubt}\n\n{}",
        age(transaction),
        seconds((*timeout_ms).into()),
        table.or("It holds no reader up.")
    )
}
