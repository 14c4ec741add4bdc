//! `shoal broker`: one broker, in the foreground.

use std::collections::BTreeSet;
use std::env;
use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;

use anyhow::Context;
use anyhow::anyhow;
use clap::builder::NonEmptyStringValueParser;
use shoal_auth::Password;
use shoal_base::{BrokerId, ClusterId};
use shoal_bucket::Bucket;
use shoal_metadata::Endpoint;
use shoal_server::{ClientListener, Config, FloatingIp, OAuth, Probe, Protocol, Secret, TlsFiles};
use tracing::level_filters::LevelFilter;

use crate::logging::{Log, LogFormat};

// The secret gains peers on other machines, and keeps out whoever lacks it; no gain was measured. It is unset
// because a default would be no secret, and a broker then takes peers on loopback only. Set it for every
// cluster of more than one machine. See journal/peer-authentication.md.
/// Only from the environment, since anyone on the machine can read a command line.
const SECRET: &str = "SHOAL_CLUSTER_SECRET";
// This one gains a change of the secret without a failed write. It is unset because whoever has it is trusted too.
// Set it only during such a change. See journal/peer-authentication.md.
const ACCEPTED_SECRET: &str = "SHOAL_ACCEPTED_SECRET";
// The password gains a first user, who can make the others; no gain was measured. It is unset because a
// default would be known to all. Set it with --sasl, unless --super-users names another user. No journal
// entry is about it; docs/guides/security.md describes it.
const ADMIN_PASSWORD: &str = "SHOAL_ADMIN_PASSWORD";
/// Each with TLS has a thread and a share of the open files.
const MOST_LISTENERS: usize = 4;

#[derive(clap::Args)]
#[command(after_help = "Set SHOAL_CLUSTER_SECRET to the same long random text on every broker. \
                        Without it, a broker takes peers on loopback only.")]
