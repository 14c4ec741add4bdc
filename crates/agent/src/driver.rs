//! Drives the state machine with a clock, the brokers and the kernel.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use shoal_base::Moment;
use shoal_metadata::Endpoint;
use shoal_status::Roster;
use tokio::net::lookup_host;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::{AbortHandle, LocalSet, spawn_local};
use tokio::time::timeout;

use crate::decide::{Agent, Ask, Config, Output, Sweep, Swept};
use crate::kernel::{self, Refusals, Sweeper};
use crate::long_poll::{self, Connection, Trust};

const MOST_LOOKUPS_AT_ONCE: usize = 8;

/// Each answers an output of the state machine, so their number is bounded.
enum Event {
    Answer(Ask, Result<(Roster, Connection)>),
    Lookup(String, Vec<IpAddr>),
    Swept(Swept),
}

struct Driver {
    started: Instant,
    trust: Option<Rc<Trust>>,
    /// `None` if the kernel lacks what they need.
    refusals: Option<Refusals>,
    sweeps: mpsc::Sender<Sweep>,
    events: UnboundedSender<Event>,
    idle: BTreeMap<Endpoint, Connection>,
    asking: BTreeMap<Endpoint, AbortHandle>,
}

/// Runs until the process is ended, which also ends all that it blocks. Without `trust` it speaks plain HTTP.
pub fn run(config: Config, trust: Option<Trust>) -> Result<Infallible> {
    let (sweeper, refusals) = kernel::open()?;
    let (events, mut inbox) = unbounded_channel();
    let started = Instant::now();
    let mut driver = Driver {
        started,
        trust: trust.map(Rc::new),
        refusals,
        sweeps: start_sweeping(sweeper, started, events.clone())?,
        events,
        idle: BTreeMap::new(),
        asking: BTreeMap::new(),
    };
    let mut agent = Agent::new(config, getrandom::u64()?);
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(MOST_LOOKUPS_AT_ONCE).enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        let mut outputs = Vec::new();
        loop {
            agent.poll(driver.now(), &mut outputs);
            outputs.drain(..).for_each(|output| driver.carry_out(output));
            let wait = agent.deadline().map_or(Duration::MAX, |deadline| deadline - driver.now());
            if let Ok(Some(event)) = timeout(wait, inbox.recv()).await {
                driver.pass_on(event, &mut agent);
            }
        }
    })
}

/// A sweep of a hundred namespaces takes 100 ms or more, and must not hold up the lease.
fn start_sweeping(
    sweeper: Sweeper,
    started: Instant,
    events: UnboundedSender<Event>,
) -> Result<mpsc::Sender<Sweep>> {
    let (sweeps, orders) = mpsc::channel();
    thread::Builder::new().name("sweeper".into()).spawn(move || {
        for sweep in orders {
            _ = events.send(Event::Swept(sweeper.run(&sweep, || Moment::START + started.elapsed())));
        }
    })?;
    Ok(sweeps)
}

impl Driver {
    fn now(&self) -> Moment {
        Moment::START + self.started.elapsed()
    }

    fn carry_out(&mut self, output: Output) {
        let events = self.events.clone();
        match output {
            Output::Ask(ask) => {
                let (source, trust) = (ask.source.clone(), self.trust.clone());
                let kept = self.idle.remove(&source).filter(|_| ask.known.is_some());
                let task = spawn_local(async move {
                    let answer = timeout(ask.timeout, long_poll::ask(&ask, kept, trust.as_deref())).await;
                    let answer = answer.unwrap_or_else(|_| Err(anyhow!("no answer in time")));
                    _ = events.send(Event::Answer(ask, answer));
                });
                self.asking.insert(source, task.abort_handle());
            }
            Output::HangUp(source) => {
                self.idle.remove(&source);
                self.asking.remove(&source).inspect(|task| task.abort());
            }
            Output::LookUp(name) => {
                spawn_local(async move {
                    let found = lookup_host((name.clone(), 0)).await.into_iter().flatten();
                    _ = events.send(Event::Lookup(name, found.map(|it| it.ip()).collect()));
                });
            }
            Output::Refuse { peers, until } => {
                if let Some(Err(why)) =
                    self.refusals.as_ref().map(|it| it.replace(&peers, until - self.now()))
                {
                    tracing::warn!("cannot change which connections are refused: {why}");
                }
            }
            Output::Sweep(sweep) => self.sweeps.send(sweep).expect("the sweeper never ends"),
        }
    }

    fn pass_on(&mut self, event: Event, agent: &mut Agent) {
        match event {
            Event::Answer(ask, answer) => {
                let was_awaited = self.asking.remove(&ask.source).is_some();
                let answer = answer.map(|(roster, connection)| {
                    self.idle.extend(was_awaited.then(|| (ask.source.clone(), connection)));
                    roster
                });
                agent.handle_answer(self.now(), &ask, answer.map_err(|why| format!("{why:#}")));
            }
            Event::Lookup(name, found) => agent.handle_lookup(self.now(), &name, found),
            Event::Swept(swept) => agent.handle_swept(self.now(), swept),
        }
    }
}
