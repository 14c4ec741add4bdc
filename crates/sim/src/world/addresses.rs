//! Floating addresses: what is on each machine's interface, where the network sends each address, and the jobs
//! that change both.
//!
//! The last `add` wins an address's route, and `remove` does not restore the one before. A job goes on when its
//! broker dies, unless the machine loses power. Clients do not use these routes, so that they can still reach a
//! deposed leader.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation};
use shoal_node::{ADDRESS_JOB_LIMIT, ADDRESS_LEASE, AddressAction, AddressJob, ControlInput};
use tracing::debug;

use super::{Event, World};
use crate::promise::broken;
use crate::{ms, secs};

/// After a bad job, a broker may leave its own address alone for this long.
const LONGEST_BACK_OFF: Duration = secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Floating {
    /// An address stays on a machine until it is removed.
    Hook,
    /// An address also leaves when its lease runs out.
    Leased,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HookFault {
    /// Sometimes it has done its work all the same.
    Fails,
    /// It is ended at the time limit.
    Hangs,
    /// It does its work and succeeds, after this long.
    Slow(Duration),
    /// It fails at once, but an `add` moves the route after up to this long, as a call to a remote service may.
    Late(Duration),
}

pub struct Addresses {
    hosts: Vec<Host>,
    pub routes: BTreeMap<IpAddr, Route>,
    /// Each round of tickles that the replies could come back from: who sent it, and to how many clients.
    pub tickles: BTreeMap<IpAddr, Vec<(BrokerId, usize)>>,
    /// Until then something may follow from a job that had a fault.
    troubled_until: Duration,
}

#[derive(Default)]
pub struct Host {
    pub fault: Option<HookFault>,
    /// With the end of each one's lease.
    interface: BTreeMap<IpAddr, Duration>,
    running: BTreeSet<(Incarnation, IpAddr)>,
    power_cuts: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub to: BrokerId,
    /// The run whose `add` this was, unless the job had already been reported as failed.
    pub by: Option<Incarnation>,
}

#[derive(Clone, Copy)]
pub struct Step {
    broker: BrokerId,
    run: Incarnation,
    power_cuts: u64,
    job: AddressJob,
    kind: StepKind,
}

#[derive(Clone, Copy)]
enum StepKind {
    Work,
    LateRoute,
    End { succeeds: bool },
}

pub fn floating_ip_of(broker: BrokerId) -> IpAddr {
    let [high, low] = (broker.0 as u16).to_be_bytes();
    Ipv4Addr::new(10, high, low, 2).into()
}

impl Addresses {
    pub fn new(brokers: usize) -> Self {
        let hosts = (0..brokers).map(|_| Host::default()).collect();
        Self { hosts, routes: BTreeMap::new(), tickles: BTreeMap::new(), troubled_until: Duration::ZERO }
    }

    pub fn host_mut(&mut self, broker: BrokerId) -> &mut Host {
        &mut self.hosts[broker.0 as usize]
    }

    pub fn is_on(&self, now: Duration, broker: BrokerId, ip: IpAddr) -> bool {
        self.hosts[broker.0 as usize].interface.get(&ip).is_some_and(|&until| now < until)
    }

    pub fn are_hooks_well(&self, now: Duration) -> bool {
        self.troubled_until <= now
    }

    pub(super) fn tickle(&mut self, broker: BrokerId, ip: IpAddr, clients: usize) {
        if self.routes.get(&ip).is_some_and(|route| route.to == broker) {
            self.tickles.entry(ip).or_default().push((broker, clients));
        }
    }

    pub(super) fn lose_power(&mut self, broker: BrokerId) {
        let host = self.host_mut(broker);
        *host = Host { fault: host.fault, power_cuts: host.power_cuts + 1, ..Host::default() };
    }
}

impl World {
    pub(super) fn begin_address_job(&mut self, broker: BrokerId, run: Incarnation, job: AddressJob) {
        let on_record = self.process(broker).and_then(|process| process.control.image().floating_ip(job.ip));
        if job.action != AddressAction::Remove && on_record.and_then(|it| it.holder) != Some((broker, run)) {
            broken!(Addresses, "broker {broker} adds {}, which is {on_record:?}", job.ip);
        }
        let host = self.addresses.host_mut(broker);
        if !host.running.insert((run, job.ip)) {
            broken!(Addresses, "broker {broker} runs two jobs for {} at once", job.ip);
        }
        let (fault, power_cuts) = (host.fault, host.power_cuts);
        let usual = self.dice.span(ms(1), ms(50));
        let (takes, effect) = match fault {
            None => (usual, Some((self.dice.up_to(usual), StepKind::Work))),
            Some(HookFault::Slow(time)) => (time + usual, Some((time, StepKind::Work))),
            Some(HookFault::Fails) => (usual, self.dice.chance(0.3).then_some((usual / 2, StepKind::Work))),
            Some(HookFault::Hangs) => (ADDRESS_JOB_LIMIT, None),
            Some(HookFault::Late(most)) => (usual, Some((self.dice.up_to(most), StepKind::LateRoute))),
        };
        if fault.is_some() {
            self.tally.add("fault: a hook fails, crawls or hangs", 1);
            let until = self.now + takes + LONGEST_BACK_OFF;
            self.addresses.troubled_until = self.addresses.troubled_until.max(until);
        }
        let succeeds = matches!(fault, None | Some(HookFault::Slow(_)));
        for (wait, kind) in effect.into_iter().chain([(takes, StepKind::End { succeeds })]) {
            self.after(wait, Event::AddressJob(Step { broker, run, power_cuts, job, kind }));
        }
    }

    pub(super) fn advance_address_job(&mut self, Step { broker, run, power_cuts, job, kind }: Step) {
        let AddressJob { ip, action } = job;
        let is_leased = self.setup.floating == Some(Floating::Leased);
        let lease_ends = if is_leased { self.now + ADDRESS_LEASE } else { Duration::MAX };
        let host = self.addresses.host_mut(broker);
        let by = match kind {
            StepKind::LateRoute => None,
            _ if host.power_cuts != power_cuts => return,
            StepKind::Work if action == AddressAction::Remove => {
                host.interface.remove(&ip);
                return;
            }
            StepKind::Work => {
                host.interface.insert(ip, lease_ends);
                Some(run)
            }
            StepKind::End { succeeds } => {
                host.running.remove(&(run, ip));
                if self.process(broker).is_some_and(|process| process.incarnation == run) {
                    let outcome = if succeeds { Ok(()) } else { Err("the hook has a fault".to_owned()) };
                    self.tell_control(broker, ControlInput::Address(ip, outcome));
                }
                return;
            }
        };
        if action == AddressAction::Add
            && self.addresses.routes.insert(ip, Route { to: broker, by }).is_none_or(|was| was.to != broker)
        {
            debug!("{ip} is routed to b{broker}");
        }
    }
}
