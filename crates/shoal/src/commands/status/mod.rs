//! `shoal status`: is it taking writes, what failed, and must I act?

mod can_stop;
mod knock;
mod load;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use console::{StyledObject, style};
use shoal_base::BrokerId;
use shoal_client::Client;
use shoal_metadata::words::{self, count, number};
use shoal_status::{BrokerStatus, Finding, Health, ShownState, Status};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Exit;
use crate::connect::{self, Connect};
use crate::print::{self, Format, Table};

/// A larger cluster is shown by rack.
const BROKERS_LISTED: usize = 24;

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 if the cluster is healthy, 3 if degraded, 4 if failing, and 1 if no broker answers."
)]
pub struct Args {
    /// List every broker, however many there are
    #[arg(long)]
    brokers: bool,
    /// Show the traffic that each broker serves, in place of the usual report
    #[arg(long)]
    load: bool,
    /// Say only whether this broker can stop without stopping a partition or the quorum; exits with 3 if not
    #[arg(long, value_name = "ID", conflicts_with_all = ["brokers", "load", "expect"])]
    can_stop: Option<i32>,
    /// Wait up to this long for the cluster to be healthy, or until the broker can stop
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u32,
    /// Count it as degraded until this many brokers have joined
    #[arg(long, value_name = "BROKERS", default_value_t = 0)]
    expect: usize,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { brokers, load, can_stop, wait, expect, format, connect }: Args) -> Result<()> {
    connect.run_unchecked(async |client| {
        let give_up = Instant::now() + Duration::from_secs(wait.into());
        if let Some(broker) = can_stop {
            return can_stop::tell(&client, broker, give_up, format).await;
        }
        let mut status = loop {
            let mut status = best_informed(&client).await.map(|status| status.expecting(expect));
            if let Ok(status @ Status { health: Health::Healthy, .. }) = &mut status {
                knock::try_brokers(&client, status).await;
            }
            if status.as_ref().is_ok_and(|it| it.health == Health::Healthy) || Instant::now() >= give_up {
                break status?;
            }
            sleep(Duration::from_millis(200)).await;
        };
        if status.is_current() {
            let waiting = shoal_mirror::Cluster::target(client.config().clone()).waiting_groups().await;
            status.findings.extend((!waiting.is_empty()).then(|| Finding::of_waiting_groups(&waiting)));
        }
        if load {
            format.show(&load::ask(&client, &status).await, |loads| load::describe(loads))?;
        } else {
            format.show(&status, |status| describe(status, brokers))?;
        }
        match status.health {
            Health::Healthy => Ok(()),
            Health::Degraded => Err(Exit(3).into()),
            Health::Failing => Err(Exit(4).into()),
        }
    })
}

/// The word of any broker whose metadata a controller has just confirmed, or else of a voter, which knows best why there is none.
pub async fn best_informed(client: &Client) -> Result<Status> {
    let mut asking = JoinSet::new();
    for address in client.config().bootstrap.clone() {
        let client = client.clone();
        asking.spawn(async move {
            client
                .status_at(&address)
                .await
                .map_err(|error| connect::unreachable(client.config(), &address, error))
        });
    }
    let mut answers = Vec::new();
    while let Some(answer) = asking.join_next().await {
        match answer? {
            Ok(status) if status.is_current() => return Ok(status),
            answer => answers.push(answer),
        }
    }
    let worth = |answer: &Result<Status>| {
        answer.as_ref().ok().map(|it| (it.voters.contains(&it.seen_by), !it.absences.is_empty(), -it.seen_by))
    };
    answers.into_iter().max_by_key(worth).expect("there is a default address")
}

fn describe(status: &Status, every_broker: bool) -> String {
    let verdict = match status.health {
        Health::Healthy => style("Healthy.").green(),
        Health::Degraded => style("Degraded.").yellow(),
        Health::Failing => style("Failing.").red(),
    };
    let mut parts = vec![format!("{} {}", verdict.bold(), status.headline)];
    let findings = status.findings.iter().map(|it| format!("- {}\n  {}", it.what, style(&it.advice).dim()));
    parts.extend(Some(findings.collect::<Vec<_>>().join("\n")).filter(|text| !text.is_empty()));
    if !status.brokers.is_empty() {
        parts.push(facts(status));
        let listed = every_broker || status.brokers.len() <= BROKERS_LISTED;
        parts.push(if listed { brokers(status) } else { racks(status) }.to_string());
    }
    parts.join("\n\n")
}

