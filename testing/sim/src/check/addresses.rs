//! Who holds each floating address, judged by the network's routes and the machines' interfaces.

use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Work};
use shoal_metadata::{Broker, BrokerState};
use shoal_node::ADDRESS_JOB_LIMIT;

use crate::promise::broken;
use crate::world::{Floating, Route, World, floating_ip_of};
use crate::{Sim, ms, secs};

/// A late `add` is undone by the holder's next repeat, which may be 30 s away.
const IN_PLACE_WITHIN: Duration = secs(60);
/// A broker that was out of service so recently may not have been waited for.
const RECENTLY: Duration = secs(15);

pub struct Admissions {
    index: u64,
    is_rewound: bool,
    brokers: Vec<Seen>,
}

/// One broker, in the newest metadata.
#[derive(Clone, Copy, Default)]
struct Seen {
    live_run: Option<Incarnation>,
    last_admitted: Option<Incarnation>,
    /// When it last ceased to be live. `None` if it never has.
    left_at: Option<Duration>,
    /// The run of it that holds its address, and since when.
    holding: Option<(Incarnation, Duration)>,
}

impl Admissions {
    pub fn new(brokers: usize) -> Self {
        Self { index: 0, is_rewound: false, brokers: vec![Seen::default(); brokers] }
    }
}

impl World {
    /// At the entry that makes a broker live, its address must lead to it.
    pub fn check_admissions(&mut self) {
        let index = self.checks.order.newest.index;
        if self.setup.floating.is_none()
            || std::mem::replace(&mut self.checks.admissions.index, index) == index
        {
            return;
        }
        let (image, now) = (self.checks.order.newest.clone(), self.now);
        let is_rewound = self.checks.order.is_rewound();
        let may_lack_fences =
            std::mem::replace(&mut self.checks.admissions.is_rewound, is_rewound) || is_rewound;
        for id in self.brokers() {
            let live_run = image.broker(id).filter(|it| it.is_live()).map(Broker::incarnation);
            let holder = image.floating_ip(self.addresses.flag_of(id)).and_then(|address| address.holder);
            let holder = holder.filter(|&(holder, _)| holder == id).map(|(_, run)| run);
            let seen = &mut self.checks.admissions.brokers[id.0 as usize];
            let before = std::mem::replace(&mut seen.live_run, live_run);
            if before.is_some() && before != live_run {
                seen.left_at = Some(now);
            }
            if seen.holding.map(|(run, _)| run) != holder {
                seen.holding = holder.map(|run| (run, now));
            }
            if let Some(run) = live_run.filter(|_| before != live_run) {
                // No entry admits a run whose fence is merely forgotten.
                let is_known = seen.last_admitted.replace(run) == Some(run);
                if !(is_known && may_lack_fences) {
                    self.check_admission(id, run);
                }
            }
        }
    }

    fn check_admission(&self, id: BrokerId, run: Incarnation) {
        if self.process(id).is_none_or(|process| process.incarnation != run) {
            return;
        }
        let (ip, seen) = (self.addresses.flag_of(id), &self.checks.admissions.brokers);
        let mut brokers = self.checks.order.newest.brokers();
        if let Some(other) = brokers.find(|it| it.id() != id && it.registration.floating_ip == Some(ip)) {
            broken!(Addresses, "broker {id} is advertised at {ip}, which is broker {}'s", other.id());
        }
        let route = self.addresses.routes.get(&ip).copied();
        let waited = seen[id.0 as usize].holding.map_or(Duration::ZERO, |(_, since)| self.now - since);
        let is_right = match route {
            None => false,
            Some(Route { by: None, .. }) => true,
            // An `add` of its last run may have come later, and leads to the same machine.
            Some(Route { to, .. }) if to == id => self.addresses.has_added(id, run, ip),
            // Nobody can wait for a job whose broker is dead or out of touch.
            Some(Route { to, by }) => {
                let other = seen[to.0 as usize];
                let was_away = other.live_run != by
                    || other.left_at.is_some_and(|at| self.now - at < RECENTLY)
                    || self.checks.order.newest.broker_state(to)
                        == Some(BrokerState::Demoted(Work::Metadata));
                let is_dead = self.process(to).map(|process| process.incarnation) != by;
                let is_former =
                    self.checks.order.newest.floating_ip(ip).is_some_and(|it| it.former_run_of(to).is_some());
                is_dead || is_former && (was_away || waited > ADDRESS_JOB_LIMIT - secs(1))
            }
        };
        if !is_right {
            broken!(Addresses, "broker {id} is advertised at {ip}, which has the route {route:?}");
        }
    }

