//! `shoal mirror`, `shoal backup` and `shoal restore`. The guides' commands are run as they are written.

mod backup;
mod from_kafka;
mod old_clusters;
mod standby;

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use shoal_auth::{Hash, Password};
use shoal_client::{Login, Mechanism, Security};
use shoal_local_cluster::{Locks, Process};

use crate::documents::{bash, repository};
use crate::foreign;
use crate::harness::{Expect, Folder, eventually};

const PASSWORD: &str = "shoal-password";

fn with_logins(mut locks: Locks) -> Locks {
    locks.environment.extend([("SHOAL_SASL", "true".into()), ("SHOAL_ADMIN_PASSWORD", PASSWORD.into())]);
    let login = Some(Login::new(Mechanism::Scram(Hash::Sha256), "admin", Password::new(PASSWORD)));
    Locks { client: Security { login, ..locks.client }, ..locks }
}

/// A document's blocks of shell, which a test takes in order.
struct Guide(VecDeque<String>);

impl Guide {
    fn read(document: &str, replacements: &[(&str, &str)]) -> Self {
        let text = fs::read_to_string(repository().join(document)).unwrap();
        let text = replacements.iter().fold(text, |text, (from, to)| text.replace(from, to));
        Self(text.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap().to_owned()).collect())
    }

    fn next(&mut self, expected: &str) -> String {
        let block = self.0.pop_front().unwrap_or_default();
        assert!(block.contains(expected), "the guide goes on with {block:?}, and not with {expected:?}");
        block
    }

    fn end(self) {
        assert!(self.0.is_empty(), "these were not run: {:?}", self.0);
    }
}

/// A shell in which some variables are set.
struct Terminal {
    folder: Folder,
    exports: String,
}

impl Terminal {
    fn new(exports: impl Into<String>) -> Self {
        Self { folder: Folder::new(), exports: exports.into() }
    }

    /// The last command takes the shell's place, so that killing the process kills that.
    fn start(&self, script: &str) -> Process {
        let name = format!("command-{}", fs::read_dir(self.folder.join("")).unwrap().count());
        let (before, last) = script.trim().rsplit_once('\n').unwrap_or(("", script));
        let exec = if last.starts_with("shoal ") && !last.contains(['|', '&', ';']) { "exec" } else { "" };
        self.folder.start(
            &name,
            bash(&self.folder).arg(format!("set -eo pipefail\n{}\n{before}\n{exec} {last}", self.exports)),
        )
    }

    fn run(&self, script: &str) -> String {
        self.start(script).succeeds()
    }

    #[track_caller]
    fn says(&self, script: &str, words: &str) {
        has(&self.run(script), words);
    }

    #[track_caller]
    fn refuses(&self, script: &str, words: &str) {
        has(&self.start(script).fails(), words);
    }

    fn await_words(&self, script: &str, words: &str) {
        eventually(words, || self.run(&format!("{{ {script}; }} || true")).contains(words));
    }
}

#[track_caller]
fn has(output: &str, words: &str) {
    assert!(output.contains(words), "{words:?} is not in:\n{output}");
}

/// One role of `java/Mover.java`.
struct Application {
    process: Process,
    stop: PathBuf,
}

impl Application {
    fn command(bootstrap: &str, (user, password): (&str, &str), role: &str) -> Command {
        let mut java = foreign::java("java-client");
        java.arg(foreign::source("java/Mover.java")).args([bootstrap, user, password, role]);
        java
    }

    /// Its name begins with its role. It is paused while the folder has a file called `pause`.
    fn start(folder: &Folder, name: &str, bootstrap: &str) -> Self {
        let stop = folder.join(&format!("stop-{name}"));
        let mut java =
            Self::command(bootstrap, ("billing", "billing-password"), name.split('-').next().unwrap());
        Self { process: folder.start(name, java.arg(&stop).arg(folder.join("pause"))), stop }
    }

    /// Each is a topic, a partition, an offset and a value.
    fn told(&self, verb: &str) -> Vec<String> {
        let (output, prefix) = (self.process.output(), format!("@{verb} "));
        let whole = output.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
        whole.filter_map(|line| line.strip_prefix(&prefix)).map(str::to_owned).collect()
    }

    fn await_more(&mut self, verb: &str, count: usize) {
        let wanted = self.told(verb).len() + count;
        eventually(verb, || self.process.exit_status().is_some() || self.told(verb).len() >= wanted);
        assert!(self.told(verb).len() >= wanted, "it has ended:\n{}", self.process.output());
    }

    fn stop(&mut self) {
        fs::write(&self.stop, "").unwrap();
        self.process.succeeds();
    }
}

#[track_caller]
fn assert_same_records(mut written: Vec<String>, mut read: Vec<String>) {
    written.sort();
    read.sort();
    let first = written.iter().zip(&read).find(|(written, read)| written != read);
    assert!(
        written == read,
        "{} were written and {} read; the first to differ: {first:?}",
        written.len(),
        read.len()
    );
}
