//! HTTPS from inside a pod: to the API server as the pod's service account, and to a broker's pod.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result};
use serde_json::Value;
use ureq::Agent;
use ureq::config::Config;
use ureq::http::{Method, Request, StatusCode, Uri};
use ureq::tls::{PemItem, TlsConfig, parse_pem};
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

const ACCOUNT: &str = "/var/run/secrets/kubernetes.io/serviceaccount";
const PATIENCE_WITH_API_SERVER: Duration = Duration::from_secs(10);
const PATIENCE_WITH_BROKER: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("the API server answers {status}: {message}")]
pub struct Refusal {
    status: StatusCode,
    message: String,
}

pub fn is_not_found(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Refusal| it.status == StatusCode::NOT_FOUND)
}

#[derive(Clone)]
pub struct Api {
    agent: Agent,
    server: SocketAddr,
    pub namespace: String,
}

impl Api {
    pub fn of_this_pod() -> Result<Self> {
        let variable =
            |name| env::var(name).with_context(|| format!("{name} is not set; this runs only in a pod"));
        let server = SocketAddr::new(
            variable("KUBERNETES_SERVICE_HOST")?.parse()?,
            variable("KUBERNETES_SERVICE_PORT")?.parse()?,
        );
        let agent = trusting(&Path::new(ACCOUNT).join("ca.crt"), PATIENCE_WITH_API_SERVER)?.new_agent();
        Ok(Self { agent, server, namespace: of_the_account("namespace")? })
    }

    pub fn get(&self, path: &str) -> Result<Value> {
        self.call(Method::GET, path, "application/json", String::new())
    }

    pub fn stateful_set(&self, name: &str) -> Result<Value> {
        self.get(&format!("/apis/apps/v1/namespaces/{}/statefulsets/{name}", self.namespace))
    }

    pub fn post(&self, path: &str, object: &Value) -> Result<()> {
        self.call(Method::POST, path, "application/json", object.to_string()).map(drop)
    }

    pub fn patch(&self, path: &str, change: &Value) -> Result<()> {
        self.call(Method::PATCH, path, "application/merge-patch+json", change.to_string()).map(drop)
    }

    fn call(&self, method: Method, path: &str, kind: &str, body: String) -> Result<Value> {
        let request = Request::builder()
            .method(method)
            .uri(format!("https://{}{path}", self.server))
            // The kubelet replaces the token before it expires.
            .header("authorization", format!("Bearer {}", of_the_account("token")?))
            .header("content-type", kind);
        let mut response = self.agent.run(request.body(body)?).context("cannot reach the API server")?;
        let answer: Value = serde_json::from_reader(response.body_mut().as_reader())
            .with_context(|| format!("the API server answers {} without JSON", response.status()))?;
        match response.status() {
            status if status.is_success() => Ok(answer),
            status => {
                Err(Refusal { status, message: answer["message"].as_str().unwrap_or("").into() }.into())
            }
        }
    }
}

/// Asks at the pod's address, since its name may still lead to an address that another broker has now.
/// `name` is only what the certificate must have.
pub fn ask_pod(name: &str, address: SocketAddr, path: &str, authorities: &Path) -> Result<(bool, String)> {
    let config = trusting(authorities, PATIENCE_WITH_BROKER)?;
    let agent = Agent::with_parts(config, DefaultConnector::new(), At(address));
    let mut response = agent.get(format!("https://{name}:{}{path}", address.port())).call()?;
    Ok((response.status().is_success(), response.body_mut().read_to_string()?.trim().to_owned()))
}

#[derive(Debug)]
struct At(SocketAddr);

impl Resolver for At {
    fn resolve(&self, _: &Uri, _: &Config, _: NextTimeout) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let mut addresses = self.empty();
        addresses.push(self.0);
        Ok(addresses)
    }
}

fn of_the_account(name: &str) -> Result<String> {
    let text = fs::read_to_string(Path::new(ACCOUNT).join(name));
    Ok(text.with_context(|| format!("cannot read {ACCOUNT}/{name}"))?.trim().to_owned())
}

fn trusting(authorities: &Path, patience: Duration) -> Result<Config> {
    let pem = fs::read(authorities).with_context(|| format!("cannot read {}", authorities.display()))?;
    let mut roots = Vec::new();
    for item in parse_pem(&pem) {
        if let PemItem::Certificate(certificate) = item? {
            roots.push(certificate);
        }
    }
    let tls = TlsConfig::builder().root_certs(roots.into());
    let tls = tls.unversioned_rustls_crypto_provider(shoal_tls::provider()).build();
    let config = Agent::config_builder().tls_config(tls).timeout_global(Some(patience));
    Ok(config.proxy(None).http_status_as_error(false).build())
}
