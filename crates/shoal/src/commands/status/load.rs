//! `shoal status --load`: how evenly the brokers share the clients' traffic. Each broker is asked for its own.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use shoal_client::{BrokerId, Client, Target};
use shoal_metadata::words::number;
use shoal_status::{BrokerStatus, Question, Second, Status, Traffic};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::print::Table;

const SECONDS: u64 = 5;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct BrokerLoad {
    id: i32,
    leaders: usize,
    /// `None` if the broker did not answer.
    per_second: Option<Rates>,
    /// The clients that keep it busy or are over a quota, in words.
    greedy: Vec<String>,
}

#[derive(Clone, Copy, Serialize)]
struct Rates {
    produce_requests: u64,
    records_in: u64,
    bytes_in: u64,
    bytes_out: u64,
}

/// Averages over the last few whole seconds, for every live broker.
pub async fn ask(client: &Client, status: &Status) -> Vec<BrokerLoad> {
    // Teaches the client the brokers' addresses. Without them each broker is shown as not answering.
    _ = client.metadata(Some(&[])).await;
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    let question = Question::Traffic { since: now - SECONDS as i64 };
    let mut asking = JoinSet::new();
    for &BrokerStatus { id, leaders, .. } in status.brokers.iter().filter(|broker| broker.state.is_live()) {
        let (client, question) = (client.clone(), question.clone());
        asking.spawn(async move {
            let answer = client.ask_once::<Vec<Second>>(Target::Broker(BrokerId(id)), &question);
            let seconds = timeout(ANSWER_TIMEOUT, answer).await.ok().and_then(Result::ok);
            let answer = client.ask_once(Target::Broker(BrokerId(id)), &Question::Greedy);
            let greedy = timeout(ANSWER_TIMEOUT, answer).await.ok().and_then(Result::ok).unwrap_or_default();
            BrokerLoad { id, leaders, per_second: seconds.map(|seconds| rates(&seconds, now)), greedy }
        });
    }
    let mut loads = asking.join_all().await;
    loads.sort_by_key(|load| load.id);
    loads
}

fn rates(seconds: &[Second], before: i64) -> Rates {
    let mut total = Traffic::default();
    seconds.iter().filter(|second| second.unix < before).for_each(|second| total.add(&second.traffic));
    Rates {
        produce_requests: total.waits.count() / SECONDS,
        records_in: total.records_in / SECONDS,
        bytes_in: total.bytes_in / SECONDS,
        bytes_out: total.bytes_out / SECONDS,
    }
}

pub fn describe(loads: &[BrokerLoad]) -> String {
    let greedy =
        loads.iter().flat_map(|load| load.greedy.iter().map(|it| format!("\nBroker {}: {it}.", load.id)));
    greedy.fold(table(loads).to_string(), |text, line| text + &line)
}

fn table(loads: &[BrokerLoad]) -> Table {
    let records = || loads.iter().filter_map(|load| Some(load.per_second?.records_in));
    let (total, answers) = (records().sum::<u64>(), records().count() as u64);
    let mut table = Table::new(&[
        ">broker",
        ">leaders",
        ">requests/s",
        ">records/s",
        ">of mean",
        ">kB/s in",
        ">kB/s out",
    ]);
    for BrokerLoad { id, leaders, per_second, .. } in loads {
        let cell =
            |of: fn(Rates) -> u64| per_second.map_or("-".to_owned(), |rates| number(of(rates) as usize));
        let percent = per_second.and_then(|rates| (100 * rates.records_in * answers).checked_div(total));
        table.row(&[
            id,
            &number(*leaders),
            &cell(|rates| rates.produce_requests),
            &cell(|rates| rates.records_in),
            &percent.map_or("-".to_owned(), |percent| format!("{percent}%")),
            &cell(|rates| rates.bytes_in / 1000),
            &cell(|rates| rates.bytes_out / 1000),
        ]);
    }
    table
}
