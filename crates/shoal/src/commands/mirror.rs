//! `shoal mirror`: copies another cluster into this one, with every record at its offset.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use jiff::{SignedDuration, Timestamp};
use shoal_client::Mechanism;
use shoal_metadata::words::{count, number};
use shoal_mirror::{
    Cluster, Force, Mirror, News, Promoted, Status, TopicStatus, Verdict, first_and_count, promote_by_force,
    status,
};

use super::copying::{Copies, Meter, Restarted, Scope, preview};
use crate::Exit;
use crate::connect::{self, Connect, Peer};
use crate::print::{self, Format, Table};

pub const EXAMPLES: &str = "\
What would differ:  shoal mirror check --from kafka:9092
Copy, and follow:   shoal mirror --from kafka:9092
Compare both sides: shoal mirror verify --from kafka:9092
Take writes here:   shoal mirror promote --from kafka:9092";
/// Of the differences that are printed. JSON has all.
const MOST_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// Copy what the source has now, and end
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    copies: Copies,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    from: Source,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Say what would be copied and what would differ, and change nothing
    Check,
    /// List the mirrored topics, and with --from how far behind they are
    Status,
    /// Read both sides, and show that their records, configs and commits are equal
    Verify,
    /// Copy the rest, and let the topics take writes here. The source's producers must have stopped
    Promote {
        /// How long to wait for the source to fall quiet
        #[arg(long, value_name = "TIME", default_value = "30s", value_parser = shoal_client::position::duration)]
        wait: SignedDuration,
        // Gains a standby that takes writes while its source is gone; no gain was measured. It is off because it gives up
        // what had not been copied. Give it only when the source will not be back in time. See journal/mirror.md.
        /// The source is gone: give up what has not been copied
        #[arg(long)]
        force: bool,
        /// Do not ask first
        #[arg(long, requires = "force")]
        yes: bool,
        // Gains a promotion of a standby that cannot vouch for its records. It is off because transactions may then be there in
        // part, and groups do all their work again. Give it if there is no backup. See journal/mirror-cuts.md.
        /// With --force: go on without a valid cut, or with a flaw, and end with 1
        #[arg(long, requires = "force")]
        accept_loss: bool,
        #[command(flatten)]
        restarted: Restarted,
        // Gains a move by a user who may only read the source; no gain was measured. It is off because a forgotten producer's
        // writes then stay behind. Give it once those have lost their rights. See journal/closing-kafka.md.
        /// Go on even if the source cannot be made to refuse writes
        #[arg(long, conflicts_with = "force")]
        leave_source_open: bool,
    },
    /// Let a group that runs only here read and commit its offsets without waiting for the mirror
    ReleaseGroup {
        group: String,
        /// Have it wait again, and get the source's commits
        #[arg(long)]
        undo: bool,
    },
    /// Let the topics that a promotion has closed take writes again: those of --from, or else those of this cluster
    Reopen,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Source")]
struct Source {
    /// Any brokers of the cluster to copy, which is Kafka 3.0 or later, or Shoal
    #[arg(long, global = true, env = "SHOAL_FROM", value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(value_parser = connect::address)]
    from: Vec<String>,
    // These gain what --tls and the flags after it do, and are off for the same reasons. Give those that the source needs.
    /// Use TLS, trusting the system's authorities
    #[arg(long, global = true, env = "SHOAL_FROM_TLS")]
    from_tls: bool,
    /// Use TLS, trusting the authorities in this PEM file
    #[arg(long, global = true, env = "SHOAL_FROM_TLS_CA", value_name = "FILE")]
    from_tls_ca: Option<PathBuf>,
    /// Use TLS, and show this certificate
    #[arg(long, global = true, env = "SHOAL_FROM_CLIENT_CERT", value_name = "FILE")]
    from_client_cert: Option<PathBuf>,
    /// Its key, if that is not in the same file
    #[arg(
        long,
        global = true,
        env = "SHOAL_FROM_CLIENT_KEY",
        value_name = "FILE",
        requires = "from_client_cert"
    )]
    from_client_key: Option<PathBuf>,
    /// Log in as this user, with the password in SHOAL_FROM_PASSWORD
    #[arg(long, global = true, env = "SHOAL_FROM_USER", value_name = "NAME")]
    from_user: Option<String>,
    /// SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN
    #[arg(long, global = true, env = "SHOAL_FROM_MECHANISM", value_name = "NAME")]
    #[arg(default_value = "SCRAM-SHA-256", value_parser = connect::mechanism)]
    from_mechanism: Mechanism,
}

