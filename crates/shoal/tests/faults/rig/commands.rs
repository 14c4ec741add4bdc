//! The `shoal` command, as an operator would run it.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use shoal_status::Status;

use super::cluster::client_address;
use super::{Broker, Cluster, wait_for};

impl Cluster {
    /// Runs a command that must succeed, and returns what it printed. No word may hold a space.
    pub fn run(&self, broker: Broker, line: &str) -> String {
        let output = self.shoal(broker, &line.split(' ').collect::<Vec<_>>());
        assert!(output.status.success(), "shoal {line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Writes each value as its own key, and returns once all are acknowledged.
    pub fn produce(&self, broker: Broker, topic: &str, values: &[String]) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_shoal"));
        command.args(["produce", topic, "-s", ":", "--bootstrap", &client_address(broker)]);
        let mut producer = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let lines: String = values.iter().map(|value| format!("{value}:{value}\n")).collect();
        producer.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
        assert!(producer.wait().unwrap().success());
    }

    /// Every value of the topic, sorted.
    pub fn consume(&self, broker: Broker, topic: &str) -> Vec<String> {
        sorted_lines(&self.run(broker, &format!("consume {topic}")))
    }

    /// Waits until `shoal status` says all of this, and returns all that it says.
    pub fn await_status(&self, broker: Broker, phrases: &[&str]) -> String {
        wait_for(&format!("the status says {phrases:?}"), || {
            let status = String::from_utf8(self.shoal(broker, &["status"]).stdout).unwrap();
            phrases.iter().all(|phrase| status.contains(phrase)).then_some(status)
        })
    }

    /// The values in the broker's files of committed records, sorted, as `shoal losses read` prints them.
    pub fn read_set_aside(&self, broker: Broker) -> Vec<String> {
        let files = fs::read_dir(self.disk(broker).data().join("logs")).unwrap().map(|it| it.unwrap().path());
        let committed = files.filter(|path| path.extension().is_some_and(|it| it == "committed"));
        let read = committed.map(|path| self.run(broker, &format!("losses read {}", path.display())));
        sorted_lines(&read.collect::<String>())
    }
}

fn sorted_lines(text: &str) -> Vec<String> {
    let mut lines: Vec<_> = text.lines().map(str::to_owned).collect();
    lines.sort();
    lines
}

/// So many values, in sorted order.
pub fn values(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{prefix}{number:05}")).collect()
}

/// How restarted brokers come to go on without an absent one.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Setting,
    /// Under the defaults.
    Command,
}

impl Way {
    pub fn prepare(self, cluster: &Cluster) {
        if self == Self::Setting {
            cluster.run(0, "settings set auto.gone.after.ms=3000");
        }
    }

    pub fn go_on_without(self, cluster: &Cluster, absent: Broker) {
        if self == Self::Command {
            let at = cluster.running()[0];
            // All that are to count must have started.
            wait_for("the wait is told", || {
                let is_told = |it: Status| it.awaited == [absent] || it.is_current();
                cluster.running().iter().all(|&it| cluster.status_at(it).is_some()).then_some(())?;
                cluster.status_at(at).is_some_and(is_told).then_some(())
            });
            cluster.run(at, &format!("gone {absent} --yes"));
        }
    }
}
