//! A certificate authority for one test.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType, IsCa, KeyPair};
use shoal_client::Security;
use shoal_local_cluster::{Locks, private_address};
use shoal_tls::Identity;

use crate::harness::Folder;

pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    /// Its own certificate.
    pub file: PathBuf,
}

impl Authority {
    pub fn new(folder: &Folder, name: &str) -> Self {
        let mut params = params(name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        let file = folder.join(&format!("{name}.crt"));
        fs::write(&file, issuer.pem()).unwrap();
        Self { issuer, file }
    }

    /// A file with a key and a certificate for `CN=name,O=Freight`, at the address of this process's brokers.
    pub fn issue(&self, name: &str) -> PathBuf {
        let (key, file) = (KeyPair::generate().unwrap(), self.file.with_file_name(format!("{name}.pem")));
        let certificate = params(name).signed_by(&key, &self.issuer).unwrap();
        fs::write(&file, key.serialize_pem() + &certificate.pem()).unwrap();
        file
    }

    /// A client that believes this authority.
    pub fn client(&self, showing: Option<&Path>) -> Security {
        let identity = showing.map(|file| Identity::read(file, file).unwrap());
        Security {
            tls: Some(Arc::new(shoal_tls::for_client(Some(&self.file), identity).unwrap())),
            login: None,
        }
    }

    /// TLS, and nothing else.
    pub fn locks(&self) -> Locks {
        Locks {
            environment: vec![("SHOAL_TLS_CERT", self.issue("broker").into())],
            client: self.client(None),
        }
    }
}

fn params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::new([private_address(0).ip().to_string()]).unwrap();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::OrganizationName, "Freight");
    params.distinguished_name.push(DnType::CommonName, name);
    params
}