    /// Each address must be routed to its owner if that runs, and else to a broker that does. No other machine
    /// may have it, except that only a running broker can remove what a hook has added. A retired one is on none.
    fn misplaced_address(&self) -> Option<String> {
        let (image, runs) = (&self.checks.order.newest, |broker| self.process(broker).is_some());
        let is_leased = self.setup.floating == Some(Floating::Leased);
        image.brokers().find_map(|broker| {
            let (owner, is_retired) = (broker.id(), broker.registration.floating_ip.is_none());
            let ip = floating_ip_of(owner);
            let route = self.addresses.routes.get(&ip).map(|route| route.to);
            let has_it = |&broker: &BrokerId| self.addresses.is_on(self.now, broker, ip);
            let machines: Vec<_> =
                self.brokers().filter(has_it).filter(|&it| is_leased || runs(it)).collect();
            let on_record = image.floating_ip(ip);
            let is_in_place = route
                .is_some_and(|to| machines == [to] && runs(to) && (to == owner || !runs(owner)))
                && on_record.is_some_and(|it| {
                    it.holder.map(|(holder, _)| holder) == route
                        && !it.former_holders.iter().any(|&(id, _)| runs(id))
                });
            // A renewal that still hangs may yet cost the owner its lease.
            let is_in_place = is_in_place && !self.addresses.has_troubled_job(self.now, owner);
            let is_right = if is_retired { machines.is_empty() && !runs(owner) } else { is_in_place };
            (!is_right).then(|| {
                format!(
                    "{ip} of broker {owner} is routed to {route:?}, is on {machines:?}, and is {on_record:?}"
                )
            })
        })
    }
}

impl Sim {
    /// For a cluster that has a controller, and no fault but brokers that are down.
    pub async fn expect_addresses_in_place(&self) {
        let limit = self.now() + IN_PLACE_WITHIN;
        while self.world().setup.floating.is_some() {
            let Some(flaw) = self.world().misplaced_address() else { return };
            if self.now() > limit {
                broken!(Addresses, "after {IN_PLACE_WITHIN:?} of calm, {flaw}");
            }
            self.sleep(ms(50)).await;
        }
    }

    /// Until nothing follows from the faults that hooks have had.
    pub(crate) async fn await_sound_hooks(&self) {
        let are_well = |now| self.world().addresses.are_hooks_well(now);
        while !are_well(self.now()) {
            self.sleep(ms(100)).await;
        }
    }

    /// Each round of tickles from this broker's floating address so far: who sent it, and to how many clients.
    pub fn tickles_for(&self, owner: BrokerId) -> Vec<(BrokerId, usize)> {
        self.world().addresses.tickles.get(&floating_ip_of(owner)).cloned().unwrap_or_default()
    }

    /// How many jobs for floating addresses are running, on all machines.
    pub fn address_jobs(&self) -> usize {
        self.world().addresses.jobs()
    }

    /// The machine that a client reaches at this broker's floating address, if any answers there.
    pub fn reached_at(&self, owner: BrokerId) -> Option<BrokerId> {
        let (world, ip) = (self.world(), floating_ip_of(owner));
        world
            .addresses
            .routes
            .get(&ip)
            .map(|route| route.to)
            .filter(|&to| world.addresses.is_on(world.now, to, ip))
    }
}
