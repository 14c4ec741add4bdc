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

use super::{Event, World, address_of};
use crate::promise::broken;
use crate::{ms, secs};

/// An address that is in use, and that the cluster knows nothing of.
pub const ROUTER: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 255, 255, 254));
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
}

pub struct Host {
    /// What its broker gets as `--floating-ip`.
    pub flag: IpAddr,
    pub fault: Option<HookFault>,
    /// When the last of its jobs that had a fault ends.
    troubled_until: Option<Duration>,
    has_interface: bool,
    /// With the end of each one's lease.
    interface: BTreeMap<IpAddr, Duration>,
    running: BTreeSet<(Incarnation, IpAddr)>,
    /// What each run has put on the interface, and has not removed since.
    added: BTreeSet<(Incarnation, IpAddr)>,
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

impl Host {
    fn new(broker: BrokerId) -> Self {
        let (fault, troubled_until, interface, running, added, power_cuts) = Default::default();
        Self {
            flag: floating_ip_of(broker),
            fault,
            troubled_until,
            has_interface: true,
            interface,
            running,
            added,
            power_cuts,
        }
    }

    /// Returns whether that is a change.
    pub fn set_interface(&mut self, exists: bool) -> bool {
        self.interface.retain(|_, _| exists);
        std::mem::replace(&mut self.has_interface, exists) != exists
    }

    /// Whether a job with a fault is running, or ended no longer ago than `within`.
    fn was_troubled(&self, now: Duration, within: Duration) -> bool {
        self.troubled_until.is_some_and(|until| now < until + within)
    }
}

impl Addresses {
    pub fn new(brokers: usize) -> Self {
        let hosts = (0..brokers).map(|id| Host::new(BrokerId(id as i32))).collect();
        Self { hosts, routes: BTreeMap::new(), tickles: BTreeMap::new() }
    }

    fn host(&self, broker: BrokerId) -> &Host {
        &self.hosts[broker.0 as usize]
    }

    pub fn flag_of(&self, broker: BrokerId) -> IpAddr {
        self.host(broker).flag
    }

    pub fn host_mut(&mut self, broker: BrokerId) -> &mut Host {
        &mut self.hosts[broker.0 as usize]
    }

    pub fn is_on(&self, now: Duration, broker: BrokerId, ip: IpAddr) -> bool {
        self.host(broker).interface.get(&ip).is_some_and(|&until| now < until)
    }

    pub fn has_added(&self, broker: BrokerId, run: Incarnation, ip: IpAddr) -> bool {
        self.hosts[broker.0 as usize].added.contains(&(run, ip))
    }

    pub fn jobs(&self) -> usize {
        self.hosts.iter().map(|host| host.running.len()).sum()
    }

    pub fn has_troubled_job(&self, now: Duration, broker: BrokerId) -> bool {
        self.host(broker).was_troubled(now, Duration::ZERO)
    }

    pub fn are_hooks_well(&self, now: Duration) -> bool {
        !self.hosts.iter().any(|host| host.was_troubled(now, LONGEST_BACK_OFF))
    }

    pub(super) fn tickle(&mut self, broker: BrokerId, ip: IpAddr, clients: usize) {
        if self.routes.get(&ip).is_some_and(|route| route.to == broker) {
            self.tickles.entry(ip).or_default().push((broker, clients));
        }
    }

    pub(super) fn lose_power(&mut self, broker: BrokerId) {
        let host = self.host_mut(broker);
        host.interface.clear();
        host.running.clear();
        host.added.clear();
        host.power_cuts += 1;
    }
}

impl World {
    /// Whether the metadata has the broker in service at an address that its machine lacks.
    pub fn has_lost_its_address(&self, broker: BrokerId) -> bool {
        let on_record = self.checks.order.newest.broker(broker).filter(|it| it.is_live());
        on_record
            .and_then(|it| it.registration.floating_ip)
            .is_some_and(|ip| !self.addresses.is_on(self.now, broker, ip))
    }