pub struct Args {
    /// This broker's number, which no other in the cluster has.
    #[arg(long, env = "SHOAL_ID", value_parser = clap::value_parser!(i32).range(0..))]
    id: i32,
    /// What this broker may fail together with. A partition's copies go to different racks.
    #[arg(long, env = "SHOAL_RACK", default_value = "default", value_parser = NonEmptyStringValueParser::new())]
    rack: String,
    /// Where it keeps its data. Created if missing.
    #[arg(long, env = "SHOAL_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Where it takes Kafka clients.
    #[arg(long, env = "SHOAL_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:9092", value_parser = endpoint)]
    listen: Endpoint,
    /// Where it takes other brokers, on both TCP and UDP.
    #[arg(long, env = "SHOAL_PEER_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:9093", value_parser = endpoint)]
    peer_listen: Endpoint,
    /// The peer addresses of a few brokers, the same list for all. A new cluster then waits for `shoal init`.
    /// Unless it names another broker, this one is a cluster of one, and takes no others in.
    #[arg(long, env = "SHOAL_JOIN", value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = endpoint)]
    join: Vec<Endpoint>,
    /// Where clients are told to connect, if not to --listen.
    #[arg(long, env = "SHOAL_ADVERTISE", value_name = "HOST:PORT", value_parser = endpoint)]
    advertise: Option<Endpoint>,
    /// The security of --listen: PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL [default: by --tls-cert and --sasl].
    #[arg(long, env = "SHOAL_LISTEN_PROTOCOL", value_name = "PROTOCOL")]
    listen_protocol: Option<Protocol>,
    // Gains clients on another network, or with other security, than those of --listen; no gain was measured.
    // There is none by default, since each opens a port. Add one for clients outside a container network, or to
    // move clients to TLS one by one. See journal/listeners.md.
    /// One more place for clients, who are told the listener of that name on every broker. After an @ comes where
    /// they are told to connect, if not there. It may be given several times.
    #[arg(long = "listener", env = "SHOAL_LISTENERS", value_name = "NAME=PROTOCOL://HOST:PORT[@HOST:PORT]")]
    #[arg(value_delimiter = ',', value_parser = listener)]
    listeners: Vec<ClientListener>,
    // Gains a quick failover for clients with stock settings: through a rack's loss the p99 of Java producers
    // was 48 to 66 ms in three runs, against 25 s in an earlier series without it. It is off because it needs
    // a spare address for each broker, a network that lets addresses move, and capabilities. Turn it on where
    // you have those and cannot tune every client. See journal/floating-addresses.md.
    /// A second address for clients, at the port of --listen, and the one that they are told. Another broker holds
    /// it while this one is down, so that they need not wait for their time-outs.
    #[arg(long, env = "SHOAL_FLOATING_IP", value_name = "IP")]
    floating_ip: Option<IpAddr>,
    // Gains floating addresses on a routed network; no gain over one segment was measured. It is off because
    // the program depends on the network, and one that fails keeps its broker out of service. Give it where
    // the brokers share no segment. See journal/floating-addresses.md and
    // journal/bugs/broken-hook-stops-brokers.md.
    /// Run as `PROGRAM add IP` and `PROGRAM remove IP` to move floating addresses. Without it the broker adds them
    /// to its own interface, which needs CAP_NET_ADMIN and CAP_NET_RAW.
    #[arg(long, env = "SHOAL_FLOATING_IP_HOOK", value_name = "PROGRAM", requires = "floating_ip")]
    floating_ip_hook: Option<PathBuf>,
    // Gains a start where the probe would call every address taken, and saves the probe's 450 ms for a new
    // address; no other gain was measured. It is off because a mistyped address, such as the router's, is
    // then taken and can cut every client off. Turn it on only where the network answers for unused
    // addresses. journal/floating-addresses.md tells of the probe, though not of this flag.
    /// Take a new floating address without asking whether it is in use, for a network that answers for unused ones.
    #[arg(long, env = "SHOAL_FLOATING_IP_NO_PROBE", requires = "floating_ip")]
    floating_ip_no_probe: bool,
    /// Where other brokers are told to connect, if not to --peer-listen.
    #[arg(long, env = "SHOAL_PEER_ADVERTISE", value_name = "HOST:PORT", value_parser = endpoint)]
    peer_advertise: Option<Endpoint>,
    // Gains the dashboard, metrics, health checks and the verdicts that a proxy needs; no gain was measured.
    // It is off because it opens one more port, whose metrics and checks take anyone. Turn it on wherever a
    // cluster is watched, or stands behind a proxy. See journal/watching.md, which also has its cost.
    /// Where it serves the dashboard, /metrics, /livez and /readyz. Without this, nowhere.
    #[arg(long, env = "SHOAL_HTTP", value_name = "HOST:PORT", value_parser = endpoint)]
    http: Option<Endpoint>,
    // Gains tiered topics. It is off because Shoal needs no store to run. Give it to every broker before a topic gets
    // remote.storage.enable. See journal/tiered-storage.md.
    /// Where tiered topics keep their old records, the same for all brokers: s3://BUCKET/PREFIX, gs://BUCKET/PREFIX,
    /// az://CONTAINER/PREFIX, or a folder that all share. Keys come from that cloud's usual environment variables.
    #[arg(long, env = "SHOAL_OBJECT_STORE", value_name = "URL")]
    object_store: Option<String>,
    // Gains that a `shoal init` which is run by mistake on wiped seeds founds nothing; no gain was measured. It
    // is off because a new cluster has no id yet. Set it where that command might be run again, or where
    // clusters share a secret and addresses. See journal/founding.md.
    /// Belong to this cluster only, and never found a new one.
    #[arg(long, env = "SHOAL_CLUSTER_ID", value_name = "ID")]
    cluster_id: Option<uuid::Uuid>,
    // Gains a controller when a majority of the voters is lost; no gain was measured. It is off because
    // decisions that only they held are lost, and no broker can tell that they will not return. Give it to
    // one survivor, once they are known to be gone for good. See journal/forgetful-voters.md.
    /// Last resort when most controllers are gone for good: become the only one, losing any decision
    /// that only they held. The broker's log names the term to give.
    #[arg(long, env = "SHOAL_TAKE_OVER", value_name = "TERM")]
    take_over: Option<u64>,
    /// Among how many deciders it deals its partitions: 1, 2, 4, 8 or 16. Each gets a thread while the broker is busy.
    /// Without this, 2, or 1 with fewer than four cores.
    #[arg(long, env = "SHOAL_DECIDERS", value_name = "COUNT", value_parser = decider_count)]
    deciders: Option<usize>,
    // Gains nothing at a light load, where each hand-over costs CPU and time. Turn it on to test those threads without a
    // heavy load. See journal/deciders.md.
    /// Keep the deciders on their own threads whatever the load. For tests.
    #[arg(long, env = "SHOAL_PIN_DECIDERS")]
    pin_deciders: bool,
    /// How much to log: off, error, warn, info, debug or trace.
    #[arg(long, env = "SHOAL_LOG", value_name = "LEVEL", default_value = "info")]
    log: LevelFilter,
    /// How to write the log, which goes to standard error.
    #[arg(long, env = "SHOAL_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,