impl Source {
    /// A wrong address or password is reported at once.
    async fn open(&self) -> Result<Arc<Cluster>> {
        ensure!(!self.from.is_empty(), "name the cluster to copy with --from HOST:PORT");
        let config = connect::config_for(Peer {
            bootstrap: &self.from,
            tls: self.from_tls,
            tls_ca: self.from_tls_ca.as_deref(),
            client_cert: self.from_client_cert.as_deref(),
            client_key: self.from_client_key.as_deref(),
            user: self.from_user.as_deref(),
            mechanism: self.from_mechanism,
            password_variable: "SHOAL_FROM_PASSWORD",
            tls_flag: "--from-tls",
        })?;
        let reached =
            connect::reach(&config).await.map_err(|(address, error)| anyhow::anyhow!("{address}: {error}"));
        reached.context(
            "cannot reach the source; check --from, and whether it needs --from-tls or --from-user",
        )?;
        Ok(Cluster::source(config))
    }
}

pub fn run(Args { action, once, scope, copies, format, from, connect }: Args) -> Result<()> {
    connect.run_in_parallel(async |client| {
        let (target, options) = (Cluster::target(client.config().clone()), scope.options(copies.copies));
        let mirror = async || {
            let source = from.open().await?;
            source.idle_exclusions(&options.selection).await?.iter().for_each(|words| eprintln!("warning: {words}"));
            anyhow::Ok(Mirror::new(source, target.clone(), options.clone()))
        };
        match action {
            None => {
                let (mut mirror, mut meter) = (mirror().await?, Meter::new(format));
                let report = |news: News| meter.tell(&news);
                if once { mirror.copy_once(report).await? } else { mirror.follow(report).await? };
                let outcome = if once { "The copy has caught up." } else { "Every topic has been promoted." };
                let last = News::Progress(meter.latest.clone());
                meter.end(&last, |_| outcome.to_owned())
            }
            Some(Action::Check) => {
                let checked = mirror().await?.check().await?;
                format.show(&checked, preview)?;
                if checked.obstacles.is_empty() { Ok(()) } else { Err(Exit(1).into()) }
            }
            Some(Action::Status) => {
                let source = if from.from.is_empty() { None } else { Some(from.open().await?) };
                let Status { topics, waiting_groups, uncopied_groups, troubles } = status(source.as_deref(), &target, &options.selection).await?;
                format.show(&topics, |topics| table(topics))?;
                uncopied_groups.iter().for_each(|words| eprintln!("warning: {words}"));
                for group in &waiting_groups {
                    eprintln!("TROUBLE: group {group:?} waits: run the mirror, promote, or release it with `shoal mirror release-group`");
                }
                troubles.iter().for_each(|words| eprintln!("TROUBLE: {words}"));
                let is_well = waiting_groups.is_empty() && troubles.is_empty() && topics.iter().all(|it| it.troubles.is_empty());
                if is_well { Ok(()) } else { Err(Exit(1).into()) }
            }
            Some(Action::Verify) => {
                let verdict = mirror().await?.verify().await?;
                format.show(&verdict, in_words)?;
                if verdict.differences.is_empty() { Ok(()) } else { Err(Exit(1).into()) }
            }
            Some(Action::ReleaseGroup { group, undo }) => {
                target.release_group(&group, !undo).await?;
                format.done(match undo {
                    false => format!("Released {group}. Its commits here no longer follow the source's, and a promotion leaves them alone."),
                    true => format!("{group} waits for the mirror again."),
                })
            }
            Some(Action::Reopen) => {
                let source = if from.from.is_empty() { target.clone() } else { from.open().await? };
                let opened = source.reopen(&target, &options.selection).await?;
                format.show(&opened, |topics| format!("Opened {}.", count(topics.len(), "topic")))
            }
            Some(Action::Promote { force: true, yes, accept_loss, restarted, .. }) => {
                if !yes {
                    eprintln!("What the source has, and this cluster lacks, will never be copied. Open transactions are aborted.");
                    print::confirm("promote")?;
                }
                let force = Force { selection: &options.selection, accepts_loss: accept_loss };
                let Promoted { topics, earlier, unix_ms, are_apart, loss } = promote_by_force(&target, force, |it| restarted.confirm(it)).await?;
                match unix_ms.map(time_of) {
                    Some(time) => eprintln!(
                        "All that the source had confirmed before {time} is here. Groups stand as at that time: repeat any later seek."
                    ),
                    None if loss.is_some() => eprintln!("Every group starts again at the start of these topics."),
                    None => {}
                }
                eprintln!("Share groups are not copied: before their members start, set their configs, and their offsets with `shoal group seek --share`.");
                if let Some(first) = earlier.first() {
                    eprintln!("warning: {} had been promoted before, and got nothing from the source since. This promotion does not cover that.", first_and_count(first, earlier.len()));
                }
                if are_apart {
                    eprintln!("warning: mirrors with different --topics or --exclude have copied these topics. Work that spans them may be here in part.");
                }
                format.show(&topics, |topics| promoted(topics))?;
                loss.map_or(Ok(()), |loss| Err(anyhow!("the topics are promoted, but {loss}")))
            }
            Some(Action::Promote { wait, leave_source_open, .. }) => {
                let mut mirror = mirror().await.context("nothing was promoted; if the source is gone, add --force")?;
                let warn = |words| eprintln!("warning: {words}");
                format.show(&mirror.promote(Duration::try_from(wait)?, leave_source_open, warn).await?, |topics| promoted(topics))
            }
        }
    })
}

