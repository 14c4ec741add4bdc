//! The flags by which every command that is a client finds the cluster and gets in.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::{MetadataRequest, SaslHandshakeRequest};
use shoal_auth::Password;
use shoal_client::{Client, Config, Connection, Error, Login, Mechanism, Security, check};
use shoal_tls::Identity;
use tokio::runtime::Builder;
use tokio::time::timeout;

/// Only from the environment, since anyone on the machine can read a command line.
const PASSWORD: &str = "SHOAL_PASSWORD";
/// Long enough to ride out a failover, and short enough for a person.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const TIME_TO_DEMAND_LOGIN: Duration = Duration::from_secs(2);

/// For the items of a list that was typed with spaces after its commas.
pub fn address(text: &str) -> Result<String, &'static str> {
    let (text, is_port) = (text.trim(), |(_, port): (_, &str)| port.parse::<u16>().is_ok());
    match text.is_empty() || !text.contains('/') && text.rsplit_once(':').is_some_and(is_port) {
        true => Ok(text.to_owned()),
        false => Err("give only a host and a port, as in broker-0:9092"),
    }
}

#[derive(clap::Args)]
pub struct Connect {
    /// Any brokers of the cluster
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_BOOTSTRAP")]
    #[arg(alias = "bootstrap-server", value_parser = address)]
    #[arg(value_name = "HOST:PORT,...", value_delimiter = ',', default_value = "127.0.0.1:9092")]
    bootstrap: Vec<String>,
    // Gains an encrypted connection to a broker that has proved its name; no gain was measured. It is off
    // because brokers have no TLS by default. Turn it on when they have --tls-cert. No journal entry is about
    // the commands' flags; journal/security.md treats of the brokers' side.
    /// Use TLS, trusting the system's authorities
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_TLS")]
    tls: bool,
    // Gains what --tls does, unmeasured too, and is off for the same reason. Give it when the system does not
    // know the brokers' authority. No journal entry is about it.
    /// Use TLS, trusting the authorities in this PEM file
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    // Gains a name, and so rights, without a password; no gain was measured. It is off because brokers ask
    // for no certificate by default. Give it when they have --tls-client-ca. No journal entry is about it.
    /// Use TLS, and show this certificate
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_CLIENT_CERT", value_name = "FILE")]
    client_cert: Option<PathBuf>,
    /// Its key, if that is not in the same file
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_CLIENT_KEY", value_name = "FILE")]
    #[arg(requires = "client_cert")]
    client_key: Option<PathBuf>,
    // Gains a user's rights; no gain was measured. It is off because brokers take no logins by default. Give
    // it when they have --sasl. No journal entry is about it.
    /// Log in as this user, with the password in SHOAL_PASSWORD
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_USER", value_name = "NAME")]
    user: Option<String>,
    /// SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_MECHANISM", value_name = "NAME")]
    #[arg(default_value = "SCRAM-SHA-256", value_parser = mechanism)]
    pub mechanism: Mechanism,
    // `client_properties` has read it before the parser runs.
    /// Take these from Kafka's client.properties, in place of the variables
    #[arg(long, global = true, help_heading = "Connection", value_name = "FILE")]
    command_config: Option<PathBuf>,
}

impl Connect {
    /// Runs `work` once some broker has answered, so that a wrong address is reported at once.
    pub fn run(self, work: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        self.run_once_reached(Builder::new_current_thread(), work)
    }

    /// The same, with the tasks that it spawns spread over the cores.
    pub fn run_in_parallel(self, work: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        self.run_once_reached(Builder::new_multi_thread(), work)
    }

    fn run_once_reached(self, runtime: Builder, work: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        let is_anonymous = self.user.is_none() && self.client_cert.is_none();
        self.run_on(runtime, async |client| {
            let connection = match open_any(client.config()).await {
                Ok(connection) => connection,
                Err((address, Error::Disconnected(_))) => {
                    bail!("{address} hung up; `shoal status` may say why")
                }
                Err((address, error)) => return Err(unreachable(client.config(), address, error)),
            };
            let anonymous = is_anonymous.then_some(connection);
            ensure!(
                !demands_login(anonymous, client.config()).await,
                "the cluster needs a login; give --user or SHOAL_USER, with the password in {PASSWORD}"
            );
            work(client).await
        })
    }

    pub fn run_unchecked(self, work: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        self.run_on(Builder::new_current_thread(), work)
    }

    fn run_on(self, mut runtime: Builder, work: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        let config = Config { patience: REQUEST_TIMEOUT, ..self.config()? };
        runtime.enable_all().build()?.block_on(work(Client::new(config))).map_err(advise)
    }

    pub fn config(&self) -> Result<Config> {
        config_for(Peer {
            bootstrap: &self.bootstrap,
            tls: self.tls,
            tls_ca: self.tls_ca.as_deref(),
            client_cert: self.client_cert.as_deref(),
            client_key: self.client_key.as_deref(),
            user: self.user.as_deref(),
            mechanism: self.mechanism,
            password_variable: PASSWORD,
            tls_flag: "--tls",
        })
    }
}

/// The flags for one cluster, under whatever names.
pub struct Peer<'a> {
    pub bootstrap: &'a [String],
    pub tls: bool,
    pub tls_ca: Option<&'a Path>,
    pub client_cert: Option<&'a Path>,
    pub client_key: Option<&'a Path>,
    pub user: Option<&'a str>,
    pub mechanism: Mechanism,
    pub password_variable: &'a str,
    pub tls_flag: &'a str,
}

