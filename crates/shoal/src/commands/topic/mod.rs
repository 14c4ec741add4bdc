//! `shoal topic`.

mod describe;
pub mod replicas;

use anyhow::{Result, bail};
use kafka_protocol::ResponseError;
use shoal_client::{Client, Error, NewTopic, Scope};
use shoal_metadata::words::{AGAINST_STOPS_IN_A_RESTART, STOPS_IN_A_RESTART, count};

use super::settings::{self, Assignment, Changes, assignment};
use crate::connect::find_topic;
use crate::print::{self, Format};

/// Leaves the choice to the cluster.
const DEFAULT: i16 = -1;

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show every topic and its health (the default)
    List,
    /// Make a topic
    Create {
        topic: String,
        /// [default: the cluster's num.partitions]
        #[arg(short, long, value_parser = clap::value_parser!(i32).range(1..))]
        partitions: Option<i32>,
        /// Of each partition [default: 3, or as many as there are brokers]
        #[arg(short, long, alias = "replication-factor", value_parser = clap::value_parser!(i16).range(1..))]
        copies: Option<i16>,
        /// Such as retention.ms=30d or retention.bytes=10GB
        #[arg(long = "set", value_name = "NAME=VALUE", value_parser = assignment)]
        settings: Vec<Assignment>,
    },
    /// Show a topic's partitions: their leaders, copies and offsets
    Describe { topic: String },
    /// Show a topic's settings and what they mean
    Settings { topic: String },
    /// Change a topic's settings
    Set {
        topic: String,
        #[arg(value_name = "NAME=VALUE", required = true, value_parser = assignment)]
        settings: Vec<Assignment>,
    },
    /// Restore defaults
    Unset {
        topic: String,
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
    /// Add partitions; keys will then map to other partitions than before
    Grow {
        topic: String,
        /// How many there should be in all
        #[arg(short, long)]
        partitions: i32,
    },
    /// Move a partition's replicas to other brokers, where the balancer then leaves them
    Move(replicas::Move),
    /// Change a topic's replication factor; the balancer then leaves its replicas where they are
    Replicas(replicas::Resize),
    /// Delete a topic and all its records
    Delete {
        topic: String,
        // Gains a deletion from a script; no gain was measured. It is off because a deletion cannot be
        // undone. Give it where no person is there to ask and the name is certain. No journal entry is about
        // it.
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    connect.run(async |client| match action.unwrap_or(Action::List) {
        Action::List => describe::all(&client, format).await,
        Action::Describe { topic } => describe::one(&client, format, &topic).await,
        Action::Create { topic: name, partitions, copies, settings } => {
            let (partitions, copies) = (partitions.unwrap_or(DEFAULT.into()), copies.unwrap_or(DEFAULT));
            let settings = settings::confirmed(settings)?;
            client.create_topic(&NewTopic { name: name.clone(), partitions, copies, settings }).await?;
            let made = find_topic(&client, &name).await?.partitions;
            let copies = made.first().map_or(0, |first| first.replica_nodes.len());
            if copies == 2 {
                eprintln!("With two replicas, {name} {STOPS_IN_A_RESTART}. {AGAINST_STOPS_IN_A_RESTART}");
            }
            let copies = count(copies, "copy");
            format.done(format!("Created {name}: {}, {copies} of each.", count(made.len(), "partition")))
        }
        Action::Settings { topic } => {
            find_topic(&client, &topic).await?;
            format.show(&client.settings(Scope::Topic(&topic)).await?, |it| settings::table(it))
        }
        Action::Set { topic, settings } => change(&client, format, &topic, Changes::setting(settings)?).await,
        Action::Unset { topic, names } => change(&client, format, &topic, Changes::unsetting(names)).await,
        Action::Grow { topic, partitions } => {
            find_topic(&client, &topic).await?;
            client.grow_topic(&topic, partitions).await?;
            format.done(format!("{topic} now has {}.", count(partitions as usize, "partition")))
        }
        Action::Move(args) => format.done(replicas::move_one(&client, args).await?),
        Action::Replicas(args) => format.done(replicas::resize(&client, args).await?),
        Action::Delete { topic, yes } => {
            let found = find_topic(&client, &topic).await?;
            let partitions = count(found.partitions.len(), "partition");
            if !yes {
                eprintln!("This deletes {topic} and every record in its {partitions}, for good.");
                print::confirm(&topic)?;
            }
            match client.delete_topic_with_id(found.topic_id).await {
                Err(error) if error.code() == Some(ResponseError::UnknownTopicId) => {
                    let by = match error {
                        Error::Unsure(_) => "; an attempt got no clear answer, and may have taken effect",
                        _ => "",
                    };
                    bail!("the topic {topic} that this command found is already gone{by}. Any new one of that name was left alone")
                }
                outcome => outcome?,
            }
            format.done(format!("Deleted {topic}."))
        }
    })
}

async fn change(client: &Client, format: Format, topic: &str, changes: Changes) -> Result<()> {
    find_topic(client, topic).await?;
    changes.make(client, Scope::Topic(topic)).await?;
    format.done(changes.describe())
}
