//! `shoal group`: consumer groups and share groups, and how far behind they are.

mod seek;
mod why;

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use shoal_client::{Client, Group, Groups};
use shoal_metadata::words::{count, number};

use crate::print::{self, Table};

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show every group and its lag (the default)
    List,
    /// Show a group's members, and its lag in each partition
    Describe { group: String },
    /// Find where a group is stuck, show the record there, and say how to skip it
    Why { group: String },
    /// Set where a stopped group will go on reading a topic
    Seek(seek::Args),
    /// Forget a stopped group and its offsets
    Delete { group: String },
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    connect.run(async |client| match action.unwrap_or(Action::List) {
        Action::List => {
            let groups = client.groups(None).await?;
            format.show(&groups.found, |groups| list(groups))?;
            complete(&groups)
        }
        Action::Describe { group } => {
            format.show(&find(&client, &group).await?.context(missing(&group))?, describe)
        }
        Action::Why { group } => format.show(&why::diagnose(&client, &group).await?, why::explain),
        Action::Seek(args) => seek::run(&client, format, args).await,
        Action::Delete { group } => {
            is_stopped(&find(&client, &group).await?.context(missing(&group))?)?;
            client.delete_group(&group).await?;
            format.done(format!("Deleted {group}."))
        }
    })
}

async fn find(client: &Client, name: &str) -> Result<Option<Group>> {
    let mut groups = client.groups(Some(name)).await?;
    if groups.found.is_empty() {
        complete(&groups)?;
    }
    Ok(groups.found.pop())
}

fn missing(name: &str) -> String {
    format!("there is no group {name}; see `shoal group list`")
}

fn complete(Groups { unanswered, trouble, lacks_coordinator, forbidden, .. }: &Groups) -> Result<()> {
    ensure!(
        unanswered.is_empty(),
        "no list of groups came from broker {} ({}); try again",
        print::list(unanswered),
        print::list(trouble)
    );
    ensure!(
        forbidden.is_empty(),
        "this user may not describe group {}, or its topics; an admin can allow it with `shoal acl`",
        print::visible(print::list(forbidden))
    );
    ensure!(
        !lacks_coordinator,
        "some groups cannot be seen, because their coordinator is down or has just moved; try again, or see `shoal status`"
    );
    Ok(())
}

fn is_stopped(group: &Group) -> Result<()> {
    let members = count(group.members.len(), "member");
    ensure!(group.members.is_empty(), "{} has {members}; stop its consumers first", group.name);
    Ok(())
}

fn records(n: Option<i64>) -> String {
    print::list(n.map(|n| number(n as usize)))
}

fn list(groups: &[Group]) -> String {
    let mut table = Table::new(&["group", "state", ">members", ">lag", "topics"]);
    for group in groups {
        let topics = print::list(group.partitions().map(|it| &it.topic).collect::<BTreeSet<_>>());
        table.row(&[&group.name, &group.state, &group.members.len(), &records(group.lag), &topics]);
    }
    table.or("There are no groups.")
}

fn describe(group @ Group { name, state, protocol, coordinator, lag, members, .. }: &Group) -> String {
    let mut present = Table::new(&["member", "client", "host"]);
    members.iter().for_each(|it| present.row(&[&it.id, &it.client, &it.host]));
    let mut progress = Table::new(&["topic", ">partition", ">committed", ">end", ">lag"]);
    for it in group.partitions() {
        let committed = print::list(Some(it.committed).filter(|&offset| offset >= 0));
        let lag = if it.is_past_the_end() { "past the end".to_owned() } else { records(it.lag) };
        progress.row(&[&it.topic, &it.partition, &committed, &print::list(it.end), &lag]);
    }
    format!(
        "{name}: {state}, {protocol} protocol, coordinated by broker {coordinator}, lag {}\n\n{}\n\n{}",
        records(*lag),
        present.or("It has no members."),
        progress.or("It has committed no offsets.")
    )
}
