//! `shoal topic move` and `shoal topic replicas`: both are Kafka's reassignment, which the cluster carries out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use shoal_client::Client;
use shoal_metadata::words::count;
use shoal_status::{Question, ShownState, Status};

use crate::connect::find_whole_topic;
use crate::print::{self, Table};

/// The brokers of each partition, with its preferred leader first.
pub type Assignment = BTreeMap<i32, Vec<i32>>;

#[derive(clap::Args)]
pub struct Move {
    topic: String,
    partition: i32,
    /// The brokers that should have its replicas, with the preferred leader first
    #[arg(long, value_name = "ID,...", value_delimiter = ',', required_unless_present = "cancel")]
    to: Vec<i32>,
    /// Call its move off
    #[arg(long, conflicts_with = "to")]
    cancel: bool,
    #[command(flatten)]
    manner: Manner,
}

#[derive(clap::Args)]
pub struct Resize {
    topic: String,
    /// The new replication factor
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    factor: u16,
    #[command(flatten)]
    manner: Manner,
}

#[derive(clap::Args)]
struct Manner {
    /// Only show what would move
    #[arg(long)]
    dry_run: bool,
    /// Start, and do not watch
    #[arg(long)]
    no_wait: bool,
    /// Do not ask before a partition is left with fewer replicas, or in fewer racks
    #[arg(long)]
    yes: bool,
}

struct Host {
    rack: String,
    /// And not in maintenance.
    is_up: bool,
    is_draining: bool,
    replicas: usize,
}

type Hosts = BTreeMap<i32, Host>;

pub async fn move_one(
    client: &Client,
    Move { topic, partition, to, cancel, manner }: Move,
) -> Result<String> {
    let (present, hosts) = (assignment(client, &topic).await?, hosts(client).await?);
    ensure!(present.contains_key(&partition), "{topic} has partitions 0 to {}", present.len() - 1);
    if cancel {
        ensure!(!manner.dry_run, "--cancel has no dry run");
        client.reassign(&topic, [(partition, None)]).await?;
        return Ok(format!("{topic}-{partition} goes back to where it was."));
    }
    for (at, id) in to.iter().enumerate() {
        ensure!(hosts.contains_key(id), "there is no broker {id}; see `shoal status`");
        ensure!(!to[..at].contains(id), "broker {id} is named twice");
    }
    carry_out(client, &topic, &present, &[(partition, to)].into(), &hosts, manner).await
}

pub async fn resize(client: &Client, Resize { topic, factor, manner }: Resize) -> Result<String> {
    let (present, mut hosts) = (assignment(client, &topic).await?, hosts(client).await?);
    let wanted = resized(&present, factor.into(), &mut hosts)?;
    carry_out(client, &topic, &present, &wanted, &hosts, manner).await
}

/// For a caller that has asked already, and does not watch. A rehearsal only finds the brokers.
pub async fn begin_resizing(client: &Client, topic: &str, factor: usize, is_rehearsal: bool) -> Result<()> {
    let present = assignment(client, topic).await?;
    let wanted = resized(&present, factor, &mut hosts(client).await?)?;
    if is_rehearsal { Ok(()) } else { begin(client, topic, &present, &wanted).await }
}