    /// Whether the broker does not serve at its address, and a fault is the reason: its own job has failed, its address is
    /// in use, or the job of a former holder, for which it must wait, has a fault. Any other broker's hook is no excuse.
    pub fn is_kept_from_its_address(&self, broker: BrokerId) -> bool {
        let (image, host) = (&self.checks.order.newest, self.addresses.host(broker));
        let is_current = self.process(broker).is_some_and(|it| image.is_current(broker, it.incarnation));
        if self.setup.floating.is_none()
            || is_current && image.is_live(broker) && !self.has_lost_its_address(broker)
        {
            return false;
        }
        let is_owner = image.owner_of(host.flag).is_some_and(|owner| owner.id() == broker);
        let mut former_holders = image.floating_ip(host.flag).into_iter().flat_map(|it| &it.former_holders);
        host.was_troubled(self.now, LONGEST_BACK_OFF)
            || !is_owner
                && (image.rival_for(host.flag, broker).is_some() || self.answers_a_probe(broker, host.flag))
            || former_holders.any(|&(id, _)| self.addresses.host(id).was_troubled(self.now, Duration::ZERO))
    }

    /// Nobody could notice a machine that is off and that the prober has not heard of, so here its address answers.
    fn answers_a_probe(&self, prober: BrokerId, ip: IpAddr) -> bool {
        let is_known =
            |it| self.process(prober).is_some_and(|process| process.control.image().broker(it).is_some());
        let is_fixed = |it| address_of(it).ip() == ip && (self.machine(it).powered || !is_known(it));
        let is_here = self.addresses.is_on(self.now, prober, ip);
        let route = self.addresses.routes.get(&ip).filter(|_| !is_here);
        ip == ROUTER
            || self.brokers().any(is_fixed)
            || route.is_some_and(|it| self.addresses.is_on(self.now, it.to, ip))
    }

    pub(super) fn begin_address_job(&mut self, broker: BrokerId, run: Incarnation, job: AddressJob) {
        let on_record = self.process(broker).and_then(|process| process.control.image().floating_ip(job.ip));
        if job.action != AddressAction::Remove && on_record.and_then(|it| it.holder) != Some((broker, run)) {
            broken!(Addresses, "broker {broker} adds {}, which is {on_record:?}", job.ip);
        }
        let is_taken = matches!(job.action, AddressAction::Add | AddressAction::Renew);
        if is_taken && !self.brokers().any(|it| floating_ip_of(it) == job.ip) {
            broken!(Addresses, "broker {broker} takes {} from the machine that it belongs to", job.ip);
        }
        let host = self.addresses.host_mut(broker);
        if !host.running.insert((run, job.ip)) {
            broken!(Addresses, "broker {broker} runs two jobs for {} at once", job.ip);
        }
        let (fault, power_cuts) = (host.fault, host.power_cuts);
        let fault = if host.has_interface { fault } else { Some(HookFault::Fails) };
        if job.action == AddressAction::Probe {
            let kind = StepKind::End { succeeds: !self.answers_a_probe(broker, job.ip) };
            return self.after(ms(450), Event::AddressJob(Step { broker, run, power_cuts, job, kind }));
        }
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
            let host = self.addresses.host_mut(broker);
            host.troubled_until = host.troubled_until.max(Some(self.now + takes));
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
                host.added.remove(&(run, ip));
                return;
            }
            StepKind::Work if !host.has_interface => return,
            StepKind::Work => {
                host.interface.insert(ip, lease_ends);
                host.added.extend((action == AddressAction::Add).then_some((run, ip)));
                Some(run)
            }
            StepKind::End { succeeds } => {
                host.running.remove(&(run, ip));
                // As the driver does, which looks whether a hook's success is true.
                let is_in_vain =
                    succeeds && action == AddressAction::Add && !host.interface.contains_key(&ip);
                if is_in_vain {
                    host.troubled_until = host.troubled_until.max(Some(self.now));
                }
                if self.process(broker).is_some_and(|process| process.incarnation == run) {
                    let outcome =
                        if succeeds && !is_in_vain { Ok(()) } else { Err("the world says no".to_owned()) };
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
