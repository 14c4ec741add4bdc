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
            let until = match client.fence_producer(&transaction).await? {
                true => "",
                false => " Some partitions will hold readers up until they take writes again; see `shoal status`.",
            };
            format.done(format!("The producer of {transactional_id} is fenced, and what it had open is aborted.{until}"))
        }
    })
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
            &it.state,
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
    format!(
        "{transactional_id}: {state}, age {}, timeout {}, producer {producer_id} in epoch {producer_epoch}, coordinated by broker {coordinator}\n\n{}",
        age(transaction),
        seconds((*timeout_ms).into()),
        table.or("It holds no reader up.")
    )
}
