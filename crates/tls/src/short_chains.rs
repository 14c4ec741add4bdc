//! Refuses a caller's long chain of certificates unread. The search for a path through a chain tries its certificates in
//! every order, so a stranger could make one handshake take seconds.

use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// Besides the caller's own. A real chain has one or two, and perhaps the authority's.
const MOST_CERTIFICATES: usize = 4;

#[derive(Debug)]
pub struct ShortChains(pub Arc<dyn ClientCertVerifier>);

impl ClientCertVerifier for ShortChains {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        if chain.len() > MOST_CERTIFICATES {
            return Err(Error::General(format!(
                "it showed over {MOST_CERTIFICATES} certificates besides its own"
            )));
        }
        self.0.verify_client_cert(own, chain, now)
    }

    fn offer_client_auth(&self) -> bool {
        self.0.offer_client_auth()
    }

    fn client_auth_mandatory(&self) -> bool {
        self.0.client_auth_mandatory()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rustls::server::WebPkiClientVerifier;

    use super::*;

    #[test]
    fn a_long_chain_is_refused_before_it_is_searched() {
        // This verifier panics if it is asked about any certificate.
        let verifier = ShortChains(WebPkiClientVerifier::no_client_auth());
        let chain = vec![CertificateDer::from(vec![0]); MOST_CERTIFICATES + 2];
        assert!(verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).is_err());
    }
}
