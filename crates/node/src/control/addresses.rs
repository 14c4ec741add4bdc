//! Makes this machine's floating addresses match the metadata: its own, and those that it has inherited.
//!
//! Adding and removing an address are jobs for the driver, which may fail, hang or take effect late. The network
//! is assumed only to send an address's packets to the machine that added it last. Three rules make that enough:
//!
//! 1. A run adds an address only while its image names that very run as the holder, with one job at a time.
//! 2. A former holder removes the address and reports it. That begins a new epoch, in which the holder adds again.
//! 3. The holder repeats its `add` at growing intervals, for the sake of a job that outlived its broker. For the same
//!    reason a `remove` in the first seconds of a run is repeated once.
//!
//! Two more guard against accidents:
//!
//! 4. A broker does not add an address that it does not own yet until a probe has found nobody else there.
//! 5. A broker looks for its own address at every health check. If that is gone it adds it again, and meanwhile counts as stalled.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, Stall, Work, earliest, mark};
use shoal_metadata::{BrokerState, Image, Registration, Request};
use shoal_status::Floating;

/// The driver ends a job that takes longer, and reports that it failed.
pub const ADDRESS_JOB_LIMIT: Duration = Duration::from_secs(10);
/// For how long a leased address stays on its machine after the last job that added or renewed it.
pub const ADDRESS_LEASE: Duration = Duration::from_secs(10);