async fn carry_out(
    client: &Client,
    topic: &str,
    present: &Assignment,
    wanted: &Assignment,
    hosts: &Hosts,
    Manner { dry_run, no_wait, yes }: Manner,
) -> Result<String> {
    let racks =
        |ids: &[i32]| BTreeSet::from_iter(ids.iter().map(|id| hosts.get(id).map(|it| &it.rack))).len();
    let (mut table, mut weakened) = (Table::new(&[">partition", "from", "to", ">racks"]), 0);
    for (at, to) in wanted.iter().filter(|(at, to)| present[at] != **to) {
        table.row(&[at, &print::list(&present[at]), &print::list(to), &racks(to)]);
        weakened += usize::from(to.len() < present[at].len() || racks(to) < racks(&present[at]));
    }
    eprintln!("{}", table.or("The replicas are assigned so already."));
    if weakened > 0 {
        eprintln!("This leaves {} with fewer replicas, or in fewer racks.", count(weakened, "partition"));
    }
    if dry_run {
        return Ok("Nothing was changed.".into());
    }
    if weakened > 0 && !yes {
        print::confirm(topic)?;
        ensure!(
            assignment(client, topic).await? == *present,
            "{topic} has moved meanwhile, so nothing was changed"
        );
    }
    begin(client, topic, present, wanted).await?;
    if no_wait {
        return Ok(format!("The cluster is moving the replicas of {topic}."));
    }
    let spinner = ProgressBar::new_spinner();
    loop {
        let moves = client.moves().await?.remove(topic).unwrap_or_default();
        match wanted.keys().filter(|at| moves.contains_key(at)).count() {
            0 => break spinner.finish_and_clear(),
            left => spinner
                .set_message(format!("Waiting for {}; Ctrl-C only stops the watching", count(left, "move"))),
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    let reached = assignment(client, topic).await?;
    let is_reached =
        |(at, to): (_, &Vec<_>)| reached.get(at).map(BTreeSet::from_iter) == Some(to.iter().collect());
    ensure!(wanted.iter().all(is_reached), "a move was called off or changed; `shoal events` says why");
    Ok(format!("The replicas of {topic} are in place."))
}

/// A partition that is named to the cluster is no longer balanced, so those that stay are left out.
async fn begin(client: &Client, topic: &str, present: &Assignment, wanted: &Assignment) -> Result<()> {
    let changes =
        wanted.iter().filter(|(at, to)| present[at] != **to).map(|(&at, to)| (at, Some(to.clone())));
    let changes = Vec::from_iter(changes);
    if !changes.is_empty() {
        client.reassign(topic, changes).await.context("other partitions may be moving all the same")?;
    }
    Ok(())
}

/// Where each partition is, or is heading.
async fn assignment(client: &Client, topic: &str) -> Result<Assignment> {
    let moves = client.moves().await?;
    let found = find_whole_topic(client, topic, client.config().patience).await?;
    let found = found.context("no controller confirms the topic's partitions; see `shoal status`")?;
    let listed = found
        .partitions
        .iter()
        .map(|it| (it.partition_index, it.replica_nodes.iter().map(|id| id.0).collect()));
    Ok(listed.chain(moves.get(topic).cloned().unwrap_or_default()).collect())
}

async fn hosts(client: &Client) -> Result<Hosts> {
    let status: Status = client.ask(&Question::Status).await?;
    ensure!(status.is_current(), "there is no controller; see `shoal status`");
    let hosts = status.brokers.into_iter().map(|it| {
        let is_up = matches!(it.state, ShownState::Up | ShownState::CatchingUp) && !it.in_maintenance;
        (it.id, Host { rack: it.rack, is_up, is_draining: it.draining, replicas: it.copies })
    });
    Ok(hosts.collect())
}

/// Adds in the rack that has fewest, and takes from a broker that is draining, or else from the rack that has most. A rack that is
/// away counts as any other, since the replicas stay where they are put. Then it goes by which brokers are up, and by their
/// numbers of replicas. A preferred leader that is up stays.
fn resized(present: &Assignment, factor: usize, hosts: &mut Hosts) -> Result<Assignment> {
    let mut wanted = present.clone();
    for ids in wanted.values_mut() {
        ensure!(ids.iter().all(|id| hosts.contains_key(id)), "the brokers have just changed; try again");
        while ids.len() != factor {
            let mates = |host: &Host| ids.iter().filter(|id| hosts[id].rack == host.rack).count();
            if ids.len() < factor {
                let free = hosts.iter().filter(|(id, host)| !host.is_draining && !ids.contains(id));
                let best = free.min_by_key(|(_, host)| (mates(host), !host.is_up, host.replicas));
                let (&best, Host { rack, is_up, .. }) =
                    best.with_context(|| format!("too few brokers are in service for {factor} replicas"))?;
                ensure!(
                    *is_up,
                    "a replica belongs in rack {rack}, where no further broker is in service; wait for broker {best}, or drain it"
                );
                hosts.entry(best).and_modify(|it| it.replicas += 1);
                ids.push(best);
            } else {
                let merit = |&at: &usize| {
                    let host = &hosts[&ids[at]];
                    (!host.is_draining, Reverse(mates(host)), host.is_up, at == 0, Reverse(host.replicas))
                };
                let worst = (0..ids.len()).min_by_key(merit).expect("there are too many");
                hosts.entry(ids.remove(worst)).and_modify(|it| it.replicas = it.replicas.saturating_sub(1));
            }
        }
    }
    Ok(wanted)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Brokers 0 to 5, of which `n` and `n + 3` share a rack.
    fn resize(lists: &[&[i32]], factor: usize, down: i32) -> Result<Vec<Vec<i32>>> {
        let host = |id| {
            let replicas = lists.iter().filter(|it| it.contains(&id)).count();
            (id, Host { rack: (id % 3).to_string(), is_up: id != down, is_draining: false, replicas })
        };
        let present = (0..).zip(lists.iter().map(|it| it.to_vec())).collect();
        Ok(resized(&present, factor, &mut (0..6).map(host).collect())?.into_values().collect())
    }

    #[test]
    fn replicas_are_added_in_other_racks_evenly_and_only_on_brokers_that_are_up() {
        assert_eq!(resize(&[&[0], &[0]], 3, -1).unwrap(), [[0, 1, 2], [0, 4, 5]]);
        assert_eq!(resize(&[&[0], &[0]], 3, 2).unwrap(), [[0, 1, 5], [0, 4, 5]]);
        assert!(resize(&[&[0]], 6, 2).is_err());
    }

    #[test]
    fn a_replica_that_shares_a_rack_goes_first_then_one_that_is_down_and_never_the_leader() {
        assert_eq!(resize(&[&[0, 1, 2, 3]], 3, -1).unwrap(), [[0, 1, 2]]);
        assert_eq!(resize(&[&[0, 1, 2, 3]], 3, 1).unwrap(), [[0, 1, 2]]);
        assert_eq!(resize(&[&[0, 1, 2]], 2, 1).unwrap(), [[0, 2]]);
        assert_eq!(resize(&[&[0, 1, 2]], 1, 0).unwrap(), [[1]]);
    }
}
