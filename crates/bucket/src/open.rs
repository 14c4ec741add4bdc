//! From a URL, and each cloud's usual environment variables, to a client.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use url::Url;

use crate::cloud::Cloud;
use crate::folder::Folder;
use crate::transport::Connector;
use crate::{Bucket, Kind};

const EXPECTED: &str = "s3://BUCKET/PREFIX, gs://BUCKET/PREFIX, az://CONTAINER/PREFIX, or a folder";

/// The three builders have the same methods, but no trait.
macro_rules! cloud {
    ($builder:expr, $url:expr, $path:expr, $variables:expr, $prefix:literal) => {{
        // Callers retry for themselves, and each call has its own time limit.
        let retry =
            RetryConfig { max_retries: 3, retry_timeout: Duration::from_secs(10), ..Default::default() };
        let options = ClientOptions::new().with_timeout_disabled();
        let mut builder = $builder
            .with_client_options(options)
            .with_http_connector(Connector)
            .with_retry(retry)
            .with_url($url.as_str());
        for (name, value) in $variables.into_iter().filter(|(name, _)| name.starts_with($prefix)) {
            if let Ok(key) = name.to_ascii_lowercase().parse() {
                builder = builder.with_config(key, value.trim());
            }
        }
        // A machine without certificate authorities can still reach a server that has no TLS.
        let key = |name: &str| name.parse().expect("every cloud has the client's options");
        let allows_http = builder.get_config_value(&key("allow_http")).is_some_and(|it| it != "false");
        // These say which server or account has the bucket.
        let values =
            ["endpoint", "account_name", "base_url"].map(|it| builder.get_config_value(&it.parse().ok()?));
        let without_authorities = builder.clone().with_config(key("disable_system_certificates"), "true");
        let built = builder
            .build()
            .or_else(|error| if allows_http { without_authorities.build() } else { Err(error) });
        let store = Arc::new(built.map_err(io::Error::other)?);
        let kind = Kind::Cloud(Cloud { pages: store.clone(), prefix: $path.clone() });
        (store, kind, values.into_iter().flatten().collect())
    }};
}

impl Bucket {
    /// It asks the store nothing, so it fails only on a mistake in the URL or the environment.
    pub fn open(url: &str) -> io::Result<Self> {
        let readable = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            name.into_string().ok().zip(value.into_string().ok())
        };
        Self::open_with(url, std::env::vars_os().filter_map(readable))
    }

    /// The same, with these in place of the environment.
    pub fn open_with(url: &str, variables: impl IntoIterator<Item = (String, String)>) -> io::Result<Self> {
        let (given, url) = (url.trim(), parse(url.trim())?);
        // It fails only if there is one already.
        _ = Arc::unwrap_or_clone(shoal_tls::provider()).install_default();
        let prefix = Path::from_url_path(url.path()).map_err(io::Error::other)?;
        let (store, kind, places): (Arc<dyn ObjectStore>, _, Vec<String>) =
            match (url.scheme(), url.host_str()) {
                ("file", None) => {
                    let root = Folder(url.to_file_path().map_err(|()| unexpected())?);
                    (Arc::new(LocalFileSystem::new().with_fsync(true)), Kind::Folder(root), Vec::new())
                }
                // The client panics if the answer to a bulk deletion names a key that it has not sent.
                ("s3", Some(_)) => {
                    cloud!(
                        AmazonS3Builder::new().with_disable_bulk_delete(true),
                        url,
                        prefix,
                        variables,
                        "AWS_"
                    )
                }
                ("gs", Some(_)) => {
                    cloud!(GoogleCloudStorageBuilder::new(), url, prefix, variables, "GOOGLE_")
                }
                ("az", Some(_)) => cloud!(MicrosoftAzureBuilder::new(), url, prefix, variables, "AZURE_"),
                _ => return Err(unexpected()),
            };
        let store = Arc::new(PrefixStore::new(store, prefix));
        let parts = std::iter::once(url.as_str()).chain(places.iter().map(String::as_str));
        Ok(Self {
            location: Vec::from_iter(parts.map(|it| it.trim_end_matches('/'))).join(" at "),
            store,
            kind,
            url: given.to_owned(),
        })
    }
}

fn parse(url: &str) -> io::Result<Url> {
    let parsed = match url.contains("://") {
        true => Url::parse(url).ok(),
        // A slash is missing from a URL.
        false if url.split('/').next().is_some_and(|first| first.contains(':')) => None,
        // Parsing it again resolves any `..`.
        false if !url.is_empty() => {
            Url::from_file_path(std::path::absolute(url)?).ok().and_then(|it| Url::parse(it.as_str()).ok())
        }
        false => None,
    };
    match parsed.ok_or_else(unexpected)? {
        url if url.query().is_some() || url.fragment().is_some() || url.authority().contains(['@', ':']) => {
            Err(io::Error::other(
                "an object store's URL names only the bucket and a prefix; give the endpoint and the keys in the \
                 environment, as in AWS_ENDPOINT_URL and AWS_ACCESS_KEY_ID",
            ))
        }
        url => Ok(url),
    }
}

fn unexpected() -> io::Error {
    io::Error::other(format!("an object store is {EXPECTED}"))
}