const FIRST_REPEAT: Duration = Duration::from_millis(500);
/// A hook may call a service that limits its callers, so it is rarely run while nothing changes.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const LONGEST_PAUSE_IF_LEASED: Duration = Duration::from_secs(3);
/// An operator who has freed the address waits no longer than this.
const LONGEST_PAUSE_IN_PROBES: Duration = Duration::from_secs(3);
/// A live former holder has ended its last `add` by then, even if it cannot remove the address.
const AWAIT_FORMER_HOLDERS: Duration = ADDRESS_JOB_LIMIT.saturating_add(Duration::from_secs(2));
/// A broker that cannot add its own address leaves it to the address holder for so long, and twice as long each time.
const FIRST_PAUSE_IN_CLAIMS: Duration = Duration::from_secs(4);
/// A broker is a last choice as an address holder for so long after a job has failed. It is longer than the longest pause
/// and a job that hangs, so that a broken hook does not look repaired between two repeats.
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(45);
const ASK_AGAIN: Duration = Duration::from_millis(200);
/// This does not count a job for the broker's own address, which waits for no other.
pub const MOST_ADDRESS_JOBS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddressAction {
    /// Fail if the address is in use for something else, and say how that showed.
    Probe,
    /// Put the address on this machine, and draw its packets here.
    Add,
    /// Extend its lease, but leave the packets where they go. Only a driver that leases addresses is asked to.
    Renew,
    Remove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressJob {
    pub ip: IpAddr,
    pub action: AddressAction,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Goal {
    Hold { epoch: u64 },
    Remove,
}

struct Address {
    goal: Goal,
    /// Since when the goal has been to hold it, in whatever epochs.
    held_since: Moment,
    /// Whether it has been added since then.
    was_added: bool,
    is_reached: bool,
    /// The job that is running, and the goal for which it was begun.
    running: Option<(AddressAction, Goal)>,
    /// `None` until the first job for this goal has ended, and once the address is removed for good.
    repeat_at: Option<Moment>,
    pause: Duration,
}

/// What is known of other uses of a broker's own address.
#[derive(PartialEq, Eq)]
enum Vacancy {
    Unknown,
    /// With the probe's evidence.
    Taken(String),
    /// A probe has found none, or the broker is on record as the owner, so that whoever answers there is its address holder.
    Free,
}

/// How far a broker that is not admitted yet has come with its own address.
#[derive(Clone, Copy)]
pub enum OwnAddress {
    /// It has just failed to add the address, which is better off with an address holder for now.
    Unwanted,
    Wanted,
    AddedIn(u64),
}

pub struct Addresses {
    me: (BrokerId, Incarnation),
    own: Option<IpAddr>,
    vacancy: Vacancy,
    /// Since when its own address has been gone from the machine, although it is meant to be there.
    missing_since: Option<Moment>,
    are_leased: bool,
    /// Those that this run holds, or that may still be on its machine.
    addresses: BTreeMap<IpAddr, Address>,
    /// Until then, an `add` of this broker's last run may still take effect.
    old_jobs_end: Option<Moment>,
    image_index: u64,
    is_informed: bool,
    claim_after: Moment,
    pause_in_claims: Duration,
    failures: u64,
    last_failure: Option<(Moment, String)>,
    asked: Option<(Vec<Request>, Moment)>,
}

impl Addresses {
    pub fn new(me: &Registration, are_leased: bool) -> Self {
        Self {
            me: (me.id, me.incarnation),
            own: me.floating_ip,
            vacancy: Vacancy::Unknown,
            missing_since: None,
            are_leased,
            addresses: BTreeMap::new(),
            old_jobs_end: None,
            image_index: 0,
            is_informed: false,
            claim_after: Moment::START,
            pause_in_claims: FIRST_PAUSE_IN_CLAIMS,
            failures: 0,
            last_failure: None,
            asked: None,
        }
    }

    pub fn handle_done(&mut self, now: Moment, ip: IpAddr, outcome: Result<(), String>) {
        let longest = if self.are_leased { LONGEST_PAUSE_IF_LEASED } else { LONGEST_PAUSE };
        let address = self.addresses.get_mut(&ip).expect("an address is kept while its job runs");
        let (action, goal) = address.running.take().expect("only a job that was begun ends");
        if action == AddressAction::Probe {
            mark!("node: a probe finds a floating address in use", if outcome.is_err());
            if outcome.is_err() && goal == address.goal {
                address.put_off(now, LONGEST_PAUSE_IN_PROBES);
            }
            self.vacancy = outcome.map_or_else(Vacancy::Taken, |()| Vacancy::Free);
            return;
        }
        let verb = if action == AddressAction::Remove { "remove" } else { "add" };
        mark!("node: a job for a floating address is overtaken by the metadata", if goal != address.goal);
        if goal == address.goal {
            if outcome.is_ok() && action != AddressAction::Renew && !address.is_reached {
                (address.is_reached, address.was_added) = (true, goal != Goal::Remove);
                tracing::info!("floating address {ip}: {verb} succeeded");
            }
            address.put_off(now, longest);
            if action == AddressAction::Remove && outcome.is_ok() {
                address.repeat_at = self.old_jobs_end.filter(|&end| now < end);
            }
        }
        if let Err(why) = outcome {
            let failure = format!("cannot {verb} floating address {ip}: {why}");
            tracing::warn!("{failure}");
            self.failures += 1;
            self.last_failure = Some((now, failure));
            if Some(ip) == self.own && action == AddressAction::Add && self.claim_after <= now {
                self.claim_after = now + self.pause_in_claims;
                self.pause_in_claims = LONGEST_PAUSE.min(2 * self.pause_in_claims);
            }
        }
    }

    /// The broker's own address, if that should be on its machine now.
    pub fn expected(&self) -> Option<IpAddr> {
        let has_been_added = |ip: &IpAddr| self.addresses.get(ip).is_some_and(|it| it.was_added);
        self.own.filter(has_been_added)
    }

    /// The driver has looked for the [expected](Self::expected) address.
    pub fn handle_look(&mut self, now: Moment, is_there: bool) {
        let Some(ip) = self.expected() else { return };
        if is_there {
            self.missing_since = None;
        } else if self.missing_since.is_none() {
            mark!("node: a broker finds its floating address gone");
            tracing::warn!("floating address {ip} is gone from this machine");
            self.missing_since = Some(now);
            let address = self.addresses.get_mut(&ip).expect("it is held");
            (address.repeat_at, address.pause) = (Some(now), FIRST_REPEAT);
        }
    }

    /// A hook that merely fails is no stall. It may fail on every broker at once, while clients still reach them all.
    pub fn stall(&self, now: Moment) -> Option<Stall> {
        Stall::of_job(Work::Address, now - self.missing_since?)
    }

    /// Returns the jobs to begin. `is_informed` says that the broker hears a controller and lacks no metadata
    /// that it knows of. Without that its image may be out of date, and it repeats no `add`.
    pub fn poll(&mut self, now: Moment, image: &Image, is_informed: bool) -> Vec<AddressJob> {
        if self.own.is_none() {
            return Vec::new();
        }
        self.is_informed = is_informed;
        self.old_jobs_end.get_or_insert(now + ADDRESS_JOB_LIMIT);
        if std::mem::replace(&mut self.image_index, image.index) != image.index {
            self.set_goals(now, image);
        }
        if self.last_failure.take_if(|(at, _)| now - *at >= FAILURE_COUNTS_FOR).is_some() {
            self.pause_in_claims = FIRST_PAUSE_IN_CLAIMS;
        }
        let is_due = |(&ip, address): (&IpAddr, &Address)| {
            let (at, action) = self.next_job(ip, address)?;
            (at <= now).then_some((at, AddressJob { ip, action }))
        };
        let mut due: Vec<_> = self.addresses.iter().filter_map(is_due).collect();
        due.sort_by_key(|&(at, _)| at);
        let mut jobs = Vec::new();
        for (_, job) in due {
            if self.has_room_for(job.ip) {
                let address = self.addresses.get_mut(&job.ip).expect("it was just found");
                address.running = Some((job.action, address.goal));
                jobs.push(job);
            }
        }
        jobs
    }

    fn set_goals(&mut self, now: Moment, image: &Image) {
        // An image that names this run as the holder is newer than the run, and so shows an earlier retirement.
        let is_named =
            self.own.and_then(|ip| image.floating_ip(ip)).is_some_and(|it| it.holder == Some(self.me));
        self.missing_since.take_if(|_| !is_named);
        let is_owner = image.broker(self.me.0).is_some_and(|me| me.registration.floating_ip == self.own);
        if is_named && is_owner {
            self.vacancy = Vacancy::Free;
        }
        // A broker whose fixed address this is may have registered since the claim, which takes a moment to lapse.
        let contested = self.own.filter(|&ip| !is_owner && image.rival_for(ip, self.me.0).is_some());
        for (ip, on_record) in image.floating_ips() {
            // Only an old image may tell of what an earlier run has added, if that was put back to a snapshot.
            let was_held_here =
                on_record.holder.is_some_and(|(id, _)| id == self.me.0) && Some(ip) != self.own;
            if was_held_here
                || on_record.holder == Some(self.me)
                || on_record.former_run_of(self.me.0).is_some()
            {
                self.addresses.entry(ip).or_insert_with(|| Address::new(now, Goal::Remove));
            }
        }
        self.addresses.retain(|&ip, address| {
            let on_record = image.floating_ip(ip);
            let held = on_record.filter(|it| it.holder == Some(self.me) && Some(ip) != contested);
            address.set_goal(now, held.map_or(Goal::Remove, |it| Goal::Hold { epoch: it.epoch }));
            !address.is_done() || on_record.is_some_and(|it| it.former_run_of(self.me.0).is_some())
        });
    }

    fn next_job(&self, ip: IpAddr, address: &Address) -> Option<(Moment, AddressAction)> {
        if address.running.is_some() || address.is_done() || !self.has_room_for(ip) {
            return None;
        }
        match (address.goal, address.repeat_at) {
            (Goal::Remove, at) => Some((at.unwrap_or(Moment::START), AddressAction::Remove)),
            (Goal::Hold { .. }, at) if Some(ip) == self.own && self.vacancy != Vacancy::Free => {
                Some((at.unwrap_or(Moment::START), AddressAction::Probe))
            }
            (Goal::Hold { .. }, None) => Some((Moment::START, AddressAction::Add)),
            (Goal::Hold { .. }, Some(at)) if self.is_informed => Some((at, AddressAction::Add)),
            // Partitions take writes without a controller, so the broker's own address must not run out.
            (Goal::Hold { .. }, Some(at)) => {
                (self.are_leased && Some(ip) == self.own).then_some((at, AddressAction::Renew))
            }
        }
    }

    fn has_room_for(&self, ip: IpAddr) -> bool {
        let running = self.addresses.iter().filter(|(it, _)| Some(**it) != self.own);
        Some(ip) == self.own || running.filter(|(_, it)| it.running.is_some()).count() < MOST_ADDRESS_JOBS
    }

    /// Returns what to tell the controller now. It is repeated until the image shows that it was heard.
    pub fn reports(&mut self, now: Moment, image: &Image) -> Vec<Request> {
        let awaited = self.addresses.iter().filter_map(|(&ip, address)| {
            let on_record = image.floating_ip(ip)?;
            // An earlier run stays on record until its last job has ended, in case this run dies before that too.
            let is_this_run = on_record.former_run_of(self.me.0)? == self.me.1;
            (address.is_done() || is_this_run && address.is_removed()).then_some((ip, on_record.epoch))
        });
        let awaited: Vec<_> = awaited.collect();
        let mut reports = Vec::from_iter((!awaited.is_empty()).then_some(Request::ReleaseIps(awaited)));

        let is_failing = self.last_failure.is_some();
        let me = image.broker(self.me.0).filter(|me| me.incarnation() == self.me.1);
        if me.is_some_and(|me| me.hook_fails != is_failing) {
            reports.push(Request::ReportHook { is_failing });
        }
        if self.asked.as_ref().is_some_and(|(asked, at)| *asked == reports && now - *at < ASK_AGAIN) {
            return Vec::new();
        }
        self.asked = (!reports.is_empty()).then(|| (reports.clone(), now));
        reports
    }

    /// `AddedIn` means that clients reach this machine at its own address, and that no live run is about to
    /// draw them away again. One that is fenced, has died or receives no metadata cannot be waited for, and rules 2 and 3
    /// repair what it does.
    pub fn own_address(&self, now: Moment, image: &Image) -> OwnAddress {
        let address = self.own.and_then(|ip| self.addresses.get(&ip)).filter(|address| address.is_reached);
        match address {
            Some(&Address { goal: Goal::Hold { epoch }, held_since, .. }) => {
                let is_patient = now - held_since < AWAIT_FORMER_HOLDERS;
                match self.live_former_holder(image) {
                    Some(_) if is_patient => OwnAddress::Wanted,
                    _ => OwnAddress::AddedIn(epoch),
                }
            }
            _ if now < self.claim_after => OwnAddress::Unwanted,
            _ => OwnAddress::Wanted,
        }
    }

    fn live_former_holder(&self, image: &Image) -> Option<BrokerId> {
        let mut former = image.floating_ip(self.own?)?.former_holders.iter();
        let can_answer =
            |id| image.is_live(id) && image.broker_state(id) != Some(BrokerState::Demoted(Work::Metadata));
        former.find(|&&(id, run)| can_answer(id) && image.is_current(id, run)).map(|&(id, _)| id)
    }

    /// Why this run is not admitted, if its address is the reason.
    pub fn waiting_for(&self, image: &Image) -> Option<String> {
        let (ip, (id, incarnation)) = (self.own?, self.me);
        if image.is_live(id) && image.is_current(id, incarnation) {
            None
        } else if let Some(rival) = image.rival_for(ip, id) {
            let can_be_retired = !rival.is_live() && rival.registration.floating_ip == Some(ip);
            let or =
                if can_be_retired { format!(", or run `shoal retire-address {ip}`") } else { String::new() };
            let rival = rival.id();
            Some(format!(
                "waiting for {ip}, which broker {rival} has; give each broker its own --floating-ip{or}"
            ))
        } else if let Vacancy::Taken(evidence) = &self.vacancy {
            Some(format!(
                "waiting for {ip}, which is in use: {evidence}; give --floating-ip an unused address"
            ))
        } else if let Some((_, failure)) = &self.last_failure {
            Some(format!("waiting for its floating address, and {failure}"))
        } else {
            let address_holder = self.live_former_holder(image)?;
            Some(format!("waiting for broker {address_holder} to give up floating address {ip}"))
        }
    }

    /// Whether the address has been added to this machine, and is meant to stay.
    pub fn holds(&self, ip: IpAddr) -> bool {
        self.addresses.get(&ip).is_some_and(|address| address.goal != Goal::Remove && address.is_reached)
    }

    pub fn sample(&self) -> Floating {
        Floating {
            held: self.addresses.keys().filter(|&&ip| self.holds(ip)).count(),
            failures: self.failures,
            is_failing: self.last_failure.is_some(),
        }
    }

    /// The waits of [`Self::own_address`] and the age of a failure are left to the health checks, twice a second.
    pub fn deadline(&self) -> Option<Moment> {
        let jobs = self.addresses.iter().filter_map(|(&ip, address)| self.next_job(ip, address));
        earliest([jobs.map(|(at, _)| at).min(), self.asked.as_ref().map(|&(_, at)| at + ASK_AGAIN)])
    }
}

impl Address {
    fn new(now: Moment, goal: Goal) -> Self {
        Self {
            goal,
            held_since: now,
            was_added: false,
            is_reached: false,
            running: None,
            repeat_at: None,
            pause: FIRST_REPEAT,
        }
    }

    fn put_off(&mut self, now: Moment, longest_pause: Duration) {
        self.repeat_at = Some(now + self.pause);
        self.pause = longest_pause.min(2 * self.pause);
    }

    fn set_goal(&mut self, now: Moment, goal: Goal) {
        if goal != self.goal {
            let held_since = if self.goal == Goal::Remove { now } else { self.held_since };
            let was_added = self.was_added && goal != Goal::Remove;
            *self = Self { held_since, was_added, running: self.running, ..Self::new(now, goal) };
        }
    }

    fn is_removed(&self) -> bool {
        self.goal == Goal::Remove && self.is_reached
    }

    fn is_done(&self) -> bool {
        self.is_removed() && self.repeat_at.is_none()
    }
}