pub fn config_for(peer: Peer<'_>) -> Result<Config> {
    let Peer { mechanism, password_variable, tls_flag, .. } = peer;
    let identity = peer
        .client_cert
        .map(|certificate| Identity::read(certificate, peer.client_key.unwrap_or(certificate)));
    let tls = peer.tls || peer.tls_ca.is_some() || identity.is_some();
    let identity = identity.transpose()?;
    let login = peer.user.map(|user| {
        ensure!(tls || mechanism != Mechanism::Plain, "PLAIN sends the password itself; add {tls_flag}");
        let password = env::var_os(password_variable)
            .with_context(|| format!("set {password_variable} to the password of {user}"))?;
        Ok(Login::new(mechanism, user, Password::new(password.as_encoded_bytes())))
    });
    let tls = tls.then(|| shoal_tls::for_client(peer.tls_ca, identity)).transpose()?;
    let security = Security { tls: tls.map(Arc::new), login: login.transpose()? };
    Ok(Config { security, ..Config::new(peer.bootstrap.to_vec()) })
}

/// If no address answers, gives the first and its failure.
pub async fn reach(config: &Config) -> Result<(), (&str, Error)> {
    open_any(config).await.map(drop)
}

async fn open_any(config: &Config) -> Result<Connection, (&str, Error)> {
    let mut failure = None;
    for address in &config.bootstrap {
        match Connection::open(address, config).await {
            Ok(connection) => return Ok(connection),
            Err(error) => _ = failure.get_or_insert((address.as_str(), error)),
        }
    }
    Err(failure.expect("there is an address"))
}

/// A listener that demands a login hangs up on any other request, which alone would look like a failover. And one that offers
/// mechanisms may also serve anonymous clients.
async fn demands_login(anonymous: Option<Connection>, config: &Config) -> bool {
    let ask = async {
        let offer = anonymous?.call(&SaslHandshakeRequest::default()).await.ok()?;
        offer.mechanisms.first()?;
        let nothing = MetadataRequest::default().with_topics(Some(Vec::new()));
        open_any(config).await.ok()?.call(&nothing).await.err()
    };
    matches!(timeout(TIME_TO_DEMAND_LOGIN, ask).await, Ok(Some(Error::Disconnected(_))))
}

/// Says what to do about the failures that any request may meet.
fn advise(error: anyhow::Error) -> anyhow::Error {
    use ResponseError::{ClusterAuthorizationFailed, GroupAuthorizationFailed, TopicAuthorizationFailed};
    let forbidden =
        |what| anyhow!("this user may not do that to the {what}; an admin can allow it with `shoal acl`");
    match error.downcast_ref::<Error>() {
        Some(Error::Refused { code: TopicAuthorizationFailed, .. }) => forbidden("topic"),
        Some(Error::Refused { code: GroupAuthorizationFailed, .. }) => forbidden("group"),
        Some(Error::Refused { code: ClusterAuthorizationFailed, .. }) => forbidden("cluster"),
        Some(Error::Disconnected(_)) => {
            anyhow!("{error:#}; the cluster may need --user, or see `shoal status`")
        }
        Some(cause) if cause.is_retriable() => anyhow!("{error:#}; see `shoal status`"),
        _ => error,
    }
}

/// For when no bootstrap broker has answered. The `error` is that of one of them.
pub fn unreachable(config: &Config, address: &str, error: Error) -> anyhow::Error {
    match error {
        Error::Unreachable { .. } if config.bootstrap.len() > 1 => {
            anyhow!(
                "none of {} answers: {error}; name a running broker with --bootstrap",
                config.bootstrap.join(", ")
            )
        }
        Error::Unreachable { .. } => {
            anyhow!("{error}; name a running broker with --bootstrap, or start a cluster with `shoal up`")
        }
        Error::Disconnected(_) | Error::TimedOut | Error::Protocol(_) => anyhow!(
            "{address}: {error}; check that it is a Shoal broker's --listen address, and whether it needs --tls or --user. \
             Until a broker has registered, it hangs up on a password that it does not know"
        ),
        _ => error.into(),
    }
}

/// A broker may be a moment behind the one that created the topic, so each bootstrap address gets a say.
pub async fn find_topic(client: &Client, name: &str) -> Result<MetadataResponseTopic> {
    for _ in 0..=client.config().bootstrap.len() {
        let Some(topic) = client.metadata(Some(&[name.to_owned()])).await?.topics.pop() else { continue };
        match check(topic.error_code, None) {
            Err(error) if error.code() == Some(ResponseError::UnknownTopicOrPartition) => {
                tokio::time::sleep(client.config().retry_backoff).await;
            }
            outcome => return Ok(outcome.map(|()| topic)?),
        }
    }
    bail!("there is no topic {name}; see `shoal topic list`, or make it with `shoal topic create {name}`")
}

/// As [`find_topic`], for commands that must not miss a partition. `None` if no broker was confirmed within the time.
pub async fn find_whole_topic(
    client: &Client,
    name: &str,
    patience: Duration,
) -> Result<Option<MetadataResponseTopic>> {
    let began = Instant::now();
    // Tells the client of other brokers than those of --bootstrap.
    client.metadata(Some(&[])).await?;
    loop {
        match client.current_topic(name).await {
            Ok(Some(topic)) if topic.error_code == 0 => return Ok(Some(topic)),
            // Kafka knows no such question. For a refusal, this finds the words.
            Ok(Some(_)) | Err(Error::Unsupported(_)) => return find_topic(client, name).await.map(Some),
            _ if began.elapsed() >= patience => return Ok(None),
            _ => tokio::time::sleep(client.config().retry_backoff).await,
        }
    }
}

pub fn mechanism(name: &str) -> Result<Mechanism> {
    let named = |mechanism: &Mechanism| mechanism.name().eq_ignore_ascii_case(name);
    Mechanism::ALL.into_iter().find(named).context("use SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN")
}