    // Gains encryption, and clients can tell the broker from an impostor; no gain was measured, and its cost
    // in CPU was less than the difference between runs (159 to 176 µs a message, against 146 to 173, in
    // journal/first-series.md). It is off because it needs a certificate, and shuts out clients without TLS. Turn
    // it on wherever others can reach or read the network. See journal/security.md.
    /// Take clients over TLS, and encrypt between brokers. A PEM chain, read again when it changes.
    #[arg(long, help_heading = "Security", env = "SHOAL_TLS_CERT", value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// Its key, if that is not in the same file.
    #[arg(
        long,
        help_heading = "Security",
        env = "SHOAL_TLS_KEY",
        value_name = "FILE",
        requires = "tls_cert"
    )]
    tls_key: Option<PathBuf>,
    // Gains clients that are known, and bound by ACLs, without passwords; no gain was measured. It is off
    // because it needs an authority, and shuts out clients that can prove no name. Turn it on where clients
    // have certificates. No journal entry is about the flag; journal/security.md treats of TLS and rights.
    /// Know clients by certificates that these authorities have signed.
    #[arg(
        long,
        help_heading = "Security",
        env = "SHOAL_TLS_CLIENT_CA",
        value_name = "FILE",
        requires = "tls_cert"
    )]
    tls_client_ca: Option<PathBuf>,
    // Gains that the secret alone no longer admits a broker; no gain was measured. It is off because an
    // expired certificate can then stop the cluster. Turn it on if the secret might leak and certificates are
    // renewed reliably. See journal/security.md.
    /// Take only brokers that have, besides the secret, a certificate that these authorities have signed.
    #[arg(
        long,
        help_heading = "Security",
        env = "SHOAL_TLS_PEER_CA",
        value_name = "FILE",
        requires = "tls_cert"
    )]
    tls_peer_ca: Option<PathBuf>,
    // Gains logins, and with them ACLs; no gain was measured, and runs with TLS and logins could not tell
    // their cost from the noise. It is off because it needs a first password, and shuts out clients without
    // one. Turn it on wherever not everybody who can reach the port is trusted. See journal/security.md.
    /// Know clients by passwords. SHOAL_ADMIN_PASSWORD sets that of the first user, admin.
    #[arg(long, help_heading = "Security", env = "SHOAL_SASL")]
    sasl: bool,
    // Gains logins without passwords in Shoal; no gain was measured. It is off because it needs a provider. Turn it on
    // where applications get tokens from one. See journal/tokens-and-audit.md.
    /// Also know clients by this OIDC provider's tokens (OAUTHBEARER). It must equal their `iss`.
    #[arg(long, help_heading = "Security", env = "SHOAL_OAUTH_ISSUER", value_name = "URL")]
    #[arg(requires_all = ["sasl", "tls_cert", "oauth_audience"], value_parser = trimmed)]
    oauth_issuer: Option<String>,
    /// What their `aud` must hold.
    #[arg(long, help_heading = "Security", env = "SHOAL_OAUTH_AUDIENCE", value_name = "NAME")]
    #[arg(requires = "oauth_issuer", value_parser = trimmed)]
    oauth_audience: Option<String>,
    /// The provider's JSON Web Key Set [default: the one that the issuer names]
    #[arg(long, help_heading = "Security", env = "SHOAL_OAUTH_KEYS", value_name = "URL|FILE")]
    #[arg(requires = "oauth_issuer", value_parser = trimmed)]
    oauth_keys: Option<String>,
    /// The claim that names the user.
    #[arg(long, help_heading = "Security", env = "SHOAL_OAUTH_USER_CLAIM", value_name = "NAME")]
    #[arg(default_value = "sub", value_parser = trimmed)]
    oauth_user_claim: String,
    // Gains a way to unlock a cluster; no gain was measured. It is off because one broker that checks nobody
    // opens the whole cluster. Turn it on only to take logins away on purpose. See
    // journal/bugs/one-open-broker.md.
    /// Start without --sasl or --tls-client-ca although other brokers have them, or there are users or ACLs. This broker then lets anyone do anything.
    #[arg(long, help_heading = "Security", env = "SHOAL_LET_EVERYONE_IN", conflicts_with_all = ["sasl", "tls_client_ca"])]
    let_everyone_in: bool,
    /// Those whom no ACL binds.
    #[arg(long, help_heading = "Security", env = "SHOAL_SUPER_USERS", value_name = "User:NAME;...")]
    #[arg(value_delimiter = ';', default_value = "User:admin", value_parser = principal)]
    super_users: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let log = Log::start(args.log, args.log_format)?;
    let logs_json = matches!(args.log_format, LogFormat::Json) && args.log != LevelFilter::OFF;
    let outcome = match serve(args, &log) {
        Err(error) if logs_json => {
            tracing::error!("{error:#}");
            Err(crate::Exit(1).into())
        }
        outcome => outcome,
    };
    log.flush();
    outcome
}

