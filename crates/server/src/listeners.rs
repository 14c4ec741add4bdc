//! The ways in for clients. Each listener has its own address and security, and its clients are told the other
//! brokers' listeners of the same name.

use std::net::IpAddr;
use std::str::FromStr;

use shoal_metadata::Endpoint;

use crate::net::Port;
use crate::{Config, Error, names};

/// Kafka's security protocols.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protocol {
    pub tls: bool,
    pub sasl: bool,
}

impl FromStr for Protocol {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim().to_ascii_uppercase().as_str() {
            "PLAINTEXT" => Ok(Self { tls: false, sasl: false }),
            "SSL" => Ok(Self { tls: true, sasl: false }),
            "SASL_PLAINTEXT" => Ok(Self { tls: false, sasl: true }),
            "SASL_SSL" => Ok(Self { tls: true, sasl: true }),
            _ => Err("a protocol is PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientListener {
    /// `None` for `--listen`. Every request bears its listener's name, which therefore lasts as long as the process.
    pub name: Option<&'static str>,
    pub protocol: Protocol,
    pub listen: Endpoint,
    /// Where its clients are told to connect, if not to `listen`.
    pub advertise: Option<Endpoint>,
}

/// What a connection takes from its listener.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    pub listener: Option<&'static str>,
    pub tls: bool,
    /// A client must log in or show a certificate. Otherwise it is `User:ANONYMOUS`.
    pub demands_identity: bool,
}

impl Terms {
    pub fn flag(self) -> &'static str {
        if self.listener.is_some() { "--listener" } else { "--listen" }
    }
}

impl ClientListener {
    /// Also gives the address that its clients are told.
    pub(crate) fn bind(&self, config: &Config) -> Result<((Port, Terms), Endpoint), Error> {
        let Protocol { tls, sasl } = self.protocol;
        let terms =
            Terms { listener: self.name, tls, demands_identity: sasl || tls && config.takes_certificates() };
        let address = names::resolve(&self.listen);
        let floating = config.floating_ip.as_ref().filter(|_| self.name.is_none());
        if tls && config.tls.is_none() {
            return Err(Error::ListenerLacks(address, "--tls-cert"));
        }
        if sasl && !config.sasl {
            return Err(Error::ListenerLacks(address, "--sasl"));
        }
        if floating.is_some() && address.ip().is_unspecified() {
            return Err(crate::floating::Error::ListensEverywhere(address).into());
        }
        if self.advertise.is_none() && address.ip().is_unspecified() {
            let remedy = if self.name.is_some() { "that --listener an @HOST:PORT," } else { "--advertise" };
            return Err(Error::Unreachable(address, remedy));
        }
        if let Some(Endpoint { host, port }) = &self.advertise
            && (*port == 0 || host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified()))
        {
            return Err(Error::BadlyAdvertised(format!("{host}:{port}")));
        }
        let port = Port::bind(address).map_err(Error::port(terms.flag(), address))?;
        match (config.sasl || config.takes_certificates(), terms.demands_identity, tls) {
            _ if address.ip().is_loopback() => {}
            (false, ..) => tracing::warn!(
                "clients are NOT AUTHENTICATED: whoever reaches {address} can read, write and delete everything; see --sasl"
            ),
            (true, false, _) => tracing::warn!(
                "clients at {address} are NOT AUTHENTICATED: they have the rights of User:ANONYMOUS and of User:*"
            ),
            (true, true, false) => {
                tracing::warn!("clients' traffic to {address} is NOT encrypted; see --tls-cert")
            }
            (true, true, true) => {}
        }
        // Clients are given a name as it was written, and look it up themselves.
        let host = floating.map_or_else(|| self.listen.host.clone(), |it| it.ip.to_string());
        let as_bound = Endpoint { host, port: port.address.port() };
        Ok(((port, terms), self.advertise.clone().unwrap_or(as_bound)))
    }
}

/// The kernel lets two sockets bind one port, and would object only once the broker has joined and both listen.
pub(crate) fn refuse_shared_ports<'a>(ports: impl Iterator<Item = &'a Port>) -> Result<(), Error> {
    let addresses = Vec::from_iter(ports.map(|port| port.address));
    for (index, a) in addresses.iter().enumerate() {
        let mut rivals =
            addresses[..index].iter().filter(|b| b.port() == a.port() && b.is_ipv4() == a.is_ipv4());
        if rivals.any(|b| a.ip() == b.ip() || a.ip().is_unspecified() || b.ip().is_unspecified()) {
            return Err(Error::SharedPort(*a));
        }
    }
    Ok(())
}
