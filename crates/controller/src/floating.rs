//! Who holds each floating address.
//!
//! Every decision ends with [`Floating::settle`], so the entry that fences a broker also names the address holder of its
//! address. After it, each address of a registered broker is held by its owner if that is live, by a run that is
//! claiming it, or else by a live address holder if there is any broker that can be one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, Sender, earliest, mark};
use shoal_metadata::{Broker, BrokerState, Claim, FloatingIp, Image, Record, Request, words};

use crate::draft::Draft;

/// A claimant repeats its claim several times a second. One that stops has died, or cannot add the address.
const CLAIM_LASTS: Duration = Duration::from_secs(2);
/// A broker that has handed over still answers its last requests, which an address holder would cut short. Its machine
/// is up, so no client waits on it in the meantime.
const STOPPED_OWNER_KEEPS: Duration = Duration::from_secs(1);
/// Brokers that never come back never report, so the oldest of these are forgotten.
const MOST_FORMER_HOLDERS: usize = 64;
const MOST_RETIRED: usize = 256;

type Run = (BrokerId, Incarnation);

#[derive(Default)]
pub struct Floating {
    /// When the holder of each address last claimed it, if it is not admitted yet.
    claimed_at: BTreeMap<IpAddr, Moment>,
    due: Option<Moment>,
}

impl Floating {
    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    pub fn is_due(&self, now: Moment) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    /// Decides on the requests about addresses. A claim that is complete turns into the request that it stood for.
    pub fn hear(&mut self, draft: &mut Draft, requests: &mut Vec<(Sender, Request)>) {
        requests.retain(|(from, request)| !skips_its_claim(draft.image(), from.id, request));
        // A release begins an epoch, in which a claimant must add the address again. So it goes before any claim.
        for (from, request) in requests.iter() {
            match request {
                Request::ReleaseIps(removed) => {
                    removed.iter().for_each(|&(ip, epoch)| release(draft, from.id, ip, epoch));
                }
                Request::ReportHook { is_failing } => record_hook(draft, *from, *is_failing),
                _ => {}
            }
        }
        for (from, request) in requests {
            if let Request::Claim(claim) = request
                && let Some(admission) = self.hear_claim(draft, *from, claim)
            {
                *request = admission;
            }
        }
    }

    fn hear_claim(&mut self, draft: &mut Draft, from: Sender, claim: &Claim) -> Option<Request> {
        let (ip, claimant) = (claim.registration.floating_ip?, (from.id, from.incarnation));
        let on_record = draft.image().broker(from.id);
        let may_return = |it: &Broker| {
            it.health.broker_state == BrokerState::Fenced && it.registration.floating_ip == Some(ip)
        };
        if claim.registration.sender() != from
            || on_record.map(Broker::incarnation) != claim.replaces
            || !claim.versions.contains(draft.image().version)
            || claim.is_return() && !on_record.is_some_and(may_return)
            || draft.image().rival_for(ip, from.id).is_some()
        {
            return None;
        }
        let held = draft.image().floating_ip(ip).filter(|it| it.holder == Some(claimant));
        let Some(epoch) = held.map(|it| it.epoch) else {
            // Two claimants must not take the address from each other for ever.
            if self.claimed_until(ip).is_none_or(|until| until <= draft.now()) {
                give(draft, ip, Some(claimant));
                self.claimed_at.insert(ip, draft.now());
            }
            return None;
        };
        self.claimed_at.insert(ip, draft.now());
        if claim.added_in != Some(epoch) {
            return None;
        }
        Some(match claim.is_return() {
            true => Request::Return,
            false => Request::Register {
                registration: claim.registration.clone(),
                replaces: claim.replaces,
                is_verified_restart: claim.is_verified_restart,
                versions: claim.versions,
                listeners: claim.listeners.clone(),
            },
        })
    }

    fn claimed_until(&self, ip: IpAddr) -> Option<Moment> {
        self.claimed_at.get(&ip).map(|&at| at + CLAIM_LASTS)
    }