fn serve(args: Args, log: &Log) -> anyhow::Result<()> {
    let admin_password = env::var_os(ADMIN_PASSWORD).filter(|words| !words.is_empty());
    anyhow::ensure!(
        args.sasl || admin_password.is_none(),
        "{ADMIN_PASSWORD} protects nothing by itself; add --sasl"
    );
    let http = args.http.as_ref().map(|endpoint| args.http(endpoint)).transpose()?;
    let listeners = args.client_listeners()?;
    let config = Config {
        id: BrokerId(args.id),
        rack: args.rack,
        data_dir: args.data_dir,
        listeners,
        floating_ip: args.floating_ip.map(|ip| FloatingIp {
            ip,
            hook: args.floating_ip_hook,
            skips_probe: args.floating_ip_no_probe,
        }),
        peer_listen: args.peer_listen,
        peer_advertise: args.peer_advertise,
        join: args.join,
        cluster: args.cluster_id.map(ClusterId),
        take_over: args.take_over,
        deciders: shoal_server::DeciderOptions { count: args.deciders, are_always_away: args.pin_deciders },
        secret: secret(),
        sasl: args.sasl,
        oauth: args.oauth_issuer.zip(args.oauth_audience).map(|(issuer, audience)| OAuth {
            provider: shoal_auth::oauth::Provider::new(issuer, audience, args.oauth_user_claim).into(),
            keys: args.oauth_keys,
        }),
        lets_everyone_in: args.let_everyone_in,
        admin_password: admin_password.map(|words| Password::new(words.as_encoded_bytes())),
        super_users: args.super_users,
        audit: log.audit.clone(),
        object_store: args
            .object_store
            .map(|url| Bucket::open(&url))
            .transpose()
            .context("--object-store")?,
        tls: args.tls_cert.map(|certificate| TlsFiles {
            key: args.tls_key.unwrap_or_else(|| certificate.clone()),
            certificate,
            client_authorities: args.tls_client_ca,
            peer_authorities: args.tls_peer_ca,
        }),
    };
    let observe = |probe: Probe| match http {
        Some(http) => {
            shoal_http::start(http, probe.policy.clone(), probe.most_agents, move |freshness, delivery| {
                probe.request(freshness, delivery)
            })
        }
        None => Ok(()),
    };
    let outcome = shoal_server::run(config, observe);
    shoal_server::exit_soon(outcome.is_err().into());
    Ok(outcome?)
}

impl Args {
    fn protocol(&self) -> Protocol {
        self.listen_protocol.unwrap_or(Protocol { tls: self.tls_cert.is_some(), sasl: self.sasl })
    }

