//! `--command-config FILE`: Kafka's `client.properties`, in the words of the Java client or of librdkafka.
//!
//! Whoever names the file means its cluster and its user, so it beats the environment. A flag beats both.

use std::collections::HashMap;
use std::ffi::OsString;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use java_properties::PropertiesIter;

use crate::config_file::only_one_in;

const FLAG: &str = "--command-config";

/// `None` unsets the variable.
type Variables = Vec<(&'static str, Option<String>)>;

/// Puts what the file says into the environment, for the parser to find.
///
/// # Safety
/// No other thread may be running.
pub unsafe fn load(arguments: &[OsString]) -> Result<()> {
    let Some(path) = only_one_in(FLAG, arguments)? else { return Ok(()) };
    let text = fs::read(&path).with_context(|| format!("cannot read {FLAG} {}", path.display()))?;
    for (name, value) in translate(&text).with_context(|| path.display().to_string())? {
        // SAFETY: the caller promises that this is the only thread.
        unsafe { value.map_or_else(|| env::remove_var(name), |value| env::set_var(name, value)) };
    }
    Ok(())
}

/// Takes only what is about connecting, as each of Kafka's tools takes only its own. No error quotes a password.
fn translate(text: &[u8]) -> Result<Variables> {
    let mut properties = HashMap::new();
    let read = PropertiesIter::new(text).read_into(|name, value| _ = properties.insert(name, value));
    read.map_err(|it| anyhow::anyhow!("line {} is no property", it.line_number().unwrap_or(1)))?;
    ensure!(properties.values().all(|it| !it.contains('\0')), "it is not text");
    let get = |names: &[&str]| names.iter().find_map(|name| Some(properties.get(*name)?.trim().to_owned()));

    let mut variables =
        Variables::from_iter(get(&["bootstrap.servers"]).map(|it| ("SHOAL_BOOTSTRAP", Some(it))));
    let (tls, sasl) = match get(&["security.protocol"]).map(|it| it.to_uppercase()).as_deref() {
        None => {
            let is_idle = |name: &String| name.starts_with("sasl.") || name.starts_with("ssl.");
            ensure!(!properties.keys().any(is_idle), "its ssl and sasl properties need a security.protocol");
            ensure!(!variables.is_empty(), "it has neither bootstrap.servers nor security.protocol");
            return Ok(variables);
        }
        Some("PLAINTEXT") => (false, false),
        Some("SSL") => (true, false),
        Some("SASL_PLAINTEXT") => (false, true),
        Some("SASL_SSL") => (true, true),
        Some(_) => bail!("security.protocol must be PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL"),
    };

    let pem = |store: &str, librdkafkas: &str| {
        let Some(file) = get(&[&format!("ssl.{store}.location")]).filter(|_| tls) else {
            return Ok(get(&[librdkafkas]).filter(|_| tls));
        };
        ensure!(
            get(&[&format!("ssl.{store}.type")]).is_some_and(|it| it.eq_ignore_ascii_case("PEM")),
            "only ssl.{store}.type=PEM can be read; `openssl pkcs12 -nodes` converts a PKCS12 file, and `keytool \
             -importkeystore` makes one of a JKS"
        );
        Ok(Some(file))
    };
    for inline in ["ssl.truststore.certificates", "ssl.keystore.key", "ssl.ca.pem", "ssl.key.pem"] {
        ensure!(
            !tls || get(&[inline]).is_none(),
            "{inline} cannot be read; put it into a PEM file, and name that"
        );
    }
    variables.extend([
        ("SHOAL_TLS", tls.then(|| "true".into())),
        ("SHOAL_TLS_CA", pem("truststore", "ssl.ca.location")?),
        ("SHOAL_CLIENT_CERT", pem("keystore", "ssl.certificate.location")?),
        ("SHOAL_CLIENT_KEY", get(&["ssl.key.location"]).filter(|_| tls)),
    ]);
    if !sasl {
        variables.push(("SHOAL_USER", None));
        return Ok(variables);
    }

    let mechanism = get(&["sasl.mechanism", "sasl.mechanisms"]).context("it needs a sasl.mechanism")?;
    crate::connect::mechanism(&mechanism).context("sasl.mechanism")?;
    let jaas = get(&["sasl.jaas.config"]).unwrap_or_default();
    let credential = |name: &str| {
        let found = get(&[&format!("sasl.{name}")]).or_else(|| jaas_option(&jaas, name));
        found.with_context(|| format!("it needs a {name}, in sasl.jaas.config or as sasl.{name}")).map(Some)
    };
    variables.extend([
        ("SHOAL_MECHANISM", Some(mechanism)),
        ("SHOAL_USER", credential("username")?),
        ("SHOAL_PASSWORD", credential("password")?),
    ]);
    Ok(variables)
}

/// Of `MODULE required name="value" name = 'value';`, which is quoted nearly as a shell's line is.
fn jaas_option(config: &str, name: &str) -> Option<String> {
    let words = shlex::split(config.trim_end_matches(';'))?;
    let mut words = words.iter().skip(2).map(String::as_str);
    while let Some(word) = words.next() {
        let (key, value) = word.split_once('=').or_else(|| Some((word, words.next()?.strip_prefix('=')?)))?;
        let value = if value.is_empty() { words.next()? } else { value };
        if key == name {
            return Some(value.to_owned());
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set_by(text: &str) -> String {
        let set = translate(text.as_bytes()).unwrap().into_iter();
        Vec::from_iter(set.filter_map(|(name, value)| Some(format!("{}={}", &name[6..], value?)))).join(" ")
    }

    #[test]
    fn the_words_of_java_and_of_librdkafka_mean_the_same() {
        let expected = "BOOTSTRAP=a:1 TLS=true TLS_CA=ca.crt MECHANISM=PLAIN USER=ann PASSWORD=p;=# \"w";
        let java = r#"
            bootstrap.servers = a:1
            acks: all
            security.protocol=SASL_SSL
            ssl.truststore.type=PEM
            ssl.truststore.location=ca.crt
            sasl.mechanism=PLAIN
            sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required \
                username = 'ann' \
                password="p;=# \\"w";"#;
        assert_eq!(set_by(java), expected);
        let librdkafka = "bootstrap.servers=a:1\nsecurity.protocol=sasl_ssl\nssl.ca.location=ca.crt\n\
                          sasl.mechanisms=PLAIN\nsasl.username=ann\nsasl.password=p;=# \"w";
        assert_eq!(set_by(librdkafka), expected);
    }

    #[test]
    fn what_cannot_be_followed_is_refused_without_a_password_in_the_reason() {
        for (text, reason) in [
            ("security.protocol=SSL\nssl.truststore.location=a.jks", "ssl.truststore.type=PEM"),
            ("security.protocol=SSL\nssl.keystore.key=secret", "PEM file"),
            ("security.protocol=SASL_SSL\nsasl.mechanism=GSSAPI", "use SCRAM-SHA-256"),
            (
                "security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\nsasl.jaas.config=M required password=\"secret",
                "username",
            ),
            ("sasl.password=secret", "security.protocol"),
            ("SHOAL_PASSWORD=secret", "neither"),
            ("sasl.password=secret\\u12", "line 1"),
        ] {
            let refusal = format!("{:#}", translate(text.as_bytes()).unwrap_err());
            assert!(refusal.contains(reason) && !refusal.contains("secret"), "{refusal}");
        }
    }
}
