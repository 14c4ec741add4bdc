//! Starts, kills and watches the brokers of a [`Layout`].

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use shoal_client::{Client, Config, Security};
use tokio::runtime::{Builder, Runtime};

use crate::{Layout, Process, View};

const POLL: Duration = Duration::from_millis(10);
const TIME_TO_FORM: Duration = Duration::from_secs(60);
const TIME_TO_STOP: Duration = Duration::from_secs(15);
const TIME_TO_FIND_STORE: Duration = Duration::from_secs(30);

/// How a cluster keeps strangers out. The default is not at all.
#[derive(Clone, Default)]
pub struct Locks {
    /// For every broker.
    pub environment: Vec<(&'static str, OsString)>,
    /// How we get in to watch it.
    pub client: Security,
}

/// Its brokers die when it is dropped, or when the thread that started them ends.
pub struct LocalCluster {
    layout: Layout,
    /// A change counts from a broker's next start.
    pub locks: Locks,
    running: BTreeMap<u16, Process>,
    runtime: Runtime,
}

impl LocalCluster {
    /// Starts every broker, on the data of an earlier run if there is any, and waits until they serve.
    pub fn start(layout: Layout) -> Result<Self> {
        Self::start_locked(layout, Locks::default())
    }

    pub fn start_locked(layout: Layout, locks: Locks) -> Result<Self> {
        layout.prepare()?;
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let mut cluster = Self { layout, locks, running: BTreeMap::new(), runtime };
        let all: Vec<_> = (0..cluster.layout.brokers).collect();
        cluster.revive(&all)?;
        cluster.found()?;
        let formed = |view: &View| view.live_brokers() == all.len() && view.is_led_without(&[]);
        cluster.await_all("that the cluster has formed", TIME_TO_FORM, formed)?;
        Ok(cluster)
    }

    /// Runs `shoal init` and `shoal adopt`, as [`Self::start`] does. Each does nothing unless the brokers wait for it.
    pub fn found(&mut self) -> Result<()> {
        self.tell_all(&["init"])?;
        self.tell_all(&["adopt"])
    }

    /// Runs a command that talks to the peer ports.
    pub fn tell_all(&mut self, words: &[&str]) -> Result<()> {
        let (mut command, log) =
            (self.layout.command_to_all(words)?, self.layout.folder.join("commands.log"));
        let mut process = Process::start(command.envs(self.locks.environment.clone()), log)?;
        let deadline = Instant::now() + TIME_TO_FORM;
        while process.exit_status().is_none() && Instant::now() < deadline {
            self.check_alive()?;
            sleep(POLL);
        }
        ensure!(
            process.exit_status().is_some_and(|status| status.success()),
            "`shoal {}` failed: {}",
            words.join(" "),
            process.output().lines().next_back().unwrap_or_default()
        );
        Ok(())
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Panics unless the broker is running.
    pub fn process(&self, broker: u16) -> &Process {
        &self.running[&broker]
    }

    /// Starts brokers that are not running, and does not wait for them.
    pub fn revive(&mut self, brokers: &[u16]) -> Result<()> {
        for &broker in brokers {
            let mut command = self.layout.command(broker)?;
            let process =
                Process::start(command.envs(self.locks.environment.clone()), self.layout.log(broker));
            self.running.insert(broker, process.with_context(|| format!("cannot start broker {broker}"))?);
        }
        Ok(())
    }

    /// With SIGKILL, all at once.
    pub fn kill(&mut self, brokers: &[u16]) {
        let mut doomed: Vec<_> = brokers.iter().filter_map(|broker| self.running.remove(broker)).collect();
        doomed.iter_mut().for_each(|process| process.signal(Signal::KILL));
    }

    /// With SIGTERM, and after a while by force.
    pub fn stop(mut self) {
        self.running.values_mut().for_each(|process| process.signal(Signal::TERM));
        let deadline = Instant::now() + TIME_TO_STOP;
        for process in self.running.values_mut() {
            process.await_exit(deadline);
        }
    }

    /// Fails, once for each, if a broker has ended other than by our hand.
    pub fn check_alive(&mut self) -> Result<()> {
        let ended =
            self.running.iter_mut().find_map(|(&broker, process)| Some((broker, process.exit_status()?)));
        let Some((broker, status)) = ended else { return Ok(()) };
        let output = self.running.remove(&broker).expect("it was just seen").output();
        match output.lines().next_back().and_then(|line| line.strip_prefix("error: ")) {
            Some(reason) => bail!("broker {broker} stopped: {reason}"),
            None => bail!("broker {broker} ended ({status}); see {}", self.layout.log(broker).display()),
        }
    }

    /// Waits until every running broker has shown a view that `holds`. `what` completes "broker 1 did not show".
    pub fn await_all(&mut self, what: &str, patience: Duration, holds: impl Fn(&View) -> bool) -> Result<()> {
        let deadline = Instant::now() + patience;
        for broker in self.running.keys().copied().collect::<Vec<_>>() {
            while !self.view(broker).is_ok_and(|view| holds(&view)) {
                self.check_alive()?;
                let log = self.layout.log(broker);
                ensure!(
                    Instant::now() < deadline,
                    "broker {broker} did not show {what} within {patience:?}; see {}",
                    log.display()
                );
                sleep(POLL);
            }
        }
        self.check_alive()
    }

    /// Until then a tiered topic would be refused.
    pub fn await_object_store(&mut self) -> Result<()> {
        let (deadline, address) = (Instant::now() + TIME_TO_FIND_STORE, self.layout.address(0).to_string());
        while !self
            .ask(async |client| client.status_at(&address).await)
            .is_ok_and(|it| it.object_store.is_some())
        {
            self.check_alive()?;
            let log = self.layout.log(0);
            ensure!(
                Instant::now() < deadline,
                "no broker can write to the object store; see {}",
                log.display()
            );
            sleep(POLL);
        }
        Ok(())
    }

    pub fn view(&self, broker: u16) -> Result<View> {
        Ok(self.runtime.block_on(View::of(self.config([broker])))?)
    }

    /// Runs `ask` with a new client, and waits for it.
    pub fn ask<T>(&self, ask: impl AsyncFnOnce(Client) -> T) -> T {
        self.runtime.block_on(ask(Client::new(self.config(self.running.keys().copied()))))
    }

    fn config(&self, brokers: impl IntoIterator<Item = u16>) -> Config {
        let bootstrap = brokers.into_iter().map(|broker| self.layout.address(broker).to_string());
        Config { security: self.locks.client.clone(), ..Config::new(bootstrap.collect()) }
    }

    /// The leader of the metadata quorum, once that is a running broker.
    pub fn controller(&self) -> Result<u16> {
        let deadline = Instant::now() + TIME_TO_FORM;
        loop {
            let leader =
                self.ask(async |client| client.quorum_leader().await).context("there is no controller")?;
            match u16::try_from(leader.0) {
                Ok(broker) if self.running.contains_key(&broker) => return Ok(broker),
                _ => ensure!(
                    Instant::now() < deadline,
                    "dead broker {} is still named as controller",
                    leader.0
                ),
            }
            sleep(POLL);
        }
    }
}
