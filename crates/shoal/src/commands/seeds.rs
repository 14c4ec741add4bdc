//! What the commands share that talk to brokers' peer ports, because those brokers serve no cluster yet.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use shoal_base::ClusterId;
use shoal_metadata::Endpoint;
use shoal_server::{Console, Instruction, NoReport, Report, Step, TlsFiles};

use super::broker::{endpoint, secret};

pub const ASK_EVERY: Duration = Duration::from_millis(50);
/// Brokers that were started a moment ago are no news.
const SILENT_FOR: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Seeds {
    /// The brokers' peer addresses, as in their own --join
    #[arg(long, env = "SHOAL_JOIN", value_name = "HOST:PORT,...", required = true)]
    #[arg(value_delimiter = ',', value_parser = endpoint)]
    pub join: Vec<Endpoint>,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    wait: u32,
    /// A broker's certificate, which is needed only if they have --tls-peer-ca
    #[arg(long, env = "SHOAL_TLS_CERT", value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// Its key, if that is not in the same file
    #[arg(long, env = "SHOAL_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

pub struct Outcome {
    pub cluster: ClusterId,
    pub has_instructed: bool,
}

impl Seeds {
    pub fn console(&self) -> Result<Console> {
        let tls = self.tls_cert.clone().map(|certificate| TlsFiles {
            key: self.tls_key.clone().unwrap_or_else(|| certificate.clone()),
            certificate,
            client_authorities: None,
            peer_authorities: None,
        });
        Ok(Console::new(secret(), tls)?)
    }

    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.wait.into())
    }

    /// The answers are in the order of --join.
    pub fn ask_all(&self, console: &Console) -> Vec<Result<Report, NoReport>> {
        thread::scope(|scope| {
            let ask = |broker| scope.spawn(move || console.tell(broker, &Instruction::Report));
            let asking = Vec::from_iter(self.join.iter().map(ask));
            Vec::from_iter(asking.into_iter().map(|it| it.join().expect("asking does not panic")))
        })
    }

    /// Asks every broker how it stands, and takes the step that follows, until there is a cluster.
    pub fn lead(&self, next_step: impl Fn(&[Report], bool) -> Step) -> Result<Outcome> {
        let console = &self.console()?;
        let (began, mut has_instructed, mut said) = (Instant::now(), false, String::new());
        loop {
            let (mut reports, mut reporters, mut absent) = (Vec::new(), Vec::new(), Vec::new());
            for (broker, answer) in self.join.iter().zip(self.ask_all(console)) {
                let Endpoint { host, port } = broker;
                match answer {
                    Ok(report) => {
                        reporters.push((report.run, broker));
                        reports.push(report);
                    }
                    Err(NoReport::Absent(why)) => absent.push(format!("{host}:{port} ({why})")),
                    Err(NoReport::Rejected(why)) => bail!("cannot talk to {host}:{port}: {why}"),
                }
            }
            let awaited = match next_step(&reports, absent.is_empty()) {
                Step::Done(cluster) => return Ok(Outcome { cluster, has_instructed }),
                Step::Refuse(why) => bail!("{why}"),
                Step::Wait(Some(what)) => what,
                Step::Wait(None) => format!("no broker's peer port answers at {}", absent.join(", ")),
                Step::Tell(_, Instruction::Found(_)) if secret().is_some_and(|it| it.is_weak()) => {
                    return Err(shoal_server::Error::WeakSecret.into());
                }
                Step::Tell(run, instruction) => {
                    let (_, broker) = reporters.iter().find(|it| it.0 == run).expect("it has reported");
                    // The next reports show whether it arrived.
                    _ = console.tell(broker, &instruction);
                    has_instructed = true;
                    format!("broker {} has been told, and may yet act on it", run.id)
                }
            };
            if began.elapsed() >= SILENT_FOR.max(self.patience()) {
                bail!("{awaited}");
            }
            if began.elapsed() >= SILENT_FOR && awaited != said {
                eprintln!("still trying: {awaited}");
                said = awaited;
            }
            thread::sleep(ASK_EVERY);
        }
    }
}
