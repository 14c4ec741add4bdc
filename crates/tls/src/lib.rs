//! Certificates from PEM files, as settings for rustls: for clients, for the port that they call, and
//! between brokers.

mod files;
mod peers;
mod short_chains;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::SingleCertAndKey;
use rustls::{CipherSuite, ClientConfig, ConfigBuilder, ServerConfig, WantsVerifier, version};
use x509_cert::Certificate;
use x509_cert::der::Decode;

pub use files::{Authorities, Error, Identity};
pub use rustls;

use crate::peers::AnyName;
use crate::short_chains::ShortChains;

/// For a client. Without a file of authorities it trusts the system's.
pub fn for_client(authorities: Option<&Path>, identity: Option<Identity>) -> Result<ClientConfig, Error> {
    Ok(trusting(authorities.map_or_else(Authorities::of_system, Authorities::read)?, identity))
}

/// For a broker as a client of its own cluster. It trusts the system's authorities, and every certificate of its own chain.
pub fn for_own_cluster(chain: &Path) -> Result<ClientConfig, Error> {
    Ok(trusting(Authorities::of_system_and(chain)?, None))
}

/// Whether a client that trusts `authorities`, or else those of [`for_own_cluster`], would take this chain by some name.
pub fn trusts_own_chain(authorities: Option<&Path>, chain: &Path) -> bool {
    let roots = authorities.map_or_else(|| Authorities::of_system_and(chain), Authorities::read);
    let (Ok(Authorities(roots)), Ok(chain)) = (roots, files::certificates(chain)) else { return false };
    let algorithms = provider().signature_verification_algorithms.all;
    ParsedCertificate::try_from(&chain[0]).is_ok_and(|own| {
        verify_server_cert_signed_by_trust_anchor(&own, &roots, &chain[1..], UnixTime::now(), algorithms)
            .is_ok()
    })
}

fn trusting(Authorities(roots): Authorities, identity: Option<Identity>) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let builder = builder.expect("ring speaks both versions").with_root_certificates(roots);
    match identity {
        Some(identity) => builder.with_client_cert_resolver(identity.presenter()),
        None => builder.with_no_client_auth(),
    }
}

/// Whether a caller must show a certificate, and whose signature counts.
#[derive(Clone, Copy)]
pub enum Callers<'a> {
    Anyone,
    MayShow(&'a Authorities),
    MustShow(&'a Authorities),
}

/// Says which callers' certificates are good.
pub struct Judge(Arc<ShortChains>);

impl Judge {
    pub fn of(callers: Callers) -> Self {
        let signed_by = |Authorities(roots): &Authorities| {
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
        };
        let verifier = match callers {
            Callers::Anyone => Ok(WebPkiClientVerifier::no_client_auth()),
            Callers::MayShow(authorities) => signed_by(authorities).allow_unauthenticated().build(),
            Callers::MustShow(authorities) => signed_by(authorities).build(),
        };
        Self(Arc::new(ShortChains(verifier.expect("there is at least one authority"))))
    }

    /// Whether a handshake at that date would.
    pub fn takes(&self, chain: &[CertificateDer], date: UnixTime) -> bool {
        chain.split_first().is_some_and(|(own, others)| self.0.verify_client_cert(own, others, date).is_ok())
    }
}

/// The first date after this one by which another of these has expired.
pub fn next_expiry(chain: &[CertificateDer], after: UnixTime) -> Option<UnixTime> {
    let certificates = chain.iter().filter_map(|it| Certificate::from_der(it).ok());
    let last_seconds = certificates.map(|it| it.tbs_certificate().validity().not_after.to_unix_duration());
    last_seconds
        .map(|last| UnixTime::since_unix_epoch(last + Duration::from_secs(1)))
        .filter(|&it| it > after)
        .min()
}

pub fn for_client_port(identity: &Identity, callers: Callers) -> ServerConfig {
    let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    serve(builder.expect("ring speaks both versions"), identity, callers)
}

/// Both ends of a connection between brokers. These go on to prove the cluster's secret inside the
/// session, so signatures are checked only if there are `authorities`, and names never.
pub fn for_peers(identity: &Identity, authorities: Option<&Authorities>) -> (ClientConfig, ServerConfig) {
    let mut dialler = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&version::TLS13])
        .expect("ring speaks TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyName::new(authorities)))
        .with_client_cert_resolver(identity.presenter());
    // Resuming would gain a cheaper handshake on a redial; no gain was measured. It is off because the other
    // end keeps no sessions (see `serve`), and could be turned on only with that. No journal entry treats of
    // it.
    dialler.resumption = Resumption::disabled();
    let builder = ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&version::TLS13]);
    let callers = authorities.map_or(Callers::Anyone, Callers::MustShow);
    (dialler, serve(builder.expect("ring speaks TLS 1.3"), identity, callers))
}

/// A certificate's subject as Kafka writes it (RFC 2253), such as `CN=billing,O=Example`.
pub fn subject(certificate: &CertificateDer) -> Option<String> {
    let certificate = Certificate::from_der(certificate).ok()?;
    let subject = certificate.tbs_certificate().subject();
    (!subject.is_empty()).then(|| subject.to_string())
}

fn serve(
    builder: ConfigBuilder<ServerConfig, WantsVerifier>,
    identity: &Identity,
    callers: Callers,
) -> ServerConfig {
    let Judge(verifier) = Judge::of(callers);
    let mut config = builder.with_client_cert_verifier(verifier).with_cert_resolver(identity.presenter());
    // Connections last for hours, so resuming would save little, and it would outlive a certificate.
    // So it is off, and its gain, a cheaper handshake, was not measured. Turn it on only if handshakes become
    // the limit, and a session can be made to end with its certificate. No journal entry treats of it.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

/// Prefers AES-128, which takes ten rounds a block where AES-256 takes fourteen.
pub fn provider() -> Arc<CryptoProvider> {
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

impl Identity {
    fn presenter(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.certified.clone().into())
    }
}
