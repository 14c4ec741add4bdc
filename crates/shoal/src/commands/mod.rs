//! One file for each subcommand, holding its `Args` and its `run`.

mod acl;
mod adopt;
mod agent;
mod apply;
mod backup;
mod bench;
mod broker;
mod consume;
mod copying;
mod demo;
mod drain;
mod events;
mod force_leader;
mod gone;
mod group;
mod init;
mod kubernetes;
mod losses;
mod maintenance;
mod mirror;
mod produce;
mod quota;
mod raise_version;
mod retire_address;
mod seeds;
mod settings;
mod status;
mod store;
mod topic;
mod transaction;
mod unheard;
mod up;
mod user;

use clap::{CommandFactory, Subcommand};

use crate::connect::Connect;
use crate::print::Format;

#[derive(Subcommand)]
pub enum Command {
    /// Run one broker
    Broker(Box<broker::Args>),
    /// On a machine of Kafka clients: free them from brokers that the cluster has fenced
    Agent(agent::Args),
    /// In a pod: what the Helm chart runs beside the brokers
    Kubernetes(kubernetes::Args),
    /// Found a new cluster, once, on brokers that have just been started
    Init(init::Args),
    /// Let a cluster go on whose data folders were all restored from backups, or moved
    Adopt(adopt::Args),
    /// Start nine brokers, kill a rack of them under load, and check that nothing was lost
    Demo(demo::Args),
    /// Run a whole cluster on this machine, until Ctrl-C
    Up(up::Args),
    /// Say whether the cluster takes writes, what has failed, and whether you must act
    Status(status::Args),
    /// Show the controller's decisions in order, each with its evidence
    Events(events::Args),
    /// List, create, describe, change and delete topics
    Topic(topic::Args),
    /// Write each line of standard input to a topic
    Produce(produce::Args),
    /// Print a topic's records
    Consume(consume::Args),
    /// List and describe consumer groups, with their lag
    Group(group::Args),
    /// List and describe open transactions, or abort one
    Transaction(transaction::Args),
    /// List, make and delete the users that can log in
    User(user::Args),
    /// Show and change what each user may do
    #[command(after_help = acl::EXAMPLES)]
    Acl(acl::Args),
    /// Limit how fast a user or a client id may write and read
    #[command(after_help = quota::EXAMPLES)]
    Quota(quota::Args),
    /// Show and change the cluster's settings
    Settings(settings::Args),
    /// Print the settings, topics, configs, ACLs and quotas as TOML, for `shoal apply`
    Export(apply::ExportArgs),
    /// Show what `shoal apply` would change; exits with 3 if there is anything
    #[command(after_help = apply::RULES)]
    Diff(apply::DiffArgs),
    /// Make the settings, topics, configs, ACLs and quotas what a file says
    #[command(after_help = apply::RULES)]
    Apply(apply::ApplyArgs),
    /// Show whose objects the object store has, and claim those from before a blackout or a move
    Store(store::Args),
    /// Take a broker out for a restart or a repair, and back
    Maintenance(maintenance::Args),
    /// Move everything off a broker, so that it can be stopped for good
    Drain(drain::Args),
    /// Go on without brokers that have not returned, where restarted ones wait for them
    Gone(gone::Args),
    /// End an upgrade: turn on what the new binaries can do, and give up the way back
    RaiseVersion(raise_version::Args),
    /// Let go of the floating address of a broker that is down
    RetireAddress(retire_address::Args),
    /// Last resort: give a leader to partitions that no copy can vouch for, perhaps losing writes
    ForceLeader(force_leader::Args),
    /// Show what may have been lost, read records that were set aside, and end the alarm
    Losses(losses::Args),
    /// Copy Kafka or another Shoal into this cluster, with every offset kept, and follow it
    #[command(after_help = mirror::EXAMPLES)]
    Mirror(Box<mirror::Args>),
    /// Copy the running cluster into a folder or an object store
    #[command(after_help = backup::EXAMPLES)]
    Backup(Box<backup::BackupArgs>),
    /// Fill a new cluster from a backup, or bring single topics back
    Restore(Box<backup::RestoreArgs>),
    /// Put load on any Kafka-protocol cluster, time it, and check every record
    Bench(bench::Args),
    /// Print completions for your shell, as in `source <(shoal completions bash)`
    Completions { shell: clap_complete::Shell },
}

// The arguments of a command that has several actions. (Clap would show a doc comment as its help.)
#[derive(clap::Args)]
pub struct Family<Action: Subcommand> {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: Connect,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Broker(args) => broker::run(*args),
            Self::Agent(args) => agent::run(args),
            Self::Kubernetes(args) => kubernetes::run(args),
            Self::Init(args) => init::run(args),
            Self::Adopt(args) => adopt::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Up(args) => up::run(args),
            Self::Status(args) => status::run(args),
            Self::Events(args) => events::run(args),
            Self::Topic(args) => topic::run(args),
            Self::Produce(args) => produce::run(args),
            Self::Consume(args) => consume::run(args),
            Self::Group(args) => group::run(args),
            Self::Transaction(args) => transaction::run(args),
            Self::User(args) => user::run(args),
            Self::Acl(args) => acl::run(args),
            Self::Quota(args) => quota::run(args),
            Self::Settings(args) => settings::run(args),
            Self::Export(args) => apply::export(args),
            Self::Diff(args) => apply::diff(args),
            Self::Apply(args) => apply::apply(args),
            Self::Store(args) => store::run(args),
            Self::Maintenance(args) => maintenance::run(args),
            Self::Drain(args) => drain::run(args),
            Self::Gone(args) => gone::run(args),
            Self::RaiseVersion(args) => raise_version::run(args),
            Self::RetireAddress(args) => retire_address::run(args),
            Self::ForceLeader(args) => force_leader::run(args),
            Self::Losses(args) => losses::run(args),
            Self::Mirror(args) => mirror::run(*args),
            Self::Backup(args) => backup::back_up(*args),
            Self::Restore(args) => backup::restore(*args),
            Self::Bench(args) => bench::run(args),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut crate::Cli::command(), "shoal", &mut script);
                crate::print::line(String::from_utf8(script)?)
            }
        }
    }
}
