//! `--command-config FILE`: Kafka's `client.properties`, in the words of the Java client or of librdkafka.
//!
//! Whoever names the file means its cluster and its user, so it beats the environment. A flag beats both.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::iter::{self, Peekable};
use std::str::Chars;
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use java_properties::PropertiesIter;

use crate::BYTE_ORDER_MARK;
use crate::config_file::only_one_in;

const FLAG: &str = "--command-config";
const BOOTSTRAP: &str = "SHOAL_BOOTSTRAP";
/// Java has only the first.
const NAMES_OF_BROKERS: [&str; 2] = ["bootstrap.servers", "metadata.broker.list"];
/// Those of the properties that are taken here by which a file is known to be librdkafka's.
const ONLY_OF_LIBRDKAFKA: [&str; 7] = [
    "metadata.broker.list",
    "sasl.mechanisms",
    "sasl.username",
    "sasl.password",
    "ssl.ca.location",
    "ssl.certificate.location",
    "ssl.key.location",
];

type Properties = BTreeMap<String, String>;

/// `None` unsets the variable.
type Variables = Vec<(&'static str, Option<String>)>;

/// Puts what the file says into the environment, for the parser to find.
///
/// # Safety
/// No other thread may be running.
pub unsafe fn load(arguments: &[OsString]) -> Result<()> {
    let Some(path) = only_one_in(FLAG, arguments)? else { return Ok(()) };
    let text = fs::read(&path).with_context(|| format!("cannot read {FLAG} {}", path.display()))?;
    let has_flag = arguments.iter().any(|it| it.as_encoded_bytes().starts_with(b"--bootstrap"));
    let variables = translate(&text, has_flag).with_context(|| path.display().to_string())?;
    if !has_flag
        && variables.iter().all(|it| it.0 != BOOTSTRAP)
        && let Ok(brokers) = env::var(BOOTSTRAP)
    {
        eprintln!("{} names no brokers, so those of {BOOTSTRAP} are used: {brokers}", path.display());
    }
    for (name, value) in variables {
        // SAFETY: the caller promises that this is the only thread.
        unsafe { value.map_or_else(|| env::remove_var(name), |value| env::set_var(name, value)) };
    }
    Ok(())
}

/// Takes only what is about connecting, as each of Kafka's tools takes only its own. No error quotes a password.
/// If a flag names the brokers, the file's own do not count.
fn translate(text: &[u8], has_flag: bool) -> Result<Variables> {
    let properties = read(text.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(text))?;
    ensure!(
        properties.iter().all(|(name, value)| !name.contains('\0') && !value.contains('\0')),
        "it is not text"
    );
    let get = |names: &[&str]| names.iter().find_map(|name| Some(properties.get(*name)?.trim().to_owned()));

    let brokers = brokers(&properties).or_else(|error| if has_flag { Ok(None) } else { Err(error) })?;
    let mut variables = Variables::from_iter(brokers.map(|it| (BOOTSTRAP, Some(it))));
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

/// As its own tool does. librdkafka's files are UTF-8, and have neither escapes nor continued lines.
fn read(text: &[u8]) -> Result<Properties> {
    let no_property = |number| anyhow!("line {number} is no property");
    let lines = (1..).zip(str::from_utf8(text).unwrap_or_default().lines().map(str::trim_ascii));
    let lines = lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    let pairs = Vec::from_iter(lines.map(|(number, line)| line.split_once('=').ok_or(number)));
    let has = |wanted: &str| pairs.iter().flatten().any(|(name, _)| name.trim_ascii() == wanted);
    if ONLY_OF_LIBRDKAFKA.into_iter().any(has) && !has("sasl.jaas.config") {
        let owned = |(name, value): (&str, &str)| (name.trim_ascii().to_owned(), value.to_owned());
        return pairs.into_iter().map(|it| it.map(owned).map_err(no_property)).collect();
    }
    let mut properties = Properties::new();
    let read = PropertiesIter::new(text).read_into(|name, value| _ = properties.insert(name, value));
    read.map(|()| properties).map_err(|it| no_property(it.line_number().unwrap_or(1)))
}

/// A file that tries to name its brokers and fails is refused, since the command would go to another cluster.
fn brokers(properties: &Properties) -> Result<Option<String>> {
    let named = NAMES_OF_BROKERS.iter().filter_map(|name| properties.get(*name));
    let mut named = BTreeSet::from_iter(named.map(|it| it.trim()));
    ensure!(named.len() < 2, "its bootstrap.servers and metadata.broker.list differ");
    ensure!(!named.contains(""), "its list of brokers is empty");
    let is_near = |(name, value): &(&String, &String)| {
        // A word such as `export` before it puts the name into the value.
        let line = format!("{name} {}", value.split('=').next().unwrap_or_default());
        let is_meant = |word: &str| {
            let letters = String::from_iter(word.chars().filter(char::is_ascii_alphabetic)).to_lowercase();
            ["bootstrapserver", "brokerlist"].iter().any(|it| letters.contains(it))
                || ["bootstrapservers", "metadatabrokerlist"]
                    .iter()
                    .any(|it| strsim::damerau_levenshtein(it, &letters) <= 3)
                || ["bootstrap", "brokers", "servers"].contains(&&*letters)
        };
        let is_address = |it: &str| {
            it.trim()
                .rsplit_once(':')
                .is_some_and(|(host, port)| !host.contains('/') && port.parse::<u16>().is_ok())
        };
        let is_of_a_login = name.starts_with("sasl.") || name.starts_with("ssl.");
        !is_of_a_login && value.split(',').all(is_address)
            || is_meant(name)
            || value.contains('=') && is_meant(&line)
    };
    if let Some((name, _)) = properties.iter().find(is_near).filter(|_| named.is_empty()) {
        bail!("{name:?} names no brokers; write bootstrap.servers=HOST:PORT, or give --bootstrap");
    }
    Ok(named.pop_first().map(String::from))
}

/// Of `MODULE required name="value" name = 'value';`.
fn jaas_option(config: &str, name: &str) -> Option<String> {
    let words = jaas_words(config)?;
    words.get(2..)?.chunks_exact(2).rfind(|option| option[0] == name).map(|option| option[1].clone())
}

/// As Java's `StreamTokenizer` cuts them, without the signs between them. `None` if a quote stays open.
fn jaas_words(config: &str) -> Option<Vec<String>> {
    let is_between = |it: &char| it.is_ascii_whitespace() || matches!(it, '=' | ';');
    let (mut rest, mut words) = (config.chars().peekable(), Vec::new());
    while let Some(first) = rest.find(|it| !is_between(it)) {
        if !matches!(first, '"' | '\'') {
            words.push(
                iter::once(first).chain(iter::from_fn(|| rest.next_if(|it| !is_between(it)))).collect(),
            );
            continue;
        }
        let mut word = String::new();
        while rest.next_if_eq(&first).is_none() {
            word.push(match rest.next()? {
                '\\' => unescaped(&mut rest)?,
                plain => plain,
            });
        }
        words.push(word);
    }
    Some(words)
}

fn unescaped(rest: &mut Peekable<Chars>) -> Option<char> {
    Some(match rest.next()? {
        first @ '0'..='7' => {
            let more =
                iter::from_fn(|| rest.next_if(|it| it.is_digit(8))).take(if first <= '3' { 2 } else { 1 });
            u8::from_str_radix(&String::from_iter(iter::once(first).chain(more)), 8).ok()?.into()
        }
        other => "abfnrtv".find(other).map_or(other, |at| b"\x07\x08\x0c\n\r\t\x0b"[at].into()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set_by(text: &str) -> String {
        let set = translate(text.as_bytes(), false).unwrap().into_iter();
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
    fn a_file_that_means_to_name_its_brokers_leads_to_them_or_is_refused() {
        let with_protocol = |line| format!("{line}\r\nsecurity.protocol=plaintext\r\n");
        for line in [
            "metadata.broker.list=a:1",
            "\u{feff}bootstrap.servers=a:1",
            "\u{feff}# c\n bootstrap.servers : a:1 ",
        ] {
            assert_eq!(set_by(&with_protocol(line)), "BOOTSTRAP=a:1", "{line}");
        }
        let near = "Bootstrap.Servers=a:1|bootstrap.servers\u{a0}=a:1|\u{a0}bootstrap.servers=a:1|bootstrap.server=a:1|\
                    BOOTSTRAP_SERVERS=a:1|export BOOTSTRAP_SERVERS=a:1|kafka.bootstrap.servers=a:1|broker.list=a:1|\
                    boostrap.servers=a|bootstrap.controllers=a:1,b:2|\
                    bootstrap.servers=|bootstrap.servers=a:1\nmetadata.broker.list=b:1";
        near.split('|')
            .for_each(|it| assert!(translate(with_protocol(it).as_bytes(), false).is_err(), "{it}"));
        assert_eq!(set_by(&with_protocol("metadata.recovery.rebootstrap.trigger.ms=1")), "");
    }

    #[test]
    fn a_password_is_what_the_files_own_client_takes_it_for() {
        for (lines, password) in [
            ("sasl.username=ann\nsasl.password=pässwört", "pässwört"),
            ("sasl.password=back\\slash\\u12\\\nsasl.username=ann", "back\\slash\\u12\\"),
            (r"sasl.jaas.config=M required username=ann password='it\\'s\\\\\\101\\t$';", "it's\\A\t$"),
        ] {
            let set = set_by(&format!("security.protocol=sasl_plaintext\nsasl.mechanism=PLAIN\n{lines}"));
            assert_eq!(set, format!("MECHANISM=PLAIN USER=ann PASSWORD={password}"));
        }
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
            ("sasl.jaas.config=secret\\u12", "line 1"),
            ("sasl.password=a\nsecret", "line 2"),
        ] {
            let refusal = format!("{:#}", translate(text.as_bytes(), false).unwrap_err());
            assert!(refusal.contains(reason) && !refusal.contains("secret"), "{refusal}");
        }
    }
}