fn promoted(topics: &[String]) -> String {
    format!("Promoted {}. Producers may write here now.", count(topics.len(), "topic"))
}

fn time_of(unix_ms: i64) -> String {
    Timestamp::from_millisecond(unix_ms).map_or(unix_ms.to_string(), |time| format!("{time:.3}"))
}

fn table(topics: &[TopicStatus]) -> String {
    let mut table = Table::new(&["topic", "state", ">partitions", ">lag", "last cut"]);
    for TopicStatus { name, has_copy, is_promoted, partitions, lag, cut_unix_ms, .. } in topics {
        let lag = lag.map_or("-".to_owned(), |lag| number(lag as usize));
        let state = match (has_copy, is_promoted) {
            (false, _) => "no copy",
            (true, false) => "mirrored",
            (true, true) => "promoted",
        };
        table.row(&[name, &state, partitions, &lag, &cut_unix_ms.map_or("-".to_owned(), time_of)]);
    }
    let troubles = topics.iter().flat_map(|it| &it.troubles).map(|trouble| format!("\nTROUBLE: {trouble}"));
    table.or("No topic is mirrored here. Begin with `shoal mirror check --from HOST:PORT`.")
        + &String::from_iter(troubles)
}

fn in_words(Verdict { topics, partitions, records, commits, expected, differences }: &Verdict) -> String {
    let mut lines = vec![format!(
        "Compared {} and {} in {} of {}.",
        count(*records as usize, "record"),
        count(*commits, "commit"),
        count(*partitions, "partition"),
        count(*topics, "topic")
    )];
    lines.extend(expected.iter().map(|difference| format!("Differs as foreseen: {difference}")));
    lines.extend(differences.iter().take(MOST_SHOWN).map(|difference| format!("DIFFERS: {difference}")));
    lines.push(match differences.len() {
        0 if expected.is_empty() => "Both sides are equal.".to_owned(),
        0 => format!("What is copied is equal, with {}.", count(expected.len(), "foreseen difference")),
        found => format!("Found {}.", count(found, "difference")),
    });
    lines.join("\n")
}