fn facts(status: &Status) -> String {
    let controller = match status.controller {
        Some(id) => format!("broker {id}"),
        None => "none, so the rest is only what was last known".to_owned(),
    };
    let counts = status.partitions;
    let mut partitions = format!("{} in {}", number(counts.total), count(status.topics.len(), "topic"));
    for (n, state) in [
        (counts.offline, "offline"),
        (counts.read_only, "read-only"),
        (counts.short, "short of a copy"),
        (counts.moving, "moving"),
    ] {
        if n > 0 {
            partitions += &format!(", {} {state}", number(n));
        }
    }
    let cluster = status.cluster.as_deref().unwrap_or("-");
    let facts = [
        ("cluster", format!("{cluster}, as broker {} sees it", status.seen_by)),
        ("controller", controller),
        ("voters", print::list(&status.voters)),
        ("partitions", partitions),
    ];
    let spent = status.budget_spent_percent;
    let budget =
        (spent > 0).then(|| ("budget", format!("{spent}% spent on reactions that are only for speed")));
    let lines = facts
        .into_iter()
        .chain(version(status).map(|it| ("version", it)))
        .chain(listeners(status).map(|it| ("listeners", it)))
        .chain(budget)
        .map(|(name, fact)| format!("{:<12}{fact}", style(name).dim()));
    lines.collect::<Vec<_>>().join("\n")
}

/// A listener's clients cannot reach the partitions of a broker that lacks it.
fn listeners(status: &Status) -> Option<String> {
    let names =
        std::collections::BTreeSet::from_iter(status.brokers.iter().flat_map(|it| it.listeners.keys()));
    let describe = |name: &String| {
        let without = status.brokers.iter().filter(|it| !it.listeners.contains_key(name));
        match Vec::from_iter(without.map(|it| BrokerId(it.id))).as_slice() {
            [] => name.clone(),
            without => format!("{name} (not on {})", words::brokers(without)),
        }
    };
    (!names.is_empty()).then(|| Vec::from_iter(names.into_iter().map(describe)).join("; "))
}

fn version(status: &Status) -> Option<String> {
    let active = status.cluster_version?;
    let newest = |broker: &BrokerStatus| broker.versions.map_or(active, |it| it.newest);
    let (of_all, of_any) =
        (status.brokers.iter().map(newest).min()?, status.brokers.iter().map(newest).max()?);
    let older =
        Vec::from_iter(status.brokers.iter().filter(|it| newest(it) < of_any).map(|it| BrokerId(it.id)));
    let mut text = active.to_string();
    if !older.is_empty() {
        text += &format!("; {of_any} awaits an upgrade of {}", words::brokers(&older));
    }
    if of_all > active {
        text += &format!("; every broker is ready for `shoal raise-version {of_all}`");
    }
    Some(text)
}

fn brokers(status: &Status) -> Table {
    let mut table = Table::new(&[">broker", "rack", "state", "address", ">leaders", ">copies", "notes"]);
    let mut brokers: Vec<_> = status.brokers.iter().collect();
    brokers.sort_by_key(|broker| &broker.rack);
    for broker in brokers {
        let BrokerStatus { id, rack, address, state, draining, leaders, copies, address_held_by, .. } =
            broker;
        let role = match status.controller == Some(*id) {
            true => Some("controller"),
            false => status.voters.contains(id).then_some("voter"),
        };
        let address_holder =
            address_held_by.map(|address_holder| format!("address held by broker {address_holder}"));
        let held_down = (broker.hold_down_s > 0).then(|| format!("held down for {} s", broker.hold_down_s));
        let notes = [
            role,
            draining.then_some("draining"),
            broker.in_maintenance.then_some("in maintenance"),
            address_holder.as_deref(),
            held_down.as_deref(),
            broker.cause.as_deref(),
        ];
        let notes = Vec::from_iter(notes.into_iter().flatten()).join(", ");
        table.styled_row(&[
            id,
            rack,
            &coloured(*state),
            address,
            &number(*leaders),
            &number(*copies),
            &notes,
        ]);
    }
    table
}

fn racks(status: &Status) -> Table {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    status.brokers.iter().for_each(|broker| racks.entry(&broker.rack).or_default().push(broker));
    let mut table = Table::new(&["rack", ">brokers", ">leaders", ">copies", "state"]);
    for (rack, members) in racks {
        let total = |of: fn(&BrokerStatus) -> usize| number(members.iter().map(|broker| of(broker)).sum());
        let states = ShownState::ALL.into_iter().filter_map(|state| {
            let n = members.iter().filter(|broker| broker.state == state).count();
            (n > 0).then(|| format!("{n} {}", coloured(state)))
        });
        table.styled_row(&[
            rack,
            &members.len(),
            &total(|it| it.leaders),
            &total(|it| it.copies),
            &print::list(states),
        ]);
    }
    table
}

fn coloured(state: ShownState) -> StyledObject<String> {
    let name = style(state.name().replace('_', " "));
    match state {
        ShownState::Up => name.green(),
        ShownState::Dead | ShownState::Demoted => name.red(),
        ShownState::CatchingUp | ShownState::Lagging | ShownState::Full | ShownState::Stopped => {
            name.yellow()
        }
    }
}

#[cfg(test)]
mod tests;
