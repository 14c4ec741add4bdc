//! `--config FILE`: settings as `SHOAL_NAME=value` lines. That is also what systemd, Docker and a shell
//! read, so one file serves them all. A flag beats the environment, and the environment beats the file.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::PathBuf;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};

const VARIABLE: &str = "SHOAL_CONFIG";

/// These have no flag, since anyone on the machine can read a command line.
const SECRETS: [&str; 5] = [
    "SHOAL_CLUSTER_SECRET",
    "SHOAL_ACCEPTED_SECRET",
    "SHOAL_ADMIN_PASSWORD",
    "SHOAL_PASSWORD",
    "SHOAL_FROM_PASSWORD",
];

/// How the variables begin that libraries read, for object stores and for the system's authorities.
const OF_LIBRARIES: [&str; 4] = ["AWS_", "GOOGLE_", "AZURE_", "SSL_CERT_"];

/// Adds the file's settings to the environment, for the parser to find.
///
/// # Safety
/// No other thread may be running.
pub unsafe fn load(command: &clap::Command, arguments: &[OsString]) -> Result<()> {
    let Some(path) = only_one_in("--config", arguments)?.or_else(|| env::var_os(VARIABLE).map(Into::into))
    else {
        return Ok(());
    };
    let text = fs::read_to_string(&path).with_context(|| match path.to_string_lossy() {
        typed if typed.contains('=') => format!("--config {typed} is no config of a topic, and no file"),
        typed => format!("cannot read --config {typed}"),
    })?;
    let settings = parse(&text, &names(command)).with_context(|| path.display().to_string())?;
    // Backwards, so that the last line about a setting is the one that counts.
    for (name, value) in settings.into_iter().rev().filter(|(name, _)| env::var_os(name).is_none()) {
        // SAFETY: the caller promises that this is the only thread.
        unsafe { env::set_var(name, value) };
    }
    Ok(())
}

pub fn only_one_in(flag: &str, arguments: &[OsString]) -> Result<Option<PathBuf>> {
    let mut arguments = arguments.iter().cloned();
    let mut named = BTreeSet::from_iter(std::iter::from_fn(|| named_in(flag, &mut arguments)));
    ensure!(named.len() <= 1, "only one {flag} is read; put all settings into one file");
    Ok(named.pop_first())
}

fn named_in(flag: &str, mut arguments: impl Iterator<Item = OsString>) -> Option<PathBuf> {
    while let Some(argument) = arguments.next() {
        match argument.to_str().and_then(|text| text.strip_prefix(flag)) {
            Some("") => return arguments.next().map(Into::into),
            Some(rest) if rest.starts_with('=') => return Some(rest[1..].into()),
            _ => {}
        }
    }
    None
}

fn names(command: &clap::Command) -> BTreeSet<&str> {
    let own = command.get_arguments().filter_map(|argument| argument.get_env()?.to_str());
    own.chain(command.get_subcommands().flat_map(names)).chain(SECRETS).collect()
}

/// No error quotes a value, which may be a secret.
fn parse<'a>(text: &'a str, known: &BTreeSet<&str>) -> Result<Vec<(&'a str, &'a str)>> {
    let lines = (1..)
        .zip(text.lines().flat_map(|line| line.split('\r')).map(str::trim))
        .filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    let setting = |(number, line): (u32, &'a str)| {
        let sides = line.split_once('=').map(|(name, value)| (name.trim(), value.trim()));
        let is_a_librarys = |name: &str| OF_LIBRARIES.iter().any(|start| name.starts_with(start));
        match sides
            .filter(|(name, _)| (name.starts_with("SHOAL_") || is_a_librarys(name)) && !line.contains('\0'))
        {
            Some((VARIABLE, _)) => {
                bail!("line {number}: a file cannot name another; put all settings into one")
            }
            Some((name, value)) if known.contains(name) || is_a_librarys(name) => Ok((name, unquoted(value))),
            Some((name, _)) => {
                bail!("line {number}: there is no setting {name}; `shoal broker --help` names them")
            }
            None => bail!("line {number}: write it as SHOAL_NAME=value"),
        }
    };
    lines.map(setting).collect()
}

fn unquoted(value: &str) -> &str {
    ['"', '\''].into_iter().find_map(|quote| value.strip_prefix(quote)?.strip_suffix(quote)).unwrap_or(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_file_is_refused_however_it_is_named() {
        assert!(parse("SHOAL_CONFIG=b.env", &[VARIABLE].into()).is_err());
        let arguments = ["--config", "a.env", "broker", "--config=b.env"].map(OsString::from);
        assert!(only_one_in("--config", &arguments).is_err());
        assert_eq!(only_one_in("--config", &arguments[..3]).unwrap(), Some("a.env".into()));
    }
}