    fn client_listeners(&self) -> anyhow::Result<Vec<ClientListener>> {
        anyhow::ensure!(
            self.listeners.len() <= MOST_LISTENERS,
            "give --listener {MOST_LISTENERS} times at most"
        );
        let mut names = BTreeSet::new();
        for name in self.listeners.iter().filter_map(|it| it.name) {
            anyhow::ensure!(names.insert(name), "two listeners are called {name}");
        }
        let (listen, advertise) = (self.listen.clone(), self.advertise.clone());
        let first = ClientListener { name: None, protocol: self.protocol(), listen, advertise };
        Ok([first].into_iter().chain(self.listeners.clone()).collect())
    }

    fn http(&self, Endpoint { host, port }: &Endpoint) -> anyhow::Result<shoal_http::Config> {
        let listener = TcpListener::bind((host.as_str(), *port))
            .map_err(|why| anyhow!("cannot listen on {host}:{port} ({why}); give --http another address"))?;
        let tls = self.tls_cert.clone().map(|certificate| {
            let key = self.tls_key.clone().unwrap_or_else(|| certificate.clone());
            shoal_http::Tls::read(certificate, key, self.tls_peer_ca.clone().or(self.tls_client_ca.clone()))
        });
        Ok(shoal_http::Config {
            listener,
            data_dir: self.data_dir.clone(),
            tls: tls.transpose()?,
            brokers_take_tls: self.protocol().tls,
        })
    }
}

pub(super) fn secret() -> Option<Secret> {
    Some(secret_in(SECRET)?.accepting(secret_in(ACCEPTED_SECRET)))
}

fn secret_in(variable: &str) -> Option<Secret> {
    let words = env::var_os(variable).filter(|words| !words.is_empty())?;
    let secret = Secret::new(words.as_encoded_bytes());
    if secret.is_weak() {
        tracing::warn!("{variable} is easy to guess; make one with `openssl rand -hex 16`");
    }
    Some(secret)
}

fn trimmed(text: &str) -> Result<String, &'static str> {
    Some(text.trim().to_owned()).filter(|it| !it.is_empty()).ok_or("it is empty")
}

fn listener(text: &str) -> Result<ClientListener, &'static str> {
    const FORM: &str =
        "write it as NAME=PROTOCOL://HOST:PORT, such as outside=SSL://0.0.0.0:9095@broker7.example.com:9095";
    let (name, rest) = text.split_once('=').ok_or(FORM)?;
    let (protocol, addresses) = rest.split_once("://").ok_or(FORM)?;
    let name = name.trim().to_ascii_lowercase();
    if !(1..=32).contains(&name.len())
        || !name.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it))
    {
        return Err("a listener's name has 1 to 32 letters, digits, - or _");
    }
    let (listen, advertise) =
        addresses.split_once('@').map_or((addresses, None), |(at, told)| (at, Some(told)));
    let (protocol, listen, advertise) =
        (protocol.parse()?, endpoint(listen)?, advertise.map(endpoint).transpose()?);
    Ok(ClientListener { name: Some(name.leak()), protocol, listen, advertise })
}

fn principal(text: &str) -> Result<String, &'static str> {
    text.trim().starts_with("User:").then(|| text.trim().into()).ok_or("write it as User:NAME")
}

pub(super) fn endpoint(text: &str) -> Result<Endpoint, &'static str> {
    let parsed = text.trim().rsplit_once(':').and_then(|(host, port)| {
        let bracketed = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
        let host = bracketed.or((!host.contains([':', '/', ' '])).then_some(host))?;
        Some(Endpoint { host: host.into(), port: port.parse().ok()? }).filter(|_| !host.is_empty())
    });
    parsed.ok_or("give a host and a port, such as 10.0.0.7:9092, broker7:9092 or [::1]:9092")
}

fn decider_count(text: &str) -> Result<usize, &'static str> {
    let count = text.parse().ok().filter(|&count| shoal_base::Decider::new(0, count).is_some());
    count.ok_or("it must be 1, 2, 4, 8 or 16")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_a_host_and_a_port() {
        for (text, host) in
            [("broker7:9092", "broker7"), (" 10.0.0.7:9092", "10.0.0.7"), ("[::1]:9092", "::1")]
        {
            assert_eq!(endpoint(text), Ok(Endpoint { host: host.into(), port: 9092 }));
        }
        for wrong in ["", "9092", ":9092", "broker7", "broker7:99999", "::1:9092", "tcp://broker7:9092"] {
            assert!(endpoint(wrong).is_err(), "{wrong}");
        }
    }
}
