//! `shoal gone`: go on without brokers that are absent. It has the voters elect a controller if they cannot, and then
//! tells that controller. Each step names the absence that it is about, so one that comes late does nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kafka_protocol::ResponseError;
use shoal_base::BrokerId;
use shoal_client::Client;
use shoal_metadata::{Absence, words};
use shoal_status::{Question, ShownState, Status};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::status::best_informed;
use crate::connect::Connect;
use crate::print;

/// Brokers take a few seconds to miss one.
const TIME_TO_NOTICE: Duration = Duration::from_secs(8);
const TIME_TO_ELECT: Duration = Duration::from_secs(20);
/// A bootstrap address that is silent must not use up the time to elect.
const ONE_LOOK: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct Args {
    /// The ids of the brokers, as `shoal status` names them
    #[arg(required = true, value_name = "ID", value_parser = ids)]
    brokers: Vec<Ids>,
    // Gains going on from a script; no gain was measured. It is off because the absent broker may hold the last
    // copy of something, so a person should first read that risk. Give it only once that is accepted. See
    // journal/absent-voters.md.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Clone)]
struct Ids(Vec<BrokerId>);

/// The status lists them as "3, 4", and that may be pasted.
fn ids(typed: &str) -> Result<Ids, &'static str> {
    let words = typed.split(|it: char| it == ',' || it.is_whitespace()).filter(|it| !it.is_empty());
    let ids: Option<Vec<_>> = words.map(|it| it.parse().ok().map(BrokerId)).collect();
    ids.filter(|ids| !ids.is_empty()).map(Ids).ok_or("a broker's id is a number")
}

pub fn run(Args { brokers, yes, connect }: Args) -> Result<()> {
    let brokers = Vec::from_iter(BTreeSet::from_iter(brokers.into_iter().flat_map(|it| it.0)));
    let whom = words::brokers(&brokers);
    let accept_risk = || {
        print::line(format!(
            "Waiting for {whom} loses nothing. Nor does going on, unless a broker that has restarted came back with an \
             old or empty disk.\nIf one did, acknowledged writes, topics, settings and users may be lost."
        ))?;
        if yes { Ok(()) } else { print::confirm("go on") }
    };
    connect.run_unchecked(async |client| {
        let status = first_look(&client).await?;
        let requests = if status.is_current() {
            let requests = once_down(&client, &brokers, Instant::now() + TIME_TO_NOTICE).await?;
            accept_risk()?;
            requests
        } else {
            if !status.awaits_raise() {
                ensure_all_are_named(&status, &brokers)?;
            }
            status
                .findings
                .iter()
                .try_for_each(|it| print::line(format!("Broker {}: {}", status.seen_by, it.what)))?;
            accept_risk()?;
            let give_up = Instant::now() + TIME_TO_ELECT;
            if !status.awaits_raise() {
                elect(&client, Question::Excuse { absences: status.absences }, give_up).await?;
                print::line("The voters have elected a controller.")?;
            }
            if let still_awaited @ [_, ..] = &raise_without(&client, &brokers, give_up).await?[..] {
                let whom = words::brokers(still_awaited);
                return print::line(format!("The raise of the cluster version still waits for {whom}."));
            }
            once_down(&client, &brokers, give_up + TIME_TO_NOTICE).await?
        };
        for request in requests {
            client.ask::<()>(&request).await?;
        }
        print::line(format!("The cluster goes on without {whom}. A broker that returns rejoins by itself."))?;
        if timeout(TIME_TO_NOTICE, until_all_are_led(&client)).await.is_err() {
            print::line(
                "But some partitions still have no leader; `shoal status` says what else they need.",
            )?;
        }
        Ok(())
    })
}

async fn until_all_are_led(client: &Client) {
    while !best_informed(client).await.is_ok_and(|it| it.is_current() && it.partitions.offline == 0) {
        sleep(LOOK_EVERY).await;
    }
}

/// Either there is a controller, or the voters could elect one without those that are absent.
async fn first_look(client: &Client) -> Result<Status> {
    let give_up = Instant::now() + TIME_TO_NOTICE;
    loop {
        let status = best_informed(client).await?;
        if status.is_current() || status.awaits_raise() || !status.absences.is_empty() {
            return Ok(status);
        }
        let why = status.findings.last().map_or("", |it| &it.what);
        ensure!(
            Instant::now() < give_up,
            "nothing was changed: broker {} has no controller, and this command would not give it one. {why}",
            status.seen_by
        );
        sleep(LOOK_EVERY).await;
    }
}