    /// Gives every address the holder that it should have, and forgets those that belong to nobody.
    pub fn settle(&mut self, draft: &mut Draft) {
        self.due = None;
        if draft.image().floating_ips().next().is_none() {
            return;
        }
        let image = draft.image().clone();
        let (owners, mut address_holders) = (owners(&image), AddressHolders::of(&image));
        let mut inherited = Vec::new();
        for (ip, address) in image.floating_ips() {
            let owner = owners.get(&ip).copied();
            if owner.is_some_and(|owner| owner.is_live() && address.holder == Some(run_of(owner))) {
                self.claimed_at.remove(&ip);
            } else if let Some(until) = self.kept_until(draft, ip, owner).filter(|&at| draft.now() < at) {
                self.due = earliest([self.due, Some(until)]);
            } else {
                let has_lapsed = self.claimed_at.remove(&ip).is_some();
                mark!("controller: a claim on a floating address lapses", if has_lapsed);
                let holder = match owner {
                    Some(owner) if !owner.is_live() => address_holders.choose(ip, owner, address.holder),
                    owner => owner.map(run_of),
                };
                if holder != address.holder {
                    give(draft, ip, holder);
                    // An owner whose hook fails claims its address again and again, which is no news.
                    let address_holder =
                        holder.filter(|_| !has_lapsed).map(|(address_holder, _)| address_holder);
                    inherited.extend(
                        owner
                            .map(Broker::id)
                            .zip(address_holder)
                            .filter(|(owner, address_holder)| owner != address_holder),
                    );
                }
            }
        }
        forget_retired(draft, &owners);
        if !inherited.is_empty() {
            draft.note(describe(inherited));
        }
    }

    /// For how long an address stays with a holder that is not live.
    fn kept_until(&self, draft: &Draft, ip: IpAddr, owner: Option<&Broker>) -> Option<Moment> {
        let holder = draft.image().floating_ip(ip)?.holder;
        let stopping = owner.filter(|owner| {
            owner.health.broker_state == BrokerState::Stopped && holder == Some(run_of(owner))
        });
        let stopping = stopping.map(|owner| draft.history.unchanged_for(owner, STOPPED_OWNER_KEEPS));
        self.claimed_until(ip).or(stopping)
    }
}

/// The brokers that can hold the addresses of others, each with the number of addresses that it holds.
struct AddressHolders<'a>(BTreeMap<BrokerId, (&'a Broker, usize)>);

impl<'a> AddressHolders<'a> {
    fn of(image: &'a Image) -> Self {
        let able = image.brokers().filter(|it| it.is_live() && it.registration.floating_ip.is_some());
        let mut address_holders: BTreeMap<_, _> = able.map(|broker| (broker.id(), (broker, 0))).collect();
        for (holder, _) in image.floating_ips().filter_map(|(_, address)| address.holder) {
            address_holders.entry(holder).and_modify(|(_, held)| *held += 1);
        }
        Self(address_holders)
    }

    /// An address holder keeps an address while it is as fit as any other. A new one comes from outside the owner's rack
    /// if it can, since the rest of that rack may be about to be fenced.
    fn choose(&mut self, ip: IpAddr, owner: &Broker, sitting: Option<Run>) -> Option<Run> {
        let has_same_family = |broker: &Broker| {
            broker.registration.floating_ip.is_some_and(|own| own.is_ipv4() == ip.is_ipv4())
        };
        let candidates = self.0.values_mut().filter(|(broker, _)| has_same_family(broker));
        let (address_holder, held) = candidates.min_by_key(|(broker, held)| {
            let is_new = Some(run_of(broker)) != sitting;
            (
                broker.hook_fails,
                broker.health.broker_state.is_demoted(),
                is_new,
                broker.rack() == owner.rack(),
                *held,
            )
        })?;
        if Some(run_of(address_holder)) != sitting {
            *held += 1;
            mark!("controller: a floating address gets an heir");
            mark!("controller: an heir is replaced", if sitting.is_some_and(|(id, _)| id != owner.id()));
        }
        Some(run_of(address_holder))
    }
}