fn ensure_all_are_named(status: &Status, brokers: &[BrokerId]) -> Result<()> {
    let awaited = Absence::voters(&status.absences);
    let mut present = status.absences.iter().map(|it| it.seen_by.id).chain([BrokerId(status.seen_by)]);
    if let Some(live) = present.find(|it| brokers.contains(it)) {
        bail!("nothing was changed: broker {live} is up; the voters wait for {}", words::brokers(&awaited));
    }
    ensure!(
        awaited.iter().all(|it| brokers.contains(it)),
        "nothing was changed: the voters wait for {}; start those, or name all of them",
        words::brokers(&awaited)
    );
    Ok(())
}

async fn elect(client: &Client, excuse: Question, give_up: Instant) -> Result<()> {
    ensure!(
        pass_on(client, &excuse).await?,
        "nothing was changed: a voter has come or gone meanwhile; see `shoal status`"
    );
    loop {
        sleep(LOOK_EVERY).await;
        if matches!(timeout(ONE_LOOK, best_informed(client)).await, Ok(Ok(it)) if it.is_current() || it.awaits_raise())
        {
            return Ok(());
        }
        ensure!(Instant::now() < give_up, "the voters have elected no controller; see `shoal status`");
        // Messages between brokers may be lost.
        _ = timeout(ONE_LOOK, pass_on(client, &excuse)).await;
    }
}

/// Lets a cluster that waits to raise its version do without these brokers. Returns the others that it waits for.
async fn raise_without(client: &Client, brokers: &[BrokerId], give_up: Instant) -> Result<Vec<BrokerId>> {
    loop {
        let awaited = Vec::from_iter(best_informed(client).await?.awaited_by_raise.into_iter().map(BrokerId));
        let named = Vec::from_iter(brokers.iter().filter(|it| awaited.contains(it)));
        if named.is_empty() {
            return Ok(awaited);
        }
        ensure!(Instant::now() < give_up, "the controller has not taken the request; see `shoal status`");
        for &BrokerId(broker) in named {
            let gone = Question::Gone { broker, since_unix_ms: None };
            timeout(ONE_LOOK, pass_on(client, &gone)).await.unwrap_or(Ok(false))?;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Returns whether any broker took it.
async fn pass_on(client: &Client, excuse: &Question) -> Result<bool> {
    let mut telling = JoinSet::from_iter(client.config().bootstrap.iter().cloned().map(|address| {
        let (client, excuse) = (client.clone(), excuse.clone());
        async move { client.ask_at::<()>(&address, &excuse).await }
    }));
    while let Some(outcome) = telling.join_next().await {
        match outcome? {
            Ok(()) => return Ok(true),
            Err(error) if error.code() == Some(ResponseError::ClusterAuthorizationFailed) => {
                return Err(error.into());
            }
            Err(_) => {}
        }
    }
    Ok(false)
}

/// The requests for the controller, once it has found all of these brokers down.
async fn once_down(client: &Client, brokers: &[BrokerId], give_up: Instant) -> Result<Vec<Question>> {
    let mut requests = Vec::new();
    while let Some(&BrokerId(id)) = brokers.get(requests.len()) {
        let status = best_informed(client).await?;
        // After a longer pause of this command, the absence might be another than the operator meant.
        ensure!(Instant::now() < give_up, "broker {id} is up, as far as the controller knows; stop it first");
        if status.is_current() {
            let Some(broker) = status.brokers.iter().find(|it| it.id == id) else {
                bail!("the cluster has no broker {id}; see `shoal status`");
            };
            if matches!(broker.state, ShownState::Dead | ShownState::Stopped | ShownState::Demoted) {
                requests.push(Question::Gone { broker: id, since_unix_ms: Some(broker.since_unix_ms) });
                continue;
            }
            let answer = timeout(LOOK_EVERY, client.status_at(&broker.address)).await;
            ensure!(!matches!(answer, Ok(Ok(it)) if it.seen_by == id), "broker {id} is up; stop it first");
        }
        sleep(LOOK_EVERY).await;
    }
    Ok(requests)
}