/// A request to return that was sent before a fence can arrive after it, when an address holder has the address. If that has
/// been retired meanwhile, the run is still on record as a former holder, until it has heard of the fence.
fn skips_its_claim(image: &Image, from: BrokerId, request: &Request) -> bool {
    let has_had_an_address = |broker: &Broker| {
        broker.registration.floating_ip.is_some()
            || image.floating_ips().any(|(_, it)| it.former_holders.contains(&run_of(broker)))
    };
    matches!(request, Request::Return)
        && image.broker(from).is_some_and(|it| !it.is_live() && has_had_an_address(it))
}

fn run_of(broker: &Broker) -> Run {
    (broker.id(), broker.incarnation())
}

fn owners(image: &Image) -> BTreeMap<IpAddr, &Broker> {
    image.brokers().filter_map(|broker| Some((broker.registration.floating_ip?, broker))).collect()
}

fn give(draft: &mut Draft, ip: IpAddr, holder: Option<Run>) {
    let mut address = draft.image().floating_ip(ip).cloned().unwrap_or_default();
    address.former_holders.extend(address.holder);
    address.former_holders.retain(|&(id, _)| Some(id) != holder.map(|(id, _)| id));
    address.former_holders.drain(..address.former_holders.len().saturating_sub(MOST_FORMER_HOLDERS));
    address.holder = holder;
    change(draft, ip, address);
}

/// A report counts from any run of the broker, but not from an earlier epoch, since the broker may have held the
/// address again in between.
fn release(draft: &mut Draft, broker: BrokerId, ip: IpAddr, epoch: u64) {
    let address = draft.image().floating_ip(ip);
    if let Some(address) = address.filter(|it| it.epoch == epoch && it.former_run_of(broker).is_some()) {
        let mut address = address.clone();
        address.former_holders.retain(|&(id, _)| id != broker);
        change(draft, ip, address);
    }
}

/// Forgets the addresses that nobody owns or holds, once no machine may have them. A broker that was removed from
/// the cluster may rejoin with such an address on its machine, so those that await a report go only if there are many.
fn forget_retired(draft: &mut Draft, owners: &BTreeMap<IpAddr, &Broker>) {
    let image = draft.image().clone();
    let retired = image.floating_ips().filter(|(ip, it)| it.holder.is_none() && !owners.contains_key(ip));
    let mut retired: Vec<_> = retired.collect();
    retired.sort_by_key(|(_, address)| Reverse(address.epoch));
    for (newer, (ip, address)) in retired.into_iter().enumerate() {
        if address.former_holders.is_empty() || newer >= MOST_RETIRED {
            draft.push(Record::FloatingIpChanged(ip, None));
        }
    }
}

/// The epoch comes from the log's index, so that it is new even if the address was forgotten in between.
fn change(draft: &mut Draft, ip: IpAddr, address: FloatingIp) {
    let epoch = draft.image().index.max(address.epoch).saturating_add(1);
    draft.push(Record::FloatingIpChanged(ip, Some(Box::new(FloatingIp { epoch, ..address }))));
}

fn record_hook(draft: &mut Draft, from: Sender, is_failing: bool) {
    let broker = draft.image().broker(from.id).filter(|broker| broker.incarnation() == from.incarnation);
    if broker.is_some_and(|broker| broker.hook_fails != is_failing) {
        draft.push(Record::HookReported(from.id, is_failing));
        if is_failing {
            draft.note_trouble(format!("broker {} fails to add or remove floating addresses", from.id));
        } else {
            draft.note(format!("broker {} no longer fails to add or remove floating addresses", from.id));
        }
    }
}

fn describe(inherited: Vec<(BrokerId, BrokerId)>) -> String {
    let (mut owners, mut address_holders): (Vec<_>, Vec<_>) = inherited.into_iter().unzip();
    owners.sort_unstable();
    address_holders.sort_unstable();
    address_holders.dedup();
    let (noun, verb) = if owners.len() == 1 { ("address", "goes") } else { ("addresses", "go") };
    format!(
        "the floating {noun} of {} {verb} to {}",
        words::brokers(&owners),
        words::brokers(&address_holders)
    )
}
